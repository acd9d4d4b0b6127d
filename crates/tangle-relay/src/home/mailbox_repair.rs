//! Restoring the copies of mailbox messages. After each change of its view, a relay offers the names of its messages
//! to their active relays, which request those that they lack. Copies that are no longer needed simply expire.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use super::mailbox::{Mailboxes, get_message_key, list_message_names, split_value};
use crate::context::Context;
use crate::limits::{BATCH_TANGLES, MAILBOX_OFFER_INTERVAL, MAILBOX_RETENTION, MAX_MAILBOX_REPAIR_QUEUE_BYTES};
use crate::mesh::{CachedHomes, Mesh};
use crate::message::{MailboxRepair, MessageName, RelayMessage};
use crate::placement::RelayId;

/// A pass over all mailboxes, in slices by the first byte of their IDs.
#[derive(Default)]
pub(super) struct MailboxScan {
    /// Whether the next pass offers all mailboxes. Otherwise it offers those that one of `changed_relays` concerns.
    pub is_due: bool,
    pub changed_relays: BTreeSet<RelayId>,
    /// The changed relays of the running pass, or `None` if that offers all mailboxes.
    filter: Option<BTreeSet<RelayId>>,
    earliest_start_time: Duration,
    /// The roster under which the last pass began.
    roster_version: u64,
    /// The next slice of the running pass.
    next_byte: Option<u8>,
}

impl MailboxScan {
    fn has_changes(&self) -> bool {
        self.is_due || !self.changed_relays.is_empty()
    }
}

impl Mailboxes {
    /// Offers about [`BATCH_TANGLES`] messages, if a pass runs or is due.
    pub fn send_offers(&mut self, context: &mut Context) {
        let (scan, now) = (&mut self.scan, context.now.monotonic);
        let (roster_version, earliest_start_time) = (context.mesh.get_roster_version(), now + MAILBOX_OFFER_INTERVAL);
        scan.is_due |= scan.roster_version != roster_version;
        if scan.has_changes() && scan.next_byte.is_none() && now >= scan.earliest_start_time {
            let is_partial = !scan.is_due && !scan.changed_relays.contains(&RelayId::LOCAL);
            let filter = is_partial.then(|| std::mem::take(&mut scan.changed_relays));
            *scan = MailboxScan {
                filter,
                earliest_start_time,
                roster_version,
                next_byte: Some(0),
                ..MailboxScan::default()
            };
        }
        let mut names = Vec::new();
        while let Some(byte) = scan.next_byte.filter(|_| names.len() < BATCH_TANGLES) {
            names.extend(list_message_names(context.engine.get_store(), byte));
            scan.next_byte = byte.checked_add(1);
        }
        let mut offers = BTreeMap::<RelayId, Vec<MessageName>>::new();
        for names in names.chunk_by(|left, right| left.mailbox == right.mailbox) {
            let (mailbox, homes) = (&names[0].mailbox, &mut CachedHomes::default());
            if scan.filter.as_ref().is_some_and(|relays| !context.mesh.is_affected(mailbox, homes, relays)) {
                continue;
            }
            for relay in context.mesh.list_available(mailbox, homes) {
                offers.entry(relay).or_default().extend(names);
            }
        }
        offers.remove(&RelayId::LOCAL);
        for (relay, names) in offers {
            for names in names.chunks(BATCH_TANGLES) {
                context.send_to_relay(relay, &RelayMessage::Mailbox(MailboxRepair::Offer(names.to_vec())));
            }
            self.confirmations.request_confirmation(context, relay);
        }
        self.announce_completions(context);
    }

    /// Tells whether a message may not have been offered to all of its relays since the last change of the view.
    pub fn has_pending_offers(&self, mesh: &Mesh) -> bool {
        let scan = &self.scan;
        self.usage.get_total_bytes() > 0
            && (scan.has_changes() || scan.next_byte.is_some() || scan.roster_version != mesh.get_roster_version())
    }

    pub fn announce_completions(&mut self, context: &mut Context) {
        if !self.has_pending_offers(context.mesh) {
            self.confirmations.announce_completions(context);
        }
    }

    pub fn handle_repair(&mut self, context: &mut Context, relay: RelayId, message: MailboxRepair) {
        match message {
            MailboxRepair::Unknown => {}
            MailboxRepair::Offer(mut names) => {
                names.retain(|name| context.engine.get_store().get_value(&get_message_key(name)).is_none());
                if !names.is_empty() && self.has_room(context, 0) {
                    context.send_to_relay(relay, &RelayMessage::Mailbox(MailboxRepair::Request(names)));
                }
            }
            MailboxRepair::Request(names) => {
                self.send_copies(context, relay, &names);
                self.confirmations.request_confirmation(context, relay);
            }
            MailboxRepair::RequestConfirmation => self.confirmations.handle_request(context, relay),
            MailboxRepair::Confirm => {
                self.confirmations.handle_confirmation(relay);
                self.announce_completions(context);
            }
            MailboxRepair::Complete => self.confirmations.handle_completion(relay),
            MailboxRepair::Copy { mailbox, message, retention } => {
                if let Err(reason) =
                    self.store_message(context, mailbox, message, (None, retention.min(MAILBOX_RETENTION)))
                {
                    tracing::debug!(reason, "cannot store the copy of a mailbox message");
                }
            }
        }
    }

    fn send_copies(&mut self, context: &mut Context, relay: RelayId, names: &[MessageName]) {
        let Some(peer_connection) = context.mesh.get_connection(relay).map(|peer_connection| peer_connection.id) else {
            return;
        };
        for name in names {
            if context.io.get_queued_bytes(peer_connection) > MAX_MAILBOX_REPAIR_QUEUE_BYTES {
                // The next pass offers the rest again.
                self.scan.is_due = true;
                return;
            }
            let stored = context.engine.get_store().get_value(&get_message_key(name)).and_then(split_value);
            // The time that is left, unlike the expiry, means the same on a relay with another clock.
            if let Some((expiry_ms, message)) = stored.filter(|(expiry_ms, _)| *expiry_ms > context.now.unix_ms) {
                let retention = Duration::from_millis(expiry_ms - context.now.unix_ms);
                let copy =
                    MailboxRepair::Copy { mailbox: name.mailbox, message: Bytes::copy_from_slice(message), retention };
                context.send_to_relay(relay, &RelayMessage::Mailbox(copy));
            }
        }
    }
}
