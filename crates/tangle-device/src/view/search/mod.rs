//! Full-text search on the device. `docs/guide/search.md` has the rules.
//!
//! A search is right without any index: it reads the entries that no segment covers. The index only narrows what it
//! reads, so any doubt about a segment is settled by erasing it. This file builds and erases segments.

mod catalog;
mod scan;
mod segment;
mod text;
mod texts;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tangle_core::TangleId;
use tangle_store::{Store, StoreEvent};
use tangle_sync::Time;

use self::catalog::Catalog;
pub use self::scan::{Search, SearchCursor, SearchPage};
use self::segment::SegmentBuilder;
use self::texts::ChangedMessages;
use super::limits::READ_CHUNK_POST_COUNT;
use crate::error::log_failure;
use crate::{DeviceNode, Result};

/// Indexing starts this long after an arrival, and waits while more than `BUSY_ARRIVAL_COUNT` come in such an interval.
const INDEXING_DELAY: Duration = Duration::from_secs(2);
const BUSY_ARRIVAL_COUNT: usize = 1000;
/// The pause between two steps of indexing, each of which reads `READ_CHUNK_POST_COUNT` entries.
const STEP_INTERVAL: Duration = Duration::from_millis(1);
/// A catalog is written again once it has been checked against this many further entries.
const MAX_CATALOG_LAG: u32 = 1024;

/// The sizes of the index, in log entries. Only tests change them.
#[derive(Clone, Copy, Debug)]
pub struct SearchLimits {
    /// A device with fewer entries builds no index, since it reads them all quickly enough.
    pub min_total_count: u64,
    pub min_segment_length: u32,
    /// At most 65,535.
    pub max_segment_length: u32,
}

impl Default for SearchLimits {
    fn default() -> Self {
        Self { min_total_count: 10_000, min_segment_length: 128, max_segment_length: 4096 }
    }
}

#[derive(Default)]
pub(crate) struct SearchIndex {
    limits: SearchLimits,
    catalogs: BTreeMap<TangleId, Catalog>,
    changed_messages: BTreeMap<TangleId, ChangedMessages>,
    /// With the end of its planned range.
    builder: Option<(SegmentBuilder, u32)>,
    /// The feeds whose new changes may concern a segment.
    unchecked_feeds: BTreeSet<TangleId>,
    check_time: Option<Duration>,
    is_indexing_due: bool,
    step_time: Option<Duration>,
    arrival_count: usize,
    has_erased_outdated_segments: bool,
}

impl SearchIndex {
    pub fn load(store: &Store) -> Self {
        let catalogs = store.list_tangles().into_iter().map(|feed| (feed, Catalog::load(store, &feed)));
        let catalogs = BTreeMap::from_iter(catalogs.filter(|(_, catalog)| !catalog.segments.is_empty()));
        let (unchecked_feeds, check_time) = (catalogs.keys().copied().collect(), Some(Duration::ZERO));
        Self { catalogs, unchecked_feeds, check_time, is_indexing_due: true, ..Self::default() }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.check_time.filter(|_| !self.unchecked_feeds.is_empty()).into_iter().chain(self.step_time).min()
    }

    pub fn handle_store_event(&mut self, store: &mut Store, event: &StoreEvent) {
        match event {
            StoreEvent::Committed { tangle, range, .. } => {
                (self.is_indexing_due, self.arrival_count) = (true, self.arrival_count + range.len());
                self.schedule_check(*tangle);
            }
            StoreEvent::BodiesCommitted { tangle, indexes, .. } => {
                self.arrival_count += indexes.len();
                // The body of an edit of version 0.1 names its target.
                self.changed_messages.remove(tangle);
                let has_body = |range: &Range<u32>| {
                    indexes
                        .get(indexes.partition_point(|&index| index < range.start))
                        .is_some_and(|&index| index < range.end)
                };
                self.erase_segments(store, tangle, has_body);
            }
            StoreEvent::Damaged { tangle } => self.erase_feed(store, tangle),
            StoreEvent::Loaded { tangle } if self.unchecked_feeds.contains(tangle) => {
                self.check_time = Some(Duration::ZERO)
            }
            _ => {}
        }
    }

    /// The deletions of an unfollowed feed no longer arrive, so its texts leave the index.
    pub fn handle_following_change(&mut self, feed: TangleId) {
        self.is_indexing_due = true;
        self.schedule_check(feed);
    }

    fn schedule_check(&mut self, feed: TangleId) {
        if self.catalogs.contains_key(&feed) && self.unchecked_feeds.insert(feed) {
            self.check_time = Some(Duration::ZERO);
        }
    }

    pub fn erase_feed(&mut self, store: &mut Store, feed: &TangleId) {
        self.erase_segments(store, feed, |_| true);
        self.catalogs.remove(feed);
        self.changed_messages.remove(feed);
    }

    /// Erases the segments of `feed` whose entries are `is_outdated`, also one that is being built.
    fn erase_segments(&mut self, store: &mut Store, feed: &TangleId, is_outdated: impl Fn(&Range<u32>) -> bool) {
        self.builder.take_if(|(builder, _)| builder.feed == *feed && is_outdated(&builder.range));
        if let Some(catalog) = self.catalogs.get_mut(feed) {
            self.is_indexing_due |= catalog.erase_segments(store, feed, |segment| is_outdated(&segment.range));
        }
    }
}

impl DeviceNode {
    pub fn set_search_limits(&mut self, limits: SearchLimits) {
        (self.search.limits, self.search.is_indexing_due) = (limits, true);
    }

    /// Counts the entries of `feed` that a search finds through the index.
    pub fn count_indexed_entries(&self, feed: &TangleId) -> u64 {
        let segments = self.search.catalogs.get(feed).into_iter().flat_map(|catalog| &catalog.segments);
        segments.map(|segment| segment.range.len() as u64).sum()
    }

    pub(crate) fn flush_search(&mut self, now: Time) {
        if !std::mem::replace(&mut self.search.has_erased_outdated_segments, true) {
            let store = self.context.get_store_mut();
            for feed in store.list_tangles() {
                // After a downgrade, both catalogs can name the same rows.
                if Catalog::erase_outdated_segments(store, &feed) {
                    self.search.erase_feed(store, &feed);
                }
            }
        }
        for (feed, evicted) in std::mem::take(&mut self.context.evicted_ranges) {
            let has_evicted_text = |range: &Range<u32>| range.start < evicted.end && evicted.start < range.end;
            self.search.erase_segments(self.context.get_store_mut(), &feed, has_evicted_text);
        }
        if self.search.check_time.take_if(|time| *time <= now.monotonic).is_some() {
            for feed in self.search.unchecked_feeds.clone() {
                if let Some(result) = Store::try_step(self, |node| node.check_segments(feed)) {
                    log_failure("check the search index", result);
                }
            }
            let retry_time = now.monotonic + crate::limits::READ_RETRY_INTERVAL;
            self.search.check_time = (!self.search.unchecked_feeds.is_empty()).then_some(retry_time);
        }
        if self.search.step_time.take_if(|time| *time <= now.monotonic).is_some() {
            let is_busy = std::mem::take(&mut self.search.arrival_count) > BUSY_ARRIVAL_COUNT;
            let step = (!is_busy && self.get_store().get_write_error().is_none())
                .then(|| Store::try_step(self, Self::index_entries));
            match step.map(|result| result.map_or(Some(true), |result| log_failure("build the search index", result))) {
                Some(Some(true)) => self.search.step_time = Some(now.monotonic + STEP_INTERVAL),
                // After a failure, the next arrival tries again.
                Some(Some(false) | None) => self.search.is_indexing_due = false,
                None => self.search.is_indexing_due = is_busy,
            }
        }
        if self.search.is_indexing_due && self.search.step_time.is_none() {
            (self.search.step_time, self.search.arrival_count) = (Some(now.monotonic + INDEXING_DELAY), 0);
        }
    }

    /// Erases the segments of `feed` that a new change or a repair concerns. The others then reflect the committed log.
    fn check_segments(&mut self, feed: TangleId) -> Result<()> {
        let count = self.get_store().get_committed_log(&feed).len();
        if !self.is_feed_followed(&feed) || count == 0 {
            self.search.erase_feed(self.context.get_store_mut(), &feed);
        }
        if let Some(&Catalog { checked_count, anchor, .. }) = self.search.catalogs.get(&feed) {
            let (mut changed, mut anchors) = (ChangedMessages::default(), [None; 2]);
            self.read_feed(feed, |reader| {
                let find_id = |graph: &tangle_core::Graph, count: u32| {
                    Some(graph.get_id(count.checked_sub(1).filter(|_| count <= graph.len())?))
                };
                anchors = reader.read_graph(|graph| [checked_count, count].map(|count| find_id(graph, count)))?;
                reader.extend_changed_messages(&mut changed, checked_count)
            })?;
            let store = self.context.get_store_mut();
            self.search.erase_segments(store, &feed, |range| anchors[0] != anchor || changed.contains_any(range));
            let catalog = self.search.catalogs.entry(feed).or_default();
            (catalog.checked_count, catalog.anchor) = (count, anchors[1]);
            if count / MAX_CATALOG_LAG != checked_count / MAX_CATALOG_LAG {
                catalog.store(store, &feed);
            }
        }
        self.search.unchecked_feeds.remove(&feed);
        Ok(())
    }

    /// Adds some entries to the segment that is being built. Returns false if there is nothing to index.
    fn index_entries(&mut self) -> Result<bool> {
        let planned = self.search.builder.as_ref().map(|(builder, end)| (builder.feed, builder.range.end..*end));
        let Some((feed, range)) = planned.or_else(|| self.plan_segment()) else { return Ok(false) };
        let had_builder = self.search.builder.is_some();
        if !self.search.catalogs.contains_key(&feed) {
            let read_end =
                |graph: &tangle_core::Graph| (graph.len(), graph.len().checked_sub(1).map(|last| graph.get_id(last)));
            let (checked_count, anchor) = self.get_store_mut().read_graph(&feed, read_end)?;
            self.search.catalogs.insert(feed, Catalog { segments: Vec::new(), checked_count, anchor });
        }
        self.check_segments(feed)?;
        if had_builder != self.search.builder.is_some() || !self.search.catalogs.contains_key(&feed) {
            return Ok(true);
        }
        let chunk = range.start..range.end.min(range.start + READ_CHUNK_POST_COUNT as u32);
        let (indexes, timestamps): (Vec<_>, Vec<_>) = self.get_store_mut().read_graph(&feed, |graph| {
            chunk
                .clone()
                .filter(|&index| graph.is_content(index))
                .map(|index| (index, graph.get_timestamp(index)))
                .unzip()
        })?;
        let texts = self.read_search_texts(feed, &indexes)?;
        let (builder, _) =
            self.search.builder.get_or_insert_with(|| (SegmentBuilder::new(feed, range.start), range.end));
        for ((index, timestamp), text) in indexes.into_iter().zip(timestamps).zip(texts) {
            builder.add_message(index, timestamp, &text.text, text.is_unreadable);
            if builder.is_too_large() {
                break;
            }
        }
        if !builder.is_too_large() {
            builder.range.end = chunk.end;
        }
        if let Some((builder, _)) =
            self.search.builder.take_if(|(builder, end)| builder.is_too_large() || builder.range.end == *end)
        {
            self.store_segment(builder);
        }
        Ok(true)
    }

    fn plan_segment(&self) -> Option<(TangleId, Range<u32>)> {
        let (SearchIndex { limits, catalogs, .. }, empty_catalog) = (&self.search, Catalog::default());
        let counts =
            self.list_followed_feeds().into_iter().map(|feed| (feed, self.get_store().get_committed_log(&feed).len()));
        let counts = Vec::from_iter(counts);
        if counts.iter().map(|(_, count)| u64::from(*count)).sum::<u64>() < limits.min_total_count {
            return None;
        }
        let plan_feed =
            |(feed, count)| Some((feed, catalogs.get(&feed).unwrap_or(&empty_catalog).plan_segment(count, limits)?));
        counts.into_iter().find_map(plan_feed)
    }

    fn store_segment(&mut self, builder: SegmentBuilder) {
        let (feed, range, key) = (builder.feed, builder.range.clone(), self.context.rng.random());
        let is_full = builder.is_too_large() || range.len() as u32 == self.search.limits.max_segment_length;
        let (store, catalog) = (self.context.get_store_mut(), self.search.catalogs.entry(feed).or_default());
        catalog.erase_segments(store, &feed, |other| other.range.start < range.end && range.start < other.range.end);
        let position = catalog.segments.partition_point(|other| other.range.start < range.start);
        catalog.segments.insert(position, builder.store_rows(store, key, is_full));
        catalog.store(store, &feed);
    }
}
