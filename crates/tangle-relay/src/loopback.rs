//! A relay's peer connection to itself, so that its gateway treats the local home like any other.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use tangle_core::PublicKey;
use tangle_store::Job;
use tangle_sync::{ConnectionId, Io, Keepalive};

/// Consecutive small frames share an allocation of this size.
const BUFFER_BYTES: usize = 16 << 10;

/// The frames that were sent on [`ConnectionId::LOOPBACK`] and not yet received.
#[derive(Default)]
pub(crate) struct LoopbackQueue {
    frames: VecDeque<Bytes>,
    byte_count: usize,
    buffer: BytesMut,
}

impl LoopbackQueue {
    pub fn pop_frame(&mut self) -> Option<Bytes> {
        self.frames.pop_front().inspect(|frame| self.byte_count -= frame.len())
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    fn push_frame(&mut self, parts: &[&[u8]]) {
        let length = parts.iter().map(|part| part.len()).sum();
        if self.buffer.capacity() < length {
            self.buffer.reserve(length.max(BUFFER_BYTES));
        }
        parts.iter().for_each(|part| self.buffer.extend_from_slice(part));
        self.byte_count += length;
        self.frames.push_back(self.buffer.split().freeze());
    }
}

/// The driver's [`Io`], extended by the loopback connection.
pub(crate) struct LoopbackIo<'a> {
    pub driver: &'a mut dyn Io,
    pub queue: &'a mut LoopbackQueue,
}

impl Io for LoopbackIo<'_> {
    fn connect(&mut self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        self.driver.connect(address, expected_key)
    }

    #[inline]
    fn send(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        match connection {
            ConnectionId::LOOPBACK => self.queue.push_frame(parts),
            _ => self.driver.send(connection, parts),
        }
    }

    fn get_queued_bytes(&self, connection: ConnectionId) -> usize {
        match connection {
            ConnectionId::LOOPBACK => self.queue.byte_count,
            _ => self.driver.get_queued_bytes(connection),
        }
    }

    fn set_keepalive(&mut self, connection: ConnectionId, keepalive: Keepalive) {
        self.driver.set_keepalive(connection, keepalive);
    }

    fn close(&mut self, connection: ConnectionId) {
        self.driver.close(connection);
    }

    fn reset(&mut self, connection: ConnectionId) {
        self.driver.reset(connection);
    }

    fn spawn_job(&mut self, job: Job) {
        self.driver.spawn_job(job);
    }
}
