//! Epochs: how a relay catches up with the fleet after a start, pause, isolation or roster change.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::SignedRoster;
use tangle_sync::CloseReason;

use super::Replication;
use super::coverage::{Coverage, EncodedCoverage};
use super::former_homes::{FormerHomes, record_removal_coverage, record_removed_relays};
use super::message::{DiskProgress, RepairMessage, StoreClaim};
use super::peers::{Evidence, InventoryPhase, PeerState};
use super::scan::Scope;
use crate::context::Context;
use crate::limits::{INVENTORY_TIMEOUT, JOINT_SILENCE_WINDOW, VOUCHER_DELAY_MARGIN};
use crate::mesh::Mesh;
use crate::message::Health;
use crate::placement::RelayId;

/// Knowledge of being current is valid within one epoch.
#[derive(Debug, Default)]
pub(super) struct Epoch {
    /// Starts at 1.
    pub number: u64,
    /// The number of the last epoch that no roster change began. Each later one has the next roster generation.
    base_number: u64,
    base_generation: u32,
    /// Whether that epoch or a later one has settled.
    is_base_settled: bool,
    /// Set until every relay has sent its inventory or was found unreachable.
    inventory_timeout: Option<Duration>,
    pub is_isolated: bool,
    /// Whether half of the roster has known of no newer one since the relay last forgot its currentness.
    pub was_roster_confirmed: bool,
    /// Whether half of the roster is also still connected.
    pub is_roster_confirmed: bool,
    /// Another roster of the operator with the present version.
    pub forked_roster: Option<SignedRoster>,
    /// Until then, a relay that may have missed the last posts of a lost store has yet to notice that.
    voucher_delay_timeout: Option<Duration>,
    /// Whether the relay has fetched all inventories since it last forgot its currentness.
    is_caught_up: bool,
    /// Whether it has also fetched their content.
    has_fetched_content: bool,
    fetched_roster_version: u64,
    /// Whether something has changed that `update_progress` depends on.
    pub is_progress_stale: bool,
}

impl Epoch {
    /// Returns the roster generation of the epoch `number`, if only roster changes have followed it.
    pub fn find_generation(&self, number: u64) -> Option<u32> {
        number.checked_sub(self.base_number).filter(|_| number > 0).map(|count| self.base_generation + count as u32)
    }

    pub fn follows_roster_change(&self) -> bool {
        self.number != self.base_number
    }

    /// Tells whether another relay's currentness counts here. That one may be isolated too, and not know yet.
    pub fn accepts_vouchers(&self) -> bool {
        !self.is_isolated && self.voucher_delay_timeout.is_none()
    }

    pub fn is_settled(&self) -> bool {
        self.inventory_timeout.is_none()
    }
}

impl Replication {
    /// Forgets what the relay knew about being current, after a start, a pause, an isolation or a failed write.
    /// Channels cannot take back `is_current`, so all are closed, and their peers open them again.
    pub fn forget_currentness(&mut self, context: &mut Context) {
        (self.epoch.is_caught_up, self.epoch.has_fetched_content) = (false, false);
        (self.epoch.was_roster_confirmed, self.epoch.is_roster_confirmed) = (false, false);
        self.observations.clear();
        self.epoch.voucher_delay_timeout = (!self.local.is_store_complete(context.mesh) && !self.local.has_damage())
            .then(|| context.now.monotonic + context.options.peer_timeout + VOUCHER_DELAY_MARGIN);
        self.local.forget_currentness(context.mesh);
        self.publish_health(context);
        for (tangle, state) in self.tangles.iterate_states() {
            state.peers.iter_mut().for_each(|peer| peer.is_synced = false);
            if context.engine.has_channels(tangle) {
                context.engine.close_tangle(context.io, tangle, CloseReason::Resync);
            }
        }
        self.start_epoch(context, None);
    }

    /// Runs once a tick. The claims that came during the delay may be outdated, so a relay that needs them asks again.
    pub(super) fn end_voucher_delay(&mut self, context: &mut Context) {
        if self.epoch.voucher_delay_timeout.take_if(|timeout| *timeout <= context.now.monotonic).is_some() {
            self.start_epoch(context, None);
        }
    }

    /// Asks all relays for their inventories, or for what they gained since the roster `base_version`. What was
    /// reported as current stays so.
    pub fn start_epoch(&mut self, context: &mut Context, base_version: Option<u64>) {
        let now = context.now.monotonic;
        (self.epoch.number, self.epoch.inventory_timeout) = (self.epoch.number + 1, Some(now + INVENTORY_TIMEOUT));
        if base_version.is_none() {
            (self.epoch.base_number, self.epoch.is_base_settled) = (self.epoch.number, false);
            self.epoch.base_generation = context.mesh.get_roster_generation();
        }
        self.anti_entropy_time = now + context.options.anti_entropy_interval;
        self.former_homes = FormerHomes::load(context.engine.get_store(), context.mesh);
        self.peers.resize_with(context.mesh.list_other_relays().count() + 1, PeerState::default);
        for relay in context.mesh.list_other_relays() {
            self.peers[relay.to_index()].evidence = None;
            self.request_inventory(context, relay, base_version);
        }
        if base_version.is_some() {
            self.scan.set_moved_tangles(self.tangles.list_moved_tangles(context.mesh));
            self.update_isolation(context);
        } else {
            self.handle_relay_change(context, RelayId::LOCAL);
        }
    }

    /// Follows a change of the options.
    pub fn apply_options(&mut self, context: &Context) {
        let latest_time = context.now.monotonic + context.options.anti_entropy_interval;
        self.anti_entropy_time = self.anti_entropy_time.min(latest_time);
    }

    /// Switches the mesh to a verified, newer roster.
    pub fn adopt_roster(&mut self, context: &mut Context, roster: SignedRoster) {
        let leavers =
            context.mesh.list_peers().filter(|&relay| roster.roster.find_relay(&context.mesh.get_key(relay)).is_none());
        leavers.collect::<Vec<_>>().into_iter().for_each(|relay| self.handle_joint_silence(context, relay));
        let (mesh, store) = (&*context.mesh, context.engine.get_store_mut());
        let removed_keys = record_removed_relays(store, (&mesh.get_roster().roster, &roster.roster), |relay| {
            relay.is_draining && mesh.find_listed_relay(&relay.key).is_some_and(|id| self.has_taken_over(mesh, id))
        });
        removed_keys.iter().for_each(|key| record_removal_coverage(store, mesh, key, &self.local.claim.current));
        let previous_relays: BTreeSet<_> = mesh.list_roster_relays().collect();
        context.mesh.adopt_roster(context.now.monotonic, context.io, roster);
        self.epoch.forked_roster = None;
        self.reads.invalidate_local_readiness();
        for relay in context.mesh.list_peers().filter(|relay| !previous_relays.contains(relay)) {
            self.absences.add_partner(context.mesh.get_key(relay));
            if self.epoch.is_roster_confirmed {
                self.observations.record_addition(relay);
            }
        }
        self.local.record_roster(context.engine.get_store_mut(), context.mesh, &previous_relays);
        self.start_epoch(context, context.mesh.get_previous_roster_version());
    }

    /// Tells whether this relay has fetched its share from `relay`, and that came from a complete store that also had
    /// what the other homes had saved without it.
    fn has_taken_over(&self, mesh: &Mesh, relay: RelayId) -> bool {
        let Some(evidence) = self.peers[relay.to_index()].find_fetched_evidence() else { return false };
        evidence.accepted.as_ref().is_some_and(|complete| complete.is_vouched_for(mesh.get_relay_count()))
            && evidence.claim.current.has_no_gap()
            && self.local.claim.complete.has_vouched(relay)
    }

    /// Advances the relay from unsettled to settled to caught up.
    pub(super) fn update_progress(&mut self, context: &mut Context) {
        let is_overdue = self.epoch.inventory_timeout.is_some_and(|timeout| context.now.monotonic >= timeout);
        if !std::mem::take(&mut self.epoch.is_progress_stale) && !is_overdue {
            return;
        }
        let (mesh, store) = (&*context.mesh, context.engine.get_store_mut());
        let get_peer = |relay: RelayId| &self.peers[relay.to_index()];
        let is_awaited = |relay| {
            !mesh.is_resolved(relay) || (mesh.get_connection(relay).is_some() && !get_peer(relay).has_inventory())
        };
        if !self.epoch.is_settled() && !is_overdue && mesh.list_peers().any(is_awaited) {
            return;
        }
        // The scan records which tangles are current, for the next roster change.
        self.scan.request_scan(match self.epoch.inventory_timeout.take() {
            Some(_) if std::mem::replace(&mut self.epoch.is_base_settled, true) => Scope::Moved,
            Some(_) => Scope::All,
            None => Scope::Awaited,
        });
        if !mesh.is_available(RelayId::LOCAL) {
            return;
        }
        let is_fetching = mesh.list_peers().any(|relay| get_peer(relay).missing_count > 0);
        let is_fetching_content = mesh.list_peers().any(|relay| !get_peer(relay).inventory_content_tangles.is_empty());
        let fetched = mesh.list_peers().filter_map(|relay| Some((relay, get_peer(relay).find_fetched_evidence()?)));
        let fetched: Vec<_> = fetched.collect();
        let absent_count = mesh.list_peers().count() - fetched.len();
        let unvouched: Vec<_> = mesh.list_peers().filter(|&id| !self.local.claim.current.has_vouched(id)).collect();
        let mut witness_report = self.merge_witness_reports();
        // A removed relay may have saved posts with the absent one, so the reachable inventories do not suffice.
        witness_report.has_seen_addition &= self.former_homes.get_removed_count() == 0;
        self.local.record_inventories((store, mesh), &fetched, (&self.epoch, &self.absences, &witness_report));
        self.epoch.voucher_delay_timeout.take_if(|_| self.local.claim.complete.get_unfetched_count() == 0);
        unvouched.into_iter().for_each(|relay| self.peers[relay.to_index()].is_claim_used = absent_count > 0);
        if absent_count == 0 {
            self.former_homes.forget_removed_relays(store, mesh);
        }
        let is_fetching_content = is_fetching_content || self.epoch.voucher_delay_timeout.is_some();
        if !is_fetching_content && !std::mem::replace(&mut self.epoch.has_fetched_content, true) {
            tracing::info!(tangle_count = self.tangles.len(), "caught up with the reachable relays");
            if !self.local.is_store_complete(mesh) {
                tracing::warn!(absent_count, "the disk is new, and may lack posts that only unreachable relays have");
            }
        }
        if !is_fetching {
            (self.epoch.is_caught_up, self.epoch.fetched_roster_version) = (true, mesh.get_roster_version());
            self.publish_health(context);
        }
    }

    pub(super) fn publish_health(&self, context: &mut Context) {
        let (&Epoch { is_caught_up, fetched_roster_version, .. }, has_damage) = (&self.epoch, self.local.has_damage());
        let health =
            Health { is_caught_up, fetched_roster_version, has_damage, ..context.mesh.get_health(RelayId::LOCAL) };
        context.mesh.set_health(context.io, RelayId::LOCAL, health);
    }

    pub(super) fn record_claim(&mut self, mesh: &Mesh, relay: RelayId, claim: &StoreClaim<EncodedCoverage>) {
        let [complete, current] = [&claim.complete, &claim.current].map(|coverage| Coverage::decode(coverage, mesh));
        let claim = StoreClaim { complete, current, is_founder: claim.is_founder, was_replaced: claim.was_replaced };
        self.peers[relay.to_index()].record_claim(claim, mesh.get_health(relay));
        self.observations.has_changed = true;
        self.scan.request_scan(Scope::Awaited);
        self.epoch.is_progress_stale = true;
    }

    pub fn apply_health(&mut self, mesh: &Mesh, relay: RelayId) {
        if self.peers[relay.to_index()].verify_claim(mesh.get_health(relay)) {
            self.epoch.is_progress_stale = true;
        }
    }

    /// Compares the store with what `relay` remembers of it. Every inventory request carries that.
    pub(super) fn check_disk(&mut self, context: &mut Context, relay: RelayId, remembered: Option<DiskProgress>) {
        let (mesh, store) = (&*context.mesh, context.engine.get_store_mut());
        if !self.history.detect_rollback(store, relay, remembered) {
            return;
        }
        let has_claimed = mesh.list_peers().any(|relay| self.local.claim.complete.is_fetched(relay));
        super::mark_disk_as_replaced(store);
        self.local.claim.was_replaced = true;
        self.local.set_complete(store, mesh, Coverage::without_relays(mesh.list_peers()));
        self.history.rollback_barrier = Some(store.request_barrier());
        if has_claimed {
            let witness = mesh.get_key(relay);
            tracing::warn!(%witness, "the disk lacks posts that it had; it counts as replaced until it has caught up");
            context.counters.rollback_count += 1;
            mesh.list_other_relays().for_each(|relay| context.send_repair_message(relay, RepairMessage::RolledBack));
            self.forget_currentness(context);
        }
    }

    /// Takes back what this relay concluded from the claim of `relay`, whose store was rolled back.
    pub(super) fn handle_rollback(&mut self, context: &mut Context, relay: RelayId) {
        let peer = &mut self.peers[relay.to_index()];
        let was_accepted = peer.inventory == InventoryPhase::Verified;
        if peer.has_inventory() {
            peer.inventory = InventoryPhase::Verified;
        }
        if let Some(Evidence { claim, .. }) = &mut peer.evidence {
            (claim.complete, claim.was_replaced) = (Coverage::without_relays(context.mesh.list_roster_relays()), true);
        }
        if let Some(evidence) = peer.evidence.as_mut().filter(|_| was_accepted && peer.is_claim_used) {
            evidence.accepted = None;
            self.doubt_tangles(context, relay, |other, mesh| !mesh.is_available(other));
        }
    }

    /// Two relays that fall silent together may save posts behind a partition, and one may then lose its disk.
    /// So this relay stops vouching for both before `relay` returns or is removed.
    pub(super) fn handle_joint_silence(&mut self, context: &mut Context, relay: RelayId) {
        let (mesh, now) = (&*context.mesh, context.now.monotonic);
        let partners: Vec<_> = mesh.list_peers().filter(|&other| mesh.are_silent_together(now, relay, other)).collect();
        self.doubt_pairs(context, relay, &partners);
    }

    /// The same holds for two relays that stop together while posts from either may not have arrived here, and for
    /// a relay that is lost while it may have had a connection to a silent one. A silent relay may also meet an absent
    /// one that starts behind the partition, or have met one that returned before the silence was noticed.
    pub(super) fn handle_joint_loss(&mut self, context: &Context, relay: RelayId) {
        let (mesh, now) = (&*context.mesh, context.now.monotonic);
        self.peers[relay.to_index()].loss_time = Some(now);
        let is_recent = |time: Option<Duration>| time.is_some_and(|time| now <= time + JOINT_SILENCE_WINDOW);
        let has_lagged = |relay: RelayId| is_recent(self.peers[relay.to_index()].lag_time) || mesh.is_silent(relay);
        let is_partner = |&other: &RelayId| {
            let may_have_met = is_recent(self.peers[other.to_index()].loss_time)
                || (mesh.is_silent(relay) && is_recent(self.peers[other.to_index()].connect_time))
                || (mesh.is_silent(relay) && mesh.get_connection(other).is_none())
                || (mesh.is_silent(other) && !self.absences.has_reported(mesh, relay, other));
            other != relay && may_have_met && (has_lagged(relay) || has_lagged(other))
        };
        let partners: Vec<_> = context.mesh.list_peers().filter(is_partner).collect();
        self.doubt_pairs(context, relay, &partners);
    }

    pub(super) fn doubt_pairs(&mut self, context: &Context, relay: RelayId, partners: &[RelayId]) {
        if partners.is_empty() {
            return;
        }
        for &doubted in partners.iter().chain([&relay]) {
            // A partner that has returned vouches again by its new claim, if it has kept its disk.
            if doubted == relay || context.mesh.get_connection(doubted).is_none() {
                self.peers[doubted.to_index()].evidence = None;
            } else {
                self.peers[doubted.to_index()].discard_earlier_claims(context.mesh.get_health(doubted));
            }
            self.local.claim.current.set_unknown(doubted, true);
        }
        self.doubt_tangles(context, relay, |other, _| partners.contains(&other));
    }

    /// A relay whose commit hangs gets no new posts.
    pub fn stop_vouching(&mut self, mesh: &Mesh) {
        self.local.forget_currentness(mesh);
    }

    /// Ends the currentness of the tangles whose homes include `relay` and one for which `is_partner` holds.
    fn doubt_tangles(&mut self, context: &Context, relay: RelayId, is_partner: impl Fn(RelayId, &Mesh) -> bool) {
        self.local.claim.current.set_unknown(relay, true);
        self.reads.invalidate_local_readiness();
        for tangle in self.tangles.list_dependents([relay].into_iter()) {
            let state = self.tangles.get_or_add_state(&tangle);
            let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
            if homes.contains(&relay) && homes.iter().any(|&home| home != relay && is_partner(home, context.mesh)) {
                state.forget_currentness();
            }
        }
    }

    /// Takes the operator's word that the network is new, so that no unreachable relay has posts. It does nothing if
    /// one of those has reported any.
    pub fn bootstrap_disk(&mut self, context: &mut Context) {
        let (mesh, store) = (&*context.mesh, context.engine.get_store_mut());
        let has_posts = |relay| self.history.get_report(store, &mesh.get_key(relay)).is_some();
        let is_complete = self.local.claim.complete.get_unfetched_count() == 0;
        if is_complete || mesh.list_peers().any(|relay| !mesh.is_available(relay) && has_posts(relay)) {
            return;
        }
        tracing::info!("the operator has declared the network new; the disk counts as complete");
        self.local.set_complete(store, mesh, Coverage::default());
        self.local.growth_barrier = Some(store.request_barrier());
        self.local.claim.current = Coverage::default();
        self.epoch.voucher_delay_timeout = None;
        self.suspend_unstarted_relays(context.mesh);
        self.start_epoch(context, None);
    }

    /// Returns why the relay is not current for its share, if it is not.
    pub fn find_problem(&self, mesh: &Mesh) -> Option<&'static str> {
        if self.epoch.forked_roster.is_some() {
            Some(
                "two rosters have this version; run `tangle network reissue-roster` in the directory whose roster should stay",
            )
        } else if self.epoch.is_isolated {
            Some("at least half of the relays are silent")
        } else if mesh.get_connected_count() == 1 && mesh.get_relay_count() > 1 && !mesh.is_provisional() {
            Some("no other relay is reachable")
        } else if mesh.get_relay_count() == 1 && self.epoch.is_settled() && !self.epoch.is_roster_confirmed {
            Some("the disk has lost the newest roster; run `tangle network status`")
        } else {
            (!self.epoch.has_fetched_content).then_some("catching up with the other relays")
        }
    }
}
