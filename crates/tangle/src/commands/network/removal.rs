//! `tangle network remove-relay`.

use std::time::{Duration, Instant};

use serde_json::json;
use tangle_core::RelayInfo;
use tangle_relay::limits::QUORUM_COUNT;
use tangle_relay::operator::{NetworkDirectory, NetworkStatus, OperatorError, RelayReport, StopBlocker};

use super::status::describe_blocker;
use super::{POLL_INTERVAL, fetch_newest_roster};
use crate::context::Context;
use crate::output::escape_line;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The most relays that a note names.
const MAX_NAMED_RELAYS: usize = 10;
const IRREPLACEABLE_NOTE: &str = "The relay is unreachable, and may have the only copies of posts or files that it saved \
    together with a relay that is down, has a new disk or was removed. Start it, or give up its copies with --force.";

pub fn remove_relay(
    directory: &mut NetworkDirectory,
    name: &str,
    is_forced: bool,
    context: &Context,
) -> anyhow::Result<()> {
    if let Some(relay) = directory.withdraw_provisional_relay(name)?
        && directory.sync_with_relays()?.find_report(&relay.key).is_none()
    {
        let effect = "Shut it down: devices accept its certificate until that expires.";
        return print_change(directory, &relay, ("Withdrew the provisional relay", effect), context);
    }
    let status = fetch_newest_roster(directory)?;
    let relay = directory.find_relay(name)?;
    directory.drain_relay(&relay.key, is_forced)?;
    let status = if is_forced { status } else { wait_for_handoff(directory, &relay, context)? };
    directory.record_sole_holders(&status, &relay.key)?;
    directory.remove_relay(&relay.key, is_forced)?;
    match directory.sync_with_relays()?.count_saving_relays() {
        ..QUORUM_COUNT => context.output.print_note("No post can be saved until you start or add another relay."),
        QUORUM_COUNT => {
            context.output.print_note("Only two relays take posts now. If one of them goes down, no post can be saved.")
        }
        _ => {}
    }
    print_change(directory, &relay, ("Removed", "It can be shut down."), context)
}

pub fn cancel_removal(directory: &mut NetworkDirectory, name: &str, context: &Context) -> anyhow::Result<()> {
    fetch_newest_roster(directory)?;
    let relay = directory.find_relay(name)?;
    directory.cancel_drain(&relay.key)?;
    print_change(directory, &relay, ("Cancelled the removal of", "It fetches its share again."), context)
}

fn print_change(
    directory: &NetworkDirectory,
    relay: &RelayInfo,
    (action, effect): (&str, &str),
    context: &Context,
) -> anyhow::Result<()> {
    let (roster_version, network) = (directory.get_roster().roster.version, directory.get_ticket().to_string());
    let result = json!({ "key": relay.key, "roster_version": roster_version, "network": network });
    context.output.print_result(&result, || {
        format!("{action} {} in roster {roster_version}. {effect}\nNetwork: {network}", escape_line(&relay.address))
    })
}

/// Returns the status that allows the removal.
fn wait_for_handoff(
    directory: &mut NetworkDirectory,
    relay: &RelayInfo,
    context: &Context,
) -> anyhow::Result<NetworkStatus> {
    let mut progress_time = Instant::now() + PROGRESS_INTERVAL;
    loop {
        let status = fetch_newest_roster(directory)?;
        status.check_roster()?;
        let report = status.find_report(&relay.key).filter(|report| report.relay.is_draining);
        let report = report.ok_or_else(|| OperatorError::NotDraining(relay.address.clone()))?;
        let is_sole_holder = report.status.is_none() && directory.list_sole_holders()?.contains(&relay.key);
        let note = is_sole_holder.then(|| IRREPLACEABLE_NOTE.to_owned());
        let Some(note) = note.or_else(|| describe_remaining_work(&status, report)) else { return Ok(status) };
        if Instant::now() >= progress_time {
            progress_time = Instant::now() + PROGRESS_INTERVAL;
            context.output.print_note(&format!(
                "{note}{} If you interrupt this, the relay goes on draining; run the command again to finish, or with \
                 --cancel to keep the relay.",
                describe_unusable_relays(&status, relay)
            ));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns `None` once the relay has handed off everything or, if it is down, the others have restored its copies.
fn describe_remaining_work(status: &NetworkStatus, report: &RelayReport) -> Option<String> {
    Some(match (&report.status, status.find_removal_blocker(report)?) {
        (Some(relay), StopBlocker::TangleCopies) => format!(
            "The relay has yet to hand off {} feeds and identity logs, each to three relays of which two are its homes.",
            relay.substitute_count
        ),
        (Some(_), StopBlocker::MailboxCopies) => "The relay has yet to hand off its pending invite messages.".to_owned(),
        (Some(_), _) => "Two other relays have yet to copy the relay's blocks, vouches and sponsors.".to_owned(),
        (None, StopBlocker::UncountedTangles) => "The unreachable relays may have the only copies of some feeds. \
            Start them, or give up this relay's copies with --force."
            .to_owned(),
        (None, StopBlocker::UnreachableCopies) if status.is_irreplaceable(&report.relay.key) => {
            IRREPLACEABLE_NOTE.to_owned()
        }
        (None, StopBlocker::Upgrade) => {
            "The relay is unreachable, and its copies of deleted posts cannot be restored until all others are upgraded."
                .to_owned()
        }
        (None, StopBlocker::TangleCopies) => {
            format!("The relay is unreachable, and {} feeds are short of copies.", status.under_replicated_count)
        }
        (None, blocker) => format!("The relay is unreachable, and {}.", describe_blocker(blocker).0),
    })
}

fn describe_unusable_relays(status: &NetworkStatus, removed: &RelayInfo) -> String {
    let others = status.relays.iter().filter(|report| report.relay.key != removed.key && !report.relay.is_draining);
    let describe_relay = |report: &RelayReport| {
        let state = if report.status.is_some() { "cannot write" } else { "is unreachable" };
        format!(" {} {state}.", escape_line(&report.relay.address))
    };
    others.filter(|report| !report.can_save_posts()).take(MAX_NAMED_RELAYS).map(describe_relay).collect()
}
