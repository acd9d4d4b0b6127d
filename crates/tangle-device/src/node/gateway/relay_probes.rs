//! Tries the relays that a save needs and that the gateway cannot reach, and moves to the first that answers.
//!
//! The gateway holds the receipts of other relays meanwhile, since reads through those relays could miss such a save.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::PublicKey;
use tangle_sync::limits::MAX_PROBED_RELAYS;
use tangle_sync::{ConnectionId, ControlMessage, Io, Time, send_control_message};

use super::{Gateway, SESSION_LIFETIME};
use crate::node::Context;

/// How long a handshake may take on a fast link.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A device moves to a relay at most once in this time. That relay may refuse it, or lack its own partner.
pub const MIN_RETURN_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct RelayProbes {
    /// The address of each attempt.
    attempts: BTreeMap<ConnectionId, String>,
    /// Set while the gateway awaits the answer.
    pub deadline: Option<Duration>,
    /// When the device moved to each address.
    move_times: BTreeMap<String, Duration>,
}

impl RelayProbes {
    /// Returns whether `connection` was an attempt.
    pub fn handle_closed(&mut self, connection: ConnectionId) -> bool {
        self.attempts.remove(&connection).is_some()
    }

    /// Returns the connections to close.
    pub fn cancel_attempts(&mut self) -> impl Iterator<Item = ConnectionId> + use<> {
        self.deadline = None;
        std::mem::take(&mut self.attempts).into_keys()
    }
}

impl Gateway {
    pub(super) fn start_relay_probes(&mut self, now: Time, io: &mut dyn Io, keys: &[PublicKey]) {
        let Some(extension) = self.get_trusted_session().map(|session| session.timeouts.get_stall_extension()) else {
            return;
        };
        let probes = &mut self.relay_probes;
        self.obsolete_connections.extend(probes.cancel_attempts());
        probes.move_times.retain(|_, time| now.monotonic < *time + MIN_RETURN_INTERVAL);
        probes.deadline = Some(now.monotonic + PROBE_TIMEOUT + extension);
        let relays = keys.iter().take(MAX_PROBED_RELAYS).filter_map(|key| self.roster.as_ref()?.roster.find_relay(key));
        for relay in relays.filter(|relay| !probes.move_times.contains_key(&relay.address)) {
            probes.attempts.insert(io.connect(&relay.address, Some(relay.key)), relay.address.clone());
        }
    }

    /// Answers the gateway once all attempts have failed or timed out.
    pub(super) fn finish_relay_probes(&mut self, now: Time, io: &mut dyn Io) {
        let probes = &mut self.relay_probes;
        if probes.deadline.is_some_and(|deadline| probes.attempts.is_empty() || now.monotonic >= deadline) {
            probes.cancel_attempts().for_each(|connection| io.close(connection));
            if let Some(session) = &self.session {
                send_control_message(io, session.connection, &ControlMessage::RelaysUnreachable);
            }
        }
    }

    /// Returns whether `connection` was an attempt. The next session then starts at its relay.
    pub(super) fn handle_probe_connected(
        &mut self,
        context: &mut Context,
        now: Time,
        connection: ConnectionId,
    ) -> bool {
        let Some(address) = self.relay_probes.attempts.get(&connection).cloned() else { return false };
        self.close_session(context, now, "the relay cannot reach the homes of a post, and this device can");
        self.dialer.prefer_address(now, &address, SESSION_LIFETIME);
        self.relay_probes.move_times.insert(address, now.monotonic);
        true
    }
}
