//! Relays that are listed by name, on networks whose DNS or IPv6 is partly broken.

use std::net::UdpSocket;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use tangle_harness::{Device, Harness, Network, rerun_test_in_namespace};
use tangle_lab::processes::run_program;

use crate::support::find_tangle_binary;

const TIMEOUT: Duration = Duration::from_secs(40);

/// Returns the command prefix that gives a process its own `/etc/hosts` and `/etc/resolv.conf`.
fn create_resolver_prefix(harness: &Harness, hosts: &str, resolver_settings: &str) -> Result<Vec<String>> {
    let mut script = String::new();
    for (name, content) in
        [("hosts", hosts), ("resolv.conf", resolver_settings), ("nsswitch.conf", "hosts: files dns\n")]
    {
        let path = harness.allocate_path(name);
        std::fs::write(&path, content)?;
        script += &format!("mount --bind '{}' /etc/{name} && ", path.display());
    }
    Ok(["unshare", "--mount", "sh", "-c", &(script + "exec \"$@\""), "sh"].map(String::from).to_vec())
}

fn start_named_network(harness: &Harness, hosts: &str) -> Result<Network> {
    let mut network = harness.create_network_at(&[7000, 7001, 7002].map(|port| format!("relay.test:{port}")))?;
    for relay in &mut network.relays {
        relay.process.invocation.prefix = create_resolver_prefix(harness, hosts, "")?;
    }
    network.start_relays()?;
    Ok(network)
}

fn create_phone(harness: &Harness, network: &Network, hosts: &str, resolver_settings: &str) -> Result<Device> {
    let mut phone = harness.create_device("phone");
    phone.process.invocation.prefix = create_resolver_prefix(harness, hosts, resolver_settings)?;
    phone.init_identity("Wu Lin", Some(network))?;
    Ok(phone)
}

fn time_reconnect(harness: &Harness, phone: &Device) -> Result<Duration> {
    phone.api.set_online(false)?;
    let start_time = Instant::now();
    phone.api.set_online(true)?;
    harness.wait_until("the phone is current", TIMEOUT, || Ok(phone.api.get_status()?.is_current))?;
    Ok(start_time.elapsed())
}

/// Answers every query for an IPv4 address with 127.0.0.1, and every other query with no record.
fn serve_dns(socket: UdpSocket) -> std::io::Result<()> {
    const HEADER_BYTES: usize = 12;
    let mut query = [0; 512];
    loop {
        let (_, client) = socket.recv_from(&mut query)?;
        let name_end = HEADER_BYTES + query[HEADER_BYTES..].iter().take_while(|byte| **byte != 0).count() + 1;
        let (mut answer, is_ipv4) = (query[..name_end + 4].to_vec(), query[name_end + 1] == 1);
        answer[2..HEADER_BYTES].copy_from_slice(&[0x81, 0x80, 0, 1, 0, u8::from(is_ipv4), 0, 0, 0, 0]);
        if is_ipv4 {
            answer.extend([0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1]);
        }
        socket.send_to(&answer, client)?;
    }
}

#[test]
fn a_silent_nameserver_delays_only_the_first_connection_and_is_blamed_if_it_is_the_only_one() -> Result<()> {
    if rerun_test_in_namespace(
        "names::a_silent_nameserver_delays_only_the_first_connection_and_is_blamed_if_it_is_the_only_one",
    ) {
        return Ok(());
    }
    let harness = Harness::new(find_tangle_binary())?;
    let network = start_named_network(&harness, "127.0.0.1 relay.test\n")?;
    let (_silent_socket, socket) = (UdpSocket::bind("127.0.0.2:53")?, UdpSocket::bind("127.0.0.3:53")?);
    std::thread::spawn(|| serve_dns(socket));
    let mut isolated = create_phone(&harness, &network, "", "nameserver 127.0.0.2\n")?;
    isolated.start()?;
    let mut phone = create_phone(&harness, &network, "", "nameserver 127.0.0.2\nnameserver 127.0.0.3\n")?;
    phone.run_json(&["sync", "--no-discovery"])?;
    phone.start()?;
    time_reconnect(&harness, &phone)?;
    assert!(time_reconnect(&harness, &phone)? < Duration::from_secs(4), "the reconnect waited for DNS");
    harness.wait_until("the status blames the name's resolution", TIMEOUT, || {
        Ok(serde_json::to_string(&isolated.api.get_status()?).is_ok_and(|status| status.contains("cannot resolve")))
    })?;
    Ok(())
}

#[test]
fn relays_and_devices_use_ipv4_at_once_when_ipv6_drops_packets() -> Result<()> {
    if rerun_test_in_namespace("names::relays_and_devices_use_ipv4_at_once_when_ipv6_drops_packets") {
        return Ok(());
    }
    let rules =
        "add table ip6 broken\nadd chain ip6 broken input { type filter hook input priority 0; policy drop; }\n";
    run_program(Command::new("nft").args(["-f", "-"]), rules)?;
    let (harness, hosts) = (Harness::new(find_tangle_binary())?, "::1 relay.test\n127.0.0.1 relay.test\n");
    let network = start_named_network(&harness, hosts)?;
    let mut phone = create_phone(&harness, &network, hosts, "")?;
    // The first posts are saved only if the relays have connected to each other.
    phone.run_json(&["sync", "--no-discovery"])?;
    phone.start_with(&["--offline"])?;
    assert!(time_reconnect(&harness, &phone)? < Duration::from_secs(2));
    Ok(())
}
