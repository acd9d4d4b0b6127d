//! Uploads confirmed revocations again while a quota refuses their tangle's channel, since the homes may have lost them.
//!
//! A home that has the revocation gets no post by such an upload, so it needs neither receipts nor a stored record.

use std::collections::BTreeMap;

use tangle_core::{Graph, TangleId};
use tangle_sync::{ChannelId, CloseReason, EngineEvent, Io, RefusalCode, Time};

use crate::error::log_failure;
use crate::node::final_heads::RevocationUploader;
use crate::node::{Context, DeviceNode};

#[derive(Default)]
pub(super) struct RepeatedUploads {
    /// By tangle, the log index of the revocation that the next flush uploads.
    due_indexes: BTreeMap<TangleId, u32>,
    channels: BTreeMap<TangleId, ChannelId>,
    finished_channels: Vec<ChannelId>,
}

impl RepeatedUploads {
    pub fn handle_channel_event(&mut self, event: &EngineEvent) {
        if let EngineEvent::Delivered { channel, tangle }
        | EngineEvent::Refused { channel, tangle, .. }
        | EngineEvent::Closed { channel, tangle, .. } = event
            && self.channels.get(tangle) == Some(channel)
        {
            self.finished_channels.extend(self.channels.remove(tangle));
        }
    }

    pub fn flush(&mut self, context: &mut Context, io: &mut dyn Io, uploader: Option<&RevocationUploader>) {
        self.finished_channels
            .drain(..)
            .for_each(|channel| context.engine.close_channel(io, channel, CloseReason::Finished));
        for (tangle, index) in std::mem::take(&mut self.due_indexes) {
            let engine = &context.engine;
            let is_running = self.channels.get(&tangle).is_some_and(|channel| engine.get_tangle(*channel).is_some());
            let is_committed = index < engine.get_store().get_committed_log(&tangle).len();
            let Some(uploader) = uploader.filter(|_| is_committed && !is_running) else { continue };
            match uploader.open_channel(context, io, tangle, index) {
                Err(error) if error.is_loading() => drop(self.due_indexes.insert(tangle, index)),
                result => self
                    .channels
                    .extend(log_failure("upload a revocation again", result).map(|channel| (tangle, channel))),
            }
        }
    }
}

impl DeviceNode {
    /// Takes an event of a tangle's own channel to the gateway.
    pub(in crate::node) fn repeat_last_revocation(&mut self, now: Time, event: &EngineEvent) {
        let EngineEvent::Refused { tangle, ref refusal, .. } = *event else { return };
        if !matches!(refusal.code, RefusalCode::IdentityStorage | RefusalCode::AddressStorage | RefusalCode::DailyQuota)
        {
            return;
        }
        self.run_step(now, tangle, "upload a revocation again", move |node, _| {
            if node.access.deliveries.is_pending(&tangle) {
                return Ok(());
            }
            let committed_count = node.get_store().get_committed_log(&tangle).len();
            let index = node.context.read_own_posts(&tangle, |graph: &Graph, is_local| {
                let posts = graph.iterate_control_posts(0..committed_count.min(graph.len()));
                let revocations = posts.filter(|post| post.tangle() == tangle && post.kind().is_revocation());
                graph.get_index(&revocations.filter(|post| is_local(&post.header().key)).last()?.id())
            })?;
            node.access.deliveries.repeats.due_indexes.extend(index.map(|index| (tangle, index)));
            Ok(())
        });
    }
}
