//! The valid posts in arrival order: 108 bytes a post, 4 bytes an edge, and a hash index.

mod checkpoint;
mod order_times;

use std::ops::Range;

use self::checkpoint::CheckpointCache;
pub(super) use self::order_times::OrderTimes;
use crate::authorization::{ControlSet, NONE, Proofs};
use crate::index_table::{IndexTable, get_allocated_bytes};
use crate::segmented_vec::SegmentedVec;
use crate::{IdPrefix, PostId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EntryKind {
    Content,
    Merge,
    /// A control post of the graph's own tangle.
    Control,
    /// An identity post in a feed's log.
    Linked,
}

/// Restored entries enter the hash index in groups of this size, so that their cache misses overlap.
const INDEXING_GROUP_SIZE: usize = 64;
/// From this size the hash index moves to a larger table in steps, so that no append takes milliseconds.
const MIN_GRADUAL_GROWTH_ENTRIES: usize = 1 << 14;
const ENTRIES_MOVED_PER_APPEND: usize = 32;

/// What a child reads from its parent.
#[derive(Clone)]
pub(super) struct Entry {
    pub order_times: OrderTimes,
    pub depth: u32,
    /// The control posts in the causal past, including this post if it is one.
    pub history: ControlSet,
    /// The first entry that names this one as a parent or link, or [`NONE`].
    first_child: u32,
    pub kind: EntryKind,
}

#[derive(Clone)]
struct EntryDetail {
    timestamp: u64,
    proofs: Proofs,
    /// The entry's parents and then its links start at this position of `Log::edges`.
    edge_start: u32,
    parent_count: u16,
    link_count: u16,
}

pub(super) struct NewEntry<'a> {
    pub id: PostId,
    pub kind: EntryKind,
    pub timestamp: u64,
    pub parents: &'a [u32],
    pub links: &'a [u32],
    pub history: ControlSet,
    pub proofs: Proofs,
}

#[derive(Clone, Default)]
pub(super) struct Log {
    ids: SegmentedVec<PostId>,
    entries: SegmentedVec<Entry>,
    details: SegmentedVec<EntryDetail>,
    edges: SegmentedVec<u32>,
    /// By log index: the number of edges that name the entry.
    child_counts: Vec<u32>,
    /// Indexes a prefix of `ids` that lacks fewer than [`INDEXING_GROUP_SIZE`].
    table: IndexTable,
    /// While a large `table` is nearly full: its successor, which indexes a growing prefix of `ids`.
    next_table: Option<Box<IndexTable>>,
    /// Ascending: every entry without a child, and a bounded number of former heads.
    head_candidates: Vec<u32>,
    head_count: usize,
    /// Ascending: the control and `merge` posts.
    non_content_indexes: Vec<u32>,
    checkpoint_cache: CheckpointCache,
}

impl Log {
    pub fn len(&self) -> u32 {
        self.entries.len()
    }

    pub fn get_entry(&self, index: u32) -> &Entry {
        &self.entries[index]
    }

    pub fn get_timestamp(&self, index: u32) -> u64 {
        self.details[index].timestamp
    }

    pub fn get_id(&self, index: u32) -> &PostId {
        &self.ids[index]
    }

    pub fn get_proofs(&self, index: u32) -> Proofs {
        self.details[index].proofs
    }

    #[inline]
    pub fn find_index(&self, id: &PostId) -> Option<u32> {
        let find_unindexed = || (self.table.len() as u32..self.len()).find(|&index| self.get_id(index) == id);
        self.find_indexed(id).or_else(find_unindexed)
    }

    /// Like `find_index`, but may miss the latest entries.
    #[inline]
    pub fn find_indexed(&self, id: &PostId) -> Option<u32> {
        self.table.find_index(id, |index| self.get_id(index))
    }

    /// Iterates over the entries that share the hashed prefix of `id`, and over a few others.
    pub fn iterate_candidates(&self, id: &PostId) -> impl Iterator<Item = u32> {
        self.table.iterate_candidates(id).chain(self.table.len() as u32..self.len())
    }

    /// Returns the one entry with `prefix` that `is_eligible`, or `None` if there is none or several.
    pub fn find_by_prefix(&self, prefix: &IdPrefix, is_eligible: impl Fn(u32) -> bool) -> Option<u32> {
        let key = PostId(std::array::from_fn(|offset| prefix[offset % prefix.len()]));
        let candidates = self.iterate_candidates(&key);
        let mut matches = candidates.filter(|&index| self.get_id(index).get_prefix() == *prefix && is_eligible(index));
        matches.next().filter(|_| matches.next().is_none())
    }

    /// Like `find_index`, for an ID that is often the last entry's.
    pub fn find_parent_index(&self, id: &PostId) -> Option<u32> {
        self.len().checked_sub(1).filter(|&last| self.get_id(last) == id).or_else(|| self.find_index(id))
    }

    /// Adds the remaining entries to the hash index, which makes lookups of absent IDs faster.
    pub fn update_table(&mut self) {
        let (get_id, entry_count) = (|index: u32| &self.ids[index], self.ids.len() as usize);
        if entry_count == self.table.len() {
            return;
        }
        let free_count = self.table.capacity().saturating_sub(entry_count);
        if entry_count >= MIN_GRADUAL_GROWTH_ENTRIES && free_count < entry_count / ENTRIES_MOVED_PER_APPEND {
            let next_table =
                self.next_table.get_or_insert_with(|| IndexTable::with_capacity(3 * entry_count / 2).into());
            next_table.extend_dense_table(entry_count.saturating_sub(free_count * ENTRIES_MOVED_PER_APPEND), get_id);
            if let Some(next_table) = self.next_table.take_if(|_| free_count == 0) {
                self.table = *next_table;
            }
        }
        self.table.grow_dense_table(entry_count, get_id);
        self.table.extend_dense_table(entry_count, get_id);
    }

    /// Returns the parents and then the links.
    pub fn get_edges(&self, index: u32) -> &[u32] {
        let detail = &self.details[index];
        self.edges.get_slice(detail.edge_start, usize::from(detail.parent_count + detail.link_count))
    }

    pub fn split_edges(&self, index: u32) -> (&[u32], &[u32]) {
        self.get_edges(index).split_at(self.details[index].parent_count.into())
    }

    pub fn get_head_count(&self) -> usize {
        self.head_count
    }

    pub fn get_content_count(&self) -> u32 {
        self.len() - self.non_content_indexes.len() as u32
    }

    pub fn list_non_content_indexes(&self, range: Range<u32>) -> &[u32] {
        let count_below = |bound| self.non_content_indexes.partition_point(|&index| index < bound);
        &self.non_content_indexes[count_below(range.start)..count_below(range.end.max(range.start))]
    }

    pub fn iterate_heads(&self) -> impl Iterator<Item = u32> {
        self.head_candidates.iter().copied().filter(|&index| self.child_counts[index as usize] == 0)
    }

    pub fn reserve(&mut self, entry_count: usize) {
        self.next_table = None;
        self.table.grow_dense_table(self.ids.len() as usize + entry_count, |index| &self.ids[index]);
    }

    /// Appends a post that is not in the log, and returns its index.
    pub fn append_entry(&mut self, entry: NewEntry) -> u32 {
        let NewEntry { id, kind, timestamp, parents, links, history, proofs } = entry;
        let index = self.len();
        let (mut inherited_times, mut depth) = (OrderTimes::default(), 0);
        for &parent in parents {
            let parent = self.get_entry(parent);
            inherited_times = inherited_times.max(parent.order_times);
            depth = depth.max(parent.depth + 1);
        }
        for &ancestor in parents.iter().chain(links) {
            let first_child = &mut self.entries[ancestor].first_child;
            self.head_count -= usize::from(*first_child == NONE);
            *first_child = index.min(*first_child);
            self.child_counts[ancestor as usize] += 1;
        }
        self.child_counts.push(0);
        let edge_start = self.edges.push_slices(parents, links);
        let (parent_count, link_count) = (parents.len() as u16, links.len() as u16);
        self.details.push(EntryDetail { timestamp, proofs, edge_start, parent_count, link_count });

        let order_times = inherited_times.derive_child(timestamp);
        self.entries.push(Entry { order_times, depth, history, first_child: NONE, kind });
        self.ids.push(id);
        if self.ids.len() as usize - self.table.len() >= INDEXING_GROUP_SIZE {
            self.update_table();
        }
        if kind != EntryKind::Content {
            self.non_content_indexes.push(index);
        }

        if self.head_candidates.len() > 2 * self.head_count + 2 {
            self.head_candidates.retain(|&index| self.entries[index].first_child == NONE);
        }
        self.head_candidates.push(index);
        self.head_count += 1;
        index
    }

    pub fn list_causal_past(&self, indexes: &[u32]) -> Vec<u32> {
        let bound = indexes.iter().max().map_or(0, |last| last + 1);
        let mut is_included = vec![false; bound as usize];
        indexes.iter().for_each(|&index| is_included[index as usize] = true);
        for index in (0..bound).rev() {
            if is_included[index as usize] {
                self.get_edges(index).iter().for_each(|&ancestor| is_included[ancestor as usize] = true);
            }
        }
        (0..bound).filter(|&index| is_included[index as usize]).collect()
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.ids.estimate_memory_bytes()
            + self.entries.estimate_memory_bytes()
            + self.details.estimate_memory_bytes()
            + self.edges.estimate_memory_bytes()
            + get_allocated_bytes(&self.child_counts)
            + self.checkpoint_cache.estimate_memory_bytes()
            + get_allocated_bytes(&self.head_candidates)
            + get_allocated_bytes(&self.non_content_indexes)
            + self.table.estimate_memory_bytes()
            + self.next_table.as_ref().map_or(0, |table| table.estimate_memory_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_hash_index_grows_in_small_steps_and_finds_every_entry() {
        let (mut log, history, proofs) = (Log::default(), ControlSet::EMPTY, Proofs::ABSENT);
        let create_id = |index: u32| PostId(blake3::hash(&index.to_le_bytes()).into());
        for index in 0..4 * MIN_GRADUAL_GROWTH_ENTRIES as u32 {
            let (capacity, moved_count) =
                (log.table.capacity(), log.next_table.as_ref().map_or(0, |table| table.len()));
            let (id, kind) = (create_id(index), EntryKind::Content);
            log.append_entry(NewEntry { id, kind, timestamp: 0, parents: &[], links: &[], history, proofs });
            log.update_table();
            if capacity > MIN_GRADUAL_GROWTH_ENTRIES && log.table.capacity() > capacity {
                assert!(log.table.len() - moved_count <= 2 * ENTRIES_MOVED_PER_APPEND);
            }
        }
        assert!((0..log.len()).all(|index| log.find_index(&create_id(index)) == Some(index)));
    }

    #[test]
    fn prefix_names_an_entry_only_if_no_other_eligible_one_has_it() {
        let mut log = Log::default();
        // Entries 3 and 90 share a prefix, and only the first is in the table.
        for number in 0..100 {
            let mut id = PostId([number; 32]);
            id.0[..8].fill(if number == 90 { 3 } else { number });
            let (kind, proofs) = (EntryKind::Content, Proofs { key_grant: NONE, role_grant: NONE });
            let history = ControlSet::EMPTY;
            log.append_entry(NewEntry { id, kind, timestamp: 0, parents: &[], links: &[], history, proofs });
        }
        for _ in 0..2 {
            assert_eq!(log.find_by_prefix(&[3; 8], |_| true), None);
            assert_eq!(log.find_by_prefix(&[3; 8], |index| index < 90), Some(3));
            assert_eq!(log.find_by_prefix(&[3; 8], |index| index > 3), Some(90));
            assert_eq!(log.find_by_prefix(&[4; 8], |_| true), Some(4));
            log.update_table();
        }
    }
}
