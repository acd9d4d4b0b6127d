//! The timeouts of a gateway connection, which grow with its measured round trip.

use std::time::Duration;

use tangle_sync::limits::{BACKGROUND_DEVICE_KEEPALIVE, BACKGROUND_GATEWAY_SILENCE, DEVICE_KEEPALIVE, GATEWAY_SILENCE};
use tangle_sync::{ConnectionId, Io, Keepalive};

/// The base timeouts allow for a round trip up to this long.
const BASE_ROUND_TRIP: Duration = Duration::from_millis(100);
const MAX_ROUND_TRIP: Duration = Duration::from_secs(5);
/// The round trips that an answer may take, with retransmissions, before the gateway is silent, stalled and lost.
const SILENCE_ROUND_TRIPS: u32 = 2;
const STALL_ROUND_TRIPS: u32 = 4;
const KEEPALIVE_ROUND_TRIPS: u32 = 6;
/// A longer round trip is measured again at [`PROBE_INTERVAL`], since its cause may have ended.
const MIN_PROBED_ROUND_TRIP: Duration = Duration::from_millis(500);
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// A handshake takes at most this many round trips of a probe.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

#[derive(Clone, Copy)]
pub struct Timeouts {
    extra_round_trip: Duration,
}

impl Timeouts {
    pub fn from_round_trip(round_trip: Duration) -> Self {
        Self { extra_round_trip: round_trip.min(MAX_ROUND_TRIP).saturating_sub(BASE_ROUND_TRIP) }
    }

    pub fn needs_probe(self) -> bool {
        self.extra_round_trip + BASE_ROUND_TRIP > MIN_PROBED_ROUND_TRIP
    }

    /// Returns the timeouts after a probe that took `round_trip`. They never grow, since a probe may wait behind posts.
    pub fn apply_probe(self, round_trip: Duration) -> Self {
        let measured = Self::from_round_trip(HANDSHAKE_ROUND_TRIPS * round_trip);
        Self { extra_round_trip: self.extra_round_trip.min(measured.extra_round_trip) }
    }

    pub fn apply_to_transport(self, io: &mut dyn Io, connection: ConnectionId, is_background: bool) {
        if is_background {
            io.set_keepalive(connection, BACKGROUND_DEVICE_KEEPALIVE);
            return io.watch_silence(connection, BACKGROUND_GATEWAY_SILENCE);
        }
        io.set_keepalive(connection, Keepalive { timeout: self.get_keepalive_timeout(), ..DEVICE_KEEPALIVE });
        io.watch_silence(connection, self.get_silence_timeout());
    }

    pub fn get_keepalive_timeout(self) -> Duration {
        DEVICE_KEEPALIVE.timeout + KEEPALIVE_ROUND_TRIPS * self.extra_round_trip
    }

    pub fn get_silence_timeout(self) -> Duration {
        GATEWAY_SILENCE + SILENCE_ROUND_TRIPS * self.extra_round_trip
    }

    /// Returns how much longer than on a fast link the device waits for an answer.
    pub fn get_stall_extension(self) -> Duration {
        STALL_ROUND_TRIPS * self.extra_round_trip
    }
}
