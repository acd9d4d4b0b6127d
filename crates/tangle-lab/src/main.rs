//! Command line of the simulator, fault harness, history checker and benchmarks.

use clap::{Parser, Subcommand};
use tangle_lab::output::Output;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(Parser)]
#[command(name = "tangle-lab", version, about)]
struct Arguments {
    /// Print JSON only.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a benchmark on fresh data, check the result and print its figures.
    #[command(subcommand)]
    Bench(tangle_lab::bench::Benchmark),
    /// The baseline process of `bench fanout`.
    #[command(hide = true)]
    BareServer(tangle_lab::load::bare_server::Args),
    /// Run real devices on a local network without an uplink, under churn and partitions, and check the clients' history.
    Building(tangle_lab::correctness::building::Args),
    /// Run real relays and devices in network namespaces under load and faults, and check the clients' history.
    Chaos(tangle_lab::correctness::chaos::Args),
    /// Check recorded client histories against the promises.
    Check(tangle_lab::correctness::check::Args),
    /// Record the histories of a fault run on separate machines.
    #[command(subcommand)]
    PowerLoss(tangle_lab::correctness::power_loss::Command),
    /// Sign the posts of test scenarios, ingest them, and print their verdicts and display order.
    Replay(tangle_lab::correctness::replay::Args),
    /// Run the shipped relays and devices in a deterministic simulation with faults, and check the promises.
    Simulate(tangle_lab::correctness::simulate::Args),
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    // Simulated nodes warn of every injected fault, thousands of times a run.
    let default_level =
        if matches!(arguments.command, Command::Simulate(_)) { LevelFilter::OFF } else { LevelFilter::WARN };
    let filter = std::env::var("TANGLE_LOG").ok().and_then(|text| text.parse().ok());
    let filter = filter.unwrap_or_else(|| Targets::new().with_default(default_level));
    tracing_subscriber::registry()
        .with(filter)
        .with(tracing_subscriber::fmt::layer().with_writer(std::io::stderr))
        .init();
    let output = Output::new(arguments.json);
    match arguments.command {
        Command::Bench(benchmark) => tangle_lab::bench::run(benchmark, output),
        Command::BareServer(args) => tangle_lab::load::bare_server::run(args, output),
        Command::Building(args) => tangle_lab::correctness::building::run(args, output),
        Command::Chaos(args) => tangle_lab::correctness::chaos::run(args, output),
        Command::Check(args) => tangle_lab::correctness::check::run(args, output),
        Command::PowerLoss(command) => tangle_lab::correctness::power_loss::run(command, output),
        Command::Replay(args) => tangle_lab::correctness::replay::run(args, output),
        Command::Simulate(args) => tangle_lab::correctness::simulate::run(args, output),
    }
}
