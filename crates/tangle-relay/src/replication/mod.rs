//! The home role towards other relays: keeping three copies of each tangle, and knowing when one is current.
//!
//! New posts travel over replica `channels`, which are opened on use. Everything else is found by offers of
//! checkpoints (`inventory`) to a tangle's `targets`, for which a `scan` visits the tangles that a change concerns.
//! A copy includes the `content` of its posts. One idempotent step (`reconcile`) starts whatever a tangle needs, such as a repair or a `handoff`.
//!
//! After each membership of the fleet log, `listings` let the stores copy each other, and each records its `sources`.
//! Where those do not suffice, stores pass their `complete_views` on (`completeness`).
//! From both, `currentness` stamps votes and receipts by the rule of [`tangle_fleet`]. A device's read needs a `quorum`
//! of votes. A relay catches up in an `epoch`, and the `history` of its `disk` shows a rollback.

mod background;
mod cancellation;
mod channels;
mod complete_views;
mod completeness;
mod content;
mod copy_plan;
mod currentness;
mod disk;
mod epoch;
mod far_side;
mod handoff;
mod history;
mod inventory;
mod legacy;
mod listings;
mod lost_rosters;
mod message;
mod outbox;
mod pacing;
mod peers;
mod prefetch;
mod quorum;
mod reads;
mod reconcile;
mod retained;
mod retained_answers;
mod retained_requests;
mod roster_forks;
mod scan;
mod schedule;
mod sources;
mod status;
mod tangles;
mod targets;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{IdentityId, TangleId};
use tangle_store::{Source, Store, StoreEvent, SubmissionId};
use tangle_sync::{ChannelId, ConnectionId, Readiness};

use self::complete_views::CompleteViews;
use self::completeness::CompletenessChecks;
pub use self::disk::mark_run_as_unrecorded;
pub(crate) use self::disk::{
    FLEET_LOG_KEY, describe_lost_roster, get_origin, load_fleet_log, mark_disk_as_replaced, require_roster_version,
    set_origin, set_recorded_adoption,
};
use self::epoch::Epoch;
use self::far_side::FarSide;
use self::history::DiskHistory;
use self::legacy::create_legacy_stamp;
use self::listings::Listings;
use self::lost_rosters::LostRosters;
use self::message::Currentness;
pub(crate) use self::message::{Ballot, RepairMessage};
use self::outbox::Outbox;
use self::pacing::Pacer;
use self::peers::PeerState;
use self::reads::ReadTable;
use self::retained::{RetainedCopies, RetainedMessage};
use self::scan::{Scan, Scope};
use self::schedule::Schedule;
use self::sources::{CopiedSources, Listing};
use self::tangles::{LocalCopy, TangleTable};
use self::transfers::Transfers;
use crate::context::Context;
use crate::home::HOME_SOURCE;
use crate::limits::MAX_OFFER_HEADS;
use crate::mesh::Mesh;
use crate::placement::RelayId;

pub(crate) struct Replication {
    tangles: TangleTable,
    /// Indexed by [`RelayId`].
    peers: Vec<PeerState>,
    epoch: Epoch,
    far_side: Option<FarSide>,
    listings: Listings,
    lost_rosters: LostRosters,
    sources: CopiedSources,
    complete_views: CompleteViews,
    completeness: CompletenessChecks,
    /// The tangles that lost posts to a damaged record, until the reachable homes have sent them again.
    damaged_tangles: BTreeSet<TangleId>,
    history: DiskHistory,
    /// Whether the store and the Raft member took their IDs since the start or the last pause.
    is_store_new: bool,
    /// Whether a stamp may have changed since the last [`Self::take_stamp_change`].
    has_stamp_change: bool,
    reads: ReadTable,
    retained: RetainedCopies,
    /// The tangles whose posts from a lost relay await their commit. No other reachable home may have those.
    ingest_barriers: BTreeMap<TangleId, SubmissionId>,
    /// The relays whose catch-up has held up a handoff.
    awaited_recipients: BTreeSet<RelayId>,
    scan: Scan,
    schedule: Schedule,
    transfers: Transfers,
    pacer: Pacer,
    outbox: Outbox,
    /// Watched identity logs that have left [`Readiness::Syncing`].
    caught_up_identities: Vec<IdentityId>,
    anti_entropy_time: Duration,
}

impl Replication {
    /// `seed` must differ between starts.
    pub fn new(store: &mut Store, mesh: &Mesh, seed: u64) -> Self {
        let mut tangles = TangleTable::default();
        for tangle in store.list_tangles() {
            let has_posts = !store.get_committed_log(&tangle).is_empty();
            tangles.get_or_add_state(&tangle).copy = if has_posts { LocalCopy::Stored } else { LocalCopy::Empty };
        }
        Self {
            tangles,
            peers: Vec::new(),
            epoch: Epoch::default(),
            far_side: None,
            listings: Listings::default(),
            lost_rosters: LostRosters::load(store),
            sources: CopiedSources::load(store),
            complete_views: CompleteViews::load(store, mesh, CopiedSources::has_complete_view_marker(store)),
            completeness: CompletenessChecks::default(),
            damaged_tangles: BTreeSet::new(),
            history: DiskHistory::start_run(store, seed),
            is_store_new: !mesh.fleet.is_member_stored(),
            has_stamp_change: false,
            reads: ReadTable::default(),
            retained: RetainedCopies::load(store),
            ingest_barriers: BTreeMap::new(),
            awaited_recipients: BTreeSet::new(),
            scan: Scan::default(),
            schedule: Schedule::default(),
            transfers: Transfers::default(),
            pacer: Pacer::default(),
            outbox: Outbox::default(),
            caught_up_identities: Vec::new(),
            anti_entropy_time: Duration::ZERO,
        }
    }

    pub fn handle_connected(&mut self, context: &mut Context, relay: RelayId) {
        let absences = context.mesh.list_absences().into_iter().filter(|(_, is_long)| *is_long);
        context.send_repair_message(relay, RepairMessage::LongAbsences(absences.map(|(key, _)| key).collect()));
        self.lost_rosters.send_unheard_relays(context, relay);
        self.record_far_side(context, relay);
        self.request_inventory(context, relay, None);
    }

    pub fn handle_disconnected(&mut self, context: &mut Context, relay: RelayId, peer_connection: ConnectionId) {
        for (channel, tangle) in context.engine.remove_connection(peer_connection) {
            // A tangle's submissions end in order, so an empty one marks the end of what the relay has sent.
            if self.remove_channel(&tangle, channel).is_some()
                && let Ok(submission) = context.engine.get_store_mut().submit(tangle, Vec::new(), Source::NONE)
            {
                self.ingest_barriers.insert(tangle, submission);
            }
        }
        self.record_interrupted_backlog(context, relay);
        // A new connection starts with inventories.
        for tangle in self.peers[relay.to_index()].disconnect() {
            self.discard_offer(relay, &tangle, |_| true);
        }
        self.outbox.remove_relay(relay);
        self.reads.remove_relay(relay);
        self.retained.handle_disconnected(relay);
        self.scan.cancel_request(relay);
        self.history.remove_recipient(relay);
    }

    /// Follows a new view, or its adoption. `is_new_identity` tells whether the log or the local store has another ID.
    pub fn handle_view_change(&mut self, mesh: &Mesh, is_new_identity: bool) {
        if is_new_identity {
            self.listings.reset();
            self.reads.discard_votes();
            self.completeness.discard_votes();
        }
        self.completeness.repeat_all_checks();
        if mesh.fleet.get_history().count_pending_memberships() == 0 {
            // A checkpoint may allow handoffs.
            let tangles = self.tangles.list_dependents([TangleTable::ANY_RELAY].into_iter());
            tangles.iter().for_each(|tangle| self.schedule.mark_due_in_background(tangle));
        }
        self.scan.request_scan(Scope::Dependents);
        self.epoch.is_progress_stale = true;
    }

    /// Follows a change of the store or the view of `relay`.
    pub fn handle_position_change(&mut self, relay: RelayId) {
        self.scan.add_changed_voter(relay);
    }

    /// Follows each message of `relay` about the fleet log, with the view that it has announced in the local log.
    pub fn record_peer_view(&mut self, relay: RelayId, view: Option<u64>) {
        if let Some(peer) = self.peers.get_mut(relay.to_index()) {
            peer.first_view = peer.first_view.into_iter().chain(view).min();
        }
    }

    /// Follows any change of the availability of `relay`.
    pub fn handle_relay_change(&mut self, context: &mut Context, relay: RelayId) {
        self.scan.add_changed_relay(relay);
        if !context.mesh.is_available(relay) {
            // The fetches from `relay` may hang, so their tangles choose another source.
            for tangle in &self.peers[relay.to_index()].content_tangles {
                self.schedule.mark_due_in_background(tangle);
            }
        }
        self.update_isolation(context);
    }

    fn update_isolation(&mut self, context: &mut Context) {
        self.epoch.is_progress_stale = true;
        let was_isolated = std::mem::replace(&mut self.epoch.is_isolated, context.mesh.is_isolated());
        if self.epoch.is_isolated && !was_isolated {
            tracing::warn!("at least half of the relays are silent; this relay may be cut off");
            self.forget_currentness(context);
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, relay: RelayId, message: RepairMessage) {
        tracing::trace!(relay = %context.mesh.get_key(relay), ?message, "received a repair message");
        let local_version = context.mesh.get_roster_version();
        match message {
            RepairMessage::InventoryRequest { request, remembered } => {
                if let Some(queue) = self.outbox.offer_queues.get_mut(&relay) {
                    // The answer to a request for what a roster has added does not repeat the queued offers.
                    queue.inventory.retain(|_| request.base_version.is_some());
                    (queue.inventory_end, queue.listing_end) = (None, None);
                }
                self.scan.add_request(relay, request);
                self.check_disk(context, relay, remembered);
                let peer = &mut self.peers[relay.to_index()];
                (peer.known_roster_version, peer.queued_inventory_version) = (Some(request.roster_version), None);
                self.epoch.is_progress_stale = true;
            }
            RepairMessage::Offers(offers) => {
                for offer in offers.into_iter().filter(|offer| offer.heads.len() <= MAX_OFFER_HEADS) {
                    self.handle_offer(context, relay, offer);
                }
            }
            RepairMessage::InventoryEnd { number, roster_version, claim, .. } => {
                let peer = &mut self.peers[relay.to_index()];
                if (number, roster_version) == (peer.request_number, local_version) && !peer.has_other_roster {
                    (peer.has_inventory, peer.has_any_inventory) = (true, true);
                    peer.has_fetched_local_store = !claim.lacks_local_store(context.mesh);
                    self.epoch.is_progress_stale = true;
                    self.scan.request_scan(Scope::Awaited);
                }
            }
            RepairMessage::ListingEnd { store, view, roster_version } => {
                let log = context.mesh.fleet.find_log_id(&context.mesh.get_key(relay));
                self.handle_listing_end(context, relay, Listing { log, store, view, roster_version });
            }
            RepairMessage::LongAbsences(keys) => context.mesh.adopt_long_absences(&keys),
            RepairMessage::Confirm(tangles) => {
                for tangle in tangles {
                    if let Some(state) = self.tangles.find_state_mut(&tangle) {
                        state.unconfirmed.retain(|other| *other != relay);
                    }
                }
            }
            RepairMessage::Progress(progress) => self.history.record_report(context.mesh.get_key(relay), progress),
            RepairMessage::RolledBack => self.peers[relay.to_index()].has_fetched_local_store = false,
            RepairMessage::Handoff(tangle) => self.handle_handoff(context, relay, &tangle),
            RepairMessage::Retain(tangle) => self.handle_retain(relay, &tangle),
            RepairMessage::Discarded(tangles) => self.handle_discards(context, relay, &tangles),
            RepairMessage::Pace { is_opener, channel_number, is_background } => {
                if let Some(found) = context.mesh.get_connection(relay) {
                    let channel = ChannelId { connection: found.id, is_opener: !is_opener, number: channel_number };
                    self.set_local_pacing(context, (relay, channel), is_background);
                }
            }
            RepairMessage::Release(tangles) => tangles.iter().for_each(|tangle| self.handle_release(relay, tangle)),
            RepairMessage::ForwardVotes(requests) => self.forward_votes(context, &requests),
            RepairMessage::RequestVotes(requests) => {
                requests.iter().for_each(|(tangle, ballot)| self.send_vote(context, relay, tangle, *ballot));
            }
            RepairMessage::Votes { roster_version, votes } => {
                for vote in votes {
                    let is_complete = roster_version == local_version && vote.currentness == Currentness::Current;
                    self.handle_vote(context, relay, (vote, create_legacy_stamp(context.mesh, relay, is_complete)));
                }
            }
            // The views of another log say nothing about those of the local one.
            RepairMessage::StampedVotes(votes)
                if context.mesh.fleet.find_position(&context.mesh.get_key(relay)).is_none()
                    && relay != RelayId::LOCAL =>
            {
                for (vote, _) in votes {
                    self.handle_refused_vote(context.now.monotonic, relay, &vote.tangle, vote.ballot);
                }
            }
            RepairMessage::VotesRefused(requests) => {
                for (tangle, ballot) in requests {
                    self.handle_refused_vote(context.now.monotonic, relay, &tangle, ballot);
                }
            }
            RepairMessage::StampedVotes(votes) => self.handle_votes(context, relay, &votes),
            RepairMessage::Retained(RetainedMessage::HasChanges(tangle)) => self.handle_recipient_changes(&tangle),
            RepairMessage::Retained(message) => {
                self.retained.handle_message(context, relay, message).inspect(|tangle| self.schedule.mark_due(tangle));
            }
            RepairMessage::RosterSignature { version, signature } => {
                self.compare_roster_signature(context, relay, (version, signature));
            }
            RepairMessage::ForkedRoster(roster) => self.record_forked_roster(context, roster),
            RepairMessage::DeviceRoster(roster) => self.handle_device_roster(context, &roster),
            RepairMessage::UnheardRelays(keys) => _ = self.lost_rosters.update_unheard_relays(context, &keys),
            RepairMessage::RetiredContentQuery
            | RepairMessage::RetiredClaim
            | RepairMessage::RetiredAbsences
            | RepairMessage::RetiredWitness
            | RepairMessage::RetiredRun
            | RepairMessage::Unknown => {}
        }
    }

    pub fn handle_store_event(&mut self, context: &mut Context, event: &StoreEvent) {
        self.retained.handle_store_event(context, event);
        match event {
            StoreEvent::Committed { tangle, range, source, .. } => {
                tracing::trace!(%tangle, ?range, "committed posts");
                if *source == HOME_SOURCE {
                    self.open_active_channels(context, tangle, Some(range.start));
                }
                self.offer_commit(context, tangle);
                self.report_changes_to_handoffs(context, tangle);
            }
            StoreEvent::BodiesCommitted { tangle, .. } | StoreEvent::PartsCommitted { tangle, .. } => {
                self.offer_content(context, tangle);
            }
            StoreEvent::BodiesNeeded { tangle, .. } => self.request_content(context, tangle),
            StoreEvent::Ingested { tangle, submission, .. } => {
                if self.ingest_barriers.get(tangle) == Some(submission) {
                    self.ingest_barriers.remove(tangle);
                    self.schedule.mark_due(tangle);
                }
                self.count_pending_votes(context, tangle);
            }
            StoreEvent::Loaded { tangle } => {
                self.send_parked_votes(context, tangle);
                self.count_pending_votes(context, tangle);
                if self.transfers.is_waiting(tangle) {
                    self.resolve_offers(context, tangle);
                    self.schedule.mark_due_in_background(tangle);
                }
            }
            StoreEvent::Damaged { tangle } => {
                tracing::error!(%tangle, "found a damaged record; fetching the tangle's posts from the other homes");
                context.mesh.fleet.replace_store();
                context.engine.get_store_mut().put_value(FLEET_LOG_KEY, context.mesh.fleet.encode_state());
                self.damaged_tangles.insert(*tangle);
                self.peers.iter_mut().for_each(|peer| peer.listing = None);
                self.outbox.offer_queues.values_mut().for_each(|queue| queue.listing_end = None);
                self.publish_health(context);
                let state = self.tangles.get_or_add_state(tangle);
                state.caught_up_epoch = 0;
                state.readiness = Readiness::Syncing;
                state.peers.iter_mut().for_each(|peer| peer.is_synced = false);
                self.retained.handle_local_loss(context, tangle, &state.targets.relays);
                self.schedule.mark_due(tangle);
            }
            StoreEvent::BarrierReached { barrier } => {
                self.history.rollback_barrier.take_if(|awaited| awaited == barrier);
            }
            _ => {}
        }
    }

    pub fn take_stamp_change(&mut self) -> bool {
        std::mem::take(&mut self.has_stamp_change)
    }

    pub fn take_caught_up_identities(&mut self) -> Vec<IdentityId> {
        std::mem::take(&mut self.caught_up_identities)
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.history.exchange_progress(context);
        self.reads.queueing_delay = context.mesh.queueing.get_delay();
        self.retained.handle_tick();
        self.check_early_inclusion(context);
        self.resume_handoffs(context.mesh);
        self.update_far_side(context.now.monotonic);
        self.schedule_completeness_checks(context.mesh);
        // The tangles of a home may have arrived while those of a substitute have not.
        self.epoch.is_progress_stale |= self.peers.iter().any(|peer| !peer.inventory_content_tangles.is_empty());
        self.epoch.is_progress_stale |= !self.epoch.is_settled();
        self.sources.save_records(context.engine.get_store_mut());
    }

    pub fn save_progress_reports(&mut self, store: &mut Store) {
        self.history.save_reports(store, |_| true);
    }

    pub fn flush(&mut self, context: &mut Context) {
        self.retained.collect_changes(context, &self.tangles);
        self.outbox.send_batches(context);
        self.update_progress(context);
    }
}
