//! Connections to devices that discovery found.
//!
//! Each end sends a tag for each of its tangles: a hash that is keyed with the connection and the direction, so that
//! it can be neither recognized without the tangle's ID nor reflected. Devices without a common tag stay strangers.
//! The overlay of either end selects common tangles. A connection without a selected one is closed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tangle_core::TangleId;
use tangle_store::Store;
use tangle_sync::{Access, ChannelId, CloseReason, ConnectionId, Engine, EngineEvent, LinkOffsets, Reader, Salt, Time};

use super::authentication::check_access;
use super::exchange::ChannelTarget;
use super::flooding::Flooding;
use super::messages::{PeerMessage, send_peer_message};
use super::selection::{ChannelState, Purpose};
use super::standby::Standby;
use super::{HANDSHAKE_TIMEOUT, Mode, Peer, Peers, Scope};
use crate::limits::{DORMANT_PEER_KEEPALIVE, LIVE_PEER_KEEPALIVE};
use crate::node::take_due_timer;
use crate::node::transfer::LinkProgress;

pub(super) type Tag = [u8; 8];

/// Random tags pad a list to a multiple of this, which hides the number of feeds.
const TAG_PADDING: usize = 64;
/// Changes of the followed feeds are collected for this long.
const CHANGE_DELAY: Duration = Duration::from_millis(50);
const REOPEN_DELAY: Duration = Duration::from_millis(500);
/// A selected tangle that has no channel after this time counts as declined.
const OPEN_TIMEOUT: Duration = Duration::from_secs(3);
/// A channel that has brought neither `Synced` nor a backlog for this long is overdue.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The connecting end closes a connection that neither end has used for this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Default)]
pub(super) struct LivePeer {
    /// The tags that the peer has sent last.
    remote_tags: Option<BTreeSet<Tag>>,
    /// Those of `remote_tags` that the peer has selected.
    pub remote_selection: BTreeMap<Tag, Purpose>,
    pub selection: BTreeMap<TangleId, OwnSelection>,
    /// The tangles that either end has selected for their tree.
    tree_tangles: BTreeSet<TangleId>,
    pub standby: Standby,
    /// Whether either end is dormant.
    pub is_dormant: bool,
    /// The value of the last `Stalled` from the peer, and of the last one to it.
    pub is_peer_stalled: bool,
    pub has_reported_stall: bool,
    /// The feed list's generation when this end last sent its tags.
    sent_generation: Option<u64>,
    pub channels: BTreeMap<TangleId, LiveChannel>,
    /// The value at the last flush.
    pub link_offsets: LinkOffsets,
    pub link_progress: LinkProgress,
    /// Whether selected tangles lack a channel until [`Peers::resume_connection`].
    pub has_deferred_channels: bool,
    pub refresh_time: Option<Duration>,
    /// Set while the common tangles are known and neither end selects one.
    pub idle_deadline: Option<Duration>,
}

#[derive(Clone, Copy)]
pub(super) struct OwnSelection {
    pub purpose: Purpose,
    /// Since when this end has selected the tangle for any purpose, and since when for one that needs a channel.
    pub first_time: Duration,
    request_time: Option<Duration>,
}

pub(super) struct LiveChannel {
    pub id: ChannelId,
    /// What the peer lets this end read, from its last `Synced`.
    access: Option<Access>,
    /// Whether the peer passes this end's read check.
    pub is_peer_reader: bool,
    /// False while the first read check is parked.
    is_checked: bool,
    pub flooding: Flooding,
    /// Whether an `Unsaved` report awaits the peer's `Committed`.
    pub is_commit_pending: bool,
    /// The stream offset at which the exchange has last sent such a report.
    pub requested_commit_bytes: u64,
    pub target: Option<Box<ChannelTarget>>,
}

impl LiveChannel {
    /// Tells whether neither end has declined the channel's posts.
    pub fn is_usable(&self, engine: &Engine) -> bool {
        matches!(self.access, None | Some(Access::Full)) && !engine.is_refusing_uploads(self.id)
    }
}

impl LivePeer {
    /// Makes the next flush send this end's tags again.
    pub fn invalidate_tags(&mut self, now: Time) {
        (self.sent_generation, self.refresh_time) = (None, Some(now.monotonic));
    }

    pub fn add_channel(&mut self, store: &mut Store, reader: &Reader, tangle: TangleId, id: ChannelId) {
        let result = check_access(store, reader, &tangle);
        let (is_peer_reader, is_checked) = (result == Some(true), result.is_some());
        self.channels.insert(
            tangle,
            LiveChannel {
                id,
                access: None,
                is_peer_reader,
                is_checked,
                flooding: Flooding::default(),
                is_commit_pending: false,
                requested_commit_bytes: 0,
                target: None,
            },
        );
    }

    /// Also returns when the state ends by itself. `backlog_time` is when `tangle` last received a backlog.
    pub fn get_channel_state(
        &self,
        now: Duration,
        tangle: &TangleId,
        backlog_time: Duration,
    ) -> (ChannelState, Option<Duration>) {
        let wait_until = |deadline, late_state| {
            if now < deadline { (ChannelState::Syncing, Some(deadline)) } else { (late_state, None) }
        };
        match (self.channels.get(tangle), self.selection.get(tangle).and_then(|selection| selection.request_time)) {
            (None, None) => (ChannelState::Unopened, None),
            (None, Some(time)) => wait_until(time + OPEN_TIMEOUT, ChannelState::Declined),
            (Some(LiveChannel { access: None, .. }), None) => (ChannelState::Syncing, None),
            (Some(LiveChannel { access: None, .. }), Some(time)) => {
                wait_until(time.max(backlog_time) + ANSWER_TIMEOUT, ChannelState::Overdue)
            }
            (Some(LiveChannel { access: Some(Access::Full), is_peer_reader: true, .. }), _) => {
                (ChannelState::Forwarding, None)
            }
            (Some(LiveChannel { is_checked: false, .. }), _) => (ChannelState::Syncing, None),
            (Some(_), _) => (ChannelState::Declined, None),
        }
    }

    /// An edge counts from the start of its first transfer, so that no other member adds a second one during a backlog.
    pub fn is_tree_edge(&self, tangle: &TangleId) -> bool {
        let is_open =
            |channel: &LiveChannel| channel.is_peer_reader && matches!(channel.access, None | Some(Access::Full));
        self.tree_tangles.contains(tangle) && self.channels.get(tangle).is_some_and(is_open)
    }

    pub fn has_tree_edge(&self) -> bool {
        !self.tree_tangles.is_empty()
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
        channel.target.iter_mut().for_each(|target| target.awaits_synced = false);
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
            let Some(is_reader) = check_access(store, reader, tangle) else { continue };
            has_changed |= !std::mem::replace(&mut channel.is_checked, true);
            has_changed |= std::mem::replace(&mut channel.is_peer_reader, is_reader) != is_reader;
        }
        has_changed
    }
}

impl Peers {
    pub fn get_interruption_number(&self) -> u64 {
        self.interruptions.get_last_number()
    }

    pub(super) fn set_commit_pending(&mut self, id: ChannelId, tangle: &TangleId, is_pending: bool) {
        if let Some(Peer { mode: Mode::Live(live), .. }) = self.connections.get_mut(&id.connection)
            && let Some(channel) = live.channels.get_mut(tangle).filter(|channel| channel.id == id)
        {
            channel.is_commit_pending = is_pending;
        }
    }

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
            peer.mode = Mode::Live(Box::default());
            scope.io.set_keepalive(connection, LIVE_PEER_KEEPALIVE);
            self.refresh_live_peer(scope, connection);
        }
    }

    pub(super) fn handle_tags(&mut self, scope: &mut Scope, connection: ConnectionId, tags: Vec<Tag>) {
        if self.connections.get(&connection).is_some_and(|peer| matches!(peer.mode, Mode::Undecided)) {
            self.start_live_peer(scope, connection);
        }
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let Mode::Live(live) = &mut peer.mode else { return };
        if tags.is_empty() {
            self.addresses.remove_device(scope.now, peer.key);
        }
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

    /// Makes the keys of `purposes` the tangles that this end needs on `connection`.
    pub(super) fn set_selection(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        purposes: BTreeMap<TangleId, Purpose>,
    ) {
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let Mode::Live(live) = &mut peer.mode else { return };
        if live.selection.iter().map(|(tangle, selection)| (tangle, &selection.purpose)).eq(&purposes) {
            return;
        }
        tracing::debug!(peer = ?peer.key, ?purposes, "selecting tangles");
        let tags =
            purposes.iter().map(|(tangle, purpose)| (compute_tag(tangle, &peer.salt, peer.is_outbound), *purpose));
        send_peer_message(scope.io, connection, &PeerMessage::Selection(tags.collect()));
        let add_times = |(tangle, purpose)| {
            let (previous, now) = (live.selection.get(&tangle), scope.now.monotonic);
            let request_time = previous.and_then(|previous| previous.request_time).unwrap_or(now);
            let request_time = (purpose != Purpose::Standby).then_some(request_time);
            let first_time = previous.map_or(now, |previous| previous.first_time);
            (tangle, OwnSelection { purpose, first_time, request_time })
        };
        live.selection = purposes.into_iter().map(add_times).collect();
        self.refresh_live_peer(scope, connection);
    }

    pub(super) fn update_live_peer(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(Mode::Live(live)) = self.connections.get_mut(&connection).map(|peer| &mut peer.mode) else {
            return;
        };
        live.link_offsets = scope.io.get_link_offsets(connection);
        if live.sent_generation != Some(scope.feed_list.generation) {
            live.refresh_time.get_or_insert(scope.now.monotonic + CHANGE_DELAY);
        }
        if take_due_timer(&mut live.refresh_time, scope.now) {
            self.refresh_live_peer(scope, connection);
        } else if live.idle_deadline.is_some_and(|deadline| deadline <= scope.now.monotonic) {
            self.close(scope, connection, "neither device needs the connection");
        }
        self.flush_standby(scope, connection);
    }

    /// Sends this end's tags if they have changed, finds the common tangles, and applies both ends' selections.
    pub(super) fn refresh_live_peer(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let mut tangles = if self.is_dormant { Vec::new() } else { self.list_tangles(scope, connection) };
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let Mode::Live(live) = &mut peer.mode else { return };
        if live.sent_generation.replace(scope.feed_list.generation) != Some(scope.feed_list.generation) {
            let mut tags: Vec<_> =
                tangles.iter().map(|tangle| compute_tag(tangle, &peer.salt, peer.is_outbound)).collect();
            tags.resize_with(tags.len().next_multiple_of(TAG_PADDING), || scope.context.rng.random());
            tags.sort_unstable();
            send_peer_message(scope.io, connection, &PeerMessage::Tags(tags));
        }
        let Some(remote_tags) = &live.remote_tags else { return };
        tangles.retain(|tangle| remote_tags.contains(&compute_tag(tangle, &peer.salt, !peer.is_outbound)));
        let is_dormant = self.is_dormant || remote_tags.is_empty();
        if std::mem::replace(&mut live.is_dormant, is_dormant) != is_dormant {
            scope.io.set_keepalive(connection, if is_dormant { DORMANT_PEER_KEEPALIVE } else { LIVE_PEER_KEEPALIVE });
        }
        // Without multicast, only this connection tells the dialing end that a pinned device has woken up.
        let is_kept = is_dormant
            && match peer.is_outbound {
                true => !self.is_dormant && self.addresses.list_pins(scope.now).contains_key(&peer.key),
                false => self.is_dormant,
            };
        let idle_deadline = scope.now.monotonic + if peer.is_outbound { IDLE_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        live.idle_deadline = (!is_kept).then_some(live.idle_deadline.unwrap_or(idle_deadline));
        if peer.authentication.is_none() && !tangles.is_empty() {
            live.idle_deadline = None;
            peer.handshake_deadline.get_or_insert(scope.now.monotonic + HANDSHAKE_TIMEOUT);
            return self.admit(scope, connection);
        }
        let own_identity = scope.context.identity.id;
        let identities = [own_identity, peer.authentication.as_ref().map_or(own_identity, |other| other.identity)];
        let is_forwarded = |tangle: &TangleId| identities[0] == identities[1] || !identities.contains(tangle);
        self.overlay.neighbors.set_common_tangles(peer.key, tangles.iter().copied().filter(is_forwarded));
        self.overlay.schedule_update(scope.now.monotonic);
        self.apply_selections(scope, connection, &tangles, identities);
    }

    /// Keeps a channel open for exactly those of `common_tangles` that either end needs one for and, along with any
    /// selected tangle, for the logs of the two `identities`.
    fn apply_selections(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        common_tangles: &[TangleId],
        identities: [TangleId; 2],
    ) {
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let Mode::Live(live) = &mut peer.mode else { return };
        let (mut unopened, mut standby_tangles) = (BTreeSet::new(), BTreeMap::new());
        live.tree_tangles.clear();
        for &tangle in common_tangles {
            let tag = compute_tag(&tangle, &peer.salt, !peer.is_outbound);
            let own_purpose = live.selection.get(&tangle).map(|selection| selection.purpose);
            let Some(purpose) = own_purpose.max(live.remote_selection.get(&tag).copied()) else { continue };
            standby_tangles.extend((purpose == Purpose::Standby).then_some((tag, tangle)));
            unopened.extend((purpose != Purpose::Standby).then_some(tangle));
            live.tree_tangles.extend((purpose == Purpose::Tree).then_some(tangle));
        }
        if !unopened.is_empty() || !standby_tangles.is_empty() {
            unopened.extend(identities.iter().filter(|identity| common_tangles.contains(identity)));
            live.idle_deadline = None;
        }
        live.standby.set_tangles(scope.now, scope.context.get_store(), standby_tangles);
        // The accepting end starts its check here too, so that the two waits overlap.
        let is_waiting = self.require_key_check(scope, connection, &unopened);
        unopened.iter().filter(|_| is_waiting).for_each(|tangle| self.pause_long_download(scope, *tangle));
        let Some(Peer { mode: Mode::Live(live), is_outbound: true, .. }) = self.connections.get_mut(&connection) else {
            return;
        };
        live.has_deferred_channels = is_waiting;
        if is_waiting {
            return;
        }
        for (_, channel) in live.channels.extract_if(.., |tangle, _| !unopened.remove(tangle)) {
            scope.context.engine.close_channel(scope.io, channel.id, CloseReason::Finished);
        }
        let channels = self.open_channels(scope, connection, unopened.into_iter().collect());
        if let Some(peer) = self.connections.get_mut(&connection)
            && let (Mode::Live(live), Some(authentication)) = (&mut peer.mode, &peer.authentication)
        {
            let store = scope.context.get_store_mut();
            channels.into_iter().for_each(|(tangle, id)| live.add_channel(store, &authentication.reader, tangle, id));
        }
    }
}

pub(super) fn compute_tag(tangle: &TangleId, salt: &Salt, is_from_connector: bool) -> Tag {
    let mut tag = Tag::default();
    let mut hasher = blake3::Hasher::new_keyed(salt);
    hasher.update(b"peer tag").update(&[u8::from(is_from_connector)]).update(tangle.as_bytes());
    hasher.finalize_xof().fill(&mut tag);
    tag
}
