//! Reconnect to current on mobile links, against one round trip plus the missed bytes.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tangle_harness::Device;

use super::{Rounds, Workload, check_post_count, wait_until_current};
use crate::correctness::chaos::namespaces::{Router, find_unshare_options, get_host_ip, restart_in_new_namespace};
use crate::load::BODY_BYTES;
use crate::mobile_link::{LinkConditions, LinkProfile, MobileLink, SERVER_IP, drop_udp_and_fast_open};
use crate::output::Output;
use crate::processes::create_harness;
use crate::statistics::LatencySummary;

const SIGNATURE_BYTES: usize = 64;
const FILL_ROUND_POST_COUNT: usize = 20_000;
const FIRST_RELAY_PORT: usize = 7000;
/// Between the reconnects of two devices, which share the machine.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, value_delimiter = ',', default_value = "good,busy,poor")]
    links: Vec<LinkProfile>,
    #[arg(long, value_delimiter = ',', default_value = "20,1000")]
    missed_post_counts: Vec<usize>,
    #[arg(long, default_value_t = 8)]
    relay_count: usize,
    #[arg(long, default_value_t = 30)]
    feed_count: usize,
    /// For each link.
    #[arg(long, default_value_t = 10)]
    device_count: usize,
    /// For each count of missed posts.
    #[arg(long, default_value_t = 10)]
    round_count: usize,
    /// Of other feeds, each with 200 followers. A relay's share of the city's peak is 25.
    #[arg(long, default_value_t = 200)]
    background_posts_per_s: usize,
    /// Measures from the start of the daemon's process.
    #[arg(long)]
    restart: bool,
    /// Gives the device another IP address before each reconnect.
    #[arg(long)]
    new_address: bool,
    /// Drops UDP, and TCP Fast Open.
    #[arg(long)]
    tcp_only: bool,
    /// The posts that the device writes before each reconnect, which then lasts until they are saved too.
    #[arg(long, default_value_t = 0)]
    offline_post_count: usize,
    /// The posts that every device has before the first round.
    #[arg(long, default_value_t = 0)]
    stored_post_count: usize,
    #[arg(long, hide = true)]
    outer_namespace: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    cases: Vec<Case>,
}

#[derive(Serialize)]
struct Case {
    link: LinkProfile,
    missed_post_count: usize,
    /// One round trip, plus the missed bodies and signatures at the link's bandwidth.
    limit_ms: f64,
    #[serde(flatten)]
    reconnect: LatencySummary,
    /// Whole IP packets, with retransmissions, until the device is current.
    mean_upload_bytes: u64,
    mean_download_bytes: u64,
}

struct Phone {
    device: Device,
    profile: LinkProfile,
    link: MobileLink,
    own_post_count: u64,
}

struct Sample {
    case: (LinkProfile, usize),
    duration_ms: f64,
    /// Uploaded and downloaded.
    byte_counts: [u64; 2],
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let Some(outer_namespace) = &args.outer_namespace else { return restart_in_new_namespace(find_unshare_options()?) };
    let (harness, phone_count) = (create_harness()?, args.links.len() * args.device_count);
    let router = Router::create(&harness, phone_count, outer_namespace)?;
    if args.tcp_only {
        drop_udp_and_fast_open()?;
    }
    let addresses: Vec<_> =
        (0..args.relay_count).map(|index| format!("{SERVER_IP}:{}", FIRST_RELAY_PORT + index)).collect();
    let mut network = harness.create_network_at(&addresses)?;
    let mut phones = Vec::new();
    for (host, &profile) in args.links.iter().cycle().take(phone_count).enumerate() {
        let mut device = harness.create_device(&format!("device-{host}"));
        (device.process.invocation.prefix, device.api_address) =
            (router.create_prefix(host), format!("{}:0", get_host_ip(host)));
        phones.push(Phone { device, profile, own_post_count: 0, link: MobileLink::create(&router, host, args.seed)? });
    }
    network.start_relays()?;
    phones.iter_mut().try_for_each(|phone| phone.device.init_identity("Wu Lin", Some(&network)))?;

    let missed_post_counts: Vec<_> =
        args.missed_post_counts.iter().flat_map(|&count| std::iter::repeat_n(count, args.round_count)).collect();
    let estimate_round = |&count: &usize| {
        let slowest = args.links.iter().map(|&link| compute_limit(link, count)).max().unwrap_or_default();
        RECONNECT_INTERVAL * phone_count as u32 + 2 * slowest
    };
    let mut fill_round_count = args.stored_post_count.div_ceil(FILL_ROUND_POST_COUNT);
    let workload = Workload {
        seed: args.seed,
        feed_count: args.feed_count,
        members: phones.iter().map(|phone| phone.device.account.identity.parse()).collect::<Result<_, _>>()?,
        reconnect_duration: missed_post_counts.iter().map(estimate_round).sum(),
        missed_post_counts: [vec![FILL_ROUND_POST_COUNT; fill_round_count], missed_post_counts].concat(),
        background_posts_per_s: args.background_posts_per_s,
    };
    let rounds = Rounds::prepare(&workload, &network)?;
    run_on_phones(&mut phones, |phone| {
        phone.device.start()?;
        rounds.follow_feeds(&phone.device)?;
        // The session before the first measured one crosses the same link.
        phone.link.set_conditions(phone.profile.into());
        phone.measure_reconnect(&args, 0, 0)
    })?;
    let mut samples = Vec::new();
    rounds.run_rounds(|missed_post_count, total_post_count| {
        if fill_round_count > 0 {
            fill_round_count -= 1;
            return run_on_phones(&mut phones, |phone| {
                phone.link.set_conditions(LinkConditions::UNLIMITED);
                phone
                    .measure_reconnect(&args, 0, total_post_count)
                    .inspect(|_| phone.link.set_conditions(phone.profile.into()))
            })
            .map(drop);
        }
        samples.extend(run_on_phones(&mut phones, |phone| {
            phone.measure_reconnect(&args, missed_post_count, total_post_count)
        })?);
        Ok(())
    })?;
    let cases = args.links.iter().flat_map(|&link| args.missed_post_counts.iter().map(move |&count| (link, count)));
    output.print_report(&Report { cases: cases.map(|case| summarize_case(case, &samples)).collect() })
}

fn compute_limit(link: LinkProfile, missed_post_count: usize) -> Duration {
    let conditions = LinkConditions::from(link);
    conditions.get_min_round_trip()
        + conditions.compute_transfer_time((missed_post_count * (BODY_BYTES + SIGNATURE_BYTES)) as f64)
}

fn run_on_phones(phones: &mut [Phone], measure: impl Fn(&mut Phone) -> Result<Sample> + Sync) -> Result<Vec<Sample>> {
    std::thread::scope(|scope| {
        let start_thread = |phone| {
            std::thread::sleep(RECONNECT_INTERVAL);
            scope.spawn(|| measure(phone))
        };
        let threads: Vec<_> = phones.iter_mut().map(start_thread).collect();
        threads.into_iter().map(|thread| thread.join().expect("a measurement does not panic")).collect()
    })
}

impl Phone {
    fn measure_reconnect(&mut self, args: &Args, missed_post_count: usize, total_post_count: u64) -> Result<Sample> {
        if args.offline_post_count > 0 {
            let texts = vec!["a".repeat(BODY_BYTES); args.offline_post_count];
            let feed = self.device.api.get_status()?.extra["personal_feed"].as_str().unwrap_or_default().to_owned();
            self.own_post_count += self.device.api.publish_batch(&feed, &texts)?.len() as u64;
        }
        if args.restart {
            self.device.process.terminate()?;
        }
        if args.new_address {
            self.link.change_address()?;
        }
        let (start_counts, start) = (self.read_byte_counts(), Instant::now());
        match args.restart {
            true => drop(self.device.start()?),
            false => self.device.api.set_online(true)?,
        }
        wait_until_current(&self.device)?;
        let (duration_ms, counts) = (start.elapsed().as_secs_f64() * 1e3, self.read_byte_counts());
        self.device.api.set_online(false)?;
        check_post_count(&self.device, total_post_count + self.own_post_count)?;
        let byte_counts = [0, 1].map(|index| counts[index] - start_counts[index]);
        Ok(Sample { case: (self.profile, missed_post_count), duration_ms, byte_counts })
    }

    fn read_byte_counts(&self) -> [u64; 2] {
        [&self.link.upload, &self.link.download].map(|traffic| traffic.byte_count.load(Ordering::Relaxed))
    }
}

fn summarize_case((link, missed_post_count): (LinkProfile, usize), samples: &[Sample]) -> Case {
    let samples: Vec<_> = samples.iter().filter(|sample| sample.case == (link, missed_post_count)).collect();
    let [mean_upload_bytes, mean_download_bytes] = [0, 1]
        .map(|index| samples.iter().map(|sample| sample.byte_counts[index]).sum::<u64>() / samples.len().max(1) as u64);
    Case {
        link,
        missed_post_count,
        limit_ms: compute_limit(link, missed_post_count).as_secs_f64() * 1e3,
        reconnect: LatencySummary::from_samples(
            &mut samples.iter().map(|sample| sample.duration_ms).collect::<Vec<_>>(),
        ),
        mean_upload_bytes,
        mean_download_bytes,
    }
}
