//! What the owner of an [`Engine`](super::Engine) passes in and gets back.

use tangle_core::{Post, PostId, TangleId, UnsupportedPost};
use tangle_store::{Store, StoreEvent};

use crate::message::{BacklogPosition, ChannelId, CloseReason, Features, Reader, Refusal, SyncStatus};
use crate::node::Salt;

/// How far this end has caught up on a tangle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    /// An accepted channel takes posts, but its `Open` is not answered yet. Channels between relays never use this,
    /// because two relays would wait for each other.
    Syncing,
    /// Like `Unconfirmed`, for a copy that may be far behind. Openers that are ahead of it take turns to refill it.
    Behind,
    /// The channel passes on the posts that this end has, and sends no `Synced` yet.
    Unconfirmed,
    /// Like `Behind`, but the channel reports `is_current: false`.
    Stale,
    Current,
}

/// The parameters of [`Engine::open_channel`](super::Engine::open_channel).
#[derive(Clone, Debug)]
pub struct OpenOptions {
    pub tangle: TangleId,
    /// The peer, as a reader of what this end sends.
    pub reader: Reader,
    pub salt: Salt,
    /// Whether the `Open` names the tangle by [`blind_tangle_id`](crate::blind_tangle_id), as between devices.
    pub is_blinded: bool,
    /// The log index from which the peer is expected to lack nearly everything, such as the first own post without a
    /// receipt. The checkpoint covers the entries before it, and the others are sent without waiting for an answer.
    /// A wrong value costs bytes but never correctness.
    pub first_unconfirmed_index: Option<u32>,
    /// The number of channels that are opened together, which share the first window.
    pub batch_size: usize,
    /// Adds a reconciliation hint, which loads the graph. For tangles that were active just before the disconnect.
    pub has_hint: bool,
    /// Whether the peer needs this end's `Synced`: true for replicas and direct peers, false towards a gateway.
    pub always_sends_synced: bool,
    pub readiness: Readiness,
}

/// The further parameters of [`Engine::open_paged_channel`](super::Engine::open_paged_channel).
#[derive(Clone, Debug, Default)]
pub struct PageOptions {
    /// Whether the first page fills a screen, as the open feed's should.
    pub is_large: bool,
    pub resumption: Option<Resumption>,
}

/// Continues an interrupted download without a reconciliation. A wrong value costs time but never correctness.
#[derive(Clone, Debug)]
pub struct Resumption {
    /// From the last [`PageEvent::Advanced`].
    pub position: BacklogPosition,
    /// The entries that must not wait for the end of the download to be uploaded.
    pub upload_indexes: Vec<u32>,
}

/// What a download that starts with the newest page has brought.
#[derive(Debug)]
pub enum PageEvent {
    /// Posts are about to arrive ahead of the feed's control posts. `key_posts` have the envelopes and links of their epochs,
    /// and are neither verified nor stored.
    Started { key_posts: Vec<Post> },
    /// A page is on disk.
    Committed,
    /// All that `position` covers is on disk. `has_control_posts` tells whether that includes all of the peer's.
    Advanced { position: BacklogPosition, has_control_posts: bool },
    /// A resumed download has ended, and so has its channel. The next one must be opened without a [`Resumption`].
    Finished,
}

/// The parameters of [`Engine::accept_channel`](super::Engine::accept_channel).
#[derive(Clone, Debug)]
pub struct AcceptOptions {
    /// The tangle's real ID, also if the `Open` was blinded.
    pub tangle: TangleId,
    pub reader: Reader,
    pub salt: Salt,
    /// The peer's own features if it is a gateway, which takes live posts as broadcasts.
    pub gateway_features: Option<Features>,
    pub readiness: Readiness,
}

/// Decoded, unverified posts that a peer wants to store here.
pub struct Upload<'a> {
    pub channel: ChannelId,
    pub tangle: &'a TangleId,
    pub uploader: &'a Reader,
    /// What goes to the store. The admission may withhold posts, and add those that it withheld earlier.
    pub posts: &'a mut Vec<Post>,
    /// The size of the bodies that the peer supplies for posts that are stored already.
    pub body_bytes: u64,
    /// Whether the peer has no further chunk queued.
    pub is_last: bool,
    /// See [`Features::REVOCATION_UPLOAD`](crate::Features::REVOCATION_UPLOAD).
    pub is_revocation_upload: bool,
    /// See [`Features::FINAL_HEADS`](crate::Features::FINAL_HEADS).
    pub can_name_final_heads: bool,
    /// What the peer has named on this channel.
    pub final_heads: Option<&'a [PostId]>,
}

/// Decides whether an upload goes to the store. A refusal ends the uploads of that channel. If a read
/// is parked, the call is repeated, so it reads before it changes anything. For bodies it must not read.
pub type Admission<'a> = dyn FnMut(&mut Store, &mut Upload) -> Result<(), Refusal> + 'a;

/// The [`Admission`] of a device, which takes every valid post.
pub fn admit_all(_: &mut Store, _: &mut Upload) -> Result<(), Refusal> {
    Ok(())
}

/// An output of the engine.
#[derive(Debug)]
pub enum EngineEvent {
    /// Every event of the store, after the engine has acted on it.
    Store(StoreEvent),
    /// The peer sent `Synced`, and all posts before that message are on disk here. Repeated when `status` changes.
    Synced { channel: ChannelId, tangle: TangleId, status: SyncStatus },
    /// On a channel that this end opened: the difference is known, and the peer has committed all that was to be
    /// sent. Repeated after later posts and bodies.
    /// See also [`Engine::is_delivered`](super::Engine::is_delivered).
    Delivered { channel: ChannelId, tangle: TangleId },
    /// The peer takes no more posts on this channel. To try again, close it and open another.
    Refused { channel: ChannelId, tangle: TangleId, refusal: Refusal },
    /// The peer or the engine ended the channel. Channels that the owner ends, by `close_channel` or
    /// `remove_connection`, are not reported.
    Closed { channel: ChannelId, tangle: TangleId, reason: CloseReason },
}

/// The offsets in a channel's two streams of `Posts` data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamOffsets {
    pub sent_bytes: u64,
    /// The part of `sent_bytes` that the peer has reported as committed.
    pub acknowledged_bytes: u64,
    /// The received bytes whose posts are committed here.
    pub committed_bytes: u64,
    /// The bodies and parts that answers have carried, in both directions.
    pub content_bytes: u64,
    /// Whether the peer reports every commit, so that `acknowledged_bytes` reaches `sent_bytes`.
    pub has_commit_acks: bool,
    /// Whether the peer answers `SyncedRequest`.
    pub can_request_synced: bool,
    /// Whether both ends have sent their first `Synced`, and this end has committed the posts before the peer's.
    pub is_synced: bool,
    /// Whether the peer's last chunk did not end its stream.
    pub is_in_stream: bool,
    /// Whether `is_in_stream` holds, or received posts await their commit.
    pub is_receiving_posts: bool,
    /// Whether the peer has this end's whole log once it has committed `sent_bytes`.
    pub has_sent_log: bool,
    /// No log entry below this index waits to be sent. It is 0 until the difference is known.
    pub first_unsent_index: u32,
    pub log_length: u32,
}

/// Counters of one connection. They omit the channels of identity logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ConnectionStatistics {
    pub posts_sent: u64,
    pub posts_received: u64,
    /// The most round trips that one channel opened by this end needed to find its difference.
    pub round_trips: u32,
    /// The last post of a later release that the peer sent. Its descendants stay held.
    pub unsupported_post: Option<UnsupportedPost>,
}
