//! One simulation: its machines, its people and its rounds of actions, faults and healing.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{IdentityId, NetworkTicket, Roster, SecretKey, SignedRoster, TangleId};
use tangle_device::RecoveryPhrase;
use tangle_relay::RelayOptions;
use tangle_virtual::{HostId, Network, NetworkOptions};

use super::Outcome;
use super::currentness::ReplicatedPosts;
use super::dishonest_device::WithheldPost;
use super::grace_periods::GracePeriods;
use super::ledger::Ledger;
use super::machine::Machine;
use super::workloads::{self, Hook, Workload, WorkloadState};
use crate::correctness::reference::History;

const ROUND_COUNT: usize = 2;
/// Far above what a healthy simulation needs. Reaching it means that messages or timers loop.
const MAX_STEP_COUNT: u64 = 1_000_000;

pub struct Person {
    pub identity: IdentityId,
    pub phrase: RecoveryPhrase,
    /// Every device key that the person ever had. A dishonest device may sign with any of them.
    pub keys: Vec<SecretKey>,
}

/// What happened since all peers last converged.
#[derive(Default)]
pub struct Round {
    /// Disks that were wiped, rolled back or damaged, and relays that turned dishonest.
    pub loss_count: usize,
    /// Those of the losses after which the network status has shown full replication.
    pub repaired_loss_count: usize,
    pub dishonest_hosts: Vec<HostId>,
    /// Whether a relay's disk was rolled back or damaged, which the relay may be unable to detect.
    pub has_stale_relay_disk: bool,
    /// Whether the roster was changed before its previous change had reached a majority, as by `--without-majority`.
    pub has_forced_roster_change: bool,
    /// The posts that every home had when the round began.
    pub settled_posts: BTreeMap<TangleId, History>,
}

pub struct World {
    pub rng: ChaCha8Rng,
    pub network: Network,
    /// Indexed by `HostId`.
    pub machines: Vec<Machine>,
    pub people: Vec<Person>,
    /// The shared feeds, each with whether it is public.
    pub feeds: Vec<(TangleId, bool)>,
    /// The first operator key.
    pub network_key: SecretKey,
    /// The format of the feeds that the actions create.
    pub post_format: tangle_core::PostFormat,
    pub operator_key: SecretKey,
    pub roster: SignedRoster,
    /// The newest roster version that a majority of its relays has had.
    pub adopted_roster_version: u64,
    pub ticket: NetworkTicket,
    pub ledger: Ledger,
    pub round: Round,
    pub withheld_posts: Vec<WithheldPost>,
    /// The posts that a dishonest relay could leak, or that the simulator submitted to a device with a leaked feed.
    pub exposed_posts: History,
    /// Includes every grant that a call or a dishonest device signed. The others answer invites.
    pub explicit_grants: History,
    pub grace_periods: GracePeriods,
    pub replicated_posts: ReplicatedPosts,
    pub relay_options: RelayOptions,
    pub workloads: Vec<&'static Workload>,
    pub state: WorkloadState,
    /// Whether any relay has been dishonest, so that others may remember a false report of its disk.
    pub has_relay_lied: bool,
    pub outcome: Outcome,
}

fn draw_network_options(rng: &mut ChaCha8Rng) -> NetworkOptions {
    let mut draw_micros = |choices: &[u64]| Duration::from_micros(*choices.choose(rng).expect("there are choices"));
    let max_latency = draw_micros(&[300, 5_000, 25_000, 60_000]);
    NetworkOptions {
        latency: max_latency / 4..=max_latency,
        disk_job_time: Duration::from_micros(300)..=draw_micros(&[1_000, 10_000, 60_000]),
        compute_job_time: Duration::from_micros(30)..=draw_micros(&[200, 10_000]),
        flush_delay: Duration::ZERO..=draw_micros(&[0, 300, 3_000]),
        queue_scale: if rng.random_ratio(1, 4) { 64 } else { 1 },
        ..NetworkOptions::default()
    }
}

impl World {
    pub fn create(seed: u64, workload_names: Option<&[String]>, post_format: tangle_core::PostFormat) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut network = Network::new(rng.random(), draw_network_options(&mut rng));
        let operator_key = SecretKey::generate(&mut rng);
        let mut machines: Vec<Machine> = Vec::new();
        let workloads = workloads::select_workloads(seed, workload_names, post_format, &mut rng);
        let extra_relay_count: usize = workloads.iter().map(|workload| workload.extra_relay_count).sum();
        for _ in 0..rng.random_range(3..=6) + extra_relay_count {
            machines.push(Machine::create_relay(&mut network, machines.len(), &mut rng));
        }
        let relays: Vec<_> = machines.iter().map(Machine::get_relay_info).collect();
        let addresses = relays.iter().take(3).map(|relay| relay.address.clone()).collect();
        let mut world = Self {
            ticket: NetworkTicket { operator_key: operator_key.public_key(), addresses },
            roster: SignedRoster::sign(Roster::new(1, relays), &operator_key)?,
            adopted_roster_version: 1,
            network_key: operator_key.clone(),
            post_format,
            operator_key,
            workloads,
            rng,
            network,
            machines,
            people: Vec::new(),
            feeds: Vec::new(),
            ledger: Ledger::default(),
            round: Round::default(),
            withheld_posts: Vec::new(),
            exposed_posts: History::new(),
            explicit_grants: History::new(),
            grace_periods: GracePeriods::default(),
            replicated_posts: ReplicatedPosts::default(),
            relay_options: RelayOptions::default(),
            state: WorkloadState::default(),
            has_relay_lied: false,
            outcome: Outcome::default(),
        };
        for host in world.list_hosts(|_, _| true) {
            world.machines[host.0].configured_roster = Some(world.roster.clone());
            world.start_machine(host)?;
        }
        world.create_population()?;
        world.run_hooks(|workload| workload.set_up)?;
        Ok(world)
    }

    pub fn run_rounds(mut self) -> Result<Outcome> {
        for number in 1..=ROUND_COUNT {
            self.run_round().with_context(|| format!("round {number}, at {:.3?}", self.network.get_elapsed()))?;
        }
        self.outcome.counts.extend(self.workloads.iter().map(|workload| (workload.name, 1)));
        self.outcome.trace_digest = self.network.get_trace_digest();
        self.outcome.counts.insert("steps", self.network.get_step_count());
        self.outcome.counts.insert("valid_posts", self.ledger.model.iterate_valid_posts().count() as u64);
        self.outcome.counts.insert("saved_posts", self.ledger.saved_posts.len() as u64);
        Ok(self.outcome)
    }

    fn run_round(&mut self) -> Result<()> {
        let fault_probability = self.rng.random_range(0.1..0.5);
        let has_probes = self.rng.random_ratio(1, 3);
        for _ in 0..self.rng.random_range(15..35) {
            match self.rng.random_bool(fault_probability) {
                true => self.inject_fault()?,
                false => self.perform_action()?,
            }
            // From within one commit to beyond every failure detection timeout.
            let max_delay_ms = *[2, 30, 30, 300, 300, 1500, 4000].choose(&mut self.rng).expect("there are choices");
            let delay = Duration::from_micros(self.rng.random_range(0..max_delay_ms * 1000));
            self.run_for(delay)?;
            self.run_hooks(|workload| workload.after_action)?;
            // A probe makes the relay review its tangles, which could hide a missing review, so most rounds have none.
            if has_probes {
                self.probe_relay()?;
            }
        }
        self.run_hooks(|workload| workload.before_healing)?;
        self.heal_faults()?;
        self.run_hooks(|workload| workload.after_healing)?;
        self.check_convergence()?;
        self.run_hooks(|workload| workload.after_convergence)?;
        self.remove_drained_relays()
    }

    pub fn run_hooks(&mut self, select_hook: fn(&Workload) -> Hook) -> Result<()> {
        let mut workloads = self.workloads.clone().into_iter();
        workloads.try_for_each(|workload| select_hook(workload)(self).context(workload.name))
    }

    /// Runs until `check` passes, and fails with its error if that takes longer than `timeout`. The outer error is a
    /// violation by one of the steps.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut check: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<Result<()>> {
        let deadline = self.network.get_elapsed() + timeout;
        loop {
            let result = check(self);
            if result.is_ok() || self.network.get_elapsed() >= deadline {
                return Ok(result.with_context(|| format!("after {timeout:?}")));
            }
            self.run_for(timeout / 100)?;
        }
    }

    /// Runs until `condition` holds, and returns false if that takes longer than `timeout`.
    pub fn wait_until(&mut self, timeout: Duration, mut condition: impl FnMut(&mut Self) -> bool) -> Result<bool> {
        Ok(self.run_until(timeout, |world| condition(world).then_some(()).context("the condition is false"))?.is_ok())
    }

    /// Advances the virtual time, and checks each machine after each of its steps.
    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        let deadline = self.network.get_elapsed() + duration;
        let max_step_count =
            MAX_STEP_COUNT + self.workloads.iter().map(|workload| workload.extra_step_count).sum::<u64>();
        while let Some(host) = self.network.run_step(deadline) {
            ensure!(self.network.get_step_count() < max_step_count, "livelock: {max_step_count} steps have run");
            self.observe_machine(host, false)?;
            if self.machines[host.0].store_options.max_inline_page_reads == 0 {
                self.machines[host.0].disk.drop_cache();
            }
        }
        Ok(())
    }

    pub fn list_hosts(&self, is_selected: impl Fn(&Machine, &Network) -> bool) -> Vec<HostId> {
        self.machines.iter().filter(|machine| is_selected(machine, &self.network)).map(|machine| machine.host).collect()
    }

    pub fn choose_host(&mut self, is_selected: impl Fn(&Machine, &Network) -> bool) -> Option<HostId> {
        self.list_hosts(is_selected).choose(&mut self.rng).copied()
    }

    /// Counts and logs an action or fault.
    pub fn record_action(&mut self, name: &'static str, host: HostId, detail: impl std::fmt::Debug) {
        *self.outcome.counts.entry(name).or_default() += 1;
        tracing::info!("{:.3?} {} {name} {detail:?}", self.network.get_elapsed(), self.machines[host.0].address);
    }
}
