//! The order of provisional rosters, which all have version 0. One replaces another if it adds a relay.

use std::collections::BTreeSet;

use tangle_core::{PROVISIONAL_ROSTER_VERSION, PublicKey, Roster};
use tangle_store::Store;

use crate::mesh::Mesh;
use crate::values::{read_value, write_value};

/// The relays of the provisional rosters that this relay has replaced, so that none of those rosters returns.
const FORMER_RELAYS_KEY: &[u8] = b"relay/former-provisional-relays";

/// Tells whether both `roster` and that of `mesh` are provisional, and `roster` has a relay that no earlier one had.
pub(super) fn has_new_relay(mesh: &Mesh, store: &Store, roster: &Roster) -> bool {
    are_provisional(mesh, roster) && {
        let known_keys = list_known_keys(mesh, store);
        roster.relays.iter().any(|relay| !known_keys.contains(&relay.key))
    }
}

/// Must precede the adoption of `roster` by `mesh`.
pub(super) fn record_replaced_roster(mesh: &Mesh, store: &mut Store, roster: &Roster) {
    if are_provisional(mesh, roster) {
        let known_keys = list_known_keys(mesh, store);
        write_value(store, FORMER_RELAYS_KEY, &known_keys);
    }
}

fn are_provisional(mesh: &Mesh, roster: &Roster) -> bool {
    mesh.is_provisional() && roster.version == PROVISIONAL_ROSTER_VERSION
}

fn list_known_keys(mesh: &Mesh, store: &Store) -> BTreeSet<PublicKey> {
    let mut keys: BTreeSet<_> = read_value(store, FORMER_RELAYS_KEY).unwrap_or_default();
    keys.extend(mesh.get_roster().roster.relays.iter().map(|relay| relay.key));
    keys
}
