//! The home role towards other relays: keeping three copies of each tangle, and knowing when one is current.
//!
//! New posts travel over replica `channels`, which are opened on use. Everything else is found by offers of
//! checkpoints (`inventory`) to a tangle's `targets`, for which a `scan` visits the tangles that a change concerns.
//! A copy includes the `content` of its posts. One idempotent step (`reconcile`) starts whatever a tangle needs, such as a repair or a `handoff`.
//!
//! `currentness` decides what the relay claims about its copy in an `epoch`. That depends on each relay's `disk`, whose
//! `history` shows a rollback, on reported `absences` and on the tangle's `former_homes`. A device's read also needs a
//! `quorum` of homes.

mod absences;
mod channels;
mod content;
mod coverage;
mod currentness;
mod disk;
mod epoch;
mod former_homes;
mod former_pairs;
mod handoff;
mod history;
mod inventory;
mod lost_stores;
mod message;
mod outbox;
mod peers;
mod quorum;
mod reads;
mod reconcile;
mod retained;
mod retained_answers;
mod retained_requests;
mod roster_quorum;
mod scan;
mod schedule;
mod status;
mod tangles;
mod targets;
mod transfers;
mod witness;

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::{IdentityId, PublicKey, TangleId};
use tangle_store::{Source, Store, StoreEvent, SubmissionId};
use tangle_sync::{ConnectionId, Readiness};

use self::absences::Absences;
use self::disk::LocalClaim;
pub(crate) use self::disk::{describe_lost_roster, mark_disk_as_replaced, require_roster_version};
use self::epoch::Epoch;
use self::former_homes::FormerHomes;
pub(crate) use self::former_homes::record_removed_relays;
use self::history::DiskHistory;
pub(crate) use self::lost_stores::record_run_start;
pub(crate) use self::message::{Ballot, RepairMessage, RunPosition};
use self::message::{Currentness, Vote};
use self::outbox::Outbox;
use self::peers::PeerState;
use self::reads::ReadTable;
use self::retained::{RetainedCopies, RetainedMessage};
use self::scan::{Scan, Scope};
use self::schedule::Schedule;
use self::tangles::{LocalCopy, TangleTable};
use self::transfers::{TransferKind, Transfers};
use self::witness::Observations;
use crate::context::Context;
use crate::home::HOME_SOURCE;
use crate::limits::{BATCH_TANGLES, ISOLATED_COST_FACTOR, MAX_OFFER_HEADS};
use crate::mesh::Mesh;
use crate::placement::RelayId;

pub(crate) struct Replication {
    tangles: TangleTable,
    /// Indexed by [`RelayId`].
    peers: Vec<PeerState>,
    epoch: Epoch,
    local: LocalClaim,
    history: DiskHistory,
    former_homes: FormerHomes,
    absences: Absences,
    observations: Observations,
    return_count: u64,
    reads: ReadTable,
    retained: RetainedCopies,
    /// The tangles whose posts from a lost relay await their commit. No other reachable home may have those.
    ingest_barriers: BTreeMap<TangleId, SubmissionId>,
    scan: Scan,
    schedule: Schedule,
    transfers: Transfers,
    outbox: Outbox,
    /// Watched identity logs that have left [`Readiness::Syncing`].
    caught_up_identities: Vec<IdentityId>,
    anti_entropy_time: Duration,
}

impl Replication {
    /// `is_founder` tells whether the relay was in the first roster. `seed` must differ between starts.
    pub fn new(store: &mut Store, mesh: &Mesh, (is_founder, absent_keys): (bool, &[PublicKey]), seed: u64) -> Self {
        let mut tangles = TangleTable::default();
        for tangle in store.list_tangles() {
            let has_posts = !store.get_committed_log(&tangle).is_empty();
            tangles.get_or_add_state(&tangle).copy = if has_posts { LocalCopy::Stored } else { LocalCopy::Empty };
        }
        Self {
            tangles,
            peers: Vec::new(),
            epoch: Epoch::default(),
            local: LocalClaim::load(store, mesh, is_founder, absent_keys),
            history: DiskHistory::start_run(store, seed),
            former_homes: FormerHomes::default(),
            absences: Absences::load(store),
            observations: Observations::default(),
            return_count: 0,
            reads: ReadTable::default(),
            retained: RetainedCopies::load(store),
            ingest_barriers: BTreeMap::new(),
            scan: Scan::default(),
            schedule: Schedule::default(),
            transfers: Transfers::default(),
            outbox: Outbox::default(),
            caught_up_identities: Vec::new(),
            anti_entropy_time: Duration::ZERO,
        }
    }

    pub fn handle_connected(&mut self, context: &mut Context, relay: RelayId) {
        self.handle_joint_silence(context, relay);
        self.peers[relay.to_index()].connect_time = Some(context.now.monotonic);
        self.send_run_report(context, relay);
        self.observations.record_return(relay);
        self.absences.clear_partners(&context.mesh.get_key(relay));
        if self.absences.has_open_report(context.mesh, RelayId::LOCAL, relay) {
            self.report_return(context);
        }
        let reports = self.absences.list_own_reports();
        if !reports.is_empty() {
            context.send_repair_message(relay, RepairMessage::Absences(reports));
        }
        self.request_inventory(context, relay, None);
    }

    pub fn handle_disconnected(&mut self, context: &mut Context, relay: RelayId, peer_connection: ConnectionId) {
        let mut is_lagging =
            context.mesh.may_have_lost_frames(relay) || !self.peers[relay.to_index()].offered_tangles.is_empty();
        if !self.peers[relay.to_index()].content_tangles.is_empty()
            || context.engine.is_fetching_from_relay(peer_connection)
        {
            self.doubt_content(context, relay);
        }
        for (channel, tangle) in context.engine.remove_connection(peer_connection) {
            let state = self.tangles.find_state(&tangle).filter(|state| state.get_channel(relay) == Some(channel));
            is_lagging |= state.is_some_and(|state| !state.is_synced_with(relay));
            // A tangle's submissions end in order, so an empty one marks the end of what the relay has sent.
            if self.remove_channel(&tangle, channel).is_some()
                && let Ok(submission) = context.engine.get_store_mut().submit(tangle, Vec::new(), Source::NONE)
            {
                self.ingest_barriers.insert(tangle, submission);
            }
        }
        if is_lagging {
            self.peers[relay.to_index()].lag_time = Some(context.now.monotonic);
        }
        self.record_unfetched_pairs(context.mesh, relay, is_lagging);
        // A new connection starts with inventories.
        for tangle in self.peers[relay.to_index()].disconnect() {
            self.discard_offer(relay, &tangle, |_| true);
        }
        self.outbox.remove_relay(relay);
        self.retained.handle_disconnected(relay);
        self.scan.cancel_request(relay);
        self.history.remove_recipient(relay);
        self.handle_joint_loss(context, relay);
        self.observe_loss(context.mesh, relay);
        self.absences.remove_reporter(relay);
        self.handle_joint_silence(context, relay);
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
        if (self.epoch.is_isolated && !was_isolated)
            || (self.epoch.was_roster_confirmed && context.mesh.is_majority_silent())
        {
            tracing::warn!("at least half of the relays are silent; this relay may be cut off");
            self.forget_currentness(context);
        }
        self.confirm_roster(context);
    }

    pub fn handle_message(&mut self, context: &mut Context, relay: RelayId, message: RepairMessage) {
        tracing::trace!(relay = %context.mesh.get_key(relay), ?message, "received a repair message");
        let local_version = context.mesh.get_roster_version();
        match message {
            RepairMessage::InventoryRequest { request, remembered } => {
                if let Some(queue) = self.outbox.offer_queues.get_mut(&relay) {
                    (queue.inventory, queue.inventory_end) = Default::default();
                }
                self.scan.add_request(relay, request);
                self.check_disk(context, relay, remembered);
                self.record_known_roster(context, relay, request.roster_version);
            }
            RepairMessage::Offers(offers) => {
                for offer in offers.into_iter().filter(|offer| offer.heads.len() <= MAX_OFFER_HEADS) {
                    self.handle_offer(context, relay, offer);
                }
            }
            // A claim names relays by their indexes in its sender's roster.
            RepairMessage::InventoryEnd { .. } if self.peers[relay.to_index()].has_other_roster => {}
            RepairMessage::InventoryEnd { number, roster_version, claim, removed_relays } => {
                let (mesh, peer) = (&*context.mesh, &self.peers[relay.to_index()]);
                if (number, roster_version) != (peer.request_number, local_version) {
                    return;
                }
                if !self.local.claim.complete.is_fetched(relay) {
                    self.former_homes.merge_removed_relays(context.engine.get_store_mut(), mesh, removed_relays);
                }
                self.record_claim(mesh, relay, &claim);
            }
            RepairMessage::Claim { roster_version, claim } => {
                if roster_version == local_version && self.peers[relay.to_index()].has_inventory() {
                    self.record_claim(context.mesh, relay, &claim);
                }
            }
            RepairMessage::Confirm(tangles) => {
                for tangle in tangles {
                    if let Some(state) = self.tangles.find_state_mut(&tangle) {
                        state.unconfirmed.retain(|other| *other != relay);
                    }
                }
            }
            RepairMessage::Progress(progress) => self.history.record_report(context.mesh.get_key(relay), progress),
            RepairMessage::Run(report) => self.handle_run_report(context, relay, report),
            RepairMessage::RolledBack => self.handle_rollback(context, relay),
            RepairMessage::Handoff(tangle) => self.handle_handoff(context, relay, &tangle),
            RepairMessage::Retain(tangle) => self.handle_retain(relay, &tangle),
            RepairMessage::Release(tangles) => tangles.iter().for_each(|tangle| self.handle_release(relay, tangle)),
            RepairMessage::ForwardVotes(requests) => {
                requests.iter().for_each(|(key, tangle, ballot)| self.forward_vote(context, key, tangle, *ballot));
            }
            RepairMessage::RequestVotes(requests) => {
                requests.iter().for_each(|(tangle, ballot)| self.send_vote(context, relay, tangle, *ballot));
            }
            RepairMessage::Votes { roster_version, votes } => {
                let limit =
                    if roster_version == local_version { Currentness::Current } else { Currentness::OtherRoster };
                for vote in votes {
                    self.handle_vote(context, relay, Vote { currentness: vote.currentness.min(limit), ..vote });
                }
            }
            RepairMessage::Absences(reports) => self.record_absences(context.mesh, relay, reports),
            RepairMessage::Retained(RetainedMessage::HasChanges(tangle)) => self.handle_recipient_changes(&tangle),
            RepairMessage::Retained(message) => {
                self.retained.handle_message(context, relay, message).inspect(|tangle| self.schedule.mark_due(tangle));
            }
            RepairMessage::Witness(report) => {
                (self.peers[relay.to_index()].witness_report, self.epoch.is_progress_stale) = (report, true);
            }
            RepairMessage::RosterSignature { version, signature } => {
                self.compare_roster_signature(context, relay, (version, signature));
            }
            RepairMessage::ForkedRoster(roster) => self.record_forked_roster(context, roster),
            RepairMessage::RetiredContentQuery | RepairMessage::Unknown => {}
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
                self.count_pending_votes(context, tangle);
                if self.transfers.is_waiting(tangle) {
                    self.resolve_offers(context, tangle);
                    self.schedule.mark_due_in_background(tangle);
                }
            }
            StoreEvent::Damaged { tangle } => {
                tracing::error!(%tangle, "found a damaged record; fetching the tangle's posts from the other homes");
                self.local.set_damaged(context.engine.get_store_mut(), context.mesh, tangle, true);
                self.publish_health(context);
                let state = self.tangles.get_or_add_state(tangle);
                state.forget_currentness();
                state.readiness = Readiness::Syncing;
                state.peers.iter_mut().for_each(|peer| peer.is_synced = false);
                self.retained.handle_local_loss(context, tangle, &state.targets.relays);
                self.schedule.mark_due(tangle);
            }
            StoreEvent::BarrierReached { barrier } => {
                self.history.rollback_barrier.take_if(|awaited| awaited == barrier);
                self.local.growth_barrier.take_if(|awaited| awaited == barrier);
            }
            _ => {}
        }
    }

    pub fn take_caught_up_identities(&mut self) -> Vec<IdentityId> {
        std::mem::take(&mut self.caught_up_identities)
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.history.exchange_progress(context);
        self.end_voucher_delay(context);
        self.reads.expire_early_votes();
        self.retained.handle_tick();
        self.local.announce_claim(context);
        self.report_absences(context);
        self.update_covered_pairs(context);
    }

    pub fn save_progress_reports(&mut self, store: &mut Store) {
        self.history.save_reports(store, |_| true);
    }

    /// Does one slice of the background work. The node calls it once between two polls of the sockets.
    pub fn run_background_work(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        while let Some(tangle) = self.reads.pop_retry(now) {
            self.retry_reads(context, &tangle);
        }
        if now >= self.anti_entropy_time {
            self.anti_entropy_time = now + context.options.anti_entropy_interval;
            self.scan.request_scan(Scope::AntiEntropy);
            self.retained.start_recheck();
        }
        self.advance_scan(context);
        self.send_offers(context);
        self.retained.send_due_offers(context, &self.tangles);
        if self.transfers.get_next_timeout().is_some_and(|time| time <= now) {
            let is_partitioned = self.epoch.is_isolated || context.mesh.is_healing();
            let cost_factor = if is_partitioned { ISOLATED_COST_FACTOR } else { 1 };
            while let Some((tangle, kind)) = self.transfers.start_next(now, cost_factor) {
                context.counters.repair_count += u64::from(kind != TransferKind::Handoff);
                self.schedule.mark_due(&tangle);
            }
        }
        for _ in 0..BATCH_TANGLES {
            let Some(tangle) = self.schedule.pop_tangle(now) else { break };
            self.reconcile_replicas(context, &tangle);
        }
    }

    pub fn flush(&mut self, context: &mut Context) {
        self.retained.collect_changes(context, &self.tangles);
        self.outbox.send_batches(context);
        self.update_progress(context);
        self.send_witness_reports(context);
    }

    /// Returns when the background work must run next; [`Duration::ZERO`] if at once.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.schedule.get_next_timeout(),
            self.scan.get_next_timeout(),
            self.transfers.get_next_timeout(),
            self.reads.get_next_timeout(),
            self.retained.get_next_timeout(),
        ];
        self.outbox.offer_queues.values().map(|queue| queue.send_time).chain(timeouts.into_iter().flatten()).min()
    }
}
