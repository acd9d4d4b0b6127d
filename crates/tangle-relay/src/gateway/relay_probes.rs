//! Asking a device whether it reaches the acting relays that this gateway does not.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_sync::limits::MAX_PROBED_RELAYS;
use tangle_sync::{ConnectionId, ControlMessage, send_control_message};

use crate::context::Context;
use crate::limits::RELAY_PROBE_LIFETIME;
use crate::placement::RelayId;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeState {
    Due,
    Sent,
    Unreachable,
}

/// The probes of one session, each with the time of its last change. One request at a time awaits its answer.
#[derive(Default)]
pub(super) struct RelayProbes(BTreeMap<RelayId, (ProbeState, Duration)>);

impl RelayProbes {
    /// Tells whether the device has recently failed to reach `relay`. Otherwise the next request names that relay.
    pub fn check_unreachable(&mut self, now: Duration, relay: RelayId) -> bool {
        let probe = self.0.entry(relay).or_insert((ProbeState::Due, now));
        if now >= probe.1 + RELAY_PROBE_LIFETIME {
            *probe = (ProbeState::Due, now);
        }
        probe.0 == ProbeState::Unreachable
    }

    pub fn send_due_request(&mut self, context: &mut Context, connection: ConnectionId) {
        let now = context.now.monotonic;
        self.0.retain(|_, (_, time)| now < *time + RELAY_PROBE_LIFETIME);
        if self.0.values().any(|(state, _)| *state == ProbeState::Sent) {
            return;
        }
        let mut keys = Vec::new();
        for (&relay, probe) in self.0.iter_mut().filter(|(_, probe)| probe.0 == ProbeState::Due).take(MAX_PROBED_RELAYS)
        {
            *probe = (ProbeState::Sent, now);
            keys.push(context.mesh.get_key(relay));
        }
        if !keys.is_empty() {
            send_control_message(context.io, connection, &ControlMessage::ProbeRelays(keys));
        }
    }

    pub fn handle_answer(&mut self, now: Duration) {
        for probe in self.0.values_mut().filter(|probe| probe.0 == ProbeState::Sent) {
            *probe = (ProbeState::Unreachable, now);
        }
    }
}
