//! A vector that grows without copying more than one segment, so an append never stalls a large graph.

use std::ops::{Index, IndexMut};

const SEGMENT_LENGTH: usize = 256;

/// Only the first segment grows, in small steps, which keeps a short vector small.
#[derive(Clone)]
pub(super) struct SegmentedVec<T> {
    segments: Box<[Vec<T>]>,
    length: u32,
}

impl<T> Default for SegmentedVec<T> {
    fn default() -> Self {
        Self { segments: Box::default(), length: 0 }
    }
}

impl<T> SegmentedVec<T> {
    pub fn len(&self) -> u32 {
        self.length
    }

    #[inline]
    pub fn push(&mut self, element: T) {
        if (self.length as usize).is_multiple_of(SEGMENT_LENGTH) {
            let segment = Vec::with_capacity(SEGMENT_LENGTH.min(self.length as usize));
            self.segments = std::mem::take(&mut self.segments).into_iter().chain([segment]).collect();
        }
        let segment = &mut self.segments[self.length as usize / SEGMENT_LENGTH];
        if segment.len() == segment.capacity() {
            segment.reserve_exact(if segment.len() < 8 { 1 } else { 16.max(segment.len() / 4) });
        }
        segment.push(element);
        self.length += 1;
    }

    pub fn into_elements(self) -> impl Iterator<Item = T> {
        self.segments.into_iter().flatten()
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
