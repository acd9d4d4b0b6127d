//! Whether relays of a release without [`Features::RETAINED_COPIES`](tangle_sync::Features) count as holders of retained copies.
//!
//! Such a relay neither takes nor gives a copy, and cannot say whether it has one. So the homes of a tangle can be assumed
//! to have the same copies only while no store has been refilled and the roster has not changed.

use tangle_store::Store;

use super::Replication;
use crate::mesh::Mesh;
use crate::placement::RelayId;
use crate::values::{read_value, write_value};

/// The value is [`UpgradeBaseline::roster_version`].
const BASELINE_KEY: &[u8] = b"relay/upgrade_baseline";

pub(super) struct UpgradeBaseline {
    /// The roster version at this release's first start on the store, or `None` once any relay has been refilled since.
    roster_version: Option<u64>,
}

impl UpgradeBaseline {
    pub fn load(store: &mut Store, mesh: &Mesh) -> Self {
        let roster_version = read_value(store, BASELINE_KEY).unwrap_or_else(|| {
            let roster_version = Some(mesh.get_roster_version());
            write_value(store, BASELINE_KEY, &roster_version);
            roster_version
        });
        Self { roster_version }
    }

    pub fn is_unchanged(&self, mesh: &Mesh) -> bool {
        self.roster_version == Some(mesh.get_roster_version())
    }
}

impl Replication {
    /// Follows an inventory of `relay`. Its claim or the local one shows a refill if either store has yet to fetch the other.
    pub(super) fn detect_refill(&mut self, store: &mut Store, relay: RelayId) {
        let evidence = self.peers[relay.to_index()].evidence.as_ref();
        let is_refill = !self.local.claim.complete.is_fetched(relay)
            || evidence.is_some_and(|evidence| !evidence.claim.complete.is_fetched(RelayId::LOCAL));
        // The relays of a new network have nothing to fetch.
        if is_refill
            && self.tangles.iterate_states().next().is_some()
            && self.upgrade_baseline.roster_version.take().is_some()
        {
            write_value(store, BASELINE_KEY, &self.upgrade_baseline.roster_version);
        }
    }
}
