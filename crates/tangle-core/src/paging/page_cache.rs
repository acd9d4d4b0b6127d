//! The decoded pages of one table.

use std::cell::{Cell, OnceCell};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::{PageFault, PageKey, Pager};

const GROUP_PAGE_COUNT: usize = 32;

pub(super) trait Page: Clone {
    fn encode(&self) -> Vec<u8>;
    fn decode(bytes: Bytes) -> Option<Self>;
    fn estimate_memory_bytes(&self) -> usize;
}

/// A [`PageCache`] of any page type.
pub(crate) trait CachedPages {
    fn set_pager(&mut self, pager: Arc<Pager>, table: u8);

    /// Evicts the pages that were not used since the previous call.
    fn evict_unused_pages(&mut self);

    fn load_all_pages(&self);
}

#[derive(Clone)]
struct Slot<P> {
    page: P,
    byte_count: u32,
    is_used: Cell<bool>,
}

/// The slots of [`GROUP_PAGE_COUNT`] pages, or of the remaining ones.
type Group<P> = Box<[OnceCell<Slot<P>>]>;

/// A shared reference can only add pages, so the references that it hands out stay valid.
pub(super) struct PageCache<P> {
    groups: Box<[OnceCell<Group<P>>]>,
    page_count: u32,
    table: u8,
    pager: Option<Arc<Pager>>,
}

impl<P: Page> PageCache<P> {
    pub fn new(page_count: u32) -> Self {
        let mut cache = Self { groups: Box::default(), page_count: 0, table: 0, pager: None };
        cache.grow(page_count);
        cache
    }

    fn grow(&mut self, page_count: u32) {
        if page_count <= self.page_count {
            return;
        }
        self.page_count = page_count;
        let mut groups = Vec::from(std::mem::take(&mut self.groups));
        let slot_count = self.count_slots(groups.len().saturating_sub(1));
        if let Some(group) = groups.last_mut().and_then(OnceCell::get_mut) {
            let added_count = slot_count - group.len();
            self.get_pager().cached_bytes.fetch_add(added_count * size_of::<OnceCell<Slot<P>>>(), Relaxed);
            *group = std::mem::take(group)
                .into_iter()
                .chain(std::iter::repeat_with(OnceCell::new).take(added_count))
                .collect();
        }
        groups.resize_with((page_count as usize).div_ceil(GROUP_PAGE_COUNT), OnceCell::new);
        self.groups = groups.into();
    }

    fn count_slots(&self, group_index: usize) -> usize {
        (self.page_count as usize - group_index * GROUP_PAGE_COUNT).min(GROUP_PAGE_COUNT)
    }

    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    pub fn get_key(&self, number: u32) -> PageKey {
        PageKey { table: self.table, number }
    }

    #[inline]
    fn get_cached_page(&self, number: u32) -> Option<&P> {
        let group = self.groups.get(number as usize / GROUP_PAGE_COUNT)?.get()?;
        let slot = group.get(number as usize % GROUP_PAGE_COUNT)?.get()?;
        slot.is_used.set(true);
        Some(&slot.page)
    }

    #[inline]
    pub fn get_page(&self, number: u32) -> &P {
        self.get_cached_page(number).unwrap_or_else(|| self.load_page(number).unwrap_or_else(|fault| fault.raise()))
    }

    /// Like `get_page`, but returns `None` instead of faulting if the source would have to wait.
    pub fn request_page(&self, number: u32) -> Option<&P> {
        self.get_cached_page(number).or_else(|| match self.load_page(number) {
            Ok(page) => Some(page),
            Err(fault) if fault.error.kind() == io::ErrorKind::WouldBlock => None,
            Err(fault) => fault.raise(),
        })
    }

    #[cold]
    fn load_page(&self, number: u32) -> Result<&P, PageFault> {
        let key = self.get_key(number);
        let page = P::decode(self.get_pager().read_page(key)?).filter(|_| number < self.page_count);
        Ok(self.insert_page(number, page.ok_or_else(|| PageFault::for_malformed_page(key))?))
    }

    fn get_pager(&self) -> &Pager {
        self.pager.as_ref().expect("only a graph with a page source evicts or writes pages")
    }

    fn insert_page(&self, number: u32, page: P) -> &P {
        let (cached_bytes, byte_count) = (&self.get_pager().cached_bytes, page.estimate_memory_bytes() as u32);
        let group = self.groups[number as usize / GROUP_PAGE_COUNT].get_or_init(|| {
            let slot_count = self.count_slots(number as usize / GROUP_PAGE_COUNT);
            cached_bytes.fetch_add(slot_count * size_of::<OnceCell<Slot<P>>>(), Relaxed);
            std::iter::repeat_with(OnceCell::new).take(slot_count).collect()
        });
        cached_bytes.fetch_add(byte_count as usize, Relaxed);
        let slot = Slot { page, byte_count, is_used: Cell::new(true) };
        &group[number as usize % GROUP_PAGE_COUNT].get_or_init(|| slot).page
    }

    /// Removes a page from memory, and returns it if it was there.
    pub fn take_page(&mut self, number: u32) -> Option<P> {
        let group = self.groups.get_mut(number as usize / GROUP_PAGE_COUNT)?.get_mut()?;
        let slot = group.get_mut(number as usize % GROUP_PAGE_COUNT)?.take()?;
        self.get_pager().cached_bytes.fetch_sub(slot.byte_count as usize, Relaxed);
        Some(slot.page)
    }

    /// Adds or replaces a page, and appends its bytes to `output`.
    pub fn write_page(&mut self, number: u32, page: P, output: &mut Vec<(PageKey, Bytes)>) {
        output.push((self.get_key(number), page.encode().into_boxed_slice().into()));
        self.replace_page(number, page);
    }

    pub fn replace_page(&mut self, number: u32, page: P) {
        self.grow(number + 1);
        self.take_page(number);
        self.insert_page(number, page);
    }
}

impl<P: Page> CachedPages for PageCache<P> {
    fn set_pager(&mut self, pager: Arc<Pager>, table: u8) {
        (self.pager, self.table) = (Some(pager), table);
    }

    fn evict_unused_pages(&mut self) {
        let Some(pager) = &self.pager else { return };
        let mut freed_bytes = 0;
        for cell in &mut self.groups {
            let Some(group) = cell.get_mut() else { continue };
            for slot in group.iter_mut().filter(|slot| slot.get().is_some_and(|slot| !slot.is_used.replace(false))) {
                freed_bytes += slot.take().map_or(0, |slot| slot.byte_count as usize);
            }
            if group.iter().all(|slot| slot.get().is_none()) {
                freed_bytes += size_of_val(&group[..]);
                cell.take();
            }
        }
        pager.cached_bytes.fetch_sub(freed_bytes, Relaxed);
    }

    fn load_all_pages(&self) {
        (0..self.page_count).for_each(|number| _ = self.get_page(number));
    }
}

/// The source's pages change with the original, so a clone has all pages in memory and no source.
impl<P: Page> Clone for PageCache<P> {
    fn clone(&self) -> Self {
        if self.pager.as_ref().is_some_and(|pager| pager.is_forking.load(Relaxed)) {
            return Self::new(self.page_count);
        }
        self.load_all_pages();
        Self { groups: self.groups.clone(), pager: None, ..*self }
    }
}
