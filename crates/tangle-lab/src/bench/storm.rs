//! Reconnects at stated rates, also past the relays' capacity: their cost, their goodput and the recovery afterwards.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use tangle_harness::Network;

use crate::histogram::Histogram;
use crate::load::district::{CitySpec, District};
use crate::load::{Action, Load, LoadOptions, Progress, SessionSpec, Timeline};
use crate::output::Output;
use crate::processes::{assign_cores, create_harness, read_event_loop_cpu_time, read_usage};
use crate::statistics::LatencySummary;

const DEVICES_PER_PERSON: usize = 4;
/// The relays count as idle once they use less than this share of a core each.
const IDLE_CPU_SHARE: f64 = 0.1;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    relay_count: usize,
    /// The devices connect to the first this many relays. The default is all.
    #[arg(long)]
    gateway_count: Option<usize>,
    /// The cores that the relays share equally. More relays than this use all cores.
    #[arg(long, default_value_t = 1)]
    core_count: usize,
    /// People as in `bench city`, each with 28 shared feeds and four devices online.
    #[arg(long, default_value_t = 2000)]
    person_count: u32,
    /// The reconnects a second of each step. The devices take turns, and one that is not current by its next turn gives up.
    #[arg(long, value_delimiter = ',', default_value = "500,2000,6000,500")]
    rates: Vec<u32>,
    #[arg(long, default_value_t = 5)]
    step_s: u32,
    /// The load generator's threads. Each completes about 1,000 reconnects a second.
    #[arg(long, default_value_t = 6)]
    thread_count: usize,
}

#[derive(Serialize)]
struct Report {
    device_count: usize,
    first_connection: Cost,
    steps: Vec<Step>,
    /// How late the reconnects started. If it is large, the load generator has too few cores.
    schedule_lag: LatencySummary,
    refusal_count: u64,
}

#[derive(Serialize)]
struct Step {
    offered_per_s: u32,
    #[serde(flatten)]
    cost: Cost,
    /// From the scheduled time, also across further turns of the device.
    reconnect_to_current: LatencySummary,
    p99_ms_by_second: Vec<f64>,
}

/// The sums over all relays, for each connection that became current. They include the previous connection's end.
#[derive(Serialize)]
struct Cost {
    current_per_s: f64,
    cpu_us: f64,
    event_loop_cpu_us: f64,
    /// On TCP, with heartbeats.
    write_count: f64,
    /// Of the largest relay, at the end.
    rss_mb: f64,
}

struct Sample {
    time: Instant,
    current_count: u64,
    cpu_time: Duration,
    event_loop_cpu_time: Duration,
    write_count: u64,
    max_rss_bytes: u64,
}

impl Sample {
    fn read(network: &Network, current_count: u64) -> Result<Self> {
        let (cpu_time, event_loop_cpu_time, write_count, max_rss_bytes) = Default::default();
        let mut sample =
            Self { time: Instant::now(), current_count, cpu_time, event_loop_cpu_time, write_count, max_rss_bytes };
        for relay in &network.relays {
            let usage = read_usage(&relay.process)?;
            sample.cpu_time += usage.cpu_time;
            sample.max_rss_bytes = sample.max_rss_bytes.max(usage.rss_bytes);
            sample.event_loop_cpu_time += read_event_loop_cpu_time(&relay.process)?;
        }
        sample.write_count =
            network.relays.iter().map(|relay| relay.read_metric("writes_total")).sum::<Result<_, _>>()?;
        Ok(sample)
    }

    fn compute_cost_since(&self, start: &Self) -> Cost {
        let count = (self.current_count - start.current_count) as f64;
        let get_mean_us = |time: Duration| (time.as_secs_f64() * 1e6 / count).round();
        Cost {
            current_per_s: (count / (self.time - start.time).as_secs_f64()).round(),
            cpu_us: get_mean_us(self.cpu_time - start.cpu_time),
            event_loop_cpu_us: get_mean_us(self.event_loop_cpu_time - start.event_loop_cpu_time),
            write_count: ((self.write_count - start.write_count) as f64 / count * 10.0).round() / 10.0,
            rss_mb: (self.max_rss_bytes as f64 / 1e6).round(),
        }
    }
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let gateway_count = args.gateway_count.unwrap_or(args.relay_count);
    ensure!((1..=args.relay_count).contains(&gateway_count), "--gateway-count must be from 1 to --relay-count");
    ensure!(args.person_count > 0 && args.step_s > 0, "--person-count and --step-s must be positive");
    ensure!(args.thread_count > 0 && !args.rates.contains(&0), "--thread-count and --rates must be positive");
    let District { population, sessions, .. } = create_spec(&args).create_district(0);
    let (population, sessions) = (Arc::new(population), create_sessions(&args, gateway_count, &sessions));
    let harness = create_harness()?;
    let mut network = harness.create_fleet(args.relay_count)?.network;
    let cores =
        if args.relay_count <= args.core_count { assign_cores(&mut network, args.core_count)? } else { Vec::new() };
    network.start_relays()?;
    let options = LoadOptions { cores, ..LoadOptions::new(&network, args.thread_count) };
    Load::create_feeds(&population, &options)?;
    let (device_count, start) = (sessions.len(), wait_until_idle(&network)?);
    let load = Load::connect(&population, &LoadOptions { timeline: Some(Timeline::default()), ..options }, sessions)?;
    let first_connection = Sample::read(&network, device_count as u64)?.compute_cost_since(&start);

    let mut samples = vec![wait_until_idle(&network)?];
    load.start_schedule()?;
    tracing::info!("the reconnects have started");
    for step_count in 1..=args.rates.len() as u32 {
        let end_time = samples[0].time + Duration::from_secs((step_count * args.step_s).into());
        std::thread::sleep(end_time.saturating_duration_since(Instant::now()));
        samples.push(Sample::read(&network, load.get_progress()?.counts.current_count)?);
    }
    load.wait_until("every device is current", Progress::is_complete)?;
    let (progress, timeline) = load.finish()?;
    ensure!(progress.counts.false_current_count == 0, "a feed was current without a saved post");
    let create_step = |((&offered_per_s, samples), index): ((&u32, &[Sample]), u32)| {
        let seconds = timeline.latencies.range(index * args.step_s..(index + 1) * args.step_s);
        let mut total = Histogram::default();
        seconds.clone().for_each(|(_, latencies)| total.merge(&latencies.reconnected));
        Step {
            offered_per_s,
            cost: samples[1].compute_cost_since(&samples[0]),
            reconnect_to_current: total.summarize(),
            p99_ms_by_second: seconds.map(|(_, latencies)| latencies.reconnected.get_percentile(99.0)).collect(),
        }
    };
    output.print_report(&Report {
        device_count,
        first_connection,
        steps: args.rates.iter().zip(samples.windows(2)).zip(0..).map(create_step).collect(),
        schedule_lag: progress.schedule_lag.summarize(),
        refusal_count: progress.counts.refusal_count,
    })
}

fn create_spec(args: &Args) -> CitySpec {
    CitySpec {
        seed: args.seed,
        person_count: args.person_count,
        district_count: 1,
        relay_count: args.relay_count,
        background_share: 0.9,
        history_post_count: 5,
        max_missed_post_count: 0,
        post_rates: Vec::new(),
        reconnects_per_second: 0.0,
        duration: Duration::ZERO,
        outages: Vec::new(),
    }
}

/// `people` has one session of each person.
fn create_sessions(args: &Args, gateway_count: usize, people: &[SessionSpec]) -> Vec<SessionSpec> {
    let create_session = |index: usize| {
        let (person, key_index) = (&people[index % people.len()], index / people.len());
        SessionSpec { key_index, relay_index: (index + key_index) % gateway_count, ..person.clone() }
    };
    let mut sessions = Vec::from_iter((0..DEVICES_PER_PERSON * people.len()).map(create_session));
    let times = args.rates.iter().zip(0..).flat_map(|(&rate, step)| {
        let get_time = move |index| f64::from(step * args.step_s) + f64::from(index) / f64::from(rate);
        (0..rate * args.step_s).map(get_time).map(Duration::from_secs_f64)
    });
    for (index, time) in (0..sessions.len()).cycle().zip(times) {
        sessions[index].actions.push((time, Action::Reconnect));
    }
    sessions
}

/// Waits for the end of the relays' background work, for up to a minute.
fn wait_until_idle(network: &Network) -> Result<Sample> {
    let mut previous = Sample::read(network, 0)?;
    for _ in 0..60 {
        std::thread::sleep(Duration::from_secs(1));
        let start = std::mem::replace(&mut previous, Sample::read(network, 0)?);
        if (previous.cpu_time - start.cpu_time).as_secs_f64() < IDLE_CPU_SHARE * network.relays.len() as f64 {
            break;
        }
    }
    Ok(previous)
}
