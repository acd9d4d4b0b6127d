//! The building's network. Each host has a second interface for its API and the uplink, so the counters of `lan0` hold
//! only the traffic between devices.

use std::ops::Range;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use tangle_harness::{Device, Harness, Network};

use crate::correctness::chaos::namespaces::{Router, get_host_ip};
use crate::processes::run_program;

pub const SEGMENT_COUNT: usize = 3;
/// In `/proc/net/dev`, eight receive counters come first.
const SEND_COLUMN: usize = 8;

#[derive(Default)]
pub struct Traffic {
    pub byte_count: u64,
    pub packet_count: u64,
}

pub struct Bridge {
    pub router: Router,
    pub host_count: usize,
}

fn get_lan_ip(host: usize) -> String {
    format!("10.98.{host}.2")
}

fn run_batch(program: &str, commands: &str) -> Result<()> {
    run_program(Command::new(program).args(["-batch", "-"]), commands)
}

impl Bridge {
    pub fn create(harness: &Harness, host_count: usize, outer_namespace: &Path) -> Result<Self> {
        let router = Router::create(harness, host_count + 1, outer_namespace)?;
        for segment in 0..SEGMENT_COUNT {
            run_batch("ip", &format!("link add name bridge{segment} up type bridge mcast_snooping 0\n"))?;
        }
        for host in 0..host_count {
            let (pid, prefix) = (router.get_host_process_id(host), router.create_prefix(host));
            run_batch(
                "ip",
                &format!("link add name port{host} up master bridge0 type veth peer name lan0 netns {pid}\n"),
            )?;
            let commands = format!("address add {}/16 dev lan0\nlink set lan0 up\n", get_lan_ip(host));
            run_program(Command::new(&prefix[0]).args(&prefix[1..]).args(["ip", "-batch", "-"]), &commands)?;
        }
        Ok(Self { router, host_count })
    }

    /// Starts a new person's daemon, without discovery.
    pub fn create_device(&self, harness: &Harness, host: usize, network: Option<&Network>) -> Result<Device> {
        let mut device = harness.create_device(&format!("device-{host}"));
        device.process.invocation.prefix = self.router.create_prefix(host);
        device.api_address = format!("{}:0", get_host_ip(host));
        device.listen_address = format!("{}:0", get_lan_ip(host));
        device.init_identity(&format!("Person {host}"), network)?;
        device.start()?;
        Ok(device)
    }

    /// Connects `host` to the other hosts or separates it. Its interface stays up.
    pub fn set_attached(&self, host: usize, is_attached: bool) -> Result<()> {
        run_batch("ip", &format!("link set port{host} {}\n", if is_attached { "master bridge0" } else { "nomaster" }))
    }

    /// Moves each host to the segment with the number that `select_segment` gives for it. All start in segment 0.
    pub fn set_segments(&self, mut select_segment: impl FnMut(usize) -> usize) -> Result<()> {
        let commands =
            (0..self.host_count).map(|host| format!("link set port{host} master bridge{}\n", select_segment(host)));
        run_batch("ip", &String::from_iter(commands))
    }

    /// Passes what all hosts send through one queue.
    pub fn limit_medium(&self, mbit_s: u32) -> Result<()> {
        run_batch("ip", "link add name medium0 up type ifb\n")?;
        let queue = format!("qdisc add dev medium0 root tbf rate {mbit_s}mbit burst 16k latency 100ms\n");
        let redirects = (0..self.host_count).map(|host| {
            format!(
                "qdisc add dev port{host} ingress\n\
                 filter add dev port{host} ingress u32 match u32 0 0 action mirred egress redirect dev medium0\n"
            )
        });
        run_batch("tc", &String::from_iter([queue].into_iter().chain(redirects)))
    }

    /// Returns the host beyond the uplink.
    pub fn get_outside_host(&self) -> usize {
        self.host_count
    }

    /// Starts three relays beyond the uplink.
    pub fn start_relays(&self, harness: &Harness) -> Result<Network> {
        let host = self.get_outside_host();
        let mut network =
            harness.create_network_at(&[7400, 7401, 7402].map(|port| format!("{}:{port}", get_host_ip(host))))?;
        network.relays.iter_mut().for_each(|relay| relay.process.invocation.prefix = self.router.create_prefix(host));
        network.start_relays()?;
        Ok(network)
    }

    /// Silently drops the uplink traffic of exactly `hosts`.
    pub fn cut_uplink(&self, hosts: impl IntoIterator<Item = usize>) -> Result<()> {
        let outside = self.get_outside_host();
        self.router.set_cuts(&hosts.into_iter().flat_map(|host| [(host, outside), (outside, host)]).collect())
    }

    /// Gives each direction of the uplink one queue.
    pub fn limit_uplink(&self, kbit_s: u32) -> Result<()> {
        run_batch("ip", "link add name uplink0 up type ifb\n")?;
        let (host, queue) = (self.get_outside_host(), format!("root tbf rate {kbit_s}kbit burst 3k limit 32k"));
        run_batch(
            "tc",
            &format!(
                "qdisc add dev uplink0 {queue}\nqdisc add dev host{host} {queue}\nqdisc add dev host{host} ingress\n\
             filter add dev host{host} ingress u32 match u32 0 0 action mirred egress redirect dev uplink0\n"
            ),
        )
    }

    pub fn measure_traffic<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<(T, Traffic)> {
        self.measure_counters(0..self.host_count, ("lan0", SEND_COLUMN), action)
    }

    /// Returns what enters the uplink from outside, dropped packets included, and what leaves it there.
    pub fn measure_uplink_traffic<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<((T, Traffic), Traffic)> {
        let hosts = self.get_outside_host()..self.get_outside_host() + 1;
        self.measure_counters(hosts.clone(), ("eth0", 0), || {
            self.measure_counters(hosts, ("eth0", SEND_COLUMN), action)
        })
    }

    fn measure_counters<T>(
        &self,
        hosts: Range<usize>,
        columns: (&str, usize),
        action: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Traffic)> {
        let (start, result, end) =
            (self.read_counters(hosts.clone(), columns)?, action()?, self.read_counters(hosts, columns)?);
        let (byte_count, packet_count) = (end.byte_count - start.byte_count, end.packet_count - start.packet_count);
        Ok((result, Traffic { byte_count, packet_count }))
    }

    fn read_counters(&self, hosts: Range<usize>, (interface, first_column): (&str, usize)) -> Result<Traffic> {
        let mut traffic = Traffic::default();
        for host in hosts {
            let path = format!("/proc/{}/net/dev", self.router.get_host_process_id(host));
            let table = std::fs::read_to_string(&path)?;
            let (_, counters) = table
                .split_once(&format!("{interface}:"))
                .with_context(|| format!("{path} does not list {interface}"))?;
            let mut counters = counters.split_whitespace().skip(first_column);
            for total in [&mut traffic.byte_count, &mut traffic.packet_count] {
                *total += counters.next().with_context(|| format!("{path} has too few columns"))?.parse::<u64>()?;
            }
        }
        Ok(traffic)
    }
}
