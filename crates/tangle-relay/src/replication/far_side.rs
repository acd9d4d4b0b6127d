//! The relays that were behind a partition, until their inventories have arrived.
//!
//! Their saves may not count, so no vote shows those, and only an inventory does. Reads do not wait for it at first, since
//! a fleet has 10 s to converge. Past that, a tangle is not current while two of its holders on that side have sent none.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::TangleId;

use super::Replication;
use super::scan::Scope;
use crate::context::Context;
use crate::limits::{FAR_SIDE_INVENTORY_DELAYS, MASS_FAILURE_DIVISOR, QUORUM_COUNT};
use crate::mesh::Mesh;
use crate::placement::RelayId;

pub(super) struct FarSide {
    /// When the first of `relays` reconnected.
    healing_time: Duration,
    relays: BTreeSet<RelayId>,
    /// Those that have sent no inventory since.
    awaited_relays: BTreeSet<RelayId>,
    is_overdue: bool,
}

impl Replication {
    /// Follows a new connection to `relay`. A few relays that time out together are more likely starved than partitioned.
    pub(super) fn record_far_side(&mut self, context: &Context, relay: RelayId) {
        let mesh = &*context.mesh;
        if self.far_side.is_some() || !mesh.has_timed_out(relay) {
            return;
        }
        let relays = BTreeSet::from_iter(mesh.list_peers().filter(|&other| mesh.has_timed_out(other)));
        if relays.len() >= QUORUM_COUNT && MASS_FAILURE_DIVISOR * relays.len() >= mesh.get_relay_count() {
            let (healing_time, awaited_relays) = (context.now.monotonic, relays.clone());
            self.far_side = Some(FarSide { healing_time, relays, awaited_relays, is_overdue: false });
        }
    }

    /// Runs once a tick.
    pub(super) fn update_far_side(&mut self, now: Duration) {
        let Some(side) = &mut self.far_side else { return };
        side.awaited_relays.retain(|relay| !self.peers[relay.to_index()].has_any_inventory);
        side.is_overdue = now >= side.healing_time + FAR_SIDE_INVENTORY_DELAYS.start;
        if side.awaited_relays.len() < QUORUM_COUNT || now >= side.healing_time + FAR_SIDE_INVENTORY_DELAYS.end {
            if side.is_overdue {
                self.scan.request_scan(Scope::Awaited);
            }
            self.far_side = None;
        }
    }

    /// Tells whether two relays of the far side, one of them connected, may have saved posts of `tangle` and offered none.
    pub(super) fn awaits_far_side(&self, mesh: &Mesh, tangle: &TangleId) -> bool {
        let Some(side) = self.far_side.as_ref().filter(|side| side.is_overdue) else { return false };
        let mut holders = mesh.select_among_relays(&tangle.0, &side.relays);
        holders.retain(|relay| side.awaited_relays.contains(relay) && !self.peers[relay.to_index()].has_any_inventory);
        holders.len() >= QUORUM_COUNT && holders.iter().any(|&relay| mesh.get_connection(relay).is_some())
    }
}
