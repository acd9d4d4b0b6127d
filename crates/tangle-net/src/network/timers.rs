//! Heartbeats and timeouts. Traffic only updates two fields of its connection; a timer that fires too early is
//! pushed again, so each connection costs one insertion per keepalive interval.

use std::time::Duration;

use tangle_sync::limits::WRITE_SLOT;
use tangle_sync::{ConnectionId, DisconnectReason, Event, Io, round_down_time};

use super::Network;
use crate::connection::{Connection, Phase};
use crate::limits::{HEARTBEAT_SLOT_COUNT, MAX_QUIC_KEEPALIVE_INTERVAL};

impl Network {
    /// Ensures that the connection's timer fires no later than its next deadline or heartbeat.
    pub(super) fn arm_timer(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let time = get_timer_time(connection);
        if time < connection.timer_time {
            connection.timer_time = time;
            self.timers.entry(time).or_default().push(id);
        }
    }

    /// Handles the first timer if it is due, or if traffic has postponed it, so that it wakes no idle loop. Returns
    /// false if it did neither.
    pub fn run_next_timer(&mut self) -> bool {
        let Some(mut entry) = self.timers.first_entry() else { return false };
        let (time, id) = (*entry.key(), *entry.get().last().expect("no list of timers is empty"));
        if time >= self.now && self.connections.get(&id).is_some_and(|connection| get_timer_time(connection) <= time) {
            return false;
        }
        entry.get_mut().pop();
        if entry.get().is_empty() {
            entry.remove();
        }
        let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.timer_time == time) else {
            return true;
        };
        connection.timer_time = Duration::MAX;
        // No heartbeat can arrive while this end has left the socket's buffer full.
        if connection.is_relay_link && connection.is_read_scheduled && connection.accepts_input_at(self.now) {
            connection.last_receive_time = self.now;
        }
        if connection.get_deadline() < self.now {
            self.abort_connection(id, DisconnectReason::TimedOut);
            if self.events.pop_back_if(|event| event.get_connection() == Some(id)).is_some() {
                self.unreported_timeouts.insert(id);
            }
            return true;
        }
        if connection.dial.as_ref().is_some_and(|dial| dial.timer_time < self.now) {
            self.poll_dial(id);
            return true;
        }
        if let Some(path) = connection.quic.as_mut().filter(|path| path.timer_time < self.now) {
            path.timer_time = Duration::MAX;
            self.quic.scheduled_writes.insert(id);
        }
        let lacks_acknowledgements = connection.session.get_link_offsets().delivered_bytes == 0;
        let socket = connection.socket.as_ref();
        connection.stall_detector.check_socket(self.now, socket, connection.bytes_sent, lacks_acknowledgements);
        if get_silence_time(connection) < self.now {
            connection.is_silent = true;
            if connection.quic.is_some() && !connection.is_inbound {
                self.quic.pause_connecting(self.now);
            }
            self.events.push_back(Event::Silent { connection: id });
        }
        let is_deferral_over = connection.deferral_end_time < self.now;
        if is_deferral_over {
            connection.deferral_end_time = Duration::MAX;
        }
        if get_heartbeat_time(connection) < self.now {
            connection.last_write_time = self.now;
            if connection.has_output() {
                self.schedule_write(id);
            } else {
                self.send(id, &[]);
            }
        } else if is_deferral_over {
            self.schedule_write(id);
        }
        self.arm_timer(id);
        true
    }

    /// Queues the [`Event::Closed`] of one connection that has timed out. Returns whether there was one.
    pub fn report_next_timeout(&mut self) -> bool {
        let Some(connection) = self.unreported_timeouts.pop_first() else { return false };
        self.events.push_back(Event::Closed { connection, reason: DisconnectReason::TimedOut });
        true
    }
}

fn get_timer_time(connection: &Connection) -> Duration {
    let dial_time = connection.dial.as_ref().map_or(Duration::MAX, |dial| dial.timer_time);
    let quic_time = connection.quic.as_ref().map_or(Duration::MAX, |path| path.timer_time);
    connection
        .get_deadline()
        .min(dial_time)
        .min(quic_time)
        .min(connection.stall_detector.check_time.unwrap_or(Duration::MAX))
        .min(get_heartbeat_time(connection))
        .min(connection.deferral_end_time)
        .min(get_silence_time(connection))
}

fn get_silence_time(connection: &Connection) -> Duration {
    let start_time = connection.last_receive_time.min(connection.get_unanswered_quic_time().unwrap_or(Duration::MAX));
    match connection.phase {
        Phase::Open if !connection.is_silent => start_time.saturating_add(connection.watched_silence),
        _ => Duration::MAX,
    }
}

/// Rounds down to a slot, so that the heartbeats of many connections share one wake-up.
fn get_heartbeat_time(connection: &Connection) -> Duration {
    if connection.phase != Phase::Open {
        return Duration::MAX;
    }
    let mut interval = connection.keepalive.interval;
    if connection.quic.is_some() && !connection.is_inbound {
        interval = interval.min(MAX_QUIC_KEEPALIVE_INTERVAL);
    }
    round_down_time(
        connection.last_write_time.saturating_add(interval),
        (interval / HEARTBEAT_SLOT_COUNT).min(WRITE_SLOT),
    )
}
