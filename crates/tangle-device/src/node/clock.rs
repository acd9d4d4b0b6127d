//! The time for timestamps and expiries: the wall clock, corrected by the offset measured against the relays.

use tangle_store::Store;
use tangle_sync::Time;

use super::values::Setting;
use crate::limits::MIN_CORRECTED_CLOCK_OFFSET;

/// The last measured offset if it was large enough to be applied, else `None`.
const CLOCK_OFFSET: Setting<Option<i64>> = Setting::new("clock-offset/1");

pub(crate) struct Clock {
    offset_ms: Option<i64>,
}

impl Clock {
    pub fn load(store: &Store) -> Self {
        Self { offset_ms: CLOCK_OFFSET.get(store).flatten() }
    }

    /// Returns the wall clock, corrected by the last measured offset if that is large.
    pub fn get_time_ms(&self, now: Time) -> u64 {
        now.unix_ms.saturating_add_signed(self.get_applied_offset_ms().unwrap_or(0))
    }

    /// Returns a relay's clock minus this device's clock, as last measured.
    pub fn get_offset_ms(&self) -> Option<i64> {
        self.offset_ms
    }

    pub fn record_relay_time(&mut self, store: &mut Store, now: Time, relay_unix_ms: u64) {
        self.offset_ms = relay_unix_ms.checked_signed_diff(now.unix_ms);
        CLOCK_OFFSET.put(store, &self.get_applied_offset_ms());
    }

    fn get_applied_offset_ms(&self) -> Option<i64> {
        self.offset_ms.filter(|offset| u128::from(offset.unsigned_abs()) >= MIN_CORRECTED_CLOCK_OFFSET.as_millis())
    }
}
