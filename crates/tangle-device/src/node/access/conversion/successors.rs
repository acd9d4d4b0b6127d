//! The converted feeds of a device, which callers read without a call to the device's thread.

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use tangle_core::TangleId;

/// The tangles of one feed. An operation on a feed takes this, so that it covers both tangles of a converted one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedTangles {
    /// The feed's ID, which is that of the tangle that takes its new posts.
    pub id: TangleId,
    pub predecessor: Option<TangleId>,
}

impl FeedTangles {
    pub fn contains(&self, tangle: &TangleId) -> bool {
        self.id == *tangle || self.predecessor == Some(*tangle)
    }
}

/// Iterates in display order: the predecessor first.
impl IntoIterator for FeedTangles {
    type Item = TangleId;
    type IntoIter = std::iter::Chain<std::option::IntoIter<TangleId>, std::iter::Once<TangleId>>;

    fn into_iter(self) -> Self::IntoIter {
        self.predecessor.into_iter().chain(std::iter::once(self.id))
    }
}

/// Maps each converted feed to its successor. Clones share their contents.
#[derive(Clone, Default)]
pub struct Successors(Arc<RwLock<BTreeMap<TangleId, TangleId>>>);

impl Successors {
    fn lock_map(&self) -> RwLockReadGuard<'_, BTreeMap<TangleId, TangleId>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn set_successor(&self, feed: TangleId, successor: Option<TangleId>) {
        let mut map = self.0.write().unwrap_or_else(PoisonError::into_inner);
        map.remove(&feed);
        map.extend(successor.map(|successor| (feed, successor)));
    }

    /// Returns the tangle that takes the new posts of `feed`.
    pub fn resolve_feed(&self, feed: TangleId) -> TangleId {
        self.lock_map().get(&feed).copied().unwrap_or(feed)
    }

    pub fn find_predecessor(&self, feed: &TangleId) -> Option<TangleId> {
        self.lock_map().iter().find(|(_, successor)| *successor == feed).map(|(predecessor, _)| *predecessor)
    }

    /// Returns the tangles of the feed that `tangle` belongs to, followed or not.
    pub fn resolve_tangles(&self, tangle: TangleId) -> FeedTangles {
        let id = self.resolve_feed(tangle);
        FeedTangles { id, predecessor: self.find_predecessor(&id) }
    }

    /// Lists the result of [`resolve_tangles`](Self::resolve_tangles).
    pub fn list_tangles(&self, tangle: TangleId) -> Vec<TangleId> {
        self.resolve_tangles(tangle).into_iter().collect()
    }

    /// Lists the distinct tangles of all `feeds`.
    pub fn expand_feeds(&self, feeds: &[TangleId]) -> Vec<TangleId> {
        let mut tangles = feeds.to_vec();
        for pair in self.lock_map().iter().map(<[_; 2]>::from) {
            if pair.iter().any(|tangle| feeds.contains(tangle)) {
                tangles.extend(pair.into_iter().filter(|tangle| !feeds.contains(tangle)));
            }
        }
        tangles
    }
}
