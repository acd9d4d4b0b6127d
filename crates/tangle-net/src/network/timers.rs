//! Heartbeats and timeouts. Traffic only updates two fields of its connection; a heap entry that fires too early is
//! pushed again, so each connection costs one heap operation per keepalive interval.

use std::cmp::Reverse;
use std::time::Duration;

use tangle_sync::{ConnectionId, DisconnectReason, Io};

use super::Network;
use crate::connection::{Connection, Phase};

impl Network {
    /// Ensures that the connection's timer fires no later than its next deadline or heartbeat.
    pub(super) fn arm_timer(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let time = connection.get_deadline().min(get_heartbeat_time(connection));
        if time < connection.timer_time {
            connection.timer_time = time;
            self.timers.push(Reverse((time, id)));
        }
    }

    /// Handles one due timer, and returns false if none is due.
    pub fn run_next_timer(&mut self) -> bool {
        let Some(&Reverse((time, id))) = self.timers.peek().filter(|Reverse((time, _))| *time < self.now) else {
            return false;
        };
        self.timers.pop();
        let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.timer_time == time) else {
            return true;
        };
        connection.timer_time = Duration::MAX;
        if connection.get_deadline() < self.now {
            match connection.phase {
                Phase::Connecting => self.connect_next_address(id, DisconnectReason::TimedOut),
                _ => self.abort_connection(id, DisconnectReason::TimedOut),
            }
            return true;
        }
        if get_heartbeat_time(connection) < self.now {
            connection.last_write_time = self.now;
            if !connection.has_output() {
                self.send(id, &[]);
            }
        }
        self.arm_timer(id);
        true
    }
}

fn get_heartbeat_time(connection: &Connection) -> Duration {
    match connection.phase {
        Phase::Open => connection.last_write_time.saturating_add(connection.keepalive.interval),
        _ => Duration::MAX,
    }
}
