//! Judges a history of client calls and responses against `docs/promises.md`.
//!
//! The checks know only the documentation and the HTTP API. From the product they use just the decoding of signed
//! posts and the verification of their signatures.

mod access;
mod convergence;
mod durability;
mod graph;
pub mod history;
mod publishes;
pub mod record;
mod report;
#[cfg(test)]
mod tests;
mod timelines;

use std::path::PathBuf;

use anyhow::Result;

pub use self::convergence::check_convergence;
use self::history::History;
pub use self::report::{Promise, Report};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The history files of one run, as JSON lines.
    #[arg(required = true, value_name = "HISTORY")]
    paths: Vec<PathBuf>,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    check_history(&History::read_files(&args.paths)?)?.print_and_conclude(output)
}

pub fn check_history(history: &History) -> Result<Report> {
    let mut report = Report::default();
    report.counts.insert("records", history.records.len());
    report.counts.insert("devices", history.collect_accounts().len());
    durability::check_saved_posts(history, &mut report);
    durability::check_shown_posts_stay(history, &mut report);
    durability::check_held_posts(history, &mut report);
    durability::check_crashes(history, &mut report);
    timelines::check_agreement(history, &mut report);
    timelines::check_order(history, &mut report);
    timelines::check_events(history, &mut report);
    publishes::check_exactly_once(history, &mut report);
    access::check_revoked_writes(history, &mut report);
    access::check_reads(history, &mut report);
    convergence::check_convergence(history, &mut report);
    convergence::check_current_feeds(history, &mut report);
    graph::check_graphs(history, &mut report)?;
    Ok(report)
}
