//! Attaching files to a message, and reading the files and the evicted texts that a device fetches on demand.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{EncryptedAttachments, Graph, NewAttachment, TangleId};

use super::Device;
use super::driver::run_blocking;
use crate::error::AttachmentError;
use crate::view::{AttachmentId, RenderedPost, TextState};
use crate::{DeviceNode, Result};

/// How long a read waits for its next part.
const PART_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a read waits for evicted texts.
const TEXT_TIMEOUT: Duration = Duration::from_secs(10);

impl Device {
    /// Fetches the evicted texts among `posts` of one feed. Returns whether there were any, so that rendering the posts
    /// again may give more.
    pub async fn fetch_evicted_texts(&self, posts: &[RenderedPost]) -> Result<bool> {
        let mut has_changed = false;
        // A page of a converted feed can span both tangles.
        for posts in posts.chunk_by(|first, second| first.feed == second.feed) {
            has_changed |= self.fetch_texts_of_tangle(posts).await?;
        }
        Ok(has_changed)
    }

    async fn fetch_texts_of_tangle(&self, posts: &[RenderedPost]) -> Result<bool> {
        // The original text has the `reply_to` of an edited or hidden post.
        let may_be_evicted = |post: &&RenderedPost| {
            matches!(post.state, TextState::Missing | TextState::AwaitingKey | TextState::Edited | TextState::Hidden)
        };
        let candidates = posts.iter().filter(may_be_evicted);
        let candidates = Vec::from_iter(candidates.map(|post| (post.id, (post.state, post.reply_to))));
        let Some(feed) = posts.first().filter(|_| !candidates.is_empty()).map(|post| post.feed) else {
            return Ok(false);
        };
        let request = move |node: &mut DeviceNode, now| {
            let list_indexes =
                |graph: &Graph| Vec::from_iter(candidates.iter().filter_map(|(id, _)| graph.get_index(id)));
            let indexes = node.get_store_mut().read_graph(&feed, list_indexes)?;
            let evicted = node.request_evicted_entries(now, feed, &indexes)?;
            // The fetch of an overlapping read may have ended since `posts` were rendered.
            let (has_budget, mut has_changed) = (node.get_storage_budget().is_some(), !evicted.is_empty());
            for (id, shown) in candidates.iter().filter(|(_, shown)| has_budget || shown.0 == TextState::Missing) {
                has_changed = has_changed
                    || node.get_post(feed, *id)?.stored.is_some_and(|(post, _)| (post.state, post.reply_to) != *shown);
            }
            Ok((evicted, has_changed))
        };
        let (evicted, has_changed) = self.call(request).await?;
        if !evicted.is_empty() {
            self.wait_for_texts(feed, evicted).await?;
        }
        Ok(has_changed)
    }

    /// Waits until the requested entries `indexes` have their texts, or no peer can send them, up to `TEXT_TIMEOUT`.
    pub(super) async fn wait_for_texts(&self, feed: TangleId, indexes: Vec<u32>) -> Result<()> {
        let check_fetch = move |node: &mut DeviceNode| {
            Ok((!node.is_fetching_texts(&feed) || node.list_evicted_entries(feed, &indexes)?.is_empty()).then_some(()))
        };
        self.wait_until(TEXT_TIMEOUT, check_fetch).await.map(drop)
    }

    /// Prepares `files` for [`PublishRequest::attachments`](crate::PublishRequest::attachments), off the device's thread.
    pub async fn encrypt_attachments(&self, files: Vec<NewAttachment>) -> Result<EncryptedAttachments> {
        run_blocking(move || Ok(EncryptedAttachments::encrypt(&files, &mut rand::rng())?)).await
    }

    /// Returns the next bytes from `offset` on, which are empty at the end of the file. It waits for bytes that the device
    /// lacks while a relay or another device may send them. The fetch continues after a failure, also after a restart.
    pub async fn read_attachment(&self, id: AttachmentId, offset: u32) -> Result<Bytes> {
        // Only a call is followed by the flush that sends a request.
        let (bytes, now) = self.call(move |node, now| Ok((node.read_attachment(now, id, offset)?, now))).await?;
        if let Some(bytes) = bytes {
            return Ok(bytes);
        }
        let read = move |node: &mut DeviceNode| {
            let has_source = node.is_relay_expected() || node.has_feed_channel(&id.feed);
            Ok(Some(node.read_attachment(now, id, offset)?).filter(|bytes| bytes.is_some() || !has_source))
        };
        Ok(self.wait_until(PART_TIMEOUT, read).await?.flatten().ok_or(AttachmentError::Unavailable { id: id.post })?)
    }
}
