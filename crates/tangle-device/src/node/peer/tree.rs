//! What the overlay keeps for each tangle that a neighbor follows.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::PublicKey;

use super::file_search::FileSearch;
use super::topology::Topology;
use super::uplink::TreeUplink;

/// A tangle that grows by this much within the interval is receiving a backlog.
const BACKLOG_BYTES: u64 = 8 << 10;
const BACKLOG_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Tree {
    pub topology: Topology,
    /// Since when each of these readers with a lower key has been outside the components of all parents.
    pub separation_times: BTreeMap<PublicKey, Duration>,
    pub ingest: IngestMeter,
    pub uplink: TreeUplink,
    pub file_search: FileSearch,
}

impl Tree {
    pub fn new(own_key: PublicKey, stored_bytes: u64) -> Self {
        Self {
            topology: Topology::new(own_key.into()),
            separation_times: BTreeMap::new(),
            uplink: TreeUplink::default(),
            file_search: FileSearch::default(),
            ingest: IngestMeter { stored_bytes, ..Default::default() },
        }
    }
}

/// Detects the transfer of a backlog, during which a second source would only send duplicates.
#[derive(Default)]
pub(super) struct IngestMeter {
    stored_bytes: u64,
    interval_end_time: Duration,
    interval_bytes: u64,
    /// When the tangle last grew at the rate of a backlog.
    pub backlog_time: Duration,
}

impl IngestMeter {
    pub fn is_receiving_backlog(&self, now: Duration) -> bool {
        now < self.interval_end_time && self.interval_bytes >= BACKLOG_BYTES
    }

    pub fn record_commit(&mut self, now: Duration, stored_bytes: u64) {
        if now >= self.interval_end_time {
            (self.interval_end_time, self.interval_bytes) = (now + BACKLOG_INTERVAL, 0);
        }
        self.interval_bytes += stored_bytes.saturating_sub(std::mem::replace(&mut self.stored_bytes, stored_bytes));
        if self.interval_bytes >= BACKLOG_BYTES {
            self.backlog_time = now;
        }
    }
}
