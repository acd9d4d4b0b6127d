//! Limiting the `Open`s that each home has yet to read, so that all gateways together cannot bury it in them.
//!
//! A home reads its peer connections in order, so a long run of `Open`s there would delay the live posts behind it, and
//! would be answered even for devices that have left. The excess waits here instead, and ends with its channel.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use tangle_sync::{
    ChannelMessage, ConnectionId, Features, Open, Reader, Refusal, RefusalCode, Salt, send_batched_channel_message,
};

use super::Gateway;
use super::routes::RouteId;
use crate::context::Context;
use crate::limits::{MAX_UNREAD_OPENS, MAX_WAITING_OPENS, MIN_OPEN_WINDOW, OPEN_WINDOW_TIMEOUT, OVERLOAD_RETRY_DELAY};
use crate::mesh::Mesh;

struct WaitingOpen {
    device_connection: ConnectionId,
    open: Open<'static>,
    reader: Reader,
    salt: Salt,
}

/// That of one peer connection.
#[derive(Default)]
struct Window {
    /// The channel number and the send time of each `Open` that the home may not have read, oldest first.
    unread: VecDeque<(u64, Duration)>,
    /// By channel number, which is the order of their arrival.
    waiting: BTreeMap<u64, WaitingOpen>,
}

impl Window {
    fn has_room(&mut self, now: Duration, (size, timeout): (usize, Duration)) -> bool {
        // A home answers nothing on a channel that lacks its votes.
        while self.unread.pop_front_if(|(_, time)| *time + timeout <= now).is_some() {}
        self.unread.len() < size
    }
}

#[derive(Default)]
pub(super) struct OpenWindows {
    windows: HashMap<ConnectionId, Window>,
    /// The peer connections that may have waiting `Open`s, and those of them that may have room.
    blocked: BTreeSet<ConnectionId>,
    reopened: BTreeSet<ConnectionId>,
    waiting_count: usize,
    limit_override: Option<(usize, Duration)>,
}

impl OpenWindows {
    /// Returns a window's size, and the timeout of its entries.
    fn get_limits(&self, mesh: &Mesh) -> (usize, Duration) {
        let share = MAX_UNREAD_OPENS / mesh.get_roster().roster.relays.len().max(1);
        self.limit_override.unwrap_or((share.max(MIN_OPEN_WINDOW), OPEN_WINDOW_TIMEOUT))
    }

    pub fn check_capacity(&self, context: &mut Context) -> Result<(), Refusal> {
        if self.waiting_count < MAX_WAITING_OPENS {
            return Ok(());
        }
        let reason = format!("{MAX_WAITING_OPENS} channels wait for their homes, which is the limit");
        Err(context.create_refusal(RefusalCode::Overloaded, reason, OVERLOAD_RETRY_DELAY))
    }

    /// Records the first message on a route, which shows that its home has read all earlier `Open`s too.
    pub fn record_answer(&mut self, id: RouteId) {
        let Some(window) = self.windows.get_mut(&id.peer_connection) else { return };
        if let Some(position) = window.unread.iter().position(|(number, _)| *number >= id.number)
            && window.unread[position].0 == id.number
        {
            window.unread.drain(..=position);
            self.reopened.extend((!window.waiting.is_empty()).then_some(id.peer_connection));
        }
    }

    /// Drops the `Open` of a route if it still waits, and tells whether it did.
    pub fn cancel_open(&mut self, id: RouteId) -> bool {
        self.take_open(id).is_some()
    }

    pub fn remove_connection(&mut self, peer_connection: ConnectionId) {
        self.waiting_count -= self.windows.remove(&peer_connection).map_or(0, |window| window.waiting.len());
    }

    pub fn handle_tick(&mut self) {
        self.blocked.retain(|connection| self.windows.get(connection).is_some_and(|found| !found.waiting.is_empty()));
        self.reopened.extend(&self.blocked);
    }

    fn take_open(&mut self, id: RouteId) -> Option<WaitingOpen> {
        let window = (self.waiting_count > 0).then(|| self.windows.get_mut(&id.peer_connection))??;
        window.waiting.remove(&id.number).inspect(|_| self.waiting_count -= 1)
    }

    /// Returns the next `Open` for which `peer_connection` has room.
    fn pop_open(&mut self, context: &Context, peer_connection: ConnectionId) -> Option<(RouteId, WaitingOpen)> {
        let (limits, window) = (self.get_limits(context.mesh), self.windows.get_mut(&peer_connection)?);
        let (number, open) = window.has_room(context.now.monotonic, limits).then(|| window.waiting.pop_first())??;
        window.unread.push_back((number, context.now.monotonic));
        self.waiting_count -= 1;
        Some((RouteId { peer_connection, number }, open))
    }
}

impl Gateway {
    pub fn override_open_window(&mut self, size: usize, timeout: Duration) {
        self.open_windows.limit_override = Some((size, timeout));
    }

    /// Sends the `Open` of a new route now, or once its home has room.
    pub(super) fn submit_open(
        &mut self,
        context: &mut Context,
        (id, device_connection): (RouteId, ConnectionId),
        open: Open,
        (reader, salt): (Reader, Salt),
    ) {
        // The local home reads at once. Only an `Open` without a hint has a bounded size, and few have one.
        if id.peer_connection != ConnectionId::LOOPBACK && open.hint.is_empty() {
            let (windows, now) = (&mut self.open_windows, context.now.monotonic);
            let (limits, window) =
                (windows.get_limits(context.mesh), windows.windows.entry(id.peer_connection).or_default());
            if !window.waiting.is_empty() || !window.has_room(now, limits) {
                let Open { tangle, count, digest, window_log2, will_send_synced, features, hint: _ } = open;
                let open = Open { tangle, count, digest, window_log2, will_send_synced, features, hint: &[] };
                window.waiting.insert(id.number, WaitingOpen { device_connection, open, reader, salt });
                windows.waiting_count += 1;
                windows.blocked.insert(id.peer_connection);
                return;
            }
            window.unread.push_back((id.number, now));
        }
        self.send_open(context, (id, device_connection), open, (reader, salt));
    }

    /// Sends the route's `Open` if that still waits, since another message of the device is about to follow it.
    pub(super) fn send_waiting_open(&mut self, context: &mut Context, id: RouteId) {
        if let Some(WaitingOpen { device_connection, open, reader, salt }) = self.open_windows.take_open(id) {
            self.send_open(context, (id, device_connection), open, (reader, salt));
        }
    }

    pub(super) fn send_admitted_opens(&mut self, context: &mut Context) {
        for peer_connection in std::mem::take(&mut self.open_windows.reopened) {
            while let Some((id, waiting)) = self.open_windows.pop_open(context, peer_connection) {
                self.send_open(context, (id, waiting.device_connection), waiting.open, (waiting.reader, waiting.salt));
            }
        }
    }

    fn send_open(
        &mut self,
        context: &mut Context,
        (id, device_connection): (RouteId, ConnectionId),
        open: Open,
        (reader, salt): (Reader, Salt),
    ) {
        if let Some((server, homes)) = self.routes.find_relays(context.mesh, &open.tangle) {
            self.vote_requests.add_read(context.mesh, (&open.tangle, homes), (server, id.number));
        }
        self.send_urgency_changes(context);
        let message = ChannelMessage::ProxiedOpen { reader, salt, gateway_features: Features::SUPPORTED, open };
        send_batched_channel_message(context.io, id.to_channel(), &message);
        self.setups.record_sent_open(device_connection);
    }
}
