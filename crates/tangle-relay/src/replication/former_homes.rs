//! The relays that were a tangle's homes before recent roster changes, and may have posts that its homes lack.
//!
//! No relay knows every roster version. But a join only takes tangles from other relays and a departure only adds some,
//! so the former homes are selections among the listed relays and those that left. `former_pairs` chooses them.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::limits::MAX_RELAY_FIELD_BYTES;
use tangle_core::{PublicKey, RelayInfo, Roster, TangleId};
use tangle_store::Store;

use super::coverage::Coverage;
use crate::limits::MAX_REMEMBERED_REMOVALS;
use crate::mesh::Mesh;
use crate::placement::{Placement, RelayId, RelaySet};
use crate::values::{read_value, write_value};

/// The value lists the relays that left the roster before this one had fetched its share of their copies.
const REMOVED_RELAYS_KEY: &[u8] = b"relay/removed_relays";
/// Followed by such a relay's key. The value lists the relays with which it may have saved posts that this one lacks.
/// Without a value, that is all of them.
const REMOVAL_GAPS_PREFIX: &[u8] = b"relay/removal_gaps/";

/// Records the relays that leave between the rosters `old` and `new`, except those for which `has_handed_off` holds,
/// and returns their keys.
pub(crate) fn record_removed_relays(
    store: &mut Store,
    (old, new): (&Roster, &Roster),
    has_handed_off: impl Fn(&RelayInfo) -> bool,
) -> Vec<PublicKey> {
    // The other provisional relays of a provisional roster have saved nothing, and may be admitted later.
    if old.version == tangle_core::PROVISIONAL_ROSTER_VERSION {
        return Vec::new();
    }
    let listed: BTreeSet<PublicKey> = new.relays.iter().map(|relay| relay.key).collect();
    let removed = old.relays.iter().filter(|relay| !listed.contains(&relay.key) && !has_handed_off(relay));
    add_removed_relays(store, removed.clone().cloned().collect());
    removed.map(|relay| relay.key).collect()
}

/// Records for which of its tangles this relay is `current` as the relay with `key` leaves the roster of `mesh`.
pub(super) fn record_removal_coverage(store: &mut Store, mesh: &Mesh, key: &PublicKey, current: &Coverage) {
    if let Some(removed) = mesh.find_listed_relay(key) {
        let gaps = mesh.list_peers().filter(|&relay| current.has_gap(removed, relay));
        write_value(store, &get_gaps_key(key), &gaps.map(|relay| mesh.get_key(relay)).collect::<Vec<_>>());
    }
}

fn get_gaps_key(key: &PublicKey) -> Vec<u8> {
    [REMOVAL_GAPS_PREFIX, &key.0].concat()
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
    /// The values under [`REMOVAL_GAPS_PREFIX`].
    removal_gaps: BTreeMap<RelayId, BTreeSet<RelayId>>,
    removed_count: usize,
}

impl FormerHomes {
    pub fn load(store: &Store, mesh: &Mesh) -> Self {
        let listed = &mesh.get_roster().roster.relays;
        let mut removed = list_removed_relays(store);
        removed.retain(|relay| mesh.find_listed_relay(&relay.key).is_none());
        let has_departures = !removed.is_empty() || listed.iter().any(|relay| relay.is_draining);
        let listed = listed.iter().filter_map(|relay| Some((mesh.find_listed_relay(&relay.key)?, relay)));
        let removed = (0..=u16::MAX).rev().map(RelayId).zip(&removed);
        let load_gaps = |(id, relay): (RelayId, &RelayInfo)| {
            let keys: Vec<PublicKey> = read_value(store, &get_gaps_key(&relay.key))?;
            Some((id, keys.iter().filter_map(|key| mesh.find_listed_relay(key)).collect()))
        };
        let removal_gaps = removed.clone().filter_map(load_gaps).collect();
        let removed_count = removed.clone().count();
        let placement = has_departures.then(|| Placement::with_draining(listed.chain(removed)));
        Self { placement, removal_gaps, removed_count }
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
            list_removed_relays(store).iter().for_each(|relay| store.delete_value(&get_gaps_key(&relay.key)));
            store.delete_value(REMOVED_RELAYS_KEY);
            *self = Self::load(store, mesh);
        }
    }

    pub fn get_removed_count(&self) -> usize {
        self.removed_count
    }

    pub fn has_departures(&self) -> bool {
        self.placement.is_some()
    }

    /// Tells whether this relay is one of `homes`, and had all that they had saved when `removed` left the roster.
    pub fn was_current_at_removal(&self, removed: RelayId, homes: &[RelayId]) -> bool {
        let gaps = self.removal_gaps.get(&removed);
        homes.contains(&RelayId::LOCAL) && gaps.is_some_and(|gaps| homes.iter().all(|home| !gaps.contains(home)))
    }

    /// Tells whether a removed relay may have saved a post together with `relay` that this relay lacks.
    pub fn has_removal_gap(&self, relay: RelayId) -> bool {
        self.removal_gaps.values().any(|gaps| gaps.contains(&relay))
    }

    /// Lists the relays that are selected for `tangle` among themselves and those for which `is_settled` holds.
    pub fn list_candidates(&self, mesh: &Mesh, tangle: &TangleId, is_settled: impl Fn(RelayId) -> bool) -> RelaySet {
        let (placement, mut skipped) = (self.placement.as_ref().unwrap_or(mesh.get_placement()), BTreeSet::new());
        let mut candidates = placement.select_relays(&tangle.0, |relay| {
            skipped.extend((!is_settled(relay)).then_some(relay));
            !skipped.contains(&relay)
        });
        let settled = candidates.clone();
        let is_selected =
            |relay: &RelayId| placement.select_among(&tangle.0, settled.iter().chain([relay])).contains(relay);
        candidates.extend(skipped.into_iter().filter(is_selected));
        candidates
    }

    /// Selects the former homes of `tangle`. A removed relay gets an ID that the mesh does not have.
    pub fn select_relays(&self, mesh: &Mesh, tangle: &TangleId, is_eligible: impl Fn(RelayId) -> bool) -> RelaySet {
        self.placement.as_ref().unwrap_or(mesh.get_placement()).select_relays(&tangle.0, is_eligible)
    }
}
