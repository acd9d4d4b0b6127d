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
    /// Earlier releases set it if a second copy could replace this one. It is part of the stored layout.
    _is_replaceable: bool,
}

impl ShortPost {
    pub fn new(id: PostId, members: Vec<IdentityId>) -> Self {
        Self { id, members, _is_replaceable: false }
    }
}

impl Deliveries {
    /// Delivers `short_post` before the pending revocations of `tangle`.
    pub fn add_short_post(&mut self, context: &mut Context, tangle: TangleId, short_post: ShortPost) {
        self.update_short_posts(context, tangle, |_, short_posts| {
            short_posts.retain(|other| other.id != short_post.id);
            short_posts.push(short_post);
        });
    }

    /// Lets the other short posts of `tangle` go first, if `channel` uploads the first one. Returns whether it did.
    pub(super) fn postpone_short_post(&mut self, context: &mut Context, tangle: TangleId, channel: ChannelId) -> bool {
        let is_postponed =
            self.uploads.get(&tangle) == Some(&channel) && list_short_posts(context.get_store(), &tangle).len() > 1;
        if is_postponed {
            self.update_short_posts(context, tangle, |_, short_posts| short_posts.rotate_left(1));
            // The next request waits for the retry timer, so that the same posts are not refused in a loop.
            self.due_requests.remove(&tangle);
        }
        is_postponed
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
