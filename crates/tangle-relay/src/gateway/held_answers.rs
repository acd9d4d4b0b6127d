//! Holding the homes' first answers on a device's channels.
//!
//! Before the session is authenticated, the device may be sent none of them. Afterwards, short ones wait for those of the
//! other channels. The device is current only with the last, and each would otherwise take a write of its own.

use std::time::Duration;

use tangle_sync::{ChannelMessage, CloseReason, ConnectionId};

use super::Gateway;
use super::routes::{Delivery, Holding, RouteId};
use super::urgency::Pace;
use crate::context::Context;
use crate::limits::{ANSWER_BATCH_BYTES, MAX_PENDING_BYTES};

const MAX_RESERVED_MESSAGES: usize = 64;

/// Those of one session.
#[derive(Default)]
pub(super) struct HeldAnswers {
    /// In the order of their arrival, each with its length in `bodies`.
    messages: Vec<(RouteId, usize)>,
    /// A copy, since the originals would retain one read buffer for each home.
    bodies: Vec<u8>,
    pub byte_count: usize,
    /// The session's routes with [`Holding::AwaitingSynced`].
    pub unsynced_count: u32,
    /// Whether the device may have to reply to one of the messages, or to show it at once.
    has_urgent_message: bool,
    release_time: Option<Duration>,
}

impl HeldAnswers {
    pub fn prefetch_ends(&self) -> impl Sized {
        (self.messages.last().map(|(_, length)| *length), self.bodies.last().copied())
    }

    fn is_due(&self) -> bool {
        self.has_urgent_message || self.unsynced_count == 0 || self.byte_count >= ANSWER_BATCH_BYTES
    }
}

impl Gateway {
    /// Keeps a home's message. Without room for it before the authentication, the device must open the channel again.
    pub(super) fn hold_message(&mut self, context: &mut Context, id: RouteId, body: &[u8]) {
        let Some(route) = self.routes.get_route(id) else { return };
        let connection = route.device.connection;
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        if session.presumed_reader.is_some() && self.pending_bytes >= MAX_PENDING_BYTES / 2 {
            return self.close_route(context, id, Some(CloseReason::Resync), true);
        }
        let (held, byte_count) = (&mut session.held_answers, body.len() + size_of::<(RouteId, usize)>());
        if held.messages.is_empty() {
            // Most channels get `Synced` and `Live`.
            held.messages.reserve((2 * held.unsynced_count as usize).min(MAX_RESERVED_MESSAGES));
            held.bodies.reserve(4 * held.messages.capacity());
        }
        held.messages.push((id, body.len()));
        held.bodies.extend_from_slice(body);
        held.byte_count += byte_count;
        self.pending_bytes += byte_count;
        match ChannelMessage::decode(body) {
            Ok(ChannelMessage::Synced(_)) => {
                held.unsynced_count -= u32::from(route.holding == Holding::AwaitingSynced);
                route.holding = Holding::Synced;
            }
            Ok(ChannelMessage::Live) => self.routes.set_delivery(id, Delivery::Held),
            Ok(ChannelMessage::Features(_) | ChannelMessage::Posts { is_last: true, .. }) => {}
            _ => held.has_urgent_message = true,
        }
        self.schedule_release(context.now.monotonic, connection);
    }

    /// Must follow each change of the session's held messages, of its unsynced routes, and its authentication.
    pub(super) fn schedule_release(&mut self, now: Duration, connection: ConnectionId) {
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        let held = &mut session.held_answers;
        if session.presumed_reader.is_some() || held.messages.is_empty() {
            return;
        }
        if held.is_due() && held.release_time.replace(Duration::ZERO) != Some(Duration::ZERO) {
            self.release_schedule.add_due_session(connection, session.pace == Pace::Foreground);
        } else if held.release_time.is_none() {
            held.release_time = Some(self.release_schedule.start_timer(now, connection));
        }
    }

    pub(super) fn release_due_answers(&mut self, context: &mut Context) {
        loop {
            // Held messages count against the memory for sessions that await their authentication.
            let ignores_budget = self.pending_bytes > MAX_PENDING_BYTES / 4;
            let get_release_time = |connection| self.sessions.get(&connection)?.held_answers.release_time;
            match self.release_schedule.pop_session(context.now.monotonic, ignores_budget, get_release_time) {
                Some(connection) => self.release_answers(context, connection),
                None => return,
            }
        }
    }

    fn release_answers(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(held) = self.sessions.get_mut(&connection).map(|session| &mut session.held_answers) else { return };
        let HeldAnswers { messages, bodies, byte_count, .. } =
            std::mem::replace(held, HeldAnswers { unsynced_count: held.unsynced_count, ..HeldAnswers::default() });
        self.pending_bytes -= byte_count;
        // A route's messages are mostly adjacent.
        let mut ids = messages.chunk_by(|left, right| left.0 == right.0).map(|run| run[0].0).peekable();
        while ids.peek().is_some() {
            self.routes.prefetch_routes(&ids.by_ref().collect());
        }
        let mut rest = &bodies[..];
        for (id, length) in messages {
            let body = rest.split_off(..length).expect("`bodies` has every message");
            let Some(route) = self.routes.get_route(id) else { continue };
            if route.holding == Holding::Synced {
                route.holding = Holding::None;
            }
            let device = route.device;
            self.deliver_message(context, id, device, body);
        }
    }
}
