//! `tangle feed invite`, `invites`, `withdraw` and `join`.

use std::time::{Duration, Instant};

use axum::http::Method;
use serde_json::json;
use tangle_api::types::{CreateInviteRequest, Invite, InviteList, Join, JoinList, JoinState, Role, TicketRequest};

use super::{create_role_parser, get_feed_path};
use crate::commands::ticket::print_ticket;
use crate::error::create_error;
use crate::input::join_ticket;
use crate::output::escape_line;
use crate::output::format::{format_count, format_table, format_time, format_variant, shorten_id};
use crate::session::{Session, encode_component};

/// Covers the standby delay of the last of the admins' devices.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(5500);
const ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Print a code with which a newcomer joins the network and the feed
///
/// Any admin's device admits the newcomer when it is next online; the two need not be online together. While the
/// relays are unreachable, issue a new code: only this device admits people with it until they are back.
#[derive(clap::Args)]
pub struct InviteArgs {
    feed: String,
    #[arg(long, default_value = "writer", ignore_case = true, value_parser = create_role_parser())]
    role: Role,
    /// How many people may use the code
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    uses: u32,
    /// How long the code works, such as `30min`, `12h` or `2days`
    #[arg(long, value_name = "DURATION", default_value = "7days", value_parser = humantime::parse_duration)]
    expires: Duration,
    /// Make each request wait for `tangle feed approve`
    #[arg(long)]
    needs_approval: bool,
}

/// Join a feed with an invite; without an identity, use `tangle init --name NAME --join TICKET`
#[derive(clap::Args)]
pub struct JoinArgs {
    #[arg(required = true)]
    ticket: Vec<String>,
}

pub async fn create_invite(session: &Session, args: InviteArgs) -> anyhow::Result<()> {
    let request = CreateInviteRequest {
        role: Some(args.role),
        max_use_count: Some(args.uses),
        expires_in_s: Some(args.expires.as_secs()),
        needs_approval: args.needs_approval.then_some(true),
    };
    let invite: Invite = session.client.post(&format!("{}/invites", get_feed_path(&args.feed)), &request).await?;
    let instructions = format!(
        "This code admits {} until {}{}.\n\
         A newcomer runs `tangle init --name NAME --join TICKET`; others run `tangle feed join TICKET`.",
        format_count(invite.max_use_count.into(), &format_variant(invite.role)),
        format_time(invite.expires_at),
        if invite.needs_approval { ", each after an admin's approval" } else { "" }
    );
    print_ticket(session, &invite, invite.ticket.as_deref().unwrap_or_default(), &instructions).await
}

pub async fn list_invites(session: &Session, feed: &str) -> anyhow::Result<()> {
    session.catch_up().await?;
    let list: InviteList = session.client.get(&format!("{}/invites", get_feed_path(feed))).await?;
    session.output.print_result(&list, || {
        let rows = list.invites.iter().map(|invite| {
            let (issuer, state) =
                (shorten_id(&invite.issuer).to_owned(), format_variant(invite.state).replace('_', " "));
            let uses = format!("{} of {}", invite.use_count, invite.max_use_count);
            [invite.id.clone(), format_variant(invite.role), uses, format_time(invite.expires_at), issuer, state]
        });
        let table = format_table(["ID", "ROLE", "USES", "EXPIRES", "ISSUER", "STATE"], rows);
        let requests = list.invites.iter().flat_map(|invite| {
            invite.unconfirmed_identities.iter().map(|identity| {
                format!(
                    "\nInvite {} has an unsigned request from version 0.1. If that person asked, run \
                     `tangle feed grant {} {identity} --role {}`.",
                    invite.id,
                    invite.feed,
                    format_variant(invite.role)
                )
            })
        });
        table + &String::from_iter(requests)
    })
}

pub async fn withdraw_invite(session: &Session, feed: &str, invite: &str) -> anyhow::Result<()> {
    session
        .client
        .call::<()>(Method::DELETE, &format!("{}/invites/{}", get_feed_path(feed), encode_component(invite)))
        .await?;
    session.output.print_result(&json!({ "is_withdrawn": true }), || "Withdrew the invite.".to_owned())
}

pub async fn run_join(session: &Session, args: JoinArgs) -> anyhow::Result<()> {
    let join = join_feed(session, &join_ticket(&args.ticket)).await?;
    session.output.print_result(&join, || format_join(&join))
}

/// Asks to join, and waits briefly for an admin's answer. A refusal is an error.
pub async fn join_feed(session: &Session, ticket: &str) -> anyhow::Result<Join> {
    let mut join: Join =
        session.client.post("/v1/joins", &TicketRequest { ticket: ticket.to_owned(), timeout_s: None }).await?;
    let mut update_join = async || {
        let JoinList { joins } = session.client.get("/v1/joins").await?;
        if let Some(latest) = joins.into_iter().find(|other| other.feed == join.feed) {
            join = latest;
        }
        anyhow::Ok(join.clone())
    };
    if session.get_status().await?.network.is_some() {
        let wait = session.get_relay_wait();
        wait.wait_until(ANSWER_TIMEOUT, async |_| Ok(is_answered(&update_join().await?))).await?;
        // The grant arrives after the posts before it. A daemon goes on after the command.
        if session.device.is_some() {
            wait.wait_until(Duration::MAX, async |_| Ok(!update_join().await?.is_downloading)).await?;
        }
    } else {
        // Without relays, the request goes straight to the inviting device.
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        while !is_answered(&update_join().await?) && Instant::now() < deadline {
            tokio::time::sleep(ANSWER_POLL_INTERVAL).await;
        }
    }
    match join.state {
        JoinState::Refused => {
            let hint = format!(
                "ask an admin of the feed for a new invite, or remove the feed with `tangle feed leave {}`",
                shorten_id(&join.feed)
            );
            return Err(create_error(format_join(&join), hint));
        }
        JoinState::Joined => session.catch_up().await?,
        JoinState::Pending => {}
    }
    Ok(join)
}

fn is_answered(join: &Join) -> bool {
    join.state != JoinState::Pending || join.awaits_approval
}

pub fn format_join(join: &Join) -> String {
    let name = escape_line(&join.feed_name);
    match join.state {
        JoinState::Joined => format!("Joined {name}."),
        JoinState::Pending => match (&join.relay_refusal, &join.relay_error) {
            (Some(reason), _) => {
                format!(
                    "The request to join {name} waits, because a relay refused this device: {}",
                    escape_line(reason)
                )
            }
            (None, None) if join.is_downloading => {
                format!("Asked to join {name}. Its posts are downloading, and a role follows them once it is granted.")
            }
            (None, None) if join.awaits_approval => {
                format!("Asked to join {name}. An admin has to approve the request.")
            }
            (None, None) => format!("Asked to join {name}. You become a member when an admin's device is next online."),
            (None, Some(error)) => format!(
                "The request to join {name} waits, because no relay is reachable ({}). If this device is online, the \
                 invite's relays may have been replaced: ask for a new invite, or run `tangle connect TICKET` with the \
                 network ticket from a member's `tangle status`.",
                escape_line(error)
            ),
        },
        JoinState::Refused => {
            format!("Could not join {name}: {}", escape_line(join.detail.as_deref().unwrap_or("refused")))
        }
    }
}
