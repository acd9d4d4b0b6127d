//! The feeds of this relay in which a stranger has granted roles. Those grants vouch once that stranger is vouched for.

use std::collections::BTreeSet;

use tangle_core::{IdPrefix, TangleId};
use tangle_store::Store;

use crate::limits::MAX_UNVOUCHED_GRANTERS;

/// The granter's prefix and the feed follow it.
const ENTRY_PREFIX: &[u8] = b"relay/policy/granter/";

pub(super) struct UnvouchedGranters {
    entry_count: usize,
}

impl UnvouchedGranters {
    pub fn load(store: &Store) -> Self {
        Self { entry_count: store.list_values(ENTRY_PREFIX).len() }
    }

    /// Past the limit, the members get their sponsors at their next uploads to `feed`.
    pub fn add_feed(&mut self, store: &mut Store, granter: &IdPrefix, feed: &TangleId) {
        let key = [ENTRY_PREFIX, granter, &feed.0].concat();
        if self.entry_count < MAX_UNVOUCHED_GRANTERS && store.get_value(&key).is_none() {
            store.put_value(&key, Vec::new());
            self.entry_count += 1;
        }
    }

    pub fn list_granters(&self, store: &Store) -> BTreeSet<IdPrefix> {
        let entries = store.list_values(ENTRY_PREFIX).into_iter();
        entries.filter_map(|(key, _)| key[ENTRY_PREFIX.len()..].first_chunk().copied()).collect()
    }

    pub fn list_feeds(&self, store: &Store, granter: &IdPrefix) -> Vec<TangleId> {
        let entries = store.list_values(&[ENTRY_PREFIX, granter].concat()).into_iter();
        entries.filter_map(|(key, _)| Some(TangleId::from_bytes(*key.last_chunk()?))).collect()
    }

    /// `feeds` is a result of [`Self::list_feeds`].
    pub fn remove_feeds(&mut self, store: &mut Store, granter: &IdPrefix, feeds: &[TangleId]) {
        feeds.iter().for_each(|feed| store.delete_value(&[ENTRY_PREFIX, granter, &feed.0].concat()));
        self.entry_count = self.entry_count.saturating_sub(feeds.len());
    }
}
