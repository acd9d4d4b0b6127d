//! The checks after healing: promise 5, and promises 1 and 2 on the converged state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tangle_core::TangleId;
use tangle_device::DeviceNode;
use tangle_relay::{RelayNode, RelayStatus, list_homes};
use tangle_store::StoreError;
use tangle_virtual::HostId;

use super::machine::Machine;
use super::world::World;
use crate::correctness::reference::History;

pub const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl World {
    pub fn check_convergence(&mut self) -> Result<()> {
        let mut fleet_posts = self.wait_for_convergence()?;
        let hosts = self.list_hosts(Machine::is_running);
        if self.detect_latent_damage(&hosts)? {
            fleet_posts = self.wait_for_convergence().context("after the detection of injected damage")?;
        }
        hosts.iter().try_for_each(|host| self.observe_machine(*host, true))?;
        self.check_saved_posts()?;
        self.check_graphs(&hosts)?;
        self.check_rollback_reports()?;
        // A device has loaded and repaired all of its graphs by now, so every check applies to it again.
        self.machines.iter_mut().filter(|machine| !machine.is_relay()).for_each(|machine| machine.is_damaged = false);
        self.ledger.full_hosts.clear();
        self.record_settled_posts(&fleet_posts);
        if !self.list_dishonest_relays().is_empty() {
            self.exposed_posts.extend(self.ledger.model.iterate_valid_posts().map(|post| post.id()));
        }
        self.round = super::world::Round { settled_posts: fleet_posts, ..Default::default() };
        self.record_intact_relays();
        if self.count_absent_relays() == 0 {
            self.state.sudden_absence.removed_relays.clear();
            self.state.sudden_absence.exclusions.clear();
        }
        Ok(())
    }

    fn check_saved_posts(&self) -> Result<()> {
        let hosts = self.list_hosts(Machine::is_running);
        for (tangle, id) in &self.ledger.saved_posts {
            let is_stored = hosts.iter().any(|host| self.ledger.get_ids(*host, tangle).contains(id));
            ensure!(is_stored, "promise 1: saved post {id} of tangle {tangle} is lost");
            let has_body = hosts.iter().any(|host| self.ledger.has_body(*host, tangle, id));
            ensure!(
                has_body || self.ledger.has_erasing_change(tangle, id),
                "promise 1: the body of saved post {id} of tangle {tangle} is lost"
            );
        }
        Ok(())
    }

    /// Waits until `tangle network status` would let the operator take a relay down, and each drain has ended.
    pub fn wait_until_replicated(&mut self, timeout: Duration) -> Result<()> {
        // Until `substitute_delay` has passed, nothing else restores the third copy.
        if self.has_sudden_absence() {
            self.start_absent_relays()?;
        }
        self.run_until(timeout, |world| {
        let hosts = world.list_hosts(Machine::is_awake_relay);
        for &host in &hosts {
            let (status, address) = (world.network.get_node::<RelayNode>(host).get_status(), &world.machines[host.0].address);
            let RelayStatus { is_store_complete, under_replicated_count, substitute_count, channel_count, .. } = status;
            let is_ready = match world.roster.roster.relays.iter().any(|relay| relay.address == *address && relay.is_draining) {
                true => (substitute_count, channel_count) == (0, 0),
                false => status.problem.is_none() && is_store_complete,
            };
            ensure!(
                is_ready && under_replicated_count == 0 && status.connected_relay_count == hosts.len() as u64,
                "{address} has problem {:?}, is_store_complete {is_store_complete}, {under_replicated_count} under-replicated \
                 tangles, {substitute_count} substitute copies and {channel_count} channels",
                status.problem
            );
        }
        Ok(())
    })?
    }

    /// A crash, a pause or a failed write must never look like a rollback.
    fn check_rollback_reports(&mut self) -> Result<()> {
        for host in self.list_hosts(Machine::is_awake_relay) {
            let count = self.network.get_node::<RelayNode>(host).get_status().counters.rollback_count;
            let machine = &self.machines[host.0];
            let is_justified = count == 0 || machine.has_lost_posts || self.has_relay_lied;
            ensure!(is_justified, "{} reports a rollback of an intact disk", machine.address);
            *self.outcome.counts.entry("detected_rollbacks").or_default() += count;
        }
        Ok(())
    }

    /// Loads each graph of the machines with injected damage, and returns whether a store must repair one.
    /// A store finds a damaged record of held posts only when it loads the graph.
    fn detect_latent_damage(&mut self, hosts: &[HostId]) -> Result<bool> {
        let mut needs_repair = false;
        for &host in hosts.iter().filter(|host| self.machines[host.0].is_damaged) {
            for (tangle, _) in self.ledger.list_logs(host) {
                match self.machines[host.0].get_store(&mut self.network).read_graph(tangle, |_| ()) {
                    Err(StoreError::Damaged { .. } | StoreError::DamagedGraph { .. } | StoreError::Io(_)) => {
                        self.network.request_flush(host);
                        needs_repair = true;
                    }
                    result => result?,
                }
            }
        }
        Ok(needs_repair)
    }

    /// Runs until all peers have converged, and returns the relays' posts by tangle.
    fn wait_for_convergence(&mut self) -> Result<BTreeMap<TangleId, History>> {
        let start = self.network.get_elapsed();
        loop {
            self.run_for(POLL_INTERVAL)?;
            if self.has_several_wrong_relay_clocks() {
                self.expire_grace_periods();
            }
            for host in self.list_hosts(Machine::is_awake) {
                self.ledger.observe_bodies(host, self.machines[host.0].get_store(&mut self.network));
            }
            self.request_evicted_texts();
            self.resume_event_streams()?;
            let (fleet_posts, elapsed) = (self.list_fleet_posts(), self.network.get_elapsed() - start);
            let result = self.check_peer_connections().and_then(|()| self.check_homes(&fleet_posts));
            let mut stale_tangles = BTreeSet::new();
            let result = result.and_then(|()| self.check_devices(&fleet_posts, &mut stale_tangles));
            let is_stalled_by_absence = result.is_ok() && !stale_tangles.is_empty() && self.has_sudden_absence();
            let currentness_result = stale_tangles.last().map_or(Ok(()), |(host, tangle)| {
                Err(anyhow!("{}: tangle {tangle} is not current", self.machines[host.0].address))
            });
            let result = result.and_then(|()| self.run_hooks(|workload| workload.check_convergence));
            match result.and(currentness_result) {
                Ok(()) => {
                    self.outcome.max_convergence_time = self.outcome.max_convergence_time.max(elapsed);
                    tracing::info!("{:.3?} converged", self.network.get_elapsed());
                    return Ok(fleet_posts);
                }
                // The limit that the test `absence_and_second_fault_block_currentness` shows by this count.
                Err(error) if elapsed >= CONVERGENCE_TIMEOUT && is_stalled_by_absence => {
                    self.record_action("absence_stalls", HostId(0), error.to_string());
                    self.check_absence_stall(&stale_tangles).context("promise 5, 10 s after healing")?;
                    self.check_saved_posts()?;
                    self.start_absent_relays()?;
                    return self.wait_for_convergence().context("after the start of the absent relays");
                }
                Err(error) if elapsed >= CONVERGENCE_TIMEOUT => {
                    return Err(error.context("promise 5, 10 s after healing"));
                }
                Err(error) => tracing::debug!("{:.3?} not converged: {error:#}", self.network.get_elapsed()),
            }
        }
    }

    /// Returns whether the device on `host` may read `tangle`, given its key in `key_history` and its role in
    /// `role_history`.
    pub fn can_read(&self, host: HostId, tangle: TangleId, key_history: &History, role_history: &History) -> bool {
        let (machine, model) = (&self.machines[host.0], &self.ledger.model);
        let (Some(person), Some(key)) = (machine.person, &machine.secret_key) else { return false };
        let identity = self.people[person].identity;
        model.is_key_live(identity, key.public_key(), key_history)
            && (tangle == identity
                || self.feeds.contains(&(tangle, true))
                || model.has_live_role(tangle, identity, role_history))
    }

    /// Tells whether `history` leaves a key of the person on `host` that is not live.
    fn has_revoked_key(&self, host: HostId, history: &History) -> bool {
        self.machines[host.0].person.map(|index| &self.people[index]).is_some_and(|person| {
            person.keys.iter().any(|key| !self.ledger.model.is_key_live(person.identity, key.public_key(), history))
        })
    }

    /// Returns the union of all relays' posts, by tangle.
    pub fn list_fleet_posts(&self) -> BTreeMap<TangleId, History> {
        let mut posts: BTreeMap<_, History> = BTreeMap::new();
        for host in self.list_hosts(|machine, network| machine.is_awake_relay(network)) {
            for (tangle, log) in self.ledger.list_logs(host) {
                posts.entry(*tangle).or_default().extend(&log.entries);
            }
        }
        posts
    }

    /// Until its last peer connection has healed, a substitute may not know that the homes no longer send it their posts.
    fn check_peer_connections(&mut self) -> Result<()> {
        let absent_count = self.count_absent_relays();
        for host in self.list_hosts(Machine::is_awake_relay) {
            let count = self.network.get_node::<RelayNode>(host).get_linked_relay_count();
            let (address, expected_count) =
                (&self.machines[host.0].address, self.roster.roster.relays.len() - absent_count);
            ensure!(count == expected_count, "{address} is connected to {count} of the {expected_count} relays");
        }
        Ok(())
    }

    pub fn list_home_hosts(&self, tangle: &TangleId) -> Vec<HostId> {
        let homes = list_homes(&self.roster.roster, tangle.as_bytes());
        self.list_hosts(|machine, _| {
            !machine.is_absent && machine.secret_key.as_ref().is_some_and(|key| homes.contains(&key.public_key()))
        })
    }

    fn check_homes(&self, fleet_posts: &BTreeMap<TangleId, History>) -> Result<()> {
        for (tangle, posts) in fleet_posts {
            for home in self.list_home_hosts(tangle) {
                self.check_bodies(home, tangle)?;
                let (address, count) = (&self.machines[home.0].address, self.ledger.get_ids(home, tangle).len());
                ensure!(
                    count == posts.len(),
                    "home {address} has {count} of the {} posts of tangle {tangle}",
                    posts.len()
                );
            }
        }
        Ok(())
    }

    fn check_bodies(&self, host: HostId, tangle: &TangleId) -> Result<()> {
        let id =
            self.list_home_hosts(tangle).into_iter().find_map(|home| self.ledger.find_missing_body(host, home, tangle));
        ensure!(
            id.is_none(),
            "{} lacks the body of {id:?} in tangle {tangle}, which a home has",
            self.machines[host.0].address
        );
        Ok(())
    }

    /// Reports a tangle that is not current in `stale_tangles`, and every other violation in its own result.
    fn check_devices(
        &mut self,
        fleet_posts: &BTreeMap<TangleId, History>,
        stale_tangles: &mut BTreeSet<(HostId, TangleId)>,
    ) -> Result<()> {
        let fleet_history: History = fleet_posts.values().flatten().copied().collect();
        let mut followed_feeds = BTreeMap::new();
        for host in self.list_hosts(Machine::is_awake_device) {
            let result = self.check_device(host, fleet_posts, &fleet_history, &mut followed_feeds, stale_tangles);
            result.with_context(|| self.machines[host.0].address.clone())?;
        }
        Ok(())
    }

    fn check_device(
        &mut self,
        host: HostId,
        fleet_posts: &BTreeMap<TangleId, History>,
        fleet_history: &History,
        followed_feeds: &mut BTreeMap<TangleId, Vec<TangleId>>,
        stale_tangles: &mut BTreeSet<(HostId, TangleId)>,
    ) -> Result<()> {
        let node = self.network.get_node::<DeviceNode>(host);
        let (identity, feeds, feed_list) = (node.get_identity(), node.list_followed_feeds(), node.get_feed_list_id());
        // The commit may make a further tangle current.
        ensure!(node.get_store().get_statistics().pending_bytes == 0, "its store has uncommitted posts");
        // A device also syncs feeds that it does not follow, such as one that needs a key notice.
        let current_tangles: Vec<_> = fleet_posts.keys().filter(|tangle| node.is_tangle_current(tangle)).collect();
        // A revocation that only this device has must reach the relays too, so its own posts count for its access.
        let own_logs = self.ledger.list_logs(host).filter(|(tangle, _)| **tangle == identity);
        let key_history = own_logs.flat_map(|(_, log)| &log.ids).chain(fleet_history).copied().collect();
        let is_key_live = self.can_read(host, identity, &key_history, fleet_history);
        // After a revocation, only a current identity log may confirm a key, and an unconfirmed key reads no feed.
        if self.has_sudden_absence()
            && is_key_live
            && self.has_revoked_key(host, &key_history)
            && !self.network.get_node::<DeviceNode>(host).is_tangle_current(&identity)
        {
            stale_tangles.insert((host, identity));
            return Ok(());
        }
        for tangle in feeds.iter().chain(&feed_list).chain([&identity]).chain(current_tangles).collect::<BTreeSet<_>>()
        {
            let (ids, empty) = (self.ledger.get_ids(host, tangle), History::new());
            let expected = fleet_posts.get(tangle).unwrap_or(&empty);
            if !self.can_read(host, *tangle, &key_history, &ids.union(expected).copied().collect()) {
                continue;
            }
            let is_current = self.network.get_node::<DeviceNode>(host).is_tangle_current(tangle);
            if !is_current && !ids.is_empty() {
                stale_tangles.insert((host, *tangle));
            }
            let missing_count = expected.difference(ids).count();
            let extra: Vec<_> =
                ids.difference(expected).filter(|id| !self.may_refuse_upload(host, *tangle, id, expected)).collect();
            ensure!(
                missing_count == 0 && extra.is_empty(),
                "it lacks {missing_count} posts of tangle {tangle}, and the relays lack {}: {:?}",
                extra.len(),
                &extra[..extra.len().min(3)]
            );
            // An unfollowed feed's bodies are evicted, also while it is synced for an upload.
            if feeds.contains(tangle) || feed_list == Some(*tangle) {
                self.check_bodies(host, tangle)?;
            }
        }
        for (tangle, id) in &self.machines[host.0].unsaved_posts.clone() {
            let may_be_refused =
                self.may_refuse_upload(host, *tangle, id, fleet_posts.get(tangle).unwrap_or(&History::new()));
            ensure!(
                may_be_refused || self.has_lost_own_file(host, (*tangle, *id)),
                "own post {id} of tangle {tangle} is not saved"
            );
        }
        if is_key_live {
            ensure!(
                *followed_feeds.entry(identity).or_insert(feeds.clone()) == feeds,
                "the person's devices follow different feeds"
            );
        }
        Ok(())
    }

    /// Checks each graph's order, and that digests are equal exactly for equal sets of posts.
    fn check_graphs(&mut self, hosts: &[HostId]) -> Result<()> {
        let (mut digests, mut sets) = (BTreeMap::new(), BTreeMap::new());
        for &host in hosts {
            let machine = &self.machines[host.0];
            let store = machine.get_store(&mut self.network);
            for (tangle, log) in self.ledger.list_logs(host) {
                let result = store.read_graph(tangle, |graph| self.ledger.check_display_order(host, graph))?;
                result.with_context(|| machine.address.clone())?;
                let digest = store.get_durable_checkpoint(tangle)?.digest;
                let is_consistent = *digests.entry(&log.ids).or_insert(digest) == digest
                    && *sets.entry(digest).or_insert(&log.ids) == &log.ids;
                ensure!(
                    is_consistent,
                    "promise 2: the digest of tangle {tangle} on {} does not match its posts",
                    machine.address
                );
            }
        }
        Ok(())
    }
}
