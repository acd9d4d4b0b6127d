//! Asks a second relay for its roster, since a gateway that was removed from it need not say so.
//!
//! The check sets no timer: it runs when it is due and something else has woken the device in the foreground.

use std::time::Duration;

use rand::seq::IteratorRandom;
use tangle_core::PublicKey;
use tangle_sync::{ConnectionId, ControlMessage, Frame, FrameError, Hello, Io, Time, send_control_message};

use super::Gateway;
use crate::node::Context;

/// The time from the choice of a gateway to its first check. Shorter uses of the device cost no second connection.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(60);
/// The time to the next check after an answer. After a failure the delay doubles, up to this.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct RosterCheck {
    /// The gateway to which the schedule applies. Reconnecting to it postpones no check.
    gateway_key: Option<PublicKey>,
    /// The next check is due `delay` after this time.
    start_time: Duration,
    delay: Duration,
    pub connection: Option<ConnectionId>,
}

impl Gateway {
    pub fn is_roster_check(&self, connection: ConnectionId) -> bool {
        self.roster_check.connection == Some(connection)
    }

    pub(super) fn start_due_roster_check(&mut self, context: &mut Context, now: Time, io: &mut dyn Io) {
        let session = self.session.as_ref().filter(|session| self.is_connected() && !session.is_provisional);
        let (Some(session), Some(signed), check) = (session, &self.roster, &mut self.roster_check) else { return };
        if check.gateway_key.replace(session.key) != Some(session.key) {
            (check.start_time, check.delay) = (now.monotonic, FIRST_CHECK_DELAY);
        }
        if self.is_background || now.monotonic < check.start_time + check.delay {
            return;
        }
        (check.start_time, check.delay) = (now.monotonic, (2 * check.delay).min(CHECK_INTERVAL));
        check.connection.take().into_iter().for_each(|connection| io.close(connection));
        let others = signed.roster.relays.iter().filter(|relay| relay.key != session.key);
        if let Some(relay) = others.choose(&mut context.rng) {
            let connection = *check.connection.insert(io.connect(&relay.address, Some(relay.key)));
            let hello = Hello::new(None, None, signed.roster.version, Default::default());
            send_control_message(io, connection, &ControlMessage::Hello(hello));
        }
    }

    /// A relay's first frame is its roster, unless that has the version of the `Hello`.
    pub fn handle_roster_check_frame(&mut self, context: &mut Context, now: Time, frame: Result<Frame, FrameError>) {
        self.obsolete_connections.extend(self.roster_check.connection.take());
        let Ok(Frame::Control(ControlMessage::Roster(roster))) = frame else {
            self.roster_check.delay = CHECK_INTERVAL;
            return;
        };
        let is_newer = self.roster.as_ref().is_some_and(|own| own.roster.version < roster.roster.version);
        if is_newer && self.adopt_roster(context, roster).is_ok() {
            self.close_session(context, now, "another relay has a newer roster");
        }
    }
}
