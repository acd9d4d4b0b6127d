//! Runs real relays and devices under load and faults, records what the clients see, and checks it.
//!
//! A round is a period of load and faults, then a healed interval without writes. After the last round all devices are
//! killed, and a new follower reads the saved posts back from the relays.

mod faults;
pub(crate) mod namespaces;
pub(crate) mod setup;
mod worker;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_harness::{Device, Harness};

use self::faults::FaultInjector;
use self::worker::{Phase, SharedState, WorkerHandle, start_worker};
use crate::check::history::History;
use crate::check::record::{CONVERGENCE_LIMIT_US, Operation, Record};
use crate::check::{Promise, Report, check_convergence, check_history};
use crate::output::Output;
use crate::processes::create_harness;
use crate::recording::{Recorder, RecordingClient, get_unix_time_us};

const CONVERGENCE_LIMIT: Duration = Duration::from_micros(CONVERGENCE_LIMIT_US);
/// After a missed limit the run goes on observing, which tells a slow convergence from none.
const EXTRA_OBSERVATION_TIME: Duration = Duration::from_secs(20);
const WORKER_TIMEOUT: Duration = Duration::from_secs(90);
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(30);
const FAULT_INTERVAL_MS: std::ops::Range<u64> = 200..1600;
const DEVICES_PER_THEFT: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    /// Chooses the feeds, the faults and the workload. Keys and the scheduling of processes still vary.
    #[arg(long)]
    seed: u64,
    #[arg(long, default_value_t = 8)]
    relays: usize,
    /// Two for each person.
    #[arg(long, default_value_t = 200)]
    devices: usize,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// The duration of each round's load and faults.
    #[arg(long, default_value_t = 15)]
    fault_duration_s: u64,
    /// Receives the history, and the processes' logs if the run fails. The default is a new temporary directory.
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// Succeed, with a notice, where network namespaces cannot be created.
    #[arg(long)]
    skip_if_unprivileged: bool,
    /// Set when the command has restarted itself in a new network namespace: the ID of the one that it left.
    #[arg(long, hide = true)]
    outer_namespace: Option<PathBuf>,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    ensure!(args.relays >= 3, "--relays is {}, and must be at least 3", args.relays);
    let min_device_count = 2 * setup::MIN_PERSON_COUNT;
    ensure!(args.devices >= min_device_count, "--devices is {}, and must be at least {min_device_count}", args.devices);
    let Some(outer_namespace) = &args.outer_namespace else {
        return match namespaces::find_unshare_options() {
            Ok(options) => namespaces::restart_in_new_namespace(options),
            Err(error) if args.skip_if_unprivileged => {
                output.print_report(&serde_json::json!({ "skipped": format!("{error:#}") }))
            }
            Err(error) => Err(error),
        };
    };
    let directory = match &args.output_directory {
        Some(directory) => directory.clone(),
        None => tempfile::Builder::new().prefix("tangle-chaos-").tempdir()?.keep(),
    };
    std::fs::create_dir_all(&directory)?;
    let history_path = directory.join("history.jsonl");
    ensure!(!history_path.exists(), "{} exists; choose another --output-dir", history_path.display());
    eprintln!("seed {}: writing {}", args.seed, history_path.display());

    let harness = create_harness()?;
    let result = Run::start(&harness, &args, outer_namespace, &history_path)
        .and_then(|run| run.run_rounds(&args))
        .and_then(|()| {
            let mut report = Report::default();
            check_history(&History::read_files(&[&history_path])?, &mut report)?;
            report.print_and_conclude(&[Promise::SavedPostsSurvive], output)
        });
    if result.is_err() {
        copy_logs(harness.get_directory(), &directory.join("logs"))?;
    }
    result.with_context(|| format!("seed {} failed; the history and logs are in {}", args.seed, directory.display()))
}

fn copy_logs(source: &Path, destination: &Path) -> Result<()> {
    std::fs::create_dir_all(destination)?;
    for entry in std::fs::read_dir(source)? {
        let entry = entry?;
        if entry.path().extension().is_some_and(|extension| extension == "log") && entry.metadata()?.len() > 0 {
            std::fs::copy(entry.path(), destination.join(entry.file_name()))?;
        }
    }
    Ok(())
}

fn read_load_average() -> Result<f64> {
    Ok(std::fs::read_to_string("/proc/loadavg")?.split(' ').next().unwrap_or_default().parse()?)
}

#[derive(Clone, Copy)]
enum Action {
    InjectRandomFault,
    StealLaptop,
    WipeDisks,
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
        let cluster = setup::start_cluster(harness, args, outer_namespace, &mut rng)?;
        let population = setup::create_population(&cluster, &recorder, &mut rng)?;
        let state = Arc::new(SharedState { population, recorder, phase: Mutex::new(Phase::Load) });
        let workers = state.population.devices.iter().enumerate().map(|(index, (name, data_directory))| {
            let client = RecordingClient::new(name, data_directory, &state.recorder);
            start_worker(&state, client, Some(index), ChaCha8Rng::from_rng(&mut rng))
        });
        let workers = workers.collect();
        let injector = FaultInjector::new(cluster, &state, ChaCha8Rng::from_rng(&mut rng));
        let (harness, history_path) = (harness.clone(), history_path.to_owned());
        Ok(Self { harness, history_path, state, injector, workers, followers: Vec::new(), snapshot_count: 0, rng })
    }

    fn run_rounds(mut self, args: &Args) -> Result<()> {
        for round in 1..=args.rounds {
            self.inject_faults(args)?;
            self.set_phase(Phase::Poll);
            self.start_follower()?;
            self.injector.heal_everything(round == args.rounds)?;
            self.observe_convergence()?;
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

        let (follower, mut client) = self.start_unused_follower()?;
        // The read-back happens in either case, and the check judges it.
        let _ = self
            .harness
            .wait_until("the follower is current", CONVERGENCE_LIMIT, || Ok(follower.api.get_status()?.is_current));
        client.read_final_state(&self.state.population.list_feed_ids(), true)
    }

    fn set_phase(&self, phase: Phase) {
        *self.state.phase.lock().unwrap() = phase;
    }

    fn inject_faults(&mut self, args: &Args) -> Result<()> {
        let (duration_ms, mut schedule) = (args.fault_duration_s.max(1) * 1000, Vec::new());
        let mut time_ms = self.rng.random_range(FAULT_INTERVAL_MS);
        while time_ms < duration_ms {
            schedule.push((time_ms, Action::InjectRandomFault));
            time_ms += self.rng.random_range(FAULT_INTERVAL_MS);
        }
        let thefts = std::iter::repeat_n(Action::StealLaptop, args.devices.div_ceil(DEVICES_PER_THEFT));
        schedule
            .extend(thefts.chain([Action::WipeDisks]).map(|action| (self.rng.random_range(0..duration_ms), action)));
        schedule.sort_by_key(|(time_ms, _)| *time_ms);

        self.set_phase(Phase::Load);
        let start = Instant::now();
        let sleep_until = |time_ms| std::thread::sleep(Duration::from_millis(time_ms).saturating_sub(start.elapsed()));
        for (time_ms, action) in schedule {
            sleep_until(time_ms);
            match action {
                Action::InjectRandomFault => self.injector.inject_random_fault()?,
                Action::StealLaptop => self.injector.steal_laptop()?,
                Action::WipeDisks => {
                    let wiped_device = self.injector.wipe_disks()?;
                    self.workers.retain(|worker| Some(&worker.device_name) != wiped_device.as_ref());
                    self.start_follower()?;
                }
            }
        }
        sleep_until(duration_ms);
        Ok(())
    }

    fn start_unused_follower(&mut self) -> Result<(Device, RecordingClient)> {
        let mut follower = self.injector.cluster.unused_followers.pop().context("no unused follower is left")?;
        let (recorder, feeds) = (&self.state.recorder, self.state.population.list_feed_ids());
        recorder.record_instant(&follower.name, Operation::Disconnected);
        follower.start()?;
        feeds.iter().try_for_each(|feed| follower.api.follow_feed(feed))?;
        let mut client = RecordingClient::new(&follower.name, &follower.data_directory, recorder);
        client.record_account(&feeds)?;
        Ok((follower, client))
    }

    fn start_follower(&mut self) -> Result<()> {
        let (follower, client) = self.start_unused_follower()?;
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
