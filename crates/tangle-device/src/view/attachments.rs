//! Reads the files that are attached to a message, and asks for those that the device lacks.

use bytes::Bytes;
use tangle_core::{AttachmentManifest, PostId, TangleId};
use tangle_sync::Time;

use super::reader::FeedReader;
use crate::error::AttachmentError;
use crate::{DeviceNode, Result};

/// One read decrypts about this much, which takes the device's thread under a millisecond.
const READ_BYTES: u32 = 256 << 10;

/// Names one of [`RenderedPost::attachments`](super::RenderedPost::attachments).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttachmentId {
    pub feed: TangleId,
    pub post: PostId,
    pub index: usize,
}

impl FeedReader<'_> {
    /// Fails unless the message at `index` shows the attachment `id`.
    fn read_manifest(&mut self, index: u32, id: AttachmentId) -> Result<AttachmentManifest> {
        let (is_shown, post) =
            (id.index < self.render_posts(&[index])?[0].attachments.len(), self.read_posts(&[index])?.remove(0));
        let content = self.read_content(&post, index)?.ok().filter(|_| is_shown);
        let manifest = content.and_then(|content| Some(AttachmentManifest::split_content(&content)?.0));
        Ok(manifest.ok_or(AttachmentError::Unknown { id: id.post, index: id.index })?)
    }
}

impl DeviceNode {
    /// Returns the next bytes from `offset` on, which are empty at the end of the file. Returns `None` if the device lacks
    /// them. It then fetches the rest of the file, across restarts and from any relay or device that has it.
    pub fn read_attachment(&mut self, now: Time, id: AttachmentId, offset: u32) -> Result<Option<Bytes>> {
        let (index, manifest) = self.read_feed(id.feed, |reader| {
            let index = reader.find_message(&id.post)?;
            Ok((index, reader.read_manifest(index, id)?))
        })?;
        let byte_count = manifest.attachments()[id.index].byte_count;
        if byte_count.checked_sub(offset).ok_or(AttachmentError::InvalidOffset { offset, byte_count })? == 0 {
            return Ok(Some(Bytes::new()));
        }
        self.record_fetch(now, (id.feed, id.post), vec![index]);
        let (range, store) = (manifest.get_part_range(id.index, offset), self.get_store_mut());
        let parts = store.read_parts(
            &id.feed,
            index,
            range.start..range.end.min(range.start + READ_BYTES.div_ceil(manifest.part_bytes())),
        )?;
        if parts.is_empty() {
            self.request_file_parts(now, id.feed, index, range)?;
            return Ok(None);
        }
        Ok(Some(manifest.decrypt_parts(id.index, offset, &parts).ok_or(AttachmentError::Malformed { id: id.post })?))
    }
}
