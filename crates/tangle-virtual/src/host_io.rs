//! The effects of one host's node.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::PublicKey;
use tangle_store::Job;
use tangle_sync::{ConnectionId, Io, Keepalive};

use crate::HostId;
use crate::discovery::Responder;
use crate::schedule::Action;
use crate::transport::Transport;

pub(crate) struct HostIo<'a> {
    pub host: HostId,
    pub transport: &'a mut Transport,
    pub responder: &'a mut Responder,
    pub jobs: &'a mut BTreeMap<u64, (Duration, Job)>,
    pub job_count: &'a mut u64,
    pub idle_time: Option<Duration>,
}

impl Io for HostIo<'_> {
    fn connect(&mut self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        self.transport.open_connection(self.host, address, expected_key, false)
    }

    fn connect_early(&mut self, address: &str, server_key: PublicKey) -> ConnectionId {
        self.transport.open_connection(self.host, address, Some(server_key), true)
    }

    fn send(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        self.transport.send_or_tamper(self.host, connection, parts.concat());
    }

    fn send_urgent(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        self.transport.send_urgent_frame(connection, parts.concat().into());
    }

    fn send_deferred(&mut self, connection: ConnectionId, parts: &[&[u8]], max_delay: Duration) {
        self.transport.defer_frame(connection, parts.concat().into(), max_delay);
    }

    fn write_deferred(&mut self, connection: ConnectionId) {
        self.transport.send_deferred_frames(connection);
    }

    fn get_queued_bytes(&self, connection: ConnectionId) -> usize {
        self.transport.get_queued_bytes(connection)
    }

    fn get_idle_time(&self) -> Option<Duration> {
        self.idle_time
    }

    fn set_keepalive(&mut self, connection: ConnectionId, keepalive: Keepalive) {
        self.transport.set_keepalive(connection, keepalive);
    }

    fn watch_silence(&mut self, connection: ConnectionId, duration: Duration) {
        self.transport.watch_silence(connection, duration);
    }

    fn is_silent(&self, connection: ConnectionId) -> bool {
        self.transport.is_silent(connection)
    }

    fn close(&mut self, connection: ConnectionId) {
        self.transport.close_connection(connection);
    }

    fn reset(&mut self, connection: ConnectionId) {
        self.transport.reset_connection(connection);
    }

    fn set_discovery_paused(&mut self, is_paused: bool) {
        *self.responder = Responder { is_paused, announcement_time: None };
        self.transport.schedule.push_action(self.transport.schedule.get_now(), self.host, Action::Announce);
    }

    fn spawn_job(&mut self, job: Job) {
        *self.job_count += 1;
        let time = self.transport.schedule.get_now() + self.transport.draw_job_delay(job.lane());
        self.transport.schedule.push_action(time, self.host, Action::FinishJob(*self.job_count));
        self.jobs.insert(*self.job_count, (self.transport.schedule.get_now(), job));
    }
}
