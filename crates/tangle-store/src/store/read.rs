//! Reads durable posts.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tangle_core::{Graph, Post, PostBody, Signature, TangleId};

use super::Store;
use crate::Result;
use crate::entry::{Entry, Payload};
use crate::reader::TangleReader;

/// What a post is counted as in `max_bytes` beyond its body: about its size in a stream.
const POST_STREAM_BYTES: usize = 110;

/// What a read returns for each entry.
trait EntryValue: Sized {
    /// Whether `build` recomputes the ID.
    const CHECKS_ID: bool = false;

    fn build(entry: &Entry, index: u32, payload: Option<Payload>, graph: &Graph) -> Option<Self>;
    fn get_body_length(&self) -> usize;
}

impl EntryValue for Post {
    const CHECKS_ID: bool = true;

    fn build(entry: &Entry, index: u32, payload: Option<Payload>, graph: &Graph) -> Option<Self> {
        match entry {
            Entry::Control(_) => graph.get_control_post(index).map(|post| Post::clone(post)),
            Entry::Content(_) => entry.build_post(graph.tangle(), payload, graph),
        }
    }

    fn get_body_length(&self) -> usize {
        self.body().len()
    }
}

impl EntryValue for (Signature, PostBody) {
    fn build(entry: &Entry, index: u32, payload: Option<Payload>, graph: &Graph) -> Option<Self> {
        match entry {
            Entry::Control(_) => graph.get_control_post(index).map(|post| (post.signature(), post.body().clone())),
            Entry::Content(_) => payload,
        }
    }

    fn get_body_length(&self) -> usize {
        self.1.len()
    }
}

impl Store {
    /// Reads the durable entries of `range` in order, stopping after the post that reaches `max_bytes` of stream.
    /// The result is empty only if no entry of `range` is durable. A damaged record is an error and is never returned.
    pub fn read_posts(&mut self, tangle: &TangleId, range: Range<u32>, max_bytes: usize) -> Result<Vec<Post>> {
        let range = range.start..range.end.min(self.get_durable_count(tangle));
        self.read_ascending::<Post>(tangle, range, max_bytes)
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
        self.read_ascending(tangle, indexes.take_while(|index| *index < durable_count), max_bytes)
    }

    /// Reads the entries at `indexes`, in that order, skipping those that are not durable. Each record is read once.
    pub fn read_posts_at(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<Vec<Post>> {
        let durable_count = self.get_durable_count(tangle);
        let mut sorted: Vec<u32> = indexes.iter().copied().filter(|index| *index < durable_count).collect();
        sorted.sort_unstable();
        sorted.dedup();
        let posts = self.read_ascending::<Post>(tangle, sorted.iter().copied(), usize::MAX)?;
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

    fn read_ascending<T: EntryValue>(
        &mut self,
        tangle: &TangleId,
        indexes: impl Iterator<Item = u32>,
        max_bytes: usize,
    ) -> Result<Vec<T>> {
        let mut indexes = indexes.peekable();
        if indexes.peek().is_none() {
            return Ok(Vec::new());
        }
        self.load_graph(tangle)?;
        let (Some(reader), Some(graph)) = (self.get_reader(tangle), self.get_loaded_graph(tangle)) else {
            return Ok(Vec::new());
        };
        read_indexes(reader, graph, indexes, max_bytes)?.ok_or_else(|| self.report_damage(tangle))
    }
}

/// Returns `None` if a needed record is damaged.
fn read_indexes<T: EntryValue>(
    reader: TangleReader,
    graph: &Graph,
    indexes: impl Iterator<Item = u32>,
    max_bytes: usize,
) -> io::Result<Option<Vec<T>>> {
    let (mut values, mut byte_count) = (Vec::new(), 0);
    let result = reader.read_entries(indexes, max_bytes, |index, entry, payload| {
        if values.is_empty() && !T::CHECKS_ID {
            Post::build(entry, index, payload.clone(), graph)?;
        }
        let value = T::build(entry, index, payload, graph)?;
        byte_count += POST_STREAM_BYTES + value.get_body_length();
        values.push(value);
        Some(byte_count < max_bytes)
    });
    Ok(result?.map(|()| values))
}
