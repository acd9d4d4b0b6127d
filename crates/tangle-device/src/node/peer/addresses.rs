//! The addresses of possible live peers, and when to connect to each.
//!
//! An address is dialed for a probe, which finds the common tangles, while it is pinned, and when the overlay asks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tangle_core::PublicKey;
use tangle_sync::{ConnectionId, Io, Time};

use super::topology::MemberId;
use crate::limits::MAX_DISCOVERED_ADDRESSES;

/// The least time between two attempts at one address.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A failed probe is repeated at doubling intervals up to this one, or after the next announcement.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(64);
/// Each failed attempt at a pinned address adds [`RETRY_INTERVAL`] to its delay, up to this much.
const MAX_PIN_BACKOFF: Duration = Duration::from_secs(4);
/// Probes are spread over this time for each known address, so that a newcomer gets about 100 a second.
const PROBE_SPACING: Duration = Duration::from_millis(10);
/// An address is forgotten this long after its last announcement or connection.
const RETENTION: Duration = Duration::from_secs(900);

#[derive(Default)]
struct Entry {
    /// The key that last answered there. The same device may have several addresses, or have connected first.
    key: Option<PublicKey>,
    connection: Option<ConnectionId>,
    probe: Probe,
    /// The attempts since the last completed probe.
    attempt_count: u32,
    retry_time: Duration,
    announcement_time: Duration,
    /// Whether nothing has shown the device to be present since the last attempt began.
    is_unconfirmed: bool,
    /// When an announcement last ended that.
    return_time: Duration,
    pin_end_time: Duration,
    expiry_time: Duration,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Probe {
    #[default]
    Unscheduled,
    Due(Duration),
    Complete,
}

impl Entry {
    fn get_dial_time(&self, now: Time) -> Option<Duration> {
        match self.probe {
            _ if self.connection.is_some() => None,
            _ if self.pin_end_time > now.monotonic => {
                Some(self.retry_time + (RETRY_INTERVAL * self.attempt_count.saturating_sub(1)).min(MAX_PIN_BACKOFF))
            }
            Probe::Due(time) => Some(time.max(self.retry_time)),
            Probe::Unscheduled | Probe::Complete => None,
        }
    }

    fn connect(&mut self, now: Time, io: &mut dyn Io, address: &str) {
        if self.probe != Probe::Complete {
            let interval = RETRY_INTERVAL * 2u32.saturating_pow(self.attempt_count);
            self.probe = Probe::Due(now.monotonic + interval.min(MAX_PROBE_INTERVAL));
        }
        self.attempt_count = self.attempt_count.saturating_add(1);
        (self.retry_time, self.is_unconfirmed) = (now.monotonic + RETRY_INTERVAL, true);
        self.connection = Some(io.connect(address, None));
    }
}

/// The most promising address of a device.
pub(super) struct DialOption {
    pub address: String,
    pub attempt_count: u32,
    pub retry_time: Duration,
    pub announcement_time: Duration,
    /// Since when the device counts as present. `None` from a failed attempt until its next announcement.
    pub return_time: Option<Duration>,
}

#[derive(Default)]
pub(in crate::node) struct AddressBook {
    entries: BTreeMap<String, Entry>,
    next_check_time: Option<Duration>,
    is_paused: bool,
    /// Set by the first announcement after a failed attempt, until the overlay has acted on it.
    pub(super) has_device_returned: bool,
}

impl AddressBook {
    pub fn add_discovered(&mut self, now: Time, address: String) {
        let Some(entry) = self.get_or_insert(now, address) else { return };
        let has_returned = std::mem::take(&mut entry.is_unconfirmed);
        entry.announcement_time = now.monotonic;
        if has_returned {
            entry.return_time = now.monotonic;
        }
        if entry.attempt_count > 1 && entry.probe != Probe::Complete {
            entry.probe = Probe::Unscheduled;
        }
        entry.attempt_count = entry.attempt_count.min(1);
        if entry.probe == Probe::Unscheduled {
            self.next_check_time = Some(now.monotonic);
        }
        self.has_device_returned |= has_returned;
    }

    /// Treats the addresses of `member` as after a failed attempt.
    pub(super) fn await_announcement(&mut self, member: MemberId) {
        let entries = self.entries.values_mut().filter(|entry| entry.key.map(MemberId::from) == Some(member));
        entries.for_each(|entry| entry.is_unconfirmed = true);
    }

    /// Forgets the addresses of `key` that are not pinned.
    pub(super) fn remove_device(&mut self, now: Time, key: PublicKey) {
        self.entries.retain(|_, entry| entry.key != Some(key) || entry.pin_end_time > now.monotonic);
    }

    /// While paused, no address is due. Afterwards, every device is probed.
    pub(super) fn set_paused(&mut self, now: Time, is_paused: bool) {
        (self.is_paused, self.next_check_time) = (is_paused, Some(now.monotonic));
        self.schedule_probes(now, None);
    }

    /// Dials `address` whenever its device is disconnected, until `end_time`.
    pub(super) fn pin_address(&mut self, now: Time, address: String, end_time: Duration) {
        let Some(entry) = self.get_or_insert(now, address) else { return };
        entry.pin_end_time = entry.pin_end_time.max(end_time);
        self.next_check_time = Some(now.monotonic);
    }

    fn get_or_insert(&mut self, now: Time, address: String) -> Option<&mut Entry> {
        if self.entries.len() >= MAX_DISCOVERED_ADDRESSES && !self.entries.contains_key(&address) {
            let unconnected = self.entries.iter().filter(|(_, entry)| entry.connection.is_none());
            let (oldest, _) = unconnected.min_by_key(|(_, entry)| entry.expiry_time.max(entry.pin_end_time))?;
            self.entries.remove(&oldest.clone());
        }
        let entry = self.entries.entry(address).or_default();
        entry.expiry_time = now.monotonic + RETENTION;
        Some(entry)
    }

    pub(super) fn get_next_timeout(&self) -> Option<Duration> {
        self.next_check_time
    }

    pub(super) fn list_keys(&self) -> BTreeSet<PublicKey> {
        self.entries.values().filter_map(|entry| entry.key).collect()
    }

    /// Lists the pinned devices, each with the end time of a pin.
    pub(super) fn list_pins(&self, now: Time) -> BTreeMap<PublicKey, Duration> {
        let pinned = self.entries.values().filter(|entry| entry.pin_end_time > now.monotonic);
        pinned.filter_map(|entry| Some((entry.key?, entry.pin_end_time))).collect()
    }

    pub(super) fn list_dial_options(&self) -> BTreeMap<PublicKey, DialOption> {
        let mut options = BTreeMap::<_, DialOption>::new();
        for (address, entry) in &self.entries {
            if let Entry { key: Some(key), connection: None, attempt_count, retry_time, announcement_time, .. } = *entry
                && options.get(&key).is_none_or(|other| attempt_count < other.attempt_count)
            {
                let (address, return_time) = (address.clone(), (!entry.is_unconfirmed).then_some(entry.return_time));
                options.insert(key, DialOption { address, attempt_count, retry_time, announcement_time, return_time });
            }
        }
        options
    }

    pub(super) fn dial_address(&mut self, now: Time, io: &mut dyn Io, address: &str) {
        if let Some(entry) = self.entries.get_mut(address).filter(|entry| entry.connection.is_none()) {
            entry.connect(now, io, address);
        }
    }

    /// Connects to the addresses that are pinned or due for a probe, unless their device `is_connected`.
    pub(super) fn dial_due_addresses(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        rng: &mut impl Rng,
        is_connected: impl Fn(&PublicKey) -> bool,
    ) {
        if !crate::node::take_due_timer(&mut self.next_check_time, now) || self.is_paused {
            return;
        }
        self.entries.retain(|_, entry| {
            entry.connection.is_some()
                || entry.expiry_time.max(entry.pin_end_time) > now.monotonic
                || entry.key.as_ref().is_some_and(&is_connected)
        });
        let max_probe_delay = PROBE_SPACING * self.entries.len().saturating_sub(1) as u32;
        for (address, entry) in &mut self.entries {
            if entry.probe == Probe::Unscheduled {
                entry.probe = Probe::Due(now.monotonic + rng.random_range(Duration::ZERO..=max_probe_delay));
            }
            match entry.get_dial_time(now).filter(|_| !entry.key.as_ref().is_some_and(&is_connected)) {
                Some(time) if time <= now.monotonic => entry.connect(now, io, address),
                time => self.next_check_time = self.next_check_time.into_iter().chain(time).min(),
            }
        }
    }

    /// Schedules a probe of the device `key`, or with `None` of every device.
    pub(super) fn schedule_probes(&mut self, now: Time, key: Option<PublicKey>) {
        let entries = self.entries.values_mut().filter(|entry| key.is_none() || entry.key == key);
        for entry in entries.filter(|entry| entry.probe == Probe::Complete) {
            entry.probe = Probe::Unscheduled;
            self.next_check_time = Some(now.monotonic);
        }
    }

    pub(super) fn complete_probe(&mut self, key: PublicKey) {
        for entry in self.entries.values_mut().filter(|entry| entry.key == Some(key)) {
            entry.probe = Probe::Complete;
            if entry.connection.is_some() {
                (entry.attempt_count, entry.is_unconfirmed) = (0, false);
            }
        }
    }

    pub(super) fn handle_connected(&mut self, connection: ConnectionId, key: PublicKey) {
        if let Some(entry) = self.entries.values_mut().find(|entry| entry.connection == Some(connection)) {
            entry.key = Some(key);
        }
    }

    /// Takes the end of any direct connection, since an inbound one may have made dialing unnecessary. `key` is `None`
    /// for a failed attempt.
    pub(super) fn handle_closed(&mut self, now: Time, connection: ConnectionId, key: Option<PublicKey>) {
        for entry in self.entries.values_mut() {
            entry.connection.take_if(|other| *other == connection);
            if key.is_some() && entry.key == key {
                entry.expiry_time = now.monotonic + RETENTION;
            }
        }
        self.next_check_time = Some(now.monotonic);
    }
}
