//! Stores each tangle's rows. They are derived from its log, so they may lag behind it or be discarded.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::TangleId;

use super::Store;
use super::paged_entries::PagedEntries;
use crate::log::record::TangleNumber;
use crate::serialization::encode_value;
use crate::tree::{Cell, DamagedRows, GLOBAL_SPACE, MergeOutcome, MergeTask, Space, Tree};
use crate::{RowKey, RowReader, StoreError};

pub(super) struct RowStore {
    pub tree: Tree,
    next_space: Space,
    /// The sum of all tangles' `entry_count`.
    entry_count: u64,
    /// The commit that must be durable before the frozen rows are flushed.
    awaited_commit: u64,
    pub is_flush_requested: bool,
    pub paged_entries: PagedEntries,
}

#[derive(Clone, Copy)]
pub(super) struct TangleRows {
    space: Space,
    /// No run with a lower number has rows of `space`.
    first_run: u32,
    entry_count: u32,
}

/// The row in the global space that says what another space was derived from.
#[derive(Serialize, Deserialize)]
struct SpaceDescriptor {
    tangle: TangleId,
    number: TangleNumber,
    epoch: u32,
    entry_count: u32,
}

impl RowStore {
    pub fn new(tree: Tree) -> Self {
        let next_space = postcard::from_bytes(tree.get_header()).unwrap_or(GLOBAL_SPACE + 1);
        Self {
            tree,
            next_space,
            entry_count: 0,
            awaited_commit: 0,
            is_flush_requested: false,
            paged_entries: Default::default(),
        }
    }

    fn remove_space(&mut self, TangleRows { space, entry_count, .. }: TangleRows) {
        let estimated_bytes = self.tree.get_disk_bytes() / self.entry_count.max(1) * u64::from(entry_count);
        self.entry_count -= u64::from(entry_count);
        self.tree.remove_space(space, estimated_bytes);
        self.tree.put_cell(GLOBAL_SPACE, &space.to_be_bytes(), Cell::new(None));
    }
}

impl Store {
    /// Puts `rows`, or deletes those without a value. They must be derived from the tangle's first `entry_count`
    /// entries, which need not be durable yet. It does nothing for a tangle that is not stored.
    ///
    /// The rows are readable at once. A crash undoes the latest calls, each as a whole.
    pub fn put_rows(
        &mut self,
        tangle: &TangleId,
        entry_count: u32,
        rows: impl IntoIterator<Item = (RowKey, Option<Bytes>)>,
    ) {
        let Some(state) = self.tangles.get_mut(tangle) else { return };
        let (Some(number), store) = (state.number, &mut self.rows) else { return };
        let TangleRows { space, first_run, entry_count: previous_count } = state.rows.unwrap_or_else(|| {
            store.tree.add_space(store.next_space);
            store.next_space += 1;
            TangleRows { space: store.next_space - 1, first_run: store.tree.get_next_run_number(), entry_count: 0 }
        });
        let (entry_count, epoch) = (entry_count.max(previous_count), self.index.get_epoch(number));
        state.rows = Some(TangleRows { space, first_run, entry_count });
        store.entry_count = store.entry_count + u64::from(entry_count) - u64::from(previous_count);
        let descriptor = encode_value(&SpaceDescriptor { tangle: *tangle, number, epoch, entry_count });
        store.tree.put_cell(GLOBAL_SPACE, &space.to_be_bytes(), Cell::new(Some(descriptor.into())));
        rows.into_iter().for_each(|(key, value)| store.tree.put_cell(space, &key, Cell::new(value)));
    }

    /// Returns the highest `entry_count` of the `put_rows` calls whose rows exist, or 0.
    pub fn get_row_entry_count(&self, tangle: &TangleId) -> u32 {
        self.tangles.get(tangle).and_then(|state| state.rows).map_or(0, |rows| rows.entry_count)
    }

    /// Returns a handle that sees later `put_rows` calls too, from the tangle's first one until `clear_rows`.
    pub fn get_row_reader(&self, tangle: &TangleId) -> RowReader {
        let rows = self.tangles.get(tangle).and_then(|state| state.rows);
        let tree = self.rows.tree.get_reader().clone().with_first_run(rows.map_or(0, |rows| rows.first_run));
        RowReader { tree, space: rows.map(|rows| rows.space) }
    }

    /// Reads one row. Unlike a [`RowReader`], it can be parked, and it discards the tangle's rows if they are damaged.
    pub fn get_row(&mut self, tangle: &TangleId, key: &[u8]) -> crate::Result<Option<Bytes>> {
        self.read_rows(tangle, key, RowReader::get_row)
    }

    /// Like [`get_row`](Self::get_row), for the rows whose keys start with `prefix`, ascending.
    pub fn list_rows(&mut self, tangle: &TangleId, prefix: &[u8]) -> crate::Result<Vec<(RowKey, Bytes)>> {
        self.read_rows(tangle, prefix, |reader, prefix| reader.scan_rows(prefix, prefix.len()).collect())
    }

    fn read_rows<T: Default + 'static>(
        &mut self,
        tangle: &TangleId,
        key: &[u8],
        read: fn(&RowReader, &[u8]) -> io::Result<T>,
    ) -> crate::Result<T> {
        if !self.contains_tangle(tangle) {
            return Ok(T::default());
        }
        // Opening the graph may discard the rows, which makes an earlier reader invalid.
        self.open_graph(tangle, self.may_wait())?;
        let (reader, key) = (self.get_row_reader(tangle), RowKey::from_slice(key));
        let result = self.read_or_park(tangle, move |may_wait| {
            read(&if may_wait { reader.clone() } else { reader.clone().without_blocking() }, &key)
        });
        result.map_err(|error| match error {
            StoreError::Io(error) if error.kind() == io::ErrorKind::InvalidData => {
                self.report_damaged_rows(tangle, self.may_wait())
            }
            error => error,
        })
    }

    /// Deletes all rows of the tangle. Its earlier readers must not be used again.
    pub fn clear_rows(&mut self, tangle: &TangleId) {
        if let Some(rows) = self.tangles.get_mut(tangle).and_then(|state| state.rows.take()) {
            self.rows.remove_space(rows);
            self.tangles[tangle].number.inspect(|number| self.rows.paged_entries.remove_tangle(*number));
        }
    }

    /// Assigns the stored spaces to their tangles, and discards those that the log no longer supports.
    pub(super) fn load_row_spaces(&mut self) -> io::Result<()> {
        let (reader, mut has_stale_rows) = (self.rows.tree.get_reader().clone(), false);
        for row in reader.pin_version().scan_rows(GLOBAL_SPACE, &[], 0) {
            match row {
                Ok((key, value)) => has_stale_rows |= self.load_row_space(&key, &value).is_none(),
                Err(error) if DamagedRows::find_in(&error).is_some() => {
                    self.list_tangles().iter().for_each(|tangle| self.clear_rows(tangle));
                    self.rows.tree.clear_rows();
                    has_stale_rows = true;
                }
                Err(error) => return Err(error),
            }
        }
        if has_stale_rows {
            // Other entries will take the indexes of the lost ones, after which the stale rows would look valid.
            self.rows.tree.remove_manifest()?;
            self.rows.is_flush_requested = true;
        }
        Ok(())
    }

    /// Returns `None` if the rows were derived from entries that the log has lost.
    fn load_row_space(&mut self, key: &[u8], value: &[u8]) -> Option<()> {
        let SpaceDescriptor { tangle, number, epoch, entry_count } = postcard::from_bytes(value).ok()?;
        let rows = TangleRows { space: Space::from_be_bytes(key.try_into().ok()?), first_run: 0, entry_count };
        self.rows.tree.add_space(rows.space);
        self.rows.entry_count += u64::from(entry_count);
        let has_entries = entry_count <= self.get_durable_count(&tangle) && epoch == self.index.get_epoch(number);
        let state = self.tangles.get_mut(&tangle).filter(|state| state.number == Some(number));
        let is_superseded =
            (state.is_none() && number < self.next_tangle_number) || epoch < self.index.get_epoch(number);
        let Some(state) = state.filter(|_| has_entries) else {
            self.rows.remove_space(rows);
            return is_superseded.then_some(());
        };
        state.rows = Some(rows);
        Some(())
    }

    pub(super) fn start_row_flush(&mut self) -> Option<MergeTask> {
        let rows = &mut self.rows;
        let is_due = rows.is_flush_requested
            || rows.tree.get_unfrozen_bytes() >= self.options.max_memtable_bytes
            || rows.tree.needs_flush_to_reclaim();
        if is_due && !rows.tree.has_frozen_rows() {
            rows.tree.freeze_rows();
            rows.paged_entries.record_freeze();
            (rows.awaited_commit, rows.is_flush_requested) = (self.commits.get_last_needed_number(), false);
        }
        (rows.tree.has_frozen_rows() && self.commits.is_durable(rows.awaited_commit))
            .then(|| rows.tree.start_flush(encode_value(&rows.next_space)))
    }

    /// Schedules a rebuild for the tangles whose rows the task found damaged.
    pub(super) fn finish_row_task(&mut self, outcome: MergeOutcome) -> io::Result<()> {
        let Err(error) = self.rows.tree.finish_task(outcome) else {
            if !self.rows.tree.has_frozen_rows() {
                self.rows.paged_entries.record_flush();
            }
            return Ok(());
        };
        if let Some(DamagedRows { spaces, .. }) = DamagedRows::find_in(&error) {
            let is_affected = |rows: TangleRows| spaces.contains(&GLOBAL_SPACE) || spaces.contains(&rows.space);
            let affected = self.tangles.iter().filter(|(_, state)| state.rows.is_some_and(is_affected));
            for tangle in Vec::from_iter(affected.map(|(tangle, _)| *tangle)) {
                self.report_damaged_rows(&tangle, true);
            }
        }
        Err(error)
    }
}
