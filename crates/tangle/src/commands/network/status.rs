//! `tangle network status`.

use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use serde_json::json;
use tangle_relay::limits::QUORUM_COUNT;
use tangle_relay::operator::{NetworkDirectory, NetworkStatus, OperatorError, RelayReport, StopBlocker};
use tangle_relay::{HostStatus, RelayStatus, SlowResource, is_clock_wrong};

use super::POLL_INTERVAL;
use crate::context::Context;
use crate::error::create_error;
use crate::output::escape_line;

pub fn show_status(directory: &mut NetworkDirectory, wait: Option<Duration>, context: &Context) -> anyhow::Result<()> {
    let start = Instant::now();
    let key_creation = directory.resume_key_creation();
    if let Ok(Some(path)) = &key_creation {
        context.output.print_note(&format!("Completed the interrupted creation of the key in {}.", path.display()));
    }
    let mut status = directory.sync_with_relays()?;
    while !status.is_fully_replicated && wait.is_some_and(|timeout| start.elapsed() < timeout) {
        std::thread::sleep(POLL_INTERVAL);
        status = directory.sync_with_relays()?;
    }
    let ticket = directory.get_ticket().to_string();
    let mut value = serde_json::to_value(&status)?;
    for (index, host) in status.relays.iter().map(get_host).enumerate() {
        value["relays"][index]["release"] = json!(host.map(|host| &host.release));
        value["relays"][index]["free_bytes"] = json!(host.and_then(|host| host.free_bytes));
    }
    value["network"] = json!(ticket);
    value["provisional_relays"] = json!(directory.list_provisional_relays());
    context.output.print_result(&value, || format!("{}\nNetwork: {ticket}", format_status(&status)))?;
    for provisional in directory.list_provisional_relays() {
        context.output.print_note(&format!(
            "{} is provisional. It enters the roster when this command reaches both it and most other relays.",
            escape_line(&provisional.relay.address)
        ));
    }
    if let Some(duplicate) = status.duplicates.first() {
        let address = status.find_report(&duplicate.key).map_or("", |report| &report.relay.address);
        return Err(create_error(
            format!("a duplicate of the relay {address} runs with the same key, at {}", duplicate.remote_ip),
            "stop that process; if it is not yours, remove the relay with --force",
        ));
    }
    status.check_roster()?;
    key_creation.context("an interrupted `tangle network create-key` is not complete")?;
    super::keys::retire_replaced_keys(directory, &status, context)?;
    match wait.zip(status.find_stop_blocker().map(describe_blocker)) {
        _ if status.reachable_count == 0 => Err(OperatorError::Unreachable.into()),
        Some((timeout, (cause, hint))) => Err(create_error(
            format!("the network is not fully replicated after {}: {cause}", humantime::format_duration(timeout)),
            hint,
        )),
        None => Ok(()),
    }
}

/// Returns the cause and a hint.
pub fn describe_blocker(blocker: StopBlocker) -> (&'static str, &'static str) {
    let hint = "keep all other relays running, and restore those that are unreachable or not ready";
    match blocker {
        StopBlocker::UncountedTangles => ("some feeds may be on the unreachable relays alone", hint),
        StopBlocker::UnreachableCopies => {
            ("saved posts may have no reachable copy", "start, upgrade or remove the absent relays")
        }
        StopBlocker::TangleCopies => ("feeds are short of copies", hint),
        StopBlocker::MailboxCopies => ("invite messages and push registrations are being copied", hint),
        StopBlocker::TableCopies => ("blocks, vouches and sponsors are being copied", hint),
        StopBlocker::UnreadyRelay => ("a relay is not ready, or does not reach all others that answer", hint),
        StopBlocker::FleetLog => ("the fleet log has no leader, or a change of it is due", hint),
        StopBlocker::Upgrade => (
            "deleted posts may lack their retained copies",
            "upgrade the remaining relays one at a time, with their disks",
        ),
        StopBlocker::DampedRelay => (
            "the fleet log still excludes a relay that has failed repeatedly",
            "keep all relays running, and wait until it is included again",
        ),
    }
}

fn format_status(status: &NetworkStatus) -> String {
    let width = status.relays.iter().map(|report| report.relay.address.len()).max().unwrap_or(0).max(5);
    let format_columns = |columns: [String; 7]| columns.map(|column| format!("{column:>7}")).join("  ");
    let headings = ["RELEASE", "WEIGHT", "DEVICES", "TANGLES", "SHORT", "DISK MB", "FREE GB"];
    let mut text = format!("{:width$}  {}  STATE\n", "RELAY", format_columns(headings.map(String::from)));
    for report in &status.relays {
        let state = match &report.status {
            Some(found) => describe_state(found, report.relay.is_draining) + describe_role(status, report),
            None => format!("unreachable: {}", report.error.as_deref().unwrap_or_default()),
        };
        let (address, columns) = (escape_line(&report.relay.address), format_columns(list_columns(report)));
        let _ = writeln!(text, "{address:width$}  {columns}  {}", escape_line(&state));
    }
    let (version, reachable_count, relay_count) = (status.roster_version, status.reachable_count, status.relays.len());
    let (short_count, verdict, log) = (status.under_replicated_count, describe_verdict(status), describe_log(status));
    format!(
        "{text}{log}\nRoster {version}: {reachable_count} of {relay_count} relays reachable, {short_count} feeds short of copies. {verdict}"
    )
}

fn list_columns(report: &RelayReport) -> [String; 7] {
    let (status, host) = (report.status.as_ref(), get_host(report));
    let format_count = |get_count: fn(&RelayStatus) -> u64| status.map(|found| get_count(found).to_string());
    [
        status.map(|_| host.map_or_else(|| "earlier".to_owned(), |host| escape_line(&host.release))),
        Some(report.relay.weight.to_string()),
        format_count(|found| found.connection_count),
        format_count(|found| found.tangle_count),
        format_count(|found| found.under_replicated_count),
        format_count(|found| found.disk_bytes / 1_000_000),
        host.and_then(|host| host.free_bytes).map(|bytes| format!("{:.1}", bytes as f64 / 1e9)),
    ]
    .map(|column| column.unwrap_or_else(|| "-".to_owned()))
}

fn get_host(report: &RelayReport) -> Option<&HostStatus> {
    report.status.as_ref()?.host.as_ref()
}

fn describe_log(status: &NetworkStatus) -> String {
    let Some(log) = &status.fleet_log else {
        return "Fleet log: not started. It needs most stores to be complete, and all running relays to be upgraded."
            .to_owned();
    };
    match log.leader.and_then(|key| status.find_report(&key)) {
        Some(leader) => {
            format!(
                "Fleet log: view {}, {} voters, led by {}.",
                log.view,
                log.voters.len(),
                escape_line(&leader.relay.address)
            )
        }
        None => format!(
            "Fleet log: view {}, no leader, so no relay is excluded or included. Start the unreachable relays, or run \
             `tangle network recover` if they are lost or have new disks.",
            log.view
        ),
    }
}

fn describe_role(status: &NetworkStatus, report: &RelayReport) -> &'static str {
    match status.fleet_log.as_ref().filter(|log| log.excluded_relays.contains(&report.relay.key)) {
        Some(log) if log.damped_relays.contains(&report.relay.key) => "; excluded for a while, since it keeps failing",
        Some(_) => "; excluded",
        None if status.lacks_table_copies(report) => "; yet to copy another relay's blocks, vouches and sponsors",
        None => "",
    }
}

fn describe_state(status: &RelayStatus, is_draining: bool) -> String {
    let mut parts = vec![match &status.problem {
        Some(problem) if is_draining && !status.is_writable => format!("draining; {problem}"),
        _ if is_draining => "draining".to_owned(),
        Some(problem) => problem.clone(),
        None if status.has_overdue_commit() => format!("a commit has taken {} ms so far", status.commit_delay_ms),
        None if status.is_store_complete => "ready".to_owned(),
        None => "ready, with a new disk that awaits the unreachable relays".to_owned(),
    }];
    if status.pending_repair_count > 0 {
        let (tangle_count, post_count) = (status.pending_repair_count, status.pending_repair_post_count);
        parts.push(format!("{tangle_count} tangles with {post_count} posts left to fetch"));
    }
    parts.extend(status.details.is_copying_mailboxes.then(|| "copying pending invite messages".to_owned()));
    parts.extend(status.slow_resource.map(|resource| match resource {
        SlowResource::Network => "slow network".to_owned(),
        SlowResource::Cpu => "short of CPU time".to_owned(),
        SlowResource::Disk => "slow disk".to_owned(),
    }));
    if let Some(offset_ms) = status.clock_offset_ms.filter(|&offset_ms| is_clock_wrong(offset_ms)) {
        let offset = humantime::format_duration(Duration::from_secs((offset_ms.unsigned_abs() + 500) / 1000));
        let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
        parts.push(format!("its clock is {offset} {direction} the others: turn on time synchronization"));
    }
    parts.extend(status.reached_limits.iter().map(|name| format!("at its limit {name}")));
    parts.join("; ")
}

fn describe_verdict(status: &NetworkStatus) -> &'static str {
    let is_store_complete = |report: &RelayReport| report.status.as_ref().is_some_and(|found| found.is_store_complete);
    let (saving_count, has_absent_relay) = (status.count_saving_relays(), status.reachable_count < status.relays.len());
    match (status.is_fully_replicated, status.may_have_unreachable_tangles) {
        _ if saving_count >= QUORUM_COUNT && 2 * status.reachable_count < status.relays.len() => {
            "Feeds may not be current until most relays answer. Start them, or remove those that are lost with \
             `tangle network remove-relay --force --without-majority`."
        }
        _ if saving_count < QUORUM_COUNT => {
            "No post can be saved. Start or add a relay, or cancel a removal with `tangle network remove-relay --cancel`."
        }
        _ if status.relays.iter().any(is_store_complete) && status.has_irreplaceable_relay() => {
            "Feeds may not be current, since saved posts may be on the unreachable relays alone; start or remove \
             those. `tangle network remove-relay --force` gives up their copies."
        }
        (true, _) if saving_count == QUORUM_COUNT => "Keep all relays running: saving a post needs two.",
        _ if status.is_awaiting_upgrade => {
            "Deleted posts may lack their retained copies until all relays are upgraded. Upgrade the next relay, and \
             replace no disk."
        }
        (true, _) if has_absent_relay => {
            "One more relay may go down; the feeds that it shares with an unreachable one are then current only if the fleet log keeps its quorum."
        }
        (true, _) => "One relay may go down.",
        (false, false) if has_absent_relay => {
            "Keep all relays running. Large feeds of an unreachable relay are copied after substitute_delay_seconds, or \
             once you remove it."
        }
        (false, false) => "Keep all relays running.",
        (false, true) if status.relays.iter().any(is_store_complete) => {
            "Further feeds may be on the unreachable relays alone; start or remove those."
        }
        (false, true) => {
            "Feeds are not current until the unreachable relays answer. If those have never run, use `tangle network bootstrap`. \
             If they are lost, use `tangle network remove-relay --force`."
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_state_names_a_wrong_clock() {
        let describe_clock = |offset_ms| {
            let status =
                RelayStatus { is_store_complete: true, clock_offset_ms: Some(offset_ms), ..Default::default() };
            describe_state(&status, false)
        };
        assert_eq!(describe_clock(900), "ready");
        assert!(describe_clock(2_591_999_980).contains("its clock is 30days ahead of the others"));
        assert!(describe_clock(-60_000).contains("its clock is 1m behind the others"));
    }
}
