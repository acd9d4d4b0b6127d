//! Lets a merge leave large values where they are, and read the others sequentially.
//!
//! A merge **retains** a large input file whose bytes are mostly live values. Its output points into that file, so such
//! a merge rewrites only the keys.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::run::{LazyValue, Pointer, Run, RunReader};
use super::space::Space;
use crate::disk::FileName;
use crate::serialization::compute_checksum;

/// Bounds the open files. A merge copies the values of all but the largest files.
const MAX_RETAINED_FILES: usize = 32;
/// A file is retained while at most this fraction of it is garbage.
const GARBAGE_DIVISOR: u64 = 4;
const READ_AHEAD_BYTES: u64 = 128 << 10;

/// A file with many values that one run points to. It is the file of that run or of a former one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ValueFile {
    pub number: u32,
    pub owner_run: u32,
    pub byte_count: u64,
    /// The size of the values that `owner_run` points to.
    pub live_bytes: u64,
}

impl ValueFile {
    pub fn is_of_former_run(&self) -> bool {
        self.number != self.owner_run
    }

    /// Returns the bytes that the next merge frees by copying this file's values, or 0 if it may retain the file.
    pub fn get_reclaimable_bytes(&self) -> u64 {
        let garbage_bytes = self.byte_count.saturating_sub(self.live_bytes);
        if garbage_bytes > self.byte_count / GARBAGE_DIVISOR { garbage_bytes } else { 0 }
    }
}

#[derive(Default)]
struct InputFile {
    byte_count: u64,
    /// If the file is retained, the size of its values that the output points to so far.
    live_bytes: Option<u64>,
    buffer: Bytes,
    buffer_offset: u64,
}

/// The files that the inputs of one merge point to, by their numbers.
pub(super) struct InputFiles(BTreeMap<u32, InputFile>);

impl InputFiles {
    /// `value_files` are those of the whole tree.
    pub fn new(runs: &[Run], value_files: &[ValueFile]) -> Self {
        let mut owned =
            Vec::from_iter(value_files.iter().filter(|file| runs.iter().any(|run| run.number == file.owner_run)));
        let sizes = runs.iter().map(|run| (run.number, run.get_byte_count()));
        let sizes = sizes.chain(owned.iter().map(|file| (file.number, file.byte_count)));
        let mut files = BTreeMap::from_iter(
            sizes.map(|(number, byte_count)| (number, InputFile { byte_count, ..Default::default() })),
        );
        owned.sort_by_key(|file| Reverse(file.live_bytes));
        for file in owned.iter().filter(|file| file.get_reclaimable_bytes() == 0).take(MAX_RETAINED_FILES) {
            files.entry(file.number).or_default().live_bytes = Some(0);
        }
        Self(files)
    }

    /// Loads `value`, unless its file is retained. The values of one file must come in the order of their offsets.
    pub fn resolve_value(&mut self, reader: &RunReader, value: LazyValue, space: Space) -> io::Result<LazyValue> {
        if let LazyValue::Stored { run, pointer } = value
            && let Some(file) = self.0.get_mut(&run)
        {
            if let Some(live_bytes) = &mut file.live_bytes {
                *live_bytes += u64::from(pointer.length);
                return Ok(value);
            } else if let Some(bytes) = file.read_ahead(reader, run, pointer) {
                return Ok(LazyValue::Loaded(bytes));
            }
        }
        reader.load_value(value, space).map(LazyValue::Loaded)
    }

    /// Lists the retained files that the finished `owner_run` points to.
    pub fn list_retained_files(&self, owner_run: u32) -> impl Iterator<Item = ValueFile> {
        self.0.iter().filter_map(move |(&number, file)| {
            let live_bytes = file.live_bytes.filter(|&byte_count| byte_count > 0)?;
            Some(ValueFile { number, owner_run, byte_count: file.byte_count, live_bytes })
        })
    }

    /// Lists the files that the finished output does not point to.
    pub fn list_unused_numbers(&self) -> impl Iterator<Item = u32> {
        self.0.iter().filter(|(_, file)| file.live_bytes.unwrap_or(0) == 0).map(|(&number, _)| number)
    }
}

impl InputFile {
    /// Returns `None` for a large value and after any failure. The caller then reads that value alone, so that damage
    /// to its neighbours stays harmless.
    fn read_ahead(&mut self, reader: &RunReader, number: u32, pointer: Pointer) -> Option<Bytes> {
        let Pointer { offset, length, checksum } = pointer;
        if u64::from(length) > READ_AHEAD_BYTES / 4 {
            return None;
        }
        if offset < self.buffer_offset || offset + u64::from(length) > self.buffer_offset + self.buffer.len() as u64 {
            let length = self.byte_count.checked_sub(offset)?.min(READ_AHEAD_BYTES) as usize;
            self.buffer = reader.disk.read_bytes(FileName::Run(reader.tree, number), offset, length).ok()?;
            self.buffer_offset = offset;
        }
        let value = self.buffer.get((offset - self.buffer_offset) as usize..)?.get(..length as usize)?;
        (compute_checksum(value) == checksum).then(|| self.buffer.slice_ref(value))
    }
}
