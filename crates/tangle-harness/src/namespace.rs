//! A private network namespace for tests of LAN discovery, so that nothing is announced on real interfaces.

use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

use crate::{Error, Result};

const NAMESPACE_VARIABLE: &str = "TANGLE_TEST_IN_NAMESPACE";
const NAMESPACE_SETUP: &str = "ip link set lo up && ip link add lan0 type bridge mcast_snooping 0 \
    && ip link add port1 type veth peer name port1-peer && ip link set port1 master lan0 up \
    && ip link set port1-peer up && ip address add 192.0.2.1/24 dev lan0 && ip link set lan0 up && nsenter --version >/dev/null";

/// Returns false inside the namespace, whose bridge has the address 192.0.2.1. Outside, it runs the test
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
    let setup = format!("{NAMESPACE_SETUP} && {}", create_link_wait("lan0"));
    let create_command = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c", script]);
        command
    };
    if !create_command(NAMESPACE_SETUP).status().is_ok_and(|status| status.success()) {
        // The test runner would hide the output of `eprintln!`.
        let _ = writeln!(
            std::io::stderr(),
            "skipped {test_name}: it needs `unshare`, `nsenter`, `ip` and unprivileged network namespaces"
        );
        return true;
    }
    let mut command = create_command(&format!("{setup} && exec \"$0\" --exact {test_name}"));
    command.arg(std::env::current_exe().expect("the test binary has a path")).env(NAMESPACE_VARIABLE, "1");
    let output = command.output().expect("`unshare` has run before");
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && stdout.contains("1 passed"), "{stdout}");
    true
}

/// Returns a shell command that waits for `interface`, which the kernel reports as up as much as a second late.
fn create_link_wait(interface: &str) -> String {
    format!("for _ in $(seq 200); do ip link show {interface} | grep -q state.UP && break; sleep 0.05; done")
}

/// A further network namespace, whose one interface is on the bridge of [`rerun_test_in_namespace`].
pub struct LanHost {
    /// Keeps the namespace alive until its standard input closes.
    holder: Child,
    pub ip_address: String,
}

impl LanHost {
    /// Creates the host 192.0.2.`number`. Fails outside the namespace of [`rerun_test_in_namespace`].
    pub fn create(number: u8) -> Result<Self> {
        if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
            return Err(Error::UnexpectedState("a LAN host needs `rerun_test_in_namespace`".into()));
        }
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-c", "echo; read -r _"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut holder = command.spawn()?;
        // The line says that the namespace exists.
        holder.stdout.take().expect("stdout is piped").read_exact(&mut [0])?;
        let host = Self { holder, ip_address: format!("192.0.2.{number}") };
        let (pid, prefix, address) = (host.holder.id(), host.get_command_prefix().join(" "), &host.ip_address);
        let wait = create_link_wait("eth0");
        let script = format!(
            "ip link add port{number} type veth peer name eth0 netns {pid} && ip link set port{number} master lan0 up \
             && {prefix} sh -c 'ip link set lo up && ip address add {address}/24 dev eth0 && ip link set eth0 up && {wait}'"
        );
        match Command::new("sh").args(["-c", &script]).status()? {
            status if status.success() => Ok(host),
            status => Err(Error::UnexpectedState(format!("`{script}` ended with {status}"))),
        }
    }

    /// Returns the [`Invocation::prefix`](crate::Invocation::prefix) that runs a command on this host.
    pub fn get_command_prefix(&self) -> Vec<String> {
        vec!["nsenter".into(), format!("--net=/proc/{}/ns/net", self.holder.id())]
    }
}

impl Drop for LanHost {
    fn drop(&mut self) {
        // Waiting closes the holder's standard input first.
        let _ = self.holder.wait();
    }
}
