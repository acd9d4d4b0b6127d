//! Edits, deletions and removals, and the waiting for the texts that undoing one brings back.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{PostId, PublicKey, TangleId};

use super::{Device, check_writes};
use crate::Result;
use crate::view::{PostChange, UndoReport};

/// How long a restore waits for its texts to come from the homes and to go back to them. The transfer continues after it.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(30);

impl Device {
    /// Makes and commits a change to the message `target`, with `app_key` or else the device's key.
    pub async fn change_post(
        &self,
        feed: TangleId,
        target: PostId,
        change: PostChange,
        app_key: Option<PublicKey>,
    ) -> Result<()> {
        let may_restore = matches!(change, PostChange::Restore | PostChange::SetHidden { is_hidden: false });
        self.call_and_commit(move |node, now| node.change_post(now, feed, target, change, app_key)).await?;
        self.wait_for_restored_texts(may_restore.then_some(feed).into_iter().collect()).await
    }

    /// Like [`DeviceNode::undo_changes`](crate::DeviceNode::undo_changes), and then undoes the edits whose earlier texts
    /// the restores have brought back.
    pub async fn undo_changes(&self, ids: Vec<PostId>) -> Result<UndoReport> {
        let report = self.call_and_commit(move |node, now| node.undo_changes(now, &ids)).await?;
        self.wait_for_restored_texts(report.restored_posts.iter().map(|(feed, _)| *feed).collect()).await?;
        if report.deferred_ids.is_empty() {
            return Ok(report);
        }
        let ids = report.deferred_ids.clone();
        let UndoReport { value_count, deferred_ids, .. } =
            self.call_and_commit(move |node, now| node.undo_changes(now, &ids)).await?;
        Ok(UndoReport { value_count: report.value_count + value_count, deferred_ids, ..report })
    }

    async fn wait_for_restored_texts(&self, feeds: BTreeSet<TangleId>) -> Result<()> {
        let check_transfers = move |node: &mut crate::DeviceNode| {
            check_writes(node).map(|()| (!feeds.iter().any(|feed| node.is_transferring_bodies(feed))).then_some(()))
        };
        self.wait_until(RESTORE_TIMEOUT, check_transfers).await.map(drop)
    }
}
