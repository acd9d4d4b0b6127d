//! A device that cannot commit passes no posts on. It tells its live peers, which then select others in its place.
//!
//! It keeps its own parent, so its earlier posts and files stay available, and it catches up once its disk works.
//! A direct sync ends once the device has sent what it has.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_sync::{ConnectionId, RefusalCode};

use super::messages::{PeerMessage, send_peer_message};
use super::{Mode, Peers, Scope, create_refusal};

/// A device is stalled if it has had bytes to commit for this long without a commit.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// Keepalives and acknowledgements stay below this many bytes in that time, and an upload does not.
const MIN_UPLOAD_BYTES: u64 = 1024;

#[derive(Default)]
pub(super) struct WriteMonitor {
    is_stalled: bool,
    commit_count: u64,
    deadline: Option<Duration>,
    /// While commits fail, the direct syncs: the bytes that each had sent at its last progress, and when it ends without more.
    sync_deadlines: BTreeMap<ConnectionId, (u64, Duration)>,
}

impl WriteMonitor {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let sync_deadlines = self.sync_deadlines.values().map(|(_, deadline)| *deadline);
        sync_deadlines.chain(self.deadline.filter(|_| !self.is_stalled)).min()
    }
}

impl Peers {
    /// While commits fail, ends each direct sync that has stopped sending, and tells the peer why. Until then it can still copy this
    /// device's unsaved posts.
    pub(super) fn end_stalled_syncs(&mut self, scope: &mut Scope) {
        let (now, previous) = (scope.now.monotonic, std::mem::take(&mut self.write_monitor.sync_deadlines));
        if !scope.has_write_failure {
            return;
        }
        let is_direct = |mode: &Mode| matches!(mode, Mode::DirectOpener(_) | Mode::DirectAcceptor { .. });
        let syncs = self.connections.iter().filter(|(_, peer)| is_direct(&peer.mode));
        for connection in Vec::from_iter(syncs.map(|(connection, _)| *connection)) {
            let (sent_bytes, _) = scope.io.get_traffic(connection);
            let state = previous.get(&connection).copied().filter(|(bytes, _)| sent_bytes < bytes + MIN_UPLOAD_BYTES);
            let state @ (_, deadline) = state.unwrap_or((sent_bytes, now + COMMIT_TIMEOUT));
            if now < deadline {
                self.write_monitor.sync_deadlines.insert(connection, state);
                continue;
            }
            // The store's error can name a path, which the peer must not learn.
            let cause = if scope.context.get_store().is_disk_full() { "is full" } else { "refuses writes" };
            let reason = format!("the device's disk {cause}");
            self.refuse(scope, connection, create_refusal(RefusalCode::StoreUnavailable, reason));
        }
    }

    pub(super) fn report_write_stall(&mut self, scope: &mut Scope) {
        let (now, monitor) = (scope.now.monotonic, &mut self.write_monitor);
        if self.connections.is_empty() && !monitor.is_stalled {
            monitor.deadline = None;
            return;
        }
        let statistics = scope.context.get_store().get_statistics();
        let has_committed =
            std::mem::replace(&mut monitor.commit_count, statistics.commit_count) != statistics.commit_count;
        let deadline = monitor.deadline.filter(|_| !has_committed).unwrap_or(now + COMMIT_TIMEOUT);
        monitor.deadline = (statistics.pending_bytes > 0).then_some(deadline);
        let is_stalled = scope.has_write_failure || monitor.deadline.is_some_and(|time| time <= now);
        if std::mem::replace(&mut monitor.is_stalled, is_stalled) && !is_stalled {
            // A probe ends the backoff of a neighbor that has disconnected.
            self.addresses.schedule_probes(scope.now, None);
        }
        for (&connection, peer) in self.connections.iter_mut().filter(|(_, peer)| peer.authentication.is_some()) {
            if let Mode::Live(live) = &mut peer.mode
                && std::mem::replace(&mut live.has_reported_stall, is_stalled) != is_stalled
            {
                send_peer_message(scope.io, connection, &PeerMessage::Stalled(is_stalled));
            }
        }
    }

    pub(super) fn handle_peer_stall(&mut self, scope: &Scope, connection: ConnectionId, is_stalled: bool) {
        if let Some(peer) = self.connections.get_mut(&connection)
            && let Mode::Live(live) = &mut peer.mode
        {
            live.is_peer_stalled = is_stalled;
            self.overlay.neighbors.end_backoffs(&peer.key);
            self.overlay.schedule_update(scope.now.monotonic);
        }
    }
}
