//! Pages in display order: ascending `(order_times, depth, timestamp, id)`.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use foldhash::HashSet;

use super::log::{EntryKind, Log, OrderTimes};
use super::{Graph, PageFilter};
use crate::PostId;
use crate::index_table::get_allocated_bytes;

fn get_sort_key(log: &Log, index: u32) -> (OrderTimes, u32, u64, &PostId) {
    let entry = log.get_entry(index);
    (entry.order_times, entry.depth, log.get_timestamp(index), log.get_id(index))
}

/// The sorted log indexes. Only a page request builds or updates it, so a relay never pays for it.
#[derive(Clone, Default)]
pub(super) struct DisplayIndex {
    sorted: Vec<u32>,
    /// The length of the log prefix that `sorted` covers.
    covered_count: u32,
}

impl DisplayIndex {
    /// Merges the new entries in from the end, which moves each old index at most once.
    fn merge_new_entries(&mut self, log: &Log) {
        let mut added: Vec<(u64, u32)> = (self.covered_count..log.len())
            .filter(|&index| log.get_entry(index).kind != EntryKind::Linked)
            .map(|index| (log.get_entry(index).order_times.get_first(), index))
            .collect();
        added.sort_unstable_by(|left, right| {
            left.0.cmp(&right.0).then_with(|| get_sort_key(log, left.1).cmp(&get_sort_key(log, right.1)))
        });
        let mut end = self.sorted.len();
        self.sorted.resize(end + added.len(), 0);
        for (rank, &(_, index)) in added.iter().enumerate().rev() {
            let start = count_preceding(log, &self.sorted[..end], index);
            self.sorted.copy_within(start..end, start + rank + 1);
            self.sorted[start + rank] = index;
            end = start;
        }
        self.covered_count = log.len();
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        get_allocated_bytes(&self.sorted)
    }
}

/// Returns the number of `sorted` entries that precede entry `index`.
fn count_preceding(log: &Log, sorted: &[u32], index: u32) -> usize {
    let is_preceding = |&other: &u32| get_sort_key(log, other) < get_sort_key(log, index);
    if sorted.last().is_none_or(is_preceding) { sorted.len() } else { sorted.partition_point(is_preceding) }
}

impl Graph {
    /// Compares two entries in display order.
    pub fn compare_display_order(&self, left: u32, right: u32) -> Ordering {
        get_sort_key(&self.log, left).cmp(&get_sort_key(&self.log, right))
    }

    /// Returns, in display order, the first `limit` posts after entry `after`, or from the start.
    pub fn list_page_after(&self, after: Option<u32>, limit: usize, filter: PageFilter) -> Vec<u32> {
        let mut display_index = self.display_index.borrow_mut();
        display_index.merge_new_entries(&self.log);
        let start = after.map_or(0, |after| count_preceding(&self.log, &display_index.sorted, after));
        let candidates = display_index.sorted[start..].iter().copied().filter(|&index| Some(index) != after);
        self.select_page(candidates, limit, filter)
    }

    /// Returns, in display order, the last `limit` posts before entry `before`, or before the end.
    pub fn list_page_before(&self, before: Option<u32>, limit: usize, filter: PageFilter) -> Vec<u32> {
        let mut page = if let Some(before) = before {
            let mut display_index = self.display_index.borrow_mut();
            display_index.merge_new_entries(&self.log);
            let end = count_preceding(&self.log, &display_index.sorted, before);
            self.select_page(display_index.sorted[..end].iter().rev().copied(), limit, filter)
        } else {
            self.select_page(self.iterate_from_newest(), limit, filter)
        };
        page.reverse();
        page
    }

    fn select_page(&self, candidates: impl Iterator<Item = u32>, limit: usize, filter: PageFilter) -> Vec<u32> {
        candidates.filter(|&index| filter == PageFilter::AllKinds || self.is_content(index)).take(limit).collect()
    }

    /// Iterates in descending order without the sorted index. Children sort after their parents, so
    /// the next post is always a head or a parent of a post that has been returned.
    fn iterate_from_newest(&self) -> impl Iterator<Item = u32> {
        let create_item = |index| (get_sort_key(&self.log, index), index);
        let mut frontier: BinaryHeap<_> = self.list_heads().into_iter().map(create_item).collect();
        let mut visited = HashSet::default();
        std::iter::from_fn(move || {
            let (_, index) = frontier.pop()?;
            frontier.extend(
                self.get_parents(index).iter().copied().filter(|&parent| visited.insert(parent)).map(create_item),
            );
            Some(index)
        })
    }
}
