//! Purges and reinstatements, each of which changes a role and posts in one commit.

use tangle_core::{IdentityId, TangleId};
use tangle_sync::Time;

use super::{AccessReport, FeedTangles, members, removals};
use crate::error::ViewError;
use crate::view::UndoReport;
use crate::{Contact, DeviceNode, Result};

impl DeviceNode {
    /// Signs an [`AccessChange::Purge`](super::AccessChange::Purge).
    pub(super) fn sign_purge(
        &mut self,
        now: Time,
        tangles: FeedTangles,
        mut identities: Vec<IdentityId>,
        is_cascading: bool,
    ) -> Result<AccessReport> {
        let Self { context, subscriptions, .. } = self;
        members::check_admin(context, tangles.id)?;
        let report = removals::remove_members(context, now, (subscriptions, tangles), &identities, is_cascading)?;
        identities.extend(report.removed_members.iter().map(|member| member.identity));
        for (tangle, identities) in tangles.into_iter().zip(std::iter::repeat(identities)) {
            // A parked step delays the commit of the revocations.
            self.run_step(now, tangle, "record a purge", move |node, now| node.record_purges(now, tangle, &identities));
        }
        Ok(report)
    }

    /// Restores the removed posts of `identity` whose copies this device has, grants the role again and ends the purge.
    ///
    /// It changes nothing if `identity` has no role, and a copy is missing that an unreachable relay may have.
    pub fn reinstate_member(&mut self, now: Time, feed: TangleId, identity: IdentityId) -> Result<UndoReport> {
        let plan = self.plan_reinstatement(feed, identity)?;
        let has_role =
            self.get_store_mut().read_uncommitted_graph(&feed, |graph| graph.get_role(&identity).is_some())?;
        if let Some((tangle, id)) = plan.absent_post
            && !has_role
            && self.has_network()
            && !self.is_tangle_current(&tangle)
        {
            return Err(ViewError::NoRetainedCopy { id }.into());
        }
        let report =
            if plan.removals.is_empty() { UndoReport::default() } else { self.undo_changes(now, &plan.removals)? };
        let role = plan.role;
        let grant_role = move |node: &mut Self, now| {
            node.get_store_mut().admit_step();
            node.grant_role(now, feed, vec![Contact { identity, posts: Vec::new() }], role).map(drop)
        };
        match (has_role, report.value_count) {
            (true, _) => {}
            (false, 0) => grant_role(self, now)?,
            // A parked step delays the commit of the restores.
            (false, _) => self.run_step(now, feed, "grant a reinstated member's role", grant_role),
        }
        for tangle in self.get_successors().resolve_tangles(feed) {
            self.purges.end_purge(self.context.get_store_mut(), tangle, identity);
        }
        Ok(report)
    }
}
