//! The inviting end of a feed invite.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PostId, TangleId};
use tangle_sync::Time;

use super::ticket::{FeedTicket, InviteMessage};
use super::{IssuedInvite, Route};
use crate::limits::{MAX_INVITE_LIFETIME, MAX_INVITE_USES};
use crate::node::DeviceNode;
use crate::node::access::check_grantable;
use crate::{Contact, Error, FeedInvite, InviteOptions, Result};

const INVITE_ID_LENGTH: usize = 10;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FeedInviteRecord {
    pub ticket: FeedTicket,
    max_use_count: u32,
    use_count: u32,
    is_withdrawn: bool,
    /// Includes those who had the role already. A request stays in the mailbox, and must not undo a later removal.
    admitted: BTreeSet<IdentityId>,
}

impl FeedInviteRecord {
    pub fn has_admitted(&self, identity: &IdentityId) -> bool {
        self.admitted.contains(identity)
    }

    fn describe(&self) -> FeedInvite {
        let mut id = PostId::from_bytes(self.ticket.rendezvous.get_request_mailbox()).to_string();
        id.truncate(INVITE_ID_LENGTH);
        FeedInvite {
            id,
            ticket: self.ticket.encode(),
            feed: self.ticket.feed,
            role: self.ticket.role,
            expires_ms: self.ticket.rendezvous.expires_ms,
            max_use_count: self.max_use_count,
            use_count: self.use_count,
            is_withdrawn: self.is_withdrawn,
        }
    }

    fn get_closing_reason(&self) -> Option<String> {
        if self.is_withdrawn {
            return Some("the invite has been withdrawn; ask for a new one".into());
        }
        (self.use_count >= self.max_use_count).then(|| "the invite has already been used; ask for a new one".into())
    }
}

impl DeviceNode {
    /// Issues an invite to `feed`. This device signs the grants, when it is online and sees the requests.
    pub fn invite_to_feed(&mut self, now: Time, feed: TangleId, options: InviteOptions) -> Result<FeedInvite> {
        self.check_admin(feed)?;
        check_options(&options)?;
        let mut rendezvous = self.create_rendezvous(now, options.lifetime)?;
        if rendezvous.network.is_some() {
            // The code stays short, and tells a stranger nothing of where the inviter is.
            rendezvous.addresses.clear();
        }
        let feed_name = self.get_feed(feed)?.name.unwrap_or_default();
        let record = FeedInviteRecord {
            ticket: FeedTicket { rendezvous, feed, feed_name, role: options.role },
            max_use_count: options.max_use_count,
            use_count: 0,
            is_withdrawn: false,
            admitted: BTreeSet::new(),
        };
        let invite = record.describe();
        self.store_invite(IssuedInvite::Feed(record));
        Ok(invite)
    }

    /// Lists the invites to `feed` that this device has issued, by expiry.
    pub fn list_feed_invites(&self, feed: TangleId) -> Result<Vec<FeedInvite>> {
        self.check_followed(&feed)?;
        let mut invites: Vec<_> = self.list_invite_records(feed).map(FeedInviteRecord::describe).collect();
        invites.sort_by_key(|invite| invite.expires_ms);
        Ok(invites)
    }

    /// Withdraws the invite with the ID or ticket `invite`. Those whom it has admitted stay members.
    pub fn withdraw_feed_invite(&mut self, feed: TangleId, invite: &str) -> Result<()> {
        let secret = FeedTicket::decode(invite).ok().map(|ticket| ticket.rendezvous.secret);
        let is_named = |record: &&FeedInviteRecord| {
            secret == Some(record.ticket.rendezvous.secret) || record.describe().id.eq_ignore_ascii_case(invite.trim())
        };
        let record = self.list_invite_records(feed).find(is_named).cloned();
        let record =
            record.ok_or_else(|| Error::NotFound(format!("this device has issued no such invite to feed {feed}")))?;
        self.update_feed_invite(FeedInviteRecord { is_withdrawn: true, ..record });
        Ok(())
    }

    fn list_invite_records(&self, feed: TangleId) -> impl Iterator<Item = &FeedInviteRecord> {
        self.invites.issued.values().filter_map(move |invite| match invite {
            IssuedInvite::Feed(record) if record.ticket.feed == feed => Some(record),
            _ => None,
        })
    }

    /// Stores `record`. If it is closed, leaves the reason in the mailbox for those who come while this device is offline.
    fn update_feed_invite(&mut self, record: FeedInviteRecord) {
        self.store_invite(IssuedInvite::Feed(record.clone()));
        if let Some(reason) = record.get_closing_reason() {
            self.send_closed(Route::Gateway, &record, reason);
        }
    }

    fn send_closed(&mut self, route: Route, record: &FeedInviteRecord, reason: String) {
        let rendezvous = &record.ticket.rendezvous;
        let admitted = record.admitted.iter().map(|identity| rendezvous.compute_identity_tag(identity)).collect();
        self.queue_reply(route, rendezvous, &InviteMessage::Closed { reason, admitted });
    }

    pub(super) fn handle_join_request(
        &mut self,
        now: Time,
        route: Route,
        mut record: FeedInviteRecord,
        identity: IdentityId,
        identity_log: Bytes,
    ) -> Result<()> {
        let FeedTicket { feed, role, .. } = record.ticket;
        let is_expired = record.ticket.rendezvous.check_expiry(self.context.clock.get_time_ms(now)).is_err();
        let reason = (record.get_closing_reason())
            .or_else(|| is_expired.then(|| "the invite has expired; ask for a new one".into()))
            .or_else(|| {
                self.check_admin(feed)
                    .err()
                    .map(|_| "the inviter is no longer an admin of the feed; ask another admin".into())
            });
        if let Some(reason) = reason {
            self.send_closed(route, &record, reason);
            return Ok(());
        }
        let contact = Contact::from_encoded_log(identity_log)?;
        if contact.identity != identity {
            return Err(Error::InvalidInput(format!(
                "the request of {identity} has the identity log of {}",
                contact.identity
            )));
        }
        if self.inspect_feed(feed, |graph| graph.get_role(&identity))? < Some(role) {
            self.grant_role(now, feed, vec![contact], role)?;
            record.use_count += 1;
        }
        record.admitted.insert(identity);
        self.update_feed_invite(record);
        Ok(())
    }
}

fn check_options(options: &InviteOptions) -> Result<()> {
    let InviteOptions { role, lifetime, max_use_count } = *options;
    let message = if !(1..=MAX_INVITE_USES).contains(&max_use_count) {
        format!("the use count is {max_use_count}; expected 1 to {MAX_INVITE_USES}")
    } else if lifetime.is_zero() || lifetime > MAX_INVITE_LIFETIME {
        format!("the lifetime is {} s; expected up to {} s", lifetime.as_secs(), MAX_INVITE_LIFETIME.as_secs())
    } else {
        return check_grantable(role);
    };
    Err(Error::InvalidInput(message))
}
