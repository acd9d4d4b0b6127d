//! Telling the homes which broadcasts may wait for another write on their peer connection.
//!
//! Most devices are in the background and get their posts in batches. In a large fleet, a write for each of their
//! gateways would be most of a home's work.

use tangle_sync::ConnectionId;

use super::Gateway;
use crate::context::Context;
use crate::limits::QUIET_PERIOD;
use crate::message::RelayMessage;

/// How soon a device needs its next post.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    Foreground,
    /// In the background, without a recent post.
    Quiet,
    /// In the background, with a post in this or the last [`QUIET_PERIOD`].
    Batched,
}

impl Pace {
    pub fn is_urgent(self) -> bool {
        self != Self::Batched
    }
}

impl Gateway {
    pub(super) fn set_pace(&mut self, context: &Context, connection: ConnectionId, pace: Pace) {
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        session.pace = pace;
        self.routes.set_device_pace(connection, pace);
        if pace == Pace::Batched && !std::mem::replace(&mut session.has_quiet_timer, true) {
            self.quiet_timers.push_back((context.now.monotonic + QUIET_PERIOD, connection));
        }
    }

    pub(super) fn run_quiet_timers(&mut self, context: &Context) {
        while let Some((_, connection)) = self.quiet_timers.pop_front_if(|(time, _)| *time <= context.now.monotonic) {
            let Some(session) = self.sessions.get_mut(&connection) else { continue };
            session.has_quiet_timer = false;
            if session.pace == Pace::Batched {
                let pace = if self.routes.has_delivery(connection) { Pace::Batched } else { Pace::Quiet };
                self.set_pace(context, connection, pace);
            }
        }
    }

    /// The messages are deferred too. A device that opens a channel or returns to the foreground causes a write anyway.
    pub(super) fn send_urgency_changes(&mut self, context: &mut Context) {
        for (peer_connection, tangle, is_urgent) in std::mem::take(&mut self.routes.urgency_changes) {
            if peer_connection != ConnectionId::LOOPBACK {
                RelayMessage::BroadcastUrgency { tangle, is_urgent }.send_on(context.io, peer_connection);
            }
        }
    }
}
