//! Verifies which tangles form a converted feed, and follows the one that the person lacks.

use tangle_core::{Graph, IdentityId, PostFormat, TangleId};
use tangle_sync::Time;

use super::{Claim, Link, LinkState};
use crate::Result;
use crate::node::{Context, DeviceNode};

/// An owner can name any number of successors, and must not fill the members' feed lists with them.
pub(super) const MAX_FOLLOWED_SUCCESSORS: u32 = 4;
/// The name of the steps that update the links and the claims.
pub(super) const REVIEW_ACTION: &str = "review a conversion";

/// What decides whether two tangles belong together.
#[derive(Clone, Copy)]
pub(super) struct Root {
    owner: IdentityId,
    format: PostFormat,
    pub is_public: bool,
    predecessor: Option<TangleId>,
    /// Whether the person has ever had a role there.
    pub has_grant: bool,
    has_role: bool,
}

impl Root {
    /// Returns `None` for an empty tangle, and `Some(None)` for an identity log.
    pub fn read(context: &mut Context, tangle: &TangleId) -> Result<Option<Option<Self>>> {
        let identity = context.identity.id;
        let describe_root = |graph: &Graph| {
            Some(Self {
                owner: graph.get_owner()?,
                format: graph.format(),
                is_public: graph.is_public(),
                predecessor: graph.get_predecessor(),
                has_grant: !graph.list_role_changes(&identity).is_empty(),
                has_role: graph.get_role(&identity).is_some(),
            })
        };
        Ok(context
            .get_store_mut()
            .read_uncommitted_graph(tangle, |graph| graph.get_root().map(|_| describe_root(graph)))?)
    }

    pub fn read_feed(context: &mut Context, tangle: &TangleId) -> Result<Option<Self>> {
        Ok(Self::read(context, tangle)?.flatten())
    }

    /// Anyone can name a predecessor, so only its owner's feed can succeed it.
    pub fn can_succeed(&self, feed: TangleId, root: &Self) -> bool {
        (self.predecessor, self.owner, self.is_public, PostFormat::V1)
            == (Some(feed), root.owner, root.is_public, root.format)
    }
}

/// Lists the successors that the person, as the owner of `feed`, must have caught up on before a key notice there: the present
/// one, and the superseded ones that members follow.
pub(in crate::node::access) fn list_awaited_successors(context: &mut Context, feed: TangleId) -> Result<Vec<TangleId>> {
    let identity = context.identity.id;
    let list_successors = |graph: &Graph| (graph.get_owner() == Some(identity)).then(|| graph.list_successors());
    let mut successors = context.get_store_mut().read_uncommitted_graph(&feed, list_successors)?.unwrap_or_default();
    successors.truncate(1 + MAX_FOLLOWED_SUCCESSORS as usize);
    Ok(successors)
}

/// Lists the successors that the person's next key notice in `feed` names. A stolen key's withheld one ends with that notice.
pub(in crate::node::access) fn list_upheld_successors(context: &mut Context, feed: TangleId) -> Result<Vec<TangleId>> {
    let mut successors = Vec::new();
    for successor in list_awaited_successors(context, feed)? {
        let roots = Root::read_feed(context, &successor)?.zip(Root::read_feed(context, &feed)?);
        successors.extend(roots.filter(|(new, old)| new.can_succeed(feed, old)).map(|_| successor));
    }
    Ok(successors)
}

impl DeviceNode {
    /// Updates the records that name `tangle`. Each review is a step of its own, because it may write to the feed list.
    pub(super) fn review_links(&mut self, now: Time, tangle: TangleId) {
        let conversions = &self.access.conversions;
        let claimers =
            conversions.claims.iter().filter(|(_, claim)| claim.predecessor == tangle).map(|(feed, _)| *feed);
        let linkers = conversions.iterate_naming_feeds(tangle);
        // These unfollow a tangle that was named falsely, before it can name a further one.
        for feed in Vec::from_iter(claimers.chain(linkers).chain([tangle])) {
            self.run_step(now, tangle, REVIEW_ACTION, move |node, now| node.review_claim(now, feed));
            self.run_step(now, tangle, REVIEW_ACTION, move |node, now| {
                node.review_link(now, node.access.conversions.resolve_claim(feed))
            });
            self.run_step(now, tangle, REVIEW_ACTION, move |node, now| {
                node.review_superseded_successors(now, node.access.conversions.resolve_claim(feed))
            });
        }
    }

    fn review_claim(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let Some(root @ Root { predecessor: Some(predecessor), .. }) = Root::read_feed(&mut self.context, &feed)?
        else {
            return Ok(());
        };
        let previous = self.access.conversions.claims.get(&feed).copied();
        if previous.is_none() && !self.is_feed_followed(&feed) {
            self.access.conversions.set_unreviewed(self.context.get_store_mut(), feed, true);
            return Ok(());
        }
        let old_root = Root::read(&mut self.context, &predecessor)?;
        let is_plausible = old_root.is_none_or(|old| old.is_some_and(|old| root.can_succeed(predecessor, &old)));
        let has_notice = self.get_store_mut().read_uncommitted_graph(&predecessor, Graph::has_conversion_notice)?;
        let mut has_followed = previous.is_some_and(|claim| claim.has_followed);
        if previous.is_none() && is_plausible && self.context.identity.is_live_device() {
            has_followed = self.follow_partner(now, predecessor)?;
        } else if !is_plausible && std::mem::take(&mut has_followed) {
            self.unfollow_partner(now, predecessor)?;
        }
        // A newcomer's grant in the predecessor follows the notice.
        let is_pending = is_plausible && !has_notice && !old_root.flatten().is_some_and(|old| old.has_grant);
        self.access.conversions.store_claim(
            self.context.get_store_mut(),
            feed,
            Claim { predecessor, has_followed, is_pending },
        );
        Ok(())
    }

    fn review_link(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let successors = self.get_store_mut().read_uncommitted_graph(&feed, Graph::list_successors)?;
        let successor = successors.first().copied();
        let mut link = match self.access.conversions.links.get(&feed).cloned() {
            Some(link) => link,
            None if successor.is_some() && self.is_feed_followed(&feed) => Link::default(),
            None if successor.is_some() => {
                self.access.conversions.set_unreviewed(self.context.get_store_mut(), feed, true);
                return Ok(());
            }
            None => return Ok(()),
        };
        let old_root = Root::read_feed(&mut self.context, &feed)?;
        let state = match (successor.map(|successor| Root::read(&mut self.context, &successor)).transpose()?, old_root)
        {
            (Some(None), _) => LinkState::Pending,
            (Some(Some(Some(new))), Some(old)) if new.can_succeed(feed, &old) => {
                if new.has_grant || !old.has_role {
                    LinkState::Confirmed
                } else {
                    LinkState::Pending
                }
            }
            _ => LinkState::Invalid,
        };
        // A former successor that is superseded or has posts stays, as a feed of its own.
        if let Some(previous) = link.successor.filter(|_| link.has_followed) {
            let is_void = match link.successor == successor {
                true => state == LinkState::Invalid,
                false => !successors.contains(&previous) && !self.get_store().contains_tangle(&previous),
            };
            if is_void {
                self.unfollow_partner(now, previous)?;
                link.has_followed = false;
            }
        }
        if link.successor != successor {
            // A deleted feed starts again when the person follows it.
            let follow_count = if old_root.is_some() { link.follow_count } else { 0 };
            link = Link { successor, follow_count, needs_announcement: link.needs_announcement, ..Link::default() };
            let may_follow =
                state != LinkState::Invalid && follow_count < MAX_FOLLOWED_SUCCESSORS && self.is_feed_followed(&feed);
            if let Some(successor) = successor.filter(|_| may_follow) {
                link.has_followed = self.follow_partner(now, successor)?;
                link.follow_count += 1;
            }
        }
        let is_shown = |successor: &TangleId| self.is_feed_followed(successor) || !self.is_feed_followed(&feed);
        let shown_successor = successor.filter(|successor| state == LinkState::Confirmed && is_shown(successor));
        let conversions = &mut self.access.conversions;
        if conversions.successors.resolve_feed(feed) != shown_successor.unwrap_or(feed) {
            conversions.successors.set_successor(feed, shown_successor);
            self.context.record_change();
        }
        conversions.store_link(self.context.get_store_mut(), feed, Link { state, ..link });
        Ok(())
    }

    /// Returns whether `feed` was not followed before, and is now. An ID that is no feed's, or a full list, is no error.
    pub(super) fn follow_partner(&mut self, now: Time, feed: TangleId) -> Result<bool> {
        if self.is_feed_followed(&feed) {
            return Ok(false);
        }
        match self.feed_list.follow(&mut self.context, now, feed) {
            Err(crate::Error::Feed(error)) => {
                tracing::warn!(%feed, %error, "cannot follow the other tangle of a converted feed");
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    pub(super) fn unfollow_partner(&mut self, now: Time, feed: TangleId) -> Result<()> {
        if self.is_feed_followed(&feed) { self.feed_list.unfollow(&mut self.context, now, feed) } else { Ok(()) }
    }
}
