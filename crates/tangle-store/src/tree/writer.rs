//! Writes a run from cells in ascending key order.

use std::io;

use tangle_core::append_serialized;

use super::block::BlockBuilder;
use super::filter::build_filter;
use super::memtable::Cell;
use super::run::{HAS_FOREIGN_POINTER, HAS_INLINE_VALUE, HAS_VALUE_POINTER, IS_FRESH, LazyValue, Pointer, Run};
use super::space::{Space, SpaceFilter, split_key};
use crate::disk::{Disk, FileAppender, FileName, TreeName};
use crate::serialization::compute_checksum;

/// Larger values are outside the leaves, which keeps the cached blocks dense with keys.
const MAX_INLINE_VALUE_BYTES: usize = 128;

pub(super) struct RunWriter {
    number: u32,
    pub file: FileAppender,
    /// The size of the values between the leaves.
    pub value_bytes: u64,
    /// Those of the cells so far, ascending.
    spaces: Vec<Space>,
    /// The open block of each level, from the leaves upwards.
    levels: Vec<BlockBuilder>,
}

impl RunWriter {
    pub fn new(tree: TreeName, number: u32) -> Self {
        let file = FileAppender::new(FileName::Run(tree, number));
        Self { number, file, value_bytes: 0, spaces: Vec::new(), levels: vec![BlockBuilder::default()] }
    }

    pub fn push_cell(&mut self, full_key: &[u8], cell: &Cell<LazyValue>) {
        if self.levels[0].is_full() {
            self.close_block(0);
        }
        let space = split_key(full_key).0;
        if self.spaces.last() != Some(&space) {
            self.spaces.push(space);
        }
        let fresh_flag = if cell.is_fresh { IS_FRESH } else { 0 };
        match &cell.value {
            None => self.levels[0].push_item(full_key, |output| output.push(fresh_flag)),
            Some(LazyValue::Loaded(value)) if value.len() <= MAX_INLINE_VALUE_BYTES => {
                self.levels[0].push_item(full_key, |output| {
                    output.push(fresh_flag | HAS_INLINE_VALUE);
                    output.extend_from_slice(value);
                })
            }
            Some(LazyValue::Stored { run, pointer }) => {
                let contents = (fresh_flag | HAS_FOREIGN_POINTER, run, pointer);
                self.levels[0].push_item(full_key, |output| append_serialized(&contents, output));
            }
            Some(LazyValue::Loaded(value)) => {
                self.value_bytes += value.len() as u64;
                let contents =
                    (fresh_flag | HAS_VALUE_POINTER, self.append_target(|output| output.extend_from_slice(value)));
                self.levels[0].push_item(full_key, |output| append_serialized(&contents, output));
            }
        }
    }

    /// Makes the file's contents durable.
    pub fn finish(&mut self, disk: &dyn Disk) -> io::Result<Run> {
        let mut height = 0;
        while height + 1 < self.levels.len() {
            if !self.levels[height].is_empty() {
                self.close_block(height);
            }
            height += 1;
        }
        let block = std::mem::take(&mut self.levels[height]);
        let root = self.append_target(|output| block.encode_block(output));
        self.file.sync_buffer(disk)?;
        Ok(Run { number: self.number, root, height: height as u8, spaces: SpaceFilter::new(&self.spaces) })
    }

    fn append_target(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Pointer {
        let (offset, start) = (self.file.get_length(), self.file.buffer.len());
        write(&mut self.file.buffer);
        let bytes = &self.file.buffer[start..];
        Pointer { offset, length: bytes.len() as u32, checksum: compute_checksum(bytes) }
    }

    /// Writes the open block at `height`, and adds it to its parent under its last key.
    fn close_block(&mut self, height: usize) {
        let block = std::mem::take(&mut self.levels[height]);
        let pointer = self.append_target(|output| block.encode_block(output));
        if height + 1 == self.levels.len() {
            self.levels.push(BlockBuilder::default());
        } else if self.levels[height + 1].is_full() {
            self.close_block(height + 1);
        }
        self.levels[height + 1].push_item(block.iterate_keys().next_back().unwrap_or_default(), |output| {
            append_serialized(&pointer, output);
            if height == 0 {
                output.extend(build_filter(block.iterate_keys()));
            }
        });
    }
}
