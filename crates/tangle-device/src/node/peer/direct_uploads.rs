//! When the uploads of a direct sync count as delivered, although live posts keep its channels busy.

use std::collections::BTreeMap;

use tangle_sync::{ChannelId, Engine};

use crate::node::transfer::UploadTarget;

/// The second target covers what the device has signed in response to the download.
const TARGET_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct Uploads {
    /// The present target of each busy channel, and the number of those that it has reached.
    targets: BTreeMap<ChannelId, (UploadTarget, u32)>,
}

impl Uploads {
    /// The downloads of `channels` must have ended.
    pub fn advance(&mut self, engine: &Engine, channels: impl Iterator<Item = ChannelId>) {
        for channel in channels.filter(|channel| !engine.is_delivered(*channel)) {
            let Some(offsets) = engine.get_stream_offsets(channel) else { continue };
            let create_target = || UploadTarget::new(offsets.log_length);
            let (target, reached_count) = self.targets.entry(channel).or_insert_with(|| (create_target(), 0));
            if *reached_count < TARGET_COUNT && target.is_reached(&offsets) {
                (*target, *reached_count) = (create_target(), *reached_count + 1);
            }
        }
    }

    pub fn is_delivered(&self, engine: &Engine, channel: ChannelId) -> bool {
        let has_reached_targets = self.targets.get(&channel).is_some_and(|(_, count)| *count == TARGET_COUNT);
        engine.is_delivered(channel)
            || has_reached_targets
                && !engine.is_refusing_uploads(channel)
                && !engine.is_channel_transferring_bodies(channel)
    }
}
