//! A device returns with a large backlog for a feed with many writers, branches, grants and revocations.

mod cpu;
mod relays;
mod variant;

use std::time::Duration;

use anyhow::ensure;
use clap::ValueEnum;
use serde::Serialize;
use tangle_core::{Graph, VerifiedPost};

use self::cpu::{ControlCost, measure_authorization, measure_control_posts, measure_signatures};
use self::relays::{Convergence, measure_convergence};
use self::variant::Variant;
use crate::history::{Draft, FeedGenerator, FeedShape, sign_drafts, trust_drafts};
use crate::output::Output;

/// CPU times are the medians of this many alternating runs.
const RUN_COUNT: usize = 5;
const TIMED_CONTROL_COUNT: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Posts in the backlog.
    #[arg(long, default_value_t = 40_000)]
    post_count: usize,
    /// Content posts before the backlog.
    #[arg(long, default_value_t = 100_000)]
    history_count: usize,
    /// Grants and revocations among them.
    #[arg(long, default_value_t = 2000)]
    control_count: usize,
    /// Writers, with 4 devices each.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    writer_count: u32,
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    branch_count: u32,
    /// The post format. The posts of format 2 are sparse.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    format: u8,
    /// Run one part alone.
    #[arg(long)]
    only: Option<Part>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Part {
    /// Verification and authorization in this process.
    Cpu,
    /// Convergence through relay and device processes.
    Relays,
}

#[derive(Serialize)]
struct Report {
    post_count: usize,
    branch_count: usize,
    #[serde(flatten)]
    cpu: Option<CpuReport>,
    #[serde(flatten)]
    convergence: Option<Convergence>,
}

#[derive(Serialize)]
struct CpuReport {
    #[serde(flatten)]
    cost: Cost,
    control_post: ControlCost,
    variants: Vec<Cost>,
}

#[derive(Clone, Serialize)]
struct Cost {
    variant: Variant,
    verify_only_cpu_s: f64,
    /// All of `Graph::insert`: deduplicating, holding, authorizing and indexing.
    authorization_cpu_s: f64,
    authorization_share: f64,
    /// `authorization_cpu_s` after ten times the posts, grants and revocations, divided by the above.
    per_post_cost_ratio_at_10x: f64,
}

/// A feed before its backlog.
struct History {
    generator: FeedGenerator,
    graph: Graph,
}

impl History {
    /// Passes each generated part to `on_drafts` too.
    fn generate(args: &Args, scale: usize, mut on_drafts: impl FnMut(Vec<Draft>)) -> anyhow::Result<Self> {
        let (writer_count, branch_count) = (args.writer_count as usize, args.branch_count as usize);
        let shape = FeedShape { writer_count, branch_count, format: args.format.try_into()?, ..FeedShape::default() };
        let (mut generator, setup) = FeedGenerator::new(shape, args.seed);
        let mut graph = Graph::new(generator.feed);
        let parts = (0..scale).map(|_| generator.generate_posts(args.history_count, args.control_count));
        for drafts in [setup].into_iter().chain(parts) {
            let outcome = graph.insert(trust_drafts(&drafts));
            ensure!(
                outcome.appended.len() == drafts.len(),
                "a generated post is invalid: {:?}",
                outcome.rejected.first()
            );
            on_drafts(drafts);
        }
        Ok(Self { generator, graph })
    }
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let history = History::generate(&args, 1, drop)?;
    let convergence = (args.only != Some(Part::Cpu)).then(|| measure_convergence(&args)).transpose()?;
    let cpu = (args.only != Some(Part::Relays)).then(|| measure_cpu(&args, &history)).transpose()?;
    output.print_report(&Report {
        post_count: args.post_count,
        branch_count: if args.format == 1 { history.graph.get_head_count() } else { args.branch_count as usize },
        cpu,
        convergence,
    })
}

fn measure_cpu(args: &Args, history: &History) -> anyhow::Result<CpuReport> {
    let long_history = History::generate(args, 10, drop)?;
    let measure = |&variant| measure_cost(variant, args.post_count, history, &long_history);
    let variants = Variant::value_variants().iter().map(measure).collect::<anyhow::Result<Vec<Cost>>>()?;
    let control_post = measure_control_posts(&history.graph, &history.generator, TIMED_CONTROL_COUNT)?;
    Ok(CpuReport { cost: variants[0].clone(), control_post, variants })
}

fn measure_cost(
    variant: Variant,
    post_count: usize,
    history: &History,
    long_history: &History,
) -> anyhow::Result<Cost> {
    let create_backlog = |history: &History| -> Vec<VerifiedPost> {
        sign_drafts(&variant.generate_backlog(&mut history.generator.clone(), post_count))
    };
    let (backlog, long_backlog) = (create_backlog(history), create_backlog(long_history));
    let mut samples: [Vec<Duration>; 3] = Default::default();
    for _ in 0..RUN_COUNT {
        samples[0].push(measure_signatures(&backlog)?);
        samples[1].push(measure_authorization(&history.graph, &backlog)?);
        samples[2].push(measure_authorization(&long_history.graph, &long_backlog)?);
    }
    let [verify_only_cpu_s, authorization_cpu_s, long_cpu_s] = samples.map(|mut samples| {
        samples.sort_unstable();
        samples[RUN_COUNT / 2].as_secs_f64()
    });
    Ok(Cost {
        variant,
        verify_only_cpu_s,
        authorization_cpu_s,
        authorization_share: authorization_cpu_s / verify_only_cpu_s,
        per_post_cost_ratio_at_10x: long_cpu_s / authorization_cpu_s,
    })
}
