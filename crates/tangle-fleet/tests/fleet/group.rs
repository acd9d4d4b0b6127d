//! Fleet logs on a network of queues, with disks that lose their running writes in a crash.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{PublicKey, RelayInfo, Roster};
use tangle_fleet::{FleetLog, FleetMessage, FleetStatus, LocalState};

const STEP: Duration = Duration::from_millis(10);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

type MessageQueue = VecDeque<(Duration, Vec<u8>)>;

#[derive(Default)]
struct Host {
    log: Option<FleetLog>,
    disk: Option<Vec<u8>>,
    running_write: Option<Vec<u8>>,
}

struct Network {
    roster: Roster,
    hosts: Vec<Host>,
    /// The messages with their delivery times, by sender and recipient. A pair is connected if it has queues.
    queues: BTreeMap<(usize, usize), MessageQueue>,
    message_delay: Duration,
    /// The pairs that drop their messages, with the start of that.
    cut_times: BTreeMap<(usize, usize), Duration>,
    /// The encoded history of each adopted view, by the log's description and the view.
    adopted_histories: BTreeMap<(String, u64), Vec<u8>>,
    now: Duration,
    rng: ChaCha8Rng,
}

fn get_key(index: usize) -> PublicKey {
    PublicKey(blake3::hash(&index.to_le_bytes()).into())
}

impl Network {
    fn start(relay_count: usize, zone_count: usize, seed: u64) -> Self {
        let create_relay = |index| RelayInfo::new(get_key(index), String::new(), (index % zone_count).to_string());
        let mut network = Self {
            roster: Roster::new(1, (0..relay_count).map(create_relay).collect()),
            hosts: (0..relay_count).map(|_| Host::default()).collect(),
            queues: BTreeMap::new(),
            message_delay: Duration::ZERO,
            cut_times: BTreeMap::new(),
            adopted_histories: BTreeMap::new(),
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        (0..relay_count).for_each(|index| network.start_host(index));
        network.wait_until(1.0, Self::is_settled);
        network
    }

    fn start_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.log.get_or_insert_with(|| {
            FleetLog::new(get_key(index), &self.roster, host.disk.as_deref(), self.rng.random())
        });
    }

    fn kill_host(&mut self, index: usize) {
        (self.hosts[index].log, self.hosts[index].running_write) = (None, None);
        self.update_connections();
    }

    fn wipe_host(&mut self, index: usize) {
        self.kill_host(index);
        self.hosts[index].disk = None;
        self.start_host(index);
    }

    fn cut_link(&mut self, first: usize, second: usize) {
        self.cut_times.extend([((first, second), self.now), ((second, first), self.now)]);
    }

    fn isolate_hosts(&mut self, side: &[usize]) {
        for other in (0..self.hosts.len()).filter(|index| !side.contains(index)) {
            side.iter().for_each(|&index| self.cut_link(index, other));
        }
    }

    fn update_connections(&mut self) {
        let indexes = 0..self.hosts.len();
        for pair @ (first, second) in
            indexes.clone().flat_map(|first| indexes.clone().map(move |second| (first, second)))
        {
            let are_running = first != second && self.hosts[first].log.is_some() && self.hosts[second].log.is_some();
            let (cut_time, log) = (self.cut_times.get(&pair), &mut self.hosts[first].log);
            if !are_running || cut_time.is_some_and(|time| self.now >= *time + PEER_TIMEOUT) {
                if let Some((log, _)) = log.as_mut().zip(self.queues.remove(&pair)) {
                    log.handle_disconnected(self.now, get_key(second));
                }
            } else if cut_time.is_none() && !self.queues.contains_key(&pair) {
                self.queues.insert(pair, VecDeque::new());
                log.as_mut().unwrap().handle_connected(get_key(second));
            }
        }
    }

    fn run_step(&mut self) {
        self.now += STEP;
        self.update_connections();
        for (&(sender, recipient), queue) in
            self.queues.iter_mut().filter(|(pair, _)| !self.cut_times.contains_key(pair))
        {
            for (_, bytes) in queue.drain(..queue.partition_point(|(time, _)| *time <= self.now)) {
                let message: FleetMessage = postcard::from_bytes(&bytes).unwrap();
                self.hosts[recipient].log.as_mut().unwrap().handle_message(self.now, get_key(sender), message);
            }
        }
        let keys = Vec::from_iter((0..self.hosts.len()).map(get_key));
        for (index, host) in self.hosts.iter_mut().enumerate() {
            let Some(log) = &mut host.log else { continue };
            if let Some(bytes) = host.running_write.take_if(|_| self.rng.random_bool(0.7)) {
                host.disk = Some(bytes);
                log.finish_write();
            }
            if keys.iter().all(|key| log.find_position(key).is_some()) {
                log.set_initial_store(self.roster.version);
            }
            let synced_view = Some(log.get_history().get_membership().get_first_view());
            log.set_local_state(LocalState {
                is_store_checked: true,
                is_writable: true,
                is_caught_up: true,
                synced_view,
                excluded_sources: Vec::new(),
            });
            log.advance(self.now, PEER_TIMEOUT);
            host.running_write = host.running_write.take().or_else(|| log.start_write());
            for (key, message) in log.take_messages() {
                let recipient = keys.iter().position(|found| *found == key).unwrap();
                let entry = (self.now + self.message_delay, postcard::to_stdvec(&message).unwrap());
                self.queues.get_mut(&(index, recipient)).unwrap().push_back(entry);
            }
            if let Some(view) = log.get_adopted_view().filter(|view| *view == log.get_history().get_view() && *view > 0)
            {
                let bytes = postcard::to_stdvec(log.get_history()).unwrap();
                let known =
                    self.adopted_histories.entry((format!("{:?}", log.get_log_id()), view)).or_insert(bytes.clone());
                assert!(*known == bytes, "two relays have adopted different histories as view {view}");
            }
        }
    }

    fn run_for(&mut self, seconds: f64) {
        (0..(seconds / STEP.as_secs_f64()) as usize).for_each(|_| self.run_step());
    }

    #[track_caller]
    fn wait_until(&mut self, seconds: f64, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_secs_f64(seconds);
        self.run_step();
        while !condition(self) {
            assert!(self.now < deadline, "the condition is false after {seconds} s: {:?}", self.list_statuses());
            self.run_step();
        }
    }

    fn list_statuses(&self) -> Vec<FleetStatus> {
        self.hosts.iter().filter_map(|host| Some(host.log.as_ref()?.get_status(self.now))).collect()
    }

    fn get_status(&self, index: usize) -> FleetStatus {
        self.hosts[index].log.as_ref().unwrap().get_status(self.now)
    }

    fn is_settled(&self) -> bool {
        let statuses = self.list_statuses();
        let is_damped = |index| statuses.iter().any(|status| status.damped_relays.contains(&get_key(index)));
        (0..self.hosts.len()).filter(|&index| self.hosts[index].log.is_some()).zip(&statuses).all(|(index, status)| {
            status.leader.is_some()
                && status.has_checkpoint
                && status.view == statuses[0].view
                && (status.is_included || is_damped(index))
        })
    }

    /// Lists the relays that the view of `observer` excludes.
    fn list_excluded(&self, observer: usize) -> Vec<usize> {
        let membership = self.hosts[observer].log.as_ref().unwrap().get_history().get_membership();
        (0..self.hosts.len()).filter(|&index| !membership.find_member(&get_key(index)).unwrap().is_included).collect()
    }

    fn list_voters(&self, observer: usize) -> Vec<usize> {
        let voters = self.get_status(observer).voters;
        (0..self.hosts.len()).filter(|&index| voters.contains(&get_key(index))).collect()
    }

    fn find_leader(&self) -> usize {
        (0..self.hosts.len()).find(|&index| Some(get_key(index)) == self.get_status(index).leader).unwrap()
    }
}

#[test]
fn a_new_network_has_an_odd_number_of_voters_in_all_zones() {
    for (relay_count, expected) in [(1, 1), (2, 2), (3, 3), (4, 3), (6, 5), (12, 7)] {
        let voters = Network::start(relay_count, 3, 0).list_voters(0);
        assert_eq!(voters.len(), expected);
        assert_eq!(BTreeSet::from_iter(voters.iter().map(|index| index % 3)).len(), expected.min(3));
    }
}

#[test]
fn a_silent_zone_with_the_leader_is_excluded_within_three_seconds_and_its_voters_are_replaced() {
    for seed in 0..10 {
        let mut network = Network::start(12, 3, seed);
        let zone = Vec::from_iter((network.find_leader() % 3..12).step_by(3));
        let observer = (zone[0] + 1) % 3;
        network.isolate_hosts(&zone);
        network.wait_until(3.0, |network| network.list_excluded(observer) == zone);
        network.run_for(3.0);
        let voters = network.list_voters(observer);
        assert!(voters.len() == 7 && voters.iter().all(|voter| !zone.contains(voter)), "{voters:?}");
        network.cut_times.clear();
        network.run_for(3.0);
        assert!(network.is_settled());
        assert_eq!(network.list_voters(observer).iter().filter(|voter| zone.contains(voter)).count(), 2);
    }
}

/// An expected failure, in docs/known-issues.md. The round trip equals the election timeout, half of `PEER_TIMEOUT`.
#[test]
#[should_panic(expected = "the killed leader is still included")]
fn a_killed_leader_is_excluded_while_messages_are_delayed() {
    let is_leader_excluded = |message_delay| {
        let mut network = Network::start(5, 5, 0);
        let leader = network.find_leader();
        network.message_delay = message_delay;
        network.kill_host(leader);
        network.run_for(30.0);
        network.list_excluded((leader + 1) % 5) == [leader]
    };
    assert!(is_leader_excluded(Duration::ZERO), "no exclusion without a message delay");
    assert!(is_leader_excluded(Duration::from_millis(500)), "the killed leader is still included after 30 s");
}

#[test]
fn no_exclusion_leaves_fewer_than_two_included_stores() {
    let mut network = Network::start(3, 1, 0);
    network.kill_host(0);
    network.wait_until(3.0, |network| network.list_excluded(2) == [0]);
    network.kill_host(1);
    network.run_for(5.0);
    assert_eq!(network.list_excluded(2), [0]);
    network.start_host(0);
    network.wait_until(3.0, |network| network.list_excluded(2) == [1]);
}

/// The second voter fails silently, before or in each step of the replacement of the first.
#[test]
fn one_absent_relay_does_not_block_the_log_after_a_replacement_of_a_voter() {
    for step_count in (80..120).step_by(2) {
        let mut network = Network::start(4, 1, 0);
        let leader = network.find_leader();
        let followers = Vec::from_iter(network.list_voters(leader).into_iter().filter(|&voter| voter != leader));
        network.kill_host(followers[0]);
        (0..step_count).for_each(|_| network.run_step());
        network.isolate_hosts(&followers[1..]);
        network.run_for(3.0);
        network.start_host(followers[0]);
        network.wait_until(5.0, |network| network.list_excluded(leader) == followers[1..]);
    }
}

#[test]
fn a_flapping_relay_causes_a_bounded_number_of_views() {
    let mut network = Network::start(4, 1, 0);
    for _ in 0..200 {
        network.kill_host(3);
        network.run_for(1.5);
        network.start_host(3);
        network.run_for(1.5);
    }
    // Ten exclusions and inclusions, each with its checkpoint.
    assert!(network.get_status(0).view <= 40, "{:?}", network.get_status(0));
}

#[test]
fn one_end_of_a_cut_link_is_excluded() {
    for (first, second) in [(0, 1), (0, 2), (1, 2), (3, 4)] {
        let mut network = Network::start(5, 1, 0);
        network.cut_link(first, second);
        network.run_for(20.0);
        let excluded = network.list_excluded(network.find_leader());
        assert!(excluded == [first] || excluded == [second], "{excluded:?}");
        assert_eq!(network.get_status(network.find_leader()).view, 2);
    }
}

#[test]
fn the_loss_of_most_voters_needs_the_operator_only_while_a_relay_is_absent() {
    for has_absent_relay in [false, true] {
        let mut network = Network::start(5, 1, 0);
        (0..3).for_each(|index| network.wipe_host(index));
        if has_absent_relay {
            network.kill_host(3);
            network.run_for(10.0);
            assert_eq!((network.get_status(4).leader, network.get_status(4).view), (None, 0));
            network.hosts.iter_mut().flat_map(|host| &mut host.log).for_each(|log| log.request_recovery(network.now));
        }
        network.run_for(3.0);
        network.start_host(3);
        network.wait_until(3.0, Network::is_settled);
        assert!(network.list_statuses().iter().all(|status| status.generation == Some(1)));
    }
}

#[test]
fn a_rolled_back_voter_becomes_a_new_member() {
    let mut network = Network::start(3, 1, 0);
    let (follower, other) = ((network.find_leader() + 1) % 3, (network.find_leader() + 2) % 3);
    network.run_for(1.0);
    let (backup, store) =
        (network.hosts[follower].disk.clone(), network.hosts[follower].log.as_ref().unwrap().get_store());
    network.wipe_host(other);
    network.run_for(3.0);
    network.kill_host(follower);
    network.hosts[follower].disk = backup;
    network.start_host(follower);
    network.run_for(3.0);
    assert!(network.is_settled() && network.list_voters(0).len() == 3);
    assert_ne!(network.hosts[follower].log.as_ref().unwrap().get_store(), store);
}

/// Returns the adopted histories.
fn run_random_faults(seed: u64) -> BTreeMap<(String, u64), Vec<u8>> {
    let relay_count = [2, 3, 4, 5, 9][seed as usize % 5];
    let mut network = Network::start(relay_count, 3, seed);
    for _ in 0..40 {
        let [index, other] = [(); 2].map(|()| network.rng.random_range(0..relay_count));
        match network.rng.random_range(0..10) {
            0 | 1 => network.kill_host(index),
            2..=5 => network.start_host(index),
            6 => network.wipe_host(index),
            7 => network.isolate_hosts(&[index, other]),
            8 => network.cut_link(index, other),
            _ => network.cut_times.clear(),
        }
        let seconds = [0.02, 0.3, 3.0][network.rng.random_range(0..3)];
        network.run_for(seconds);
    }
    network.cut_times.clear();
    (0..relay_count).for_each(|index| network.start_host(index));
    network.run_for(1.0);
    network.wait_until(7.0, Network::is_settled);
    network.adopted_histories
}

#[test]
fn random_faults_fork_no_view_and_end_in_a_settled_log() {
    let seed_count = std::env::var("TANGLE_GROUP_SEED_COUNT").map_or(40, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        run_random_faults(seed);
    }
}

#[test]
fn a_seed_determines_all_views() {
    assert!((3..5).all(|seed| run_random_faults(seed) == run_random_faults(seed)));
}

/// The disks of five relays in release 0.2. Relays 0 and 1 were killed together, and relay 2 later lost its disk.
const PINNED_DISKS: [&[u8]; 5] = [
    include_bytes!("../fixtures/version-1/relay-0"),
    include_bytes!("../fixtures/version-1/relay-1"),
    include_bytes!("../fixtures/version-1/relay-2"),
    include_bytes!("../fixtures/version-1/relay-3"),
    include_bytes!("../fixtures/version-1/relay-4"),
];

/// A relay that cannot decode its state takes new IDs without an error, as if it had lost its disk.
#[test]
fn relays_continue_the_log_that_release_0_2_stored() {
    let mut network = Network::start(PINNED_DISKS.len(), 3, 0);
    (0..PINNED_DISKS.len()).for_each(|index| network.kill_host(index));
    (network.queues, network.adopted_histories) = Default::default();
    for (index, disk) in PINNED_DISKS.iter().enumerate() {
        network.hosts[index].disk = Some(disk.to_vec());
        network.start_host(index);
        let state = network.hosts[index].log.as_ref().unwrap().encode_state();
        assert!(state.starts_with(disk), "the stored state of relay {index} has another layout; append new fields");
    }
    let list_ids = |network: &Network| {
        Vec::from_iter(network.hosts.iter().flat_map(|host| &host.log).map(|log| (log.get_log_id(), log.get_store())))
    };
    let (status, ids) = (network.get_status(4), list_ids(&network));
    assert_eq!((status.view, status.gap_count, network.list_excluded(4)), (6, 1, vec![0, 1]));
    network.wait_until(5.0, |network| network.is_settled() && network.get_status(4).gap_count == 0);
    assert_eq!(list_ids(&network), ids);
}
