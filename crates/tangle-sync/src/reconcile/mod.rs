//! Finds the difference of two causally closed sets when the opener's checkpoint matches no prefix of the acceptor's
//! log. The engine carries the messages without reading them. `docs/specification/reconciliation.md` specifies them.
//!
//! An honest key's posts form a chain, so a set is a vector of chain lengths. The ends exchange sketches of their
//! vectors until one of them decodes the difference. A digest of the intersection checks the result. Hashes of the
//! opener's newest posts reveal a fork among them. If another fork makes the check fail, the same procedure runs again
//! with every post as a chain of its own. A log with many keys first compares its `tail`, which visits none of them.

mod budget;
mod chains;
mod difference;
mod estimator;
mod forks;
mod message;
mod reconciler;
mod sketch;
mod table;
mod tail;

use std::ops::Range;
use std::time::Duration;

use tangle_core::Graph;

pub use budget::ScanBudget;
pub(crate) use message::{decode_position_hint, encode_position_hint};
pub use reconciler::{Reconciler, create_hint};

use crate::message::ShortDigest;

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
    /// The ascending log ranges that the peer lacks, to send after `messages`. It ends this end's part.
    pub difference: Option<Vec<Range<u32>>>,
    /// Whether the opener has yet to check the acceptor's `difference`. It answers with `Synced` if that is right,
    /// and otherwise with a message for this same reconciler.
    pub is_tentative: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReconcileError {
    /// The peer sent a malformed or impossible message, or exceeded a limit.
    #[error("reconciliation failed: {0}")]
    Violation(&'static str),
    #[error("too many large tangles are being compared by post ID")]
    Overloaded { retry_after: Duration },
}

/// The SplitMix64 output function. Its inputs derive from keyed hashes, so it needs no key of its own.
#[inline]
fn hash_word(value: u64) -> u64 {
    crate::mix_bits(value.wrapping_add(0x9e37_79b9_7f4a_7c15))
}

/// Returns the number of bits needed to write `value`.
fn count_bits(value: u64) -> u8 {
    (u64::BITS - value.leading_zeros()) as u8
}
