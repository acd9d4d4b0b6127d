//! Runs real daemons on a local network whose uplink is cut, records what the clients see, and checks it.
//!
//! Each round has load, churn and partitions, and then heals the local network only. In the first, the owner removes a
//! member, and a stolen phone is revoked. Both go on writing and reading. At the end the uplink returns.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_harness::{Device, Harness};

use super::chaos::namespaces::{find_unshare_options, restart_in_new_namespace};
use super::chaos::setup::map_in_parallel;
use super::check::history::History;
use super::check::record::{CONVERGENCE_LIMIT_US, Operation};
use super::check::{Promise, Report, check_history};
use super::recording::{Recorder, RecordingClient, get_unix_time_us};
use crate::bench::lan::bridge::{Bridge, SEGMENT_COUNT};
use crate::output::Output;
use crate::processes::create_harness;

/// The hosts with a special part. All others are permanent writers.
const OWNER: usize = 0;
const REMOVED_MEMBER: usize = 1;
const OUTSIDER: usize = 2;
const VICTIM: usize = 3;
const STOLEN_PHONE: usize = 4;
const MIN_DEVICE_COUNT: usize = 6;

const SETUP_TIMEOUT: Duration = Duration::from_secs(120);
const STEP_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// Chooses the faults and the workload. Keys and the scheduling of processes still vary.
    #[arg(long)]
    seed: u64,
    #[arg(long, default_value_t = 110)]
    devices: usize,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// The duration of each round's load and faults.
    #[arg(long, default_value_t = 20)]
    fault_duration_s: u64,
    /// Receives the history. The default is a temporary file, which is kept if the run fails.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Set when the command has restarted itself in a new network namespace: the ID of the one that it left.
    #[arg(long, hide = true)]
    outer_namespace: Option<PathBuf>,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    ensure!(args.devices >= MIN_DEVICE_COUNT, "--devices is {}, and must be at least {MIN_DEVICE_COUNT}", args.devices);
    ensure!(args.rounds >= 2, "--rounds is {}, and must be at least 2", args.rounds);
    let Some(outer_namespace) = &args.outer_namespace else { return restart_in_new_namespace(find_unshare_options()?) };
    let path = match &args.history {
        Some(path) => std::fs::File::create_new(path).map(|_| path.clone()).context("cannot create --history")?,
        None => tempfile::Builder::new().prefix("tangle-building-").tempfile()?.keep()?.1,
    };
    eprintln!("seed {}: writing {}", args.seed, path.display());
    Building::start(&args, outer_namespace, &path)?.run_outage(&args)?;
    let mut report = Report::default();
    check_history(&History::read_files(&[&path])?, &mut report)?;
    let required =
        [Promise::Convergence, Promise::ReadAccess, Promise::RemovedMembersStopReading, Promise::OwnPostsGetSaved];
    report.print_and_conclude(&required, output)?;
    if args.history.is_none() {
        std::fs::remove_file(path)?;
    }
    Ok(())
}

struct Building {
    devices: Vec<Device>,
    clients: Vec<RecordingClient>,
    /// The hosts whose daemons have been killed.
    stopped_hosts: Vec<usize>,
    feed: String,
    recorder: Arc<Recorder>,
    rng: ChaCha8Rng,
    _network: tangle_harness::Network,
    bridge: Bridge,
    harness: Harness,
}

impl Building {
    fn start(args: &Args, outer_namespace: &Path, history_path: &Path) -> Result<Self> {
        let (harness, recorder) = (create_harness()?, Arc::new(Recorder::open(history_path)?));
        let bridge = Bridge::create(&harness, args.devices, outer_namespace)?;
        let network = bridge.start_relays(&harness)?;
        let mut devices =
            map_in_parallel(0..args.devices, |host| bridge.create_device(&harness, host, Some(&network)))?;
        let ticket = devices[VICTIM].api.invite_device("standard")?;
        devices[STOLEN_PHONE].wipe()?;
        devices[STOLEN_PHONE].init(&["--link", &ticket], "")?;
        devices[STOLEN_PHONE].start()?;
        let create_client = |device: &Device| RecordingClient::new(&device.name, &device.data_directory, &recorder);
        let mut clients = Vec::from_iter(devices.iter().map(create_client));
        let feed = clients[OWNER].create_feed("Building", false)?;
        for (host, device) in devices.iter().enumerate() {
            if ![OWNER, OUTSIDER, STOLEN_PHONE].contains(&host) {
                let subject = (device.account.identity.as_str(), &*device.api.get_status()?.contact);
                clients[OWNER].grant_role(&feed, subject, "writer", host != REMOVED_MEMBER)?;
            }
            device.api.follow_feed(&feed)?;
            clients[host].record_account(std::slice::from_ref(&feed))?;
        }
        let members = devices.iter().enumerate().filter(|(host, _)| *host != OUTSIDER).map(|(_, device)| device);
        harness.wait_until_converged(&feed, &Vec::from_iter(members), SETUP_TIMEOUT)?;
        let (stopped_hosts, rng) = (Vec::from_iter(0..args.devices), ChaCha8Rng::seed_from_u64(args.seed));
        Ok(Self { devices, clients, stopped_hosts, feed, recorder, rng, _network: network, bridge, harness })
    }

    fn run_outage(mut self, args: &Args) -> Result<()> {
        self.bridge.cut_uplink(0..args.devices)?;
        let start_us = get_unix_time_us();
        self.start_stopped_devices()?;
        for client in &self.clients[STOLEN_PHONE + 1..] {
            client.record_instant(Operation::WriteAccess { feed: self.feed.clone() });
        }
        for round in 0..args.rounds {
            let half_duration = Duration::from_secs(args.fault_duration_s) / 2;
            self.inject_faults(half_duration)?;
            if round == 0 {
                self.exclude_devices()?;
            }
            self.inject_faults(half_duration)?;
            self.start_stopped_devices()?;
            self.bridge.set_segments(|_| 0)?;
            self.observe_convergence()?;
        }
        self.recorder.record("", start_us, Operation::UplinkCut);
        self.recorder.record("", start_us, Operation::StorageUnavailable);
        self.bridge.cut_uplink([])?;
        self.observe_convergence()?;
        let feeds = [self.feed.clone()];
        map_in_parallel(&mut self.clients, |client| client.read_final_state(&feeds, false)).map(drop)
    }

    fn start_stopped_devices(&mut self) -> Result<()> {
        for host in std::mem::take(&mut self.stopped_hosts) {
            self.devices[host].start_discovering()?;
            self.clients[host].reset_connection();
        }
        Ok(())
    }

    fn exclude_devices(&mut self) -> Result<()> {
        self.start_stopped_devices()?;
        self.clients[OWNER].remove_member(&self.feed, &self.devices[REMOVED_MEMBER].account.identity)?;
        self.clients[VICTIM].revoke_key(&self.devices[STOLEN_PHONE].account.key)
    }

    fn inject_faults(&mut self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            std::thread::sleep(STEP_INTERVAL);
            let host = self.rng.random_range(0..self.devices.len());
            let description = match self.rng.random_range(0..100) {
                0..2 => self.bridge.set_segments(|_| self.rng.random_range(0..SEGMENT_COUNT)).map(|()| "partition")?,
                2 => self.bridge.set_segments(|_| 0).map(|()| "heal")?,
                3..6 => self.start_stopped_devices().map(|()| "restart")?,
                6..36 if !self.stopped_hosts.contains(&host) => {
                    self.detect_crash(host);
                    self.devices[host].process.kill();
                    self.stopped_hosts.push(host);
                    "kill"
                }
                number => {
                    let author = if number < 50 { host % MIN_DEVICE_COUNT } else { host };
                    if !self.stopped_hosts.contains(&author) && author != OUTSIDER {
                        self.clients[author].poll_revocation()?;
                        self.clients[author].publish_post(&self.feed, None)?;
                        self.clients[author].poll_watched_posts(&mut self.rng)?;
                        self.clients[author].read_timeline(&self.feed, false)?;
                    }
                    continue;
                }
            };
            self.recorder.record_instant("", Operation::Fault { description: format!("{description} (host {host})") });
        }
        Ok(())
    }

    fn detect_crash(&mut self, host: usize) {
        if !self.devices[host].process.is_running() {
            self.clients[host].record_instant(Operation::Crash { log_tail: self.harness.format_logs() });
        }
    }

    fn observe_convergence(&mut self) -> Result<()> {
        let (start_us, feeds) = (get_unix_time_us(), [self.feed.clone()]);
        map_in_parallel(&mut self.clients, |client| {
            client.forget_summaries();
            while get_unix_time_us() <= start_us + CONVERGENCE_LIMIT_US {
                client.poll_summaries(&feeds)?;
                std::thread::sleep(2 * STEP_INTERVAL);
            }
            client.read_timeline(&feeds[0], false)?;
            client.read_outbox()
        })?;
        self.clients[OWNER].read_members(&self.feed)?;
        (0..self.devices.len()).for_each(|host| self.detect_crash(host));
        let devices = self.devices.iter().map(|device| device.name.clone()).collect();
        let load_average = super::chaos::read_load_average()?;
        self.recorder.record("", start_us, Operation::Healed { devices, load_average, has_writes: false });
        Ok(())
    }
}
