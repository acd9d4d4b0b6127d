//! Probes of a session. In the foreground they measure its round trip again, so that one slow handshake does not lengthen
//! its timeouts for good. In the background they confirm that the gateway still serves it, when somebody asks.
//!
//! The probe is an empty `HomesRequest`, which a gateway answers without asking another relay. The `Resync`s that it has
//! withheld from a device in the background precede the answer.

use std::time::Duration;

use tangle_sync::limits::BACKGROUND_DELIVERY_INTERVAL;
use tangle_sync::{ControlMessage, Io, KeyStatus, Time, send_control_message};

use super::Session;
use super::timeouts::PROBE_INTERVAL;
use crate::node::DeviceNode;

/// How long an answer confirms a session in the background. A post may have waited as long again for its batch.
const CONFIRMATION_LIFETIME: Duration = BACKGROUND_DELIVERY_INTERVAL;

#[derive(Clone, Copy)]
pub(super) enum Probe {
    Due(Duration),
    /// The next flush sends it, also in the background.
    Requested,
    Sent(Duration),
}

impl Session {
    /// Tells whether the gateway answers a probe. It serves no request of an unknown key.
    fn is_probe_answered(&self) -> bool {
        self.key_status.is_some_and(|status| status != KeyStatus::Unknown)
    }

    pub(super) fn get_probe_time(&self) -> Option<Duration> {
        match self.probe {
            Probe::Due(time) => {
                (self.is_probe_answered() && !self.is_background && self.timeouts.needs_probe()).then_some(time)
            }
            Probe::Requested => Some(Duration::ZERO),
            Probe::Sent(_) => None,
        }
    }

    pub(super) fn send_probe_if_due(&mut self, now: Time, io: &mut dyn Io) {
        if self.get_probe_time().is_some_and(|time| time <= now.monotonic) {
            send_control_message(io, self.connection, &ControlMessage::HomesRequest(Vec::new()));
            self.probe = Probe::Sent(now.monotonic);
            self.apply_timeouts(io);
        }
    }

    pub(super) fn handle_probe_answer(&mut self, now: Time, io: &mut dyn Io) {
        let Probe::Sent(send_time) = self.probe else { return };
        (self.probe, self.confirmation_time) = (Probe::Due(now.monotonic + PROBE_INTERVAL), send_time);
        self.timeouts = self.timeouts.apply_probe(now.monotonic.saturating_sub(send_time));
        self.apply_timeouts(io);
    }

    /// The refusal may be that of the probe, which then gets no answer.
    pub(super) fn cancel_probe(&mut self, now: Time, io: &mut dyn Io) {
        if matches!(self.probe, Probe::Sent(_)) {
            self.probe = Probe::Due(now.monotonic + PROBE_INTERVAL);
            self.apply_timeouts(io);
        }
    }

    /// A session that awaits an answer has the timeouts of the foreground.
    pub(super) fn apply_timeouts(&self, io: &mut dyn Io) {
        let is_idle = self.is_background && !matches!(self.probe, Probe::Sent(_));
        self.timeouts.apply_to_transport(io, self.connection, is_idle);
    }
}

impl DeviceNode {
    /// In the background, the device hears of a dead gateway only after two minutes. Call this before reporting that it is
    /// current, and then wait while [`Self::is_confirming_gateway`]. Returns the timeout of that wait, if one is needed.
    pub fn request_gateway_confirmation(&mut self, now: Time) -> Option<Duration> {
        let session = self.gateway.session.as_mut().filter(|found| found.is_background && found.is_probe_answered())?;
        if now.monotonic < session.confirmation_time + CONFIRMATION_LIFETIME {
            return None;
        }
        if matches!(session.probe, Probe::Due(_)) {
            session.probe = Probe::Requested;
        }
        // A silent session has ended by then. One that still has input is as live as in the foreground.
        Some(2 * session.timeouts.get_keepalive_timeout())
    }

    /// Tells whether the session of a device in the background awaits the answer to a probe.
    pub fn is_confirming_gateway(&self) -> bool {
        self.gateway.session.as_ref().is_some_and(|found| found.is_background && !matches!(found.probe, Probe::Due(_)))
    }
}
