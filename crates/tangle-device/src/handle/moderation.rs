//! Purges, their reversal, and decisions on requests to join.

use std::time::Duration;

use tangle_core::{IdentityId, TangleId};

use super::{Device, check_writes};
use crate::error::{ModerationError, ViewError};
use crate::view::UndoReport;
use crate::{AccessChange, Contact, DeviceNode, Error, JoinApplication, Result};

/// How long a call waits for the requests to join that the device has received. It covers the lookup of an identity log.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);

impl Device {
    /// Removes all posts of `identities`, who must have lost their roles, and returns the number once that is on disk.
    /// The device goes on to remove those that arrive later.
    pub async fn purge_posts(&self, feed: TangleId, identities: Vec<IdentityId>) -> Result<u64> {
        let subjects = identities.clone();
        self.call_and_commit(move |node, now| node.start_purge(now, feed, &subjects)).await?;
        let count_removals = move |node: &mut DeviceNode| {
            let progress = node.get_purge_progress(feed, &identities);
            check_writes(node).map(|()| progress.is_complete.then_some(progress.removed_count))
        };
        let removed_count = self.0.driver.wait_for(count_removals).await?;
        self.call_and_commit(move |_, _| Ok(removed_count)).await
    }

    /// Undoes the removal of `identity`: restores the posts that were removed with it or later, and grants its role again.
    /// A repetition restores the posts whose copies were unreachable before.
    ///
    /// If posts are missing while the relays are unreachable, it grants nothing and fails, so that the person stays listed.
    pub async fn reinstate_member(&self, feed: TangleId, identity: IdentityId) -> Result<UndoReport> {
        let prepare = move |node: &mut DeviceNode, _| {
            let result = node.prepare_reinstatement(feed, identity);
            let [predecessor, _] = node.list_feed_tangles(feed)[..] else { return result };
            let is_not_removed = |error: &Error| matches!(error, Error::Moderation(ModerationError::NotRemoved { .. }));
            if result.as_ref().is_err_and(|error| !is_not_removed(error)) {
                return result;
            }
            // The person may have had a role in only one of the tangles.
            match (result, node.prepare_reinstatement(predecessor, identity)) {
                (Ok((role, removals)), Ok((_, earlier_removals))) => Ok((role, [earlier_removals, removals].concat())),
                (result, Err(error)) if is_not_removed(&error) => result,
                (_, earlier) => earlier,
            }
        };
        let (role, removals) = self.call_and_commit(prepare).await?;
        let report = if removals.is_empty() { UndoReport::default() } else { self.undo_changes(removals).await? };
        let absent_post = report.absent_posts.first().copied();
        let check_role = move |node: &mut DeviceNode, _| {
            let has_role = node.list_members(feed)?.iter().any(|member| member.identity == identity);
            match absent_post {
                Some((tangle, id)) if !has_role && node.has_network() && !node.is_tangle_current(&tangle) => {
                    Err(ViewError::NoRetainedCopy { id }.into())
                }
                _ => Ok(has_role),
            }
        };
        if !self.call(check_role).await? {
            let contacts = vec![Contact { identity, posts: Vec::new() }];
            self.change_access(AccessChange::Grant { feed, contacts, role }).await?;
        }
        Ok(report)
    }

    /// Lists the requests to join `feed` that wait for an admin's decision, the oldest first.
    pub async fn list_join_applications(&self, feed: TangleId) -> Result<Vec<JoinApplication>> {
        self.call(move |node, now| node.list_join_applications(now, feed)).await
    }

    /// Approves or declines the requests of `identities`, and waits briefly for the grants.
    pub async fn decide_joins(&self, feed: TangleId, identities: Vec<IdentityId>, is_approved: bool) -> Result<()> {
        self.decide_joins_for_role(feed, identities, None, is_approved).await
    }

    /// Decides only the requests for `role`. Without it, an approval is for the lowest role that needs one in `feed`.
    pub async fn decide_joins_for_role(
        &self,
        feed: TangleId,
        identities: Vec<IdentityId>,
        role: Option<tangle_core::Role>,
        is_approved: bool,
    ) -> Result<()> {
        self.call_and_commit(move |node, now| node.decide_joins_for_role(now, feed, &identities, role, is_approved))
            .await?;
        self.wait_until_joins_answered().await
    }

    /// Waits briefly until the device has handled the requests to join that it has received.
    pub async fn wait_until_joins_answered(&self) -> Result<()> {
        self.wait_until(ANSWER_TIMEOUT, |node| Ok((!node.is_answering_invites()).then_some(()))).await?;
        self.call_and_commit(|_, _| Ok(())).await
    }
}
