//! Discovery by mDNS. Each device has its own network namespace on a private bridge, so that nothing is announced on
//! real interfaces.

use std::net::{Ipv4Addr, UdpSocket};

use tangle_core::PostId;
use tangle_harness::{Device, Harness, LanHost, Result, rerun_test_in_namespace};

use crate::support::{CONVERGENCE_TIMEOUT, create_harness};

fn start_person(harness: &Harness, name: &str, host: &LanHost) -> Result<Device> {
    let mut device = harness.create_device(name);
    device.process.invocation.prefix = host.get_command_prefix();
    device.api_address = format!("{}:0", host.ip_address);
    device.listen_address = "0.0.0.0:0".to_owned();
    device.init_identity(name, None)?;
    device.start_discovering()?;
    Ok(device)
}

/// Checks that each of `hosts` has sent mDNS packets, and that none has an ID of `secrets` as bytes or as text.
fn assert_announcements_lack(socket: &UdpSocket, hosts: &[LanHost], secrets: &[&String]) -> Result<()> {
    socket.set_nonblocking(true)?;
    let (mut senders, mut buffer) = (Vec::new(), [0; 9000]);
    while let Ok((length, sender)) = socket.recv_from(&mut buffer) {
        let contains = |bytes: &[u8]| buffer[..length].windows(bytes.len()).any(|window| window == bytes);
        for secret in secrets {
            let id: PostId = secret.parse().unwrap();
            assert!(!contains(&secret.as_bytes()[..10]) && !contains(&id.get_prefix()), "{sender} announced {secret}");
        }
        senders.push(sender.ip().to_string());
    }
    assert!(hosts.iter().all(|host| senders.contains(&host.ip_address)), "{senders:?}");
    Ok(())
}

#[test]
fn discovered_devices_stay_live_without_a_relay() -> Result<()> {
    if rerun_test_in_namespace("local_network::discovered_devices_stay_live_without_a_relay") {
        return Ok(());
    }
    let capture_socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 5353))?;
    capture_socket.join_multicast_v4(&Ipv4Addr::new(224, 0, 0, 251), &Ipv4Addr::new(192, 0, 2, 1))?;
    let hosts = (2..6).map(LanHost::create).collect::<Result<Vec<_>>>()?;
    let harness = create_harness()?;
    let owner = start_person(&harness, "Wu Lin", &hosts[0])?;
    let mut member = start_person(&harness, "Zhao Min", &hosts[1])?;
    // The outsider knows the feed's ID, and the stranger nothing.
    let outsider = start_person(&harness, "Outsider", &hosts[2])?;
    let stranger = start_person(&harness, "Stranger", &hosts[3])?;
    let feed = owner.api.create_feed("Garden", false)?;
    owner.api.publish(&feed, "before")?;
    outsider.api.follow_feed(&feed)?;
    owner.api.add_member(&feed, &member.api, "writer")?;
    harness.wait_until_converged(&feed, &[&owner, &member], CONVERGENCE_TIMEOUT)?;
    member.api.publish(&feed, "live")?;
    harness.wait_until_converged(&feed, &[&owner, &member], CONVERGENCE_TIMEOUT)?;
    member.process.kill();
    owner.api.publish(&feed, "missed")?;
    member.start_discovering()?;
    assert_eq!(harness.wait_until_converged(&feed, &[&owner, &member], CONVERGENCE_TIMEOUT)?.len(), 3);

    harness.wait_until("the others have met the devices", CONVERGENCE_TIMEOUT, || {
        Ok(outsider.api.get_status()?.extra["local_peer_count"] == 2 && stranger.api.get_status()?.bytes_received > 0)
    })?;
    assert_eq!(outsider.api.get_feed(&feed)?.post_count, 0);
    assert_eq!(stranger.api.get_status()?.extra["local_peer_count"], 0);
    let secrets = [&feed, &owner.account.identity, &owner.account.key, &member.account.identity, &member.account.key];
    assert_announcements_lack(&capture_socket, &hosts, &secrets)
}
