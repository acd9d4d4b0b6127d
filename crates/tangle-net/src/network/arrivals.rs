//! Admits inbound connections to their handshakes, which are the first work that an overloaded listener can still avoid.
//!
//! The newest starts first. A client dials further addresses while it waits, so one that is served late has often left.
//! A prompt refusal would make it dial even sooner, so the others wait, unread, until they expire.

use std::collections::VecDeque;
use std::time::Duration;

use tangle_sync::{ConnectionId, TokenBucket};

use super::{Network, ReadQueue};
use crate::limits::{
    ARRIVAL_BACKLOG_TIME, ARRIVAL_REFUSAL_RATE, ARRIVAL_TIMEOUT, MAX_WAITING_ARRIVALS, PAUSED_HANDSHAKE_RATE,
};
use crate::session::{JOIN_PREFIX_BYTES, is_join_message};

/// The inbound connections whose first bytes have arrived and are unread.
#[derive(Default)]
pub(super) struct Arrivals {
    /// With their arrival times, oldest first. Some may have ended.
    waiting: VecDeque<(Duration, ConnectionId)>,
    /// See [`Io::set_handshakes_paused`](tangle_sync::Io::set_handshakes_paused).
    pub is_paused: bool,
    paused_budget: TokenBucket,
    refusal_budget: TokenBucket,
}

impl Arrivals {
    /// Tells whether a new connection would probably wait.
    pub fn has_backlog(&self, now: Duration) -> bool {
        self.is_paused || self.waiting.front().is_some_and(|(time, _)| *time + ARRIVAL_BACKLOG_TIME < now)
    }

    /// Returns the time from which the next handshake may start, if one waits.
    pub fn get_start_time(&self) -> Option<Duration> {
        let time = self.is_paused.then(|| self.paused_budget.get_ready_time(PAUSED_HANDSHAKE_RATE));
        self.waiting.back().map(|_| time.unwrap_or_default())
    }

    fn pop_newest(&mut self, now: Duration) -> Option<ConnectionId> {
        let may_start =
            |_: &mut _| !self.is_paused || self.paused_budget.take_tokens(1, PAUSED_HANDSHAKE_RATE, now).is_ok();
        self.waiting.pop_back_if(may_start).map(|(_, id)| id)
    }

    fn pop_expired(&mut self, now: Duration) -> Option<ConnectionId> {
        let is_full = self.waiting.len() > MAX_WAITING_ARRIVALS;
        self.waiting.pop_front_if(|(time, _)| is_full || *time + ARRIVAL_TIMEOUT <= now).map(|(_, id)| id)
    }
}

impl Network {
    /// Queues a connection that has its first input. A socket that joins an admitted connection does not wait.
    pub(super) fn add_arrival(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let (socket, mut prefix) = (connection.socket.as_ref(), [0; JOIN_PREFIX_BYTES]);
        connection.awaits_admission = !(self.arrivals.has_backlog(self.now)
            && socket.is_some_and(|socket| socket.peek(&mut prefix).is_ok())
            && is_join_message(&prefix));
        match connection.awaits_admission {
            true => self.arrivals.waiting.push_back((self.now, id)),
            false => self.read_queues[ReadQueue::Handshaking as usize].push_back(id),
        }
    }

    /// Makes the first read of the newest connection that waits. Returns false if none may start now.
    pub fn admit_arrival(&mut self) -> bool {
        let Some(id) = (!self.handshakes.is_full()).then(|| self.arrivals.pop_newest(self.now)).flatten() else {
            return false;
        };
        self.connections.entry(id).and_modify(|connection| connection.awaits_admission = false);
        self.read_connection(id);
        true
    }

    pub fn refuse_expired_arrivals(&mut self) {
        while let Some(id) = self.arrivals.pop_expired(self.now) {
            let Some(connection) = self.connections.get(&id) else { continue };
            let (remote_ip, is_abandoned) = (connection.remote_ip, connection.is_read_closed);
            if let Some(socket) = self.take_connection(id).filter(|_| !is_abandoned) {
                let is_explained = self.arrivals.refusal_budget.take_tokens(1, ARRIVAL_REFUSAL_RATE, self.now).is_ok();
                self.refuse_socket(is_explained.then_some(socket), remote_ip);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_connection_starts_first_and_the_oldest_expires_first() {
        let (mut arrivals, now) = (Arrivals::default(), Duration::from_secs(100));
        arrivals.waiting.extend((0..=MAX_WAITING_ARRIVALS as u64).map(|index| (now, ConnectionId(index))));
        assert_eq!([arrivals.pop_expired(now), arrivals.pop_expired(now)], [Some(ConnectionId(0)), None]);
        assert_eq!(arrivals.pop_newest(now), Some(ConnectionId(MAX_WAITING_ARRIVALS as u64)));
        assert!(!arrivals.has_backlog(now) && arrivals.has_backlog(now + 2 * ARRIVAL_BACKLOG_TIME));
        assert_eq!(arrivals.pop_expired(now + ARRIVAL_TIMEOUT), Some(ConnectionId(1)));
    }

    #[test]
    fn a_pause_admits_connections_at_a_low_rate() {
        let (mut arrivals, start) = (Arrivals { is_paused: true, ..Arrivals::default() }, Duration::from_secs(100));
        arrivals.waiting.extend((0..1000).map(|index| (start, ConnectionId(index))));
        let times = (0..1000).map(|millisecond| start + Duration::from_millis(millisecond));
        let started_count = times.filter_map(|now| arrivals.pop_newest(now)).count() as u64;
        assert_eq!(started_count, PAUSED_HANDSHAKE_RATE.token_count + PAUSED_HANDSHAKE_RATE.burst_count);
    }
}
