//! An array with stable indexes that reuses its gaps. It grows by segments, so it never holds two copies of itself.

use std::ops::{Index, IndexMut};

const SEGMENT_LENGTH: usize = 512;

pub(crate) struct Slab<T> {
    segments: Vec<Vec<Option<T>>>,
    free_indexes: Vec<u32>,
    slot_count: usize,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { segments: Vec::new(), free_indexes: Vec::new(), slot_count: 0 }
    }
}

impl<T> Slab<T> {
    pub fn len(&self) -> usize {
        self.slot_count - self.free_indexes.len()
    }

    /// Returns the index that the next `insert` returns.
    pub fn get_next_index(&self) -> usize {
        self.free_indexes.last().map_or(self.slot_count, |&index| index as usize)
    }

    pub fn insert(&mut self, value: T) -> usize {
        let index = self.get_next_index();
        if self.free_indexes.pop().is_some() {
            *self.get_slot(index) = Some(value);
            return index;
        }
        if index.is_multiple_of(SEGMENT_LENGTH) {
            // The first segment grows gradually, which keeps a short slab small.
            self.segments.push(Vec::with_capacity(SEGMENT_LENGTH.min(index)));
        }
        self.segments[index / SEGMENT_LENGTH].push(Some(value));
        self.slot_count += 1;
        index
    }

    pub fn remove(&mut self, index: usize) -> T {
        self.free_indexes.push(index as u32);
        self.get_slot(index).take().expect("the index is occupied")
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        self.segments.get(index / SEGMENT_LENGTH)?.get(index % SEGMENT_LENGTH)?.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.segments.iter().flatten().flatten()
    }

    fn get_slot(&mut self, index: usize) -> &mut Option<T> {
        &mut self.segments[index / SEGMENT_LENGTH][index % SEGMENT_LENGTH]
    }
}

impl<T> Index<usize> for Slab<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.get(index).expect("the index is occupied")
    }
}

impl<T> IndexMut<usize> for Slab<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        self.get_slot(index).as_mut().expect("the index is occupied")
    }
}
