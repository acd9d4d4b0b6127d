//! A growing array of rows: stored pages, and the changes since they were written.

use std::num::Saturating;
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::page_cache::{Page, PageCache};
use super::segmented_vec::SegmentedVec;
use super::{CachedPages, PageFault, PageKey, PagedTable};

pub(crate) trait Row: RowCodec + Clone {
    /// The number of rows in a page, chosen to make a page 1 to 3 kB.
    const PAGE_ROW_COUNT: u32;

    fn estimate_heap_bytes(&self) -> usize {
        0
    }
}

pub(crate) trait RowCodec: Sized {
    fn encode_rows(rows: &[Self], output: &mut Vec<u8>);
    fn decode_rows(bytes: Bytes) -> Option<Vec<Self>>;
}

impl<R: Serialize + DeserializeOwned> RowCodec for R {
    fn encode_rows(rows: &[Self], output: &mut Vec<u8>) {
        crate::append_serialized(&rows, output);
    }

    fn decode_rows(bytes: Bytes) -> Option<Vec<Self>> {
        postcard::from_bytes(&bytes).ok()
    }
}

impl Row for u32 {
    const PAGE_ROW_COUNT: u32 = 512;
}

impl<R: Row> Page for Box<[R]> {
    fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(size_of_val(&self[..]));
        R::encode_rows(self, &mut output);
        output
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        R::decode_rows(bytes).map(Vec::into_boxed_slice)
    }

    fn estimate_memory_bytes(&self) -> usize {
        size_of_val(&self[..]) + self.iter().map(R::estimate_heap_bytes).sum::<usize>()
    }
}

/// Changes are kept by row and never in a page. Every page can thus be evicted, and the memory that cannot is
/// proportional to the number of changes. A table serializes as its length.
#[derive(Clone)]
pub(crate) struct Table<R: Row> {
    pages: PageCache<Box<[R]>>,
    stored_count: u32,
    appended: SegmentedVec<R>,
    /// The stored rows that have changed.
    updated: Option<Box<HashMap<u32, R>>>,
    changed_heap_bytes: Saturating<u32>,
}

impl<R: Row> Table<R> {
    fn with_stored_count(stored_count: u32) -> Self {
        let pages = PageCache::new(stored_count.div_ceil(R::PAGE_ROW_COUNT));
        Self {
            pages,
            stored_count,
            appended: Default::default(),
            updated: Default::default(),
            changed_heap_bytes: Saturating(0),
        }
    }

    pub fn len(&self) -> u32 {
        self.stored_count + self.appended.len()
    }

    pub fn get_stored_count(&self) -> u32 {
        self.stored_count
    }

    #[inline]
    pub fn get(&self, index: u32) -> &R {
        match index.checked_sub(self.stored_count) {
            Some(offset) => &self.appended[offset],
            None => self.get_stored_row(index),
        }
    }

    fn get_stored_row(&self, index: u32) -> &R {
        self.updated
            .as_ref()
            .and_then(|updated| updated.get(&index))
            .unwrap_or_else(|| get_paged_row(&self.pages, index))
    }

    /// Requests the page of a stored row, and returns whether it is in memory.
    pub fn request_row(&self, index: u32) -> bool {
        self.pages.request_page(index / R::PAGE_ROW_COUNT).is_some()
    }

    #[inline]
    pub fn get_mut(&mut self, index: u32) -> &mut R {
        match index.checked_sub(self.stored_count) {
            Some(offset) => &mut self.appended[offset],
            None => self.updated.get_or_insert_default().entry(index).or_insert_with(|| {
                let row = get_paged_row(&self.pages, index);
                self.changed_heap_bytes += row.estimate_heap_bytes() as u32;
                row.clone()
            }),
        }
    }

    /// Appends a row without reading a page, and returns its index.
    #[inline]
    pub fn push(&mut self, row: R) -> u32 {
        self.changed_heap_bytes += row.estimate_heap_bytes() as u32;
        self.appended.push(row);
        self.len() - 1
    }

    pub fn estimate_changed_bytes(&self) -> usize {
        self.appended.estimate_memory_bytes()
            + self.updated.as_ref().map_or(0, |updated| updated.capacity()) * size_of::<(u32, R)>()
            + self.changed_heap_bytes.0 as usize
    }

    /// Like [`PagedTable::write_changes`], but `encode_page` may give other bytes for the page with a range of rows.
    pub fn write_changes_with(
        &mut self,
        output: &mut Vec<(PageKey, Bytes)>,
        encode_page: impl Fn(PageKey, Range<u32>) -> Option<Vec<u8>>,
    ) {
        let (numbers, row_count) = (self.list_changed_pages(), self.len());
        let mut updated = Vec::from_iter(self.updated.take().into_iter().flat_map(|updated| *updated));
        updated.sort_by_cached_key(|(index, _)| *index);
        let mut updated = updated.into_iter().peekable();
        let mut appended = std::mem::take(&mut self.appended).into_elements();
        for number in numbers {
            let start = number * R::PAGE_ROW_COUNT;
            let mut rows = self.pages.take_page(number).map(Vec::from).unwrap_or_default();
            while let Some((index, row)) = updated.next_if(|(index, _)| index / R::PAGE_ROW_COUNT == number) {
                rows[(index - start) as usize] = row;
            }
            let added_count = (row_count - start).min(R::PAGE_ROW_COUNT) as usize - rows.len();
            rows.reserve_exact(added_count);
            rows.extend(appended.by_ref().take(added_count));
            let key = self.pages.get_key(number);
            match encode_page(key, start..start + rows.len() as u32) {
                Some(bytes) => {
                    output.push((key, bytes.into()));
                    self.pages.replace_page(number, rows.into());
                }
                None => self.pages.write_page(number, rows.into(), output),
            }
        }
        (self.stored_count, self.changed_heap_bytes) = (row_count, Saturating(0));
    }

    fn list_changed_pages(&self) -> Vec<u32> {
        let mut numbers: Vec<u32> =
            self.updated.iter().flat_map(|updated| updated.keys()).map(|index| index / R::PAGE_ROW_COUNT).collect();
        if self.len() > self.stored_count {
            numbers.extend(self.stored_count / R::PAGE_ROW_COUNT..self.len().div_ceil(R::PAGE_ROW_COUNT));
        }
        numbers.sort_unstable();
        numbers.dedup();
        numbers
    }
}

#[inline]
fn get_paged_row<R: Row>(pages: &PageCache<Box<[R]>>, index: u32) -> &R {
    let number = index / R::PAGE_ROW_COUNT;
    let row = pages.get_page(number).get((index % R::PAGE_ROW_COUNT) as usize);
    row.unwrap_or_else(|| PageFault::for_malformed_page(pages.get_key(number)).raise())
}

impl<R: Row> PagedTable for Table<R> {
    fn get_pages_mut(&mut self) -> &mut dyn CachedPages {
        &mut self.pages
    }

    fn prepare_changes(&mut self) -> bool {
        let stored = self.list_changed_pages().into_iter().filter(|&number| number < self.pages.get_page_count());
        stored.filter(|&number| self.pages.request_page(number).is_none()).count() == 0
    }

    fn write_changes(&mut self, output: &mut Vec<(PageKey, Bytes)>) {
        self.write_changes_with(output, |_, _| None);
    }
}

impl<R: Row> Default for Table<R> {
    fn default() -> Self {
        Self::with_stored_count(0)
    }
}

impl<R: Row> Serialize for Table<R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.stored_count.serialize(serializer)
    }
}

impl<'de, R: Row> Deserialize<'de> for Table<R> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        u32::deserialize(deserializer).map(Self::with_stored_count)
    }
}
