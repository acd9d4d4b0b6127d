//! The stored form of a log entry.
//!
//! Everything that a valid content post refers to is an earlier entry of the same log, so it is stored as a log index.
//! The tangle, identity and key follow from the log and the key proof, and are not stored.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{
    BodyDigest, Graph, Header, Kind, Post, PostBody, PostDecoder, PostEncoder, PostId, Signature, TangleId,
    append_serialized,
};

use crate::serialization::take_value;

const SIGNATURE_BYTES: usize = 64;

/// The order of variants and fields is part of the format.
#[derive(Serialize, Deserialize)]
enum EntryHeader {
    /// Followed by the post as a self-contained stream of `length` bytes.
    Control {
        length: u32,
    },
    /// Followed by the parents and the links, each as its distance back from this entry.
    Content(ContentFields),
    Merge(ContentFields),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ContentFields {
    pub id: PostId,
    pub timestamp: u64,
    pub key_proof: u32,
    pub role_proof: u32,
    body_length: u32,
    parent_count: u16,
    link_count: u16,
}

pub(crate) struct ContentEntry<'a> {
    pub fields: ContentFields,
    pub is_merge: bool,
    pub parents: &'a [u32],
    pub links: &'a [u32],
    payload_offset: usize,
}

pub(crate) enum Entry<'a> {
    /// The encoded post, which `decode_control_post` decodes.
    Control(&'a [u8]),
    Content(ContentEntry<'a>),
}

/// Maps the log indexes in an entry back to what they stand for.
pub(crate) trait IndexResolver {
    fn resolve_id(&self, index: u32) -> Option<PostId>;
    fn resolve_control_post(&self, index: u32) -> Option<&Post>;
}

impl IndexResolver for Graph {
    fn resolve_id(&self, index: u32) -> Option<PostId> {
        (index < self.len()).then(|| self.get_id(index))
    }

    fn resolve_control_post(&self, index: u32) -> Option<&Post> {
        self.get_control_post(index).map(|post| -> &Post { post })
    }
}

/// Appends the metadata of `post`, which is entry `index` of `graph`.
pub(crate) fn encode_metadata(graph: &Graph, index: u32, post: &Post, output: &mut Vec<u8>) {
    let header = post.header();
    if header.kind.is_control() {
        let mut encoded = Vec::new();
        PostEncoder::new().encode(post, &mut encoded);
        append_serialized(&EntryHeader::Control { length: encoded.len() as u32 }, output);
        return output.extend_from_slice(&encoded);
    }
    let (key_proof, role_proof) = graph.get_proof_indexes(index);
    let fields = ContentFields {
        id: post.id(),
        timestamp: header.timestamp,
        key_proof,
        role_proof,
        body_length: post.body().len() as u32 | if post.body().is_detached() { DETACHED_FLAG } else { 0 },
        parent_count: header.parents.len() as u16,
        link_count: header.links.len() as u16,
    };
    let is_merge = matches!(header.kind, Kind::Merge);
    append_serialized(&if is_merge { EntryHeader::Merge(fields) } else { EntryHeader::Content(fields) }, output);
    for ancestor in graph.get_parents(index).iter().chain(graph.get_links(index)) {
        append_serialized(&(index - ancestor), output);
    }
}

pub(crate) fn get_payload_length(post: &Post) -> usize {
    if post.kind().is_control() { 0 } else { SIGNATURE_BYTES + post.body().bytes().map_or(HASH_BYTES, Bytes::len) }
}

pub(crate) fn encode_payload(post: &Post, output: &mut Vec<u8>) {
    if !post.kind().is_control() {
        output.extend_from_slice(&post.signature().0);
        output.extend_from_slice(match post.body() {
            PostBody::Present(bytes) => bytes,
            PostBody::Detached(digest) => &digest.hash,
        });
    }
}

/// Copies `encoded`, so that a post that stays in a graph does not keep a read buffer allocated.
pub(crate) fn decode_control_post(encoded: &[u8]) -> Option<Post> {
    PostDecoder::new().decode(Bytes::copy_from_slice(encoded)).ok()?.pop()
}

/// Decodes the metadata of one record, entry by entry.
pub(crate) struct EntryDecoder<'a> {
    metadata: &'a [u8],
    payload_offset: usize,
    ancestors: Vec<u32>,
}

impl<'a> EntryDecoder<'a> {
    pub fn new(metadata: &'a [u8]) -> Self {
        Self { metadata, payload_offset: 0, ancestors: Vec::new() }
    }

    /// Decodes the next entry, whose log index is `index`. Returns `None` if it is malformed.
    pub fn decode_entry(&mut self, index: u32) -> Option<Entry<'_>> {
        let (fields, is_merge) = match take_value(&mut self.metadata)? {
            EntryHeader::Control { length } => return self.metadata.split_off(..length as usize).map(Entry::Control),
            EntryHeader::Content(fields) => (fields, false),
            EntryHeader::Merge(fields) => (fields, true),
        };
        self.ancestors.clear();
        for _ in 0..u32::from(fields.parent_count) + u32::from(fields.link_count) {
            self.ancestors.push(index.checked_sub(take_value(&mut self.metadata)?)?);
        }
        let (parents, links) = self.ancestors.split_at(fields.parent_count.into());
        let payload_offset = self.payload_offset;
        self.payload_offset += SIGNATURE_BYTES + fields.get_stored_body_length();
        Some(Entry::Content(ContentEntry { fields, is_merge, parents, links, payload_offset }))
    }
}

/// Set in `body_length` if the payload has the body's hash in place of the body.
const DETACHED_FLAG: u32 = 1 << 20;
const HASH_BYTES: usize = 32;

impl ContentFields {
    fn get_stored_body_length(&self) -> usize {
        if self.body_length >= DETACHED_FLAG { HASH_BYTES } else { self.body_length as usize }
    }
}

impl ContentEntry<'_> {
    /// Returns this entry's signature and body within its record's `payload`.
    pub fn split_payload(&self, payload: &Bytes) -> Option<(Signature, PostBody)> {
        let stored =
            payload.get(self.payload_offset..)?.get(..SIGNATURE_BYTES + self.fields.get_stored_body_length())?;
        let (signature, body) = stored.split_first_chunk::<SIGNATURE_BYTES>()?;
        let body = match self.fields.body_length.checked_sub(DETACHED_FLAG) {
            Some(length) => PostBody::Detached(BodyDigest { length, hash: body.try_into().ok()? }),
            None => payload.slice_ref(body).into(),
        };
        Some((Signature(*signature), body))
    }
}

impl Entry<'_> {
    /// Rebuilds the post. Returns `None` if something that it needs is lost, or if it does not hash to its stored ID.
    pub fn build_post(&self, tangle: TangleId, payload: Option<&Bytes>, resolver: &impl IndexResolver) -> Option<Post> {
        let entry = match self {
            Self::Control(encoded) => return decode_control_post(encoded),
            Self::Content(entry) => entry,
        };
        let resolve_ids = |indexes: &[u32]| {
            let mut ids = Vec::with_capacity(indexes.len());
            for &index in indexes {
                ids.push(resolver.resolve_id(index)?);
            }
            Some(ids)
        };
        let key_proof = resolver.resolve_control_post(entry.fields.key_proof)?;
        let Kind::AddKey { key, .. } = key_proof.kind() else { return None };
        let header = Header {
            tangle: Some(tangle),
            identity: Some(key_proof.identity()),
            key: *key,
            timestamp: entry.fields.timestamp,
            parents: resolve_ids(entry.parents)?,
            links: resolve_ids(entry.links)?,
            key_proof: Some(key_proof.id()),
            role_proof: Some(resolver.resolve_id(entry.fields.role_proof)?),
            kind: if entry.is_merge { Kind::Merge } else { Kind::Content },
        };
        let (signature, body) = entry.split_payload(payload?)?;
        let post = Post::new(header, body, signature).ok()?;
        (post.id() == entry.fields.id).then_some(post)
    }
}
