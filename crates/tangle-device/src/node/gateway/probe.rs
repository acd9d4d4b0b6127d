//! Measures a session's round trip again, so that one slow handshake does not lengthen its timeouts for good.
//!
//! The probe is an empty `HomesRequest`, which a gateway answers without asking another relay.

use std::time::Duration;

use tangle_sync::{ControlMessage, Io, Time, send_control_message};

use super::Session;
use super::timeouts::PROBE_INTERVAL;

#[derive(Clone, Copy)]
pub(super) enum Probe {
    Due(Duration),
    Sent(Duration),
}

impl Session {
    pub(super) fn get_probe_time(&self) -> Option<Duration> {
        let Probe::Due(time) = self.probe else { return None };
        (self.key_status.is_some() && !self.is_background && self.timeouts.needs_probe()).then_some(time)
    }

    pub(super) fn send_probe_if_due(&mut self, now: Time, io: &mut dyn Io) {
        if self.get_probe_time().is_some_and(|time| time <= now.monotonic) {
            send_control_message(io, self.connection, &ControlMessage::HomesRequest(Vec::new()));
            self.probe = Probe::Sent(now.monotonic);
        }
    }

    pub(super) fn handle_probe_answer(&mut self, now: Time, io: &mut dyn Io) {
        let Probe::Sent(send_time) = self.probe else { return };
        self.probe = Probe::Due(now.monotonic + PROBE_INTERVAL);
        self.timeouts = self.timeouts.apply_probe(now.monotonic.saturating_sub(send_time));
        self.timeouts.apply_to_transport(io, self.connection, self.is_background);
    }
}
