//! Pages in display order: ascending `(order_times, depth, timestamp, id)`, and in format 2 `(era, time, id)`.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::ops::Range;

use super::log::{EntryKind, Log, OrderPosition, ZONE_LEVEL_COUNT, get_zone_length};
use super::{Graph, PageFilter};
use crate::Order;

type SortKey = (OrderPosition, [u8; 32]);

fn get_sort_key(log: &Log, index: u32) -> SortKey {
    let entry = log.get_entry(index);
    (entry.get_order_position(), entry.id.0)
}

/// A best-first search through the log's zones, which yields entries by descending key. For the ascending display
/// order, it inverts every key.
struct OrderedScan<'a> {
    log: &'a Log,
    is_inverted: bool,
    filter: PageFilter,
    /// Only entries below this key are yielded.
    bound: Option<SortKey>,
    /// The greatest key that a zone may contain, its level and its number.
    candidates: BinaryHeap<(SortKey, u32, u32)>,
}

impl<'a> OrderedScan<'a> {
    fn new(graph: &'a Graph, start: Option<SortKey>, is_inverted: bool, filter: PageFilter) -> Self {
        let mut scan = Self { log: &graph.log, is_inverted, filter, bound: None, candidates: BinaryHeap::new() };
        scan.bound = start.map(|key| scan.orient_key(key));
        let mut covered_count = 0;
        for level in (0..=ZONE_LEVEL_COUNT).rev() {
            let length = get_zone_length(level);
            scan.add_candidates(level, covered_count / length..graph.len() / length);
            covered_count = graph.len() / length * length;
        }
        scan
    }

    fn orient_key(&self, (position, id): SortKey) -> SortKey {
        if self.is_inverted { (position.map(|word| !word), id.map(|byte| !byte)) } else { (position, id) }
    }

    /// Returns the least and the greatest key that a zone may contain, or `None` if the filter excludes all of it.
    fn get_key_range(&self, level: u32, number: u32) -> Option<[SortKey; 2]> {
        if level == 0 {
            let kind = self.log.get_entry(number).kind;
            let is_selected = kind == EntryKind::Content || (self.filter == PageFilter::AllKinds && !kind.is_linked());
            return is_selected.then(|| [self.orient_key(get_sort_key(self.log, number)); 2]);
        }
        let zone = self.log.zones.get_zone(level, number)?;
        let [first, last] = [(zone.first, [0; 32]), (zone.last, [u8::MAX; 32])].map(|key| self.orient_key(key));
        (zone.has_content || self.filter == PageFilter::AllKinds).then(|| [first.min(last), first.max(last)])
    }

    fn add_candidates(&mut self, level: u32, numbers: Range<u32>) {
        for number in numbers {
            if let Some([least, greatest]) = self.get_key_range(level, number)
                && self.bound.is_none_or(|bound| least < bound)
            {
                self.candidates.push((greatest, level, number));
            }
        }
    }
}

impl Iterator for OrderedScan<'_> {
    type Item = u32;

    fn next(&mut self) -> Option<u32> {
        loop {
            let (_, level, number) = self.candidates.pop()?;
            let Some(lower_level) = level.checked_sub(1) else { return Some(number) };
            self.add_candidates(lower_level, number * get_zone_length(1)..(number + 1) * get_zone_length(1));
        }
    }
}

impl Graph {
    /// Iterates backwards in display order over the posts, in format 2 over those whose orders are at most `horizon`.
    pub fn iterate_newest_posts(&self, horizon: Order, filter: PageFilter) -> impl Iterator<Item = u32> {
        self.iterate_posts_before(None, horizon, filter)
    }

    /// Like [`Graph::iterate_newest_posts`], but with `before` over all posts before that entry.
    pub(super) fn iterate_posts_before(
        &self,
        before: Option<u32>,
        horizon: Order,
        filter: PageFilter,
    ) -> impl Iterator<Item = u32> {
        let end = self.log.content_index.as_ref().map(|_| ([horizon.era, horizon.time, 1, 0, 0, 0], [0; 32]));
        OrderedScan::new(self, before.map(|index| get_sort_key(&self.log, index)).or(end), false, filter)
    }

    /// In format 2, returns the greatest order that is at most `horizon`.
    pub(crate) fn find_greatest_order(&self, horizon: Order) -> Option<Order> {
        let greatest = Some(self.log.content_index.as_ref()?.greatest_order).filter(|order| *order <= horizon);
        greatest.or_else(|| self.get_order(self.iterate_newest_posts(horizon, PageFilter::AllKinds).next()?))
    }

    /// Compares two entries in display order.
    pub fn compare_display_order(&self, left: u32, right: u32) -> Ordering {
        get_sort_key(&self.log, left).cmp(&get_sort_key(&self.log, right))
    }

    /// Returns, in display order, the first `limit` posts after entry `after`, or from the start.
    pub fn list_page_after(&self, after: Option<u32>, limit: usize, filter: PageFilter) -> Vec<u32> {
        OrderedScan::new(self, after.map(|index| get_sort_key(&self.log, index)), true, filter).take(limit).collect()
    }

    /// Returns, in display order, the last `limit` posts before entry `before`, or before the end.
    pub fn list_page_before(&self, before: Option<u32>, limit: usize, filter: PageFilter) -> Vec<u32> {
        let mut page: Vec<u32> =
            OrderedScan::new(self, before.map(|index| get_sort_key(&self.log, index)), false, filter)
                .take(limit)
                .collect();
        page.reverse();
        page
    }
}
