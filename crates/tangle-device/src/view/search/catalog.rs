//! Which segments a feed has. It holds their keys, so it is an unsynced value, whose file can be rewritten without one.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};
use tangle_store::Store;

use super::SearchLimits;
use super::segment::Segment;
use crate::node::values::{Table, encode_record};

const CATALOGS: Table<Catalog> = Table::new("search/2/");
/// The catalogs of 5e1c89f8, whose segments have the grams of another folding.
const OUTDATED_CATALOGS: Table<Catalog> = Table::new("search/1/");

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Catalog {
    /// Ascending and disjoint. A search reads the entries outside them one by one.
    pub segments: Vec<Segment>,
    /// The length of the log whose changes the segments reflect.
    pub checked_count: u32,
    /// The last of those entries. If the log has another one there, a repair has renumbered it.
    pub anchor: Option<PostId>,
}

impl Catalog {
    pub fn load(store: &Store, feed: &TangleId) -> Self {
        CATALOGS.get_unsynced(store, &feed.0).unwrap_or_default()
    }

    /// Erases the segments of `feed` that an earlier release has built, with their keys. Returns whether there was one.
    pub fn erase_outdated_segments(store: &mut Store, feed: &TangleId) -> bool {
        let segments = OUTDATED_CATALOGS.get_unsynced(store, &feed.0).unwrap_or_default().segments;
        if !segments.is_empty() {
            segments.iter().for_each(|segment| segment.delete_rows(store, feed));
            store.overwrite_unsynced_value(&OUTDATED_CATALOGS.build_key(&feed.0), encode_record(&Self::default()));
        }
        !segments.is_empty()
    }

    pub fn store(&self, store: &mut Store, feed: &TangleId) {
        CATALOGS.put_unsynced(store, &feed.0, self);
    }

    /// Erases the segments that are `is_outdated`. Returns whether there was one.
    pub fn erase_segments(
        &mut self,
        store: &mut Store,
        feed: &TangleId,
        is_outdated: impl Fn(&Segment) -> bool,
    ) -> bool {
        let outdated = Vec::from_iter(self.segments.extract_if(.., |segment| is_outdated(segment)));
        if !outdated.is_empty() {
            outdated.iter().for_each(|segment| segment.delete_rows(store, feed));
            store.overwrite_unsynced_value(&CATALOGS.build_key(&feed.0), encode_record(self));
        }
        !outdated.is_empty()
    }

    /// Lists the runs of the first `count` entries that no segment has, ascending.
    pub fn list_gaps(&self, count: u32) -> Vec<Range<u32>> {
        let starts = std::iter::once(0).chain(self.segments.iter().map(|segment| segment.range.end));
        let ends = self.segments.iter().map(|segment| segment.range.start).chain([count]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    /// Returns the entries to index next, in a log of `count`: a gap other than a short one at the end, or else a run of
    /// small segments that fills a whole one.
    pub fn plan_segment(&self, count: u32, limits: &SearchLimits) -> Option<Range<u32>> {
        let is_due = |gap: &Range<u32>| gap.end < count || gap.len() as u32 >= limits.min_segment_length;
        let runs = self.segments.chunk_by(|left, right| !left.is_full && !right.is_full).filter(|run| run.len() > 1);
        let mut runs = runs.map(|run| run[0].range.start..run[run.len() - 1].range.end);
        let range = self.list_gaps(count).into_iter().find(is_due);
        let range = range.or_else(|| runs.find(|run| run.len() as u32 >= limits.max_segment_length))?;
        Some(range.start..range.end.min(range.start + limits.max_segment_length))
    }
}
