//! Uploads the stranded own posts of a feed that the device may no longer read in full.
//!
//! The relays may have the ancestor that damage has taken, but a revoked key cannot fetch it. So the posts travel from
//! their second copies, and leave the device once a third relay has them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tangle_core::{Coverage, PostId, PublicKey, Receipt, TangleId};
use tangle_store::Store;
use tangle_sync::{ChannelId, Io, Time};

use crate::error::log_failure;
use crate::limits::RECEIPT_RETRY_INTERVAL;
use crate::node::outbox::send_receipt_requests;
use crate::node::take_due_timer;
use crate::{DeviceNode, Result};

/// The posts of one feed that are in flight or lack receipts.
const MAX_AWAITED_POSTS: usize = 128;
/// A third relay takes the place of the device's copy.
const DISCARD_RECEIPT_COUNT: usize = 3;

struct Upload {
    channel: ChannelId,
    /// Ancestors first. `None` until they are listed.
    unsent_ids: Option<VecDeque<PostId>>,
    /// The relays that have signed for each sent post.
    receipts: BTreeMap<PostId, BTreeSet<PublicKey>>,
}

#[derive(Default)]
pub(in crate::node) struct StrandedUploads {
    uploads: BTreeMap<TangleId, Upload>,
    pub step_time: Option<Duration>,
}

impl StrandedUploads {
    /// Starts the upload of `feed` on the gateway's `channel`, unless it runs there.
    pub fn start_upload(&mut self, feed: TangleId, channel: ChannelId) {
        if self.uploads.get(&feed).is_none_or(|upload| upload.channel != channel) {
            self.uploads.insert(feed, Upload { channel, unsent_ids: None, receipts: BTreeMap::new() });
            self.step_time = Some(Duration::ZERO);
        }
    }

    pub fn is_awaited(&self, receipt: &Receipt) -> bool {
        self.uploads.values().any(|upload| receipt.post_ids.iter().any(|id| upload.receipts.contains_key(id)))
    }

    /// Takes a verified receipt of a relay of the roster.
    pub fn handle_receipt(&mut self, receipt: &Receipt, coverage: Coverage) {
        for upload in self.uploads.values_mut().filter(|_| coverage != Coverage::Headers) {
            for id in &receipt.post_ids {
                upload.receipts.entry(*id).and_modify(|relays| _ = relays.insert(receipt.relay_key));
            }
        }
    }
}

impl DeviceNode {
    pub(in crate::node) fn flush_stranded_uploads(&mut self, now: Time, io: &mut dyn Io) {
        if !take_due_timer(&mut self.stranded_uploads.step_time, now) {
            return;
        }
        let mut uploads = std::mem::take(&mut self.stranded_uploads.uploads);
        uploads.retain(|feed, upload| self.context.engine.list_channels(feed).contains(&upload.channel));
        for (&feed, upload) in &mut uploads {
            // The next step repeats one that was parked or has failed.
            if let Some(result) = Store::try_step(self, |node| node.advance_stranded_upload(now, io, feed, upload)) {
                log_failure("upload stranded posts", result);
            }
        }
        uploads.retain(|_, upload| {
            !upload.receipts.is_empty() || upload.unsent_ids.as_ref().is_none_or(|ids| !ids.is_empty())
        });
        self.stranded_uploads.step_time = (!uploads.is_empty()).then_some(now.monotonic + RECEIPT_RETRY_INTERVAL);
        self.stranded_uploads.uploads = uploads;
    }

    fn advance_stranded_upload(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        feed: TangleId,
        upload: &mut Upload,
    ) -> Result<()> {
        let relay_count = self.gateway.roster.as_ref().map_or(usize::MAX, |signed| signed.roster.relays.len());
        let is_confirmed = |relays: &BTreeSet<PublicKey>| relays.len() >= relay_count.clamp(2, DISCARD_RECEIPT_COUNT);
        let confirmed = upload.receipts.iter().filter(|(_, relays)| is_confirmed(relays));
        let confirmed = Vec::from_iter(confirmed.map(|(id, _)| (*id, None)));
        if !confirmed.is_empty() {
            self.discard_stranded_posts(now, feed, confirmed)?;
            upload.receipts.retain(|_, relays| !is_confirmed(relays));
        }
        let unsent_ids = match &mut upload.unsent_ids {
            Some(ids) => ids,
            ids => ids.insert(self.list_stranded_posts(feed)?.into_iter().map(|post| post.id).collect()),
        };
        while let Some(&id) = unsent_ids.front().filter(|_| upload.receipts.len() < MAX_AWAITED_POSTS) {
            let posts = self.get_store_mut().read_stranded_copy(&feed, id)?;
            unsent_ids.pop_front();
            if !posts.is_empty() {
                self.context.engine.upload_unlogged_posts(io, upload.channel, &posts);
                upload.receipts.insert(id, BTreeSet::new());
            }
        }
        send_receipt_requests(
            io,
            upload.channel.connection,
            &Vec::from_iter(upload.receipts.keys().map(|id| (feed, *id))),
        );
        Ok(())
    }
}
