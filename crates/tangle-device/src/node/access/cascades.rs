//! The cascades that this device has signed. Each stays in force for the grants that arrive later: those that a revoked key
//! signed before its key notice, and those with which other admins answered an invite of the revoked key or admin.
//!
//! A removal beats a concurrent grant, so a cascade waits for the rest of the download that brought a grant.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tangle_core::{Graph, IdentityId, Issuers, Kind, PostId, PublicKey, Role, TangleId};
use tangle_store::{Store, StoreError};
use tangle_sync::{Reader, Time};

use super::announced_cascades::{AnnouncedCascades, announce_cascade};
use super::members::read_invited_grants;
use super::{Membership, compose_revocations};
use crate::Result;
use crate::node::values::Table;
use crate::node::{Context, DeviceNode};

/// By revoked key: the key that signed the cascade, whose own additions stay.
const KEY_CASCADES: Table<PublicKey> = Table::new("key-cascade/1/");
/// By feed: the first `revoke` of each cascade, with the admins that it started from.
const ADMIN_CASCADES: Table<Vec<(PostId, Vec<IdentityId>)>> = Table::new("admin-cascade/1/");
/// By feed: the index of the first received entry that the cascades have yet to examine.
const UNEXAMINED_INDEXES: Table<u32> = Table::new("cascade-index/1/");
/// The feeds whose unexamined grants came in a download from the gateway that has not ended.
const PARTIAL_DOWNLOADS: Table<()> = Table::new("cascade-download/1/");

/// A peer may be the thief's accomplice, and a home may never catch up, so a cascade waits only this long for either.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);

/// The feeds with unexamined grants, each with the end of its wait for a peer or a home that has not caught up. That is
/// `None` before such a wait.
pub(super) struct PendingCascades(BTreeMap<TangleId, Option<Duration>>);

impl PendingCascades {
    pub fn load(store: &Store) -> Self {
        Self(UNEXAMINED_INDEXES.list(store).into_iter().map(|(feed, _)| (feed.into(), None)).collect())
    }

    pub fn contains(&self, feed: &TangleId) -> bool {
        self.0.contains_key(feed)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.0.values().flatten().copied().min()
    }
}

/// The cascades of this device that cover one feed.
pub(super) struct StoredCascades {
    identity: IdentityId,
    keys_by_trusted_key: BTreeMap<PublicKey, Vec<PublicKey>>,
    admin_cascades: Vec<(PostId, Vec<IdentityId>)>,
}

impl StoredCascades {
    pub fn load(context: &Context, feed: &TangleId) -> Self {
        let mut keys_by_trusted_key = BTreeMap::<_, Vec<_>>::new();
        for (key, trusted_key) in KEY_CASCADES.list(context.get_store()) {
            keys_by_trusted_key.entry(trusted_key).or_default().push(PublicKey(key));
        }
        let admin_cascades = ADMIN_CASCADES.get(context.get_store(), &feed.0).unwrap_or_default();
        Self { identity: context.identity.id, keys_by_trusted_key, admin_cascades }
    }

    pub fn list_issuers(&self, graph: &Graph) -> Vec<Issuers<'_>> {
        let keys = self.keys_by_trusted_key.iter();
        let keys = keys.map(|(&trusted_key, keys)| Issuers::Keys { identity: self.identity, keys, trusted_key });
        let admins = self.admin_cascades.iter().filter_map(|(revocation, identities)| {
            Some(Issuers::Admins { identities, revocation: Some(graph.get_index(revocation)?) })
        });
        keys.chain(admins).collect()
    }
}

pub(super) fn record_key_cascade(context: &mut Context, now: Time, keys: &[PublicKey]) {
    let trusted_key = context.key;
    keys.iter().for_each(|key| KEY_CASCADES.put(context.get_store_mut(), &key.0, &trusted_key));
    if context.identity.is_live_device() {
        announce_cascade(context, now, keys);
    }
}

pub(super) fn record_admin_cascade(context: &mut Context, feed: TangleId, revocation: PostId, admins: Vec<IdentityId>) {
    let mut cascades = ADMIN_CASCADES.get(context.get_store(), &feed.0).unwrap_or_default();
    cascades.push((revocation, admins));
    ADMIN_CASCADES.put(context.get_store_mut(), &feed.0, &cascades);
}

impl DeviceNode {
    /// Has the cascades examine the received entries `range` of `feed`, if those include a grant.
    pub(in crate::node) fn continue_cascades(
        &mut self,
        now: Time,
        feed: TangleId,
        range: Range<u32>,
        is_partial_download: bool,
    ) -> Result<()> {
        let (identity, store) = (self.context.identity.id, self.context.get_store_mut());
        if KEY_CASCADES.list(store).is_empty() && ADMIN_CASCADES.get(store, &feed.0).is_none() {
            return Ok(());
        }
        let is_due = store.read_uncommitted_graph(&feed, |graph| {
            let mut posts = graph.iterate_control_posts(range.start.min(graph.len())..range.end.min(graph.len()));
            graph.get_role(&identity) >= Some(Role::Admin)
                && posts.any(|post| matches!(post.kind(), Kind::Grant { .. }))
        })?;
        if is_due {
            let first_index = UNEXAMINED_INDEXES.get(store, &feed.0).unwrap_or(u32::MAX).min(range.start);
            UNEXAMINED_INDEXES.put(store, &feed.0, &first_index);
            if is_partial_download {
                PARTIAL_DOWNLOADS.put(store, &feed.0, &());
            }
            self.access.pending_cascades.0.entry(feed).or_default();
            self.advance_cascades(now);
        }
        Ok(())
    }

    /// Runs the cascades of the feeds whose downloads have ended.
    pub(in crate::node) fn advance_cascades(&mut self, now: Time) {
        for feed in Vec::from_iter(self.access.pending_cascades.0.keys().copied()) {
            if !self.is_download_awaited(now, &feed) && self.access.pending_cascades.0.remove(&feed).is_some() {
                self.run_step(now, feed, "continue the cascades", move |node, now| {
                    let Some(first_index) = UNEXAMINED_INDEXES.get(node.get_store(), &feed.0) else { return Ok(()) };
                    node.remove_added_members(now, feed, first_index)?;
                    UNEXAMINED_INDEXES.delete(node.get_store_mut(), &feed.0);
                    Ok(())
                });
                self.access.changes.record_lookup_change(feed);
            }
        }
    }

    fn is_download_awaited(&mut self, now: Time, feed: &TangleId) -> bool {
        let is_partial = PARTIAL_DOWNLOADS.get(self.get_store(), &feed.0).is_some();
        let is_synced = self.subscriptions.is_synced(feed);
        if is_partial && is_synced {
            PARTIAL_DOWNLOADS.delete(self.get_store_mut(), &feed.0);
        }
        let engine = &self.context.engine;
        let has_gateway = engine.list_channels(feed).iter().any(|channel| self.gateway.is_session(channel.connection));
        let peers = engine.list_sending_peers(feed);
        let may_lack_posts = !peers.is_empty() || self.is_relay_expected() && !self.subscriptions.is_current(feed);
        let Some(&(mut deadline)) = self.access.pending_cascades.0.get(feed) else { return false };
        if !is_synced && (is_partial || has_gateway) {
            deadline = None;
        } else if !may_lack_posts {
            return false;
        } else if deadline.is_none_or(|time| time <= now.monotonic && self.has_earlier_member(feed, &peers)) {
            deadline = Some(now.monotonic + DOWNLOAD_TIMEOUT);
        }
        self.access.pending_cascades.0.insert(*feed, deadline);
        deadline.is_none_or(|time| now.monotonic < time)
    }

    /// Tells whether one of `peers` may be a live key of a member whose role precedes the unexamined entries.
    fn has_earlier_member(&mut self, feed: &TangleId, peers: &[Reader]) -> bool {
        let first_index = UNEXAMINED_INDEXES.get(self.get_store(), &feed.0).unwrap_or(0);
        let is_earlier_member = |graph: &Graph, peer: &Reader| {
            let (Reader::Key(peer) | Reader::UnconfirmedKey(peer)) = peer else { return false };
            graph.get_role(&peer.identity).is_some()
                && graph.list_role_changes(&peer.identity).last().is_some_and(|&index| index < first_index)
        };
        let read = |graph: &Graph| peers.iter().any(|peer| is_earlier_member(graph, peer));
        !peers.is_empty()
            && self
                .get_store_mut()
                .read_uncommitted_graph(feed, read)
                .unwrap_or_else(|error| matches!(error, StoreError::Loading { .. }))
    }

    /// Removes the members that the entries of `feed` from `first_index` on have brought under a cascade, and reverts
    /// their promotions.
    fn remove_added_members(&mut self, now: Time, feed: TangleId, first_index: u32) -> Result<()> {
        let context = &mut self.context;
        if !context.identity.is_live_device() {
            return Ok(());
        }
        let (identity, cascades) = (context.identity.id, StoredCascades::load(context, &feed));
        let invited_grants = read_invited_grants(context, feed)?;
        let additions = context.engine.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            let issuers = cascades.list_issuers(graph);
            let announced = AnnouncedCascades::from_feed(graph, &context.identity.log, &issuers, &Default::default());
            let additions = graph
                .list_late_additions(&issuers, &announced.list_issuers(), &invited_grants, &identity, first_index)
                .into_iter();
            Vec::from_iter(additions.filter(|(member, _)| graph.may_remove(&identity, &member.identity)))
        })?;
        if !additions.is_empty() {
            let subjects = Vec::from_iter(additions.iter().map(|(member, kept_role)| (member.identity, *kept_role)));
            let revocations = compose_revocations(context, now, (&self.subscriptions, feed), &subjects)?;
            context.insert_composition(revocations)?;
            let removed = additions.iter().filter(|(_, kept_role)| kept_role.is_none());
            let removed = removed.map(|(member, _)| Membership { feed, identity: member.identity, role: member.role });
            self.access.changes.report_removals(&Vec::from_iter(removed));
        }
        Ok(())
    }
}
