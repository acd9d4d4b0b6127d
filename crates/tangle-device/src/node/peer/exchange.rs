//! The progress and the end of the exchange with the live peers.
//!
//! It runs in rounds. A round fixes a target for each channel with an unfinished transfer, and ends when the peers have
//! acknowledged all of them. Live posts therefore prolong no round. Rounds advance only when a caller asks for them.

use tangle_sync::{ChannelId, Engine, StreamOffsets};

use super::live::LiveChannel;
use super::{Mode, Peers};
use crate::TransferProgress;
use crate::node::transfer::UploadTarget;

#[derive(Default)]
pub(super) struct Exchange {
    progress: TransferProgress,
    is_round_open: bool,
    /// The channels on which the next flush asks the peer for `Synced`.
    pub due_requests: Vec<ChannelId>,
    /// Those on which it asks for a `Committed` report.
    pub due_commit_requests: Vec<ChannelId>,
}

/// What a channel has yet to transfer in the present round.
pub(super) struct ChannelTarget {
    /// Reached once the peer has committed the log as it was at the start.
    upload: Option<UploadTarget>,
    /// Holds until the `Synced` that follows the peer's log as it was at the start.
    pub awaits_synced: bool,
    /// Holds until the received posts are committed and their stream has ended, unless `awaits_synced` was set.
    is_downloading: bool,
    /// Holds until the requests for bodies and parts have their answers, in both directions.
    has_content: bool,
    /// Whether a `Committed` report has been requested after the upload.
    has_requested_commit: bool,
    offsets: StreamOffsets,
}

impl ChannelTarget {
    fn new(offsets: StreamOffsets, awaits_synced: bool) -> Self {
        let upload = Some(UploadTarget::new(offsets.log_length));
        Self {
            upload,
            awaits_synced,
            is_downloading: offsets.is_synced && offsets.is_receiving_posts && !awaits_synced,
            has_content: true,
            has_requested_commit: false,
            offsets,
        }
    }

    /// Returns whether the channel has advanced toward the target.
    fn advance(&mut self, engine: &Engine, channel: ChannelId, offsets: StreamOffsets, is_confirmed: bool) -> bool {
        let previous = std::mem::replace(&mut self.offsets, offsets);
        let has_advanced = self.upload.is_some() && offsets.acknowledged_bytes > previous.acknowledged_bytes
            || (self.is_receiving() || !previous.is_synced) && offsets.committed_bytes > previous.committed_bytes
            || self.has_content && offsets.content_bytes > previous.content_bytes
            || offsets.is_synced && !previous.is_synced;
        self.upload.take_if(|upload| is_confirmed || upload.is_reached(&offsets));
        self.is_downloading &= offsets.is_receiving_posts;
        // The peer's requests for what it lacks follow the upload.
        self.has_content &=
            engine.is_channel_transferring_bodies(channel) || self.upload.is_some() || !offsets.is_synced;
        has_advanced
    }

    fn is_receiving(&self) -> bool {
        self.awaits_synced || self.is_downloading || !self.offsets.is_synced
    }

    fn is_reached(&self) -> bool {
        self.upload.is_none() && !self.is_receiving() && !self.has_content
    }
}

impl Peers {
    /// Advances the present round, and starts the next one if that has ended.
    pub fn poll_exchange(&mut self, engine: &Engine) -> TransferProgress {
        if !self.exchange.is_round_open || !self.advance_round(engine, false) {
            self.exchange.progress.round += u64::from(self.exchange.is_round_open);
            self.exchange.progress.extends_target = false;
            self.exchange.is_round_open = self.advance_round(engine, true);
        }
        TransferProgress { is_idle: !self.exchange.is_round_open, ..self.exchange.progress }
    }

    /// Returns whether a target remains. A channel's first transfer also joins a round that is not `is_new`.
    fn advance_round(&mut self, engine: &Engine, is_new: bool) -> bool {
        let (Exchange { progress, due_requests, due_commit_requests, .. }, mut received_tangles) =
            (&mut self.exchange, Vec::new());
        let mut has_targets = false;
        for peer in self.connections.values_mut() {
            let Mode::Live(live) = &mut peer.mode else { continue };
            let (mut has_step, mut has_peer_targets) = (false, false);
            let link = &mut live.link_progress;
            let is_link_receiving = link.advance_download(live.link_offsets, || true);
            let has_link_progress = link.advance_upload(live.link_offsets) || is_link_receiving;
            // Short streams may wait in the peer's socket. Any channel's `Synced` follows them.
            let mut needs_synced = is_new && is_link_receiving;
            for (tangle, channel) in &mut live.channels {
                let offsets = engine.get_stream_offsets(channel.id);
                let Some(offsets) = offsets.filter(|_| !live.is_peer_stalled && channel.is_usable(engine)) else {
                    channel.target = None;
                    continue;
                };
                let is_required = !offsets.is_synced || engine.is_channel_transferring_bodies(channel.id);
                if channel.target.is_none() && (is_new || !offsets.is_synced) {
                    let awaits_synced = offsets.is_synced
                        && offsets.can_request_synced
                        && (std::mem::take(&mut needs_synced) || offsets.is_receiving_posts);
                    due_requests.extend(awaits_synced.then_some(channel.id));
                    progress.extends_target |= is_required;
                    channel.target = Some(Box::new(ChannelTarget::new(offsets, awaits_synced)));
                }
                let is_confirmed = channel.confirm_upload(&offsets, due_commit_requests);
                let Some(target) = &mut channel.target else { continue };
                let was_receiving = target.is_receiving();
                let has_commits = was_receiving && offsets.committed_bytes > target.offsets.committed_bytes;
                received_tangles.extend(has_commits.then_some((*tangle, channel.id)));
                has_step |= target.advance(engine, channel.id, offsets, is_confirmed);
                has_peer_targets |= !target.is_reached();
                channel.target.take_if(|target| target.is_reached());
            }
            if has_step || is_new {
                live.link_progress.record_step();
            }
            progress.step_count += u64::from(has_step || has_link_progress && has_peer_targets);
            has_targets |= has_peer_targets;
        }
        // The posts that the round has brought are passed on within it.
        for (tangle, source) in received_tangles {
            for peer in self.connections.values_mut() {
                if let Mode::Live(live) = &mut peer.mode
                    && let Some(channel) = live.channels.get_mut(&tangle).filter(|channel| channel.id != source)
                    && let Some(offsets) = engine.get_stream_offsets(channel.id)
                {
                    let create_target =
                        || ChannelTarget { is_downloading: false, ..ChannelTarget::new(offsets, false) };
                    let target = channel.target.get_or_insert_with(|| Box::new(create_target()));
                    (target.upload, target.has_requested_commit) = (Some(UploadTarget::new(offsets.log_length)), false);
                    has_targets = true;
                }
            }
        }
        has_targets
    }
}

impl LiveChannel {
    /// Tells whether no `Ack` is to be awaited. An opener of an earlier release acknowledges no commits, so this adds the
    /// channel to `due_requests` once the target has been sent, and waits for that report.
    fn confirm_upload(&mut self, offsets: &StreamOffsets, due_requests: &mut Vec<ChannelId>) -> bool {
        if !offsets.is_synced || !self.is_peer_reader {
            return offsets.is_synced;
        }
        let is_sent =
            |target: &&mut Box<ChannelTarget>| target.upload.as_ref().is_some_and(|upload| upload.is_sent(offsets));
        let can_report = !offsets.has_commit_acks && !self.is_commit_pending;
        let Some(target) = self.target.as_mut().filter(is_sent).filter(|_| can_report) else { return false };
        if target.has_requested_commit || offsets.sent_bytes == self.requested_commit_bytes {
            return true;
        }
        (target.has_requested_commit, self.is_commit_pending) = (true, true);
        self.requested_commit_bytes = offsets.sent_bytes;
        due_requests.push(self.id);
        false
    }
}
