//! Discovery by mDNS. Each device has its own network namespace on a private bridge, so that nothing is announced on
//! real interfaces.

use std::net::{Ipv4Addr, UdpSocket};
use std::process::Command;
use std::time::Duration;

use tangle_core::PostId;
use tangle_harness::{Device, Harness, LanHost, Result, rerun_test_in_namespace};

use crate::support::{CONVERGENCE_TIMEOUT, assert_contains, create_harness};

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

/// Changes the bridge port of the host 192.0.2.`number`.
fn configure_port(number: u8, settings: &str) -> Result<()> {
    let status =
        Command::new("ip").args(["link", "set", &format!("port{number}")]).args(settings.split(' ')).status()?;
    assert!(status.success(), "cannot apply `{settings}` to port {number}");
    Ok(())
}

/// Starts the owner of a new feed and a writer on `hosts`.
fn start_members(harness: &Harness, hosts: &[LanHost; 2]) -> Result<(Device, Device, String)> {
    let (owner, member) = (start_person(harness, "Wu Lin", &hosts[0])?, start_person(harness, "Zhao Min", &hosts[1])?);
    let feed = owner.api.create_feed("Garden", false)?;
    owner.api.add_member(&feed, &member.api, "writer")?;
    Ok((owner, member, feed))
}

#[test]
fn members_that_start_on_separate_segments_sync_when_those_join() -> Result<()> {
    if rerun_test_in_namespace("local_network::members_that_start_on_separate_segments_sync_when_those_join") {
        return Ok(());
    }
    let (hosts, harness) = ([LanHost::create(2)?, LanHost::create(3)?], create_harness()?);
    let (mut owner, mut member, feed) = start_members(&harness, &hosts)?;
    configure_port(3, "nomaster")?;
    owner.start_discovering()?;
    member.start_discovering()?;
    owner.api.publish(&feed, "apart")?;
    // mDNS queries are sent after 15 and 31 seconds.
    std::thread::sleep(Duration::from_secs(17));
    configure_port(3, "master lan0")?;
    assert_eq!(harness.wait_until_converged(&feed, &[&owner, &member], Duration::from_secs(10))?.len(), 1);
    Ok(())
}

#[test]
fn post_and_sync_without_a_daemon_reach_a_member() -> Result<()> {
    if rerun_test_in_namespace("local_network::post_and_sync_without_a_daemon_reach_a_member") {
        return Ok(());
    }
    let (hosts, harness) = ([LanHost::create(2)?, LanHost::create(3)?], create_harness()?);
    let (mut owner, member, feed) = start_members(&harness, &hosts)?;
    owner.process.kill();
    assert_contains(&owner.run_command(&["post", "Garden", "no water today"])?.into_stdout()?, "on this device");
    // The harness replaces the default listen address with loopback.
    assert_contains(&owner.run_command(&["sync", "--listen", "0.0.0.0:0"])?.into_stdout()?, "1 device connected");
    assert_eq!(member.api.list_posts(&feed)?[0].text.as_deref(), Some("no water today"));
    assert_contains(&owner.run_command(&["log", "Garden"])?.into_stdout()?, "on another device");
    assert_contains(&owner.run_command(&["status"])?.into_stdout()?, "also on another device");
    Ok(())
}

#[test]
fn without_multicast_a_peer_ticket_outlasts_restarts_of_both_devices() -> Result<()> {
    if rerun_test_in_namespace("local_network::without_multicast_a_peer_ticket_outlasts_restarts_of_both_devices") {
        return Ok(());
    }
    let (hosts, harness) = ([LanHost::create(2)?, LanHost::create(3)?], create_harness()?);
    (2..=3).try_for_each(|number| configure_port(number, "type bridge_slave mcast_flood off"))?;
    let (mut owner, mut member, feed) = start_members(&harness, &hosts)?;
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(owner.api.get_status()?.bytes_received, 0, "the bridge passes multicast");
    member.api.sync_with(&owner.api)?;
    for post_count in [1, 2] {
        owner.api.publish(&feed, "live")?;
        assert_eq!(harness.wait_until_converged(&feed, &[&owner, &member], CONVERGENCE_TIMEOUT)?.len(), post_count);
        owner.start_discovering()?;
        member.start_discovering()?;
    }
    Ok(())
}
