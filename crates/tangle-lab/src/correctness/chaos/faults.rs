//! Injects and ends the faults of a round.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tangle_harness::Process;

use super::disk_faults::{FsyncStall, limit_file_size};
use super::namespaces::Cuts;
use super::roster::RosterChanger;
use super::setup::{Cluster, map_in_parallel};
use super::starvation::Starvation;
use super::worker::SharedState;
use crate::correctness::check::record::Operation;

const LOG_TAIL_LENGTH: usize = 600;
/// One device fault hits this fraction of the devices.
const DEVICE_FAULT_DIVISOR: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Node {
    Relay(usize),
    Device(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Killed,
    Paused,
    FullDisk,
    StalledDisk,
    Starved,
    /// A device that was told to close its relay connection.
    Offline,
}

pub struct FaultInjector {
    pub cluster: Cluster,
    state: Arc<SharedState>,
    rng: ChaCha8Rng,
    faults: BTreeMap<Node, Fault>,
    /// Dropping a node's guard ends its stall or starvation.
    guards: BTreeMap<Node, Box<dyn Send + Sync>>,
    /// Bytes per second, by host.
    bandwidth_limits: BTreeMap<usize, u32>,
    wiped_devices: BTreeSet<usize>,
    /// Stolen laptops that stay offline, and get no other fault.
    hidden_laptops: BTreeSet<usize>,
    /// A saved post may now exist only on its author's device.
    were_two_relays_wiped: bool,
    pub roster: RosterChanger,
}

impl FaultInjector {
    pub fn new(cluster: Cluster, roster: RosterChanger, state: &Arc<SharedState>, rng: ChaCha8Rng) -> Self {
        let (faults, guards, bandwidth_limits, wiped_devices, hidden_laptops) = Default::default();
        let state = state.clone();
        Self {
            cluster,
            state,
            rng,
            faults,
            guards,
            bandwidth_limits,
            wiped_devices,
            hidden_laptops,
            were_two_relays_wiped: false,
            roster,
        }
    }

    fn record_fault(&self, description: String) {
        tracing::info!("{description}");
        self.state.recorder.record_instant("", Operation::Fault { description });
    }

    fn get_process(&mut self, node: Node) -> &mut Process {
        match node {
            Node::Relay(index) => &mut self.cluster.fleet.network.relays[index].process,
            Node::Device(index) => &mut self.cluster.devices[index].process,
        }
    }

    fn list_relays(&self) -> Vec<Node> {
        self.roster.list_relays(&self.cluster).into_iter().map(Node::Relay).collect()
    }

    /// Returns the devices that are online whenever the network is healed.
    fn iterate_connected_devices(&self) -> impl Iterator<Item = usize> {
        let is_connected = |index: &usize| !self.wiped_devices.contains(index) && !self.hidden_laptops.contains(index);
        (0..self.cluster.devices.len()).filter(is_connected)
    }

    pub fn list_connected_device_names(&self) -> Vec<String> {
        self.iterate_connected_devices().map(|index| self.cluster.devices[index].name.clone()).collect()
    }

    pub fn inject_random_fault(&mut self) -> Result<()> {
        self.detect_crashes()?;
        let relays = self.list_relays();
        let relay_count = self.rng.random_range(1..=relays.len().div_ceil(3));
        let some_relays: Vec<_> = relays.choose_multiple(&mut self.rng, relay_count).copied().collect();
        let devices: Vec<_> = self.iterate_connected_devices().map(Node::Device).collect();
        let device_count = devices.len().div_ceil(DEVICE_FAULT_DIVISOR);
        let some_devices: Vec<_> = devices.choose_multiple(&mut self.rng, device_count).copied().collect();
        match self.rng.random_range(0..53) {
            0..10 => self.cut_network(),
            10..12 => self.heal_network(),
            12..16 => self.apply_fault(&some_relays, Fault::Killed),
            16..20 => self.apply_fault(&some_relays, Fault::Paused),
            20 => {
                self.apply_fault(&relays, Fault::Killed)?;
                self.end_faults(|node| matches!(node, Node::Relay(_)))
            }
            21..25 => self.apply_fault(&some_devices, Fault::Killed),
            25..27 => self.apply_fault(&some_devices, Fault::Paused),
            27..30 => self.apply_fault(&some_devices, Fault::Offline),
            30..36 => self.end_faults(|node| matches!(node, Node::Relay(_))),
            36..40 => self.end_faults(|node| matches!(node, Node::Device(_))),
            40..43 => self.apply_fault(&some_relays, Fault::FullDisk),
            43..46 => self.apply_fault(&some_relays, Fault::StalledDisk),
            46..49 => self.apply_fault(&some_relays, Fault::Starved),
            49..52 => self.narrow_links(),
            _ => self.apply_fault(&some_devices, Fault::FullDisk),
        }
    }

    /// Replaces the cuts with a partition, a one-way partition, or cuts between random pairs.
    fn cut_network(&mut self) -> Result<()> {
        let (host_count, relay_count) = (self.cluster.host_count, self.cluster.relay_host_count);
        let pairs = (0..host_count).flat_map(|from| (0..host_count).map(move |to| (from, to)));
        let mut sides: Vec<_> = (0..host_count).map(|host| host % 2).collect();
        let (kind, cuts): (_, Cuts) = match self.rng.random_range(0..6) {
            0 => ("random one-way cuts", pairs.filter(|_| self.rng.random_bool(0.15)).collect()),
            kind => {
                if kind == 1 {
                    sides = (0..host_count).map(|host| host % 3).collect();
                } else if kind == 2 {
                    sides = (0..host_count).map(|host| usize::from(host == 0)).collect();
                }
                sides[..relay_count].shuffle(&mut self.rng);
                sides[relay_count..].shuffle(&mut self.rng);
                let crossing_pairs = pairs.filter(|&(from, to)| sides[from] != sides[to]);
                match kind {
                    3 => ("one-way partition", crossing_pairs.filter(|&(from, _)| sides[from] == 0).collect()),
                    4 => ("relay partition", crossing_pairs.filter(|&(from, to)| from.max(to) < relay_count).collect()),
                    _ => ("partition", crossing_pairs.collect()),
                }
            }
        };
        let relay_cuts: Vec<_> = cuts.iter().filter(|(from, to)| *from.max(to) < relay_count).collect();
        self.record_fault(format!("{kind}: {} cuts; between relays {relay_cuts:?}", cuts.len()));
        self.cluster.router.set_cuts(&cuts)
    }

    fn narrow_links(&mut self) -> Result<()> {
        let hosts = (0..self.cluster.host_count).choose_multiple(&mut self.rng, self.cluster.host_count.div_ceil(8));
        let kilobits_per_second = self.rng.random_range(32..400);
        self.record_fault(format!("limit hosts {hosts:?} to {kilobits_per_second} kbit/s"));
        self.bandwidth_limits.extend(hosts.into_iter().map(|host| (host, kilobits_per_second * 1000 / 8)));
        self.cluster.router.set_bandwidth_limits(&self.bandwidth_limits)
    }

    fn heal_network(&mut self) -> Result<()> {
        self.record_fault("remove all cuts and bandwidth limits".to_owned());
        self.bandwidth_limits.clear();
        self.cluster.router.set_bandwidth_limits(&self.bandwidth_limits)?;
        self.cluster.router.set_cuts(&Cuts::new())
    }

    /// Only a kill replaces another fault.
    fn apply_fault(&mut self, nodes: &[Node], fault: Fault) -> Result<()> {
        self.record_fault(format!("{fault:?}: {nodes:?}"));
        for &node in nodes {
            match (fault, self.faults.get(&node), node) {
                (Fault::Killed, None | Some(Fault::Paused | Fault::FullDisk), _) => self.get_process(node).kill(),
                (Fault::Paused, None, _) => self.get_process(node).pause()?,
                (Fault::FullDisk, None, _) => limit_file_size(self.get_process(node), Some(0))?,
                (Fault::StalledDisk, None, _) => {
                    let stall = FsyncStall::start(&self.cluster.fleet.harness.clone(), self.get_process(node))?;
                    self.guards.insert(node, Box::new(stall));
                }
                (Fault::Starved, None, _) => {
                    let starvation = Starvation::start(self.get_process(node))?;
                    self.guards.insert(node, Box::new(starvation));
                }
                (Fault::Offline, None, Node::Device(index)) => self.cluster.devices[index].api.set_online(false)?,
                _ => continue,
            }
            self.faults.insert(node, fault);
        }
        Ok(())
    }

    fn end_faults(&mut self, is_selected: impl Fn(Node) -> bool) -> Result<()> {
        let ended: BTreeMap<_, _> = self.faults.extract_if(.., |node, _| is_selected(*node)).collect();
        self.record_fault(format!("end {ended:?}"));
        self.guards.retain(|node, _| !ended.contains_key(node));
        let (recorder, cluster) = (&self.state.recorder, &mut self.cluster);
        let relays = cluster.fleet.network.relays.iter_mut().enumerate();
        let relays = relays.filter_map(|(index, relay)| Some((relay, ended.get(&Node::Relay(index))?)));
        map_in_parallel(relays, |(relay, fault)| match fault {
            Fault::Paused => Ok(relay.process.resume()?),
            Fault::FullDisk => limit_file_size(&relay.process, None),
            Fault::StalledDisk | Fault::Starved => Ok(()),
            _ => Ok(relay.start().map(drop)?),
        })?;
        let devices = cluster.devices.iter_mut().enumerate();
        let devices = devices.filter_map(|(index, device)| Some((device, ended.get(&Node::Device(index))?)));
        map_in_parallel(devices, |(device, fault)| {
            if matches!(fault, Fault::Killed | Fault::Offline) {
                recorder.record_instant(&device.name, Operation::Disconnected);
            }
            match fault {
                Fault::Paused => Ok(device.process.resume()?),
                Fault::FullDisk => limit_file_size(&device.process, None),
                Fault::StalledDisk | Fault::Starved => Ok(()),
                Fault::Killed => Ok(device.start().map(drop)?),
                Fault::Offline => Ok(device.api.set_online(true)?),
            }
        })?;
        Ok(())
    }

    /// Chooses a laptop that is healthy and not stolen, preferably an admin's.
    fn choose_laptop(&mut self) -> Option<usize> {
        let population = &self.state.population;
        let feed = population.feeds.choose(&mut self.rng)?;
        let people = if self.rng.random_bool(0.6) { feed.get_admins() } else { &feed.members };
        let laptops =
            people.iter().filter(|&&person| !population.people[person].is_laptop_stolen.load(Ordering::SeqCst));
        let is_healthy =
            |index: &usize| !self.faults.contains_key(&Node::Device(*index)) && !self.wiped_devices.contains(index);
        laptops.map(|person| 2 * person + 1).filter(is_healthy).choose(&mut self.rng)
    }

    /// The laptop goes on writing. Most thieves keep it offline, so that it does not learn of its revocation.
    pub fn steal_laptop(&mut self) -> Result<()> {
        let Some(index) = self.choose_laptop() else { return Ok(()) };
        let is_hidden = self.rng.random_bool(0.6);
        self.record_fault(format!("steal {}; stays offline: {is_hidden}", self.cluster.devices[index].name));
        if is_hidden {
            self.cluster.devices[index].api.set_online(false)?;
            self.hidden_laptops.insert(index);
        }
        self.state.population.people[index / 2].is_laptop_stolen.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Destroys two disks: two homes of a feed, or a home and a laptop. That is the loss that promise 1 covers, so the
    /// network must have been fully replicated since the previous call. Returns the name of a wiped device.
    /// With `has_backups`, the homes may be restored from the start of the round.
    pub fn wipe_disks(&mut self, has_backups: bool, has_absent_relays: bool) -> Result<Option<String>> {
        let feed = self.state.population.feeds.choose(&mut self.rng).context("there are no feeds")?;
        let mut homes = self.cluster.fleet.list_homes(&feed.id)?;
        homes.shuffle(&mut self.rng);
        let laptop = if has_absent_relays || self.rng.random_bool(0.4) { self.choose_laptop() } else { None };
        self.were_two_relays_wiped = laptop.is_none() && !has_absent_relays;
        homes.truncate(if self.were_two_relays_wiped { 2 } else { 1 });
        let is_restored = has_backups && self.rng.random_bool(0.5);
        self.record_fault(format!("wipe relays {homes:?} and device {laptop:?}; restore a backup: {is_restored}"));
        for &index in &homes {
            self.guards.remove(&Node::Relay(index));
            self.cluster.fleet.network.relays[index].wipe()?;
            self.faults.insert(Node::Relay(index), Fault::Killed);
            if is_restored {
                self.roster.restore_relay(&mut self.cluster, index)?;
            }
        }
        if let Some(index) = laptop {
            self.cluster.devices[index].wipe()?;
            self.wiped_devices.insert(index);
        }
        if self.rng.random_bool(0.7) {
            self.end_faults(|node| homes.iter().any(|&index| node == Node::Relay(index)))?;
        }
        Ok(laptop.map(|index| self.cluster.devices[index].name.clone()))
    }

    pub fn start_roster_change(&mut self) -> Result<()> {
        let description = self.roster.start_change(&mut self.cluster, &mut self.rng)?;
        self.record_fault(description);
        Ok(())
    }

    /// Ends all faults. Stolen laptops may stay offline, unless they may have the last copy of a saved post.
    pub fn heal_everything(&mut self, is_last_round: bool) -> Result<()> {
        self.detect_crashes()?;
        let must_return = std::mem::take(&mut self.were_two_relays_wiped) || is_last_round;
        let returning = self.hidden_laptops.extract_if(.., |_| must_return || self.rng.random_bool(0.3));
        self.faults.extend(returning.map(|index| (Node::Device(index), Fault::Offline)));
        self.end_faults(|_| true)?;
        self.heal_network()
    }

    /// Records each process that has ended by itself, and treats it as killed.
    pub fn detect_crashes(&mut self) -> Result<()> {
        let devices = (0..self.cluster.devices.len()).filter(|index| !self.wiped_devices.contains(index));
        for node in self.list_relays().into_iter().chain(devices.map(Node::Device)).collect::<Vec<_>>() {
            if self.faults.get(&node) != Some(&Fault::Killed) && !self.get_process(node).is_running() {
                let log = self.get_process(node).read_log()?;
                let log_tail = log[log.floor_char_boundary(log.len().saturating_sub(LOG_TAIL_LENGTH))..].to_owned();
                self.state.recorder.record_instant(&format!("{node:?}"), Operation::Crash { log_tail });
                self.faults.insert(node, Fault::Killed);
            }
        }
        Ok(())
    }
}
