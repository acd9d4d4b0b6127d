//! Carries a new display name into the person's feeds.
//!
//! A feed knows only the identity posts that it links, so each gets an empty `merge`. The feeds take turns in ID order,
//! one batch in each commit, so the device keeps answering however many there are, and continues after a restart.

use bytes::Bytes;
use tangle_core::{Kind, PostId, TangleId};
use tangle_store::BarrierId;
use tangle_sync::Time;

use super::DeviceNode;
use super::publish::check_name;
use super::values::Setting;
use crate::error::log_failure;
use crate::profile::ProfileRecord;
use crate::{Error, Result};

/// The lowest ID of a feed that may not link the name yet.
const NEXT_FEED: Setting<Option<TangleId>> = Setting::new("rename/1");
const FEEDS_PER_COMMIT: usize = 64;

pub(super) struct Rename {
    next_feed: TangleId,
    /// The commit of the previous batch.
    barrier: Option<BarrierId>,
}

impl Rename {
    pub fn load(store: &tangle_store::Store) -> Option<Self> {
        Some(Self { next_feed: NEXT_FEED.get(store)??, barrier: None })
    }
}

impl DeviceNode {
    /// Publishes a new display name. Up to 64 feeds link it in the same commit, and the others in the next ones.
    pub fn set_display_name(&mut self, now: Time, name: &str) -> Result<PostId> {
        let body = ProfileRecord::with_name(Some(check_name("display name", name)?)).encode();
        let id = self.post_to_identity_log(now, Kind::IdentityMerge, body)?;
        self.rename = Some(Rename { next_feed: TangleId::from_bytes([0; 32]), barrier: None });
        self.continue_rename(now);
        Ok(id)
    }

    /// Tells whether some feeds have yet to link a new display name.
    pub fn is_renaming(&self) -> bool {
        self.rename.is_some()
    }

    pub(super) fn continue_rename(&mut self, now: Time) {
        let Some(Rename { next_feed, barrier }) = self.rename else { return };
        if barrier.is_some_and(|barrier| !self.is_barrier_reached(barrier)) {
            return;
        }
        let feeds = self.feed_list.followed.range(next_feed..);
        let feeds: Vec<_> = feeds.take(FEEDS_PER_COMMIT + 1).copied().collect();
        let mut linked_count = 0;
        // The end of a large graph's load causes the next flush.
        while let Some(&feed) = feeds.get(linked_count).filter(|_| linked_count < FEEDS_PER_COMMIT)
            && self.get_store_mut().request_graph(&feed)
        {
            log_failure("link the display name", self.link_name(now, feed));
            linked_count += 1;
        }
        let next_feed = feeds.get(linked_count).copied();
        NEXT_FEED.put(self.get_store_mut(), &next_feed);
        let barrier = (linked_count > 0).then(|| self.request_barrier());
        self.rename = next_feed.map(|next_feed| Rename { next_feed, barrier });
    }

    fn link_name(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let identity = self.identity.id;
        if self.get_store_mut().get_graph(&feed)?.is_none_or(|graph| graph.get_role(&identity).is_none()) {
            return Ok(());
        }
        match self
            .sign_posts(now, feed, None, |composer, graph| composer.compose_feed_post(graph, Kind::Merge, Bytes::new()))
        {
            Ok(_) | Err(Error::Forbidden(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
