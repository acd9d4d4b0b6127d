//! Fills a stream's windows from posts that both ends already have.
//!
//! A chunk may start with references to such **shared** posts: the first 8 bytes of their IDs. Both ends must mean the
//! same set by `is_shared`. The receiver accepts only a prefix that is unique in it, so a collision never gives a wrong
//! value, and the sender needs no lookup.

use bytes::Bytes;

use super::reader::Reader;
use super::{Author, DecodeError, PostDecoder, PostEncoder};
use crate::{Graph, IdPrefix, Kind};

/// The first byte of a chunk with references. A post starts with its version, which is never 0.
const REFERENCES_MARKER: u8 = 0;

/// The window entries that the references of one chunk stand for.
#[derive(Default)]
pub struct Dictionary {
    authors: Vec<Author>,
    values: Vec<[u8; 32]>,
}

impl Dictionary {
    /// Tells whether `chunk` starts with references, which need [`Dictionary::resolve_references`].
    pub fn has_references(chunk: &[u8]) -> bool {
        chunk.first() == Some(&REFERENCES_MARKER)
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.authors[..]) + size_of_val(&self.values[..])
    }

    /// Removes the references from the start of `chunk`, if it has any, and looks them up among the shared entries.
    pub fn resolve_references(
        chunk: &mut Bytes,
        graph: &Graph,
        is_shared: impl Fn(u32) -> bool,
    ) -> Result<Self, DecodeError> {
        if !Self::has_references(chunk) {
            return Ok(Self::default());
        }
        let mut reader = Reader { remaining: &chunk[1..] };
        let mut read_indexes = || -> Result<Vec<u32>, DecodeError> {
            let byte_count = reader.read_varint::<usize>()?.saturating_mul(size_of::<IdPrefix>());
            let prefixes = reader.read_slice(byte_count)?.as_chunks().0.iter();
            prefixes
                .map(|prefix| graph.find_by_prefix(prefix, &is_shared).ok_or(DecodeError::UnknownReference))
                .collect()
        };
        let authors = read_indexes()?.into_iter().map(|index| Author::from_entry(graph, index)).collect();
        let values = read_indexes()?.into_iter().flat_map(|index| list_values(graph, index)).collect();
        *chunk = chunk.slice_ref(reader.remaining);
        Ok(Self { authors, values })
    }
}

impl PostDecoder {
    /// Takes the dictionary of the chunk that is decoded next.
    pub fn add_dictionary(&mut self, dictionary: Dictionary) {
        dictionary.authors.into_iter().for_each(|author| self.authors.push(author));
        dictionary.values.into_iter().for_each(|value| self.values.push(value));
    }
}

impl PostEncoder {
    /// Reads the pages of `graph` that a chunk of the ascending entries `indexes` needs, without any change to the stream.
    pub fn load_entries(&self, graph: &Graph, indexes: &[u32]) {
        let mut previous_proofs = None;
        for &index in indexes {
            let ancestors = graph.get_parents(index).iter().chain(graph.get_links(index));
            ancestors
                .filter(|&&ancestor| !self.has_written_entry(ancestor))
                .for_each(|&ancestor| _ = graph.get_id(ancestor));
            let proofs = (!graph.is_control(index)).then(|| graph.get_proof_indexes(index));
            if proofs.is_none_or(|proofs| {
                previous_proofs.replace(proofs) != Some(proofs) && !self.has_written_author(proofs)
            }) {
                let author = Author::from_entry(graph, index);
                if graph.get_chain_predecessor(index).is_none_or(|other| Author::from_entry(graph, other) != author) {
                    iterate_proofs(graph, index).for_each(|proof| drop(list_values(graph, proof)));
                }
            }
        }
    }

    /// Starts a chunk that will hold the entries `indexes` of `graph`. Appends references to `output` for the shared
    /// authors and ancestors that the windows lack, or nothing if there is none.
    pub fn encode_references(
        &mut self,
        graph: &Graph,
        indexes: impl Iterator<Item = u32>,
        is_shared: impl Fn(u32) -> bool,
        output: &mut Vec<u8>,
    ) {
        let (mut authors, mut values) = (Vec::new(), Vec::new());
        for index in indexes {
            let mut proofs = None;
            // After an unshared predecessor, the author is in the window already.
            let predecessor = graph.get_chain_predecessor(index);
            if predecessor.is_none_or(&is_shared) {
                let author = Author::from_entry(graph, index);
                if self.authors.find_distance(&author).is_none() {
                    match predecessor.filter(|&other| Author::from_entry(graph, other) == author) {
                        Some(predecessor) => {
                            authors.push(graph.get_id(predecessor).get_prefix());
                            self.authors.push(author);
                        }
                        None => proofs = Some(iterate_proofs(graph, index)),
                    }
                }
            }
            let ancestors = graph.get_parents(index).iter().chain(graph.get_links(index)).copied();
            for ancestor in ancestors.chain(proofs.into_iter().flatten()).filter(|&ancestor| is_shared(ancestor)) {
                if self.values.find_distance(&graph.get_id(ancestor).0).is_none() {
                    values.push(graph.get_id(ancestor).get_prefix());
                    list_values(graph, ancestor).for_each(|value| self.values.push(value));
                }
            }
        }
        if !authors.is_empty() || !values.is_empty() {
            postcard::to_io(&(REFERENCES_MARKER, authors, values), output).expect("writing to a Vec cannot fail");
        }
    }
}

/// Yields the log indexes of the entry's `key_proof` and `role_proof`.
fn iterate_proofs(graph: &Graph, index: u32) -> impl Iterator<Item = u32> + use<> {
    let proofs = match graph.get_control_post(index).map(|post| post.header()) {
        Some(header) => [header.key_proof, header.role_proof].map(|id| graph.get_index(&id?)),
        None => <[u32; 2]>::from(graph.get_proof_indexes(index)).map(Some),
    };
    proofs.into_iter().flatten()
}

/// Lists the entry's ID and, for an `add_key`, its identity and the key that it adds.
fn list_values(graph: &Graph, index: u32) -> impl Iterator<Item = [u8; 32]> + use<> {
    let added = graph.get_control_post(index).and_then(|post| match post.kind() {
        Kind::AddKey { key, .. } => Some([post.identity().0, key.0]),
        _ => None,
    });
    [graph.get_id(index).0].into_iter().chain(added.into_iter().flatten())
}
