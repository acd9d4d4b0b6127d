//! A relay that starts may have missed revocations. Until it has them, it withholds new members-only posts.
//!
//! It first merges another relay's filter of revoked keys. Then it releases each feed once no reachable relay is about
//! to send more of it, since a feed has the removals of its own members.

use std::time::Duration;

use tangle_core::TangleId;

use super::Roles;
use crate::context::Context;
use crate::mesh::Mesh;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RevocationWait {
    /// No other relay's filter has been merged. The value is the local filter's digest at the start.
    Filter(u64),
    /// The channels of the sessions that must authenticate again close before the next tick.
    Sessions,
    /// The value is the start time of this phase.
    Feeds(Duration),
    Ended,
}

pub(super) fn is_wait_required(mesh: &Mesh) -> bool {
    mesh.get_relay_count() > 1 && !mesh.is_provisional()
}

impl Roles {
    /// Runs after each message about the filter.
    pub(super) fn handle_filter_progress(&mut self, context: &mut Context) {
        let RevocationWait::Filter(digest) = self.revocation_wait else { return };
        if self.revoked_keys.has_merged_filter() {
            self.gateway.set_awaiting_revocations(context, false);
            self.revocation_wait = RevocationWait::Feeds(context.now.monotonic);
            if self.revoked_keys.compute_digest() != digest {
                self.gateway.close_authenticated_sessions(context);
                self.revocation_wait = RevocationWait::Sessions;
            }
        }
    }

    /// Runs once a tick.
    pub(super) fn advance_revocation_wait(&mut self, context: &mut Context) {
        match self.revocation_wait {
            RevocationWait::Ended => {}
            _ if !is_wait_required(context.mesh) => self.end_revocation_wait(context),
            RevocationWait::Filter(_) => self.gateway.set_awaiting_revocations(context, true),
            RevocationWait::Sessions => self.revocation_wait = RevocationWait::Feeds(context.now.monotonic),
            RevocationWait::Feeds(start_time)
                if self.replication.find_problem(context.mesh).is_none()
                    && !self.replication.awaits_inventory(context.mesh, context.now.monotonic - start_time)
                    && !self.replication.is_fetching_inventory() =>
            {
                self.end_revocation_wait(context)
            }
            RevocationWait::Feeds(_) => {
                context.engine.list_withheld_tangles().iter().for_each(|tangle| self.release_if_synced(context, tangle))
            }
        }
    }

    pub(super) fn release_if_synced(&mut self, context: &mut Context, tangle: &TangleId) {
        let RevocationWait::Feeds(start_time) = self.revocation_wait else { return };
        let (replication, mesh) = (&mut self.replication, &*context.mesh);
        if !replication.has_inventory_offer(tangle)
            && (replication.is_copy_current(mesh, tangle)
                || !replication.awaits_inventory(mesh, context.now.monotonic - start_time)
                    && !replication.is_syncing(mesh, tangle))
        {
            context.engine.release_tangle(context.io, tangle);
        }
    }

    fn end_revocation_wait(&mut self, context: &mut Context) {
        self.revocation_wait = RevocationWait::Ended;
        self.gateway.set_awaiting_revocations(context, false);
        context.engine.stop_withholding(context.io);
    }
}
