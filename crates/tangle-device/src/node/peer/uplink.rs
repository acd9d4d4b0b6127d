//! Defers the gateway channels of tangles whose backlog the local network brings, or another member uploads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::ConnectionId;

use super::tree::Tree;
use super::turns::{BACKLOG_ENTRY_COUNT, Group, MAX_WAIT_PER_ENTRY, Turns, Uplink};
use super::{Mode, PeerEvent, Peers, Scope, SyncId};

/// A member that has not synced advertises a longer log at most this often.
const COUNT_UPDATE_INTERVAL: Duration = Duration::from_secs(5);
/// A newly paired device leaves its feeds to the inviter for this long, plus [`MAX_WAIT_PER_ENTRY`] for each post.
const HISTORY_WAIT_BASE: Duration = Duration::from_secs(5);
/// It waits this long for the connection to the inviter, because a relay may answer sooner.
const HISTORY_CONNECT_WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct UplinkSharing {
    /// Whether the device uses relays, and its connection once a relay has welcomed it.
    gateway: (bool, Option<ConnectionId>),
    pub changed_tangles: BTreeSet<TangleId>,
    /// The deferred tangles, each with the time at which the device decides again.
    deferrals: BTreeMap<TangleId, Option<Duration>>,
    next_deadline: Option<Duration>,
    history_sync: Option<HistorySync>,
}

struct HistorySync {
    id: SyncId,
    start_time: Duration,
    has_connected: bool,
    /// Set while the feeds are deferred.
    deadline: Option<Duration>,
}

/// The part of that state which belongs to one tree.
#[derive(Default)]
pub(super) struct TreeUplink {
    turns: Option<Turns>,
    count_update_time: Duration,
    /// The end of the wait for the tree's first edge. Only one such wait precedes each completed download.
    first_edge_deadline: Option<Duration>,
}

impl UplinkSharing {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.next_deadline.into_iter().chain(self.history_sync.as_ref().and_then(|sync| sync.deadline)).min()
    }
}

impl Peers {
    /// Makes the feeds wait for the direct sync `id` while that is connected and fast.
    pub fn take_history_from_sync(&mut self, now: Duration, id: SyncId) {
        self.uplink.history_sync = Some(HistorySync { id, start_time: now, has_connected: false, deadline: None });
    }

    pub fn handle_gateway_channel_change(&mut self, tangle: TangleId) {
        self.uplink.changed_tangles.extend(self.overlay.trees.contains_key(&tangle).then_some(tangle));
    }

    /// Defers a long download of `tangle` while its first edge awaits key checks, which share the uplink with it.
    pub(super) fn pause_long_download(&mut self, scope: &Scope, tangle: TangleId) {
        if let Some(tree) = self.overlay.trees.get_mut(&tangle)
            && scope.subscriptions.get_backlog_count(&scope.context.engine, &tangle) >= BACKLOG_ENTRY_COUNT.into()
        {
            tree.uplink.first_edge_deadline.get_or_insert(scope.now.monotonic + super::key_check::LIVE_TIMEOUT);
            self.uplink.changed_tangles.insert(tangle);
        }
    }

    pub(super) fn update_deferrals(&mut self, scope: &mut Scope) {
        self.update_history_deferral(scope);
        let (now, uplink) = (scope.now.monotonic, &mut self.uplink);
        let connection = scope.gateway.get_trusted_connection();
        let connection = connection.filter(|_| uses_uplink(scope) && scope.gateway.is_connected());
        let gateway = (uses_uplink(scope), connection);
        let has_gateway_changed = std::mem::replace(&mut uplink.gateway, gateway) != gateway;
        if has_gateway_changed {
            uplink.changed_tangles.extend(self.overlay.trees.keys());
        }
        if crate::node::take_due_timer(&mut uplink.next_deadline, scope.now) {
            for (tangle, deadline) in &uplink.deferrals {
                match deadline {
                    Some(time) if *time <= now => drop(uplink.changed_tangles.insert(*tangle)),
                    _ => uplink.next_deadline = uplink.next_deadline.into_iter().chain(*deadline).min(),
                }
            }
        }
        for tangle in std::mem::take(&mut uplink.changed_tangles) {
            let deferral = self.overlay.trees.get_mut(&tangle).and_then(|tree| {
                if has_gateway_changed {
                    tree.uplink.turns = None;
                    tree.topology.update_own_advertisement(|own| own.uplink = Uplink::Absent);
                }
                self.overlay.unflooded_tangles.insert(tangle);
                update_uplink(scope, connection, tangle, tree)
            });
            let previous = match deferral {
                Some(deadline) => uplink.deferrals.insert(tangle, deadline),
                None => uplink.deferrals.remove(&tangle),
            };
            uplink.next_deadline = uplink.next_deadline.into_iter().chain(deferral.flatten()).min();
            if previous.is_some() != deferral.is_some() {
                self.events.push_back(PeerEvent::Deferral { tangle: Some(tangle), is_deferred: deferral.is_some() });
            }
        }
    }

    fn update_history_deferral(&mut self, scope: &Scope) {
        let Some(sync) = &mut self.uplink.history_sync else { return };
        let is_sync = |mode: &Mode| matches!(mode, Mode::DirectOpener(other) if other.id == sync.id);
        let deadline = self.connections.iter().find(|(_, peer)| is_sync(&peer.mode)).map(|(connection, _)| {
            let post_count = scope.context.engine.get_statistics(*connection).posts_received;
            sync.start_time + HISTORY_WAIT_BASE + MAX_WAIT_PER_ENTRY.mul_f64(post_count as f64)
        });
        sync.has_connected |= deadline.is_some();
        let deadline = deadline.or((!sync.has_connected).then_some(sync.start_time + HISTORY_CONNECT_WAIT));
        let deadline = deadline.filter(|time| *time > scope.now.monotonic);
        if std::mem::replace(&mut sync.deadline, deadline).is_some() != deadline.is_some() {
            self.events.push_back(PeerEvent::Deferral { tangle: None, is_deferred: deadline.is_some() });
            self.uplink.history_sync.take_if(|_| deadline.is_none());
        }
    }
}

/// A provisional relay is on this side of the uplink.
fn uses_uplink(scope: &Scope) -> bool {
    scope.gateway.uses_relays() && !scope.gateway.is_provisional()
}

/// Advertises the device's state in `tangle`. Returns `Some` if the tangle is deferred, with the end of that if it has one.
fn update_uplink(
    scope: &Scope,
    gateway: Option<ConnectionId>,
    tangle: TangleId,
    tree: &mut Tree,
) -> Option<Option<Duration>> {
    let (now, entry_count) = (scope.now.monotonic, scope.context.get_store().get_committed_log(&tangle).len());
    let (own, backlog_time) = (tree.topology.get_own_advertisement(), tree.ingest.backlog_time);
    let create_group =
        || Group { tangle, own, others: tree.topology.list_connected_members(), entry_count, backlog_time };
    let is_delivered = scope.subscriptions.is_delivered(&scope.context.engine, &tangle);
    let is_synced = scope.subscriptions.is_synced(&tangle)
        && match own.uplink {
            Uplink::Synced => {
                is_delivered || !tree.ingest.is_receiving_backlog(now) || !create_group().has_unsynced_backlog()
            }
            Uplink::Waiting => false,
            _ => is_delivered,
        };
    let has_own_backlog = !is_delivered && scope.outbox.get_tangle_unsaved_count(&tangle) >= BACKLOG_ENTRY_COUNT.into();
    let turns = tree.uplink.turns.take();
    let (state, deferral) = if gateway.is_none() {
        (Uplink::Absent, (uses_uplink(scope) && create_group().may_need_to_wait()).then_some(None))
    } else if scope.subscriptions.get_refusal(&tangle).is_some() {
        (Uplink::Absent, None)
    } else if own.uplink == Uplink::Synced && has_own_backlog {
        (Uplink::Syncing { turn: 0 }, None)
    } else if is_synced {
        tree.uplink.first_edge_deadline = None;
        (Uplink::Synced, None)
    } else if tree.uplink.first_edge_deadline > Some(now) && create_group().others.is_empty() {
        (Uplink::Waiting, Some(tree.uplink.first_edge_deadline))
    } else {
        let turns = tree.uplink.turns.insert(turns.unwrap_or_else(|| Turns::new(now, entry_count)));
        let (state, deadline) = turns.decide_state(now, &create_group());
        (state, deadline.map(Some))
    };
    let is_count_due = state != own.uplink
        || entry_count.abs_diff(own.entry_count) >= BACKLOG_ENTRY_COUNT / 2
            && (state == Uplink::Synced || now >= tree.uplink.count_update_time);
    if is_count_due {
        tracing::debug!(%tangle, ?state, entry_count, "advertising the state of the uplink");
        tree.uplink.count_update_time = now + COUNT_UPDATE_INTERVAL;
        tree.topology.update_own_advertisement(|own| (own.uplink, own.entry_count) = (state, entry_count));
    }
    deferral
}
