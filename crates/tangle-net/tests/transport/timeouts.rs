use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use tangle_net::TransportOptions;
use tangle_sync::limits::MAX_SEND_DEFERRAL;
use tangle_sync::{DisconnectReason, Event, Keepalive};

use crate::support::{Peer, TIMEOUT, create_options};

const KEEPALIVE: Keepalive = Keepalive { interval: Duration::from_millis(50), timeout: Duration::from_millis(1500) };

#[test]
fn heartbeats_keep_an_idle_connection_open_until_the_peer_freezes() {
    let (client, server) = (Peer::start(), Peer::start());
    let (client_connection, server_connection) = client.connect_to(&server);
    client.run_on_loop(move |io| io.set_keepalive(client_connection, KEEPALIVE));
    server.run_on_loop(move |io| io.set_keepalive(server_connection, KEEPALIVE));
    assert!(client.events.recv_timeout(KEEPALIVE.timeout * 2).is_err(), "an idle connection produced an event");
    let _pause = server.pause_loop();
    assert_eq!(client.expect_closed(), DisconnectReason::TimedOut);
}

#[test]
fn each_silence_is_reported_once_and_ends_with_the_next_heartbeat() {
    let (client, server) = (Peer::start(), Peer::start());
    let (client_connection, server_connection) = client.connect_to(&server);
    client.run_on_loop(move |io| io.set_keepalive(client_connection, Keepalive { timeout: TIMEOUT, ..KEEPALIVE }));
    server.run_on_loop(move |io| io.set_keepalive(server_connection, Keepalive { timeout: TIMEOUT, ..KEEPALIVE }));
    client.run_on_loop(move |io| io.watch_silence(client_connection, KEEPALIVE.timeout));
    for _ in 0..2 {
        let pause = server.pause_loop();
        assert!(matches!(client.receive_event(), Event::Silent { .. }));
        assert!(client.run_on_loop(move |io| io.is_silent(client_connection)));
        drop(pause);
        server.send_frame(server_connection, b"alive");
        assert_eq!(client.expect_frame(), &b"alive"[..]);
        assert!(!client.run_on_loop(move |io| io.is_silent(client_connection)));
    }
}

#[test]
fn paused_node_times_out_before_it_sees_buffered_frames() {
    let (client, server) = (Peer::start(), Peer::start());
    let (client_connection, server_connection) = client.connect_to(&server);
    server.run_on_loop(move |io| io.set_keepalive(server_connection, KEEPALIVE));
    let pause = server.pause_loop();
    client.send_frame(client_connection, b"stale");
    std::thread::sleep(KEEPALIVE.timeout + KEEPALIVE.interval);
    drop(pause);
    assert_eq!(server.expect_closed(), DisconnectReason::TimedOut);
}

/// The stalled end has a device's keepalive: a short timeout, and rare heartbeats of its own.
#[test]
fn stalled_node_keeps_a_peer_that_sent_meanwhile_and_still_waits() {
    let (device, relay) = (Peer::start(), Peer::start());
    let (device_connection, relay_connection) = device.connect_to(&relay);
    device.run_on_loop(move |io| io.set_keepalive(device_connection, Keepalive { interval: TIMEOUT, ..KEEPALIVE }));
    let pause = device.pause_loop();
    relay.send_frame(relay_connection, b"posts");
    std::thread::sleep(KEEPALIVE.timeout + KEEPALIVE.interval);
    drop(pause);
    assert_eq!(device.expect_frame(), &b"posts"[..]);
}

#[test]
fn abandoned_handshake_gets_no_answer() {
    let client =
        Peer::start_with(TransportOptions { handshake_timeout: Duration::from_millis(200), ..create_options() });
    let server = Peer::start();
    let pause = server.pause_loop();
    client.start_connecting(&server.address, None);
    assert_eq!(client.expect_closed(), DisconnectReason::TimedOut);
    drop(pause);
    Peer::start().connect_to(&server);
    assert_eq!(server.handle.get_counters().get_write_count(), 1);
}

#[test]
fn silent_handshakes_time_out_in_both_directions() {
    let peer = Peer::start_with(TransportOptions { handshake_timeout: Duration::from_millis(200), ..create_options() });
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    peer.start_connecting(&listener.local_addr().unwrap().to_string(), None);
    assert_eq!(peer.expect_closed(), DisconnectReason::TimedOut);

    let socket = TcpStream::connect(&peer.address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(socket.peek(&mut [0]).unwrap(), 0);
}

#[test]
fn deferred_frames_share_the_write_of_the_next_frame_or_heartbeat() {
    let (client, server) = (Peer::start(), Peer::start());
    let (connection, _) = client.connect_to(&server);
    client.run_on_loop(move |io| {
        io.set_keepalive(connection, Keepalive { interval: MAX_SEND_DEFERRAL, timeout: TIMEOUT });
    });
    let mut sent_byte_counts = std::collections::BTreeSet::new();
    for index in 0..40u8 {
        sent_byte_counts.insert(client.run_on_loop(move |io| {
            io.send_deferred(connection, &[&[index]], MAX_SEND_DEFERRAL);
            io.get_traffic(connection).0
        }));
    }
    assert!(sent_byte_counts.len() < 20, "40 deferred frames took {} writes", sent_byte_counts.len());
    client.send_frame(connection, &[40]);
    client.run_on_loop(move |io| io.send_deferred(connection, &[&[41]], MAX_SEND_DEFERRAL));
    (0..=41).for_each(|index| assert_eq!(server.expect_frame(), &[index][..]));
}

#[test]
fn the_earliest_deadline_of_the_deferred_frames_starts_a_write() {
    let (client, server) = (Peer::start(), Peer::start());
    let (connection, _) = client.connect_to(&server);
    client.run_on_loop(move |io| {
        io.set_keepalive(connection, Keepalive { interval: 2 * TIMEOUT, timeout: 2 * TIMEOUT });
        for (index, max_delay) in [(0, 2 * TIMEOUT), (1, Duration::from_millis(20)), (2, 2 * TIMEOUT)] {
            io.send_deferred(connection, &[&[index]], max_delay);
        }
    });
    (0..3).for_each(|index| assert_eq!(server.expect_frame(), &[index][..]));
}
