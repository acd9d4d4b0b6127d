//! A relay on real sockets and threads, whose connections move to its shards.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tangle_core::{RelayInfo, Roster, SecretKey, SignedRoster};
use tangle_net::{RunningNode, Transport, TransportOptions};
use tangle_relay::{RelayConfig, RelayServer, RelayStatus};
use tangle_sync::limits::DEVICE_KEEPALIVE;
use tangle_sync::{
    ConnectionId, ControlMessage, DisconnectReason, Event, Frame, Hello, Io, Node, Time, send_control_message,
};

const TIMEOUT: Duration = Duration::from_secs(30);
const MAILBOX: [u8; 32] = [7; 32];

struct RecordingNode(Sender<Event>);

impl Node for RecordingNode {
    fn handle_event(&mut self, _: Time, event: Event, _: &mut dyn Io) {
        let _ = self.0.send(event);
    }

    fn flush(&mut self, _: Time, _: &mut dyn Io) {}

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

/// One relay, and a device without an identity that watches [`MAILBOX`].
struct Fixture {
    server: RelayServer,
    config: RelayConfig,
    device: RunningNode<RecordingNode>,
    connection: ConnectionId,
    events: Receiver<Event>,
    _directory: tempfile::TempDir,
}

impl Fixture {
    fn start() -> Self {
        let (key, directory) = (SecretKey::from_bytes([1; 32]), tempfile::tempdir().unwrap());
        let relay = RelayInfo::new(key.public_key(), "127.0.0.1:1".into(), "a".into());
        let roster = SignedRoster::sign(Roster::new(1, vec![relay]), &SecretKey::from_bytes([2; 32]));
        let config =
            RelayConfig { listen_address: Some("127.0.0.1:0".into()), ..RelayConfig::new(key, roster.unwrap()) };
        let (data_directory, run_path) = (directory.path().join("data"), directory.path().join("run"));
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let server = runtime.block_on(RelayServer::start(&config, &data_directory, &run_path)).unwrap();

        let ((sender, events), address) = (channel(), server.get_listen_address().to_string());
        let transport = Transport::bind(TransportOptions::new(SecretKey::from_bytes([3; 32]))).unwrap();
        let device = transport.start(RecordingNode(sender)).unwrap();
        let connection = device.get_handle().call(move |_, _, io| io.connect(&address, None)).unwrap();
        let fixture = Self { server, config, device, connection, events, _directory: directory };
        fixture.send_message(ControlMessage::Hello(Hello::new(None, None, u64::MAX, [0; 32])));
        fixture.send_message(ControlMessage::MailboxWatch { mailbox: MAILBOX });
        fixture
    }

    fn send_message(&self, message: ControlMessage) {
        let connection = self.connection;
        self.device.get_handle().submit(move |_, _, io| send_control_message(io, connection, &message)).unwrap();
    }

    fn set_sharding(&self, use_shards: bool) {
        self.server.reload_config(RelayConfig { use_shards: Some(use_shards), ..self.config.clone() }).unwrap();
    }

    fn wait_for_status(&self, mut is_done: impl FnMut(RelayStatus) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !is_done(self.server.get_handle().call(|node, _, _| node.get_status()).unwrap()) {
            assert!(Instant::now() < deadline, "the relay's status did not change within {TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn find_event<T>(&self, select: impl Fn(Event) -> Option<T>) -> T {
        std::iter::from_fn(|| self.events.recv_timeout(TIMEOUT).ok()).find_map(select).expect("no such event arrived")
    }
}

#[test]
fn a_connection_loses_no_frame_when_it_moves_to_a_shard_and_back() {
    let (fixture, mut messages) = (Fixture::start(), Vec::new());
    for use_shards in [true, false, true] {
        for index in 0..10 {
            let message = Bytes::from(messages.len().to_le_bytes().repeat(100));
            messages.push(message.clone());
            fixture.send_message(ControlMessage::MailboxPut { mailbox: MAILBOX, message });
            if index == 5 {
                fixture.set_sharding(use_shards);
            }
        }
        fixture.wait_for_status(|status| status.sharded_connection_count == u64::from(use_shards));
    }
    for expected in messages {
        let message = fixture.find_event(|event| match event {
            Event::Frame { connection, frame } => match Frame::decode(connection, &frame).unwrap() {
                Frame::Control(ControlMessage::MailboxMessage { message, .. }) => Some(message),
                _ => None,
            },
            _ => None,
        });
        assert_eq!(message, expected);
    }
    fixture.device.get_handle().request_shutdown();
    fixture.wait_for_status(|status| (status.connection_count, status.sharded_connection_count) == (0, 0));
    fixture.server.shut_down().unwrap();
}

#[test]
fn a_shard_sends_no_heartbeats_while_the_relays_thread_hangs() {
    let (fixture, (resume_sender, resume_receiver)) = (Fixture::start(), channel::<()>());
    let connection = fixture.connection;
    fixture.set_sharding(true);
    fixture.wait_for_status(|status| status.sharded_connection_count == 1);
    fixture.server.get_handle().submit(move |_, _, _| _ = resume_receiver.recv()).unwrap();
    fixture.device.get_handle().submit(move |_, _, io| io.set_keepalive(connection, DEVICE_KEEPALIVE)).unwrap();
    let reason = fixture.find_event(|event| if let Event::Closed { reason, .. } = event { Some(reason) } else { None });
    assert_eq!(reason, DisconnectReason::TimedOut);
    drop(resume_sender);
    fixture.wait_for_status(|status| status.connection_count == 0);
}
