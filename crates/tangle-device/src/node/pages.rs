//! Downloads of feeds of post format 2, which start with the newest page and continue after an interruption.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tangle_core::{Graph, IdentityId, PostFormat, PostId, TangleId};
use tangle_sync::{BacklogPosition, PageEvent, PageOptions, Resumption};

use super::outbox::Outbox;
use super::values::Table;
use super::{AccessWarning, Context, DeviceNode, Subjects};
use crate::Result;

/// It has every feed of format 2, so that opening a channel needs no graph.
const DOWNLOADS: Table<Download> = Table::new("paged-download/1/");
/// With more unsaved posts, an interrupted download reconciles.
const MAX_RESUMED_UPLOADS: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Download {
    /// Whether a page has arrived, and not all control posts since.
    lacks_control_posts: bool,
    position: Option<BacklogPosition>,
}

impl Context {
    pub(super) fn lacks_control_posts(&self, feed: &TangleId) -> bool {
        DOWNLOADS.get(self.get_store(), &feed.0).is_some_and(|download| download.lacks_control_posts)
    }

    pub(super) fn has_post_format_1(&self, feed: &TangleId) -> bool {
        self.get_store().contains_tangle(feed) && !self.has_post_format_2(feed)
    }

    pub(super) fn has_post_format_2(&self, feed: &TangleId) -> bool {
        DOWNLOADS.get(self.get_store(), &feed.0).is_some()
    }

    /// Returns `None` if `feed` has format 1. Only a channel that `may_resume` leaves out the comparison of the two logs.
    pub(super) fn create_page_options(
        &self,
        feed: &TangleId,
        outbox: &Outbox,
        (is_large, may_resume): (bool, bool),
    ) -> Option<PageOptions> {
        let committed_count = self.get_store().get_committed_log(feed).len();
        if committed_count == 0 {
            return Some(PageOptions { is_large, resumption: None });
        }
        let resumption =
            DOWNLOADS.get(self.get_store(), &feed.0)?.position.filter(|_| may_resume).and_then(|position| {
                let upload_indexes = outbox.list_unsaved_indexes(feed, committed_count, MAX_RESUMED_UPLOADS)?;
                Some(Resumption { position, upload_indexes })
            });
        Some(PageOptions { is_large, resumption })
    }

    pub(crate) fn record_feed_format(&mut self, feed: TangleId) -> Result<()> {
        if DOWNLOADS.get(self.get_store(), &feed.0).is_none()
            && self.get_store_mut().read_uncommitted_graph(&feed, Graph::format)? == PostFormat::V2
        {
            DOWNLOADS.put(self.get_store_mut(), &feed.0, &Download::default());
        }
        Ok(())
    }
}

impl DeviceNode {
    pub(super) fn handle_page_events(&mut self) {
        while let Some((feed, event)) = self.context.engine.poll_page_event() {
            self.context.record_change();
            self.subscriptions.end_lead(feed);
            let mut download = DOWNLOADS.get(self.get_store(), &feed.0).unwrap_or_default();
            match event {
                PageEvent::Started { key_posts } => {
                    download.lacks_control_posts = true;
                    self.context.open_page_keys(feed, key_posts);
                }
                PageEvent::Committed => {}
                PageEvent::Advanced { position, has_control_posts } => {
                    download = Download { lacks_control_posts: !has_control_posts, position: Some(position) }
                }
                PageEvent::Finished => download.position = None,
            }
            self.update_download(feed, download);
        }
        self.context.retry_page_keys();
    }

    /// Takes the end of a sync in which a peer has sent all of `feed`. Only the gateway's ends a download.
    pub(super) fn finish_download(&mut self, feed: TangleId, is_gateway: bool) {
        if let Some(Download { position, .. }) = DOWNLOADS.get(self.get_store(), &feed.0) {
            self.update_download(
                feed,
                Download { lacks_control_posts: false, position: position.filter(|_| !is_gateway) },
            );
        }
    }

    /// Forgets how far the download of `feed` had come, after it has lost entries.
    pub(super) fn reset_download(&mut self, feed: TangleId) {
        if let Some(download) = DOWNLOADS.get(self.get_store(), &feed.0) {
            self.update_download(feed, Download { position: None, ..download });
        }
    }

    pub(super) fn delete_download(&mut self, feed: TangleId) {
        if DOWNLOADS.get(self.get_store(), &feed.0).is_some() {
            DOWNLOADS.delete(self.get_store_mut(), &feed.0);
            self.context.delete_early_epochs(feed, &[]);
        }
    }

    fn update_download(&mut self, feed: TangleId, download: Download) {
        let previous = DOWNLOADS.get(self.get_store(), &feed.0);
        if previous != Some(download) {
            DOWNLOADS.put(self.get_store_mut(), &feed.0, &download);
        }
        if previous.is_some_and(|previous| previous.lacks_control_posts) && !download.lacks_control_posts {
            self.context.keyring.forget_writing_epoch(&feed);
            self.key_repair.schedule_check(self.context.get_store_mut(), feed);
        }
    }

    /// Tells whether the device can show the newest messages that the reachable relays have of `feed`. In post format 2
    /// that precedes the rest of a long download.
    pub fn has_newest_page(&self, feed: &TangleId) -> bool {
        self.is_tangle_synced(feed) || self.is_backfilling(feed)
    }

    /// Tells whether the newest page of `feed` has arrived, and older messages are on their way.
    pub(crate) fn is_backfilling(&self, feed: &TangleId) -> bool {
        let channel = self.subscriptions.get_channel(feed).filter(|_| !self.is_tangle_synced(feed));
        channel.is_some_and(|channel| self.context.engine.has_newest_page(channel))
    }

    /// During a download that has brought the newest page, asks for the last `post_count` messages before the post `before`,
    /// or for the newest. Returns whether they are yet to arrive. Repeat the call until it returns false.
    pub fn request_page(&mut self, feed: &TangleId, before: Option<PostId>, post_count: usize) -> bool {
        let post_count = post_count.try_into().unwrap_or(u32::MAX);
        let channel = self.subscriptions.get_channel(feed);
        channel.is_some_and(|channel| self.context.engine.request_page(channel, before, post_count))
    }

    /// Tells whether a requested page of `feed` is not on disk yet.
    pub fn is_page_pending(&self, feed: &TangleId) -> bool {
        self.subscriptions.get_channel(feed).is_some_and(|channel| self.context.engine.is_page_pending(channel))
    }

    /// A download that has not ended may still verify an epoch.
    pub(super) fn list_epoch_warnings(&self) -> Vec<AccessWarning> {
        let feeds =
            self.context.list_unverified_authors().into_iter().filter(|(feed, _)| self.has_checked_epochs(feed));
        let create_warning = |(feed, authors): (_, BTreeSet<_>)| AccessWarning::UnverifiedEpoch {
            feed,
            members: Subjects::from_distinct(authors.iter()),
        };
        feeds.map(create_warning).collect()
    }

    fn has_checked_epochs(&self, feed: &TangleId) -> bool {
        self.is_tangle_synced(feed) && !self.subscriptions.lacks_access(feed) && !self.key_repair.is_check_due(feed)
    }

    /// Forgets the epochs of the warning about `authors`, or about anyone if that is empty. Their posts then await their keys.
    pub(super) fn dismiss_unverified_epochs(&mut self, feed: TangleId, authors: &[IdentityId]) {
        if self.has_checked_epochs(&feed) && self.context.delete_early_epochs(feed, authors) {
            self.key_repair.schedule_check(self.context.get_store_mut(), feed);
        }
    }
}
