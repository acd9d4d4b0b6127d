//! The run with random load and faults.
//!
//! A round is a period of load and faults, then a healed interval without writes. After the last round all devices are
//! killed, and a new follower reads the saved posts back from the relays.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_harness::{Device, Harness};

use super::faults::FaultInjector;
use super::roster::RosterChanger;
use super::worker::{Phase, SharedState, WorkerHandle, start_worker};
use super::{Args, CONVERGENCE_LIMIT, read_load_average, setup};
use crate::correctness::check::history::History;
use crate::correctness::check::record::{Operation, Record};
use crate::correctness::check::{Promise, Report, check_convergence};
use crate::correctness::recording::{Recorder, RecordingClient, get_unix_time_us};

/// After a missed limit the run goes on observing, which tells a slow convergence from none.
const EXTRA_OBSERVATION_TIME: Duration = Duration::from_secs(20);
const WORKER_TIMEOUT: Duration = Duration::from_secs(90);
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(30);
const FAULT_INTERVAL_MS: std::ops::Range<u64> = 200..1600;
const DEVICES_PER_THEFT: usize = 50;

pub fn run_rounds(harness: &Harness, args: &Args, outer_namespace: &Path, history_path: &Path) -> Result<()> {
    Run::start(harness, args, outer_namespace, history_path)?.run_rounds(args)
}

#[derive(Clone, Copy)]
enum Action {
    InjectRandomFault,
    StealLaptop,
    WipeDisks,
    ChangeRoster,
}

struct Run {
    harness: Harness,
    history_path: PathBuf,
    state: Arc<SharedState>,
    injector: FaultInjector,
    workers: Vec<WorkerHandle>,
    /// The followers of this round.
    followers: Vec<Device>,
    snapshot_count: usize,
    rng: ChaCha8Rng,
}

impl Run {
    fn start(harness: &Harness, args: &Args, outer_namespace: &Path, history_path: &Path) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
        let recorder = Arc::new(Recorder::open(history_path)?);
        let mut cluster = setup::start_cluster(harness, args, outer_namespace, &mut rng)?;
        let population = setup::create_population(&cluster, &recorder, &mut rng)?;
        let mut roster = RosterChanger::default();
        roster.abandon_relays(&mut cluster, args.relays)?;
        let state = Arc::new(SharedState { population, recorder, phase: Mutex::new(Phase::Load) });
        let workers = state.population.devices.iter().enumerate().map(|(index, (name, data_directory))| {
            let client = RecordingClient::new(name, data_directory, &state.recorder);
            start_worker(&state, client, Some(index), ChaCha8Rng::from_rng(&mut rng))
        });
        let workers = workers.collect();
        let injector = FaultInjector::new(cluster, roster, &state, ChaCha8Rng::from_rng(&mut rng));
        let (harness, history_path) = (harness.clone(), history_path.to_owned());
        Ok(Self { harness, history_path, state, injector, workers, followers: Vec::new(), snapshot_count: 0, rng })
    }

    fn run_rounds(mut self, args: &Args) -> Result<()> {
        let round_count = args.rounds + args.roster_rounds;
        let mut roster_flags: Vec<_> = (0..round_count).map(|round| round < args.roster_rounds).collect();
        roster_flags.shuffle(&mut self.rng);
        for (round, is_roster_round) in (1..).zip(roster_flags) {
            self.inject_faults(args, is_roster_round)?;
            self.set_phase(Phase::Poll);
            self.start_follower()?;
            self.injector.heal_everything(round == round_count)?;
            self.observe_convergence()?;
            self.injector.roster.finish_change(&mut self.injector.cluster)?;
            // The next wipe is within promise 1 only if the previous one has been repaired.
            self.injector.cluster.fleet.wait_until_replicated(REPLICATION_TIMEOUT)?;
            for follower in self.followers.drain(..) {
                self.workers.retain(|worker| worker.device_name != follower.name);
            }
        }
        self.set_phase(Phase::Finish);
        self.wait_for_workers("has recorded its final state", WorkerHandle::is_finished)?;
        self.injector.detect_crashes()?;
        self.injector.cluster.devices.clear();
        self.injector.cluster.followers.read_back(&self.state.population.list_feed_ids(), &self.state.recorder)
    }

    fn set_phase(&self, phase: Phase) {
        *self.state.phase.lock().unwrap() = phase;
    }

    fn inject_faults(&mut self, args: &Args, is_roster_round: bool) -> Result<()> {
        let (duration_ms, mut schedule) = (args.fault_duration_s.max(1) * 1000, Vec::new());
        let mut time_ms = self.rng.random_range(FAULT_INTERVAL_MS);
        while time_ms < duration_ms {
            schedule.push((time_ms, Action::InjectRandomFault));
            time_ms += self.rng.random_range(FAULT_INTERVAL_MS);
        }
        let thefts = std::iter::repeat_n(Action::StealLaptop, args.devices.div_ceil(DEVICES_PER_THEFT));
        schedule
            .extend(thefts.chain([Action::WipeDisks]).map(|action| (self.rng.random_range(0..duration_ms), action)));
        if is_roster_round {
            self.injector.roster.use_backup_key(&mut self.injector.cluster.fleet)?;
            self.injector.roster.back_up_relays(&self.injector.cluster)?;
            schedule.push((self.rng.random_range(0..duration_ms), Action::ChangeRoster));
        }
        schedule.sort_by_key(|(time_ms, _)| *time_ms);

        self.set_phase(Phase::Load);
        let start = Instant::now();
        let sleep_until = |time_ms| std::thread::sleep(Duration::from_millis(time_ms).saturating_sub(start.elapsed()));
        for (time_ms, action) in schedule {
            sleep_until(time_ms);
            match action {
                Action::InjectRandomFault => self.injector.inject_random_fault()?,
                Action::StealLaptop => self.injector.steal_laptop()?,
                Action::ChangeRoster => self.injector.start_roster_change()?,
                Action::WipeDisks => {
                    let wiped_device = self.injector.wipe_disks(is_roster_round, args.count_absent_relays() > 0)?;
                    self.workers.retain(|worker| Some(&worker.device_name) != wiped_device.as_ref());
                    self.start_follower()?;
                }
            }
        }
        sleep_until(duration_ms);
        Ok(())
    }

    fn start_follower(&mut self) -> Result<()> {
        let feeds = self.state.population.list_feed_ids();
        let (follower, client) = self.injector.cluster.followers.start_next(&feeds, &self.state.recorder)?;
        self.workers.push(start_worker(&self.state, client, None, ChaCha8Rng::from_rng(&mut self.rng)));
        self.followers.push(follower);
        Ok(())
    }

    fn wait_for_workers(&self, condition: &str, is_done: impl Fn(&WorkerHandle) -> bool) -> Result<()> {
        let result = self.harness.wait_until(condition, WORKER_TIMEOUT, || Ok(self.workers.iter().all(&is_done)));
        let pending: Vec<_> =
            self.workers.iter().filter(|worker| !is_done(worker)).map(|worker| &worker.device_name).collect();
        ensure!(result.is_ok(), "timed out after {WORKER_TIMEOUT:?} waiting until each of {pending:?} {condition}");
        Ok(())
    }

    fn read_snapshot(&mut self) -> Result<()> {
        self.injector.detect_crashes()?;
        self.snapshot_count += 1;
        self.set_phase(Phase::Snapshot(self.snapshot_count));
        self.wait_for_workers("has read its timelines", |worker| worker.has_snapshot(self.snapshot_count))
    }

    fn observe_convergence(&mut self) -> Result<()> {
        let start_us = get_unix_time_us();
        let mut devices = self.injector.list_connected_device_names();
        devices.extend(self.followers.iter().map(|follower| follower.name.clone()));
        std::thread::sleep(CONVERGENCE_LIMIT);
        let operation = Operation::Healed { devices, load_average: read_load_average()?, has_writes: false };
        self.read_snapshot()?;

        let mut records = History::read_files(&[&self.history_path])?.records;
        records.retain(|record| !matches!(record.operation, Operation::Healed { .. }));
        let (end_us, device) = (get_unix_time_us(), String::new());
        records.push(Record { start_us, end_us, device, operation: operation.clone() });
        let mut report = Report::default();
        check_convergence(&History::new(records), &mut report);
        if report.is_violated(Promise::Convergence) {
            std::thread::sleep(EXTRA_OBSERVATION_TIME);
            self.read_snapshot()?;
        }
        self.state.recorder.record("", start_us, operation);
        Ok(())
    }
}
