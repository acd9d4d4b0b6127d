//! The Bloom filter of a leaf block. It is in the block's parent, so a lookup reads only leaves that have its key.

const BITS_PER_KEY: usize = 10;
const PROBE_COUNT: u64 = 6;

/// Is part of the format, so it does not depend on the platform or on a seed.
#[derive(Clone, Copy)]
pub(super) struct KeyHash(u32);

impl KeyHash {
    pub fn new(key: &[u8]) -> Self {
        Self(crc32fast::hash(key))
    }

    /// Yields the byte index and the mask of each of the key's bits.
    fn iterate_bits(self, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        (0..PROBE_COUNT).scan(u64::from(self.0), move |state, _| {
            *state = (*state ^ (*state >> 29)).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let bit = ((*state >> 32) * (filter_bytes as u64 * 8)) >> 32;
            Some((bit as usize / 8, 1 << (bit % 8)))
        })
    }

    pub fn may_be_in(self, filter: &[u8]) -> bool {
        filter.is_empty() || self.iterate_bits(filter.len()).all(|(index, mask)| filter[index] & mask != 0)
    }
}

pub(super) fn build_filter<'a>(keys: impl ExactSizeIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut filter = vec![0; (keys.len() * BITS_PER_KEY).div_ceil(8)];
    for key in keys {
        KeyHash::new(key).iterate_bits(filter.len()).for_each(|(index, mask)| filter[index] |= mask);
    }
    filter
}
