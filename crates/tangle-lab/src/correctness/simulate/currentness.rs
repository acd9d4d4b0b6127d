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

const PENDING_CHECK_INTERVAL: Duration = Duration::from_millis(50);

struct Replication {
    /// When a save of the post first would have counted.
    time: Duration,
    /// Those of its signers that have not lost their disks since.
    holders: Vec<HostId>,
    /// Whether the machine of a signer has been restored from a snapshot.
    has_restored_signer: bool,
}

#[derive(Default)]
pub struct ReplicatedPosts {
    counted: BTreeMap<TangleId, BTreeMap<PostId, Replication>>,
    /// The posts that two relays have, and whose save would count only once one of them has signed again.
    pending: BTreeMap<TangleId, BTreeSet<PostId>>,
    next_check_time: Duration,
    /// The posts that two homes have had.
    home_posts: BTreeSet<PostId>,
}

/// What a running relay would sign for a tangle.
struct Signer {
    host: HostId,
    stamp: Stamp,
    /// The first view of its membership, if it acts in that and a checkpoint without a gap has followed. This does not
    /// depend on `stamp`.
    settled_view: Option<u64>,
}

impl ReplicatedPosts {
    /// It must precede the [`remove_holder`](Self::remove_holder) of a rollback.
    pub fn record_rollback(&mut self, host: HostId) {
        for replication in self.counted.values_mut().flat_map(BTreeMap::values_mut) {
            replication.has_restored_signer |= replication.holders.contains(&host);
        }
    }

    pub fn remove_holder(&mut self, host: HostId) {
        for posts in self.counted.values_mut() {
            posts.retain(|_, replication| {
                replication.holders.retain(|holder| *holder != host);
                !replication.holders.is_empty()
            });
        }
    }

    /// Omits the posts of a restored snapshot that only `absent_hosts` still hold, which is a limit of currentness.
    fn list_before(&self, tangle: &TangleId, time: Duration, absent_hosts: &[HostId]) -> History {
        let posts = self.counted.get(tangle).into_iter().flatten();
        let is_reachable = |replication: &Replication| {
            !replication.has_restored_signer || replication.holders.iter().any(|host| !absent_hosts.contains(host))
        };
        posts
            .filter(|(_, replication)| replication.time < time && is_reachable(replication))
            .map(|(id, _)| *id)
            .collect()
    }
}

impl World {
    pub fn record_replicated_posts(&mut self, host: HostId, entries: &[Entry]) {
        if self.machines[host.0].is_relay() {
            for entries in entries.chunk_by(|left, right| left.0 == right.0) {
                self.record_saves(entries[0].0, entries.iter().map(|(_, post)| post.id()).collect());
            }
        }
        self.check_pending_saves();
    }

    fn check_pending_saves(&mut self) {
        let now = self.network.get_elapsed();
        if now >= self.replicated_posts.next_check_time {
            self.replicated_posts.next_check_time = now + PENDING_CHECK_INTERVAL;
            for (tangle, ids) in std::mem::take(&mut self.replicated_posts.pending) {
                self.record_saves(tangle, ids);
            }
        }
    }

    /// Lists the running relays, grouped by their logs.
    fn list_signers(&mut self, tangle: &TangleId) -> Vec<Vec<Signer>> {
        let mut groups: Vec<(_, Vec<_>)> = Vec::new();
        for host in self.list_hosts(|machine, network| machine.is_relay() && machine.is_running(network)) {
            let key = self.machines[host.0].get_relay_info().key;
            let node = self.network.get_node::<RelayNode>(host);
            let (log, history) = (node.get_fleet_log(), node.get_fleet_log().get_history());
            let membership = history.get_membership();
            let is_settled = history.count_pending_memberships() + history.count_gaps() == 0
                && log.get_adopted_view() == Some(history.get_view())
                && log.is_voting(&key)
                && membership.find_member(&key).is_some_and(|member| member.store == log.get_store())
                && membership.list_acting_relays(&tangle.0).contains(&key);
            let signer = Signer {
                host,
                stamp: node.create_stamp(tangle),
                settled_view: is_settled.then(|| membership.get_first_view()),
            };
            match groups.iter_mut().find(|(id, _)| *id == log.get_log_id()) {
                Some((_, signers)) => signers.push(signer),
                None => groups.push((log.get_log_id(), vec![signer])),
            }
        }
        groups.into_iter().map(|(_, signers)| signers).collect()
    }

    /// Records those of `ids` whose save would count now, by the stamps or by two settled signers.
    fn record_saves(&mut self, tangle: TangleId, ids: BTreeSet<PostId>) {
        // A forced roster change may replace the fleet log on one side of a partition.
        if self.round.has_forced_roster_change {
            return;
        }
        let (groups, homes, time) =
            (self.list_signers(&tangle), self.list_home_hosts(&tangle), self.network.get_elapsed());
        for id in ids {
            let has_post = |host: HostId| self.ledger.get_ids(host, &tangle).contains(&id);
            let (mut is_stamped, mut counted_holders) = (false, Vec::new());
            for signers in &groups {
                let holders = Vec::from_iter(signers.iter().filter(|signer| has_post(signer.host)));
                let views = Vec::from_iter(holders.iter().filter_map(|signer| signer.settled_view));
                let is_settled = views.iter().enumerate().any(|(index, view)| views[..index].contains(view));
                let is_counted = is_save_counted(&Vec::from_iter(holders.iter().map(|signer| signer.stamp)));
                let acting = holders.iter().filter(|signer| signer.stamp.is_acting || signer.settled_view.is_some());
                counted_holders.extend(acting.filter(|_| is_counted || is_settled).map(|signer| signer.host));
                is_stamped |= is_counted;
            }
            let holder_count =
                self.machines.iter().filter(|machine| machine.is_relay() && has_post(machine.host)).count();
            let posts = &mut self.replicated_posts;
            if homes.iter().filter(|&&home| has_post(home)).count() >= 2 && posts.home_posts.insert(id) {
                *self.outcome.counts.entry("home_saves").or_default() += 1;
                *self.outcome.counts.entry("counted_home_saves").or_default() += u64::from(is_stamped);
            }
            if !counted_holders.is_empty() {
                posts.counted.entry(tangle).or_default().entry(id).or_insert(Replication {
                    time,
                    holders: counted_holders,
                    has_restored_signer: false,
                });
            } else if holder_count >= 2 && posts.counted.get(&tangle).is_none_or(|counted| !counted.contains_key(&id)) {
                posts.pending.entry(tangle).or_default().insert(id);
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
        self.check_pending_saves();
        if self.may_mislead_relays() || self.machines[host.0].is_dishonest_device {
            return Ok(());
        }
        let address = self.network.get_node::<DeviceNode>(host).get_status().relay_address;
        let start = address.and_then(|address| self.network.get_connection_start(host, &address)).unwrap_or_default();
        let absent_hosts = self.list_hosts(|machine, _| machine.is_absent);
        let tangles = self.round.settled_posts.keys().chain(self.replicated_posts.counted.keys());
        for tangle in tangles.copied().collect::<BTreeSet<_>>() {
            if !self.network.get_node::<DeviceNode>(host).is_tangle_current(&tangle) {
                continue;
            }
            let is_verified = self.machines[host.0].verified_claims.insert(tangle, start) == Some(start);
            let replicated = if is_verified {
                History::new()
            } else {
                self.replicated_posts.list_before(&tangle, start, &absent_hosts)
            };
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
