//! Reads durable posts.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tangle_core::{Graph, Post, PostBody, Signature, TangleId, visit_past_faults};

use super::Store;
use super::loading::ReadName;
use crate::Result;
use crate::entry::{Entry, Payload};
use crate::reader::TangleReader;

/// What a post is counted as in `max_bytes` beyond its body: about its size in a stream.
const POST_STREAM_BYTES: usize = 110;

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

fn complete_payloads(graph: &Graph, payloads: Vec<StoredPayload>) -> Option<Vec<Payload>> {
    let first_index = payloads.first()?.0;
    visit_past_faults(&payloads, |&(index, _)| match index == first_index {
        true => graph.prefetch_header(index),
        false => _ = graph.get_control_post(index),
    });
    build_post(graph, payloads[0].clone())?;
    let get_control_payload = |index| graph.get_control_post(index).map(|post| (post.signature(), post.body().clone()));
    payloads.into_iter().map(|(index, payload)| payload.or_else(|| get_control_payload(index))).collect()
}

impl Store {
    /// Reads the durable entries of `range` in order, stopping after the post that reaches `max_bytes` of stream.
    /// The result is empty only if no entry of `range` is durable. A damaged record is an error and is never returned.
    pub fn read_posts(&mut self, tangle: &TangleId, range: Range<u32>, max_bytes: usize) -> Result<Vec<Post>> {
        let range = range.start..range.end.min(self.get_durable_count(tangle));
        self.read_ascending(tangle, range, max_bytes, build_posts)
    }

    /// Like [`read_posts`](Self::read_posts), for ascending `indexes`. It returns only each signature and body.
    ///
    /// It checks checksums, and recomputes only the first ID. Damage that passes a checksum makes the receiver refuse
    /// that post, so its next transfer starts there, and this check finds the damage.
    pub fn read_payloads(
        &mut self,
        tangle: &TangleId,
        indexes: impl Iterator<Item = u32>,
        max_bytes: usize,
    ) -> Result<Vec<(Signature, PostBody)>> {
        let durable_count = self.get_durable_count(tangle);
        self.read_ascending(tangle, indexes.take_while(|index| *index < durable_count), max_bytes, complete_payloads)
    }

    /// Reads the entries at `indexes`, in that order, skipping those that are not durable. Each record is read once.
    pub fn read_posts_at(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<Vec<Post>> {
        let durable_count = self.get_durable_count(tangle);
        let mut sorted: Vec<u32> = indexes.iter().copied().filter(|index| *index < durable_count).collect();
        sorted.sort_unstable();
        sorted.dedup();
        let posts = self.read_ascending(tangle, sorted.iter().copied(), usize::MAX, build_posts)?;
        Ok(indexes.iter().filter_map(|index| Some(posts[sorted.binary_search(index).ok()?].clone())).collect())
    }

    /// Reads the bodies of the durable entries at the ascending `indexes`. It checks checksums, and the first ID.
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
        build: fn(&Graph, Vec<StoredPayload>) -> Option<Vec<T>>,
    ) -> Result<Vec<T>> {
        let indexes: Vec<u32> = indexes.take(max_bytes / POST_STREAM_BYTES + 1).collect();
        let Some(reader) = self.get_reader(tangle).filter(|_| !indexes.is_empty()) else { return Ok(Vec::new()) };
        let result = self.read_or_park(tangle, ReadName::Entries { first_index: indexes[0] }, move |may_wait| {
            let reader = if may_wait { &reader } else { &reader.clone().without_blocking() };
            read_stored_payloads(reader, &indexes, max_bytes)
        });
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
    let (mut payloads, mut byte_count) = (Vec::new(), 0);
    let result = reader.read_entries(indexes.iter().copied(), max_bytes, |index, entry, payload| {
        byte_count += match entry {
            Entry::Control(encoded) => encoded.len(),
            Entry::Content(_) => POST_STREAM_BYTES + payload.as_ref()?.1.len(),
        };
        payloads.push((index, payload));
        Some(byte_count < max_bytes)
    });
    Ok(result?.map(|()| payloads))
}
