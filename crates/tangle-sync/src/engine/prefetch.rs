//! Loads the state of several tangles or channels into the CPU cache. See [`PrefetchBatch`].

use tangle_core::{IdentityId, PrefetchBatch, TangleId};

use super::Engine;
use crate::message::ChannelId;

impl Engine {
    /// Precedes [`accept_channel`](Self::accept_channel) for each tangle, by a key of the paired identity.
    pub fn prefetch_opens(&self, opens: &PrefetchBatch<(TangleId, IdentityId)>) {
        let tangles = opens.filter_map(|(tangle, _)| Some(tangle));
        self.store.prefetch_tangles(&tangles);
        self.channels.prefetch_tangles(&tangles);
        self.subscribers.prefetch_tangles(&tangles);
        self.readers.prefetch_readers(opens);
    }

    /// Precedes changes to the broadcast groups of `tangles`.
    pub fn prefetch_groups(&self, tangles: &PrefetchBatch<TangleId>) {
        let subscribers = self.subscribers.prefetch_tangles(tangles);
        subscribers.load_fields(|subscribers| subscribers.prefetch_groups());
    }

    /// Precedes the ends of `channels`.
    pub fn prefetch_closes(&self, channels: &PrefetchBatch<ChannelId>) {
        self.subscribers.prefetch_members(&self.channels.prefetch_identities(channels));
    }

    /// Precedes any call that names one of `channels`.
    pub fn prefetch_channels(&self, channels: &PrefetchBatch<ChannelId>) {
        self.channels.prefetch_slots(channels).load_fields(|channel| channel.prefetch_fields());
    }
}
