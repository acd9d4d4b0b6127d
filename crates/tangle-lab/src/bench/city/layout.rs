//! Which host runs what. The first hosts share the relays, and the others the devices. A single host runs both.

use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub host_count: u32,
    pub relay_host_count: u32,
    pub relay_count: u32,
    pub device_count: u32,
}

/// Returns the equal part of `0..item_count` that `host_index` has among `hosts`, which is empty for another host.
fn get_share(item_count: u32, hosts: Range<u32>, host_index: u32) -> Range<u32> {
    let get_first_item = |host_index: u32| {
        let position = host_index.clamp(hosts.start, hosts.end) - hosts.start;
        (u64::from(position) * u64::from(item_count) / hosts.len() as u64) as u32
    };
    get_first_item(host_index)..get_first_item(host_index + 1)
}

impl Layout {
    fn get_device_hosts(self) -> Range<u32> {
        if self.host_count == 1 { 0..1 } else { self.relay_host_count..self.host_count }
    }

    pub fn get_relays(self, host_index: u32) -> Range<u32> {
        get_share(self.relay_count, 0..self.relay_host_count, host_index)
    }

    pub fn find_relay_host(self, relay_index: u32) -> u32 {
        (0..self.relay_host_count).take_while(|&host| self.get_relays(host).end <= relay_index).count() as u32
    }

    pub fn get_devices(self, host_index: u32) -> Range<u32> {
        get_share(self.device_count, self.get_device_hosts(), host_index)
    }

    pub fn get_districts(self, district_count: u32, host_index: u32) -> Range<u32> {
        get_share(district_count, self.get_device_hosts(), host_index)
    }

    /// A partition cuts off the last `fraction` of the relay hosts, rounded up, with the same share of the device hosts.
    pub fn is_cut_off(self, host_index: u32, fraction: f64) -> bool {
        let group = if host_index < self.relay_host_count { 0..self.relay_host_count } else { self.get_device_hosts() };
        // The subtrahend keeps 0.07 * 100 from being rounded up to 8.
        f64::from(group.end - host_index) <= (fraction * group.len() as f64 - 1e-9).ceil()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_share_the_relays_and_devices_and_a_partition_takes_the_last_of_each_role() {
        let layout = Layout { host_count: 13, relay_host_count: 5, relay_count: 12, device_count: 100 };
        assert!((0..13).flat_map(|host| layout.get_devices(host)).eq(0..100));
        assert!((0..13).flat_map(|host| layout.get_relays(host)).eq(0..12));
        assert!((0..12).all(|relay| layout.get_relays(layout.find_relay_host(relay)).contains(&relay)));
        assert_eq!((layout.get_devices(4).len(), layout.get_devices(5)), (0, 0..12));
        assert_eq!(Vec::from_iter((0..13).filter(|&host| layout.is_cut_off(host, 0.2))), [4, 11, 12]);
        let single = Layout { host_count: 1, relay_host_count: 1, ..layout };
        assert_eq!((single.get_relays(0), single.get_districts(7, 0)), (0..12, 0..7));
    }
}
