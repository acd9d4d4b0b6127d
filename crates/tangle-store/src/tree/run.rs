//! Reads runs. A run is an immutable file with a B-tree, in which each pointer has the checksum of its target.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::RowKey;
use super::block::Block;
use super::cache::BlockCache;
use super::filter::KeyHash;
use super::memtable::Cell;
use super::space::{DamagedRows, Space, SpaceFilter, SpaceSet, split_key};
use crate::disk::{DiskReader, FileName, TreeName, is_data_loss};
use crate::serialization::{compute_checksum, take_value};

/// The flags in the first byte of a leaf's item. An item with no kind of value is a tombstone.
pub(super) const HAS_INLINE_VALUE: u8 = 1;
pub(super) const HAS_VALUE_POINTER: u8 = 2;
/// The number of a [retained](super::value_files) file precedes the pointer.
pub(super) const HAS_FOREIGN_POINTER: u8 = 3;
pub(super) const IS_FRESH: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pointer {
    pub offset: u64,
    pub length: u32,
    pub checksum: [u8; 4],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run {
    pub number: u32,
    /// The last block of the file.
    pub root: Pointer,
    /// The number of levels above the leaves.
    pub height: u8,
    /// The manifest has it apart from the other fields.
    #[serde(skip)]
    pub spaces: SpaceFilter,
}

impl Run {
    pub fn get_byte_count(&self) -> u64 {
        self.root.offset + u64::from(self.root.length)
    }
}

/// A value that may not have been read yet.
pub(super) enum LazyValue {
    Loaded(Bytes),
    Stored { run: u32, pointer: Pointer },
}

#[derive(Clone)]
pub(super) struct RunReader {
    pub disk: DiskReader,
    pub tree: TreeName,
    /// `None` for a merge, which reads each block once.
    pub cache: Option<Arc<BlockCache>>,
    /// Set when any reader of the tree finds damage.
    pub damage_flag: Arc<AtomicBool>,
    /// Runs with lower numbers count as empty.
    pub first_run: u32,
}

impl RunReader {
    fn create_error(&self, run: u32, spaces: RangeInclusive<Space>) -> io::Error {
        self.damage_flag.store(true, Ordering::Relaxed);
        DamagedRows { file: FileName::Run(self.tree, run), spaces }.into()
    }

    /// Returns `None` if the target is damaged.
    fn read_target(&self, run: u32, pointer: Pointer) -> io::Result<Option<Bytes>> {
        match self.disk.read_bytes(FileName::Run(self.tree, run), pointer.offset, pointer.length as usize) {
            Err(error) if is_data_loss(&error) => Ok(None),
            result => Ok(Some(result?).filter(|bytes| compute_checksum(bytes) == pointer.checksum)),
        }
    }

    fn read_block(&self, run: u32, pointer: Pointer, spaces: RangeInclusive<Space>) -> io::Result<Block> {
        let id = (run, pointer.offset);
        if let Some(block) = self.cache.as_ref().and_then(|cache| cache.get_block(id)) {
            return Ok(block);
        }
        let block = self.read_target(run, pointer)?.and_then(Block::decode);
        let block = block.ok_or_else(|| self.create_error(run, spaces))?;
        if let Some(cache) = &self.cache {
            cache.insert_block(id, block.clone());
        }
        Ok(block)
    }

    pub fn load_value(&self, value: LazyValue, space: Space) -> io::Result<Bytes> {
        match value {
            LazyValue::Loaded(bytes) => Ok(bytes),
            LazyValue::Stored { run, pointer } => {
                self.read_target(run, pointer)?.ok_or_else(|| self.create_error(run, space..=space))
            }
        }
    }

    pub fn find_cell(&self, run: &Run, full_key: &[u8], hash: KeyHash) -> io::Result<Option<Cell<LazyValue>>> {
        let (space, mut pointer) = (split_key(full_key).0, run.root);
        if run.number < self.first_run || !run.spaces.may_contain(space) {
            return Ok(None);
        }
        for height in (0..=run.height).rev() {
            let block = self.read_block(run.number, pointer, space..=space)?;
            let index = block.find_lower_bound(full_key);
            if index == block.get_item_count() || (height == 0 && !block.has_key(index, full_key)) {
                break;
            } else if height == 0 {
                return self.decode_cell(run.number, &block, index).map(Some);
            }
            let mut contents = block.get_contents(index);
            pointer = take_value(&mut contents).ok_or_else(|| self.create_error(run.number, space..=space))?;
            if !hash.may_be_in(contents) {
                break;
            }
        }
        Ok(None)
    }

    fn decode_cell(&self, run: u32, leaf: &Block, index: usize) -> io::Result<Cell<LazyValue>> {
        let create_error = || self.create_error(run, 0..=Space::MAX);
        let (flags, mut rest) = leaf.get_contents(index).split_first().ok_or_else(create_error)?;
        let value = match flags & !IS_FRESH {
            HAS_INLINE_VALUE => Some(LazyValue::Loaded(leaf.share_slice(rest))),
            HAS_VALUE_POINTER => {
                Some(LazyValue::Stored { run, pointer: take_value(&mut rest).ok_or_else(create_error)? })
            }
            HAS_FOREIGN_POINTER => {
                let (run, pointer) = take_value(&mut rest).ok_or_else(create_error)?;
                Some(LazyValue::Stored { run, pointer })
            }
            _ => None,
        };
        Ok(Cell { value, is_fresh: flags & IS_FRESH != 0 })
    }
}

/// Yields a run's cells in ascending order. It must not be used after an error.
pub(super) struct RunCursor {
    run: Run,
    start_key: RowKey,
    /// From the root downwards. `None` before the first read.
    path: Option<Vec<PathNode>>,
}

struct PathNode {
    block: Block,
    next_index: usize,
    /// A lower bound of the spaces from `next_index` on.
    first_space: Space,
}

impl RunCursor {
    pub fn new(run: Run, start_key: &[u8]) -> Self {
        Self { run, start_key: RowKey::from_slice(start_key), path: None }
    }

    /// Skips the blocks that have no row of `live_spaces` without reading them, so their damage is harmless.
    pub fn read_next(
        &mut self,
        reader: &RunReader,
        live_spaces: Option<&SpaceSet>,
    ) -> io::Result<Option<(RowKey, Cell<LazyValue>)>> {
        if self.run.number < reader.first_run {
            return Ok(None);
        }
        let mut child = self.path.is_none().then_some((self.run.root, 0..=Space::MAX));
        let path = self.path.get_or_insert_default();
        loop {
            let is_live = |(_, spaces): &(_, _)| live_spaces.is_none_or(|live| live.contains_any(spaces));
            if let Some((pointer, spaces)) = child.take().filter(is_live) {
                let (first_space, block) = (*spaces.start(), reader.read_block(self.run.number, pointer, spaces)?);
                path.push(PathNode { next_index: block.find_lower_bound(&self.start_key), block, first_space });
            }
            let is_leaf = path.len() > self.run.height.into();
            let Some(PathNode { block, next_index, first_space }) = path.last_mut() else { return Ok(None) };
            let index = std::mem::replace(next_index, *next_index + 1);
            if index == block.get_item_count() {
                path.pop();
            } else if is_leaf {
                return Ok(Some((block.get_key(index), reader.decode_cell(self.run.number, block, index)?)));
            } else {
                let last_space = split_key(&block.get_key(index)).0;
                let spaces = std::mem::replace(first_space, last_space)..=last_space;
                let pointer = take_value(&mut block.get_contents(index));
                child = Some((pointer.ok_or_else(|| reader.create_error(self.run.number, spaces.clone()))?, spaces));
            }
        }
    }
}
