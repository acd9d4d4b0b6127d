//! Reads the latest version of rows from all memtables and runs of a tree.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::ops::Bound;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;

use super::RowKey;
use super::filter::KeyHash;
use super::memtable::{Cell, Memtable};
use super::run::{LazyValue, Run, RunCursor, RunReader};
use super::space::{Space, SpaceSet, build_key, split_key};
use super::value_files::ValueFile;
use crate::disk::DiskReader;

/// The parts of a tree, newest first. No file that a version needs is removed while the version is referenced.
#[derive(Clone, Default)]
pub(super) struct Version {
    pub memtables: Vec<Arc<Memtable>>,
    pub runs: Vec<Run>,
    pub value_files: Vec<ValueFile>,
}

impl Version {
    pub fn list_file_numbers(&self) -> impl Iterator<Item = u32> + Clone {
        self.runs.iter().map(|run| run.number).chain(self.iterate_retained_files().map(|file| file.number))
    }

    pub fn iterate_retained_files(&self) -> impl Iterator<Item = &ValueFile> + Clone {
        self.value_files.iter().filter(|file| file.is_of_former_run())
    }

    /// Returns the size of `run` with the values that it has in retained files.
    pub fn measure_run(&self, run: &Run) -> u64 {
        let owned = self.iterate_retained_files().filter(|file| file.owner_run == run.number);
        run.get_byte_count() + owned.map(|file| file.live_bytes).sum::<u64>()
    }
}

/// A handle that reads a tree from any thread.
#[derive(Clone)]
pub(crate) struct TreeReader {
    pub(super) runs: RunReader,
    pub(super) current: Arc<Mutex<Arc<Version>>>,
}

impl TreeReader {
    pub fn without_blocking(mut self) -> Self {
        self.runs.disk.may_block = false;
        self
    }

    /// For a space that is newer than the runs below `first_run`, and so must not fail on their damage.
    pub fn with_first_run(mut self, first_run: u32) -> Self {
        self.runs.first_run = first_run;
        self
    }

    pub fn get_disk(&self) -> &DiskReader {
        &self.runs.disk
    }

    pub fn pin_version(&self) -> PinnedTree<'_> {
        PinnedTree { runs: &self.runs, version: self.current.lock().unwrap_or_else(PoisonError::into_inner).clone() }
    }
}

/// Keeps the tree's present files from being removed, and those that its rows refer to.
#[derive(Clone)]
pub(crate) struct PinnedTree<'a> {
    runs: &'a RunReader,
    version: Arc<Version>,
}

impl<'a> PinnedTree<'a> {
    /// Returns the part of the tree that is in memory.
    pub fn without_runs(&self) -> Self {
        Self {
            runs: self.runs,
            version: Arc::new(Version { memtables: self.version.memtables.clone(), ..Version::default() }),
        }
    }

    pub fn get_row(&self, space: Space, key: &[u8]) -> io::Result<Option<Bytes>> {
        let full_key = build_key(space, key);
        if let Some(cell) = self.version.memtables.iter().find_map(|memtable| memtable.get_cell(&full_key)) {
            return Ok(cell.value);
        }
        let hash = KeyHash::new(&full_key);
        for run in &self.version.runs {
            if let Some(cell) = self.runs.find_cell(run, &full_key, hash)? {
                return cell.value.map(|value| self.runs.load_value(value, space)).transpose();
            }
        }
        Ok(None)
    }

    /// Yields the rows of `space` from `start_key` on whose keys share its first `prefix_length` bytes. An error is
    /// the last item.
    pub fn scan_rows(
        &self,
        space: Space,
        start_key: &[u8],
        prefix_length: usize,
    ) -> impl Iterator<Item = io::Result<(RowKey, Bytes)>> + use<'a> {
        self.scan_range(space, start_key, &start_key[..prefix_length])
    }

    /// Like [`Self::scan_rows`], up to the last key that starts with `last_prefix` or sorts before it.
    pub fn scan_range(
        &self,
        space: Space,
        start_key: &[u8],
        last_prefix: &[u8],
    ) -> impl Iterator<Item = io::Result<(RowKey, Bytes)>> + use<'a> {
        let (pinned, prefix) = (self.clone(), build_key(space, last_prefix));
        let mut cursor = Some(MergingCursor::new(&self.version, &build_key(space, start_key)));
        std::iter::from_fn(move || {
            let row = pinned.read_next_row(cursor.as_mut()?, &prefix).transpose();
            cursor.take_if(|_| !matches!(row, Some(Ok(_))));
            row
        })
    }

    fn read_next_row(&self, cursor: &mut MergingCursor, prefix: &[u8]) -> io::Result<Option<(RowKey, Bytes)>> {
        let is_in_range = |key: &[u8]| key < prefix || key.starts_with(prefix);
        while let Some((full_key, cell)) = cursor.read_next(self.runs, None)?.filter(|row| is_in_range(&row.0)) {
            if let Some(value) = cell.value {
                let (space, key) = split_key(&full_key);
                return Ok(Some((RowKey::from_slice(key), self.runs.load_value(value, space)?)));
            }
        }
        Ok(None)
    }
}

/// Yields the newest cell of each key in ascending order, tombstones included. It must not be used after an error.
pub(super) struct MergingCursor {
    /// Newest first.
    inputs: Vec<Input>,
    /// The key of each input's head, with the index of that input.
    head_keys: BinaryHeap<Reverse<(RowKey, usize)>>,
    /// The inputs whose next cell has not been read yet.
    unread_indexes: Vec<usize>,
}

struct Input {
    source: Source,
    head: Option<Cell<LazyValue>>,
}

enum Source {
    Memtable(Arc<Memtable>, Bound<RowKey>),
    Run(RunCursor),
}

impl MergingCursor {
    /// Unless `start_key` is empty, only the cells of its space are complete.
    pub fn new(version: &Version, start_key: &[u8]) -> Self {
        let space = (!start_key.is_empty()).then(|| split_key(start_key).0);
        let start = Bound::Included(RowKey::from_slice(start_key));
        let memtables = version.memtables.iter().map(|memtable| Source::Memtable(memtable.clone(), start.clone()));
        let runs = version.runs.iter().filter(|run| space.is_none_or(|space| run.spaces.may_contain(space)));
        let runs = runs.map(|run| Source::Run(RunCursor::new(run.clone(), start_key)));
        let inputs = Vec::from_iter(memtables.chain(runs).map(|source| Input { source, head: None }));
        Self { head_keys: BinaryHeap::new(), unread_indexes: (0..inputs.len()).rev().collect(), inputs }
    }

    pub fn read_next(
        &mut self,
        reader: &RunReader,
        live_spaces: Option<&SpaceSet>,
    ) -> io::Result<Option<(RowKey, Cell<LazyValue>)>> {
        while let Some(&index) = self.unread_indexes.last() {
            let input = &mut self.inputs[index];
            let next = match &mut input.source {
                Source::Run(cursor) => cursor.read_next(reader, live_spaces)?,
                Source::Memtable(memtable, start) => {
                    memtable.find_next(start.as_ref().map(RowKey::as_slice)).map(|(key, cell)| {
                        *start = Bound::Excluded(RowKey::from_slice(&key));
                        (key, Cell { value: cell.value.map(LazyValue::Loaded), is_fresh: cell.is_fresh })
                    })
                }
            };
            if let Some((key, cell)) = next {
                input.head = Some(cell);
                self.head_keys.push(Reverse((key, index)));
            }
            self.unread_indexes.pop();
        }
        let Some((key, mut cell)) = self.pop_head() else { return Ok(None) };
        while self.head_keys.peek().is_some_and(|Reverse((other_key, _))| *other_key == key)
            && let Some((_, older)) = self.pop_head()
        {
            cell.is_fresh = older.is_fresh;
        }
        Ok(Some((key, cell)))
    }

    /// Returns the newest cell with the lowest key.
    fn pop_head(&mut self) -> Option<(RowKey, Cell<LazyValue>)> {
        let Reverse((key, index)) = self.head_keys.pop()?;
        self.unread_indexes.push(index);
        Some((key, self.inputs[index].head.take()?))
    }
}
