//! Confirms this device's reservations: two homes sign for each, and then the feed becomes current on a new channel.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{PostId, PublicKey, Receipt, TangleId};
use tangle_sync::placement::list_homes;
use tangle_sync::{Io, Time};

use super::Connectivity;
use super::body::InviteId;
use super::ledger::Ledger;
use super::record::InviteRecord;
use super::reservations::{Reserver, UseState};
use crate::limits::RECEIPT_RETRY_INTERVAL;
use crate::node::outbox::send_receipt_requests;
use crate::node::{Context, take_due_timer};

enum Phase {
    /// With the relays that have signed a receipt.
    Saving(BTreeSet<PublicKey>),
    Reading,
    Confirmed,
}

#[derive(Default)]
pub(in crate::node) struct Confirmations {
    posts: BTreeMap<PostId, (InviteId, TangleId, Phase)>,
    retry_time: Option<Duration>,
    /// The invites with a reservation that is saved, but not by two homes.
    blocked_invites: BTreeSet<InviteId>,
    /// The feeds whose channels the node must replace before the next flush.
    pub feeds_to_reopen: BTreeSet<TangleId>,
}

impl Confirmations {
    pub(super) fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time
    }

    pub fn is_awaited(&self, receipt: &Receipt) -> bool {
        !self.posts.is_empty()
            && receipt.post_ids.iter().any(|id| matches!(self.posts.get(id), Some((.., Phase::Saving(_)))))
    }

    /// Takes a verified receipt.
    pub fn handle_receipt(&mut self, receipt: &Receipt) {
        for id in &receipt.post_ids {
            if let Some((.., Phase::Saving(relays))) = self.posts.get_mut(id) {
                relays.insert(receipt.relay_key);
            }
        }
    }

    /// Tells whether `feed` is behind only because its channel was replaced for a confirmation.
    pub(super) fn is_reading(&self, feed: &TangleId) -> bool {
        self.posts.values().any(|(_, other, phase)| other == feed && matches!(phase, Phase::Reading))
    }

    /// Starts to confirm the reservations of `key` in `record`, which must be committed.
    pub(super) fn track_reservations(&mut self, record: &InviteRecord, key: &PublicKey) {
        for (post, _) in record.reservations.posts.iter().filter(|(_, reservation)| reservation.signer == *key) {
            self.posts.entry(*post).or_insert_with(|| {
                self.retry_time = Some(Duration::ZERO);
                (record.compute_id(), record.feed, Phase::Saving(BTreeSet::new()))
            });
        }
    }

    pub(super) fn read_use_state(
        &self,
        context: &Context,
        connectivity: &Connectivity,
        record: &InviteRecord,
    ) -> UseState {
        let mut reservers = BTreeMap::new();
        for (post, reservation) in &record.reservations.posts {
            let reserver = match self.posts.get(post) {
                _ if reservation.signer != context.key => Reserver::OtherDevice,
                Some((.., Phase::Confirmed)) => Reserver::Confirmed,
                _ => Reserver::ThisDevice,
            };
            for tag in &reservation.tags {
                reservers.entry(*tag).and_modify(|other| *other = reserver.max(*other)).or_insert(reserver);
            }
        }
        UseState {
            max_use_count: record.terms.max_use_count,
            use_count: record.count_uses(),
            is_held: record.reservations.is_held(),
            share: record.reservations.get_share(),
            is_issuer: record.issuer_key == context.key,
            is_current: connectivity.subscriptions.is_current(&record.feed)
                && (self.blocked_invites.is_empty() || !self.blocked_invites.contains(&record.compute_id())),
            reservers,
        }
    }

    /// Advances the phases by the receipts and the syncs since the last call.
    pub(super) fn update_phases(&mut self, connectivity: &Connectivity, ledger: &Ledger) {
        self.posts.retain(|post, (invite, ..)| {
            ledger.get_record(invite).is_some_and(|record| record.reservations.posts.contains_key(post))
        });
        self.blocked_invites.clear();
        let Some(roster) = connectivity.gateway.roster.as_ref().map(|signed| &signed.roster) else { return };
        for (invite, feed, phase) in self.posts.values_mut() {
            match phase {
                // A read need not cover what a substitute has saved.
                Phase::Saving(relays) if relays.len() >= roster.relays.len().min(2) => {
                    let homes = list_homes(roster, feed.as_bytes());
                    if homes.iter().filter(|home| relays.contains(home)).count() >= homes.len().min(2) {
                        *phase = Phase::Reading;
                        self.feeds_to_reopen.insert(*feed);
                    } else {
                        self.blocked_invites.insert(*invite);
                    }
                }
                Phase::Reading
                    if connectivity.subscriptions.is_current(feed) && !self.feeds_to_reopen.contains(feed) =>
                {
                    *phase = Phase::Confirmed
                }
                _ => {}
            }
        }
    }

    pub(super) fn request_receipts(&mut self, now: Time, io: &mut dyn Io, connectivity: &Connectivity) {
        let unsaved = self.posts.iter().filter(|(_, (.., phase))| matches!(phase, Phase::Saving(_)));
        let requests = Vec::from_iter(unsaved.map(|(post, (_, feed, _))| (*feed, *post)));
        let Some(gateway) = connectivity.gateway.get_trusted_connection().filter(|_| !requests.is_empty()) else {
            self.retry_time = None;
            return;
        };
        if self.retry_time.is_none() || take_due_timer(&mut self.retry_time, now) {
            send_receipt_requests(io, gateway, &requests);
            self.retry_time = Some(now.monotonic + RECEIPT_RETRY_INTERVAL);
        }
    }
}
