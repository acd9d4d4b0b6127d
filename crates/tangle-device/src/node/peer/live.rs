//! Connections to devices that discovery found.
//!
//! Each end sends a tag for each of its tangles: a hash that is keyed with the connection and the direction, so that
//! it can be neither recognized without the tangle's ID nor reflected. Devices without a common tag stay strangers.
//! A common tangle has a channel while the overlay of either end selects it. A connection without one is closed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tangle_core::TangleId;
use tangle_store::Store;
use tangle_sync::{Access, ChannelId, CloseReason, ConnectionId, EngineEvent, Reader, Salt, Time};

use super::authentication::is_reader;
use super::selection::ChannelState;
use super::{HANDSHAKE_TIMEOUT, Mode, PeerMessage, Peers, Scope, send_peer_message};
use crate::node::take_due_timer;

pub(super) type Tag = [u8; 8];

/// Random tags pad a list to a multiple of this, which hides the number of feeds.
const TAG_PADDING: usize = 64;
/// Changes of the followed feeds are collected for this long.
const CHANGE_DELAY: Duration = Duration::from_millis(50);
const REOPEN_DELAY: Duration = Duration::from_millis(500);
/// A selected tangle that has no channel after this time counts as declined.
pub(super) const OPEN_TIMEOUT: Duration = Duration::from_secs(3);
/// The connecting end closes a connection that neither end has used for this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Default)]
pub(super) struct LivePeer {
    /// The tags that the peer has sent last.
    remote_tags: Option<BTreeSet<Tag>>,
    /// Those of `remote_tags` that the peer has selected.
    remote_selection: BTreeSet<Tag>,
    /// The tangles that this end has selected, each with the time at which it did.
    pub selection: BTreeMap<TangleId, Duration>,
    /// The feed list's generation when this end last sent its tags.
    sent_generation: Option<u64>,
    channels: BTreeMap<TangleId, LiveChannel>,
    pub refresh_time: Option<Duration>,
    /// Set while the common tangles are known and neither end selects one.
    pub idle_deadline: Option<Duration>,
}

struct LiveChannel {
    id: ChannelId,
    /// What the peer lets this end read, from its last `Synced`.
    access: Option<Access>,
    /// Whether the peer passes this end's read check.
    is_peer_reader: bool,
}

impl LivePeer {
    /// Makes the next flush send this end's tags again.
    pub fn invalidate_tags(&mut self, now: Time) {
        (self.sent_generation, self.refresh_time) = (None, Some(now.monotonic));
    }

    pub fn set_remote_selection(&mut self, now: Time, tags: Vec<Tag>) {
        (self.remote_selection, self.refresh_time) = (tags.into_iter().collect(), Some(now.monotonic));
    }

    pub fn add_channel(&mut self, tangle: TangleId, id: ChannelId) {
        self.channels.insert(tangle, LiveChannel { id, access: None, is_peer_reader: false });
    }

    pub fn get_channel_state(&self, now: Time, tangle: &TangleId) -> ChannelState {
        match (self.channels.get(tangle), self.selection.get(tangle)) {
            (Some(LiveChannel { access: None, .. }), _) => ChannelState::Syncing,
            (Some(LiveChannel { access: Some(access), is_peer_reader, .. }), _) => match access {
                Access::Full if *is_peer_reader => ChannelState::Forwarding,
                _ => ChannelState::Declined,
            },
            (None, None) => ChannelState::Unopened,
            (None, Some(time)) if now.monotonic < *time + OPEN_TIMEOUT => ChannelState::Syncing,
            (None, Some(_)) => ChannelState::Declined,
        }
    }

    /// Returns whether the event may have changed a [`ChannelState`].
    pub fn handle_event(&mut self, now: Time, store: &mut Store, reader: &Reader, event: EngineEvent) -> bool {
        let (id, tangle, access) = match event {
            EngineEvent::Synced { channel, tangle, status } => (channel, tangle, Some(status.access)),
            EngineEvent::Refused { channel, tangle, .. } => (channel, tangle, Some(Access::None)),
            EngineEvent::Closed { channel, tangle, .. } => (channel, tangle, None),
            EngineEvent::Store(_) | EngineEvent::Delivered { .. } => return false,
        };
        let Some(channel) = self.channels.get_mut(&tangle).filter(|channel| channel.id == id) else { return false };
        channel.access = access;
        if access.is_none() {
            self.channels.remove(&tangle);
            self.refresh_time.get_or_insert(now.monotonic + REOPEN_DELAY);
        }
        self.check_reader(store, reader, Some(&tangle));
        true
    }

    /// Repeats the read check of the peer in `tangle`, or with `None` in all. Returns whether a result changed.
    pub fn check_reader(&mut self, store: &mut Store, reader: &Reader, tangle: Option<&TangleId>) -> bool {
        let channels = match tangle {
            Some(tangle) => self.channels.range_mut(tangle..=tangle),
            None => self.channels.range_mut::<TangleId, _>(..),
        };
        let mut has_changed = false;
        for (tangle, channel) in channels {
            let is_reader = is_reader(store, reader, tangle);
            has_changed |= std::mem::replace(&mut channel.is_peer_reader, is_reader) != is_reader;
        }
        has_changed
    }
}

impl Peers {
    /// Makes `connection` a live one. Of two between the same devices, both ends keep the one that is authenticated,
    /// or else the one that the lower key made.
    pub(super) fn start_live_peer(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(peer) = self.connections.get(&connection) else { return };
        let mut others = self.connections.iter();
        if let Some((&other, other_peer)) =
            others.find(|(_, other)| other.key == peer.key && matches!(other.mode, Mode::Live(_)))
        {
            let (key, is_preferred) = (peer.key, peer.is_outbound == (scope.context.key < peer.key));
            let keeps_new =
                is_preferred && other_peer.is_outbound != peer.is_outbound && other_peer.authentication.is_none();
            self.close(scope, if keeps_new { other } else { connection }, "the devices are already connected");
            self.addresses.complete_probe(key);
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
        // Later tags may cross the peer's close, so only the first exchange completes a probe.
        if live.remote_tags.replace(tags.into_iter().collect()).is_none()
            && live.sent_generation == Some(scope.feed_list.generation)
        {
            self.addresses.complete_probe(peer.key);
        }
        if peer.is_admitted {
            live.refresh_time.get_or_insert(scope.now.monotonic + CHANGE_DELAY);
        } else {
            peer.handshake_deadline = None;
            // The peer's `Hello` may be the next frame.
            self.refresh_live_peer(scope, connection);
        }
    }

    /// Makes `tangles` the ones for which this end needs a channel on `connection`.
    pub(super) fn set_selection(&mut self, scope: &mut Scope, connection: ConnectionId, tangles: BTreeSet<TangleId>) {
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let Mode::Live(live) = &mut peer.mode else { return };
        if live.selection.keys().eq(&tangles) {
            return;
        }
        let tags = tangles.iter().map(|tangle| compute_tag(tangle, &peer.salt, peer.is_outbound)).collect();
        send_peer_message(scope.io, connection, &PeerMessage::Selection(tags));
        let add_time = |tangle| (tangle, live.selection.get(&tangle).copied().unwrap_or(scope.now.monotonic));
        live.selection = tangles.into_iter().map(add_time).collect();
        self.refresh_live_peer(scope, connection);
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
        } else if live.idle_deadline.is_some_and(|deadline| deadline <= scope.now.monotonic) {
            self.close(scope, connection, "neither device needs the connection");
        }
    }

    /// Sends this end's tags if they have changed, and keeps a channel open for exactly the selected tangles and, along
    /// with any of them, the two identity logs.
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
        let Some(remote_tags) = &live.remote_tags else { return };
        let compute_remote_tag = |tangle: &TangleId| compute_tag(tangle, &peer.salt, !peer.is_outbound);
        tangles.retain(|tangle| remote_tags.contains(&compute_remote_tag(tangle)));
        let idle_deadline = scope.now.monotonic + if peer.is_outbound { IDLE_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        let idle_deadline = live.idle_deadline.take().unwrap_or(idle_deadline);
        let Some(authentication) = &peer.authentication else {
            if tangles.is_empty() {
                live.idle_deadline = Some(idle_deadline);
                return self.overlay.set_common_tangles(scope.now, peer.key, []);
            }
            peer.handshake_deadline.get_or_insert(scope.now.monotonic + HANDSHAKE_TIMEOUT);
            return self.admit(scope, connection);
        };

        let identities = [scope.context.identity.id, authentication.identity];
        let is_forwarded = |tangle: &TangleId| identities[0] == identities[1] || !identities.contains(tangle);
        self.overlay.set_common_tangles(scope.now, peer.key, tangles.iter().copied().filter(is_forwarded));
        let is_selected = |tangle: &TangleId| {
            live.selection.contains_key(tangle) || live.remote_selection.contains(&compute_remote_tag(tangle))
        };
        let is_needed = tangles.iter().any(is_selected);
        tangles.retain(|tangle| is_selected(tangle) || (is_needed && identities.contains(tangle)));
        live.idle_deadline = (!is_needed).then_some(idle_deadline);
        if !peer.is_outbound {
            return;
        }
        let mut unopened = BTreeSet::from_iter(tangles);
        for (_, channel) in live.channels.extract_if(.., |tangle, _| !unopened.remove(tangle)) {
            scope.context.engine.close_channel(scope.io, channel.id, CloseReason::Finished);
        }
        let channels = self.open_channels(scope, connection, unopened.into_iter().collect());
        if let Some(Mode::Live(live)) = self.connections.get_mut(&connection).map(|peer| &mut peer.mode) {
            channels.into_iter().for_each(|(tangle, id)| live.add_channel(tangle, id));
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
