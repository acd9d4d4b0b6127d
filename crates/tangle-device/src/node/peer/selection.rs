//! The rule by which a device selects its peers for one tangle.
//!
//! A device selects a parent: a follower with a lower key, where each passes the other's read check. Every reader but
//! the one with the lowest key has such a peer, so the selections form a spanning tree without any agreement.

use std::time::Duration;

use tangle_core::PublicKey;

/// A device without a parent keeps this many declined channels open, on which a later grant takes effect at once.
const MAX_DECLINED_CHANNELS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChannelState {
    Disconnected,
    Unopened,
    /// The peer's `Synced` has yet to arrive.
    Syncing,
    /// Posts pass in both directions.
    Forwarding,
    /// An end fails the other's read check, or the peer does not serve the channel.
    Declined,
}

/// Another device that follows the tangle.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub key: PublicKey,
    pub state: ChannelState,
    /// Since when this device selects it.
    pub selection_time: Option<Duration>,
    /// It has declined, and is not tried again before this time.
    pub retry_time: Duration,
}

#[derive(Default)]
pub(super) struct Selection {
    pub selected_keys: Vec<PublicKey>,
    /// The disconnected candidates of which the device needs one.
    pub dial_candidates: Vec<Candidate>,
}

pub(super) fn select_peers(now: Duration, own_key: PublicKey, mut candidates: Vec<Candidate>) -> Selection {
    // The oldest selection comes first, so that the tree changes only where it breaks.
    candidates.sort_by_key(|candidate| (candidate.key > own_key, candidate.selection_time.unwrap_or(Duration::MAX)));
    let filter_by_state = |state| candidates.iter().filter(move |candidate| candidate.state == state);
    let (parents, children): (Vec<&Candidate>, Vec<_>) =
        filter_by_state(ChannelState::Forwarding).partition(|candidate| candidate.key < own_key);
    let is_isolated = parents.is_empty() && children.is_empty();
    let is_eligible = |candidate: &&Candidate| is_isolated || candidate.key < own_key;

    let mut selected: Vec<_> =
        filter_by_state(ChannelState::Syncing).filter(|candidate| candidate.selection_time.is_some()).collect();
    let is_awaiting_answer = selected.iter().any(is_eligible);
    let mut dial_candidates = Vec::new();
    if let Some(parent) = parents.first() {
        selected.push(parent);
    } else {
        // A peer with a higher key substitutes for the parent until another one selects this device.
        if children.iter().all(|child| child.selection_time.is_some()) {
            selected.extend(children.first());
        }
        selected.extend(filter_by_state(ChannelState::Declined).filter(is_eligible).take(MAX_DECLINED_CHANNELS));
        // Candidates are tried one at a time, so that a backlog is transferred once.
        if !is_awaiting_answer {
            let mut unopened = filter_by_state(ChannelState::Unopened).filter(is_eligible);
            match unopened.find(|candidate| candidate.retry_time <= now) {
                Some(candidate) => selected.push(candidate),
                None => dial_candidates.extend(filter_by_state(ChannelState::Disconnected).filter(is_eligible)),
            }
        }
    }
    Selection { selected_keys: selected.into_iter().map(|candidate| candidate.key).collect(), dial_candidates }
}
