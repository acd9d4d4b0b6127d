//! Reuses send queues. An idle connection holds none, and a busy loop neither grows nor frees them: after a write to
//! every connection the allocator would return their pages to the kernel, and the next round would fault them in.

use bytes::BytesMut;

use crate::limits::{MAX_POOLED_BUFFER_BYTES, MAX_POOLED_BYTES};

#[derive(Default)]
pub struct BufferPool {
    buffers: Vec<BytesMut>,
    pooled_bytes: usize,
}

impl BufferPool {
    /// Returns an empty buffer.
    pub fn take_buffer(&mut self) -> BytesMut {
        let buffer = self.buffers.pop().unwrap_or_default();
        self.pooled_bytes -= buffer.capacity();
        buffer
    }

    /// Frees the buffers beyond `max_bytes`.
    pub fn trim_buffers(&mut self, max_bytes: usize) {
        while self.pooled_bytes > max_bytes {
            self.take_buffer();
        }
    }

    pub fn return_buffer(&mut self, mut buffer: BytesMut) {
        buffer.clear();
        // A partly consumed buffer hides the start of its allocation from `capacity` until it is reclaimed.
        let _ = buffer.try_reclaim(buffer.capacity() + 1);
        if buffer.capacity() <= MAX_POOLED_BUFFER_BYTES && self.pooled_bytes + buffer.capacity() <= MAX_POOLED_BYTES {
            self.pooled_bytes += buffer.capacity();
            self.buffers.push(buffer);
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Buf;

    use super::*;

    #[test]
    fn pool_keeps_small_buffers_and_frees_consumed_large_ones() {
        let mut pool = BufferPool::default();
        for length in [5000, 2 * MAX_POOLED_BUFFER_BYTES] {
            let mut buffer = BytesMut::zeroed(length);
            buffer.advance(length - 10);
            pool.return_buffer(buffer);
        }
        let buffer = pool.take_buffer();
        assert_eq!((buffer.len(), buffer.capacity(), pool.take_buffer().capacity()), (0, 5000, 0));
    }

    #[test]
    fn trimming_frees_only_the_buffers_beyond_the_limit() {
        let mut pool = BufferPool::default();
        (0..5).for_each(|_| pool.return_buffer(BytesMut::zeroed(1000)));
        pool.trim_buffers(2500);
        assert_eq!([(); 3].map(|()| pool.take_buffer().capacity()), [1000, 1000, 0]);
    }
}
