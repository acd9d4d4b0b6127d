//! Invites, for a new device of the person or for a newcomer to a feed.
//!
//! The invitee puts a request in the invite's mailbox at the relays, or sends it to the inviter directly. The inviting
//! device signs the `add_key` or `grant` when it sees the request, so the two need not be online together.

mod device;
mod feed;
mod join;
mod link;
mod ticket;
#[cfg(test)]
mod vectors;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use serde::{Deserialize, Serialize};
use tangle_core::TangleId;
use tangle_store::{BarrierId, Store};
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

pub use self::link::{LinkGrant, LinkNode};
pub use self::ticket::check_feed_invite;
use self::ticket::{InviteMessage, Rendezvous};
use super::values::Table;
use super::{DeviceNode, take_due_timer};
use crate::error::log_failure;
use crate::limits::MAX_OPEN_INVITES;
use crate::{Error, Result};

/// By request mailbox.
const ISSUED_INVITES: Table<IssuedInvite> = Table::new("invite/1/");
/// Watches and requests are repeated at this interval, since homes keep mailboxes only in memory.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// An invite's record is deleted this long after it has expired.
const RETENTION_MS: u64 = 7 * 24 * 3600 * 1000;

/// The connection that a message came from or goes to.
#[derive(Clone, Copy)]
pub(super) enum Route {
    Gateway,
    Peer(ConnectionId),
}

#[derive(Clone, Serialize, Deserialize)]
enum IssuedInvite {
    Device(device::DeviceInvite),
    Feed(feed::FeedInviteRecord),
}

impl IssuedInvite {
    fn get_rendezvous(&self) -> &Rendezvous {
        match self {
            Self::Device(invite) => &invite.ticket.rendezvous,
            Self::Feed(invite) => &invite.ticket.rendezvous,
        }
    }
}

struct Reply {
    /// The reply waits until the decision that it reports is on disk.
    barrier: BarrierId,
    route: Route,
    mailbox: MailboxId,
    message: Bytes,
}

pub(super) struct Invites {
    issued: BTreeMap<MailboxId, IssuedInvite>,
    joins: BTreeMap<TangleId, join::Join>,
    replies: VecDeque<Reply>,
    pub refresh_time: Option<Duration>,
}

impl Invites {
    pub fn load(store: &Store) -> Self {
        Self {
            issued: ISSUED_INVITES.list(store).into_iter().collect(),
            joins: join::load_joins(store),
            replies: VecDeque::new(),
            refresh_time: Some(Duration::ZERO),
        }
    }
}

impl DeviceNode {
    /// Counts the unexpired invites, whose mailboxes this device watches.
    pub fn count_open_invites(&self, now: Time) -> usize {
        let now_ms = self.context.clock.get_time_ms(now);
        self.invites.issued.values().filter(|invite| invite.get_rendezvous().expires_ms > now_ms).count()
    }

    fn create_rendezvous(&mut self, now: Time, lifetime: Duration) -> Result<Rendezvous> {
        let now_ms = self.context.clock.get_time_ms(now);
        if self.count_open_invites(now) >= MAX_OPEN_INVITES {
            return Err(Error::TooLarge(format!(
                "this device has {MAX_OPEN_INVITES} unexpired invites, which is the limit; use one invite for several people"
            )));
        }
        let (network, addresses) = (self.gateway.get_network_ticket(), self.peers.listen_addresses.clone());
        if network.is_none() && addresses.is_empty() {
            return Err(Error::Unavailable(
                "nobody could reach this device, which has no relay network and does not listen; start `tangle daemon` first".into(),
            ));
        }
        self.invites.refresh_time = Some(now.monotonic);
        Ok(Rendezvous {
            secret: self.context.rng.random(),
            expires_ms: now_ms + lifetime.as_millis() as u64,
            network,
            addresses,
        })
    }

    fn store_invite(&mut self, invite: IssuedInvite) {
        let mailbox = invite.get_rendezvous().get_request_mailbox();
        ISSUED_INVITES.put(self.get_store_mut(), &mailbox, &invite);
        self.invites.issued.insert(mailbox, invite);
        self.context.record_change();
    }

    fn queue_reply(&mut self, route: Route, rendezvous: &Rendezvous, message: &InviteMessage) {
        let (mailbox, message) = (rendezvous.get_reply_mailbox(), rendezvous.seal_message(message));
        let barrier = self.request_barrier();
        self.invites.replies.push_back(Reply { barrier, route, mailbox, message });
    }

    pub(super) fn handle_mailbox_message(&mut self, now: Time, route: Route, mailbox: &MailboxId, bytes: &[u8]) {
        let Some(invite) = self.invites.issued.get(mailbox) else { return self.handle_join_reply(now, mailbox, bytes) };
        let result = match (invite, invite.get_rendezvous().open_message(bytes)) {
            (IssuedInvite::Device(invite), Some(InviteMessage::LinkRequest { key, consent })) => {
                self.handle_link_request(now, route, invite.clone(), key, consent)
            }
            (IssuedInvite::Feed(invite), Some(InviteMessage::JoinRequest { identity, identity_log }))
                if !invite.has_admitted(&identity) =>
            {
                self.handle_join_request(now, route, invite.clone(), identity, identity_log)
            }
            _ => Ok(()),
        };
        log_failure("answer a request with an invite", result);
    }

    pub(super) fn update_mailboxes(&mut self, now: Time, io: &mut dyn Io) {
        let gateway = self.gateway.get_trusted_connection();
        while self.invites.replies.front().is_some_and(|reply| self.is_barrier_reached(reply.barrier))
            && let Some(Reply { route, mailbox, message, .. }) = self.invites.replies.pop_front()
        {
            match (route, gateway) {
                (Route::Peer(peer), _) => {
                    send_control_message(io, peer, &ControlMessage::MailboxMessage { mailbox, message })
                }
                (Route::Gateway, Some(gateway)) => {
                    send_control_message(io, gateway, &ControlMessage::MailboxPut { mailbox, message })
                }
                // The next connection's watch delivers the request again.
                (Route::Gateway, None) => {}
            }
        }
        if take_due_timer(&mut self.invites.refresh_time, now) {
            let has_open_invites = self.refresh_issued_invites(now, io, gateway);
            if self.refresh_joins(now, io, gateway) || has_open_invites {
                self.invites.refresh_time = Some(now.monotonic + REFRESH_INTERVAL);
            }
        }
    }

    /// Watches the mailboxes of the unexpired invites, and returns whether there are any.
    fn refresh_issued_invites(&mut self, now: Time, io: &mut dyn Io, gateway: Option<ConnectionId>) -> bool {
        let now_ms = self.context.clock.get_time_ms(now);
        let is_obsolete = |invite: &IssuedInvite| {
            self.context.clock.has_passed(now, invite.get_rendezvous().expires_ms + RETENTION_MS)
        };
        for (mailbox, _) in self.invites.issued.extract_if(.., |_, invite| is_obsolete(invite)) {
            ISSUED_INVITES.delete(self.context.engine.get_store_mut(), &mailbox);
            device::ACCEPTANCES.delete(self.context.engine.get_store_mut(), &mailbox);
        }
        let Some(gateway) = gateway else { return false };
        let mut has_open_invites = false;
        for (&mailbox, _) in
            self.invites.issued.iter().filter(|(_, invite)| invite.get_rendezvous().expires_ms > now_ms)
        {
            has_open_invites = true;
            send_control_message(io, gateway, &ControlMessage::MailboxWatch { mailbox });
        }
        has_open_invites
    }
}
