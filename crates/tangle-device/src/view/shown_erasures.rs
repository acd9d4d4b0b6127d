//! Finds out when the user has seen that an own post is deleted or removed: a page has listed it so, and the feed is then
//! marked as read. The store keeps the post's retained copy until a period after that.

use std::collections::BTreeSet;

use tangle_core::{PostId, TangleId};

use super::limits::MAX_SHOWN_ERASURE_COUNT;
use super::{RenderedPost, TextState};
use crate::{DeviceNode, Result};

/// The own erased posts that pages have listed since their feeds were last marked as read.
#[derive(Default)]
pub(crate) struct ShownErasures(BTreeSet<(TangleId, PostId)>);

impl DeviceNode {
    /// Runs `read` for an app. The erased posts that its pages list do not count as shown to the user.
    pub fn read_for_app<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> T {
        let shown_erasures = std::mem::take(&mut self.shown_erasures);
        let result = read(self);
        self.shown_erasures = shown_erasures;
        result
    }

    pub(super) fn record_shown_erasures(&mut self, posts: &[RenderedPost]) {
        let (identity, shown) = (self.get_identity(), &mut self.shown_erasures.0);
        for post in posts.iter().filter(|post| post.identity == identity) {
            if !matches!(post.state, TextState::Deleted | TextState::Removed) {
                shown.remove(&(post.feed, post.id));
            } else if shown.insert((post.feed, post.id)) && shown.len() > MAX_SHOWN_ERASURE_COUNT {
                // A forgotten post only stays retained until a page lists it again.
                shown.pop_first();
            }
        }
    }

    /// A parked call keeps its progress.
    pub(super) fn mark_shown_erasures_seen(&mut self, feed: TangleId) -> Result<()> {
        let range = (feed, PostId([0; 32]))..=(feed, PostId([u8::MAX; 32]));
        while let Some(&(_, id)) = self.shown_erasures.0.range(range.clone()).next() {
            let store = self.get_store_mut();
            if let Some(index) = store.read_graph(&feed, |graph| graph.get_index(&id))? {
                store.mark_erasure_seen(&feed, index)?;
            }
            self.shown_erasures.0.remove(&(feed, id));
        }
        Ok(())
    }
}
