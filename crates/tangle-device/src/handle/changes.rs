//! Edits, deletions and removals, and the waiting for the texts that undoing one brings back.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{Graph, PostId, PublicKey, TangleId};

use super::{Device, check_writes};
use crate::limits::CATCH_UP_TIMEOUT;
use crate::view::{PostChange, UndoReport};
use crate::{DeviceNode, Result};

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

    /// Makes and commits the edit of [`DeviceNode::edit_post_once`].
    pub async fn edit_post_once(
        &self,
        feed: TangleId,
        target: PostId,
        text: String,
        app_key: Option<PublicKey>,
        idempotency_key: String,
    ) -> Result<()> {
        self.call_and_commit(move |node, now| node.edit_post_once(now, feed, target, text, app_key, idempotency_key))
            .await
    }

    /// Syncs the followed and unfollowed feeds, or only `feed`, so that their changes can be listed and undone. Returns those
    /// that the relays have not sent. It omits the followed ones if the device uses no relays.
    pub async fn sync_feeds_for_undo(&self, feed: Option<TangleId>) -> Result<Vec<TangleId>> {
        let feeds = self.call(move |node, now| node.look_up_unfollowed_feeds(now, feed)).await?;
        let list_unsynced = move |node: &DeviceNode| {
            let followed = node.iterate_unsynced_feeds().filter(|other| feed.is_none_or(|feed| feed == *other));
            Vec::from_iter(feeds.iter().copied().filter(|feed| !node.is_tangle_synced(feed)).chain(followed))
        };
        let list_remaining = list_unsynced.clone();
        let check_feeds = move |node: &mut DeviceNode| {
            Ok((!node.is_catch_up_expected() || list_unsynced(node).is_empty()).then_some(()))
        };
        self.wait_until(CATCH_UP_TIMEOUT, check_feeds).await?;
        self.call(move |node, _| Ok(list_remaining(node))).await
    }

    /// Like [`DeviceNode::undo_changes`], and then undoes the edits whose earlier texts the restores have brought back, or
    /// that it fetches because they were evicted.
    pub async fn undo_changes(&self, ids: Vec<PostId>) -> Result<UndoReport> {
        // The texts of an unfollowed feed travel only while it is synced.
        self.call(|node, now| node.look_up_unfollowed_feeds(now, None)).await?;
        let report = self.call_and_commit(move |node, now| node.undo_changes(now, &ids)).await?;
        self.wait_for_restored_texts(report.restored_posts.iter().map(|(feed, _)| *feed).collect()).await?;
        if report.deferred_ids.is_empty() {
            return Ok(report);
        }
        for texts in report.absent_texts.chunk_by(|first, second| first.0 == second.0) {
            let (feed, posts) = (texts[0].0, Vec::from_iter(texts.iter().map(|(_, post)| *post)));
            let request_texts = move |node: &mut DeviceNode, now| {
                let find_indexes = |graph: &Graph| Vec::from_iter(posts.iter().filter_map(|id| graph.get_index(id)));
                let indexes = node.get_store_mut().read_graph(&feed, find_indexes)?;
                node.request_evicted_entries(now, feed, &indexes)
            };
            self.wait_for_texts(feed, self.call(request_texts).await?).await?;
        }
        let ids = report.deferred_ids.clone();
        let UndoReport { value_count, deferred_ids, absent_texts, .. } =
            self.call_and_commit(move |node, now| node.undo_changes(now, &ids)).await?;
        Ok(UndoReport { value_count: report.value_count + value_count, deferred_ids, absent_texts, ..report })
    }

    async fn wait_for_restored_texts(&self, feeds: BTreeSet<TangleId>) -> Result<()> {
        let check_transfers = move |node: &mut DeviceNode| {
            check_writes(node).map(|()| (!feeds.iter().any(|feed| node.is_restoring_texts(feed))).then_some(()))
        };
        self.wait_until(RESTORE_TIMEOUT, check_transfers).await.map(drop)
    }
}
