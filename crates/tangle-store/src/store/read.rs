//! Reads durable posts.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tangle_core::{Graph, Post, PostBody, Signature, TangleId, visit_past_faults};

use super::Store;
use crate::Result;
use crate::entry::{Entry, Payload, estimate_control_bytes};
use crate::reader::TangleReader;

/// What a post is counted as in `max_bytes` beyond its body: about its size in a stream.
const POST_STREAM_BYTES: usize = 110;

/// The entries whose pages are read before any record, so that a page fault does not repeat the reads of records.
const MAX_PREFETCHED_ENTRIES: usize = 256;
const PREFETCHED_GROUP_ENTRIES: usize = 16;

/// A log index, with the payload unless the entry is a control post.
type StoredPayload = (u32, Option<Payload>);

/// Returns `None` if the payload is not that of the graph's entry.
fn build_post(graph: &Graph, (index, payload): StoredPayload) -> Option<Post> {
    if let Some(post) = graph.get_control_post(index) {
        return Some(Post::clone(post));
    }
    let (signature, body) = payload?;
    Post::new(graph.build_header(index), body, signature).ok().filter(|post| post.id() == graph.get_id(index))
}

fn build_posts(graph: &Graph, payloads: Vec<StoredPayload>) -> Option<Vec<Post>> {
    visit_past_faults(&payloads, |(index, _)| graph.prefetch_header(*index));
    payloads.into_iter().map(|payload| build_post(graph, payload)).collect()
}

/// Reads the pages of the entries and of their parents. A group stops at its first fault, which is usually its only one.
fn prefetch_entries(graph: &Graph, indexes: &[u32]) {
    let read_entry = |&index: &u32| {
        _ = (graph.get_control_post(index), graph.get_parents(index).first().map(|&parent| graph.get_id(parent)))
    };
    visit_past_faults(indexes.chunks(PREFETCHED_GROUP_ENTRIES), |group| group.iter().for_each(read_entry));
}

fn prefetch_headers(graph: &Graph, indexes: &[u32]) {
    prefetch_entries(graph, indexes);
    visit_past_faults(indexes, |&index| graph.prefetch_header(index));
}

fn complete_payloads(graph: &Graph, payloads: Vec<StoredPayload>, checks_first_id: bool) -> Option<Vec<Payload>> {
    if checks_first_id || graph.get_stored_count() == 0 {
        build_post(graph, payloads.first()?.clone())?;
    }
    let get_control_payload = |index| graph.get_control_post(index).map(|post| (post.signature(), post.body().clone()));
    payloads.into_iter().map(|(index, payload)| payload.or_else(|| get_control_payload(index))).collect()
}

/// Returns the first of the entries `indexes` if those are control posts that reach `max_bytes`. The graph has such posts
/// whole, so the transfer of a large membership need not also read their records.
fn select_control_entries(graph: &Graph, indexes: &[u32], max_bytes: usize) -> Option<Vec<StoredPayload>> {
    let mut byte_count = 0;
    for (position, &index) in indexes.iter().enumerate() {
        byte_count += estimate_control_bytes(graph.get_control_post(index)?);
        if byte_count >= max_bytes {
            return Some(indexes[..=position].iter().map(|&index| (index, None)).collect());
        }
    }
    None
}

impl Store {
    /// Reads the durable entries of `range` in order, stopping after the post that reaches `max_bytes` of stream.
    /// The result is empty only if no entry of `range` is durable. A damaged record is an error and is never returned.
    pub fn read_posts(&mut self, tangle: &TangleId, range: Range<u32>, max_bytes: usize) -> Result<Vec<Post>> {
        let range = range.start..range.end.min(self.get_durable_count(tangle));
        self.read_ascending(tangle, range, max_bytes, prefetch_headers, build_posts)
    }

    /// Like [`read_posts`](Self::read_posts), for ascending `indexes`. It returns only each signature and body.
    ///
    /// It checks checksums. Damage that passes one makes the receiver refuse that post, so its next transfers start
    /// there. A read that starts where a recent one did therefore recomputes the first ID, which needs the author's pages.
    pub fn read_payloads(
        &mut self,
        tangle: &TangleId,
        indexes: impl Iterator<Item = u32>,
        max_bytes: usize,
    ) -> Result<Vec<(Signature, PostBody)>> {
        let durable_count = self.get_durable_count(tangle);
        let mut indexes = indexes.take_while(|index| *index < durable_count).peekable();
        let first_index = indexes.peek().copied();
        let is_repeated =
            self.get_loaded(tangle).is_some_and(|loaded| loaded.recent_read_starts.contains(&first_index));
        let build = |graph: &Graph, payloads| complete_payloads(graph, payloads, is_repeated);
        let payloads = self.read_ascending(tangle, indexes, max_bytes, prefetch_entries, build)?;
        if let Some(loaded) = self.get_loaded_mut(tangle).filter(|_| !is_repeated) {
            loaded.recent_read_starts.rotate_right(1);
            loaded.recent_read_starts[0] = first_index;
        }
        Ok(payloads)
    }

    /// Reads the entries at `indexes`, in that order, skipping those that are not durable. Each record is read once.
    pub fn read_posts_at(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<Vec<Post>> {
        let durable_count = self.get_durable_count(tangle);
        let mut sorted: Vec<u32> = indexes.iter().copied().filter(|index| *index < durable_count).collect();
        sorted.sort_unstable();
        sorted.dedup();
        let posts = self.read_ascending(tangle, sorted.iter().copied(), usize::MAX, prefetch_headers, build_posts)?;
        Ok(indexes.iter().filter_map(|index| Some(posts[sorted.binary_search(index).ok()?].clone())).collect())
    }

    /// Reads the bodies of the durable entries at the ascending `indexes`. It checks what `read_payloads` does.
    pub fn read_bodies(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<Vec<Bytes>> {
        let payloads = self.read_payloads(tangle, indexes.iter().copied(), usize::MAX)?;
        Ok(payloads.into_iter().map(|(_, body)| body.bytes_or_empty().clone()).collect())
    }

    /// Returns the approximate size of the tangle's durable entries on disk. It reads nothing.
    pub fn get_stored_bytes(&self, tangle: &TangleId) -> u64 {
        self.get_indexed(tangle).map_or(0, |indexed| indexed.stored_bytes)
    }

    /// Reads the payloads of the entries at `indexes`, and passes them to `build`.
    fn read_ascending<T>(
        &mut self,
        tangle: &TangleId,
        indexes: impl Iterator<Item = u32>,
        max_bytes: usize,
        prefetch: fn(&Graph, &[u32]),
        build: impl FnOnce(&Graph, Vec<StoredPayload>) -> Option<Vec<T>>,
    ) -> Result<Vec<T>> {
        let indexes: Vec<u32> = indexes.take(max_bytes / POST_STREAM_BYTES + 1).collect();
        self.apply_changes(tangle)?;
        let count_bytes =
            |payloads: &[Payload]| payloads.iter().map(|(_, body)| POST_STREAM_BYTES + body.len()).sum::<usize>();
        if let Some(payloads) = self.find_recent_payloads(tangle, &indexes)
            && count_bytes(&payloads[..payloads.len() - 1]) < max_bytes
        {
            let payloads = indexes.into_iter().zip(payloads.into_iter().map(Some)).collect();
            return self.read_graph(tangle, |graph| build(graph, payloads))?.ok_or_else(|| self.report_damage(tangle));
        }
        let Some(reader) = self.get_reader(tangle).filter(|_| !indexes.is_empty()) else { return Ok(Vec::new()) };
        if !self.may_wait() {
            self.read_graph(tangle, |graph| prefetch(graph, &indexes[..indexes.len().min(MAX_PREFETCHED_ENTRIES)]))?;
        }
        // Any other read also serves to find damage in the records.
        let control_entries = match self.options.refers_to_logged_posts && indexes.len() > max_bytes / POST_STREAM_BYTES
        {
            true => self.read_graph(tangle, |graph| select_control_entries(graph, &indexes, max_bytes))?,
            false => None,
        };
        let result = match control_entries {
            Some(entries) => Ok(Some(entries)),
            None => self.read_or_park(tangle, move |may_wait| {
                let reader = if may_wait { &reader } else { &reader.clone().without_blocking() };
                read_stored_payloads(reader, &indexes, max_bytes)
            }),
        };
        let payloads = result?.ok_or_else(|| self.report_damage(tangle))?;
        let values = self.read_graph(tangle, |graph| build(graph, payloads));
        values?.ok_or_else(|| self.report_damage(tangle))
    }
}

/// Returns `None` if a needed record is damaged.
fn read_stored_payloads(
    reader: &TangleReader,
    indexes: &[u32],
    max_bytes: usize,
) -> io::Result<Option<Vec<StoredPayload>>> {
    let (withheld, mut payloads, mut byte_count) = (reader.list_withheld(indexes)?, Vec::new(), 0);
    let result = reader.read_entries(indexes.iter().copied(), max_bytes, |index, entry, mut payload| {
        if let Some((_, body)) = payload.as_mut().filter(|_| withheld.contains(&index)) {
            *body = body.to_detached();
        }
        byte_count += match entry {
            Entry::Control(encoded) => encoded.len(),
            Entry::Content(_) => POST_STREAM_BYTES + payload.as_ref()?.1.len(),
        };
        payloads.push((index, payload));
        Some(byte_count < max_bytes)
    });
    Ok(result?.map(|()| payloads))
}
