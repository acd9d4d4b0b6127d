//! The time to the newest page in post format 2, over a mobile link: for a newcomer, after an absence, and on a new device.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde::Serialize;
use serde_json::Value;
use tangle_core::{PostId, VerifiedPost};
use tangle_device::Contact;
use tangle_harness::{Device, Harness, Network};
use tangle_store::StoreOptions;

use super::device::{TIMEOUT, measure_until, wait_until_current};
use super::read_epoch_key;
use super::store_writer::StoreWriter;
use crate::correctness::chaos::namespaces::{Router, find_unshare_options, get_host_ip, restart_in_new_namespace};
use crate::history::{RealReader, SparseFeed};
use crate::mobile_link::{LinkProfile, MobileLink, SERVER_IP};
use crate::output::Output;
use crate::processes::create_harness;

/// The messages that are read of the open feed, and of each other one.
const OPEN_PAGE_POSTS: usize = 50;
const OTHER_PAGE_POSTS: usize = 20;
/// Listing the feeds without a pause would occupy the device's thread.
const LISTING_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = "busy")]
    link: LinkProfile,
    #[arg(long, default_value_t = 2)]
    relay_count: u16,
    #[arg(long, default_value_t = 30)]
    feed_count: usize,
    /// Of the large feed.
    #[arg(long, default_value_t = 2000)]
    member_count: usize,
    /// Of each other feed.
    #[arg(long, default_value_t = 300)]
    small_feed_member_count: usize,
    /// Of the large feed, before the absence.
    #[arg(long, default_value_t = 1_000_000)]
    post_count: usize,
    /// Of each other feed, before the absence. No page depends on it.
    #[arg(long, default_value_t = 2000)]
    small_feed_post_count: usize,
    #[arg(long, default_value_t = 365.0)]
    day_count: f64,
    /// Of all feeds, in the three weeks of the absence. The large feed gets a fifth.
    #[arg(long, default_value_t = 270_000)]
    missed_post_count: usize,
    #[arg(long, default_value_t = 3)]
    run_count: usize,
    /// Measure only the newcomers, which spares the set-up of the absent device's store.
    #[arg(long)]
    newcomers_only: bool,
    #[arg(long, hide = true)]
    outer_namespace: Option<PathBuf>,
}

impl Args {
    /// The number of runs with the absent person's devices.
    fn get_device_run_count(&self) -> usize {
        if self.newcomers_only { 0 } else { self.run_count }
    }
}

/// Times count from the device's going online, until the pages are read with all texts and names.
#[derive(Serialize)]
struct Report {
    newcomer: Vec<Sample>,
    /// The page before the newcomer's first, during its download.
    older_page: Vec<Sample>,
    absent_open_feed: Vec<Sample>,
    absent_all_feeds: Vec<Sample>,
    new_device_all_feeds: Vec<Sample>,
}

#[derive(Serialize)]
struct Sample {
    time_s: f64,
    /// It includes the start of any backlog.
    received_mb: f64,
}

struct Fixture {
    network: Network,
    /// The ID and the newest messages of each, the large one first.
    feeds: Vec<(String, Vec<String>)>,
    absent_device: Device,
    newcomers: Vec<Device>,
    /// Of the absent person. They were linked before any feed was followed, so they have no posts.
    new_devices: Vec<Device>,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    ensure!(
        args.member_count.min(args.small_feed_member_count) > SparseFeed::ADMIN_COUNT,
        "--member-count and --small-feed-member-count must exceed the {} admins",
        SparseFeed::ADMIN_COUNT
    );
    let Some(outer_namespace) = &args.outer_namespace else { return restart_in_new_namespace(find_unshare_options()?) };
    let harness = create_harness()?;
    let router = Router::create(&harness, 1, outer_namespace)?;
    let link = MobileLink::create(&router, 0, args.seed)?;
    let Fixture { network: _network, feeds, absent_device, newcomers, new_devices } = Fixture::create(&harness, &args)?;
    let move_behind_link = |device: &mut Device| {
        (device.process.invocation.prefix, device.api_address) =
            (router.create_prefix(0), format!("{}:0", get_host_ip(0)))
    };
    link.set_conditions(args.link.into());
    let (large_feed, large_feed_ids) = &feeds[0];

    let (mut newcomer, mut older_page) = (Vec::new(), Vec::new());
    for mut device in newcomers {
        move_behind_link(&mut device);
        device.start_with(&["--offline"])?;
        device.api.follow_feed(large_feed)?;
        let start = go_online(&device)?;
        newcomer.push(measure(&device, start, || has_page(&device, &feeds[0], OPEN_PAGE_POSTS))?);
        let (older_ids, page_ids) = large_feed_ids.split_at(large_feed_ids.len() - OPEN_PAGE_POSTS);
        let is_shown = || is_page_complete(&device, (large_feed, &page_ids[0]), older_ids, OPEN_PAGE_POSTS);
        older_page.push(measure(&device, (Instant::now(), device.api.get_status()?.bytes_received), is_shown)?);
    }

    let (mut absent_open_feed, mut absent_all_feeds) = (Vec::new(), Vec::new());
    for run in 0..args.get_device_run_count() {
        let mut device = harness.create_device(&format!("returning-{run}"));
        std::fs::create_dir_all(&device.data_directory)?;
        let mut copy = Command::new("cp");
        ensure!(copy.arg("-aT").args([&absent_device.data_directory, &device.data_directory]).status()?.success());
        move_behind_link(&mut device);
        device.start_with(&["--offline"])?;
        device.api.list_feeds()?;
        has_page(&device, &feeds[0], OPEN_PAGE_POSTS)?;
        let start = go_online(&device)?;
        absent_open_feed.push(measure(&device, start, || has_page(&device, &feeds[0], OPEN_PAGE_POSTS))?);
        absent_all_feeds.push(measure(&device, start, || has_all_pages(&device, &feeds))?);
        device.process.kill();
        std::fs::remove_dir_all(&device.data_directory)?;
    }

    // The feed list reaches the relays as the returning devices go online.
    let mut new_device_all_feeds = Vec::new();
    for mut device in new_devices {
        move_behind_link(&mut device);
        device.start_with(&["--offline"])?;
        let start = go_online(&device)?;
        new_device_all_feeds.push(measure(&device, start, || has_all_pages(&device, &feeds))?);
    }
    output.print_report(&Report { newcomer, older_page, absent_open_feed, absent_all_feeds, new_device_all_feeds })
}

/// Returns the time and the received bytes until then.
fn go_online(device: &Device) -> Result<(Instant, u64)> {
    let (byte_count, start) = (device.api.get_status()?.bytes_received, Instant::now());
    device.api.set_online(true)?;
    Ok((start, byte_count))
}

fn measure(device: &Device, (start, byte_count): (Instant, u64), is_done: impl Fn() -> Result<bool>) -> Result<Sample> {
    let time_s = measure_until(start, is_done)?;
    Ok(Sample { time_s, received_mb: (device.api.get_status()?.bytes_received - byte_count) as f64 / 1e6 })
}

/// Tells whether the page before the cursor `before` is the last `post_count` of `ids`, with texts and names.
fn is_page_complete(device: &Device, (feed, before): (&str, &str), ids: &[String], post_count: usize) -> Result<bool> {
    let page: Value = device.api.get(&format!("/v1/feeds/{feed}/posts?before={before}&limit={post_count}"))?;
    let posts = page["posts"].as_array().into_iter().flatten();
    let has_name = |post: &Value| post["author_name"].as_str().is_some_and(|name| !name.starts_with('#'));
    let complete_posts = posts.filter(|post| post["state"] == "original" && has_name(post));
    Ok(complete_posts.map(|post| &post["id"]).eq(&ids[ids.len() - post_count..]))
}

fn has_page(device: &Device, (feed, ids): &(String, Vec<String>), post_count: usize) -> Result<bool> {
    is_page_complete(device, (feed, "end"), ids, post_count)
}

/// Reading a page makes its feed the open one, so none is read before all have arrived.
fn has_all_pages(device: &Device, feeds: &[(String, Vec<String>)]) -> Result<bool> {
    std::thread::sleep(LISTING_INTERVAL);
    let listed = device.api.list_feeds()?;
    let has_arrived = |id: &String| listed.iter().any(|feed| feed.id == *id && feed.extra["has_newest_page"] == true);
    let have_arrived = feeds.iter().all(|(id, _)| has_arrived(id));
    feeds.iter().try_fold(have_arrived, |has_all, feed| Ok(has_all && has_page(device, feed, OTHER_PAGE_POSTS)?))
}

fn create_person(harness: &Harness, network: &Network, name: &str) -> Result<(Device, RealReader, Vec<VerifiedPost>)> {
    let mut device = harness.create_device(name);
    device.init_identity(name, Some(network))?;
    let reader = read_epoch_key(&mut device)?;
    device.start_with(&["--offline"])?;
    let Contact { posts, .. } = device.api.get_status()?.contact.parse()?;
    device.process.terminate()?;
    Ok((device, reader, posts))
}

impl Fixture {
    /// Fills the stores and starts the relays.
    fn create(harness: &Harness, args: &Args) -> Result<Self> {
        let addresses = Vec::from_iter((0..args.relay_count).map(|index| format!("{SERVER_IP}:{}", 7000 + index)));
        let mut network = harness.create_network_at(&addresses)?;
        let (mut absent_device, reader, reader_posts) = create_person(harness, &network, "Wu Lin")?;
        let newcomers = (0..args.run_count).map(|run| create_person(harness, &network, &format!("Newcomer {run}")));
        let newcomers = newcomers.collect::<Result<Vec<_>>>()?;
        network.start_relays()?;
        absent_device.start()?;
        let link_device = |run: usize| {
            let mut device = harness.create_device(&format!("new-{run}"));
            device.init(&["--link", &absent_device.api.invite_device("standard")?], "")?;
            Ok(device)
        };
        let new_devices = (0..args.get_device_run_count()).map(link_device).collect::<Result<_>>()?;
        wait_until_current(&absent_device, Instant::now())?;
        absent_device.process.terminate()?;
        network.relays.iter_mut().try_for_each(|relay| relay.process.terminate().map(drop))?;

        let device_writer = StoreWriter::start(&absent_device.data_directory.join("store"), StoreOptions::for_device());
        let relay_writers =
            network.relays.iter().map(|relay| StoreWriter::start(&relay.data_directory, StoreOptions::for_relay()));
        let writers = Vec::from_iter([device_writer.with_reader(reader.0)].into_iter().chain(relay_writers));
        let write_arrivals = |feed: &mut SparseFeed, writers: &[StoreWriter]| {
            let tangle = feed.graph.tangle();
            let arrivals = feed.take_arrivals().into_iter().map(|posts| (tangle, posts)).collect();
            writers.iter().for_each(|writer| writer.write_arrivals(&arrivals));
        };
        let late_readers = Vec::from_iter(newcomers.iter().map(|(_, reader, posts)| (*reader, posts)));
        let generate_feed = |index: usize| {
            let (member_count, post_count, missed_count) = match index {
                0 => (args.member_count, args.post_count, args.missed_post_count / 5),
                _ => (
                    args.small_feed_member_count,
                    args.small_feed_post_count,
                    args.missed_post_count * 4 / 5 / (args.feed_count - 1),
                ),
            };
            let mut feed = SparseFeed::create(args.seed << 16 | index as u64, member_count);
            feed.add_reader(reader, &reader_posts);
            let history_writers = &writers[usize::from(args.newcomers_only)..];
            feed.generate_period(args.day_count, post_count, |feed| write_arrivals(feed, history_writers));
            feed.generate_period(21.0, missed_count, |feed| write_arrivals(feed, &writers[1..]));
            late_readers.iter().filter(|_| index == 0).for_each(|(reader, posts)| feed.add_reader(*reader, posts));
            write_arrivals(&mut feed, &writers[1..]);
            (feed.graph.tangle().to_string(), feed.newest_ids.iter().map(PostId::to_string).collect())
        };
        let feeds: Vec<(String, Vec<String>)> =
            (0..args.feed_count).into_par_iter().with_max_len(1).map(generate_feed).collect();
        writers.into_iter().try_for_each(StoreWriter::finish)?;

        // The person has followed and read the feeds all year.
        absent_device.start_with(&["--offline"])?;
        absent_device.api.timeout = TIMEOUT;
        for feed in feeds.iter().filter(|_| !args.newcomers_only) {
            absent_device.api.follow_feed(&feed.0)?;
            absent_device.api.call::<Value>("PUT", &format!("/v1/feeds/{}/read-marker", feed.0), Value::Null)?;
            has_page(&absent_device, feed, OPEN_PAGE_POSTS)?;
        }
        absent_device.process.terminate()?;
        rustix::fs::syncfs(std::fs::File::open(harness.get_directory())?)?;
        network.start_relays()?;
        Ok(Self {
            new_devices,
            network,
            feeds,
            absent_device,
            newcomers: newcomers.into_iter().map(|(device, ..)| device).collect(),
        })
    }
}
