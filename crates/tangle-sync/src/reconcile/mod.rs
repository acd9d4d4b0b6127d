//! Finds the difference of two causally closed sets when the opener's checkpoint matches no prefix of the acceptor's
//! log. The engine carries the messages without reading them.

use std::collections::BTreeSet;
use std::ops::Range;

use tangle_core::{Graph, PostId};

use crate::message::ShortDigest;
use crate::node::Salt;

/// One end's set: the first `count` entries of a log. The graph may grow between calls; `count` stays the same.
#[derive(Clone, Copy)]
pub struct LogPrefix<'a> {
    pub graph: &'a Graph,
    pub count: u32,
}

/// What the `Open` says about the opener's set. `digest` is `shorten_digest` of its checkpoint.
pub struct OpenerSummary<'a> {
    pub count: u32,
    pub digest: ShortDigest,
    pub hint: &'a [u8],
}

/// The result of one input.
#[derive(Debug, Default)]
pub struct Step {
    /// To send in order, each below `MAX_FRAME_BYTES - 64`. The acceptor's first step has at least one.
    pub messages: Vec<Vec<u8>>,
    /// The ascending log ranges that the peer lacks. It ends this end's part: the engine drops the reconciler, sends
    /// the posts after `messages`, and ignores later messages. An acceptor ends only once `messages` let the opener end.
    pub difference: Option<Vec<Range<u32>>>,
}

/// The peer sent a malformed or impossible message, or exceeded a limit.
#[derive(Debug, thiserror::Error)]
#[error("reconciliation failed: {0}")]
pub struct ReconcileError(pub &'static str);

/// Returns the `hint` of an `Open` for a recently active tangle.
pub fn create_hint(_set: LogPrefix, _salt: &Salt) -> Vec<u8> {
    Vec::new()
}

/// One end of a reconciliation.
pub struct Reconciler {
    has_sent_ids: bool,
    peer_ids: BTreeSet<PostId>,
}

impl Reconciler {
    /// Starts the acceptor's end. The opener's set may be larger, and `set` may be empty or a prefix of it.
    pub fn start_acceptor(
        set: LogPrefix,
        _salt: &Salt,
        _opener: &OpenerSummary,
    ) -> Result<(Self, Step), ReconcileError> {
        let reconciler = Self { has_sent_ids: true, peer_ids: BTreeSet::new() };
        Ok((reconciler, Step { messages: list_ids(set), difference: None }))
    }

    /// Starts the opener's end, when the acceptor's first message has arrived.
    pub fn start_opener(_salt: &Salt) -> Self {
        Self { has_sent_ids: false, peer_ids: BTreeSet::new() }
    }

    pub fn handle_message(&mut self, set: LogPrefix, message: &[u8]) -> Result<Step, ReconcileError> {
        let ids: Vec<PostId> = postcard::from_bytes(message).map_err(|_| ReconcileError("malformed ID list"))?;
        if !ids.is_empty() {
            self.peer_ids.extend(ids);
            return Ok(Step::default());
        }
        let missing = (0..set.count).filter(|&index| !self.peer_ids.contains(&set.graph.get_id(index)));
        let difference = Some(missing.map(|index| index..index + 1).collect());
        Ok(Step { messages: if self.has_sent_ids { Vec::new() } else { list_ids(set) }, difference })
    }
}

fn list_ids(set: LogPrefix) -> Vec<Vec<u8>> {
    let ids: Vec<PostId> = (0..set.count).map(|index| set.graph.get_id(index)).collect();
    ids.chunks(8192).chain([&[][..]]).map(|chunk| crate::message::encode_value(&chunk).into_vec()).collect()
}
