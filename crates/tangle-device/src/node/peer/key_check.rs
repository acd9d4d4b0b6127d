//! Checks a member's key against the relays' copy of its identity log.
//!
//! A feed links a key's revocation only if the revoking device knows that feed. The first channel of a member's
//! connection therefore waits for that log, which the device then receives from its gateway until the connection ends.

use std::time::Duration;

use tangle_core::{IdentityId, TangleId};
use tangle_sync::{ConnectionId, Reader};

use super::{Mode, Peer, PeerEvent, Peers, Scope};

const DIRECT_SYNC_TIMEOUT: Duration = Duration::from_secs(4);
/// Below `live::ANSWER_TIMEOUT`, so that the overlay also forms behind a saturated uplink.
pub(super) const LIVE_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum KeyCheck {
    Unstarted,
    Pending { deadline: Duration },
    Ended,
}

impl KeyCheck {
    pub fn get_deadline(self) -> Option<Duration> {
        if let Self::Pending { deadline } = self { Some(deadline) } else { None }
    }
}

impl Peer {
    /// Sets the `Reader` of the open channels. Those that predate the peer's grant serve no feed while the check is pending.
    pub(super) fn update_channel_readers(&self, scope: &mut Scope, connection: ConnectionId) {
        let Some(state) = &self.authentication else { return };
        let reader = match (state.reader.clone(), self.key_check) {
            (Reader::Key(principal), KeyCheck::Pending { .. }) => Reader::UnconfirmedKey(principal),
            (reader, _) => reader,
        };
        scope.context.engine.set_reader(scope.io, connection, &reader);
    }

    /// Returns the identity whose log this connection needs from the gateway.
    pub(super) fn get_checked_identity(&self) -> Option<IdentityId> {
        self.authentication.as_ref().filter(|_| self.key_check != KeyCheck::Unstarted).map(|state| state.identity)
    }
}

impl Peers {
    pub fn needs_identity_log(&self, identity: &IdentityId) -> bool {
        self.connections.values().any(|peer| peer.get_checked_identity() == Some(*identity))
    }

    /// Starts the check if the peer's log is stored, or it has a role in one of `tangles`. Returns whether the channels
    /// of `tangles` must wait, for the check or for a load.
    pub(super) fn require_key_check<'a>(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        tangles: impl IntoIterator<Item = &'a TangleId>,
    ) -> bool {
        let mut is_parked = false;
        for tangle in tangles {
            is_parked |= !self.check_membership(scope, connection, tangle);
            let Some(peer) = self.connections.get_mut(&connection) else { return false };
            let authentication = peer.authentication.as_ref();
            let Some(state) = authentication.filter(|state| state.identity != scope.context.identity.id) else {
                return false;
            };
            if state.is_log_synced && peer.key_check == KeyCheck::Unstarted {
                let timeout = if matches!(peer.mode, Mode::Live(_)) { LIVE_TIMEOUT } else { DIRECT_SYNC_TIMEOUT };
                peer.key_check = match scope.gateway.is_catch_up_expected() {
                    true => KeyCheck::Pending { deadline: scope.now.monotonic + timeout },
                    false => KeyCheck::Ended,
                };
                self.events.push_back(PeerEvent::KeyCheckChanged(state.identity));
                peer.update_channel_readers(scope, connection);
            }
            if peer.key_check != KeyCheck::Unstarted {
                return peer.key_check != KeyCheck::Ended;
            }
        }
        is_parked && scope.gateway.is_catch_up_expected()
    }

    pub(super) fn advance_key_check(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let Some((deadline, identity)) = peer.key_check.get_deadline().zip(peer.get_checked_identity()) else { return };
        let subscriptions = scope.subscriptions;
        let is_answered = subscriptions.is_synced(&identity) || subscriptions.get_refusal(&identity).is_some();
        // After a parked read of the log, the peer's `Reader` is outdated.
        let is_waiting =
            !is_answered && scope.gateway.is_catch_up_expected() || self.parking.tangles.contains(&identity);
        if !is_waiting || scope.now.monotonic >= deadline {
            peer.key_check = KeyCheck::Ended;
            peer.update_channel_readers(scope, connection);
            self.resume_connection(scope, connection);
        }
    }
}
