//! Reconnect to current on real devices, against a new TCP connection that downloads the same bytes over the same link.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tangle_harness::{Device, Proxy};

use super::{Rounds, Workload, check_post_count, wait_until_current};
use crate::load::bare_server::{start_download_server, time_download};
use crate::output::Output;
use crate::processes::create_harness;
use crate::statistics::LatencySummary;

const RELAY_COUNT: usize = 3;
/// The time that each device and its floor get in a round.
const TURN_DURATION: Duration = Duration::from_millis(400);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 30)]
    feed_count: usize,
    #[arg(long, default_value_t = 1000)]
    missed_post_count: usize,
    #[arg(long, default_value_t = 40)]
    round_trip_ms: u64,
    #[arg(long, default_value_t = 10)]
    device_count: usize,
    #[arg(long, default_value_t = 10)]
    round_count: usize,
    /// The posts a second of other feeds, each with 200 followers. Three relays' share of the city's peak is 75.
    #[arg(long, default_value_t = 75)]
    background_posts_per_s: usize,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    reconnect: LatencySummary,
    floor_p50_ms: f64,
    floor_p99_ms: f64,
    mean_received_bytes: u64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let harness = create_harness()?;
    let round_trip = Duration::from_millis(args.round_trip_ms);
    let network = harness.start_delayed_network(RELAY_COUNT, round_trip)?;
    let workload = Workload {
        seed: args.seed,
        feed_count: args.feed_count,
        members: Vec::new(),
        missed_post_counts: vec![args.missed_post_count; args.round_count],
        background_posts_per_s: args.background_posts_per_s,
        reconnect_duration: TURN_DURATION * (args.device_count * args.round_count) as u32,
    };
    let rounds = Rounds::prepare(&workload, &network)?;

    let floor_proxy = Proxy::start(start_download_server()?)?;
    floor_proxy.set_round_trip(round_trip);
    let mut devices = Vec::new();
    for index in 0..args.device_count {
        let device = harness.start_person(&format!("device-{index}"), Some(&network))?;
        rounds.follow_feeds(&device)?;
        devices.push(device);
    }

    let (mut samples, mut floor_samples, mut total_bytes) = (Vec::new(), Vec::new(), 0);
    rounds.run_rounds(|_, expected_count| {
        for device in &devices {
            let (duration, byte_count) = measure_reconnect(device, expected_count)?;
            samples.push(duration.as_secs_f64() * 1000.0);
            floor_samples
                .push(time_download(&floor_proxy.address.to_string(), byte_count as usize)?.as_secs_f64() * 1000.0);
            total_bytes += byte_count;
        }
        Ok(())
    })?;
    let floor = LatencySummary::from_samples(&mut floor_samples);
    output.print_report(&Report {
        mean_received_bytes: total_bytes / samples.len() as u64,
        reconnect: LatencySummary::from_samples(&mut samples),
        floor_p50_ms: floor.p50_ms,
        floor_p99_ms: floor.p99_ms,
    })
}

/// Returns the time until `device` is current and the bytes that it received, and leaves it offline.
fn measure_reconnect(device: &Device, expected_post_count: u64) -> Result<(Duration, u64)> {
    let (start_bytes, start) = (device.api.get_status()?.bytes_received, Instant::now());
    device.api.set_online(true)?;
    let received_bytes = wait_until_current(device)? - start_bytes;
    let duration = start.elapsed();
    device.api.set_online(false)?;
    check_post_count(device, expected_post_count)?;
    Ok((duration, received_bytes))
}
