//! Token buckets for the uploads of identities and addresses.

use std::hash::Hash;
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use foldhash::HashMap;
use tangle_sync::{Rate, TokenBucket};

/// One bucket for each key.
pub(super) struct RateLimiter<Key> {
    buckets: HashMap<Key, TokenBucket>,
}

impl<Key> Default for RateLimiter<Key> {
    fn default() -> Self {
        Self { buckets: HashMap::default() }
    }
}

impl<Key: Hash + Eq> RateLimiter<Key> {
    /// Takes `byte_count` from the bucket of `key`, or returns the time to wait.
    pub fn take_bytes(&mut self, key: Key, byte_count: u64, rate: Rate, now: Duration) -> Result<(), Duration> {
        self.buckets.entry(key).or_default().take_tokens(byte_count, rate, now)
    }

    pub fn remove_full_buckets(&mut self, now: Duration) {
        self.buckets.retain(|_, bucket| !bucket.is_full(now));
    }
}

/// Returns the address that limits apply to: an IPv4 address, or the /64 network of an IPv6 address.
pub(crate) fn get_limited_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_has_its_own_bucket_until_that_is_full() {
        let rate = Rate::per_second(100, 1000);
        let (mut limiter, now) = (RateLimiter::default(), Duration::from_secs(50));
        assert_eq!(limiter.take_bytes(1, 1300, rate, now), Ok(()));
        assert_eq!(limiter.take_bytes(1, 1, rate, now), Err(Duration::from_secs(3)));
        assert_eq!(limiter.take_bytes(2, 1, rate, now), Ok(()));
        assert_eq!(limiter.take_bytes(1, 1, rate, now + Duration::from_secs(3)), Ok(()));
        limiter.remove_full_buckets(now + Duration::from_secs(5));
        assert_eq!(limiter.buckets.len(), 1);
    }

    #[test]
    fn one_ipv6_network_is_one_address() {
        let get = |text: &str| get_limited_address(text.parse().unwrap());
        assert_eq!(get("2001:db8::1"), get("2001:db8::2"));
        assert_ne!(get("2001:db8::1"), get("2001:db8:0:1::1"));
        assert_ne!(get("::ffff:192.0.2.1"), get("::ffff:192.0.2.2"));
    }
}
