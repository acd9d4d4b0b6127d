//! Repeats what the peers' rights, reports and requests have needed from the disk.
//!
//! A parked read check keeps its previous answer, or without one denies.

use std::collections::{BTreeSet, VecDeque};

use tangle_core::TangleId;
use tangle_sync::{ChannelMessage, ConnectionId, ControlMessage, Frame, FrameError};

use super::key_check::KeyCheck;
use super::{Mode, Peer, Peers, Scope};
use crate::limits::MAX_PEER_QUEUE_BYTES;

/// What a frame counts as, unless it is a longer one of a channel or a `PeerMessage`. Other frames are rare.
const CHANNEL_FRAME_BYTES: usize = 256;
const CONTROL_FRAME_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(in crate::node) struct Parking {
    /// The tangles with a parked read.
    pub tangles: BTreeSet<TangleId>,
    pub(super) feed_requests: BTreeSet<ConnectionId>,
    pub(super) unsent_reports: BTreeSet<(TangleId, ConnectionId)>,
    key_part_rebuilds: BTreeSet<TangleId>,
}

impl Parking {
    pub(super) fn rebuild_key_parts(&mut self, scope: &mut Scope, feed: TangleId) {
        self.tangles.extend(tangle_store::Store::list_parked_reads(scope.context, |context| {
            match context.rebuild_key_parts(feed, 0..0) {
                Err(error) if error.is_loading() => _ = self.key_part_rebuilds.insert(feed),
                result => _ = crate::error::log_failure("rebuild envelopes", result),
            }
        }));
    }
}

/// A `Hello` or an `Open` that waits for the peer's identity log, and the frames after it.
#[derive(Default)]
pub(super) struct ParkedFrames {
    frames: VecDeque<Result<Frame, FrameError>>,
    byte_count: usize,
}

impl Peers {
    pub fn handle_frame(&mut self, scope: &mut Scope, connection: ConnectionId, frame: Result<Frame, FrameError>) {
        let Some(peer) = self.connections.get(&connection) else { return };
        let is_ready = match &frame {
            _ if !peer.parked_frames.frames.is_empty() => false,
            Ok(Frame::Control(ControlMessage::Hello(hello))) => {
                super::authentication::load_identity(scope, peer.key, hello)
            }
            Ok(Frame::Channel { body, .. }) if peer.authentication.is_some() && peer.key_check != KeyCheck::Ended => {
                let tangle = match ChannelMessage::decode(body) {
                    Ok(ChannelMessage::Open(open)) => self.find_named_tangle(scope, connection, &open),
                    _ => None,
                };
                !self.require_key_check(scope, connection, &tangle)
            }
            _ => true,
        };
        if is_ready {
            return self.dispatch_frame(scope, connection, frame);
        }
        let Some(Peer { parked_frames: parked, .. }) = self.connections.get_mut(&connection) else { return };
        parked.byte_count += match &frame {
            Ok(Frame::Channel { body, .. }) => body.len().max(CHANNEL_FRAME_BYTES),
            Ok(Frame::Control(ControlMessage::Peer(bytes))) => bytes.len().max(CHANNEL_FRAME_BYTES),
            _ => CONTROL_FRAME_BYTES,
        };
        parked.frames.push_back(frame);
        if parked.byte_count > MAX_PEER_QUEUE_BYTES {
            self.close(scope, connection, "the peer has sent too much before its authentication");
        }
    }

    /// Handles the parked frames of `connection` again, and schedules the opening of its deferred channels.
    pub(super) fn resume_connection(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        if let Mode::Live(live) = &mut peer.mode
            && live.has_deferred_channels
        {
            live.refresh_time = Some(scope.now.monotonic);
        }
        for frame in std::mem::take(&mut peer.parked_frames).frames {
            self.handle_frame(scope, connection, frame);
        }
    }

    pub fn handle_load(&mut self, scope: &mut Scope, tangle: &TangleId) {
        if !self.parking.tangles.remove(tangle) {
            return;
        }
        for feed in std::mem::take(&mut self.parking.key_part_rebuilds) {
            self.parking.rebuild_key_parts(scope, feed);
        }
        for connection in Vec::from_iter(self.connections.keys().copied()) {
            self.resume_connection(scope, connection);
        }
        for connection in std::mem::take(&mut self.parking.feed_requests) {
            self.answer_feed_request(scope, connection);
        }
        self.handle_commit(scope, tangle, false);
        for peer in self.connections.values_mut() {
            if let Mode::Live(live) = &mut peer.mode {
                live.standby.handle_load(scope.now, tangle);
            }
        }
        self.overlay.schedule_update(scope.now.monotonic);
        let unsent_reports = Vec::from_iter(self.parking.unsent_reports.extract_if(.., |(other, _)| other == tangle));
        for channel in scope.context.engine.list_channels(tangle) {
            // A report makes the peer read, so two peers that reported after every load would never stop.
            if unsent_reports.contains(&(*tangle, channel.connection)) {
                self.send_first_reports(scope, channel, tangle);
            }
        }
    }
}
