//! What a host does to its own network: the filters of a partition, and keepalive datagrams.
//!
//! Every connection of a run has a relay's address at one end. The end that dials drops both directions, so a host
//! needs no address but the relays', and other traffic between the hosts is unaffected.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs, UdpSocket};
use std::path::Path;
use std::process::Command;

use anyhow::Context;

use super::clock::LoadClock;
use super::layout::Layout;
use super::measurements::Measurements;
use super::workload::{FaultKind, Workload};
use crate::processes::run_program;

fn resolve_address(address: &str) -> anyhow::Result<SocketAddrV4> {
    let mut candidates = address.trim().to_socket_addrs().with_context(|| format!("cannot resolve {address:?}"))?;
    let address_v4 = candidates.find_map(|candidate| match candidate {
        SocketAddr::V4(address) => Some(address),
        SocketAddr::V6(_) => None,
    });
    address_v4.with_context(|| format!("{address:?} has no IPv4 address"))
}

/// An nftables table of this process. Its elements expire, so a partition heals on time even if the process is killed.
struct PacketFilter<'a> {
    nft_program: &'a Path,
    table: String,
}

impl<'a> PacketFilter<'a> {
    fn create(nft_program: &'a Path) -> anyhow::Result<Self> {
        let filter = Self { nft_program, table: format!("ip tangle_city_{}", std::process::id()) };
        filter.run_script(&format!(
            "table {} {{
                set cut {{ type ipv4_addr . inet_service; flags timeout; }}
                chain input {{ type filter hook input priority 0; ip saddr . th sport @cut drop; }}
                chain output {{ type filter hook output priority 0; ip daddr . th dport @cut drop; }}
            }}",
            filter.table
        ))?;
        Ok(filter)
    }

    fn run_script(&self, script: &str) -> anyhow::Result<()> {
        run_program(Command::new(self.nft_program).args(["-f", "-"]), &format!("{script}\n"))
    }

    fn cut_addresses(&self, addresses: &[SocketAddrV4], duration_s: f64) -> anyhow::Result<()> {
        let timeout_ms = (duration_s * 1000.0) as u64;
        if addresses.is_empty() || timeout_ms == 0 {
            return Ok(());
        }
        let timeout = format!("{}s{}ms", timeout_ms / 1000, timeout_ms % 1000);
        let elements =
            addresses.iter().map(|address| format!("{} . {} timeout {timeout}", address.ip(), address.port()));
        self.run_script(&format!("add element {} cut {{ {} }}", self.table, Vec::from_iter(elements).join(", ")))
    }
}

impl Drop for PacketFilter<'_> {
    fn drop(&mut self) {
        let _ = self.run_script(&format!("delete table {}", self.table));
    }
}

pub struct HostNetwork<'a> {
    pub workload: &'a Workload,
    pub layout: Layout,
    pub host_index: u32,
    pub relay_addresses: &'a [String],
    pub clock: LoadClock,
}

impl HostNetwork<'_> {
    /// Applies each planned partition, and returns after the last one.
    pub fn apply_partitions(&self, nft_program: &Path, measurements: &mut Measurements) -> anyhow::Result<()> {
        let mut faults = Vec::from_iter(self.workload.faults.iter().filter(|fault| fault.kind == FaultKind::Partition));
        faults.sort_by_key(|fault| fault.start_s);
        let Some(end_s) = faults.iter().map(|fault| fault.get_end_s()).max() else { return Ok(()) };
        let (filter, addresses) = (PacketFilter::create(nft_program)?, self.resolve_relays()?);
        for fault in faults {
            let is_cut_off = |host_index| self.layout.is_cut_off(host_index, fault.fraction);
            let relays = (0..)
                .zip(&addresses)
                .filter(|(relay, _)| is_cut_off(self.layout.find_relay_host(*relay)) != is_cut_off(self.host_index));
            let unreachable = Vec::from_iter(relays.map(|(_, address)| *address));
            self.clock.sleep_until(fault.start_s.into());
            filter.cut_addresses(&unreachable, f64::from(fault.get_end_s()) - self.clock.get_time_s())?;
            measurements.partition_lag.record((self.clock.get_time_s() - f64::from(fault.start_s)) * 1000.0);
        }
        self.clock.sleep_until(end_s.into());
        Ok(())
    }

    fn resolve_relays(&self) -> anyhow::Result<Vec<SocketAddrV4>> {
        self.relay_addresses.iter().map(|address| resolve_address(address)).collect()
    }

    /// Sends an empty datagram to each relay's address once every `interval_s`, evenly spread, until `is_done`.
    pub fn send_keepalives(&self, interval_s: u32, is_done: impl Fn() -> bool) -> anyhow::Result<()> {
        let (addresses, socket) = (self.resolve_relays()?, UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?);
        let gap = std::time::Duration::from_secs(interval_s.into()) / addresses.len() as u32;
        for address in addresses.iter().cycle().skip(self.host_index as usize).take_while(|_| !is_done()) {
            // An unreachable relay is the concern of the devices.
            let _ = socket.send_to(&[], address);
            std::thread::sleep(gap);
        }
        Ok(())
    }
}
