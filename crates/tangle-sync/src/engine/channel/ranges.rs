//! A queue of log indexes, stored as ranges, so that a slow peer costs a cursor and not a copy of its posts.

use std::collections::VecDeque;
use std::ops::Range;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct RangeQueue(VecDeque<Range<u32>>);

impl RangeQueue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_range_count(&self) -> usize {
        self.0.len()
    }

    pub fn get_front(&self) -> Option<Range<u32>> {
        self.0.front().cloned()
    }

    /// The queue must be ascending.
    pub fn contains(&self, index: u32) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= index)).is_some_and(|range| range.start <= index)
    }

    pub fn into_ranges(self) -> impl Iterator<Item = Range<u32>> {
        self.0.into_iter()
    }

    pub fn to_sorted_ranges(&self) -> Vec<Range<u32>> {
        Self(self.0.clone()).union(Self::default()).0.into()
    }

    pub fn count_indexes(&self) -> usize {
        self.0.iter().map(Range::len).sum()
    }

    pub fn push(&mut self, range: Range<u32>) {
        match self.0.back_mut() {
            _ if range.is_empty() => {}
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.0.push_back(range),
        }
    }

    /// Iterates over the indexes from the front, for as long as they ascend.
    pub fn iterate_ascending(&self) -> impl Iterator<Item = u32> {
        let mut previous_end = 0;
        self.0
            .iter()
            .take_while(move |range| std::mem::replace(&mut previous_end, range.end) <= range.start)
            .cloned()
            .flatten()
    }

    /// Removes the first `count` indexes.
    pub fn advance(&mut self, mut count: u32) {
        while let Some(front) = self.0.pop_front_if(|front| front.len() as u32 <= count) {
            count -= front.len() as u32;
        }
        if let Some(front) = self.0.front_mut() {
            front.start += count;
        }
        if self.0.is_empty() {
            self.0 = VecDeque::new();
        }
    }

    /// Moves the indexes from `first_index` on to the end of `other`.
    pub fn move_from_index(&mut self, first_index: u32, other: &mut Self) {
        self.0.retain_mut(|range| {
            other.push(range.start.max(first_index)..range.end);
            range.end = range.end.min(first_index);
            range.start < range.end
        });
    }

    /// Replaces the first `count` indexes by the ascending `indexes`.
    pub fn replace_front(&mut self, count: u32, indexes: &[u32]) {
        self.advance(count);
        for &index in indexes.iter().rev() {
            match self.0.front_mut() {
                Some(front) if front.start == index + 1 => front.start = index,
                _ => self.0.push_front(index..index + 1),
            }
        }
    }

    /// Returns those of the ascending `indexes` that are queued, and the other queued indexes, both ascending.
    pub fn partition(&self, indexes: &[u32]) -> (Self, Self) {
        let (mut selected, mut others) = (Self::default(), Self::default());
        for Range { mut start, end } in self.to_sorted_ranges() {
            let later_indexes = &indexes[indexes.partition_point(|&index| index < start)..];
            for &index in later_indexes.iter().take_while(|&&index| index < end) {
                others.push(std::mem::replace(&mut start, index + 1)..index);
                selected.push(index..index + 1);
            }
            others.push(start..end);
        }
        (selected, others)
    }

    /// Replaces more than `max_count` ascending ranges by the one that covers them.
    pub fn limit_range_count(self, max_count: usize) -> Self {
        match self.0.front().zip(self.0.back()).filter(|_| self.0.len() > max_count) {
            Some((first, last)) => std::iter::once(first.start..last.end).collect(),
            None => self,
        }
    }

    /// Returns the indexes of both queues in ascending order, each once.
    pub fn union(self, other: Self) -> Self {
        let mut ranges: Vec<_> = self.0.into_iter().chain(other.0).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        let mut result = Self::default();
        for range in ranges {
            let covered_end = result.0.back().map_or(0, |last| last.end);
            result.push(range.start.max(covered_end)..range.end);
        }
        result
    }
}

impl FromIterator<Range<u32>> for RangeQueue {
    fn from_iter<T: IntoIterator<Item = Range<u32>>>(ranges: T) -> Self {
        let mut queue = Self::default();
        ranges.into_iter().for_each(|range| queue.push(range));
        queue
    }
}

#[cfg(test)]
mod tests {
    use super::RangeQueue;

    #[test]
    fn adjacent_ranges_merge() {
        let queue = RangeQueue::from_iter([0..2, 2..5, 5..5, 7..8]);
        assert_eq!(queue.0, [0..5, 7..8]);
    }

    #[test]
    fn filtering_keeps_the_remaining_indexes_in_order() {
        let (mut queue, mut withheld) = (RangeQueue::from_iter([1..6, 8..12, 20..21]), RangeQueue::default());
        queue.move_from_index(10, &mut withheld);
        queue.replace_front(4, &[1, 2, 4]);
        assert_eq!(queue.0, [1..3, 4..6, 8..10]);
        assert_eq!(withheld.0, [10..12, 20..21]);
    }

    #[test]
    fn reading_spans_ranges_up_to_one_that_is_out_of_order() {
        let mut queue = RangeQueue::from_iter([1..3, 5..8, 7..9]);
        assert_eq!(Vec::from_iter(queue.iterate_ascending()), [1, 2, 5, 6, 7]);
        queue.advance(3);
        assert_eq!(queue.0, [6..8, 7..9]);
    }

    #[test]
    fn union_removes_overlaps() {
        let union = RangeQueue::from_iter([0..10, 20..22]).union(RangeQueue::from_iter([3..5, 9..12]));
        assert_eq!(union.0, [0..12, 20..22]);
    }
}
