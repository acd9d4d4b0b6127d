//! Immutable sets of control indexes, stored as radix trees that share their nodes.
//!
//! A leaf is a 512-bit bitmap and an inner node has 16 children. An operation skips every subtree that its
//! operands share. A new node is shared with an equal operand or an equal recent node; exact interning
//! costs two cache misses a node (journal/authorization.md). Recursion is bounded by the height, at most 6.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::set_node::{FANOUT, Node, NodeRow};
use crate::paging::{PagedTable, Table, get_allocated_bytes};

/// The most entries of `Nodes::recent`: 64 KiB, which stays in the CPU's cache.
const MAX_RECENT_COUNT: usize = 8192;
const HEIGHT_SHIFT: u32 = 29;
/// The number of the leaf with every bit set. It has no row, so a recent history needs no old page.
const FULL_LEAF: u32 = 1;
const FIRST_STORED_NODE: u32 = 2;

type NodeList = SmallVec<[u32; 16]>;

/// A handle to a set in a [`SetArena`]: the least sufficient height, and the root's node number.
/// Equal sets may have different handles, except for the empty set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub(crate) struct ControlSet(pub u32);

/// The stored form has the height in its low bits, which keeps its varint short.
impl From<ControlSet> for u32 {
    fn from(set: ControlSet) -> Self {
        set.0.rotate_right(HEIGHT_SHIFT)
    }
}

impl From<u32> for ControlSet {
    fn from(stored: u32) -> Self {
        Self(stored.rotate_left(HEIGHT_SHIFT))
    }
}

impl ControlSet {
    pub const EMPTY: Self = Self(0);

    fn new(height: u32, node: u32) -> Self {
        Self(height << HEIGHT_SHIFT | node)
    }

    fn get_height(self) -> u32 {
        self.0 >> HEIGHT_SHIFT
    }

    fn get_node(self) -> u32 {
        self.0 & ((1 << HEIGHT_SHIFT) - 1)
    }
}

/// Returns the base-2 logarithm of the number of members that one slot covers at `height`.
fn get_slot_shift(height: u32) -> u32 {
    5 + 4 * height
}

fn get_slot(member: u32, height: u32) -> usize {
    (member >> get_slot_shift(height)) as usize % FANOUT
}

/// Compiles to a few vector instructions, where `==` calls `memcmp`.
fn are_equal(left: &Node, right: &Node) -> bool {
    left.iter().zip(right).fold(0, |difference, (left, right)| difference | (left ^ right)) == 0
}

fn get_required_height(member: u32) -> u32 {
    (u32::BITS - (member >> 9).leading_zeros()).div_ceil(4)
}

/// Owns the nodes. Creating a set changes no existing one, so every method takes `&self`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SetArena {
    nodes: RefCell<Nodes>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Nodes {
    /// Node `n` is at index `n - FIRST_STORED_NODE`.
    nodes: Table<NodeRow>,
    /// A direct-mapped cache of (hash, node number) for the nodes that are not in pages. A miss only costs a duplicate node.
    #[serde(skip)]
    recent: Vec<(u32, u32)>,
    #[serde(skip)]
    step_count: Cell<u64>,
}

impl SetArena {
    /// Returns a deterministic measure of the work so far: mostly the number of nodes read.
    pub fn get_step_count(&self) -> u64 {
        self.nodes.borrow().step_count.get()
    }

    /// Counts work that involves no set.
    pub fn add_steps(&self, step_count: usize) {
        self.nodes.borrow().step_count.update(|count| count + step_count as u64);
    }

    pub fn contains(&self, set: ControlSet, member: u32) -> bool {
        if get_required_height(member) > set.get_height() {
            return false;
        }
        let nodes = self.nodes.borrow();
        let word =
            (0..=set.get_height()).rev().fold(set.get_node(), |node, height| nodes.get(node)[get_slot(member, height)]);
        word >> (member % 32) & 1 == 1
    }

    /// Returns `set` with `members`, which must be ascending.
    pub fn insert_members(&self, set: ControlSet, members: &[u32]) -> ControlSet {
        let Some(&last) = members.last() else { return set };
        let height = set.get_height().max(get_required_height(last));
        let mut nodes = self.nodes.borrow_mut();
        let root = nodes.raise_root(set, height);
        ControlSet::new(height, nodes.insert_members(root, height, members))
    }

    pub fn compute_union(&self, sets: impl IntoIterator<Item = ControlSet>) -> ControlSet {
        let mut handles = NodeList::new();
        for set in sets {
            if set != ControlSet::EMPTY && handles.last() != Some(&set.0) {
                handles.push(set.0);
            }
        }
        if handles.len() < 2 {
            return handles.first().map_or(ControlSet::EMPTY, |&handle| ControlSet(handle));
        }
        let height = handles.iter().map(|&handle| ControlSet(handle).get_height()).fold(0, u32::max);
        let mut nodes = self.nodes.borrow_mut();
        handles.iter_mut().for_each(|handle| *handle = nodes.raise_root(ControlSet(*handle), height));
        ControlSet::new(height, nodes.compute_union(&handles, height))
    }

    /// Returns the least member of both sets.
    pub fn find_first_common(&self, left: ControlSet, right: ControlSet) -> Option<u32> {
        self.find_common::<false>(left, right)
    }

    /// Returns the greatest member of both sets.
    pub fn find_last_common(&self, left: ControlSet, right: ControlSet) -> Option<u32> {
        self.find_common::<true>(left, right)
    }

    fn find_common<const IS_LAST: bool>(&self, left: ControlSet, right: ControlSet) -> Option<u32> {
        if left == ControlSet::EMPTY {
            return None;
        }
        let (nodes, height) = (self.nodes.borrow(), left.get_height().min(right.get_height()));
        nodes.find_common::<IS_LAST>(nodes.lower_root(left, height), nodes.lower_root(right, height), height)
    }

    /// Returns the members of `set` that are at least `minimum` and not in `excluded`, ascending.
    pub fn list_members(&self, set: ControlSet, excluded: ControlSet, minimum: u32) -> Vec<u32> {
        let (mut nodes, height) = (self.nodes.borrow_mut(), set.get_height().max(excluded.get_height()));
        let roots = (nodes.raise_root(set, height), nodes.raise_root(excluded, height));
        let mut members = Vec::new();
        nodes.collect_members(roots, height, 0, minimum.into(), &mut members);
        members
    }

    pub fn count_members(&self, set: ControlSet) -> usize {
        self.nodes.borrow().count_members(set.get_node(), set.get_height())
    }

    pub fn get_table_mut(&mut self) -> &mut dyn PagedTable {
        &mut self.nodes.get_mut().nodes
    }

    /// Must follow the move of the nodes into pages, so that creating a node never reads one.
    pub fn forget_recent_nodes(&mut self) {
        self.nodes.get_mut().recent = Vec::new();
    }

    pub fn estimate_changed_bytes(&self) -> usize {
        let nodes = self.nodes.borrow();
        nodes.nodes.estimate_changed_bytes() + get_allocated_bytes(&nodes.recent)
    }
}

impl Nodes {
    fn get(&self, node: u32) -> &Node {
        self.step_count.update(|count| count + 1);
        match node {
            0 => &[0; FANOUT],
            FULL_LEAF => &[u32::MAX; FANOUT],
            _ => &self.nodes.get(node - FIRST_STORED_NODE).0,
        }
    }

    /// Returns the number of a nonzero node.
    fn intern_node(&mut self, node: Node) -> u32 {
        if are_equal(&node, &[u32::MAX; FANOUT]) {
            return FULL_LEAF;
        }
        let new_count = (self.nodes.len() - self.nodes.get_stored_count()) as usize;
        if self.recent.len() <= new_count.min(MAX_RECENT_COUNT - 1) {
            self.recent = vec![(0, 0); (2 * self.recent.len()).max(4)];
        }
        let hash = FixedState::default().hash_one(node);
        let (slot, tag) = (hash as usize & (self.recent.len() - 1), (hash >> 32) as u32);
        let (recent_tag, recent_number) = self.recent[slot];
        if recent_tag == tag && are_equal(self.get(recent_number), &node) {
            return recent_number;
        }
        let number = self.nodes.push(NodeRow(node)) + FIRST_STORED_NODE;
        assert!(number < 1 << HEIGHT_SHIFT, "the authorization states of one tangle exceed 32 GiB");
        self.recent[slot] = (tag, number);
        number
    }

    /// Returns the root of `set` as a tree of `height`, which is at least its own.
    fn raise_root(&mut self, set: ControlSet, height: u32) -> u32 {
        if set == ControlSet::EMPTY {
            return 0;
        }
        (set.get_height()..height).fold(set.get_node(), |child, _| {
            let mut node = [0; FANOUT];
            node[0] = child;
            self.intern_node(node)
        })
    }

    /// Returns the root of the part of `set` that a tree of `height` can hold.
    fn lower_root(&self, set: ControlSet, height: u32) -> u32 {
        (height..set.get_height()).fold(set.get_node(), |node, _| self.get(node)[0])
    }

    fn insert_members(&mut self, root: u32, height: u32, members: &[u32]) -> u32 {
        let mut node = *self.get(root);
        for group in members.chunk_by(|left, right| get_slot(*left, height) == get_slot(*right, height)) {
            let slot = &mut node[get_slot(group[0], height)];
            *slot = match height {
                0 => group.iter().fold(*slot, |word, member| word | 1 << (member % 32)),
                _ => self.insert_members(*slot, height - 1, group),
            };
        }
        self.intern_node(node)
    }

    /// Unites all roots in one pass, so that no intermediate union is stored. One must be nonzero.
    fn compute_union(&mut self, roots: &[u32], height: u32) -> u32 {
        let mut node = *self.get(roots[0]);
        if height == 0 {
            for &root in &roots[1..] {
                node.iter_mut().zip(self.get(root)).for_each(|(word, other)| *word |= other);
            }
        } else {
            let mut differences = [0; FANOUT];
            for &root in &roots[1..] {
                let other = self.get(root);
                (0..FANOUT).for_each(|slot| differences[slot] |= node[slot] ^ other[slot]);
            }
            let mut children = NodeList::new();
            for slot in (0..FANOUT).filter(|&slot| differences[slot] != 0) {
                children.clear();
                for child in roots.iter().map(|&root| self.get(root)[slot]) {
                    if child != 0 && children.last() != Some(&child) {
                        children.push(child);
                    }
                }
                node[slot] = if children.len() == 1 { children[0] } else { self.compute_union(&children, height - 1) };
            }
        }
        // Choosing the oldest of equal nodes makes duplicates disappear from later unions.
        let equal_roots = roots.iter().copied().filter(|&root| are_equal(self.get(root), &node));
        equal_roots.min().unwrap_or_else(|| self.intern_node(node))
    }

    fn find_common<const IS_LAST: bool>(&self, left: u32, right: u32, height: u32) -> Option<u32> {
        let (left, right) = (self.get(left), self.get(right));
        (0..FANOUT).map(|step| if IS_LAST { FANOUT - 1 - step } else { step }).find_map(|slot| {
            let offset = match (height, left[slot], right[slot]) {
                (_, 0, _) | (_, _, 0) => None,
                (0, left, right) if left & right == 0 => None,
                (0, left, right) if IS_LAST => Some((left & right).ilog2()),
                (0, left, right) => Some((left & right).trailing_zeros()),
                (_, left, right) => self.find_common::<IS_LAST>(left, right, height - 1),
            };
            offset.map(|offset| (slot as u32) << get_slot_shift(height) | offset)
        })
    }

    fn count_members(&self, root: u32, height: u32) -> usize {
        let count_slot = |&slot: &u32| match (height, slot) {
            (0, _) | (_, 0) => slot.count_ones() as usize,
            _ => self.count_members(slot, height - 1),
        };
        self.get(root).iter().map(count_slot).sum()
    }

    fn collect_members(&self, roots: (u32, u32), height: u32, base: u64, minimum: u64, members: &mut Vec<u32>) {
        let slot_size = 1 << get_slot_shift(height);
        for (slot, (&included, &excluded)) in self.get(roots.0).iter().zip(self.get(roots.1)).enumerate() {
            let start = base + slot as u64 * slot_size;
            if included == 0 || included == excluded || start + slot_size <= minimum {
                continue;
            }
            if height > 0 {
                self.collect_members((included, excluded), height - 1, start, minimum, members);
                continue;
            }
            let mut word = included & !excluded & (u32::MAX << minimum.saturating_sub(start));
            while word != 0 {
                members.push(start as u32 + word.trailing_zeros());
                word &= word - 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn repeating_an_operation_allocates_nothing() {
        let arena = SetArena::default();
        let [even, odd] = [0, 1].map(|start| (start..5000).step_by(2).collect::<Vec<u32>>());
        let compute_all =
            || arena.compute_union([&even, &odd].map(|half| arena.insert_members(ControlSet::EMPTY, half)));
        (0..10).for_each(|_| _ = compute_all());
        let (all, node_count) = (compute_all(), arena.nodes.borrow().nodes.len());
        assert_eq!((compute_all(), arena.nodes.borrow().nodes.len()), (all, node_count));
    }

    #[test]
    fn agrees_with_btree_sets_at_every_height() {
        let (arena, mut rng) = (SetArena::default(), ChaCha8Rng::seed_from_u64(1));
        let mut sets = vec![(ControlSet::EMPTY, BTreeSet::new())];
        for _ in 0..2000 {
            let [left, right, third] = [(); 3].map(|()| sets[rng.random_range(0..sets.len())].clone());
            let member = rng.random::<u32>() >> rng.random_range(0..32);
            assert_eq!(arena.contains(left.0, member), left.1.contains(&member));
            let common: Vec<u32> = left.1.intersection(&right.1).copied().collect();
            assert_eq!(arena.find_first_common(left.0, right.0), common.first().copied());
            assert_eq!(arena.find_last_common(left.0, right.0), common.last().copied());
            let expected: Vec<u32> = left.1.difference(&right.1).copied().filter(|&other| other >= member).collect();
            assert_eq!(arena.list_members(left.0, right.0, member), expected);

            let (set, members) = if rng.random_bool(0.7) {
                (arena.insert_members(left.0, &[member]), &left.1 | &BTreeSet::from([member]))
            } else {
                (arena.compute_union([left.0, right.0, third.0]), &(&left.1 | &right.1) | &third.1)
            };
            assert!(members.iter().all(|&member| arena.contains(set, member)));
            let sorted: Vec<u32> = members.iter().copied().collect();
            assert_eq!(arena.list_members(set, ControlSet::EMPTY, 0), sorted);
            assert_eq!(arena.count_members(set), members.len());
            sets.push((set, members));
        }
    }
}
