use std::collections::BTreeMap;

use tangle_core::PublicKey;
use tangle_sync::Keepalive;

use super::*;

/// Records the last byte of each frame. Only connections with an entry in `queued_bytes` have a send queue.
#[derive(Default)]
struct RecordingIo {
    sent: Vec<(u64, u8)>,
    queued_bytes: BTreeMap<u64, usize>,
}

impl Io for RecordingIo {
    fn connect(&mut self, _: &str, _: Option<PublicKey>) -> ConnectionId {
        unreachable!("the fan-out makes no connection")
    }

    fn send(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        self.sent.push((connection.0, *parts.concat().last().unwrap()));
    }

    fn get_queued_bytes(&self, connection: ConnectionId) -> usize {
        self.queued_bytes.get(&connection.0).copied().unwrap_or(0)
    }

    fn set_keepalive(&mut self, _: ConnectionId, _: Keepalive) {}

    fn close(&mut self, _: ConnectionId) {}

    fn spawn_job(&mut self, _: tangle_store::Job) {}
}

fn list_channels(connections: std::ops::Range<u64>, number: u64) -> impl Iterator<Item = ChannelId> {
    connections.map(move |connection| ChannelId { connection: ConnectionId(connection), is_opener: false, number })
}

fn run_turns(fan_out: &mut FanOut, io: &mut RecordingIo, now: Duration) {
    while fan_out.get_next_timeout().is_some_and(|time| time <= now) {
        fan_out.run_turn(now, io);
    }
}

#[test]
fn a_turn_is_bounded_and_a_waiting_connection_gets_its_posts_together() {
    let (mut fan_out, mut io) = (FanOut::default(), RecordingIo::default());
    fan_out.push_broadcast(list_channels(0..1000, 0), &[1], false);
    assert_eq!(fan_out.run_turn(Duration::ZERO, &mut io).delivery_count, MIN_TURN_WRITES as u64);
    fan_out.push_broadcast(list_channels(0..1000, 1), &[2], false);
    run_turns(&mut fan_out, &mut io, Duration::ZERO);
    assert_eq!((io.sent.len(), fan_out.get_memory_bytes()), (2000, 0));
    assert!(io.sent.windows(2).any(|pair| pair == [(999, 1), (999, 2)]));
}

#[test]
fn live_posts_overtake_a_flood_but_not_their_own_ancestors() {
    let (mut fan_out, mut io) = (FanOut::default(), RecordingIo::default());
    fan_out.push_broadcast(list_channels(999..1000, 0), &[0], false);
    fan_out.push_broadcast(list_channels(0..1000, 0), &[1; 40_000], true);
    fan_out.push_broadcast(list_channels(999..1000, 0), &[2], false);
    fan_out.push_broadcast(list_channels(999..1000, 1), &[3], false);
    run_turns(&mut fan_out, &mut io, Duration::ZERO);
    assert_eq!(io.sent[..2], [(999, 0), (999, 3)]);
    assert_eq!(io.sent[1001..], [(999, 1), (999, 2)]);
}

#[test]
fn bulk_posts_do_not_overtake_live_ancestors() {
    let (mut fan_out, mut io) = (FanOut::default(), RecordingIo::default());
    fan_out.push_broadcast(list_channels(0..1000, 0), &[1], false);
    fan_out.push_broadcast(list_channels(999..1000, 0), &[2], true);
    run_turns(&mut fan_out, &mut io, Duration::ZERO);
    io.sent.retain(|(connection, _)| *connection == 999);
    assert_eq!(io.sent, [(999, 1), (999, 2)]);
}

#[test]
fn blocked_followers_share_one_copy_and_resume_when_they_read() {
    let (mut fan_out, mut io) = (FanOut::default(), RecordingIo::default());
    io.queued_bytes.extend((0..100).map(|connection| (connection, BLOCKED_QUEUE_BYTES)));
    (0..10).for_each(|_| fan_out.push_broadcast(list_channels(0..100, 0), &[1; 60_000], true));
    run_turns(&mut fan_out, &mut io, Duration::ZERO);
    assert_eq!((io.sent.len(), fan_out.get_memory_bytes()), (0, 600_000 + 1000 * size_of::<Item>()));
    io.queued_bytes.clear();
    run_turns(&mut fan_out, &mut io, BLOCKED_RETRY_DELAY);
    assert_eq!((io.sent.len(), fan_out.get_memory_bytes(), fan_out.get_next_timeout()), (1000, 0, None));
}

#[test]
fn each_limit_drops_only_the_channel_of_the_slow_consumer() {
    let cases = [
        (1, MAX_OUTBOX_BROADCASTS, true, usize::MAX),
        (1 << 16, (MAX_OUTBOX_BYTES >> 16) + 1, true, usize::MAX),
        (1 << 16, 16, true, 1 << 20),
        (1 << 16, (MAX_UNREAD_LIVE_BYTES >> 16) + 1, false, usize::MAX),
    ];
    for (length, count, is_bulk, max_memory_bytes) in cases {
        let (mut fan_out, mut io) = (FanOut::default(), RecordingIo::default());
        io.queued_bytes.insert(0, SEND_QUEUE_BYTES);
        for _ in 0..count {
            assert_eq!(fan_out.take_dropped_channels(), []);
            fan_out.push_broadcast(list_channels(0..2, 7), &vec![1; length], is_bulk);
            fan_out.run_turn(Duration::ZERO, &mut io);
            fan_out.limit_memory(max_memory_bytes);
        }
        assert_eq!(fan_out.take_dropped_channels(), Vec::from_iter(list_channels(0..1, 7)));
        assert_eq!(io.sent.iter().filter(|(connection, _)| *connection == 1).count(), count);
        assert_eq!(fan_out.get_memory_bytes(), 0);
    }
}

#[test]
fn a_moved_connection_keeps_its_waiting_posts_in_order() {
    let (mut source, mut destination, mut io) = (FanOut::default(), FanOut::default(), RecordingIo::default());
    for (byte, is_bulk) in [(1, false), (2, true), (3, false)] {
        source.push_broadcast(list_channels(0..1, 0), &[byte], is_bulk);
    }
    destination.add_connection(ConnectionId(0), source.take_connection(ConnectionId(0)));
    destination.push_broadcast(list_channels(0..1, 0), &[4], false);
    run_turns(&mut source, &mut io, Duration::ZERO);
    assert_eq!((io.sent.len(), source.get_memory_bytes(), source.take_dropped_channels()), (0, 0, Vec::new()));
    run_turns(&mut destination, &mut io, Duration::ZERO);
    assert_eq!(io.sent, [(0, 1), (0, 2), (0, 3), (0, 4)]);
}

#[test]
fn batches_for_background_devices_share_one_wake_up() {
    let (mut fan_out, mut io) = (FanOut::default(), RecordingIo::default());
    for (now_ms, connection) in [(1010, 0), (1090, 1), (3000, 0), (4000, 1)] {
        if now_ms < 2000 {
            fan_out.set_background(ConnectionId(connection), true);
        }
        fan_out.push_broadcast(list_channels(connection..connection + 1, 0), &[1], false);
        run_turns(&mut fan_out, &mut io, Duration::from_millis(now_ms));
    }
    assert_eq!((io.sent.len(), fan_out.get_next_timeout()), (2, Some(Duration::from_secs(6))));
    fan_out.run_turn(Duration::from_secs(6), &mut io);
    assert_eq!(io.sent.len(), 4);
}

#[test]
fn a_large_batch_for_the_background_waits_for_the_send_queue_as_one_shared_copy() {
    let (mut fan_out, mut io) = (FanOut::default(), RecordingIo::default());
    (0..100).for_each(|connection| fan_out.set_background(ConnectionId(connection), true));
    io.queued_bytes.extend((0..100).map(|connection| (connection, BLOCKED_QUEUE_BYTES)));
    (0..100).for_each(|byte| fan_out.push_broadcast(list_channels(0..100, byte % 3), &[byte as u8; 1000], false));
    run_turns(&mut fan_out, &mut io, Duration::ZERO);
    assert_eq!((io.sent.len(), fan_out.get_memory_bytes()), (0, 100_000 + 10_000 * size_of::<Item>()));
    fan_out.push_broadcast(list_channels(0..100, 0), &[100], false);
    io.queued_bytes.clear();
    run_turns(&mut fan_out, &mut io, BLOCKED_RETRY_DELAY);
    io.sent.retain(|(connection, _)| *connection == 99);
    assert_eq!(io.sent, Vec::from_iter((0..=100).map(|byte| (99, byte))));
}

#[test]
fn a_device_in_the_background_gets_a_flood_early_and_keeps_its_channel() {
    let (mut fan_out, mut io) = (FanOut::default(), RecordingIo::default());
    fan_out.set_background(ConnectionId(0), true);
    for _ in 0..2 * MAX_OUTBOX_BROADCASTS {
        fan_out.push_broadcast(list_channels(0..1, 0), &[1], false);
        run_turns(&mut fan_out, &mut io, Duration::ZERO);
    }
    run_turns(&mut fan_out, &mut io, Duration::from_secs(5));
    assert_eq!((io.sent.len(), fan_out.take_dropped_channels()), (2 * MAX_OUTBOX_BROADCASTS, Vec::new()));
}
