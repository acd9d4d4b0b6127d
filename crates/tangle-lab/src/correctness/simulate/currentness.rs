//! Checks what devices and relays call current.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tangle_core::{Post, PostId, TangleId};
use tangle_device::DeviceNode;
use tangle_relay::{RelayNode, Stamp, is_save_counted};
use tangle_virtual::HostId;

use super::ledger::Entry;
use super::machine::Machine;
use super::world::World;
use crate::correctness::reference::History;

struct Replication {
    /// When a save of the post first would have counted.
    time: Duration,
    /// Those of its signers that have not lost their disks since.
    holders: Vec<HostId>,
}

#[derive(Default)]
pub struct ReplicatedPosts(BTreeMap<TangleId, BTreeMap<PostId, Replication>>);

impl ReplicatedPosts {
    pub fn remove_holder(&mut self, host: HostId) {
        for posts in self.0.values_mut() {
            posts.retain(|_, replication| {
                replication.holders.retain(|holder| *holder != host);
                !replication.holders.is_empty()
            });
        }
    }

    fn list_before(&self, tangle: &TangleId, time: Duration) -> History {
        let posts = self.0.get(tangle).into_iter().flatten();
        posts.filter(|(_, replication)| replication.time < time).map(|(id, _)| *id).collect()
    }
}

impl World {
    pub fn record_replicated_posts(&mut self, host: HostId, entries: &[Entry]) {
        // A forced roster change may replace the fleet log on one side of a partition.
        if !self.machines[host.0].is_relay() || self.round.has_forced_roster_change {
            return;
        }
        let mut relays = self.list_hosts(|machine, network| machine.is_relay() && machine.is_running(network));
        if !relays.contains(&host) {
            return;
        }
        let log = self.network.get_node::<RelayNode>(host).get_fleet_log().get_log_id();
        relays.retain(|&relay| self.network.get_node::<RelayNode>(relay).get_fleet_log().get_log_id() == log);
        for entries in entries.chunk_by(|left, right| left.0 == right.0) {
            let (tangle, time) = (entries[0].0, self.network.get_elapsed());
            let stamps =
                relays.iter().map(|&relay| (relay, self.network.get_node::<RelayNode>(relay).create_stamp(&tangle)));
            let signers = Vec::from_iter(stamps.filter(|(_, stamp)| stamp.is_acting));
            for (_, post) in entries {
                let has_post = |(relay, _): &(HostId, Stamp)| self.ledger.get_ids(*relay, &tangle).contains(&post.id());
                let (holders, stamps): (Vec<_>, Vec<_>) = signers.iter().copied().filter(has_post).unzip();
                if is_save_counted(&stamps) {
                    let posts = self.replicated_posts.0.entry(tangle).or_default();
                    posts.entry(post.id()).or_insert(Replication { time, holders });
                }
            }
        }
    }

    /// Tells whether more than half of the roster's relays have run with its newest version.
    pub fn has_majority_adopted_roster(&mut self) -> bool {
        let roster = &self.roster.roster;
        let mut hosts = self.list_hosts(|machine, network| machine.is_relay() && machine.is_running(network));
        hosts.retain(|&host| self.network.get_node::<RelayNode>(host).get_roster().roster.version == roster.version);
        if 2 * hosts.len() > roster.relays.len() {
            self.adopted_roster_version = roster.version;
        }
        self.adopted_roster_version == roster.version
    }

    /// Tells whether the round has a fault against which the rule of currentness does not protect.
    fn may_mislead_relays(&self) -> bool {
        // The rule needs two homes that kept their disks, so one stale disk misleads only with a second loss.
        (self.round.has_stale_relay_disk && self.round.loss_count > 1) || !self.list_dishonest_relays().is_empty()
    }

    /// Asks a relay about every tangle, as a new device would. Those that it calls current must have what all of their
    /// homes had before this round's faults.
    pub fn probe_relay(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_awake_relay).filter(|_| !self.may_mislead_relays()) else {
            return Ok(());
        };
        self.record_action("probe_relay", host, ());
        self.network.request_flush(host);
        for (tangle, settled) in &self.round.settled_posts {
            let is_current = self.network.get_node::<RelayNode>(host).is_current(tangle);
            let missing_count = settled.difference(self.ledger.get_ids(host, tangle)).count();
            ensure!(
                !is_current || missing_count == 0,
                "{} calls tangle {tangle} current, but lacks {missing_count} posts that all homes had",
                self.machines[host.0].address
            );
        }
        Ok(())
    }

    /// A device that calls a tangle current must have what all of its homes had before this round's faults, and what
    /// two acting stores had in one interval, one of them complete, when its connection began.
    pub fn check_current_claims(&mut self, host: HostId) -> Result<()> {
        if self.may_mislead_relays() || self.machines[host.0].is_dishonest_device {
            return Ok(());
        }
        let address = self.network.get_node::<DeviceNode>(host).get_status().relay_address;
        let start = address.and_then(|address| self.network.get_connection_start(host, &address)).unwrap_or_default();
        let tangles = self.round.settled_posts.keys().chain(self.replicated_posts.0.keys());
        for tangle in tangles.copied().collect::<BTreeSet<_>>() {
            if !self.network.get_node::<DeviceNode>(host).is_tangle_current(&tangle) {
                continue;
            }
            let is_verified = self.machines[host.0].verified_claims.insert(tangle, start) == Some(start);
            let replicated =
                if is_verified { History::new() } else { self.replicated_posts.list_before(&tangle, start) };
            let (ids, settled) = (self.ledger.get_ids(host, &tangle), self.round.settled_posts.get(&tangle));
            let (missing_id, holders) = match settled.and_then(|settled| settled.difference(ids).next()) {
                Some(id) => (*id, "all homes had before the round"),
                None => match replicated.difference(ids).next() {
                    Some(id) => (*id, "two acting stores had before the connection began"),
                    None => continue,
                },
            };
            // Access that any post has ever cancelled may be the reason.
            let revocations = self.ledger.model.list_revocations().iter().map(Post::id);
            let history = settled.into_iter().flatten().copied().chain(replicated).chain(revocations).collect();
            if !self.can_read(host, tangle, &self.ledger.model.list_control_posts(), &history) {
                continue;
            }
            // The model learns of a revocation once it is on some disk, and a relay ends the reading before that. The
            // claim is checked again at the device's next step.
            let identity = self.machines[host.0].person.map(|person| self.people[person].identity);
            if !identity.into_iter().chain([tangle]).any(|tangle| self.has_uncommitted_revocation(&tangle)) {
                bail!("tangle {tangle} is called current, but lacks post {missing_id}, which {holders}");
            }
            *self.outcome.counts.entry("deferred_claims").or_default() += 1;
            self.machines[host.0].observed_counts.1 = u64::MAX;
            self.machines[host.0].verified_claims.remove(&tangle);
        }
        Ok(())
    }

    fn has_uncommitted_revocation(&mut self, tangle: &TangleId) -> bool {
        self.list_hosts(|machine, network| machine.is_relay() && machine.is_running(network)).into_iter().any(|host| {
            let store = self.machines[host.0].get_store(&mut self.network);
            let durable_count = store.get_committed_log(tangle).len();
            let result = store.read_uncommitted_graph(tangle, |graph| {
                graph.iterate_control_posts(durable_count..graph.len()).any(|post| post.kind().is_revocation())
            });
            result.unwrap_or(false)
        })
    }
}
