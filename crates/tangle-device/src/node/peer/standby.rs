//! The tangles for which a live connection stands by: both ends announce their new heads, and send no posts.
//!
//! A head that the tree fails to deliver starts a repair, for which the connection gets a channel. So a member that fails,
//! withholds posts or lies delays them by seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tangle_core::{IdPrefix, TangleId};
use tangle_store::Store;
use tangle_sync::{ConnectionId, Time};

use super::authentication::check_access;
use super::live::{Tag, compute_tag};
use super::messages::{PeerMessage, send_peer_message};
use super::{Mode, Peers, Scope};
use crate::limits::MAX_ANNOUNCED_HEADS;
use crate::node::take_due_timer;

/// New heads are collected for this long.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(1);
/// The tree has the first time to deliver an announced head, and up to the second while it delivers a backlog.
const DELIVERY_TIMEOUT: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(4);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const REPAIR_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Standby {
    tangles: BTreeMap<TangleId, StandbyTangle>,
    tangles_by_remote_tag: BTreeMap<Tag, TangleId>,
    unannounced_tangles: BTreeSet<TangleId>,
    announcement_time: Option<Duration>,
    /// The peer's heads that this device lacks, each with the time of its announcement, oldest first.
    missing_heads: BTreeMap<TangleId, Vec<(Duration, IdPrefix)>>,
    check_time: Option<Duration>,
    pub repair_end_times: BTreeMap<TangleId, Duration>,
}

struct StandbyTangle {
    announced_count: u32,
    /// A body that is missing below this log index starts no repair, since no peer may have it.
    first_checked_index: u32,
}

impl Standby {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.announcement_time.into_iter().chain(self.check_time).min()
    }

    pub fn set_tangles(&mut self, now: Time, store: &Store, tangles_by_remote_tag: BTreeMap<Tag, TangleId>) {
        let mut previous = std::mem::take(&mut self.tangles);
        for tangle in tangles_by_remote_tag.values() {
            let state = previous.remove(tangle);
            let (is_new, first_checked_index) = (state.is_none(), store.get_committed_log(tangle).len());
            self.tangles.insert(*tangle, state.unwrap_or(StandbyTangle { announced_count: 0, first_checked_index }));
            if is_new {
                self.handle_commit(now, tangle);
            }
        }
        self.missing_heads.retain(|tangle, _| self.tangles.contains_key(tangle));
        self.tangles_by_remote_tag = tangles_by_remote_tag;
    }

    /// Announces at once, before the loaded pages are evicted again.
    pub fn handle_load(&mut self, now: Time, tangle: &TangleId) {
        if self.unannounced_tangles.contains(tangle) {
            self.announcement_time = Some(now.monotonic);
        }
    }

    pub fn handle_commit(&mut self, now: Time, tangle: &TangleId) {
        if self.tangles.contains_key(tangle) {
            self.unannounced_tangles.insert(*tangle);
            self.announcement_time.get_or_insert(now.monotonic + ANNOUNCEMENT_DELAY);
        }
    }

    pub fn handle_heads(&mut self, now: Time, store: &mut Store, tag: &Tag, heads: Vec<IdPrefix>) {
        let Some(tangle) = self.tangles_by_remote_tag.get(tag) else { return };
        let mut heads = Vec::from_iter(heads.into_iter().take(MAX_ANNOUNCED_HEADS).map(|head| (now.monotonic, head)));
        self.tangles[tangle].retain_missing(store, tangle, &mut heads);
        if !heads.is_empty() {
            let missing_heads = self.missing_heads.entry(*tangle).or_default();
            missing_heads.append(&mut heads);
            missing_heads.truncate(2 * MAX_ANNOUNCED_HEADS);
            self.check_time.get_or_insert(now.monotonic + CHECK_INTERVAL);
        }
    }

    /// Returns whether a repair has started. `get_backlog_time` tells when a tangle last received a backlog.
    fn check_missing_heads(
        &mut self,
        now: Duration,
        store: &mut Store,
        get_backlog_time: impl Fn(&TangleId) -> Duration,
    ) -> bool {
        let repair_count = self.repair_end_times.len();
        self.missing_heads.retain(|tangle, heads| {
            let is_truncated = heads.len() >= 2 * MAX_ANNOUNCED_HEADS;
            self.tangles[tangle].retain_missing(store, tangle, heads);
            let is_overdue = |&(time, _): &(Duration, _)| {
                now >= (time.max(get_backlog_time(tangle)) + DELIVERY_TIMEOUT.start).min(time + DELIVERY_TIMEOUT.end)
            };
            let needs_repair = is_truncated || heads.first().is_some_and(is_overdue);
            self.repair_end_times.extend(needs_repair.then_some((*tangle, now + REPAIR_DURATION)));
            !needs_repair && !heads.is_empty()
        });
        self.check_time = (!self.missing_heads.is_empty()).then_some(now + CHECK_INTERVAL);
        self.repair_end_times.len() > repair_count
    }
}

impl StandbyTangle {
    /// Keeps the `heads` that the store lacks, or that follow a missing body.
    fn retain_missing(&self, store: &mut Store, tangle: &TangleId, heads: &mut Vec<(Duration, IdPrefix)>) {
        heads.retain(|(_, head)| {
            let Ok(Some(index)) = store.read_uncommitted_graph(tangle, |graph| graph.find_by_prefix(head, |_| true))
            else {
                return true;
            };
            let end_index = store.get_committed_log(tangle).len().min(index + 1);
            store.find_newest_missing_body(tangle, end_index).is_ok_and(|index| index >= Some(self.first_checked_index))
        });
    }

    /// Lists the heads that have not been announced. Every post is in the causal past of an announced head. In
    /// post format 2 it lists the newest posts.
    fn take_new_heads(&mut self, store: &mut Store, tangle: &TangleId) -> Option<Vec<IdPrefix>> {
        let result = store.read_graph(tangle, |graph| {
            let first_index = self.announced_count.max(graph.len().saturating_sub(MAX_ANNOUNCED_HEADS as u32));
            let mut heads =
                if graph.do_heads_cover_log() { graph.list_heads() } else { (first_index..graph.len()).collect() };
            heads.retain(|index| *index >= self.announced_count);
            heads.sort_unstable();
            let heads = heads.into_iter().rev().take(MAX_ANNOUNCED_HEADS);
            (graph.len(), Vec::from_iter(heads.map(|index| graph.get_id(index).get_prefix())))
        });
        let heads;
        (self.announced_count, heads) = super::authentication::check_read("read a feed's heads", result)?;
        Some(heads).filter(|heads| !heads.is_empty())
    }
}

impl Peers {
    pub(super) fn flush_standby(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let (Mode::Live(live), Some(authentication)) = (&mut peer.mode, &peer.authentication) else { return };
        let (standby, store) = (&mut live.standby, scope.context.get_store_mut());
        if take_due_timer(&mut standby.announcement_time, scope.now) {
            for tangle in std::mem::take(&mut standby.unannounced_tangles) {
                let Some(state) = standby.tangles.get_mut(&tangle) else { continue };
                let Some(is_reader) = check_access(store, &authentication.reader, &tangle) else { continue };
                if !is_reader {
                    self.overlay.schedule_update(scope.now.monotonic);
                } else if let Some(heads) = state.take_new_heads(store, &tangle) {
                    let tag = compute_tag(&tangle, &peer.salt, peer.is_outbound);
                    send_peer_message(scope.io, connection, &PeerMessage::Heads { tag, heads });
                }
            }
        }
        let get_backlog_time =
            |tangle: &TangleId| self.overlay.trees.get(tangle).map_or(Duration::ZERO, |tree| tree.ingest.backlog_time);
        if take_due_timer(&mut standby.check_time, scope.now)
            && standby.check_missing_heads(scope.now.monotonic, store, get_backlog_time)
        {
            self.overlay.schedule_update(scope.now.monotonic);
        }
    }
}
