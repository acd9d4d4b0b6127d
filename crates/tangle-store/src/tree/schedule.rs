//! Decides which runs to merge.

use super::Tree;
use super::merge::{Merge, MergeTask};

/// A tree is large from this multiple of `min_retained_bytes` on, so the runs that wait add under a third to its size.
const MIN_BATCHING_FACTOR: u64 = 4;
/// A run of this fraction of `min_retained_bytes` counts as a whole flush. It bounds the number of runs that wait.
const WHOLE_FLUSH_DIVISOR: u64 = 12;

impl Tree {
    /// Returns the next step of a merge of at most `max_bytes`, if one is due. A run is merged with all newer ones
    /// once they are as large as it, so the number of runs and the rewrites of a row are logarithmic.
    pub fn start_merge(&mut self, max_bytes: u64) -> Option<MergeTask> {
        if self.idle_max_bytes == Some(max_bytes) {
            return None;
        }
        let task = self.select_merge(max_bytes).map(|merge| self.create_task(merge, self.header.clone()));
        self.idle_max_bytes = task.is_none().then_some(max_bytes);
        task
    }

    fn select_merge(&mut self, max_bytes: u64) -> Option<Merge> {
        let live_spaces = self.flushed_spaces.clone()?;
        let max_bytes = max_bytes.min(self.max_merge_bytes);
        let is_full_merge_due = self.has_much_garbage() || self.is_full_merge_pending();
        let full_count = (is_full_merge_due && !self.has_frozen_rows()).then_some(self.version.runs.len());
        let retained_bytes = self.options.min_retained_bytes;
        let is_large = self.get_disk_bytes() / MIN_BATCHING_FACTOR >= retained_bytes;
        // In a large tree, whole flushes wait until one merge of them can be retained, so their values are copied once.
        let waits =
            |bytes, total| is_large && bytes >= retained_bytes / WHOLE_FLUSH_DIVISOR && total < retained_bytes / 4 * 5;
        let is_due = |bytes, total| total >= 2 * bytes && !waits(bytes, total);
        let totals = (1..).zip(self.iterate_run_totals()).take_while(|(_, (_, total))| *total <= max_bytes);
        let due = totals.filter(|(count, (bytes, total))| is_due(*bytes, *total) || Some(*count) == full_count).last();
        // The smaller merge goes first. Otherwise a large run would be rewritten for each small merge that waits below it.
        let waiting_bytes = self.merges.last().map_or(u64::MAX, Merge::get_input_bytes);
        match due.filter(|(_, (_, total))| *total < waiting_bytes) {
            Some((run_count, _)) => Some(self.create_merge(Vec::new(), run_count, live_spaces)),
            None => self.merges.pop_if(|merge| merge.get_input_bytes() <= max_bytes),
        }
    }

    /// Yields the size of each run that is newer than all unfinished merges, and the total size up to it.
    pub(super) fn iterate_run_totals(&self) -> impl Iterator<Item = (u64, u64)> {
        let first_busy_run = self.merges.last().map(|merge| &merge.inputs.runs[0]);
        self.version.runs.iter().take_while(move |run| Some(*run) != first_busy_run).scan(0, |total, run| {
            let byte_count = self.version.measure_run(run);
            *total += byte_count;
            Some((byte_count, *total))
        })
    }
}
