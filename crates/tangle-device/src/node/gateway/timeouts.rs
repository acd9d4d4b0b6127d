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
/// More input than this is not only heartbeats and control messages.
const MIN_PROGRESS_BYTES: u64 = 4096;
/// A frame up to this size, or a control message, adds at most this much to the input, with the transport's overhead.
pub(super) const SMALL_FRAME_BYTES: u64 = 512;
/// A longer round trip is measured again at [`PROBE_INTERVAL`], since its cause may have ended.
const MIN_PROBED_ROUND_TRIP: Duration = Duration::from_millis(500);
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// A handshake takes at most this many round trips of a probe.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

#[derive(Clone, Copy)]
pub(super) struct Timeouts {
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

/// The counters that show a large frame on its way, which no message reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Traffic {
    sent_bytes: u64,
    received_bytes: u64,
    queued_bytes: usize,
    received_post_count: u64,
    /// An upper bound of the part of `received_bytes` that carried control messages and small frames.
    small_frame_bytes: u64,
}

impl Traffic {
    pub fn measure(io: &dyn Io, connection: ConnectionId, received_post_count: u64, small_frame_bytes: u64) -> Self {
        let (sent_bytes, received_bytes) = io.get_traffic(connection);
        Self {
            sent_bytes,
            received_bytes,
            queued_bytes: io.get_queued_bytes(connection),
            received_post_count,
            small_frame_bytes,
        }
    }

    /// Tells whether the link, not the gateway, has delayed the device since `earlier`.
    pub fn is_transferring_since(&self, earlier: &Self) -> bool {
        let is_sending = self.queued_bytes > 0 && self.sent_bytes > earlier.sent_bytes;
        let small_frame_bytes = self.small_frame_bytes - earlier.small_frame_bytes;
        let is_receiving = self.received_bytes > earlier.received_bytes + small_frame_bytes + MIN_PROGRESS_BYTES;
        is_sending || (is_receiving && self.received_post_count == earlier.received_post_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_moving_send_queue_or_an_incomplete_chunk_is_a_transfer() {
        let start = Traffic::default();
        let cases = [
            (Traffic { sent_bytes: 9000, queued_bytes: 1, ..start }, true),
            (Traffic { received_bytes: 9000, ..start }, true),
            (Traffic { sent_bytes: 9000, ..start }, false),
            (Traffic { queued_bytes: 9000, received_bytes: 100, ..start }, false),
            (Traffic { received_bytes: 9000, received_post_count: 30, ..start }, false),
            (Traffic { received_bytes: 9000, small_frame_bytes: 8000, ..start }, false),
        ];
        for (traffic, expected) in cases {
            assert_eq!(traffic.is_transferring_since(&start), expected, "{traffic:?}");
        }
    }
}
