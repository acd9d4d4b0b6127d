//! `tangle feed requests`, `approve`, `decline`, `reports` and `reinstate`, and `tangle report`.

use axum::http::Method;
use tangle_api::types::{
    IdResponse, JoinDecisionRequest, JoinRequestList, PersonRequest, Reinstatement, RemovedMemberList, ReportList,
    ReportRequest, Role,
};

use super::{create_role_parser, get_feed_path};
use crate::commands::log::format_post;
use crate::context::Context;
use crate::output::escape_line;
use crate::output::format::{format_count, format_table, format_time, format_variant, shorten_id};
use crate::session::{Session, encode_component, run_synced};

#[derive(clap::Args)]
pub struct DecisionArgs {
    feed: String,
    /// Names or ID prefixes from `tangle feed requests`
    #[arg(value_name = "PERSON", required = true)]
    people: Vec<String>,
    /// Decide only the requests for this role; an approval needs it if another invite that needs approvals has a lower one
    #[arg(long, ignore_case = true, value_parser = create_role_parser())]
    role: Option<Role>,
}

/// List a feed's open reports, as an admin
#[derive(clap::Args)]
pub struct ReportsArgs {
    feed: String,
    /// First close these reports for all admins
    #[arg(long, value_name = "REPORT", num_args = 1..)]
    dismiss: Vec<String>,
}

/// Undo a member's removal, and that of the posts which were removed with it
#[derive(clap::Args)]
pub struct ReinstateArgs {
    feed: String,
    /// A name or an ID prefix; without it, the removed members are listed
    person: Option<String>,
}

/// Report a post to the admins of its feed; nobody else can read which post, or why
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle report k3f9x \"Sells fake medicine\"")]
pub struct ReportArgs {
    /// A prefix of the post's ID
    post: String,
    /// At most 1,000 bytes
    reason: Option<String>,
}

/// Without a daemon, the requests arrive only while the command runs.
async fn receive_requests(session: &Session) -> anyhow::Result<()> {
    let Some(device) = &session.device else { return Ok(()) };
    session.exchange_read_state().await?;
    Ok(device.wait_until_joins_answered().await?)
}

pub async fn list_requests(session: &Session, feed: &str) -> anyhow::Result<()> {
    receive_requests(session).await?;
    let list: JoinRequestList = session.client.get(&format!("{}/join-requests", get_feed_path(feed))).await?;
    session.output.print_result(&list, || {
        let rows = list.requests.iter().map(|request| {
            let (id, time) = (shorten_id(&request.identity).to_owned(), format_time(request.received_at));
            [id, format_variant(request.role), time, request.invite.clone(), escape_line(&request.name)]
        });
        format_table(["ID", "ROLE", "RECEIVED", "INVITE", "NAME"], rows)
    })
}

pub async fn decide_requests(session: &Session, args: DecisionArgs, is_approved: bool) -> anyhow::Result<()> {
    receive_requests(session).await?;
    let request = JoinDecisionRequest { identities: args.people, is_approved, role: args.role };
    let path = format!("{}/join-decisions", get_feed_path(&args.feed));
    let list: JoinRequestList = session.client.post(&path, &request).await?;
    session.output.print_result(&list, || {
        let verb = if is_approved { "Approved" } else { "Declined" };
        format!(
            "{verb} {}. Still waiting: {}.",
            format_count(request.identities.len() as u64, "request"),
            list.requests.len()
        )
    })
}

pub async fn list_reports(session: &Session, args: ReportsArgs) -> anyhow::Result<()> {
    for id in &args.dismiss {
        session.client.call::<()>(Method::DELETE, &format!("/v1/reports/{}", encode_component(id))).await?;
    }
    let list: ReportList = session.client.get(&format!("{}/reports", get_feed_path(&args.feed))).await?;
    session.output.print_result(&list, || {
        let entries = list.reports.iter().map(|report| {
            let (name, reason) = (escape_line(&report.reporter.name), escape_line(&report.reason));
            let post = format_post(&report.post, session.output.palette);
            format!("Report {} by {name}: {reason}\n{post}", shorten_id(&report.id))
        });
        if list.reports.is_empty() { "No open reports.".to_owned() } else { Vec::from_iter(entries).join("\n\n") }
    })
}

pub async fn reinstate_member(session: &Session, args: ReinstateArgs) -> anyhow::Result<()> {
    let path = get_feed_path(&args.feed);
    let Some(identity) = args.person else {
        let list: RemovedMemberList = session.client.get(&format!("{path}/removed-members")).await?;
        let rows = list.members.iter().map(|member| {
            [shorten_id(&member.identity).to_owned(), format_time(member.removed_at), escape_line(&member.name)]
        });
        return session.output.print_result(&list, || format_table(["ID", "REMOVED", "NAME"], rows));
    };
    let request = PersonRequest { identity };
    let result: Reinstatement = session.client.post(&format!("{path}/reinstatements"), &request).await?;
    session.output.print_result(&result, || {
        let posts = format_count(result.restored_post_count, "post");
        format!("Reinstated {}, and restored {posts}.", escape_line(&request.identity))
    })?;
    if result.missing_post_count > 0 {
        let posts = format_count(result.missing_post_count, "post");
        session.output.print_note(&format!("No reachable relay or device has a copy of {posts}, which stay removed. Repeat the command when more of those are online."));
    }
    Ok(())
}

pub async fn run_report(args: ReportArgs, context: &Context) -> anyhow::Result<()> {
    let (path, request) =
        (format!("/v1/posts/{}/reports", encode_component(&args.post)), ReportRequest { reason: args.reason });
    let report: IdResponse = run_synced(context, async |session| session.client.post(&path, &request).await).await?;
    context.output.print_result(&report, || "Reported the post to the feed's admins.".to_owned())
}
