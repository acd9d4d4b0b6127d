//! `bench frontier`: the cost of syncing a large feed with many open branches, beside negentropy's.

mod baseline;
mod cases;
mod history;
mod session;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use self::cases::{Case, Sides, list_cases};
use self::history::{BODY_BYTES, History};
use self::session::CpuTime;
use crate::output::Output;

/// Syncs two copies of a wide feed that differ in known ways, and counts bytes, round trips and CPU time.
#[derive(clap::Args)]
pub struct Args {
    /// The number of posts that both ends have.
    #[arg(long, default_value_t = 1_000_000)]
    posts: usize,
    /// The number of open branches.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(4..))]
    branches: u32,
    /// Runs only the cases whose name contains this text, such as `scattered` or `1000/both_sides`.
    #[arg(long, default_value = "")]
    filter: String,
    /// The number of cases that run at once. Each needs about 1.2 GB for a million posts.
    /// [default: half of the cores, at most 4]
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The post format. The posts of format 2 are sparse.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    format: u8,
}

#[derive(Serialize)]
struct Report {
    post_count: usize,
    branch_count: u32,
    cases: Vec<CaseReport>,
    /// Keys that signed different posts at the two ends, which takes a pass over the history.
    forked_key_cases: Vec<CaseReport>,
}

#[derive(Serialize)]
struct CaseReport {
    name: String,
    difference: usize,
    /// Every frame in both directions, except those that carry the missing posts.
    summary_bytes: usize,
    total_bytes: usize,
    /// Until both ends know the difference and the acceptor's posts start to arrive.
    round_trips: usize,
    /// The larger of the two ends' event-loop times, which include reading, decoding and authorizing the missing posts.
    cpu_ms: f64,
    negentropy_bytes: usize,
    negentropy_round_trips: usize,
    /// `cpu_ms` plus signature verification and commits.
    cpu_with_verification_ms: f64,
    /// The part of `cpu_ms` that finds the difference.
    reconciliation_cpu_ms: f64,
    /// The mean bytes of a transferred post beyond its body, frames included.
    post_overhead_bytes: Option<usize>,
    duplicate_post_count: usize,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    output.print_report(&run_cases(&args)?)
}

fn run_cases(args: &Args) -> Result<Report> {
    let cases: Vec<_> =
        list_cases().into_iter().zip(0..).filter(|(case, _)| case.get_name().contains(&args.filter)).collect();
    ensure!(!cases.is_empty(), "no case name contains {:?}", args.filter);
    let core_count = std::thread::available_parallelism()?.get();
    let history =
        History::generate(args.format.try_into()?, args.posts, args.branches as usize, args.seed, core_count.min(8))?;
    let next_case = AtomicUsize::new(0);
    let run_worker = |_| {
        let mut reports = Vec::new();
        while let Some((case, number)) = cases.get(next_case.fetch_add(1, Ordering::Relaxed)) {
            let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
            rng.set_stream(u64::MAX - number);
            let report =
                run_case(&history, args.posts, case, &mut rng).with_context(|| format!("case {}", case.get_name()))?;
            tracing::info!(name = report.name, "finished a case");
            reports.push((number, case.sides, report));
        }
        Ok(reports)
    };
    let job_count = args.jobs.map_or((core_count / 2).clamp(1, 4), usize::from);
    let mut reports: Vec<_> = run_on_threads(job_count, run_worker)?.into_iter().flatten().collect();
    reports.sort_by_key(|(number, ..)| *number);
    let forked_key_cases =
        reports.extract_if(.., |(_, sides, _)| *sides == Sides::ForkedKeys).map(|(.., report)| report).collect();
    let cases = reports.into_iter().map(|(.., report)| report).collect();
    Ok(Report { post_count: args.posts, branch_count: args.branches, cases, forked_key_cases })
}

fn run_case(history: &History, shared_count: usize, case: &Case, rng: &mut ChaCha8Rng) -> Result<CaseReport> {
    let logs = history.build_logs(case, rng)?;
    let (negentropy_bytes, negentropy_round_trips) = baseline::run_negentropy(&logs, case.difference)?;
    let stores = run_on_threads(2, |side| session::create_store(history.feed, &logs[side]))?;
    let stores = stores.try_into().ok().context("expected two stores")?;
    let measurement = session::sync_stores(stores, history.feed, shared_count, case, rng.random())?;
    let get_larger_ms = |select: fn(CpuTime) -> Duration| {
        let [opener, acceptor] = measurement.cpu_times.map(select);
        opener.max(acceptor).as_micros() as f64 / 1000.0
    };
    let mean_post_bytes =
        (measurement.sent_post_count > 0).then(|| measurement.post_bytes.div_ceil(measurement.sent_post_count));
    let duplicate_post_count = measurement.sent_post_count - case.difference;
    Ok(CaseReport {
        name: case.get_name(),
        difference: case.difference,
        summary_bytes: measurement.total_bytes - measurement.post_bytes
            + duplicate_post_count * mean_post_bytes.unwrap_or(0),
        total_bytes: measurement.total_bytes,
        round_trips: measurement.round_trips,
        cpu_ms: get_larger_ms(|time| time.reconciliation + time.engine),
        negentropy_bytes,
        negentropy_round_trips,
        cpu_with_verification_ms: get_larger_ms(|time| time.reconciliation + time.engine + time.jobs),
        reconciliation_cpu_ms: get_larger_ms(|time| time.reconciliation),
        post_overhead_bytes: mean_post_bytes.map(|bytes| bytes - BODY_BYTES),
        duplicate_post_count,
    })
}

/// Calls `task` with each index below `thread_count`, each on its own thread.
fn run_on_threads<T: Send>(thread_count: usize, task: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    let task = &task;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || task(index))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_case_with_a_difference_of_100_converges_on_a_small_feed() {
        let args = Args { posts: 3000, branches: 100, filter: "100/".to_owned(), jobs: None, seed: 1, format: 1 };
        let report = run_cases(&args).unwrap();
        assert!(report.cases.len() >= 24 && report.forked_key_cases.len() == 1);
        for case in &report.cases {
            assert!(case.round_trips <= 2 && case.duplicate_post_count == 0, "{}", case.name);
            assert!(case.summary_bytes * 5 <= case.total_bytes, "{}", case.name);
        }
    }
}
