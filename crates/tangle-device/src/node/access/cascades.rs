//! Carries out the person's cascades. Each stays in force for the grants that arrive later: those that a revoked key signed
//! before its key notice, and those with which other admins answered an invite of the revoked key or admin.
//!
//! A removal beats a concurrent grant. So a cascade waits for the rest of the download that brought a grant, and the other
//! devices leave it to the one that started it, for a few seconds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tangle_core::{Addition, Graph, Kind, Removal, RemovalCause, Role, TangleId, VerifiedPost};
use tangle_store::{Store, StoreError};
use tangle_sync::{Reader, Time};

use super::cascade_records::OwnRecords;
use super::notices::get_deferral;
use super::{Membership, compose_revocations};
use crate::Result;
use crate::error::log_failure;
use crate::node::DeviceNode;
use crate::node::values::{Setting, Table};

/// The numbers of the person's records and key revocations with which all feeds have been evaluated.
const EVALUATED_COUNTS: Setting<(usize, usize)> = Setting::new("cascade-counts/1");
/// By feed: the index of the first received entry that the cascades have yet to examine.
const UNEXAMINED_INDEXES: Table<u32> = Table::new("cascade-index/1/");
/// The feeds whose unexamined grants came in a download from the gateway that has not ended.
const PARTIAL_DOWNLOADS: Table<()> = Table::new("cascade-download/1/");

/// A peer may be the thief's accomplice, and a home may never catch up, so a cascade waits only this long for either.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct PendingCascades {
    /// The feeds with unexamined entries, each with the end of its wait for a peer or a home that has not caught up. That is
    /// `None` before such a wait.
    download_deadlines: BTreeMap<TangleId, Option<Duration>>,
    /// The feeds with due removals of another device's cascade, each with the end of the wait for that device. That is `None`
    /// afterwards.
    takeover_times: BTreeMap<TangleId, Option<Duration>>,
    /// What [`EVALUATED_COUNTS`] is once `unevaluated_feeds` is empty.
    counts: (usize, usize),
    unevaluated_feeds: Vec<TangleId>,
}

impl PendingCascades {
    pub fn load(store: &Store) -> Self {
        let feeds = UNEXAMINED_INDEXES.list(store).into_iter().map(|(feed, _)| (feed.into(), None));
        Self {
            download_deadlines: feeds.collect(),
            takeover_times: BTreeMap::new(),
            counts: EVALUATED_COUNTS.get(store).unwrap_or_default(),
            unevaluated_feeds: Vec::new(),
        }
    }

    pub fn contains(&self, feed: &TangleId) -> bool {
        self.download_deadlines.contains_key(feed) || self.takeover_times.contains_key(feed)
    }

    /// Returns the number of feeds in which a cascade of this device may have removals to sign.
    pub fn count_feeds(&self) -> usize {
        self.download_deadlines.len() + self.unevaluated_feeds.len()
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.download_deadlines.values().chain(self.takeover_times.values()).flatten().copied().min()
    }
}

/// Returns the removal or demotion of `addition` by the cascade with the record `cascade`.
pub(super) fn create_removal(addition: &Addition, cascade: tangle_core::PostId) -> Removal {
    Removal { cause: Some(RemovalCause::Addition(cascade)), ..(addition.identity, addition.kept_role).into() }
}

impl DeviceNode {
    /// Has the cascades examine the received entries `range` of `feed`, if those can change the due removals.
    pub(in crate::node) fn continue_cascades(
        &mut self,
        now: Time,
        feed: TangleId,
        range: Range<u32>,
        is_partial_download: bool,
    ) -> Result<()> {
        if !OwnRecords::is_any_stored(&self.context, &feed) {
            return Ok(());
        }
        let (identity, store) = (self.context.identity.id, self.context.get_store_mut());
        let is_due = store.read_uncommitted_graph(&feed, |graph| {
            let is_relevant = |post: &VerifiedPost| match post.kind() {
                Kind::Grant { .. } | Kind::Revoke { .. } => true,
                Kind::IdentityMerge | Kind::KeyNotice => graph.has_been_admin(&post.identity()),
                _ => false,
            };
            graph.get_role(&identity) >= Some(Role::Admin)
                && graph
                    .iterate_control_posts(range.start.min(graph.len())..range.end.min(graph.len()))
                    .any(is_relevant)
        })?;
        if is_due {
            if is_partial_download {
                PARTIAL_DOWNLOADS.put(store, &feed.0, &());
            }
            self.enqueue_feed(feed, range.start);
            // The copies of these grants, and what their subjects have granted, derive from the same cascades.
            let partner = self.get_successors().resolve_tangles(feed).into_iter().find(|tangle| *tangle != feed);
            if let Some(partner) = partner.filter(|partner| self.check_managed(partner).is_ok()) {
                self.enqueue_feed(partner, u32::MAX);
            }
            self.advance_cascades(now);
        }
        Ok(())
    }

    fn enqueue_feed(&mut self, feed: TangleId, first_index: u32) {
        let store = self.context.get_store_mut();
        let first_index = UNEXAMINED_INDEXES.get(store, &feed.0).unwrap_or(u32::MAX).min(first_index);
        UNEXAMINED_INDEXES.put(store, &feed.0, &first_index);
        self.access.pending_cascades.download_deadlines.entry(feed).or_default();
        self.access.changes.record_lookup_change(feed);
    }

    /// Runs the cascades of the feeds whose waits have ended.
    pub(in crate::node) fn advance_cascades(&mut self, now: Time) {
        self.evaluate_changed_records(now);
        for feed in Vec::from_iter(self.access.pending_cascades.download_deadlines.keys().copied()) {
            if !self.is_download_awaited(now, &feed)
                && self.access.pending_cascades.download_deadlines.remove(&feed).is_some()
            {
                self.run_cascades(now, feed, false);
            }
        }
        let Self { access, subscriptions, gateway, context, .. } = self;
        let PendingCascades { takeover_times, download_deadlines, .. } = &mut access.pending_cascades;
        // Only the relays can show that the other device has not signed the removals, and that its key is live.
        let is_synced = |tangle: &TangleId| gateway.network.is_none() || subscriptions.is_synced(tangle);
        let due_feeds = takeover_times.extract_if(.., |feed, time| {
            *time = time.filter(|time| now.monotonic < *time);
            time.is_none()
                && !download_deadlines.contains_key(feed)
                && is_synced(feed)
                && is_synced(&context.identity.id)
        });
        Vec::from_iter(due_feeds).into_iter().for_each(|(feed, _)| self.run_cascades(now, feed, true));
    }

    /// After a new record or key revocation of the person, finds the feeds in which a cascade has something to do.
    fn evaluate_changed_records(&mut self, now: Time) {
        let (identity, pending) = (&self.context.identity, &mut self.access.pending_cascades);
        let counts = (identity.cascade_records.len(), identity.revocations.len());
        if counts.0 > 0 && counts != pending.counts && identity.is_live_device() {
            let feeds = self.feed_list.followed.union(&self.feed_list.unfollowed);
            (pending.counts, pending.unevaluated_feeds) = (counts, feeds.copied().collect());
        } else if pending.unevaluated_feeds.is_empty() {
            return;
        }
        let records = OwnRecords::load(&self.context);
        while let Some(&feed) = self.access.pending_cascades.unevaluated_feeds.last() {
            // The end of the load causes another flush.
            let Some(result) = Store::try_step(self, |node| node.review_feed(now, &records, feed)) else { return };
            // After an error, the feed's own step is repeated until it succeeds.
            if log_failure("evaluate the cascades", result).is_none_or(|removals| !removals.is_empty()) {
                self.enqueue_feed(feed, u32::MAX);
            }
            self.access.pending_cascades.unevaluated_feeds.pop();
        }
        EVALUATED_COUNTS.put(self.context.get_store_mut(), &self.access.pending_cascades.counts);
    }

    /// Updates the warning about the disputed members of `feed`, links the records that other admins need, and returns the
    /// due removals.
    fn review_feed(&mut self, now: Time, records: &OwnRecords, feed: TangleId) -> Result<Vec<Addition>> {
        let (identity, context) = (self.context.identity.id, &mut self.context);
        let has_been_admin = |graph: &Graph| graph.has_been_admin(&identity);
        if !context.identity.is_live_device()
            || !context.get_store_mut().read_uncommitted_graph(&feed, has_been_admin)?
        {
            return Ok(Vec::new());
        }
        let (removals, disputed, unlinked_ids) = records.evaluate_feed(context, feed, None, |plan, _| {
            (plan.list_due_removals(), plan.list_disputed_members(), plan.list_unlinked_records())
        })?;
        self.access.reviews.set_disputed_members(context, feed, &disputed);
        // A key notice links the record too.
        if unlinked_ids.iter().any(|id| records.is_signed_by(id, &context.key))
            && !self.access.notices.is_pending(&feed)
        {
            context.link_identity_log(now, feed)?;
        }
        Ok(removals)
    }

    fn run_cascades(&mut self, now: Time, feed: TangleId, is_takeover: bool) {
        self.run_step(now, feed, "continue the cascades", move |node, now| {
            node.sign_due_removals(now, feed, is_takeover)
        });
        self.access.changes.record_lookup_change(feed);
    }

    fn is_download_awaited(&mut self, now: Time, feed: &TangleId) -> bool {
        // The other tangle of a converted feed has the originals of copied grants.
        let partner = self.access.conversions.find_partner(feed);
        if partner.is_some_and(|partner| self.is_relay_expected() && self.is_sync_pending(&partner)) {
            return true;
        }
        let is_partial = PARTIAL_DOWNLOADS.get(self.get_store(), &feed.0).is_some();
        let is_synced = self.subscriptions.is_synced(feed);
        if is_partial && is_synced {
            PARTIAL_DOWNLOADS.delete(self.get_store_mut(), &feed.0);
        }
        let engine = &self.context.engine;
        let has_gateway = engine.list_channels(feed).iter().any(|channel| self.gateway.is_session(channel.connection));
        let peers = engine.list_sending_peers(feed);
        let may_lack_posts = !peers.is_empty() || self.is_relay_expected() && !self.subscriptions.is_current(feed);
        let Some(&(mut deadline)) = self.access.pending_cascades.download_deadlines.get(feed) else { return false };
        if !is_synced && (is_partial || has_gateway) {
            deadline = None;
        } else if !may_lack_posts {
            return false;
        } else if deadline.is_none_or(|time| time <= now.monotonic && self.has_earlier_member(feed, &peers)) {
            deadline = Some(now.monotonic + DOWNLOAD_TIMEOUT);
        }
        self.access.pending_cascades.download_deadlines.insert(*feed, deadline);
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

    /// Signs the due removals in `feed`. Unless `is_takeover`, it defers them if all belong to other devices' cascades.
    fn sign_due_removals(&mut self, now: Time, feed: TangleId, is_takeover: bool) -> Result<()> {
        let records = OwnRecords::load(&self.context);
        let additions = self.review_feed(now, &records, feed)?;
        let (context, pending) = (&mut self.context, &mut self.access.pending_cascades);
        if is_takeover || additions.iter().any(|addition| records.is_signed_by(&addition.cascade, &context.key)) {
            if !additions.is_empty() {
                let removals =
                    Vec::from_iter(additions.iter().map(|addition| create_removal(addition, addition.cascade)));
                let removals = compose_revocations(context, now, (&self.subscriptions, feed), &removals)?;
                context.insert_composition(removals)?;
                let members = additions.iter().map(|addition| Membership::from_addition(feed, addition));
                self.access.changes.report_removals(&Vec::from_iter(members));
            }
        } else if !additions.is_empty() {
            pending.takeover_times.entry(feed).or_insert_with(|| Some(now.monotonic + get_deferral(context)));
            self.access.changes.record_lookup_change(feed);
            return Ok(());
        }
        pending.takeover_times.remove(&feed);
        if !pending.download_deadlines.contains_key(&feed) {
            UNEXAMINED_INDEXES.delete(context.get_store_mut(), &feed.0);
        }
        Ok(())
    }
}
