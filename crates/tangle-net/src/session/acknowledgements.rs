//! Byte acknowledgements, which show the progress of a frame that takes a slow link many seconds.
//!
//! The kernel accepts over 128 kB before it sends them, so only the receiver knows how far such a frame has come.

use std::time::Duration;

use tangle_sync::LinkOffsets;

use super::Session;
use crate::limits::ACKNOWLEDGEMENT_INTERVAL;

/// No frame of the sync protocol starts with this byte.
const ACKNOWLEDGEMENT_TAG: u8 = 0xff;

/// All offsets count the plaintext bytes of one direction.
#[derive(Default)]
pub(super) struct Acknowledgements {
    offsets: LinkOffsets,
    sent_bytes: u64,
    received_bytes: u64,
    /// When the next acknowledgement is due. `None` if the last read ended at a frame boundary.
    due_time: Option<Duration>,
}

impl Acknowledgements {
    /// `has_backlog` tells whether further frames wait for the socket.
    pub fn record_output(&mut self, byte_count: usize, has_backlog: bool) {
        self.sent_bytes += byte_count as u64;
        if has_backlog {
            self.offsets.drained_bytes = self.sent_bytes;
        }
    }

    pub fn record_input(&mut self, byte_count: usize) {
        self.received_bytes += byte_count as u64;
    }

    /// Returns whether `frame` was an acknowledgement.
    pub fn handle_frame(&mut self, frame: &[u8]) -> bool {
        let Some(Ok(offset)) = frame.strip_prefix(&[ACKNOWLEDGEMENT_TAG]).map(<[u8; 8]>::try_from) else {
            return false;
        };
        let offset = u64::from_le_bytes(offset).min(self.sent_bytes);
        self.offsets.delivered_bytes = self.offsets.delivered_bytes.max(offset);
        true
    }

    /// Takes the end of a read. Returns a frame if the reads have ended within frames for [`ACKNOWLEDGEMENT_INTERVAL`].
    fn create_due_frame(&mut self, now: Duration, is_within_frame: bool) -> Option<[u8; 9]> {
        let is_due = self.due_time.is_some_and(|time| time <= now) && self.received_bytes > self.offsets.received_bytes;
        let due_time = self.due_time.filter(|_| !is_due).unwrap_or(now + ACKNOWLEDGEMENT_INTERVAL);
        self.due_time = is_within_frame.then_some(due_time);
        is_due.then(|| {
            self.offsets.received_bytes = self.received_bytes;
            let mut frame = [ACKNOWLEDGEMENT_TAG; 9];
            frame[1..].copy_from_slice(&self.received_bytes.to_le_bytes());
            frame
        })
    }
}

impl Session {
    pub fn get_link_offsets(&self) -> LinkOffsets {
        self.acknowledgements.offsets
    }

    /// Returns the frame to send after a call of [`Session::receive`], if one is due.
    pub fn create_due_acknowledgement(&mut self, now: Duration) -> Option<[u8; 9]> {
        let is_within_frame = !self.partial_record.is_empty() || !self.partial_frame.is_empty();
        self.acknowledgements.create_due_frame(now, self.is_authenticated && is_within_frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_reads_that_end_within_frames_for_an_interval_are_acknowledged() {
        let (mut sender, mut receiver) = (Acknowledgements::default(), Acknowledgements::default());
        sender.record_output(1000, false);
        // The time of each read in milliseconds, its bytes, whether it ends within a frame, and the expected offset.
        let reads = [
            (0, 100, false, 0),
            (5000, 100, true, 0),
            (5900, 100, true, 0),
            (6000, 100, true, 400),
            (7500, 0, true, 400),
            (7600, 100, false, 500),
            (9000, 100, false, 500),
        ];
        for (time_ms, byte_count, is_within_frame, expected) in reads {
            receiver.record_input(byte_count);
            if let Some(frame) = receiver.create_due_frame(Duration::from_millis(time_ms), is_within_frame) {
                assert!(sender.handle_frame(&frame));
            }
            assert_eq!((sender.offsets.delivered_bytes, receiver.offsets.received_bytes), (expected, expected));
        }
        assert!(sender.handle_frame(&[0xff; 9]) && !sender.handle_frame(&[1; 9]));
        assert_eq!(sender.offsets.delivered_bytes, 1000);
    }
}
