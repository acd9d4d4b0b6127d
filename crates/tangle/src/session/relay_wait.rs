//! Waits for an exchange with the relays, as long as it makes progress.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tangle_api::types::{Status, Transfers};

use super::Client;
use super::progress::{STALL_TIMEOUT, advance_wait};
use crate::output::format::{format_bytes, format_count};
use crate::output::{Output, Progress};

/// The longest that a command waits for the relays when the user did not ask it to.
pub const BRIEF_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a brief wait goes on while connection attempts get no answer.
const BRIEF_CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a wait that the user asked for goes on while the attempts to connect fail.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long it goes on while an attempt is pending. Without UDP, the slowest links take over 15 s to connect.
const PENDING_CONNECT_TIMEOUT: Duration = Duration::from_secs(40);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct RelayWait {
    client: Client,
    output: Output,
    /// Whether connecting has timed out, so that one command waits for that only once.
    has_timed_out: Cell<bool>,
}

impl RelayWait {
    pub fn new(client: Client, output: Output) -> Self {
        Self { client, output, has_timed_out: Cell::new(false) }
    }

    /// Returns the status once it satisfies `is_done`, or the last one when waiting ends.
    pub async fn wait_until(
        &self,
        timeout: Duration,
        mut is_done: impl AsyncFnMut(&Status) -> anyhow::Result<bool>,
    ) -> anyhow::Result<Status> {
        let is_brief = timeout <= BRIEF_TIMEOUT;
        let mut progress = Progress::new(self.output);
        let started_at = Instant::now();
        let (mut waits, mut connect_time) = ([None; 2], None);
        loop {
            let status: Status = self.client.get("/v1/status").await?;
            if is_done(&status).await? {
                return Ok(status);
            }
            let now = started_at.elapsed();
            connect_time = connect_time.or(status.is_connected.then_some(now));
            let Transfers { download, upload, .. } = status.transfers;
            waits =
                [(waits[0], download), (waits[1], upload)].map(|(wait, sample)| Some(advance_wait(wait, &sample, now)));
            let progress_time = waits.iter().flatten().map(|wait| wait.progress_time).max().max(connect_time);
            let idle_time = now - progress_time.unwrap_or_default();
            if !status.is_connected && idle_time > BRIEF_CONNECT_TIMEOUT {
                self.has_timed_out.set(true);
            }
            let may_connect = if is_brief {
                status.is_relay_expected && !self.has_timed_out.get()
            } else {
                status.is_relay_expected || status.network.is_some() && status.is_online && idle_time < CONNECT_TIMEOUT
            };
            // A revoked device still uploads the posts that it signed before it learned of its revocation.
            if status.is_revoked && status.unsaved_count == 0 && !status.is_uploading
                || !(status.is_connected || may_connect)
                || started_at.elapsed() > timeout
                || idle_time > if status.is_connected { STALL_TIMEOUT } else { PENDING_CONNECT_TIMEOUT }
            {
                return Ok(status);
            }
            progress.update(|| format_progress(&status));
            tokio::time::sleep((started_at.elapsed() / 10).clamp(Duration::from_millis(2), MAX_POLL_INTERVAL)).await;
        }
    }
}

fn format_progress(status: &Status) -> String {
    if !status.is_connected {
        return "Connecting to a relay".to_owned();
    }
    format!(
        "{} of {} feeds current, {} received, {} unsaved, {} down, {} up",
        status.current_feed_count,
        status.feed_count,
        format_count(status.received_post_count, "post"),
        status.unsaved_count,
        format_bytes(status.bytes_received),
        format_bytes(status.bytes_sent)
    )
}
