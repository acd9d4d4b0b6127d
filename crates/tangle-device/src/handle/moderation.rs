//! Purges, their reversal, and decisions on requests to join.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{IdentityId, TangleId};

use super::{Device, check_writes, mark_pending};
use crate::error::ModerationError;
use crate::limits::CATCH_UP_TIMEOUT;
use crate::view::UndoReport;
use crate::{DeviceNode, Error, JoinApplication, Result};

/// How long a call waits for the requests to join that the device has received. It covers the lookup of an identity log.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);

impl Device {
    /// Waits until an [`AccessChange::Purge`](crate::AccessChange::Purge) of `identities` has removed the posts that the device
    /// has, and returns their number once that is on disk. The device goes on to remove those that arrive later.
    pub async fn wait_for_purge(&self, feed: TangleId, identities: Vec<IdentityId>) -> Result<u64> {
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
    /// If posts are missing while the relays are unreachable, it changes nothing and fails, so that the person stays listed.
    pub async fn reinstate_member(&self, feed: TangleId, identity: IdentityId) -> Result<UndoReport> {
        self.call(move |node, now| node.check_admin(feed).map(|()| node.look_up_identity_log(now, identity))).await?;
        let check_logs = move |node: &mut DeviceNode| {
            let is_synced = [feed, identity].iter().all(|tangle| node.is_tangle_synced(tangle));
            Ok((is_synced || !node.is_catch_up_expected()).then_some(()))
        };
        self.wait_until(CATCH_UP_TIMEOUT, check_logs).await?;
        let request_copies = move |node: &mut DeviceNode, now| {
            let (_, removals) = node.prepare_reinstatement(feed, identity)?;
            Ok((node.prepare_undo(now, &removals)?, BTreeSet::from_iter(removals)))
        };
        let (erased_posts, fetched_removals) = self.call(request_copies).await?;
        let sign = self.call_and_commit(move |node, now| node.reinstate_member(now, feed, identity));
        let mut report = self.run_after_fetch(erased_posts, sign).await?;

        // The purge may have removed further posts during the fetch.
        let mut removals = match self.call(move |node, _| node.prepare_reinstatement(feed, identity)).await {
            Err(Error::Moderation(ModerationError::NotRemoved { .. })) => Vec::new(),
            result => result.map_err(mark_pending)?.1,
        };
        removals.retain(|id| !fetched_removals.contains(id));
        if !removals.is_empty() {
            let repetition = self.undo_changes(removals).await.map_err(mark_pending)?;
            let repeated = BTreeSet::from_iter(repetition.restored_posts.iter().chain(&repetition.absent_posts));
            report.absent_posts.retain(|post| !repeated.contains(post));
            report.value_count += repetition.value_count;
            report.restored_posts.extend(repetition.restored_posts);
            report.absent_posts.extend(repetition.absent_posts);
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
