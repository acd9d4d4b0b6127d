//! A rate limit that stores a single time.

use std::time::Duration;

/// `token_count` tokens for each `period`, of which `burst_count` may be used ahead.
#[derive(Clone, Copy)]
pub struct Rate {
    pub token_count: u64,
    pub period: Duration,
    pub burst_count: u64,
}

impl Rate {
    pub const fn per_second(token_count: u64, burst_count: u64) -> Self {
        Self { token_count, period: Duration::from_secs(1), burst_count }
    }

    /// Returns the time in which `token_count` tokens accrue.
    pub fn get_refill_time(&self, token_count: u64) -> Duration {
        let nanoseconds = self.period.as_nanos() * u128::from(token_count) / u128::from(self.token_count.max(1));
        Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX))
    }
}

/// A bucket that is not empty may go into debt, so a request larger than the burst still passes. It starts full.
#[derive(Clone, Copy, Default)]
pub struct TokenBucket {
    full_time: Duration,
}

impl TokenBucket {
    /// Takes `token_count` from the bucket, or returns the time to wait.
    pub fn take_tokens(&mut self, token_count: u64, rate: Rate, now: Duration) -> Result<(), Duration> {
        let ready_time = self.get_ready_time(rate);
        if ready_time > now {
            return Err(ready_time - now);
        }
        self.full_time = self.full_time.max(now) + rate.get_refill_time(token_count);
        Ok(())
    }

    /// Undoes the taking of `token_count`.
    pub fn return_tokens(&mut self, token_count: u64, rate: Rate) {
        self.full_time = self.full_time.saturating_sub(rate.get_refill_time(token_count));
    }

    /// Returns the time from which [`take_tokens`](Self::take_tokens) succeeds.
    pub fn get_ready_time(&self, rate: Rate) -> Duration {
        self.full_time.saturating_sub(rate.get_refill_time(rate.burst_count))
    }

    pub fn is_full(&self, now: Duration) -> bool {
        self.full_time <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_bucket_names_the_time_until_it_admits_again() {
        let (mut bucket, rate, now) = (TokenBucket::default(), Rate::per_second(100, 1000), Duration::from_secs(50));
        assert_eq!(bucket.take_tokens(1300, rate, now), Ok(()));
        assert_eq!(bucket.take_tokens(1, rate, now), Err(Duration::from_secs(3)));
        assert_eq!(bucket.take_tokens(100, rate, now + Duration::from_secs(3)), Ok(()));
        assert!(!bucket.is_full(now + Duration::from_secs(13)));
        assert!(bucket.is_full(now + Duration::from_secs(14)));
    }
}
