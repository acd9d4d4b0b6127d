//! The relays that this one has seen removed. No successor of its roster lists one, so a roster that does is a fork.

use tangle_core::{PublicKey, Roster};
use tangle_store::Store;

use crate::limits::{MAX_REMEMBERED_REMOVALS, ROSTER_SERIES_LENGTH};
use crate::values::{read_value, write_value};

/// The value lists the keys that were removed in the series of the present roster, oldest first.
const REMOVED_KEYS_KEY: &[u8] = b"relay/series_removals";

/// Returns the removed keys that `next` may not list. A reissued roster starts a series, and decides about all keys.
fn list_removed_keys(store: &Store, present: &Roster, next: &Roster) -> Option<Vec<PublicKey>> {
    let is_same_series = present.version / ROSTER_SERIES_LENGTH == next.version / ROSTER_SERIES_LENGTH;
    let is_provisional = present.version == tangle_core::PROVISIONAL_ROSTER_VERSION;
    (is_same_series && !is_provisional).then(|| read_value(store, REMOVED_KEYS_KEY).unwrap_or_default())
}

/// Tells whether `next`, which is newer than `present`, lists a relay that an earlier roster has removed.
pub(super) fn undoes_removal(store: &Store, present: &Roster, next: &Roster) -> bool {
    list_removed_keys(store, present, next).into_iter().flatten().any(|key| next.find_relay(&key).is_some())
}

/// Follows the adoption of `next` in place of `present`.
pub(super) fn record_removals(store: &mut Store, present: &Roster, next: &Roster) {
    let mut keys = list_removed_keys(store, present, next).unwrap_or_default();
    if present.version != tangle_core::PROVISIONAL_ROSTER_VERSION {
        keys.extend(present.relays.iter().map(|relay| relay.key).filter(|key| next.find_relay(key).is_none()));
    }
    keys.drain(..keys.len().saturating_sub(MAX_REMEMBERED_REMOVALS));
    write_value(store, REMOVED_KEYS_KEY, &keys);
}
