//! Receiving a channel's messages, and passing its posts to the store.

use bytes::Bytes;
use tangle_core::{PostId, ReadAccess};
use tangle_store::IngestReport;

use super::credit::end_stream;
use super::inbox::{DecodedPosts, Input};
use super::state::{ChannelKey, Delivery, PendingInput};
use super::types::{Admission, Upload};
use super::{ChannelError, Engine, EngineEvent};
use crate::limits::{MAX_FETCH_IDS, MAX_FETCH_QUEUE_RANGES};
use crate::message::{ChannelId, ChannelMessage, Refusal, SyncStatus, Violation, send_channel_message};
use crate::node::Io;

impl Engine {
    /// Handles the `body` of a [`Frame::Channel`](crate::Frame::Channel) that is not an `Open`. A message for an
    /// unknown channel is ignored, since it may have crossed a `Close`.
    pub fn handle_message(&mut self, io: &mut dyn Io, channel: ChannelId, body: &Bytes, admission: &mut Admission) {
        if let Some(key) = self.find_channel(channel) {
            self.run_or_abort(io, key, |engine, io| match engine.park_message(key, body)? {
                true => Ok(()),
                false => engine.dispatch_message(io, key, body, admission),
            });
        }
    }

    pub(super) fn dispatch_message(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        body: &Bytes,
        admission: &mut Admission,
    ) -> Result<(), ChannelError> {
        match ChannelMessage::decode(body)? {
            ChannelMessage::Posts { is_last, data } => {
                self.confirm_checkpoint(io, key)?;
                self.handle_chunk(io, key, body.slice_ref(data), is_last, admission)?;
                // A new post ends the wait for a refill slot.
                self.answer_open(io, key)?;
            }
            ChannelMessage::BroadcastPosts(data) if self.channels[&key].id.is_opener => {
                self.receive_input(io, key, Input::Broadcast(body.slice_ref(data)), admission)?;
            }
            ChannelMessage::Reconcile(data) => self.handle_reconcile(io, key, data)?,
            ChannelMessage::Synced(status) => {
                self.confirm_checkpoint(io, key)?;
                self.handle_synced(io, key, status, admission)?;
            }
            ChannelMessage::Ack { committed_bytes, window_bytes } => {
                self.confirm_checkpoint(io, key)?;
                self.handle_ack(key, committed_bytes, window_bytes);
            }
            ChannelMessage::Fetch(ids) => self.handle_fetch(key, &ids)?,
            ChannelMessage::Refuse(refusal) => self.handle_refusal(key, refusal),
            ChannelMessage::Close(reason) => {
                if let Some(channel) = self.remove_channel(key) {
                    self.events.push_back(EngineEvent::Closed { channel: channel.id, tangle: channel.tangle, reason });
                }
            }
            ChannelMessage::Features(features) => {
                if let Some(channel) = self.channels.get_mut(&key) {
                    channel.features = channel.features.intersection(features);
                }
            }
            ChannelMessage::Unknown => {}
            ChannelMessage::Open(_)
            | ChannelMessage::ProxiedOpen { .. }
            | ChannelMessage::BroadcastPosts(_)
            | ChannelMessage::Admitted(_)
            | ChannelMessage::Live => return Err(Violation::UnexpectedMessage.into()),
        }
        Ok(())
    }

    fn handle_chunk(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        mut data: Bytes,
        is_last: bool,
        admission: &mut Admission,
    ) -> Result<(), ChannelError> {
        if self.channels.get(&key).is_none_or(|channel| channel.inbound.is_refusing) {
            return Ok(());
        }
        if !self.record_chunk(key, data.len(), is_last)? {
            return Ok(());
        }
        let window_bytes = data.len() as u32;
        let dictionary = self.resolve_references(key, &mut data)?;
        self.receive_input(io, key, Input::Chunk { dictionary, data, is_last, window_bytes }, admission)
    }

    pub(super) fn submit_posts(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        DecodedPosts { mut posts, is_last, window_bytes }: DecodedPosts,
        admission: &mut Admission,
    ) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key).filter(|channel| !channel.inbound.is_refusing) else {
            return Ok(());
        };
        let (id, tangle, is_revocation_upload) = (channel.id, &channel.tangle, channel.inbound.is_revocation_upload);
        let mut upload =
            Upload { channel: id, tangle, uploader: &channel.reader, posts: &mut posts, is_last, is_revocation_upload };
        if let Err(refusal) = admission(&mut self.store, &mut upload) {
            channel.inbound.is_refusing = true;
            channel.inbound.decoder = None;
            if let Some(connection) = self.connections.get_mut(&id.connection) {
                end_stream(channel, connection);
            }
            self.decoding.discard_inbox(channel.inbound.inbox.take());
            if channel.delivery != Delivery::Direct {
                let admitted_bytes =
                    channel.inbound.pending.iter().fold(channel.inbound.committed_bytes as u32, |sum, input| {
                        if let PendingInput::Posts(byte_count) = input { sum.wrapping_add(*byte_count) } else { sum }
                    });
                send_channel_message(io, id, &ChannelMessage::Admitted(admitted_bytes));
            }
            send_channel_message(io, id, &ChannelMessage::Refuse(refusal));
            self.record_progress(key);
            return Ok(());
        }
        if let Some(connection) = self.connections.get_mut(&id.connection) {
            connection.statistics.posts_received +=
                posts.iter().filter(|post| post.identity() != *tangle).count() as u64;
        }
        // Posts that follow a `Synced` must not delay it.
        if let Some(PendingInput::Posts(pending_bytes)) = channel.inbound.pending.back_mut() {
            if self.store.submit_or_merge(*tangle, posts, key.to_source())? {
                *pending_bytes += window_bytes;
                return Ok(());
            }
        } else {
            self.store.submit(*tangle, posts, key.to_source())?;
        }
        channel.inbound.pending.push_back(PendingInput::Posts(window_bytes));
        Ok(())
    }

    fn handle_synced(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        status: SyncStatus,
        admission: &mut Admission,
    ) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key).filter(|channel| !channel.inbound.is_refusing) else {
            return Ok(());
        };
        if !channel.is_streaming() && channel.id.is_opener {
            // It follows a tentative result that this end has rejected. Another one follows the final result.
            return Ok(());
        }
        channel.tentative_reconciliation = None;
        self.receive_input(io, key, Input::Synced(status), admission)
    }

    /// Reports `status` once the channel's submissions are durable.
    pub(super) fn queue_synced(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        status: SyncStatus,
    ) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key).filter(|channel| !channel.inbound.is_refusing) else {
            return Ok(());
        };
        match channel.inbound.pending.back_mut() {
            Some(PendingInput::Synced(pending)) => *pending = status,
            Some(PendingInput::Posts(_)) => channel.inbound.pending.push_back(PendingInput::Synced(status)),
            None => self.report_synced(io, key, status)?,
        }
        Ok(())
    }

    fn report_synced(&mut self, io: &mut dyn Io, key: ChannelKey, status: SyncStatus) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        channel.inbound.has_peer_synced = true;
        self.events.push_back(EngineEvent::Synced { channel: channel.id, tangle: channel.tangle, status });
        if self.store.get_held_count(&channel.tangle)? > 0
            && let Some(graph) = self.store.get_graph(&channel.tangle)?
        {
            send_fetch(io, channel.id, &graph.list_missing_ancestors());
        }
        self.record_progress(key);
        Ok(())
    }

    /// Completes the channel's oldest submission.
    pub(super) fn handle_ingested(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        report: &IngestReport,
    ) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        if report.invalid_count > 0 {
            return Err(Violation::BadSignature.into());
        }
        let inbound = &mut channel.inbound;
        // Before `Synced`, the sender repeats posts that went ahead of their ancestors. Later ones it must be told of.
        if report.refused_count > 0 && inbound.has_peer_synced {
            return Err(ChannelError::HeldLimit(report.refused_count));
        }
        if let Some(PendingInput::Posts(window_bytes @ 1..)) = inbound.pending.pop_front() {
            inbound.committed_bytes += u64::from(window_bytes);
            self.unacknowledged_channels.insert(key);
        }
        // Before `Synced`, missing ancestors may still be on their way.
        if inbound.has_peer_synced {
            send_fetch(io, channel.id, &report.missing);
        }
        if let Some(&PendingInput::Synced(status)) = inbound.pending.front() {
            inbound.pending.pop_front();
            self.report_synced(io, key, status)?;
        }
        // A peer that only repeats known posts for ever makes no progress.
        if report.accepted_count > 0 {
            self.record_progress(key);
        }
        Ok(())
    }

    fn handle_fetch(&mut self, key: ChannelKey, ids: &[PostId]) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        let outbound = &mut channel.outbound;
        if channel.access != ReadAccess::Full || outbound.queue.get_range_count() >= MAX_FETCH_QUEUE_RANGES {
            return Ok(());
        }
        let durable_count = self.store.get_durable_count(&channel.tangle);
        let Some(graph) = self.store.get_graph(&channel.tangle)? else { return Ok(()) };
        let indexes = ids.iter().take(MAX_FETCH_IDS).filter_map(|id| graph.get_index(id));
        let found = indexes.filter(|&index| index < durable_count).map(|index| index..index + 1).collect();
        outbound.queue = std::mem::take(&mut outbound.queue).union(found);
        self.schedule_channel(key);
        Ok(())
    }

    fn handle_refusal(&mut self, key: ChannelKey, refusal: Refusal) {
        let Some(channel) = self.channels.get_mut(&key) else { return };
        channel.outbound.is_refused = true;
        channel.outbound.encoder = None;
        self.events.push_back(EngineEvent::Refused { channel: channel.id, tangle: channel.tangle, refusal });
        self.record_progress(key);
    }
}

fn send_fetch(io: &mut dyn Io, channel: ChannelId, missing: &[PostId]) {
    for ids in missing.chunks(MAX_FETCH_IDS) {
        send_channel_message(io, channel, &ChannelMessage::Fetch(ids.to_vec()));
    }
}
