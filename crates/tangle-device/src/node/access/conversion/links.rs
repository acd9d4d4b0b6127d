//! Verifies which tangles form a converted feed, and finds the one that the person lacks.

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
    pub has_been_admin: bool,
    has_messages: bool,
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
                has_been_admin: graph.has_been_admin(&identity),
                has_messages: graph.get_content_count() > 0,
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
        if previous.is_none() && !self.is_feed_followed(&feed) && !(root.has_grant && self.is_feed_unfollowed(&feed)) {
            self.access.conversions.set_unreviewed(self.context.get_store_mut(), feed, true);
            return Ok(());
        }
        let old_root = Root::read(&mut self.context, &predecessor)?;
        let is_plausible = old_root.is_none_or(|old| old.is_some_and(|old| root.can_succeed(predecessor, &old)));
        let (has_notice, is_named) = self.get_store_mut().read_uncommitted_graph(&predecessor, |graph| {
            let mut successors = graph.list_successors().into_iter().chain(graph.list_superseded_successors());
            (graph.has_conversion_notice(), successors.any(|successor| successor == feed))
        })?;
        let conversions = &self.access.conversions;
        // A successor that was followed for its predecessor does not undo the unfollowing of that.
        let is_followed_for_link =
            conversions.links.get(&predecessor).is_some_and(|link| link.successor == Some(feed) && link.has_followed);
        let mut is_follow_due = is_plausible
            && self.context.identity.is_live_device()
            && (previous.is_none() && !is_followed_for_link || conversions.unreviewed_tangles.contains(&feed));
        let mut has_followed = previous.is_some_and(|claim| claim.has_followed);
        if is_follow_due && self.may_follow_partner(feed, &predecessor) {
            has_followed |= self.follow_partner(now, predecessor)?;
            is_follow_due = false;
        } else if !is_plausible && std::mem::take(&mut has_followed) {
            self.unfollow_partner(now, predecessor)?;
        }
        if is_plausible && root.has_grant {
            self.track_unfollowed_partner(now, (feed, &root), predecessor);
        }
        // A newcomer's grant in the predecessor follows the notice.
        let is_pending = is_plausible && !has_notice && !old_root.flatten().is_some_and(|old| old.has_grant);
        let is_own = root.owner == self.get_identity() && is_plausible && old_root.is_some();
        let (conversions, store) = (&mut self.access.conversions, self.context.get_store_mut());
        conversions.set_unnamed(store, feed, is_own && !is_named && !root.has_messages);
        conversions.set_unreviewed(store, feed, is_follow_due);
        conversions.store_claim(store, feed, Claim { predecessor, has_followed, is_pending });
        Ok(())
    }

    fn review_link(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let (successors, has_notice) = self
            .get_store_mut()
            .read_uncommitted_graph(&feed, |graph| (graph.list_successors(), graph.has_conversion_notice()))?;
        let successor = successors.first().copied();
        let mut link = match self.access.conversions.links.get(&feed).cloned() {
            Some(link) => link,
            None if has_notice && self.check_managed(&feed).is_ok() => Link::default(),
            None if has_notice => {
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
                if new.has_grant || new.is_public || !old.has_role { LinkState::Confirmed } else { LinkState::Pending }
            }
            _ => LinkState::Invalid,
        };
        // A former successor that is superseded or has posts stays, as a feed of its own.
        if let Some(previous) = link.successor.filter(|_| link.has_followed) {
            // The person has unfollowed the feed while the device did not show the successor as part of it.
            let is_abandoned = link.state == LinkState::Pending && self.feed_list.unfollowed.contains(&feed);
            let is_void = match link.successor == successor {
                true => state == LinkState::Invalid || is_abandoned,
                false => !successors.contains(&previous) && !self.get_store().contains_tangle(&previous),
            };
            if is_void {
                self.unfollow_partner(now, previous)?;
                link.has_followed = false;
            }
        }
        let mut is_follow_due = self.access.conversions.unreviewed_tangles.contains(&feed);
        if link.successor != successor {
            // A deleted feed starts again when the person follows it.
            let follow_count = if old_root.is_some() { link.follow_count } else { 0 };
            link = Link { successor, follow_count, needs_announcement: link.needs_announcement, ..Link::default() };
            is_follow_due = true;
        }
        match (successor.filter(|_| state != LinkState::Invalid), &old_root) {
            (Some(successor), Some(old)) if link.follow_count < MAX_FOLLOWED_SUCCESSORS => {
                if is_follow_due && self.may_follow_partner(feed, &successor) {
                    link.has_followed |= self.follow_successor(now, feed, successor)?;
                    (link.follow_count, is_follow_due) = (link.follow_count + 1, false);
                } else if old.has_grant {
                    link.follow_count += u32::from(self.track_unfollowed_partner(now, (feed, old), successor));
                }
            }
            _ => is_follow_due = false,
        }
        let is_shown = |successor: &TangleId| self.is_feed_followed(successor) || !self.is_feed_followed(&feed);
        let shown_successor = successor.filter(|successor| state == LinkState::Confirmed && is_shown(successor));
        let conversions = &mut self.access.conversions;
        if conversions.successors.resolve_feed(feed) != shown_successor.unwrap_or(feed) {
            conversions.successors.set_successor(feed, shown_successor);
            self.context.record_change();
        }
        conversions.set_unreviewed(self.context.get_store_mut(), feed, is_follow_due);
        conversions.store_link(self.context.get_store_mut(), feed, Link { state, ..link });
        Ok(())
    }

    /// Lists the tangles whose events a stream of `feeds` has. A download shows that two tangles are one feed only after many of
    /// their posts, which the stream must not have passed by then. So their roots decide until a notice says otherwise.
    pub(crate) fn list_stream_tangles(&mut self, feeds: &[TangleId]) -> Result<Vec<TangleId>> {
        let conversions = &self.access.conversions;
        let mut tangles = conversions.successors.expand_feeds(feeds);
        for &feed in feeds {
            let named = conversions.links.get(&feed).and_then(|link| Some([feed, link.successor?]));
            let is_unrefuted =
                |[old, _]: &[TangleId; 2]| conversions.links.get(old).is_none_or(|link| link.successor == Some(feed));
            let claimed = conversions.claims.get(&feed).map(|claim| [claim.predecessor, feed]).filter(is_unrefuted);
            for [old, new] in named.into_iter().chain(claimed) {
                let partner = if old == feed { new } else { old };
                if !tangles.contains(&partner)
                    && let Some(new_root) = Root::read_feed(&mut self.context, &new)?
                    && Root::read_feed(&mut self.context, &old)?.is_some_and(|root| new_root.can_succeed(old, &root))
                {
                    tangles.push(partner);
                }
            }
        }
        Ok(tangles)
    }
}
