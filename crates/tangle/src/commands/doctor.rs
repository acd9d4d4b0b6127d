//! `tangle doctor`.

use tangle_api::types::{DoctorCheck, DoctorReport, Draft, LostAction, RepairRequest, RepairResponse, Severity};
use tangle_device::Device;

use crate::context::Context;
use crate::error::create_error;
use crate::output::format::{format_count, shorten_id};
use crate::output::{Palette, escape_line};
use crate::session::run_synced;

/// Check the keys, the disk, the clock and the relays, and name the fixes
///
/// The exit code is 1 if a check fails, or if a repair leaves drafts or lost actions.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle doctor\n  tangle doctor --repair\n  tangle doctor --repair --resend all")]
pub struct Args {
    /// Replace unreadable files, follow the feeds that went missing, and list the posts that damage has stranded
    #[arg(long)]
    repair: bool,
    /// Publish a draft that the repair lists. `all` selects every draft that is not an edit
    #[arg(long, value_name = "ID", requires = "repair")]
    resend: Vec<String>,
    /// Erase a draft, or forget a lost action. `all` selects all that --resend does not
    #[arg(long, value_name = "ID", requires = "repair")]
    discard: Vec<String>,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    if args.repair {
        return run_repair(RepairRequest { resend: args.resend, discard: args.discard }, context).await;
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

async fn run_repair(request: RepairRequest, context: &Context) -> anyhow::Result<()> {
    for file in Device::replace_unreadable_files(&context.get_data_directory()?)? {
        context.output.print_note(&format!(
            "Replaced a file in which {} could not be read. The original is {}; deleted posts are not erased from it.",
            format_count(file.lost_bytes, "byte"),
            file.original_path.display()
        ));
    }
    let report: RepairResponse =
        run_synced(context, async |session| session.client.post("/v1/repairs", &request).await).await?;
    context.output.print_result(&report, || format_repair(&report))?;
    if report.drafts.is_empty() && report.lost_actions.is_empty() {
        return Ok(());
    }
    let drafts = format_count(report.drafts.len() as u64, "draft");
    let actions = format_count(report.lost_actions.len() as u64, "lost action");
    Err(create_error(
        format!("damage has stranded {drafts} and {actions}"),
        "repeat the actions that you still want, and run `tangle doctor --repair` with `--resend ID` or `--discard ID` for \
         each entry, or with `all` for an ID",
    ))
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
    let drafts = format_count(report.resent_drafts.len() as u64, "draft");
    let feeds = format_count(report.followed_feeds.len() as u64, "feed");
    let summary = format!("Published {drafts}, and followed {feeds} again.");
    let entries = report.drafts.iter().map(format_draft).chain(report.lost_actions.iter().map(format_lost_action));
    Vec::from_iter([summary].into_iter().chain(entries)).join("\n\n")
}

fn format_draft(draft: &Draft) -> String {
    let mut lines = vec![format!("Draft {} in feed {}", draft.id, shorten_id(&draft.feed))];
    lines.extend(draft.edited_post.iter().map(|id| format!("edits: {id}")));
    lines.extend(draft.file_names.iter().map(|name| format!("file: {}", escape_line(name))));
    lines.extend(draft.error.iter().map(|error| format!("error: {}", escape_line(error))));
    lines.extend(draft.text.lines().map(|line| format!("> {}", escape_line(line))));
    lines.join("\n  ")
}

fn format_lost_action(LostAction { id, feed, kind, targets }: &LostAction) -> String {
    let targets = String::from_iter(targets.iter().map(|target| format!("\n  concerns: {target}")));
    format!("Lost action {id} in feed {}\n  kind: {kind}{targets}", shorten_id(feed))
}

fn format_check(check: &DoctorCheck, palette: Palette) -> String {
    let severity = match check.severity {
        Severity::Ok => palette.paint_success("ok   "),
        Severity::Error => palette.paint_error("error"),
    };
    let fix = check.fix.as_deref().map(|fix| format!("\n{:15}fix: {}", "", escape_line(fix))).unwrap_or_default();
    format!("{severity}  {:6}  {}{fix}", check.name, escape_line(&check.detail))
}
