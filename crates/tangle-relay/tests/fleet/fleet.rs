//! The fixture: relays on virtual hosts, and identity logs that are written straight into their stores.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{
    Header, Kind, NetworkTicket, PublicKey, RelayInfo, Roster, SecretKey, SignedRoster, TangleId, VerifiedPost,
    create_identity_root, sign_post,
};
use tangle_relay::{
    FleetStatus, RelayNode, RelayOptions, RelayStatus, RunRecord, is_save_counted, list_homes, record_run,
};
use tangle_store::{MemoryDisk, Source, Store, StoreOptions};
use tangle_virtual::{HostId, Network, NetworkOptions, Stop};

pub const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest time from a failure to the checkpoint without the relay, if no substitute has to copy much.
pub const EXCLUSION_TIME: Duration = Duration::from_secs(4);

pub struct Fleet {
    pub network: Network,
    pub hosts: Vec<HostId>,
    pub disks: Vec<Arc<MemoryDisk>>,
    pub keys: Vec<PublicKey>,
    pub roster: SignedRoster,
    /// The contents of each relay's run file. A relay without one starts as on a new machine.
    pub run_records: BTreeMap<usize, RunRecord>,
    /// The contents of the run files that their relays cannot write.
    pub read_only_run_records: BTreeMap<usize, RunRecord>,
    /// The relays whose configurations have lost their first-start tokens.
    pub consumed_tokens: BTreeSet<usize>,
    configured_rosters: Vec<SignedRoster>,
    start_count: u64,
    pub device_count: u64,
    pub store_options: StoreOptions,
}

pub fn create_key(domain: u8, index: usize) -> SecretKey {
    SecretKey::from_bytes(blake3::hash(&[&[domain][..], &index.to_le_bytes()].concat()).into())
}

pub fn create_relay_info(index: usize) -> RelayInfo {
    let (key, address) = (create_key(0, index).public_key(), format!("relay{index}:1"));
    RelayInfo::new(key, address, String::new())
}

/// Returns the root of the identity log `index`, followed by one child for each of `labels`.
pub fn create_posts(index: usize, labels: &[u64]) -> Vec<VerifiedPost> {
    let key = create_key(1, index);
    let root = create_identity_root(&key);
    let create_child = |&timestamp: &u64| {
        let (id, parents) = (Some(root.id()), [root.id()].into_iter().collect());
        let (kind, template) = (Kind::IdentityMerge, root.header().clone());
        let header = Header { tangle: id, identity: id, key_proof: id, parents, timestamp, kind, ..template };
        sign_post(header, Bytes::new(), &key).unwrap()
    };
    [root.clone()].into_iter().chain(labels.iter().map(create_child)).collect()
}

pub fn get_tangle(index: usize) -> TangleId {
    create_posts(index, &[])[0].id()
}

impl Fleet {
    /// Creates a network of `relay_count` relays, none of which runs.
    pub fn create(relay_count: usize) -> Self {
        Self::create_with(relay_count, 1, NetworkOptions::default())
    }

    /// Like [`Self::create`], with each relay in the zone of its index modulo `zone_count`.
    pub fn create_with(relay_count: usize, zone_count: usize, options: NetworkOptions) -> Self {
        let create_info = |index| RelayInfo { zone: "z".repeat(index % zone_count), ..create_relay_info(index) };
        let roster = Roster::new(1, (0..relay_count).map(create_info).collect());
        let mut network = Network::new(1, options);
        let hosts = roster.relays.iter().map(|relay| network.add_host(&relay.address)).collect();
        let keys = roster.relays.iter().map(|relay| relay.key).collect();
        let roster = SignedRoster::sign(roster, &create_key(2, 0)).unwrap();
        let disks = (0..relay_count).map(|_| Arc::default()).collect();
        Self {
            network,
            hosts,
            disks,
            configured_rosters: vec![roster.clone(); relay_count],
            roster,
            run_records: BTreeMap::new(),
            read_only_run_records: BTreeMap::new(),
            consumed_tokens: BTreeSet::new(),
            keys,
            start_count: 0,
            device_count: 0,
            store_options: StoreOptions::for_relay(),
        }
    }

    /// Starts `relay_count` relays, and runs until all are ready.
    pub fn start(relay_count: usize) -> Self {
        let mut fleet = Self::create(relay_count);
        fleet.start_relays();
        fleet
    }

    /// Like [`Self::start`], on machines that keep a run file.
    pub fn start_with_run_files(relay_count: usize) -> Self {
        let mut fleet = Self::create(relay_count);
        fleet.run_records.extend((0..relay_count).map(|index| (index, RunRecord::default())));
        fleet.start_relays();
        fleet
    }

    pub fn start_relays(&mut self) {
        (0..self.hosts.len()).for_each(|index| self.start_relay(index));
        for index in 0..self.hosts.len() {
            self.wait_until(|fleet| fleet.get_node(index).find_problem().is_none());
        }
        self.network.run_for(Duration::from_secs(1));
    }

    /// Signs the next roster, and gives it to the running relays.
    pub fn change_roster(&mut self, change: impl FnOnce(&mut Vec<RelayInfo>)) {
        self.change_roster_on(&Vec::from_iter(0..self.hosts.len()), change);
    }

    pub fn sign_successor(&self, change: impl FnOnce(&mut Vec<RelayInfo>)) -> SignedRoster {
        let mut relays = self.roster.roster.relays.clone();
        change(&mut relays);
        SignedRoster::sign(self.roster.roster.create_successor(relays), &create_key(2, 0)).unwrap()
    }

    /// Signs the next roster, and gives it to those of `recipients` that run.
    pub fn change_roster_on(&mut self, recipients: &[usize], change: impl FnOnce(&mut Vec<RelayInfo>)) {
        self.roster = self.sign_successor(change);
        for host in recipients.iter().map(|&index| self.hosts[index]) {
            if self.network.is_running(host) {
                let roster = self.roster.clone();
                self.network
                    .call_node(host, |node: &mut RelayNode, now, io| node.offer_roster(now, io, roster))
                    .unwrap();
            }
        }
    }

    /// Adds a relay to the roster, starts it, and returns its index.
    pub fn add_relay(&mut self) -> usize {
        let index = self.add_stopped_relay(&Vec::from_iter(0..self.hosts.len()));
        self.start_relay(index);
        index
    }

    /// Gives `recipients` a roster with one more relay, and returns its index.
    pub fn add_stopped_relay(&mut self, recipients: &[usize]) -> usize {
        let (index, relay) = (self.hosts.len(), create_relay_info(self.hosts.len()));
        self.hosts.push(self.network.add_host(&relay.address));
        self.keys.push(relay.key);
        self.disks.push(Arc::default());
        self.change_roster_on(recipients, |relays| relays.push(relay));
        self.configured_rosters.push(self.roster.clone());
        index
    }

    pub fn start_relay(&mut self, index: usize) {
        self.start_wrapped_relay(index, |node| node);
    }

    /// Unless `wrap_node` returns its argument, the methods that access the relay's node panic.
    pub fn start_wrapped_relay<N: tangle_sync::Node + 'static>(&mut self, index: usize, wrap_node: fn(RelayNode) -> N) {
        let key = create_key(0, index);
        let mut store = Store::open(self.disks[index].clone(), self.store_options.clone()).unwrap();
        self.start_count += 1;
        if let Some(record) = self.run_records.get_mut(&index) {
            let is_first_start = self.consumed_tokens.insert(index);
            *record = record_run(&mut store, record, self.start_count.to_string(), is_first_start);
            store.run_until_idle().unwrap();
        } else if let Some(record) = self.read_only_run_records.get(&index) {
            record_run(&mut store, record, self.start_count.to_string(), false);
            tangle_relay::mark_run_as_unrecorded(&mut store);
            store.run_until_idle().unwrap();
        }
        let node = RelayNode::new(
            key.clone(),
            self.configured_rosters[index].clone(),
            RelayOptions::default(),
            store,
            self.start_count,
        );
        self.network.start_node(self.hosts[index], key.public_key(), wrap_node(node.unwrap()));
    }

    pub fn kill_relay(&mut self, index: usize) {
        if let Some(record) = self.run_records.get_mut(&index).filter(|_| self.network.is_running(self.hosts[index])) {
            record.update_progress(self.network.get_node(self.hosts[index]));
        }
        self.network.stop_node(self.hosts[index], Stop::Kill);
    }

    /// Kills the relay, and runs until the others have excluded it and have copied each other.
    pub fn kill_and_exclude_relay(&mut self, index: usize) {
        self.kill_relay(index);
        self.network.run_for(EXCLUSION_TIME);
    }

    pub fn recover_log(&mut self) {
        for host in self.hosts.clone().into_iter().filter(|&host| self.network.is_running(host)).collect::<Vec<_>>() {
            self.network.call_node(host, |node: &mut RelayNode, now, io| node.recover_log(now, io));
        }
    }

    /// Tells whether a post that all of `signers` signed now would count.
    pub fn is_save_counted(&mut self, signers: &[usize], tangle: &TangleId) -> bool {
        is_save_counted(&Vec::from_iter(signers.iter().map(|&index| self.get_node(index).create_stamp(tangle))))
    }

    pub fn wipe_relay(&mut self, index: usize) {
        self.kill_relay(index);
        self.disks[index] = Arc::default();
    }

    pub fn partition_relays(&mut self, side: &[usize]) {
        self.network.partition_hosts(&side.iter().map(|&index| self.hosts[index]).collect::<Vec<_>>());
    }

    pub fn get_node(&mut self, index: usize) -> &mut RelayNode {
        self.network.get_node(self.hosts[index])
    }

    pub fn get_status(&mut self, index: usize) -> RelayStatus {
        self.get_node(index).get_status()
    }

    /// Returns the sum of `get_value` over the statuses of the running relays.
    pub fn sum_statuses(&mut self, get_value: impl Fn(RelayStatus) -> u64) -> u64 {
        let running: Vec<_> =
            (0..self.hosts.len()).filter(|&index| self.network.is_running(self.hosts[index])).collect();
        running.into_iter().map(|index| get_value(self.get_status(index))).sum()
    }

    pub fn get_ticket(&self) -> NetworkTicket {
        let addresses = self.roster.roster.relays.iter().take(5).map(|relay| relay.address.clone()).collect();
        NetworkTicket { operator_key: self.roster.operator_key, addresses }
    }

    pub fn drain_relay(&mut self, index: usize) {
        let key = create_relay_info(index).key;
        self.change_roster(|relays| relays.iter_mut().for_each(|relay| relay.is_draining |= relay.key == key));
    }

    pub fn remove_relay(&mut self, index: usize) {
        self.change_roster(|relays| relays.retain(|relay| relay.key != create_relay_info(index).key));
    }

    /// Stores the first `tangle_count` tangles, with two posts each, on their homes.
    pub fn fill_relays(&mut self, tangle_count: usize) {
        for index in 0..tangle_count {
            let home = self.rank_relays(&get_tangle(index))[0];
            self.insert_posts(home, create_posts(index, &[1]));
        }
        self.network.run_for(Duration::from_secs(40));
    }

    /// Returns the homes of `tangle` in rank order, and then the other relays.
    pub fn rank_relays(&self, tangle: &TangleId) -> Vec<usize> {
        let homes = list_homes(&self.roster.roster, &tangle.0);
        let mut indexes: Vec<_> = (0..self.hosts.len()).collect();
        let find_rank = |index: usize| homes.iter().position(|key| *key == self.keys[index]);
        indexes.sort_by_key(|&index| find_rank(index).unwrap_or(usize::MAX));
        indexes
    }

    /// Returns the three relays that follow the homes of `tangle` in its rank, in a fleet of one zone.
    pub fn rank_substitutes(&self, tangle: &TangleId) -> Vec<usize> {
        let (homes, mut relays) = (list_homes(&self.roster.roster, &tangle.0), self.roster.roster.relays.clone());
        relays.retain(|relay| !homes.contains(&relay.key));
        let keys = list_homes(&Roster::new(1, relays), &tangle.0);
        keys.iter().map(|key| self.keys.iter().position(|other| other == key).unwrap()).collect()
    }

    /// Stores `posts` on one relay, which then replicates them.
    pub fn insert_posts(&mut self, index: usize, posts: Vec<VerifiedPost>) {
        self.network.call_node(self.hosts[index], |node: &mut RelayNode, _, _| {
            node.get_store_mut().insert_verified(posts[0].tangle(), posts, Source(0)).unwrap();
        });
    }

    pub fn get_post_count(&mut self, index: usize, tangle: &TangleId) -> u32 {
        self.get_node(index).get_store().get_committed_log(tangle).len()
    }

    pub fn is_current(&mut self, index: usize, tangle: &TangleId) -> bool {
        self.get_node(index).is_current(tangle)
    }

    /// Stores `posts` on the first of `holders`, and runs until all of those have them and have reported that.
    pub fn save_posts(&mut self, holders: &[usize], posts: Vec<VerifiedPost>) {
        let (tangle, count) = (posts[0].tangle(), posts.len() as u32);
        self.insert_posts(holders[0], posts);
        self.wait_until(|fleet| holders.iter().all(|&index| fleet.get_post_count(index, &tangle) == count));
        self.network.run_for(Duration::from_secs(1));
    }

    /// Asserts that none of `relays` calls `tangle` current until long after every timeout.
    #[track_caller]
    pub fn assert_never_current(&mut self, relays: &[usize], tangle: &TangleId) {
        self.assert_during(2 * CONVERGENCE_TIMEOUT, |fleet| {
            relays.iter().all(|&index| !fleet.is_current(index, tangle))
        });
    }

    /// Waits until relay `index` calls `tangle` current, and asserts that it has `post_count` posts by then.
    #[track_caller]
    pub fn wait_until_current(&mut self, index: usize, tangle: &TangleId, post_count: u32) {
        self.wait_until(|fleet| fleet.is_current(index, tangle));
        assert_eq!(self.get_post_count(index, tangle), post_count);
    }

    /// Tests `condition` after every step, for at most the promised time.
    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.network.get_elapsed() + CONVERGENCE_TIMEOUT;
        while !condition(self) {
            if self.network.run_step(deadline).is_none() {
                self.print_fleet_logs();
                panic!("the condition is false after {CONVERGENCE_TIMEOUT:?}");
            }
        }
    }

    pub fn print_fleet_logs(&mut self) {
        for index in
            (0..self.hosts.len()).filter(|&index| self.network.is_running(self.hosts[index])).collect::<Vec<_>>()
        {
            let status = self.get_status(index);
            let FleetStatus { generation, view, leader, is_included, has_checkpoint, gap_count, .. } =
                status.fleet.unwrap();
            let leader = self.keys.iter().position(|key| Some(*key) == leader);
            let state = format!("included {is_included}, checkpoint {has_checkpoint}, {gap_count} gaps");
            println!(
                "relay {index}: log {generation:?}, view {view}, leader {leader:?}, {state}, {:?}",
                status.problem
            );
        }
    }

    /// Asserts `condition` after every step, for `duration`.
    #[track_caller]
    pub fn assert_during(&mut self, duration: Duration, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.network.get_elapsed() + duration;
        while self.network.run_step(deadline).is_some() {
            assert!(condition(self), "the condition is false at {:?}", self.network.get_elapsed());
        }
    }
}
