//! Keeps a second copy of an own tangle's root, in another file, until it is saved. No post is valid without the root.

use std::ops::Range;

use tangle_core::{Post, TangleId, VerifiedPost, decode_posts, encode_posts};

use super::Store;
use crate::log::record::TangleNumber;
use crate::unsynced::RootCopy;

impl Store {
    /// Returns the copy to keep if `posts`, which are about to be inserted, start a tangle of the store's owner. It has
    /// their control posts: the root, and the identity posts that it links or that add the first keys.
    pub(super) fn prepare_root_copy(&self, tangle: TangleId, posts: &[VerifiedPost]) -> Option<RootCopy> {
        let is_own_root =
            |post: &VerifiedPost| post.id() == tangle && self.own_identity.unwrap_or(tangle) == post.identity();
        if !self.options.copies_roots || self.contains_tangle(&tangle) || !posts.iter().any(is_own_root) {
            return None;
        }
        let posts = Vec::from_iter(
            posts.iter().filter(|post| *post.kind() != tangle_core::Kind::Content).cloned().map(Post::from),
        );
        Some(RootCopy { tangle, entry_count: posts.len() as u32, posts: encode_posts(&posts).into() })
    }

    pub(super) fn keep_root_copy(&mut self, copy: &RootCopy) {
        if let Some(number) = self.tangles.get(&copy.tangle).and_then(|state| state.number) {
            self.unsynced.put_root_copy(number, copy);
        }
    }

    /// Deletes the tangle's copy unless the entries `unsaved` include one of its posts.
    pub(super) fn release_root_copy(&mut self, number: TangleNumber, unsaved: &Range<u32>) {
        if self
            .unsynced
            .get_root_copy(number)
            .is_some_and(|copy| unsaved.is_empty() || unsaved.start >= copy.entry_count)
        {
            self.unsynced.delete_root_copy(number);
        }
    }

    pub(super) fn list_copied_root_posts(&self, number: TangleNumber, tangle: &TangleId) -> Vec<VerifiedPost> {
        let copy = self.unsynced.get_root_copy(number).filter(|copy| copy.tangle == *tangle);
        let posts = copy.and_then(|copy| decode_posts(copy.posts).ok()).unwrap_or_default();
        posts.into_iter().map(VerifiedPost::from_trusted_storage).collect()
    }
}
