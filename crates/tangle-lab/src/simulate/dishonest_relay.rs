//! The shipped relay, with a switch that makes it withhold, forge and repeat what it sends.

use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tangle_core::PublicKey;
use tangle_relay::RelayNode;
use tangle_store::Job;
use tangle_sync::{ConnectionId, Event, Io, Keepalive, Node, Time};

pub struct SimulatedRelay {
    pub node: RelayNode,
    /// While this is set, it decides which frames are tampered with.
    pub tampering_rng: Option<ChaCha8Rng>,
}

impl SimulatedRelay {
    pub fn new(node: RelayNode) -> Self {
        Self { node, tampering_rng: None }
    }
}

impl Node for SimulatedRelay {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        self.node.handle_event(now, event, &mut TamperingIo { io, rng: self.tampering_rng.as_mut() });
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.node.flush(now, &mut TamperingIo { io, rng: self.tampering_rng.as_mut() });
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.node.get_next_timeout()
    }
}

struct TamperingIo<'a> {
    io: &'a mut dyn Io,
    rng: Option<&'a mut ChaCha8Rng>,
}

impl Io for TamperingIo<'_> {
    fn send(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        let Some(rng) = &mut self.rng else { return self.io.send(connection, parts) };
        match rng.random_range(0..16) {
            0 | 1 => {}
            2 | 3 => {
                let mut frame = parts.concat();
                let offset = rng.random_range(0..frame.len());
                frame[offset] ^= 1 << rng.random_range(0..8);
                self.io.send(connection, &[&frame]);
            }
            4 => (0..2).for_each(|_| self.io.send(connection, parts)),
            _ => self.io.send(connection, parts),
        }
    }

    fn connect(&mut self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        self.io.connect(address, expected_key)
    }

    fn get_queued_bytes(&self, connection: ConnectionId) -> usize {
        self.io.get_queued_bytes(connection)
    }

    fn set_keepalive(&mut self, connection: ConnectionId, keepalive: Keepalive) {
        self.io.set_keepalive(connection, keepalive);
    }

    fn close(&mut self, connection: ConnectionId) {
        self.io.close(connection);
    }

    fn spawn_job(&mut self, job: Job) {
        self.io.spawn_job(job);
    }
}
