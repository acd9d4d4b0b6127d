use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use tangle_net::{Transport, TransportOptions};
use tangle_sync::limits::PROTOCOL_VERSION;
use tangle_sync::{DisconnectReason, Event};

use crate::support::{Peer, TIMEOUT, create_options};

#[test]
fn both_ends_learn_the_other_key_and_share_a_fresh_salt() {
    let (client, server) = (Peer::start(), Peer::start());
    let salts = [server.address.clone(), server.address.replace("127.0.0.1", " localhost")].map(|address| {
        client.start_connecting(&address, None);
        let (client_info, server_info) = (client.expect_connected().1, server.expect_connected().1);
        assert_eq!((client_info.peer_key, client_info.is_outbound), (server.key, true));
        assert_eq!((server_info.peer_key, server_info.is_outbound), (client.key, false));
        assert!(server_info.remote_ip.is_loopback());
        assert_eq!(client_info.salt, server_info.salt);
        client_info.salt
    });
    assert_ne!(salts[0], salts[1]);
}

#[test]
fn first_frame_shares_the_write_of_the_last_handshake_flight() {
    let (client, server) = (Peer::start(), Peer::start());
    let address = server.address.clone();
    client.run_on_loop(move |io| {
        let connection = io.connect(&address, None);
        io.send(connection, &[b"hel", b"lo"]);
    });
    server.expect_connected();
    assert_eq!(server.expect_frame(), &b"hello"[..]);
    let (sent, received) = (client.handle.get_counters(), server.handle.get_counters());
    // A call returns after the loops have updated their counters.
    client.run_on_loop(|_| ());
    server.run_on_loop(|_| ());
    assert_eq!((sent.get_write_count(), received.get_write_count()), (2, 1));
    assert_eq!(sent.get_bytes_sent(), received.get_bytes_received());
    assert_eq!(sent.get_bytes_received(), received.get_bytes_sent());
    // The preamble, two handshake messages and one record.
    assert_eq!(sent.get_bytes_sent(), 8 + 34 + 170 + 24);
}

#[test]
fn unexpected_key_fails_before_the_server_learns_the_client() {
    let (client, server) = (Peer::start(), Peer::start());
    client.start_connecting(&server.address, Some(client.key));
    let message = client.expect_closed().to_string();
    assert!(message.contains(&server.key.to_string()) && message.contains(&client.key.to_string()), "{message}");
    server.wait_until_connection_count(0);
    assert!(server.events.try_recv().is_err());
}

#[test]
fn version_mismatch_names_both_versions() {
    let client = Peer::start();
    let server = Peer::start_with(TransportOptions { protocol_version: 77, ..create_options() });
    client.start_connecting(&server.address, None);
    let expected = DisconnectReason::VersionMismatch { local_version: PROTOCOL_VERSION, peer_version: 77 };
    assert_eq!(client.expect_closed(), expected);
    server.wait_until_connection_count(0);
}

#[test]
fn other_protocols_are_refused_in_both_directions() {
    let peer = Peer::start();
    let preamble = [*b"TNGL", PROTOCOL_VERSION.to_be_bytes()].concat();
    for input in [b"GET / HTTP/1.1\r\n\r\n".to_vec(), [preamble, vec![0xee; 5000]].concat()] {
        let mut socket = TcpStream::connect(&peer.address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.write_all(&input).unwrap();
        let mut response = Vec::new();
        socket.read_to_end(&mut response).unwrap();
        assert!(response.starts_with(b"TNGL"));
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    peer.start_connecting(&listener.local_addr().unwrap().to_string(), None);
    listener.accept().unwrap().0.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").unwrap();
    assert!(peer.expect_closed().to_string().contains("does not use the tangle protocol"));
}

#[test]
fn bad_addresses_name_their_cause() {
    let peer = Peer::start();
    peer.start_connecting("no-port", None);
    assert!(peer.expect_closed().to_string().contains("cannot resolve \"no-port\""));

    let unused = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    unused.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    peer.start_connecting(&unused.local_addr().unwrap().as_socket().unwrap().to_string(), None);
    assert!(peer.expect_closed().to_string().contains("refused"));

    let options = TransportOptions { listen_address: Some(peer.address.clone()), ..create_options() };
    assert!(Transport::bind(options).err().unwrap().to_string().contains(&peer.address));
}

#[test]
fn connection_limit_refuses_with_a_reason_until_a_connection_ends() {
    let client = Peer::start();
    let server = Peer::start_with(TransportOptions { max_connections: 1, ..create_options() });
    let (connection, _) = client.connect_to(&server);
    client.start_connecting(&server.address, None);
    assert!(client.expect_closed().to_string().contains("connection limit"));
    assert_eq!(server.handle.get_counters().get_refused_count(), 1);
    client.run_on_loop(move |io| io.close(connection));
    assert_eq!(server.expect_closed(), DisconnectReason::ClosedByPeer);
    client.connect_to(&server);
}

#[test]
fn a_busy_server_completes_handshakes_and_keeps_their_first_frames() {
    let (server, client) = (Peer::start(), Peer::start());
    for is_early in [false, true, true] {
        // An iteration of this length makes the loop busy, and the next one finds the handshake.
        let resume_sender = server.pause_loop();
        let (address, key) = (server.address.clone(), server.key);
        let connection = client.run_on_loop(move |io| match is_early {
            true => io.connect_early(&address, key),
            false => io.connect(&address, Some(key)),
        });
        [b"1", b"2"].iter().for_each(|frame| client.send_frame(connection, *frame));
        std::thread::sleep(2 * tangle_net::limits::LOAD_WINDOW);
        drop(resume_sender);
        // The server may get an early flight on both paths. The salt names the connection that the client keeps.
        let salt = client.expect_connected().1.salt;
        let (mut kept_connection, mut frames) = (None, Vec::new());
        while frames.len() < 2 {
            match server.receive_event() {
                Event::Connected { connection, info } if info.salt == salt => {
                    assert_eq!(info.peer_key, client.key);
                    kept_connection = Some(connection);
                }
                Event::Frame { connection, frame } if Some(connection) == kept_connection => frames.push(frame),
                event => assert!(is_early && event.get_connection() != kept_connection, "unexpected event"),
            }
        }
        assert_eq!(frames, [&b"1"[..], b"2"]);
    }
}

#[test]
fn a_listener_that_pauses_its_handshakes_keeps_its_connections_and_serves_the_waiting_ones_afterwards() {
    const CLIENT_COUNT: usize = 400;
    let (client, server) = (Peer::start(), Peer::start());
    let (established, _) = client.connect_to(&server);
    server.run_on_loop(|io| io.set_handshakes_paused(true));
    let (address, start) = (server.address.clone(), std::time::Instant::now());
    client.run_on_loop(move |io| (0..CLIENT_COUNT).for_each(|_| _ = io.connect(&address, None)));
    client.send_frame(established, b"hello");
    let mut connected_count = 0;
    while !matches!(server.receive_event(), Event::Frame { .. }) {
        connected_count += 1;
    }
    (0..10).for_each(|_| _ = server.expect_connected());
    server.run_on_loop(|_| ());
    connected_count += 10 + server.events.try_iter().count();
    let rate = tangle_net::limits::PAUSED_HANDSHAKE_RATE;
    assert!(
        rate.get_refill_time(connected_count as u64 - rate.burst_count - 1) <= start.elapsed(),
        "{connected_count}"
    );

    server.run_on_loop(|io| io.set_handshakes_paused(false));
    let count_refusals = || server.handle.get_counters().get_refused_count() as usize;
    while connected_count + count_refusals() < CLIENT_COUNT {
        assert!(start.elapsed() < TIMEOUT, "only {connected_count} handshakes have finished");
        connected_count += usize::from(server.events.recv_timeout(TIMEOUT / 1000).is_ok());
    }
}
