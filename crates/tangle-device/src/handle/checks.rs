//! The checks behind `doctor`.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use super::Device;
use super::directory::KEY_FILE_NAME;
use super::driver::run_blocking;
use crate::{AccessWarning, Check, DeviceNode, Result, Status};

/// How long the checks wait for a device that has just started to reach a relay and save its posts.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(6);
/// Less free space than this fails the disk check.
const MIN_FREE_BYTES: u64 = 64 << 20;

/// Damage fails the disk check for this long, even if it has been repaired.
const DAMAGE_REPORT_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

/// The detail of a passed check, or a failure.
type Finding = std::result::Result<String, Failure>;

struct Failure {
    cause: Option<&'static str>,
    detail: String,
    fix: String,
}

impl Device {
    /// Checks the keys, the disk, the clock, the relays and the outbox.
    pub async fn run_checks(&self) -> Result<Vec<Check>> {
        let is_settled = |node: &mut DeviceNode| node.is_current() && node.get_unsaved_count() == 0;
        self.wait_while(SETTLE_TIMEOUT, DeviceNode::is_relay_expected, is_settled).await?;
        let post_count = self.check_log().await;
        let status = self.get_status().await?;
        let facts = self.call(|node, now| {
            let write_error = node.get_store().get_write_error().map(str::to_owned);
            let get_age = |time_ms| Duration::from_millis(now.unix_ms.saturating_sub(time_ms));
            let ages = [node.get_damage_time_ms(), node.get_discard_time_ms()]
                .map(|time_ms| time_ms.map(get_age).filter(|age| *age < DAMAGE_REPORT_DURATION));
            Ok((write_error, ages, node.get_relay_error().map(str::to_owned)))
        });
        let (write_error, ages, relay_error) = facts.await?;
        let directory = self.get_data_directory().to_owned();
        run_blocking(move || {
            let findings = [
                ("keys", check_keys(&status, &directory.join(KEY_FILE_NAME))),
                ("disk", check_disk(&directory, write_error, ages, post_count)),
                ("clock", check_clock(&status)),
                ("relays", check_relays(&status, relay_error)),
                ("outbox", check_outbox(&status)),
            ];
            let create_check = |(name, finding): (&str, Finding)| match finding {
                Ok(detail) => Check { name: name.into(), is_ok: true, detail, cause: None, fix: None },
                Err(Failure { cause, detail, fix }) => {
                    Check { name: name.into(), is_ok: false, detail, cause: cause.map(Into::into), fix: Some(fix) }
                }
            };
            Ok(findings.into_iter().map(create_check).collect())
        })
        .await
    }

    /// Checks all records and posts off the device's thread, and returns the number of posts. The store repairs the
    /// damage that this finds.
    pub(super) async fn check_log(&self) -> Result<u64> {
        let check = self.call(|node, _| Ok(node.get_store().start_log_check())).await?;
        let report = run_blocking(move || Ok(check.run()?)).await?;
        let post_count = report.post_count;
        self.call(move |node, now| {
            node.finish_log_check(now, report);
            Ok(post_count)
        })
        .await
    }
}

fn create_failure(detail: impl Into<String>, fix: impl Into<String>) -> Finding {
    Err(Failure { cause: None, detail: detail.into(), fix: fix.into() })
}

fn create_failure_with_cause(cause: &'static str, detail: impl Into<String>, fix: impl Into<String>) -> Finding {
    create_failure(detail, fix).map_err(|failure| Failure { cause: Some(cause), ..failure })
}

fn check_keys(status: &Status, key_file: &Path) -> Finding {
    let (path, pairing_hint) = (key_file.display(), "pair or recover this device in a new data directory");
    let Some(level) = status.level else {
        let cause = if status.is_revoked { "has been revoked" } else { "is not in the identity log" };
        return create_failure(format!("this device's key {cause}"), pairing_hint);
    };
    match key_file.metadata().map(|metadata| metadata.permissions().mode() & 0o777) {
        Err(error) => create_failure(
            format!("cannot read {path}: {error}"),
            format!("restore it from a backup, or {pairing_hint}"),
        ),
        Ok(mode) if mode & 0o077 != 0 => create_failure(
            format!("{path} has mode {mode:o}, so others can access it"),
            format!("run `chmod 600 {path}`"),
        ),
        Ok(_) if status.access_warnings.contains(&AccessWarning::IncompleteRecovery) => create_failure_with_cause(
            "incomplete_recovery",
            "the recovery phrase was not used on all keys and feeds that the relays have",
            "repeat the recovery in this data directory, with a network",
        ),
        Ok(_) if status.access_warnings.iter().any(AccessWarning::is_pending_revocation) => create_failure_with_cause(
            "pending_revocation",
            "a revocation has not reached the relays",
            "keep this device online until it is current; without a relay, post the key notices by hand",
        ),
        Ok(_) => Ok(format!("this device has a live key of level `{level}`")),
    }
}

fn check_disk(
    directory: &Path,
    write_error: Option<String>,
    [damage_age, discard_age]: [Option<Duration>; 2],
    post_count: Result<u64>,
) -> Finding {
    let (path, free_space) = (directory.display(), "free some disk space; writing resumes automatically");
    if let Some(error) = write_error {
        return create_failure(format!("the last commit failed: {error}"), free_space);
    }
    let repair = "check the disk, and stay online; if posts or feeds stay missing, repair them";
    let post_count = match post_count {
        Ok(post_count) => post_count,
        Err(error) => return create_failure_with_cause("damage", error.to_string(), repair),
    };
    if let Some(age) = damage_age {
        return create_failure_with_cause(
            "damage",
            format!("damaged records were found {} h ago", age.as_secs() / 3600),
            repair,
        );
    }
    let discard = discard_age.map_or(String::new(), |age| {
        let hours = age.as_secs() / 3600;
        format!("; an interrupted or damaged last commit was discarded {hours} h ago, and peers send its posts again")
    });
    match rustix::fs::statvfs(directory).map(|statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize)) {
        Err(error) => create_failure(
            format!("cannot inspect {path}: {error}"),
            "check that the data directory exists and is accessible",
        ),
        Ok(bytes) if bytes < MIN_FREE_BYTES => {
            create_failure(format!("{path} has only {} MiB free", bytes >> 20), free_space)
        }
        Ok(bytes) => Ok(format!("{path} has {} MiB free; read {post_count} posts, all intact{discard}", bytes >> 20)),
    }
}

fn check_clock(status: &Status) -> Finding {
    let Some(offset_ms) = status.clock_offset_ms else {
        return Ok("not measured, because no relay has answered".into());
    };
    let offset = Duration::from_millis(offset_ms.unsigned_abs());
    let detail = format!(
        "the clock is {:.1} s {} the relays' time",
        offset.as_secs_f64(),
        if offset_ms > 0 { "behind" } else { "ahead of" }
    );
    match offset < tangle_sync::limits::CLOCK_TOLERANCE {
        true => Ok(detail),
        false => create_failure(
            detail,
            "turn on automatic time synchronization; until then, timestamps are corrected by this offset",
        ),
    }
}

fn check_relays(status: &Status, relay_error: Option<String>) -> Finding {
    match &status.relay_address {
        _ if status.network.is_none() => create_failure_with_cause(
            "no_network",
            "this device has no relay network",
            "join one with an invite or its ticket",
        ),
        _ if !status.is_online => {
            create_failure_with_cause("offline", "this device is set to offline", "set it online")
        }
        None if let Some(reason) = &status.relay_refusal => {
            create_failure(format!("a relay refused this device: {reason}"), "show this message to the operator")
        }
        None => create_failure_with_cause(
            "relays_unreachable",
            format!("no relay is reachable: {}", relay_error.as_deref().unwrap_or("none has answered yet")),
            "check the connection; if the relays were replaced, ask the operator or a member for the network's present \
             ticket, and connect with it",
        ),
        Some(address) if !status.is_current => create_failure(
            format!(
                "connected to {address}, with {} of {} feeds current",
                status.current_feed_count, status.feed_count
            ),
            "wait for the transfer; if the count does not grow, ask the operator to check the network's status",
        ),
        Some(address) => Ok(format!("connected to {address}, and every feed is current")),
    }
}

fn check_outbox(status: &Status) -> Finding {
    if status.unsaved_count == 0 {
        return Ok("all posts of this device are saved".into());
    }
    let fix = status
        .delivery_problem
        .as_ref()
        .map_or("keep this device online until they are sent", |problem| &problem.message);
    create_failure(format!("{} posts are not yet on two relays", status.unsaved_count), fix)
}
