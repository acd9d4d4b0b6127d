//! Who may read each tangle, so that a home answers an unchanged `Open` without reading the graph.
//!
//! Only a revocation ends a key's full access, so an entry grows in bounded steps and lasts until the next revocation.

use std::ops::Range;

use tangle_core::{Graph, IdentityId, KeyLevel, PrefetchBatch, Principal, TangleId};
use tangle_store::Store;

use crate::KeyedSlab;
use crate::limits::{MAX_CACHED_READERS, MAX_CACHED_READERS_PER_TANGLE, READER_SCAN_COUNT};

/// The first half of an identity's ID, which is a hash.
type IdentityPrefix = u128;

/// An entry takes as much memory as this many identities.
const ENTRY_WEIGHT: usize = 5;

fn get_prefix(identity: &IdentityId) -> IdentityPrefix {
    IdentityPrefix::from_le_bytes(identity.0.as_chunks().0[0])
}

struct Readers {
    /// The length of the log that the entry is true for.
    entry_count: u32,
    /// The argument of the next [`Graph::list_readers`].
    next_position: u32,
    /// Ascending: the identities whose keys above the `app` level all have full access. `None` for every key of everyone.
    identities: Option<Box<[IdentityPrefix]>>,
}

impl Readers {
    fn get_weight(&self) -> usize {
        ENTRY_WEIGHT + self.identities.as_ref().map_or(0, |identities| identities.len())
    }
}

/// It only confirms full access. Every other answer comes from the graph.
#[derive(Default)]
pub(super) struct ReaderCache {
    tangles: KeyedSlab<TangleId, Readers>,
    weight: usize,
    /// False on a node that serves no gateway, whose commits then add no entries.
    is_in_use: bool,
}

impl ReaderCache {
    /// Tells whether `principal` is known to have full access to `tangle`, whose log has `entry_count` entries.
    pub fn contains(&self, tangle: &TangleId, entry_count: u32, principal: &Principal) -> bool {
        self.tangles.get(tangle).filter(|readers| readers.entry_count == entry_count).is_some_and(|readers| {
            let is_member = |identities: &[_]| {
                principal.level != KeyLevel::App && identities.binary_search(&get_prefix(&principal.identity)).is_ok()
            };
            readers.identities.as_deref().is_none_or(is_member)
        })
    }

    /// Precedes [`Self::contains`] for each pair. A binary search has no branches, so several of them overlap too.
    pub fn prefetch_readers(&self, reads: &PrefetchBatch<(TangleId, IdentityId)>) {
        let entries = self
            .tangles
            .prefetch_entries(&reads.filter_map(|(tangle, identity)| Some((tangle, get_prefix(&identity)))));
        let searches = entries.filter_map(|((_, readers), prefix)| Some((readers.identities.as_deref()?, prefix)));
        searches.load_fields(|(identities, prefix)| identities.partition_point(|other| *other < prefix));
    }

    /// Follows a read check of `identity` that needed the graph. Adds that identity if it qualifies, and the next members.
    pub fn record_miss(&mut self, store: &mut Store, tangle: &TangleId, identity: &IdentityId) {
        self.is_in_use = true;
        self.extend_entry(store, tangle, Some(identity), READER_SCAN_COUNT);
    }

    /// Follows the commit of `range`, whose pages are in memory.
    pub fn handle_commit(&mut self, store: &mut Store, tangle: &TangleId, range: &Range<u32>, has_control_post: bool) {
        if let Some(readers) = self.tangles.get_mut(tangle).filter(|readers| readers.entry_count == range.start) {
            let has_revocation =
                |graph: &Graph| graph.iterate_control_posts(range.clone()).any(|post| post.kind().is_revocation());
            if !has_control_post || matches!(store.read_graph(tangle, has_revocation), Ok(false)) {
                readers.entry_count = range.end;
            }
        }
        if self.is_in_use && has_control_post && range.end == store.get_committed_log(tangle).len() {
            self.extend_entry(store, tangle, None, READER_SCAN_COUNT.max(range.end - range.start));
        }
    }

    /// Removes the entry of `tangle` if it covers an index from `first_index` on, which other posts may now have.
    pub fn remove_if_rewritten(&mut self, tangle: &TangleId, first_index: u32) {
        if self.tangles.get(tangle).is_some_and(|readers| readers.entry_count > first_index) {
            self.remove_tangle(tangle);
        }
    }

    /// Nothing waits for it. If a page is on the disk, its load starts, and a later call finds it.
    fn extend_entry(&mut self, store: &mut Store, tangle: &TangleId, identity: Option<&IdentityId>, scan_count: u32) {
        let read_entry = |graph: &Graph| {
            let (entry_count, is_feed) = (graph.len(), graph.is_feed());
            if graph.is_identity_log() || (graph.is_public() && !graph.has_key_revocation()) {
                return Some(Readers { entry_count, next_position: 0, identities: None });
            }
            let previous = self.tangles.get(tangle).filter(|readers| readers.entry_count == entry_count);
            let first_position = is_feed.then(|| previous.map_or(0, |readers| readers.next_position))?;
            let (mut added, next_position) = graph.list_readers(first_position, scan_count);
            added.extend(identity.filter(|identity| graph.is_readable_by_all_keys(identity)));
            if added.is_empty() && next_position == first_position {
                return None;
            }
            let known = previous.and_then(|readers| readers.identities.as_deref()).unwrap_or_default();
            let known = if known.len() + added.len() > MAX_CACHED_READERS_PER_TANGLE { &[] } else { known };
            let mut identities = Vec::from_iter(known.iter().copied().chain(added.iter().map(get_prefix)));
            identities.sort();
            identities.dedup();
            Some(Readers { entry_count, next_position, identities: Some(identities.into()) })
        };
        let Ok(Some(readers)) = store.read_graph(tangle, read_entry) else { return };
        self.remove_tangle(tangle);
        if self.weight >= MAX_CACHED_READERS {
            (self.tangles, self.weight) = Default::default();
        }
        self.weight += readers.get_weight();
        self.tangles.find_or_insert(*tangle, || readers);
    }

    fn remove_tangle(&mut self, tangle: &TangleId) {
        self.weight -= self.tangles.remove(tangle).map_or(0, |readers| readers.get_weight());
    }
}
