//! The mailboxes that the device watches, and the messages that wait for a commit.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tangle_store::BarrierId;
use tangle_sync::limits::MAX_WATCHED_MAILBOXES;
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use crate::node::Context;

const FIRST_REPEAT_INTERVAL: Duration = Duration::from_secs(5);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(600);

/// The connection that a message came from or goes to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::node) enum Route {
    Gateway,
    Peer(ConnectionId),
}

/// Relays acknowledge no watch or message, and may refuse one under load. Both are repeated at doubling intervals.
#[derive(Clone, Copy, Default)]
pub(super) struct RepeatTimer {
    pub due_time: Duration,
    interval: Duration,
}

impl RepeatTimer {
    /// Returns whether the timer was due, as a new one is, and then starts the next interval.
    pub fn take_due(&mut self, now: Time) -> bool {
        let is_due = self.due_time <= now.monotonic;
        if is_due {
            self.interval = (self.interval * 2).clamp(FIRST_REPEAT_INTERVAL, MAX_REPEAT_INTERVAL);
            self.due_time = now.monotonic + self.interval;
        }
        is_due
    }
}

#[derive(Default)]
pub(super) struct Mailboxes {
    /// The connection that knows of `watched`.
    gateway: Option<ConnectionId>,
    watched: BTreeSet<MailboxId>,
    repeat_timer: RepeatTimer,
    queue: VecDeque<(BarrierId, Route, ControlMessage)>,
}

impl Mailboxes {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        (!self.watched.is_empty()).then_some(self.repeat_timer.due_time)
    }

    pub fn repeat_watches(&mut self) {
        self.repeat_timer = RepeatTimer::default();
    }

    pub fn has_queued_messages(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn are_watches_due(&self, now: Time, gateway: Option<ConnectionId>) -> bool {
        self.gateway != gateway || self.get_next_timeout().is_some_and(|time| time <= now.monotonic)
    }

    /// Watches exactly `mailboxes`, or as many of the first ones as a connection may.
    pub fn set_watches(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        gateway: Option<ConnectionId>,
        mailboxes: Vec<MailboxId>,
    ) {
        if std::mem::replace(&mut self.gateway, gateway) != gateway {
            self.watched.clear();
        }
        let Some(gateway) = gateway else { return };
        let mailboxes: BTreeSet<_> = mailboxes.into_iter().take(MAX_WATCHED_MAILBOXES).collect();
        for &mailbox in self.watched.difference(&mailboxes) {
            send_control_message(io, gateway, &ControlMessage::MailboxUnwatch { mailbox });
        }
        let has_new_mailbox = !mailboxes.is_subset(&self.watched);
        if self.repeat_timer.take_due(now) {
            self.watched.clear();
        }
        if has_new_mailbox {
            self.repeat_timer = RepeatTimer::default();
            self.repeat_timer.take_due(now);
        }
        for &mailbox in mailboxes.difference(&self.watched) {
            send_control_message(io, gateway, &ControlMessage::MailboxWatch { mailbox });
        }
        self.watched = mailboxes;
    }

    pub fn queue_reply(&mut self, context: &mut Context, route: Route, mailbox: MailboxId, message: Bytes) {
        let message = match route {
            Route::Gateway => ControlMessage::MailboxPut { mailbox, message },
            Route::Peer(_) => ControlMessage::MailboxMessage { mailbox, message },
        };
        self.queue_message(context, route, message);
    }

    /// Sends `message` once the decision that it reports is on disk.
    pub fn queue_message(&mut self, context: &mut Context, route: Route, message: ControlMessage) {
        self.queue.push_back((context.request_barrier(), route, message));
    }

    /// Without `gateway`, its messages are dropped: the next connection's watch delivers their requests again.
    pub fn send_messages(&mut self, context: &Context, io: &mut dyn Io, gateway: Option<ConnectionId>) {
        while let Some((_, route, message)) =
            self.queue.pop_front_if(|(barrier, ..)| context.is_barrier_reached(*barrier))
        {
            if let (Route::Peer(connection), _) | (Route::Gateway, Some(connection)) = (route, gateway) {
                send_control_message(io, connection, &message);
            }
        }
    }
}
