//! The `concurrent_with_revocation` label, which asks whether a content post is in a revocation's past.

use foldhash::HashMap;

use super::Graph;
use crate::Role;
use crate::authorization::NONE;
use crate::index_table::get_allocated_bytes;
use crate::limits::MAX_PAST_CACHE_BYTES;

/// Up to this distance in the log, a traversal is cheaper than building `PastCache::first_observers`.
const MAX_TRAVERSAL_DISTANCE: u32 = 16_384;

#[derive(Clone, Default)]
pub(super) struct PastCache {
    /// For each entry, the control index of the first revocation that has it in its past, or [`NONE`].
    first_observers: Vec<u32>,
    /// The number of the tangle's own control posts that `first_observers` covers.
    covered_count: usize,
    /// By the revocation's log index.
    traversals: HashMap<u32, Traversal>,
    traversal_bytes: usize,
}

impl PastCache {
    pub fn estimate_memory_bytes(&self) -> usize {
        get_allocated_bytes(&self.first_observers) + self.traversal_bytes
    }
}

/// A resumable descending traversal of one post's past. Bit `d` stands for the entry `d` before it.
#[derive(Clone)]
struct Traversal {
    bits: Vec<u64>,
    /// The bits up to this distance are final.
    distance: u32,
}

impl Traversal {
    fn is_set(&self, distance: u32) -> bool {
        self.bits.get(distance as usize / 64).is_some_and(|word| word >> (distance % 64) & 1 == 1)
    }

    fn is_reachable(&mut self, graph: &Graph, start: u32, target: u32) -> bool {
        while self.distance < start - target {
            if self.is_set(self.distance) {
                for parent_distance in graph.get_parents(start - self.distance).iter().map(|parent| start - parent) {
                    let word = parent_distance as usize / 64;
                    self.bits.resize(self.bits.len().max(word + 1), 0);
                    self.bits[word] |= 1 << (parent_distance % 64);
                }
            }
            self.distance += 1;
        }
        self.is_set(start - target)
    }
}

impl Graph {
    /// Returns whether entry `index` is a `content` post whose key can no longer write in the feed,
    /// and that a revocation of its key or role had not seen.
    pub fn is_concurrent_with_revocation(&self, index: u32) -> bool {
        self.is_content(index) && self.is_late(index)
    }

    /// Applies the label's rule to a `content` or `merge` post. A control post is never late.
    pub fn is_late(&self, index: u32) -> bool {
        self.find_concurrent_revocation(index).is_some()
    }

    /// Returns the control index of a revocation that causes the label.
    pub(super) fn find_concurrent_revocation(&self, index: u32) -> Option<u32> {
        let (authority, proofs) = (&self.authority, self.log.get_proofs(index));
        if self.is_control(index) {
            return None;
        }
        let is_writer = || {
            let identity = authority.get_grant_subject(proofs.role_grant).get_identity();
            !authority.is_cancelled(proofs.role_grant, self.history) || self.get_role(&identity) >= Some(Role::Writer)
        };
        if !authority.is_cancelled(proofs.key_grant, self.history) && is_writer() {
            return None;
        }
        let mut revocations = authority.list_ending_revocations(proofs, 0).into_iter();
        revocations.find(|&revocation| !self.is_in_past_of_revocation(index, revocation))
    }

    fn is_in_past_of_revocation(&self, index: u32, revocation: u32) -> bool {
        let control = self.authority.get_control(revocation);
        if index > control.log_index {
            return false;
        }
        let cache = &mut *self.past_cache.borrow_mut();
        if control.log_index - index > MAX_TRAVERSAL_DISTANCE {
            self.update_first_observers(cache);
            let observer = cache.first_observers[index as usize];
            // An honest revocation has all earlier ones in its past, so one of these two cases applies.
            if observer > revocation {
                return false;
            }
            if self.authority.sets.contains(control.history, observer) {
                return true;
            }
        }
        if cache.traversal_bytes > MAX_PAST_CACHE_BYTES {
            cache.traversals.clear();
            cache.traversal_bytes = 0;
        }
        let traversal = cache.traversals.entry(control.log_index).or_insert(Traversal { bits: vec![1], distance: 0 });
        let previous_length = traversal.bits.len();
        let is_reachable = traversal.is_reachable(self, control.log_index, index);
        cache.traversal_bytes += (traversal.bits.len() - previous_length) * size_of::<u64>();
        is_reachable
    }

    /// Visits each entry once in the life of the graph.
    fn update_first_observers(&self, cache: &mut PastCache) {
        cache.first_observers.resize(self.len() as usize, NONE);
        for &control_index in &self.own_controls[cache.covered_count..] {
            let control = self.authority.get_control(control_index);
            let mut stack = if control.post.kind().is_revocation() { vec![control.log_index] } else { Vec::new() };
            while let Some(index) = stack.pop() {
                for &parent in self.get_parents(index) {
                    if cache.first_observers[parent as usize] == NONE {
                        cache.first_observers[parent as usize] = control_index;
                        stack.push(parent);
                    }
                }
            }
        }
        cache.covered_count = self.own_controls.len();
    }
}
