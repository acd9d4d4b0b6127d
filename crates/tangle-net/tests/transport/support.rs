//! A node that records its events for the test's thread.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tangle_core::{PublicKey, SecretKey};
use tangle_net::{NodeHandle, RunningNode, Transport, TransportOptions};
use tangle_sync::{ConnectionId, ConnectionInfo, DisconnectReason, Event, Io, Node, Time};

pub const TIMEOUT: Duration = Duration::from_secs(30);

pub struct RecordingNode {
    events: Sender<Event>,
    /// The time that each event takes.
    pub event_delay: Duration,
    unflushed_event_count: usize,
    /// The most events between two flushes.
    pub max_event_count: usize,
}

impl Node for RecordingNode {
    fn handle_event(&mut self, _now: Time, event: Event, _io: &mut dyn Io) {
        std::thread::sleep(self.event_delay);
        self.unflushed_event_count += 1;
        let _ = self.events.send(event);
    }

    fn flush(&mut self, _now: Time, _io: &mut dyn Io) {
        self.max_event_count = self.max_event_count.max(std::mem::take(&mut self.unflushed_event_count));
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

pub struct Peer {
    pub key: PublicKey,
    pub address: String,
    pub handle: NodeHandle<RecordingNode>,
    pub events: Receiver<Event>,
    pub running: RunningNode<RecordingNode>,
}

pub fn create_options() -> TransportOptions {
    let secret_key = SecretKey::generate(&mut rand::rng());
    TransportOptions {
        listen_address: Some("127.0.0.1:0".into()),
        accepts_quic: true,
        ..TransportOptions::new(secret_key)
    }
}

impl Peer {
    pub fn start() -> Self {
        Self::start_with(create_options())
    }

    pub fn start_with(options: TransportOptions) -> Self {
        let key = options.secret_key.public_key();
        let transport = Transport::bind(options).unwrap();
        let address = transport.get_listen_address().unwrap().to_string();
        let (sender, events) = mpsc::channel();
        let node =
            RecordingNode { events: sender, event_delay: Duration::ZERO, unflushed_event_count: 0, max_event_count: 0 };
        let running = transport.start(node).unwrap();
        Self { key, address, handle: running.get_handle(), events, running }
    }

    pub fn run_on_loop<R: Send + 'static>(&self, call: impl FnOnce(&mut dyn Io) -> R + Send + 'static) -> R {
        self.handle.call(|_, _, io| call(io)).unwrap()
    }

    pub fn start_connecting(&self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        let address = address.to_owned();
        self.run_on_loop(move |io| io.connect(&address, expected_key))
    }

    /// Returns the connection's ID at this peer and at `server`.
    pub fn connect_to(&self, server: &Peer) -> (ConnectionId, ConnectionId) {
        self.start_connecting(&server.address, Some(server.key));
        (self.expect_connected().0, server.expect_connected().0)
    }

    pub fn send_frame(&self, connection: ConnectionId, frame: &[u8]) {
        let frame = frame.to_vec();
        self.run_on_loop(move |io| io.send(connection, &[&frame]));
    }

    #[track_caller]
    pub fn receive_event(&self) -> Event {
        self.events.recv_timeout(TIMEOUT).expect("no event arrived")
    }

    #[track_caller]
    pub fn expect_connected(&self) -> (ConnectionId, ConnectionInfo) {
        match self.receive_event() {
            Event::Connected { connection, info } => (connection, info),
            Event::Closed { reason, .. } => panic!("expected Connected, got Closed: {reason}"),
            _ => panic!("expected Connected"),
        }
    }

    #[track_caller]
    pub fn expect_frame(&self) -> Bytes {
        match self.receive_event() {
            Event::Frame { frame, .. } => frame,
            Event::Closed { reason, .. } => panic!("expected Frame, got Closed: {reason}"),
            _ => panic!("expected Frame"),
        }
    }

    #[track_caller]
    pub fn expect_closed(&self) -> DisconnectReason {
        let Event::Closed { reason, .. } = self.receive_event() else { panic!("expected Closed") };
        reason
    }

    /// Blocks the event loop, as a paused process would, until the result is dropped.
    pub fn pause_loop(&self) -> Sender<()> {
        let (resume_sender, resume_receiver) = mpsc::channel::<()>();
        let (paused_sender, paused_receiver) = mpsc::channel();
        let block = move |_: &mut _, _, _: &mut dyn Io| {
            paused_sender.send(()).unwrap();
            let _ = resume_receiver.recv();
        };
        self.handle.submit(block).unwrap();
        paused_receiver.recv().unwrap();
        resume_sender
    }

    #[track_caller]
    pub fn wait_until_connection_count(&self, expected: u64) {
        let deadline = Instant::now() + TIMEOUT;
        while self.handle.get_counters().get_connection_count() != expected {
            assert!(Instant::now() < deadline, "the connection count never became {expected}");
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}
