//! The entries without a child: of the whole log, which stay in memory with their IDs, and of its prefixes.

use serde::{Deserialize, Serialize};

use super::Log;
use crate::PostId;
use crate::paging::get_allocated_bytes;

/// The number of candidates that `Heads::find_latest` compares.
const SEARCHED_CANDIDATE_COUNT: usize = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::graph) struct Head {
    pub id: PostId,
    pub index: u32,
    pub is_linked: bool,
    #[serde(skip)]
    has_child: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Head>", into = "Vec<Head>")]
pub(super) struct Heads {
    /// Ascending: every head, and a bounded number of former heads.
    candidates: Vec<Head>,
    count: u32,
}

impl Heads {
    pub fn get_count(&self) -> u32 {
        self.count
    }

    pub fn iterate_heads(&self) -> impl Iterator<Item = Head> {
        self.candidates.iter().copied().filter(|head| !head.has_child)
    }

    /// Returns the index of `id` if it is one of the latest heads.
    #[inline]
    pub fn find_latest(&self, id: &PostId) -> Option<u32> {
        let mut latest = self.candidates.iter().rev().take(SEARCHED_CANDIDATE_COUNT);
        latest.find(|head| head.id == *id && !head.has_child).map(|head| head.index)
    }

    #[inline]
    pub fn remove_head(&mut self, index: u32) {
        self.count -= 1;
        if self.candidates.pop_if(|last| last.index == index).is_none() {
            let position = self.candidates.partition_point(|head| head.index < index);
            self.candidates[position].has_child = true;
        }
    }

    #[inline]
    pub fn push_head(&mut self, index: u32, id: PostId, is_linked: bool) {
        if self.candidates.len() > 2 * self.count as usize + 2 {
            self.candidates.retain(|head| !head.has_child);
            self.candidates.shrink_to(4 * self.candidates.len() + 4);
        }
        if self.candidates.is_empty() {
            self.candidates.reserve_exact(1);
        }
        self.candidates.push(Head { id, index, is_linked, has_child: false });
        self.count += 1;
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        get_allocated_bytes(&self.candidates)
    }
}

impl From<Vec<Head>> for Heads {
    fn from(candidates: Vec<Head>) -> Self {
        Self { count: candidates.len() as u32, candidates }
    }
}

impl From<Heads> for Vec<Head> {
    fn from(heads: Heads) -> Self {
        heads.iterate_heads().collect()
    }
}

impl Log {
    /// Returns the number of heads of the first `count` entries.
    pub fn count_heads(&self, count: u32) -> u32 {
        match count {
            0 => 0,
            _ if count == self.len() => self.heads.count,
            _ => self.get_entry(count - 1).head_count,
        }
    }

    /// Returns the heads of the first `count` entries, ascending.
    pub fn list_heads(&self, count: u32) -> Vec<Head> {
        let mut heads: Vec<Head> = self.heads.iterate_heads().take_while(|head| head.index < count).collect();
        heads.extend(self.list_former_heads(count).into_iter().map(|index| {
            let entry = self.get_entry(index);
            Head { id: entry.id, index, is_linked: entry.kind.is_linked(), has_child: false }
        }));
        heads.sort_by_key(|head| head.index);
        heads
    }

    /// Returns the heads of the first `count` entries that have a child by now, in any order.
    ///
    /// They are usually just below `count`. If that search takes longer than a pass over the later entries would,
    /// the edges of those give the answer.
    pub(super) fn list_former_heads(&self, count: u32) -> Vec<u32> {
        if count == self.len() {
            return Vec::new();
        }
        let is_former_head =
            |&index: &u32| index < count && (count..self.len()).contains(&self.get_entry(index).first_child);
        let remaining_count = self.heads.iterate_heads().take_while(|head| head.index < count).count();
        let former_count = self.count_heads(count) as usize - remaining_count;
        let searched = (count.saturating_sub(self.len() - count)..count).rev();
        let mut indexes: Vec<u32> = searched.filter(is_former_head).take(former_count).collect();
        if indexes.len() < former_count {
            let later_edges = (count..self.len()).flat_map(|index| &self.get_entry(index).edges);
            indexes = later_edges.copied().filter(|&index| index < count).collect();
            indexes.sort_unstable();
            indexes.dedup();
            indexes = indexes.into_iter().rev().filter(is_former_head).take(former_count).collect();
        }
        indexes
    }
}
