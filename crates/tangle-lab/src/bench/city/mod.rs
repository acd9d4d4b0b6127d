//! The main job's benchmark: relay and device processes under open-loop load, on one machine or on many.
//!
//! `workload` holds the flags and `plan` expands them. `relays` and `devices` start the processes, `requests` drives
//! them through the HTTP API, `deliveries` checks what they show, and `report` prints the merged `measurements`.
//! `docs/bench-city.md` defines every figure.

mod availability;
mod clock;
mod deliveries;
mod device_host;
mod devices;
mod distributed;
mod founder;
mod local;
mod measurements;
mod plan;
mod relays;
mod report;
mod requests;
mod workload;

use std::path::PathBuf;

use anyhow::ensure;

use crate::output::Output;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    local: local::LocalArgs,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the size of a workload without running it.
    Plan(workload::Workload),
    /// Run one host's share of a run on many machines.
    Host(distributed::HostArgs),
    /// Combine and check the result files of all hosts.
    Merge {
        #[arg(required = true)]
        result_files: Vec<PathBuf>,
    },
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    tangle_net::raise_open_file_limit();
    let report = match args.command {
        None => local::run_locally(args.local)?,
        Some(Command::Merge { result_files }) => distributed::merge_results(&result_files)?,
        Some(Command::Plan(workload)) => return output.print_report(&plan::Plan::generate(workload)?.summarize()),
        Some(Command::Host(args)) => {
            let summary = distributed::run_host(args)?;
            output.print_report(&summary)?;
            ensure!(summary.failure_counts.is_empty(), "checks failed: {:?}", summary.failure_counts);
            return Ok(());
        }
    };
    output.print_report(&report)?;
    ensure!(report.is_correct, "checks failed: {:?}", report.failure_counts);
    Ok(())
}
