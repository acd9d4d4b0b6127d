//! Fills a stream's windows from posts that both ends already have.
//!
//! A chunk may start with references to such **shared** posts: the first bytes of their IDs. Both ends must mean the
//! same set by `is_shared`. The receiver accepts only a prefix that is unique in it, so a collision never gives a wrong
//! value, and the sender needs no lookup.

use bytes::Bytes;

use super::reader::Reader;
use super::{Author, DecodeError, PostDecoder, PostEncoder};
use crate::authorization::ProofPrefixes;
use crate::{Graph, IdPrefix, Kind, visit_past_faults};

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
        let (author_prefixes, value_prefixes) = (read_prefixes(&mut reader)?, read_prefixes(&mut reader)?);
        let (mut authors, mut values, mut is_resolved) = (Vec::new(), Vec::new(), true);
        visit_past_faults(author_prefixes, |prefixes| match find_author(graph, prefixes, &is_shared) {
            Some(author) => authors.push(author),
            None => is_resolved = false,
        });
        visit_past_faults(value_prefixes, |prefix| match graph.find_by_prefix(prefix, &is_shared) {
            Some(index) => values.extend(list_values(graph, index)),
            None => is_resolved = false,
        });
        if !is_resolved {
            return Err(DecodeError::UnknownReference);
        }
        *chunk = chunk.slice_ref(reader.remaining);
        Ok(Self { authors, values })
    }
}

fn read_prefixes<'a>(reader: &mut Reader<'a>) -> Result<&'a [IdPrefix], DecodeError> {
    let byte_count = reader.read_varint::<usize>()?.saturating_mul(size_of::<IdPrefix>());
    Ok(reader.read_slice(byte_count)?.as_chunks().0)
}

fn find_author(graph: &Graph, prefixes: &ProofPrefixes, is_shared: impl Fn(u32) -> bool) -> Option<Author> {
    let authority = &graph.authority;
    let proofs =
        authority.find_proofs(prefixes, |control| control.log_index < graph.len() && is_shared(control.log_index))?;
    let [key_proof, role_proof] =
        [proofs.key_grant, proofs.role_grant].map(|grant| authority.get_grant_control(grant).id);
    let signer = authority.get_grant_subject(proofs.key_grant);
    Some(Author { key: signer.get_key(), ids: [graph.tangle(), signer.get_tangle(), key_proof, role_proof].map(Some) })
}

impl PostDecoder {
    /// Takes the dictionary of the chunk that is decoded next.
    pub fn add_dictionary(&mut self, dictionary: Dictionary) {
        dictionary.authors.into_iter().for_each(|author| self.authors.push(author));
        dictionary.values.into_iter().for_each(|value| self.values.push(value));
    }
}

/// How a chunk names an entry's author.
#[derive(PartialEq, Eq)]
enum AuthorForm {
    InWindow,
    /// By the prefixes of its two shared proofs.
    Reference,
    Values,
}

impl PostEncoder {
    /// Reads the pages of `graph` that a chunk of the ascending entries `indexes` needs, without any change to the stream.
    pub fn load_entries(&self, graph: &Graph, indexes: &[u32], is_shared: impl Fn(u32) -> bool) {
        visit_past_faults(indexes, |&index| {
            let ancestors = graph.get_parents(index).iter().chain(graph.get_links(index));
            graph.get_references(index);
            ancestors
                .clone()
                .filter(|&&ancestor| is_shared(ancestor))
                .for_each(|&ancestor| drop(list_values(graph, ancestor)));
            ancestors
                .filter(|&&ancestor| !self.has_written_entry(ancestor))
                .for_each(|&ancestor| _ = graph.get_id(ancestor));
            if self.classify_author(graph, index, &is_shared) == AuthorForm::Values {
                Author::from_entry(graph, index);
                graph
                    .iterate_proofs(index)
                    .filter(|&proof| is_shared(proof))
                    .for_each(|proof| drop(list_values(graph, proof)));
            }
        });
    }

    fn classify_author(&self, graph: &Graph, index: u32, is_shared: impl Fn(u32) -> bool) -> AuthorForm {
        match (!graph.is_control(index)).then(|| graph.get_proof_indexes(index)) {
            Some(proofs) if self.find_author_distance(proofs).is_some() => AuthorForm::InWindow,
            Some((key_proof, role_proof)) if is_shared(key_proof) && is_shared(role_proof) => AuthorForm::Reference,
            _ => AuthorForm::Values,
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
            match self.classify_author(graph, index, &is_shared) {
                AuthorForm::Reference => {
                    authors.push(graph.get_proof_prefixes(index));
                    self.authors.push_placeholder();
                    self.record_author(graph.get_proof_indexes(index), 1);
                }
                AuthorForm::Values if self.authors.find_distance(&Author::from_entry(graph, index)).is_none() => {
                    proofs = Some(graph.iterate_proofs(index));
                }
                AuthorForm::Values | AuthorForm::InWindow => {}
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

/// Lists the entry's ID and, for an `add_key`, its identity and the key that it adds.
fn list_values(graph: &Graph, index: u32) -> impl Iterator<Item = [u8; 32]> + use<> {
    let added = graph.get_control_post(index).and_then(|post| match post.kind() {
        Kind::AddKey { key, .. } => Some([post.identity().0, key.0]),
        _ => None,
    });
    [graph.get_id(index).0].into_iter().chain(added.into_iter().flatten())
}
