//! Finds posts by their IDs.

use std::ops::RangeInclusive;

use foldhash::HashSet;

use super::log::ContentIndex;
use super::{Graph, Verdict};
use crate::{IdPrefix, Post, PostId};

impl Graph {
    pub fn get_index(&self, id: &PostId) -> Option<u32> {
        self.log.find_parent_index(id).filter(|&index| index < self.visible_count)
    }

    /// Returns the entry whose ID starts with `prefix`, if exactly one of those is `is_eligible`.
    pub fn find_by_prefix(&self, prefix: &IdPrefix, is_eligible: impl Fn(u32) -> bool) -> Option<u32> {
        self.log.find_by_prefix(prefix, |index| index < self.visible_count && is_eligible(index))
    }

    /// Returns whether the post is in the log or held.
    pub fn contains(&self, id: &PostId) -> bool {
        self.get_held_post(id).is_some() || self.get_index(id).is_some()
    }

    /// Returns whether `id` is a control post in the log.
    pub(crate) fn contains_control(&self, id: &PostId) -> bool {
        self.authority
            .find_control(id)
            .is_some_and(|control| self.authority.get_control(control).log_index < self.len())
    }

    /// Like [`Graph::contains`], but reads no page for a post with a recent parent.
    pub fn contains_post(&self, post: &Post) -> bool {
        self.get_held_post(&post.id()).is_some() || self.find_post_index(post).is_some()
    }

    /// An entry follows its parents. So it is not in a page if a parent is not, or has no child. In format 2 parents are
    /// usually old, and the order tells instead.
    fn find_post_index(&self, post: &Post) -> Option<u32> {
        let is_recent = |id: &PostId| self.log.find_recent_index(id).is_some() || self.get_held_post(id).is_some();
        let is_after_pages = |index: &ContentIndex| post.header().get_order() > Some(index.greatest_stored_order);
        let index = match self.log.get_stored_count() == 0
            || self.log.content_index.as_deref().is_some_and(is_after_pages)
            || post.header().parents.iter().any(is_recent)
        {
            true => self.log.find_recent_index(&post.id()),
            false => self.log.find_index(&post.id()),
        };
        index.filter(|&index| index < self.visible_count)
    }

    /// Returns those of `posts` that are neither in the log nor held. A child of a new post is not looked up in pages.
    pub fn list_new_posts<'a>(&self, posts: &'a [Post]) -> Vec<&'a Post> {
        let mut new_ids = HashSet::default();
        let is_new = |post: &&Post| {
            let is_new = match post.header().parents.iter().any(|parent| new_ids.contains(parent)) {
                true => self.get_held_post(&post.id()).is_none(),
                false => !self.contains_post(post),
            };
            if is_new && posts.len() > 1 {
                new_ids.insert(post.id());
            }
            is_new
        };
        posts.iter().filter(is_new).collect()
    }

    /// Returns `None` for a post that has not arrived, was discarded, or whose rejection is forgotten.
    pub fn get_verdict(&self, id: &PostId) -> Option<Verdict> {
        let get_logged_verdict = |index| if index < self.visible_count { Verdict::Valid } else { Verdict::Held };
        self.get_unlogged_verdict(id).or_else(|| self.log.find_parent_index(id).map(get_logged_verdict))
    }

    /// Like [`Graph::get_verdict`], but reads no page for a post with a recent parent.
    pub fn get_post_verdict(&self, post: &Post) -> Option<Verdict> {
        self.get_unlogged_verdict(&post.id()).or_else(|| self.find_post_index(post).map(|_| Verdict::Valid))
    }

    /// Returns the verdict of a held or rejected post, without reading a page.
    pub fn get_unlogged_verdict(&self, id: &PostId) -> Option<Verdict> {
        let held = self.get_held_post(id).map(|_| Verdict::Held);
        held.or_else(|| self.rejected.get_rejection(id).cloned().map(Verdict::Rejected))
    }

    /// Returns the valid, held and rejected posts with an ID in `ids`.
    pub fn list_known_ids(&self, ids: &RangeInclusive<PostId>) -> Vec<PostId> {
        let indexes = self.log.list_by_prefixes(ids.start().get_prefix()..=ids.end().get_prefix());
        let logged = indexes.into_iter().map(|index| self.get_id(index));
        let held = self.list_held_posts().into_iter().map(|post| post.id());
        let rejected = self.list_rejected().into_iter().map(|(id, _)| id);
        logged.chain(held).chain(rejected).filter(|id| ids.contains(id)).collect()
    }
}
