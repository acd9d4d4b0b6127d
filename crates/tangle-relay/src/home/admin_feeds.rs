//! The feeds of this relay in which each identity has acted as an admin.
//!
//! A stolen device can use a role that its owner's feed list never names, so a device that revokes a key asks all relays. Only
//! the identity's own posts make an entry, so nobody else can make its devices download a feed.

use std::ops::Range;
use std::task::Poll;

use tangle_core::{Graph, IdentityId, TangleId};
use tangle_store::{Store, StoreError};

use crate::limits::{MAX_LISTED_ADMIN_FEEDS, SCANNED_ADMIN_FEEDS_PER_TICK};
use crate::values::{read_value, write_value};

/// The identity and the feed follow it.
const ENTRY_PREFIX: &[u8] = b"relay/admin_feeds/entry/";
/// The value is the greatest tangle that may have posts of an earlier release without entries, or `None`.
const SCAN_KEY: &[u8] = b"relay/admin_feeds/scan";

/// Adds the entries for the committed entries `range` of `tangle`.
pub(super) fn index_admins(store: &mut Store, tangle: &TangleId, range: Range<u32>) -> Result<(), StoreError> {
    let list_admins = |graph: &Graph| {
        // Everyone owns some feeds without grants, in which no member can have been added.
        if !graph.is_feed() || graph.get_granted_identity_count() < 2 {
            return Vec::new();
        }
        graph.list_acting_admins(range.clone())
    };
    for admin in store.read_graph(tangle, list_admins)? {
        let key = [ENTRY_PREFIX, &admin.0, &tangle.0].concat();
        if store.get_value(&key).is_none() {
            store.put_value(&key, Vec::new());
        }
    }
    Ok(())
}

/// Lists the feeds of `identity`, and deletes the entries of those that this relay has dropped.
pub(super) fn list_feeds(store: &mut Store, identity: &IdentityId) -> Vec<TangleId> {
    let entries = store.list_values(&[ENTRY_PREFIX, &identity.0].concat()).into_iter();
    let feeds = entries.filter_map(|(key, _)| Some(TangleId::from_bytes(*key.last_chunk()?)));
    let (mut feeds, dropped_feeds): (Vec<_>, Vec<_>) = feeds.partition(|feed| store.contains_tangle(feed));
    dropped_feeds.iter().for_each(|feed| store.delete_value(&[ENTRY_PREFIX, &identity.0, &feed.0].concat()));
    feeds.truncate(MAX_LISTED_ADMIN_FEEDS);
    feeds
}

/// Indexes the tangles that an earlier release has stored, once.
#[derive(Default)]
pub(super) struct InitialScan {
    /// Ascending. The last is read first.
    tangles: Vec<TangleId>,
}

impl InitialScan {
    pub fn load(store: &mut Store) -> Self {
        let last_tangle: Option<TangleId> =
            read_value(store, SCAN_KEY).unwrap_or(Some(TangleId::from_bytes([0xff; 32])));
        let mut tangles = last_tangle.map_or_else(Vec::new, |_| store.list_tangles());
        tangles.retain(|tangle| Some(*tangle) <= last_tangle);
        tangles.sort_unstable();
        if tangles.is_empty() && last_tangle.is_some() {
            write_value(store, SCAN_KEY, &None::<TangleId>);
        }
        Self { tangles }
    }

    /// Runs once a tick, and after each load. It skips a tangle that cannot be read, which a repair commits again.
    pub fn advance(&mut self, store: &mut Store) {
        for _ in 0..SCANNED_ADMIN_FEEDS_PER_TICK {
            let Some(tangle) = self.tangles.last() else { return };
            let Poll::Ready(result) = store.try_read(|store| index_admins(store, tangle, 0..u32::MAX)) else { return };
            if let Err(error) = result {
                tracing::warn!(%tangle, %error, "cannot index the admins of a feed");
            }
            self.tangles.pop();
            if self.tangles.len().is_multiple_of(SCANNED_ADMIN_FEEDS_PER_TICK) {
                write_value(store, SCAN_KEY, &self.tangles.last());
            }
        }
    }
}
