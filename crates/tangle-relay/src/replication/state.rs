//! The records that replication keeps about tangles and about other relays.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::{ChannelId, Readiness};

use crate::mesh::CachedHomes;
use crate::message::Offer;
use crate::placement::{RelayId, RelaySet};

/// A period without a start, pause, isolation or roster change. Knowledge of being current is valid within one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Epoch {
    /// Starts at 1.
    pub number: u64,
    /// Whether every relay has sent its inventory or was found unreachable.
    pub is_settled: bool,
    pub timeout: Duration,
}

/// What a relay's complete inventory in this epoch showed. It outlasts the link.
#[derive(Clone, Copy, Default)]
pub(super) struct Evidence {
    pub has_kept_disk: bool,
    /// Whether the relay is known not to be a newcomer, whose share may still be with others.
    pub is_established: bool,
    pub is_fully_current: bool,
}

#[derive(Default)]
pub(super) struct PeerState {
    /// The number of this relay's last inventory request.
    pub request_number: u64,
    /// Whether the answer to it is complete.
    pub has_inventory: bool,
    pub evidence: Option<Evidence>,
    /// Whether the inventory claimed a kept disk, which is not yet in `evidence`.
    pub is_claim_pending: bool,
    /// The sequence number in this relay's last `Progress`; `None` until the peer has said what it remembers.
    pub reported_sequence: Option<u64>,
    /// The offers of the peer's inventory whose posts this relay has not got yet.
    pub missing_count: usize,
    /// The peer's request, as its number and roster version, until a scan starts to answer it.
    pub inventory_request: Option<(u64, u64)>,
    /// The tangles of the answer that are still to be offered, and the number that ends it.
    pub inventory: VecDeque<TangleId>,
    pub inventory_end: Option<u64>,
    /// Other tangles to offer, and when the next offers go out.
    pub offers: BTreeSet<TangleId>,
    pub offer_time: Duration,
    pub confirmations: Vec<TangleId>,
    /// The tangle that the peer's next `Open` hands off.
    pub announced_handoff: Option<TangleId>,
}

/// Which way a replica channel carries posts. A relay that is about to drop its copy gets none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Direction {
    Both,
    Inbound,
    /// Such a channel never counts as synced.
    Outbound,
}

/// The relation of one tangle to one other relay, while there is a channel or an open offer.
#[derive(Debug)]
pub(super) struct Replica {
    pub relay: RelayId,
    pub channel: Option<ChannelId>,
    /// Whether this relay has got everything that the peer had when `channel` was opened.
    pub is_synced: bool,
    pub direction: Direction,
    /// The durable count here when `channel` was opened.
    pub opened_count: u32,
    /// The peer's checkpoint, until this relay has its posts, and whether it came in an inventory.
    pub offer: Option<(Offer, bool)>,
}

#[derive(Debug)]
pub(super) struct TangleState {
    pub homes: CachedHomes,
    /// Whether the log has durable posts. It spares scans a lookup in the store.
    pub has_posts: bool,
    /// The targets at the last scan.
    pub targets: RelaySet,
    /// The targets that may lack posts: they have not yet confirmed an offer.
    pub unconfirmed: RelaySet,
    pub peers: Vec<Replica>,
    /// The epoch in which this relay, or one that it then caught up with, was current; 0 if there is none.
    pub current_epoch: u64,
    /// The lowest readiness of any channel or watcher. `Current` means that none waits.
    pub readiness: Readiness,
    /// Since when a device waits for the tangle to become current.
    pub waiting_time: Option<Duration>,
    /// The number of sessions that this relay authenticates by this identity log.
    pub watcher_count: u32,
    /// Whether posts were lost to a damaged record and have not been fetched again.
    pub is_damaged: bool,
    /// Whether the tangle holds one of the slots for background transfers, or waits for one.
    pub is_transferring: bool,
    pub is_queued: bool,
    /// The time of the last commit or new channel.
    pub activity_time: Duration,
    /// The time at which the tangle was last served, or offered by a relay that wants it here.
    pub demand_time: Duration,
    /// No channel is opened before this time, after one has failed.
    pub retry_time: Duration,
    pub review_time: Option<Duration>,
}

impl Default for TangleState {
    fn default() -> Self {
        Self {
            homes: CachedHomes::default(),
            has_posts: false,
            targets: RelaySet::new(),
            unconfirmed: RelaySet::new(),
            peers: Vec::new(),
            current_epoch: 0,
            readiness: Readiness::Current,
            waiting_time: None,
            watcher_count: 0,
            is_damaged: false,
            is_transferring: false,
            is_queued: false,
            activity_time: Duration::ZERO,
            demand_time: Duration::ZERO,
            retry_time: Duration::ZERO,
            review_time: None,
        }
    }
}

impl TangleState {
    pub fn find_replica(&self, relay: RelayId) -> Option<&Replica> {
        self.peers.iter().find(|peer| peer.relay == relay)
    }

    pub fn get_or_add_replica(&mut self, relay: RelayId) -> &mut Replica {
        let index = self.peers.iter().position(|peer| peer.relay == relay).unwrap_or_else(|| {
            self.peers.reserve_exact(1);
            self.peers.push(Replica {
                relay,
                channel: None,
                is_synced: false,
                direction: Direction::Both,
                opened_count: 0,
                offer: None,
            });
            self.peers.len() - 1
        });
        &mut self.peers[index]
    }

    pub fn get_channel(&self, relay: RelayId) -> Option<ChannelId> {
        self.find_replica(relay)?.channel
    }

    /// Tells whether a channel is still in its first transfer.
    pub fn is_fetching(&self) -> bool {
        self.peers.iter().any(|peer| peer.channel.is_some() && !peer.is_synced)
    }
}
