//! Rebuilds what it can of a damaged log's posts.
//!
//! An entry names other posts by log index, so losing one entry makes those that name it incomplete. They are kept, and
//! completed when the lost post arrives again.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{
    ContentExtension, Header, IdentityId, Kind, Post, PostBody, PostFormat, PostId, PublicKey, TangleId,
    verify_post_signature, verify_posts,
};

use crate::entry::*;
use crate::index::schema::Extent;
use crate::log::reader::ReadMode;
use crate::reader::{TangleReader, split_metadata};

/// The posts with a matching hint that a reference remembers, and the combinations of them that are tried.
const MAX_CANDIDATES: usize = 4;
const MAX_COMBINATIONS: usize = 256;
/// Marks an arrival sequence number that its lost post does not get back.
pub(crate) const RETIRED_FLAG: u64 = 1 << 63;

/// A stored post whose header cannot be rebuilt until a post that damage took arrives again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IncompletePost {
    id: PostId,
    kind: ContentKind,
    timestamp: u64,
    parent_count: u16,
    /// The key proof, the role proof, the parents and the links.
    references: Vec<Reference>,
    is_detached: bool,
    payload: Bytes,
}

/// The first two variants have the bytes of the boolean `is_merge` that earlier releases stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum ContentKind {
    Content,
    Merge,
    Format2 { is_merge: bool, extension: Box<ContentExtension> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Reference {
    /// `None` if the only candidate is certain.
    lost: Option<LostPost>,
    /// Newest first.
    candidates: Vec<Candidate>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct LostPost {
    hint: Hint,
    /// Its former log index, until `assign_sequences` replaces that with its arrival sequence number.
    position: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Candidate {
    id: PostId,
    /// The identity and the key, if the post adds one.
    added_key: Option<(IdentityId, PublicKey)>,
}

impl Candidate {
    fn from_post(post: &Post) -> Self {
        let added_key = if let Kind::AddKey { key, .. } = post.kind() { Some((post.identity(), *key)) } else { None };
        Self { id: post.id(), added_key }
    }
}

impl IncompletePost {
    pub fn id(&self) -> PostId {
        self.id
    }

    pub fn is_merge(&self) -> bool {
        matches!(self.kind, ContentKind::Merge | ContentKind::Format2 { is_merge: true, .. })
    }

    /// Returns `None` in post format 1.
    pub fn get_extension(&self) -> Option<ContentExtension> {
        if let ContentKind::Format2 { extension, .. } = &self.kind { Some(**extension) } else { None }
    }

    /// Returns the author and the signing key, unless the post's key proof is the one that was lost.
    pub fn get_author(&self) -> Option<(IdentityId, PublicKey)> {
        self.references.first().filter(|key_proof| key_proof.lost.is_none())?.candidates.first()?.added_key
    }

    /// Tells whether `key` signed the post. Unlike [`Self::get_author`], it needs no key proof.
    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        let format = self.get_extension().map_or(PostFormat::V1, |_| PostFormat::V2);
        match self.get_author() {
            Some((_, signing_key)) => signing_key == *key,
            None => decode_payload(&self.payload, self.is_detached)
                .is_some_and(|(signature, _)| verify_post_signature(key, format, &self.id, &signature)),
        }
    }

    pub fn get_timestamp(&self) -> u64 {
        self.timestamp
    }

    /// Lists the parents whose IDs survived the damage.
    pub fn list_known_parents(&self) -> Vec<PostId> {
        let parents = self.references.iter().skip(2).take(self.parent_count.into());
        parents
            .filter(|parent| parent.lost.is_none())
            .flat_map(|parent| &parent.candidates)
            .map(|parent| parent.id)
            .collect()
    }

    pub fn get_body(&self) -> Option<PostBody> {
        decode_payload(&self.payload, self.is_detached).map(|(_, body)| body)
    }

    pub(crate) fn iterate_hints(&self) -> impl Iterator<Item = Hint> {
        self.references.iter().filter_map(|reference| Some(reference.lost?.hint))
    }

    pub(crate) fn assign_sequences(&mut self, get_sequence: impl Fn(u32) -> u64) {
        let lost_posts = self.references.iter_mut().filter_map(|reference| reference.lost.as_mut());
        lost_posts.for_each(|lost| lost.position = get_sequence(lost.position as u32));
    }

    /// Adds [`RETIRED_FLAG`] to the sequence numbers of the lost posts above `after_sequence`, and returns those numbers.
    pub(crate) fn retire_sequences(&mut self, after_sequence: u64) -> impl Iterator<Item = u64> {
        let lost_posts = self.references.iter_mut().filter_map(|reference| reference.lost.as_mut());
        lost_posts.filter(move |lost| lost.position > after_sequence && lost.position < RETIRED_FLAG).map(|lost| {
            lost.position |= RETIRED_FLAG;
            lost.position & !RETIRED_FLAG
        })
    }

    /// Notes `post` for each lost reference that it may be. Returns the sequence number that it then had.
    pub(crate) fn add_candidate(&mut self, post: &Post) -> Option<u64> {
        let mut sequence = None;
        // Only an `add_key` can be the key proof, and only a control post the role proof.
        let first_position =
            if matches!(post.kind(), Kind::AddKey { .. }) { 0 } else { 2 - usize::from(post.kind().is_control()) };
        for Reference { lost, candidates } in self.references.iter_mut().skip(first_position) {
            if let Some(lost) = lost.filter(|lost| [get_hint(&post.id()), UNKNOWN_HINT].contains(&lost.hint)) {
                candidates.insert(0, Candidate::from_post(post));
                candidates.truncate(MAX_CANDIDATES);
                sequence = Some(lost.position);
            }
        }
        sequence
    }

    /// Returns the post if some choice of candidates hashes to its ID.
    pub(crate) fn build_post(&self, tangle: TangleId) -> Option<Post> {
        let counts = self.references.iter().map(|reference| reference.candidates.len());
        (0..counts.fold(1, usize::saturating_mul).min(MAX_COMBINATIONS)).find_map(|mut combination| {
            let mut chosen = self.references.iter().map(|Reference { candidates, .. }| {
                let candidate = candidates[combination % candidates.len()];
                combination /= candidates.len();
                candidate
            });
            let (key_proof, role_proof) = (chosen.next()?, chosen.next()?);
            let (identity, key) = key_proof.added_key?;
            let header = Header {
                tangle: Some(tangle),
                identity: Some(identity),
                key,
                timestamp: self.timestamp,
                parents: chosen.by_ref().take(self.parent_count.into()).map(|parent| parent.id).collect(),
                links: chosen.map(|link| link.id).collect(),
                key_proof: Some(key_proof.id),
                role_proof: Some(role_proof.id),
                kind: if self.is_merge() { Kind::Merge } else { Kind::Content },
                format_2: self.get_extension().map(Into::into),
            };
            let (signature, body) = decode_payload(&self.payload, self.is_detached)?;
            Post::new(header, body, signature).ok().filter(|post| post.id() == self.id)
        })
    }
}

/// What a scan recovers of one entry.
pub(crate) enum Salvaged {
    Post(Post),
    Incomplete(IncompletePost),
    /// The payload is damaged.
    Id(PostId),
}

/// The state of a scanned record on the disk.
#[derive(PartialEq, Eq)]
pub(crate) enum RecordState {
    Intact,
    /// It is damaged, and all of its posts are valid in these corrected bytes.
    Correctable(Bytes),
    /// Some of its posts cannot be rebuilt.
    Damaged,
}

#[derive(Default)]
struct ScanResolver {
    ids: Vec<Option<PostId>>,
    control_posts: BTreeMap<u32, Post>,
}

impl IndexResolver for ScanResolver {
    fn resolve_id(&self, index: u32) -> Option<PostId> {
        *self.ids.get(index as usize)?
    }

    fn resolve_control_post(&self, index: u32) -> Option<&Post> {
        self.control_posts.get(&index)
    }
}

impl ScanResolver {
    fn add_entry(&mut self, tangle: TangleId, index: u32, entry: &Entry, payload: Option<Payload>) -> Option<Salvaged> {
        self.ids.resize(index as usize, None);
        if let Some(post) = entry.build_post(tangle, payload.clone(), self) {
            self.ids.push(Some(post.id()));
            self.control_posts.extend(matches!(post.kind(), Kind::AddKey { .. }).then(|| (index, post.clone())));
            return Some(Salvaged::Post(post));
        }
        let Entry::Content(entry) = entry else { return None };
        self.ids.push(Some(entry.fields.id));
        let incomplete = payload.and_then(|payload| self.create_incomplete_post(entry, payload));
        Some(incomplete.map_or(Salvaged::Id(entry.fields.id), Salvaged::Incomplete))
    }

    /// Returns `None` if no reference is lost.
    fn create_incomplete_post(&self, entry: &ContentEntry, (signature, body): Payload) -> Option<IncompletePost> {
        let create_reference = |(index, &hint): (u32, &Hint)| {
            let known = self.resolve_control_post(index).map(Candidate::from_post);
            let known = known.or(self.resolve_id(index).map(|id| Candidate { id, added_key: None }));
            let lost = known.is_none().then_some(LostPost { hint, position: index.into() });
            Reference { lost, candidates: Vec::from_iter(known) }
        };
        let references: Vec<_> = entry.iterate_references().zip(entry.hints).map(create_reference).collect();
        references.iter().find_map(|reference| reference.lost)?;
        let (ContentFields { id, timestamp, parent_count, .. }, mut payload) = (entry.fields, Vec::new());
        encode_payload(&signature, &body, &mut payload);
        // An erasure or a later supply of the body leaves `entry.is_detached` unchanged.
        let (is_merge, is_detached) = (entry.is_merge, body.is_detached());
        let kind = match entry.extension {
            Some(&extension) => ContentKind::Format2 { is_merge, extension: Box::new(extension) },
            None if is_merge => ContentKind::Merge,
            None => ContentKind::Content,
        };
        Some(IncompletePost { id, kind, timestamp, parent_count, references, is_detached, payload: payload.into() })
    }
}

impl TangleReader {
    /// Like `scan_posts`, and also checks the parts of each post.
    pub fn scan_posts_and_parts(
        &self,
        mut visit: impl FnMut(&Extent, Vec<(u32, Salvaged)>, RecordState),
    ) -> io::Result<()> {
        self.scan_posts(|extent, entries, state| {
            for (index, entry) in &entries {
                if let Salvaged::Post(post) = entry {
                    self.check_parts(*index, post)?;
                }
            }
            visit(extent, entries, state);
            Ok(())
        })
    }

    /// Calls `visit` with each extent, what remains of its entries and the state of its record. It continues past
    /// damage, and needs no graph.
    pub fn scan_posts(
        &self,
        mut visit: impl FnMut(&Extent, Vec<(u32, Salvaged)>, RecordState) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut resolver = ScanResolver::default();
        self.visit_records(0..self.indexed.count, ReadMode::Correcting, |extent, record| {
            let mut entries = Vec::new();
            if let Some((record, (_, encoded))) = record.as_ref().zip(record.as_ref().and_then(split_metadata)) {
                let mut decoder = EntryDecoder::new(encoded);
                for index in extent.get_range() {
                    let Some(entry) = decoder.decode_entry(index) else { break };
                    let payload = self.read_payload(record, &entry, index)?;
                    entries.extend(resolver.add_entry(self.id, index, &entry, payload).map(|entry| (index, entry)));
                }
            }
            let corrected = record.filter(|record| record.is_corrected);
            if corrected.is_some() {
                entries.retain(|(_, entry)| !matches!(entry, Salvaged::Post(post) if verify_posts(vec![post.clone()]).0.is_empty()));
            }
            let post_count = entries.iter().filter(|(_, entry)| matches!(entry, Salvaged::Post(_))).count();
            let state = match corrected {
                _ if post_count < extent.count as usize => RecordState::Damaged,
                Some(record) => RecordState::Correctable(record.into_bytes()),
                None => RecordState::Intact,
            };
            visit(extent, entries, state).map(|()| true)
        })
    }
}
