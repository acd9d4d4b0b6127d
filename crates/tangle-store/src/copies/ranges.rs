//! A set of byte ranges of a file.

use std::collections::BTreeMap;
use std::ops::Range;

/// Adjacent ranges are merged. The key is a range's end, and the value its start.
#[derive(Default)]
pub(super) struct RangeSet(BTreeMap<u64, u64>);

impl RangeSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `range` must not overlap the set.
    pub fn insert_range(&mut self, range: Range<u64>) {
        let start = self.0.remove(&range.start).unwrap_or(range.start);
        let next = self.0.range(range.end..).next().filter(|(_, next_start)| **next_start == range.end);
        self.0.insert(next.map_or(range.end, |(next_end, _)| *next_end), start);
    }

    /// Removes `length` bytes from the first range that has as many, and returns their offset.
    pub fn take_first_fit(&mut self, length: u64) -> Option<u64> {
        let (&end, start) = self.0.iter_mut().find(|(end, start)| **end - **start >= length)?;
        let offset = std::mem::replace(start, *start + length);
        if offset + length == end {
            self.0.remove(&end);
        }
        Some(offset)
    }

    /// Removes the range that ends at `end`, and returns its start.
    pub fn take_range_before(&mut self, end: u64) -> Option<u64> {
        self.0.remove(&end)
    }

    pub fn take_ranges(&mut self) -> Vec<Range<u64>> {
        std::mem::take(&mut self.0).into_iter().map(|(end, start)| start..end).collect()
    }
}
