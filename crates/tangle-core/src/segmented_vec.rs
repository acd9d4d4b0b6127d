//! A vector that grows without copying more than one segment, so an append never stalls a large graph.

use std::ops::{Index, IndexMut};

const SEGMENT_LENGTH: usize = 1 << 14;

/// Only the first segment grows by doubling, which keeps a short vector small.
#[derive(Clone)]
pub(crate) struct SegmentedVec<T> {
    segments: Vec<Vec<T>>,
    length: u32,
}

impl<T> Default for SegmentedVec<T> {
    fn default() -> Self {
        Self { segments: Vec::new(), length: 0 }
    }
}

impl<T> SegmentedVec<T> {
    /// Returns the index of the next element. It counts the gaps that `push_slices` leaves.
    pub fn len(&self) -> u32 {
        self.length
    }

    /// Returns the `length` elements from `start`, which one `push_slices` appended.
    pub fn get_slice(&self, start: u32, length: usize) -> &[T] {
        &self.segments[start as usize / SEGMENT_LENGTH][start as usize % SEGMENT_LENGTH..][..length]
    }

    #[inline]
    pub fn push(&mut self, element: T) {
        self.reserve_contiguous(1).push(element);
        self.length += 1;
    }

    /// Appends both slices to one segment, and returns the index of the first element.
    pub fn push_slices(&mut self, first: &[T], second: &[T]) -> u32
    where
        T: Copy,
    {
        let count = first.len() + second.len();
        let segment = self.reserve_contiguous(count.max(1));
        segment.extend_from_slice(first);
        segment.extend_from_slice(second);
        self.length += count as u32;
        self.length - count as u32
    }

    /// Returns the last segment, after starting a new one if it lacks room for `count` elements.
    #[inline]
    fn reserve_contiguous(&mut self, count: usize) -> &mut Vec<T> {
        if self.length as usize + count > self.segments.len() * SEGMENT_LENGTH {
            self.add_segment(count);
        }
        let last = self.segments.len() - 1;
        &mut self.segments[last]
    }

    #[cold]
    fn add_segment(&mut self, count: usize) {
        assert!(count <= SEGMENT_LENGTH, "a slice of {count} elements does not fit in one segment");
        let end = u32::try_from((self.segments.len() + 1) * SEGMENT_LENGTH).expect("an index has at most 32 bits");
        self.length = end - SEGMENT_LENGTH as u32;
        if self.segments.is_empty() {
            self.segments = vec![Vec::new()];
        } else {
            self.segments.push(Vec::with_capacity(SEGMENT_LENGTH));
        }
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let Some(last) = self.segments.last() else { return 0 };
        ((self.segments.len() - 1) * SEGMENT_LENGTH + last.capacity()) * size_of::<T>()
            + size_of_val(&self.segments[..])
    }
}

impl<T> Index<u32> for SegmentedVec<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: u32) -> &T {
        &self.segments[index as usize / SEGMENT_LENGTH][index as usize % SEGMENT_LENGTH]
    }
}

impl<T> IndexMut<u32> for SegmentedVec<T> {
    #[inline]
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.segments[index as usize / SEGMENT_LENGTH][index as usize % SEGMENT_LENGTH]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn elements_and_slices_survive_segment_boundaries() {
        let (mut elements, mut slices) = (SegmentedVec::default(), SegmentedVec::default());
        let source: Vec<u32> = (0..3 * SEGMENT_LENGTH as u32).collect();
        source.iter().for_each(|&element| elements.push(element));
        assert!(source.iter().all(|&index| elements[index] == index) && elements.len() as usize == source.len());

        let lengths = [0, SEGMENT_LENGTH, 0, 5000, 5000, 5000, 5000, 0, 1];
        let starts = lengths.map(|length| slices.push_slices(&source[..length / 2], &source[length / 2..length]));
        assert!(
            starts.iter().zip(lengths).all(|(&start, length)| slices.get_slice(start, length) == &source[..length])
        );
    }
}
