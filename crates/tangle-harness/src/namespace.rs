//! A private network namespace for tests of LAN discovery, so that nothing is announced on real interfaces.

use std::process::Command;

const NAMESPACE_VARIABLE: &str = "TANGLE_TEST_IN_NAMESPACE";
const NAMESPACE_SETUP: &str = "ip link set lo up && ip link add lan0 type veth peer name lan1 \
    && ip address add 192.0.2.1/24 dev lan0 && ip link set lan0 up && ip link set lan1 up";

/// Returns false inside the namespace, whose one interface has the address 192.0.2.1. Outside, it runs the test
/// `test_name` of this binary in a new namespace, or skips it if there can be none, and returns true.
///
/// # Panics
///
/// If that test fails or does not exist.
#[must_use]
pub fn rerun_test_in_namespace(test_name: &str) -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return false;
    }
    let create_command = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c", script]);
        command
    };
    if !create_command(NAMESPACE_SETUP).status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: this test needs `unshare`, `ip` and unprivileged network namespaces");
        return true;
    }
    let mut command = create_command(&format!("{NAMESPACE_SETUP} && exec \"$0\" --exact {test_name}"));
    command.arg(std::env::current_exe().expect("the test binary has a path")).env(NAMESPACE_VARIABLE, "1");
    let output = command.output().expect("`unshare` has run before");
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && stdout.contains("1 passed"), "{stdout}");
    true
}
