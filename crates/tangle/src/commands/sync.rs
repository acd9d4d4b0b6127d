//! `tangle sync` and `tangle connect`.

use std::time::{Duration, Instant};

use axum::http::Method;
use tangle_api::types::{AccessWarning, AccessWarningCode, NetworkRequest, Status, SyncRequest, SyncResponse};
use tangle_device::{Device, DeviceNode, JoinState};

use super::status::{format_delivery_problem, format_local_peers};
use super::warnings::print_access_warnings;
use crate::context::Context;
use crate::error::{create_error, has_api_cause};
use crate::input::join_ticket;
use crate::output::Progress;
use crate::output::format::{format_bytes, format_count};
use crate::session::progress::{STALL_TIMEOUT, advance_wait};
use crate::session::{FlushWait, ServerOptions, Session};

const SYNC_EXAMPLES: &str = "\
Examples:
  tangle sync                          with the relays, or else on the local network
  tangle sync PEER_TICKET              directly, with the ticket from `tangle status` on a device whose daemon runs";

/// Requests to join come from other relays than the feeds do, and an empty mailbox sends no answer to wait for.
const MAILBOX_DELAY: Duration = Duration::from_secs(1);
/// It covers the longest delay of a first request for a key, and that of its answer.
const KEY_REPAIR_TIMEOUT: Duration = Duration::from_secs(15);
/// Bounds the wait for a direct peer's grant, since that peer may be no admin.
const PEER_JOIN_TIMEOUT: Duration = Duration::from_secs(8);
/// Bounds the wait for the receipts of other people's posts, which the relays may never sign.
const CARRIED_RECEIPT_TIMEOUT: Duration = Duration::from_secs(15);
/// A sync on the local network ends this long after its last new peer or long transfer. It covers discovery, the probes
/// of 200 devices, and the channels for the feeds that a transfer has named.
pub const LOCAL_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// A transfer that is shorter than this may be a live post's, and does not prolong the exchange after its end.
const LIVE_POST_DURATION: Duration = Duration::from_secs(2);
/// A new peer has opened its channels after this long.
const CHANNEL_OPEN_DELAY: Duration = Duration::from_secs(1);
const PROVISIONAL_NOTE: &str = "only a provisional relay is reachable; it forwards posts, and cannot save them";
pub const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Exchange posts with the relays, or directly with another device
///
/// Runs until every feed is current and every own post from before its start is saved. An interrupted transfer resumes where it stopped.
/// If no relay is reachable, it exchanges posts with the members on the local network.
#[derive(clap::Args)]
#[command(after_help = SYNC_EXAMPLES)]
pub struct SyncArgs {
    /// The other device's peer ticket
    #[arg(value_name = "PEER_TICKET")]
    peer: Vec<String>,
    #[command(flatten)]
    server: ServerOptions,
}

/// Join a relay network, or give the device new addresses of its network
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle connect NETWORK_TICKET")]
pub struct ConnectArgs {
    /// The ticket from the network's operator
    #[arg(required = true)]
    ticket: Vec<String>,
}

pub async fn run_sync(mut args: SyncArgs, context: &Context) -> anyhow::Result<()> {
    args.server.is_temporary = true;
    let session = Session::open(context, Some(&args.server)).await?;
    if args.peer.is_empty() {
        return session.run(async |session| sync_with_relays(session, !args.server.peers.no_discovery).await).await;
    }
    session
        .run(async |session| sync_with_peer(session, join_ticket(&args.peer), !args.server.peers.no_discovery).await)
        .await
}

pub async fn run_connect(args: ConnectArgs, context: &Context) -> anyhow::Result<()> {
    let connect = async |session: &Session| {
        // `--offline` leaves a running daemon as it is.
        let is_online = !context.is_offline || session.get_status().await?.is_online;
        let request = NetworkRequest { is_background: None, is_online, ticket: Some(join_ticket(&args.ticket)) };
        let status: Status = session.client.call_with(Method::PUT, "/v1/network", &request).await?;
        if context.is_offline {
            return context.output.print_result(&status, || "The device will use this network.".to_owned());
        }
        let is_connected = async |status: &Status| Ok(status.is_connected);
        let status = session.get_relay_wait().wait_until(Duration::MAX, is_connected).await?;
        if status.is_relay_provisional {
            let status = wait_for_forwarding(session).await?;
            return context.output.print_result(&status, || format!("Connected, but {PROVISIONAL_NOTE}."));
        }
        if !status.is_connected {
            return Err(create_sync_error(&status));
        }
        sync_with_relays(session, false).await
    };
    Session::open(context, None).await?.run(connect).await
}

async fn sync_with_relays(session: &Session, is_discovery_enabled: bool) -> anyhow::Result<()> {
    let flush = FlushWait::default();
    // The catch-up and a pending revocation sign posts too, so the wait starts after them.
    let is_done = async |status: &Status| {
        anyhow::Ok(status.is_current && find_pending_revocation(status).is_none() && flush.is_complete(status))
    };
    let wait_for_new_posts = async || {
        flush.restart();
        session.get_relay_wait().wait_until(Duration::MAX, is_done).await
    };
    let has_ended = async |status: &Status| {
        Ok(status.is_relay_provisional || is_done(status).await? && session.is_confirmed_current(status).await?)
    };
    let mut status = session.get_relay_wait().wait_until(Duration::MAX, has_ended).await?;
    if status.is_relay_provisional {
        wait_for_forwarding(session).await?;
        return Err(create_error(PROVISIONAL_NOTE, "sync again once the other relays are reachable"));
    }
    if let Some(device) = session.device.as_ref().filter(|_| status.is_current)
        && device.call(|node, _| Ok(node.is_checking_departures())).await?
    {
        let are_checked = async |_: &Status| Ok(!device.call(|node, _| Ok(node.is_checking_departures())).await?);
        session.get_relay_wait().wait_until(Duration::MAX, are_checked).await?;
        status = wait_for_new_posts().await?;
    }
    if let Some(device) = session.device.as_ref().filter(|_| status.is_current)
        && device.call(|node, now| Ok(node.count_open_invites(now))).await? > 0
    {
        tokio::time::sleep(MAILBOX_DELAY).await;
        let are_answered = async |_: &Status| Ok(!device.call(|node, _| Ok(node.is_answering_invites())).await?);
        session.get_relay_wait().wait_until(Duration::MAX, are_answered).await?;
        status = wait_for_new_posts().await?;
    }
    if let Some(device) = session.device.as_ref().filter(|_| status.is_current)
        && device.call(|node, now| Ok(node.is_repairing_keys(now))).await?
    {
        let are_repaired = async |_: &Status| Ok(!device.call(|node, now| Ok(node.is_repairing_keys(now))).await?);
        session.get_relay_wait().wait_until(KEY_REPAIR_TIMEOUT, are_repaired).await?;
        status = wait_for_new_posts().await?;
    }
    if let Some(device) = session.device.as_ref().filter(|_| status.is_current && flush.is_complete(&status))
        && device.call(|node, _| Ok(node.is_fetching_carried_receipts())).await?
    {
        let are_fetched =
            async |_: &Status| Ok(!device.call(|node, _| Ok(node.is_fetching_carried_receipts())).await?);
        session.get_relay_wait().wait_until(CARRIED_RECEIPT_TIMEOUT, are_fetched).await?;
        status = wait_for_new_posts().await?;
    }
    if status.is_current {
        session.exchange_read_state().await?;
    }
    if status.is_revoked {
        let hint = match status.unsaved_count {
            0 => "pair it again in a new data directory".to_owned(),
            count => format!(
                "keep this data directory, which has {} that no relay has confirmed, and pair it again in a new one",
                format_count(count, "post")
            ),
        };
        return Err(create_error("this device is revoked", &hint));
    }
    if is_done(&status).await? {
        print_access_warnings(session).await?;
        let feeds = format_count(status.feed_count, "feed");
        let posts = if status.unsaved_count == 0 { "all of your posts" } else { "your posts from before the sync" };
        return session.output.print_result(&status, || format!("{feeds} current; {posts} are saved."));
    }
    if (is_discovery_enabled || status.local_peer_count > 0) && !status.is_connected {
        status = wait_for_local_peers(session).await?;
        if let Some(error) = &status.peer_version_error {
            session.output.print_note(&format!("A device on the local network was left out: {error}."));
        }
    }
    if status.local_peer_count > 0 && !status.is_connected {
        let summary = format!("On the local network: {}.", format_local_peers(&status));
        if status.network.is_none() {
            return session.output.print_result(&status, || summary);
        }
        session.output.print_note(&summary);
    }
    if status.network.is_none() {
        let hint = "join one with `tangle connect TICKET`, or sync directly with `tangle sync PEER_TICKET`";
        return Err(create_error("this device has no relay network", hint));
    }
    Err(create_sync_error(&status))
}

fn is_incomplete_recovery(warning: &AccessWarning) -> bool {
    warning.code == AccessWarningCode::IncompleteRecovery
}

fn find_pending_revocation(status: &Status) -> Option<&AccessWarning> {
    use AccessWarningCode::{PendingKeyRevocation, PendingRemoval};
    status.access_warnings.iter().find(|warning| matches!(warning.code, PendingKeyRevocation | PendingRemoval))
}

fn create_sync_error(status: &Status) -> anyhow::Error {
    let cause = if let Some(warning) = find_pending_revocation(status).filter(|_| status.is_current) {
        format!("the sync stalled. {}", warning.detail)
    } else if let Some(reason) = status.relay_refusal.as_ref().filter(|_| status.is_connected) {
        format!("the sync stalled, because {reason}")
    } else if status.is_connected {
        let (current_count, feed_count, unsaved_count) =
            (status.current_feed_count, status.feed_count, status.unsaved_count);
        format!("the sync stalled with {current_count} of {feed_count} feeds current and {unsaved_count} posts unsaved")
    } else if let Some(reason) = &status.relay_refusal {
        format!("a relay refused this device: {reason}")
    } else {
        "the device is not connected to a relay".to_owned()
    };
    let hint = status.delivery_problem.as_ref().map(format_delivery_problem);
    create_error(cause, hint.unwrap_or_else(|| "run `tangle doctor`".to_owned()))
}

/// Waits until a device in this process has exchanged its posts with a provisional relay. A daemon goes on by itself.
async fn wait_for_forwarding(session: &Session) -> anyhow::Result<Status> {
    let is_exchanged = async |_: &Status| {
        let Some(device) = &session.device else { return Ok(true) };
        let check = |node: &mut DeviceNode, _| {
            Ok(!node.is_uploading() && node.list_followed_feeds().iter().all(|feed| node.is_tangle_synced(feed)))
        };
        Ok(device.call(check).await?)
    };
    session.get_relay_wait().wait_until(Duration::MAX, is_exchanged).await
}

/// Waits until the discovered devices have committed what this one had for them and the reverse, and returns the status.
async fn wait_for_local_peers(session: &Session) -> anyhow::Result<Status> {
    let (started_at, mut progress) = (Instant::now(), Progress::new(session.output));
    let mut previous = session.get_status().await?;
    let (initial_interruption_number, mut max_peer_count) =
        (previous.peer_interruption_number, previous.local_peer_count);
    let mut wait = advance_wait(None, &previous.transfers.local, Duration::ZERO);
    let [mut peer_time, mut active_time, mut complete_time] = [Duration::ZERO; 3];
    // The peers may disconnect after a finished exchange, as when they run `sync` too.
    let mut finished_status = None;
    loop {
        let (status, now) = (session.get_status().await?, started_at.elapsed());
        let has_new_peer =
            status.local_peer_count > max_peer_count || status.local_peer_count > 0 && previous.local_peer_count == 0;
        max_peer_count = max_peer_count.max(status.local_peer_count);
        if has_new_peer {
            peer_time = now;
        }
        let mut sample = status.transfers.local;
        // A peer may be about to pass on the posts of another that it has discovered at the same time.
        sample.extends_target |= now - peer_time <= LOCAL_IDLE_TIMEOUT;
        wait = advance_wait(Some(wait), &sample, now);
        let is_interrupted = status.peer_interruption_number > initial_interruption_number;
        let is_finished = wait.is_complete && !is_interrupted;
        if has_new_peer || now - complete_time > LIVE_POST_DURATION {
            active_time = now;
        }
        if is_finished {
            complete_time = now;
        }
        if is_finished && status.local_peer_count > 0 && now - active_time > CHANNEL_OPEN_DELAY {
            finished_status = Some(status.clone());
        }
        if is_finished && now - active_time > LOCAL_IDLE_TIMEOUT {
            return Ok(finished_status.unwrap_or(status));
        }
        if now - wait.progress_time.max(complete_time) > STALL_TIMEOUT {
            let cause = if is_interrupted { "was interrupted" } else { "has stalled" };
            let hint = "what was transferred is kept; run `tangle sync` again, or run `tangle daemon`";
            return Err(create_error(format!("the exchange on the local network {cause}"), hint));
        }
        progress.update(|| format!("On the local network: {}", format_local_peers(&status)));
        previous = status;
        tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
    }
}

/// Waits for the answers to requests for roles and keys. They use the live connection that follows a direct sync.
/// Returns whether posts were received or signed meanwhile, or a transfer has started.
async fn wait_for_peer_answers(session: &Session, device: &Device) -> anyhow::Result<bool> {
    let get_counts = |status: &Status| (status.received_post_count, status.unsaved_count);
    let (started_at, initial_counts, mut has_waited) =
        (Instant::now(), get_counts(&session.get_status().await?), false);
    let is_waiting = move |node: &mut DeviceNode, now| {
        let is_joining = node.list_joins().iter().any(|join| join.state == JoinState::Pending);
        Ok(is_joining && started_at.elapsed() < PEER_JOIN_TIMEOUT
            || node.count_open_invites(now) > 0 && started_at.elapsed() < LOCAL_IDLE_TIMEOUT
            || node.is_answering_invites() && started_at.elapsed() < PEER_JOIN_TIMEOUT
            || node.is_repairing_keys(now) && started_at.elapsed() < KEY_REPAIR_TIMEOUT)
    };
    while device.call(is_waiting).await? {
        has_waited = true;
        tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
    }
    let status = session.get_status().await?;
    Ok(has_waited && (status.is_syncing_with_peers || get_counts(&status) != initial_counts))
}

async fn sync_with_peer(session: &Session, peer: String, is_discovery_enabled: bool) -> anyhow::Result<()> {
    let run_sync = async |recovery_phrase: Option<String>| -> anyhow::Result<SyncResponse> {
        let request = SyncRequest { peer: peer.clone(), recovery_phrase };
        run_with_progress(session, session.client.post("/v1/sync", &request)).await
    };
    let mut report = match run_sync(None).await {
        Err(error) if has_api_cause(&error, "recovery_phrase_required") => {
            session.output.print_note("Feeds from before your recovery stay encrypted without the recovery phrase.");
            let text = tokio::task::spawn_blocking(super::init::read_phrase_text).await??;
            if text.trim().is_empty() {
                return Err(error);
            }
            run_sync(Some(text)).await?
        }
        result => result?,
    };
    if let Some(device) = session.device.as_ref().filter(|_| is_discovery_enabled)
        && wait_for_peer_answers(session, device).await?
    {
        // An answer can start a transfer, which another direct sync completes.
        let second_report = run_sync(None).await?;
        report.posts_sent += second_report.posts_sent;
        report.posts_received += second_report.posts_received;
        report.bytes_sent += second_report.bytes_sent;
        report.bytes_received += second_report.bytes_received;
        report.round_trips += second_report.round_trips;
    }
    if session.get_status().await?.access_warnings.iter().any(is_incomplete_recovery) {
        print_access_warnings(session).await?;
    }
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
