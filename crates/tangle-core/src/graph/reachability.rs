//! Whether one entry is in the causal past of another.
//!
//! A control post is looked up in the descendant's history. For another post, a traversal descends from the
//! descendant. It ends at the post, or as soon as every earlier entry must be an ancestor. Its length thus follows the
//! concurrency around the descendant, and not the age of the post.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use super::Graph;
use super::log::{EntryKind, Log};
use crate::limits::MAX_PAST_CACHE_BYTES;
use crate::paging::get_allocated_bytes;

/// A traversal skips a longer run of entries that are not ancestors, and then cannot end early.
const MAX_VISITED_GAP: u32 = 4096;
/// More entries than this are compared in one traversal of all entries between them, and not pair by pair.
const MAX_PAIRWISE_COUNT: usize = 16;

#[derive(Clone, Default)]
pub(super) struct PastCache {
    /// By the descendant's log index.
    traversals: BTreeMap<u32, Traversal>,
    traversal_bytes: usize,
}

impl PastCache {
    pub fn estimate_memory_bytes(&self) -> usize {
        self.traversal_bytes + 2 * self.traversals.len() * size_of::<(u32, Traversal)>()
    }
}

/// A resumable descending traversal of the past of entry `start`.
///
/// An earlier entry outside that past is a head of the log that ends at `start`, or a parent of another such entry.
#[derive(Clone)]
struct Traversal {
    start: u32,
    /// The entries from this index up to `start` have been visited.
    position: u32,
    /// Bit `d` is set if the visited entry `start - d` is an ancestor.
    bits: Vec<u64>,
    /// The known ancestors below `position`.
    frontier: BTreeSet<u32>,
    unvisited_head_count: u32,
    /// The parents below `position` of the visited entries that are not ancestors, unless they are in `frontier`. An
    /// encrypted post has its epoch, which may be very old, as a parent.
    outside_parents: BTreeSet<u32>,
    has_skipped_entries: bool,
    counted_bytes: usize,
}

impl Traversal {
    fn new(log: &Log, start: u32) -> Self {
        Self {
            start,
            position: start + 1,
            bits: Vec::new(),
            frontier: BTreeSet::from([start]),
            unvisited_head_count: log.get_entry(start).head_count,
            outside_parents: BTreeSet::new(),
            // In format 2, the heads say nothing about the entries that a traversal visits.
            has_skipped_entries: log.content_index.is_some(),
            counted_bytes: 0,
        }
    }

    fn is_ancestor(&mut self, log: &Log, target: u32) -> bool {
        while self.position > target {
            let are_all_ancestors =
                self.unvisited_head_count == 0 && self.outside_parents.is_empty() && !self.has_skipped_entries;
            if are_all_ancestors || self.frontier.contains(&target) {
                return true;
            }
            match self.frontier.last() {
                Some(&next) if next > target && self.position - next > MAX_VISITED_GAP => {
                    (self.position, self.has_skipped_entries) = (next + 1, true);
                }
                Some(&next) if next > target => self.visit_next_entry(log),
                next => return next == Some(&target),
            }
        }
        let distance = self.start - target;
        self.bits.get(distance as usize / 64).is_some_and(|word| word >> (distance % 64) & 1 == 1)
    }

    fn visit_next_entry(&mut self, log: &Log) {
        // This is the only read, so a page fault leaves the traversal unchanged.
        let entry = log.get_entry(self.position - 1);
        self.position -= 1;
        self.unvisited_head_count = self.unvisited_head_count.saturating_sub(u32::from(entry.first_child > self.start));
        self.outside_parents.remove(&self.position);
        if !self.frontier.remove(&self.position) {
            self.outside_parents.extend(entry.get_parents().iter().filter(|parent| !self.frontier.contains(parent)));
            return;
        }
        entry.get_parents().iter().for_each(|parent| _ = self.outside_parents.remove(parent));
        self.frontier.extend(entry.get_parents());
        let distance = self.start - self.position;
        self.bits.resize(distance as usize / 64 + 1, 0);
        self.bits[distance as usize / 64] |= 1 << (distance % 64);
    }
}

impl Graph {
    /// Returns whether entry `ancestor` is in the causal past of entry `descendant`. No entry is in its own past.
    pub fn is_in_past(&self, ancestor: u32, descendant: u32) -> bool {
        if ancestor >= descendant {
            return false;
        }
        let (earlier, later) = (self.log.get_entry(ancestor), self.log.get_entry(descendant));
        if let Some(control) = earlier.kind.get_control() {
            return self.authority.sets.contains(later.history, control);
        }
        if earlier.has_signed_order {
            // Its only descendants are the changes of itself or of its target.
            let target = if earlier.kind == EntryKind::Content { Some(ancestor) } else { self.get_target(ancestor) };
            if target.is_none() || target != self.get_target(descendant) {
                return false;
            }
        } else if earlier.first_child > descendant {
            return false;
        }
        if earlier.depth >= later.depth {
            return false;
        }
        if (later.head_count == 1 && !later.has_signed_order) || later.get_parents().contains(&ancestor) {
            return true;
        }
        let cache = &mut *self.past_cache.borrow_mut();
        if cache.estimate_memory_bytes() > MAX_PAST_CACHE_BYTES && !cache.traversals.contains_key(&descendant) {
            *cache = PastCache::default();
        }
        let traversal = cache.traversals.entry(descendant).or_insert_with(|| Traversal::new(&self.log, descendant));
        let is_ancestor = traversal.is_ancestor(&self.log, ancestor);
        let byte_count = get_allocated_bytes(&traversal.bits)
            + 2 * (traversal.frontier.len() + traversal.outside_parents.len()) * size_of::<u32>();
        cache.traversal_bytes =
            cache.traversal_bytes + byte_count - std::mem::replace(&mut traversal.counted_bytes, byte_count);
        is_ancestor
    }

    /// Returns, ascending, those of `indexes` that are in the past of no other.
    pub fn list_maximal(&self, indexes: &[u32]) -> Vec<u32> {
        let mut candidates: BTreeSet<u32> = indexes.iter().copied().collect();
        let mut frontier: BinaryHeap<u32> =
            indexes.iter().flat_map(|&index| self.get_parents(index)).copied().collect();
        frontier.iter().for_each(|parent| _ = candidates.remove(parent));
        if candidates.len() <= MAX_PAIRWISE_COUNT {
            let is_maximal = |&index: &u32| !candidates.iter().rev().any(|&other| self.is_in_past(index, other));
            return candidates.iter().copied().filter(is_maximal).collect();
        }
        let min_depth = candidates.iter().map(|&index| self.log.get_entry(index).depth).min();
        let mut previous = None;
        while let Some(index) = frontier.pop().filter(|index| candidates.first() <= Some(index)) {
            candidates.remove(&index);
            if previous.replace(index) != Some(index) && Some(self.log.get_entry(index).depth) > min_depth {
                frontier.extend(self.get_parents(index));
            }
        }
        candidates.into_iter().collect()
    }

    /// Returns whether entry `index` is one of `descendants` or in the causal past of one.
    pub fn is_in_past_of_any(&self, index: u32, descendants: &[u32]) -> bool {
        descendants.iter().any(|&descendant| index == descendant || self.is_in_past(index, descendant))
    }
}
