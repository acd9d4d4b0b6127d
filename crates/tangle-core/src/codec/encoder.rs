//! Writes posts to a stream.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::window::IndexedWindow;
use super::{Author, DETACHED_FLAG, LITERAL};
use crate::limits::{STREAM_AUTHOR_WINDOW, STREAM_VALUE_WINDOW};
use crate::post::{Field, write_kind_fields};
use crate::{ContentExtension, Graph, Kind, Order, Post, PostBody, PostFormat, PostId, Signature};

/// The sending end of one post stream. One [`PostDecoder`](super::PostDecoder) must receive all of
/// its output, in order, in chunks that each consist of whole posts.
#[derive(Default)]
pub struct PostEncoder {
    pub(super) values: IndexedWindow<[u8; 32], STREAM_VALUE_WINDOW>,
    pub(super) authors: IndexedWindow<Author, STREAM_AUTHOR_WINDOW>,
    previous_timestamp: u64,
    /// The log indexes that `encode_entry` has written and that may still be in `values`, with their positions there.
    entry_positions: VecDeque<(u32, u64)>,
    /// By the log indexes of an entry's proofs: the position of its author in `authors`.
    author_positions: HashMap<(u32, u32), u64>,
}

impl PostEncoder {
    /// Starts a stream. This does not allocate.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends `post` to `output`.
    pub fn encode(&mut self, post: &Post, output: &mut Vec<u8>) {
        let find_id = |encoder: &Self, id: &PostId| encoder.values.find_distance(&id.0);
        match is_self_contained(post) {
            true => Self::new().write_post(post, output, find_id),
            false => self.write_post(post, output, find_id),
        }
    }

    /// Appends entry `index` of `graph`, which has `signature` and `body`. It finds authors and ancestors by their log
    /// indexes, which is several times faster than [`encode`](Self::encode). All entries of a stream must be of one log.
    pub fn encode_entry(
        &mut self,
        graph: &Graph,
        index: u32,
        signature: &Signature,
        body: &PostBody,
        output: &mut Vec<u8>,
    ) {
        if let Some(post) = graph.get_control_post(index) {
            if is_self_contained(post) {
                return self.encode(post, output);
            }
            let mut ancestors = graph.get_parents(index).iter().chain(graph.get_links(index));
            self.write_post(post, output, |encoder, _| encoder.find_entry(graph, *ancestors.next()?));
        } else {
            let kind = if graph.is_content(index) { Kind::Content } else { Kind::Merge };
            let extension = graph.get_content_extension(index);
            let start = write_type(graph.format(), &kind, body, output);
            self.write_entry_author(graph, index, output);
            self.write_times(graph.get_timestamp(index), extension.map(|extension| extension.order), output);
            for list in [graph.get_parents(index), graph.get_links(index)] {
                write_varint(list.len(), output);
                for &ancestor in list {
                    self.write_value(self.find_entry(graph, ancestor), || graph.get_id(ancestor).0, output);
                }
            }
            if let Some(ContentExtension { references, .. }) = &extension {
                references.write_fields(&kind, &mut |field| self.write_field(field, output));
                write_payload(body, signature, output);
                insert_length(start, output);
                self.values.push(graph.get_id(index).0);
            } else {
                write_payload(body, signature, output);
                self.values.push_placeholder();
            }
        }
        if self.entry_positions.len() == STREAM_VALUE_WINDOW {
            self.entry_positions.pop_front();
        }
        self.entry_positions.push_back((index, self.values.get_position(1)));
    }

    pub(super) fn has_written_entry(&self, index: u32) -> bool {
        let positions = &self.entry_positions;
        positions.back().is_some_and(|last| last.0 >= index)
            && positions.binary_search_by_key(&index, |entry| entry.0).is_ok()
    }

    pub(super) fn find_author_distance(&self, proofs: (u32, u32)) -> Option<usize> {
        self.authors.get_distance(*self.author_positions.get(&proofs)?)
    }

    /// Remembers that the author with the log indexes `proofs` is at `distance` in the window.
    pub(super) fn record_author(&mut self, proofs: (u32, u32), distance: usize) {
        if self.author_positions.len() == 2 * STREAM_AUTHOR_WINDOW {
            self.author_positions.retain(|_, position| self.authors.get_distance(*position).is_some());
        }
        self.author_positions.insert(proofs, self.authors.get_position(distance));
    }

    /// Returns the distance of the ID of entry `index` in `values`.
    fn find_entry(&self, graph: &Graph, index: u32) -> Option<usize> {
        let positions = &self.entry_positions;
        // A backlog has consecutive indexes, and any other stream mostly ascending ones.
        let guess =
            positions.back().and_then(|last| (positions.len() - 1).checked_sub(last.0.checked_sub(index)? as usize));
        let slot = guess.filter(|&slot| positions[slot].0 == index);
        let slot = slot.or_else(|| positions.binary_search_by_key(&index, |entry| entry.0).ok());
        let distance = slot.and_then(|slot| self.values.get_distance(positions[slot].1));
        distance.or_else(|| self.values.find_distance(&graph.get_id(index).0))
    }

    /// Calls `find_id` with each parent and then each link.
    fn write_post(
        &mut self,
        post: &Post,
        output: &mut Vec<u8>,
        mut find_id: impl FnMut(&Self, &PostId) -> Option<usize>,
    ) {
        let header = post.header();
        output.reserve(post.body().bytes_or_empty().len() + 128);
        let start = write_type(header.format(), &header.kind, post.body(), output);
        self.write_author(Author::from_header(header), output);
        self.write_times(header.timestamp, header.get_order(), output);
        for list in [&header.parents, &header.links] {
            write_varint(list.len(), output);
            for id in list {
                self.write_value(find_id(self, id), || id.0, output);
            }
        }
        write_kind_fields(&header.kind, &mut |bytes| output.extend_from_slice(bytes));
        if let Some(fields) = &header.format_2 {
            fields.write_kind_fields(&header.kind, &mut |field| self.write_field(field, output));
        }
        write_payload(post.body(), &post.signature(), output);
        if header.format_2.is_some() {
            insert_length(start, output);
        }
        self.values.push(post.id().0);
    }

    fn write_field(&mut self, field: Field, output: &mut Vec<u8>) {
        match field {
            Field::Bytes(bytes) => output.extend_from_slice(bytes),
            Field::Reference(id) => self.write_value(self.values.find_distance(&id.0), || id.0, output),
        }
    }

    fn write_times(&mut self, timestamp: u64, order: Option<Order>, output: &mut Vec<u8>) {
        write_varint(timestamp.wrapping_sub(self.previous_timestamp).cast_signed(), output);
        self.previous_timestamp = timestamp;
        if let Some(Order { era, time }) = order {
            write_varint((era, time.wrapping_sub(timestamp).cast_signed()), output);
        }
    }

    fn write_entry_author(&mut self, graph: &Graph, index: u32, output: &mut Vec<u8>) {
        let proofs = graph.get_proof_indexes(index);
        if let Some(distance) = self.find_author_distance(proofs) {
            return write_varint(distance, output);
        }
        let distance = self.write_author(Author::from_entry(graph, index), output);
        self.record_author(proofs, distance);
    }

    /// Returns the author's distance afterwards.
    fn write_author(&mut self, author: Author, output: &mut Vec<u8>) -> usize {
        let distance = self.authors.find_distance(&author);
        write_varint(distance.unwrap_or(LITERAL), output);
        if distance.is_none() {
            output.push(author.ids.iter().rfold(0, |mask, id| mask << 1 | u8::from(id.is_some())));
            for value in [author.key.0].into_iter().chain(author.ids.iter().flatten().map(|id| id.0)) {
                self.write_value(self.values.find_distance(&value), || value, output);
            }
            self.authors.push(author);
        }
        distance.unwrap_or(1)
    }

    /// Writes a reference to the value at `distance`, or else the value itself.
    fn write_value(&mut self, distance: Option<usize>, get_value: impl FnOnce() -> [u8; 32], output: &mut Vec<u8>) {
        write_varint(distance.unwrap_or(LITERAL), output);
        if distance.is_none() {
            let value = get_value();
            output.extend_from_slice(&value);
            self.values.push(value);
        }
    }
}

/// Tells whether `post` neither uses nor changes the windows. An `add_key` of format 2 travels among posts of format 1, also to
/// peers that skip it.
fn is_self_contained(post: &Post) -> bool {
    post.format() == PostFormat::V2 && post.kind().is_in_identity_log()
}

/// Returns the length of `output` afterwards.
fn write_type(format: PostFormat, kind: &Kind, body: &PostBody, output: &mut Vec<u8>) -> usize {
    output.extend_from_slice(&[format as u8, kind.tag() | if body.is_detached() { DETACHED_FLAG } else { 0 }]);
    output.len()
}

/// Puts the length of `output[start..]` before those bytes.
fn insert_length(start: usize, output: &mut Vec<u8>) {
    let end = output.len();
    write_varint(end - start, output);
    let length_bytes = output.len() - end;
    output[start..].rotate_right(length_bytes);
}

fn write_payload(body: &PostBody, signature: &Signature, output: &mut Vec<u8>) {
    write_varint(body.len(), output);
    output.extend_from_slice(match body {
        PostBody::Present(bytes) => bytes,
        PostBody::Detached(digest) => &digest.hash,
    });
    output.extend_from_slice(&signature.0);
}

/// Writes LEB128, after zigzag encoding if `integer` is signed.
fn write_varint(integer: impl serde::Serialize, output: &mut Vec<u8>) {
    crate::append_serialized(&integer, output);
}
