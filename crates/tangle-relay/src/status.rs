//! What a relay reports about itself, to `tangle network status` and as metrics.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, SignedRoster};
use tangle_fleet::FleetStatus;
use tangle_sync::Refusal;

use crate::policy::{PolicyStatus, TableStatus};
use crate::slowness::SlowResource;

/// A relay's state at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    pub roster_version: u64,
    /// Why the relay is not ready, or `None` if it is.
    pub problem: Option<String>,
    /// Whether the relay's commits succeed.
    pub is_writable: bool,
    pub slow_resource: Option<SlowResource>,
    /// The names of the configured limits at which the relay refuses all devices' requests.
    pub reached_limits: Vec<String>,
    pub duplicates: Vec<DuplicateRelay>,
    /// Always `None`. It keeps the encoding of release 90e0eba8.
    pub roster_reservation_id: Option<u64>,
    /// False for a new, restored, rolled-back or damaged disk, until the relay has fetched all that it may have lost.
    #[serde(rename = "has_kept_disk")]
    pub is_store_complete: bool,
    /// Whether the unreachable relays can be all homes of a tangle. No relay could count such a tangle.
    pub may_have_unreachable_tangles: bool,
    /// The relays of the roster that this one has a peer connection to, including itself.
    #[serde(rename = "linked_relay_count")]
    pub connected_relay_count: u64,
    pub roster_relay_count: u64,
    pub connection_count: u64,
    pub subscription_count: u64,
    pub channel_count: u64,
    pub tangle_count: u64,
    /// Stored tangles that fewer than three reachable relays are known to hold in full.
    pub under_replicated_count: u64,
    /// Those of them for which this relay is the first holder in rank, so that the fleet's sum counts each once.
    pub primary_under_replicated_count: u64,
    /// Tangles that this relay has yet to fetch from others.
    pub pending_repair_count: u64,
    /// The least number of posts that those lack.
    pub pending_repair_post_count: u64,
    /// For how long the oldest write has awaited its commit.
    pub commit_delay_ms: u64,
    /// Stored tangles of which this relay is not a home, and that it has not handed off.
    pub substitute_count: u64,
    pub loaded_graph_count: u64,
    pub graph_memory_bytes: u64,
    pub send_queue_bytes: u64,
    pub sharded_connection_count: u64,
    pub held_bytes: u64,
    pub mailbox_bytes: u64,
    pub disk_bytes: u64,
    pub committed_post_count: u64,
    pub commit_count: u64,
    pub write_failure_count: u64,
    pub damage_count: u64,
    /// This relay's wall clock minus the median of the relays' clocks; `None` until another relay has reported.
    pub clock_offset_ms: Option<i64>,
    pub counters: Counters,
    /// These three are only for the relay's own metrics.
    #[serde(skip)]
    pub is_undialable: bool,
    #[serde(skip)]
    pub has_forked_roster: bool,
    #[serde(skip)]
    pub policy: PolicyStatus,
    #[serde(skip)]
    pub details: StatusDetails,
    /// It has a message of its own too. `None` for a relay of the release before the fleet log.
    #[serde(skip)]
    pub fleet: Option<FleetStatus>,
    /// So has this. `None` for a relay of a release that reads no roster of format 2.
    #[serde(skip)]
    pub host: Option<HostStatus>,
    /// And this. `None` for a relay of 5e1c89f8 or earlier.
    #[serde(skip)]
    pub tables: Option<TableStatus>,
}

/// The program and the machine of a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    pub release: String,
    /// On the file system of the data directory; `None` until that has answered.
    pub free_bytes: Option<u64>,
}

/// The part of a status that has a message of its own. It has its default for a relay that does not send it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusDetails {
    /// Whether another relay has yet to confirm that it has this one's mailbox messages.
    pub is_copying_mailboxes: bool,
    /// The unreachable relays that may have the only copy of something saved in one of this relay's tangles.
    pub irreplaceable_relays: Vec<PublicKey>,
    /// Whether a tangle with deleted posts has a target whose release cannot confirm retained copies.
    pub has_unverified_retained_copies: bool,
    /// The part of `under_replicated_count` that lacks only the retained copies that such a target cannot exchange.
    pub awaiting_upgrade_count: u64,
    /// The newest roster that a device has presented since the relay started, if the relay has neither it nor a later one.
    pub device_roster: Option<SignedRoster>,
}

/// A second process that runs with the key of a relay.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DuplicateRelay {
    pub key: PublicKey,
    pub remote_ip: IpAddr,
}

/// Totals since the relay started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub session_count: u64,
    /// Broadcast frames copied to devices. One frame may carry several posts.
    pub delivery_count: u64,
    pub receipt_count: u64,
    pub refusal_count: u64,
    pub slow_consumer_count: u64,
    /// Devices that were sent to other relays because this one was slow.
    pub shed_session_count: u64,
    pub lost_link_count: u64,
    pub repair_count: u64,
    pub handoff_count: u64,
    pub rollback_count: u64,
    /// Visits of a tangle after changes of the fleet.
    pub scanned_tangle_count: u64,
    pub offer_count: u64,
}

impl Counters {
    pub(crate) fn record_refusal(&mut self, refusal: Refusal) -> Refusal {
        self.refusal_count += 1;
        // Refusals come in floods, so only a logarithmic sample reaches the default log level.
        if self.refusal_count.is_power_of_two() {
            tracing::warn!(%refusal, refusal_count = self.refusal_count, "refused a request");
        } else {
            tracing::debug!(%refusal, "refused a request");
        }
        refusal
    }
}
