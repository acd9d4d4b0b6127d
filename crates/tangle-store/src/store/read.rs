//! Reads durable posts and the arrival sequence.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tangle_core::{Graph, Post, PostBody, Signature, TangleId};

use super::Store;
use crate::entry::{Entry, EntryDecoder};
use crate::log::record::ReadMode;
use crate::reader::TangleReader;
use crate::{Arrival, Result};

/// What a post is counted as in `max_bytes` beyond its body: about its size in a stream.
const POST_STREAM_BYTES: usize = 110;

/// What a read returns for each entry.
trait EntryValue: Sized {
    /// Whether `build` recomputes the ID.
    const CHECKS_ID: bool = false;

    fn build(entry: &Entry, index: u32, payload: Option<&Bytes>, graph: &Graph) -> Option<Self>;
    fn get_body_length(&self) -> usize;
}

impl EntryValue for Post {
    const CHECKS_ID: bool = true;

    fn build(entry: &Entry, index: u32, payload: Option<&Bytes>, graph: &Graph) -> Option<Self> {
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
    fn build(entry: &Entry, index: u32, payload: Option<&Bytes>, graph: &Graph) -> Option<Self> {
        match entry {
            Entry::Control(_) => graph.get_control_post(index).map(|post| (post.signature(), post.body().clone())),
            Entry::Content(entry) => entry.split_payload(payload?),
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
        let extents = self.get_reader(tangle).into_iter().flat_map(|reader| &reader.indexed.extents);
        extents.map(|extent| u64::from(extent.location.length)).sum()
    }

    /// Returns the arrival sequence number of the last durable entry of any tangle, or 0.
    pub fn get_last_sequence(&self) -> u64 {
        self.index.last_sequence
    }

    /// Lists up to `max_entry_count` durable entries with sequence numbers above `after_sequence`, in arrival order.
    /// Numbers survive restarts. The list is empty unless `StoreOptions::tracks_arrivals` is set.
    pub fn list_arrivals(&self, after_sequence: u64, max_entry_count: usize) -> Vec<Arrival> {
        let mut remaining_count = max_entry_count;
        let truncate = |arrival: Arrival| {
            let count = arrival.range.len().min(Some(remaining_count).filter(|&count| count > 0)?);
            remaining_count -= count;
            Some(Arrival { range: arrival.range.start..arrival.range.start + count as u32, ..arrival })
        };
        self.iterate_arrivals(after_sequence).map_while(truncate).collect()
    }

    /// Like [`list_arrivals`](Self::list_arrivals) without a limit. Each item is a whole run of one tangle's entries.
    pub fn iterate_arrivals(&self, after_sequence: u64) -> impl Iterator<Item = Arrival> {
        let runs = self.index.arrivals.as_deref().unwrap_or_default();
        let start = runs.partition_point(|run| run.first_sequence + run.range.len() as u64 - 1 <= after_sequence);
        runs[start..].iter().filter_map(move |run| {
            let is_present = |id: &TangleId| self.tangles.get(id).is_some_and(|state| state.number == Some(run.tangle));
            let tangle = self.index.tangles.get(&run.tangle)?.id.filter(is_present)?;
            let first_sequence = run.first_sequence.max(after_sequence + 1);
            let first_index = run.range.start + (first_sequence - run.first_sequence) as u32;
            Some(Arrival { first_sequence, tangle, range: first_index..run.range.end })
        })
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
    mut indexes: std::iter::Peekable<impl Iterator<Item = u32>>,
    max_bytes: usize,
) -> io::Result<Option<Vec<T>>> {
    // Selects extents first, so that adjacent ones share a read and none past `max_bytes` is read.
    let (mut extents, mut selected, mut selected_bytes) = (Vec::new(), Vec::new(), 0);
    while let Some(&index) = indexes.peek().filter(|_| selected_bytes <= max_bytes) {
        let Some(&extent) = reader.indexed.extents[reader.indexed.find_extents(index..index + 1)].first() else {
            return Ok(None);
        };
        let previous_count = selected.len();
        selected.extend(std::iter::from_fn(|| indexes.next_if(|index| *index < extent.get_end())));
        selected_bytes += extent.location.length as usize * (selected.len() - previous_count) / extent.count as usize;
        extents.push(extent);
    }

    let (mut posts, mut byte_count) = (Vec::with_capacity(selected.len()), 0);
    for result in reader.read_extents(&extents, ReadMode::Whole) {
        let (extent, Some(record)) = result? else { return Ok(None) };
        let (mut decoder, payload) = (EntryDecoder::new(&record.metadata), record.get_payload());
        for index in extent.first_index..extent.get_end() {
            let Some(entry) = decoder.decode_entry(index) else { return Ok(None) };
            if index != selected[posts.len()] {
                continue;
            }
            if posts.is_empty() && !T::CHECKS_ID && Post::build(&entry, index, payload, graph).is_none() {
                return Ok(None);
            }
            let Some(post) = T::build(&entry, index, payload, graph) else { return Ok(None) };
            byte_count += POST_STREAM_BYTES + post.get_body_length();
            posts.push(post);
            if byte_count >= max_bytes || posts.len() == selected.len() {
                return Ok(Some(posts));
            }
        }
    }
    Ok(Some(posts))
}
