//! Tracks the entries whose IDs are in durable pages of their graphs, and reads those IDs for a repair.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tangle_core::{Graph, TangleId, catch_page_fault};

use super::Store;
use super::lost_posts::{Fingerprint, get_id_prefix};
use super::page_reader::PageReader;
use super::page_source::RowPages;
use crate::arrival_ids::StoredArrivals;
use crate::log::record::TangleNumber;

/// For each tangle whose pages this process has written, the number of entries in them, by the state of those rows.
#[derive(Default)]
pub(super) struct PagedEntries {
    unfrozen_counts: BTreeMap<TangleNumber, u32>,
    frozen_counts: BTreeMap<TangleNumber, u32>,
    flushed_counts: BTreeMap<TangleNumber, u32>,
}

impl PagedEntries {
    pub fn record_pages(&mut self, tangle: TangleNumber, entry_count: u32) {
        self.unfrozen_counts.insert(tangle, entry_count);
    }

    /// Follows the loss of the tangle's rows.
    pub fn remove_tangle(&mut self, tangle: TangleNumber) {
        for counts in [&mut self.unfrozen_counts, &mut self.frozen_counts, &mut self.flushed_counts] {
            counts.remove(&tangle);
        }
    }

    pub fn record_freeze(&mut self) {
        self.frozen_counts.append(&mut self.unfrozen_counts);
    }

    pub fn record_flush(&mut self) {
        self.flushed_counts.append(&mut self.frozen_counts);
    }
}

impl Store {
    pub(super) fn get_stored_arrivals(&self) -> StoredArrivals {
        let entry_counts = self.rows.paged_entries.flushed_counts.clone();
        StoredArrivals { last_sequence: self.index.flushed_sequence, entry_counts }
    }
}

/// Lists the ID prefixes that the pages have of the entries in `ranges`. It waits for the disk, and skips unreadable pages.
pub(super) fn read_paged_fingerprints(
    tangle: TangleId,
    rows: PageReader,
    ranges: &[Range<u32>],
) -> Vec<(u32, Fingerprint)> {
    let Ok(graph) = Graph::open(tangle, Arc::new(RowPages::new(rows, u32::MAX))) else { return Vec::new() };
    let read_fingerprint = |index| catch_page_fault(|| (index, get_id_prefix(&graph.get_id(index)))).ok();
    ranges.iter().cloned().flatten().filter(|index| *index < graph.len()).filter_map(read_fingerprint).collect()
}
