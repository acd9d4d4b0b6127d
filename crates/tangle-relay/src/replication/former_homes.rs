//! The relays that were a tangle's homes before recent roster changes, and may have posts that its homes lack.
//!
//! No relay knows every roster version. But a join only takes tangles from other relays and a departure only adds some,
//! so the former homes are the selection without the relays that have yet to catch up, and with those that left.

use std::collections::BTreeSet;

use tangle_core::limits::MAX_RELAY_FIELD_BYTES;
use tangle_core::{PublicKey, RelayInfo, Roster, TangleId};
use tangle_store::Store;

use crate::limits::MAX_REMEMBERED_REMOVALS;
use crate::mesh::Mesh;
use crate::placement::{Placement, RelayId, RelaySet};
use crate::values::{read_value, write_value};

/// The value lists the relays that left the roster before this one had fetched its share of their copies.
const REMOVED_RELAYS_KEY: &[u8] = b"relay/removed_relays";

/// Records the relays that leave between the rosters `old` and `new`, except those for which `has_handed_off` holds.
pub(crate) fn record_removed_relays(
    store: &mut Store,
    (old, new): (&Roster, &Roster),
    has_handed_off: impl Fn(&RelayInfo) -> bool,
) {
    let listed: BTreeSet<PublicKey> = new.relays.iter().map(|relay| relay.key).collect();
    let removed = old.relays.iter().filter(|relay| !listed.contains(&relay.key) && !has_handed_off(relay));
    add_removed_relays(store, removed.cloned().collect());
}

pub(super) fn list_removed_relays(store: &Store) -> Vec<RelayInfo> {
    read_value(store, REMOVED_RELAYS_KEY).unwrap_or_default()
}

/// Returns whether one of `added` was not recorded yet.
fn add_removed_relays(store: &mut Store, added: Vec<RelayInfo>) -> bool {
    let mut relays = list_removed_relays(store);
    let previous_count = relays.len();
    for relay in added.into_iter().take(MAX_REMEMBERED_REMOVALS) {
        if relay.zone.len() <= MAX_RELAY_FIELD_BYTES && relays.iter().all(|known| known.key != relay.key) {
            relays.push(RelayInfo { address: String::new(), ..relay });
        }
    }
    if relays.len() > previous_count {
        write_value(store, REMOVED_RELAYS_KEY, &&relays[relays.len().saturating_sub(MAX_REMEMBERED_REMOVALS)..]);
    }
    relays.len() > previous_count
}

#[derive(Default)]
pub(super) struct FormerHomes {
    /// Ranks the listed relays, draining or not, and the removed ones. `None` if all are in service.
    placement: Option<Placement>,
}

impl FormerHomes {
    pub fn load(store: &Store, mesh: &Mesh) -> Self {
        let listed = &mesh.get_roster().roster.relays;
        let mut removed = list_removed_relays(store);
        removed.retain(|relay| mesh.find_listed_relay(&relay.key).is_none());
        let has_departures = !removed.is_empty() || listed.iter().any(|relay| relay.is_draining);
        let listed = listed.iter().filter_map(|relay| Some((mesh.find_listed_relay(&relay.key)?, relay)));
        let removed = (0..=u16::MAX).rev().map(RelayId).zip(&removed);
        Self { placement: has_departures.then(|| Placement::with_draining(listed.chain(removed))) }
    }

    /// Takes over another relay's list, which may have removals from before this relay's first roster.
    pub fn merge_removed_relays(&mut self, store: &mut Store, mesh: &Mesh, relays: Vec<RelayInfo>) {
        if !relays.is_empty() && add_removed_relays(store, relays) {
            *self = Self::load(store, mesh);
        }
    }

    /// Removed relays no longer matter once every listed relay has passed on what it holds.
    pub fn forget_removed_relays(&mut self, store: &mut Store, mesh: &Mesh) {
        if store.get_value(REMOVED_RELAYS_KEY).is_some() {
            store.delete_value(REMOVED_RELAYS_KEY);
            *self = Self::load(store, mesh);
        }
    }

    /// Selects the former homes of `tangle`, whose present ones are `homes`. A removed relay gets an ID that the mesh
    /// does not have.
    pub fn select_relays(
        &self,
        mesh: &Mesh,
        (tangle, homes): (&TangleId, &RelaySet),
        is_established: impl Fn(RelayId) -> bool,
    ) -> RelaySet {
        match &self.placement {
            None if homes.iter().all(|&home| is_established(home)) => homes.clone(),
            placement => placement.as_ref().unwrap_or(mesh.get_placement()).select_relays(&tangle.0, is_established),
        }
    }
}
