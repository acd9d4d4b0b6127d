//! Upgrading from the release before the fleet log, one relay at a time.
//!
//! The log starts once no connected relay runs that release. Until then, view 0 has one interval for each tangle, and
//! an earlier relay's claims and votes stand for stamps in it. That relay in turn gets claims and votes that state only
//! whether a store is complete. It calls a tangle current by two complete homes, and needs none of its other inferences.

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;
use tangle_fleet::{Stamp, StoreId};
use tangle_store::Store;

use crate::mesh::Mesh;
use crate::placement::RelayId;

/// Present, with the relay's key as its value, if the store was complete for all tangles.
const COMPLETE_KEY: &[u8] = b"relay/has_kept_disk";
/// The prefixes of all keys that only the earlier release uses.
const OBSOLETE_PREFIXES: [&[u8]; 11] = [
    COMPLETE_KEY,
    b"relay/complete_tangles",
    b"relay/covered_partners/",
    b"relay/drained",
    b"relay/lost_store",
    b"relay/removal_gaps/",
    b"relay/removed_relays",
    b"relay/run_id",
    b"relay/torn_commit",
    b"relay/unreached_relays",
    b"relay/was_replaced",
];

/// Deletes the earlier release's records, and returns the key of the relay for which they call `store` complete.
pub(super) fn take_legacy_completeness(store: &mut Store) -> Option<PublicKey> {
    let key = store.get_value(COMPLETE_KEY).and_then(|bytes| bytes.try_into().ok()).map(PublicKey);
    let values = OBSOLETE_PREFIXES.iter().flat_map(|prefix| store.list_values(prefix));
    Vec::from_iter(values.map(|(key, _)| key.to_vec())).iter().for_each(|key| store.delete_value(key));
    key
}

/// What a relay says of its store at the end of an inventory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoreClaim {
    /// Two bit sets by roster index: the relays that the store has yet to fetch, and those that have not vouched for them.
    complete: [Vec<u8>; 2],
    /// The same for the posts that others had saved at the sender's start.
    current: [Vec<u8>; 2],
    is_founder: bool,
    was_replaced: bool,
}

impl StoreClaim {
    pub fn new(mesh: &Mesh) -> Self {
        let mut peers = vec![0; mesh.get_relay_count().div_ceil(8)];
        for (index, _) in mesh.list_roster_relays().enumerate().filter(|(_, relay)| *relay != RelayId::LOCAL) {
            peers[index / 8] |= 1 << (index % 8);
        }
        let (is_complete, current) = (mesh.is_store_complete(), [peers.clone(), peers]);
        let complete = if is_complete { Default::default() } else { current.clone() };
        Self { complete, current, is_founder: is_complete, was_replaced: !is_complete }
    }

    /// Tells whether the sender's store has yet to fetch the local one.
    pub fn lacks_local_store(&self, mesh: &Mesh) -> bool {
        let index = mesh.list_roster_relays().position(|relay| relay == RelayId::LOCAL);
        index.is_some_and(|index| self.complete[0].get(index / 8).is_some_and(|byte| byte & (1 << (index % 8)) != 0))
    }
}

/// Returns the stamp of `relay`, which runs the earlier release. It acts only in view 0, and only if it `is_complete`.
pub(super) fn create_legacy_stamp(mesh: &Mesh, relay: RelayId, is_complete: bool) -> Stamp {
    let store = StoreId::derive_initial(&mesh.get_key(relay), mesh.get_roster_version());
    let is_acting = is_complete && mesh.fleet.get_log_id().is_none();
    Stamp { store, first_view: 0, view: 0, is_acting, is_complete: is_acting }
}
