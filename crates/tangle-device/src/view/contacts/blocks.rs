//! The people whom this person has blocked.

use std::collections::BTreeMap;

use tangle_core::{IdentityId, Kind, PrincipalError, TangleId};
use tangle_sync::Time;

use crate::error::{AccessError, ConversationError};
use crate::node::AppAccess;
use crate::profile::ProfileRecord;
use crate::view::annotations::{Annotation, Subject};
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Lists the feed lists that this device has. A later one overrides an earlier one.
    pub(in crate::view) fn list_stored_feed_lists(&self) -> Vec<TangleId> {
        let lists = self.context.identity.feed_lists.iter().copied();
        lists.filter(|list| self.get_store().contains_tangle(list)).collect()
    }

    /// Returns the feed list that takes the person's annotations.
    pub(in crate::view) fn select_feed_list(&self) -> Result<TangleId> {
        if !self.context.identity.is_live_device() {
            return Err(AccessError::NotLiveDevice.into());
        }
        Ok(self.list_stored_feed_lists().pop().ok_or(ConversationError::NoFeedList)?)
    }

    /// Returns the blocked people, with the names that they had then.
    pub fn list_blocked_people(&mut self) -> Result<BTreeMap<IdentityId, String>> {
        let mut people = BTreeMap::new();
        for list in self.list_stored_feed_lists() {
            for register in self.read_feed(list, |reader| reader.list_registers(Subject::Blocks))? {
                match register.annotation {
                    Annotation::Block { identity, name: Some(name) } => people.insert(identity, name),
                    Annotation::Block { identity, name: None } => people.remove(&identity),
                    _ => None,
                };
            }
        }
        Ok(people)
    }

    /// Blocks or unblocks `identity` on all of the person's devices. Each then ends their conversations, for which
    /// [`Device::set_blocked`](crate::Device::set_blocked) waits.
    pub fn set_blocked(&mut self, now: Time, identity: IdentityId, is_blocked: bool) -> Result<()> {
        if identity == self.get_identity() {
            return Err(ConversationError::OwnIdentity.into());
        }
        let list = self.select_feed_list()?;
        if self.list_blocked_people()?.contains_key(&identity) == is_blocked {
            return Ok(());
        }
        let feeds = if is_blocked { self.list_feeds_of(identity)? } else { Vec::new() };
        // The unfollow of a followed conversation suspends its apps.
        let unfollowed_feeds = if is_blocked { self.list_suspended_conversations(identity)? } else { Vec::new() };
        let name = feeds.first().map(|&feed| self.read_feed(feed, |reader| reader.get_name(&identity))).transpose()?;
        let registers = self.read_feed(list, |reader| reader.list_registers(Subject::Blocks))?;
        let previous = registers.into_iter().find(
            |register| matches!(register.annotation, Annotation::Block { identity: other, .. } if other == identity),
        );
        let annotation = Annotation::Block { identity, name: is_blocked.then(|| name.unwrap_or_default()) };
        let parents = previous.map_or_else(Vec::new, |register| register.parents);
        if !is_blocked {
            // A step cannot park once it has signed, so this reads what the record below needs.
            self.context.compose_posts(now, self.get_identity(), None, |composer, _| {
                composer.compose_identity_post(Kind::IdentityMerge, Default::default())
            })?;
        }
        let ids = self.publish_annotations(now, list, (&[annotation], &parents), None)?;
        if !is_blocked {
            // Every later grant links this record, so no device gets one without learning that the unblock exists.
            let body = ProfileRecord { unblock: ids.first().copied(), ..Default::default() }.encode();
            self.context.post_to_identity_log(now, Kind::IdentityMerge, body)?;
            self.propagate_changes(now);
        }
        unfollowed_feeds.into_iter().for_each(|feed| self.set_app_access(now, feed, AppAccess::Suspended));
        Ok(())
    }

    /// Tells whether the posts of `feed` follow an unblock by a live key that the feed lists lack so far.
    pub(super) fn is_unblock_missing(&mut self, feed: TangleId) -> Result<bool> {
        let (store, identity) = (self.context.engine.get_store_mut(), &self.context.identity);
        let mut ids = store.read_uncommitted_graph(&feed, |graph| {
            let is_revoked = |key| identity.log.get_principal(key) == Err(PrincipalError::Revoked);
            let posts = graph.iterate_identity_posts(&identity.id).filter(|post| !is_revoked(&post.header().key));
            Vec::from_iter(posts.filter_map(|post| ProfileRecord::decode(post).unblock))
        })?;
        for list in self.list_stored_feed_lists() {
            self.get_store_mut().read_graph(&list, |graph| ids.retain(|id| graph.get_index(id).is_none()))?;
        }
        Ok(!ids.is_empty())
    }
}
