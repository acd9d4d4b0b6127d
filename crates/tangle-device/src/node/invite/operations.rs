//! The node's methods for feed invites and joins.

use std::time::Duration;

use rand::Rng;
use tangle_core::{Graph, IdentityId, NetworkTicket, Role, SecretKey, TangleId};
use tangle_sync::Time;

use super::body::InviteBody;
use super::is_admin_device;
use super::policy::is_excluded;
use super::record::InviteRecord;
use super::ticket::{FeedOffer, FeedTicket, Rendezvous};
use crate::limits::{MAX_INVITE_LIFETIME, MAX_INVITE_USES, MAX_OPEN_INVITES};
use crate::node::DeviceNode;
use crate::{FeedInvite, InviteError, InviteOptions, InviteState, JoinRefusal, JoinState, JoinStatus, Result};

/// The relay addresses that a device keeps from the invites that it has used.
const MAX_TICKET_ADDRESSES: usize = 8;

impl DeviceNode {
    /// Starts to sync the identity logs of the admins of `feed`, so that an invite reaches their newest devices at once.
    /// Returns the admins.
    pub fn look_up_admins(&mut self, now: Time, feed: TangleId) -> Result<Vec<IdentityId>> {
        self.check_admin(feed)?;
        let admins = self.get_store_mut().read_graph(&feed, Graph::list_admins)?;
        let admins: Vec<_> = admins.into_iter().map(|admin| admin.identity).collect();
        admins.iter().for_each(|&admin| self.invites.lookups.look_up_identity(now, admin));
        Ok(admins)
    }

    /// Issues an invite to `feed`. Any admin's device signs the grants, when it is online and sees the requests.
    pub fn invite_to_feed(&mut self, now: Time, feed: TangleId, options: InviteOptions) -> Result<FeedInvite> {
        self.check_admin(feed)?;
        check_options(&options)?;
        let now_ms = self.context.clock.get_time_ms(now);
        let is_own_and_open =
            |record: &InviteRecord| record.ticket.is_some() && record.get_state(now_ms) == InviteState::Open;
        let open_count = self.invites.ledger.iterate_records().filter(|(_, record)| is_own_and_open(record)).count();
        let mut rendezvous = self.create_rendezvous(now, options.lifetime, open_count)?;
        if rendezvous.network.is_some() {
            // The code stays short, and tells a stranger nothing of where the inviter is.
            rendezvous.addresses.clear();
        }
        let feed_name = self.read_feed_profile(feed)?.name.or(self.get_feed(feed)?.name).unwrap_or_default();
        let answer_key = SecretKey::generate(&mut self.context.rng);
        let offer = FeedOffer { rendezvous, feed, feed_name, role: options.role };
        let ticket = FeedTicket { offer, answer_key: answer_key.public_key() };
        let text = ticket.encode();
        let mut record = InviteRecord::from_ticket(&self.context, ticket, answer_key, options.max_use_count);
        record.declined_tags = options.needs_approval.then(Default::default);
        let invite = record.describe_invite(now_ms, text);
        self.invites.ledger.announce_invite(&mut self.context, now, record)?;
        if let Some(predecessor) = self.get_successors().find_predecessor(&feed) {
            // This post shows which of the predecessor's removals the invite has seen, so it needs the invite's time.
            self.run_step(now, predecessor, "anchor an invite", move |node, _| {
                node.context.link_identity_log(now, predecessor)
            });
        }
        self.invites.sharing.schedule_feed(feed, true);
        self.propagate_changes(now);
        Ok(invite)
    }

    /// Lists the invites to `feed` by expiry: all for an admin, and otherwise the person's own. Only the issuing device
    /// has an invite's ticket.
    pub fn list_feed_invites(&mut self, now: Time, feed: TangleId) -> Result<Vec<FeedInvite<Option<String>>>> {
        self.check_followed(&feed)?;
        let (context, ledger) = (&mut self.context, &mut self.invites.ledger);
        let (is_admin, now_ms) = (is_admin_device(context, feed)?, context.clock.get_time_ms(now));
        let records =
            ledger.iterate_feed_records(feed).filter(|(_, record)| is_admin || record.issuer == context.identity.id);
        let mut invites = Vec::new();
        for id in Vec::from_iter(records.map(|(id, _)| id)) {
            let record = ledger.refresh_record(context, id)?;
            let mut invite = record.describe_invite(now_ms, record.ticket.as_ref().map(FeedTicket::encode));
            let store = context.get_store_mut();
            for identity in record.unconfirmed_identities.iter().filter(|_| invite.state == InviteState::Open) {
                if store.read_graph(&feed, |graph| graph.get_role(identity))? < Some(invite.role)
                    && !is_excluded(store, record, identity)?
                {
                    invite.unconfirmed_identities.push(*identity);
                }
            }
            invites.push(invite);
        }
        invites.sort_by_key(|invite| invite.expires_ms);
        Ok(invites)
    }

    /// Withdraws the invite with the ID or ticket `invite`. Those whom it has admitted stay members.
    pub fn withdraw_feed_invite(&mut self, now: Time, feed: TangleId, invite: &str) -> Result<()> {
        self.check_admin(feed)?;
        let request_key = FeedTicket::decode(invite).ok().map(|ticket| ticket.derive_request_key().public_key());
        let records = self.invites.ledger.iterate_feed_records(feed).filter(|(_, record)| {
            request_key == Some(record.terms.request_key)
                || record.format_short_id().eq_ignore_ascii_case(invite.trim())
        });
        let matches: Vec<_> = records.map(|(id, record)| (id, record.state)).collect();
        if matches.is_empty() {
            return Err(InviteError::UnknownInvite { feed }.into());
        }
        let mut ids = matches.into_iter().filter(|(_, state)| *state != InviteState::Withdrawn);
        let result = ids.try_for_each(|(id, _)| {
            self.invites.ledger.post_body(&mut self.context, now, id, InviteBody::Withdrawal(id))
        });
        self.propagate_changes(now);
        result
    }

    /// Counts the invites through which this device may still admit a person or a device.
    pub fn count_open_invites(&self, now: Time) -> usize {
        let records = self.invites.iterate_answerable(&self.context, now, &self.feed_list);
        records.filter(|record| record.state <= InviteState::UsedUp).count()
            + self.invites.device_invites.iterate_mailboxes(&self.context, now).count()
    }

    /// Leaves the requests to join that arrive from now on unanswered, until the device starts again.
    pub fn disable_invite_answers(&mut self) {
        self.invites.answerer.is_disabled = true;
    }

    /// Tells whether the device has requests to join that it has yet to answer.
    pub fn is_answering_invites(&self) -> bool {
        self.invites.answerer.has_requests() || self.invites.mailboxes.has_queued_messages()
    }

    /// Tells whether the device is fetching a feed that was left, in which the person may have a role to give up.
    pub fn is_checking_departures(&self) -> bool {
        self.is_relay_expected() && self.invites.joins.leaves.is_checking_feeds(&self.subscriptions)
    }

    /// Adopts the invite's network if the device has none, follows its feed and asks for the role. Returns the feed.
    pub fn start_join(&mut self, now: Time, ticket: &str) -> Result<TangleId> {
        let ticket = FeedTicket::decode(ticket)?;
        let FeedOffer { ref rendezvous, feed, .. } = ticket.offer;
        if self.context.clock.has_passed(now, rendezvous.expires_ms) {
            return Err(JoinRefusal::Expired.into());
        }
        if !self.context.identity.is_live_device() {
            return Err(JoinRefusal::KeyNotAllowed.into());
        }
        if let Some(network) = rendezvous.network.clone() {
            self.add_relay_addresses(network)?;
        }
        let result = self.invites.joins.start_join(&mut self.context, now, &mut self.feed_list, ticket);
        self.propagate_changes(now);
        result.map(|()| feed)
    }

    /// Lists the latest join of each feed.
    pub fn list_joins(&self) -> Vec<JoinStatus> {
        self.invites.joins.iterate_feeds().filter_map(|feed| self.get_join(feed)).collect()
    }

    /// Like [`Self::list_joins`], but a join is pending until its grant is on disk, where reads see it.
    pub(crate) fn list_committed_joins(&mut self) -> Result<Vec<JoinStatus>> {
        let (mut joins, identity) = (self.list_joins(), self.context.identity.id);
        for join in &mut joins {
            if let JoinState::Joined { role } = join.state
                && self.get_store().is_graph_open(&join.feed)
                && self.context.find_role(join.feed)? >= Some(role)
                && self.get_store_mut().read_graph(&join.feed, |graph| graph.get_role(&identity))? < Some(role)
            {
                join.state = JoinState::Pending;
            }
        }
        Ok(joins)
    }

    pub fn get_join(&self, feed: &TangleId) -> Option<JoinStatus> {
        let join = self.invites.joins.get_status(feed)?;
        let is_cut_off =
            join.state == JoinState::Pending && self.gateway.uses_relays() && !self.gateway.is_relay_expected();
        let refusal = self.gateway.get_refusal().filter(|_| is_cut_off);
        let error = self.gateway.get_last_error().filter(|_| is_cut_off && refusal.is_none());
        let relay_refusal = refusal.map(|refusal| refusal.reason.clone());
        // A grant follows its ancestors.
        let is_downloading = join.state == JoinState::Pending
            && self.gateway.is_connected()
            && self.subscriptions.is_syncing(feed)
            && !self.get_store().get_committed_log(feed).is_empty();
        Some(JoinStatus { is_downloading, relay_error: error.map(str::to_owned), relay_refusal, ..join })
    }

    /// Forgets the join of `feed`, which must have ended.
    pub fn dismiss_join(&mut self, feed: TangleId) -> Result<()> {
        let is_dismissed = self.invites.joins.dismiss_join(&mut self.context, feed);
        if is_dismissed { Ok(()) } else { Err(InviteError::UnknownJoin { feed }.into()) }
    }

    /// `open_count` is the number of this device's open invites of the same kind.
    pub(super) fn create_rendezvous(&mut self, now: Time, lifetime: Duration, open_count: usize) -> Result<Rendezvous> {
        if open_count >= MAX_OPEN_INVITES {
            return Err(InviteError::TooManyInvites { limit: MAX_OPEN_INVITES }.into());
        }
        let (network, addresses) = (self.gateway.create_invite_network_ticket(), self.peers.listen_addresses.clone());
        if network.is_none() && addresses.is_empty() {
            return Err(InviteError::UnreachableInviter.into());
        }
        let expires_ms = self.context.clock.get_time_ms(now).saturating_add(lifetime.as_millis() as u64);
        Ok(Rendezvous { secret: self.context.rng.random(), expires_ms, network, addresses })
    }

    /// Either the invite's relays or those that the device knows may have been replaced, so it tries both.
    fn add_relay_addresses(&mut self, mut network: NetworkTicket) -> Result<()> {
        self.gateway.check_same_network(&network)?;
        let mut known_addresses = self.gateway.network.clone().map(|known| known.addresses).unwrap_or_default();
        if self.gateway.is_connected() || network.addresses.iter().all(|address| known_addresses.contains(address)) {
            return Ok(());
        }
        known_addresses.retain(|address| !network.addresses.contains(address));
        network.addresses.extend(known_addresses.into_iter().take(MAX_TICKET_ADDRESSES));
        self.check_may_join_network()?;
        self.gateway.set_network(&mut self.context, network)
    }
}

fn check_options(options: &InviteOptions) -> Result<(), InviteError> {
    let InviteOptions { role, lifetime, max_use_count, .. } = *options;
    if !(1..=MAX_INVITE_USES).contains(&max_use_count) {
        return Err(InviteError::InvalidUseCount { max_use_count, limit: MAX_INVITE_USES });
    }
    if lifetime.is_zero() || lifetime > MAX_INVITE_LIFETIME {
        return Err(InviteError::InvalidLifetime { seconds: lifetime.as_secs(), limit: MAX_INVITE_LIFETIME.as_secs() });
    }
    if role == Role::Owner { Err(InviteError::OwnerRole) } else { Ok(()) }
}
