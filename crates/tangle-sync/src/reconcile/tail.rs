//! Compares two logs that differ only in the order of their recent entries, without visiting their keys.
//!
//! One end names its last entries one by one, and gives the digest of the entries before them, its **base**. The other
//! end takes those posts out of its own log. If the rest starts with the base, the difference is known.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::chains::NameHasher;
use super::difference::group_into_ranges;
use super::{LogPrefix, ReconcileError};
use crate::message::{ShortDigest, shorten_digest};
use crate::node::Salt;

/// The entries that a hint and a message name. These take as many bytes as the sketches that they replace.
pub(super) const HINT_TAIL_LENGTH: u32 = 20;
pub(super) const TAIL_LENGTH: u32 = 48;
/// A named post is looked for within this many entries of its index at the peer. Otherwise it is sent again.
const SEARCH_DISTANCE: u32 = 256;
/// A log has many chains if they exceed this base plus this many for each head. Every digest visits the heads anyway.
const FEW_CHAINS: u32 = 64;
const CHAINS_PER_HEAD: u32 = 16;

/// The end of the sender's log.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Tail {
    base_count: u32,
    base_digest: ShortDigest,
    /// The keyed hashes of the entries from `base_count` on.
    post_hashes: Vec<[u8; 8]>,
}

/// The answer to a [`Tail`] whose base the receiver has.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct TailResult {
    base_count: u32,
    /// Bit `n` is set if the receiver lacks the sender's entry `base_count + n`.
    missing: u64,
}

/// The answer, and the ranges of the receiver's log that the sender lacks.
type Comparison = (TailResult, Vec<Range<u32>>);

/// Tells whether comparing tails saves enough time to risk a further round trip.
pub(super) fn has_many_chains(set: LogPrefix) -> bool {
    let head_count = u32::try_from(set.graph.get_head_count()).unwrap_or(u32::MAX);
    set.graph.get_chain(head_count.saturating_mul(CHAINS_PER_HEAD).saturating_add(FEW_CHAINS)).is_some()
}

impl Tail {
    pub fn build(set: LogPrefix, length: u32, salt: &Salt) -> Self {
        let (base_count, hasher) = (set.count.saturating_sub(length), NameHasher::new(salt));
        Self {
            base_count,
            base_digest: shorten_digest(&set.graph.get_checkpoint(base_count).digest, salt),
            post_hashes: (base_count..set.count).map(|index| hash_entry(set, &hasher, index)).collect(),
        }
    }

    /// Returns `None` if the base does not match.
    pub fn compare(&self, set: LogPrefix, salt: &Salt) -> Result<Option<Comparison>, ReconcileError> {
        let (base_count, hasher) = (self.base_count, NameHasher::new(salt));
        if self.post_hashes.len() >= u64::BITS as usize {
            return Err(ReconcileError::Violation("a tail names more than 63 posts"));
        }
        if base_count > set.count {
            return Ok(None);
        }
        let (mut found, mut missing) = (Vec::new(), (1 << self.post_hashes.len()) - 1);
        for index in
            base_count.saturating_sub(SEARCH_DISTANCE)..set.count.min(base_count.saturating_add(SEARCH_DISTANCE))
        {
            let hash = hash_entry(set, &hasher, index);
            if let Some(offset) = self.post_hashes.iter().position(|other| *other == hash) {
                found.push(index);
                missing &= !(1 << offset);
            }
        }
        // The supposed base consists of the entries below `base_end` that the tail does not name.
        let base_end = found.iter().fold(base_count, |end, &index| end + u32::from(index < end));
        let (early, late) = found.split_at((base_end - base_count) as usize);
        let base = (base_end <= set.count).then(|| set.graph.get_checkpoint_without(base_end, early)).flatten();
        if base.is_none_or(|base| shorten_digest(&base.digest, salt) != self.base_digest) {
            return Ok(None);
        }
        let starts = [base_end].into_iter().chain(late.iter().map(|index| index + 1));
        let gaps = starts.zip(late.iter().copied().chain([set.count])).map(|(start, end)| start..end);
        Ok(Some((TailResult { base_count, missing }, gaps.filter(|gap| !gap.is_empty()).collect())))
    }
}

impl TailResult {
    /// Returns the ranges of `set` that the peer lacks.
    pub fn list_missing_ranges(&self, set: LogPrefix) -> Vec<Range<u32>> {
        let entries = (self.base_count..set.count).zip(0..u64::BITS);
        let missing = entries.filter(|(_, offset)| self.missing >> offset & 1 == 1).map(|(index, _)| index);
        group_into_ranges(&Vec::from_iter(missing))
    }
}

fn hash_entry(set: LogPrefix, hasher: &NameHasher, index: u32) -> [u8; 8] {
    hasher.hash_id(&set.graph.get_id(index)).to_be_bytes()
}
