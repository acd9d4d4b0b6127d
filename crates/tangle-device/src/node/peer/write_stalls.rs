//! A device that cannot commit passes no posts on. It tells its live peers, which then select others in its place.
//!
//! It keeps its own parent, so its earlier posts and files stay available, and it catches up once its disk works.

use std::time::Duration;

use tangle_sync::ConnectionId;

use super::messages::{PeerMessage, send_peer_message};
use super::{Mode, Peers, Scope};

/// A device is stalled if it has had bytes to commit for this long without a commit.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct WriteMonitor {
    is_stalled: bool,
    commit_count: u64,
    deadline: Option<Duration>,
}

impl WriteMonitor {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.deadline.filter(|_| !self.is_stalled)
    }
}

impl Peers {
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
