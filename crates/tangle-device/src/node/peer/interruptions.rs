//! Counts the long transfers that a live peer has left unfinished.

use std::collections::BTreeMap;

use tangle_core::{PublicKey, TangleId};
use tangle_sync::Engine;

use super::live::{LiveChannel, LivePeer};

/// A transfer of up to this size may be that of a live post or a new channel, and does not count as interrupted.
const MAX_LIVE_TRANSFER_BYTES: u64 = 8 * 1024;

impl LiveChannel {
    /// The overlay replaces a peer that leaves, so a channel may still be opening when the next one leaves.
    fn has_long_transfer(&self, engine: &Engine) -> bool {
        engine.get_stream_offsets(self.id).filter(|_| self.is_usable(engine)).is_some_and(|offsets| {
            (!offsets.is_synced || offsets.is_receiving_posts)
                && offsets.sent_bytes + offsets.committed_bytes > MAX_LIVE_TRANSFER_BYTES
                || (offsets.has_commit_acks || self.is_commit_pending)
                    && offsets.sent_bytes > offsets.acknowledged_bytes + MAX_LIVE_TRANSFER_BYTES
        })
    }
}

/// The transfers that ended with their connection, and that the same peer has not resumed.
#[derive(Default)]
pub(super) struct Interruptions {
    total_count: u64,
    /// The peer and the sequence number of each tangle's latest interruption.
    tangles: BTreeMap<TangleId, (PublicKey, u64)>,
}

impl Interruptions {
    /// Returns the highest sequence number of any interruption that has not been resumed, or 0.
    pub fn get_last_number(&self) -> u64 {
        self.tangles.values().map(|(_, number)| *number).max().unwrap_or(0)
    }

    pub fn record_transfers(&mut self, engine: &Engine, key: PublicKey, live: &LivePeer) {
        let channels = live.channels.iter().filter(|_| !live.is_peer_stalled);
        for (&tangle, _) in channels.filter(|(_, channel)| channel.has_long_transfer(engine)) {
            self.total_count += 1;
            self.tangles.insert(tangle, (key, self.total_count));
        }
    }

    pub fn remove_resumed(&mut self, key: PublicKey, live: &LivePeer) {
        self.tangles.retain(|tangle, (peer_key, _)| *peer_key != key || !live.channels.contains_key(tangle));
    }
}
