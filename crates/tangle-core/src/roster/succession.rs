//! The order of a network's rosters: which one follows another, and how two that have forked merge.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{RelayInfo, Roster, RosterExtension};
use crate::PublicKey;
use crate::limits::{MAX_REMOVED_RELAYS, ROSTER_VERSIONS_PER_KEY_CHANGE};

impl Roster {
    /// Returns the next version, in format 2. It has `relays`, and records the other relays of this one as removed.
    pub fn create_successor(&self, relays: Vec<RelayInfo>) -> Self {
        let extension = RosterExtension {
            predecessor: Some(self.compute_hash()),
            ..self.extension.as_deref().cloned().unwrap_or_default()
        };
        let mut successor = Self { version: self.version.saturating_add(1), relays, extension: Some(extension.into()) };
        successor.record_removals(self.relays.iter().map(|relay| relay.key));
        successor
    }

    /// Adds `keys` to the removed ones, of which none is listed afterwards. The result has format 2.
    pub fn record_removals(&mut self, keys: impl IntoIterator<Item = PublicKey>) {
        let mut seen_keys = BTreeSet::from_iter(self.relays.iter().map(|relay| relay.key));
        let removed_keys = &mut self.extension.get_or_insert_default().removed_keys;
        removed_keys.extend(keys);
        removed_keys.retain(|key| seen_keys.insert(*key));
        removed_keys.drain(..removed_keys.len().saturating_sub(MAX_REMOVED_RELAYS));
    }

    pub fn is_successor_of(&self, other: &Self) -> bool {
        self.version.checked_sub(1) == Some(other.version) && self.get_predecessor() == Some(other.compute_hash())
    }

    /// Returns the versions that only this many key changes allow. No valid roster has a later version, so a replaced key
    /// cannot outrank a roster in the range of its replacement.
    pub fn get_version_range(&self) -> Range<u64> {
        let start = self.get_key_changes().len() as u64 * ROSTER_VERSIONS_PER_KEY_CHANGE;
        start..start + ROSTER_VERSIONS_PER_KEY_CHANGE
    }

    /// Tells whether this roster has every key change of `earlier`. If not, a replaced key may have signed it.
    pub fn has_key_changes_of(&self, earlier: &Self) -> bool {
        self.get_key_changes().starts_with(earlier.get_key_changes())
    }

    /// Tells whether this roster has every addition and removal of `earlier`, as each of its descendants does.
    pub fn has_relay_changes_of(&self, earlier: &Self) -> bool {
        let listed_keys = BTreeSet::from_iter(self.relays.iter().map(|relay| relay.key));
        let removed_keys = self.get_removed_keys();
        let is_known = |relay: &RelayInfo| listed_keys.contains(&relay.key) || removed_keys.contains(&relay.key);
        // Format 1 records no removal, and format 2 only the latest ones.
        earlier.extension.is_none()
            || (self.extension.is_some()
                && !earlier.get_removed_keys().iter().any(|key| listed_keys.contains(key))
                && (removed_keys.len() == MAX_REMOVED_RELAYS || earlier.relays.iter().all(is_known)))
    }

    /// Returns a roster with the changes of this one and of `others`, if that needs no decision: each has the same
    /// keys, none lists a relay that another has removed, and they agree on the relays that they share.
    pub fn merge_forks(&self, others: &[Self]) -> Option<Self> {
        let mut merged = self.create_successor(self.relays.clone());
        for other in others {
            let has_same_keys =
                self.get_key_changes() == other.get_key_changes() && self.get_status_keys() == other.get_status_keys();
            if !has_same_keys || self.extension.is_none() || other.extension.is_none() {
                return None;
            }
            for relay in &other.relays {
                match merged.relays.iter().find(|found| found.key == relay.key || found.address == relay.address) {
                    Some(found) if found != relay => return None,
                    Some(_) => {}
                    None => merged.relays.push(relay.clone()),
                }
            }
            merged.record_removals(other.get_removed_keys().iter().copied());
            merged.version = merged.version.max(other.version.checked_add(1)?);
        }
        others.iter().chain([self]).all(|fork| merged.has_relay_changes_of(fork)).then_some(merged)
    }
}
