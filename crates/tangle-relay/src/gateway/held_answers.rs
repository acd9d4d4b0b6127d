//! Holding the homes' first answers on a device's channels.
//!
//! Before the session is authenticated, the device may be sent none of them. Afterwards, short ones wait for those of the
//! other channels. The device is current only with the last, and each would otherwise take a write of its own.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tangle_sync::{ChannelMessage, CloseReason, ConnectionId};

use super::Gateway;
use super::routes::{Delivery, Holding, RouteId};
use crate::context::Context;
use crate::limits::{ANSWER_BATCH_BYTES, ANSWER_BATCH_DELAY, MAX_PENDING_BYTES};

/// Those of one session.
#[derive(Default)]
pub(super) struct HeldAnswers {
    /// In the order of their arrival.
    messages: Vec<(RouteId, Bytes)>,
    pub byte_count: usize,
    /// The session's routes with [`Holding::AwaitingSynced`].
    pub unsynced_count: u32,
    /// Whether the device may have to reply to one of the messages, or to show it at once.
    has_urgent_message: bool,
    release_time: Option<Duration>,
}

impl HeldAnswers {
    fn is_due(&self) -> bool {
        self.has_urgent_message || self.unsynced_count == 0 || self.byte_count >= ANSWER_BATCH_BYTES
    }
}

#[derive(Default)]
pub(super) struct ReleaseSchedule {
    /// The sessions whose messages the next flush releases.
    due: Vec<ConnectionId>,
    /// Ascending.
    timers: VecDeque<(Duration, ConnectionId)>,
}

impl ReleaseSchedule {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        if self.due.is_empty() { self.timers.front().map(|(time, _)| *time) } else { Some(Duration::ZERO) }
    }
}

impl Gateway {
    /// Keeps a home's message. Without room for it before the authentication, the device must open the channel again.
    pub(super) fn hold_message(&mut self, context: &mut Context, id: RouteId, body: &Bytes) {
        let Some(route) = self.routes.get_route(id) else { return };
        let connection = route.device.connection;
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        if session.presumed_reader.is_some() && self.pending_bytes >= MAX_PENDING_BYTES / 2 {
            return self.close_route(context, id, Some(CloseReason::Resync), true);
        }
        let (held, byte_count) = (&mut session.held_answers, body.len() + size_of::<(RouteId, Bytes)>());
        held.messages.push((id, body.clone()));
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
            self.release_schedule.due.push(connection);
        } else if held.release_time.is_none() {
            held.release_time = Some(now + ANSWER_BATCH_DELAY);
            self.release_schedule.timers.push_back((now + ANSWER_BATCH_DELAY, connection));
        }
    }

    pub(super) fn release_due_answers(&mut self, context: &mut Context) {
        while let Some(&(time, connection)) = self.release_schedule.timers.front() {
            let is_set =
                self.sessions.get(&connection).is_some_and(|found| found.held_answers.release_time == Some(time));
            if is_set && time > context.now.monotonic {
                break;
            }
            self.release_schedule.timers.pop_front();
            self.release_schedule.due.extend(is_set.then_some(connection));
        }
        for connection in std::mem::take(&mut self.release_schedule.due) {
            self.release_answers(context, connection);
        }
    }

    fn release_answers(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(held) = self.sessions.get_mut(&connection).map(|session| &mut session.held_answers) else { return };
        let HeldAnswers { messages, byte_count, .. } =
            std::mem::replace(held, HeldAnswers { unsynced_count: held.unsynced_count, ..HeldAnswers::default() });
        self.pending_bytes -= byte_count;
        for (id, body) in messages {
            let Some(route) = self.routes.get_route(id) else { continue };
            if route.holding == Holding::Synced {
                route.holding = Holding::None;
            }
            let device = route.device;
            self.deliver_message(context, id, device, &body);
        }
    }
}
