//! The newcomer's end of a feed invite. The request is repeated, across restarts, until it has an outcome.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tangle_core::{Role, TangleId};
use tangle_store::Store;
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use super::Invites;
use super::ticket::{FeedTicket, InviteMessage};
use crate::error::log_failure;
use crate::node::DeviceNode;
use crate::node::values::Table;
use crate::{Error, JoinState, JoinStatus, Result};

/// By feed.
const JOINS: Table<Join> = Table::new("join/1/");

#[derive(Serialize, Deserialize)]
pub(super) struct Join {
    ticket: FeedTicket,
    /// Whether only this join made the person follow the feed, so that a refusal undoes that.
    is_new_feed: bool,
    outcome: Option<Result<Role, String>>,
}

pub(super) fn load_joins(store: &Store) -> BTreeMap<TangleId, Join> {
    JOINS.list(store).into_iter().map(|(_, join)| (join.ticket.feed, join)).collect()
}

impl Invites {
    /// Returns the name that an invite gave for a feed whose root may not have arrived.
    pub fn get_invited_feed_name(&self, feed: &TangleId) -> Option<String> {
        self.joins.get(feed).map(|join| join.ticket.feed_name.clone())
    }
}

impl DeviceNode {
    /// Adopts the invite's network if the device has none, follows its feed and asks for the role. Returns the feed.
    pub fn start_join(&mut self, now: Time, ticket: &str) -> Result<TangleId> {
        let ticket = FeedTicket::decode(ticket)?;
        ticket.rendezvous.check_expiry(self.context.clock.get_time_ms(now))?;
        if !self.context.identity.is_live_device() {
            return Err(Error::Forbidden(
                "joining a feed requires a key of level `standard` that has not been revoked".into(),
            ));
        }
        let feed = ticket.feed;
        let previous = self.invites.joins.get(&feed);
        let was_admitted = previous.is_some_and(|join| {
            join.ticket.rendezvous.secret == ticket.rendezvous.secret && matches!(join.outcome, Some(Ok(_)))
        });
        let is_new_feed =
            previous.is_some_and(|join| join.is_new_feed && join.outcome.is_none()) || !self.is_feed_followed(&feed);
        if was_admitted && self.context.find_role(feed)? < Some(ticket.role) {
            return Err(Error::Conflict("the invite has already been used by this person; ask for a new one".into()));
        }
        match ticket.rendezvous.network.clone() {
            Some(network) if self.gateway.network.is_none() => self.set_network(network)?,
            Some(network) => self.check_same_network(&network)?,
            None => {}
        }
        self.follow_feed(now, feed)?;
        let join = Join { ticket, is_new_feed, outcome: None };
        JOINS.put(self.get_store_mut(), feed.as_bytes(), &join);
        self.invites.joins.insert(feed, join);
        self.invites.refresh_time = Some(now.monotonic);
        self.complete_join(feed)?;
        Ok(feed)
    }

    /// Lists the latest join of each feed.
    pub fn list_joins(&self) -> Vec<JoinStatus> {
        self.invites.joins.keys().filter_map(|feed| self.get_join(feed)).collect()
    }

    pub fn get_join(&self, feed: &TangleId) -> Option<JoinStatus> {
        let join = self.invites.joins.get(feed)?;
        let state = match join.outcome.clone() {
            None => JoinState::Pending,
            Some(Ok(role)) => JoinState::Joined { role },
            Some(Err(reason)) => JoinState::Refused { reason },
        };
        Some(JoinStatus { feed: *feed, feed_name: join.ticket.feed_name.clone(), state })
    }

    /// Ends the join of `feed` if the role has arrived.
    pub(in crate::node) fn complete_join(&mut self, feed: TangleId) -> Result<()> {
        let Some(join) = self.invites.joins.get(&feed).filter(|join| !matches!(join.outcome, Some(Ok(_)))) else {
            return Ok(());
        };
        let invited_role = join.ticket.role;
        if let Some(role) = self.context.find_role(feed)?.filter(|role| *role >= invited_role) {
            self.set_join_outcome(feed, Ok(role));
        }
        Ok(())
    }

    fn set_join_outcome(&mut self, feed: TangleId, outcome: Result<Role, String>) {
        if let Some(join) = self.invites.joins.get_mut(&feed) {
            join.outcome = Some(outcome);
            JOINS.put(self.context.engine.get_store_mut(), feed.as_bytes(), join);
            self.context.record_change();
        }
    }

    fn refuse_join(&mut self, now: Time, feed: TangleId, reason: String) {
        self.set_join_outcome(feed, Err(reason));
        if self.invites.joins[&feed].is_new_feed && self.get_role(feed) == Ok(None) {
            log_failure("stop following a feed", self.unfollow_feed(now, feed));
        }
    }

    pub(super) fn handle_join_reply(&mut self, now: Time, mailbox: &MailboxId, bytes: &[u8]) {
        let mut tickets = self.invites.joins.values().filter(|join| join.outcome.is_none()).map(|join| &join.ticket);
        let Some(ticket) = tickets.find(|ticket| ticket.rendezvous.get_reply_mailbox() == *mailbox) else { return };
        let Some(InviteMessage::Closed { reason, admitted }) = ticket.rendezvous.open_message(bytes) else { return };
        if !admitted.contains(&ticket.rendezvous.compute_identity_tag(&self.context.identity.id)) {
            self.refuse_join(now, ticket.feed, reason);
        }
    }

    /// Sends the pending requests, and returns whether there are any.
    pub(super) fn refresh_joins(&mut self, now: Time, io: &mut dyn Io, gateway: Option<ConnectionId>) -> bool {
        let pending = self.invites.joins.values().filter(|join| join.outcome.is_none());
        let tickets: Vec<_> = pending.map(|join| join.ticket.clone()).collect();
        for FeedTicket { rendezvous, feed, .. } in &tickets {
            if !self.is_feed_followed(feed) {
                self.set_join_outcome(*feed, Err("the feed was left before the inviter answered".into()));
                continue;
            }
            // The grant may have been signed in time, while this device was offline.
            let has_caught_up = self.is_tangle_current(feed) || rendezvous.network.is_none();
            if has_caught_up && rendezvous.check_expiry(self.context.clock.get_time_ms(now)).is_err() {
                self.refuse_join(
                    now,
                    *feed,
                    "the invite expired before the inviter's device answered; ask for a new one".into(),
                );
                continue;
            }
            let request = InviteMessage::JoinRequest {
                identity: self.context.identity.id,
                identity_log: self.context.identity.encoded_log.clone(),
            };
            let request = ControlMessage::MailboxPut {
                mailbox: rendezvous.get_request_mailbox(),
                message: rendezvous.seal_message(&request),
            };
            if let Some(gateway) = gateway {
                send_control_message(
                    io,
                    gateway,
                    &ControlMessage::MailboxWatch { mailbox: rendezvous.get_reply_mailbox() },
                );
            }
            for connection in gateway.into_iter().chain(self.peers.list_live_connections()) {
                send_control_message(io, connection, &request);
            }
            for address in &rendezvous.addresses {
                self.peers.addresses.add_discovered(now, address.clone());
            }
        }
        !tickets.is_empty()
    }
}
