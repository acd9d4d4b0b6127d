//! The addresses of possible live peers, and when to connect to each.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::PublicKey;
use tangle_sync::{ConnectionId, Io, Time};

use crate::limits::MAX_DISCOVERED_ADDRESSES;

/// The interval at which an address without a connection is tried.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// An address is forgotten this long after its last announcement.
const RETENTION: Duration = Duration::from_secs(900);

struct Entry {
    /// The key that last answered there. The same device may have several addresses, or have connected first.
    key: Option<PublicKey>,
    connection: Option<ConnectionId>,
    retry_time: Duration,
    expiry_time: Duration,
}

#[derive(Default)]
pub(in crate::node) struct AddressBook {
    entries: BTreeMap<String, Entry>,
    next_check_time: Option<Duration>,
}

impl AddressBook {
    pub fn add_discovered(&mut self, now: Time, address: String) {
        if self.entries.len() >= MAX_DISCOVERED_ADDRESSES && !self.entries.contains_key(&address) {
            let unconnected = self.entries.iter().filter(|(_, entry)| entry.connection.is_none());
            let Some((oldest, _)) = unconnected.min_by_key(|(_, entry)| entry.expiry_time) else { return };
            self.entries.remove(&oldest.clone());
        }
        let (retry_time, expiry_time) = (now.monotonic, now.monotonic + RETENTION);
        self.entries
            .entry(address)
            .or_insert(Entry { key: None, connection: None, retry_time, expiry_time })
            .expiry_time = expiry_time;
        self.next_check_time = Some(now.monotonic);
    }

    pub(super) fn get_next_timeout(&self) -> Option<Duration> {
        self.next_check_time
    }

    /// Connects to the due addresses whose device, if known, is not `is_connected`.
    pub(super) fn dial(&mut self, now: Time, io: &mut dyn Io, is_connected: impl Fn(&PublicKey) -> bool) {
        if !crate::node::take_due_timer(&mut self.next_check_time, now) {
            return;
        }
        self.entries.retain(|_, entry| entry.connection.is_some() || entry.expiry_time > now.monotonic);
        for (address, entry) in &mut self.entries {
            if entry.connection.is_some() || entry.key.as_ref().is_some_and(&is_connected) {
                continue;
            }
            if entry.retry_time <= now.monotonic {
                entry.retry_time = now.monotonic + RETRY_INTERVAL;
                entry.connection = Some(io.connect(address, None));
            } else {
                self.next_check_time =
                    Some(self.next_check_time.map_or(entry.retry_time, |time| time.min(entry.retry_time)));
            }
        }
    }

    pub(super) fn handle_connected(&mut self, connection: ConnectionId, key: PublicKey) {
        if let Some(entry) = self.find_entry(connection) {
            entry.key = Some(key);
        }
    }

    /// Takes the end of any direct connection, since an inbound one may have made dialing unnecessary.
    pub(super) fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        if let Some(entry) = self.find_entry(connection) {
            entry.connection = None;
        }
        self.next_check_time = Some(now.monotonic);
    }

    fn find_entry(&mut self, connection: ConnectionId) -> Option<&mut Entry> {
        self.entries.values_mut().find(|entry| entry.connection == Some(connection))
    }
}
