//! The requests to join that this device has cancelled. Only admins can remove a request from its mailbox, so a
//! cancellation goes there too, until the invite expires.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_store::Store;
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use super::Connectivity;
use super::join::Join;
use super::mailbox::RepeatTimer;
use super::message::seal_cancellation;
use crate::node::Context;
use crate::node::values::Table;

/// By the request's reply key.
const CANCELLATIONS: Table<Cancellation> = Table::new("join-cancellation/1/");

#[derive(Serialize, Deserialize)]
struct Cancellation {
    mailbox: MailboxId,
    message: Bytes,
    expires_ms: u64,
}

pub(super) struct Cancellations {
    pending: BTreeMap<[u8; 32], Cancellation>,
    repeat_timer: RepeatTimer,
    /// The connections that have got `pending` in this interval.
    informed_connections: BTreeSet<ConnectionId>,
}

impl Cancellations {
    pub fn load(store: &Store) -> Self {
        Self {
            pending: CANCELLATIONS.list(store).into_iter().collect(),
            repeat_timer: RepeatTimer::default(),
            informed_connections: BTreeSet::new(),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (!self.pending.is_empty()).then_some(self.repeat_timer.due_time)
    }

    pub fn repeat_messages(&mut self) {
        self.repeat_timer = RepeatTimer::default();
    }

    pub fn cancel_request(&mut self, context: &mut Context, Join { ticket, reply_key, .. }: &Join) {
        let Some(message) = seal_cancellation(&ticket.answer_key, reply_key) else { return };
        let (key, expires_ms) = (reply_key.public_key().0, ticket.offer.rendezvous.expires_ms);
        let cancellation = Cancellation { mailbox: ticket.answer_key.0, message, expires_ms };
        CANCELLATIONS.put(context.get_store_mut(), &key, &cancellation);
        self.pending.insert(key, cancellation);
        self.repeat_messages();
    }

    pub fn flush(&mut self, context: &mut Context, now: Time, io: &mut dyn Io, connectivity: &Connectivity) {
        if self.pending.is_empty() {
            return;
        }
        if self.repeat_timer.take_due(now) {
            self.informed_connections.clear();
            let Context { engine, clock, .. } = context;
            for (key, _) in self.pending.extract_if(.., |_, pending| clock.has_passed(now, pending.expires_ms)) {
                CANCELLATIONS.delete(engine.get_store_mut(), &key);
            }
        }
        for connection in connectivity.iterate_connections().filter(|id| self.informed_connections.insert(*id)) {
            for Cancellation { mailbox, message, .. } in self.pending.values() {
                let message = ControlMessage::MailboxPut { mailbox: *mailbox, message: message.clone() };
                send_control_message(io, connection, &message);
            }
        }
    }
}
