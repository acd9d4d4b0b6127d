//! Roles and keys: signing their changes (`members`, `removals`, `moderation`, `keys`, `recovery`) in the right sequence
//! (`changes`), carrying revocations into every feed (`notices`) and to every home (`delivery`), finding their side effects
//! (`reviews`, `feed_lookups`, `feed_discovery`), recording and carrying out cascades (`cascade_records`, `cascades`), and converted
//! feeds (`conversion`).

mod cascade_records;
mod cascades;
mod changes;
mod conversion;
mod delivery;
mod feed_discovery;
mod feed_lookups;
mod keys;
mod members;
mod migration;
mod moderation;
mod notices;
mod recovery;
mod removals;
mod reviews;
mod short_revocation;
mod step_counter;
#[cfg(test)]
mod tests;
mod types;
pub(super) mod undelivered;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tangle_core::{Graph, IdentityId, LapsedGrant, PostId, PublicKey, Role, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

pub(super) use self::conversion::find_claimed_predecessor;
pub use self::conversion::{FeedTangles, Successors};
pub(super) use self::members::check_grantable;
pub(crate) use self::members::check_identity_count;
pub(super) use self::short_revocation::compose_revocations;
pub use self::types::*;
use super::feed_list::FeedList;
use super::{Context, DeviceNode};
use crate::error::AccessError;
use crate::{Contact, KeyInfo, Member, Result};

pub(super) struct Access {
    changes: changes::Changes,
    feed_discovery: feed_discovery::FeedDiscovery,
    feed_lookups: feed_lookups::FeedLookups,
    pending_cascades: cascades::PendingCascades,
    pub conversions: conversion::Conversions,
    pub notices: notices::Notices,
    pub deliveries: delivery::Deliveries,
    reviews: reviews::Reviews,
    pub recovery: recovery::Recovery,
}

impl Access {
    pub fn load(store: &Store) -> Self {
        Self {
            changes: Default::default(),
            feed_discovery: feed_discovery::FeedDiscovery::load(store),
            feed_lookups: Default::default(),
            pending_cascades: cascades::PendingCascades::load(store),
            conversions: conversion::Conversions::load(store),
            notices: Default::default(),
            deliveries: delivery::Deliveries::load(store),
            reviews: reviews::Reviews::load(store),
            recovery: recovery::Recovery::load(store),
        }
    }

    /// Tells whether `tangle` must be synced, followed or not.
    pub fn needs_tangle(&self, tangle: &TangleId) -> bool {
        self.notices.is_pending(tangle)
            || self.notices.iterate_waiting_feeds(tangle).next().is_some()
            || self.changes.is_looked_up(tangle)
            || self.feed_lookups.contains(tangle)
            || self.pending_cascades.contains(tangle)
    }

    /// Returns a tangle for which [`needs_tangle`](Self::needs_tangle) may have changed.
    pub fn poll_changed_tangle(&mut self) -> Option<TangleId> {
        self.notices.poll_changed_feed().or_else(|| self.changes.poll_changed_lookup())
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        [
            self.changes.get_next_timeout(),
            self.notices.get_next_timeout(),
            self.conversions.get_next_timeout(),
            self.deliveries.get_next_timeout(),
            self.feed_discovery.get_next_timeout(),
            self.feed_lookups.get_next_timeout(),
            self.pending_cascades.get_next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn list_warnings(&self, context: &Context, feed_list: &FeedList) -> Vec<AccessWarning> {
        let mut warnings = Vec::from_iter(self.recovery.is_incomplete().then_some(AccessWarning::IncompleteRecovery));
        warnings.extend(self.deliveries.list_warnings(context, feed_list, &self.notices));
        if context.identity.is_live_device() {
            warnings.extend(self.reviews.list_warnings());
            warnings.extend(self.conversions.list_warnings());
        }
        AccessWarning::merge_by_feed(warnings, self.conversions.get_successors())
    }

    /// Takes the new log entries `range`, before their commit.
    pub fn handle_append(&mut self, context: &mut Context, tangle: TangleId, range: Range<u32>) -> Result<()> {
        let posts = context.get_store_mut().read_uncommitted_graph(&tangle, |graph| {
            let posts = graph.iterate_control_posts(range.start..range.end.min(graph.len()));
            Vec::from_iter(posts.filter(|post| post.tangle() == tangle).cloned())
        })?;
        self.deliveries.handle_control_posts(context, tangle, &posts);
        self.conversions.handle_control_posts(tangle, &posts);
        if tangle == context.identity.id {
            self.feed_discovery.handle_identity_posts(context, &posts);
        }
        match posts.first() {
            Some(post) if !post.kind().is_in_identity_log() => {
                self.reviews.handle_control_posts(context, tangle, &posts)
            }
            _ => Ok(()),
        }
    }
}

impl DeviceNode {
    /// Signs `change` at once, on what the device has. [`start_access_change`](Self::start_access_change) also waits
    /// for the relays. Returns `None` if there is nothing to sign.
    pub fn apply_access_change(&mut self, now: Time, change: AccessChange) -> Result<Option<AccessReport>> {
        self.check_access_change(&change)?;
        let tangles = self.get_changed_tangles(&change);
        let list_revocations = |node: &Self| {
            Vec::from_iter(tangles.into_iter().map(|tangle| node.access.deliveries.get_last_post(&tangle)))
        };
        let previous_revocations = list_revocations(self);
        let is_departure = match &change {
            AccessChange::Remove { identities, .. } => identities[..] == [self.get_identity()],
            change => matches!(change, AccessChange::Leave { .. }),
        };
        let is_leave = matches!(change, AccessChange::Leave { .. });
        let left_tangles = tangles.into_iter().filter(|tangle| *tangle == tangles.id || self.is_feed_followed(tangle));
        let left_tangles = left_tangles.filter(|_| is_departure);
        let left_tangles =
            Vec::from_iter(left_tangles.map(|tangle| (tangle, is_leave && !self.is_tangle_current(&tangle))));
        let result = self.sign_access_change(now, change, tangles);
        for (tangle, may_lack_grant) in left_tangles.into_iter().filter(|_| result.is_ok()) {
            self.invites.joins.record_leave(&mut self.context, now, &mut self.feed_list, tangle, may_lack_grant);
        }
        self.propagate_changes(now);
        let Some(mut report) = result? else { return Ok(None) };
        self.update_delivery_state(&mut report, tangles);
        // A grant that demotes nobody does not wait for the feed's earlier revocations.
        report.is_confirmed |= tangles.id != self.get_identity() && list_revocations(self) == previous_revocations;
        Ok(Some(report))
    }

    /// Applies an [`AccessChange::Grant`], and returns the ID of its first post.
    pub fn grant_role(&mut self, now: Time, feed: TangleId, contacts: Vec<Contact>, role: Role) -> Result<PostId> {
        Ok(self
            .apply_access_change(now, AccessChange::Grant { feed, contacts, role })?
            .ok_or(AccessError::NoIdentities)?
            .id)
    }

    /// Applies an [`AccessChange::Remove`] without a cascade.
    pub fn revoke_members(&mut self, now: Time, feed: TangleId, identities: Vec<IdentityId>) -> Result<AccessReport> {
        let change = AccessChange::Remove { feed, identities, is_cascading: false };
        Ok(self.apply_access_change(now, change)?.ok_or(AccessError::NoIdentities)?)
    }

    /// Applies an [`AccessChange::RevokeKeys`] without a cascade. The key notices follow as the feeds become current.
    pub fn revoke_keys(&mut self, now: Time, keys: &[PublicKey]) -> Result<PostId> {
        let change = AccessChange::RevokeKeys { keys: keys.to_vec(), is_cascading: false };
        Ok(self.apply_access_change(now, change)?.ok_or(AccessError::NoKeys)?.id)
    }

    /// Applies an [`AccessChange::Leave`], and returns the ID of its `revoke`.
    pub fn leave_feed(&mut self, now: Time, feed: TangleId) -> Result<Option<PostId>> {
        Ok(self.apply_access_change(now, AccessChange::Leave { feed })?.map(|report| report.id))
    }

    /// Posts the pending key notices without waiting to catch up, and returns their IDs.
    ///
    /// A notice in a feed list voids the revoked keys' entries that this device lacks. So it waits for the relays, unless
    /// there are none and no recovery has missed the list.
    pub fn post_key_notices(&mut self, now: Time) -> Result<Vec<PostId>> {
        let includes_lists = self.gateway.network.is_none() && self.feed_list.lists.len() == 1;
        let pending = self.access.notices.iterate_pending_feeds().copied();
        let feeds = Vec::from_iter(pending.filter(|feed| includes_lists || !self.feed_list.is_list(feed)));
        let result = self.access.notices.post_notices(&mut self.context, now, &feeds);
        self.propagate_changes(now);
        result
    }

    /// Tells whether a feed may still lack a key notice.
    pub fn has_pending_notices(&self) -> bool {
        self.access.notices.iterate_pending_feeds().len() > 0
    }

    /// Tells whether a reachable home may still lack a revocation that this device signed.
    pub fn is_delivering_revocations(&self) -> bool {
        self.access.deliveries.is_any_in_progress()
    }

    /// Lists the person's keys in the order of the identity log, without the recovery key.
    pub fn list_keys(&self) -> Vec<KeyInfo> {
        keys::list_keys(&self.context)
    }

    /// Lists the keys that a recovery revoked, if it created this node.
    pub fn list_keys_revoked_by_recovery(&self) -> Vec<KeyInfo> {
        self.list_keys().into_iter().filter(|info| self.access.recovery.revoked_keys.contains(&info.key)).collect()
    }

    pub fn list_members(&mut self, feed: TangleId) -> Result<Vec<Member>> {
        let members = self.inspect_feed(feed, Graph::list_members)?.into_iter();
        Ok(members.map(|member| Member { identity: member.identity, role: member.role }).collect())
    }

    /// Lists the roles that lapsed with a revocation, or that a since-revoked key or admin took.
    pub fn list_lapsed_members(&mut self, feed: TangleId) -> Result<Vec<LapsedGrant>> {
        self.check_managed(&feed)?;
        let tangles = self.get_named_tangles(feed);
        members::list_lapsed_grants(&mut self.context, tangles)
    }

    /// Lists all subjects of the feed's [`AccessWarning::SuspectMembers`].
    pub fn list_suspect_members(&self, feed: &TangleId) -> Vec<IdentityId> {
        let tangles = self.get_named_tangles(*feed).into_iter();
        Vec::from_iter(BTreeSet::from_iter(tangles.flat_map(|tangle| self.access.reviews.list_suspects(&tangle))))
    }

    /// Accepts the present roles of `identities` in `feed`, or of everyone if it is empty, and ends this device's
    /// warnings about them.
    pub fn dismiss_member_warnings(&mut self, feed: TangleId, identities: &[IdentityId]) {
        for tangle in self.get_successors().resolve_tangles(feed) {
            self.access.reviews.dismiss_members(&mut self.context, tangle, identities);
            self.dismiss_unverified_epochs(tangle, identities);
        }
    }

    /// Returns the feeds that were followed once, in ID order. The person may still have a role there.
    pub fn list_unfollowed_feeds(&self) -> Vec<TangleId> {
        self.feed_list.unfollowed.iter().copied().collect()
    }

    /// Returns the person's role in the followed `feed`.
    pub fn get_role(&mut self, feed: TangleId) -> Result<Option<Role>> {
        self.feed_list.check_followed(&feed)?;
        self.context.find_role(feed)
    }

    /// Fails unless this device may grant roles in `feed`.
    pub fn check_admin(&mut self, feed: TangleId) -> Result<()> {
        self.feed_list.check_followed(&feed)?;
        members::check_admin(&mut self.context, feed)
    }

    /// Calls `read` with the committed graph of the followed `feed`.
    pub(super) fn inspect_feed<T>(&mut self, feed: TangleId, read: impl Fn(&Graph) -> T) -> Result<T> {
        self.feed_list.check_followed(&feed)?;
        Ok(self.get_store_mut().read_graph(&feed, read)?)
    }

    /// Fails unless `feed` is followed, or unfollowed but not left. A revocation reports what its subject did in those too.
    fn check_managed(&self, feed: &TangleId) -> Result<()> {
        match self.feed_list.unfollowed.contains(feed) && !self.feed_list.is_left(feed) {
            true => Ok(()),
            false => self.feed_list.check_followed(feed),
        }
    }

    /// Makes the checks that need no post.
    fn check_access_change(&self, change: &AccessChange) -> Result<()> {
        match change {
            AccessChange::Grant { feed, contacts, role } => check_grantable(*role)
                .and(check_identity_count(contacts.len()))
                .and_then(|()| self.feed_list.check_followed(feed)),
            AccessChange::Remove { feed, identities, .. } | AccessChange::Purge { feed, identities, .. } => {
                check_identity_count(identities.len()).and_then(|()| self.check_managed(feed))
            }
            AccessChange::Restore { feed, identities, .. } => {
                check_identity_count(identities.len().max(1)).and_then(|()| self.check_managed(feed))
            }
            AccessChange::Leave { feed } => self.feed_list.check_followed(feed),
            AccessChange::RevokeKeys { .. } => Ok(()),
        }
    }

    /// A change that names a predecessor covers only that, as on a device that lacks the conversion.
    fn get_named_tangles(&self, feed: TangleId) -> FeedTangles {
        FeedTangles { id: feed, predecessor: self.get_successors().find_predecessor(&feed) }
    }

    fn get_changed_tangles(&self, change: &AccessChange) -> FeedTangles {
        use AccessChange::*;
        match change {
            Grant { feed, .. } | Remove { feed, .. } | Purge { feed, .. } | Leave { feed } | Restore { feed, .. } => {
                self.get_named_tangles(*feed)
            }
            RevokeKeys { .. } => FeedTangles { id: self.get_identity(), predecessor: None },
        }
    }

    fn sign_access_change(
        &mut self,
        now: Time,
        change: AccessChange,
        tangles: FeedTangles,
    ) -> Result<Option<AccessReport>> {
        let Self { context, feed_list, subscriptions, .. } = self;
        match change {
            AccessChange::Grant { feed, contacts, role } => {
                let grants = contacts.into_iter().map(|contact| (contact, role)).collect();
                members::grant_roles(context, now, (feed_list, feed), subscriptions, grants).map(Some)
            }
            AccessChange::Remove { identities, is_cascading, .. } => {
                removals::remove_members(context, now, (subscriptions, tangles), &identities, is_cascading).map(Some)
            }
            AccessChange::Purge { identities, is_cascading, .. } => {
                self.sign_purge(now, tangles, identities, is_cascading).map(Some)
            }
            AccessChange::Leave { .. } => {
                let identities = [context.identity.id];
                let roles = tangles.into_iter().map(|tangle| context.find_role(tangle));
                let report = match roles.collect::<Result<Vec<_>>>()?.into_iter().max().flatten() {
                    None => None,
                    Some(Role::Owner) => return Err(AccessError::OwnerCannotLeave.into()),
                    Some(_) => {
                        Some(removals::remove_members(context, now, (subscriptions, tangles), &identities, false)?)
                    }
                };
                let followed_tangles =
                    Vec::from_iter(tangles.into_iter().filter(|tangle| feed_list.is_followed(tangle)));
                followed_tangles
                    .into_iter()
                    .try_for_each(|tangle| feed_list.leave(context, now, tangle))
                    .map(|()| report)
            }
            AccessChange::Restore { feed, identities, max_role } => {
                let members = members::select_restored_members(context, tangles, &identities, max_role)?;
                members::restore_members(context, now, (feed_list, feed), subscriptions, members)
            }
            AccessChange::RevokeKeys { keys, is_cascading } => {
                keys::revoke_keys(context, now, feed_list, subscriptions, &keys, is_cascading).map(Some)
            }
        }
    }

    /// Tells whether a home may lack a revocation in the feed that `tangle` belongs to.
    fn is_feed_unconfirmed(&self, tangle: TangleId) -> bool {
        let mut tangles = self.get_successors().resolve_tangles(tangle).into_iter();
        tangles.any(|tangle| self.access.deliveries.is_unconfirmed(&tangle))
    }

    fn update_delivery_state(&self, report: &mut AccessReport, tangles: FeedTangles) {
        report.is_confirmed = !self.is_feed_unconfirmed(tangles.id);
        if tangles.id == self.get_identity() {
            let feeds = self.access.notices.iterate_pending_feeds().filter(|feed| !self.feed_list.is_list(feed));
            report.pending_notice_feeds = feeds.copied().collect();
            report.is_confirmed &= report.pending_notice_feeds.is_empty();
        }
    }
}
