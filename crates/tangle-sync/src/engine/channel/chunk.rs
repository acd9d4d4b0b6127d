//! Reading and encoding the entries at the front of a channel's queue.

use tangle_core::{Graph, PartSlice, PostBody, TangleId, encode_slices};
use tangle_store::{Audience, PostWithParts, Store, StoreError};

use super::sender::Announcement;
use super::{Channel, Context, Result, Scope};
use crate::engine::ChannelError;
use crate::limits::{MAX_CHUNK_ID_COUNT, MAX_ECHO_DEFERRAL, MAX_UNDEFERRED_BODY_BYTES, MIN_ANNOUNCED_BACKLOG_POSTS};
use crate::message::{ChannelMessage, Features, Reader, send_channel_message};
use crate::node::DeferringIo;

/// The most bytes by which a typical post exceeds its body in a chunk. It only sizes buffers.
const POST_OVERHEAD_BYTES: usize = 132;

/// The entries of a chunk whose slices travel with them.
pub(in crate::engine) struct CarriedParts {
    /// The length of the chunk.
    pub entry_count: usize,
    pub posts: Vec<PostWithParts>,
    /// The position in the chunk of each of `posts`.
    positions: Vec<usize>,
}

impl CarriedParts {
    /// Ends the chunk with the one of `entries`, by log index, whose slices may reach `max_bytes`.
    pub fn select<'a>(
        graph: &Graph,
        entries: impl Iterator<Item = (u32, &'a PostBody)>,
        audience: Audience,
        max_bytes: usize,
    ) -> Self {
        let (mut carried, mut byte_count) = (Self { entry_count: 0, posts: Vec::new(), positions: Vec::new() }, 0);
        for (position, (index, body)) in entries.enumerate() {
            carried.entry_count += 1;
            let is_linked = || graph.get_control_post(index).is_some_and(|post| post.tangle() != graph.tangle());
            if let Some(root) = body.get_parts_root().filter(|_| !is_linked()) {
                carried.posts.push(PostWithParts { index, id: graph.get_id(index), root });
                carried.positions.push(position);
                byte_count += audience.estimate_bytes(&root);
                if byte_count >= max_bytes {
                    break;
                }
            }
        }
        carried
    }

    /// Appends the slices for `audience`, which follow the chunk's posts.
    pub fn encode_slices(
        &self,
        store: &mut Store,
        tangle: &TangleId,
        audience: Audience,
        output: &mut Vec<u8>,
    ) -> Result {
        let slices: Vec<Vec<PartSlice>> = store.read_carried_slices(tangle, &self.posts, audience)?;
        for (slices, position) in slices.iter().zip(&self.positions) {
            encode_slices(slices, self.entry_count - 1 - position, output);
        }
        Ok(())
    }
}

impl Channel {
    pub fn queue_extra_chunk(&mut self, data: Vec<u8>) {
        self.sender.extra_chunks.push(data);
    }

    pub(super) fn can_send_extra_chunk(&self) -> bool {
        !self.sender.extra_chunks.is_empty()
            && self.phase.is_streaming()
            && self.scope == Scope::Readable
            && !self.has_queued_entries()
            && self.sender.encoder.is_none()
            && self.sender.announcement != Announcement::Refused
            && self.sender.credit.get_chunk_bytes().is_some()
    }

    pub(super) fn send_extra_chunk(&mut self, context: &mut Context) {
        if self.can_send_extra_chunk() {
            let data = self.sender.extra_chunks.remove(0);
            self.sender.credit.sent_bytes += data.len() as u64;
            self.send_message(context, &ChannelMessage::Posts { is_last: true, data: &data });
            self.record_progress(context);
        }
    }

    /// Sends one chunk of at least one and at most `max_entry_count` entries.
    ///
    /// One unreadable entry fails its whole chunk, and the channel. While the store's read error persists, later channels
    /// of that tangle send single entries to a relay, which thus gets all that precede the unreadable one.
    pub(super) fn send_chunk(&mut self, context: &mut Context, max_entry_count: usize) -> Result {
        let sends_single_entry = self.reader == Reader::Relay
            && context.unreadable_tangles.contains(&self.tangle)
            && context.store.get_read_error().is_some();
        match self.send_entries(context, if sends_single_entry { 1 } else { max_entry_count }) {
            Err(ChannelError::Store(StoreError::Io(error))) if sends_single_entry => {
                self.sender.read_error = Some(error);
                self.sender.check_read_error()
            }
            Err(error @ ChannelError::Store(StoreError::Io(_))) => {
                context.unreadable_tangles.insert(self.tangle);
                Err(error)
            }
            result => result,
        }
    }

    fn send_entries(&mut self, context: &mut Context, max_entry_count: usize) -> Result {
        let audience = self.get_audience();
        let (store, sender) = (&mut *context.store, &mut self.sender);
        let Some(max_bytes) = sender.credit.get_chunk_bytes() else { return Ok(()) };
        let is_detaching = !sender.is_sending_page()
            && sender.get_active_queue().get_front().is_some_and(|range| range.start < sender.first_full_index);
        let queued = || sender.get_active_queue().iterate_ascending().take(max_entry_count);
        let mut payloads = match is_detaching {
            // Both counts bound the read. Headers then fill the chunk unless the bodies are unusually long.
            true => {
                let indexes = queued()
                    .take(max_bytes.div_ceil(POST_OVERHEAD_BYTES))
                    .take_while(|&index| index < sender.first_full_index);
                store.read_payloads(&self.tangle, indexes, 4 * max_bytes)?
            }
            false => store.read_payloads(&self.tangle, queued(), max_bytes)?,
        };
        let mut indexes = Vec::from_iter(sender.get_active_queue().iterate_ascending().take(payloads.len()));
        if indexes.is_empty() {
            return Err(ChannelError::LogChanged);
        }
        let has_references = self.features.contains(Features::REFERENCES) && !self.shared.is_empty();
        let is_shared = |index| has_references && self.shared.contains(index);
        let carried = store.read_graph(&self.tangle, |graph| {
            let entries = indexes.iter().copied().zip(payloads.iter().map(|(_, body)| body));
            let entries = entries.take(count_fitting_entries(graph, indexes.iter().copied()));
            let carried @ CarriedParts { entry_count, .. } = CarriedParts::select(graph, entries, audience, max_bytes);
            sender.encoder.as_deref().unwrap_or(&Default::default()).load_entries(
                graph,
                &indexes[..entry_count],
                is_shared,
            );
            carried
        })?;
        let (entry_count, mut encoded_slices) = (carried.entry_count, Vec::new());
        // The quotas of a revocation's past are for headers.
        if self.scope == Scope::Readable {
            carried.encode_slices(store, &self.tangle, audience, &mut encoded_slices)?;
        }
        indexes.truncate(entry_count);

        let estimate_size = |(_, body): &(_, PostBody)| POST_OVERHEAD_BYTES + body.bytes_or_empty().len();
        let mut data = Vec::with_capacity(payloads.iter().map(estimate_size).sum::<usize>() + 512);
        let is_first = sender.encoder.is_none();
        let (has_started_stream, encoder) = (sender.encoder.is_some(), sender.encoder.get_or_insert_default());
        let is_identity_log = store.read_graph(&self.tangle, |graph| {
            if has_references {
                encoder.encode_references(graph, indexes.iter().copied(), is_shared, &mut data);
            }
            for (&index, (signature, body)) in indexes.iter().zip(&mut payloads) {
                if is_detaching && body.len() > MAX_UNDEFERRED_BODY_BYTES && graph.is_content(index) {
                    *body = body.to_detached();
                }
                encoder.encode_entry(graph, index, signature, body, &mut data);
            }
            graph.is_identity_log()
        });
        if is_identity_log.is_err() {
            // The chunk has pushed a value out of the window, and that value's page is on the disk. The encoder
            // cannot repeat a chunk, so a new stream follows.
            sender.encoder = None;
            if has_started_stream {
                self.send_message(context, &ChannelMessage::Posts { is_last: true, data: &[] });
            }
            return Ok(is_identity_log.map(drop)?);
        }
        if !is_identity_log? {
            context.connection.statistics.posts_sent += entry_count as u64;
        }

        data.append(&mut encoded_slices);
        sender.update_active_queue(|queue| queue.advance(entry_count as u32));
        sender.credit.sent_bytes += data.len() as u64;
        let ends_stream = sender.get_active_queue().is_empty() || sender.is_paused();
        let is_last = sender.encoder.take_if(|_| ends_stream).is_some();
        let message = ChannelMessage::Posts { is_last, data: &data };
        match is_first && is_last && self.sender.is_echo(&indexes) {
            true => send_channel_message(&mut DeferringIo(context.io, MAX_ECHO_DEFERRAL), self.id, &message),
            false => self.send_message(context, &message),
        }
        if is_first && self.delivery == super::Delivery::Proxied && !self.sender.is_sending_page() {
            let backlog_count = self.sender.count_backlog_entries();
            if backlog_count >= MIN_ANNOUNCED_BACKLOG_POSTS {
                self.send_message(context, &ChannelMessage::Backlog(backlog_count as u32));
            }
        }
        self.record_progress(context);
        Ok(())
    }
}

/// Returns how many of the entries `indexes` one chunk may hold under [`MAX_CHUNK_ID_COUNT`].
pub(in crate::engine) fn count_fitting_entries(graph: &Graph, indexes: impl Iterator<Item = u32>) -> usize {
    let mut id_count = 0;
    let has_room = |&index: &u32| {
        let previous_count = id_count;
        let subject_count = graph.get_control_post(index).map_or(0, |post| post.header().count_list_entries());
        id_count += graph.get_parents(index).len() + graph.get_links(index).len() + subject_count;
        previous_count < MAX_CHUNK_ID_COUNT
    };
    indexes.take_while(has_room).count()
}
