//! Starts the load generator's threads, and adds up their results.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tangle_core::SecretKey;
use tangle_harness::{Network, Relay};
use tangle_net::{RunningNode, Transport, TransportOptions, get_time, raise_open_file_limit};
use tangle_relay::operator::NetworkDirectory;
use tangle_relay::{PolicyList, RelayConfig};

use super::client::Client;
use super::gateway::RelayAddress;
use super::population::Population;
use super::progress::{Progress, Timeline};
use super::session::SessionSpec;
use crate::processes::set_thread_affinity;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);
/// It sets [`LoadOptions::released_percent`], also in the processes that a benchmark starts.
const RELEASED_PERCENT_VARIABLE: &str = "TANGLE_RELEASED_DEVICE_PERCENT";

#[derive(Clone)]
pub struct LoadOptions {
    pub relays: Vec<RelayAddress>,
    /// If present, the operator vouches for the owners of the feeds that [`Load::create_feeds`] uploads.
    pub network_directory: Option<PathBuf>,
    pub thread_count: usize,
    /// The cores of the threads; empty for all. A thread that wakes on a relay's core preempts it at every write.
    pub cores: Vec<usize>,
    /// The most uploads of one session that await receipts. With `usize::MAX` the load is open-loop.
    pub max_unsaved_count: usize,
    /// Whether the sessions upload their feeds' posts from before the load, and then disconnect.
    pub is_setup: bool,
    /// Whether those uploads end with two receipts. The caller then waits until the third homes have caught up.
    pub skips_third_receipt: bool,
    /// Whether a session leaves its relay only if that is silent or closes, so that a benchmark decides each relay's
    /// load. Otherwise it also leaves a slow one, as a device does.
    pub keeps_gateway: bool,
    /// The share of the people whose devices back off as in 5e1c89f8.
    pub released_percent: usize,
    /// If present, the empty timeline that each thread fills.
    pub timeline: Option<Timeline>,
    /// The limit of [`Load::wait_until`].
    pub timeout: Duration,
}

impl LoadOptions {
    /// The sessions bypass the relays' proxies.
    pub fn new(network: &Network, thread_count: usize) -> Self {
        let get_address = |relay: &Relay| RelayAddress {
            address: relay.proxy.as_ref().map_or(relay.address.clone(), |proxy| proxy.target.to_string()),
            key: RelayConfig::load(&relay.config_path).expect("the harness wrote the file").secret_key.public_key(),
        };
        let options = Self::from_relays(network.relays.iter().map(get_address).collect(), thread_count);
        Self { network_directory: Some(network.directory.clone()), ..options }
    }

    pub fn from_relays(relays: Vec<RelayAddress>, thread_count: usize) -> Self {
        let (network_directory, cores, is_setup, timeline) = Default::default();
        let (max_unsaved_count, keeps_gateway, timeout) = (usize::MAX, true, WAIT_TIMEOUT);
        Self {
            relays,
            network_directory,
            thread_count,
            cores,
            max_unsaved_count,
            is_setup,
            skips_third_receipt: false,
            released_percent: std::env::var(RELEASED_PERCENT_VARIABLE).map_or(0, |text| {
                text.parse()
                    .unwrap_or_else(|_| panic!("{RELEASED_PERCENT_VARIABLE} is {text:?}, not a number from 0 to 100"))
            }),
            keeps_gateway,
            timeline,
            timeout,
        }
    }
}

impl SessionSpec {
    /// Returns one uploader for each owner of `feeds`.
    pub fn list_uploaders(population: &Population, feeds: std::ops::Range<usize>, relay_index: usize) -> Vec<Self> {
        let mut feeds_by_owner = BTreeMap::<usize, Vec<usize>>::new();
        feeds.for_each(|feed| feeds_by_owner.entry(population.feeds[feed].owner).or_default().push(feed));
        feeds_by_owner
            .into_iter()
            .map(|(person, feeds)| Self { person, relay_index, feeds, is_uploader: true, ..Self::default() })
            .collect()
    }
}

/// Running sessions. Dropping it closes their connections.
pub struct Load {
    nodes: Vec<RunningNode<Client>>,
    timeout: Duration,
}

impl Load {
    /// Each owner uploads its feeds' posts from before the load. Returns once all homes have them.
    pub fn create_feeds(population: &Arc<Population>, options: &LoadOptions) -> Result<()> {
        let options = LoadOptions { is_setup: true, max_unsaved_count: 16, ..options.clone() };
        let mut sessions = SessionSpec::list_uploaders(population, 0..population.feeds.len(), 0);
        if let Some(directory) = &options.network_directory {
            let owners = Vec::from_iter(sessions.iter().map(|session| population.people[session.person].identity));
            NetworkDirectory::open(directory)?.change_list(PolicyList::VouchedIdentities, &owners, true)?;
        }
        for session in &mut sessions {
            session.relay_index = population.people[session.person].select_relay(options.relays.len());
        }
        Self::start(population, &options, sessions)?.wait_until("the feeds are saved", Progress::is_complete).map(drop)
    }

    /// Connects `specs`, and waits until all of their subscriptions are current.
    pub fn connect(population: &Arc<Population>, options: &LoadOptions, specs: Vec<SessionSpec>) -> Result<Self> {
        let load = Self::start(population, options, specs)?;
        load.wait_until("all subscriptions are current", |progress| progress.counts.stale_count == 0)?;
        Ok(load)
    }

    pub fn start(population: &Arc<Population>, options: &LoadOptions, specs: Vec<SessionSpec>) -> Result<Self> {
        raise_open_file_limit();
        let mut thread_specs = vec![Vec::new(); options.thread_count];
        (0..options.thread_count).cycle().zip(specs).for_each(|(thread, spec)| thread_specs[thread].push(spec));
        let nodes = thread_specs.into_iter().map(|specs| start_client(population, options, specs));
        Ok(Self { nodes: nodes.collect::<Result<_>>()?, timeout: options.timeout })
    }

    pub fn start_schedule(&self) -> Result<()> {
        self.start_schedule_at(get_time().monotonic)
    }

    /// Sets the monotonic time from which the scheduled offsets count.
    pub fn start_schedule_at(&self, start_time: Duration) -> Result<()> {
        for node in &self.nodes {
            node.get_handle().submit(move |client, _, _| client.recorder.start_load(start_time))?;
        }
        Ok(())
    }

    /// Moves the remaining uploads earlier by `duration`, and counts their offsets from now.
    pub fn advance_schedule(&self, duration: Duration) -> Result<()> {
        for node in &self.nodes {
            node.get_handle().submit(move |client, now, _| {
                client.schedule.iter_mut().for_each(|(offset, ..)| *offset = offset.saturating_sub(duration));
                client.recorder.start_time = Some(now.monotonic);
            })?;
        }
        Ok(())
    }

    /// Stops the threads for `duration`, with their connections open.
    pub fn freeze(&self, duration: Duration) -> Result<()> {
        for node in &self.nodes {
            node.get_handle().submit(move |_, _, _| std::thread::sleep(duration))?;
        }
        Ok(())
    }

    fn call_clients<T: Send + 'static>(&self, call: fn(&mut Client) -> T) -> Result<Vec<T>> {
        let (sender, receiver) = mpsc::channel();
        for node in &self.nodes {
            let sender = sender.clone();
            node.get_handle().submit(move |client, _, _| drop(sender.send(call(client))))?;
        }
        self.nodes.iter().map(|_| Ok(receiver.recv_timeout(self.timeout)?)).collect()
    }

    pub fn get_progress(&self) -> Result<Progress> {
        let mut total = Progress::default();
        self.call_clients(Client::get_progress)?.iter().for_each(|progress| total.merge(progress));
        Ok(total)
    }

    /// Ends the load. Operations that are incomplete have an infinite latency.
    pub fn finish(self) -> Result<(Progress, Timeline)> {
        self.collect_results(Client::finish)
    }

    /// Ends a load whose schedule has ended, and whose last progress had nothing incomplete or stale. A move that has
    /// begun since then is not part of it.
    pub fn finish_settled(self) -> Result<(Progress, Timeline)> {
        self.collect_results(Client::take_results)
    }

    fn collect_results(self, finish: fn(&mut Client) -> (Progress, Timeline)) -> Result<(Progress, Timeline)> {
        let (mut progress, mut timeline) = (Progress::default(), Timeline::default());
        for result in self.call_clients(finish)? {
            progress.merge(&result.0);
            timeline.merge(&result.1);
        }
        Ok((progress, timeline))
    }

    /// Fails at the timeout, and as soon as a device has had a wrong or repeated post or an unexpected message.
    pub fn wait_until(&self, description: &str, is_done: impl Fn(&Progress) -> bool) -> Result<Progress> {
        let (start, mut log_time) = (Instant::now(), LOG_INTERVAL);
        loop {
            let poll_start = Instant::now();
            let progress = self.get_progress()?;
            if let Some(error) = &progress.first_error {
                bail!("the load generator failed: {error}");
            }
            ensure!(progress.counts.duplicate_count == 0, "a channel carried a post twice: {:?}", progress.counts);
            if is_done(&progress) {
                return Ok(progress);
            }
            let saved_count = progress.latencies.saved.get_count();
            ensure!(
                start.elapsed() < self.timeout,
                "timeout before {description}: {saved_count} uploads are saved; {:?}",
                progress.counts
            );
            if start.elapsed() >= log_time {
                log_time += LOG_INTERVAL;
                tracing::info!(saved_count, counts = ?progress.counts, "waiting until {description}");
            }
            // A poll visits every session, so a slow one is repeated less often.
            std::thread::sleep(POLL_INTERVAL.max(4 * poll_start.elapsed()).min(MAX_POLL_INTERVAL));
        }
    }
}

fn start_client(
    population: &Arc<Population>,
    options: &LoadOptions,
    specs: Vec<SessionSpec>,
) -> Result<RunningNode<Client>> {
    let placeholder_key = SecretKey::from_bytes([0; 32]);
    let selected_key = Arc::new(Mutex::new(placeholder_key.clone()));
    let client = Client::new(population.clone(), options.clone(), selected_key.clone(), specs);
    let select_key = move || selected_key.lock().expect("no holder panics").clone();
    let transport_options =
        TransportOptions { select_outbound_key: Some(Box::new(select_key)), ..TransportOptions::new(placeholder_key) };
    let (node, cores) = (Transport::bind(transport_options)?.start(client)?, options.cores.clone());
    if !cores.is_empty() {
        node.get_handle().call(move |_, _, _| set_thread_affinity(&cores))??;
    }
    Ok(node)
}
