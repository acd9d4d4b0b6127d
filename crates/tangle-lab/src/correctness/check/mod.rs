//! Checks a history of client calls and responses against `docs/specification/promises.md`.
//!
//! The checks know only the documentation and the HTTP API. From the product they use just the decoding of signed
//! posts and the verification of their signatures.

mod access;
mod admission;
mod apps;
mod convergence;
mod deletions;
mod durability;
mod graph;
pub mod history;
mod observations;
mod publishes;
mod reading;
pub mod record;
mod report;
mod revocations;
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
    let mut report = Report::default();
    check_history(&History::read_files(&args.paths)?, &mut report)?;
    report.print_and_conclude(&[Promise::SavedPostsSurvive], output)
}

/// Adds the assertions about `history` to `report`.
pub fn check_history(history: &History, report: &mut Report) -> Result<()> {
    report.add_count("records", history.records.len());
    report.add_count("devices", history.collect_accounts().len());
    let shown = history.collect_shown_posts();
    durability::check_saved_posts(history, report);
    durability::check_downloads(history, report);
    durability::check_unavailable_storage(history, report);
    durability::check_shown_posts_stay(history, &shown, report);
    durability::check_held_posts(history, &shown, report);
    durability::check_crashes(history, report);
    timelines::check_agreement(history, report);
    timelines::check_order(history, report);
    timelines::check_events(history, report);
    publishes::check_exactly_once(history, report);
    publishes::check_batches(history, report);
    deletions::check_deletions(history, report);
    access::check_writes(history, report);
    access::check_reads(history, &shown, report);
    apps::check_apps(history, report);
    reading::check_read_states(history, report);
    observations::check_observations(history, report);
    admission::check_invites(history, report);
    admission::check_joins(history, report);
    admission::check_removals_past_quota(history, report);
    admission::check_grace_periods(history, &shown, report);
    admission::check_damaged_imports(history, report);
    convergence::check_convergence(history, report);
    convergence::check_current_feeds(history, report);
    graph::check_graphs(history, &shown, report)
}
