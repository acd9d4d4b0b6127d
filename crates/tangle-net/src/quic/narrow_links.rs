//! The clients whose downlinks have overflowed, so that their next first windows keep to the measured rate.

use std::net::IpAddr;
use std::time::Duration;

use foldhash::HashMap;
use tangle_core::PublicKey;

use crate::limits::{MAX_NARROW_LINKS, NARROW_LINK_LIFETIME};

/// An address alone would not do: thousands of devices share that of a carrier, and each has a link of its own.
pub(super) type Link = (IpAddr, PublicKey);

/// The measured rate of each link in bytes a second, and its expiry time.
#[derive(Default)]
pub(super) struct NarrowLinks(HashMap<Link, (u64, Duration)>);

impl NarrowLinks {
    pub fn record_overflow(&mut self, now: Duration, link: Link, bytes_per_second: u64) {
        if self.0.len() >= MAX_NARROW_LINKS {
            self.0.clear();
        }
        self.0.insert(link, (bytes_per_second, now + NARROW_LINK_LIFETIME));
    }

    pub fn find_rate(&self, now: Duration, link: &Link) -> Option<u64> {
        self.0.get(link).filter(|(_, expiry_time)| now < *expiry_time).map(|(rate, _)| *rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overflow_limits_only_that_client_at_that_address_until_it_expires() {
        let (mut links, now) = (NarrowLinks::default(), Duration::from_secs(5));
        let [address, other_address] = ["192.0.2.1", "192.0.2.2"].map(|text| text.parse().unwrap());
        let link = (address, PublicKey([1; 32]));
        links.record_overflow(now, link, 50_000);
        assert_eq!(links.find_rate(now, &link), Some(50_000));
        assert_eq!(links.find_rate(now, &(address, PublicKey([2; 32]))), None);
        assert_eq!(links.find_rate(now, &(other_address, link.1)), None);
        assert_eq!(links.find_rate(now + NARROW_LINK_LIFETIME, &link), None);
    }
}
