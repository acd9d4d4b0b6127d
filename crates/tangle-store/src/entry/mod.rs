//! The stored form of a log entry.
//!
//! Everything that a valid content post refers to is an earlier entry of the same log, so it is stored as a log index.
//! The tangle, identity and key follow from the log and the key proof, and are not stored.

mod codec;

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tangle_core::{
    BodyDigest, ContentExtension, Graph, Header, Kind, Post, PostBody, PostDecoder, PostEncoder, PostId, Signature,
    TangleId, append_serialized,
};

pub(crate) use self::codec::{EntryDecoder, EntryEncoder};

const SIGNATURE_BYTES: usize = 64;
/// About the size of an encoded control post without its body and its lists.
const CONTROL_HEADER_BYTES: usize = 320;
/// The most bytes of one entry of those lists.
const LIST_ENTRY_BYTES: usize = 36;

/// The start of a referenced post's ID. If damage takes that post, this recognizes it when it arrives again.
pub(crate) type Hint = [u8; 2];
/// Matches any post.
pub(crate) const UNKNOWN_HINT: Hint = [0; 2];

/// A content post's signature and body.
pub(crate) type Payload = (Signature, PostBody);

/// The order of the fields is part of the format.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ContentFields {
    pub id: PostId,
    pub timestamp: u64,
    pub key_proof: u32,
    pub role_proof: u32,
    pub parent_count: u16,
    pub link_count: u16,
}

pub(crate) struct ContentEntry<'a> {
    pub fields: ContentFields,
    pub is_merge: bool,
    /// The slot has the body's digest in place of the body.
    pub is_detached: bool,
    pub parents: &'a [u32],
    pub links: &'a [u32],
    /// One for each item of `iterate_references`.
    pub hints: &'a [Hint],
    pub slot_index: usize,
    /// Present in post format 2. Its references need not be in the log, so they are whole IDs.
    pub extension: Option<&'a ContentExtension>,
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

pub(crate) fn get_hint(id: &PostId) -> Hint {
    [id.0[0], id.0[1].max(1)]
}

/// Returns about the size of a control post's entry, and of that post in a stream without shared values.
pub(crate) fn estimate_control_bytes(post: &Post) -> usize {
    let header = post.header();
    let id_count = header.parents.len() + header.links.len() + header.count_list_entries();
    CONTROL_HEADER_BYTES + id_count * LIST_ENTRY_BYTES + post.body().len()
}

/// Appends the metadata of the control post `post`, which is entry `index`. It needs no graph, so any thread can do that.
pub(crate) fn encode_control_metadata(index: u32, post: &Post, output: &mut Vec<u8>) {
    let mut encoded = Vec::with_capacity(estimate_control_bytes(post));
    PostEncoder::new().encode(post, &mut encoded);
    Entry::Control(&encoded).encode(index, output);
}

/// Appends the metadata of the `content` or `merge` post `post`, which is entry `index` of `graph`.
pub(crate) fn encode_content_metadata(graph: &Graph, index: u32, post: &Post, output: &mut Vec<u8>) {
    let header = post.header();
    let (key_proof, role_proof) = graph.get_proof_indexes(index);
    let (parent_count, link_count) = (header.parents.len() as u16, header.links.len() as u16);
    let references = header.key_proof.iter().chain(&header.role_proof).chain(&header.parents).chain(&header.links);
    Entry::Content(ContentEntry {
        fields: ContentFields {
            id: post.id(),
            timestamp: header.timestamp,
            key_proof,
            role_proof,
            parent_count,
            link_count,
        },
        is_merge: matches!(header.kind, Kind::Merge),
        is_detached: post.body().is_detached(),
        parents: graph.get_parents(index),
        links: graph.get_links(index),
        hints: &references.map(get_hint).collect::<SmallVec<[Hint; 16]>>(),
        slot_index: 0,
        extension: header.format_2.as_ref().and_then(|fields| fields.get_content_extension()).as_ref(),
    })
    .encode(index, output);
}

/// Appends the contents of a slot.
pub(crate) fn encode_payload(signature: &Signature, body: &PostBody, output: &mut Vec<u8>) {
    output.extend_from_slice(&signature.0);
    match body {
        PostBody::Present(bytes) => output.extend_from_slice(bytes),
        PostBody::Detached(digest) => append_serialized(digest, output),
    }
}

pub(crate) fn estimate_payload_bytes(post: &Post) -> usize {
    if post.kind().is_control() {
        0
    } else {
        SIGNATURE_BYTES + post.body().bytes().map_or(size_of::<BodyDigest>(), Bytes::len)
    }
}

pub(crate) fn decode_payload(slot: &Bytes, is_detached: bool) -> Option<Payload> {
    let (signature, body) = slot.split_first_chunk::<SIGNATURE_BYTES>()?;
    let body =
        if is_detached { PostBody::Detached(postcard::from_bytes(body).ok()?) } else { slot.slice_ref(body).into() };
    Some((Signature(*signature), body))
}

/// Copies `encoded`, so that a post that stays in a graph does not keep a read buffer allocated.
pub(crate) fn decode_control_post(encoded: &[u8]) -> Option<Post> {
    PostDecoder::new().decode(Bytes::copy_from_slice(encoded)).ok()?.pop()
}

/// What the index keeps of a record's entries.
#[derive(Default)]
pub(crate) struct EntrySummary {
    /// Those that were stored without their bodies.
    pub detached_indexes: Vec<u32>,
    /// The index after that of the last `merge` post, or 0.
    pub merge_end_index: u32,
}

/// Returns `None` if one of the encoded `entries` is malformed.
pub(crate) fn summarize_entries(entries: &[u8], range: Range<u32>) -> Option<EntrySummary> {
    let (mut decoder, mut summary) = (EntryDecoder::new(entries), EntrySummary::default());
    for index in range {
        if let Entry::Content(entry) = decoder.decode_entry(index)? {
            summary.detached_indexes.extend(entry.is_detached.then_some(index));
            summary.merge_end_index = if entry.is_merge { index + 1 } else { summary.merge_end_index };
        }
    }
    Some(summary)
}

impl ContentEntry<'_> {
    /// Yields the log indexes of the key proof, the role proof, the parents and the links.
    pub fn iterate_references(&self) -> impl Iterator<Item = u32> {
        [self.fields.key_proof, self.fields.role_proof]
            .into_iter()
            .chain(self.parents.iter().chain(self.links).copied())
    }
}

impl Entry<'_> {
    /// Returns `None` if the entry is malformed.
    pub fn compute_id(&self) -> Option<PostId> {
        match self {
            Self::Control(encoded) => decode_control_post(encoded).as_ref().map(Post::id),
            Self::Content(entry) => Some(entry.fields.id),
        }
    }

    /// Rebuilds the post. Returns `None` if something that it needs is lost, or if it does not hash to its stored ID.
    pub fn build_post(
        &self,
        tangle: TangleId,
        payload: Option<Payload>,
        resolver: &impl IndexResolver,
    ) -> Option<Post> {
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
            format_2: entry.extension.map(|&extension| extension.into()),
        };
        let (signature, body) = payload?;
        let post = Post::new(header, body, signature).ok()?;
        (post.id() == entry.fields.id).then_some(post)
    }
}
