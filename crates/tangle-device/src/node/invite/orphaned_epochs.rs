//! Passes a revoked device's identity epoch to the devices that were added concurrently, since it may be the only holder.
//!
//! A revoked device signs nothing, and an envelope needs no signature: the announcement's commitment proves it. So it goes to a
//! mailbox, and its recipient posts it in the identity log.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::PublicKey;
use tangle_core::encryption::{Epoch, IdentityEpoch};
use tangle_store::Store;
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use super::mailbox::RepeatTimer;
use crate::error::log_failure;
use crate::limits::MAX_ORPHANED_EPOCH_MAILBOXES;
use crate::node::Context;

#[derive(Default)]
pub(super) struct OrphanedEpochs {
    /// The length of the identity log and the key generation that the other fields describe.
    checked_state: (u32, u64),
    watches: BTreeMap<MailboxId, IdentityEpoch>,
    envelopes: Vec<(MailboxId, Bytes)>,
    gateway: Option<ConnectionId>,
    repeat_timer: RepeatTimer,
    /// Whether the mailboxes to watch have changed.
    pub has_changed: bool,
}

fn derive_mailbox(epoch: &Epoch, recipient: &PublicKey) -> MailboxId {
    blake3::derive_key("tangle v1 orphaned epoch mailbox", &[epoch.commitment, recipient.0].concat())
}

impl OrphanedEpochs {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.gateway.filter(|_| !self.envelopes.is_empty()).map(|_| self.repeat_timer.due_time)
    }

    pub fn iterate_mailboxes(&self) -> impl Iterator<Item = MailboxId> {
        self.watches.keys().copied()
    }

    /// Until the envelope is in the identity log, a watch after a restart delivers it again.
    pub fn handle_message(&self, context: &mut Context, now: Time, mailbox: &MailboxId, message: &[u8]) {
        if let Some(announcement) = self.watches.get(mailbox) {
            let result =
                Store::insert_repeatably(context, |context| context.adopt_identity_epoch(now, announcement, message));
            if !result.as_ref().is_err_and(crate::Error::is_loading) {
                log_failure("post a revoked device's envelope", result);
            }
        }
    }

    pub fn flush(&mut self, context: &mut Context, now: Time, io: &mut dyn Io, gateway: Option<ConnectionId>) {
        if context.identity.revocations.is_empty() {
            return;
        }
        let state = (context.identity.log.len(), context.get_key_generation());
        let has_new_state = std::mem::replace(&mut self.checked_state, state) != state;
        if has_new_state {
            self.update_mailboxes(context);
        }
        if std::mem::replace(&mut self.gateway, gateway) != gateway || has_new_state {
            self.repeat_timer = RepeatTimer::default();
        }
        if let Some(gateway) = gateway.filter(|_| self.repeat_timer.take_due(now)) {
            for (mailbox, message) in self.envelopes.iter().cloned() {
                send_control_message(io, gateway, &ControlMessage::MailboxPut { mailbox, message });
            }
        }
    }

    fn update_mailboxes(&mut self, context: &mut Context) {
        if context.identity.is_revoked() {
            let envelopes = context.seal_orphaned_epochs(MAX_ORPHANED_EPOCH_MAILBOXES).into_iter();
            self.envelopes = envelopes.map(|(epoch, key, envelope)| (derive_mailbox(&epoch, &key), envelope)).collect();
        }
        let epochs = context.identity.is_live_device().then(|| context.list_missing_orphaned_epochs());
        let epochs = epochs.into_iter().flatten().take(MAX_ORPHANED_EPOCH_MAILBOXES);
        let watches = BTreeMap::from_iter(
            epochs.map(|announcement| (derive_mailbox(&announcement.epoch, &context.key), announcement)),
        );
        self.has_changed |= !watches.keys().eq(self.watches.keys());
        self.watches = watches;
    }
}
