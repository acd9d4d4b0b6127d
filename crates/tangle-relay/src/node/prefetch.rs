//! Loads the table entries that the next frames need into the CPU cache. See [`PrefetchBatch`].

use bytes::Bytes;
use tangle_core::PrefetchBatch;
use tangle_sync::{ConnectionId, FrameSubject};

use super::RelayNode;

impl RelayNode {
    pub(super) fn prefetch_frames<'a>(&self, frames: impl Iterator<Item = (ConnectionId, &'a Bytes)>) {
        let (mut proxied_opens, mut device_opens) = (PrefetchBatch::default(), PrefetchBatch::default());
        let mut broadcasts = PrefetchBatch::default();
        let [mut channels, mut closes] = [(); 2].map(|()| PrefetchBatch::default());
        for (connection, frame) in frames {
            match FrameSubject::from_frame(connection, frame) {
                Some(FrameSubject::ProxiedOpen(tangle, identity)) => proxied_opens.push((tangle, identity)),
                Some(FrameSubject::Open(tangle)) => device_opens.push((tangle, connection)),
                Some(FrameSubject::Broadcast(tangle)) => broadcasts.push(tangle),
                Some(FrameSubject::Channel(channel)) => channels.push(channel),
                Some(FrameSubject::Close(channel)) => closes.push(channel),
                None => {}
            }
        }
        let gateway = &self.roles.gateway;
        if !device_opens.is_empty() {
            gateway.prefetch_opens(&device_opens).load_fields(|open| proxied_opens.push(open));
        }
        if !proxied_opens.is_empty() {
            self.roles.replication.prefetch_states(&proxied_opens.filter_map(|(tangle, _)| Some(tangle)));
            self.engine.prefetch_opens(&proxied_opens);
        }
        if broadcasts.len() > 1 {
            gateway.prefetch_followers(&broadcasts);
        }
        if closes.len() > 1 {
            self.engine.prefetch_closes(&closes);
        }
        if channels.len() > 1 {
            gateway.prefetch_answers(&channels);
            self.engine.prefetch_channels(&channels);
        }
    }
}
