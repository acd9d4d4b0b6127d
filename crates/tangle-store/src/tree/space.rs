//! Key spaces: the first four bytes of each key. A space is deleted as a whole, without tombstones.

use std::io;
use std::ops::RangeInclusive;

use super::RowKey;
use crate::disk::FileName;

pub(crate) type Space = u32;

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
