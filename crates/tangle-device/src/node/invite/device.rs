//! The inviting end of linking a device.

use serde::{Deserialize, Serialize};
use tangle_core::{KeyLevel, Kind, PostId, PublicKey, SecretKey, Signature, TangleId, sign_consent};
use tangle_sync::Time;

use super::ticket::{DeviceTicket, InviteMessage};
use super::{IssuedInvite, LinkGrant, Route};
use crate::limits::DEVICE_INVITE_LIFETIME;
use crate::node::DeviceNode;
use crate::node::publish::check_name;
use crate::node::values::Table;
use crate::profile::ProfileRecord;
use crate::{Error, Result};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DeviceInvite {
    pub ticket: DeviceTicket,
    linked_key: Option<PublicKey>,
    /// The name for the new key.
    name: Option<String>,
}

/// By request mailbox.
pub(super) const ACCEPTANCES: Table<AcceptanceBackoff> = Table::new("link-acceptance/1/");

/// A request stays in its mailbox, and every watch delivers it again. The acceptance, which has the whole identity log,
/// is sent again in case it was lost, after 1 s, 2 s, 4 s and so on.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct AcceptanceBackoff {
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
        let (required, scope) = match level {
            KeyLevel::App => (KeyLevel::Standard, self.check_scope(scope)?),
            KeyLevel::Standard | KeyLevel::Manage if scope.is_empty() => (KeyLevel::Manage, scope),
            KeyLevel::Standard | KeyLevel::Manage => {
                return Err(Error::InvalidInput("only an app key has a scope".into()));
            }
            KeyLevel::Recovery => return Err(Error::InvalidInput("the level `recovery` cannot be granted".into())),
        };
        if self.context.identity.get_level() < Some(required) {
            let actual = self
                .context
                .identity
                .get_level()
                .map_or("has been revoked".into(), |level| format!("has the level `{level}`"));
            return Err(Error::Forbidden(format!(
                "adding a key of level `{level}` requires a key of level `{required}`, but this device's key {actual}"
            )));
        }
        let rendezvous = self.create_rendezvous(now, DEVICE_INVITE_LIFETIME)?;
        let ticket =
            DeviceTicket { rendezvous, identity: self.context.identity.id, issuer_key: self.context.key, level, scope };
        let text = ticket.encode();
        self.store_invite(IssuedInvite::Device(DeviceInvite { ticket, linked_key: None, name }));
        Ok(text)
    }

    /// Returns the key that has used this device's invite `ticket`, if any.
    pub fn get_linked_key(&self, ticket: &str) -> Result<Option<PublicKey>> {
        match self.invites.issued.get(&DeviceTicket::decode(ticket)?.rendezvous.get_request_mailbox()) {
            Some(IssuedInvite::Device(invite)) => Ok(invite.linked_key),
            _ => Err(Error::NotFound("this device did not issue the invite".into())),
        }
    }

    /// Adds a device key that the caller holds, without an invite. Returns the argument of
    /// [`create_linked`](Self::create_linked) for the new device.
    pub fn provision_device(&mut self, now: Time, secret_key: &SecretKey, level: KeyLevel) -> Result<LinkGrant> {
        let consent = sign_consent(secret_key, &self.context.identity.id, &self.context.key, level, &[]);
        self.add_key(now, secret_key.public_key(), level, Vec::new(), consent, None)?;
        Ok(LinkGrant {
            identity_posts: self.context.identity.log.list_identity_posts(&self.context.identity.id),
            network: self.gateway.network.clone(),
            roster: self.gateway.roster.clone(),
            peer_ticket: self.get_peer_ticket(),
        })
    }

    fn add_key(
        &mut self,
        now: Time,
        key: PublicKey,
        level: KeyLevel,
        scope: Vec<TangleId>,
        consent: Signature,
        name: Option<&str>,
    ) -> Result<PostId> {
        self.post_to_identity_log(
            now,
            Kind::AddKey { key, level, scope, consent },
            ProfileRecord::with_name(name).encode(),
        )
    }

    /// A repeated request of the linked key gets the same answer, so a link that was interrupted can be run again.
    pub(super) fn handle_link_request(
        &mut self,
        now: Time,
        route: Route,
        invite: DeviceInvite,
        key: PublicKey,
        consent: Signature,
    ) -> Result<()> {
        let DeviceInvite { ticket, linked_key, name } = invite;
        let result = match linked_key {
            Some(linked_key) if linked_key == key => Ok(()),
            Some(_) => Err(Error::Conflict("the invite has already been used; ask for a new one".into())),
            None => self.link_key(now, ticket.clone(), key, consent, name),
        };
        let is_direct = matches!(route, Route::Peer(_));
        if result.is_ok() && !is_direct {
            let (mailbox, store) = (ticket.rendezvous.get_request_mailbox(), self.get_store_mut());
            let backoff = ACCEPTANCES.get(store, &mailbox).unwrap_or_default().try_send(now.unix_ms);
            let Some(backoff) = backoff else { return Ok(()) };
            ACCEPTANCES.put(store, &mailbox, &backoff);
        }
        let reply = match result {
            Ok(()) => InviteMessage::LinkAccepted {
                key,
                identity_log: self.context.identity.encoded_log.clone(),
                // A large roster would not fit a mailbox, and the relays supply it anyway.
                roster: self.gateway.roster.clone().filter(|_| is_direct),
                peer_ticket: self.create_peer_ticket().filter(|_| is_direct),
            },
            Err(error @ (Error::Storage(_) | Error::RateLimited { .. })) => return Err(error),
            Err(error) => InviteMessage::LinkRefused { key, reason: error.to_string() },
        };
        self.queue_reply(route, &ticket.rendezvous, &reply);
        Ok(())
    }

    fn link_key(
        &mut self,
        now: Time,
        ticket: DeviceTicket,
        key: PublicKey,
        consent: Signature,
        name: Option<String>,
    ) -> Result<()> {
        ticket.rendezvous.check_expiry(self.context.clock.get_time_ms(now))?;
        // The key may have been added with an earlier invite whose answer was lost.
        let present = self.context.identity.log.get_principal(&key);
        if !present.is_ok_and(|present| present.level == ticket.level && present.scope == ticket.scope) {
            self.add_key(now, key, ticket.level, ticket.scope.clone(), consent, name.as_deref())?;
        }
        self.store_invite(IssuedInvite::Device(DeviceInvite { ticket, linked_key: Some(key), name }));
        Ok(())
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
