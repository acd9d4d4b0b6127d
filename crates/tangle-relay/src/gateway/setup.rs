//! Limiting the sessions whose authentication and channels await the homes, so that those finish under overload.
//!
//! Further sessions wait before they cost any home anything. A refused device would dial its next relay at once, and so
//! would one without an answer after 0.75 s. So a gateway whose setups finish tells its waiting devices to stay.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tangle_sync::{ConnectionId, ControlMessage, RefusalCode, Salt, send_control_message};

use super::Gateway;
use crate::context::Context;
use crate::limits::{
    MAX_CONCURRENT_SETUPS, MIN_CONCURRENT_SETUPS, OVERLOAD_RETRY_DELAY, SETUP_QUEUE_TIMEOUT, SETUP_TIMEOUT,
    TARGET_SETUP_TIME,
};

const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
/// The first tick after this wait announces it, which is before the device's first timeout.
const ANNOUNCED_WAIT: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Setup {
    start_time: Duration,
    /// When the setup finishes without its channels' answers; `None` before the authentication.
    answer_deadline: Option<Duration>,
    open_count: usize,
    /// The `Open`s that have left for their homes.
    sent_count: usize,
    answer_count: usize,
}

impl Setup {
    /// Half of the channels suffice, so that slow or absent homes of the others limit nobody.
    fn is_finished(&self, now: Duration) -> bool {
        let get_count =
            |deadline| if now >= deadline { self.sent_count.max(self.answer_count) } else { self.answer_count };
        self.answer_deadline.is_some_and(|deadline| 2 * get_count(deadline) >= self.open_count)
    }
}

#[derive(Default)]
pub(super) struct SetupLimiter {
    running: BTreeMap<ConnectionId, Setup>,
    /// The arrival time and the jitter, from 1 to 2, of each waiting session.
    queued: BTreeMap<ConnectionId, (Duration, f64)>,
    arrival_order: BTreeSet<(Duration, ConnectionId)>,
    /// When the last [`MAX_CONCURRENT_SETUPS`] setups finished, ascending.
    finish_times: VecDeque<Duration>,
    /// The sessions that arrived before this time have been told that they are queued.
    announced_arrival_time: Duration,
}

impl SetupLimiter {
    /// Starts the session's setup, or queues it at the limit. The random `salt` of its `Hello` provides the jitter.
    pub fn add_session(&mut self, now: Duration, connection: ConnectionId, salt: &Salt) {
        if self.has_capacity(now) {
            self.running.insert(connection, Setup { start_time: now, ..Setup::default() });
        } else {
            self.queued.insert(connection, (now, 1.0 + f64::from(salt[0]) / 256.0));
            self.arrival_order.insert((now, connection));
        }
    }

    pub fn remove_session(&mut self, connection: ConnectionId) {
        self.running.remove(&connection);
        if let Some((arrival_time, _)) = self.queued.remove(&connection) {
            self.arrival_order.remove(&(arrival_time, connection));
        }
    }

    pub fn is_queued(&self, connection: ConnectionId) -> bool {
        self.queued.contains_key(&connection)
    }

    pub fn record_open(&mut self, connection: ConnectionId) {
        self.running.get_mut(&connection).into_iter().for_each(|setup| setup.open_count += 1);
    }

    pub fn record_sent_open(&mut self, connection: ConnectionId) {
        self.running.get_mut(&connection).into_iter().for_each(|setup| setup.sent_count += 1);
    }

    /// Records the first message from a channel's home, or the channel's end without one.
    pub fn record_answer(&mut self, now: Duration, connection: ConnectionId) {
        self.update_setup(now, connection, |setup| setup.answer_count += 1);
    }

    /// The authentication has sampled the homes' queues. Channels that take over twice as long wait for something else,
    /// such as the votes for a feed that cannot become current.
    pub fn record_authentication(&mut self, now: Duration, connection: ConnectionId) {
        self.update_setup(now, connection, |setup| {
            setup.answer_deadline.get_or_insert(now + MIN_ANSWER_TIMEOUT.max(2 * (now - setup.start_time)));
        });
    }

    fn update_setup(&mut self, now: Duration, connection: ConnectionId, update: impl FnOnce(&mut Setup)) {
        let Some(setup) = self.running.get_mut(&connection) else { return };
        update(setup);
        // The local home authenticates a session before its `Open`s are read. The next tick finishes one that has none.
        if setup.is_finished(now) && setup.open_count > 0 {
            self.running.remove(&connection);
            self.record_finish(now);
        }
    }

    fn record_finish(&mut self, now: Duration) {
        if self.finish_times.len() == MAX_CONCURRENT_SETUPS {
            self.finish_times.pop_front();
        }
        self.finish_times.push_back(now);
    }

    /// By Little's law, this limit makes a setup take [`TARGET_SETUP_TIME`] when the homes are saturated.
    fn has_capacity(&self, now: Duration) -> bool {
        self.running.len() < MIN_CONCURRENT_SETUPS.max(self.count_recent_finishes(now))
    }

    /// Tells whether as many sessions wait as can start before their timeouts. A further handshake would be wasted.
    fn is_queue_full(&self, now: Duration) -> bool {
        let factor = SETUP_QUEUE_TIMEOUT.div_duration_f64(TARGET_SETUP_TIME) as usize;
        !self.queued.is_empty()
            && self.queued.len() >= factor * MIN_CONCURRENT_SETUPS.max(self.count_recent_finishes(now))
    }

    fn count_recent_finishes(&self, now: Duration) -> usize {
        self.finish_times.len() - self.finish_times.partition_point(|time| *time + TARGET_SETUP_TIME < now)
    }

    /// Returns each waiting session once, and none while no setup finishes: the gateway may be cut off from the homes.
    fn take_unannounced_sessions(&mut self, now: Duration) -> Vec<ConnectionId> {
        if self.count_recent_finishes(now) == 0 {
            return Vec::new();
        }
        let end_time = now.saturating_sub(ANNOUNCED_WAIT);
        let start_time = std::mem::replace(&mut self.announced_arrival_time, end_time);
        let sessions = self.arrival_order.iter().rev().take_while(|(time, _)| *time >= start_time);
        sessions.filter(|(time, _)| *time < end_time).map(|(_, connection)| *connection).collect()
    }

    /// Starts the newest waiting session, whose device is the least likely to give up before the setup ends.
    fn start_next_setup(&mut self, now: Duration) -> Option<ConnectionId> {
        let &(_, connection) = self.arrival_order.last().filter(|_| self.has_capacity(now))?;
        self.remove_session(connection);
        self.running.insert(connection, Setup { start_time: now, ..Setup::default() });
        Some(connection)
    }

    /// Returns the sessions that have waited too long, each with its retry delay.
    fn handle_tick(&mut self, now: Duration) -> Vec<(ConnectionId, Duration)> {
        let finished_count = self.running.extract_if(.., |_, setup| setup.is_finished(now)).count();
        (0..finished_count).for_each(|_| self.record_finish(now));
        self.running.retain(|_, setup| now < setup.start_time + SETUP_TIMEOUT);
        let expired =
            self.queued.iter().filter(|(_, (time, jitter))| now >= *time + SETUP_QUEUE_TIMEOUT.mul_f64(*jitter));
        expired.map(|(connection, (_, jitter))| (*connection, OVERLOAD_RETRY_DELAY.mul_f64(*jitter))).collect()
    }
}

impl Gateway {
    pub(super) fn start_queued_setups(&mut self, context: &mut Context) {
        while let Some(connection) = self.setups.start_next_setup(context.now.monotonic) {
            self.reroute_session(context, connection, &BTreeSet::new());
        }
        context.io.set_handshakes_paused(self.setups.is_queue_full(context.now.monotonic));
    }

    pub(super) fn expire_setups(&mut self, context: &mut Context) {
        for (connection, retry_after) in self.setups.handle_tick(context.now.monotonic) {
            let reason = "too many devices are connecting at once";
            self.refuse_session(context, connection, RefusalCode::Overloaded, reason, retry_after);
        }
        for connection in self.setups.take_unannounced_sessions(context.now.monotonic) {
            send_control_message(context.io, connection, &ControlMessage::Queued);
        }
    }
}
