//! Key spaces: the first four bytes of each key. A space is deleted as a whole, without tombstones.

use std::io;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::RowKey;
use crate::disk::FileName;

pub(crate) type Space = u32;

/// A [`SpaceFilter`] of sparse spaces then has 3% false positives.
const MAX_FILTER_BYTES_PER_SPACE: usize = 4;

pub(crate) fn build_key(space: Space, key: &[u8]) -> RowKey {
    let mut full_key = RowKey::from_slice(&space.to_be_bytes());
    full_key.extend_from_slice(key);
    full_key
}

pub(super) fn split_key(full_key: &[u8]) -> (Space, &[u8]) {
    full_key.split_first_chunk().map_or((0, &[]), |(space, key)| (Space::from_be_bytes(*space), key))
}

/// The spaces whose rows a merge keeps, in ascending order.
#[derive(Clone, Default)]
pub(super) struct SpaceSet(Vec<Space>);

impl SpaceSet {
    pub fn insert_space(&mut self, space: Space) {
        if let Err(index) = self.0.binary_search(&space) {
            self.0.insert(index, space);
        }
    }

    pub fn remove_space(&mut self, space: Space) {
        if let Ok(index) = self.0.binary_search(&space) {
            self.0.remove(index);
        }
    }

    pub fn contains_any(&self, spaces: &RangeInclusive<Space>) -> bool {
        self.0.get(self.0.partition_point(|space| space < spaces.start())).is_some_and(|space| space <= spaces.end())
    }
}

/// The spaces that a run may have rows of: a bitmap, which wraps around if they are sparse. The default has all spaces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SpaceFilter {
    first: Space,
    last: Space,
    bits: Bytes,
}

impl SpaceFilter {
    /// `spaces` is ascending.
    pub fn new(spaces: &[Space]) -> Self {
        let Some((&first, &last)) = spaces.first().zip(spaces.last()) else { return Self::default() };
        let mut bits = vec![0; ((last - first) as usize / 8 + 1).min(MAX_FILTER_BYTES_PER_SPACE * spaces.len())];
        for offset in spaces.iter().map(|space| (space - first) as usize) {
            let index = offset / 8 % bits.len();
            bits[index] |= 1 << (offset % 8);
        }
        Self { first, last, bits: bits.into() }
    }

    pub fn may_contain(&self, space: Space) -> bool {
        let offset = space.wrapping_sub(self.first) as usize;
        self.bits.is_empty()
            || (self.first..=self.last).contains(&space)
                && self.bits[offset / 8 % self.bits.len()] >> (offset % 8) & 1 == 1
    }
}

/// The payload of an `InvalidData` error: rows of `spaces` may be lost.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the index file {file} is damaged")]
pub(crate) struct DamagedRows {
    pub file: FileName,
    pub spaces: RangeInclusive<Space>,
}

impl DamagedRows {
    pub fn find_in(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl From<DamagedRows> for io::Error {
    fn from(damage: DamagedRows) -> Self {
        Self::new(io::ErrorKind::InvalidData, damage)
    }
}
