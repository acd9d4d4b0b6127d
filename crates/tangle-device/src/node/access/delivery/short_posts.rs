//! The queue of copies with a short causal past, which a tangle's delivery sends before its revocations.

use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PostId, TangleId};
use tangle_store::Store;
use tangle_sync::ChannelId;

use super::{Deliveries, RECORDS, Record};
use crate::node::Context;
use crate::node::values::Table;

/// The unconfirmed copies of a tangle's revocations, oldest first.
const SHORT_POSTS: Table<Vec<ShortPost>> = Table::new("short-revocations/1/");

/// A copy of a revocation with a short causal past.
#[derive(Serialize, Deserialize)]
pub(in crate::node) struct ShortPost {
    pub id: PostId,
    /// The members that it removes or demotes.
    pub members: Vec<IdentityId>,
    /// Whether its past may have posts of those members that the homes lack.
    pub is_replaceable: bool,
}

impl Deliveries {
    /// Delivers `short_post` before the pending revocations of `tangle`.
    pub fn add_short_post(&mut self, context: &mut Context, tangle: TangleId, short_post: ShortPost) {
        self.update_short_posts(context, tangle, |_, short_posts| {
            short_posts.retain(|other| other.id != short_post.id);
            short_posts.push(short_post);
        });
    }

    /// Returns the short post that `channel` uploads, if it is replaceable or holds up another.
    pub fn find_skippable_post(&self, store: &Store, tangle: &TangleId, channel: ChannelId) -> Option<ShortPost> {
        self.uploads.get(tangle).filter(|upload| **upload == channel)?;
        let short_posts = list_short_posts(store, tangle);
        let has_others = short_posts.len() > 1;
        short_posts.into_iter().next().filter(|short_post| short_post.is_replaceable || has_others)
    }

    /// Removes the short post `id` if it is replaceable. Otherwise the other ones go first.
    pub fn skip_short_post(&mut self, context: &mut Context, tangle: TangleId, id: PostId) {
        let mut is_removed = false;
        self.update_short_posts(context, tangle, |_, short_posts| {
            is_removed =
                short_posts.extract_if(.., |short_post| short_post.id == id && short_post.is_replaceable).count() > 0;
            short_posts.sort_by_key(|short_post| short_post.id == id);
        });
        if !is_removed {
            // The next request waits for the retry timer, so that the same posts are not refused in a loop.
            self.due_requests.remove(&tangle);
        }
    }

    /// Goes on to the next post of `tangle`, whose first short post the homes have confirmed.
    pub(super) fn confirm_short_post(&mut self, context: &mut Context, tangle: TangleId) {
        self.update_short_posts(context, tangle, |record, posts| {
            record.members.remove_subjects(&posts.remove(0).members)
        });
        if let Some(delivery) = self.tangles.get_mut(&tangle).filter(|_| tangle != context.identity.id) {
            delivery.are_copies_confirmed = !delivery.is_short && delivery.record.members.count == 0;
        }
    }

    fn update_short_posts(
        &mut self,
        context: &mut Context,
        tangle: TangleId,
        update: impl FnOnce(&mut Record, &mut Vec<ShortPost>),
    ) {
        let Some(mut record) = self.remove_record(&tangle) else { return };
        let (mut short_posts, store) = (list_short_posts(context.get_store(), &tangle), context.get_store_mut());
        update(&mut record, &mut short_posts);
        match short_posts.is_empty() {
            true => SHORT_POSTS.delete(store, tangle.as_bytes()),
            false => SHORT_POSTS.put(store, tangle.as_bytes(), &short_posts),
        }
        RECORDS.put(store, tangle.as_bytes(), &record);
        self.insert_record(store, tangle, record);
        context.record_change();
    }
}

pub(super) fn list_short_posts(store: &Store, tangle: &TangleId) -> Vec<ShortPost> {
    SHORT_POSTS.get(store, tangle.as_bytes()).unwrap_or_default()
}
