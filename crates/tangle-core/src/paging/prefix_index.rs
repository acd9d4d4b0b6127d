//! A multimap from 8 bytes of a hash to row indexes.
//!
//! New pairs are in a hash table. Stored ones are in a trie with 16 children a node, in which inner nodes hold pairs
//! too: a pair enters at the root, and a full node moves its largest group to that group's child. So a page is
//! rewritten for dozens of pairs at a time, where a hash table or a B-tree would rewrite one for each.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::page_cache::{Page, PageCache};
use super::{CachedPages, PageKey, PagedTable};
use crate::IdPrefix;

const DIGIT_BITS: u32 = 4;
const FANOUT: usize = 1 << DIGIT_BITS;
const MAX_DEPTH: u32 = u64::BITS / DIGIT_BITS;
const MAX_NODE_PAIRS: usize = 256;
const BUCKET_BITS: u32 = 5;
const PAIR_BYTES: usize = size_of::<Pair>();

#[derive(Clone, Copy)]
struct Pair {
    prefix: IdPrefix,
    index: u32,
}

impl Pair {
    #[inline]
    fn get_key(&self) -> u64 {
        u64::from_be_bytes(self.prefix)
    }
}

#[derive(Clone)]
struct Node {
    /// Page numbers. The root is page 0, so 0 stands for no child.
    children: [u32; FANOUT],
    /// Ascending by prefix.
    pairs: Vec<Pair>,
    /// The leading bits that all keys of `pairs` share. The next ones select a bucket.
    shared_bit_count: u32,
    /// The end of each bucket in `pairs`. A search of a whole node would miss the CPU cache five times.
    bucket_ends: [u16; 1 << BUCKET_BITS],
}

fn get_digit(key: u64, depth: u32) -> usize {
    (key.unbounded_shl(depth * DIGIT_BITS) >> (u64::BITS - DIGIT_BITS)) as usize
}

impl Node {
    fn new(children: [u32; FANOUT], pairs: Vec<Pair>) -> Self {
        let ends = pairs.first().zip(pairs.last());
        let shared_bit_count = ends.map_or(0, |(first, last)| (first.get_key() ^ last.get_key()).leading_zeros());
        let mut node = Self { children, pairs, shared_bit_count, bucket_ends: Default::default() };
        for bucket in 0..node.bucket_ends.len() {
            let end = node.pairs.partition_point(|pair| node.get_bucket(pair.get_key()) <= bucket);
            node.bucket_ends[bucket] = end.try_into().unwrap_or(u16::MAX);
        }
        node
    }

    #[inline]
    fn get_bucket(&self, key: u64) -> usize {
        (key.unbounded_shl(self.shared_bit_count) >> (u64::BITS - BUCKET_BITS)) as usize
    }

    #[inline]
    fn iterate_indexes(&self, key: u64) -> impl Iterator<Item = u32> {
        let start = self.get_bucket(key).checked_sub(1).map_or(0, |previous| self.bucket_ends[previous]);
        let pairs = &self.pairs[start.into()..self.bucket_ends[self.get_bucket(key)].into()];
        pairs.iter().filter(move |pair| pair.get_key() == key).map(|pair| pair.index)
    }

    #[inline]
    fn iterate_range(&self, keys: RangeInclusive<u64>) -> impl Iterator<Item = u32> {
        let pairs = self.pairs[self.pairs.partition_point(|pair| pair.get_key() < *keys.start())..].iter();
        pairs.take_while(move |pair| pair.get_key() <= *keys.end()).map(|pair| pair.index)
    }
}

impl Page for Box<Node> {
    fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(size_of_val(&self.children) + self.pairs.len() * PAIR_BYTES);
        output.extend(self.children.iter().flat_map(|child| child.to_le_bytes()));
        for pair in &self.pairs {
            output.extend_from_slice(&pair.prefix);
            output.extend_from_slice(&pair.index.to_le_bytes());
        }
        output
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        let (children, pairs) = bytes.split_at_checked(FANOUT * size_of::<u32>())?;
        let (pairs, []) = pairs.as_chunks::<PAIR_BYTES>() else { return None };
        let decode_pair =
            |&[prefix @ .., a, b, c, d]: &[u8; PAIR_BYTES]| Pair { prefix, index: u32::from_le_bytes([a, b, c, d]) };
        Some(Box::new(Node::new(
            std::array::from_fn(|digit| u32::from_le_bytes(children.as_chunks().0[digit])),
            pairs.iter().map(decode_pair).collect(),
        )))
    }

    fn estimate_memory_bytes(&self) -> usize {
        size_of::<Node>() + self.pairs.capacity() * PAIR_BYTES
    }
}

/// The nodes that change when the new pairs enter the trie.
#[derive(Clone, Default)]
struct Rewrite {
    nodes: Vec<(u32, Node)>,
    node_count: u32,
    has_missing_page: bool,
}

/// It serializes as its number of pages.
#[derive(Clone)]
pub(crate) struct PrefixIndex {
    nodes: PageCache<Box<Node>>,
    new_pairs: HashTable<Pair>,
    /// Seeded, because a writer can choose a few bytes of a prefix.
    hasher: RandomState,
    /// The result of `prepare_changes`.
    rewrite: Option<Box<Rewrite>>,
}

impl PrefixIndex {
    fn with_node_count(node_count: u32) -> Self {
        let (new_pairs, hasher, rewrite) = Default::default();
        Self { nodes: PageCache::new(node_count), new_pairs, hasher, rewrite }
    }

    /// Adds a pair without reading a page.
    #[inline]
    pub fn insert_index(&mut self, prefix: IdPrefix, index: u32) {
        let (pair, get_hash) = (Pair { prefix, index }, |pair: &Pair| self.hasher.hash_one(pair.get_key()));
        self.new_pairs.insert_unique(get_hash(&pair), pair, get_hash);
    }

    /// Returns any index with `prefix` for which `is_match` holds.
    #[inline]
    pub fn find_index(&self, prefix: IdPrefix, mut is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        self.find_new_index(prefix, &mut is_match).or_else(|| self.find_stored_index(prefix, is_match))
    }

    /// Like `find_index`, but returns `None` if there are several.
    pub fn find_unique_index(&self, prefix: IdPrefix, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let first = self.find_index(prefix, &is_match)?;
        self.find_index(prefix, |index| index != first && is_match(index)).is_none().then_some(first)
    }

    /// Like `find_index`, among the pairs that are not in pages yet.
    #[inline]
    pub fn find_new_index(&self, prefix: IdPrefix, mut is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let hash = self.hasher.hash_one(u64::from_be_bytes(prefix));
        self.new_pairs.find(hash, |pair| pair.prefix == prefix && is_match(pair.index)).map(|pair| pair.index)
    }

    fn find_stored_index(&self, prefix: IdPrefix, mut is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let key = u64::from_be_bytes(prefix);
        let mut number = (self.nodes.get_page_count() > 0).then_some(0)?;
        for depth in 0..=MAX_DEPTH {
            let node = self.nodes.get_page(number);
            if let Some(index) = node.iterate_indexes(key).find(|&index| is_match(index)) {
                return Some(index);
            }
            number = Some(node.children[get_digit(key, depth)]).filter(|&child| child != 0)?;
        }
        None
    }

    /// Returns the indexes whose prefixes are in `prefixes`, ascending. It visits every new pair.
    pub fn list_range(&self, prefixes: RangeInclusive<IdPrefix>) -> Vec<u32> {
        let keys = u64::from_be_bytes(*prefixes.start())..=u64::from_be_bytes(*prefixes.end());
        let new_pairs = self.new_pairs.iter().filter(|pair| keys.contains(&pair.get_key()));
        let mut indexes: Vec<u32> = new_pairs.map(|pair| pair.index).collect();
        // A node's number, its depth and the least key below it.
        let mut stack = Vec::from_iter((self.nodes.get_page_count() > 0).then_some((0, 0, 0)));
        while let Some((number, depth, base)) = stack.pop() {
            let node = self.nodes.get_page(number);
            indexes.extend(node.iterate_range(keys.clone()));
            for (digit, &child) in (0u64..).zip(&node.children).filter(|(_, child)| **child != 0 && depth < MAX_DEPTH) {
                let shift = u64::BITS - (depth + 1) * DIGIT_BITS;
                let child_base: u64 = base | digit << shift;
                if (keys.start() >> shift..=keys.end() >> shift).contains(&(child_base >> shift)) {
                    stack.push((child, depth + 1, child_base));
                }
            }
        }
        indexes.sort_unstable();
        indexes
    }

    /// Adds the ascending `added` to node `number`, which is new if it is not below the page count.
    fn rewrite_node(&self, number: u32, depth: u32, added: &[Pair], rewrite: &mut Rewrite) {
        let (mut children, stored_pairs) = if number >= self.nodes.get_page_count() {
            ([0; FANOUT], &[][..])
        } else if let Some(node) = self.nodes.request_page(number) {
            (node.children, &node.pairs[..])
        } else {
            rewrite.has_missing_page = true;
            return;
        };
        let mut pairs = [stored_pairs, added].concat();
        pairs.sort_by_key(Pair::get_key);
        if pairs.len() > MAX_NODE_PAIRS && depth < MAX_DEPTH {
            let get_pair_digit = |pair: &Pair| get_digit(pair.get_key(), depth);
            let mut groups: Vec<&[Pair]> =
                pairs.chunk_by(|left, right| get_pair_digit(left) == get_pair_digit(right)).collect();
            while groups.iter().map(|group| group.len()).sum::<usize>() > MAX_NODE_PAIRS
                && let Some(group) = groups.iter_mut().max_by_key(|group| group.len()).map(std::mem::take)
            {
                let child = &mut children[get_pair_digit(&group[0])];
                if *child == 0 {
                    *child = rewrite.node_count;
                    rewrite.node_count += 1;
                }
                self.rewrite_node(*child, depth + 1, group, rewrite);
            }
            pairs = groups.concat();
        }
        rewrite.nodes.push((number, Node::new(children, pairs)));
    }

    pub fn estimate_changed_bytes(&self) -> usize {
        self.new_pairs.allocation_size()
    }
}

impl PagedTable for PrefixIndex {
    fn get_pages_mut(&mut self) -> &mut dyn CachedPages {
        &mut self.nodes
    }

    fn prepare_changes(&mut self) -> bool {
        let mut rewrite = Rewrite { node_count: self.nodes.get_page_count().max(1), ..Rewrite::default() };
        if !self.new_pairs.is_empty() {
            let mut pairs: Vec<Pair> = self.new_pairs.iter().copied().collect();
            pairs.sort_unstable_by_key(|pair| (pair.get_key(), pair.index));
            self.rewrite_node(0, 0, &pairs, &mut rewrite);
        }
        self.rewrite = (!rewrite.has_missing_page).then(|| Box::new(rewrite));
        self.rewrite.is_some()
    }

    fn write_changes(&mut self, output: &mut Vec<(PageKey, Bytes)>) {
        for (number, node) in self.rewrite.take().expect("the changes are prepared").nodes {
            self.nodes.write_page(number, Box::new(node), output);
        }
        self.new_pairs = HashTable::new();
    }
}

impl Default for PrefixIndex {
    fn default() -> Self {
        Self::with_node_count(0)
    }
}

impl Serialize for PrefixIndex {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.nodes.get_page_count().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PrefixIndex {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        u32::deserialize(deserializer).map(Self::with_node_count)
    }
}
