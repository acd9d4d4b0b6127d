//! Peer connections between relays: events in the middle of a handshake, and frames that no honest relay sends.

use std::time::Duration;

use tangle_core::PublicKey;
use tangle_sync::{ChannelMessage, ConnectionId, ConnectionInfo, Event, Io, Keepalive, Node, Open};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet, create_key, create_posts, get_tangle};

/// More steps than a relay needs to establish its peer connections to two others.
const HANDSHAKE_STEP_COUNT: usize = 60;

/// Restarts one of three relays, in every position of the key order, and calls `check` after each number of steps.
fn check_during_handshakes(prepare: impl Fn(&mut Fleet, usize), check: impl Fn(&mut Fleet, usize)) {
    for (index, step_count) in (0..3).flat_map(|index| (0..HANDSHAKE_STEP_COUNT).map(move |count| (index, count))) {
        let mut fleet = Fleet::start(3);
        fleet.kill_relay(index);
        fleet.insert_posts((index + 1) % 3, create_posts(0, &[1]));
        fleet.network.run_for(Duration::from_secs(5));
        fleet.start_relay(index);
        prepare(&mut fleet, index);
        for _ in 0..step_count {
            fleet.network.run_step(fleet.network.get_elapsed() + CONVERGENCE_TIMEOUT);
        }
        check(&mut fleet, index);
    }
}

/// A pause ends all attempts. The first event after it may be the answer on one of them, which is then closed.
#[test]
fn a_relay_that_is_paused_during_a_handshake_connects_again() {
    check_during_handshakes(
        |_, _| {},
        |fleet, index| {
            fleet.network.set_paused(fleet.hosts[index], true);
            fleet.network.run_for(Duration::from_secs(5));
            fleet.network.set_paused(fleet.hosts[index], false);
            fleet.network.run_for(CONVERGENCE_TIMEOUT);
            assert!((0..3).all(|index| fleet.get_status(index).connected_relay_count == 3));
        },
    );
}

/// The `PeerHello` says that the relay cannot write, and that ends before the answer establishes the peer connection.
#[test]
fn a_relay_whose_disk_recovers_during_a_handshake_gets_its_posts() {
    check_during_handshakes(
        |fleet, index| {
            fleet.disks[index].set_failing_calls(0..u64::MAX);
            fleet.get_node(index).get_store_mut().put_value(b"test", vec![1]);
        },
        |fleet, index| {
            fleet.disks[index].set_failing_calls(0..0);
            fleet.get_node(index).get_store_mut().retry_writes();
            fleet.network.request_flush(fleet.hosts[index]);
            fleet.wait_until(|fleet| fleet.get_post_count(index, &get_tangle(0)) == 2);
        },
    );
}

/// The engine ignores an `Open` whose number is in use, so it never reports the end of that channel.
#[test]
fn an_open_with_a_number_in_use_does_not_block_later_repairs() {
    const OPENER_TAG: u8 = 2;
    let mut fleet = Fleet::start(3);
    // The relay ignores the frames on every connection but its two peer connections.
    for (connection, index) in (2..100).map(ConnectionId).flat_map(|id| [(id, 0), (id, 2)]) {
        let open = Open {
            tangle: get_tangle(index),
            count: 0,
            digest: [0; 8],
            window_log2: 16,
            will_send_synced: true,
            features: tangle_sync::Features::NONE,
            hint: &[],
        };
        let frame = postcard::to_stdvec(&(OPENER_TAG, 1000_u64, ChannelMessage::Open(open))).unwrap().into();
        fleet.network.deliver_event(fleet.hosts[0], Event::Frame { connection, frame });
    }
    assert_eq!(fleet.get_status(0).channel_count, 2);
    fleet.partition_relays(&[0]);
    fleet.network.run_for(Duration::from_secs(5));
    fleet.save_posts(&[1, 2], create_posts(2, &[1]));
    fleet.network.heal_links();
    fleet.wait_until(|fleet| fleet.get_post_count(0, &get_tangle(2)) == 2);
}

/// Keeps the connections that are marked as relay links.
#[derive(Default)]
struct LinkRecorder(Vec<ConnectionId>);

impl Io for LinkRecorder {
    fn connect(&mut self, address: &str, _: Option<PublicKey>) -> ConnectionId {
        panic!("the relay has dialled {address}")
    }
    fn send(&mut self, _: ConnectionId, _: &[&[u8]]) {}
    fn get_queued_bytes(&self, _: ConnectionId) -> usize {
        0
    }
    fn set_keepalive(&mut self, _: ConnectionId, _: Keepalive) {}
    fn mark_relay_link(&mut self, connection: ConnectionId) {
        self.0.push(connection);
    }
    fn close(&mut self, _: ConnectionId) {}
    fn spawn_job(&mut self, _: tangle_store::Job) {}
}

#[test]
fn the_hello_of_a_relay_does_not_wait_behind_the_input_of_devices() {
    let (mut fleet, mut io) = (Fleet::start(3), LinkRecorder::default());
    let now = fleet.network.get_time(fleet.hosts[0]);
    for (number, peer_key) in [(1000, fleet.keys[1]), (1002, create_key(3, 0).public_key())] {
        let (remote_ip, handshake_time) = ([127, 0, 0, 1].into(), Duration::ZERO);
        let info = ConnectionInfo { peer_key, is_outbound: false, remote_ip, salt: [0; 32], handshake_time };
        fleet.get_node(0).handle_event(now, Event::Connected { connection: ConnectionId(number), info }, &mut io);
    }
    assert_eq!(io.0, [ConnectionId(1000)]);
}
