//! The targets toward which acknowledgements count as progress, with a relay and on the local network.

use tangle_sync::limits::{MAX_FRAME_BYTES, SEND_QUEUE_BYTES};
use tangle_sync::{LinkOffsets, StreamOffsets};

/// The most bytes that a link carries between two steps of a transfer: a frame, and the two queues ahead of it.
const MAX_STEP_BYTES: u64 = (MAX_FRAME_BYTES + 2 * SEND_QUEUE_BYTES) as u64;

/// The log entries that the peer of a channel is to commit. Later entries do not extend it.
pub(super) struct UploadTarget {
    end_index: u32,
    /// The stream offset of `end_index`, once it has been sent.
    end_offset: Option<u64>,
}

impl UploadTarget {
    pub fn new(end_index: u32) -> Self {
        Self { end_index, end_offset: None }
    }

    pub fn is_sent(&self, offsets: &StreamOffsets) -> bool {
        offsets.first_unsent_index >= self.end_index
    }

    pub fn is_reached(&mut self, offsets: &StreamOffsets) -> bool {
        self.is_sent(offsets) && offsets.acknowledged_bytes >= *self.end_offset.get_or_insert(offsets.sent_bytes)
    }
}

/// Counts a slow link's byte acknowledgements as progress, for up to [`MAX_STEP_BYTES`] after each step of a transfer.
#[derive(Default)]
pub(super) struct LinkProgress {
    delivered: ByteCounter,
    drained: ByteCounter,
    received: ByteCounter,
}

#[derive(Default)]
struct ByteCounter {
    offset: u64,
    counted_bytes: u64,
}

impl ByteCounter {
    fn advance(&mut self, offset: u64, is_awaited: impl FnOnce() -> bool) -> bool {
        let byte_count = offset.saturating_sub(std::mem::replace(&mut self.offset, offset));
        let is_progress = byte_count > 0 && self.counted_bytes < MAX_STEP_BYTES && is_awaited();
        // An offset that follows a pause of the acknowledgements includes earlier transfers.
        self.counted_bytes += if is_progress { byte_count.min(SEND_QUEUE_BYTES as u64) } else { 0 };
        is_progress
    }
}

impl LinkProgress {
    pub fn record_step(&mut self) {
        (self.delivered.counted_bytes, self.drained.counted_bytes, self.received.counted_bytes) = (0, 0, 0);
    }

    pub fn advance_upload(&mut self, offsets: LinkOffsets) -> bool {
        self.delivered.advance(offsets.delivered_bytes, || true) | self.drained.advance(offsets.drained_bytes, || true)
    }

    pub fn advance_download(&mut self, offsets: LinkOffsets, is_awaited: impl FnOnce() -> bool) -> bool {
        self.received.advance(offsets.received_bytes, is_awaited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acknowledged_bytes_count_up_to_a_limit_after_each_step() {
        let (mut link, mut offsets) = (LinkProgress::default(), LinkOffsets::default());
        for _ in 0..2 {
            let mut count = 0;
            for _ in 0..1000 {
                offsets.delivered_bytes += 4096;
                count += u64::from(link.advance_upload(offsets));
                assert!(!link.advance_upload(offsets) && !link.advance_download(offsets, || true));
            }
            assert_eq!(count, MAX_STEP_BYTES / 4096);
            link.record_step();
        }
    }
}
