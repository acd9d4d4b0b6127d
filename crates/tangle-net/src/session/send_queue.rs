//! The encoded frames that are not yet encrypted. Urgent ones leave at the next frame boundary.

use bytes::{Buf, BytesMut};

use crate::buffer_pool::BufferPool;
use crate::frame::{FrameError, encode_frame, locate_frame};

#[derive(Default)]
pub(super) struct SendQueue {
    frames: BytesMut,
    /// The rest of a partly taken frame, or an urgent frame that was alone, at the start of `frames`.
    started_bytes: usize,
    urgent_frames: BytesMut,
}

impl SendQueue {
    pub fn len(&self) -> usize {
        self.frames.len() + self.urgent_frames.len()
    }

    pub fn push_frame(&mut self, parts: &[&[u8]], pool: &mut BufferPool) -> Result<(), FrameError> {
        if self.frames.is_empty() {
            self.frames = pool.take_buffer();
        }
        encode_frame(parts, &mut self.frames)
    }

    /// Urgent frames keep their order.
    pub fn prioritize_last_frame(&mut self, encoded_length: usize) {
        let start = self.frames.len() - encoded_length;
        if start == 0 && self.urgent_frames.is_empty() {
            // It needs no copy, and nothing overtakes a started frame.
            self.started_bytes = encoded_length;
        } else {
            self.urgent_frames.extend_from_slice(&self.frames[start..]);
            self.frames.truncate(start);
        }
    }

    /// Passes the first `length` bytes to `consume`, in up to three parts.
    pub fn take_bytes(&mut self, mut length: usize, pool: &mut BufferPool, mut consume: impl FnMut(&[u8])) {
        if !self.urgent_frames.is_empty() {
            let started_length = length.min(self.started_bytes);
            self.take_ordinary_bytes(started_length, pool, &mut consume);
            let urgent_length = (length - started_length).min(self.urgent_frames.len());
            consume(&self.urgent_frames.split_to(urgent_length));
            if self.urgent_frames.is_empty() {
                self.urgent_frames = BytesMut::new();
            }
            length -= started_length + urgent_length;
        }
        self.take_ordinary_bytes(length, pool, &mut consume);
    }

    fn take_ordinary_bytes(&mut self, length: usize, pool: &mut BufferPool, consume: &mut impl FnMut(&[u8])) {
        consume(&self.frames[..length]);
        if length > 0 && length == self.frames.len() {
            self.started_bytes = 0;
            return pool.return_buffer(std::mem::take(&mut self.frames));
        }
        let mut boundary = self.started_bytes;
        while boundary < length {
            boundary +=
                locate_frame(&self.frames[boundary..]).ok().flatten().expect("the queue holds whole frames").end;
        }
        self.started_bytes = boundary - length;
        self.frames.advance(length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_frames_keep_their_order() {
        for ordinary_index in 0..4 {
            let (mut queue, mut pool) = (SendQueue::default(), BufferPool::default());
            for index in 0..4 {
                let previous_length = queue.len();
                queue.push_frame(&[&[b'a' + index]], &mut pool).unwrap();
                if index != ordinary_index {
                    queue.prioritize_last_frame(queue.len() - previous_length);
                }
            }
            let mut bytes = Vec::new();
            queue.take_bytes(queue.len(), &mut pool, |part| bytes.extend_from_slice(part));
            bytes.retain(u8::is_ascii_lowercase);
            let urgent_indexes = (0..4).filter(|index| *index != ordinary_index);
            assert_eq!(bytes, Vec::from_iter(urgent_indexes.chain([ordinary_index]).map(|index| b'a' + index)));
        }
    }
}
