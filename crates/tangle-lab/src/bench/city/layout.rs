//! Which host runs what. The first hosts run one relay each, and the others share the devices equally.

use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub host_count: u32,
    pub relay_count: u32,
    pub device_count: u32,
}

impl Layout {
    /// The range is empty for a relay's host.
    pub fn get_devices(self, host_index: u32) -> Range<u32> {
        let get_first_device = |host_index: u32| {
            let share = u64::from(host_index.saturating_sub(self.relay_count)) * u64::from(self.device_count);
            (share / u64::from(self.host_count - self.relay_count)) as u32
        };
        get_first_device(host_index)..get_first_device(host_index + 1)
    }

    /// A partition cuts off the last `fraction` of the relays, rounded up, with the same share of the device hosts.
    pub fn is_cut_off(self, host_index: u32, fraction: f64) -> bool {
        let is_relay = host_index < self.relay_count;
        let group = if is_relay { 0..self.relay_count } else { self.relay_count..self.host_count };
        // The subtrahend keeps 0.07 * 100 from being rounded up to 8.
        f64::from(group.end - host_index) <= (fraction * group.len() as f64 - 1e-9).ceil()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_share_the_devices_and_a_partition_takes_the_last_of_each_role() {
        let layout = Layout { host_count: 13, relay_count: 5, device_count: 100 };
        assert!((0..13).flat_map(|host| layout.get_devices(host)).eq(0..100));
        assert_eq!((layout.get_devices(4).len(), layout.get_devices(5)), (0, 0..12));
        assert_eq!(Vec::from_iter((0..13).filter(|&host| layout.is_cut_off(host, 0.2))), [4, 11, 12]);
    }
}
