//! The congestion window of a short transfer on a mobile link.
//!
//! Slow start would take five round trips for 1,000 posts, and a loss-based controller mistakes radio loss for
//! congestion. This one starts at the rate at which the client's first datagrams arrived. It grows while packets meet no
//! queue, and falls back to the measured delivery rate when they do, or when many are lost.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use crate::limits::{MAX_FIRST_WINDOW_BYTES, MAX_FIRST_WINDOW_RATE};

/// Assumed until the first acknowledgement. Handshake datagrams are sent twice, so a short timeout would gain little.
pub(super) const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Quinn paces this many windows in a round trip (RFC 9002, section 7.7).
const PACING_GAIN: f64 = 1.25;
/// Ten packets, as in TCP's initial window.
pub(super) const MIN_WINDOW_BYTES: u64 = 12_100;
/// The window in bandwidth-delay products. The excess waits in the link's queue.
const WINDOW_GAIN: f64 = 1.5;
/// A round trip shows a queue if it exceeds the shortest one by a quarter and by this much.
const JITTER_ALLOWANCE: Duration = Duration::from_millis(2);
/// A round that loses over a fifth of its bytes, and more than this, has overflowed a queue or met a policer.
const MAX_RANDOM_LOSS_BYTES: u64 = 4800;

/// The time until a packet that was sent after `start_time` is acknowledged.
#[derive(Clone, Default)]
struct Round {
    start_time: Option<Instant>,
    acknowledged_bytes: u64,
    previous_acknowledged_bytes: u64,
    lost_bytes: u64,
    is_app_limited: bool,
}

impl Round {
    fn is_lossy(&self) -> bool {
        self.lost_bytes > MAX_RANDOM_LOSS_BYTES.max(self.acknowledged_bytes.max(self.previous_acknowledged_bytes) / 4)
    }
}

/// What a connection's controller and its [`QuicStream`](super::QuicStream) tell each other, in bytes a second.
#[derive(Default)]
pub(super) struct Rates {
    pub first_window: AtomicU64,
    /// Whether an earlier overflow has set `first_window`.
    pub is_first_window_measured: AtomicBool,
    /// The lowest delivery rate at which a queue has overflowed, or 0.
    pub overflow: AtomicU64,
}

#[derive(Clone, Default)]
pub(super) struct CongestionWindow {
    pub rates: Arc<Rates>,
    /// That of the last round, or of the first one so far, in bytes a second.
    delivery_rate: f64,
    window_bytes: u64,
    /// The part of the first window above the bandwidth-delay product. Growth starts once it has been earned.
    advance_bytes: u64,
    /// `None` until the first acknowledgement.
    min_round_trip: Option<Duration>,
    round: Round,
    has_met_congestion: bool,
}

impl CongestionWindow {
    fn compute_first_window(&self, duration: Duration) -> u64 {
        (self.rates.first_window.load(Ordering::Relaxed).min(MAX_FIRST_WINDOW_RATE) as f64 * duration.as_secs_f64())
            as u64
    }

    fn record_acknowledgement(&mut self, now: Instant, send_time: Instant, byte_count: u64, is_app_limited: bool) {
        let round_trip = now.saturating_duration_since(send_time);
        if self.min_round_trip.is_none() {
            let window_bytes = self.compute_first_window(round_trip.mul_f64(WINDOW_GAIN));
            self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_FIRST_WINDOW_BYTES);
            self.advance_bytes =
                window_bytes.min(self.window_bytes).saturating_sub(self.compute_first_window(round_trip));
            self.has_met_congestion = self.rates.is_first_window_measured.load(Ordering::Relaxed);
        }
        let min_round_trip = *self.min_round_trip.insert(self.min_round_trip.unwrap_or(round_trip).min(round_trip));
        let has_queue = round_trip > min_round_trip + min_round_trip / 4 + JITTER_ALLOWANCE;
        let round = &mut self.round;
        round.acknowledged_bytes += byte_count;
        round.is_app_limited |= is_app_limited;
        let is_lossy = round.is_lossy();
        if !has_queue && !is_lossy && !is_app_limited {
            let growth_bytes = if self.has_met_congestion { byte_count / 4 } else { byte_count };
            self.window_bytes += growth_bytes.saturating_sub(self.advance_bytes);
            self.advance_bytes = self.advance_bytes.saturating_sub(growth_bytes);
        }
        let start_time = *round.start_time.get_or_insert(now);
        if send_time <= start_time {
            if round.previous_acknowledged_bytes == 0 && now - start_time > min_round_trip / 2 {
                self.delivery_rate = round.acknowledged_bytes as f64 / (now - start_time).as_secs_f64();
            }
            return;
        }
        let (previous_acknowledged_bytes, is_app_limited) = (round.acknowledged_bytes, round.is_app_limited);
        let rate = previous_acknowledged_bytes as f64 / (now - start_time).as_secs_f64();
        self.delivery_rate = if is_app_limited { rate.max(self.delivery_rate) } else { rate };
        if is_lossy || (has_queue && !is_app_limited) {
            self.reduce_window(is_lossy);
        }
        self.round = Round { start_time: Some(now), previous_acknowledged_bytes, ..Round::default() };
    }

    /// Sets the window to the measured bandwidth-delay product, plus a queue unless one has overflowed.
    fn reduce_window(&mut self, has_overflowed: bool) {
        if has_overflowed {
            // Acknowledgements that arrive in a burst inflate a sample.
            let (previous, rate) = (self.rates.overflow.load(Ordering::Relaxed), self.delivery_rate as u64);
            self.rates.overflow.store(if previous == 0 { rate } else { rate.min(previous) }, Ordering::Relaxed);
        }
        let gain = if has_overflowed { 1.0 } else { WINDOW_GAIN };
        let product = self.delivery_rate * self.min_round_trip.unwrap_or_default().as_secs_f64();
        (self.window_bytes, self.has_met_congestion) = (MIN_WINDOW_BYTES.max((gain * product) as u64), true);
    }
}

impl ControllerFactory for CongestionWindow {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::<Self>::default()
    }
}

impl Controller for CongestionWindow {
    fn on_ack(&mut self, now: Instant, send_time: Instant, byte_count: u64, is_app_limited: bool, _: &RttEstimator) {
        self.record_acknowledgement(now, send_time, byte_count, is_app_limited);
    }

    fn on_congestion_event(&mut self, _now: Instant, _send_time: Instant, is_persistent: bool, lost_bytes: u64) {
        self.round.lost_bytes += lost_bytes;
        // Waiting for the end of the round would send the retransmissions into the same full queue.
        if self.round.is_lossy() && self.delivery_rate > 0.0 {
            self.reduce_window(true);
        }
        if is_persistent {
            (self.window_bytes, self.has_met_congestion) = (MIN_WINDOW_BYTES, false);
        }
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        match self.min_round_trip {
            Some(_) => self.window_bytes,
            None => self.initial_window(),
        }
    }

    /// Makes the pacer send at the arrival rate.
    fn initial_window(&self) -> u64 {
        self.compute_first_window(INITIAL_ROUND_TRIP.div_f64(PACING_GAIN)).max(MIN_WINDOW_BYTES)
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

/// Measures the rate of the client's first datagrams. They leave together, so the narrowest link sets their spacing.
/// A phone's downlink is rarely slower than its uplink.
#[derive(Default)]
pub(super) struct ArrivalMeter {
    first_time: Option<Duration>,
    datagram_count: u32,
    later_bytes: usize,
}

impl ArrivalMeter {
    /// A request for 30 feeds and its duplicate have at least this many.
    const DATAGRAM_COUNT: u32 = 4;

    /// Returns the new estimate in bytes a second, if this datagram changes it.
    pub fn record_datagram(&mut self, time: Duration, length: usize) -> Option<u64> {
        if self.datagram_count == Self::DATAGRAM_COUNT {
            return None;
        }
        self.datagram_count += 1;
        let duration = time.checked_sub(*self.first_time.get_or_insert(time)).filter(|_| self.datagram_count > 1)?;
        self.later_bytes += length;
        Some((self.later_bytes as f64 / duration.as_secs_f64()) as u64)
    }
}
