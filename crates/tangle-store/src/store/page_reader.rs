//! Reads a graph's pages from its tangle's rows, and the posts that they refer to from its log.

use std::io;

use bytes::Bytes;
use tangle_core::{PageKey, PostReferences, TangleId};

use super::Store;
use crate::entry::Entry;
use crate::index::schema::{IndexedTangle, Truncations};
use crate::log::record::TangleNumber;
use crate::reader::TangleReader;
use crate::tree::TreeReader;
use crate::{RowKey, RowReader};

/// Holds most resolved pages.
const RESOLVED_PAGE_BYTES: usize = 4 << 10;

pub(super) fn create_row_key(key: PageKey) -> RowKey {
    [key.table].into_iter().chain(key.number.to_be_bytes()).collect()
}

/// The part of a [`TangleReader`] that reading entries needs.
struct Log {
    index: TreeReader,
    id: TangleId,
    number: TangleNumber,
    truncations: Truncations,
}

pub(crate) struct PageReader {
    pub rows: RowReader,
    /// `None` if the tangle has no rows or no durable entry.
    log: Option<Box<Log>>,
}

impl PageReader {
    /// Unless `may_wait`, it fails with `WouldBlock` instead of waiting for the disk.
    pub fn read_page(&self, key: PageKey, may_wait: bool) -> io::Result<Option<Bytes>> {
        let rows = if may_wait { &self.rows } else { &self.rows.clone().without_blocking() };
        let page = rows.get_row(&create_row_key(key))?;
        let references = page.as_ref().and_then(|page| PostReferences::decode_page(key, page));
        let Some((references, log)) = references.zip(self.log.as_deref()) else { return Ok(page) };
        let indexed = IndexedTangle { id: Some(log.id), truncations: log.truncations.clone(), ..Default::default() };
        let reader = TangleReader::new(&log.index, log.number, indexed).expect("the tangle has an ID");
        resolve_references(&if may_wait { reader } else { reader.without_blocking() }, &references).map(Some)
    }
}

/// A damaged record makes the page count as damaged. The graph's rebuild then finds the record, and starts its repair.
fn resolve_references(log: &TangleReader, references: &PostReferences) -> io::Result<Bytes> {
    let mut page = Vec::with_capacity(RESOLVED_PAGE_BYTES);
    for mut group in references.iterate_groups() {
        let result = log.visit_entries(group[0]..group[group.len() - 1].saturating_add(1), |index, entry| {
            if let Some(rest) = group.strip_prefix(&[index]) {
                let Entry::Control(stream) = entry else { return None };
                PostReferences::append_post(&mut page, stream);
                group = rest;
            }
            Some(())
        });
        // Damage to the log's index ends with that index's rebuild, and must not discard the pages.
        result.map_err(
            |error| if error.kind() == io::ErrorKind::InvalidData { io::Error::other(error) } else { error },
        )?;
        if let Some(index) = group.first() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("log entry {index} is damaged")));
        }
    }
    Ok(page.into())
}

impl Store {
    pub(super) fn create_page_reader(&self, tangle: &TangleId) -> PageReader {
        let rows = self.get_row_reader(tangle);
        let number = rows.space.and_then(|_| self.tangles.get(tangle)?.number);
        let create_log = |number| {
            let truncations = self.index.tangles.get(&number)?.truncations.clone();
            Some(Box::new(Log { index: self.index.tree.get_reader().clone(), id: *tangle, number, truncations }))
        };
        PageReader { rows, log: number.and_then(create_log) }
    }

    /// Returns the number of entries to which the tangle's new pages may refer.
    pub(super) fn count_referable_entries(&self, tangle: &TangleId) -> u32 {
        if self.options.refers_to_logged_posts { self.get_durable_count(tangle) } else { 0 }
    }
}
