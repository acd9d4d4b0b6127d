//! Parts: blobs that a post names by one Merkle root, and that are stored and verified one by one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::FormatError;
use crate::limits::{MAX_PART_BYTES, MAX_PARTS};

type Hash = [u8; 32];

const LEAF_PREFIX: u8 = 0;
const BRANCH_PREFIX: u8 = 1;

/// Names the parts of a post, in its [`ClearBody`](super::ClearBody).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartsRoot {
    pub count: u32,
    pub hash: Hash,
}

/// One part, with the hashes that connect it to its root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    /// The siblings on the path to the root, lowest first. The last node of an odd level has none.
    pub proof: Vec<Hash>,
    pub data: Bytes,
}

impl PartsRoot {
    /// Returns the root of `blobs`, and each of them as a part.
    pub fn build(blobs: Vec<Bytes>) -> Result<(Self, Vec<Part>), FormatError> {
        if blobs.len() > MAX_PARTS {
            return Err(FormatError::TooManyEntries { field: "parts", count: blobs.len(), limit: MAX_PARTS });
        }
        if let Some(blob) = blobs.iter().find(|blob| blob.len() > MAX_PART_BYTES) {
            return Err(FormatError::PartTooLarge { size: blob.len() });
        }
        let mut level: Vec<Hash> = blobs.iter().map(|blob| hash_leaf(blob)).collect();
        let mut parts: Vec<_> = (0..).zip(blobs).map(|(index, data)| Part { index, proof: Vec::new(), data }).collect();
        let mut height = 0;
        while level.len() > 1 {
            parts.iter_mut().for_each(|part| part.proof.extend(level.get((part.index as usize >> height) ^ 1)));
            let (pairs, unpaired) = level.as_chunks();
            level = pairs.iter().map(|[left, right]| hash_branch(left, right)).chain(unpaired.to_vec()).collect();
            height += 1;
        }
        Ok((Self { count: parts.len() as u32, hash: level.pop().unwrap_or_default() }, parts))
    }

    /// Returns whether `part` is the one that this root names at its index.
    #[must_use]
    pub fn verify_part(&self, part: &Part) -> bool {
        if part.index >= self.count || self.count as usize > MAX_PARTS || part.data.len() > MAX_PART_BYTES {
            return false;
        }
        let (mut index, mut width, mut siblings) = (part.index, self.count, part.proof.iter());
        let mut hash = hash_leaf(&part.data);
        while width > 1 {
            if index ^ 1 < width {
                let Some(sibling) = siblings.next() else { return false };
                hash = if index % 2 == 0 { hash_branch(&hash, sibling) } else { hash_branch(sibling, &hash) };
            }
            (index, width) = (index / 2, width.div_ceil(2));
        }
        siblings.next().is_none() && hash == self.hash
    }
}

fn hash_leaf(data: &[u8]) -> Hash {
    blake3::Hasher::new().update(&[LEAF_PREFIX]).update(data).finalize().into()
}

fn hash_branch(left: &Hash, right: &Hash) -> Hash {
    blake3::Hasher::new().update(&[BRANCH_PREFIX]).update(left).update(right).finalize().into()
}
