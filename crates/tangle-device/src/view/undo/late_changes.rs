//! When this device received the changes that claim a much earlier time. An offline or dishonest signer's change takes
//! effect on its arrival, so its review period starts then.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tangle_core::{Graph, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use crate::node::values::Table;
use crate::{DeviceNode, Result};

const ARRIVALS: Table<LateArrivals> = Table::new("late-changes/1/");
/// The feeds whose first download has not ended. That brings their whole history, none of which is late.
const FIRST_DOWNLOADS: Table<()> = Table::new("first-download/1/");
/// A change is late beyond this delay, and the arrivals within it share a range.
const RESOLUTION_MS: u64 = 3_600_000;
/// Beyond this number, the oldest range of a feed is dropped.
const MAX_RANGE_COUNT: usize = 256;

/// Ranges of log entries with their arrival times in Unix milliseconds, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct LateArrivals(Vec<(Range<u32>, u64)>);

impl LateArrivals {
    pub fn load(store: &Store, feed: &TangleId) -> Self {
        ARRIVALS.get(store, &feed.0).unwrap_or_default()
    }

    pub fn find_arrival_ms(&self, index: u32) -> Option<u64> {
        self.0.iter().rev().find(|(range, _)| range.contains(&index)).map(|(_, time_ms)| *time_ms)
    }

    fn add_range(&mut self, range: Range<u32>, now_ms: u64) {
        match self.0.last_mut() {
            Some((last, time_ms)) if now_ms.abs_diff(*time_ms) < RESOLUTION_MS && last.end <= range.start => {
                last.end = range.end
            }
            _ => self.0.push((range, now_ms)),
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_RANGE_COUNT));
    }
}

impl DeviceNode {
    /// Takes the entries `range` of `tangle`, which have just been received and committed.
    pub(crate) fn record_late_changes(&mut self, now: Time, tangle: TangleId, range: Range<u32>) -> Result<()> {
        let (now_ms, store) = (self.context.clock.get_time_ms(now), self.context.engine.get_store_mut());
        if range.start == 0 {
            FIRST_DOWNLOADS.put(store, &tangle.0, &());
            if ARRIVALS.get(store, &tangle.0).is_some() {
                ARRIVALS.delete(store, &tangle.0);
            }
            return Ok(());
        }
        let has_late_merge = |graph: &Graph| {
            let mut indexes =
                graph.iterate_non_content_indexes(range.start.min(graph.len())..range.end.min(graph.len()));
            indexes.any(|index| {
                !graph.is_control(index) && graph.get_timestamp(index) < now_ms.saturating_sub(RESOLUTION_MS)
            })
        };
        if store.read_graph(&tangle, has_late_merge)? && FIRST_DOWNLOADS.get(store, &tangle.0).is_none() {
            let mut arrivals = LateArrivals::load(store, &tangle);
            arrivals.add_range(range, now_ms);
            ARRIVALS.put(store, &tangle.0, &arrivals);
        }
        Ok(())
    }

    pub(crate) fn is_in_first_download(&self, tangle: &TangleId) -> bool {
        self.get_store().get_committed_log(tangle).is_empty()
            || FIRST_DOWNLOADS.get(self.get_store(), &tangle.0).is_some()
    }

    /// Notes that a relay or a peer has sent all that it has of `tangle`.
    pub(crate) fn end_first_download(&mut self, tangle: &TangleId) {
        if FIRST_DOWNLOADS.get(self.get_store(), &tangle.0).is_some() {
            FIRST_DOWNLOADS.delete(self.get_store_mut(), &tangle.0);
        }
    }
}
