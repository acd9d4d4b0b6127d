//! `tangle demo`: the main job on real processes, told step by step and checked.

mod story;

use anyhow::Context as _;
use tangle_harness::Harness;

use crate::context::Context;
use crate::signal::ShutdownSignal;

/// Watch three relays and three devices keep a feed identical through outages and a theft
///
/// Every relay and device is a process on this machine's loopback, in a temporary directory. Each step is checked, and
/// the exit code is 1 if one fails.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle demo")]
pub struct Args {}

pub async fn run(_args: Args, context: &Context) -> anyhow::Result<()> {
    let mut shutdown = ShutdownSignal::install()?;
    let harness = Harness::new(std::env::current_exe()?)?;
    let (story_harness, output) = (harness.clone(), context.output);
    let mut story = tokio::task::spawn_blocking(move || story::run_story(story_harness, output));
    let report = tokio::select! {
        result = &mut story => result?.context("the demo failed")?,
        () = shutdown.wait() => {
            harness.cancel();
            let _ = story.await;
            anyhow::bail!("the demo was interrupted; its processes are stopped");
        }
    };
    drop(harness);
    output.print_result(&report, || {
        let summary = format!("All {} checks passed, and every process is stopped.", report.checks.len());
        format!("\n{} To do this yourself, follow docs/guide/tutorial.md.", output.palette.paint_success(summary))
    })
}
