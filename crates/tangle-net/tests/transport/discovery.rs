//! Runs in a private network namespace, so that nothing is announced on the machine's real interfaces.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::process::Command;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tangle_harness::rerun_test_in_namespace;
use tangle_net::TransportOptions;
use tangle_sync::Event;

use crate::support::{Peer, create_options};

fn start_discovering_peer(listen_address: &str) -> Peer {
    let listen_address = Some(listen_address.to_owned());
    Peer::start_with(TransportOptions { listen_address, is_discovery_enabled: true, ..create_options() })
}

fn assert_mutual_discovery(first: &Peer, second: &Peer) {
    for (peer, other) in [(first, second), (second, first)] {
        let Event::Discovered { address } = peer.receive_event() else { panic!("expected Discovered") };
        assert_eq!(address, other.address.replace("0.0.0.0", "192.0.2.1"));
    }
}

fn open_capture_socket() -> UdpSocket {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    socket.set_reuse_address(true).unwrap();
    socket.set_reuse_port(true).unwrap();
    socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, 5353)).into()).unwrap();
    for interface in [Ipv4Addr::new(192, 0, 2, 1), Ipv4Addr::LOCALHOST] {
        socket.join_multicast_v4(&Ipv4Addr::new(224, 0, 0, 251), &interface).unwrap();
    }
    socket.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    socket.into()
}

fn read_captured_bytes(socket: &UdpSocket) -> Vec<u8> {
    let (mut captured, mut packet) = (Vec::new(), [0; 9000]);
    while let Ok(length) = socket.recv(&mut packet) {
        captured.extend(&packet[..length]);
    }
    captured
}

#[test]
fn devices_find_each_other_and_announce_no_key() {
    if rerun_test_in_namespace("discovery::devices_find_each_other_and_announce_no_key") {
        return;
    }
    let capture_socket = open_capture_socket();
    let loopback_peer = start_discovering_peer("127.0.0.1:0");
    assert_eq!(read_captured_bytes(&capture_socket), b"", "a loopback listener sent mDNS packets");

    let (first, second) = (start_discovering_peer("0.0.0.0:0"), start_discovering_peer("192.0.2.1:0"));
    assert_mutual_discovery(&first, &second);
    let captured = read_captured_bytes(&capture_socket);
    let contains = |bytes: &[u8]| captured.windows(bytes.len()).any(|window| window == bytes);
    assert!(contains(b"_tangle"));
    for key in [first.key, second.key] {
        assert!(!contains(&key.as_bytes()[..8]) && !contains(&key.to_string().as_bytes()[..12]));
    }
    assert!(loopback_peer.events.try_recv().is_err());
}

#[test]
fn every_announcement_is_reported_and_a_paused_device_sends_nothing() {
    if rerun_test_in_namespace("discovery::every_announcement_is_reported_and_a_paused_device_sends_nothing") {
        return;
    }
    let peers = [start_discovering_peer("0.0.0.0:0"), start_discovering_peer("192.0.2.1:0")];
    let discard_events = || peers.iter().for_each(|peer| peer.events.try_iter().for_each(drop));
    assert_mutual_discovery(&peers[0], &peers[1]);
    std::thread::sleep(Duration::from_secs(3));
    discard_events();
    assert_mutual_discovery(&peers[0], &peers[1]);

    peers.iter().for_each(|peer| peer.run_on_loop(|io| io.set_discovery_paused(true)));
    std::thread::sleep(Duration::from_secs(1));
    let capture_socket = open_capture_socket();
    std::thread::sleep(Duration::from_secs(6));
    assert_eq!(read_captured_bytes(&capture_socket), b"");
    discard_events();
    peers.iter().for_each(|peer| peer.run_on_loop(|io| io.set_discovery_paused(false)));
    assert_mutual_discovery(&peers[0], &peers[1]);
}

#[test]
fn devices_find_each_other_on_a_link_that_comes_up_later() {
    if rerun_test_in_namespace("discovery::devices_find_each_other_on_a_link_that_comes_up_later") {
        return;
    }
    let set_link = |state| assert!(Command::new("ip").args(["link", "set", "lan0", state]).status().unwrap().success());
    set_link("down");
    let (first, second) = (start_discovering_peer("0.0.0.0:0"), start_discovering_peer("192.0.2.1:0"));
    assert!(first.events.recv_timeout(Duration::from_millis(500)).is_err());
    set_link("up");
    assert_mutual_discovery(&first, &second);
}
