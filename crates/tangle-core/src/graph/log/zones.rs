//! The least and greatest display position of each aligned range of log indexes.
//!
//! Posts arrive roughly in display order, so few zones overlap any position. Unlike a sorted index, the zones only
//! grow at their end.

use serde::{Deserialize, Serialize};

use super::{Entry, EntryKind};
use crate::paging::{PagedTable, Row, Table};

/// Level 0 stands for single entries. A zone of a higher level consists of 32 of the level below.
pub(in crate::graph) const ZONE_LEVEL_COUNT: u32 = 3;

/// Returns the number of entries in a zone of `level`.
pub(in crate::graph) const fn get_zone_length(level: u32) -> u32 {
    Entry::PAGE_ROW_COUNT.pow(level)
}

/// The key of the display order without the ID.
pub(in crate::graph) type OrderPosition = [u64; 6];

impl Entry {
    pub fn get_order_position(&self) -> OrderPosition {
        let [first, second, third, fourth] = self.order_times.to_words();
        match self.has_signed_order {
            true => [first, second, 0, 0, 0, 0],
            false => [first, second, third, fourth, self.depth.into(), self.timestamp],
        }
    }
}

/// The posts of the graph's own tangle in one range.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::graph) struct Zone {
    pub first: OrderPosition,
    pub last: OrderPosition,
    pub has_content: bool,
}

impl Row for Option<Zone> {
    const PAGE_ROW_COUNT: u32 = 32;
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Level {
    complete_zones: Table<Option<Zone>>,
    open_zone: Option<Box<Zone>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::graph) struct ZoneIndex([Level; ZONE_LEVEL_COUNT as usize]);

impl ZoneIndex {
    /// Returns a complete zone of a `level` above 0, or `None` if it has only linked posts.
    pub fn get_zone(&self, level: u32, number: u32) -> Option<&Zone> {
        self.0[level as usize - 1].complete_zones.get(number).as_ref()
    }

    #[inline]
    pub(super) fn add_entry(&mut self, index: u32, entry: &Entry) {
        let (position, has_content) = (entry.get_order_position(), entry.kind == EntryKind::Content);
        let mut added = (!entry.kind.is_linked()).then_some(Zone { first: position, last: position, has_content });
        for (level, Level { complete_zones, open_zone }) in (1..).zip(&mut self.0) {
            if let Some(added) = added {
                let zone = open_zone.get_or_insert_with(|| Box::new(added));
                (zone.first, zone.last) = (zone.first.min(added.first), zone.last.max(added.last));
                zone.has_content |= added.has_content;
            }
            if !(index + 1).is_multiple_of(get_zone_length(level)) {
                break;
            }
            added = open_zone.take().map(|zone| *zone);
            complete_zones.push(added);
        }
    }

    pub(super) fn iterate_tables(&mut self) -> impl Iterator<Item = &mut dyn PagedTable> {
        self.0.iter_mut().map(|level| &mut level.complete_zones as &mut dyn PagedTable)
    }

    pub(super) fn estimate_changed_bytes(&self) -> usize {
        self.0.iter().map(|level| level.complete_zones.estimate_changed_bytes()).sum()
    }
}
