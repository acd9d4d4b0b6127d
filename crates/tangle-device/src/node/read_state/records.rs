//! Each feed's read marker and muting: as this device stores them, and as the person's devices exchange them.

use serde::{Deserialize, Serialize};
use tangle_core::IdPrefix;
use tangle_store::Store;

use super::ReadMarker;
use crate::node::values::Table;

/// By the feed's ID prefix, padded with zeros. A record can arrive before the feed list names its feed.
const RECORDS: Table<FeedRecord> = Table::new("read-state/1/");

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FeedRecord {
    pub marker: ReadMarker,
    /// How often the feed was muted or unmuted. The greatest count wins, so no clock decides.
    pub mute_count: u64,
    /// Whether no relay has confirmed this device's last change.
    pub is_unsent: bool,
}

/// What the devices exchange about one feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::node) struct FeedEntry {
    pub feed: IdPrefix,
    pub mute_count: u64,
    pub heads: Vec<IdPrefix>,
}

impl FeedEntry {
    pub fn estimate_bytes(&self) -> usize {
        2 + (1 + self.heads.len()) * size_of::<IdPrefix>()
    }
}

impl FeedRecord {
    pub fn find(store: &Store, feed: &IdPrefix) -> Option<Self> {
        RECORDS.get(store, &pad_prefix(feed, 0))
    }

    pub fn load(store: &Store, feed: &IdPrefix) -> Self {
        Self::find(store, feed).unwrap_or_default()
    }

    pub fn list(store: &Store) -> Vec<(IdPrefix, Self)> {
        RECORDS.list(store).into_iter().map(|(name, record)| (name.as_chunks().0[0], record)).collect()
    }

    pub fn delete(store: &mut Store, feed: &IdPrefix) {
        RECORDS.delete(store, &pad_prefix(feed, 0));
    }

    pub fn store(&self, store: &mut Store, feed: &IdPrefix) {
        RECORDS.put(store, &pad_prefix(feed, 0), self);
    }

    pub fn is_muted(&self) -> bool {
        self.mute_count % 2 == 1
    }

    pub fn build_entry(&self, feed: IdPrefix) -> FeedEntry {
        FeedEntry { feed, mute_count: self.mute_count, heads: self.marker.list_shared_heads() }
    }

    /// A count above `now_ms` is ignored, so that a stolen device cannot post one that has no successor.
    pub fn merge_entry(&mut self, entry: &FeedEntry, now_ms: u64) {
        self.marker.add_pending_heads(&entry.heads);
        if entry.mute_count <= now_ms {
            self.mute_count = self.mute_count.max(entry.mute_count);
        }
    }
}

pub(super) fn pad_prefix(prefix: &IdPrefix, byte: u8) -> [u8; 32] {
    std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(byte))
}
