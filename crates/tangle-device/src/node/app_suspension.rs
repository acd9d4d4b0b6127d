//! Carries a block to the apps that have their own data directories, and so cannot read the feed list.
//!
//! A device signs a record in the identity log, sealed to the apps whose scope has the conversation. An app does not follow a
//! feed whose last record suspends it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tangle_core::{Graph, IdentityId, KeyLevel, Kind, TangleId, decode_ticket, encode_ticket};
use tangle_sync::Time;

use super::values::Table;
use super::{Context, DeviceNode};
use crate::Result;
use crate::profile::ProfileRecord;
use crate::view::SealedValue;

const PURPOSE: &str = "tangle v1 app access";
const TICKET_PREFIX: &str = "sealed";
/// By conversation: the number of ignored records, and the access, when this device last replaced those records.
const REPLACEMENTS: Table<(usize, AppAccess)> = Table::new("app-access-replacement/1/");

/// It is sent by its index, so new variants go last.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AppAccess {
    /// An unfollow signs this, so that the other person cannot tell it from a block.
    Unchanged,
    Suspended,
    Resumed,
}

/// Iterates over the log indexes and the sealed values of the records in the identity log `log`.
fn iterate_records(log: &Graph, identity: &IdentityId) -> impl Iterator<Item = (u32, SealedValue)> {
    let posts = log.iterate_identity_posts(identity).filter(|post| *post.kind() == Kind::IdentityMerge);
    posts.filter_map(|post| {
        let sealed = decode_ticket(TICKET_PREFIX, &ProfileRecord::decode(post).app_access?).ok()?;
        Some((log.get_index(&post.id())?, sealed))
    })
}

/// Lists the tangles that the device's app key must not follow.
pub(super) fn list_suspended_tangles(context: &Context) -> BTreeSet<TangleId> {
    let (identity, log) = (context.identity.id, &context.identity.log);
    let mut records = Vec::from_iter(iterate_records(log, &identity));
    records.retain(|(index, _)| !log.is_concurrent_with_key_revocation(*index));
    records.sort_by(|left, right| log.compare_display_order(left.0, right.0));
    let (keys, mut suspensions) = ([context.secret_key.clone()], BTreeSet::<Vec<TangleId>>::new());
    for (_, sealed) in records {
        match sealed.open::<(Vec<TangleId>, AppAccess)>((PURPOSE, identity, identity), &keys, 1) {
            Some((tangles, AppAccess::Suspended)) => _ = suspensions.insert(tangles),
            // The signer may know only one tangle of a converted conversation.
            Some((tangles, AppAccess::Resumed)) => {
                suspensions.retain(|suspended| !suspended.iter().any(|tangle| tangles.contains(tangle)));
            }
            Some((_, AppAccess::Unchanged)) | None => {}
        }
    }
    suspensions.into_iter().flatten().collect()
}

impl DeviceNode {
    /// Signs the record of an unfollow, if `feed` is a conversation.
    pub(super) fn record_unfollow_for_apps(&mut self, now: Time, feed: TangleId) {
        self.run_step(now, feed, "tell apps of an unfollow", move |node, now| {
            let Some(peer) = node.find_peer(feed)? else { return Ok(()) };
            let is_blocked = node.list_blocked_people()?.contains_key(&peer);
            node.sign_app_access(now, feed, if is_blocked { AppAccess::Suspended } else { AppAccess::Unchanged })
        });
    }

    /// Signs a record for the conversation `feed`, in the commit of the present step.
    pub(crate) fn set_app_access(&mut self, now: Time, feed: TangleId, access: AppAccess) {
        self.run_step(now, feed, "tell apps of a block", move |node, now| node.sign_app_access(now, feed, access));
    }

    /// Apps ignore the records that are concurrent with their key's revocation, but the block or follow of such a record can
    /// count in the feed list. So if there are any, this keeps the apps' conversations in the state that the feed list has.
    pub(crate) fn replace_ignored_app_access(&mut self, now: Time) {
        let (identity, log) = (self.get_identity(), &self.context.identity.log);
        let apps = log
            .list_keys(&identity)
            .into_iter()
            .filter(|info| info.level == KeyLevel::App && info.revoked_by.is_none());
        let feeds =
            BTreeSet::from_iter(apps.flat_map(|info| info.scope).map(|feed| self.get_successors().resolve_feed(feed)));
        if feeds.is_empty() {
            return;
        }
        let ignored_count =
            iterate_records(log, &identity).filter(|(index, _)| log.is_concurrent_with_key_revocation(*index)).count();
        for feed in feeds.into_iter().filter(|_| ignored_count > 0) {
            self.run_step(now, feed, "replace a revoked key's record for apps", move |node, now| {
                let Some(access) = node.find_app_access(feed)? else { return Ok(()) };
                if REPLACEMENTS.get(node.get_store(), &feed.0) != Some((ignored_count, access)) {
                    node.sign_app_access(now, feed, access)?;
                    REPLACEMENTS.put(node.get_store_mut(), &feed.0, &(ignored_count, access));
                }
                Ok(())
            });
        }
    }

    /// Returns the access that the feed list implies, or `None` if `feed` is no stored conversation or awaits a block's unfollow.
    fn find_app_access(&mut self, feed: TangleId) -> Result<Option<AppAccess>> {
        let tangles = self.get_successors().list_tangles(feed);
        if !tangles.iter().all(|tangle| self.get_store().contains_tangle(tangle)) {
            return Ok(None);
        }
        let Some(peer) = self.find_peer(feed)? else { return Ok(None) };
        let is_followed = tangles.iter().any(|tangle| self.is_feed_followed(tangle));
        Ok(match (is_followed, self.list_blocked_people()?.contains_key(&peer)) {
            (true, true) => None,
            (true, false) => Some(AppAccess::Resumed),
            (false, true) => Some(AppAccess::Suspended),
            (false, false) => Some(AppAccess::Unchanged),
        })
    }

    /// Tells whether any app may be suspended.
    pub(super) fn has_app_access_records(&self) -> bool {
        iterate_records(&self.context.identity.log, &self.context.identity.id).next().is_some()
    }

    /// Does nothing unless the scope of a live app has `feed`.
    fn sign_app_access(&mut self, now: Time, feed: TangleId, access: AppAccess) -> Result<()> {
        let (identity, tangles) = (self.get_identity(), self.get_successors().list_tangles(feed));
        let apps = self.context.identity.log.list_keys(&identity).into_iter().filter(|info| {
            info.level == KeyLevel::App
                && info.revoked_by.is_none()
                && tangles.iter().any(|tangle| info.scope.contains(tangle))
        });
        let keys = Vec::from_iter(apps.map(|info| info.key));
        if keys.is_empty() || !self.context.identity.is_live_device() {
            return Ok(());
        }
        let sealed =
            SealedValue::seal((PURPOSE, identity, identity), (&keys, true), &(tangles, access), &mut self.context.rng);
        let record = ProfileRecord { app_access: Some(encode_ticket(TICKET_PREFIX, &sealed)), ..Default::default() };
        self.context.post_to_identity_log(now, Kind::IdentityMerge, record.encode())?;
        self.propagate_changes(now);
        Ok(())
    }
}
