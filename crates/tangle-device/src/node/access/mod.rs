//! Roles and keys: signing their changes (`members`, `keys`, `recovery`) in the right sequence (`changes`), carrying
//! revocations into every feed (`notices`) and to every home (`delivery`), finding their side effects (`reviews`,
//! `feed_lookups`, `feed_discovery`), recording and carrying out cascades (`cascade_records`, `cascades`), and converted feeds
//! (`conversion`).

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
mod notices;
mod recovery;
mod reviews;
mod short_revocation;
mod step_counter;
#[cfg(test)]
mod tests;
mod types;
pub(super) mod undelivered;

use std::ops::Range;
use std::time::Duration;

use tangle_core::{Graph, IdentityId, LapsedGrant, PostId, PublicKey, Role, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

pub use self::conversion::Successors;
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
        warnings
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
        let tangle = self.get_changed_tangle(&change);
        let previous_revocation = self.access.deliveries.get_last_post(&tangle);
        let is_departure = match &change {
            AccessChange::Remove { identities, .. } => identities[..] == [self.get_identity()],
            change => matches!(change, AccessChange::Leave { .. }),
        };
        let may_lack_grant = matches!(change, AccessChange::Leave { .. }) && !self.is_tangle_current(&tangle);
        let result = self.sign_access_change(now, change);
        if is_departure && result.is_ok() {
            self.invites.joins.record_leave(&mut self.context, now, &mut self.feed_list, tangle, may_lack_grant);
        }
        self.propagate_changes(now);
        let Some(mut report) = result? else { return Ok(None) };
        self.update_delivery_state(&mut report, &tangle);
        // A grant that demotes nobody does not wait for the feed's earlier revocations.
        report.is_confirmed |=
            tangle != self.get_identity() && self.access.deliveries.get_last_post(&tangle) == previous_revocation;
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
        members::list_lapsed_grants(&mut self.context, feed)
    }

    /// Lists all subjects of the feed's [`AccessWarning::SuspectMembers`].
    pub fn list_suspect_members(&self, feed: &TangleId) -> Vec<IdentityId> {
        self.access.reviews.list_suspects(feed)
    }

    /// Accepts the present roles of `identities` in `feed`, or of everyone if it is empty, and ends this device's
    /// warnings about them.
    pub fn dismiss_member_warnings(&mut self, feed: TangleId, identities: &[IdentityId]) {
        for tangle in self.list_feed_tangles(feed) {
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
            AccessChange::Remove { feed, identities, .. } => {
                check_identity_count(identities.len()).and_then(|()| self.check_managed(feed))
            }
            AccessChange::Restore { feed, identities, .. } => {
                check_identity_count(identities.len().max(1)).and_then(|()| self.check_managed(feed))
            }
            AccessChange::Leave { feed } => self.feed_list.check_followed(feed),
            AccessChange::RevokeKeys { .. } => Ok(()),
        }
    }

    fn get_changed_tangle(&self, change: &AccessChange) -> TangleId {
        use AccessChange::*;
        match change {
            Grant { feed, .. } | Remove { feed, .. } | Leave { feed } | Restore { feed, .. } => *feed,
            RevokeKeys { .. } => self.get_identity(),
        }
    }

    fn sign_access_change(&mut self, now: Time, change: AccessChange) -> Result<Option<AccessReport>> {
        let Self { context, feed_list, subscriptions, .. } = self;
        match change {
            AccessChange::Grant { feed, contacts, role } => {
                let grants = contacts.into_iter().map(|contact| (contact, role)).collect();
                members::grant_roles(context, now, (feed_list, feed), subscriptions, grants).map(Some)
            }
            AccessChange::Remove { feed, identities, is_cascading } => {
                members::remove_members(context, now, (subscriptions, feed), &identities, is_cascading).map(Some)
            }
            AccessChange::Leave { feed } => {
                let report = match context.find_role(feed)? {
                    None => None,
                    Some(Role::Owner) => return Err(AccessError::OwnerCannotLeave.into()),
                    Some(_) => Some(members::remove_members(
                        context,
                        now,
                        (subscriptions, feed),
                        &[context.identity.id],
                        false,
                    )?),
                };
                feed_list.leave(context, now, feed).map(|()| report)
            }
            AccessChange::Restore { feed, identities, max_role } => {
                let members = members::select_restored_members(context, feed, &identities, max_role)?;
                members::restore_members(context, now, (feed_list, feed), subscriptions, members)
            }
            AccessChange::RevokeKeys { keys, is_cascading } => {
                keys::revoke_keys(context, now, feed_list, subscriptions, &keys, is_cascading).map(Some)
            }
        }
    }

    fn update_delivery_state(&self, report: &mut AccessReport, tangle: &TangleId) {
        report.is_confirmed = !self.access.deliveries.is_unconfirmed(tangle);
        if *tangle == self.get_identity() {
            let feeds = self.access.notices.iterate_pending_feeds().filter(|feed| !self.feed_list.is_list(feed));
            report.pending_notice_feeds = feeds.copied().collect();
            report.is_confirmed &= report.pending_notice_feeds.is_empty();
        }
    }
}
