//! Admits inbound connections to their handshakes, which are the first work that an overloaded listener can still avoid.
//!
//! The newest starts first. A client dials further addresses while it waits, so one that is served late has often left.
//! A prompt refusal would make it dial even sooner, so the others wait, unread, until they expire.
//!
//! Even accepting and closing a socket costs a tenth of serving it. So from the first expiry on the listener is **saturated**:
//! it accepts only as many sockets as it admits, and the kernel drops the other SYNs at a short backlog.
//!
//! Those would include the SYNs of other relays. So while the node expects some, it accepts all, and admits theirs first.

use std::collections::{BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tangle_sync::{ConnectionId, TokenBucket};

use super::{Network, ReadQueue};
use crate::limits::{
    ARRIVAL_BACKLOG_TIME, ARRIVAL_REFUSAL_RATE, ARRIVAL_TIMEOUT, EXTRA_ACCEPT_RATE, MAX_DIALLED_ADDRESSES,
    MAX_WAITING_ARRIVALS, MAX_WAITING_ARRIVALS_BESIDE_RELAYS, PAUSED_HANDSHAKE_RATE, RELAY_HANDSHAKE_RATE,
    SATURATED_LISTEN_BACKLOG,
};
use crate::session::{JOIN_PREFIX_BYTES, is_join_message};

/// The inbound connections whose first bytes have arrived and are unread.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// With their arrival times, oldest first. Some may have ended.
    waiting: VecDeque<(Duration, ConnectionId)>,
    /// See [`Io::set_handshakes_paused`](tangle_sync::Io::set_handshakes_paused).
    pub is_paused: bool,
    paused_budget: TokenBucket,
    refusal_budget: TokenBucket,
    /// `Some` while the listener is saturated: the admissions for which it has not yet accepted another socket.
    accept_credit: Option<usize>,
    extra_accept_budget: TokenBucket,
    /// See [`Io::set_relays_expected`](tangle_sync::Io::set_relays_expected).
    expects_relays: bool,
    /// Those that were dialled while relays were expected.
    relay_addresses: BTreeSet<IpAddr>,
    relay_budget: TokenBucket,
}

impl Arrivals {
    pub fn set_relays_expected(&mut self, is_expected: bool) {
        self.expects_relays = is_expected;
        self.accept_credit.take_if(|_| is_expected);
    }

    pub fn record_dial(&mut self, addresses: &[SocketAddr]) {
        if self.relay_addresses.len() >= MAX_DIALLED_ADDRESSES {
            self.relay_addresses.clear();
        }
        let addresses = addresses.iter().filter(|_| self.expects_relays);
        self.relay_addresses.extend(addresses.map(|address| address.ip().to_canonical()));
    }

    /// Tells whether a connection from `address` starts at once, and counts it.
    fn admit_relay(&mut self, now: Duration, address: IpAddr) -> bool {
        self.expects_relays
            && self.relay_addresses.contains(&address)
            && self.relay_budget.take_tokens(1, RELAY_HANDSHAKE_RATE, now).is_ok()
    }

    /// Tells whether a new connection would probably wait.
    pub fn has_backlog(&self, now: Duration) -> bool {
        self.is_saturated() || self.has_waiting_backlog(now)
    }

    pub fn is_saturated(&self) -> bool {
        self.accept_credit.is_some()
    }

    pub fn has_accept_credit(&self) -> bool {
        self.accept_credit.is_some_and(|credit| credit > 0)
    }

    /// Tells whether the listener may accept one more socket, and counts it.
    pub fn take_accept_credit(&mut self, now: Duration) -> bool {
        match &mut self.accept_credit {
            Some(0) => return self.extra_accept_budget.take_tokens(1, EXTRA_ACCEPT_RATE, now).is_ok(),
            Some(credit) => *credit -= 1,
            None => {}
        }
        true
    }

    /// Records that the kernel has no connection to accept.
    pub fn record_empty_listener(&mut self, now: Duration) {
        if !self.has_waiting_backlog(now) {
            self.accept_credit = None;
        }
    }

    fn has_waiting_backlog(&self, now: Duration) -> bool {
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
        let (_, id) = self.waiting.pop_back_if(may_start)?;
        self.accept_credit = self.accept_credit.map(|credit| (credit + 1).min(SATURATED_LISTEN_BACKLOG as usize));
        Some(id)
    }

    fn pop_expired(&mut self, now: Duration) -> Option<ConnectionId> {
        let max_count = if self.expects_relays { MAX_WAITING_ARRIVALS_BESIDE_RELAYS } else { MAX_WAITING_ARRIVALS };
        let is_full = self.waiting.len() > max_count;
        let (_, id) = self.waiting.pop_front_if(|(time, _)| is_full || *time + ARRIVAL_TIMEOUT <= now)?;
        self.accept_credit = self.accept_credit.or(Some(0)).filter(|_| !self.expects_relays);
        Some(id)
    }
}

impl Network {
    /// Queues a connection that has its first input. A socket that joins an admitted connection does not wait.
    pub(super) fn add_arrival(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let (socket, mut prefix) = (connection.socket.as_ref(), [0; JOIN_PREFIX_BYTES]);
        let mut is_join = || socket.is_some_and(|socket| socket.peek(&mut prefix).is_ok()) && is_join_message(&prefix);
        connection.awaits_admission = !(self.arrivals.has_backlog(self.now)
            && (is_join() || self.arrivals.admit_relay(self.now, connection.remote_ip)));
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
        assert!(!arrivals.has_backlog(now) && arrivals.has_backlog(now + 2 * ARRIVAL_BACKLOG_TIME));
        assert_eq!([arrivals.pop_expired(now), arrivals.pop_expired(now)], [Some(ConnectionId(0)), None]);
        assert_eq!(arrivals.pop_newest(now), Some(ConnectionId(MAX_WAITING_ARRIVALS as u64)));
        assert_eq!(arrivals.pop_expired(now + ARRIVAL_TIMEOUT), Some(ConnectionId(1)));
    }

    #[test]
    fn a_saturated_listener_accepts_as_many_sockets_as_it_admits_until_both_queues_are_empty() {
        let (mut arrivals, start) = (Arrivals::default(), Duration::from_secs(100));
        let now = start + ARRIVAL_TIMEOUT;
        arrivals.waiting.extend([start, start + ARRIVAL_TIMEOUT / 2].map(|time| (time, ConnectionId(0))));
        arrivals.waiting.extend((1..=10).map(|index| (now, ConnectionId(index))));
        let count_accepts = |arrivals: &mut Arrivals| (0..1000).filter(|_| arrivals.take_accept_credit(now)).count();
        assert_eq!(count_accepts(&mut arrivals), 1000);
        assert!(arrivals.pop_expired(now).is_some());
        assert_eq!(count_accepts(&mut arrivals) as u64, EXTRA_ACCEPT_RATE.burst_count + 1);
        (0..10).for_each(|_| _ = arrivals.pop_newest(now));
        arrivals.record_empty_listener(now);
        assert_eq!(count_accepts(&mut arrivals), 10);
        arrivals.pop_newest(now);
        arrivals.record_empty_listener(now);
        assert_eq!(count_accepts(&mut arrivals), 1000);
    }

    #[test]
    fn a_listener_that_expects_relays_is_not_saturated_and_admits_the_dialled_addresses_at_a_bounded_rate() {
        let (mut arrivals, now) = (Arrivals { is_paused: true, ..Arrivals::default() }, Duration::from_secs(100));
        let [relay, device] = ["192.0.2.1:1", "192.0.2.2:1"].map(|text| text.parse::<SocketAddr>().unwrap());
        arrivals.waiting.extend([(now - ARRIVAL_TIMEOUT, ConnectionId(0)); 2]);
        assert!(arrivals.pop_expired(now).is_some() && arrivals.is_saturated());
        arrivals.set_relays_expected(true);
        arrivals.record_dial(&[relay]);
        assert!(arrivals.pop_expired(now).is_some() && !arrivals.is_saturated());
        assert!(!arrivals.admit_relay(now, device.ip()));
        let admitted_count = (0..1000).filter(|_| arrivals.admit_relay(now, relay.ip())).count() as u64;
        assert_eq!(admitted_count, RELAY_HANDSHAKE_RATE.burst_count + 1);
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
