//! The main job's benchmark: relay and device processes under open-loop load, on one machine or on many.
//!
//! `workload` holds the flags and `plan` expands them. `relays` and `devices` start the processes, `requests` drives
//! them through the HTTP API, `deliveries` checks what they show, and `report` prints the merged `measurements`.
//! `emulation` runs the load generator's devices beside them. `host` orders one host's steps, with a `barrier` after each.
//! `history` records a sample of the calls for the checker. `docs/development/bench-city.md` defines every figure.

mod availability;
mod barrier;
mod clock;
mod deliveries;
mod device_host;
mod devices;
mod emulation;
mod founder;
mod history;
mod host;
mod late_texts;
mod layout;
mod measurements;
mod merge;
mod network;
mod network_switch;
mod operator;
mod phases;
mod plan;
mod relay_process;
mod relays;
mod report;
mod requests;
mod stored_history;
mod theft;
mod usage;
mod workload;

use anyhow::ensure;
use serde_json::json;

use crate::output::Output;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    host: host::HostArgs,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the size of a workload without running it.
    Plan(workload::Workload),
    /// The process of one district of emulated people.
    #[command(hide = true)]
    District,
    /// Combine and check the result files of all hosts.
    Merge(merge::MergeArgs),
}

fn describe_plan(plan: &plan::Plan) -> serde_json::Value {
    let (mut description, sample) = (json!(plan.summarize()), history::Sample::select(plan));
    description["phases"] = json!(plan.phases.phases);
    description["history"] = json!(history::SampleSize::new(plan, &sample.feeds));
    description["history"]["healed_intervals"] = json!(sample.healed_intervals);
    description
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    tangle_net::raise_open_file_limit();
    let report = match args.command {
        None => match host::run_host(&args.host)? {
            host::Outcome::Report(report) => *report,
            host::Outcome::Summary(summary) => {
                output.print_report(&summary)?;
                ensure!(summary.failure_counts.is_empty(), "checks failed: {:?}", summary.failure_counts);
                return Ok(());
            }
        },
        Some(Command::Merge(args)) => merge::merge_files(&args)?,
        Some(Command::Plan(workload)) => return output.print_report(&describe_plan(&plan::Plan::generate(workload)?)),
        Some(Command::District) => return emulation::run_district(),
    };
    output.print_report(&report)?;
    ensure!(report.is_correct, "checks failed: {:?}", report.failure_counts);
    Ok(())
}
