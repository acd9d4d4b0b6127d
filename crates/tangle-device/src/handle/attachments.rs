//! Attaching files to a message, and reading the files and the evicted texts that a device fetches on demand.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{EncryptedAttachments, NewAttachment};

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
        let ids = Vec::from_iter(posts.iter().filter(|post| post.state == TextState::Missing).map(|post| post.id));
        let Some(feed) = posts.first().filter(|_| !ids.is_empty()).map(|post| post.feed) else { return Ok(false) };
        let requested_ids = ids.clone();
        if !self.call(move |node, now| node.request_evicted_texts(now, feed, &requested_ids)).await? {
            return Ok(false);
        }
        let check_fetch = move |node: &mut DeviceNode| {
            let store = node.get_store_mut();
            let indexes = store
                .read_graph(&feed, |graph| BTreeSet::from_iter(ids.iter().filter_map(|id| graph.get_index(id))))?;
            let newest_missing = store.find_newest_missing_body(&feed, indexes.last().map_or(0, |index| index + 1))?;
            let is_fetching = node.is_transferring_bodies(&feed)
                || (node.is_relay_expected() && node.is_feed_followed(&feed) && !node.is_tangle_synced(&feed));
            Ok((!is_fetching || newest_missing < indexes.first().copied()).then_some(()))
        };
        self.wait_until(TEXT_TIMEOUT, check_fetch).await.map(|_| true)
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
            let has_source = node.is_relay_expected() || !node.context.engine.list_channels(&id.feed).is_empty();
            Ok(Some(node.read_attachment(now, id, offset)?).filter(|bytes| bytes.is_some() || !has_source))
        };
        Ok(self.wait_until(PART_TIMEOUT, read).await?.flatten().ok_or(AttachmentError::Unavailable { id: id.post })?)
    }
}
