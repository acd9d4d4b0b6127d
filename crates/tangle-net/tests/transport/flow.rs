use tangle_net::{LoopCounter, NodeStopped};
use tangle_sync::limits::{MAX_FRAME_BYTES, SEND_QUEUE_BYTES};
use tangle_sync::{DisconnectReason, Event};

use crate::support::Peer;

#[test]
fn blocked_sender_empties_its_queue_and_every_frame_arrives_in_order() {
    let (client, server) = (Peer::start(), Peer::start());
    let (connection, _) = client.connect_to(&server);
    let pause = server.pause_loop();
    let create_frame = |index: usize| vec![index as u8; [1, MAX_FRAME_BYTES, 16_384, 70_001][index % 4]];
    for index in 0..120 {
        client.send_frame(connection, &create_frame(index));
    }
    assert!(client.run_on_loop(move |io| io.get_queued_bytes(connection)) > SEND_QUEUE_BYTES);
    client.events.try_iter().for_each(drop);
    drop(pause);
    for index in 0..120 {
        assert!(server.expect_frame() == create_frame(index), "frame {index} differs");
    }
    assert!(matches!(client.receive_event(), Event::Drained { .. }));
    assert_eq!(client.run_on_loop(move |io| io.get_queued_bytes(connection)), 0);
}

#[test]
fn frames_of_one_iteration_share_one_write() {
    let (client, server) = (Peer::start(), Peer::start());
    let (connection, _) = client.connect_to(&server);
    let get_write_count = || {
        let counters = client.handle.get_counters().clone();
        client.run_on_loop(move |_| counters.get_write_count())
    };
    let initial_count = get_write_count();
    client.run_on_loop(move |io| (0..100).for_each(|index| io.send(connection, &[&[index]])));
    (0..100).for_each(|index| assert_eq!(server.expect_frame()[..], [index]));
    assert_eq!(get_write_count(), initial_count + 1);
}

#[test]
fn relay_links_are_counted_apart_from_other_connections() {
    let (client, server) = (Peer::start(), Peer::start());
    let [link, other] = [(); 2].map(|()| client.connect_to(&server).0);
    client.run_on_loop(move |io| {
        io.mark_relay_link(link);
        [link, link, link, other].into_iter().for_each(|connection| io.send(connection, &[b"frame"]));
    });
    (0..4).for_each(|_| drop(server.expect_frame()));
    // The next iteration follows the publication of the counters.
    let counters = client.handle.get_counters().clone();
    let expected = [(LoopCounter::LinkFramesSent, 3), (LoopCounter::LinkWrites, 1), (LoopCounter::DeviceFramesSent, 1)];
    let actual =
        client.run_on_loop(move |_| expected.map(|(counter, _)| (counter, counters.get_loop_counter(counter))));
    assert_eq!(actual, expected);
}

#[test]
fn flooding_connection_does_not_starve_another() {
    const FLOOD_FRAME_COUNT: usize = 20_000;
    let (flooder, client, server) = (Peer::start(), Peer::start(), Peer::start());
    let (flood_connection, _) = flooder.connect_to(&server);
    let (connection, _) = client.connect_to(&server);
    let pause = server.pause_loop();
    flooder.run_on_loop(move |io| (0..FLOOD_FRAME_COUNT).for_each(|_| io.send(flood_connection, &[&[0; 1000]])));
    client.send_frame(connection, b"live");
    // Shutdown returns after the frame is written.
    client.running.shutdown().unwrap();
    drop(pause);
    let preceding_count = std::iter::repeat_with(|| server.expect_frame()).take_while(|frame| frame.len() != 4).count();
    assert!(preceding_count * 1000 <= tangle_net::limits::READ_CHUNK_BYTES, "{preceding_count} frames came first");
}

#[test]
fn close_delivers_the_last_frame_despite_unread_input() {
    let (client, server) = (Peer::start(), Peer::start());
    let (client_connection, server_connection) = client.connect_to(&server);
    server.run_on_loop(move |io| {
        io.send(server_connection, &[&[7; 300_000]]);
        io.close(server_connection);
    });
    client.send_frame(client_connection, b"ignored");
    assert_eq!(client.expect_frame().len(), 300_000);
    assert_eq!(client.expect_closed(), DisconnectReason::ClosedByPeer);
    server.wait_until_connection_count(0);
    assert!(server.events.try_recv().is_err(), "an event followed close");
}

#[test]
fn oversized_frame_ends_the_connection() {
    let (client, server) = (Peer::start(), Peer::start());
    let (connection, _) = client.connect_to(&server);
    client.send_frame(connection, &vec![0; MAX_FRAME_BYTES + 1]);
    assert!(client.expect_closed().to_string().contains("exceeds the limit"));
    assert_eq!(server.expect_closed(), DisconnectReason::ClosedByPeer);
}

#[test]
fn shutdown_runs_submitted_calls_and_then_refuses() {
    let (client, server) = (Peer::start(), Peer::start());
    let (connection, _) = client.connect_to(&server);
    client.handle.submit(move |_, _, io| io.send(connection, &[b"last"])).unwrap();
    client.running.shutdown().unwrap();
    assert_eq!(client.handle.call(|_, _, _| ()), Err(NodeStopped));
    assert_eq!(server.expect_frame(), &b"last"[..]);
    assert_eq!(server.expect_closed(), DisconnectReason::ClosedByPeer);
}
