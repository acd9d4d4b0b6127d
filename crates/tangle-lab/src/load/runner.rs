//! Starts the load generator's threads, and adds up their results.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tangle_core::SecretKey;
use tangle_harness::{Network, Relay};
use tangle_net::{RunningNode, Transport, TransportOptions, get_time, raise_open_file_limit};

use super::client::Client;
use super::population::{Population, Upload};
use super::session::Session;
use crate::histogram::Histogram;
use crate::processes::set_thread_affinity;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub struct LoadOptions {
    pub addresses: Vec<String>,
    pub thread_count: usize,
    /// The cores of the threads; empty for all. A thread that wakes on a relay's core preempts it at every write.
    pub cores: Vec<usize>,
    /// The most uploads of one session that await receipts. With `usize::MAX` the load is open-loop.
    pub max_unsaved_count: usize,
    /// Whether the sessions upload the feeds' roots and grants instead of their scheduled posts.
    pub is_setup: bool,
    /// If present, each thread's sessions connect at this interval from the start of the schedule, and disconnect once
    /// they are current.
    pub reconnect_interval: Option<Duration>,
    /// Whether the sessions are devices in the background.
    pub is_background: bool,
}

impl LoadOptions {
    /// The sessions bypass the relays' proxies.
    pub fn new(network: &Network, thread_count: usize) -> Self {
        let get_address =
            |relay: &Relay| relay.proxy.as_ref().map_or(relay.address.clone(), |proxy| proxy.target.to_string());
        let addresses = network.relays.iter().map(get_address).collect();
        Self {
            addresses,
            thread_count,
            cores: Vec::new(),
            max_unsaved_count: usize::MAX,
            is_setup: false,
            reconnect_interval: None,
            is_background: false,
        }
    }
}

/// One connection. People, relays and feeds are indexes.
#[derive(Clone)]
pub struct SessionSpec {
    pub person: usize,
    pub relay_index: usize,
    pub feeds: Vec<usize>,
    /// Whether the session uploads the posts of its feeds. Otherwise it checks that it receives them.
    pub is_uploader: bool,
}

impl SessionSpec {
    /// Returns one uploader for each owner of `feeds`.
    pub fn list_uploaders(population: &Population, feeds: std::ops::Range<usize>, relay_index: usize) -> Vec<Self> {
        let mut feeds_by_owner = BTreeMap::<usize, Vec<usize>>::new();
        feeds.for_each(|feed| feeds_by_owner.entry(population.feeds[feed].owner).or_default().push(feed));
        feeds_by_owner
            .into_iter()
            .map(|(person, feeds)| Self { person, relay_index, feeds, is_uploader: true })
            .collect()
    }
}

/// Latencies from the scheduled time.
pub type Latencies = Histogram<64>;

/// Returns the milliseconds from an operation's scheduled time, `offset` after `start_time`, to `now`.
pub(super) fn compute_latency_ms(now: Duration, start_time: Option<Duration>, offset: Option<Duration>) -> f64 {
    now.saturating_sub(start_time.unwrap_or(now) + offset.unwrap_or_default()).as_secs_f64() * 1000.0
}

#[derive(Clone, Default)]
pub struct Progress {
    pub upload_count: u64,
    pub saved: Latencies,
    pub delivered: Latencies,
    pub reconnected: Latencies,
    /// Subscriptions that are not current.
    pub stale_count: u64,
    /// Readers' subscriptions that have not received exactly the scheduled posts.
    pub incomplete_count: u64,
    pub disconnect_count: u64,
    pub resync_count: u64,
    pub refusal_count: u64,
    pub first_error: Option<String>,
}

impl Progress {
    pub fn is_complete(&self) -> bool {
        self.saved.get_count() == self.upload_count && self.incomplete_count == 0
    }

    fn add(&mut self, other: Self) -> Result<()> {
        self.upload_count += other.upload_count;
        self.saved.merge(&other.saved);
        self.delivered.merge(&other.delivered);
        self.reconnected.merge(&other.reconnected);
        self.stale_count += other.stale_count;
        self.incomplete_count += other.incomplete_count;
        self.disconnect_count += other.disconnect_count;
        self.resync_count += other.resync_count;
        self.refusal_count += other.refusal_count;
        other.first_error.map_or(Ok(()), |error| bail!("the load generator failed: {error}"))
    }
}

/// Running sessions. Dropping it closes their connections.
pub struct Load {
    nodes: Vec<RunningNode<Client>>,
}

impl Load {
    /// Uploads the root and grants of every feed, and waits until they are saved.
    pub fn create_feeds(population: &Arc<Population>, options: &LoadOptions) -> Result<()> {
        let options = LoadOptions { is_setup: true, max_unsaved_count: 16, ..options.clone() };
        let sessions = SessionSpec::list_uploaders(population, 0..population.feeds.len(), options.addresses.len() - 1);
        let load = Self::connect(population, &options, sessions)?;
        load.start_schedule()?;
        load.wait_until("the feeds are saved", Progress::is_complete).map(drop)
    }

    /// Connects `specs`, and waits until all of their subscriptions are current.
    pub fn connect(population: &Arc<Population>, options: &LoadOptions, specs: Vec<SessionSpec>) -> Result<Self> {
        let load = Self::start(population, options, specs)?;
        load.wait_until("all subscriptions are current", |progress| progress.stale_count == 0)?;
        Ok(load)
    }

    pub fn start(population: &Arc<Population>, options: &LoadOptions, specs: Vec<SessionSpec>) -> Result<Self> {
        raise_open_file_limit();
        let start_thread =
            |index| start_client(population, options, specs.iter().skip(index).step_by(options.thread_count));
        Ok(Self { nodes: (0..options.thread_count).map(start_thread).collect::<Result<_>>()? })
    }

    pub fn start_schedule(&self) -> Result<()> {
        self.start_schedule_at(get_time().monotonic)
    }

    /// Sets the monotonic time from which the scheduled offsets count.
    pub fn start_schedule_at(&self, start_time: Duration) -> Result<()> {
        for node in &self.nodes {
            node.get_handle().submit(move |client, _, _| client.start_time = Some(start_time))?;
        }
        Ok(())
    }

    /// Moves the remaining uploads earlier by `duration`, and counts their offsets from now.
    pub fn advance_schedule(&self, duration: Duration) -> Result<()> {
        for node in &self.nodes {
            node.get_handle().submit(move |client, now, _| {
                client
                    .schedule
                    .iter_mut()
                    .for_each(|(_, upload)| upload.offset = upload.offset.saturating_sub(duration));
                client.start_time = Some(now.monotonic);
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

    pub fn get_progress(&self) -> Result<Progress> {
        let (sender, receiver) = mpsc::channel();
        for node in &self.nodes {
            let sender = sender.clone();
            node.get_handle().submit(move |client, _, _| drop(sender.send(client.get_progress())))?;
        }
        let mut total = Progress::default();
        self.nodes.iter().try_for_each(|_| total.add(receiver.recv_timeout(WAIT_TIMEOUT)?))?;
        Ok(total)
    }

    pub fn wait_until(&self, description: &str, is_done: impl Fn(&Progress) -> bool) -> Result<Progress> {
        let start = Instant::now();
        loop {
            let progress = self.get_progress()?;
            if is_done(&progress) {
                return Ok(progress);
            }
            let Progress { upload_count, stale_count, incomplete_count, disconnect_count, refusal_count, .. } =
                progress;
            let saved_count = progress.saved.get_count();
            ensure!(
                start.elapsed() < WAIT_TIMEOUT,
                "timeout before {description}: {saved_count} of {upload_count} uploads saved, {stale_count} subscriptions \
                 stale, {incomplete_count} incomplete, {disconnect_count} disconnects, {refusal_count} refusals"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

fn start_client<'a>(
    population: &Arc<Population>,
    options: &LoadOptions,
    specs: impl Iterator<Item = &'a SessionSpec>,
) -> Result<RunningNode<Client>> {
    let (mut sessions, mut schedule) = (Vec::new(), Vec::<(usize, Upload)>::new());
    for (index, spec) in specs.enumerate() {
        sessions.push(Session::new(spec.person, spec.relay_index, !spec.is_uploader, spec.feeds.clone()));
        for feed in spec.feeds.iter().filter(|_| spec.is_uploader).map(|&feed| &population.feeds[feed]) {
            let uploads = if options.is_setup { &feed.setup_uploads } else { &feed.uploads };
            schedule.extend(uploads.iter().map(|upload| (index, upload.clone())));
        }
    }
    let selected_person = Arc::new(AtomicUsize::new(0));
    let client = Client::new(population.clone(), options.clone(), selected_person.clone(), sessions, schedule);
    let population = population.clone();
    let select_key = move || population.people[selected_person.load(Ordering::Relaxed)].key.clone();
    let transport_options = TransportOptions {
        select_outbound_key: Some(Box::new(select_key)),
        ..TransportOptions::new(SecretKey::from_bytes([0; 32]))
    };
    let (node, cores) = (Transport::bind(transport_options)?.start(client)?, options.cores.clone());
    if !cores.is_empty() {
        node.get_handle().call(move |_, _, _| set_thread_affinity(&cores))??;
    }
    Ok(node)
}
