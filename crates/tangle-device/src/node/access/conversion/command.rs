//! The owner's conversion of a feed: first the successor with its members, and then the notice that names it.

use tangle_core::{Graph, Kind, PostFormat, Role, RootTerms, TangleId};
use tangle_sync::Time;

use super::copies::{MAX_STEP_COPIES, sign_grant_copies};
use super::links::Root;
use super::{Claim, Link};
use crate::Result;
use crate::error::AccessError;
use crate::node::DeviceNode;
use crate::node::feed_names::create_named_feed;

/// The last message that the devices of earlier releases get from the owner.
const ANNOUNCEMENT: &str = "This feed now uses post format 2. If you see no later posts, upgrade tangle.";

impl DeviceNode {
    /// Signs the next part of a successor of `feed`, and returns that successor once it has all members.
    ///
    /// It continues a followed successor of an earlier call, and returns the present one of a converted feed.
    pub fn prepare_conversion(&mut self, now: Time, feed: TangleId) -> Result<Option<TangleId>> {
        if let Some(successor) = self.find_finished_conversion(feed)? {
            return Ok(Some(successor));
        }
        let root = Root::read_feed(&mut self.context, &feed)?.ok_or(AccessError::NotOwner { feed })?;
        let claims = self.access.conversions.claims.iter().filter(|(_, claim)| claim.predecessor == feed);
        let mut successor = None;
        for other in Vec::from_iter(claims.map(|(other, _)| *other).filter(|other| self.is_feed_followed(other))) {
            let is_own = Root::read_feed(&mut self.context, &other)?.is_some_and(|new| new.can_succeed(feed, &root));
            successor = successor.or(is_own.then_some(other));
        }
        let Some(successor) = successor else {
            let name = self.get_feed_name(feed)?.ok_or(AccessError::UnknownFeedName { feed })?;
            self.feed_list.check_capacity(&mut self.context, 1)?;
            let terms = RootTerms { is_public: root.is_public, format: PostFormat::V2, predecessor: Some(feed) };
            let successor = create_named_feed(&mut self.context, now, &name, terms)?;
            self.follow_feed(now, successor)?;
            let claim = Claim { predecessor: feed, has_followed: false, is_pending: false };
            self.access.conversions.store_claim(self.context.get_store_mut(), successor, claim);
            self.access.conversions.set_unnamed(self.context.get_store_mut(), successor, true);
            return Ok(None);
        };
        let store = self.get_store_mut();
        let mut copies = store.read_uncommitted_graph(&feed, |graph| graph.summarize_roles().list_first_copies())?;
        store.read_uncommitted_graph(&successor, |graph| {
            copies.retain(|copy| graph.list_role_changes(&copy.identity).is_empty())
        })?;
        copies.truncate(MAX_STEP_COPIES);
        sign_grant_copies(&mut self.context, now, successor, feed, &copies)?;
        self.propagate_changes(now);
        Ok(copies.is_empty().then_some(successor))
    }

    /// Returns the predecessor if `feed` is the successor of the person's unfinished conversion, and otherwise `feed`.
    pub fn resolve_converted_feed(&mut self, feed: TangleId) -> Result<TangleId> {
        let predecessor = self.access.conversions.resolve_claim(feed);
        let roots = Root::read_feed(&mut self.context, &feed)?.zip(Root::read_feed(&mut self.context, &predecessor)?);
        let is_unfinished = roots.is_some_and(|(new, old)| new.can_succeed(predecessor, &old))
            && self.is_feed_followed(&predecessor)
            && self.find_finished_conversion(predecessor)?.is_none();
        Ok(if is_unfinished { predecessor } else { feed })
    }

    /// Makes the members' devices follow `successor`, which [`prepare_conversion`](Self::prepare_conversion) has returned.
    pub fn finish_conversion(&mut self, now: Time, feed: TangleId, successor: TangleId) -> Result<()> {
        if self.find_finished_conversion(feed)?.is_some() {
            return Ok(());
        }
        let notice = self
            .context
            .compose_posts(now, feed, None, |composer, graph| composer.compose_key_notice(graph, &[successor]))?;
        self.context.insert_composition(notice)?;
        let link =
            Link { successor: Some(successor), has_caught_up: true, needs_announcement: true, ..Link::default() };
        self.access.conversions.store_link(self.context.get_store_mut(), feed, link);
        self.propagate_changes(now);
        self.advance_conversions(now);
        self.propagate_changes(now);
        Ok(())
    }

    /// Tells whether a home has all posts of `successor`, which shows that it reads format 2.
    pub fn is_successor_uploaded(&self, successor: &TangleId) -> bool {
        crate::node::access::delivery::is_uploaded(&self.context, &self.subscriptions, successor)
    }

    /// Tells whether the gateway has refused the channel of `feed`.
    pub fn is_feed_refused(&self, feed: &TangleId) -> bool {
        self.subscriptions.get_refusal(feed).is_some()
    }

    /// Fails unless this device may convert `feed`.
    fn find_finished_conversion(&mut self, feed: TangleId) -> Result<Option<TangleId>> {
        if self.get_role(feed)? != Some(Role::Owner) {
            return Err(AccessError::NotOwner { feed }.into());
        }
        self.check_admin(feed)?;
        match self.get_store_mut().read_uncommitted_graph(&feed, Graph::format)? {
            PostFormat::V2 => Ok(Some(feed)),
            PostFormat::V1 => {
                let present = super::list_awaited_successors(&mut self.context, feed)?.first().copied();
                let upheld = super::list_upheld_successors(&mut self.context, feed)?;
                Ok(present.filter(|successor| upheld.contains(successor)))
            }
        }
    }

    pub(super) fn announce_conversion(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let Some(link) = self.access.conversions.links.get(&feed).filter(|link| link.needs_announcement).cloned()
        else {
            return Ok(());
        };
        if self.context.identity.is_live_device() {
            let body = crate::body::Body::from_text(ANNOUNCEMENT).encode();
            self.context.publish_bodies(now, feed, None, Kind::Content, vec![body])?;
        }
        self.access.conversions.store_link(
            self.context.get_store_mut(),
            feed,
            Link { needs_announcement: false, ..link },
        );
        Ok(())
    }
}
