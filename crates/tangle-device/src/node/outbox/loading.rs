//! Finds the unsaved posts in the store: at the start, after a repair, and after a failed read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{PostId, TangleId};

use super::posts::{OwnPosts, describe_post, get_timestamp, list_own_posts};
use super::record::Bounds;
use super::{Outbox, UnreadTangle, list_kept_receipts, record};
use crate::node::Context;
use crate::{Error, Result};

impl Outbox {
    pub fn load(context: &mut Context) -> Self {
        let mut outbox = Self::default();
        outbox.bounds.extend(record::load_bounds(context.get_store_mut()));
        outbox.changed_tangles.extend(outbox.bounds.keys());
        if crate::node::damage::is_damaged_at_open(context.get_store()) {
            // The damage may have taken any tangle's bounds.
            for tangle in context.get_store().list_tangles() {
                outbox.handle_repair(context, tangle);
            }
            return outbox;
        }
        let unsaved = outbox.bounds.iter().filter(|(_, bounds)| bounds.is_some());
        for tangle in Vec::from_iter(unsaved.map(|(tangle, _)| *tangle)) {
            outbox.read_tangle(context, tangle);
        }
        for (tangle, restore) in context.get_store().list_unsaved_restores(None) {
            if let Err(error) = outbox.add_restore(context, tangle, restore) {
                outbox.mark_unread(tangle, context.get_store().get_uncommitted_count(&tangle), error);
            }
        }
        for tangle in context.get_store().list_copied_tangles() {
            if !outbox.has_unsaved_posts(&tangle) {
                context.get_store_mut().set_unsaved_posts(tangle, &BTreeSet::new());
            }
        }
        outbox
    }

    /// Awaits the receipts for another device's `restore` of an own message, unless it is saved or the log lacks it.
    pub fn add_restore(&mut self, context: &mut Context, tangle: TangleId, restore: PostId) -> Result<()> {
        let store = context.get_store_mut();
        if store.contains_tangle(&tangle) && store.is_unsaved_restore(&tangle, &restore) {
            let posts = store.read_uncommitted_graph(&tangle, |graph| {
                let index = graph.get_index(&restore)?;
                let (ranges, details) = (Vec::from_iter(Some(index..index + 1)), vec![describe_post(graph, index)]);
                Some(OwnPosts {
                    ranges,
                    first_timestamp: get_timestamp(graph, index),
                    are_independent: !graph.do_heads_cover_log(),
                    details,
                })
            })?;
            posts.into_iter().for_each(|posts| self.add_posts(tangle, posts));
        }
        Ok(())
    }

    /// Searches the whole tangle again, because its log indexes have changed.
    pub fn handle_repair(&mut self, context: &mut Context, tangle: TangleId) {
        let had_own_posts = self.bounds.insert(tangle, Some(Bounds::default())).is_some();
        self.read_tangle(context, tangle);
        if had_own_posts
            || self.has_unsaved_posts(&tangle)
            || !list_kept_receipts(context.get_store(), &tangle).is_empty()
        {
            self.store_bounds(context, tangle, Some(Bounds::default()));
        } else {
            self.bounds.remove(&tangle);
        }
    }

    pub fn handle_load(&mut self, context: &mut Context, tangle: TangleId) {
        if self.unread_tangles.contains_key(&tangle) {
            self.read_tangle(context, tangle);
        }
    }

    /// Replaces the tangle's unsaved posts with those that its bounds and its kept receipts leave.
    pub(super) fn read_tangle(&mut self, context: &mut Context, tangle: TangleId) {
        match self.try_read_tangle(context, tangle).and_then(|()| self.report_unsaved_posts(context, tangle)) {
            Ok(()) => drop(self.unread_tangles.remove(&tangle)),
            Err(error) => self.mark_unread(tangle, context.get_store().get_uncommitted_count(&tangle), error),
        }
        self.changed_tangles.insert(tangle);
    }

    fn try_read_tangle(&mut self, context: &mut Context, tangle: TangleId) -> Result<()> {
        let bounds = self.bounds.get(&tangle).cloned().flatten().unwrap_or_default();
        let (posts, mut held_posts) = context.read_own_posts(&tangle, |graph, is_local| {
            let held = graph.list_held_posts().into_iter();
            let held = held.filter(|post| post.tangle() == tangle && is_local(&post.header().key));
            (
                bounds.list_ranges(graph).map(|range| list_own_posts(graph, range, is_local)),
                BTreeMap::from_iter(held.map(|post| (post.id(), Some(post.header().timestamp)))),
            )
        })?;
        // A post whose key proof is lost has no known author, and may be an own one.
        let incomplete = context.get_store().list_incomplete_posts(&tangle).into_iter();
        let incomplete = incomplete.filter(|post| post.get_author().is_none_or(|(_, key)| context.is_local_key(&key)));
        held_posts.extend(incomplete.map(|post| (post.id(), None)));
        if self.tangles.remove(&tangle).is_some() {
            self.locations.retain(|_, location| location.0 != tangle);
        }
        if !held_posts.is_empty() {
            self.tangles.entry(tangle).or_default().held_posts = held_posts;
        }
        posts.into_iter().for_each(|posts| self.add_posts(tangle, posts));
        for (_, restore) in context.get_store().list_unsaved_restores(Some(&tangle)) {
            self.add_restore(context, tangle, restore)?;
        }
        for receipt in list_kept_receipts(context.get_store(), &tangle) {
            let lacks_details =
                self.tangles.get(&tangle).is_some_and(|outbox| outbox.details.len() < outbox.posts.len());
            let is_awaited = lacks_details || self.is_awaited(&receipt);
            let Some(coverage) = is_awaited.then(|| receipt.verify_coverage()).flatten() else {
                continue;
            };
            for id in &receipt.post_ids {
                self.apply_receipt(context, tangle, id, &receipt, coverage)?;
            }
        }
        self.load_peer_copies(context, tangle)
    }

    /// `entry_count` includes uncommitted entries, such as those that a repair has inserted again.
    pub(super) fn mark_unread(&mut self, tangle: TangleId, entry_count: u32, error: Error) {
        let candidate_count = self.count_bounded_entries(&tangle, entry_count).max(1);
        if let Some(unread) = self.unread_tangles.get_mut(&tangle) {
            // A repair may have widened the bounds.
            unread.candidate_count = unread.candidate_count.max(candidate_count);
            if !error.is_loading() {
                unread.error = error;
            }
        } else {
            if !error.is_loading() {
                tracing::warn!(%tangle, %error, "cannot read the outbox; the tangle's own posts count as unsaved");
            }
            self.unread_tangles.insert(tangle, UnreadTangle { error, candidate_count });
            self.read_retry_time = Some(Duration::ZERO);
            self.changed_tangles.insert(tangle);
        }
    }

    /// Forgets the held posts that are back in the log.
    pub(super) fn remove_released_posts(&mut self, context: &mut Context, tangle: TangleId) {
        let Some(outbox) = self.tangles.get_mut(&tangle).filter(|outbox| !outbox.held_posts.is_empty()) else { return };
        let released = context.get_store_mut().read_uncommitted_graph(&tangle, |graph| {
            Vec::from_iter(outbox.held_posts.keys().filter(|id| graph.get_index(id).is_some()).copied())
        });
        match released {
            Ok(ids) => self.remove_held_posts(tangle, &ids),
            Err(error) => self.mark_unread(tangle, context.get_store().get_uncommitted_count(&tangle), error.into()),
        }
    }

    /// Forgets the held posts `ids`, which are in the log or discarded.
    pub fn remove_held_posts(&mut self, tangle: TangleId, ids: &[PostId]) {
        let Some(outbox) = self.tangles.get_mut(&tangle).filter(|_| !ids.is_empty()) else { return };
        ids.iter().for_each(|id| _ = outbox.held_posts.remove(id));
        if outbox.get_count() == 0 {
            self.tangles.remove(&tangle);
        }
        self.changed_tangles.insert(tangle);
    }
}
