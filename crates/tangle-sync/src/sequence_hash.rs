//! A hasher that gives consecutive channel numbers adjacent buckets.
//!
//! Channels are numbered in the order of their `Open`s, and a device's channels start and end together. With independent
//! hashes, each would miss the CPU cache twice in every table.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;

/// The numbers that share a random first bucket. A longer run would fill the 16 buckets that one probe compares.
const RUN_LENGTH: u64 = 8;
/// Adds to both parts of a hash that hashbrown uses: the bucket in the low bits, and the tag in the top 7.
const HASH_STEP: u64 = 1 << 57 | 1;

/// For keys whose last `u64` is a sequence number. A peer that chooses it still cannot cause collisions.
#[derive(Clone, Default)]
pub struct SequenceState(RandomState);

pub struct SequenceHasher<H> {
    inner: H,
    /// The position of the last `u64` in its run.
    offset: u64,
}

impl BuildHasher for SequenceState {
    type Hasher = SequenceHasher<<RandomState as BuildHasher>::Hasher>;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        SequenceHasher { inner: self.0.build_hasher(), offset: 0 }
    }
}

impl<H: Hasher> Hasher for SequenceHasher<H> {
    fn write(&mut self, bytes: &[u8]) {
        self.inner.write(bytes);
    }

    #[inline]
    fn write_u64(&mut self, value: u64) {
        let previous_offset = std::mem::replace(&mut self.offset, value % RUN_LENGTH);
        self.inner.write_u64(value - self.offset + previous_offset);
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.inner.finish().wrapping_add(self.offset * HASH_STEP)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn only_the_numbers_of_one_run_and_connection_have_adjacent_hashes() {
        let (state, mut first_hashes) = (SequenceState::default(), BTreeSet::new());
        for (connection, run) in (0..100_u64).flat_map(|connection| (0..100).map(move |run| (connection, run))) {
            let get_hash = |offset| state.hash_one((connection, run * RUN_LENGTH + offset));
            assert!((1..RUN_LENGTH).all(|offset| get_hash(offset).wrapping_sub(get_hash(0)) == offset * HASH_STEP));
            assert!(first_hashes.insert(get_hash(0)));
        }
    }
}
