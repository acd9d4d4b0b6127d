//! The cost of authorizing histories that are built to be expensive.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use serde::Serialize;
use tangle_core::{Graph, PageFilter};
use tangle_store::limits::MAX_INSERTION_STEPS;

use crate::history::{ADVERSARIAL_CASES, AdversarialHistory, trust_drafts};
use crate::output::Output;
use crate::process_usage::measure_thread_cpu;

/// The posts of one submission. Other feeds wait for at most one step budget of it.
const BATCH_SIZE: usize = 256;
/// Far below a thread's default, and too little for a frame per post.
const STACK_BYTES: usize = 128 * 1024;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of concurrent grants and of concurrent revocations.
    #[arg(long, default_value_t = 5000)]
    size: usize,
}

#[derive(Serialize)]
pub struct Report {
    pub cases: Vec<CaseReport>,
}

/// CPU times, without signatures.
#[derive(Serialize)]
pub struct CaseReport {
    name: &'static str,
    post_count: usize,
    cpu_us_per_post: f64,
    slowest_batch_ms: f64,
    /// Listing the members and the lapsed grants, and labelling the newest 100 posts.
    query_ms: f64,
    memory_bytes_per_post: usize,
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    output.print_report(&measure_cases(args.size, args.seed)?)
}

/// Runs every case on a thread with a small stack, and checks its verdicts.
pub fn measure_cases(size: usize, seed: u64) -> anyhow::Result<Report> {
    let measure = |&(name, case)| {
        let history = AdversarialHistory::generate(case, size, seed);
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || measure_case(name, &history))?;
        thread.join().map_err(|_| anyhow!("case {name} panicked"))?
    };
    Ok(Report { cases: ADVERSARIAL_CASES.iter().map(measure).collect::<anyhow::Result<_>>()? })
}

fn measure_case(name: &'static str, history: &AdversarialHistory) -> anyhow::Result<CaseReport> {
    let (mut graph, post_count) = (Graph::new(history.feed), history.drafts.len());
    let (mut total, mut slowest, mut rejected_count) = (Duration::ZERO, Duration::ZERO, 0);
    for mut batch in history.drafts.chunks(BATCH_SIZE).map(trust_drafts) {
        let mut step_budget = 0;
        while step_budget == 0 {
            step_budget = MAX_INSERTION_STEPS;
            let (cpu_time, outcome) = measure_thread_cpu(|| graph.insert_within_budget(&mut batch, &mut step_budget));
            (total, slowest) = (total + cpu_time, slowest.max(cpu_time));
            rejected_count += outcome.0.rejected.len();
        }
    }
    let actual = (graph.len() as usize, rejected_count, graph.get_held_count());
    let expected =
        (post_count - history.rejected_count - history.held_count, history.rejected_count, history.held_count);
    ensure!(actual == expected, "case {name}: (valid, rejected, held) counts are {actual:?}; expected {expected:?}");
    let (query_time, _) = measure_thread_cpu(|| {
        let page = graph.list_page_before(None, 100, PageFilter::Content);
        let label_count = page.iter().filter(|&&index| graph.is_concurrent_with_revocation(index)).count();
        let lapsed_grants = graph.plan_cascades(tangle_core::CascadeInputs::new(&graph)).list_lapsed_grants();
        std::hint::black_box((graph.list_members(), lapsed_grants, label_count))
    });
    Ok(CaseReport {
        name,
        post_count,
        cpu_us_per_post: total.as_secs_f64() * 1e6 / post_count as f64,
        slowest_batch_ms: slowest.as_secs_f64() * 1e3,
        query_ms: query_time.as_secs_f64() * 1e3,
        memory_bytes_per_post: graph.estimate_memory_bytes() / post_count,
    })
}
