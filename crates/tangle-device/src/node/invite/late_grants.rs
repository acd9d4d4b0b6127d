//! The grants that this device has signed for requests, until the relays have them.
//!
//! A person who has cancelled a request stops syncing the feed after the invite's expiry, and then watches only the
//! request's reply mailbox. So a grant that reaches the relays that late is also reported there.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, PublicKey, TangleId};
use tangle_store::{BarrierId, Store};
use tangle_sync::{ControlMessage, Io, Time, send_control_message};

use super::mailbox::RepeatTimer;
use super::message::{AdminKeys, Answer};
use super::record::InviteRecord;
use super::{Connectivity, RETENTION_MS};
use crate::node::Context;
use crate::node::values::Table;

/// By the grant's ID.
const GRANTS: Table<UnsavedGrant> = Table::new("unsaved-grant/1/");
/// A grant that is saved less than this before the expiry counts as late, since the devices' clocks differ.
const EXPIRY_MARGIN_MS: u64 = 60_000;

#[derive(Serialize, Deserialize)]
struct UnsavedGrant {
    feed: TangleId,
    expires_ms: u64,
    keys: AdminKeys,
    reply_keys: Vec<PublicKey>,
    /// When the grant was found to be late. Relays acknowledge no message, so the reports are repeated for a week.
    late_ms: Option<u64>,
}

#[derive(Default)]
pub(super) struct LateGrants {
    grants: BTreeMap<[u8; 32], UnsavedGrant>,
    /// The commit of the latest grant.
    barrier: Option<BarrierId>,
    repeat_timer: RepeatTimer,
    next_timeout: Option<Duration>,
}

impl LateGrants {
    pub fn load(store: &Store) -> Self {
        Self { grants: GRANTS.list(store).into_iter().collect(), ..Self::default() }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.next_timeout
    }

    pub fn add_grant(&mut self, context: &mut Context, record: &InviteRecord, id: PostId, reply_keys: Vec<PublicKey>) {
        let Some(keys) = record.keys.clone() else { return };
        let grant =
            UnsavedGrant { feed: record.feed, expires_ms: record.terms.expires_ms, keys, reply_keys, late_ms: None };
        GRANTS.put(context.get_store_mut(), &id.0, &grant);
        self.grants.insert(id.0, grant);
        self.barrier = Some(context.request_barrier());
    }

    pub fn flush(&mut self, context: &mut Context, now: Time, io: &mut dyn Io, connectivity: &Connectivity) {
        self.next_timeout = None;
        let is_committed = self.barrier.is_none_or(|barrier| context.is_barrier_reached(barrier));
        let Some(gateway) = connectivity.gateway.get_trusted_connection().filter(|_| is_committed) else { return };
        let now_ms = context.clock.get_time_ms(now);
        self.grants.retain(|id, grant| {
            let is_saved = !connectivity.outbox.has_unsaved_posts(&grant.feed);
            let is_late = now_ms.saturating_add(EXPIRY_MARGIN_MS) >= grant.expires_ms;
            // A network with one relay saves nothing.
            if is_late
                && grant.late_ms.is_none()
                && (is_saved || connectivity.subscriptions.is_delivered(&context.engine, &grant.feed))
            {
                (grant.late_ms, self.repeat_timer) = (Some(now_ms), RepeatTimer::default());
                GRANTS.put(context.get_store_mut(), id, grant);
            }
            let is_finished = grant.late_ms.map_or(is_saved, |late_ms| now_ms.abs_diff(late_ms) >= RETENTION_MS);
            if is_finished {
                GRANTS.delete(context.get_store_mut(), id);
            }
            !is_finished
        });
        let late_grants = Vec::from_iter(self.grants.values().filter(|grant| grant.late_ms.is_some()));
        if late_grants.is_empty() {
            return;
        }
        if self.repeat_timer.take_due(now) {
            for (keys, reply_key) in
                late_grants.iter().flat_map(|grant| grant.reply_keys.iter().map(|key| (&grant.keys, key)))
            {
                if let Some(message) = Answer::Accepted.seal_message(keys, reply_key) {
                    send_control_message(io, gateway, &ControlMessage::MailboxPut { mailbox: reply_key.0, message });
                }
            }
        }
        self.next_timeout = Some(self.repeat_timer.due_time);
    }
}
