//! Acting on the store's events: a post is forwarded only once it is durable.

use std::ops::Range;

use tangle_core::TangleId;
use tangle_store::StoreEvent;

use super::state::{ChannelKey, Phase};
use super::{Engine, EngineEvent};
use crate::message::CloseReason;
use crate::node::Io;

impl Engine {
    /// Returns whether there was an event.
    pub(super) fn handle_store_events(&mut self, io: &mut dyn Io) -> bool {
        let mut has_events = false;
        while let Some(event) = self.store.poll_event() {
            has_events = true;
            match &event {
                StoreEvent::Committed { tangle, range, source, .. } if self.has_channels(tangle) => {
                    self.recheck_access(io, tangle, range);
                    self.forward_range(io, tangle, range, ChannelKey::from_source(*source));
                }
                StoreEvent::Ingested { source, report, .. } => {
                    let key = ChannelKey::from_source(*source);
                    self.run_or_abort(io, key, |engine, io| engine.handle_ingested(io, key, report));
                }
                StoreEvent::Damaged { tangle, .. } => self.close_tangle(io, tangle, CloseReason::Resync),
                StoreEvent::Loaded { tangle } => self.parked.loaded_tangles.push(*tangle),
                _ => {}
            }
            self.events.push_back(EngineEvent::Store(event));
        }
        has_events
    }

    /// Repeats the read check of every channel if `range` has a control post.
    fn recheck_access(&mut self, io: &mut dyn Io, tangle: &TangleId, range: &Range<u32>) {
        if let Ok(Some(graph)) = self.store.get_graph(tangle)
            && graph.iterate_control_posts(range.clone()).next().is_none()
        {
            return;
        }
        for key in self.list_channel_keys(tangle) {
            self.run_or_abort(io, key, |engine, io| engine.update_access(io, key));
        }
    }

    fn forward_range(&mut self, io: &mut dyn Io, tangle: &TangleId, range: &Range<u32>, source: ChannelKey) {
        self.enqueue_broadcast(tangle, range, source);
        let Some(subscribers) = self.subscribers.get(tangle) else { return };
        for key in subscribers.channels.iter().copied().collect::<Vec<_>>() {
            let Some(channel) = self.channels.get_mut(&key) else { continue };
            // A deferred channel takes its snapshot later.
            if matches!(channel.phase, Phase::Deferred(_)) || range.end <= channel.outbound.cursor {
                continue;
            }
            let unplanned = range.start.max(channel.outbound.cursor)..range.end;
            channel.outbound.cursor = range.end;
            if key != source {
                self.run_or_abort(io, key, |engine, _| engine.enqueue_range(key, unplanned));
            }
        }
    }
}
