//! Rows that are not in a run yet.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use super::RowKey;

/// What a row costs in memory beyond its value.
const ROW_OVERHEAD_BYTES: usize = 128;

/// One version of a row.
#[derive(Clone)]
pub(crate) struct Cell<V = Bytes> {
    /// `None` is a tombstone.
    pub value: Option<V>,
    /// No older version is visible beneath this one, so deleting the row needs no tombstone.
    pub is_fresh: bool,
}

impl<V> Cell<V> {
    pub fn new(value: Option<V>) -> Self {
        Self { value, is_fresh: false }
    }

    pub(super) fn is_redundant(&self) -> bool {
        self.value.is_none() && self.is_fresh
    }
}

#[derive(Default)]
pub(crate) struct Memtable(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    cells: BTreeMap<RowKey, Cell>,
    value_bytes: usize,
}

impl Memtable {
    /// Takes linear time if the full keys ascend.
    pub fn from_cells(cells: impl Iterator<Item = (RowKey, Cell)>) -> Self {
        let cells: BTreeMap<_, _> = cells.collect();
        let value_bytes = cells.values().filter_map(|cell| cell.value.as_ref()).map(Bytes::len).sum();
        Self(Mutex::new(Contents { cells, value_bytes }))
    }

    fn lock_contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the new result of [`Self::estimate_bytes`].
    pub fn put_cell(&self, full_key: RowKey, cell: Cell) -> usize {
        let Contents { cells, value_bytes } = &mut *self.lock_contents();
        *value_bytes += cell.value.as_ref().map_or(0, Bytes::len);
        match cells.entry(full_key) {
            Entry::Vacant(entry) => drop(entry.insert(cell)),
            Entry::Occupied(mut entry) => {
                *value_bytes -= std::mem::replace(&mut entry.get_mut().value, cell.value).map_or(0, |old| old.len());
                if entry.get().is_redundant() {
                    entry.remove();
                }
            }
        }
        *value_bytes + cells.len() * ROW_OVERHEAD_BYTES
    }

    pub(super) fn get_cell(&self, full_key: &[u8]) -> Option<Cell> {
        self.lock_contents().cells.get(full_key).cloned()
    }

    pub(super) fn find_next(&self, start: Bound<&[u8]>) -> Option<(RowKey, Cell)> {
        let contents = self.lock_contents();
        let (key, cell) = contents.cells.range::<[u8], _>((start, Bound::Unbounded)).next()?;
        Some((RowKey::from_slice(key), cell.clone()))
    }

    pub fn estimate_bytes(&self) -> usize {
        let contents = self.lock_contents();
        contents.value_bytes + contents.cells.len() * ROW_OVERHEAD_BYTES
    }
}
