//! Pairs a new device over a mobile link, to one large feed and many small ones. All are encrypted.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tangle_harness::{ApiClient, Device, Harness, Network};
use tangle_store::StoreOptions;

use super::device::{CHURN_SHARE, TIMEOUT, has_newest_post, measure_publishing, measure_until, wait_until_current};
use super::store_writer::{StoreWriter, write_history};
use super::{evict_files, read_epoch_key};
use crate::correctness::chaos::namespaces::{Router, find_unshare_options, get_host_ip, restart_in_new_namespace};
use crate::history::{CommunityFeed, Draft, generate_people};
use crate::mobile_link::{LinkConditions, LinkProfile, MobileLink, SERVER_IP};
use crate::output::Output;
use crate::process_usage::read_written_bytes;
use crate::processes::{create_harness, read_usage};
use crate::statistics::LatencySummary;

const FEED_COUNT: usize = 30;
const SMALL_FEED_MEMBER_COUNT: usize = 5;
const PUBLISH_INTERVAL: Duration = Duration::from_millis(500);
const STATUS_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_DURATION: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = "busy")]
    link: LinkProfile,
    /// Of the large feed.
    #[arg(long, default_value_t = 200_000)]
    post_count: u32,
    /// Of the large feed.
    #[arg(long, default_value_t = 189)]
    member_count: usize,
    #[arg(long, default_value_t = 20)]
    small_feed_post_count: u32,
    /// Grant the person's roles after the history, so that only the last epoch is sealed to them.
    #[arg(long)]
    new_member: bool,
    /// How long the new device publishes while it downloads the large feed.
    #[arg(long, default_value_t = 15)]
    duration_s: u64,
    /// Remove the link's limits once the large feed's page is shown, which shortens the run.
    #[arg(long)]
    unlimited_after_page: bool,
    #[arg(long, hide = true)]
    outer_namespace: Option<PathBuf>,
}

/// Times count from the start of `tangle init --link`, which the daemon's start follows.
#[derive(Serialize)]
struct Report {
    paired_s: f64,
    small_feeds_s: f64,
    publish_to_saved: LatencySummary,
    large_page_s: f64,
    large_page_received_mb: f64,
    /// Of the requests for that page, which start after the publishing.
    max_page_request_ms: f64,
    /// Until the device is current. A request runs on the node's thread, so the maximum bounds how long that is held.
    status_request: LatencySummary,
    current_s: f64,
    received_mb: f64,
    /// What the daemon has written to its disk, and the final size of its data directory.
    written_mb: f64,
    disk_mb: f64,
    peak_rss_mb: f64,
    idle_rss_mb: f64,
}

/// Requests a device's status at each [`STATUS_INTERVAL`], and times the answers.
struct StatusProbe {
    /// Dropping it stops the thread.
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<Result<LatencySummary>>,
}

impl StatusProbe {
    fn start(api: ApiClient) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let mut samples_ms = Vec::new();
            while stop_receiver.recv_timeout(STATUS_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let start = Instant::now();
                api.get_status()?;
                samples_ms.push(start.elapsed().as_secs_f64() * 1e3);
            }
            Ok(LatencySummary::from_samples(&mut samples_ms))
        });
        Self { stop_sender, thread }
    }

    fn finish(self) -> Result<LatencySummary> {
        drop(self.stop_sender);
        self.thread.join().expect("the probe does not panic")
    }
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let Some(outer_namespace) = &args.outer_namespace else { return restart_in_new_namespace(find_unshare_options()?) };
    let harness = create_harness()?;
    let router = Router::create(&harness, 1, outer_namespace)?;
    let link = MobileLink::create(&router, 0, args.seed)?;
    let mut network = harness.create_network_at(&[7000, 7001, 7002].map(|port| format!("{SERVER_IP}:{port}")))?;
    let (first_device, feeds) = start_first_device(&harness, &mut network, &args)?;
    let ids = Vec::from_iter(feeds.iter().map(|feed| feed.id.to_string()));

    let mut device = harness.create_device("phone");
    (device.process.invocation.prefix, device.api_address) = (router.create_prefix(0), format!("{}:0", get_host_ip(0)));
    link.set_conditions(args.link.into());
    let (ticket, start) = (first_device.api.invite_device("standard")?, Instant::now());
    device.init(&["--link", &ticket], "")?;
    let paired_s = start.elapsed().as_secs_f64();
    device.start()?;
    let status_probe = StatusProbe::start(device.read_api_file()?);
    let small_feeds_s = measure_until(start, || {
        let feeds = device.api.list_feeds()?;
        Ok(ids[1..].iter().all(|id| feeds.iter().any(|feed| feed.id == *id && feed.extra["is_current"] == true)))
    })?;
    let publish_to_saved =
        measure_publishing(&device, &ids[1], Duration::from_secs(args.duration_s), PUBLISH_INTERVAL)?;
    let mut max_request_time = Duration::ZERO;
    let large_page_s = measure_until(start, || {
        let request_start = Instant::now();
        has_newest_post(&device, &feeds[0])
            .inspect(|_| max_request_time = max_request_time.max(request_start.elapsed()))
    })?;
    let large_page_received_mb = device.api.get_status()?.bytes_received as f64 / 1e6;
    if args.unlimited_after_page {
        link.set_conditions(LinkConditions::UNLIMITED);
    }
    let current_s = wait_until_current(&device, start)?;
    let status_request = status_probe.finish()?;
    std::thread::sleep(IDLE_DURATION);
    let usage = read_usage(&device.process)?;
    for id in &ids {
        ensure!(device.api.get_feed(id)?.digest == first_device.api.get_feed(id)?.digest, "feed {id} differs");
    }
    output.print_report(&Report {
        paired_s,
        small_feeds_s,
        publish_to_saved,
        large_page_s,
        large_page_received_mb,
        max_page_request_ms: max_request_time.as_secs_f64() * 1e3,
        status_request,
        current_s,
        received_mb: device.api.get_status()?.bytes_received as f64 / 1e6,
        written_mb: read_written_bytes(device.process.get_pid().context("the device is not running")?)? as f64 / 1e6,
        disk_mb: evict_files(&device.data_directory)?,
        peak_rss_mb: usage.peak_rss_bytes as f64 / 1e6,
        idle_rss_mb: usage.rss_bytes as f64 / 1e6,
    })
}

/// Fills and starts the relays. Returns a device that is current on all feeds, and the feeds, the large one first.
fn start_first_device(harness: &Harness, network: &mut Network, args: &Args) -> Result<(Device, Vec<CommunityFeed>)> {
    let mut device = harness.create_device("laptop");
    device.init_identity("Wu Lin", Some(network))?;
    let (identity, epoch_key) = read_epoch_key(&mut device)?;
    let writers =
        network.relays.iter().map(|relay| StoreWriter::start(&relay.data_directory, StoreOptions::for_relay()));
    let (writers, people) = (Vec::from_iter(writers), generate_people(args.seed, 0..args.member_count + 1));
    let mut feeds = Vec::new();
    for index in 0..FEED_COUNT {
        let (post_count, member_count) = match index {
            0 => (args.post_count, args.member_count),
            _ => (args.small_feed_post_count, SMALL_FEED_MEMBER_COUNT),
        };
        let mut drafts = Vec::new();
        let mut feed = CommunityFeed::new(args.seed, index, &people[0], post_count.into(), &mut drafts);
        feed.enable_encryption();
        feed.churn_share = if index == 0 { CHURN_SHARE } else { 0.0 };
        drafts.extend(people[1..].iter().take(member_count).flat_map(|person| feed.add_member(person)));
        drafts.extend((!args.new_member).then(|| feed.add_reader(identity, epoch_key)));
        let arrivals = [(feed.id, drafts.iter().map(Draft::sign).collect())].into();
        writers.iter().for_each(|writer| writer.write_arrivals(&arrivals));
        feeds.push(feed);
    }
    write_history(
        &mut Vec::from_iter(feeds.iter_mut().map(|feed| (feed, 0.0))),
        1.0,
        Draft::sign,
        &Vec::from_iter(&writers),
    );
    for feed in feeds.iter_mut().filter(|_| args.new_member) {
        let drafts = [vec![feed.add_reader(identity, epoch_key)], feed.generate_post()].concat();
        let arrivals = [(feed.id, drafts.iter().map(Draft::sign).collect())].into();
        writers.iter().for_each(|writer| writer.write_arrivals(&arrivals));
    }
    writers.into_iter().try_for_each(StoreWriter::finish)?;
    network.start_relays()?;
    device.start()?;
    feeds.iter().try_for_each(|feed| device.api.follow_feed(&feed.id.to_string()).map(drop))?;
    wait_until_current(&device, Instant::now())?;
    harness.wait_until_saved(&device, TIMEOUT)?;
    Ok((device, feeds))
}
