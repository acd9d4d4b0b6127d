//! Caches the keys of the blob tables that belong to the large posts in transfer.
//!
//! Each request, answer and supply of a slice needs the IDs of all stored slices of its post. Scanning their rows each
//! time would make a transfer quadratic in the number of slices.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use super::schema::Table;
use crate::log::record::TangleNumber;

const MAX_LISTINGS: usize = 32;

#[derive(Clone)]
struct Listing {
    tangle: TangleNumber,
    table: Table,
    /// The indexes of all durable blobs.
    indexes: Arc<BTreeSet<u32>>,
}

/// Only for tables that outlive a truncation. The oldest listing comes first, and a clone is a cheap snapshot.
#[derive(Clone, Default)]
pub(crate) struct BlobListings(Option<Arc<VecDeque<Listing>>>);

impl BlobListings {
    pub fn get_indexes(&self, tangle: TangleNumber, table: Table) -> Option<&BTreeSet<u32>> {
        let listing = self.0.as_ref()?.iter().find(|listing| (listing.tangle, listing.table) == (tangle, table))?;
        Some(&listing.indexes)
    }

    pub fn add_listing(&mut self, tangle: TangleNumber, table: Table, indexes: BTreeSet<u32>) {
        let listings = Arc::make_mut(self.0.get_or_insert_default());
        if listings.len() >= MAX_LISTINGS {
            listings.pop_front();
        }
        listings.push_back(Listing { tangle, table, indexes: Arc::new(indexes) });
    }

    /// Follows the write of row `index`, or without `is_present` its deletion.
    pub fn update_listing(&mut self, tangle: TangleNumber, table: Table, index: u32, is_present: bool) {
        let Some(listings) = self.0.as_mut().filter(|_| matches!(table, Table::Parts(_) | Table::Releases(_))) else {
            return;
        };
        if let Some(position) = listings.iter().position(|listing| (listing.tangle, listing.table) == (tangle, table)) {
            let indexes = Arc::make_mut(&mut Arc::make_mut(listings)[position].indexes);
            _ = if is_present { indexes.insert(index) } else { indexes.remove(&index) };
        }
    }
}
