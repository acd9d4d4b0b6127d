//! Records the inputs of a node, and replays a fuzzer's variation of them into a new one.
//!
//! Each part of an input is a connection index, a delay in milliseconds and a frame. An empty frame opens the
//! connection, or closes it if it is open.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::PublicKey;
use tangle_store::Job;
use tangle_sync::limits::MAX_FRAME_BYTES;
use tangle_sync::{ConnectionId, ConnectionInfo, DisconnectReason, Event, Io, Keepalive, Node, Time};

use crate::session::START_TIME;
use crate::split_parts;

/// Delays that run the node's timers after the last frame.
const FINAL_DELAYS: [Duration; 3] = [Duration::from_millis(50), Duration::from_secs(3), Duration::from_secs(60)];

#[derive(Clone, Default)]
pub struct Recording {
    pub connections: Vec<ConnectionInfo>,
    pub parts: Vec<Vec<u8>>,
}

/// Passes everything on to `node`.
pub struct Recorder<N> {
    pub node: N,
    recording: Rc<RefCell<Recording>>,
    connections: Vec<ConnectionId>,
    last_time: Duration,
}

impl<N> Recorder<N> {
    pub fn new(node: N, recording: Rc<RefCell<Recording>>) -> Self {
        Self { node, recording, connections: Vec::new(), last_time: Duration::ZERO }
    }

    fn record_part(&mut self, now: Time, connection: ConnectionId, frame: &[u8]) {
        let Some(index) = self.connections.iter().position(|id| *id == connection) else { return };
        let delay_ms = (now.monotonic - std::mem::replace(&mut self.last_time, now.monotonic)).as_millis();
        self.recording.borrow_mut().parts.push([&[index as u8, delay_ms.min(255) as u8], frame].concat());
    }
}

impl<N: Node> Node for Recorder<N> {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        match &event {
            Event::Connected { connection, info } => {
                self.connections.push(*connection);
                self.recording.borrow_mut().connections.push(info.clone());
                self.record_part(now, *connection, &[]);
            }
            Event::Frame { connection, frame } => self.record_part(now, *connection, frame),
            Event::Closed { connection, .. } => self.record_part(now, *connection, &[]),
            _ => {}
        }
        self.node.handle_event(now, event, io);
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.node.flush(now, io);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.node.get_next_timeout()
    }
}

#[derive(Default)]
struct ReplayIo {
    connection_count: u64,
    /// Outbound attempts, each with its expected key.
    attempts: Vec<(ConnectionId, Option<PublicKey>)>,
    open_connections: BTreeSet<ConnectionId>,
    jobs: VecDeque<Job>,
}

impl ReplayIo {
    fn allocate_connection(&mut self) -> ConnectionId {
        self.connection_count += 1;
        ConnectionId(self.connection_count)
    }

    /// Returns `None` if `info` is outbound and the node has no attempt that its key completes.
    fn open_connection(&mut self, info: &ConnectionInfo) -> Option<ConnectionId> {
        let connection = if info.is_outbound {
            let find_attempt = |key| self.attempts.iter().position(|(_, expected_key)| *expected_key == key);
            let index = find_attempt(Some(info.peer_key)).or_else(|| find_attempt(None))?;
            self.attempts.remove(index).0
        } else {
            self.allocate_connection()
        };
        self.open_connections.insert(connection);
        Some(connection)
    }
}

impl Io for ReplayIo {
    fn connect(&mut self, _: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        let connection = self.allocate_connection();
        self.attempts.push((connection, expected_key));
        connection
    }

    fn send(&mut self, _: ConnectionId, parts: &[&[u8]]) {
        assert!(parts.iter().map(|part| part.len()).sum::<usize>() <= MAX_FRAME_BYTES, "a sent frame is too large");
    }

    fn get_queued_bytes(&self, _: ConnectionId) -> usize {
        0
    }

    fn set_keepalive(&mut self, _: ConnectionId, _: Keepalive) {}

    fn close(&mut self, connection: ConnectionId) {
        self.open_connections.remove(&connection);
        self.attempts.retain(|(attempt, _)| *attempt != connection);
    }

    fn spawn_job(&mut self, job: Job) {
        self.jobs.push_back(job);
    }
}

fn advance_time(node: &mut dyn Node, now: &mut Time, delay: Duration, io: &mut ReplayIo) {
    now.monotonic += delay;
    now.unix_ms += delay.as_millis() as u64;
    node.flush(*now, io);
    while let Some(job) = io.jobs.pop_front() {
        node.handle_event(*now, Event::JobDone(job.run()), io);
        node.flush(*now, io);
    }
}

/// Delivers `input` to `node`, on the connections of `recording`, and returns the time at the end.
pub fn replay_input(node: &mut dyn Node, recording: &Recording, input: &[u8]) -> Time {
    let (mut io, mut now) = (ReplayIo::default(), START_TIME);
    let mut connections = vec![None; recording.connections.len()];
    advance_time(node, &mut now, Duration::ZERO, &mut io);
    for part in split_parts(input) {
        let [index, delay_ms, frame @ ..] = part else { continue };
        if *delay_ms > 0 {
            advance_time(node, &mut now, Duration::from_millis((*delay_ms).into()), &mut io);
        }
        let index = usize::from(*index) % connections.len();
        let event = match (connections[index].filter(|id| io.open_connections.contains(id)), frame) {
            (None, []) => {
                let info = recording.connections[index].clone();
                connections[index] = io.open_connection(&info);
                connections[index].map(|connection| Event::Connected { connection, info })
            }
            (None, _) => None,
            (Some(connection), []) => {
                io.close(connection);
                Some(Event::Closed { connection, reason: DisconnectReason::ClosedByPeer })
            }
            (Some(connection), _) => Some(Event::Frame { connection, frame: Bytes::copy_from_slice(frame) }),
        };
        if let Some(event) = event {
            node.handle_event(now, event, &mut io);
        }
    }
    for delay in FINAL_DELAYS {
        advance_time(node, &mut now, delay, &mut io);
    }
    now
}
