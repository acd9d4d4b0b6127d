//! Edits, deletions and removals, and the fetching of the texts that undoing one needs.

use std::sync::Arc;
use std::time::Duration;

use tangle_core::{Graph, PostId, PublicKey, TangleId};

use super::{Device, check_writes, mark_pending};
use crate::limits::CATCH_UP_TIMEOUT;
use crate::view::{PostChange, UndoReport};
use crate::{DeviceNode, RestoreProgress, Result};

/// How long a restore waits for bytes that its home lacks, while that home asks the other holders.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of those timeouts in a row after which it also abandons an unanswered request.
const MAX_HOLDER_TIMEOUT_COUNT: u32 = 6;

impl Device {
    /// Makes and commits a change to the message `target`, with `app_key` or else the device's key. A restore first
    /// fetches the message's text and files, and fails without them.
    pub async fn change_post(
        &self,
        feed: TangleId,
        target: PostId,
        change: PostChange,
        app_key: Option<PublicKey>,
    ) -> Result<()> {
        if matches!(change, PostChange::Edit { .. } | PostChange::Restore) {
            self.remove_blocked_followers(feed).await?;
        }
        let mut restored_posts = Vec::new();
        if matches!(change, PostChange::Restore | PostChange::SetHidden { is_hidden: false }) {
            let change = change.clone();
            let is_restore = self.call(move |node, _| node.prepare_change(feed, target, &change, app_key)).await?;
            restored_posts.extend(is_restore.then_some((feed, target)));
        }
        let sign = self.call_and_commit(move |node, now| node.change_post(now, feed, target, change, app_key));
        self.run_after_fetch(restored_posts, sign).await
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
        self.remove_blocked_followers(feed).await?;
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

    /// Like [`DeviceNode::undo_changes`], but fetches the erased posts and the evicted texts that it needs.
    pub async fn undo_changes(&self, ids: Vec<PostId>) -> Result<UndoReport> {
        // The texts of an unfollowed feed travel only while it is synced.
        self.call(|node, now| node.look_up_unfollowed_feeds(now, None)).await?;
        let prepared_ids = ids.clone();
        let erased_posts = self.call(move |node, now| node.prepare_undo(now, &prepared_ids)).await?;
        let sign = self.call_and_commit(move |node, now| node.undo_changes(now, &ids));
        let report = self.run_after_fetch(erased_posts, sign).await?;
        if report.absent_texts.is_empty() {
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
        let repetition =
            self.call_and_commit(move |node, now| node.undo_changes(now, &ids)).await.map_err(mark_pending)?;
        let restored_posts = [report.restored_posts, repetition.restored_posts].concat();
        let missing_file_count = report.missing_file_count + repetition.missing_file_count;
        Ok(UndoReport {
            value_count: report.value_count + repetition.value_count,
            restored_posts,
            missing_file_count,
            ..repetition
        })
    }

    /// Runs `sign` once the requested `posts`, which ascend, have arrived or no more of them does. It then erases what was
    /// fetched of those that `sign` has not restored.
    pub(super) async fn run_after_fetch<T>(
        &self,
        posts: Vec<(TangleId, PostId)>,
        sign: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if posts.is_empty() {
            return sign.await;
        }
        self.wait_for_retained_copies(posts[..].into()).await?;
        let result = sign.await;
        let cancel_requests = move |node: &mut DeviceNode, _| {
            for posts in posts.chunk_by(|first, second| first.0 == second.0) {
                node.get_store_mut().cancel_retained_requests(&posts[0].0, &posts.iter().map(|(_, id)| *id).collect());
            }
            Ok(())
        };
        self.call(cancel_requests).await.and(result)
    }

    async fn wait_for_retained_copies(&self, posts: Arc<[(TangleId, PostId)]>) -> Result<()> {
        let read_progress = move |node: &mut DeviceNode| check_writes(node).map(|()| node.get_restore_progress(&posts));
        let (mut supply_count, mut timeout_count, mut was_transferring) = (0, 0, false);
        while timeout_count < MAX_HOLDER_TIMEOUT_COUNT {
            let (read_next, read_last) = (read_progress.clone(), read_progress.clone());
            let is_changed =
                move |progress: &RestoreProgress| progress.supply_count != supply_count || !progress.is_pending;
            match self.wait_until(HOLDER_TIMEOUT, move |node| Ok(Some(read_next(node)?).filter(is_changed))).await? {
                Some(progress) if !progress.is_pending => break,
                Some(progress) => (supply_count, timeout_count) = (progress.supply_count, 0),
                None => {
                    // A home that has only just got the request has yet to ask the other holders.
                    let is_transferring = self.call(move |node, _| read_last(node)).await?.is_transferring;
                    if !std::mem::replace(&mut was_transferring, is_transferring) && !is_transferring {
                        break;
                    }
                    timeout_count += 1;
                }
            }
        }
        Ok(())
    }
}
