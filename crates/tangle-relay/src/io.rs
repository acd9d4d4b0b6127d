//! The [`Io`] of a relay's roles: that of its driver, extended by the loopback connection and the shards' connections.

use std::time::Duration;

use tangle_core::PublicKey;
use tangle_store::Job;
use tangle_sync::limits::MAX_SEND_DEFERRAL;
use tangle_sync::{ConnectionId, Io, Keepalive};

use crate::loopback::LoopbackQueue;
use crate::read_batching::ReadBatcher;
use crate::shard::ShardRouter;

pub(crate) trait RelayIo: Io {
    /// Returns the shards and the driver's own [`Io`].
    fn split_shards(&mut self) -> (&mut ShardRouter, &mut dyn Io);

    /// Has the deferred frames of a peer connection written within the budget for reads.
    fn request_write_turn(&mut self, connection: ConnectionId);

    /// Returns how long a connection that requests a turn now waits for it.
    fn get_write_turn_delay(&self) -> Duration;

    fn get_shards(&mut self) -> &mut ShardRouter {
        self.split_shards().0
    }
}

pub(crate) struct RoutingIo<'a> {
    pub driver: &'a mut dyn Io,
    pub loopback: &'a mut LoopbackQueue,
    pub shards: &'a mut ShardRouter,
    pub read_batcher: &'a mut ReadBatcher,
}

impl RelayIo for RoutingIo<'_> {
    fn split_shards(&mut self) -> (&mut ShardRouter, &mut dyn Io) {
        (self.shards, self.driver)
    }

    fn request_write_turn(&mut self, connection: ConnectionId) {
        if connection != ConnectionId::LOOPBACK {
            self.read_batcher.add_connection(connection);
        }
    }

    fn get_write_turn_delay(&self) -> Duration {
        self.read_batcher.get_turn_delay()
    }
}

impl Io for RoutingIo<'_> {
    fn connect(&mut self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        self.driver.connect(address, expected_key)
    }

    #[inline]
    fn send(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        match connection {
            ConnectionId::LOOPBACK => self.loopback.push_frame(parts),
            _ => self.shards.send_frame(self.driver, connection, parts),
        }
    }

    fn send_urgent(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        match connection {
            ConnectionId::LOOPBACK => self.loopback.push_frame(parts),
            _ => self.shards.send_urgent_frame(self.driver, connection, parts),
        }
    }

    /// Only for peer connections, which never move to a shard.
    fn send_deferred(&mut self, connection: ConnectionId, parts: &[&[u8]], max_delay: Duration) {
        match connection {
            ConnectionId::LOOPBACK => self.loopback.push_frame(parts),
            _ => self.driver.send_deferred(connection, parts, max_delay),
        }
    }

    /// Only for peer connections.
    fn send_batched(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        self.send_deferred(connection, parts, MAX_SEND_DEFERRAL);
        self.request_write_turn(connection);
    }

    fn get_queued_bytes(&self, connection: ConnectionId) -> usize {
        match connection {
            ConnectionId::LOOPBACK => self.loopback.get_queued_bytes(),
            _ => self.shards.get_queued_bytes(self.driver, connection),
        }
    }

    fn get_idle_time(&self) -> Option<Duration> {
        self.driver.get_idle_time()
    }

    fn get_cpu_share(&self) -> f64 {
        self.driver.get_cpu_share()
    }

    fn set_keepalive(&mut self, connection: ConnectionId, keepalive: Keepalive) {
        self.shards.set_keepalive(self.driver, connection, keepalive);
    }

    /// Only for peer connections, which stay with the driver.
    fn watch_silence(&mut self, connection: ConnectionId, duration: Duration) {
        self.driver.watch_silence(connection, duration);
    }

    fn mark_relay_link(&mut self, connection: ConnectionId) {
        self.driver.mark_relay_link(connection);
    }

    fn is_silent(&self, connection: ConnectionId) -> bool {
        self.driver.is_silent(connection)
    }

    fn close(&mut self, connection: ConnectionId) {
        self.shards.close_connection(self.driver, connection, false);
    }

    fn reset(&mut self, connection: ConnectionId) {
        self.shards.close_connection(self.driver, connection, true);
    }

    fn set_handshakes_paused(&mut self, is_paused: bool) {
        self.driver.set_handshakes_paused(is_paused);
    }

    fn set_relays_expected(&mut self, is_expected: bool) {
        self.driver.set_relays_expected(is_expected);
    }

    fn spawn_job(&mut self, job: Job) {
        self.driver.spawn_job(job);
    }
}
