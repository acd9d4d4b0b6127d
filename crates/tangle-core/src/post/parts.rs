//! Parts: blobs that a post names by one Merkle root. They are sent, verified and stored in slices.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::FormatError;
use crate::IdentityId;
use crate::limits::{MAX_ADDRESSED_PARTS, MAX_ON_DEMAND_PARTS, MAX_PART_BYTES, MAX_SLICE_DATA_BYTES};

type Hash = [u8; 32];

/// The index of the part that every reader needs. The extra parts follow it.
pub const COMMON_PART: u32 = 0;

const LEAF_PREFIX: u8 = 0;
const BRANCH_PREFIX: u8 = 1;
/// Addressed parts are small, so this many share one proof.
const ADDRESSED_GROUP_PARTS: u32 = 64;
/// The bucket counts among which addressed parts get the one with the smallest largest slice.
const BUCKET_COUNT_TRIALS: u32 = 64;

/// The parts of a post beyond its common one.
#[derive(Clone, Debug)]
pub enum ExtraParts {
    None,
    /// Each identity's entries go, in this order, into the part at [`PartsRoot::get_addressed_index`], which it shares
    /// with a few others. A reader gets that part together with the post.
    Addressed(Vec<(IdentityId, Bytes)>),
    /// A reader gets these only when it asks for them.
    OnDemand(Vec<Bytes>),
}

/// Names the parts of a post, in its [`ClearBody`](super::ClearBody).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartsRoot {
    pub common_bytes: u32,
    pub is_addressed: bool,
    pub extra_count: u32,
    /// The most data in one group of extra parts.
    pub max_group_bytes: u32,
    pub hash: Hash,
}

/// All parts of a new post.
#[derive(Clone, Debug)]
pub struct PostParts {
    pub root: PartsRoot,
    pub slices: Vec<PartSlice>,
}

/// Names a slice within its post: a whole group of parts, or one part of a larger group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SliceId(pub u32);

impl SliceId {
    pub const COMMON: Self = Self(0);

    fn new(first_index: u32, is_partial: bool) -> Self {
        Self(first_index << 1 | u32::from(is_partial))
    }

    pub fn get_first_index(self) -> u32 {
        self.0 >> 1
    }
}

/// Consecutive parts with the hashes that connect them to their root, in their encoded form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartSlice {
    id: SliceId,
    encoded: Bytes,
}

struct SliceFields<'a> {
    id: SliceId,
    /// The siblings on the path to the root, lowest first. The last node of an odd level has none.
    proof: &'a [Hash],
    parts: Vec<&'a [u8]>,
}

impl<'a> SliceFields<'a> {
    fn decode(encoded: &'a [u8]) -> Option<Self> {
        let ((id, proof), mut remaining) = postcard::take_from_bytes::<(SliceId, &[u8])>(encoded).ok()?;
        let ((proof, []), mut parts) = (proof.as_chunks(), Vec::new()) else { return None };
        while !remaining.is_empty() && parts.len() < ADDRESSED_GROUP_PARTS as usize {
            let part;
            (part, remaining) = postcard::take_from_bytes(remaining).ok()?;
            parts.push(part);
        }
        remaining.is_empty().then_some(Self { id, proof, parts })
    }

    fn encode(&self) -> PartSlice {
        let fields = || [self.proof.as_flattened()].into_iter().chain(self.parts.iter().copied());
        let mut encoded = Vec::with_capacity(4 + fields().map(|field| 3 + field.len()).sum::<usize>());
        crate::append_serialized(&self.id, &mut encoded);
        for field in fields() {
            crate::append_serialized(&field.len(), &mut encoded);
            encoded.extend_from_slice(field);
        }
        PartSlice { id: self.id, encoded: encoded.into() }
    }
}

impl PartSlice {
    /// Skips verification for a slice that this node verified before writing it to its own disk.
    pub fn from_trusted_storage(id: SliceId, encoded: Bytes) -> Self {
        Self { id, encoded }
    }

    pub fn id(&self) -> SliceId {
        self.id
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Returns the data of part `index`, if this slice has it.
    pub fn get_part(&self, index: u32) -> Option<Bytes> {
        let offset = index.checked_sub(self.id.get_first_index())? as usize;
        Some(self.encoded.slice_ref(SliceFields::decode(&self.encoded)?.parts.get(offset)?))
    }

    /// Returns the slice `id`: this one, or one part of it.
    pub fn extract_slice(&self, id: SliceId) -> Option<Self> {
        if id == self.id {
            return Some(self.clone());
        }
        let offset = id.get_first_index().checked_sub(self.id.get_first_index())? as usize;
        let SliceFields { proof: group_proof, parts, .. } = SliceFields::decode(&self.encoded)?;
        let part = *parts.get(offset)?;
        let mut proof = MerkleTree::build(&parts).list_siblings(0, offset);
        proof.extend_from_slice(group_proof);
        Some(SliceFields { id, proof: &proof, parts: vec![part] }.encode())
    }
}

impl PostParts {
    pub fn build(common: Bytes, extra: ExtraParts) -> Result<Self, FormatError> {
        let (is_addressed, extra) = match extra {
            ExtraParts::None => (false, Vec::new()),
            ExtraParts::Addressed(entries) => (!entries.is_empty(), fill_buckets(&entries)),
            ExtraParts::OnDemand(parts) => (false, parts),
        };
        let (count, limit) = (extra.len(), get_max_extra_count(is_addressed));
        if count > limit {
            return Err(FormatError::TooManyEntries { field: "parts", count, limit });
        }
        let extra = Vec::from_iter(extra.iter().map(|part| &part[..]));
        let (tree, common_hash) = (MerkleTree::build(&extra), hash_leaf(&common));
        let (common_bytes, extra_count) = (common.len() as u32, extra.len() as u32);
        let hash = hash_branch(&common_hash, &tree.get_root());
        let mut root = PartsRoot { common_bytes, is_addressed, extra_count, max_group_bytes: 0, hash };
        let mut slices = Vec::new();
        if !common.is_empty() {
            check_size(common.len(), MAX_PART_BYTES)?;
            slices.push(SliceFields { id: SliceId::COMMON, proof: &[tree.get_root()], parts: vec![&common] }.encode());
        }
        let group_size = root.get_group_size();
        for (group_index, parts) in (0..).zip(extra.chunks(group_size as usize)) {
            let byte_count = check_size(parts.iter().map(|part| part.len()).sum(), MAX_SLICE_DATA_BYTES)?;
            root.max_group_bytes = root.max_group_bytes.max(byte_count);
            let mut proof = tree.list_siblings(group_size.ilog2() as usize, group_index as usize);
            proof.push(common_hash);
            let id = SliceId::new(1 + group_index * group_size, false);
            slices.push(SliceFields { id, proof: &proof, parts: parts.to_vec() }.encode());
        }
        Ok(Self { root, slices })
    }
}

impl PartsRoot {
    pub(super) fn is_within_limits(&self) -> bool {
        self.common_bytes as usize <= MAX_PART_BYTES
            && self.extra_count as usize <= get_max_extra_count(self.is_addressed)
            && self.max_group_bytes as usize <= MAX_SLICE_DATA_BYTES
    }

    /// Returns the index of the part that has the entries for `identity`, if there are any.
    pub fn get_addressed_index(&self, identity: &IdentityId) -> Option<u32> {
        (self.is_addressed && self.extra_count > 0).then(|| 1 + select_bucket(identity, self.extra_count) as u32)
    }

    /// Returns the indexes of the parts that a reader gets only when it asks for them.
    pub fn get_on_demand_indexes(&self) -> Range<u32> {
        1..1 + if self.is_addressed { 0 } else { self.extra_count }
    }

    /// Returns the group that has part `index`.
    pub fn get_group(&self, index: u32) -> SliceId {
        SliceId::new(index - index.saturating_sub(1) % self.get_group_size(), false)
    }

    /// Returns the smallest slice that has part `index`.
    pub fn get_smallest_slice(&self, index: u32) -> SliceId {
        SliceId::new(index, self.is_addressed && index != COMMON_PART)
    }

    /// Lists the slices that a device of `reader` needs without asking or, with `None`, that all readers together do.
    pub fn list_required_slices(&self, reader: Option<&IdentityId>) -> Vec<SliceId> {
        let mut ids = Vec::from_iter((self.common_bytes > 0).then_some(SliceId::COMMON));
        match reader {
            Some(reader) => ids.extend(self.get_addressed_index(reader).map(|index| self.get_smallest_slice(index))),
            None if self.is_addressed => {
                let first_indexes = (1..=self.extra_count).step_by(ADDRESSED_GROUP_PARTS as usize);
                ids.extend(first_indexes.map(|index| self.get_group(index)));
            }
            None => {}
        }
        ids
    }

    /// Returns an upper bound of the encoded size of the slice `id`.
    pub fn get_max_slice_bytes(&self, id: SliceId) -> u64 {
        let proof_bytes = (2 + self.extra_count.max(1).ilog2()) * size_of::<Hash>() as u32;
        let data_bytes = if id == SliceId::COMMON { self.common_bytes } else { self.max_group_bytes };
        u64::from(data_bytes + proof_bytes + 3 * (2 + self.get_group_size().min(self.extra_count.max(1))))
    }

    /// Returns an upper bound of the encoded size of all groups.
    pub fn get_max_total_bytes(&self) -> u64 {
        let group_count = u64::from(self.extra_count.div_ceil(self.get_group_size()));
        self.get_max_slice_bytes(SliceId::COMMON) + group_count * self.get_max_slice_bytes(self.get_group(1))
    }

    /// Returns `None` unless `encoded` is a slice of these parts.
    pub fn verify_slice(&self, encoded: Bytes) -> Option<PartSlice> {
        let SliceFields { id, proof, parts } = SliceFields::decode(&encoded)?;
        let (first_index, byte_count) = (id.get_first_index(), parts.iter().map(|part| part.len()).sum::<usize>());
        let (top_sibling, siblings) = proof.split_last()?;
        let mut hash = MerkleTree::build(&parts).get_root();
        if id == SliceId::COMMON {
            let is_valid = parts.len() == 1 && siblings.is_empty() && byte_count == self.common_bytes as usize;
            return (is_valid && hash_branch(&hash, top_sibling) == self.hash).then_some(PartSlice { id, encoded });
        }
        let offset = first_index.checked_sub(1).filter(|offset| *offset < self.extra_count)?;
        let size = match id {
            _ if id == self.get_group(first_index) => self.get_group_size(),
            _ if id == self.get_smallest_slice(first_index) => 1,
            _ => return None,
        };
        let (mut index, mut width, mut siblings) = (offset / size, self.extra_count.div_ceil(size), siblings.iter());
        while width > 1 {
            if index ^ 1 < width {
                let sibling = siblings.next()?;
                hash = if index % 2 == 0 { hash_branch(&hash, sibling) } else { hash_branch(sibling, &hash) };
            }
            (index, width) = (index / 2, width.div_ceil(2));
        }
        let is_valid = siblings.next().is_none()
            && parts.len() == size.min(self.extra_count - offset) as usize
            && byte_count <= self.max_group_bytes as usize
            && hash_branch(top_sibling, &hash) == self.hash;
        is_valid.then_some(PartSlice { id, encoded })
    }

    fn get_group_size(&self) -> u32 {
        if self.is_addressed { ADDRESSED_GROUP_PARTS } else { 1 }
    }
}

/// The hashes of each level, from the leaves up. The last node of an odd level moves up unchanged.
struct MerkleTree(Vec<Vec<Hash>>);

impl MerkleTree {
    fn build(parts: &[&[u8]]) -> Self {
        let build_next_level = |level: &Vec<Hash>| {
            let (pairs, unpaired) = level.as_chunks();
            let branches = pairs.iter().map(|[left, right]| hash_branch(left, right));
            (level.len() > 1).then(|| branches.chain(unpaired.iter().copied()).collect())
        };
        let leaves = parts.iter().map(|part| hash_leaf(part)).collect();
        Self(std::iter::successors(Some(leaves), build_next_level).collect())
    }

    /// Returns zeros for a tree without leaves.
    fn get_root(&self) -> Hash {
        self.0.last().and_then(|level| level.first().copied()).unwrap_or_default()
    }

    /// Returns the proof of node `index` of the level at `height`.
    fn list_siblings(&self, height: usize, index: usize) -> Vec<Hash> {
        let levels = self.0.iter().skip(height).enumerate();
        levels.filter_map(|(distance, level)| level.get((index >> distance) ^ 1).copied()).collect()
    }
}

fn get_max_extra_count(is_addressed: bool) -> usize {
    if is_addressed { MAX_ADDRESSED_PARTS } else { MAX_ON_DEMAND_PARTS }
}

fn check_size(size: usize, limit: usize) -> Result<u32, FormatError> {
    if size > limit { Err(FormatError::PartTooLarge { size, limit }) } else { Ok(size as u32) }
}

fn select_bucket(identity: &IdentityId, bucket_count: u32) -> usize {
    (u64::from_le_bytes(identity.0.as_chunks().0[0]) % u64::from(bucket_count)) as usize
}

fn fill_buckets(entries: &[(IdentityId, Bytes)]) -> Vec<Bytes> {
    let measure_largest_slice = |&bucket_count: &u32| {
        let mut sizes = vec![0; bucket_count as usize];
        entries.iter().for_each(|(identity, entry)| sizes[select_bucket(identity, bucket_count)] += entry.len());
        sizes.into_iter().max().unwrap_or(0) + bucket_count.next_power_of_two().ilog2() as usize * size_of::<Hash>()
    };
    let min_count = (entries.len() * 3 / 2).clamp(1, MAX_ADDRESSED_PARTS - BUCKET_COUNT_TRIALS as usize) as u32;
    let counts = [1].into_iter().chain(min_count..min_count + BUCKET_COUNT_TRIALS).filter(|_| !entries.is_empty());
    let bucket_count = counts.min_by_key(measure_largest_slice).unwrap_or(0);
    let mut buckets = vec![Vec::new(); bucket_count as usize];
    for (identity, entry) in entries {
        buckets[select_bucket(identity, bucket_count)].extend_from_slice(entry);
    }
    buckets.into_iter().map(Bytes::from).collect()
}

fn hash_leaf(data: &[u8]) -> Hash {
    blake3::Hasher::new().update(&[LEAF_PREFIX]).update(data).finalize().into()
}

fn hash_branch(left: &Hash, right: &Hash) -> Hash {
    let mut input = [BRANCH_PREFIX; 1 + 2 * size_of::<Hash>()];
    input[1..].copy_from_slice([*left, *right].as_flattened());
    blake3::hash(&input).into()
}
