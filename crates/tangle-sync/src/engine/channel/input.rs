//! Handling a channel's messages, and passing its posts to the store.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{DecodeError, Dictionary, PostId, prefetch_posts};
use tangle_store::{IngestReport, Priority};

use super::answers::PeerRequest;
use super::opening::Phase;
use super::receiver::{ReceiveState, SubmittedInput};
use super::{Channel, Context, Delivery, Result, check_store_capacity};
use crate::engine::decoding::{DecodedInput, DecodedPosts, Inbox, Input, InputSize, Stream, Turn};
use crate::engine::{Admission, ChannelError, EngineEvent, Upload};
use crate::limits::{MAX_ACK_DEFERRAL, MAX_FETCH_IDS, MAX_FINAL_HEADS};
use crate::message::{Access, ChannelMessage, Features, Refusal, SyncStatus, Violation, send_channel_message};
use crate::node::DeferringIo;

impl Channel {
    pub fn handle_message(&mut self, context: &mut Context, body: &Bytes, admission: &mut Admission) -> Result {
        if !self.parked_messages.is_empty() || !self.receiver.decoded.is_empty() {
            return self.park_message(context, body);
        }
        match self.dispatch_message(context, body, admission) {
            Err(error) if error.is_loading() || matches!(error, ChannelError::StoreBusy) => {
                self.park_message(context, body).and(Err(error))
            }
            result => result.and_then(|()| self.submit_decoded(context, admission)),
        }
    }

    /// Continues with the input that has waited for a load.
    pub fn resume_input(&mut self, context: &mut Context, admission: &mut Admission) -> Result {
        self.submit_decoded(context, admission)?;
        // The answer to the `Open` precedes the effects of later messages.
        self.advance_opening(context)?;
        while let Some(body) = self.parked_messages.front().cloned() {
            self.dispatch_message(context, &body, admission)?;
            self.parked_messages.pop_front();
            context.decoding.release_message(&body);
            self.submit_decoded(context, admission)?;
        }
        Ok(())
    }

    pub fn inbox_mut(&mut self) -> &mut Inbox {
        &mut self.receiver.inbox
    }

    pub fn finish_decoding(
        &mut self,
        context: &mut Context,
        turn: Turn<DecodedInput>,
        admission: &mut Admission,
    ) -> Result {
        if self.receiver.state != ReceiveState::Refusing {
            self.receiver.decoded.extend(context.decoding.finish_turn(&mut self.receiver.inbox, turn));
        }
        self.submit_decoded(context, admission)
    }

    /// Completes the channel's oldest submission.
    pub fn handle_ingested(&mut self, context: &mut Context, report: &IngestReport) -> Result {
        if report.invalid_count > 0 {
            return Err(Violation::BadSignature.into());
        }
        if let Some(error) = &report.read_error {
            return Err(ChannelError::NotStored(error.to_string()));
        }
        // Before `Synced`, ancestors may be on their way, and the sender repeats the posts that went ahead of them.
        if matches!(self.receiver.state, ReceiveState::FetchDue | ReceiveState::Synced) {
            // No new channel would release the descendants of a post that this release cannot read.
            if report.refused_count > 0 && context.connection.statistics.unsupported_post.is_none() {
                return Err(ChannelError::HeldLimit(report.refused_count));
            }
            self.send_fetch(context, &report.missing);
            // The store skips a duplicate even if it has only that post's header.
            if report.duplicate_count > 0 && context.store.may_lack_bodies(&self.tangle) {
                let log_length = context.store.get_committed_log(&self.tangle).len();
                self.fetch_bodies(log_length.saturating_sub(MAX_FETCH_IDS as u32)..log_length);
            }
        }
        if let Some(status) = self.receiver.complete_submission() {
            self.complete_sync(context, status)?;
        }
        // A peer that only repeats known posts for ever makes no progress.
        if report.accepted_count > 0 {
            self.record_progress(context);
        }
        Ok(())
    }

    pub fn enable_commit_acks(&mut self) {
        self.receiver.credit.has_commit_acks = true;
    }

    pub fn enable_deferred_acks(&mut self) {
        self.receiver.credit.undeferred_ack_bytes.get_or_insert(0);
    }

    pub fn is_ack_due(&self) -> bool {
        self.receiver.credit.is_update_due && self.phase.is_streaming()
    }

    /// Sends the `Ack` and the requests for bodies that are due.
    pub fn update_flow_control(&mut self, context: &mut Context, now: Duration) -> Result {
        let worker_count = context.store.get_options().verification_concurrency as u64;
        if let Some(send_time) = context.connection.answered_request_time.take() {
            context.connection.window.apply_sample(send_time, now);
        }
        if self.phase.is_streaming()
            && let Some(ack) =
                self.receiver.credit.create_ack(now, context.connection, (self.key, self.id), worker_count)
        {
            match self.receiver.credit.defer_ack() {
                true => send_channel_message(&mut DeferringIo(context.io, MAX_ACK_DEFERRAL), self.id, &ack),
                false => self.send_message(context, &ack),
            }
        }
        self.send_page_request(context);
        self.request_bodies(context, now)
    }

    pub(super) fn fetch_missing_ancestors(&mut self, context: &mut Context) -> Result {
        if self.receiver.state == ReceiveState::FetchDue {
            if context.store.get_held_count(&self.tangle)? > 0 {
                let missing =
                    context.store.read_uncommitted_graph(&self.tangle, |graph| graph.list_missing_ancestors())?;
                self.send_fetch(context, &missing);
            }
            self.receiver.state = ReceiveState::Synced;
        }
        Ok(())
    }

    fn park_message(&mut self, context: &mut Context, body: &Bytes) -> Result {
        context.decoding.reserve_message(body)?;
        self.parked_messages.push_back(body.clone());
        Ok(())
    }

    fn dispatch_message(&mut self, context: &mut Context, body: &Bytes, admission: &mut Admission) -> Result {
        match ChannelMessage::decode(body)? {
            ChannelMessage::Posts { is_last, data } => {
                self.confirm_checkpoint(context);
                self.handle_chunk(context, body.slice_ref(data), is_last)?;
            }
            ChannelMessage::BroadcastPosts(data) if self.id.is_opener => {
                let size = InputSize { total_bytes: data.len() as u32, window_bytes: 0 };
                self.push_posts(context, body.slice_ref(data), size, Stream::SelfContained)?;
            }
            ChannelMessage::Reconcile(data) => self.handle_reconcile(context, data)?,
            ChannelMessage::Synced(status) => {
                self.confirm_checkpoint(context);
                self.handle_synced(context, status)?;
            }
            ChannelMessage::Ack { committed_bytes, window_bytes } => {
                self.confirm_checkpoint(context);
                if self.sender.credit.apply_ack(committed_bytes, window_bytes) {
                    self.record_progress(context);
                }
            }
            ChannelMessage::Fetch(ids) => self.handle_fetch(context, &ids)?,
            ChannelMessage::OfferLinks(offer) => self.handle_link_offer(context, &offer)?,
            ChannelMessage::KnownLinks { prefixes, is_answer } => self.handle_known_links(prefixes, is_answer),
            ChannelMessage::Refuse(refusal) => self.handle_refusal(context, refusal),
            ChannelMessage::Close(reason) => return Err(ChannelError::ClosedByPeer(reason)),
            ChannelMessage::Features(features) => {
                self.features = self.features.union(Features::POST_FORMAT_2).intersection(features)
            }
            ChannelMessage::FetchBodies(posts) => {
                self.handle_peer_request(PeerRequest::Bodies { posts, includes_retained: false })?
            }
            ChannelMessage::FetchRetainedBodies(posts) => {
                self.handle_peer_request(PeerRequest::Bodies { posts, includes_retained: true })?
            }
            ChannelMessage::FetchParts { post, slices, includes_retained } => {
                self.handle_peer_request(PeerRequest::Slices { post, slices, includes_retained })?
            }
            ChannelMessage::Parts { next_available, slices } => {
                let slices = slices.into_iter().map(|bytes| body.slice_ref(bytes)).collect();
                self.handle_slices(context, (slices, next_available), admission)?;
            }
            ChannelMessage::Bodies(bodies) => {
                self.handle_bodies(
                    context,
                    bodies.into_iter().map(|bytes| body.slice_ref(bytes)).collect(),
                    admission,
                )?;
            }
            ChannelMessage::BodiesAvailable(prefixes) => self.handle_body_notice(context, &prefixes)?,
            ChannelMessage::FetchingBodies(is_fetching) if self.id.is_opener => {
                self.bodies.is_fetch_announced = is_fetching
            }
            ChannelMessage::Backlog(entry_count) => self.receiver.backlog_count = entry_count,
            message @ (ChannelMessage::PageKeys(_)
            | ChannelMessage::PageSent
            | ChannelMessage::BacklogPosition { .. }) => self.handle_page_message(context, body, message)?,
            ChannelMessage::BacklogRequest { limit_bytes } => self.handle_backlog_request(limit_bytes),
            ChannelMessage::PageRequest { before, post_count } => self.handle_page_request(before, post_count),
            ChannelMessage::Resumed => self.handle_resumption(context)?,
            ChannelMessage::RequiredErasures(erasures) => self.handle_required_erasures(erasures)?,
            ChannelMessage::FinalHeads(ids) if ids.len() > MAX_FINAL_HEADS => {
                return Err(Violation::MalformedMessage.into());
            }
            ChannelMessage::FinalHeads(ids) => self.final_heads = Some(ids.into()),
            ChannelMessage::SyncedRequest => {
                self.sender.postpone_announcement();
                self.sender.require_announcement();
            }
            ChannelMessage::Unknown => {}
            ChannelMessage::Open(_)
            | ChannelMessage::ProxiedOpen { .. }
            | ChannelMessage::BroadcastPosts(_)
            | ChannelMessage::Admitted(_)
            | ChannelMessage::FetchingBodies(_)
            | ChannelMessage::Live => return Err(Violation::UnexpectedMessage.into()),
        }
        Ok(())
    }

    /// Tells whether the peer streams on a tentative result that this end has rejected.
    pub(super) fn is_peer_stream_obsolete(&self) -> bool {
        self.id.is_opener && !self.phase.is_streaming()
    }

    fn handle_chunk(&mut self, context: &mut Context, mut data: Bytes, is_last: bool) -> Result {
        if self.receiver.state == ReceiveState::Refusing {
            return Ok(());
        }
        let byte_count = data.len() as u32;
        self.receiver.credit.check_chunk(byte_count)?;
        if self.is_peer_stream_obsolete() {
            self.receiver.credit.discard_chunk(byte_count);
            return Ok(());
        }
        let dictionary =
            Dictionary::has_references(&data).then(|| self.resolve_references(context, &mut data)).transpose()?;
        self.receiver.credit.record_chunk(context.connection, byte_count, is_last, self.delivery);
        let size = InputSize { total_bytes: byte_count, window_bytes: byte_count };
        self.push_posts(context, data, size, Stream::Channel { dictionary, is_last })
    }

    /// Removes the references from the start of `chunk`, and returns what they stand for.
    fn resolve_references(&self, context: &mut Context, chunk: &mut Bytes) -> Result<Box<Dictionary>> {
        let is_shared = |index| self.shared.contains(index);
        match context.store.read_graph(&self.tangle, |graph| Dictionary::resolve_references(chunk, graph, is_shared))? {
            Err(DecodeError::UnknownReference) => {
                context.connection.disable_references(self.tangle);
                Err(ChannelError::UnresolvedReference)
            }
            result => Ok(Box::new(result?)),
        }
    }

    fn push_posts(&mut self, context: &mut Context, data: Bytes, size: InputSize, stream: Stream) -> Result {
        let priority = self.receiver.assign_priority(
            size,
            !matches!(stream, Stream::Channel { is_last: false, .. })
                && context.decoding.live_rates.has_room(&self.tangle),
        );
        self.push_input(context, Input::Posts { data, size, priority, stream })
    }

    fn handle_synced(&mut self, context: &mut Context, status: SyncStatus) -> Result {
        if self.is_peer_stream_obsolete() {
            return Ok(());
        }
        if matches!(self.phase, Phase::Tentative(_)) {
            self.phase = Phase::Streaming;
        }
        self.push_input(context, Input::Synced(status))
    }

    fn push_input(&mut self, context: &mut Context, input: Input) -> Result {
        let receiver = &mut self.receiver;
        if receiver.state != ReceiveState::Refusing {
            receiver.decoded.extend(context.decoding.push_input(
                context.store,
                self.key,
                &mut receiver.inbox,
                input,
            )?);
        }
        Ok(())
    }

    fn submit_decoded(&mut self, context: &mut Context, admission: &mut Admission) -> Result {
        loop {
            if let Some(DecodedInput::Posts(DecodedPosts { priority, .. })) = self.receiver.decoded.front()
                && (*priority == Priority::Bulk || !self.receiver.submitted.is_empty())
            {
                check_store_capacity(context.store)?;
            }
            let Some(input) = self.receiver.decoded.pop_front() else { break };
            match input {
                DecodedInput::Posts(posts) => self.submit_posts(context, posts, admission)?,
                DecodedInput::Synced(status) => self.submit_synced(context, status)?,
                DecodedInput::Skipped(post) => {
                    if context.connection.statistics.unsupported_post.replace(post).is_none() {
                        tracing::warn!(tangle = %self.tangle, "{post}; upgrade to see it and the posts after it");
                    }
                }
                DecodedInput::Invalid(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn submit_posts(&mut self, context: &mut Context, input: DecodedPosts, admission: &mut Admission) -> Result {
        let DecodedPosts { mut posts, is_last, size, priority } = input;
        prefetch_posts(&posts);
        self.receiver.is_in_stream = !is_last;
        self.receiver.backlog_count =
            if is_last { 0 } else { self.receiver.backlog_count.saturating_sub(posts.len() as u32) };
        let (store, tangle, source) = (&mut *context.store, &self.tangle, self.key.to_source());
        let (uploader, is_revocation_upload) = (&self.reader, self.receiver.is_revocation_upload);
        let mut upload = Upload {
            channel: self.id,
            tangle,
            uploader,
            posts: &mut posts,
            body_bytes: 0,
            is_last,
            is_revocation_upload,
            can_name_final_heads: self.features.contains(Features::FINAL_HEADS),
            final_heads: self.final_heads.as_deref(),
        };
        let result = match store.run_step(|store| admission(store, &mut upload)) {
            Ok(result) => result,
            Err(error) => {
                self.receiver.decoded.push_front(DecodedInput::Posts(DecodedPosts { posts, is_last, size, priority }));
                return Err(error.into());
            }
        };
        if let Err(refusal) = result {
            self.refuse_uploads(context, refusal);
            return Ok(());
        }
        context.connection.statistics.posts_received +=
            posts.iter().filter(|post| post.identity() != *tangle).count() as u64;
        // Posts that follow a `Synced` must not delay it.
        if let Some(SubmittedInput::Posts(previous_size)) = self.receiver.submitted.back_mut() {
            if store.submit_or_merge(*tangle, posts, source, priority)? {
                *previous_size += size;
                return Ok(());
            }
        } else {
            store.submit_with_priority(*tangle, posts, source, priority)?;
        }
        self.receiver.submitted.push_back(SubmittedInput::Posts(size));
        Ok(())
    }

    pub(super) fn refuse_uploads(&mut self, context: &mut Context, refusal: Refusal) {
        self.receiver.state = ReceiveState::Refusing;
        self.receiver.discard_input(Some(context.connection), context.decoding);
        if self.delivery != Delivery::Direct {
            self.send_message(context, &ChannelMessage::Admitted(self.receiver.count_admitted_bytes() as u32));
        }
        self.send_message(context, &ChannelMessage::Refuse(refusal));
        self.finish_fetch(context);
        self.record_progress(context);
    }

    /// Reports `status` once the channel's submissions are durable.
    fn submit_synced(&mut self, context: &mut Context, status: SyncStatus) -> Result {
        match self.receiver.submitted.back_mut() {
            Some(SubmittedInput::Synced(previous)) => *previous = status,
            Some(SubmittedInput::Posts(_)) => self.receiver.submitted.push_back(SubmittedInput::Synced(status)),
            None => self.complete_sync(context, status)?,
        }
        Ok(())
    }

    /// Reports `status` once the peer has supplied those of the missing bodies that it has.
    fn complete_sync(&mut self, context: &mut Context, status: SyncStatus) -> Result {
        self.finish_resumed_download()?;
        let (store, tangle) = (&context.store, &self.tangle);
        if status.access != Access::None && (store.has_unapplied_changes(tangle) || store.may_lack_bodies(tangle)) {
            self.fetch_bodies(0..u32::MAX);
        }
        match &mut self.bodies.fetch {
            Some(fetch) => fetch.delayed_status = Some(status),
            None => {
                self.report_synced(context, status);
                self.finish_fetch(context);
            }
        }
        Ok(())
    }

    pub(super) fn report_synced(&mut self, context: &mut Context, status: SyncStatus) {
        if self.receiver.state != ReceiveState::Refusing {
            self.receiver.state = ReceiveState::FetchDue;
        }
        context.events.push_back(EngineEvent::Synced { channel: self.id, tangle: self.tangle, status });
        self.record_progress(context);
    }

    fn send_fetch(&self, context: &mut Context, missing: &[PostId]) {
        missing.chunks(MAX_FETCH_IDS).for_each(|ids| self.send_message(context, &ChannelMessage::Fetch(ids.to_vec())));
    }
}
