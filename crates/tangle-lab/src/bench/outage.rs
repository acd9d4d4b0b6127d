//! Convergence after a long outage, on real processes in network namespaces whose packets are dropped silently.
//!
//! Each kind of cut has a fleet of its own, and all run at once. A fleet has two sides, each with three relays and a
//! device that publishes throughout, so the kernel's retransmission timers back off on every open connection.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use tangle_harness::{Device, Harness, Network};

use crate::correctness::chaos::namespaces::{
    Cuts, Router, find_unshare_options, get_host_ip, restart_in_new_namespace,
};
use crate::correctness::chaos::setup::map_in_parallel;
use crate::output::Output;
use crate::processes::create_harness;

const RELAY_COUNT: usize = 6;
/// The relays, then one device for each side. Even hosts are on the first side.
const HOST_COUNT: usize = RELAY_COUNT + 2;
/// Enough for the homes of some feeds to be on one side only.
const FEED_COUNT: usize = 20;
const PUBLISH_INTERVAL: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(120);

/// For each fleet, whether packets from the first host to the second are dropped.
const CUT_RULES: [fn(usize, usize) -> bool; 3] =
    [|source, target| source % 2 != target % 2, |source, target| source % 2 < target % 2, |_, _| true];

#[derive(clap::Args)]
pub struct Args {
    /// Accepted like in every benchmark. Keys are random.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 30)]
    outage_s: u64,
    /// The posts that each device publishes at the start of the outage. It adds one a second.
    #[arg(long, default_value_t = 5000)]
    post_count: usize,
    /// Set when the command has restarted itself in a new network namespace: the ID of the one that it left.
    #[arg(long, hide = true)]
    outer_namespace: Option<PathBuf>,
}

/// The times are from healing until both devices have all posts, saved and current.
#[derive(Serialize)]
struct Report {
    outage_s: u64,
    posts_per_device: usize,
    partition_heal_s: f64,
    one_way_cut_heal_s: f64,
    /// No host reached any other.
    blackout_heal_s: f64,
}

struct Scenario {
    _network: Network,
    devices: Vec<Device>,
    feeds: Vec<String>,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    match &args.outer_namespace {
        Some(outer_namespace) => output.print_report(&measure_outage(&args, outer_namespace)?),
        None => restart_in_new_namespace(find_unshare_options()?),
    }
}

fn measure_outage(args: &Args, outer_namespace: &Path) -> Result<Report> {
    let harness = create_harness()?;
    let router = Router::create(&harness, CUT_RULES.len() * HOST_COUNT, outer_namespace)?;
    let scenarios =
        map_in_parallel(0..CUT_RULES.len(), |index| Scenario::start(&harness, &router, index * HOST_COUNT))?;
    let mut cuts = Cuts::new();
    for (first_host, is_cut) in (0..).step_by(HOST_COUNT).zip(CUT_RULES) {
        let pairs = (0..HOST_COUNT).flat_map(|source| (0..HOST_COUNT).map(move |target| (source, target)));
        let pairs = pairs.filter(|&(source, target)| is_cut(source, target));
        cuts.extend(pairs.map(|(source, target)| (first_host + source, first_host + target)));
    }
    router.set_cuts(&cuts)?;

    let (start, mut posts_per_device) = (Instant::now(), 0);
    for round in 0.. {
        let bodies = vec!["x".repeat(200); if round == 0 { args.post_count.max(1) } else { 1 }];
        for scenario in &scenarios {
            let feed = &scenario.feeds[round % FEED_COUNT];
            scenario.devices.iter().try_for_each(|device| device.api.publish_batch(feed, &bodies).map(drop))?;
        }
        posts_per_device += bodies.len();
        std::thread::sleep(PUBLISH_INTERVAL);
        if start.elapsed().as_secs() >= args.outage_s {
            break;
        }
    }
    for scenario in &scenarios {
        let post_count = scenario.count_posts(&scenario.devices[1])?;
        ensure!(post_count == posts_per_device, "the second side has {post_count} posts, so the cut let some pass");
    }

    let start = Instant::now();
    router.set_cuts(&Cuts::new())?;
    let heal_s = map_in_parallel(&scenarios, |scenario| {
        scenario.wait_until_complete(&harness, 2 * posts_per_device)?;
        let heal_s = start.elapsed().as_secs_f64();
        for feed in &scenario.feeds {
            harness.wait_until_converged(feed, &Vec::from_iter(&scenario.devices), TIMEOUT)?;
        }
        Ok(heal_s)
    })?;
    let (partition_heal_s, one_way_cut_heal_s, blackout_heal_s) = (heal_s[0], heal_s[1], heal_s[2]);
    Ok(Report { outage_s: args.outage_s, posts_per_device, partition_heal_s, one_way_cut_heal_s, blackout_heal_s })
}

impl Scenario {
    fn start(harness: &Harness, router: &Router, first_host: usize) -> Result<Self> {
        let addresses: Vec<_> =
            (first_host..).take(RELAY_COUNT).map(|host| format!("{}:7400", get_host_ip(host))).collect();
        let mut network = harness.create_network_at(&addresses)?;
        for (host, relay) in (first_host..).zip(&mut network.relays) {
            relay.process.invocation.prefix = router.create_prefix(host);
        }
        network.start_relays()?;
        let devices = map_in_parallel(first_host + RELAY_COUNT..first_host + HOST_COUNT, |host| {
            let mut device = harness.create_device(&format!("device-{host}"));
            device.process.invocation.prefix = router.create_prefix(host);
            device.api_address = format!("{}:0", get_host_ip(host));
            device.init_identity(&format!("Person {host}"), Some(&network))?;
            device.start()?;
            Ok(device)
        })?;
        let create_feed = |index| {
            let feed = devices[0].api.create_feed(&format!("Feed {index}"), false)?;
            devices[0].api.add_member(&feed, &devices[1].api, "writer")?;
            Ok(feed)
        };
        let feeds = (0..FEED_COUNT).map(create_feed).collect::<Result<_>>()?;
        let scenario = Self { _network: network, devices, feeds };
        scenario.wait_until_complete(harness, 0)?;
        Ok(scenario)
    }

    fn count_posts(&self, device: &Device) -> tangle_harness::Result<usize> {
        self.feeds.iter().map(|feed| Ok(device.api.get_feed(feed)?.post_count as usize)).sum()
    }

    fn wait_until_complete(&self, harness: &Harness, expected_count: usize) -> Result<()> {
        for device in &self.devices {
            harness.wait_until(
                &format!("{} has {expected_count} posts, saved and current", device.name),
                TIMEOUT,
                || {
                    let status = device.api.get_status()?;
                    Ok(status.is_current && status.unsaved_count == 0 && self.count_posts(device)? == expected_count)
                },
            )?;
        }
        Ok(())
    }
}
