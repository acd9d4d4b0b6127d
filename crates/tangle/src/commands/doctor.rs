//! `tangle doctor`.

use axum::http::Method;
use tangle_api::types::{DoctorCheck, DoctorReport, RepairResponse, Severity};
use tangle_device::Device;

use crate::context::Context;
use crate::error::create_error;
use crate::output::format::{format_count, shorten_id};
use crate::output::{Palette, escape_line};
use crate::session::run_synced;

/// Check the keys, the disk, the clock and the relays, and name the fixes
///
/// The exit code is 1 if a check fails.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle doctor")]
pub struct Args {
    /// Replace unreadable files, sign the posts after a damaged unsaved one again, and follow the feeds that went missing
    #[arg(long)]
    repair: bool,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    if args.repair {
        for file in Device::replace_unreadable_files(&context.get_data_directory()?)? {
            context.output.print_note(&format!(
                "Replaced a file in which {} could not be read. The original is {}; deleted posts are not erased from it.",
                format_count(file.lost_bytes, "byte"),
                file.original_path.display()
            ));
        }
        let report =
            run_synced(context, async |session| session.client.call(Method::POST, "/v1/repairs").await).await?;
        return context.output.print_result(&report, || format_repair(&report));
    }
    let mut report: DoctorReport = run_synced(context, async |session| {
        session.flush_outbox().await?;
        session.client.get("/v1/doctor").await
    })
    .await?;
    for check in &mut report.checks {
        if let Some((fix, command)) = check.fix.as_mut().zip(check.cause.as_deref().and_then(find_command)) {
            *fix = format!("{fix}: run {command}");
        }
    }
    context.output.print_result(&report, || {
        report.checks.iter().map(|check| format_check(check, context.output.palette)).collect::<Vec<_>>().join("\n")
    })?;
    match report.checks.iter().filter(|check| check.severity == Severity::Error).count() {
        0 => Ok(()),
        count => Err(create_error(format!("{} failed", format_count(count as u64, "check")), "apply the fixes above")),
    }
}

/// Returns the command that applies the fix of a failure's `cause`.
fn find_command(cause: &str) -> Option<&'static str> {
    Some(match cause {
        "incomplete_recovery" => "`tangle init --recover --network TICKET`",
        "pending_revocation" => "`tangle device notify`",
        "damage" => "`tangle doctor --repair`",
        "no_network" => "`tangle feed join INVITE` or `tangle connect TICKET`",
        "offline" => "the daemon without `--offline`",
        "relays_unreachable" => "`tangle connect TICKET`",
        _ => return None,
    })
}

fn format_repair(report: &RepairResponse) -> String {
    let (posts, feeds) =
        (format_count(report.reposted_count, "post"), format_count(report.followed_feeds.len() as u64, "feed"));
    let losses = report
        .lost_actions
        .iter()
        .map(|action| format!("\nA `{}` in feed {} was lost; repeat it.", action.kind, shorten_id(&action.feed)));
    format!("Signed {posts} again, and followed {feeds} again.{}", String::from_iter(losses))
}

fn format_check(check: &DoctorCheck, palette: Palette) -> String {
    let severity = match check.severity {
        Severity::Ok => palette.paint_success("ok   "),
        Severity::Error => palette.paint_error("error"),
    };
    let fix = check.fix.as_deref().map(|fix| format!("\n{:15}fix: {}", "", escape_line(fix))).unwrap_or_default();
    format!("{severity}  {:6}  {}{fix}", check.name, escape_line(&check.detail))
}
