//! Deterministic simulation of the shipped relays and devices under faults. `docs/development/simulation.md` describes
//! it.

mod actions;
mod convergence;
mod currentness;
mod damage;
mod dishonest_device;
mod faults;
mod grace_periods;
mod ledger;
mod machine;
mod observer;
mod operator;
mod readers;
mod shards;
mod workloads;
mod world;

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use serde::Serialize;
use tangle_core::PostFormat;

use self::world::World;
use crate::output::Output;
use crate::process_usage::get_own_cpu_time;

#[derive(clap::Args)]
pub struct Args {
    /// The seed, or the first of `--count` seeds. `TANGLE_LOG=info` logs the actions, `debug` the nodes too, and
    /// `trace` every frame.
    #[arg(long)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The default is the number of cores.
    #[arg(long)]
    threads: Option<usize>,
    /// Start no further seed after this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    /// Run exactly these workloads in every seed. By default each seed draws its own.
    #[arg(long, value_delimiter = ',', num_args = 0.., value_parser = workloads::create_name_parser())]
    workloads: Option<Vec<String>>,
    /// The post format of the feeds that the actions create.
    #[arg(long, default_value = "1", value_parser = |text: &str| anyhow::Ok(PostFormat::try_from(text.parse::<u8>()?)?))]
    format: PostFormat,
}

/// What a simulation did. Equal seeds give equal outcomes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub trace_digest: [u8; 32],
    /// How often each action, fault and check occurred.
    pub counts: BTreeMap<&'static str, u64>,
    pub max_convergence_time: Duration,
}

#[derive(Default, Serialize)]
struct Report {
    seed_count: u64,
    failed_seeds: Vec<u64>,
    /// Only for a single seed.
    #[serde(skip_serializing_if = "Option::is_none")]
    trace_digest: Option<String>,
    cpu_s_per_seed: f64,
    max_convergence_ms: u128,
    counts: BTreeMap<&'static str, u64>,
}

/// Runs one simulation. The error names the violated promise, or the panic of a node.
pub fn simulate_seed(seed: u64, workload_names: Option<&[String]>) -> anyhow::Result<Outcome> {
    simulate_in_format(seed, workload_names, PostFormat::V1)
}

fn simulate_in_format(
    seed: u64,
    workload_names: Option<&[String]>,
    post_format: PostFormat,
) -> anyhow::Result<Outcome> {
    catch_unwind(|| World::create(seed, workload_names, post_format)?.run_rounds()).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(anyhow!("panic: {}", message.unwrap_or("no message")))
    })
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let thread_count = args.threads.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
    let (started_count, report) = (AtomicU64::new(0), Mutex::new(Report::default()));
    let run_seeds = || {
        loop {
            let number = started_count.fetch_add(1, Ordering::Relaxed);
            if number >= args.count {
                return;
            }
            let seed = args.seed.wrapping_add(number);
            let result = simulate_in_format(seed, args.workloads.as_deref(), args.format);
            if let Err(error) = &result {
                print_failure(seed, args.workloads.as_deref(), error);
                if args.format == PostFormat::V2 {
                    eprintln!("  and add --format 2");
                }
            }
            let mut report = report.lock().expect("no thread panics while it holds the report");
            report.add_result(seed, result, args.count == 1);
            if report.failed_seeds.len() >= args.max_failures {
                return;
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count.max(1)).for_each(|_| drop(scope.spawn(run_seeds))));

    let mut report = report.into_inner()?;
    report.failed_seeds.sort_unstable();
    report.cpu_s_per_seed = get_own_cpu_time().as_secs_f64() / report.seed_count.max(1) as f64;
    output.print_report(&report)?;
    ensure!(report.failed_seeds.is_empty(), "{} of {} seeds failed", report.failed_seeds.len(), report.seed_count);
    Ok(())
}

fn print_failure(seed: u64, workload_names: Option<&[String]>, error: &anyhow::Error) {
    let flag = workload_names.map_or(String::new(), |names| format!(" --workloads {}", names.join(",")));
    eprintln!("seed {seed} failed: {error:#}\n  reproduce: TANGLE_LOG=info tangle-lab simulate --seed {seed}{flag}");
}

impl Report {
    fn add_result(&mut self, seed: u64, result: anyhow::Result<Outcome>, is_only_seed: bool) {
        self.seed_count += 1;
        match result {
            Ok(outcome) => {
                self.trace_digest = is_only_seed.then(|| tangle_core::PostId(outcome.trace_digest).to_string());
                self.max_convergence_ms = self.max_convergence_ms.max(outcome.max_convergence_time.as_millis());
                for (name, count) in outcome.counts {
                    *self.counts.entry(name).or_default() += count;
                }
            }
            Err(_) => self.failed_seeds.push(seed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn simulate_workload(seed: u64, name: &str) -> Outcome {
        let names = ["encryption", "two-homes", name].map(String::from);
        simulate_seed(seed, Some(&names)).inspect_err(|error| print_failure(seed, Some(&names), error)).unwrap()
    }

    #[test]
    fn fixed_sample_keeps_the_promises() {
        let mut report = Report::default();
        (0..100).for_each(|seed| {
            let result = simulate_seed(seed, None).inspect_err(|error| print_failure(seed, None, error));
            report.add_result(seed, result, false)
        });
        assert_eq!(report.failed_seeds, [0; 0]);
        for name in workloads::iterate_random_names().filter(|name| !report.counts.contains_key(name)) {
            simulate_workload(0, name);
        }
        let actions = ["wipe", "rollback", "remove_relay", "weeks_offline", "pair_device"];
        let checks = [
            "saved_posts",
            "dishonest_rejected_posts",
            "checked_renderings",
            "checked_epochs",
            "searched_erasures",
            "checked_downloads",
            "checked_restores",
            "checked_evictions",
        ];
        // The others reach their second home while that is excluded, or before either is complete.
        let [save_count, counted_count] = ["home_saves", "counted_home_saves"].map(|name| report.counts[name]);
        assert!(
            100 * counted_count >= 80 * save_count,
            "{counted_count} of {save_count} saves by two homes count at once"
        );
        for name in actions.into_iter().chain(checks) {
            assert!(report.counts.contains_key(name), "the sample has no `{name}`");
        }
    }

    #[test]
    fn post_format_2_keeps_the_promises() {
        let mut report = Report::default();
        for seed in 0..25 {
            let result = simulate_in_format(seed, None, PostFormat::V2);
            report.add_result(seed, result.inspect_err(|error| print_failure(seed, None, error)), false);
        }
        assert_eq!(report.failed_seeds, [0; 0]);
        assert_ne!(simulate_in_format(0, None, PostFormat::V2).unwrap(), simulate_seed(0, None).unwrap());
        for name in ["saved_posts", "dishonest_valid_posts", "dishonest_rejected_posts", "checked_epochs"] {
            assert!(report.counts.contains_key(name), "the sample has no `{name}`");
        }
    }

    #[test]
    fn the_features_keep_their_promises() {
        for workload in workloads::FEATURE_WORKLOADS {
            let (names, mut report) = (["encryption", "two-homes", workload.name].map(String::from), Report::default());
            let count_name = format!("checked_{}", workload.name);
            // Four seeds always run. Further ones run until the actions have left something to check.
            for (seed, format) in (0..16).zip([PostFormat::V1, PostFormat::V2].into_iter().cycle()) {
                if seed >= 4 && report.counts.contains_key(&*count_name) {
                    break;
                }
                let result = simulate_in_format(seed, Some(&names), format);
                report.add_result(seed, result.inspect_err(|error| print_failure(seed, Some(&names), error)), false);
            }
            assert_eq!(report.failed_seeds, [0; 0]);
            assert!(report.counts.contains_key(&*count_name), "{} checks nothing", workload.name);
        }
    }

    /// An expected failure: a limit in docs/specification/currentness.md, for an absence and a lost store within one
    /// exclusion.
    #[test]
    #[should_panic(expected = "a feed is not current until the absent relay starts")]
    fn absence_and_second_fault_block_currentness() {
        // About one seed in five fails.
        for seed in 0..100 {
            let has_stalled = simulate_workload(seed, "sudden-absence").counts.contains_key("absence_stalls");
            assert!(!has_stalled, "seed {seed}: a feed is not current until the absent relay starts");
        }
    }

    /// journal/bugs/invite-answer-blocks-on-disk.md
    #[test]
    fn answering_an_invite_does_not_block_on_the_disk() {
        simulate_workload(346, "sudden-absence");
    }

    #[test]
    fn one_seed_gives_one_trace() {
        let outcomes: Vec<_> = (100..110).map(|seed| simulate_seed(seed, None).unwrap()).collect();
        assert_eq!(outcomes, (100..110).map(|seed| simulate_seed(seed, None).unwrap()).collect::<Vec<_>>());
        assert_ne!(outcomes[0].trace_digest, outcomes[1].trace_digest);
    }
}
