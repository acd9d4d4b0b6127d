//! Hosts in network namespaces, joined by a router that drops packets on demand.
//!
//! This process is the router, in a namespace of its own. Each host's namespace belongs to a child process of the
//! harness. No namespace has a name, so runs cannot collide, and the kernel removes everything when the processes end.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use tangle_harness::Harness;

use crate::processes::run_program;

/// One /24 for each host.
pub const MAX_HOST_COUNT: usize = 256;

/// Ordered (source, destination) pairs of hosts whose packets are dropped.
pub type Cuts = BTreeSet<(usize, usize)>;

pub fn get_host_ip(host: usize) -> String {
    format!("10.99.{host}.2")
}

pub fn read_namespace_id() -> Result<PathBuf> {
    Ok(std::fs::read_link("/proc/self/ns/net")?)
}

/// Returns the options with which `unshare` gives this user a namespace that has veth and nftables.
pub fn find_unshare_options() -> Result<&'static [&'static str]> {
    let mut last_error = None;
    for options in [&["--net"][..], &["--net", "--map-root-user"]] {
        let script = "ip link add name probe0 type veth peer name probe1 && nft add table ip probe && nsenter --version \
             && strace -o /dev/null true";
        match run_program(Command::new("unshare").args(options).args(["sh", "-c", script]), "") {
            Ok(()) => return Ok(options),
            Err(error) => last_error = Some(error),
        }
    }
    Err(last_error.context("no options were tried")?).context(
        "this command needs the privilege to create network namespaces, and unshare, nsenter, ip, nft and strace",
    )
}

/// Replaces this process with the same command line in a new network namespace. It returns only an error.
pub fn restart_in_new_namespace(unshare_options: &[&str]) -> Result<()> {
    let mut command = Command::new("unshare");
    // All descendants inherit that SIGXFSZ is ignored, so a write past a file size limit returns an error.
    command.args(unshare_options).args(["sh", "-c", "trap '' XFSZ; exec \"$@\"", "sh"]);
    command.arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
    Err(command.arg("--outer-namespace").arg(read_namespace_id()?).exec()).context("cannot execute unshare")
}

/// `outer_namespace` is the namespace that the user started the command in, which must stay untouched.
pub fn enable_loopback(outer_namespace: &Path) -> Result<()> {
    ensure!(read_namespace_id()? != outer_namespace, "the command must run in its own network namespace");
    run_program(Command::new("ip").args(["link", "set", "lo", "up"]), "")
}

pub struct Router {
    /// One idle process in each host's namespace.
    holders: Vec<Child>,
}

impl Router {
    pub fn create(harness: &Harness, host_count: usize, outer_namespace: &Path) -> Result<Self> {
        enable_loopback(outer_namespace)?;
        ensure!(host_count <= MAX_HOST_COUNT, "{host_count} hosts exceed the limit of {MAX_HOST_COUNT}");
        std::fs::write("/proc/sys/net/ipv4/ip_forward", "1").context("cannot enable IP forwarding")?;
        let mut router = Self { holders: Vec::new() };
        for host in 0..host_count {
            let mut command = harness.create_program_command("unshare");
            command
                .args(["--net", "sh", "-c", "echo; exec sleep infinity"])
                .stdout(Stdio::piped())
                .stderr(Stdio::null());
            router.holders.push(command.spawn()?);
            let holder = &mut router.holders[host];
            // The line says that the holder is in its namespace.
            holder.stdout.take().context("stdout is not piped")?.read_exact(&mut [0])?;
            let (pid, gateway_ip, host_ip) = (holder.id(), format!("10.99.{host}.1"), get_host_ip(host));
            let router_commands = format!(
                "link add name host{host} type veth peer name eth0 netns {pid}\n\
                 address add {gateway_ip}/24 dev host{host}\nlink set host{host} up\n"
            );
            run_program(Command::new("ip").args(["-batch", "-"]), &router_commands)?;
            let host_commands = format!(
                "link set lo up\naddress add {host_ip}/24 dev eth0\nlink set eth0 up\nroute add default via {gateway_ip}\n"
            );
            let prefix = router.create_prefix(host);
            run_program(Command::new(&prefix[0]).args(&prefix[1..]).args(["ip", "-batch", "-"]), &host_commands)?;
        }
        Ok(router)
    }

    /// Returns the ID of a process in the namespace of `host`.
    pub fn get_host_process_id(&self, host: usize) -> u32 {
        self.holders[host].id()
    }

    /// Returns the command prefix that runs a program on `host`.
    pub fn create_prefix(&self, host: usize) -> Vec<String> {
        vec!["nsenter".to_owned(), format!("--net=/proc/{}/ns/net", self.holders[host].id())]
    }

    /// Atomically replaces the bytes per second that each host may send and receive. Like cuts, the limits drop only
    /// forwarded packets.
    pub fn set_bandwidth_limits(&self, limits: &BTreeMap<usize, u32>) -> Result<()> {
        let mut script = "add table ip limits\ndelete table ip limits\nadd table ip limits\n\
                          add chain ip limits forward { type filter hook forward priority 1; }\n"
            .to_owned();
        for (&host, rate) in limits {
            for field in ["saddr", "daddr"] {
                let rule =
                    format!("ip {field} {} limit rate over {rate} bytes/second burst 65536 bytes", get_host_ip(host));
                writeln!(script, "add rule ip limits forward {rule} drop")?;
            }
        }
        run_program(Command::new("nft").args(["-f", "-"]), &script)
    }

    /// Atomically replaces the cuts. They apply to forwarded packets, so this process still reaches every API.
    pub fn set_cuts(&self, cuts: &Cuts) -> Result<()> {
        let mut script = "add table ip chaos\ndelete table ip chaos\nadd table ip chaos\n\
                          add set ip chaos cuts { type ipv4_addr . ipv4_addr; }\n\
                          add chain ip chaos forward { type filter hook forward priority 0; }\n\
                          add rule ip chaos forward ip saddr . ip daddr @cuts drop\n"
            .to_owned();
        let pairs: Vec<_> =
            cuts.iter().map(|&(from, to)| format!("{} . {}", get_host_ip(from), get_host_ip(to))).collect();
        if !pairs.is_empty() {
            writeln!(script, "add element ip chaos cuts {{ {} }}", pairs.join(", "))?;
        }
        run_program(Command::new("nft").args(["-f", "-"]), &script)
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        for holder in &mut self.holders {
            let _ = holder.kill();
            let _ = holder.wait();
        }
    }
}
