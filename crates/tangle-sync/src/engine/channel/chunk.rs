//! Reading and encoding the entries at the front of a channel's queue.

use tangle_core::{Graph, PostBody};

use super::{Channel, Context, Result};
use crate::engine::ChannelError;
use crate::limits::{MAX_CHUNK_ID_COUNT, MAX_UNDEFERRED_BODY_BYTES};
use crate::message::{ChannelMessage, Features};

/// The most bytes by which a typical post exceeds its body in a chunk. It only sizes buffers.
const POST_OVERHEAD_BYTES: usize = 132;

impl Channel {
    /// Sends one chunk of at least one and at most `max_entry_count` entries.
    pub(super) fn send_chunk(&mut self, context: &mut Context, max_entry_count: usize) -> Result {
        let (store, sender) = (&mut *context.store, &mut self.sender);
        let Some(max_bytes) = sender.credit.get_chunk_bytes() else { return Ok(()) };
        let is_detaching = sender.queue.get_front().is_some_and(|range| range.start < sender.first_full_index);
        let queued = || sender.queue.iterate_ascending().take(max_entry_count);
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
        let mut indexes = Vec::from_iter(sender.queue.iterate_ascending().take(payloads.len()));
        if indexes.is_empty() {
            return Err(ChannelError::LogChanged);
        }
        let has_references = self.features.contains(Features::REFERENCES) && !self.shared.is_empty();
        let is_shared = |index| has_references && self.shared.contains(index);
        let entry_count = store.read_graph(&self.tangle, |graph| {
            let entry_count = count_fitting_entries(graph, indexes.iter().copied());
            sender.encoder.as_deref().unwrap_or(&Default::default()).load_entries(
                graph,
                &indexes[..entry_count],
                is_shared,
            );
            entry_count
        })?;
        indexes.truncate(entry_count);

        let estimate_size = |(_, body): &(_, PostBody)| POST_OVERHEAD_BYTES + body.bytes_or_empty().len();
        let mut data = Vec::with_capacity(payloads.iter().map(estimate_size).sum::<usize>() + 512);
        let encoder = sender.encoder.get_or_insert_default();
        // The encoder cannot repeat a chunk, so it waits for any page that has left the cache again.
        let was_parking = store.set_parking(false);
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
        store.set_parking(was_parking);
        if !is_identity_log? {
            context.connection.statistics.posts_sent += entry_count as u64;
        }

        sender.queue.advance(entry_count as u32);
        sender.credit.sent_bytes += data.len() as u64;
        let is_last = sender.encoder.take_if(|_| sender.queue.is_empty()).is_some();
        self.send_message(context, &ChannelMessage::Posts { is_last, data: &data });
        self.record_progress(context);
        Ok(())
    }
}

/// Returns how many of the entries `indexes` one chunk may hold under [`MAX_CHUNK_ID_COUNT`].
pub(in crate::engine) fn count_fitting_entries(graph: &Graph, indexes: impl Iterator<Item = u32>) -> usize {
    let mut id_count = 0;
    let has_room = |&index: &u32| {
        let previous_count = id_count;
        let subject_count = graph.get_control_post(index).map_or(0, |post| post.kind().get_subject_count());
        id_count += graph.get_parents(index).len() + graph.get_links(index).len() + subject_count;
        previous_count < MAX_CHUNK_ID_COUNT
    };
    indexes.take_while(has_room).count()
}
