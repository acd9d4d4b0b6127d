//! The digests of causally closed parts of the log, from their heads and, in format 2, the hash of their content.

use std::cell::{Cell, RefCell};

use super::Log;
use super::content_index::SetHash;
use crate::graph::Checkpoint;

/// Fewer heads are sorted faster than their memory is worth.
const MIN_CACHED_HEAD_COUNT: usize = 256;

/// An ID with its log index.
type Head = ([u8; 32], u32);

#[derive(Clone, Default)]
pub(super) struct CheckpointCache {
    /// The last checkpoints computed for a proper prefix and for the whole log.
    checkpoints: [Cell<Checkpoint>; 2],
    /// A length of the log, and its heads at that length, ascending by ID. A sync needs several digests of that log.
    sorted_heads: RefCell<(u32, Box<[Head]>)>,
}

impl CheckpointCache {
    pub fn estimate_memory_bytes(&self) -> usize {
        size_of_val(&self.sorted_heads.borrow().1[..])
    }
}

impl Log {
    pub fn get_checkpoint(&self, count: u32) -> Checkpoint {
        if count == 0 {
            return Checkpoint::default();
        }
        let checkpoints = &self.checkpoint_cache.checkpoints;
        if let Some(cached) = checkpoints.iter().map(Cell::get).find(|cached| cached.count == count) {
            return cached;
        }
        let digest = self.hash_heads(
            self.list_former_heads(count).into_iter(),
            |index| index < count,
            self.hash_content(count, &[]),
        );
        let checkpoint = Checkpoint { count, digest };
        checkpoints[usize::from(count == self.len())].set(checkpoint);
        checkpoint
    }

    pub fn get_checkpoint_without(&self, count: u32, removed: &[u32]) -> Option<Checkpoint> {
        let remaining_count = count - removed.len() as u32;
        if removed.first().is_none_or(|&first| first == remaining_count) {
            return Some(self.get_checkpoint(remaining_count));
        }
        let excluded = removed.iter().copied().chain(count..self.len());
        let mut edges: Vec<u32> = excluded
            .map(|index| self.get_entry(index))
            .filter(|entry| entry.can_be_head())
            .flat_map(|entry| &entry.edges)
            .copied()
            .collect();
        edges.sort_unstable();
        let runs = edges.chunk_by(PartialEq::eq).filter(|run| run.len() == self.get_entry(run[0]).child_count as usize);
        // The entries whose children are all excluded.
        let former_heads: Vec<u32> = runs.map(|run| run[0]).collect();
        let has_no_remaining_child =
            |index: &u32| self.get_entry(*index).child_count == 0 || former_heads.binary_search(index).is_ok();
        let remains = |index: u32| index < count && removed.binary_search(&index).is_err();
        removed.iter().all(has_no_remaining_child).then(|| {
            let digest = self.hash_heads(
                former_heads.iter().copied().filter(|&index| remains(index)),
                remains,
                self.hash_content(count, removed),
            );
            Checkpoint { count: remaining_count, digest }
        })
    }

    /// Hashes the IDs of `indexes`, and of those heads of the whole log that are `is_included`, in ascending order, and then `content`.
    fn hash_heads(
        &self,
        indexes: impl Iterator<Item = u32>,
        is_included: impl Fn(u32) -> bool,
        content: Option<SetHash>,
    ) -> [u8; 32] {
        let mut cache = self.checkpoint_cache.sorted_heads.borrow_mut();
        if cache.0 != self.len() {
            *cache = (
                self.len(),
                sort_by_id(self.heads.iterate_heads().map(|head| (head.id.0, head.index)).collect()).into(),
            );
        }
        // In a loop of their own, the reads of the IDs overlap.
        let others = Vec::from_iter(indexes).into_iter().map(|index| (self.get_entry(index).id.0, index)).collect();
        let mut others = sort_by_id(others).into_iter().map(|(id, _)| id).peekable();
        let mut ids = Vec::with_capacity(cache.1.len() + others.len());
        for (id, _) in cache.1.iter().filter(|(_, index)| is_included(*index)) {
            while let Some(other) = others.next_if(|other| (get_sort_key(other), other) < (get_sort_key(id), id)) {
                ids.push(other);
            }
            ids.push(*id);
        }
        ids.extend(others);
        if cache.1.len() < MIN_CACHED_HEAD_COUNT {
            *cache = Default::default();
        }
        match content {
            Some(content) => {
                blake3::Hasher::new().update(ids.as_flattened()).update(content.as_bytes()).finalize().into()
            }
            None => blake3::hash(ids.as_flattened()).into(),
        }
    }
}

fn sort_by_id(heads: Vec<Head>) -> Vec<Head> {
    let create_key = |((id, _), position): (&Head, u64)| u64::from(get_sort_key(id)) << 32 | position;
    let mut keys: Vec<u64> = heads.iter().zip(0..).map(create_key).collect();
    keys.sort_unstable();
    let mut sorted: Vec<Head> = keys.into_iter().map(|key| heads[key as u32 as usize]).collect();
    sorted.chunk_by_mut(|left, right| get_sort_key(&left.0) == get_sort_key(&right.0)).for_each(<[_]>::sort_unstable);
    sorted
}

/// Returns the ID's first bytes, which compare faster than the ID.
fn get_sort_key(id: &[u8; 32]) -> u32 {
    u32::from_be_bytes(id.as_chunks().0[0])
}
