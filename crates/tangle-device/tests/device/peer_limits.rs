//! The memory and the disk space that a dishonest direct peer can make a device use.

use std::sync::Arc;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tangle_core::{
    Composer, Graph, KeyProof, Kind, Post, PublicKey, Role, SecretKey, TangleId, decode_ticket, encode_posts,
};
use tangle_device::limits::{MAX_PEER_IDENTITY_BYTES_FROM_MANAGER, MAX_PEER_QUEUE_BYTES};
use tangle_device::{Contact, DeviceNode, NodeOptions};
use tangle_store::MemoryDisk;
use tangle_sync::pair::RecordingIo;
use tangle_sync::{
    Access, ChannelId, ChannelMessage, ConnectionId, ConnectionInfo, ControlMessage, Event, Features, Frame, Hello,
    Node, Open, Salt, SyncStatus, Time, blind_tangle_id, send_channel_message, send_control_message,
};

use crate::support::open_store;

const SALT: Salt = [9; 32];
const NOW: Time = Time { monotonic: std::time::Duration::ZERO, unix_ms: tangle_virtual::START_UNIX_MS };

fn create_node(number: u16) -> (DeviceNode, SecretKey) {
    let seed = *blake3::hash(&number.to_le_bytes()).as_bytes();
    let options = NodeOptions { rng_seed: seed, is_online: true, listen_addresses: vec!["host:1".into()] };
    let (node, _) =
        DeviceNode::create(NOW, open_store(&Arc::new(MemoryDisk::new())), seed, "person", None, options).unwrap();
    (node, DeviceNode::derive_device_key(&seed))
}

fn get_contact(node: &mut DeviceNode) -> Contact {
    node.get_status().contact.parse().unwrap()
}

/// A device with a public feed, and the inbound connection on which a test plays its peer. That peer reads nothing.
struct Target {
    node: DeviceNode,
    io: RecordingIo,
    feed: TangleId,
    connection: ConnectionId,
}

impl Target {
    fn start() -> Self {
        let (mut node, _) = create_node(0);
        let feed = node.create_feed(NOW, "public", true).unwrap();
        let mut target = Self { node, io: RecordingIo::default(), feed, connection: ConnectionId(0) };
        target.run_until_idle();
        target
    }

    fn run_until_idle(&mut self) {
        self.node.flush(NOW, &mut self.io);
        while let Some(job) = self.io.jobs.pop() {
            self.node.handle_event(NOW, Event::JobDone(job.run()), &mut self.io);
            self.node.flush(NOW, &mut self.io);
        }
    }

    fn deliver(&mut self, send: impl FnOnce(&mut RecordingIo, ConnectionId)) {
        let (mut peer_io, connection, previous_count) = (RecordingIo::default(), self.connection, self.io.frames.len());
        send(&mut peer_io, connection);
        for frame in peer_io.frames {
            self.node.handle_event(NOW, Event::Frame { connection, frame }, &mut self.io);
        }
        self.run_until_idle();
        self.io.backlog_bytes += self.io.frames[previous_count..].iter().map(Bytes::len).sum::<usize>();
    }

    fn send_on_channel(&mut self, number: u64, message: &ChannelMessage) {
        self.deliver(|io, connection| {
            send_channel_message(io, ChannelId { connection, is_opener: true, number }, message)
        });
    }

    /// Replaces the connection by one that presents the device's peer ticket and the key proof from `log`.
    fn connect(&mut self, key: PublicKey, log: &[Post]) {
        let reason = tangle_sync::DisconnectReason::ClosedByPeer;
        self.node.handle_event(NOW, Event::Closed { connection: self.connection, reason }, &mut self.io);
        (self.connection, self.io) = (ConnectionId(self.connection.0 + 1), RecordingIo::default());
        let info = ConnectionInfo {
            peer_key: key,
            is_outbound: false,
            remote_ip: [192, 0, 2, 1].into(),
            salt: SALT,
            handshake_time: Default::default(),
        };
        self.node.handle_event(NOW, Event::Connected { connection: self.connection, info }, &mut self.io);
        let ticket = self.node.get_peer_ticket().unwrap();
        let (_, token, _): (PublicKey, [u8; 16], Vec<String>) = decode_ticket("peer", &ticket).unwrap();
        let hello = Hello::new(Some(log[0].id()), KeyProof::from_posts(log, &key).as_ref(), 0, SALT);
        self.deliver(|io, connection| {
            send_control_message(io, connection, &ControlMessage::Peer([&[0][..], &token].concat().into()));
            send_control_message(io, connection, &ControlMessage::Hello(hello));
        });
    }

    fn open_feed(&mut self, number: u64, count: u32, digest: [u8; 8]) {
        let tangle = blind_tangle_id(&self.feed, &SALT);
        let open = Open {
            tangle,
            count,
            digest,
            window_log2: 20,
            will_send_synced: true,
            features: Features::NONE,
            hint: &[],
        };
        self.send_on_channel(number, &ChannelMessage::Open(open));
    }

    /// Downloads the feed, and returns whether the device sent it.
    fn sync_feed(&mut self) -> bool {
        self.open_feed(
            0,
            0,
            tangle_sync::message::shorten_digest(&Graph::new(self.feed).get_checkpoint(0).digest, &SALT),
        );
        self.send_on_channel(0, &ChannelMessage::Synced(SyncStatus { access: Access::Full, is_current: true }));
        self.decode_frames().any(|frame| {
            matches!(frame, Frame::Channel { body, .. } if matches!(ChannelMessage::decode(&body), Ok(ChannelMessage::Posts { .. })))
        })
    }

    fn upload_identity_log(&mut self, contact: &Contact) {
        let (tangle, features) = (blind_tangle_id(&contact.identity, &SALT), Features::NONE);
        let digest = tangle_sync::message::shorten_digest(&[0; 32], &SALT);
        let open = Open { tangle, count: 0, digest, window_log2: 20, will_send_synced: true, features, hint: &[] };
        self.send_on_channel(1, &ChannelMessage::Open(open));
        let data = encode_posts(&Vec::from_iter(contact.posts.iter().cloned().map(Post::from)));
        self.send_on_channel(1, &ChannelMessage::Posts { is_last: true, data: &data });
    }

    fn decode_frames(&self) -> impl Iterator<Item = Frame> {
        self.io.frames.iter().map(|frame| Frame::decode(self.connection, frame).unwrap())
    }

    fn connect_person(&mut self, number: u16) -> Contact {
        let (mut person, key) = create_node(number);
        let contact = get_contact(&mut person);
        self.connect(key.public_key(), &Vec::from_iter(contact.posts.iter().map(|post| Post::clone(post))));
        contact
    }
}

#[test]
fn strangers_read_a_public_feed_and_leave_no_identity_log_behind() {
    let mut target = Target::start();
    let tangles = target.node.get_store().list_tangles();
    let usage = allocation_counter::measure(|| {
        for number in 1..=300 {
            let contact = target.connect_person(number);
            assert!(target.sync_feed());
            target.upload_identity_log(&contact);
        }
    });
    assert_eq!(target.node.get_store().list_tangles(), tangles);
    assert!(usage.bytes_current < 50_000, "{} bytes remain allocated", usage.bytes_current);
}

// root ─ add(key) ┬ merge 1 (100 kB), uploaded on the first connection
//                 └ merge 2 (100 kB), uploaded on the second, and so on
#[test]
fn forks_of_a_members_identity_log_are_refused_at_the_limit_and_its_feeds_still_sync() {
    const BODY_BYTES: u64 = 100_000;
    let (mut target, (mut member, key)) = (Target::start(), create_node(1));
    let contact = get_contact(&mut member);
    target.node.grant_role(NOW, target.feed, vec![contact.clone()], Role::Reader).unwrap();
    let mut identity_log = Graph::new(contact.identity);
    identity_log.insert(contact.posts.clone());
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let mut composer = Composer { secret_key: &key, identity_log: &identity_log, timestamp: NOW.unix_ms, rng };
    for _ in 0..MAX_PEER_IDENTITY_BYTES_FROM_MANAGER / BODY_BYTES + 20 {
        composer.timestamp += 1;
        let fork = composer.compose_identity_post(Kind::IdentityMerge, vec![0; BODY_BYTES as usize].into()).unwrap();
        let mut forked_contact = target.connect_person(1);
        forked_contact.posts.extend(fork.posts);
        assert!(target.sync_feed());
        target.upload_identity_log(&forked_contact);
    }
    let stored_bytes = target.node.get_store().get_stored_bytes(&contact.identity);
    assert!(stored_bytes.abs_diff(MAX_PEER_IDENTITY_BYTES_FROM_MANAGER) < 2 * BODY_BYTES, "{stored_bytes} bytes");
}

#[test]
fn false_summaries_on_many_channels_of_one_feed_cost_bounded_memory() {
    let mut target = Target::start();
    for number in 0..200 {
        target.node.follow_feed(NOW, TangleId::from([number; 32])).unwrap();
    }
    target.connect_person(1);
    // Each channel that is accepted keeps a stream's first chunk in its decoder's windows.
    let post = get_contact(&mut create_node(1).0).posts.remove(0).into_post();
    let data = encode_posts(&vec![post; 3000]);
    let usage = allocation_counter::measure(|| {
        for number in 0..400 {
            target.open_feed(number, u32::MAX, [1; 8]);
            target.send_on_channel(number, &ChannelMessage::Posts { is_last: false, data: &data });
        }
    });
    assert!(usage.bytes_max < 8 << 20, "{} bytes were allocated", usage.bytes_max);
}

#[test]
fn a_peer_that_asks_without_reading_the_answers_is_dropped() {
    let mut target = Target::start();
    target.connect_person(1);
    target.io.backlog_bytes = MAX_PEER_QUEUE_BYTES - 10_000;
    for number in 0..10_000 {
        target.open_feed(number, u32::MAX, [1; 8]);
    }
    assert!((MAX_PEER_QUEUE_BYTES..MAX_PEER_QUEUE_BYTES + 1000).contains(&target.io.backlog_bytes));
}
