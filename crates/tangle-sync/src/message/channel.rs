//! The messages of one channel.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tangle_core::{Graph, IdPrefix, KeyProof, PostId, Principal, PrincipalError, PublicKey, SliceId, TangleId};

use super::{Features, FrameError, Refusal, Violation};
use crate::node::Salt;

/// A message on one channel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChannelMessage<'a> {
    Open(#[serde(borrow)] Open<'a>),
    /// A device's `Open` as its gateway passes it to a home, with the salt of the device's `Hello`.
    ProxiedOpen {
        reader: Reader,
        salt: Salt,
        gateway_features: Features,
        open: Open<'a>,
    },
    /// A chunk of a post stream, which counts against the window. After `is_last`, both ends reset their codecs.
    Posts {
        is_last: bool,
        #[serde(serialize_with = "serialize_slice")]
        data: &'a [u8],
    },
    /// Self-contained live posts from a [`Frame::Broadcast`], which do not count against the window.
    BroadcastPosts(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
    Reconcile(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
    /// The sender has sent every post that it held when the channel's difference was known and that `access` permits.
    /// It is repeated when a field changes.
    Synced(SyncStatus),
    /// The receiver has committed the first `committed_bytes` of the `Posts` data and permits `window_bytes` more.
    Ack {
        committed_bytes: u64,
        window_bytes: u64,
    },
    /// Asks for the missing ancestors of held posts.
    Fetch(Vec<PostId>),
    /// From a home to a gateway, which does not pass it on: broadcasts now apply to this channel.
    Live,
    /// The sender discards further posts on this channel. The opposite direction continues.
    Refuse(Refusal),
    Close(CloseReason),
    /// The acceptor's first answer if the channel has only these of the `Open`'s features. Otherwise it has all of them.
    Features(Features),
    /// From a home to a gateway, before `Refuse`: the `Posts` data that the home took on this channel, modulo 2^32.
    Admitted(u32),
    /// Asks for the bodies of the posts with these ID prefixes. One `Bodies` answers it.
    FetchBodies(Vec<IdPrefix>),
    /// The requested bodies in the order of the request. One that the sender lacks or withholds is empty.
    Bodies(#[serde(borrow, serialize_with = "serialize_slices")] Vec<&'a [u8]>),
    /// The sender has now stored the bodies, or more parts, of these posts.
    BodiesAvailable(Vec<IdPrefix>),
    /// From the acceptor: true before its first answer if it lacks bodies, and false once it has stored the opener's.
    FetchingBodies(bool),
    /// Like `FetchBodies`, from a device that has lifted these posts' bans. It also asks for the retained copies.
    FetchRetainedBodies(Vec<IdPrefix>),
    /// Asks for the ascending `slices` of a post's parts. One `Parts` answers it.
    FetchParts {
        post: IdPrefix,
        slices: Vec<SliceId>,
        includes_retained: bool,
    },
    /// Those of the requested slices that the sender has. It has no later one before `next_available`.
    Parts {
        next_available: Option<SliceId>,
        #[serde(borrow, serialize_with = "serialize_slices")]
        slices: Vec<&'a [u8]>,
    },
    /// The sender has a long run of identity posts to send, and waits for `KnownLinks`.
    OfferLinks(LinkOffer),
    /// The sender has these identity posts and their pasts for the feed, though its log may lack them.
    KnownLinks {
        prefixes: Vec<IdPrefix>,
        is_answer: bool,
    },
    /// From a home, after the first chunk of a long stream: the entries that are still to come in it.
    Backlog(u32),
    /// Precedes a request for restored posts, and names the last deletion or removal of each. A receiver that lacks one
    /// answers as if it lacked that post's bytes.
    RequiredErasures(Vec<IdPrefix>),
    /// From a device that can no longer write, before its posts: its latest posts, and some earlier entries.
    FinalHeads(Vec<PostId>),
    /// Between devices: asks for another `Synced`, after the entries that the receiver has now.
    SyncedRequest,
    /// From a home: the posts so far include all that the newest or the requested page needs.
    PageSent,
    /// From a home, before a page: a self-contained post stream with the key posts that open its epochs for the reader.
    PageKeys(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
    /// Ends the home's pause after the newest page. `limit_bytes` replaces the limit of the first window, which suits a page.
    BacklogRequest {
        limit_bytes: u64,
    },
    /// Asks for the last `post_count` messages before the post `before`, or for the newest, ahead of the backlog.
    PageRequest {
        before: Option<PostId>,
        post_count: u32,
    },
    /// From a home: what the receiver has with the posts so far.
    BacklogPosition {
        position: BacklogPosition,
        has_control_posts: bool,
    },
    /// The acceptor's first answer if it continues from the position in the `Open`'s hint.
    Resumed,
    /// A message of a later release. A gateway passes it on, and the receiver skips it.
    #[serde(other)]
    Unknown,
}

/// How far a download of a feed of post format 2 has come in a home's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogPosition {
    /// The receiver has all of these entries.
    pub entries: PrefixDigest,
    /// It has the feed's control posts among these, with their pasts.
    pub controls: PrefixDigest,
}

/// The first `count` entries of a log, with the result of [`Graph::get_content_digest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixDigest {
    pub count: u32,
    pub digest: [u8; 32],
}

/// The posts of one identity that a channel has yet to carry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkOffer {
    pub identity: TangleId,
    /// Their heads, and a sample of the others.
    pub ids: Vec<PostId>,
    /// Their size. The receiver copies at most this much from its identity log, and a gateway counts it as an upload.
    pub byte_count: u64,
    /// Set by a gateway if `identity` is the device's. The home then fetches that log before it answers.
    pub is_own_log: bool,
}

/// The first message of a channel.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Open<'a> {
    /// The tangle's ID or, between devices, the result of [`blind_tangle_id`].
    pub tangle: TangleId,
    /// The length of the log prefix that the opener offers as its checkpoint.
    pub count: u32,
    pub digest: ShortDigest,
    /// The binary logarithm of the bytes that the acceptor may send before the first `Ack`.
    pub window_log2: u8,
    /// Whether the opener sends `Synced` even if the checkpoint matches, as it does after posts beyond its checkpoint.
    pub will_send_synced: bool,
    /// What the opener offers to use on this channel, from the acceptor's first answer on.
    pub features: Features,
    /// Reconciliation data that saves a round trip if the checkpoint does not match; usually empty.
    pub hint: &'a [u8],
}

/// A checkpoint's digest, keyed with the connection's salt so that nobody can prepare a collision.
pub type ShortDigest = [u8; 8];

/// Who reads from a channel, which decides the posts that it may carry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reader {
    /// A relay in the roster, which reads everything.
    Relay,
    /// A live key.
    Key(Arc<Principal>),
    /// A revoked key. It reads its own identity log and nothing else.
    RevokedKey { identity: TangleId, key: PublicKey },
    /// A key whose revocation only unreachable relays could have. It uploads like a live key, and reads no feed.
    UnconfirmedKey(Arc<Principal>),
}

impl Reader {
    /// Tells whether this is a live key of a level that can sign revocations.
    pub fn may_revoke(&self) -> bool {
        matches!(self, Self::Key(principal) | Self::UnconfirmedKey(principal) if principal.level > tangle_core::KeyLevel::App)
    }

    /// Authenticates `key` by the local copy of the log of `identity`, and by `key_proof` if that copy lacks the key.
    /// Returns `None` if neither adds it.
    pub fn authenticate(
        identity: TangleId,
        key: PublicKey,
        identity_log: &Graph,
        key_proof: Option<&KeyProof>,
    ) -> Option<Self> {
        match key_proof.map_or_else(|| identity_log.get_principal(&key), |proof| proof.authenticate(Some(identity_log)))
        {
            _ if identity_log.is_feed() => None,
            Ok(principal) => Some(Self::Key(Arc::new(principal))),
            Err(PrincipalError::Revoked) => Some(Self::RevokedKey { identity, key }),
            Err(PrincipalError::Unknown) => None,
        }
    }
}

/// What the sender of [`ChannelMessage::Synced`] lets the receiver read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    Full,
    /// The receiver was removed, and gets its revocation with that post's causal past.
    Removed,
    None,
}

/// The content of [`ChannelMessage::Synced`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncStatus {
    pub access: Access,
    /// Whether the sender has caught up. If not, it claims nothing about missing posts.
    pub is_current: bool,
}

/// Why a channel ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CloseReason {
    #[error("the channel is no longer needed")]
    Finished,
    /// The route, the access or the log changed, or the consumer was slow.
    #[error("the channel must be opened again")]
    Resync,
    #[error("the peer does not follow this tangle")]
    NotFollowed,
    #[error("the channel made no progress before the timeout")]
    TimedOut,
    #[error("the connection was lost")]
    Disconnected,
    #[error("the channel was refused: {0}")]
    Refused(Refusal),
    #[error("protocol violation: {0}")]
    ProtocolViolation(Violation),
    #[error("the peer closed the channel for a reason that this release does not know")]
    #[serde(other)]
    Other,
}

impl<'a> ChannelMessage<'a> {
    /// Decodes `body` without copying posts.
    pub fn decode(body: &'a [u8]) -> Result<Self, FrameError> {
        Ok(postcard::from_bytes(body)?)
    }
}

/// Returns the name of `tangle` on a connection between two devices. Only a peer that knows the ID recognizes it.
pub fn blind_tangle_id(tangle: &TangleId, salt: &Salt) -> TangleId {
    TangleId::from(hash_with_salt(salt, b"tangle name", tangle.as_bytes()))
}

/// Returns the form of a checkpoint's `digest` that goes on the wire.
pub fn shorten_digest(digest: &[u8; 32], salt: &Salt) -> ShortDigest {
    let hash = hash_with_salt(salt, b"checkpoint", digest);
    std::array::from_fn(|index| hash[index])
}

fn hash_with_salt(salt: &Salt, domain: &[u8], value: &[u8; 32]) -> [u8; 32] {
    blake3::Hasher::new_keyed(salt).update(domain).update(value).finalize().into()
}

/// Copies `bytes` at once. The derived code gives the same encoding, byte by byte.
fn serialize_slice<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

fn serialize_slices<S: serde::Serializer>(slices: &[&[u8]], serializer: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Slice<'a>(#[serde(serialize_with = "serialize_slice")] &'a [u8]);
    serializer.collect_seq(slices.iter().map(|slice| Slice(slice)))
}
