//! `tangle doctor`.

use tangle_api::types::{DoctorCheck, DoctorReport, Severity};

use crate::context::Context;
use crate::error::create_error;
use crate::output::format::format_count;
use crate::output::{Palette, escape_line};
use crate::session::run_synced;

/// Check the keys, the disk, the clock and the relays, and name the fixes
///
/// The exit code is 1 if a check fails.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle doctor")]
pub struct Args {}

pub async fn run(_args: Args, context: &Context) -> anyhow::Result<()> {
    let report: DoctorReport = run_synced(context, async |session| {
        session.flush_outbox().await?;
        session.client.get("/v1/doctor").await
    })
    .await?;
    context.output.print_result(&report, || {
        report.checks.iter().map(|check| format_check(check, context.output.palette)).collect::<Vec<_>>().join("\n")
    })?;
    match report.checks.iter().filter(|check| check.severity == Severity::Error).count() {
        0 => Ok(()),
        count => Err(create_error(format!("{} failed", format_count(count as u64, "check")), "apply the fixes above")),
    }
}

fn format_check(check: &DoctorCheck, palette: Palette) -> String {
    let severity = match check.severity {
        Severity::Ok => palette.paint_success("ok   "),
        Severity::Error => palette.paint_error("error"),
    };
    let fix = check.fix.as_deref().map(|fix| format!("\n{:15}fix: {}", "", escape_line(fix))).unwrap_or_default();
    format!("{severity}  {:6}  {}{fix}", check.name, escape_line(&check.detail))
}
