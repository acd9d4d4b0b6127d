//! Limiting the sessions whose authentication and channels await the homes, so that those finish under overload.
//!
//! Further sessions wait before they cost any home anything. A refused device would dial its next relay at once, and so
//! would one without an answer after 0.75 s. So a gateway whose setups finish tells its waiting devices to stay, and
//! serves them in order, those in the foreground first: each then costs one handshake, however long it waits.
//!
//! Only the wait at the homes shows saturation. The time that a setup spends in transit extends all limits here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tangle_sync::{ConnectionId, ControlMessage, RefusalCode, Salt, send_control_message};

use super::Gateway;
use crate::context::Context;
use crate::limits::{
    AUTHENTICATION_TIMEOUT, MAX_CONCURRENT_SETUPS, MAX_SETUP_TRANSIT_TIME, MAX_SETUP_WAIT, MIN_CONCURRENT_SETUPS,
    MIN_SETUP_QUEUE_LENGTH, OVERLOAD_RETRY_DELAY, SETUP_QUEUE_TIME, SETUP_QUEUE_TIMEOUT, SETUP_TIMEOUT,
    TARGET_SETUP_TIME,
};

const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
/// The first tick after each of these waits announces it, which is before the device's timeout.
const ANNOUNCED_WAITS: [Duration; 3] = [Duration::from_millis(200), Duration::from_secs(4), Duration::from_secs(8)];
/// A setup stops counting once one that started this much later has finished. Its own homes are late then, not all.
const OVERTAKING_TIME: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Setup {
    start_time: Duration,
    /// When the setup finishes without its channels' answers; `None` before the authentication.
    answer_deadline: Option<Duration>,
    open_count: usize,
    /// The `Open`s that have left for their homes.
    sent_count: usize,
    answer_count: usize,
    /// Whether the device has been told to stay since the setup started.
    is_announced: bool,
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
    /// Those of `arrival_order` that are in the foreground.
    foreground_order: BTreeSet<(Duration, ConnectionId)>,
    /// When the last [`MAX_CONCURRENT_SETUPS`] setups finished, ascending.
    finish_times: VecDeque<Duration>,
    /// The latest start of a setup that has had the answers to half of its channels.
    answered_start_time: Duration,
    /// When sessions were last told that they are queued.
    announcement_time: Duration,
    /// The time that a setup's frames spend in the network and wait for their writes, which more setups do not lengthen.
    transit_time: Duration,
}

impl SetupLimiter {
    /// Starts the session's setup, or queues it at the limit. The random `salt` of its `Hello` provides the jitter.
    pub fn add_session(&mut self, now: Duration, connection: ConnectionId, salt: &Salt) {
        if self.queued.is_empty() && self.has_capacity(now) {
            self.running.insert(connection, Setup { start_time: now, ..Setup::default() });
        } else {
            self.queued.insert(connection, (now, 1.0 + f64::from(salt[0]) / 256.0));
            self.arrival_order.insert((now, connection));
            self.foreground_order.insert((now, connection));
        }
    }

    pub fn remove_session(&mut self, connection: ConnectionId) {
        self.running.remove(&connection);
        if let Some((arrival_time, _)) = self.queued.remove(&connection) {
            self.arrival_order.remove(&(arrival_time, connection));
            self.foreground_order.remove(&(arrival_time, connection));
        }
    }

    pub fn set_background(&mut self, connection: ConnectionId, is_background: bool) {
        if let Some(&(arrival_time, _)) = self.queued.get(&connection) {
            self.foreground_order.remove(&(arrival_time, connection));
            self.foreground_order.extend((!is_background).then_some((arrival_time, connection)));
        }
    }

    pub fn is_running(&self, connection: ConnectionId) -> bool {
        self.running.contains_key(&connection)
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
            if 2 * setup.answer_count >= setup.open_count {
                self.answered_start_time = self.answered_start_time.max(setup.start_time);
            }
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

    /// Returns how long a setup takes when the homes are saturated.
    fn get_target_time(&self) -> Duration {
        TARGET_SETUP_TIME + self.transit_time
    }

    /// By Little's law, this limit makes a setup take the target time. Its minimum permits the same rate at any transit time.
    fn has_capacity(&self, now: Duration) -> bool {
        let factor = self.get_target_time().div_duration_f64(TARGET_SETUP_TIME);
        let min_count = (MIN_CONCURRENT_SETUPS * factor.round() as usize).min(MAX_CONCURRENT_SETUPS);
        self.running.len() < min_count.max(self.count_recent_finishes(now))
    }

    /// Tells whether as many sessions wait as start within [`SETUP_QUEUE_TIME`]. A further handshake might be wasted.
    fn is_queue_full(&self, now: Duration) -> bool {
        let factor = SETUP_QUEUE_TIME.div_duration_f64(self.get_target_time()) as usize;
        self.queued.len() >= MIN_SETUP_QUEUE_LENGTH && self.queued.len() >= factor * self.count_recent_finishes(now)
    }

    fn count_recent_finishes(&self, now: Duration) -> usize {
        self.finish_times.len() - self.finish_times.partition_point(|time| *time + self.get_target_time() < now)
    }

    /// Returns the sessions that have reached one of [`ANNOUNCED_WAITS`], and those whose authentication is in transit for
    /// that long. It returns none while no setup finishes: the gateway may be cut off from the homes.
    fn take_unannounced_sessions(&mut self, now: Duration) -> BTreeSet<ConnectionId> {
        if self.count_recent_finishes(now) == 0 {
            return BTreeSet::new();
        }
        let previous_time = std::mem::replace(&mut self.announcement_time, now);
        let get_bound = |time: Duration, wait| (time.saturating_sub(wait), ConnectionId(0));
        let list_sessions = |wait| self.arrival_order.range(get_bound(previous_time, wait)..get_bound(now, wait));
        let mut sessions = BTreeSet::from_iter(ANNOUNCED_WAITS.into_iter().flat_map(list_sessions).map(|(_, id)| *id));
        if self.transit_time >= 2 * ANNOUNCED_WAITS[0] {
            for (connection, setup) in self.running.iter_mut().filter(|(_, setup)| setup.answer_deadline.is_none()) {
                sessions.extend((!std::mem::replace(&mut setup.is_announced, true)).then_some(*connection));
            }
        }
        sessions
    }

    fn start_next_setup(&mut self, now: Duration) -> Option<ConnectionId> {
        // A device reports the background a round trip after its `Hello`, so a new session does not overtake yet.
        let foreground = self.foreground_order.first().filter(|(time, _)| *time + OVERTAKING_TIME <= now);
        let &(_, connection) = foreground.or(self.arrival_order.first()).filter(|_| self.has_capacity(now))?;
        self.remove_session(connection);
        self.running.insert(connection, Setup { start_time: now, ..Setup::default() });
        Some(connection)
    }

    /// Returns the sessions that have waited too long, each with its retry delay.
    fn handle_tick(&mut self, now: Duration) -> Vec<(ConnectionId, Duration)> {
        let finished_count = self.running.extract_if(.., |_, setup| setup.is_finished(now)).count();
        (0..finished_count).for_each(|_| self.record_finish(now));
        let is_overtaken = |setup: &Setup| setup.start_time + OVERTAKING_TIME < self.answered_start_time;
        let timeout = SETUP_TIMEOUT + self.transit_time;
        self.running.retain(|_, setup| now < setup.start_time + timeout && !is_overtaken(setup));
        let finish_time = self.finish_times.back().copied().unwrap_or_default();
        let is_expired = |(time, jitter): &(Duration, f64)| {
            let stall_time = finish_time.max(*time) + self.transit_time + SETUP_QUEUE_TIMEOUT.mul_f64(*jitter);
            now >= (*time + MAX_SETUP_WAIT).min(stall_time)
        };
        let expired = self.queued.iter().filter(|(_, entry)| is_expired(entry));
        expired.map(|(connection, (_, jitter))| (*connection, OVERLOAD_RETRY_DELAY.mul_f64(*jitter))).collect()
    }
}

impl Gateway {
    pub(super) fn start_queued_setups(&mut self, context: &mut Context) {
        while let Some(connection) = self.setups.start_next_setup(context.now.monotonic) {
            self.pending_sessions.insert(connection, context.now.monotonic + AUTHENTICATION_TIMEOUT);
            self.reroute_session(context, connection, &BTreeSet::new());
        }
        // A full relay would answer sooner than those with room, and so win the races of the devices' attempts.
        let max_count = context.options.limits.max_connections;
        let is_full = self.sessions.len() + max_count / 128 >= max_count;
        context.io.set_handshakes_paused(is_full || self.setups.is_queue_full(context.now.monotonic));
    }

    pub(super) fn expire_setups(&mut self, context: &mut Context) {
        // Every relay is a home too. So while this one has idle time, the round trips are the network's, and not the homes'.
        let round_trip = context.mesh.get_typical_round_trip().mul_f64(self.spare_time.get_idle_factor());
        // A read has three hops, and the slowest of a device's homes takes longer than the typical one.
        self.setups.transit_time = (2 * round_trip + 3 * context.io.get_write_turn_delay()).min(MAX_SETUP_TRANSIT_TIME);
        for (connection, retry_after) in self.setups.handle_tick(context.now.monotonic) {
            let reason = "too many devices are connecting at once";
            self.refuse_session(context, connection, RefusalCode::Overloaded, reason, retry_after);
        }
        for connection in self.setups.take_unannounced_sessions(context.now.monotonic) {
            send_control_message(context.io, connection, &ControlMessage::Queued);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::TICK_INTERVAL;

    /// Queues `session_count` sessions at once, each of which takes `get_setup_time` of its number. Returns the order of
    /// their starts, the time of the last, and how many were refused.
    fn run_burst(session_count: u64, get_setup_time: impl Fn(u64) -> Duration) -> (Vec<u64>, Duration, usize) {
        run_burst_with(SetupLimiter::default(), session_count, get_setup_time)
    }

    fn run_burst_with(
        mut limiter: SetupLimiter,
        session_count: u64,
        get_setup_time: impl Fn(u64) -> Duration,
    ) -> (Vec<u64>, Duration, usize) {
        let start_time = Duration::from_secs(100);
        (0..session_count).for_each(|index| limiter.add_session(start_time, ConnectionId(index), &[index as u8; 32]));
        let mut started = Vec::from_iter(limiter.running.keys().map(|connection| (start_time, *connection)));
        let (mut now, mut refusal_count) = (start_time, 0);
        while !limiter.queued.is_empty() {
            now += Duration::from_millis(10);
            for &(_, connection) in started.iter().filter(|(time, id)| *time + get_setup_time(id.0) == now) {
                limiter.record_open(connection);
                limiter.record_answer(now, connection);
                limiter.record_authentication(now, connection);
            }
            if now.as_millis().is_multiple_of(TICK_INTERVAL.as_millis()) {
                let refused = limiter.handle_tick(now);
                refused.iter().for_each(|(connection, _)| limiter.remove_session(*connection));
                refusal_count += refused.len();
            }
            started.extend(std::iter::from_fn(|| limiter.start_next_setup(now)).map(|connection| (now, connection)));
        }
        (started.iter().map(|(_, connection)| connection.0).collect(), now - start_time, refusal_count)
    }

    #[test]
    fn a_queue_that_advances_is_served_in_order_without_a_refusal() {
        let (order, duration, refusal_count) = run_burst(1000, |_| Duration::from_millis(600));
        assert!(order.is_sorted() && duration > 2 * SETUP_QUEUE_TIMEOUT, "{duration:?}");
        assert_eq!((order.len(), refusal_count), (1000, 0));
    }

    #[test]
    fn the_transit_time_does_not_lower_the_rate_of_setups() {
        for transit_ms in [600, 1000, 3000] {
            let transit_time = Duration::from_millis(transit_ms);
            let limiter = SetupLimiter { transit_time, ..SetupLimiter::default() };
            let (_, duration, refusal_count) = run_burst_with(limiter, 1500, |_| transit_time + TARGET_SETUP_TIME / 5);
            assert!(duration < Duration::from_secs(10) && refusal_count == 0, "{duration:?}, {refusal_count}");
        }
    }

    #[test]
    fn a_session_in_the_foreground_overtakes_those_in_the_background() {
        let (mut limiter, first_queued) = (SetupLimiter::default(), MIN_CONCURRENT_SETUPS as u64);
        for index in 0..1000 {
            limiter.add_session(Duration::ZERO, ConnectionId(index), &[0; 32]);
            limiter.set_background(ConnectionId(index), index != 900);
        }
        (0..2).for_each(|index| limiter.remove_session(ConnectionId(index)));
        let started = Vec::from_iter(std::iter::from_fn(|| limiter.start_next_setup(OVERTAKING_TIME)));
        assert_eq!(started, [900, first_queued].map(ConnectionId));
    }

    #[test]
    fn setups_whose_own_homes_are_late_hold_up_no_others() {
        let get_setup_time = |index: u64| Duration::from_millis(if index % 10 < 3 { 60_000 } else { 100 });
        let (_, duration, refusal_count) = run_burst(3000, get_setup_time);
        assert!(duration < Duration::from_secs(5) && refusal_count == 0, "{duration:?}, {refusal_count}");
    }

    #[test]
    fn a_queue_that_does_not_advance_is_refused() {
        let (order, duration, refusal_count) = run_burst(1000, |_| Duration::from_secs(60));
        assert!(duration <= 2 * SETUP_QUEUE_TIMEOUT && order.len() + refusal_count == 1000, "{duration:?}");
    }
}
