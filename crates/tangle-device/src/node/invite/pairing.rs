//! The inviting end of pairing a device.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{KeyLevel, Kind, PublicKey, SecretKey, Signature, TangleId, sign_consent};
use tangle_store::Store;
use tangle_sync::{MailboxId, Time};

use super::message::PairingMessage;
use super::ticket::DeviceTicket;
use super::{Connectivity, PairingGrant, Route};
use crate::contact::encode_excerpt;
use crate::limits::DEVICE_INVITE_LIFETIME;
use crate::node::publish::check_name;
use crate::node::values::Table;
use crate::node::{Context, DeviceNode};
use crate::profile::ProfileRecord;
use crate::{ErrorKind, InviteError, JoinRefusal, Result};

/// By request mailbox.
pub(super) const DEVICE_INVITES: Table<DeviceInvite> = Table::new("device-invite/1/");
const ACCEPTANCES: Table<AcceptanceBackoff> = Table::new("link-acceptance/1/");

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DeviceInvite {
    ticket: DeviceTicket,
    paired_key: Option<PublicKey>,
    /// The name for the new key.
    name: Option<String>,
}

/// A request stays in its mailbox, and every watch delivers it again. The acceptance, which has the identity log, is
/// sent again in case it was lost, after 1 s, 2 s, 4 s and so on.
#[derive(Default, Serialize, Deserialize)]
struct AcceptanceBackoff {
    sent_time_ms: u64,
    delay_ms: u64,
}

impl AcceptanceBackoff {
    /// Returns the state after sending at `now_ms`, or `None` if that is too early.
    fn try_send(&self, now_ms: u64) -> Option<Self> {
        let delay_ms = self.delay_ms.saturating_mul(2).max(1000);
        (now_ms.abs_diff(self.sent_time_ms) >= self.delay_ms).then_some(Self { sent_time_ms: now_ms, delay_ms })
    }
}

pub(super) struct DeviceInvites {
    invites: BTreeMap<MailboxId, DeviceInvite>,
    /// Whether an invite was added since the mailboxes were last updated.
    pub has_changed: bool,
}

impl DeviceInvites {
    pub fn load(store: &Store) -> Self {
        Self { invites: DEVICE_INVITES.list(store).into_iter().collect(), has_changed: true }
    }

    pub fn iterate_mailboxes(&self, context: &Context, now: Time) -> impl Iterator<Item = MailboxId> {
        let is_expired =
            move |invite: &DeviceInvite| context.clock.has_passed(now, invite.ticket.rendezvous.expires_ms);
        self.invites.iter().filter(move |(_, invite)| !is_expired(invite)).map(|(mailbox, _)| *mailbox)
    }

    /// `is_obsolete` takes an invite's expiry.
    pub fn delete_records(&mut self, store: &mut Store, is_obsolete: impl Fn(u64) -> bool) {
        for (mailbox, _) in self.invites.extract_if(.., |_, invite| is_obsolete(invite.ticket.rendezvous.expires_ms)) {
            DEVICE_INVITES.delete(store, &mailbox);
            ACCEPTANCES.delete(store, &mailbox);
        }
    }

    /// Returns the reply and its mailbox. A repeated request of the paired key gets the same answer, so a pairing that
    /// was interrupted can be run again.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        now: Time,
        connectivity: &Connectivity,
        route: Route,
        mailbox: &MailboxId,
        message: &[u8],
    ) -> Result<Option<(MailboxId, Bytes)>> {
        let Some(invite) = self.invites.get(mailbox).cloned() else { return Ok(None) };
        let rendezvous = invite.ticket.rendezvous.clone();
        let Some(PairingMessage::Request { key, consent }) = rendezvous.open_message(message) else { return Ok(None) };
        let result = match invite.paired_key {
            Some(paired_key) if paired_key == key => Ok(()),
            Some(_) => Err(JoinRefusal::UsedUp.into()),
            None => self.add_key(context, now, invite, key, consent),
        };
        let is_direct = route != Route::Gateway;
        if result.is_ok() && !is_direct {
            let store = context.get_store_mut();
            let Some(backoff) = ACCEPTANCES.get(store, mailbox).unwrap_or_default().try_send(now.unix_ms) else {
                return Ok(None);
            };
            ACCEPTANCES.put(store, mailbox, &backoff);
        }
        let reply = match result {
            Ok(()) => PairingMessage::Accepted {
                key,
                identity_log: encode_excerpt(&context.identity.log, &key),
                // A large roster would not fit a mailbox, and the relays supply it anyway. The other device may read only format 1.
                roster: connectivity
                    .gateway
                    .roster
                    .as_ref()
                    .filter(|_| is_direct)
                    .map(|signed| signed.create_summary()),
                peer_ticket: connectivity.peers.create_ticket(context.key).filter(|_| is_direct),
            },
            Err(error) if matches!(error.get_kind(), ErrorKind::Storage | ErrorKind::RateLimited) => return Err(error),
            Err(error) => PairingMessage::Refused { key, reason: error.to_string() },
        };
        Ok(Some((rendezvous.get_reply_mailbox(), rendezvous.seal_message(&reply))))
    }

    fn add_key(
        &mut self,
        context: &mut Context,
        now: Time,
        invite: DeviceInvite,
        key: PublicKey,
        consent: Signature,
    ) -> Result<()> {
        let DeviceTicket { rendezvous, level, scope, .. } = invite.ticket.clone();
        if context.clock.get_time_ms(now) >= rendezvous.expires_ms {
            return Err(JoinRefusal::Expired.into());
        }
        // The key may have been added with an earlier invite whose answer was lost.
        if !context
            .identity
            .log
            .get_principal(&key)
            .is_ok_and(|present| present.level == level && present.scope == scope)
        {
            let body = ProfileRecord::with_name(invite.name.as_deref()).encode();
            context.post_to_identity_log(now, Kind::AddKey { key, level, scope, consent }, body)?;
        }
        self.store_invite(context, DeviceInvite { paired_key: Some(key), ..invite });
        Ok(())
    }

    fn store_invite(&mut self, context: &mut Context, invite: DeviceInvite) {
        let mailbox = invite.ticket.rendezvous.get_request_mailbox();
        DEVICE_INVITES.put(context.get_store_mut(), &mailbox, &invite);
        self.invites.insert(mailbox, invite);
        self.has_changed = true;
        context.record_change();
    }
}

impl DeviceNode {
    /// Returns a single-use ticket with which another device gets a key of `level`. `scope` is for app keys only.
    pub fn invite_device(
        &mut self,
        now: Time,
        level: KeyLevel,
        scope: Vec<TangleId>,
        name: Option<String>,
    ) -> Result<String> {
        name.as_deref().map(|name| check_name("device name", name)).transpose()?;
        let (required_level, scope) = match level {
            KeyLevel::App => (KeyLevel::Standard, self.check_scope(scope)?),
            KeyLevel::Standard | KeyLevel::Manage if scope.is_empty() => (KeyLevel::Manage, scope),
            KeyLevel::Standard | KeyLevel::Manage => return Err(InviteError::UnexpectedScope.into()),
            KeyLevel::Recovery => return Err(InviteError::RecoveryLevel.into()),
        };
        let actual_level = self.context.identity.get_level().ok_or(InviteError::RevokedInviter)?;
        if actual_level < required_level {
            return Err(InviteError::InsufficientLevel { level, required_level, actual_level }.into());
        }
        let now_ms = self.context.clock.get_time_ms(now);
        let is_open =
            |invite: &&DeviceInvite| invite.paired_key.is_none() && invite.ticket.rendezvous.expires_ms > now_ms;
        let open_count = self.invites.device_invites.invites.values().filter(is_open).count();
        let rendezvous = self.create_rendezvous(now, DEVICE_INVITE_LIFETIME, open_count)?;
        let ticket =
            DeviceTicket { rendezvous, identity: self.context.identity.id, issuer_key: self.context.key, level, scope };
        let text = ticket.encode();
        self.invites.device_invites.store_invite(&mut self.context, DeviceInvite { ticket, paired_key: None, name });
        Ok(text)
    }

    /// Returns the key that has used this device's invite `ticket`, if any.
    pub fn get_paired_key(&self, ticket: &str) -> Result<Option<PublicKey>> {
        let mailbox = DeviceTicket::decode(ticket)?.rendezvous.get_request_mailbox();
        Ok(self.invites.device_invites.invites.get(&mailbox).ok_or(InviteError::UnknownDeviceInvite)?.paired_key)
    }

    /// Adds a device key that the caller holds, without an invite. Returns the argument of
    /// [`create_paired`](Self::create_paired) for the new device.
    pub fn provision_device(&mut self, now: Time, secret_key: &SecretKey, level: KeyLevel) -> Result<PairingGrant> {
        let consent = sign_consent(secret_key, &self.context.identity.id, &self.context.key, level, &[]);
        let kind = Kind::AddKey { key: secret_key.public_key(), level, scope: Vec::new(), consent };
        self.context.post_to_identity_log(now, kind, ProfileRecord::with_name(None).encode())?;
        self.propagate_changes(now);
        Ok(PairingGrant {
            identity_posts: self.context.identity.log.list_identity_posts(&self.context.identity.id),
            network: self.gateway.network.clone(),
            roster: self.gateway.roster.clone(),
            peer_ticket: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acceptance_is_repeated_at_doubling_intervals() {
        let mut backoff = AcceptanceBackoff::default();
        let is_sent = |second: &u64| backoff.try_send(second * 1000).map(|next| backoff = next).is_some();
        assert_eq!(Vec::from_iter((0..100).filter(is_sent)), [0, 1, 3, 7, 15, 31, 63]);
    }
}
