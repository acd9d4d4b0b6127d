//! Epochs: how a relay catches up with the reachable relays after a start, pause, isolation or roster change.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::SignedRoster;
use tangle_fleet::LocalState;
use tangle_store::Store;
use tangle_sync::CloseReason;

use super::Replication;
use super::disk::get_known_roster_version;
use super::message::{DiskProgress, RepairMessage};
use super::peers::PeerState;
use super::scan::Scope;
use crate::context::Context;
use crate::limits::{EARLY_INCLUSION_DELAY, EXCLUDED_RELAY_WAIT, INVENTORY_TIMEOUT, MAX_EARLY_INCLUSION_POSTS};
use crate::mesh::Mesh;
use crate::message::Health;
use crate::placement::RelayId;
use crate::revoked_keys::set_filter_complete;

#[derive(Debug, Default)]
pub(super) struct Epoch {
    /// Starts at 1. A roster change keeps it, since what has caught up stays so.
    pub number: u64,
    start_time: Duration,
    /// Whether all relays have sent their inventories, or were found unreachable, at any time in this epoch.
    has_settled: bool,
    /// Set until that holds for the last requests.
    inventory_timeout: Option<Duration>,
    pub is_isolated: bool,
    /// Another roster of the operator that has the present version, or a later one that lacks an addition or a removal.
    pub forked_roster: Option<SignedRoster>,
    /// Whether a roster has ended a fork, and inventories are outstanding. The other side's saves count in another log.
    pub is_merging_fork: bool,
    /// Whether each relay has said what it remembers of this store since the start or pause, or was found unreachable.
    pub is_store_checked: bool,
    /// Whether the relay has fetched all inventories since it last forgot its currentness.
    is_caught_up: bool,
    /// Whether it has also fetched their content.
    has_fetched_content: bool,
    /// Whether the fleet log may include the store before that.
    is_nearly_caught_up: bool,
    /// Whether the excluded relay has lost the source of a large backlog, and has not caught up since.
    has_interrupted_backlog: bool,
    fetched_roster_version: u64,
    /// Whether something has changed that `update_progress` depends on.
    pub is_progress_stale: bool,
}

impl Epoch {
    pub fn is_settled(&self) -> bool {
        self.inventory_timeout.is_none()
    }
}

impl Replication {
    /// Follows a start or a pause. Either may be the start of a restored snapshot.
    pub fn handle_restart(&mut self, context: &mut Context) {
        self.epoch.is_store_checked = false;
        self.is_store_new &= self.epoch.number == 0;
        self.forget_currentness(context);
    }

    /// Forgets what the relay knew about being current, after a start, a pause, an isolation or a failed write.
    /// Channels cannot take back `is_current`, so all are closed, and their peers open them again.
    pub fn forget_currentness(&mut self, context: &mut Context) {
        (self.epoch.is_caught_up, self.epoch.has_fetched_content) = (false, false);
        self.epoch.is_nearly_caught_up = false;
        self.publish_health(context);
        for (tangle, state) in self.tangles.iterate_states() {
            state.peers.iter_mut().for_each(|peer| peer.is_synced = false);
            if context.engine.has_channels(tangle) {
                context.engine.close_tangle(context.io, tangle, CloseReason::Resync);
            }
        }
        self.start_epoch(context, None);
    }

    /// Asks all relays for their inventories, or for what they gained since the roster `base_version`. What was
    /// reported as current stays so.
    pub fn start_epoch(&mut self, context: &mut Context, base_version: Option<u64>) {
        let now = context.now.monotonic;
        self.epoch.inventory_timeout = Some(now + INVENTORY_TIMEOUT);
        if base_version.is_none() {
            (self.epoch.number, self.epoch.start_time, self.epoch.has_settled) = (self.epoch.number + 1, now, false);
        }
        self.anti_entropy_time = now + context.options.anti_entropy_interval;
        self.peers.resize_with(context.mesh.list_other_relays().count() + 1, PeerState::default);
        context.mesh.list_other_relays().for_each(|relay| self.request_inventory(context, relay, base_version));
        if base_version.is_some() {
            self.scan.set_moved_tangles(self.tangles.list_moved_tangles(context.mesh));
            self.update_isolation(context);
        } else {
            self.handle_relay_change(context, RelayId::LOCAL);
        }
    }

    /// Must precede the removal of the offers of `source`, whose connection has ended. Without them, the relay would
    /// appear caught up. Substitutes may have copied the backlog since their inventories, so those are requested again.
    pub(super) fn record_interrupted_backlog(&mut self, context: &mut Context, source: RelayId) {
        let has_large_backlog = |tangle| {
            let replica = self.tangles.find_state(tangle).and_then(|state| state.find_replica(source));
            replica.is_some_and(|found| found.has_large_backlog(context.engine.get_store().get_stored_bytes(tangle)))
        };
        if !context.mesh.is_catching_up(RelayId::LOCAL)
            || !self.peers[source.to_index()].inventory_tangles.iter().any(has_large_backlog)
        {
            return;
        }
        self.epoch.has_interrupted_backlog = true;
        for relay in context.mesh.list_other_relays() {
            let peer = &self.peers[relay.to_index()];
            if peer.has_inventory && (peer.is_inventory_fetched || peer.inventory_tangles.is_empty()) {
                self.request_inventory(context, relay, None);
            }
        }
    }

    /// Tells whether an included relay that has sent no inventory may have an interrupted backlog. The log includes
    /// only a relay that reaches all of those, so this delays an inclusion by no more than their inventories.
    fn is_backlog_unknown(&self, mesh: &Mesh) -> bool {
        self.epoch.has_interrupted_backlog
            && !mesh.is_included(RelayId::LOCAL)
            && mesh.list_peers().any(|relay| mesh.is_included(relay) && !self.peers[relay.to_index()].has_inventory)
    }

    /// Follows an announcement that may let the store take its initial ID, before a log exists.
    pub fn handle_announcement(&mut self) {
        self.epoch.is_progress_stale = true;
    }

    /// Follows the operator's word that no later roster exists.
    pub fn confirm_roster(&mut self, context: &mut Context) {
        self.epoch.is_progress_stale |= context.mesh.fleet.confirm_roster();
    }

    /// Follows a change of the options.
    pub fn apply_options(&mut self, context: &Context) {
        let latest_time = context.now.monotonic + context.options.anti_entropy_interval;
        self.anti_entropy_time = self.anti_entropy_time.min(latest_time);
    }

    /// Switches the mesh to a verified, newer roster.
    pub fn adopt_roster(&mut self, context: &mut Context, roster: SignedRoster) {
        context.mesh.adopt_roster(context.now.monotonic, context.io, roster);
        self.epoch.is_merging_fork |= self.epoch.forked_roster.take().is_some();
        self.start_epoch(context, context.mesh.get_previous_roster_version());
    }

    /// Advances the relay from unsettled to settled to caught up.
    pub(super) fn update_progress(&mut self, context: &mut Context) {
        let is_overdue = self.epoch.inventory_timeout.is_some_and(|timeout| context.now.monotonic >= timeout);
        if !std::mem::take(&mut self.epoch.is_progress_stale) && !is_overdue {
            return;
        }
        self.update_sources(context);
        self.has_stamp_change = true;
        let is_start_recent = context.now.monotonic < self.epoch.start_time + EXCLUDED_RELAY_WAIT;
        let is_dial_awaited = |relay| {
            !context.mesh.is_resolved(relay)
                && (is_start_recent || self.epoch.is_merging_fork || context.mesh.is_included(relay))
        };
        let is_any_awaited = |has_answered: fn(&PeerState) -> bool| {
            let is_silent = |relay: RelayId| {
                context.mesh.get_connection(relay).is_some() && !has_answered(&self.peers[relay.to_index()])
            };
            !is_overdue && context.mesh.list_peers().any(|relay| is_dial_awaited(relay) || is_silent(relay))
        };
        if !self.epoch.is_store_checked && !is_any_awaited(|peer| peer.known_roster_version.is_some()) {
            self.epoch.is_store_checked = true;
            self.completeness.repeat_all_checks();
        }
        if self.epoch.is_settled() || !is_any_awaited(|peer| peer.has_inventory) {
            self.update_catch_up(context);
        }
        let (synced_view, excluded_sources) =
            self.sources.find_synced_view(context.mesh).filter(|_| self.damaged_tangles.is_empty()).unzip();
        context.mesh.fleet.set_local_state(LocalState {
            is_store_checked: self.epoch.is_store_checked,
            is_writable: context.mesh.is_available(RelayId::LOCAL),
            is_caught_up: (self.epoch.is_caught_up || self.epoch.is_nearly_caught_up)
                && self.damaged_tangles.is_empty(),
            synced_view,
            excluded_sources: excluded_sources.unwrap_or_default(),
        });
    }

    /// Runs once a tick. A home that lacks a few posts acts at a far lower cost than a substitute that needs whole tangles,
    /// so the slowest source does not decide its inclusion. The rule calls it complete for each tangle that it has fetched.
    ///
    /// The inclusion ends the substitutes' part. So the home must lack little of each tangle, whose saves may wait for it.
    pub(super) fn check_early_inclusion(&mut self, context: &Context) {
        let epoch = &self.epoch;
        let is_due = epoch.is_settled() && context.now.monotonic >= epoch.start_time + EARLY_INCLUSION_DELAY;
        let offer_count: usize = self.peers.iter().map(|peer| peer.inventory_tangles.len()).sum();
        if epoch.is_caught_up || epoch.is_nearly_caught_up || !is_due || offer_count > MAX_EARLY_INCLUSION_POSTS {
            return;
        }
        let count_missing_posts = |tangle| {
            let replicas = self.tangles.find_state(tangle).into_iter().flat_map(|state| &state.peers);
            let offered_count = replicas.filter_map(|replica| Some(replica.offer.as_ref()?.count)).max().unwrap_or(0);
            offered_count.saturating_sub(context.engine.get_store().get_committed_log(tangle).len()) as usize
        };
        let tangles = BTreeSet::from_iter(self.peers.iter().flat_map(|peer| &peer.inventory_tangles));
        let missing_count: usize = tangles.iter().copied().map(count_missing_posts).sum();
        let has_large_backlog = |tangle| {
            let mut replicas = self.tangles.find_state(tangle).into_iter().flat_map(|state| &state.peers);
            replicas.any(|replica| replica.has_large_backlog(context.engine.get_store().get_stored_bytes(tangle)))
        };
        if missing_count <= MAX_EARLY_INCLUSION_POSTS
            && !tangles.into_iter().any(has_large_backlog)
            && !self.is_backlog_unknown(context.mesh)
            && context.mesh.is_available(RelayId::LOCAL)
        {
            (self.epoch.is_nearly_caught_up, self.epoch.is_progress_stale) = (true, true);
        }
    }

    fn update_catch_up(&mut self, context: &mut Context) {
        self.epoch.is_merging_fork = false;
        // The scan records which tangles have caught up, for the next roster change.
        self.scan.request_scan(match self.epoch.inventory_timeout.take() {
            Some(_) if std::mem::replace(&mut self.epoch.has_settled, true) => Scope::Moved,
            Some(_) => Scope::All,
            None => Scope::Awaited,
        });
        if !context.mesh.is_available(RelayId::LOCAL) || self.is_backlog_unknown(context.mesh) {
            return;
        }
        if self.peers.iter().all(|peer| peer.inventory_content_tangles.is_empty()) {
            if !std::mem::replace(&mut self.epoch.has_fetched_content, true) {
                tracing::info!(tangle_count = self.tangles.len(), "caught up with the reachable relays");
            }
            if self.has_copied_all_relays(context.mesh, context.engine.get_store()) {
                context.mesh.fleet.set_initial_store(context.mesh.get_roster_version());
            }
        }
        // Under load, the listings of new views may never let the offers of all relays end in the same moment.
        for peer in &mut self.peers {
            peer.is_inventory_fetched |= peer.has_inventory && peer.inventory_tangles.is_empty();
        }
        if self.peers.iter().all(|peer| peer.is_inventory_fetched || peer.inventory_tangles.is_empty()) {
            (self.epoch.is_caught_up, self.epoch.fetched_roster_version) = (true, context.mesh.get_roster_version());
            self.epoch.has_interrupted_backlog = false;
            self.publish_health(context);
        }
    }

    /// Tells whether every relay has sent its inventory, and none knows of a newer roster.
    fn has_copied_all_relays(&self, mesh: &Mesh, store: &Store) -> bool {
        let version = mesh.get_roster_version();
        let is_copied = |peer: &PeerState| peer.has_inventory && peer.known_roster_version == Some(version);
        let is_announced =
            |relay| !mesh.has_fleet_log_feature(relay) || mesh.fleet.has_announcement(&mesh.get_key(relay));
        get_known_roster_version(mesh, store) == version
            && self.damaged_tangles.is_empty()
            && !mesh.fleet.is_roster_unconfirmed()
            && mesh.list_peers().all(|relay| is_copied(&self.peers[relay.to_index()]) && is_announced(relay))
    }

    pub(super) fn publish_health(&self, context: &mut Context) {
        let (&Epoch { is_caught_up, fetched_roster_version, .. }, has_damage) =
            (&self.epoch, !self.damaged_tangles.is_empty());
        let health =
            Health { is_caught_up, fetched_roster_version, has_damage, ..context.mesh.get_health(RelayId::LOCAL) };
        context.mesh.set_health(context.io, RelayId::LOCAL, health);
    }

    /// Compares the store with what `relay` remembers of it. Every inventory request carries that.
    pub(super) fn check_disk(&mut self, context: &mut Context, relay: RelayId, remembered: Option<DiskProgress>) {
        let store = context.engine.get_store_mut();
        // What the others remember of a store with a new ID is of its predecessor.
        if !self.history.detect_rollback(store, relay, remembered) || self.is_store_new {
            return;
        }
        let witness = context.mesh.get_key(relay);
        tracing::warn!(%witness, "the disk lacks posts that it had; it counts as replaced until it has caught up");
        context.mesh.fleet.replace_member();
        store.put_value(super::FLEET_LOG_KEY, context.mesh.fleet.encode_state());
        set_filter_complete(store, false);
        (self.history.rollback_barrier, self.is_store_new) = (Some(store.request_barrier()), true);
        context.counters.rollback_count += 1;
        context
            .mesh
            .list_other_relays()
            .for_each(|relay| context.send_repair_message(relay, RepairMessage::RolledBack));
        self.forget_currentness(context);
    }

    /// Takes the operator's word that the network is new, so that no unreachable relay has posts. It does nothing if
    /// one of those has reported any.
    pub fn bootstrap_disk(&mut self, context: &mut Context) {
        let (mesh, store) = (&*context.mesh, context.engine.get_store());
        let has_posts = |relay| self.history.get_report(store, &mesh.get_key(relay)).is_some();
        if !mesh.is_store_complete() && !mesh.list_peers().any(|relay| !mesh.is_available(relay) && has_posts(relay)) {
            tracing::info!("the operator has declared the network new");
            context.mesh.fleet.bootstrap_store(context.now.monotonic);
        }
    }

    /// Returns why the relay is not current for its share, if it is not.
    pub fn find_problem(&self, mesh: &Mesh) -> Option<&'static str> {
        let is_alone = mesh.get_relay_count() == 1 && self.epoch.has_fetched_content;
        if self.epoch.forked_roster.is_some() {
            Some(
                "two rosters have this version, or a later one lacks its changes; `tangle network status` merges them if it can, and otherwise run `tangle network reissue-roster` in the directory whose roster should stay",
            )
        } else if self.lost_rosters.is_relay_awaited(mesh) {
            Some(
                "a relay of a lost roster may have the only copies of posts; start it, or run `tangle network remove-relay --force`",
            )
        } else if self.epoch.is_isolated {
            Some("at least half of the relays are silent")
        } else if mesh.get_connected_count() == 1 && mesh.get_relay_count() > 1 && !mesh.is_provisional() {
            Some("no other relay is reachable")
        } else if self.epoch.has_fetched_content && mesh.fleet.is_roster_unconfirmed() {
            Some("most relays are on new machines, and may lack a later roster; run `tangle network status`")
        } else if is_alone && !mesh.fleet.has_initial_store() && mesh.fleet.get_log_id().is_none() {
            Some("the disk has lost the newest roster; run `tangle network status`")
        } else {
            (!self.epoch.has_fetched_content).then_some("catching up with the other relays")
        }
    }
}
