//! Watches the person's mailbox on the gateway's connection, and puts this device's changes there.
//!
//! Relays acknowledge nothing about mailboxes, but a watcher gets its own messages too, which confirms them.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::IdPrefix;
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use super::mailbox::{MailboxContents, MailboxKey, Message, MessageHash, get_message_time};
use super::records::FeedEntry;
use crate::limits::READ_STATE_INTERVAL;
use crate::node::{Context, take_due_timer};

/// The least time that the mailbox's messages get to arrive before the device writes one, and that time in round trips.
const MIN_LOAD_TIME: Duration = Duration::from_millis(50);
const LOAD_ROUND_TRIP_COUNT: u32 = 4;
/// After this much longer, the device puts in the mailbox whatever it lacks, such as after an expiry.
const COMPARISON_DELAY: Duration = Duration::from_secs(2);
const FIRST_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);

/// A message that has not come back yet.
struct Put {
    bytes: Bytes,
    replaced: Vec<MessageHash>,
    retry_time: Duration,
    retry_interval: Duration,
}

/// The mailbox of an earlier epoch, in which a revoked key can still write.
pub(super) struct EarlierMailbox {
    pub key: MailboxKey,
    /// Only the messages that claim an earlier Unix time count.
    pub end_ms: u64,
}

pub(super) struct Exchange {
    pub connection: ConnectionId,
    pub key: MailboxKey,
    /// Only a recovered device reads those, and one that has revoked a key without having loaded the mailbox.
    earlier_mailboxes: Vec<EarlierMailbox>,
    pub contents: MailboxContents,
    load_time: Option<Duration>,
    comparison_time: Option<Duration>,
    next_put_time: Duration,
    put: Option<Put>,
    removals: Vec<MessageHash>,
}

/// What a message from the gateway was.
pub(super) enum Arrival {
    Entries {
        entries: Vec<FeedEntry>,
        is_from_earlier_epoch: bool,
    },
    /// The entries of this device's last message.
    Confirmation(Vec<FeedEntry>),
}

impl Exchange {
    pub fn start(
        now: Time,
        io: &mut dyn Io,
        (connection, round_trip): (ConnectionId, Duration),
        key: MailboxKey,
        earlier_mailboxes: Vec<EarlierMailbox>,
    ) -> Self {
        for key in std::iter::once(&key).chain(earlier_mailboxes.iter().map(|earlier| &earlier.key)) {
            send_control_message(io, connection, &ControlMessage::MailboxWatch { mailbox: key.id });
        }
        let load_time = now.monotonic + MIN_LOAD_TIME.max(LOAD_ROUND_TRIP_COUNT * round_trip);
        Self {
            connection,
            key,
            earlier_mailboxes,
            contents: MailboxContents::default(),
            load_time: Some(load_time),
            comparison_time: Some(load_time + COMPARISON_DELAY),
            next_put_time: load_time,
            put: None,
            removals: Vec::new(),
        }
    }

    pub fn stop(mut self, io: &mut dyn Io) {
        self.send_removals(io);
        self.unwatch_earlier_mailboxes(io);
        send_control_message(io, self.connection, &ControlMessage::MailboxUnwatch { mailbox: self.key.id });
    }

    pub fn unwatch_earlier_mailboxes(&mut self, io: &mut dyn Io) {
        for EarlierMailbox { key, .. } in self.earlier_mailboxes.drain(..) {
            send_control_message(io, self.connection, &ControlMessage::MailboxUnwatch { mailbox: key.id });
        }
    }

    pub fn get_next_timeout(&self, has_unsent_feeds: bool) -> Option<Duration> {
        let put_time = self.put.as_ref().map(|put| put.retry_time).or(has_unsent_feeds.then_some(self.next_put_time));
        [self.load_time, self.comparison_time, put_time].into_iter().flatten().min()
    }

    /// Tells whether the mailbox's messages have had time to arrive, and no request is outstanding.
    pub fn is_idle(&self) -> bool {
        self.load_time.is_none() && self.put.is_none() && self.removals.is_empty()
    }

    pub fn is_loaded(&self, now: Time) -> bool {
        self.load_time.is_none_or(|time| time <= now.monotonic)
    }

    pub fn watches_mailbox(&self, mailbox: &MailboxId) -> bool {
        self.key.id == *mailbox || self.earlier_mailboxes.iter().any(|earlier| earlier.key.id == *mailbox)
    }

    pub fn handle_message(&mut self, mailbox: &MailboxId, bytes: &[u8]) -> Option<Arrival> {
        if let Some(earlier) = self.earlier_mailboxes.iter().find(|earlier| earlier.key.id == *mailbox) {
            let message = earlier.key.open_message(bytes).filter(|_| get_message_time(bytes) < earlier.end_ms)?;
            return Some(Arrival::Entries { entries: message.entries, is_from_earlier_epoch: true });
        }
        let message = (!self.contents.contains_message(bytes)).then(|| self.key.open_message(bytes))??;
        self.contents.add_message(bytes, &message);
        let Message { entries, .. } = message;
        let Some(put) = self.put.take_if(|put| put.bytes == bytes) else {
            return Some(Arrival::Entries { entries, is_from_earlier_epoch: false });
        };
        self.removals = put.replaced;
        Some(Arrival::Confirmation(entries))
    }

    /// Returns true once, when the mailbox is to be compared with the device's state.
    pub fn take_due_comparison(&mut self, now: Time) -> bool {
        take_due_timer(&mut self.comparison_time, now)
    }

    /// Sends what is due. `find_entry` is as for [`MailboxContents::plan_message`].
    pub fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        unsent_feeds: impl ExactSizeIterator<Item = IdPrefix>,
        find_entry: impl Fn(&Context, IdPrefix) -> Option<FeedEntry>,
    ) {
        if take_due_timer(&mut self.load_time, now) {
            context.record_change();
        }
        self.send_removals(io);
        let mailbox = self.key.id;
        if let Some(put) = &mut self.put {
            if put.retry_time > now.monotonic {
                return;
            }
            // A relay under load may have refused the watch.
            send_control_message(io, self.connection, &ControlMessage::MailboxWatch { mailbox });
            put.retry_interval = MAX_RETRY_INTERVAL.min(2 * put.retry_interval);
            put.retry_time = now.monotonic + put.retry_interval;
        } else if unsent_feeds.len() > 0 && self.next_put_time <= now.monotonic {
            let (message, replaced) = self.contents.plan_message(unsent_feeds, |feed| find_entry(context, feed));
            let bytes = self.key.seal_message(&message, context.clock.get_time_ms(now), &mut context.rng);
            let retry_interval = FIRST_RETRY_INTERVAL;
            self.put = Some(Put { bytes, replaced, retry_time: now.monotonic + retry_interval, retry_interval });
            self.next_put_time = now.monotonic + READ_STATE_INTERVAL;
        }
        if let Some(put) = &self.put {
            send_control_message(
                io,
                self.connection,
                &ControlMessage::MailboxPut { mailbox, message: put.bytes.clone() },
            );
        }
    }

    fn send_removals(&mut self, io: &mut dyn Io) {
        if !self.removals.is_empty() {
            let removal = self.key.sign_removal(std::mem::take(&mut self.removals));
            send_control_message(io, self.connection, &ControlMessage::MailboxRemove(removal));
        }
    }
}
