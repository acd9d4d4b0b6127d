//! The engine's records of channels, connections and tangles.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use smallvec::SmallVec;
use tangle_core::{PostDecoder, PostEncoder, ReadAccess, TangleId};
use tangle_store::Source;

use super::credit::StreamCredit;
use super::inbox::Inbox;
use super::ranges::RangeQueue;
use super::shared::SharedEntries;
use super::types::{ConnectionStatistics, Readiness};
use super::window::NetworkWindow;
use crate::message::{Access, ChannelId, Features, Reader, ShortDigest, SyncStatus};
use crate::node::{ConnectionId, Salt};
use crate::reconcile::Reconciler;

/// The engine's own name for a channel, never reused. It is also the channel's [`Source`] in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ChannelKey(pub u64);

impl ChannelKey {
    /// Smaller sources belong to the engine's owner.
    pub const FIRST: Self = Self(1 << 63);

    pub fn to_source(self) -> Source {
        Source(self.0)
    }

    pub fn from_source(source: Source) -> Self {
        Self(source.0)
    }
}

pub(super) struct Channel {
    pub id: ChannelId,
    pub tangle: TangleId,
    pub reader: Reader,
    pub features: Features,
    pub access: ReadAccess,
    /// Whether `access` rises with a grant that is not on disk yet. Until then nothing is announced.
    pub is_access_pending: bool,
    pub scope: Scope,
    pub readiness: Readiness,
    pub phase: Phase,
    /// An acceptor's reconciliation whose result the opener has yet to check. It resumes if the check fails.
    pub tentative_reconciliation: Option<Box<Reconciliation>>,
    pub shared: SharedEntries,
    pub delivery: Delivery,
    pub outbound: Outbound,
    pub inbound: Inbound,
}

/// Which posts a channel sends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// All that the peer may read.
    Readable,
    Nothing,
    /// The revocation with this log index, and its causal past.
    Revocation(u32),
}

/// How far a channel is in finding its difference.
pub(super) enum Phase {
    /// The opener awaits the first answer, and may send its unconfirmed posts meanwhile.
    Opening {
        snapshot: Box<Snapshot>,
        sends_early: bool,
    },
    /// The acceptor keeps the `Open` until its tangle is no longer [`Readiness::Syncing`], or until its turn to refill.
    Deferred(Box<DeferredOpen>),
    Reconciling(Box<Reconciliation>),
    Streaming,
}

/// The log prefix that one end compares.
#[derive(Clone, Copy)]
pub(super) struct Snapshot {
    pub count: u32,
    pub salt: Salt,
}

pub(super) struct DeferredOpen {
    pub salt: Salt,
    pub count: u32,
    pub digest: ShortDigest,
    pub hint: Vec<u8>,
    pub will_send_synced: bool,
}

pub(super) struct Reconciliation {
    pub reconciler: Reconciler,
    pub count: u32,
    pub round_trips: u32,
}

/// How live posts reach the peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Delivery {
    Direct,
    /// Through this channel until it has caught up, then by [`Delivery::Broadcast`].
    Proxied,
    /// As a member of its connection's [`BroadcastGroup`].
    Broadcast,
}

#[derive(Default)]
pub(super) struct Outbound {
    /// Entries to send, ascending.
    pub queue: RangeQueue,
    /// Entries that the peer lacks and may not read at present.
    pub withheld: RangeQueue,
    /// Every entry below this index is queued, withheld, known to the peer or left to the reconciliation.
    pub cursor: u32,
    /// `Synced` is due once no queued entry is below this index.
    pub synced_index: u32,
    pub announced: Option<SyncStatus>,
    /// Whether the first `Synced` is implied, because the `Open` said that none follows.
    pub is_synced_implied: bool,
    pub encoder: Option<Box<PostEncoder>>,
    pub sent_bytes: u64,
    pub acknowledged_bytes: u64,
    pub limit_bytes: u64,
    pub is_refused: bool,
    /// Whether the channel is in its connection's `live_channels` or `ready_channels`.
    pub is_scheduled: bool,
}

#[derive(Default)]
pub(super) struct Inbound {
    /// `None` between streams, and while a job has it.
    pub decoder: Option<Box<PostDecoder>>,
    pub inbox: Option<Box<Inbox>>,
    /// What awaits the store, oldest first.
    pub pending: VecDeque<PendingInput>,
    pub received_bytes: u64,
    pub committed_bytes: u64,
    pub acknowledged_bytes: u64,
    pub limit_bytes: u64,
    pub has_peer_synced: bool,
    pub is_refusing: bool,
    pub is_revocation_upload: bool,
    pub credit: Option<Box<StreamCredit>>,
}

pub(super) enum PendingInput {
    /// A submission, with the bytes that it counts against the window.
    Posts(u32),
    Synced(SyncStatus),
}

impl Channel {
    pub fn is_streaming(&self) -> bool {
        matches!(self.phase, Phase::Streaming)
    }

    /// Tells whether both directions have completed their first transfer.
    pub fn is_finished(&self) -> bool {
        (self.outbound.announced.is_some() || self.outbound.is_refused) && self.has_finished_receiving()
    }

    pub fn has_finished_receiving(&self) -> bool {
        self.inbound.has_peer_synced || self.inbound.is_refusing
    }

    pub fn is_delivered(&self) -> bool {
        let outbound = &self.outbound;
        self.is_streaming()
            && !outbound.is_refused
            && outbound.queue.is_empty()
            && outbound.acknowledged_bytes == outbound.sent_bytes
    }

    pub fn get_status(&self) -> SyncStatus {
        let access = match self.access {
            ReadAccess::Full => Access::Full,
            ReadAccess::Past(_) => Access::Removed,
            ReadAccess::None => Access::None,
        };
        SyncStatus { access, is_current: self.readiness == Readiness::Current }
    }
}

#[derive(Default)]
pub(super) struct Connection {
    /// By `(is_opener, number)`.
    pub channels: BTreeMap<(bool, u64), ChannelKey>,
    pub next_channel_number: u64,
    /// Caught-up channels with new posts, which are served first.
    pub live_channels: VecDeque<ChannelKey>,
    /// The other channels with something to send, in round-robin order.
    pub ready_channels: VecDeque<ChannelKey>,
    /// Tangles whose broadcast group on this connection has something to send.
    pub ready_groups: VecDeque<TangleId>,
    pub unfinished_channels: BTreeSet<ChannelKey>,
    /// Whether an unfinished channel has advanced since the last stall check.
    pub has_progressed: bool,
    pub window: NetworkWindow,
    pub has_large_window: bool,
    pub statistics: ConnectionStatistics,
}

/// The channels of one tangle.
#[derive(Default)]
pub(super) struct Subscribers {
    /// The channels that are not in a group.
    pub channels: BTreeSet<ChannelKey>,
    /// Ascending by link. Most tangles have one or two, for which a tree node would take ten times the memory.
    pub groups: Vec<BroadcastGroup>,
}

impl Subscribers {
    pub fn list_all_channels(&self) -> Vec<ChannelKey> {
        self.channels.iter().chain(self.groups.iter().flat_map(|group| &group.members)).copied().collect()
    }
}

/// The caught-up channels of one tangle on one gateway's link, which share each live post.
pub(super) struct BroadcastGroup {
    pub link: ConnectionId,
    /// Ascending.
    pub members: SmallVec<[ChannelKey; 4]>,
    /// Consecutive log ranges to send, each with the number of the member that uploaded it.
    pub queue: VecDeque<(Range<u32>, Option<u64>)>,
}
