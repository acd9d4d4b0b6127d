//! Lasting connections to devices that discovery found.
//!
//! Each end sends a tag for each of its tangles: a hash that is keyed with the connection and the direction, so that
//! it can be neither recognized without the tangle's ID nor reflected. Devices without a common tag stay strangers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tangle_core::TangleId;
use tangle_sync::{ChannelId, CloseReason, ConnectionId, Salt, Time};

use super::{Mode, PeerMessage, Peers, Scope, send_peer_message};
use crate::node::take_due_timer;

pub(super) type Tag = [u8; 8];

/// Random tags pad a list to a multiple of this, which hides the number of feeds.
const TAG_PADDING: usize = 64;
/// Changes of the followed feeds are collected for this long.
const CHANGE_DELAY: Duration = Duration::from_millis(50);
const REOPEN_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct LivePeer {
    /// The tags that the peer has sent last.
    remote_tags: BTreeSet<Tag>,
    /// The feed list's generation when this end last sent its tags.
    sent_generation: Option<u64>,
    /// The channels, on the end that connected.
    channels: BTreeMap<TangleId, ChannelId>,
    pub refresh_time: Option<Duration>,
}

impl LivePeer {
    /// Makes the next flush send this end's tags again.
    pub fn invalidate_tags(&mut self, now: Time) {
        (self.sent_generation, self.refresh_time) = (None, Some(now.monotonic));
    }

    pub fn handle_closed(&mut self, now: Time, channel: ChannelId, tangle: TangleId) {
        if self.channels.get(&tangle) == Some(&channel) {
            self.channels.remove(&tangle);
            self.refresh_time.get_or_insert(now.monotonic + REOPEN_DELAY);
        }
    }
}

impl Peers {
    /// Makes `connection` a live one. Of two between the same devices, both ends keep the one that the lower key made.
    pub(super) fn start_live_peer(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(peer) = self.connections.get(&connection) else { return };
        let mut others = self.connections.iter();
        if let Some((&other, other_peer)) =
            others.find(|(_, other)| other.key == peer.key && matches!(other.mode, Mode::Live(_)))
        {
            let is_preferred = peer.is_outbound == (scope.context.key < peer.key);
            let keeps_new = is_preferred && other_peer.is_outbound != peer.is_outbound;
            self.close(scope, if keeps_new { other } else { connection }, "the devices are already connected");
        }
        if let Some(peer) = self.connections.get_mut(&connection) {
            peer.mode = Mode::Live(LivePeer::default());
            self.refresh_live_peer(scope, connection);
        }
    }

    pub(super) fn handle_tags(&mut self, scope: &mut Scope, connection: ConnectionId, tags: Vec<Tag>) {
        if self.connections.get(&connection).is_some_and(|peer| matches!(peer.mode, Mode::Undecided)) {
            self.start_live_peer(scope, connection);
        }
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let Mode::Live(live) = &mut peer.mode else { return };
        live.remote_tags = tags.into_iter().collect();
        peer.handshake_deadline = None;
        if peer.is_admitted {
            live.refresh_time.get_or_insert(scope.now.monotonic + CHANGE_DELAY);
        } else {
            // The peer's `Hello` may be the next frame.
            self.refresh_live_peer(scope, connection);
        }
    }

    pub(super) fn update_live_peer(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(Mode::Live(live)) = self.connections.get_mut(&connection).map(|peer| &mut peer.mode) else {
            return;
        };
        if live.sent_generation != Some(scope.feed_list.generation) {
            live.refresh_time.get_or_insert(scope.now.monotonic + CHANGE_DELAY);
        }
        if take_due_timer(&mut live.refresh_time, scope.now) {
            self.refresh_live_peer(scope, connection);
        }
    }

    /// Sends this end's tags if they have changed, and keeps a channel open for exactly the common tangles.
    fn refresh_live_peer(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let (mut tangles, generation) = (self.list_tangles(scope, connection), scope.feed_list.generation);
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let Mode::Live(live) = &mut peer.mode else { return };
        if live.sent_generation.replace(generation) != Some(generation) {
            let mut tags: Vec<_> =
                tangles.iter().map(|tangle| compute_tag(tangle, &peer.salt, peer.is_outbound)).collect();
            tags.resize_with(tags.len().next_multiple_of(TAG_PADDING), || scope.context.rng.random());
            tags.sort_unstable();
            send_peer_message(scope.io, connection, &PeerMessage::Tags(tags));
        }
        tangles.retain(|tangle| live.remote_tags.contains(&compute_tag(tangle, &peer.salt, !peer.is_outbound)));
        let mut unopened: BTreeSet<_> = tangles.into_iter().collect();
        let (has_common_tangle, is_opener) = (!unopened.is_empty(), peer.is_outbound);
        for (_, channel) in live.channels.extract_if(.., |tangle, _| !unopened.remove(tangle)) {
            scope.context.engine.close_channel(scope.io, channel, CloseReason::Finished);
        }
        if has_common_tangle {
            self.admit(scope, connection);
        }
        if is_opener {
            let channels = self.open_channels(scope, connection, unopened.into_iter().collect());
            if let Some(Mode::Live(live)) = self.connections.get_mut(&connection).map(|peer| &mut peer.mode) {
                live.channels.extend(channels);
            }
        }
    }
}

fn compute_tag(tangle: &TangleId, salt: &Salt, is_from_connector: bool) -> Tag {
    let mut tag = Tag::default();
    let mut hasher = blake3::Hasher::new_keyed(salt);
    hasher.update(b"peer tag").update(&[u8::from(is_from_connector)]).update(tangle.as_bytes());
    hasher.finalize_xof().fill(&mut tag);
    tag
}
