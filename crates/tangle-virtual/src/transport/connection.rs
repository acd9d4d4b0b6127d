//! The life of a virtual connection: handshake, ordered delivery, stalls, timeouts and closing.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tangle_core::PublicKey;
use tangle_sync::limits::{MAX_FRAME_BYTES, SEND_QUEUE_BYTES};
use tangle_sync::{ConnectionId, ConnectionInfo, DisconnectReason, Event, Frame, Keepalive};

use super::Transport;
use crate::HostId;
use crate::schedule::{Action, ConnectionAction};

const SYN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The one-way trips of the TCP and Noise handshakes until the client is done.
const HANDSHAKE_TRIP_COUNT: u32 = 4;
/// What the kernel accepts, so that it does not count as queued.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;
const MAX_DEFERRED_BYTES: usize = 16 << 10;
const SEGMENT_BYTES: usize = 1400;
/// Linux's minimum. It doubles with each further loss of the same segment.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The longest that a retransmission timer outlasts the packet loss that started it.
const MAX_HEALING_DELAY: Duration = Duration::from_secs(2);

enum Packet {
    Handshake(ConnectionInfo),
    Frame(Bytes),
    Close,
    /// Like `Close`, after packets that were lost.
    Reset,
}

struct Dial {
    expected_key: Option<PublicKey>,
    /// Whether the first frames travel with the first handshake message.
    is_early: bool,
    deadline: Duration,
    unsent_frames: Vec<Bytes>,
}

/// One end of a connection, with the packets that are on their way to it.
pub(super) struct Endpoint {
    host: HostId,
    /// `None` if no host has the dialled address.
    peer_host: Option<HostId>,
    dial: Option<Dial>,
    /// `None` at the accepting end.
    dial_time: Option<Duration>,
    /// Whether the node has the connection's ID, and so must be told when it ends.
    is_known_to_node: bool,
    keepalive: Keepalive,
    inbox: VecDeque<(Duration, Packet)>,
    inbox_bytes: usize,
    /// The frames that wait for this end's next write.
    deferred_frames: Vec<Bytes>,
    /// The earliest deadline of `deferred_frames`.
    deferral_end_time: Option<Duration>,
    is_receive_scheduled: bool,
    /// Since when nothing arrives because of the network.
    stall_start: Option<Duration>,
    hears_heartbeats: bool,
    /// The interval of the peer's heartbeats when this end last heard them.
    heartbeat_interval: Duration,
    last_receive_time: Duration,
    is_writable_awaited: bool,
    watched_silence: Option<Duration>,
    /// The `last_receive_time` of the last reported silence.
    reported_receive_time: Option<Duration>,
}

fn get_peer_id(id: ConnectionId) -> ConnectionId {
    ConnectionId(id.0 ^ 1)
}

impl Transport {
    pub fn open_connection(
        &mut self,
        host: HostId,
        address: &str,
        expected_key: Option<PublicKey>,
        is_early: bool,
    ) -> ConnectionId {
        self.connection_count += 1;
        self.traffic.dial_count += 1;
        let id = ConnectionId(self.connection_count * 2);
        let peer_host = self.machines.iter().position(|machine| machine.address == address).map(HostId);
        let now = self.schedule.get_now();
        let dial =
            Dial { expected_key, is_early, deadline: now + self.options.connect_timeout, unsent_frames: Vec::new() };
        self.insert_endpoint(id, host, peer_host, Some(dial));
        let time = now + self.draw_latency(host) * if is_early { 0 } else { HANDSHAKE_TRIP_COUNT };
        self.schedule_action(time, id, ConnectionAction::TryHandshake);
        id
    }

    pub fn get_connection_start(&self, host: HostId, address: &str) -> Option<Duration> {
        let established = self.endpoints.values().filter(|endpoint| endpoint.host == host && endpoint.dial.is_none());
        let has_address = |peer_host| self.get_address(peer_host) == address;
        established
            .filter(|endpoint| endpoint.peer_host.is_some_and(has_address))
            .filter_map(|endpoint| endpoint.dial_time)
            .min()
    }

    /// Keeps `frame` until the next one is sent, or for `max_delay`.
    pub fn defer_frame(&mut self, id: ConnectionId, frame: Bytes, max_delay: Duration) {
        let Some(Endpoint { deferred_frames: frames, deferral_end_time, .. }) = self.endpoints.get_mut(&id) else {
            return;
        };
        if frames.iter().chain([&frame]).map(Bytes::len).sum::<usize>() >= MAX_DEFERRED_BYTES {
            return self.send_frame(id, frame);
        }
        self.traffic.deferred_broadcast_count +=
            u64::from(matches!(Frame::decode(id, &frame), Ok(Frame::Broadcast { .. })));
        frames.push(frame);
        let end_time = self.schedule.get_now() + max_delay;
        if frames.len() == 1 || deferral_end_time.is_none_or(|time| end_time < time) {
            *deferral_end_time = Some(end_time);
            self.schedule_action(end_time, id, ConnectionAction::SendDeferred);
        }
    }

    pub fn send_deferred_frames(&mut self, id: ConnectionId) {
        let frames = self.endpoints.get_mut(&id).map(|endpoint| std::mem::take(&mut endpoint.deferred_frames));
        frames.into_iter().flatten().for_each(|frame| self.send_frame(id, frame));
    }

    pub fn send_frame(&mut self, id: ConnectionId, frame: Bytes) {
        self.send_deferred_frames(id);
        assert!((1..=MAX_FRAME_BYTES).contains(&frame.len()), "a node sent a frame of {} bytes", frame.len());
        match self.endpoints.get_mut(&id) {
            Some(Endpoint { dial: Some(dial), .. }) => dial.unsent_frames.push(frame),
            Some(_) => {
                self.traffic.frame_count += 1;
                self.traffic.frame_bytes += frame.len() as u64;
                if let Endpoint { host, peer_host: Some(peer_host), .. } = self.endpoints[&id] {
                    *self.traffic.link_bytes.entry((host, peer_host)).or_default() += frame.len() as u64;
                    if Frame::is_channel_frame(&frame) {
                        let (count, time) = self.traffic.channel_writes.entry((host, peer_host)).or_default();
                        *count += u64::from(std::mem::replace(time, self.schedule.get_now()) != *time);
                    }
                }
                self.send_packet(get_peer_id(id), Packet::Frame(frame));
            }
            None => return,
        }
        if self.get_queued_bytes(id) >= SEND_QUEUE_BYTES {
            self.endpoints.entry(id).and_modify(|endpoint| endpoint.is_writable_awaited = true);
        }
    }

    /// Sends `frame` ahead of those that count as queued.
    pub fn send_urgent_frame(&mut self, id: ConnectionId, frame: Bytes) {
        let (mut queued_bytes, scale) = (self.get_queued_bytes(id), self.options.queue_scale);
        let Some(host) = self.endpoints.get(&id).map(|endpoint| endpoint.host) else { return };
        self.send_frame(id, frame);
        if queued_bytes == 0 {
            return;
        }
        let earliest_time = self.schedule.get_now() + self.draw_latency(host);
        let Some(inbox) = self.endpoints.get_mut(&get_peer_id(id)).map(|peer| &mut peer.inbox) else { return };
        for index in (2..inbox.len()).rev() {
            let (_, Packet::Frame(previous)) = &inbox[index - 1] else { break };
            let Some(remaining_bytes) = queued_bytes.checked_sub(previous.len() * scale) else { break };
            queued_bytes = remaining_bytes;
            inbox.swap(index - 1, index);
            inbox[index - 1].0 = earliest_time.max(inbox[index - 2].0);
        }
    }

    pub fn get_queued_bytes(&self, id: ConnectionId) -> usize {
        let in_flight_bytes = self.endpoints.get(&get_peer_id(id)).map_or(0, |peer| peer.inbox_bytes);
        (in_flight_bytes * self.options.queue_scale).saturating_sub(SOCKET_BUFFER_BYTES)
    }

    pub fn set_keepalive(&mut self, id: ConnectionId, keepalive: Keepalive) {
        let now = self.schedule.get_now();
        let Some(endpoint) = self.endpoints.get_mut(&id) else { return };
        if keepalive.timeout < endpoint.keepalive.timeout {
            endpoint.last_receive_time = now;
        }
        endpoint.keepalive = keepalive;
        if !endpoint.hears_heartbeats {
            self.schedule_action(now, id, ConnectionAction::CheckTimeout);
        }
        self.refresh_endpoint(id);
        self.refresh_endpoint(get_peer_id(id));
    }

    pub fn watch_silence(&mut self, id: ConnectionId, duration: Duration) {
        self.endpoints.entry(id).and_modify(|endpoint| endpoint.watched_silence = Some(duration));
        self.schedule_action(Duration::ZERO, id, ConnectionAction::CheckSilence);
    }

    pub fn is_silent(&self, id: ConnectionId) -> bool {
        let is_reported = |endpoint: &Endpoint| endpoint.reported_receive_time == Some(endpoint.last_receive_time);
        self.endpoints.get(&id).is_some_and(|endpoint| !endpoint.hears_heartbeats && is_reported(endpoint))
    }

    pub fn close_connection(&mut self, id: ConnectionId) {
        self.send_deferred_frames(id);
        self.remove_endpoint(id, Packet::Close);
    }

    fn remove_endpoint(&mut self, id: ConnectionId, last_packet: Packet) {
        if self.endpoints.remove(&id).is_some() {
            self.send_packet(get_peer_id(id), last_packet);
            self.refresh_endpoint(get_peer_id(id));
        }
    }

    /// A reset is sent once, so a peer behind a cut link notices only the silence.
    pub fn reset_connection(&mut self, id: ConnectionId) {
        if self.endpoints.contains_key(&id)
            && let Some(peer) = self.endpoints.get_mut(&get_peer_id(id))
        {
            peer.inbox.retain(|(_, packet)| !matches!(packet, Packet::Frame(_)));
            (peer.inbox_bytes, peer.is_receive_scheduled) = (0, false);
        }
        if let Some(&Endpoint { host, peer_host: Some(peer_host), dial: None, .. }) = self.endpoints.get(&id)
            && !self.is_link_up(host, peer_host)
        {
            self.endpoints.remove(&id);
            return self.refresh_endpoint(get_peer_id(id));
        }
        self.close_connection(id);
    }

    /// Ends the connections of a stopped node. A random suffix of what it had sent is lost.
    pub(super) fn reset_connections(&mut self, host: HostId) {
        let ids: Vec<_> =
            self.endpoints.iter().filter(|(_, endpoint)| endpoint.host == host).map(|(id, _)| *id).collect();
        for id in ids {
            let mut last_packet = Packet::Close;
            if let Some(peer) = self.endpoints.get_mut(&get_peer_id(id)) {
                let delivered_count = self.rng.random_range(0..=peer.inbox.len());
                if delivered_count < peer.inbox.len() {
                    last_packet = Packet::Reset;
                }
                peer.inbox.truncate(delivered_count);
                peer.is_receive_scheduled &= !peer.inbox.is_empty();
            }
            // After a power loss the link is down, so this arrives only after a restart, as a reset would.
            self.remove_endpoint(id, last_packet);
        }
    }

    pub fn run_action(&mut self, id: ConnectionId, action: ConnectionAction) -> Option<Event> {
        let now = self.schedule.get_now();
        let endpoint = self.endpoints.get_mut(&id)?;
        match action {
            ConnectionAction::TryHandshake => self.try_handshake(id),
            ConnectionAction::Receive => self.receive_packet(id),
            ConnectionAction::Retransmit => {
                let (host, peer_host) = (endpoint.host, endpoint.peer_host?);
                if self.is_link_up(peer_host, host) {
                    self.endpoints.get_mut(&id)?.stall_start = None;
                    self.refresh_endpoint(id);
                }
                None
            }
            ConnectionAction::CheckTimeout if endpoint.hears_heartbeats || endpoint.dial.is_some() => None,
            ConnectionAction::CheckTimeout => {
                let deadline = endpoint.last_receive_time + endpoint.keepalive.timeout;
                if now >= deadline && !self.machines[endpoint.host.0].is_paused {
                    return self.end_connection(id, DisconnectReason::TimedOut);
                }
                self.schedule_action(if now < deadline { deadline } else { now + SYN_RETRY_DELAY }, id, action);
                None
            }
            ConnectionAction::CheckSilence => {
                let time =
                    endpoint.last_receive_time + endpoint.watched_silence.filter(|_| !endpoint.hears_heartbeats)?;
                if now < time {
                    self.schedule_action(time, id, action);
                    return None;
                }
                endpoint.reported_receive_time = Some(endpoint.last_receive_time);
                (!self.machines[endpoint.host.0].is_paused).then_some(Event::Silent { connection: id })
            }
            ConnectionAction::SendDeferred => {
                let now = self.schedule.get_now();
                if self.endpoints.get(&id).is_some_and(|found| found.deferral_end_time.is_some_and(|time| time <= now))
                {
                    self.send_deferred_frames(id);
                }
                None
            }
            ConnectionAction::ReportDrained => Some(Event::Drained { connection: id }),
        }
    }

    /// Brings the endpoint's stall, delivery and timeout in line with the state of its link and its peer.
    pub(super) fn refresh_endpoint(&mut self, id: ConnectionId) {
        let now = self.schedule.get_now();
        let Some(&Endpoint { host, peer_host: Some(peer_host), dial: None, .. }) = self.endpoints.get(&id) else {
            return;
        };
        let is_link_up = self.is_link_up(peer_host, host);
        let peer = self.endpoints.get(&get_peer_id(id)).filter(|_| !self.is_paused(peer_host));
        let peer_interval = peer.map(|peer| peer.keepalive.interval);
        let Some(endpoint) = self.endpoints.get_mut(&id) else { return };

        if !is_link_up {
            endpoint.stall_start.get_or_insert(now);
        } else if let Some(stall_start) = endpoint.stall_start {
            // Exponential backoff: the next retransmission is at most as far away as the stall is long.
            let time = now + self.rng.random_range(Duration::ZERO..=now - stall_start);
            self.schedule.push_action(time, host, Action::Connection(id, ConnectionAction::Retransmit));
        }
        let hears_heartbeats = endpoint.stall_start.is_none()
            && peer_interval.is_some_and(|interval| interval < endpoint.keepalive.timeout);
        endpoint.heartbeat_interval = peer_interval.filter(|_| hears_heartbeats).unwrap_or(endpoint.heartbeat_interval);
        if std::mem::replace(&mut endpoint.hears_heartbeats, hears_heartbeats) && !hears_heartbeats {
            let heartbeat_age = self.rng.random_range(Duration::ZERO..=endpoint.heartbeat_interval);
            endpoint.last_receive_time = endpoint.last_receive_time.max(now.saturating_sub(heartbeat_age));
            let deadline = endpoint.last_receive_time + endpoint.keepalive.timeout;
            if endpoint.watched_silence.is_some() {
                self.schedule_action(now, id, ConnectionAction::CheckSilence);
            }
            self.schedule_action(deadline, id, ConnectionAction::CheckTimeout);
        }
        self.schedule_receive(id);
    }

    fn insert_endpoint(&mut self, id: ConnectionId, host: HostId, peer_host: Option<HostId>, dial: Option<Dial>) {
        let endpoint = Endpoint {
            host,
            peer_host,
            is_known_to_node: dial.is_some(),
            dial_time: dial.is_some().then(|| self.schedule.get_now()),
            dial,
            keepalive: self.options.default_keepalive,
            inbox: VecDeque::new(),
            inbox_bytes: 0,
            deferred_frames: Vec::new(),
            deferral_end_time: None,
            is_receive_scheduled: false,
            stall_start: None,
            hears_heartbeats: true,
            heartbeat_interval: self.options.default_keepalive.interval,
            last_receive_time: self.schedule.get_now(),
            is_writable_awaited: false,
            watched_silence: None,
            reported_receive_time: None,
        };
        self.endpoints.insert(id, endpoint);
    }

    fn try_handshake(&mut self, id: ConnectionId) -> Option<Event> {
        let now = self.schedule.get_now();
        let Endpoint { host, peer_host, dial, .. } = self.endpoints.get(&id)?;
        let (host, &Dial { expected_key, is_early, deadline, .. }) = (*host, dial.as_ref()?);
        let Some(peer_host) = *peer_host else {
            return self.end_connection(id, DisconnectReason::Failed("no host has this address".to_owned()));
        };
        let is_reachable = self.is_link_up(host, peer_host)
            && self.is_link_up(peer_host, host)
            && !self.machines[peer_host.0].access_link.has_firewall;
        if !is_reachable || self.is_paused(host) || self.is_paused(peer_host) {
            if now >= deadline {
                return self.end_connection(id, DisconnectReason::TimedOut);
            }
            self.schedule_action((now + SYN_RETRY_DELAY).min(deadline), id, ConnectionAction::TryHandshake);
            return None;
        }
        let (key, peer_key) = match (self.machines[host.0].key?, self.machines[peer_host.0].key) {
            (key, Some(peer_key)) if expected_key.is_none_or(|expected| expected == peer_key) => (key, peer_key),
            (_, Some(_)) => return self.end_connection(id, DisconnectReason::Failed("unexpected peer key".to_owned())),
            (_, None) => return self.end_connection(id, DisconnectReason::Failed("connection refused".to_owned())),
        };
        let handshake_time = match is_early {
            true => self.draw_latency(host) + self.draw_latency(peer_host),
            false => (now - self.endpoints.get(&id)?.dial_time?) / 2,
        };
        let salt = self.rng.random();
        let build_info = |peer_key, peer_host: HostId, is_outbound| {
            let remote_ip = Ipv4Addr::from_bits(0x0a00_0001 + peer_host.0 as u32).into();
            ConnectionInfo { peer_key, is_outbound, remote_ip, salt, handshake_time }
        };
        self.insert_endpoint(get_peer_id(id), peer_host, Some(host), None);
        self.send_packet(get_peer_id(id), Packet::Handshake(build_info(key, host, false)));
        let endpoint = self.endpoints.get_mut(&id)?;
        endpoint.last_receive_time = now;
        for frame in endpoint.dial.take()?.unsent_frames {
            self.send_frame(id, frame);
        }
        let info = build_info(peer_key, peer_host, true);
        if is_early {
            self.endpoints.get_mut(&id)?.inbox.push_back((now + handshake_time, Packet::Handshake(info.clone())));
        }
        self.refresh_endpoint(id);
        (!is_early).then_some(Event::Connected { connection: id, info })
    }

    fn send_packet(&mut self, receiver: ConnectionId, packet: Packet) {
        let Some(&Endpoint { host, peer_host: Some(sender_host), .. }) = self.endpoints.get(&receiver) else { return };
        let length = if let Packet::Frame(frame) = &packet { frame.len() } else { 0 };
        let delay = self.draw_latency(sender_host) + self.draw_loss_delay([sender_host, host], length);
        let earliest_time = self.schedule.get_now() + delay + self.get_group_delay(sender_host, host);
        let transfer_time = Duration::from_nanos(length as u64 * 1_000_000_000 / self.get_bandwidth(receiver));
        let Some(endpoint) = self.endpoints.get_mut(&receiver) else { return };
        let time = endpoint.inbox.back().map_or(earliest_time, |(time, _)| earliest_time.max(*time)) + transfer_time;
        endpoint.inbox.push_back((time, packet));
        endpoint.inbox_bytes += length;
        self.schedule_receive(receiver);
    }

    /// Returns the delay of the last of a frame's segments, whose retransmissions overlap.
    fn draw_loss_delay(&mut self, hosts: [HostId; 2], frame_length: usize) -> Duration {
        let delivered_fraction: f64 =
            hosts.iter().map(|host| 1.0 - self.machines[host.0].access_link.loss_fraction).product();
        let draw_segment_delay = |_| {
            let mut delay = Duration::ZERO;
            while !self.rng.random_bool(delivered_fraction) {
                delay = delay * 2 + RETRANSMISSION_TIMEOUT;
            }
            delay
        };
        (0..frame_length.div_ceil(SEGMENT_BYTES).max(1)).map(draw_segment_delay).max().unwrap_or_default()
    }

    /// Returns the bytes per second towards `receiver`, which gets an equal share of each limited access link.
    fn get_bandwidth(&self, receiver: ConnectionId) -> u64 {
        let get_ends = |endpoint: &Endpoint| [Some(endpoint.host), endpoint.peer_host];
        let shares = get_ends(&self.endpoints[&receiver]).into_iter().enumerate().filter_map(|(index, host)| {
            let limit = self.machines[host?.0].access_link.bytes_per_second?;
            let busy = self.endpoints.iter().filter(|(id, endpoint)| **id == receiver || !endpoint.inbox.is_empty());
            Some(limit / busy.filter(|(_, endpoint)| get_ends(endpoint)[index] == host).count() as u64)
        });
        let uplink_share = self.uplink.as_ref().and_then(|(side, limit)| {
            let get_sides =
                |endpoint: &Endpoint| get_ends(endpoint).map(|host| host.is_some_and(|host| side.contains(&host)));
            let sides = Some(get_sides(&self.endpoints[&receiver])).filter(|sides| sides[0] != sides[1])?;
            let busy = self.endpoints.iter().filter(|(id, endpoint)| **id == receiver || !endpoint.inbox.is_empty());
            Some(limit / busy.filter(|(_, endpoint)| get_sides(endpoint) == sides).count() as u64)
        });
        shares.chain(uplink_share).fold(self.options.bytes_per_second, u64::min).max(1)
    }

    /// Speeds up the packets that were sent before an impairment of their link ended.
    pub(super) fn limit_pending_delays(&mut self) {
        let mut changed_ids = Vec::new();
        for (id, endpoint) in &mut self.endpoints {
            let transfer_time = Duration::from_secs(endpoint.inbox_bytes as u64 / self.options.bytes_per_second);
            let deadline = self.schedule.get_now() + *self.options.latency.end() + MAX_HEALING_DELAY + transfer_time;
            if endpoint.inbox.front().is_some_and(|(time, _)| *time > deadline) {
                endpoint.is_receive_scheduled = false;
                changed_ids.push(*id);
            }
            endpoint.inbox.iter_mut().for_each(|(time, _)| *time = deadline.min(*time));
        }
        changed_ids.into_iter().for_each(|id| self.schedule_receive(id));
    }

    fn schedule_receive(&mut self, id: ConnectionId) {
        let Some(endpoint) = self.endpoints.get_mut(&id) else { return };
        let is_blocked = endpoint.stall_start.is_some() || self.machines[endpoint.host.0].is_paused;
        if let Some(&(time, _)) = endpoint.inbox.front().filter(|_| !is_blocked && !endpoint.is_receive_scheduled) {
            endpoint.is_receive_scheduled = true;
            self.schedule_action(time, id, ConnectionAction::Receive);
        }
    }

    fn receive_packet(&mut self, id: ConnectionId) -> Option<Event> {
        let now = self.schedule.get_now();
        let endpoint = self.endpoints.get_mut(&id)?;
        // `limit_pending_delays` has replaced this action.
        if endpoint.inbox.front().is_some_and(|(time, _)| *time > now) {
            return None;
        }
        endpoint.is_receive_scheduled = false;
        if endpoint.stall_start.is_some() || self.machines[endpoint.host.0].is_paused {
            return None;
        }
        endpoint.last_receive_time = now;
        let event = match endpoint.inbox.pop_front()?.1 {
            Packet::Handshake(info) => {
                endpoint.is_known_to_node = true;
                Event::Connected { connection: id, info }
            }
            Packet::Frame(frame) => {
                endpoint.inbox_bytes -= frame.len();
                Event::Frame { connection: id, frame }
            }
            Packet::Close => return self.end_connection(id, DisconnectReason::ClosedByPeer),
            Packet::Reset => return self.end_connection(id, DisconnectReason::Reset),
        };
        self.schedule_receive(id);
        let sender_id = get_peer_id(id);
        if self.get_queued_bytes(sender_id) < SEND_QUEUE_BYTES
            && self.endpoints.get_mut(&sender_id).is_some_and(|sender| std::mem::take(&mut sender.is_writable_awaited))
        {
            self.schedule_action(now, sender_id, ConnectionAction::ReportDrained);
        }
        Some(event)
    }

    fn end_connection(&mut self, id: ConnectionId, reason: DisconnectReason) -> Option<Event> {
        let is_known_to_node = self.endpoints.get(&id)?.is_known_to_node;
        self.close_connection(id);
        is_known_to_node.then_some(Event::Closed { connection: id, reason })
    }

    fn schedule_action(&mut self, time: Duration, id: ConnectionId, action: ConnectionAction) {
        if let Some(endpoint) = self.endpoints.get(&id) {
            self.schedule.push_action(time.max(self.schedule.get_now()), endpoint.host, Action::Connection(id, action));
        }
    }
}
