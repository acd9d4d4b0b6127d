//! Uploads confirmed revocations again while a quota refuses their tangle's channel, since the homes may have lost them.
//!
//! A home that has the revocation gets no post by such an upload, so it needs neither receipts nor a stored record.

use std::collections::BTreeMap;

use tangle_core::{Graph, PostFormat, TangleId};
use tangle_sync::{ChannelId, CloseReason, EngineEvent, Io, RefusalCode, Time};

use super::uploader::RevocationUploader;
use crate::error::log_failure;
use crate::node::{Context, DeviceNode};

/// The number of a device's latest revocations that are repeated in a feed of format 2, where none is in the past of the next.
const MAX_REPEATED_REVOCATIONS: usize = 32;

#[derive(Default)]
pub(super) struct RepeatedUploads {
    /// By tangle, the log indexes of the revocations to upload, one at a time and the last first.
    due_indexes: BTreeMap<TangleId, Vec<u32>>,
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

    pub(super) fn flush(&mut self, context: &mut Context, io: &mut dyn Io, uploader: Option<&RevocationUploader>) {
        self.finished_channels
            .drain(..)
            .for_each(|channel| context.engine.close_channel(io, channel, CloseReason::Finished));
        let Some(uploader) = uploader else { return self.due_indexes.clear() };
        self.due_indexes.retain(|&tangle, indexes| {
            let engine = &context.engine;
            if self.channels.get(&tangle).is_some_and(|channel| engine.get_tangle(*channel).is_some()) {
                return true;
            }
            let committed_count = engine.get_store().get_committed_log(&tangle).len();
            let Some(index) = indexes.pop().filter(|&index| index < committed_count) else { return false };
            match uploader.open_channel(context, io, tangle, index) {
                Err(error) if error.is_loading() => indexes.push(index),
                result => self
                    .channels
                    .extend(log_failure("upload a revocation again", result).map(|channel| (tangle, channel))),
            }
            !indexes.is_empty()
        });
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
            if node.access.deliveries.is_pending(&tangle)
                || node.access.deliveries.repeats.due_indexes.contains_key(&tangle)
            {
                return Ok(());
            }
            let committed_count = node.get_store().get_committed_log(&tangle).len();
            let indexes = node.context.read_own_posts(&tangle, |graph: &Graph, is_local| {
                let posts = graph.iterate_control_posts(0..committed_count.min(graph.len()));
                let revocations = posts.filter(|post| post.tangle() == tangle && post.kind().is_revocation());
                let own_posts = Vec::from_iter(revocations.filter(|post| is_local(&post.header().key)));
                let count = if graph.format() == PostFormat::V2 { MAX_REPEATED_REVOCATIONS } else { 1 };
                let latest_posts = &own_posts[own_posts.len().saturating_sub(count)..];
                Vec::from_iter(latest_posts.iter().filter_map(|post| graph.get_index(&post.id())))
            })?;
            let repeats = &mut node.access.deliveries.repeats;
            let is_running =
                repeats.channels.get(&tangle).is_some_and(|channel| node.context.engine.get_tangle(*channel).is_some());
            repeats.due_indexes.extend((!is_running && !indexes.is_empty()).then_some((tangle, indexes)));
            Ok(())
        });
    }
}
