//! Fleet logs on a network of queues, with disks that lose their running writes in a crash.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{PublicKey, RelayInfo, Roster};
use tangle_fleet::{FleetLog, FleetMessage, FleetStatus, LocalState};

pub const STEP: Duration = Duration::from_millis(10);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

type MessageQueue = VecDeque<(Duration, Vec<u8>)>;

#[derive(Default)]
pub struct Host {
    pub log: Option<FleetLog>,
    pub disk: Option<Vec<u8>>,
    /// With its start time.
    pub running_write: Option<(Duration, Vec<u8>)>,
    pub write_delay: Duration,
    /// The steps between two in which the host advances its log and sends.
    pub skipped_step_count: u128,
}

pub struct Network {
    pub roster: Roster,
    pub hosts: Vec<Host>,
    /// The messages with their delivery times, by sender and recipient. A pair is connected if it has queues.
    pub queues: BTreeMap<(usize, usize), MessageQueue>,
    pub message_delay: Duration,
    /// The pairs that drop their messages, with the start of that.
    pub cut_times: BTreeMap<(usize, usize), Duration>,
    /// The encoded history of each adopted view, by the log's description and the view.
    pub adopted_histories: BTreeMap<(String, u64), Vec<u8>>,
    pub now: Duration,
    pub rng: ChaCha8Rng,
}

pub fn get_key(index: usize) -> PublicKey {
    PublicKey(blake3::hash(&index.to_le_bytes()).into())
}

impl Network {
    pub fn start(relay_count: usize, zone_count: usize, seed: u64) -> Self {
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

    pub fn start_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.log.get_or_insert_with(|| {
            FleetLog::new(get_key(index), &self.roster, host.disk.as_deref(), self.rng.random())
        });
    }

    pub fn kill_host(&mut self, index: usize) {
        (self.hosts[index].log, self.hosts[index].running_write) = (None, None);
        self.update_connections();
    }

    pub fn wipe_host(&mut self, index: usize) {
        self.kill_host(index);
        self.hosts[index].disk = None;
        self.start_host(index);
    }

    pub fn cut_link(&mut self, first: usize, second: usize) {
        self.cut_times.extend([((first, second), self.now), ((second, first), self.now)]);
    }

    pub fn isolate_hosts(&mut self, side: &[usize]) {
        for other in (0..self.hosts.len()).filter(|index| !side.contains(index)) {
            side.iter().for_each(|&index| self.cut_link(index, other));
        }
    }

    pub fn update_connections(&mut self) {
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

    pub fn run_step(&mut self) {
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
            if !(self.now.as_millis() / STEP.as_millis() + 37 * index as u128)
                .is_multiple_of(host.skipped_step_count + 1)
            {
                continue;
            }
            let is_done =
                |(time, _): &mut (Duration, _)| self.now >= *time + host.write_delay && self.rng.random_bool(0.7);
            if let Some((_, bytes)) = host.running_write.take_if(is_done) {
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
            host.running_write = host.running_write.take().or_else(|| Some((self.now, log.start_write()?)));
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

    pub fn run_for(&mut self, seconds: f64) {
        (0..(seconds / STEP.as_secs_f64()) as usize).for_each(|_| self.run_step());
    }

    #[track_caller]
    pub fn wait_until(&mut self, seconds: f64, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_secs_f64(seconds);
        self.run_step();
        while !condition(self) {
            assert!(self.now < deadline, "the condition is false after {seconds} s: {:?}", self.list_statuses());
            self.run_step();
        }
    }

    pub fn list_statuses(&self) -> Vec<FleetStatus> {
        self.hosts.iter().filter_map(|host| Some(host.log.as_ref()?.get_status(self.now))).collect()
    }

    pub fn get_status(&self, index: usize) -> FleetStatus {
        self.hosts[index].log.as_ref().unwrap().get_status(self.now)
    }

    pub fn is_settled(&self) -> bool {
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
    pub fn list_excluded(&self, observer: usize) -> Vec<usize> {
        let membership = self.hosts[observer].log.as_ref().unwrap().get_history().get_membership();
        (0..self.hosts.len()).filter(|&index| !membership.find_member(&get_key(index)).unwrap().is_included).collect()
    }

    pub fn list_voters(&self, observer: usize) -> Vec<usize> {
        let voters = self.get_status(observer).voters;
        (0..self.hosts.len()).filter(|&index| voters.contains(&get_key(index))).collect()
    }

    pub fn find_leader(&self) -> usize {
        (0..self.hosts.len()).find(|&index| Some(get_key(index)) == self.get_status(index).leader).unwrap()
    }
}
