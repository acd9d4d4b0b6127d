//! A relay's peer connection to itself, so that its gateway treats the local home like any other.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use tangle_sync::limits::MAX_IDLE_QUEUE_CAPACITY;

/// Consecutive small frames share an allocation of this size.
const BUFFER_BYTES: usize = 16 << 10;

/// The frames that were sent on [`LOOPBACK`](tangle_sync::ConnectionId::LOOPBACK) and not yet received.
#[derive(Default)]
pub(crate) struct LoopbackQueue {
    frames: VecDeque<Bytes>,
    byte_count: usize,
    buffer: BytesMut,
}

impl LoopbackQueue {
    pub fn pop_frame(&mut self) -> Option<Bytes> {
        if self.frames.is_empty() {
            self.frames.shrink_to(MAX_IDLE_QUEUE_CAPACITY);
        }
        self.frames.pop_front().inspect(|frame| self.byte_count -= frame.len())
    }

    pub fn iterate_frames(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        self.frames.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn push_frame(&mut self, parts: &[&[u8]]) {
        let length = parts.iter().map(|part| part.len()).sum();
        if self.buffer.capacity() < length {
            self.buffer.reserve(length.max(BUFFER_BYTES));
        }
        parts.iter().for_each(|part| self.buffer.extend_from_slice(part));
        self.byte_count += length;
        self.frames.push_back(self.buffer.split().freeze());
    }
}
