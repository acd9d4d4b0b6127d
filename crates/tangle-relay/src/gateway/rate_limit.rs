//! The rates and the daily storage that the devices of one identity or of one address share.
//!
//! Whoever exhausts a shared limit must not silence the others. Past it, a session draws on its own reserve: a burst,
//! for as long as its address's pool of reserves lasts, and a low rate that depends on nobody else.

use std::hash::Hash;
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use foldhash::HashMap;
use tangle_sync::{Rate, Refusal, RefusalCode, TokenBucket};

use crate::limits::{
    DAY, MAILBOX_COST_FACTOR, MAILBOX_RESERVE, MIN_ADDRESS_RESERVE_BYTES_PER_DAY, OVERLOAD_RETRY_DELAY,
    REQUEST_RESERVE, RelayLimits, UPLOAD_RESERVE,
};

/// What a device's bytes are for. Each kind has its own buckets, so that a device past its upload rate still reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Traffic {
    Request,
    Upload,
    /// Only the reserves apply to it here. The home limits it for each key.
    RevocationUpload,
    Mailbox,
}

/// One session's use of its reserves.
pub(super) struct SessionReserve {
    pub address: IpAddr,
    start_time: Duration,
    /// By [`Traffic`].
    used_bytes: [u64; 4],
}

impl SessionReserve {
    pub fn new(address: IpAddr, now: Duration) -> Self {
        Self { address: get_limited_address(address), start_time: now, used_bytes: [0; 4] }
    }
}

/// One bucket for each key.
struct Buckets<Key>(HashMap<Key, TokenBucket>);

impl<Key> Default for Buckets<Key> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<Key: Hash + Eq> Buckets<Key> {
    fn get_bucket(&mut self, key: Key) -> &mut TokenBucket {
        self.0.entry(key).or_default()
    }

    fn remove_full_buckets(&mut self, now: Duration) {
        self.0.retain(|_, bucket| !bucket.is_full(now));
    }
}

#[derive(Default)]
pub(super) struct RateLimiter {
    identity_rates: Buckets<([u8; 32], Traffic)>,
    address_rates: Buckets<(IpAddr, Traffic)>,
    address_storage: Buckets<IpAddr>,
    address_reserves: Buckets<(IpAddr, Traffic)>,
}

impl RateLimiter {
    /// Counts `byte_count` against the limits of `account` and of the session's address, or else against `reserve`.
    /// Refused bytes count against nothing.
    pub fn charge_traffic(
        &mut self,
        (now, limits): (Duration, &RelayLimits),
        (account, reserve): ([u8; 32], &mut SessionReserve),
        traffic: Traffic,
        byte_count: u64,
    ) -> Result<(), Refusal> {
        let mut refusal = if traffic == Traffic::RevocationUpload {
            Refusal::new(RefusalCode::AddressStorage, "the address exceeds its daily reserve for revocations", DAY)
        } else {
            let result = self.charge_shared_limits((now, limits), (account, reserve.address), traffic, byte_count);
            let Err(refusal) = result else { return Ok(()) };
            refusal
        };
        self.charge_reserve((now, limits), reserve, traffic, byte_count).map_err(|delay| {
            refusal.retry_after = refusal.retry_after.min(delay).max(OVERLOAD_RETRY_DELAY);
            refusal
        })
    }

    /// Returns `byte_count` of an upload that the home did not store to the daily storage of the session's address.
    pub fn refund_storage(
        &mut self,
        limits: &RelayLimits,
        reserve: &mut SessionReserve,
        traffic: Traffic,
        byte_count: u64,
    ) {
        let reserve_bytes = byte_count.min(reserve.used_bytes[traffic as usize]);
        reserve.used_bytes[traffic as usize] -= reserve_bytes;
        let pool = self.address_reserves.get_bucket((reserve.address, traffic));
        pool.return_tokens(reserve_bytes, get_reserve_pool_rate(limits));
        let storage = self.address_storage.get_bucket(reserve.address);
        storage.return_tokens(byte_count - reserve_bytes, get_daily_rate(limits.address_storage_bytes_per_day));
    }

    pub fn remove_full_buckets(&mut self, now: Duration) {
        self.identity_rates.remove_full_buckets(now);
        self.address_rates.remove_full_buckets(now);
        self.address_storage.remove_full_buckets(now);
        self.address_reserves.remove_full_buckets(now);
    }

    fn charge_shared_limits(
        &mut self,
        (now, limits): (Duration, &RelayLimits),
        (account, address): ([u8; 32], IpAddr),
        traffic: Traffic,
        byte_count: u64,
    ) -> Result<(), Refusal> {
        let byte_count = if traffic == Traffic::Mailbox { byte_count * MAILBOX_COST_FACTOR } else { byte_count };
        let mut charges = [
            Some((
                self.identity_rates.get_bucket((account, traffic)),
                Rate::per_second(limits.identity_upload_bytes_per_second, limits.identity_upload_burst_bytes),
                (RefusalCode::UploadRate, "the identity exceeds the upload rate", "second"),
            )),
            Some((
                self.address_rates.get_bucket((address, traffic)),
                Rate::per_second(limits.address_upload_bytes_per_second, limits.address_upload_burst_bytes),
                (RefusalCode::UploadRate, "the address exceeds the upload rate", "second"),
            )),
            matches!(traffic, Traffic::Upload | Traffic::Mailbox).then(|| {
                (
                    self.address_storage.get_bucket(address),
                    get_daily_rate(limits.address_storage_bytes_per_day),
                    (RefusalCode::AddressStorage, "the address exceeds the storage limit", "day"),
                )
            }),
        ];
        let mut charged_buckets = [TokenBucket::default(); 3];
        for ((bucket, rate, (code, cause, period)), charged) in charges.iter().flatten().zip(&mut charged_buckets) {
            *charged = **bucket;
            charged.take_tokens(byte_count, *rate, now).map_err(|delay| {
                Refusal::new(*code, format!("{cause} of {} bytes per {period}", rate.token_count), delay)
            })?;
        }
        charges.iter_mut().flatten().zip(charged_buckets).for_each(|((bucket, ..), charged)| **bucket = charged);
        Ok(())
    }

    /// Takes `byte_count` from `reserve`, or returns the time to wait.
    fn charge_reserve(
        &mut self,
        (now, limits): (Duration, &RelayLimits),
        reserve: &mut SessionReserve,
        traffic: Traffic,
        byte_count: u64,
    ) -> Result<(), Duration> {
        let rate = match traffic {
            Traffic::Request => REQUEST_RESERVE,
            Traffic::Upload | Traffic::RevocationUpload => UPLOAD_RESERVE,
            Traffic::Mailbox => MAILBOX_RESERVE,
        };
        let pool = self.address_reserves.get_bucket((reserve.address, traffic));
        // A new session costs nothing, so only the pool bounds the bursts. The number of connections bounds the rates.
        let mut charged_pool = *pool;
        let has_burst = charged_pool.take_tokens(byte_count, get_reserve_pool_rate(limits), now).is_ok();
        let burst_bytes = match traffic {
            // The homes bound their mailbox storage by eviction.
            Traffic::Mailbox => rate.burst_count,
            _ if !has_burst => 0,
            Traffic::RevocationUpload => u64::MAX,
            Traffic::Request | Traffic::Upload => rate.burst_count,
        };
        let used_bytes = reserve.used_bytes[traffic as usize] + byte_count;
        let ready_time = reserve.start_time + rate.get_refill_time(used_bytes.saturating_sub(burst_bytes));
        if ready_time > now {
            return Err(ready_time - now);
        }
        (*pool, reserve.used_bytes[traffic as usize]) = (charged_pool, used_bytes);
        Ok(())
    }
}

fn get_daily_rate(byte_count: u64) -> Rate {
    Rate { token_count: byte_count, period: DAY, burst_count: byte_count }
}

fn get_reserve_pool_rate(limits: &RelayLimits) -> Rate {
    get_daily_rate(limits.address_storage_bytes_per_day.max(MIN_ADDRESS_RESERVE_BYTES_PER_DAY))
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

    const NOW: Duration = Duration::from_secs(50);

    struct Fixture {
        limiter: RateLimiter,
        limits: RelayLimits,
        sessions: Vec<SessionReserve>,
    }

    impl Fixture {
        /// Two sessions of different identities behind one address.
        fn new() -> Self {
            let limits = RelayLimits { address_storage_bytes_per_day: 1 << 20, ..Default::default() };
            let sessions = (0..2).map(|_| SessionReserve::new([192, 0, 2, 1].into(), NOW)).collect();
            Self { limiter: RateLimiter::default(), limits, sessions }
        }

        fn charge(&mut self, now: Duration, session: u8, traffic: Traffic, byte_count: u64) -> Result<(), Refusal> {
            let sender = ([session; 32], &mut self.sessions[usize::from(session)]);
            self.limiter.charge_traffic((now, &self.limits), sender, traffic, byte_count)
        }
    }

    #[test]
    fn short_uploads_and_revocations_pass_an_exhausted_address_limit() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.charge(NOW, 0, Traffic::Upload, 2 << 20), Ok(()));
        assert_eq!(fixture.charge(NOW, 1, Traffic::Upload, 1 << 20).unwrap_err().code, RefusalCode::AddressStorage);
        assert_eq!(fixture.charge(NOW, 1, Traffic::Upload, UPLOAD_RESERVE.burst_count), Ok(()));
        assert!(fixture.charge(NOW, 1, Traffic::Upload, 300).is_err());
        assert_eq!(fixture.charge(NOW, 1, Traffic::RevocationUpload, 10 << 20), Ok(()));
    }

    #[test]
    fn a_session_keeps_its_rate_when_the_pool_of_reserves_is_exhausted() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.charge(NOW, 0, Traffic::RevocationUpload, 2 * MIN_ADDRESS_RESERVE_BYTES_PER_DAY), Ok(()));
        let byte_count = 2 * UPLOAD_RESERVE.token_count;
        let delay = fixture.charge(NOW, 1, Traffic::RevocationUpload, byte_count).unwrap_err().retry_after;
        assert_eq!(delay, Duration::from_secs(2));
        assert_eq!(fixture.charge(NOW + delay, 1, Traffic::RevocationUpload, byte_count), Ok(()));
        assert!(fixture.charge(NOW + delay, 0, Traffic::RevocationUpload, byte_count).is_err());
    }

    #[test]
    fn uploads_that_the_home_refused_do_not_count() {
        let mut fixture = Fixture::new();
        for _ in 0..10 {
            assert_eq!(fixture.charge(NOW, 0, Traffic::Upload, 2 << 20), Ok(()));
            fixture.limiter.refund_storage(&fixture.limits, &mut fixture.sessions[0], Traffic::Upload, 2 << 20);
        }
    }

    #[test]
    fn each_key_has_its_own_bucket_until_that_is_full() {
        let (mut buckets, rate) = (Buckets::default(), Rate::per_second(100, 1000));
        assert_eq!(buckets.get_bucket(1).take_tokens(1300, rate, NOW), Ok(()));
        assert_eq!(buckets.get_bucket(1).take_tokens(1, rate, NOW), Err(Duration::from_secs(3)));
        assert_eq!(buckets.get_bucket(2).take_tokens(1, rate, NOW), Ok(()));
        assert_eq!(buckets.get_bucket(1).take_tokens(1, rate, NOW + Duration::from_secs(3)), Ok(()));
        buckets.remove_full_buckets(NOW + Duration::from_secs(5));
        assert_eq!(Vec::from_iter(buckets.0.into_keys()), [1]);
    }

    #[test]
    fn cleanup_removes_the_full_buckets_of_every_limit() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.charge(NOW, 0, Traffic::Upload, 2 << 20), Ok(()));
        assert_eq!(fixture.charge(NOW, 1, Traffic::RevocationUpload, 1000), Ok(()));
        let limiter = &mut fixture.limiter;
        for (now, expected_counts) in [(NOW, [1; 4]), (NOW + DAY, [0, 0, 1, 0]), (NOW + 2 * DAY, [0; 4])] {
            limiter.remove_full_buckets(now);
            let bucket_counts = [
                limiter.identity_rates.0.len(),
                limiter.address_rates.0.len(),
                limiter.address_storage.0.len(),
                limiter.address_reserves.0.len(),
            ];
            assert_eq!(bucket_counts, expected_counts);
        }
    }

    #[test]
    fn one_ipv6_network_is_one_address() {
        let get = |text: &str| get_limited_address(text.parse().unwrap());
        assert_eq!(get("2001:db8::1"), get("2001:db8::2"));
        assert_ne!(get("2001:db8::1"), get("2001:db8:0:1::1"));
        assert_ne!(get("::ffff:192.0.2.1"), get("::ffff:192.0.2.2"));
    }
}
