//! Invites, for a new device of the person or for a newcomer to a feed.
//!
//! The invitee puts a request in the invite's mailbox at the relays, or sends it to a device directly. Whoever may
//! answer signs the `add_key` or `grant` when it sees the request, so the two need not be online together.
//!
//! `pairing` answers device invites, and `pairing_request` uses them. `app_request` gets one to an app.
//!
//! Feed invites are posts of their feed: `ledger` reads them, `sharing` gives their
//! keys to the admins, and `answer` and `batch` handle requests. `approvals` keeps those that wait for an admin.
//! `reservations` is the rule for spending uses, which `waiting` and `confirmations` carry out.
//! `probes` answers without an invite's keys, and `late_grants` reports the grants that are uploaded late.
//!
//! `plan` is the rule for the person's own joins and leaves. `facts` reads its input, and `join`, `attempt` and `leaves` act on its output.
//! `grant_lookups` finds the late grants whose reports the device has not received.
//!
//! `orphaned_epochs` shares the mailboxes, for the envelopes of a revoked device.

mod answer;
mod app_request;
mod approvals;
mod attempt;
mod batch;
mod body;
mod confirmations;
mod facts;
mod grant_lookups;
mod join;
mod late_grants;
mod leaves;
mod ledger;
mod lookups;
mod mailbox;
mod message;
mod migration;
mod operations;
mod orphaned_epochs;
mod pairing;
mod pairing_request;
mod plan;
#[cfg(test)]
mod plan_tests;
mod policy;
mod probes;
mod record;
mod reservations;
mod sharing;
#[cfg(test)]
mod tests;
mod ticket;
pub(super) mod uses;
#[cfg(test)]
mod vectors;
mod waiting;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tangle_core::{Role, TangleId};
use tangle_sync::{ConnectionId, Io, MailboxId, Time};

use self::answer::Answerer;
pub use self::app_request::AppRequest;
pub(super) use self::app_request::ApprovalWait;
use self::confirmations::Confirmations;
use self::join::Joins;
use self::late_grants::LateGrants;
use self::ledger::Ledger;
use self::lookups::Lookups;
use self::mailbox::Mailboxes;
pub(super) use self::mailbox::Route;
use self::message::Answer;
use self::orphaned_epochs::OrphanedEpochs;
use self::pairing::DeviceInvites;
pub use self::pairing_request::PairingGrant;
pub(super) use self::pairing_request::PairingRequest;
pub(super) use self::plan::Request;
use self::record::InviteRecord;
use self::sharing::KeySharing;
pub use self::ticket::get_invite_network;
pub(super) use self::uses::{index_invited_grants, list_announcement_candidates};
use super::Context;
use super::feed_list::FeedList;
use super::gateway::Gateway;
use super::outbox::Outbox;
use super::peer::Peers;
use super::subscriptions::Subscriptions;
use crate::error::log_failure;
use crate::{InviteState, Result};

/// An invite's record is deleted this long after it has expired.
const RETENTION_MS: u64 = 7 * 24 * 3600 * 1000;
/// The notice of a closed invite is put in its mailbox again after this long, before the relays delete it.
const NOTICE_INTERVAL_MS: u64 = 7 * 24 * 3600 * 1000;

/// What invites read of the device's connections.
pub(super) struct Connectivity<'a> {
    pub gateway: &'a Gateway,
    pub subscriptions: &'a Subscriptions,
    pub peers: &'a Peers,
    pub outbox: &'a Outbox,
}

impl Connectivity<'_> {
    /// Iterates over the connections that carry requests to join.
    fn iterate_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.gateway.get_trusted_connection().into_iter().chain(self.peers.list_live_connections())
    }

    /// Tells whether waiting for a relay would bring no more of `tangle`.
    fn is_caught_up(&self, tangle: &TangleId) -> bool {
        self.subscriptions.is_synced(tangle) || !self.gateway.is_relay_expected()
    }

    /// Like `is_caught_up`, but false for a device that is connected to nobody.
    fn has_source(&self, tangle: &TangleId) -> bool {
        self.subscriptions.is_synced(tangle)
            || !self.gateway.is_relay_expected() && self.peers.list_live_connections().next().is_some()
    }
}

fn is_admin_device(context: &mut Context, feed: TangleId) -> Result<bool> {
    Ok(context.identity.is_live_device() && context.find_role(feed)? >= Some(Role::Admin))
}

pub(super) struct Invites {
    device_invites: DeviceInvites,
    ledger: Ledger,
    sharing: KeySharing,
    answerer: Answerer,
    pub joins: Joins,
    mailboxes: Mailboxes,
    orphaned_epochs: OrphanedEpochs,
    pub lookups: Lookups,
}

impl Invites {
    pub fn load(context: &mut Context, feed_list: &mut FeedList) -> Self {
        let mut ledger = Ledger::load(context.get_store_mut());
        migration::migrate_records(context, &mut ledger, feed_list);
        let mut sharing = KeySharing::default();
        ledger.iterate_records().for_each(|(_, record)| sharing.schedule_feed(record.feed, false));
        Self {
            device_invites: DeviceInvites::load(context.get_store()),
            answerer: Answerer::new(context, LateGrants::load(context.get_store()), &ledger),
            ledger,
            sharing,
            joins: Joins::load(context.get_store()),
            mailboxes: Mailboxes::default(),
            orphaned_epochs: OrphanedEpochs::default(),
            lookups: Lookups::default(),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.ledger.retry_time,
            self.sharing.get_next_timeout(),
            self.answerer.get_next_timeout(),
            self.answerer.late_grants.get_next_timeout(),
            self.answerer.confirmations.get_next_timeout(),
            self.joins.get_next_timeout(),
            self.mailboxes.get_next_timeout(),
            self.orphaned_epochs.get_next_timeout(),
            self.lookups.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub fn get_confirmations_mut(&mut self) -> &mut Confirmations {
        &mut self.answerer.confirmations
    }

    /// Returns the name that an invite gave for a feed whose root may not have arrived.
    pub fn get_invited_feed_name(&self, feed: &TangleId) -> Option<String> {
        self.joins.get_status(feed).map(|join| join.feed_name)
    }

    /// Returns the addresses of inviters that the node should connect to, each with the time until which it should.
    pub fn take_addresses(&mut self) -> Vec<(String, Duration)> {
        std::mem::take(&mut self.joins.addresses)
    }

    /// Takes in the entries `range` of `tangle`, before their commit.
    pub fn handle_append(&mut self, context: &mut Context, tangle: TangleId, range: Range<u32>) -> Result<()> {
        self.ledger.handle_append(context.get_store_mut(), tangle, range.clone());
        let feeds: BTreeSet<_> = match tangle == context.identity.id {
            true => self.ledger.iterate_records().map(|(_, record)| record.feed).collect(),
            false => self.ledger.iterate_feed_records(tangle).take(1).map(|_| tangle).collect(),
        };
        if feeds.is_empty() {
            return Ok(());
        }
        let signers: BTreeSet<_> = context.get_store_mut().read_uncommitted_graph(&tangle, |graph| {
            let posts =
                graph.iterate_control_posts(range).filter(|post| *post.kind() != tangle_core::Kind::IdentityMerge);
            posts.map(|post| post.header().key).collect()
        })?;
        if !signers.is_empty() {
            feeds.into_iter().for_each(|feed| self.sharing.schedule_feed(feed, signers.contains(&context.key)));
        }
        Ok(())
    }

    /// Acts on committed control posts of `feed` from other devices.
    pub fn handle_control_posts(&mut self, feed: TangleId) {
        self.joins.schedule_feed(feed);
    }

    /// Repeats the requests and watches, which the lost home may have been the only one to get.
    pub fn handle_home_loss(&mut self) {
        self.joins.repeat_requests();
        self.mailboxes.repeat_watches();
    }

    /// Takes in the invites of `feed` that an earlier release has skipped.
    pub fn read_skipped_posts(&mut self, context: &mut Context, feed: TangleId) -> Result<()> {
        if context.get_store().get_committed_log(&feed).is_empty() {
            return Ok(());
        }
        self.ledger.read_skipped_posts(context, feed)?;
        if self.ledger.iterate_feed_records(feed).next().is_some() {
            self.sharing.schedule_feed(feed, false);
        }
        Ok(())
    }

    pub fn handle_damage(&mut self, context: &mut Context, tangle: TangleId) {
        self.ledger.handle_renumbering(context.get_store_mut(), tangle);
    }

    pub fn handle_following_change(&mut self, context: &mut Context, feed: TangleId) {
        self.joins.schedule_feed(feed);
        if self.ledger.iterate_feed_records(feed).next().is_some() {
            // The store may drop a feed that is not followed.
            self.ledger.handle_renumbering(context.get_store_mut(), feed);
            self.ledger.has_changed = true;
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        now: Time,
        connectivity: &Connectivity,
        route: Route,
        mailbox: &MailboxId,
        message: &[u8],
    ) {
        if let Some(id) = self.ledger.find_by_mailbox(mailbox) {
            if let Some(record) = self.ledger.get_record(&id).filter(|record| record.keys.is_none()) {
                // The node repeats a parked step.
                let result = probes::answer_probe(context, &mut self.mailboxes, record, route, message);
                if !result.as_ref().is_err_and(crate::Error::is_loading) {
                    log_failure("answer a probe", result);
                }
                return;
            }
            if !self.ledger.apply_cancellation(id, message) && !self.ledger.apply_unsigned_request(context, id, message)
            {
                self.answerer.add_request(now, id, route, message);
            }
            return;
        }
        self.joins.handle_message(context, mailbox, message);
        self.orphaned_epochs.handle_message(context, now, mailbox, message);
        let result = self.device_invites.handle_message(context, now, connectivity, route, mailbox, message);
        if result.as_ref().is_err_and(crate::Error::is_loading) {
            return;
        }
        if let Some((mailbox, reply)) = log_failure("answer a new device", result).flatten() {
            self.mailboxes.queue_reply(context, route, mailbox, reply);
        }
    }

    pub fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        connectivity: &Connectivity,
        feed_list: &mut FeedList,
    ) {
        self.ledger.read_posts(context, now).into_iter().for_each(|feed| self.sharing.schedule_feed(feed, false));
        self.ledger.retry_envelopes(context);
        self.answerer.discard_requests(|id| {
            self.ledger.get_record(id).is_none_or(|InviteRecord { feed, .. }| {
                feed_list.is_left(feed)
                    || !feed_list.is_followed(feed) && connectivity.subscriptions.get_refusal(feed).is_some()
            })
        });
        // An unfollowed feed is synced only while it has requests.
        for record in self.answerer.iterate_invites().filter_map(|id| self.ledger.get_record(id)) {
            if !feed_list.is_followed(&record.feed) {
                self.lookups.look_up_identity(now, record.feed);
            }
        }
        self.answerer.flush(context, now, connectivity, &mut self.ledger, &mut self.mailboxes, &mut self.lookups);
        self.answerer.confirmations.request_receipts(now, io, connectivity);
        self.sharing.flush(context, now, connectivity, &mut self.ledger);
        self.joins.flush(context, now, io, connectivity, feed_list);
        self.answerer.late_grants.flush(context, now, io, connectivity);
        let gateway = connectivity.gateway.get_trusted_connection();
        self.orphaned_epochs.flush(context, now, io, gateway);
        let changes = [
            &mut self.device_invites.has_changed,
            &mut self.orphaned_epochs.has_changed,
            &mut self.ledger.has_changed,
            &mut self.joins.has_changed,
        ];
        if changes.map(std::mem::take).contains(&true) || self.mailboxes.are_watches_due(now, gateway) {
            if gateway.is_some() {
                self.delete_expired_records(context, now);
                match tangle_store::Store::try_step(context, |context| self.queue_notices(context, now, feed_list)) {
                    Some(result) => _ = log_failure("announce that an invite is closed", result),
                    None => self.ledger.has_changed = true,
                }
            }
            self.mailboxes.set_watches(now, io, gateway, self.list_mailboxes(context, now, feed_list));
        }
        self.mailboxes.send_messages(context, io, gateway);
    }

    /// Iterates over the invites that this device can answer and that have not expired for certain.
    fn iterate_answerable<'a>(
        &'a self,
        context: &Context,
        now: Time,
        feed_list: &FeedList,
    ) -> impl Iterator<Item = &'a InviteRecord> {
        self.ledger.iterate_records().map(|(_, record)| record).filter(move |record| {
            record.keys.is_some()
                && !feed_list.is_left(&record.feed)
                && !context.clock.has_passed(now, record.terms.expires_ms)
        })
    }

    /// Lists the feeds with a recent request to join and, unless `is_relay_expected`, those with an open invite.
    pub fn list_feeds_to_answer(
        &self,
        context: &Context,
        now: Time,
        feed_list: &FeedList,
        is_relay_expected: bool,
    ) -> Vec<TangleId> {
        let records = self.iterate_answerable(context, now, feed_list).filter(|record| {
            self.lookups.contains(&record.feed) || !is_relay_expected && record.state == InviteState::Open
        });
        records.map(|record| record.feed).collect()
    }

    /// Lists the mailboxes to watch. Those that no other device is sure to watch come first.
    fn list_mailboxes(&self, context: &Context, now: Time, feed_list: &FeedList) -> Vec<MailboxId> {
        let mut records: Vec<_> = self.iterate_answerable(context, now, feed_list).collect();
        records.sort_by_key(|record| (record.state, record.issuer_key != context.key));
        let request_mailboxes = records.iter().filter_map(|record| Some(record.keys.as_ref()?.get_request_mailbox()));
        let legacy_mailboxes =
            records.iter().filter_map(|record| Some(record.get_legacy_rendezvous()?.get_request_mailbox()));
        let own_mailboxes = self.device_invites.iterate_mailboxes(context, now).chain(self.joins.iterate_mailboxes());
        let keyless_records = self.ledger.iterate_records().map(|(_, record)| record).filter(|record| {
            record.answers_probes
                && record.keys.is_none()
                && feed_list.is_followed(&record.feed)
                && !context.clock.has_passed(now, record.terms.expires_ms)
        });
        let probe_mailboxes =
            keyless_records.map(|record| probes::derive_probe_key(&record.terms.request_key).public_key().0);
        own_mailboxes
            .chain(request_mailboxes)
            .chain(legacy_mailboxes)
            .chain(self.orphaned_epochs.iterate_mailboxes())
            .chain(probe_mailboxes)
            .collect()
    }

    /// Leaves the reason why each invite is closed, for those who use it while no admin is online.
    fn queue_notices(&mut self, context: &mut Context, now: Time, feed_list: &FeedList) -> Result<()> {
        let now_ms = context.clock.get_time_ms(now);
        let records = self.iterate_answerable(context, now, feed_list).filter(|record| {
            record.state != InviteState::Open
                && record.notice_time_ms.is_none_or(|time| time.abs_diff(now_ms) >= NOTICE_INTERVAL_MS)
        });
        for id in Vec::from_iter(records.map(InviteRecord::compute_id)) {
            let record = self.ledger.refresh_record(context, id)?;
            let (Some(keys), Some(reason)) = (&record.keys, record.get_refusal(now_ms)) else { continue };
            let exempt = record.admitted.iter().filter(|_| record.state == InviteState::UsedUp);
            let exempt = exempt.map(|identity| keys.notice_secret.compute_identity_tag(identity)).collect();
            let notice_key = keys.notice_secret.derive_key().public_key();
            if let Some(message) = (Answer::Refused { reason, exempt }).seal_message(keys, &notice_key) {
                self.mailboxes.queue_reply(context, Route::Gateway, notice_key.0, message);
            }
            self.ledger.update_record(context, id, |record| record.notice_time_ms = Some(now_ms));
        }
        Ok(())
    }

    fn delete_expired_records(&mut self, context: &mut Context, now: Time) {
        let Context { engine, clock, .. } = context;
        let is_obsolete = |expires_ms: u64| clock.has_passed(now, expires_ms.saturating_add(RETENTION_MS));
        self.ledger.delete_records(engine.get_store_mut(), |record| is_obsolete(record.terms.expires_ms));
        self.device_invites.delete_records(engine.get_store_mut(), is_obsolete);
        self.answerer.approvals.delete_applications(engine.get_store_mut(), |id| self.ledger.get_record(id).is_none());
    }
}
