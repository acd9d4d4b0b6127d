//! The time of each command and API call on a small and on a large store, and of a reconnect with no change.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use tangle_harness::Device;

use super::fixture::{Fixture, LargeFeedArgs, StoreShape};
use super::operation_list::{CALLS, COMMANDS, Placeholders, UNKNOWN_POST};
use crate::output::Output;
use crate::statistics::LatencySummary;

const SMALL_STORE: StoreShape = StoreShape { post_count: 1000, branch_count: 4, small_feed_count: 4 };
const RECONNECT_ROUND_TRIP: Duration = Duration::from_millis(40);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    feed: LargeFeedArgs,
    /// The large store's other feeds.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    feed_count: u32,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    run_count: u32,
}

#[derive(Serialize)]
struct Report {
    operations: Vec<Comparison>,
    reconnects: [Reconnect; 2],
    /// The difference between the two reconnects in both directions, for each additional feed.
    reconnect_bytes_per_feed: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    Api,
    Daemon,
    NoDaemon,
}

/// Medians, and the slowest run on the large store.
#[derive(Serialize)]
struct Comparison {
    mode: Mode,
    operation: &'static str,
    small_ms: f64,
    large_ms: f64,
    large_max_ms: f64,
}

/// From going online until every feed is current, with a 40 ms round trip.
#[derive(Serialize)]
struct Reconnect {
    feed_count: usize,
    time: LatencySummary,
    bytes_sent: u64,
    bytes_received: u64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let (branch_count, small_feed_count) = (args.feed.branch_count as usize, args.feed_count as usize);
    let (small_reconnect, small_times) = measure_store(SMALL_STORE, &args)?;
    let (large_reconnect, large_times) =
        measure_store(StoreShape { post_count: args.feed.post_count, branch_count, small_feed_count }, &args)?;
    let round = |time_ms: f64| (time_ms * 10.0).round() / 10.0;
    let operations = list_operations().zip(small_times).zip(large_times);
    let operations = operations.map(|(((mode, operation), small), large)| Comparison {
        mode,
        operation,
        small_ms: round(small.p50_ms),
        large_ms: round(large.p50_ms),
        large_max_ms: round(large.max_ms),
    });
    let get_bytes = |reconnect: &Reconnect| (reconnect.bytes_sent + reconnect.bytes_received) as f64;
    let reconnect_bytes_per_feed = (get_bytes(&large_reconnect) - get_bytes(&small_reconnect))
        / (large_reconnect.feed_count as f64 - small_reconnect.feed_count as f64);
    let reconnects = [small_reconnect, large_reconnect];
    output.print_report(&Report { operations: operations.collect(), reconnects, reconnect_bytes_per_feed })
}

fn list_operations() -> impl Iterator<Item = (Mode, &'static str)> {
    let lists = [(Mode::Api, CALLS), (Mode::Daemon, COMMANDS), (Mode::NoDaemon, COMMANDS)];
    lists.into_iter().flat_map(|(mode, operations)| operations.iter().map(move |operation| (mode, *operation)))
}

fn measure_store(shape: StoreShape, args: &Args) -> Result<(Reconnect, Vec<LatencySummary>)> {
    let revocation_count = list_operations().filter(|(_, operation)| operation.contains("$NEW_DEVICE")).count();
    let (mut fixture, posts) = Fixture::start(shape, revocation_count * args.run_count as usize, args.feed.seed)?;
    let post = posts[posts.len() - shape.post_count.div_ceil(2)].id();
    drop(posts);
    // After the restart, no graph is loaded until an operation needs it.
    fixture.device.process.terminate()?;
    fixture.device.start()?;
    fixture.wait_until_settled(&fixture.device)?;
    let reconnect = measure_reconnect(&fixture, args.run_count)?;

    let (mut times, used_device_count) = (Vec::new(), Cell::new(0));
    for (mode, operation) in list_operations() {
        if matches!(mode, Mode::NoDaemon) && fixture.device.process.is_running() {
            fixture.device.process.terminate()?;
        }
        let placeholders = Placeholders { fixture: &fixture, post, used_device_count: &used_device_count };
        let samples = (0..args.run_count).map(|_| time_operation(&placeholders, mode, operation));
        times.push(LatencySummary::from_samples(&mut samples.collect::<Result<Vec<_>>>()?));
    }
    Ok((reconnect, times))
}

fn time_operation(placeholders: &Placeholders, mode: Mode, operation: &str) -> Result<f64> {
    let words = operation.split(' ').map(|word| placeholders.expand_word(word)).collect::<Result<Vec<_>>>()?;
    let Fixture { harness, device, .. } = placeholders.fixture;
    if !matches!(mode, Mode::NoDaemon) {
        // The background work of the previous operation must not count towards this one.
        placeholders.fixture.wait_until_settled(device)?;
    }
    let start = Instant::now();
    let (is_success, message) = if matches!(mode, Mode::Api) {
        let body = words.get(2).map_or("", String::as_str);
        let response = device.api.send_request(&words[0], &words[1], &[], body.as_bytes())?;
        (response.status < 300, response.body)
    } else {
        let output = harness.create_command(&[]).arg("--data-dir").arg(&device.data_directory).args(&words).output()?;
        (output.status.success(), String::from_utf8_lossy(&output.stderr).into_owned())
    };
    let elapsed = start.elapsed();
    ensure!(is_success != operation.contains(UNKNOWN_POST), "{mode:?} `{operation}` has a wrong result: {message}");
    Ok(elapsed.as_secs_f64() * 1e3)
}

fn measure_reconnect(fixture: &Fixture, run_count: u32) -> Result<Reconnect> {
    let Device { api, .. } = &fixture.device;
    fixture.set_round_trip(RECONNECT_ROUND_TRIP);
    let (mut samples, mut bytes_sent, mut bytes_received) = (Vec::new(), 0, 0);
    for _ in 0..run_count {
        api.set_online(false)?;
        // The close has to pass the proxy.
        std::thread::sleep(5 * RECONNECT_ROUND_TRIP);
        let (before, start) = (api.get_status()?, Instant::now());
        api.set_online(true)?;
        let after: tangle_harness::Status = api.get("/v1/status?wait=current&timeout_s=50")?;
        samples.push(start.elapsed().as_secs_f64() * 1e3);
        ensure!(after.is_current, "the device is not current after a reconnect");
        bytes_sent = bytes_sent.max(after.bytes_sent - before.bytes_sent);
        bytes_received = bytes_received.max(after.bytes_received - before.bytes_received);
    }
    fixture.set_round_trip(Duration::ZERO);
    let time = LatencySummary::from_samples(&mut samples);
    Ok(Reconnect { feed_count: api.list_feeds()?.len(), time, bytes_sent, bytes_received })
}
