//! `tangle status`.

use serde_json::json;
use tangle_api::types::{DeliveryProblem, JoinList, JoinState, Status};

use super::feed::format_join;
use super::warnings::format_access_warning;
use crate::context::Context;
use crate::output::format::{format_count, format_time, format_variant, shorten_id};
use crate::output::{Palette, escape_line};
use crate::session::run_synced;

/// Show the identity, the connection, and whether your posts are saved
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle status\n  tangle status --json | jq -r .peer_ticket")]
pub struct Args {}

pub async fn run(_args: Args, context: &Context) -> anyhow::Result<()> {
    run_synced(context, async |session| {
        session.flush_outbox().await?;
        let (status, is_daemon_running) = (session.get_status().await?, session.device.is_none());
        let joins: JoinList = session.client.get("/v1/joins").await?;
        let mut result = json!(status);
        result["is_daemon_running"] = is_daemon_running.into();
        context.output.print_result(&result, || {
            let mut lines = format_status(&status, context.output.palette);
            if is_daemon_running {
                lines.push(format!(
                    "Daemon    running at {}\nPeer      {}",
                    session.client.url,
                    status.peer_ticket.as_deref().unwrap_or_default()
                ));
            } else {
                lines.push("Daemon    not running; each command syncs briefly".to_owned());
            }
            lines.extend(
                status.delivery_problem.as_ref().map(|problem| format!("\n{}", format_delivery_problem(problem))),
            );
            lines.extend(status.access_warnings.iter().map(|warning| format!("\n{}", format_access_warning(warning))));
            let open_joins = joins.joins.iter().filter(|join| join.state != JoinState::Joined);
            lines.extend(open_joins.map(|join| format!("\n{}", format_join(join))));
            lines.join("\n")
        })
    })
    .await
}

fn format_status(status: &Status, palette: Palette) -> Vec<String> {
    let level = if status.is_revoked {
        palette.paint_error("revoked: this device can no longer post")
    } else {
        status.level.map(format_variant).unwrap_or_default()
    };
    let relays = match (&status.network, status.is_connected) {
        (None, _) => palette.paint_warning("none; `tangle connect TICKET` joins a network"),
        (Some(_), false) if !status.is_online => palette.paint_warning("switched off"),
        (Some(_), false) if let Some(reason) = &status.relay_refusal => {
            palette.paint_warning(format!("refused: {}", escape_line(reason)))
        }
        (Some(_), false) => palette.paint_warning("not connected"),
        (Some(_), true) if let Some(reason) = &status.relay_refusal => {
            palette.paint_warning(format!("connected, but {}", escape_line(reason)))
        }
        (Some(_), true) => palette.paint_success(format!(
            "connected to {}{}",
            if status.is_relay_provisional { "the provisional relay " } else { "" },
            escape_line(status.relay_address.as_deref().unwrap_or_default())
        )),
    };
    let posts = match status.unsaved_count {
        0 => palette.paint_success("all saved"),
        count => {
            palette.paint_warning(format!("{count} not saved yet, counting those that add keys, feeds and members"))
        }
    };
    let mut lines = vec![
        format!("Identity  {} ({})", escape_line(&status.name), shorten_id(&status.identity)),
        format!("Device    {} ({level})", shorten_id(&status.key)),
        format!("Relays    {relays}"),
        format!("Feeds     {}, {} current", format_count(status.feed_count, "feed"), status.current_feed_count),
        format!("Posts     {posts}"),
    ];
    if status.local_peer_count > 0 || status.peer_copy_count > 0 {
        lines.push(format!("Nearby    {}", format_local_peers(status)));
    }
    lines.extend(status.network.as_ref().map(|ticket| format!("Network   {ticket}")));
    lines
}

pub fn format_local_peers(status: &Status) -> String {
    let devices = format_count(status.local_peer_count, "device");
    match status.peer_copy_count {
        0 => format!("{devices} connected"),
        count => format!("{devices} connected; {} also on another device", format_count(count, "unsaved post")),
    }
}

pub fn format_delivery_problem(problem: &DeliveryProblem) -> String {
    format!("Posts have not been saved since {}: {}", format_time(problem.since), escape_line(&problem.detail))
}
