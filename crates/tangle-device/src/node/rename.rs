//! Carries a new display name into the person's feeds.
//!
//! A feed knows only the identity posts that it links, so each gets an empty `merge`. The feeds take turns in ID order,
//! one batch in each commit, so the device keeps answering however many there are, and continues after a restart.
//! A feed that the device follows later, or in which the person gets a role later, is linked once it has been downloaded.

use std::collections::BTreeSet;

use tangle_core::{Kind, PostId, TangleId};
use tangle_store::{BarrierId, Store};
use tangle_sync::Time;

use super::publish::check_name;
use super::values::{Setting, Table};
use super::{Context, DeviceNode};
use crate::Result;
use crate::error::log_failure;
use crate::profile::ProfileRecord;

const NEXT_FEED: Setting<Option<TangleId>> = Setting::new("rename/1");
/// The post of this device's last rename.
const NAME_POST: Setting<PostId> = Setting::new("rename-post/1");
/// By feed, the last value of [`NAME_POST`] that it is known to link.
const LINKED_POSTS: Table<PostId> = Table::new("linked-name/1/");
const FEEDS_PER_COMMIT: usize = 64;

pub(super) struct Rename {
    /// The lowest ID of a feed that may not link the name yet.
    next_feed: Option<TangleId>,
    /// The commit of the previous batch.
    barrier: Option<BarrierId>,
    /// The feeds that may lack the name although the batches have passed them.
    due_feeds: BTreeSet<TangleId>,
}

/// Links [`NAME_POST`] in `feed`, unless that has it or the person has no role there.
fn link_name_post(context: &mut Context, now: Time, feed: TangleId) -> Result<()> {
    let Some(id) = NAME_POST.get(context.get_store()) else { return context.link_identity_log(now, feed) };
    if context.find_role(feed)?.is_none() {
        return Ok(());
    }
    if context.get_store_mut().read_uncommitted_graph(&feed, |graph| graph.get_index(&id).is_none())? {
        context.link_identity_log(now, feed)?;
    }
    LINKED_POSTS.put(context.get_store_mut(), &feed.0, &id);
    Ok(())
}

impl Rename {
    pub fn load(store: &Store) -> Self {
        Self { next_feed: NEXT_FEED.get(store).flatten(), barrier: None, due_feeds: BTreeSet::new() }
    }

    /// Takes a followed `feed` that is new, or has new control posts.
    pub fn schedule_feed(&mut self, store: &Store, feed: TangleId) {
        if NAME_POST.get(store).is_some_and(|id| LINKED_POSTS.get(store, &feed.0) != Some(id)) {
            self.due_feeds.insert(feed);
        }
    }

    fn start(&mut self, context: &mut Context, now: Time, name: &str, feeds: &BTreeSet<TangleId>) -> Result<PostId> {
        let body = ProfileRecord::with_name(Some(check_name("display name", name)?)).encode();
        let id = context.post_to_identity_log(now, Kind::IdentityMerge, body)?;
        NAME_POST.put(context.get_store_mut(), &id);
        (self.next_feed, self.barrier) = (Some(TangleId::from_bytes([0; 32])), None);
        self.link_next_batch(context, now, feeds);
        Ok(id)
    }

    pub fn link_next_batch(&mut self, context: &mut Context, now: Time, feeds: &BTreeSet<TangleId>) {
        let Some(next_feed) = self.next_feed else { return };
        if self.barrier.is_some_and(|barrier| !context.is_barrier_reached(barrier)) {
            return;
        }
        let mut feeds = feeds.range(next_feed..).copied().peekable();
        let mut linked_count = 0;
        // The end of a load causes the next flush.
        while linked_count < FEEDS_PER_COMMIT
            && let Some(feed) = feeds.peek()
            && let Some(result) = Store::try_step(context, |context| link_name_post(context, now, *feed))
        {
            log_failure("link the display name", result);
            feeds.next();
            linked_count += 1;
        }
        self.next_feed = feeds.next();
        NEXT_FEED.put(context.get_store_mut(), &self.next_feed);
        self.barrier = (linked_count > 0).then(|| context.request_barrier());
    }
}

impl DeviceNode {
    /// Publishes a new display name. Up to 64 feeds link it in the same commit, and the others in the next ones.
    pub fn set_display_name(&mut self, now: Time, name: &str) -> Result<PostId> {
        let result = self.rename.start(&mut self.context, now, name, &self.feed_list.followed);
        self.propagate_changes(now);
        result
    }

    pub(super) fn flush_rename(&mut self, now: Time) {
        self.rename.link_next_batch(&mut self.context, now, &self.feed_list.followed);
        if self.rename.next_feed.is_some() || self.rename.due_feeds.is_empty() {
            return;
        }
        // The rest of a download may have the link, or a removal.
        let feeds = Vec::from_iter(self.rename.due_feeds.iter().copied().filter(|feed| !self.is_downloading(feed)));
        for feed in feeds {
            self.rename.due_feeds.remove(&feed);
            if self.is_feed_followed(&feed) && self.get_store().contains_tangle(&feed) {
                self.run_step(now, feed, "link the display name", move |node, now| {
                    link_name_post(&mut node.context, now, feed)
                });
            }
        }
    }

    /// Tells whether some feeds have yet to link a new display name.
    pub fn is_renaming(&self) -> bool {
        self.rename.next_feed.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;

    #[test]
    fn rename_links_one_batch_in_each_commit_and_continues_after_a_restart() {
        let (now, mut context) = (Time::default(), Context::create_for_test(1));
        let create_feed = |_| {
            let identity = context.identity.id;
            context
                .sign_posts(now, identity, None, |composer, _| composer.compose_feed_root(false, Bytes::new()))
                .unwrap()[0]
        };
        let feeds: BTreeSet<_> = (0..FEEDS_PER_COMMIT + 3).map(create_feed).collect();
        let mut rename = Rename::load(context.get_store());
        let id = rename.start(&mut context, now, "new name", &feeds).unwrap();
        let count_linked_feeds = |context: &mut Context| {
            let store = context.get_store_mut();
            feeds.iter().filter(|feed| store.read_uncommitted_graph(feed, |graph| graph.contains(&id)).unwrap()).count()
        };

        rename.link_next_batch(&mut context, now, &feeds);
        context.commit_for_test();
        assert_eq!(count_linked_feeds(&mut context), FEEDS_PER_COMMIT);
        Rename::load(context.get_store()).link_next_batch(&mut context, now, &feeds);
        context.commit_for_test();
        assert_eq!(count_linked_feeds(&mut context), feeds.len());
    }
}
