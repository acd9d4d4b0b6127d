//! A simulated machine: its disk, and starting and stopping the node on it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tangle_core::{PostId, RelayInfo, SecretKey, SignedRoster, TangleId};
use tangle_device::{DeviceNode, NodeOptions};
use tangle_relay::{RelayNode, RunRecord, record_run};
use tangle_store::{Lane, MemoryDisk, Store, StoreOptions};
use tangle_virtual::{HostId, Network, Stop};

use super::dishonest_device::ExpectedVerdict;
use super::shards::SimulatedShards;
use super::world::World;

pub struct Machine {
    pub host: HostId,
    pub address: String,
    /// The index of a device's person; `None` for a relay.
    pub person: Option<usize>,
    /// `None` for a device without an identity, and for a relay that left the roster.
    pub secret_key: Option<SecretKey>,
    /// The roster in a relay's configuration file.
    pub configured_roster: Option<SignedRoster>,
    zone: String,
    pub disk: Arc<MemoryDisk>,
    /// The numbers of the reads that fail.
    failing_reads: Range<u64>,
    /// A snapshot of the whole machine: the disk and `run_id`.
    pub backup: Option<(MemoryDisk, RunRecord)>,
    /// The file beside a relay's configuration, which is on another volume than its store.
    pub run_id: RunRecord,
    /// Whether a relay has consumed its first-start token.
    has_started: bool,
    pub store_options: StoreOptions,
    /// Whether a damaged record may still remove posts.
    pub is_damaged: bool,
    /// The posts whose record the latest injected damage can be in.
    pub posts_near_damage: Vec<PostId>,
    /// Whether the disk was ever wiped, rolled back or damaged.
    pub has_lost_posts: bool,
    /// Whether the device was ever given a storage budget.
    pub has_had_budget: bool,
    /// Whether the relay stays in the roster and never runs again.
    pub is_absent: bool,
    /// Grows each time that the disk is replaced.
    pub disk_generation: u32,
    /// The start of the connection on which each tangle was last found to be rightly called current.
    pub verified_claims: BTreeMap<TangleId, Duration>,
    /// Whether the running device tampers with its own frames.
    pub is_dishonest_device: bool,
    /// The node's counters of commits and other changes when it was last observed.
    pub observed_counts: (u64, u64),
    /// Durable posts of the device's own key and app keys that it has not yet called saved.
    pub unsaved_posts: BTreeSet<(TangleId, PostId)>,
    pub expected_verdicts: Vec<ExpectedVerdict>,
    /// Members-only feeds that the device got without a role while a relay, which can read them, was dishonest.
    pub leaked_feeds: BTreeSet<TangleId>,
}

impl Machine {
    pub fn create_relay(network: &mut Network, index: usize, rng: &mut ChaCha8Rng) -> Self {
        let machine = Self::create(network, format!("relay{index}:1"), StoreOptions::for_relay(), rng);
        Self { secret_key: Some(SecretKey::generate(rng)), zone: format!("zone{}", rng.random_range(0..3)), ..machine }
    }

    pub fn create_device(network: &mut Network, index: usize, person: usize, rng: &mut ChaCha8Rng) -> Self {
        Self {
            person: Some(person),
            ..Self::create(network, format!("device{index}:1"), StoreOptions::for_device(), rng)
        }
    }

    fn create(network: &mut Network, address: String, mut store_options: StoreOptions, rng: &mut ChaCha8Rng) -> Self {
        // Small limits make a few posts exercise index flushes, compaction, eviction and backpressure.
        store_options.preallocated_bytes = 4096;
        if rng.random_ratio(1, 3) {
            (store_options.segment_bytes, store_options.flush_interval_bytes) = (8192, 4096);
        }
        if rng.random_ratio(1, 5) {
            store_options.max_graph_memory_bytes = 0;
        }
        // Half of the machines keep no page of an idle graph, and read each one in a job.
        if address.bytes().map(usize::from).sum::<usize>().is_multiple_of(2) {
            store_options = store_options.with_minimal_graph_cache();
        }
        if rng.random_ratio(1, 4) {
            (store_options.index_cache_bytes, store_options.max_memtable_bytes) = (0, 2048);
        }
        if rng.random_ratio(1, 8) {
            store_options.max_pending_bytes = 10_000;
        }
        Self {
            host: network.add_host(&address),
            address,
            person: None,
            secret_key: None,
            configured_roster: None,
            zone: String::new(),
            disk: Arc::default(),
            failing_reads: 0..0,
            backup: None,
            run_id: RunRecord::default(),
            has_started: false,
            store_options,
            is_damaged: false,
            posts_near_damage: Vec::new(),
            has_lost_posts: false,
            has_had_budget: false,
            is_absent: false,
            disk_generation: 0,
            verified_claims: BTreeMap::new(),
            is_dishonest_device: false,
            observed_counts: (0, 0),
            unsaved_posts: BTreeSet::new(),
            expected_verdicts: Vec::new(),
            leaked_feeds: BTreeSet::new(),
        }
    }

    pub fn get_relay_info(&self) -> RelayInfo {
        let key = self.secret_key.as_ref().expect("a relay in the roster has a key").public_key();
        RelayInfo::new(key, self.address.clone(), self.zone.clone())
    }

    pub fn is_relay(&self) -> bool {
        self.person.is_none()
    }

    pub fn is_running(&self, network: &Network) -> bool {
        network.is_running(self.host) && self.secret_key.is_some()
    }

    /// Returns whether the node can take a call.
    pub fn is_awake(&self, network: &Network) -> bool {
        self.is_running(network) && !network.is_paused(self.host)
    }

    pub fn is_awake_device(&self, network: &Network) -> bool {
        !self.is_relay() && self.is_awake(network)
    }

    pub fn is_awake_relay(&self, network: &Network) -> bool {
        self.is_relay() && self.is_awake(network)
    }

    /// Ends the injected disk faults, and opens the store.
    pub fn open_store(&mut self) -> Result<Store> {
        self.repair_disk();
        Ok(Store::open(self.disk.clone(), self.store_options.clone())?)
    }

    pub fn repair_disk(&mut self) {
        self.disk.set_capacity(None);
        self.disk.set_failing_calls(0..0);
        self.replace_failing_reads(0..0);
    }

    /// Makes `reads`, counted from the next read, fail with `EIO`. Returns what was left of the previous range.
    pub fn replace_failing_reads(&mut self, reads: Range<u64>) -> Range<u64> {
        let count = self.disk.get_read_count();
        let previous = std::mem::replace(&mut self.failing_reads, reads.start + count..reads.end.saturating_add(count));
        self.disk.set_failing_reads(self.failing_reads.clone());
        previous.start.saturating_sub(count)..previous.end.saturating_sub(count)
    }

    pub fn get_store<'a>(&self, network: &'a mut Network) -> &'a mut Store {
        match self.is_relay() {
            true => network.get_node::<RelayNode>(self.host).get_store_mut(),
            false => network.get_node::<DeviceNode>(self.host).get_store_mut(),
        }
    }
}

impl World {
    pub fn draw_node_options(&mut self, host: HostId) -> NodeOptions {
        NodeOptions {
            rng_seed: self.rng.random(),
            is_online: true,
            listen_addresses: vec![self.machines[host.0].address.clone()],
        }
    }

    /// Starts the node of a stopped machine from its disk, unless the machine has no key.
    pub fn start_machine(&mut self, host: HostId) -> Result<()> {
        self.open_node(host, 0..0).with_context(|| format!("{} does not start", self.machines[host.0].address))?;
        self.observe_machine(host, true)
    }

    /// Does what `start_machine` does, without checks, while `failing_reads` fail.
    pub fn open_node(&mut self, host: HostId, failing_reads: Range<u64>) -> Result<()> {
        let machine = &mut self.machines[host.0];
        let Some(secret_key) = machine.secret_key.clone().filter(|_| !machine.is_absent) else { return Ok(()) };
        machine.repair_disk();
        machine.replace_failing_reads(failing_reads);
        let (key, mut store) =
            (secret_key.public_key(), Store::open(machine.disk.clone(), machine.store_options.clone())?);
        if let Some(roster) = machine.configured_roster.clone() {
            if store.get_open_report().may_have_lost_data() {
                self.record_store_loss(host);
            }
            let machine = &mut self.machines[host.0];
            let id = u64::from_le_bytes(self.rng.random()).to_string();
            let is_first_start = !std::mem::replace(&mut machine.has_started, true);
            machine.run_id = record_run(&mut store, &machine.run_id, id, is_first_start);
            // As in the relay's process, the node repeats a failed commit.
            let _ = store.run_until_idle();
            let seed: u64 = self.rng.random();
            let mut node = RelayNode::new(secret_key, roster, self.relay_options.clone(), store, seed)?;
            node.set_shard_driver(SimulatedShards::new(!seed));
            let node = if seed.is_multiple_of(4) { node.with_minimal_read_limits() } else { node };
            self.network.start_node(host, key, node);
        } else {
            let node = DeviceNode::open(store, secret_key, self.draw_node_options(host))?;
            self.network.start_node(host, key, node);
        }
        Ok(())
    }

    /// Runs the checks `inspect` without the read errors of `host`, which are left for the node's own reads.
    pub fn suspend_read_errors<T>(&mut self, host: HostId, inspect: impl FnOnce(&mut Self) -> T) -> T {
        let failing_reads = self.machines[host.0].replace_failing_reads(0..0);
        let result = inspect(self);
        self.machines[host.0].replace_failing_reads(failing_reads);
        result
    }

    pub fn start_device(&mut self, host: HostId, secret_key: SecretKey, node: DeviceNode) -> Result<()> {
        self.network.start_node(host, secret_key.public_key(), node);
        self.machines[host.0].secret_key = Some(secret_key);
        self.observe_machine(host, true)
    }

    /// Stops a machine, perhaps in the middle of a write. Does nothing if it is stopped.
    pub fn stop_machine(&mut self, host: HostId, stop: Stop) {
        if !self.network.is_running(host) {
            return;
        }
        let machine = &mut self.machines[host.0];
        machine.is_dishonest_device = false;
        machine.expected_verdicts.retain(|expected| expected.is_durable);
        for job in self.network.stop_node(host, stop).into_iter().filter(|job| job.lane() != Lane::Compute) {
            machine.disk.set_failing_calls(machine.disk.get_call_count() + self.rng.random_range(0..6)..u64::MAX);
            drop(job.run());
            machine.disk.set_failing_calls(0..0);
            // With every later call failing the store could not clean up, which is what a power loss leaves.
            machine.disk.crash(self.rng.random());
        }
        if stop == Stop::PowerLoss {
            machine.disk.crash(self.rng.random());
        }
    }

    /// Stops a machine and gives it another disk.
    pub fn replace_disk(&mut self, host: HostId, disk: MemoryDisk) {
        self.stop_machine(host, Stop::PowerLoss);
        let machine = &mut self.machines[host.0];
        (machine.disk, machine.failing_reads) = (Arc::new(disk), 0..0);
        (machine.is_damaged, machine.has_lost_posts) = (false, true);
        machine.expected_verdicts.clear();
        machine.disk_generation += 1;
        self.replicated_posts.remove_holder(host);
        self.record_store_loss(host);
        self.ledger.forget_host(host);
    }
}
