//! Connections with early data, which start on QUIC and continue on TCP.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tangle_harness::{Direction, Proxy};
use tangle_net::TransportOptions;
use tangle_sync::{ConnectionId, DisconnectReason, Event, Keepalive};

use crate::support::{Peer, TIMEOUT, create_options};

/// A client that reaches its server through a proxy.
struct Pair {
    client: Peer,
    server: Peer,
    proxy: Proxy,
}

impl Pair {
    fn start() -> Self {
        let (client, server) = (Peer::start(), Peer::start());
        Self { proxy: Proxy::start(server.address.parse().unwrap()).unwrap(), client, server }
    }

    fn send_request(&self) -> ConnectionId {
        send_request(&self.client, &self.proxy.address.to_string(), &self.server)
    }

    /// Returns the connection's ID at the client and at the server.
    fn exchange_request(&self) -> (ConnectionId, ConnectionId) {
        self.send_request();
        answer_request(&self.client, &self.server)
    }

    /// Like `exchange_request`, but TCP cannot win the race of the first flight if a thread is descheduled.
    fn exchange_request_on_quic(&self) -> (ConnectionId, ConnectionId) {
        self.proxy.hold_new_streams(true);
        let connections = self.exchange_request();
        self.proxy.hold_new_streams(false);
        connections
    }

    fn close_connection(&self, connection: ConnectionId) {
        self.client.run_on_loop(move |io| io.close(connection));
        assert_eq!(self.server.expect_closed(), DisconnectReason::ClosedByPeer);
        self.client.wait_until_connection_count(0);
    }
}

fn send_request(client: &Peer, address: &str, server: &Peer) -> ConnectionId {
    let (address, key) = (address.to_owned(), server.key);
    client.run_on_loop(move |io| {
        let connection = io.connect_early(&address, key);
        io.send(connection, &[b"request"]);
        connection
    })
}

fn answer_request(client: &Peer, server: &Peer) -> (ConnectionId, ConnectionId) {
    let (server_connection, server_info) = server.expect_connected();
    assert_eq!((server_info.peer_key, server.expect_frame()), (client.key, "request".into()));
    server.send_frame(server_connection, b"answer");
    let (client_connection, client_info) = client.expect_connected();
    assert_eq!((client_info.peer_key, receive_frame(client)), (server.key, "answer".into()));
    (client_connection, server_connection)
}

/// Skips the events that report an empty send queue.
fn receive_frame(peer: &Peer) -> bytes::Bytes {
    loop {
        match peer.receive_event() {
            Event::Frame { frame, .. } => return frame,
            Event::Drained { .. } => {}
            _ => panic!("expected Frame"),
        }
    }
}

#[test]
fn request_of_a_returning_client_arrives_before_the_server_has_sent_it_anything() {
    let pair = Pair::start();
    pair.proxy.set_round_trip(Duration::from_millis(200));
    let (connection, server_connection) = pair.exchange_request_on_quic();
    // The address token precedes this frame.
    pair.server.send_frame(server_connection, b"later");
    pair.client.expect_frame();
    pair.close_connection(connection);
    pair.proxy.cut_direction(Direction::FromTarget);
    // The proxy delays a new TCP connection by a whole round trip, and a datagram by half.
    pair.proxy.set_round_trip(Duration::from_secs(4));
    let start_time = Instant::now();
    pair.send_request();
    pair.server.expect_connected();
    assert_eq!(pair.server.expect_frame(), "request");
    assert!(start_time.elapsed() < Duration::from_secs(6), "the request came on TCP");
}

#[test]
fn frames_stay_in_order_through_loss_and_the_move_to_tcp() {
    let pair = Pair::start();
    pair.proxy.set_round_trip(Duration::from_millis(100));
    let (count, datagram_count) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let total_bytes = count.clone();
    pair.proxy.filter_datagrams(move |_, datagram| {
        count.fetch_add(datagram.len(), Ordering::Relaxed);
        !datagram_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(17)
    });
    let (client_connection, server_connection) = pair.exchange_request_on_quic();
    let create_frame = |index: usize| vec![index as u8; 50_000 + index];
    for (sender, connection, receiver) in
        [(&pair.server, server_connection, &pair.client), (&pair.client, client_connection, &pair.server)]
    {
        (0..120).for_each(|index| sender.send_frame(connection, &create_frame(index)));
        (0..120).for_each(|index| assert!(receive_frame(receiver) == create_frame(index), "frame {index} differs"));
    }
    assert!(total_bytes.load(Ordering::Relaxed) > 1 << 20, "the frames did not start on QUIC");
    pair.proxy.filter_datagrams(|_, _| false);
    pair.server.send_frame(server_connection, b"on TCP");
    pair.client.send_frame(client_connection, b"on TCP");
    assert_eq!([receive_frame(&pair.client), receive_frame(&pair.server)], ["on TCP"; 2]);
}

#[test]
fn upload_that_starts_as_early_data_continues_past_the_first_windows() {
    let pair = Pair::start();
    pair.proxy.set_round_trip(Duration::from_millis(100));
    let connection = pair.send_request();
    pair.client.send_frame(connection, &[7; 900_000]);
    answer_request(&pair.client, &pair.server);
    assert_eq!(pair.server.expect_frame().len(), 900_000);
}

#[test]
fn long_first_flight_needs_no_retransmission_after_the_loss_of_its_first_datagram() {
    let pair = Pair::start();
    pair.proxy.set_round_trip(Duration::from_millis(200));
    pair.proxy.hold_new_streams(true);
    let (datagram_count, later_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    // Data after the first window has short headers. The rest of the frames fills two such datagrams, and a repeated window six more.
    pair.proxy.filter_datagrams(move |direction, datagram| match direction {
        Direction::FromTarget => true,
        _ if datagram[0] & 0x80 == 0 && datagram.len() > 1000 => later_count.fetch_add(1, Ordering::Relaxed) < 4,
        _ => datagram_count.fetch_add(1, Ordering::Relaxed) > 0,
    });
    let (address, key) = (pair.proxy.address.to_string(), pair.server.key);
    pair.client.run_on_loop(move |io| {
        let connection = io.connect_early(&address, key);
        (0..2).for_each(|_| io.send(connection, &[&[7; 7000]]));
    });
    pair.server.expect_connected();
    assert_eq!(pair.server.expect_frame().len(), 7000);
}

#[test]
fn idle_connection_moves_to_tcp() {
    let pair = Pair::start();
    pair.proxy.set_round_trip(Duration::from_millis(100));
    let last_datagram_time = Arc::new(Mutex::new(Instant::now()));
    let time = last_datagram_time.clone();
    pair.proxy.filter_datagrams(move |_, _| {
        *time.lock().unwrap() = Instant::now();
        true
    });
    let (client_connection, server_connection) = pair.exchange_request_on_quic();
    while last_datagram_time.lock().unwrap().elapsed() < Duration::from_secs(4) {
        std::thread::sleep(Duration::from_millis(50));
    }
    pair.proxy.filter_datagrams(|_, _| false);
    pair.server.send_frame(server_connection, b"on TCP");
    pair.client.send_frame(client_connection, b"on TCP");
    assert_eq!([pair.client.expect_frame(), pair.server.expect_frame()], ["on TCP"; 2]);
    pair.server.wait_until_connection_count(1);
    assert_eq!(pair.server.handle.get_counters().get_quic_start_count(), 1);
}

#[test]
fn join_that_overtakes_the_confirmation_moves_the_connection_to_tcp() {
    let pair = Pair::start();
    pair.proxy.set_round_trip(Duration::from_millis(200));
    pair.proxy.hold_new_streams(true);
    pair.send_request();
    pair.client.expect_connected();
    // The confirmation is still in the proxy's queue.
    pair.proxy.filter_datagrams(|direction, _| direction == Direction::FromTarget);
    pair.proxy.hold_new_streams(false);
    std::thread::sleep(Duration::from_millis(500));
    pair.proxy.filter_datagrams(|_, _| true);
    let (connection, _) = pair.server.expect_connected();
    // Only writes to TCP are counted.
    let get_write_count = || pair.server.handle.get_counters().get_write_count();
    let (first_write_count, deadline) = (get_write_count(), Instant::now() + TIMEOUT);
    while get_write_count() < first_write_count + 3 {
        assert!(Instant::now() < deadline, "the connection stayed on QUIC");
        pair.server.send_frame(connection, b"post");
        assert_eq!(pair.client.expect_frame(), "post");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn client_that_stays_on_quic_refreshes_its_flow_despite_a_long_keepalive_interval() {
    let pair = Pair::start();
    pair.proxy.hold_new_streams(true);
    let (client_connection, server_connection) = pair.exchange_request();
    let keepalive = Keepalive { interval: Duration::from_secs(300), timeout: Duration::from_secs(900) };
    pair.client.run_on_loop(move |io| io.set_keepalive(client_connection, keepalive));
    pair.server.run_on_loop(move |io| io.set_keepalive(server_connection, keepalive));
    // The proxy forgets a flow after 30 s.
    std::thread::sleep(Duration::from_secs(32));
    pair.server.send_frame(server_connection, b"post");
    assert_eq!(pair.client.expect_frame(), "post");
}

#[test]
fn tcp_serves_a_client_whose_datagrams_are_dropped_in_either_direction_or_refused() {
    for dropped_direction in [Direction::ToTarget, Direction::FromTarget] {
        let pair = Pair::start();
        pair.proxy.filter_datagrams(move |direction, _| direction != dropped_direction);
        for _ in 0..2 {
            pair.close_connection(pair.exchange_request().0);
        }
    }
    let (client, server) =
        (Peer::start(), Peer::start_with(TransportOptions { accepts_quic: false, ..create_options() }));
    send_request(&client, &server.address, &server);
    answer_request(&client, &server);
}

#[test]
fn client_starts_on_tcp_after_a_firewall_has_dropped_the_rest_of_a_flow() {
    let pair = Pair::start();
    pair.proxy.set_round_trip(Duration::from_millis(400));
    let (connection, _) = pair.exchange_request_on_quic();
    pair.proxy.filter_datagrams(|_, _| false);
    pair.client.run_on_loop(move |io| io.watch_silence(connection, Duration::from_millis(100)));
    assert!(matches!(pair.client.receive_event(), Event::Silent { .. }));
    pair.client.run_on_loop(move |io| io.reset(connection));
    pair.proxy.filter_datagrams(|_, _| true);
    assert_eq!(pair.server.expect_closed(), DisconnectReason::ClosedByPeer);
    pair.exchange_request();
    assert_eq!(pair.server.handle.get_counters().get_quic_start_count(), 1);
}

#[test]
fn replayed_datagrams_reach_no_node_and_are_not_amplified() {
    let pair = Pair::start();
    pair.proxy.set_round_trip(Duration::from_millis(200));
    pair.close_connection(pair.exchange_request_on_quic().0);
    let recorded = Arc::new(Mutex::new(Vec::new()));
    let datagrams = recorded.clone();
    pair.proxy.filter_datagrams(move |direction, datagram| {
        datagrams.lock().unwrap().extend((direction == Direction::ToTarget).then(|| datagram.to_vec()));
        true
    });
    pair.close_connection(pair.exchange_request_on_quic().0);
    pair.server.wait_until_connection_count(0);

    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(&pair.server.address).unwrap();
    let sent_bytes: usize = recorded.lock().unwrap().iter().map(|datagram| socket.send(datagram).unwrap()).sum();
    pair.server.wait_until_connection_count(1);
    // The server retransmits until its handshake timeout.
    pair.server.wait_until_connection_count(0);
    socket.set_nonblocking(true).unwrap();
    let received_bytes: usize = std::iter::from_fn(|| socket.recv(&mut [0; 2048]).ok()).sum();
    assert!((1..=sent_bytes).contains(&received_bytes), "{received_bytes} bytes answered {sent_bytes}");
    assert_eq!(pair.server.handle.get_counters().get_quic_start_count(), 3);
    assert!(pair.server.events.try_recv().is_err(), "the replay reached the node");
}

#[test]
fn last_frame_and_the_close_arrive_on_quic() {
    let pair = Pair::start();
    pair.proxy.set_round_trip(Duration::from_millis(100));
    let (_, connection) = pair.exchange_request_on_quic();
    pair.server.run_on_loop(move |io| {
        io.send(connection, &[&[7; 30_000]]);
        io.close(connection);
    });
    assert_eq!(pair.client.expect_frame().len(), 30_000);
    assert_eq!(pair.client.expect_closed(), DisconnectReason::ClosedByPeer);
    pair.server.wait_until_connection_count(0);

    pair.exchange_request();
    pair.server.running.shutdown().unwrap();
    assert_eq!(pair.client.expect_closed(), DisconnectReason::ClosedByPeer);
}

#[test]
fn early_attempt_names_a_wrong_key_another_version_or_a_connection_limit() {
    let client = Peer::start();
    let server = Peer::start();
    send_request(&client, &server.address, &client);
    assert!(client.expect_closed().to_string().contains("does not hold the expected key"));
    for (options, expected) in [
        (TransportOptions { protocol_version: 77, ..create_options() }, "version 77"),
        (TransportOptions { max_connections: 0, ..create_options() }, "connection limit"),
    ] {
        let server = Peer::start_with(options);
        send_request(&client, &server.address, &server);
        let message = client.expect_closed().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn port_0_selects_a_number_that_is_also_free_for_udp() {
    tangle_net::raise_open_file_limit();
    let sockets = Vec::from_iter((0..500).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()));
    let used_addresses = Vec::from_iter(sockets.iter().map(|socket| socket.local_addr().unwrap()));
    for _ in 0..500 {
        let address = tangle_net::Transport::bind(create_options()).unwrap().get_listen_address().unwrap();
        assert!(!used_addresses.contains(&address), "UDP port {} is in use", address.port());
    }
}
