//! Asks a second relay for its roster, since a gateway that was removed from it need not say so.
//!
//! The first check starts with the device's first connection. Later ones set no timer: they run when they are due and
//! something else has woken the device in the foreground.

use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use tangle_core::{PublicKey, RelayInfo};
use tangle_sync::{ConnectionId, ControlMessage, Frame, FrameError, Hello, Io, Time, send_control_message};

use super::Gateway;
use crate::node::{Context, DeviceNode};

/// The time from a change of the gateway to its first check. A failover then costs no second handshake.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(60);
/// The time to the next check after an answer. After a failure the delay doubles, up to this.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);
/// A check asks this many relays in turn, until one answers.
const MAX_ATTEMPT_COUNT: usize = 3;
/// A short command waits this long for the check, and for [`AWAITED_ROUND_TRIPS`] of the gateway's handshake.
const MIN_AWAITED_TIME: Duration = Duration::from_millis(250);
const AWAITED_ROUND_TRIPS: u32 = 4;

#[derive(Default)]
pub(super) struct RosterCheck {
    /// The gateway to which the schedule applies. Reconnecting to it postpones no check.
    gateway_key: Option<PublicKey>,
    /// The next check is due `delay` after this time.
    start_time: Duration,
    delay: Duration,
    /// The relays that the present check has yet to ask.
    candidates: Vec<RelayInfo>,
    pub connection: Option<ConnectionId>,
}

impl Gateway {
    pub fn is_roster_check(&self, connection: ConnectionId) -> bool {
        self.roster_check.connection == Some(connection)
    }

    pub(super) fn start_due_roster_check(&mut self, context: &mut Context, now: Time, io: &mut dyn Io) {
        let session = self.get_trusted_session().filter(|session| session.is_established && !session.is_provisional);
        let (Some(key), Some(signed), check) =
            (session.map(|session| session.key), &self.roster, &mut self.roster_check)
        else {
            return;
        };
        let previous_key = check.gateway_key.replace(key);
        if previous_key.is_some_and(|previous_key| previous_key != key) {
            (check.start_time, check.delay) = (now.monotonic, FIRST_CHECK_DELAY);
        }
        if previous_key.is_none() || !self.is_background && now.monotonic >= check.start_time + check.delay {
            (check.start_time, check.delay) =
                (now.monotonic, (2 * check.delay).clamp(FIRST_CHECK_DELAY, CHECK_INTERVAL));
            check.connection.take().into_iter().for_each(|connection| io.close(connection));
            let others = signed.roster.relays.iter().filter(|relay| relay.key != key);
            check.candidates =
                others.choose_multiple(&mut context.rng, MAX_ATTEMPT_COUNT).into_iter().cloned().collect();
            check.candidates.shuffle(&mut context.rng);
        }
        if check.connection.is_none()
            && let Some(relay) = check.candidates.pop()
        {
            let connection = *check.connection.insert(io.connect(&relay.address, Some(relay.key)));
            let hello = Hello::new(None, None, signed.roster.version, Default::default());
            send_control_message(io, connection, &ControlMessage::Hello(hello));
        }
    }

    /// A relay's first frame is its roster, unless that has the version of the `Hello`.
    pub fn handle_roster_check_frame(&mut self, context: &mut Context, now: Time, frame: Result<Frame, FrameError>) {
        self.obsolete_connections.extend(self.roster_check.connection.take());
        let own_version = self.roster.as_ref().map_or(0, |own| own.roster.version);
        match frame {
            Ok(Frame::Control(ControlMessage::Roster(roster))) if roster.roster.version > own_version => {
                if self.adopt_roster(context, roster).is_ok() {
                    self.roster_check.candidates.clear();
                    self.close_session(context, now, "another relay has a newer roster");
                }
            }
            Ok(Frame::Control(ControlMessage::Roster(_) | ControlMessage::Refused(_))) | Err(_) => {}
            Ok(_) => {
                let check = &mut self.roster_check;
                check.candidates.clear();
                // The check of the first connection does not replace the one after `FIRST_CHECK_DELAY`.
                check.delay = if check.delay > FIRST_CHECK_DELAY { CHECK_INTERVAL } else { check.delay };
            }
        }
    }
}

impl DeviceNode {
    /// Tells whether a second relay may be about to report that the gateway is no longer in the roster.
    pub fn is_checking_roster(&self, now: Time) -> bool {
        let (check, round_trip) = (&self.gateway.roster_check, self.gateway.dialer.round_trip.unwrap_or_default());
        (check.connection.is_some() || !check.candidates.is_empty() && self.gateway.is_established())
            && now.monotonic < check.start_time + MIN_AWAITED_TIME + AWAITED_ROUND_TRIPS * round_trip
    }
}
