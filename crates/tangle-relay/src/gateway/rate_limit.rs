//! Token buckets for the uploads of identities and addresses.

use std::hash::Hash;
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use foldhash::HashMap;

/// `byte_count` bytes for each `period`, of which `burst_bytes` may be used ahead.
#[derive(Clone, Copy)]
pub(super) struct Rate {
    pub byte_count: u64,
    pub period: Duration,
    pub burst_bytes: u64,
}

impl Rate {
    fn get_refill_time(&self, byte_count: u64) -> Duration {
        let nanoseconds = self.period.as_nanos() * u128::from(byte_count) / u128::from(self.byte_count.max(1));
        Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX))
    }
}

/// One bucket for each key, each stored as the time at which it is full again.
pub(super) struct RateLimiter<Key> {
    full_times: HashMap<Key, Duration>,
}

impl<Key> Default for RateLimiter<Key> {
    fn default() -> Self {
        Self { full_times: HashMap::default() }
    }
}

impl<Key: Hash + Eq> RateLimiter<Key> {
    /// Takes `byte_count` from the bucket, or returns the time to wait. A bucket that is not empty may go into debt,
    /// so a message larger than the burst still passes.
    pub fn take_bytes(&mut self, key: Key, byte_count: u64, rate: Rate, now: Duration) -> Result<(), Duration> {
        let full_time = self.full_times.entry(key).or_default();
        let deficit = full_time.saturating_sub(now);
        let capacity = rate.get_refill_time(rate.burst_bytes);
        if deficit > capacity {
            return Err(deficit - capacity);
        }
        *full_time = now + deficit + rate.get_refill_time(byte_count);
        Ok(())
    }

    pub fn remove_full_buckets(&mut self, now: Duration) {
        self.full_times.retain(|_, full_time| *full_time > now);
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
    fn an_empty_bucket_names_the_time_until_it_admits_again() {
        let rate = Rate { byte_count: 100, period: Duration::from_secs(1), burst_bytes: 1000 };
        let (mut limiter, now) = (RateLimiter::default(), Duration::from_secs(50));
        assert_eq!(limiter.take_bytes(1, 1300, rate, now), Ok(()));
        assert_eq!(limiter.take_bytes(1, 1, rate, now), Err(Duration::from_secs(3)));
        assert_eq!(limiter.take_bytes(2, 1, rate, now), Ok(()));
        assert_eq!(limiter.take_bytes(1, 1, rate, now + Duration::from_secs(3)), Ok(()));
        limiter.remove_full_buckets(now + Duration::from_secs(5));
        assert_eq!(limiter.full_times.len(), 1);
    }

    #[test]
    fn one_ipv6_network_is_one_address() {
        let get = |text: &str| get_limited_address(text.parse().unwrap());
        assert_eq!(get("2001:db8::1"), get("2001:db8::2"));
        assert_ne!(get("2001:db8::1"), get("2001:db8:0:1::1"));
        assert_ne!(get("::ffff:192.0.2.1"), get("::ffff:192.0.2.2"));
    }
}
