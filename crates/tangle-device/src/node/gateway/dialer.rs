//! Connects to one of several addresses, with staggered parallel attempts and a backoff after each failure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tangle_sync::{ConnectionId, DisconnectReason, Io, Refusal, RefusalCode, Time};

use super::backoff::{AttemptFailure, BACKGROUND_ATTEMPT_INTERVAL, Backoff, BackoffRule};

/// The next attempt starts this long after the first, twice this long after the second, and so on up to
/// `MAX_STAGGER_STEPS`. It is what a frozen relay costs, and exceeds a handshake over a 100 ms round trip.
const STAGGER: Duration = Duration::from_millis(250);
/// After the address that last worked, the second attempt waits for two of its round trips, and at least this long.
const MIN_STAGGER: Duration = Duration::from_millis(60);
/// The same before the first connection. One in 20 first attempts may go to a starved relay, and so sets the tail.
const INITIAL_STAGGER: Duration = Duration::from_millis(100);
const MAX_STAGGER_STEPS: u32 = 3;
/// An address gets no second attempt for this long, so that a busy relay is not given more handshakes.
const PARALLEL_ATTEMPT_INTERVAL: Duration = Duration::from_millis(1500);
/// An address that failed or disconnected is tried again after one to two times this long.
const ADDRESS_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Fallback addresses are tried, and the network counts as unreachable, after this many attempts at most.
const ROUND_LENGTH: usize = 4;
/// From then on one in this many attempts goes to a fallback, which would otherwise wait behind a long roster.
const FALLBACK_PERIOD: u32 = 3;
const MIN_VERSION_BACKOFF: Duration = Duration::from_secs(2);
const MAX_AVOIDANCE: Duration = Duration::from_secs(300);

struct Candidate {
    address: String,
    is_fallback: bool,
    ready_time: Duration,
    /// It doubles while the relay has another protocol version.
    backoff: Duration,
}

pub struct Dialer<Rule = Backoff> {
    /// In random order, which spreads the devices of a failed relay over all others.
    candidates: Vec<Candidate>,
    next_index: usize,
    /// The address of each attempt.
    attempts: BTreeMap<ConnectionId, String>,
    attempt_count: u32,
    failure_count: u32,
    backoff: Rule,
    last_attempt_time: Duration,
    has_backoff: bool,
    pub skips_fallbacks: bool,
    pub next_attempt_time: Option<Duration>,
    /// Why the latest attempt or connection failed.
    pub last_error: Option<String>,
    /// The addresses that have refused, each with the time until which it counts as a fallback.
    avoided: BTreeMap<String, Duration>,
    /// The refusals since the last success.
    refusal_count: usize,
    /// No attempt starts before this time.
    pause_end_time: Duration,
    /// The addresses whose attempts have failed since the last refusal.
    failed_addresses: BTreeSet<String>,
    /// The address that is dialled first, and until when.
    preference: Option<(String, Duration)>,
    /// The handshake time of the last connection.
    pub round_trip: Option<Duration>,
}

impl Default for Dialer {
    fn default() -> Self {
        Self::new(Backoff::default())
    }
}

impl<Rule: BackoffRule> Dialer<Rule> {
    pub fn new(backoff: Rule) -> Self {
        Self {
            candidates: Vec::new(),
            next_index: 0,
            attempts: BTreeMap::new(),
            attempt_count: 0,
            failure_count: 0,
            backoff,
            last_attempt_time: Duration::ZERO,
            has_backoff: false,
            skips_fallbacks: false,
            next_attempt_time: None,
            last_error: None,
            avoided: BTreeMap::new(),
            refusal_count: 0,
            pause_end_time: Duration::ZERO,
            failed_addresses: BTreeSet::new(),
            preference: None,
            round_trip: None,
        }
    }

    /// Replaces the addresses. Those in `fallbacks` are tried only after others have failed.
    pub fn set_addresses(&mut self, addresses: Vec<String>, fallbacks: &[String], rng: &mut impl Rng) {
        let next_candidate = self.candidates.get(self.next_index).filter(|candidate| !candidate.is_fallback);
        let next_address = next_candidate.map(|candidate| candidate.address.clone());
        let fallbacks: Vec<_> = fallbacks.iter().filter(|address| !addresses.contains(address)).cloned().collect();
        let candidates = addresses
            .into_iter()
            .map(|address| (address, false))
            .chain(fallbacks.into_iter().map(|address| (address, true)));
        self.candidates = candidates
            .map(|(address, is_fallback)| Candidate {
                address,
                is_fallback,
                ready_time: Duration::ZERO,
                backoff: Duration::ZERO,
            })
            .collect();
        self.candidates.shuffle(rng);
        // A new roster does not move the device to another relay.
        let index = self.candidates.iter().position(|candidate| Some(&candidate.address) == next_address.as_ref());
        self.next_index = index.unwrap_or(0);
    }

    /// Tells whether every address, or several of many, has failed since the dialer started.
    pub fn has_failed(&self) -> bool {
        self.failure_count as usize >= self.candidates.len().clamp(1, ROUND_LENGTH)
    }

    /// Tells whether as many relays in a row have refused as [`has_failed`](Self::has_failed) needs failures.
    pub fn is_refused(&self) -> bool {
        self.refusal_count >= self.candidates.len().clamp(1, ROUND_LENGTH)
    }

    /// Like [`has_failed`](Self::has_failed), but a relay that is down counts once, however often it is dialled while the
    /// others wait after their refusals.
    pub fn has_failed_since_refusal(&self) -> bool {
        self.has_failed() && self.failed_addresses.len() >= self.candidates.len().clamp(1, ROUND_LENGTH)
    }

    pub fn record_refusal(&mut self, now: Time, address: &str, refusal: &Refusal, rng: &mut impl Rng) {
        let is_overloaded = matches!(refusal.code, RefusalCode::Overloaded | RefusalCode::ConnectionLimit);
        self.back_off(now, if is_overloaded { AttemptFailure::Refused } else { AttemptFailure::Unreachable }, rng);
        self.refusal_count += 1;
        self.failed_addresses.clear();
        self.avoid_address(now, address, refusal.retry_after);
    }

    /// For `retry_after`, tries `address` only after others have failed.
    pub fn avoid_address(&mut self, now: Time, address: &str, retry_after: Duration) {
        self.avoided.insert(address.to_owned(), now.monotonic + retry_after.min(MAX_AVOIDANCE));
    }

    pub fn record_success(&mut self) {
        (self.last_error, self.refusal_count) = (None, 0);
        self.reset_backoff();
    }

    /// Follows each proof that a gateway works, so that its loss finds no backoff from earlier failures.
    pub fn reset_backoff(&mut self) {
        self.backoff.reset();
        self.pause_end_time = Duration::ZERO;
    }

    /// Delays the next attempt. While others run, the delay counts from the start of the last, so their failures do not add up.
    pub fn back_off(&mut self, now: Time, failure: AttemptFailure, rng: &mut impl Rng) {
        let start_time = if self.attempts.is_empty() { now.monotonic } else { self.last_attempt_time };
        self.pause_end_time = start_time + self.backoff.record_failure(failure, self.is_backing_off(), rng);
        self.next_attempt_time = Some(self.pause_end_time.max(now.monotonic));
    }

    /// Makes the next round start at `address`, which has just worked, unless it has been preferred for `max_duration`.
    /// A device that chose anew each time would meet every slow relay in turn.
    pub fn prefer_address(&mut self, now: Time, address: &str, max_duration: Duration) {
        self.preference.take_if(|(preferred, _)| preferred != address);
        let (_, expiry_time) =
            self.preference.get_or_insert_with(|| (address.to_owned(), now.monotonic + max_duration));
        let index = self.candidates.iter().position(|candidate| candidate.address == address);
        self.next_index = index.filter(|_| now.monotonic < *expiry_time).unwrap_or(self.next_index);
    }

    /// Chooses whether to try rarely while the network is unreachable. Turning that off allows an attempt at once.
    pub fn set_backoff(&mut self, has_backoff: bool) {
        if std::mem::replace(&mut self.has_backoff, has_backoff) && !has_backoff && self.attempts.is_empty() {
            (self.next_attempt_time, self.pause_end_time) = (None, Duration::ZERO);
        }
    }

    /// Lets every address be tried at once.
    pub fn clear_delays(&mut self) {
        self.refusal_count = 0;
        self.reset_backoff();
        self.candidates.iter_mut().for_each(|candidate| candidate.ready_time = Duration::ZERO);
    }

    /// Starts the attempt that is due, if any, to an address other than `excluded_address`.
    pub fn dial(&mut self, now: Time, io: &mut dyn Io, excluded_address: Option<&str>) {
        self.dial_with(now, excluded_address, |address| io.connect(address, None));
    }

    /// Like [`dial`](Self::dial), but starts the attempt with `connect`.
    pub fn dial_with(&mut self, now: Time, excluded_address: Option<&str>, connect: impl FnOnce(&str) -> ConnectionId) {
        if self.next_attempt_time.is_some_and(|time| time > now.monotonic) {
            return;
        }
        if now.monotonic < self.pause_end_time {
            return self.next_attempt_time = Some(self.pause_end_time);
        }
        self.avoided.retain(|_, time| *time > now.monotonic);
        let is_primary =
            |candidate: &Candidate| !candidate.is_fallback && !self.avoided.contains_key(&candidate.address);
        let primary_count = self.candidates.iter().filter(|candidate| is_primary(candidate)).count();
        let uses_fallbacks = self.attempt_count as usize >= primary_count.min(ROUND_LENGTH);
        let count = self.candidates.len();
        let eligible = (0..count).map(|offset| (self.next_index + offset) % count).filter(|&index| {
            let candidate = &self.candidates[index];
            (uses_fallbacks || is_primary(candidate))
                && !(self.skips_fallbacks && candidate.is_fallback)
                && Some(candidate.address.as_str()) != excluded_address
        });
        let is_due_fallback = |&index: &usize| {
            let Candidate { is_fallback, ready_time, .. } = self.candidates[index];
            is_fallback && ready_time <= now.monotonic && self.attempt_count % FALLBACK_PERIOD == 1 && primary_count > 0
        };
        let fallback = eligible.clone().filter(is_due_fallback).min_by_key(|&index| self.candidates[index].ready_time);
        let next = || eligible.min_by_key(|&index| self.candidates[index].ready_time.max(now.monotonic));
        let Some(index) = fallback.or_else(next) else {
            self.next_attempt_time = None;
            return;
        };
        let candidate = &mut self.candidates[index];
        if candidate.ready_time > now.monotonic {
            self.next_attempt_time = Some(candidate.ready_time);
            return;
        }
        candidate.ready_time = now.monotonic + PARALLEL_ATTEMPT_INTERVAL;
        self.attempts.insert(connect(&candidate.address), candidate.address.clone());
        self.next_index = if fallback.is_some() { self.next_index } else { index + 1 };
        (self.attempt_count, self.last_attempt_time) = (self.attempt_count + 1, now.monotonic);
        let is_preferred = self.preference.as_ref().is_some_and(|(address, _)| *address == candidate.address);
        let delay = match self.round_trip.filter(|_| is_preferred && self.attempt_count == 1) {
            _ if self.is_backing_off() => BACKGROUND_ATTEMPT_INTERVAL,
            Some(round_trip) => (2 * round_trip).clamp(MIN_STAGGER, STAGGER),
            None if self.round_trip.is_none() && self.attempt_count == 1 => INITIAL_STAGGER,
            None => STAGGER * self.attempt_count.min(MAX_STAGGER_STEPS),
        };
        self.next_attempt_time = Some(now.monotonic + delay.max(self.backoff.get_attempt_interval()));
    }

    /// Abandons all attempts.
    pub fn stop(&mut self, io: &mut dyn Io) {
        for connection in std::mem::take(&mut self.attempts).into_keys() {
            io.close(connection);
        }
        (self.attempt_count, self.failure_count, self.next_attempt_time) = (0, 0, None);
    }

    /// If `connection` is an attempt, abandons the others and returns its address.
    pub fn handle_connected(&mut self, io: &mut dyn Io, connection: ConnectionId) -> Option<String> {
        let address = self.attempts.remove(&connection)?;
        self.stop(io);
        Some(address)
    }

    /// Returns whether `connection` was an attempt.
    pub fn handle_closed(
        &mut self,
        now: Time,
        connection: ConnectionId,
        reason: &DisconnectReason,
        rng: &mut impl Rng,
    ) -> bool {
        let Some(address) = self.attempts.remove(&connection) else { return false };
        let mut backoff = Duration::ZERO;
        if let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.address == address) {
            if matches!(reason, DisconnectReason::VersionMismatch { .. }) {
                backoff = (2 * candidate.backoff).clamp(MIN_VERSION_BACKOFF, MAX_AVOIDANCE);
            }
            candidate.backoff = backoff;
        }
        self.record_failure(now, &address, &reason.to_string(), backoff, rng);
        self.failure_count += 1;
        self.failed_addresses.extend((self.failed_addresses.len() < ROUND_LENGTH).then_some(address));
        let failure = match reason.is_refusal() {
            true => AttemptFailure::Stopped { address_count: self.candidates.len() as u32 },
            false => AttemptFailure::from_reason(reason),
        };
        self.back_off(now, failure, rng);
        true
    }

    fn is_backing_off(&self) -> bool {
        self.has_backoff && self.has_failed()
    }

    /// Records why `address` failed, and avoids it briefly or for `retry_after`.
    pub fn record_failure(&mut self, now: Time, address: &str, cause: &str, retry_after: Duration, rng: &mut impl Rng) {
        tracing::debug!(address, cause, "a connection failed");
        self.last_error = Some(format!("{address}: {cause}"));
        if let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.address == address) {
            candidate.ready_time =
                now.monotonic + retry_after + ADDRESS_RETRY_DELAY.mul_f64(rng.random_range(1.0..2.0));
        }
    }
}
