//! Benchmarks. Each runs on fresh data, checks its result and prints one object.

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Benchmark {}

pub fn run(benchmark: Benchmark, output: Output) -> anyhow::Result<()> {
    let _ = output;
    match benchmark {}
}
