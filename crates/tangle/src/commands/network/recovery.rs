//! `tangle network recover`.

use std::time::{Duration, Instant};

use serde_json::json;
use tangle_relay::operator::{NetworkDirectory, NetworkStatus, RelayReport};

use super::{POLL_INTERVAL, fetch_newest_roster};
use crate::context::Context;
use crate::error::create_error;

/// How long a log that still has its quorum may take to elect a leader.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);

pub fn recover_log(directory: &mut NetworkDirectory, context: &Context) -> anyhow::Result<()> {
    directory.check_write_access()?;
    let mut status = wait_for_leader(directory, ELECTION_TIMEOUT)?;
    let is_outdated = |report: &RelayReport| report.status.as_ref().is_some_and(|found| found.fleet.is_none());
    let is_needed = !status.has_leader();
    if is_needed && status.relays.iter().any(is_outdated) {
        return Err(create_error("some relays run a release without the fleet log", "upgrade or stop those first"));
    }
    if is_needed {
        directory.request_recovery()?;
        status = wait_for_leader(directory, RECOVERY_TIMEOUT)?;
    }
    if !status.has_leader() {
        return Err(create_error(
            format!("the fleet log has no leader {RECOVERY_TIMEOUT:?} after the request"),
            "check with `tangle network status` that the relays reach each other and can write",
        ));
    }
    context.output.print_result(
        &json!({ "is_recovered": is_needed, "fleet_log": status.fleet_log }),
        || match is_needed {
            true => format!("The {} reachable relays have replaced the fleet log.", status.reachable_count),
            false => "The fleet log has a leader, so nothing was changed.".to_owned(),
        },
    )
}

/// Replaces the fleet log if it has no leader, since its voters may be relays that the roster no longer lists.
pub fn restore_leader(directory: &mut NetworkDirectory) -> anyhow::Result<()> {
    if !wait_for_leader(directory, ELECTION_TIMEOUT)?.has_leader() {
        directory.request_recovery()?;
        wait_for_leader(directory, RECOVERY_TIMEOUT)?;
    }
    Ok(())
}

fn wait_for_leader(directory: &mut NetworkDirectory, timeout: Duration) -> anyhow::Result<NetworkStatus> {
    let deadline = Instant::now() + timeout;
    loop {
        let status = fetch_newest_roster(directory)?;
        status.check_roster()?;
        if status.has_leader() || Instant::now() >= deadline {
            return Ok(status);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
