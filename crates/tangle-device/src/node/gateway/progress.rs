//! Decides which of a gateway's messages advance the work that the device awaits.
//!
//! Live posts, refusals, repeated openings and the answers to later own posts can go on for ever, so none of them counts.

use std::collections::BTreeMap;

use tangle_core::{IdPrefix, TangleId};
use tangle_sync::{ChannelId, ChannelMessage, Engine, Io};

use super::{Gateway, Wait};
use crate::node::outbox::Outbox;
use crate::node::subscriptions::Subscriptions;
use crate::node::transfer::{LinkProgress, UploadTarget};

/// A smaller upload takes no noticeable time on any link.
const MIN_UPLOAD_BYTES: u64 = 4096;
/// The small uploads of this many awaited tangles add up to a large one, and the requests for receipts wait behind them.
const MIN_UPLOAD_TANGLES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::node) enum ProgressKind {
    /// A step that each new connection repeats.
    Reconciliation,
    Download,
    Upload,
}

#[derive(Default)]
pub(in crate::node) struct ProgressTracker {
    pub download_step_count: u64,
    pub upload_step_count: u64,
    /// The number of times that `awaited_end_indexes` has been completed.
    pub upload_round: u64,
    /// For each tangle, the end index of the unsaved posts that are awaited. Later posts count once all of these are saved.
    awaited_end_indexes: BTreeMap<TangleId, u32>,
    /// The number of unsaved tangles when `awaited_end_indexes` was last extended.
    unsaved_tangle_count: usize,
    /// At most one upload of each channel counts while the same posts are awaited.
    uploads: BTreeMap<TangleId, (ChannelId, UploadTarget)>,
    /// The reconciliation steps of this session, and the most of any session since the last other step.
    reconciliation_count: u64,
    max_reconciliation_count: u64,
    link: LinkProgress,
}

impl ProgressTracker {
    /// Drops the tangles that are saved or blocked. If none remains, all unsaved posts become awaited.
    ///
    /// So do those of further tangles once [`MIN_UPLOAD_TANGLES`] more are unsaved, since the awaited posts can queue behind them.
    pub fn update_awaited_posts(&mut self, outbox: &Outbox, subscriptions: &Subscriptions) {
        let had_posts = !self.awaited_end_indexes.is_empty();
        while let Some(entry) = self.awaited_end_indexes.first_entry() {
            let range = outbox.get_range(entry.key());
            if !range.is_empty() && range.start < *entry.get() && subscriptions.expects_receipts(entry.key()) {
                if outbox.count_tangles() >= self.unsaved_tangle_count + MIN_UPLOAD_TANGLES {
                    self.add_unsaved_tangles(outbox, subscriptions);
                }
                return;
            }
            entry.remove();
        }
        self.add_unsaved_tangles(outbox, subscriptions);
        if had_posts || !self.awaited_end_indexes.is_empty() {
            self.upload_round += u64::from(had_posts);
            self.uploads.clear();
            self.link.record_step();
        }
    }

    fn add_unsaved_tangles(&mut self, outbox: &Outbox, subscriptions: &Subscriptions) {
        self.unsaved_tangle_count = outbox.count_tangles();
        for tangle in outbox.list_tangles().filter(|tangle| subscriptions.expects_receipts(tangle)) {
            let end_index = outbox.get_range(tangle).end;
            if end_index > 0 {
                self.awaited_end_indexes.entry(*tangle).or_insert(end_index);
            }
        }
    }

    pub(super) fn handle_new_session(&mut self) {
        self.reconciliation_count = 0;
    }

    /// Tells whether saving the post at the log index `index` is progress.
    pub fn is_post_awaited(&self, tangle: &TangleId, index: u32) -> bool {
        self.awaited_end_indexes.get(tangle).is_some_and(|end_index| index < *end_index)
    }

    /// Classifies `message` before the engine handles it.
    pub fn classify_message(
        &mut self,
        (engine, outbox, subscriptions): (&Engine, &Outbox, &Subscriptions),
        (tangle, channel): (TangleId, ChannelId),
        message: &ChannelMessage,
    ) -> Option<ProgressKind> {
        use ChannelMessage::*;
        let is_refused = subscriptions.is_channel_refused(&tangle, channel);
        let is_awaited = |prefix: &IdPrefix| {
            let end_index = self.awaited_end_indexes.get(&tangle).copied().unwrap_or(0);
            !is_refused && !outbox.is_recent_post(&tangle, end_index, prefix)
        };
        let (kind, is_step) = match message {
            // After `Synced`, a home that is catching up announces its backlog. Other posts are live ones.
            Posts { .. } => {
                let has_backlog = !subscriptions.is_current(&tangle) && engine.get_backlog_count(channel) > 0;
                (ProgressKind::Download, !subscriptions.is_synced(&tangle) || has_backlog)
            }
            Bodies(items) | Parts { slices: items, .. } if items.iter().any(|item| !item.is_empty()) => {
                (ProgressKind::Download, true)
            }
            Bodies(_) | Parts { .. } => (ProgressKind::Reconciliation, !subscriptions.is_synced(&tangle)),
            FetchBodies(prefixes) | FetchRetainedBodies(prefixes) => {
                (ProgressKind::Upload, prefixes.iter().any(is_awaited))
            }
            FetchParts { post, .. } => (ProgressKind::Upload, is_awaited(post)),
            Ack { committed_bytes, .. } => (
                ProgressKind::Upload,
                !is_refused && self.is_upload_advanced(engine, (tangle, channel), *committed_bytes),
            ),
            Synced(_) if subscriptions.is_current(&tangle) => return None,
            Synced(_) | Reconcile(_) | Fetch(_) | OfferLinks(_) | KnownLinks { .. } => {
                (ProgressKind::Reconciliation, !subscriptions.is_failing(&tangle))
            }
            _ => return None,
        };
        is_step.then_some(kind)
    }

    fn is_upload_advanced(
        &mut self,
        engine: &Engine,
        (tangle, channel): (TangleId, ChannelId),
        committed_bytes: u64,
    ) -> bool {
        let offsets = engine.get_stream_offsets(channel);
        let Some(offsets) = offsets.filter(|offsets| committed_bytes > offsets.acknowledged_bytes) else {
            return false;
        };
        if self.uploads.get(&tangle).is_none_or(|upload| upload.0 != channel) {
            let is_large = offsets.sent_bytes >= offsets.acknowledged_bytes + MIN_UPLOAD_BYTES
                || self.awaited_end_indexes.len() >= MIN_UPLOAD_TANGLES
                    && self.awaited_end_indexes.contains_key(&tangle);
            if !is_large && offsets.first_unsent_index >= offsets.log_length {
                return false;
            }
            let end_index = offsets.log_length.max(self.awaited_end_indexes.get(&tangle).copied().unwrap_or(0));
            self.uploads.insert(tangle, (channel, UploadTarget::new(end_index)));
        }
        self.uploads.get_mut(&tangle).is_some_and(|(_, target)| !target.is_reached(&offsets))
    }

    fn record_step(&mut self, kind: ProgressKind) {
        match kind {
            ProgressKind::Reconciliation => {
                self.reconciliation_count += 1;
                if self.reconciliation_count <= self.max_reconciliation_count {
                    return;
                }
                self.download_step_count += 1;
            }
            ProgressKind::Download => self.download_step_count += 1,
            ProgressKind::Upload => self.upload_step_count += 1,
        }
        self.max_reconciliation_count = self.reconciliation_count;
        self.link.record_step();
    }
}

impl Gateway {
    /// Counts the bytes of incomplete frames, which no message reports. `is_waiting` is as for [`Gateway::flush`].
    pub fn record_link_progress(
        &mut self,
        io: &dyn Io,
        (engine, subscriptions): (&Engine, &Subscriptions),
        is_waiting: bool,
    ) {
        let Some(session) = self.session.as_mut().filter(|session| session.is_established) else { return };
        let (progress, offsets) = (&mut self.progress, io.get_link_offsets(session.connection));
        if !is_waiting && subscriptions.are_all_current() {
            (progress.reconciliation_count, progress.max_reconciliation_count) = (0, 0);
        }
        let is_awaited = || subscriptions.is_any_syncing() || engine.is_fetching_from_relay(session.connection);
        let has_downloaded = progress.link.advance_download(offsets, is_awaited);
        let has_uploaded = progress.link.advance_upload(offsets);
        progress.download_step_count += u64::from(has_downloaded);
        progress.upload_step_count += u64::from(has_uploaded);
        if has_downloaded || has_uploaded {
            session.wait = Wait::None;
        }
    }

    /// Records that an awaited post is saved. If `awaits_feeds`, that does not show that the gateway works.
    pub fn record_saved_post(&mut self, awaits_feeds: bool) {
        if awaits_feeds {
            self.progress.upload_step_count += 1;
        } else {
            self.replacement_count = 0;
            self.session.iter_mut().for_each(|session| session.stall_advice = Default::default());
            self.record_progress(ProgressKind::Upload);
        }
    }

    pub fn record_progress(&mut self, kind: ProgressKind) {
        self.progress.record_step(kind);
        if let Some(session) = &mut self.session {
            session.wait = Wait::None;
        }
    }
}
