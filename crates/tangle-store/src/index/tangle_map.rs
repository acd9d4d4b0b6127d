//! The index's tangles by number.
//!
//! Most reads of a tangle search this map, and a tree of single entries misses the CPU cache on each level. Numbers are
//! consecutive, so they share pages, whose tree is small enough to stay in the cache.

use std::collections::BTreeMap;

use super::schema::IndexedTangle;
use crate::log::record::TangleNumber;

const PAGE_LENGTH: u32 = 64;

type Page = [Option<Box<IndexedTangle>>; PAGE_LENGTH as usize];

fn split_number(number: TangleNumber) -> (u32, usize) {
    (number.0 / PAGE_LENGTH, (number.0 % PAGE_LENGTH) as usize)
}

fn build_number(page_number: u32, offset: usize) -> TangleNumber {
    TangleNumber(page_number * PAGE_LENGTH + offset as u32)
}

/// It iterates in ascending order.
#[derive(Clone, Default)]
pub(crate) struct TangleMap {
    /// No page is empty.
    pages: BTreeMap<u32, Box<Page>>,
    tangle_count: usize,
}

impl TangleMap {
    pub fn len(&self) -> usize {
        self.tangle_count
    }

    pub fn contains_key(&self, number: &TangleNumber) -> bool {
        self.get(number).is_some()
    }

    pub fn get(&self, number: &TangleNumber) -> Option<&IndexedTangle> {
        let (page_number, offset) = split_number(*number);
        self.pages.get(&page_number)?[offset].as_deref()
    }

    pub fn get_mut(&mut self, number: &TangleNumber) -> Option<&mut IndexedTangle> {
        let (page_number, offset) = split_number(*number);
        self.pages.get_mut(&page_number)?[offset].as_deref_mut()
    }

    pub fn get_or_insert_with(
        &mut self,
        number: TangleNumber,
        create_tangle: impl FnOnce() -> IndexedTangle,
    ) -> &mut IndexedTangle {
        let (page_number, offset) = split_number(number);
        let page = self.pages.entry(page_number).or_insert_with(|| Box::new([const { None }; _]));
        page[offset].get_or_insert_with(|| {
            self.tangle_count += 1;
            Box::new(create_tangle())
        })
    }

    pub fn remove(&mut self, number: &TangleNumber) {
        let (page_number, offset) = split_number(*number);
        let Some(page) = self.pages.get_mut(&page_number) else { return };
        self.tangle_count -= usize::from(page[offset].take().is_some());
        if page.iter().all(Option::is_none) {
            self.pages.remove(&page_number);
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (TangleNumber, &IndexedTangle)> {
        self.iterate_from(TangleNumber(0))
    }

    pub fn iterate_from(&self, first: TangleNumber) -> impl DoubleEndedIterator<Item = (TangleNumber, &IndexedTangle)> {
        let entries = self.pages.range(split_number(first).0..).flat_map(|(&page_number, page)| {
            let slots = page.iter().enumerate();
            slots.filter_map(move |(offset, slot)| Some((build_number(page_number, offset), slot.as_deref()?)))
        });
        entries.filter(move |(number, _)| *number >= first)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (TangleNumber, &mut IndexedTangle)> {
        self.pages.iter_mut().flat_map(|(&page_number, page)| {
            let slots = page.iter_mut().enumerate();
            slots.filter_map(move |(offset, slot)| Some((build_number(page_number, offset), slot.as_deref_mut()?)))
        })
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = TangleNumber> {
        self.iter().map(|(number, _)| number)
    }

    pub fn values(&self) -> impl Iterator<Item = &IndexedTangle> {
        self.iter().map(|(_, indexed)| indexed)
    }
}

impl std::ops::Index<&TangleNumber> for TangleMap {
    type Output = IndexedTangle;

    fn index(&self, number: &TangleNumber) -> &IndexedTangle {
        self.get(number).expect("the index has the tangle")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_ordered_across_pages_and_a_removal_frees_an_empty_page() {
        let mut map = TangleMap::default();
        for number in [u32::MAX, 64, 0, 63, 65, 64] {
            map.get_or_insert_with(TangleNumber(number), IndexedTangle::default).count = number;
        }
        let list_counts =
            |map: &TangleMap, first| Vec::from_iter(map.iterate_from(TangleNumber(first)).map(|entry| entry.1.count));
        assert_eq!((map.len(), list_counts(&map, 0)), (5, vec![0, 63, 64, 65, u32::MAX]));
        assert_eq!(list_counts(&map, 65), [65, u32::MAX]);
        assert!(map.iter_mut().all(|(number, indexed)| number.0 == indexed.count));
        [64, 65, 65, 1].into_iter().for_each(|number| map.remove(&TangleNumber(number)));
        assert_eq!((map.len(), map.pages.len(), list_counts(&map, 1)), (3, 2, vec![63, u32::MAX]));
        assert_eq!(map.keys().next_back(), Some(TangleNumber(u32::MAX)));
    }
}
