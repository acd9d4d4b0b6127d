//! The valid posts in arrival order, and the indexes over them.

mod checkpoint;
mod content_index;
mod entry;
mod heads;
mod order_times;
mod zones;

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::checkpoint::CheckpointCache;
pub(super) use self::content_index::ContentIndex;
pub(super) use self::entry::{Entry, EntryKind, ProofPosts};
use self::heads::Heads;
pub(super) use self::order_times::OrderTimes;
pub(super) use self::zones::{OrderPosition, ZONE_LEVEL_COUNT, ZoneIndex, get_zone_length};
use crate::authorization::{ControlSet, NONE, Proofs};
use crate::paging::{PagedTable, PrefixIndex, Row, Table};
use crate::{ContentReferences, IdPrefix, Order, PostId};

pub(super) struct NewEntry<'a> {
    pub id: PostId,
    pub kind: EntryKind,
    pub timestamp: u64,
    pub parents: &'a [u32],
    pub links: &'a [u32],
    pub history: ControlSet,
    pub proofs: Proofs,
    /// Present for a feed post of format 2.
    pub order: Option<Order>,
    /// Present for such a post unless it is a control post.
    pub references: Option<&'a ContentReferences>,
}

/// A control or `merge` post.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct NonContentEntry {
    index: u32,
    /// The control posts in the log before it.
    earlier_controls: ControlSet,
}

impl Row for NonContentEntry {
    const PAGE_ROW_COUNT: u32 = 128;
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Log {
    entries: Table<Entry>,
    ids: PrefixIndex,
    non_content_entries: Table<NonContentEntry>,
    pub zones: ZoneIndex,
    heads: Heads,
    #[serde(skip)]
    checkpoint_cache: CheckpointCache,
    /// Present from the root of a feed of format 2 on.
    #[serde(skip)]
    pub content_index: Option<Box<ContentIndex>>,
}

impl Log {
    pub fn len(&self) -> u32 {
        self.entries.len()
    }

    /// Returns the number of entries that are in pages.
    pub fn get_stored_count(&self) -> u32 {
        self.entries.get_stored_count()
    }

    #[inline]
    pub fn get_entry(&self, index: u32) -> &Entry {
        self.entries.get(index)
    }

    #[inline]
    pub fn find_index(&self, id: &PostId) -> Option<u32> {
        self.ids.find_index(id.get_prefix(), |index| self.get_entry(index).id == *id)
    }

    /// Like `find_index`, among the entries that are not in pages yet and, in format 1, the latest heads. No child of
    /// such an entry is in a page. It reads no page.
    #[inline]
    pub fn find_recent_index(&self, id: &PostId) -> Option<u32> {
        let find_new = || self.ids.find_new_index(id.get_prefix(), |index| self.get_entry(index).id == *id);
        self.heads.find_latest(id).filter(|_| self.content_index.is_none()).or_else(find_new)
    }

    /// Like `find_index`, for an ID that is often a recent head's.
    #[inline]
    pub fn find_parent_index(&self, id: &PostId) -> Option<u32> {
        self.heads.find_latest(id).or_else(|| self.find_index(id))
    }

    /// Returns the one entry with `prefix` that `is_eligible`, or `None` if there is none or several.
    pub fn find_by_prefix(&self, prefix: &IdPrefix, is_eligible: impl Fn(u32) -> bool) -> Option<u32> {
        self.ids.find_unique_index(*prefix, is_eligible)
    }

    /// Returns the entries whose IDs start with one of `prefixes`, ascending.
    pub fn list_by_prefixes(&self, prefixes: RangeInclusive<IdPrefix>) -> Vec<u32> {
        self.ids.list_range(prefixes)
    }

    /// Returns the number of control and `merge` posts among the first `count` entries.
    pub fn count_non_content(&self, count: u32) -> u32 {
        match count {
            0 => 0,
            _ if count >= self.len() => self.non_content_entries.len(),
            _ => self.get_entry(count).non_content_count,
        }
    }

    pub fn iterate_non_content_indexes(&self, range: Range<u32>) -> impl DoubleEndedIterator<Item = u32> {
        let rows = self.count_non_content(range.start)..self.count_non_content(range.end);
        rows.map(|row| self.non_content_entries.get(row).index)
    }

    /// Returns the control posts among the first `count` entries, or `None` if only `content` posts follow them.
    pub fn find_controls_before(&self, count: u32) -> Option<ControlSet> {
        let row = Some(self.count_non_content(count)).filter(|&row| row < self.non_content_entries.len())?;
        Some(self.non_content_entries.get(row).earlier_controls)
    }

    /// Appends a post that is not in the log, and returns its index. It reads only the entries of its ancestors.
    pub fn append_entry(
        &mut self,
        entry: NewEntry,
        proof_posts: ProofPosts,
        chain_predecessor: u32,
        earlier_controls: ControlSet,
    ) -> u32 {
        let NewEntry { id, kind, timestamp, parents, links, history, proofs, order, references } = entry;
        let index = self.len();
        let (mut inherited_times, mut depth) = (OrderTimes::default(), 0);
        let mut edges = SmallVec::with_capacity(parents.len() + links.len());
        let can_be_head = references.is_none();
        if !can_be_head {
            edges.extend(parents.iter().chain(links).copied());
            depth = parents.iter().map(|&parent| self.get_entry(parent).depth + 1).fold(0, u32::max);
        }
        for &ancestor_index in parents.iter().chain(links).take_while(|_| can_be_head) {
            let ancestor = self.entries.get_mut(ancestor_index);
            if edges.len() < parents.len() {
                inherited_times = inherited_times.max(ancestor.order_times);
                depth = depth.max(ancestor.depth + 1);
            }
            if ancestor.first_child == NONE {
                ancestor.first_child = index;
                self.heads.remove_head(ancestor_index);
            }
            ancestor.child_count += 1;
            edges.push(ancestor_index);
        }
        if can_be_head {
            self.heads.push_head(index, id, kind.is_linked());
        }
        if let Some(content_index) = &mut self.content_index {
            content_index.add_entry(&id, order, references.copied());
        }
        let entry = Entry {
            id,
            kind,
            timestamp,
            order_times: order.map_or_else(|| inherited_times.derive_child(timestamp), OrderTimes::from_order),
            has_signed_order: order.is_some(),
            depth,
            history,
            proofs,
            proof_posts,
            chain_predecessor,
            first_child: NONE,
            child_count: 0,
            head_count: self.heads.get_count(),
            non_content_count: self.non_content_entries.len(),
            parent_count: parents.len() as u16,
            edges,
        };
        self.zones.add_entry(index, &entry);
        self.ids.insert_index(id.get_prefix(), index);
        if kind != EntryKind::Content {
            self.non_content_entries.push(NonContentEntry { index, earlier_controls });
        }
        self.entries.push(entry)
    }

    pub fn list_causal_past(&self, indexes: &[u32]) -> Vec<u32> {
        let bound = indexes.iter().max().map_or(0, |last| last + 1);
        let mut is_included = vec![false; bound as usize];
        indexes.iter().for_each(|&index| is_included[index as usize] = true);
        for index in (0..bound).rev() {
            if is_included[index as usize] {
                self.get_entry(index).edges.iter().for_each(|&ancestor| is_included[ancestor as usize] = true);
            }
        }
        (0..bound).filter(|&index| is_included[index as usize]).collect()
    }

    /// Iterates over the tables in the order of their numbers, and returns those of format 2.
    pub fn iterate_tables(&mut self) -> (impl Iterator<Item = &mut dyn PagedTable>, Option<[&mut dyn PagedTable; 2]>) {
        let tables: [&mut dyn PagedTable; 3] = [&mut self.entries, &mut self.ids, &mut self.non_content_entries];
        (
            tables.into_iter().chain(self.zones.iterate_tables()),
            self.content_index.as_mut().map(|index| index.list_tables()),
        )
    }

    /// Returns about the memory that writing the tables' changes frees.
    pub fn estimate_changed_bytes(&self) -> usize {
        self.entries.estimate_changed_bytes()
            + self.ids.estimate_changed_bytes()
            + self.non_content_entries.estimate_changed_bytes()
            + self.zones.estimate_changed_bytes()
            + self.content_index.as_ref().map_or(0, |index| index.estimate_changed_bytes())
    }

    pub fn estimate_head_bytes(&self) -> usize {
        self.heads.estimate_memory_bytes()
            + self.checkpoint_cache.estimate_memory_bytes()
            + self.content_index.as_ref().map_or(0, |index| index.estimate_fixed_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_names_an_entry_only_if_no_other_eligible_one_has_it() {
        let mut log = Log::default();
        // Entries 3 and 90 share a prefix.
        for number in 0..100 {
            let mut id = PostId([number; 32]);
            id.0[..8].fill(if number == 90 { 3 } else { number });
            let (kind, history, proofs) = (EntryKind::Content, ControlSet::EMPTY, Proofs::ABSENT);
            log.append_entry(
                NewEntry {
                    id,
                    kind,
                    timestamp: 0,
                    parents: &[],
                    links: &[],
                    history,
                    proofs,
                    order: None,
                    references: None,
                },
                ProofPosts::default(),
                NONE,
                history,
            );
        }
        assert_eq!(log.find_by_prefix(&[3; 8], |_| true), None);
        assert_eq!(log.find_by_prefix(&[3; 8], |index| index < 90), Some(3));
        assert_eq!(log.find_by_prefix(&[3; 8], |index| index > 3), Some(90));
        assert_eq!(log.find_by_prefix(&[4; 8], |_| true), Some(4));
    }
}
