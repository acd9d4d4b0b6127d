//! The devices that have a tangle in common with this one, as their probes have shown.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tangle_core::{PublicKey, TangleId};
use tangle_store::Store;
use tangle_sync::Reader;

use super::authentication::{check_access, is_reader};
use super::selection::ChannelState;

/// A neighbor that has declined a tangle is tried again after the time since its first decline, within these bounds.
const DECLINE_BACKOFF: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Neighbors(pub BTreeMap<PublicKey, Neighbor>);

pub(super) struct Neighbor {
    /// As of the last connection. It decides only whom to dial.
    pub reader: Reader,
    pub common_tangles: BTreeMap<TangleId, DeclineBackoff>,
    /// When a probe last connected the two devices.
    pub probe_time: Duration,
    /// Whether this device's overlay has dialed it since the last connection.
    pub is_dialed: bool,
    /// By tangle, the result of the last read check, and the committed length for which it holds, if for any.
    read_checks: BTreeMap<TangleId, (bool, Option<u32>)>,
}

impl Neighbor {
    /// Tells whether it may read `tangle`. While the check is parked, the previous result stands.
    pub fn check_reader(&mut self, store: &mut Store, tangle: &TangleId) -> bool {
        let entry_count = Some(store.get_committed_log(tangle).len());
        let (is_reader, checked_count) = self.read_checks.entry(*tangle).or_default();
        if *checked_count != entry_count
            && let Some(result) = check_access(store, &self.reader, tangle)
        {
            // A denial may be a failed read.
            (*is_reader, *checked_count) = (result, entry_count.filter(|_| result));
        }
        *is_reader
    }

    fn set_reader(&mut self, reader: &Reader) {
        if self.reader != *reader {
            self.reader = reader.clone();
            self.read_checks.clear();
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct DeclineBackoff {
    first_time: Option<Duration>,
    pub retry_time: Duration,
    /// Whether a commit has since let the neighbor pass the read check, which causes one probe.
    is_probe_scheduled: bool,
    /// The tangle's committed length at the last such probe.
    probed_entry_count: Option<u32>,
}

impl DeclineBackoff {
    pub fn record_state(&mut self, now: Duration, state: ChannelState) {
        if state == ChannelState::Forwarding {
            *self = Self::default();
        } else if state == ChannelState::Declined {
            let backoff = (now - *self.first_time.get_or_insert(now)).clamp(DECLINE_BACKOFF.start, DECLINE_BACKOFF.end);
            (self.retry_time, self.is_probe_scheduled) = (now + backoff, false);
        }
    }

    /// Ends the backoff of a reader, at most once for each decline and each `entry_count`. Returns whether it did.
    ///
    /// A load repeats the last commit's handling, and a retry can cause a load. Without the limit for `entry_count`,
    /// a reader that keeps declining would be retried without delay.
    fn try_schedule_probe(&mut self, entry_count: u32, is_reader: impl FnOnce() -> bool) -> bool {
        let is_due = self.first_time.is_some()
            && !self.is_probe_scheduled
            && self.probed_entry_count != Some(entry_count)
            && is_reader();
        if is_due {
            (self.is_probe_scheduled, self.retry_time) = (true, Duration::ZERO);
            self.probed_entry_count = Some(entry_count);
        }
        is_due
    }
}

impl Neighbors {
    /// Takes an authenticated connection. The neighbor may have dialed because it no longer declines.
    pub fn handle_connection(&mut self, now: Duration, key: PublicKey, reader: Reader) {
        self.set_reader(key, &reader);
        let previous = self.0.remove(&key);
        let probe_time = previous.as_ref().filter(|other| other.is_dialed).map_or(now, |other| other.probe_time);
        let (mut common_tangles, read_checks) =
            previous.map(|neighbor| (neighbor.common_tangles, neighbor.read_checks)).unwrap_or_default();
        common_tangles.values_mut().for_each(|backoff| backoff.retry_time = Duration::ZERO);
        self.0.insert(key, Neighbor { reader, common_tangles, probe_time, is_dialed: false, read_checks });
    }

    /// Lets the device try the neighbor `key` at once, whatever it has declined.
    pub fn end_backoffs(&mut self, key: &PublicKey) {
        let backoffs = self.0.get_mut(key).into_iter().flat_map(|neighbor| neighbor.common_tangles.values_mut());
        backoffs.for_each(|backoff| backoff.retry_time = Duration::ZERO);
    }

    pub fn set_reader(&mut self, key: PublicKey, reader: &Reader) {
        self.0.entry(key).and_modify(|neighbor| neighbor.set_reader(reader));
    }

    pub fn set_common_tangles(&mut self, key: PublicKey, tangles: impl IntoIterator<Item = TangleId>) {
        if let Some(Neighbor { common_tangles, .. }) = self.0.get_mut(&key) {
            let add_backoff = |tangle| (tangle, common_tangles.get(&tangle).copied().unwrap_or_default());
            *common_tangles = tangles.into_iter().map(add_backoff).collect();
        }
    }

    /// After a commit to `tangle`, returns the neighbors with a declined channel that now pass its read check, once each.
    pub fn take_new_readers(&mut self, store: &mut Store, tangle: &TangleId) -> Vec<PublicKey> {
        let (mut keys, entry_count) = (Vec::new(), store.get_committed_log(tangle).len());
        for (key, neighbor) in &mut self.0 {
            if let Some(backoff) = neighbor.common_tangles.get_mut(tangle)
                && backoff.try_schedule_probe(entry_count, || is_reader(store, &neighbor.reader, tangle))
            {
                keys.push(*key);
            }
        }
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_ends_once_for_each_entry_count() {
        let mut backoff = DeclineBackoff::default();
        backoff.record_state(Duration::ZERO, ChannelState::Declined);
        assert!(!backoff.try_schedule_probe(7, || false));
        assert!(backoff.try_schedule_probe(7, || true));

        backoff.record_state(Duration::ZERO, ChannelState::Declined);
        assert!(!backoff.try_schedule_probe(7, || true));
        assert_eq!(backoff.retry_time, DECLINE_BACKOFF.start);

        assert!(backoff.try_schedule_probe(8, || true));
        assert_eq!(backoff.retry_time, Duration::ZERO);
    }
}
