//! `tangle sync` and `tangle connect`.

use std::time::Duration;

use axum::http::Method;
use tangle_api::types::{NetworkRequest, Status, SyncRequest, SyncResponse};

use super::status::format_delivery_problem;
use crate::context::Context;
use crate::error::create_error;
use crate::input::join_ticket;
use crate::output::Progress;
use crate::output::format::{format_bytes, format_count};
use crate::session::Session;

const SYNC_EXAMPLES: &str = "\
Examples:
  tangle sync                          with the relays
  tangle sync PEER_TICKET              directly, with the ticket from `tangle status` on a device whose daemon runs";

/// Requests to join come from other relays than the feeds do, and an empty mailbox sends no answer to wait for.
const MAILBOX_DELAY: Duration = Duration::from_secs(1);
pub const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Exchange posts with the relays, or directly with another device
///
/// Runs until every feed is current and every own post is saved. An interrupted transfer resumes where it stopped.
#[derive(clap::Args)]
#[command(after_help = SYNC_EXAMPLES)]
pub struct SyncArgs {
    /// The other device's peer ticket
    #[arg(value_name = "PEER_TICKET")]
    peer: Vec<String>,
}

/// Join a relay network, or give the device new addresses of its network
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle connect NETWORK_TICKET")]
pub struct ConnectArgs {
    /// The ticket from the network's operator
    #[arg(required = true)]
    ticket: Vec<String>,
}

pub async fn run_sync(args: SyncArgs, context: &Context) -> anyhow::Result<()> {
    let session = Session::open(context, None).await?;
    if args.peer.is_empty() {
        return session.run(sync_with_relays).await;
    }
    session.run(async |session| sync_with_peer(session, join_ticket(&args.peer)).await).await
}

pub async fn run_connect(args: ConnectArgs, context: &Context) -> anyhow::Result<()> {
    let request =
        NetworkRequest { is_background: None, is_online: !context.is_offline, ticket: Some(join_ticket(&args.ticket)) };
    let connect = async |session: &Session| {
        let status: Status = session.client.call_with(Method::PUT, "/v1/network", &request).await?;
        if context.is_offline {
            return context.output.print_result(&status, || "The device will use this network.".to_owned());
        }
        sync_with_relays(session).await
    };
    Session::open(context, None).await?.run(connect).await
}

async fn sync_with_relays(session: &Session) -> anyhow::Result<()> {
    let is_done = async |status: &Status| anyhow::Ok(status.is_current && session.is_flushed(status).await?);
    let mut status = session.get_relay_wait().wait_until(Duration::MAX, is_done).await?;
    if let Some(device) = session.device.as_ref().filter(|_| status.is_current)
        && device.call(|node, now| Ok(node.count_open_invites(now))).await? > 0
    {
        tokio::time::sleep(MAILBOX_DELAY).await;
        let are_answered = async |_: &Status| Ok(!device.call(|node, _| Ok(node.is_answering_invites())).await?);
        session.get_relay_wait().wait_until(Duration::MAX, are_answered).await?;
        status = session.get_relay_wait().wait_until(Duration::MAX, is_done).await?;
    }
    if status.is_revoked {
        return Err(create_error("this device is revoked", "link it again in a new data directory"));
    }
    if is_done(&status).await? {
        let feeds = format_count(status.feed_count, "feed");
        return session.output.print_result(&status, || format!("{feeds} current; all of your posts are saved."));
    }
    if status.network.is_none() {
        let hint = "join one with `tangle connect TICKET`, or sync directly with `tangle sync PEER_TICKET`";
        return Err(create_error("this device has no relay network", hint));
    }
    let cause = if status.is_connected {
        let (current_count, feed_count, unsaved_count) =
            (status.current_feed_count, status.feed_count, status.unsaved_count);
        format!("the sync stalled with {current_count} of {feed_count} feeds current and {unsaved_count} posts unsaved")
    } else if let Some(reason) = &status.relay_refusal {
        format!("a relay refused this device: {reason}")
    } else {
        "the device is not connected to a relay".to_owned()
    };
    let hint = status.delivery_problem.as_ref().map(format_delivery_problem);
    Err(create_error(cause, hint.unwrap_or_else(|| "run `tangle doctor`".to_owned())))
}

async fn sync_with_peer(session: &Session, peer: String) -> anyhow::Result<()> {
    let request = SyncRequest { peer };
    let report: SyncResponse = run_with_progress(session, session.client.post("/v1/sync", &request)).await?;
    session.output.print_result(&report, || {
        let (sent, received) = (format_count(report.posts_sent, "post"), format_count(report.posts_received, "post"));
        let (bytes_sent, bytes_received) = (format_bytes(report.bytes_sent), format_bytes(report.bytes_received));
        format!("Sent {sent} ({bytes_sent}) and received {received} ({bytes_received}).")
    })
}

/// Awaits a call that stores many posts, and shows their growing count meanwhile.
pub async fn run_with_progress<T>(
    session: &Session,
    call: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut progress = Progress::new(session.output);
    let show_progress = async {
        loop {
            tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
            if let Ok(status) = session.get_status().await {
                progress.update(|| format!("{} received", format_count(status.received_post_count, "post")));
            }
        }
    };
    tokio::select! {
        result = call => result,
        () = show_progress => unreachable!("the progress loop never ends"),
    }
}
