//! The checks after healing: promise 5, and promises 1 and 2 on the converged state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tangle_core::{Post, TangleId};
use tangle_device::DeviceNode;
use tangle_relay::{RelayNode, list_homes};
use tangle_store::StoreError;
use tangle_virtual::HostId;

use super::machine::Machine;
use super::world::World;
use crate::reference::History;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl World {
    pub fn check_convergence(&mut self) -> Result<()> {
        let mut fleet_posts = self.wait_for_convergence()?;
        let hosts = self.list_hosts(Machine::is_running);
        if self.detect_latent_damage(&hosts)? {
            fleet_posts = self.wait_for_convergence().context("after the detection of injected damage")?;
        }
        hosts.iter().try_for_each(|host| self.observe_machine(*host, true))?;
        for (tangle, id) in &self.ledger.saved_posts {
            let is_stored = hosts.iter().any(|host| self.ledger.get_ids(*host, tangle).contains(id));
            ensure!(is_stored, "promise 1: saved post {id} of tangle {tangle} is lost");
        }
        self.check_graphs(&hosts)?;
        self.check_rollback_reports()?;
        if !self.list_dishonest_relays().is_empty() {
            self.exposed_posts.extend(self.ledger.model.iterate_valid_posts().map(|post| post.id()));
        }
        self.round = super::world::Round { settled_posts: fleet_posts, ..Default::default() };
        Ok(())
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
                match self.machines[host.0].get_store(&mut self.network).get_graph(tangle).map(drop) {
                    Err(StoreError::Damaged { .. }) => {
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
            let (fleet_posts, elapsed) = (self.list_fleet_posts(), self.network.get_elapsed() - start);
            let result = self.check_links().and_then(|()| self.check_homes(&fleet_posts));
            match result.and_then(|()| self.check_devices(&fleet_posts)) {
                Ok(()) => {
                    self.outcome.max_convergence_time = self.outcome.max_convergence_time.max(elapsed);
                    tracing::info!("{:.3?} converged", self.network.get_elapsed());
                    return Ok(fleet_posts);
                }
                Err(error) if elapsed >= CONVERGENCE_TIMEOUT => {
                    return Err(error.context("promise 5, 10 s after healing"));
                }
                Err(error) => tracing::debug!("{:.3?} not converged: {error:#}", self.network.get_elapsed()),
            }
        }
    }

    /// Returns whether the device on `host` may read `tangle`, judging its key by `key_history` and its role by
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

    /// Returns the union of all relays' posts, by tangle.
    fn list_fleet_posts(&self) -> BTreeMap<TangleId, History> {
        let mut posts: BTreeMap<_, History> = BTreeMap::new();
        for host in self.list_hosts(|machine, network| machine.is_awake_relay(network)) {
            for (tangle, log) in self.ledger.list_logs(host) {
                posts.entry(*tangle).or_default().extend(&log.entries);
            }
        }
        posts
    }

    /// Until its last link has healed, a substitute may not know that the homes no longer send it their posts.
    fn check_links(&mut self) -> Result<()> {
        for host in self.list_hosts(Machine::is_awake_relay) {
            let count = self.network.get_node::<RelayNode>(host).get_linked_relay_count();
            let (address, expected_count) = (&self.machines[host.0].address, self.roster.roster.relays.len());
            ensure!(count == expected_count, "{address} has links to {count} of the {expected_count} relays");
        }
        Ok(())
    }

    fn check_homes(&self, fleet_posts: &BTreeMap<TangleId, History>) -> Result<()> {
        for (tangle, posts) in fleet_posts {
            let homes = list_homes(&self.roster.roster, tangle.as_bytes());
            let is_home =
                |machine: &&Machine| machine.secret_key.as_ref().is_some_and(|key| homes.contains(&key.public_key()));
            for home in self.machines.iter().filter(is_home) {
                let count = self.ledger.get_ids(home.host, tangle).len();
                ensure!(
                    count == posts.len(),
                    "home {} has {count} of the {} posts of tangle {tangle}",
                    home.address,
                    posts.len()
                );
            }
        }
        Ok(())
    }

    fn check_devices(&mut self, fleet_posts: &BTreeMap<TangleId, History>) -> Result<()> {
        let fleet_history: History = fleet_posts.values().flatten().copied().collect();
        let mut followed_feeds = BTreeMap::new();
        for host in self.list_hosts(Machine::is_awake_device) {
            let result = self.check_device(host, fleet_posts, &fleet_history, &mut followed_feeds);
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
    ) -> Result<()> {
        let node = self.network.get_node::<DeviceNode>(host);
        let (identity, feeds, feed_list) = (node.get_identity(), node.list_followed_feeds(), node.get_feed_list_id());
        // A device also syncs feeds that it does not follow, such as one that needs a key notice.
        let current_tangles: Vec<_> = fleet_posts.keys().filter(|tangle| node.is_tangle_current(tangle)).collect();
        // A revocation that only this device has must reach the relays too, so its own posts count for its access.
        let own_logs = self.ledger.list_logs(host).filter(|(tangle, _)| **tangle == identity);
        let key_history = own_logs.flat_map(|(_, log)| &log.ids).chain(fleet_history).copied().collect();
        let is_key_live = self.can_read(host, identity, &key_history, fleet_history);
        let mut excepted_tangles = BTreeSet::new();
        for tangle in feeds.iter().chain(&feed_list).chain([&identity]).chain(current_tangles).collect::<BTreeSet<_>>()
        {
            let (ids, empty) = (self.ledger.get_ids(host, tangle), History::new());
            let expected = fleet_posts.get(tangle).unwrap_or(&empty);
            if !self.can_read(host, *tangle, &key_history, &ids.union(expected).copied().collect()) {
                excepted_tangles.insert(*tangle);
                continue;
            }
            let (missing_count, extra_count) = (expected.difference(ids).count(), ids.difference(expected).count());
            let is_refused = extra_count > 0 && self.is_upload_refusable(identity, *tangle, ids, fleet_history);
            if is_refused {
                excepted_tangles.insert(*tangle);
            }
            ensure!(
                missing_count == 0 && (extra_count == 0 || is_refused),
                "it lacks {missing_count} posts of tangle {tangle}, and the relays lack {extra_count}"
            );
            let is_current = self.network.get_node::<DeviceNode>(host).is_tangle_current(tangle);
            ensure!(is_current || ids.is_empty(), "tangle {tangle} is not current");
        }
        for (tangle, id) in &self.machines[host.0].unsaved_posts {
            // The stated exception: relays refuse a key that can no longer write once its drain window has ended.
            if !self.has_relay_clock_jumped
                || (is_key_live && !excepted_tangles.contains(tangle) && feeds.contains(tangle))
            {
                bail!("own post {id} of tangle {tangle} is not saved");
            }
        }
        if is_key_live {
            ensure!(
                *followed_feeds.entry(identity).or_insert(feeds.clone()) == feeds,
                "the person's devices follow different feeds"
            );
        }
        Ok(())
    }

    /// Tells whether the relays may refuse the posts `ids` of a public feed from a device of `identity`: it is no member,
    /// and they lack a post whose author can no longer write and may have used up its drain window.
    fn is_upload_refusable(&self, identity: TangleId, feed: TangleId, ids: &History, fleet_history: &History) -> bool {
        let model = &self.ledger.model;
        let is_revoked = |post: &Post| {
            !model.is_key_live(post.identity(), post.header().key, fleet_history)
                || !model.has_live_role(feed, post.identity(), fleet_history)
        };
        self.has_relay_clock_jumped
            && self.feeds.contains(&(feed, true))
            && !model.has_live_role(feed, identity, fleet_history)
            && ids.difference(fleet_history).filter_map(|id| model.get_valid_post(id)).any(is_revoked)
    }

    /// Checks each graph's order, and that digests are equal exactly for equal sets of posts.
    fn check_graphs(&mut self, hosts: &[HostId]) -> Result<()> {
        let (mut digests, mut sets) = (BTreeMap::new(), BTreeMap::new());
        for &host in hosts {
            let machine = &self.machines[host.0];
            let store = machine.get_store(&mut self.network);
            for (tangle, log) in self.ledger.list_logs(host) {
                let graph = store.get_graph(tangle)?.context("an observed tangle is missing")?;
                self.ledger.check_display_order(host, graph).with_context(|| machine.address.clone())?;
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
