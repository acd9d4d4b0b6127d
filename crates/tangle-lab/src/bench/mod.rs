//! Benchmarks. Each runs on fresh data, checks its result and prints one object.

pub mod store;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Benchmark {
    /// The store alone: ingest cost, disk use and the time to open.
    Store(store::Args),
}

pub fn run(benchmark: Benchmark, output: Output) -> anyhow::Result<()> {
    match benchmark {
        Benchmark::Store(args) => store::run(args, output),
    }
}
