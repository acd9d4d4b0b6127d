//! Limiting the `Open`s that each home has yet to read, so that all gateways together cannot bury it in them.
//!
//! A home reads its peer connections in order, so a long run of `Open`s there would delay the live posts behind it, and
//! would be answered even for devices that have left. The excess waits here instead, and ends with its channel.
//!
//! After the loss of a zone, most of it is the channels that devices in the background open again. Those have a queue of
//! their own, which takes turns with the other, and alone fills only a part of the window. That part follows the home's
//! speed: it grows with each prompt answer, and shrinks with each late one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use tangle_sync::{
    ChannelMessage, ConnectionId, Features, Open, Reader, Refusal, RefusalCode, Salt, send_batched_channel_message,
};

use super::Gateway;
use super::routes::RouteId;
use super::urgency::Pace;
use crate::context::Context;
use crate::limits::{
    MAX_UNREAD_OPENS, MAX_WAITING_OPENS, MIN_OPEN_WINDOW, OPEN_WINDOW_TIMEOUT, WAITING_OPENS_RETRY_DELAY,
};
use crate::mesh::Mesh;

const BACKGROUND_WINDOW_DIVISOR: usize = 3;
const INITIAL_BACKGROUND_WINDOW: usize = 4;
/// An answer is late if it takes this much longer than the fastest one on its connection.
const LATE_ANSWER_MARGIN: Duration = Duration::from_millis(250);

struct WaitingOpen {
    device_connection: ConnectionId,
    open: Open<'static>,
    reader: Reader,
    salt: Salt,
}

/// That of one peer connection.
struct Window {
    /// The channel number and the send time of each `Open` that the home may not have read, oldest first.
    unread: VecDeque<(u64, Duration)>,
    /// By channel number, which is the order of their arrival.
    waiting: BTreeMap<u64, WaitingOpen>,
    background_waiting: BTreeMap<u64, WaitingOpen>,
    is_background_next: bool,
    answer_time: Duration,
    min_answer_delay: Duration,
    /// The unread `Open`s from which those of the background wait.
    background_size: usize,
}

impl Default for Window {
    fn default() -> Self {
        let (unread, waiting, background_waiting, is_background_next, answer_time) = Default::default();
        let (min_answer_delay, background_size) = (Duration::MAX, INITIAL_BACKGROUND_WINDOW);
        Self { unread, waiting, background_waiting, is_background_next, answer_time, min_answer_delay, background_size }
    }
}

impl Window {
    fn count_waiting(&self) -> usize {
        self.waiting.len() + self.background_waiting.len()
    }

    fn record_answer(&mut self, now: Duration, channel_number: u64) {
        self.answer_time = now;
        let read_count = match self.unread.iter().position(|(number, _)| *number == channel_number) {
            Some(position) => position + 1,
            // An `Open` that bypassed the window has followed those with lower numbers, whose devices may have left.
            None => self.unread.iter().take_while(|(number, _)| *number < channel_number).count(),
        };
        let Some((_, send_time)) = self.unread.drain(..read_count).next_back() else { return };
        self.min_answer_delay = self.min_answer_delay.min(now - send_time);
        self.background_size = match now - send_time > self.min_answer_delay + LATE_ANSWER_MARGIN {
            true => self.background_size.saturating_sub(read_count).max(1),
            false => self.background_size + read_count,
        };
    }

    fn get_queue(&mut self, is_background: bool) -> &mut BTreeMap<u64, WaitingOpen> {
        if is_background { &mut self.background_waiting } else { &mut self.waiting }
    }

    /// Returns the next waiting `Open` for which there is room, and counts it as unread.
    fn pop_waiting(&mut self, now: Duration, limits: (usize, Duration)) -> Option<(u64, WaitingOpen)> {
        let is_background = self.waiting.is_empty() || (self.is_background_next && !self.background_waiting.is_empty());
        let has_room = self.has_room(now, limits, self.waiting.is_empty());
        let (number, open) = has_room.then(|| self.get_queue(is_background).pop_first())??;
        self.is_background_next = !is_background;
        self.unread.push_back((number, now));
        Some((number, open))
    }

    fn has_room(&mut self, now: Duration, (size, timeout): (usize, Duration), is_background: bool) -> bool {
        // A home answers nothing on a channel that lacks its votes. One that still answers others is only behind.
        while self.unread.pop_front_if(|(_, time)| self.answer_time.max(*time) + timeout <= now).is_some() {}
        self.background_size = self.background_size.min(size.div_ceil(BACKGROUND_WINDOW_DIVISOR));
        self.unread.len() < if is_background { self.background_size } else { size }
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

    pub fn get_waiting_count(&self) -> usize {
        self.waiting_count
    }

    pub fn check_capacity(&self, context: &mut Context) -> Result<(), Refusal> {
        if self.waiting_count < MAX_WAITING_OPENS {
            return Ok(());
        }
        let reason = format!("{MAX_WAITING_OPENS} channels wait for their homes, which is the limit");
        Err(context.create_refusal(RefusalCode::Overloaded, reason, WAITING_OPENS_RETRY_DELAY))
    }

    /// Records the first message on a route, which shows that its home has read all earlier `Open`s too.
    pub fn record_answer(&mut self, now: Duration, id: RouteId) {
        let Some(window) = self.windows.get_mut(&id.peer_connection) else { return };
        window.record_answer(now, id.number);
        self.reopened.extend((window.count_waiting() > 0).then_some(id.peer_connection));
    }

    /// Drops the `Open` of a route if it still waits, and tells whether it did.
    pub fn cancel_open(&mut self, id: RouteId) -> bool {
        self.take_open(id).is_some()
    }

    pub fn remove_connection(&mut self, peer_connection: ConnectionId) {
        self.waiting_count -= self.windows.remove(&peer_connection).map_or(0, |window| window.count_waiting());
    }

    pub fn handle_tick(&mut self) {
        self.blocked.retain(|connection| self.windows.get(connection).is_some_and(|found| found.count_waiting() > 0));
        self.reopened.extend(&self.blocked);
    }

    fn take_open(&mut self, id: RouteId) -> Option<WaitingOpen> {
        let window = (self.waiting_count > 0).then(|| self.windows.get_mut(&id.peer_connection))??;
        let open = window.waiting.remove(&id.number).or_else(|| window.background_waiting.remove(&id.number));
        open.inspect(|_| self.waiting_count -= 1)
    }

    /// Returns the next `Open` for which `peer_connection` has room.
    fn pop_open(&mut self, context: &Context, peer_connection: ConnectionId) -> Option<(RouteId, WaitingOpen)> {
        let (limits, window) = (self.get_limits(context.mesh), self.windows.get_mut(&peer_connection)?);
        let (number, open) = window.pop_waiting(context.now.monotonic, limits)?;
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
            let is_background = !self.setups.is_running(device_connection)
                && self.sessions.get(&device_connection).is_some_and(|session| session.pace != Pace::Foreground);
            let (windows, now) = (&mut self.open_windows, context.now.monotonic);
            let (limits, window) =
                (windows.get_limits(context.mesh), windows.windows.entry(id.peer_connection).or_default());
            if !window.get_queue(is_background).is_empty() || !window.has_room(now, limits, is_background) {
                let Open { tangle, count, digest, window_log2, will_send_synced, features, hint: _ } = open;
                let open = Open { tangle, count, digest, window_log2, will_send_synced, features, hint: &[] };
                window
                    .get_queue(is_background)
                    .insert(id.number, WaitingOpen { device_connection, open, reader, salt });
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

#[cfg(test)]
mod tests {
    use tangle_core::TangleId;

    use super::*;

    fn add_opens(window: &mut Window, numbers: std::ops::Range<u64>, is_background: bool) {
        for number in numbers {
            let (tangle, features) = (TangleId::from([0; 32]), Features::NONE);
            let open = Open {
                tangle,
                count: 0,
                digest: Default::default(),
                window_log2: 0,
                will_send_synced: false,
                features,
                hint: &[],
            };
            let waiting =
                WaitingOpen { device_connection: ConnectionId(1), open, reader: Reader::Relay, salt: [0; 32] };
            window.get_queue(is_background).insert(number, waiting);
        }
    }

    #[test]
    fn the_answer_to_an_open_that_bypassed_the_window_frees_the_earlier_entries() {
        let (mut window, limits) = (Window::default(), (1, OPEN_WINDOW_TIMEOUT));
        add_opens(&mut window, 1..3, false);
        assert!(window.pop_waiting(Duration::ZERO, limits).is_some());
        window.record_answer(Duration::ZERO, 0);
        assert!(window.pop_waiting(Duration::ZERO, limits).is_none());
        window.record_answer(Duration::ZERO, 3);
        assert!(window.pop_waiting(Duration::ZERO, limits).is_some());
    }

    #[test]
    fn the_window_of_a_home_that_is_behind_but_answers_does_not_time_out() {
        let (mut window, limits) = (Window::default(), (1, OPEN_WINDOW_TIMEOUT));
        add_opens(&mut window, 0..2, false);
        assert!(window.pop_waiting(Duration::ZERO, limits).is_some());
        window.answer_time = OPEN_WINDOW_TIMEOUT;
        assert!(window.pop_waiting(OPEN_WINDOW_TIMEOUT * 3 / 2, limits).is_none());
        assert!(window.pop_waiting(OPEN_WINDOW_TIMEOUT * 2, limits).is_some());
    }

    #[test]
    fn the_background_window_follows_the_homes_queue_and_not_the_networks_delay() {
        // Returns the mean of the unread `Open`s in the last 10 s, at a home that reads one in each `service_time`.
        let get_unread_count = |round_trip: Duration, service_time: Duration| {
            let (mut window, mut answers, mut free_time) = (Window::default(), VecDeque::new(), Duration::ZERO);
            add_opens(&mut window, 0..100_000, true);
            let counts = (0..20_000).map(Duration::from_millis).map(|now| {
                while let Some((_, number)) = answers.pop_front_if(|(time, _)| *time <= now) {
                    window.record_answer(now, number);
                }
                while let Some((number, _)) = window.pop_waiting(now, (408, Duration::from_secs(60))) {
                    free_time = free_time.max(now) + service_time;
                    answers.push_back((free_time + round_trip, number));
                }
                window.unread.len()
            });
            Vec::from_iter(counts)[10_000..].iter().sum::<usize>() / 10_000
        };
        let [fast, slow] = [100, 40_000].map(Duration::from_micros);
        assert_eq!([40, 1000].map(|ms| get_unread_count(Duration::from_millis(ms), fast)), [136, 136]);
        assert!(get_unread_count(Duration::from_millis(40), slow) <= 12);
    }

    #[test]
    fn background_opens_leave_room_for_the_others_and_take_turns_with_them() {
        let (mut window, limits) = (Window::default(), (12, OPEN_WINDOW_TIMEOUT));
        let pop_numbers = |window: &mut Window| {
            Vec::from_iter(std::iter::from_fn(|| window.pop_waiting(Duration::ZERO, limits)).map(|(number, _)| number))
        };
        add_opens(&mut window, 0..100, true);
        assert_eq!(pop_numbers(&mut window), [0, 1, 2, 3]);
        add_opens(&mut window, 100..103, false);
        assert_eq!(pop_numbers(&mut window), [100, 4, 101, 5, 102]);
    }
}
