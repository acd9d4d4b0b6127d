//! Runs in a private network namespace, so that nothing is announced on the machine's real interfaces.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::process::Command;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tangle_net::TransportOptions;
use tangle_sync::Event;

use crate::support::{Peer, create_options};

const NAMESPACE_VARIABLE: &str = "TANGLE_TEST_IN_NAMESPACE";
const NAMESPACE_SETUP: &str = "ip link set lo up && ip link add lan0 type veth peer name lan1 \
    && ip address add 192.0.2.1/24 dev lan0 && ip link set lan0 up && ip link set lan1 up";

fn start_discovering_peer(listen_address: &str) -> Peer {
    let listen_address = Some(listen_address.to_owned());
    Peer::start_with(TransportOptions { listen_address, is_discovery_enabled: true, ..create_options() })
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
    if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
        let create_command = |script: &str| {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--net", "sh", "-c", script]);
            command
        };
        if !create_command(NAMESPACE_SETUP).status().is_ok_and(|status| status.success()) {
            return eprintln!("skipped: this test needs `unshare`, `ip` and unprivileged network namespaces");
        }
        let script = format!("{NAMESPACE_SETUP} && exec \"$0\" devices_find_each_other_and_announce_no_key");
        let mut command = create_command(&script);
        let output = command.arg(std::env::current_exe().unwrap()).env(NAMESPACE_VARIABLE, "1").output().unwrap();
        let stdout = String::from_utf8_lossy(&output.stdout);
        return assert!(output.status.success() && stdout.contains("1 passed"), "{stdout}");
    }
    let capture_socket = open_capture_socket();
    let loopback_peer = start_discovering_peer("127.0.0.1:0");
    assert_eq!(read_captured_bytes(&capture_socket), b"", "a loopback listener sent mDNS packets");

    let (first, second) = (start_discovering_peer("0.0.0.0:0"), start_discovering_peer("192.0.2.1:0"));
    for (peer, other) in [(&first, &second), (&second, &first)] {
        let Event::Discovered { address } = peer.receive_event() else { panic!("expected Discovered") };
        assert_eq!(address, other.address.replace("0.0.0.0", "192.0.2.1"));
    }
    let captured = read_captured_bytes(&capture_socket);
    let contains = |bytes: &[u8]| captured.windows(bytes.len()).any(|window| window == bytes);
    assert!(contains(b"_tangle"));
    for key in [first.key, second.key] {
        assert!(!contains(&key.as_bytes()[..8]) && !contains(&key.to_string().as_bytes()[..12]));
    }
    assert!(loopback_peer.events.try_recv().is_err());
}
