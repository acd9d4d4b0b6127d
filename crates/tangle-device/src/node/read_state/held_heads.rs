//! The heads that were pending when a key was revoked. That key may have invented them, and they would displace real ones in the
//! mailbox without end. So this device passes each on only once it has found its post.

use std::collections::BTreeMap;

use tangle_core::IdPrefix;
use tangle_store::Store;

use super::format_2::{decode_heads, encode_heads};
use super::records::pad_prefix;
use crate::node::values::Table;

/// By the feed's ID prefix, padded with zeros.
const HEADS: Table<Vec<IdPrefix>> = Table::new("held-read-heads/1/");

pub(super) struct HeldHeads {
    /// The feeds that have such heads, each with the log length at which they were last looked up.
    pub checked_counts: BTreeMap<IdPrefix, u32>,
}

impl HeldHeads {
    pub fn load(store: &Store) -> Self {
        Self { checked_counts: HEADS.list(store).into_iter().map(|(name, _)| (name.as_chunks().0[0], 0)).collect() }
    }

    pub fn list_heads(&self, store: &Store, feed: &IdPrefix) -> Vec<IdPrefix> {
        self.checked_counts.get(feed).and_then(|_| HEADS.get(store, &pad_prefix(feed, 0))).unwrap_or_default()
    }

    pub fn add_heads(&mut self, store: &mut Store, feed: IdPrefix, heads: &[IdPrefix]) {
        let heads = decode_heads(&self.list_heads(store, &feed)).into_iter().chain(decode_heads(heads));
        self.store_heads(store, feed, encode_heads(heads));
    }

    pub fn store_heads(&mut self, store: &mut Store, feed: IdPrefix, heads: Vec<IdPrefix>) {
        if !heads.is_empty() {
            HEADS.put(store, &pad_prefix(&feed, 0), &heads);
            self.checked_counts.insert(feed, 0);
        } else if self.checked_counts.remove(&feed).is_some() {
            HEADS.delete(store, &pad_prefix(&feed, 0));
        }
    }
}
