//! The messages of a reconciliation, and their division into frames.

use serde::{Deserialize, Serialize};

use super::ReconcileError;
use super::chains::Granularity;
use super::forks::RecentChain;
use super::sketch::{Sketch, TagList};
use super::tail::{Tail, TailResult};
use crate::limits::{MAX_RECONCILE_BASE_BYTES, MAX_RECONCILE_BYTES_PER_POST, RECONCILE_FRAGMENT_BYTES};
use crate::message::{BacklogPosition, ShortDigest};

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Offer(Offer),
    /// The sender has decoded the difference. The receiver is to send the last posts of the `requested` chains.
    Result {
        requested: TagList,
        intersection_digest: ShortDigest,
    },
    /// An opener's result that only the acceptor can check. Its `Result` in answer requests only branches of forks.
    Proposal {
        requested: TagList,
        /// `None` if the supposed intersection is not causally closed.
        intersection_digest: Option<ShortDigest>,
        recent: Vec<RecentChain>,
    },
    /// From the acceptor, if its log is the longer one: the opener is to send its `Tail`.
    TailRequest,
    /// The receiver answers with a `TailResult`, or else with an `Offer`.
    Tail(Tail),
    TailResult(TailResult),
}

/// The `hint` of an `Open`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Hint {
    Sketch(Sketch),
    Tail(Tail),
    Position(BacklogPosition),
    /// A hint of a later release, which the acceptor ignores.
    #[serde(other)]
    Unknown,
}

/// Returns the `hint` of an `Open` that continues an interrupted download.
pub(crate) fn encode_position_hint(position: BacklogPosition) -> Vec<u8> {
    encode_message(&Hint::Position(position))
}

pub(crate) fn decode_position_hint(hint: &[u8]) -> Option<BacklogPosition> {
    if let Ok(Hint::Position(position)) = decode_message(hint) { Some(position) } else { None }
}

/// Describes the sender's set. The receiver decodes it, or answers with a larger offer of its own.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Offer {
    pub granularity: Granularity,
    pub count: u32,
    pub digest: ShortDigest,
    pub chain_count: u32,
    pub max_chain_length: u32,
    pub sketch: Sketch,
    /// Empty unless `sketch` is a table that was sized without an estimate.
    pub estimator: Vec<u8>,
    /// Empty unless an opener sends it at [`Granularity::Keys`].
    pub recent: Vec<RecentChain>,
}

/// Returns the size of the largest message that an end with `post_count` posts accepts. Its list always fits the
/// limit of a larger end, so the smaller end describes its set when the other cannot.
pub(super) fn get_message_limit(post_count: u32) -> usize {
    MAX_RECONCILE_BASE_BYTES + MAX_RECONCILE_BYTES_PER_POST * post_count as usize
}

pub(super) fn encode_message(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("messages contain only types that postcard supports")
}

pub(super) fn decode_message<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, ReconcileError> {
    postcard::from_bytes(bytes).map_err(|_| ReconcileError::Violation("the message is malformed"))
}

/// Splits a message into fragments of `RECONCILE_FRAGMENT_BYTES` and a last one that is shorter, possibly empty.
pub(super) fn split_message(message: &[u8]) -> Vec<Vec<u8>> {
    let fragments = message.chunks_exact(RECONCILE_FRAGMENT_BYTES);
    fragments.clone().chain([fragments.remainder()]).map(<[u8]>::to_vec).collect()
}

/// Joins the fragments of `split_message`.
#[derive(Clone, Default)]
pub(super) struct Reassembler(Vec<u8>);

impl Reassembler {
    pub fn add_fragment(&mut self, fragment: &[u8], post_count: u32) -> Result<Option<Message>, ReconcileError> {
        if self.0.len() + fragment.len() > get_message_limit(post_count) {
            return Err(ReconcileError::Violation("the message exceeds the size limit for this tangle"));
        }
        self.0.extend_from_slice(fragment);
        if fragment.len() == RECONCILE_FRAGMENT_BYTES {
            return Ok(None);
        }
        decode_message(&std::mem::take(&mut self.0)).map(Some)
    }
}
