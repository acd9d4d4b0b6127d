//! The process of one district.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Assignment, EmulationResult, read_line, write_line};
use crate::bench::city::clock::LoadClock;
use crate::load::district::District;
use crate::load::{Counts, Load, LoadOptions, Timeline};
use crate::process_usage::{get_own_cpu_time, read_process_usage};

/// One thread completes about 1,000 handshakes a second. While it lags, the relays take its devices for a slow network.
const THREAD_COUNT: usize = 4;
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Waits for the parent's input, and answers with the output of `step` or with its error.
fn run_step<Input: DeserializeOwned, Output: Serialize, T>(
    step: impl FnOnce(Input) -> Result<(Output, T)>,
) -> Result<T> {
    let result = step(read_line(&mut std::io::stdin().lock())?);
    let output = result.as_ref().map(|(output, _)| output).map_err(|error| format!("{error:#}"));
    write_line(&mut std::io::stdout().lock(), &output)?;
    result.map(|(_, value)| value)
}

pub fn run_district() -> Result<()> {
    let assignment: Assignment = read_line(&mut std::io::stdin().lock())?;
    let (mut result, setup_start) = (EmulationResult::default(), Instant::now());
    let mut record_time =
        |step: usize, start: Instant| result.setup_times[step].record(start.elapsed().as_secs_f64() * 1000.0);
    let create_options = |thread_count| LoadOptions {
        timeout: assignment.setup_timeout.saturating_sub(setup_start.elapsed()).max(assignment.drain_timeout),
        ..LoadOptions::from_relays(assignment.relays.clone(), thread_count)
    };
    let District { population, sessions, size } = assignment.city.create_district(assignment.district_index);
    record_time(0, setup_start);
    let population = Arc::new(population);
    run_step(|()| {
        let start = Instant::now();
        // With three receipts, all uploads end up waiting for the slowest relay.
        Load::create_feeds(&population, &LoadOptions { skips_third_receipt: true, ..create_options(1) })?;
        record_time(1, start);
        Ok(((), ()))
    })?;
    let load = run_step(|()| {
        let (start, timeline) = (Instant::now(), Some(Timeline::new(assignment.healing_times_s.iter().copied())));
        let load = Load::connect(
            &population,
            &LoadOptions { timeline, keeps_gateway: false, ..create_options(THREAD_COUNT) },
            sessions,
        )?;
        record_time(2, start);
        Ok(((), load))
    })?;
    (result.size, result.setup_cpu_s) = (size, get_own_cpu_time().as_secs_f64());
    run_step(|start_unix_ms| {
        measure_load(load, &assignment, LoadClock::start_at(start_unix_ms), &mut result)?;
        // JSON has no infinite latency.
        Ok((postcard::to_stdvec(&result)?, ()))
    })
}

fn measure_load(load: Load, assignment: &Assignment, clock: LoadClock, result: &mut EmulationResult) -> Result<()> {
    let start_s = tangle_net::get_time().monotonic.as_secs_f64() - clock.get_time_s();
    load.start_schedule_at(Duration::try_from_secs_f64(start_s)?)?;
    clock.sleep_until(0.0);
    let (start_cpu_time, duration) = (get_own_cpu_time(), assignment.city.duration);
    clock.sleep_until(duration.as_secs_f64());
    let cpu_s = (get_own_cpu_time() - start_cpu_time).as_secs_f64();
    // A thread that has answered may lack a post that another one signs just afterwards, so the result must repeat.
    let is_complete = || anyhow::Ok(load.get_progress()?.is_complete() && load.get_progress()?.is_complete());
    while clock.get_time_s() < (duration + assignment.drain_timeout).as_secs_f64() && !is_complete()? {
        std::thread::sleep(DRAIN_POLL_INTERVAL);
    }
    // Channels and devices move at any time. Such a move gets its time, but one that is overdue fails the check.
    let is_settled = |counts: Counts| counts.incomplete_count + counts.stale_count == 0;
    let mut counts = load.get_progress()?.counts;
    while clock.get_time_s() < (duration + assignment.drain_timeout).as_secs_f64()
        && !is_settled(counts)
        && counts.overdue_count == 0
    {
        std::thread::sleep(DRAIN_POLL_INTERVAL);
        counts = load.get_progress()?.counts;
    }
    (result.progress, result.timeline) = if is_settled(counts) { load.finish_settled()? } else { load.finish()? };
    // Until the load has ended, its connections may hold every file descriptor.
    result.usage.add_process(cpu_s, read_process_usage(std::process::id())?.peak_rss_bytes);
    Ok(())
}
