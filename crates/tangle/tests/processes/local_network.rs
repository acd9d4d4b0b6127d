//! A building without an uplink. A device that uses mDNS has its own network namespace on a private bridge, so that
//! nothing is announced on real interfaces.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, UdpSocket};
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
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
    // mDNS queries are sent after 63 and 127 seconds.
    std::thread::sleep(Duration::from_secs(70));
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

    let unreachable_network = harness.create_network_at(&["192.0.2.99:7400".to_owned()])?;
    owner.run_command(&["--offline", "connect", &unreachable_network.ticket])?.into_stdout()?;
    owner.run_command(&["post", "Garden", "no uplink either"])?.into_stdout()?;
    let output = owner.run_command(&["sync", "--listen", "0.0.0.0:0"])?;
    assert_contains(&output.stderr, "1 device connected");
    assert!(output.into_stdout().is_err(), "the posts are not saved");
    assert_eq!(member.api.list_posts(&feed)?[1].text.as_deref(), Some("no uplink either"));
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

fn count_lan_packets(number: u8) -> Result<u64> {
    let table = std::fs::read_to_string("/proc/self/net/dev")?;
    let (_, counters) = table.split_once(&format!("port{number}:")).unwrap();
    Ok(counters.split_whitespace().nth(1).unwrap().parse().unwrap())
}

#[test]
fn a_device_in_the_background_with_a_relay_sends_nothing_to_its_neighbors() -> Result<()> {
    if rerun_test_in_namespace("local_network::a_device_in_the_background_with_a_relay_sends_nothing_to_its_neighbors")
    {
        return Ok(());
    }
    let (hosts, harness) = ([LanHost::create(2)?, LanHost::create(3)?], create_harness()?);
    let (owner, member, feed) = start_members(&harness, &hosts)?;
    // The relays are on the member's loopback interface, and IPv6 would solicit routers.
    let prefix = hosts[1].get_command_prefix();
    Command::new(&prefix[0]).args(&prefix[1..]).args(["ip", "-6", "address", "flush", "dev", "eth0"]).status()?;
    let mut network = harness.create_network_at(&["127.0.0.1:7400".to_owned()])?;
    network.relays[0].process.invocation.prefix = prefix;
    network.start_relays()?;
    // The owner now keeps a connection to the member, whatever discovery says.
    owner.api.sync_with(&member.api)?;
    let set_background = |is_background| {
        let body = json!({ "is_online": true, "is_background": is_background, "ticket": network.ticket });
        member.api.call::<Value>("PUT", "/v1/network", body)
    };
    set_background(true)?;
    harness.wait_until("the member is silent for 6 s", 3 * CONVERGENCE_TIMEOUT, || {
        let packet_count = count_lan_packets(3)?;
        std::thread::sleep(Duration::from_secs(6));
        Ok(count_lan_packets(3)? == packet_count)
    })?;
    owner.api.publish(&feed, "while asleep")?;
    set_background(false)?;
    assert_eq!(harness.wait_until_converged(&feed, &[&owner, &member], Duration::from_secs(10))?.len(), 1);
    Ok(())
}

#[test]
fn a_recovery_without_relays_finds_its_feeds_at_a_member_and_stays_incomplete_until_it_is_repeated() -> Result<()> {
    let harness = create_harness()?;
    let mut network = harness.start_network(3)?;
    let [member, mut lost] = ["member", "lost"].map(|name| harness.start_person(name, Some(&network)).unwrap());
    let [shared, former, private] =
        ["Shared", "Former", "Private"].map(|name| member.api.create_feed(name, false).unwrap());
    let (public, owned) = (member.api.create_feed("Public", true)?, lost.api.create_feed("Owned", false)?);
    [&shared, &former].into_iter().try_for_each(|feed| member.api.add_member(feed, &lost.api, "writer").map(drop))?;
    member.api.revoke_members(&former, &[&lost.account.identity])?;
    lost.api.add_member(&owned, &member.api, "reader")?;
    lost.api.publish_saved(&owned, "mine")?;
    [&shared, &private, &public].into_iter().try_for_each(|feed| member.api.publish_saved(feed, "theirs").map(drop))?;
    harness.wait_until_converged(&owned, &[&lost, &member], CONVERGENCE_TIMEOUT)?;
    harness.wait_until_saved(&lost, CONVERGENCE_TIMEOUT)?;
    network.relays.iter_mut().for_each(|relay| relay.process.kill());

    let (phrase, ticket) = (lost.account.recovery_phrase.take().unwrap(), network.ticket.clone());
    let is_incomplete = |device: &Device| {
        Result::Ok(device.api.get_status()?.extra["access_warnings"].to_string().contains("incomplete_recovery"))
    };
    let mut recovered = harness.create_device("recovered");
    for (arguments, post_count) in [(&["--recover"][..], 1), (&["--recover", "--network", &ticket], 2)] {
        recovered.wipe()?;
        recovered.init(arguments, &phrase)?;
        let invocation = recovered.create_invocation(&["sync", &member.api.get_status()?.peer_ticket]);
        harness.run_command(invocation.with_stdin(phrase.as_str()))?.into_stdout()?;
        recovered.start()?;
        let feeds =
            recovered.api.list_feeds()?.into_iter().map(|feed| (feed.id, feed.extra["post_count"].as_u64().unwrap()));
        assert_eq!(BTreeMap::from_iter(feeds), BTreeMap::from([(shared.clone(), post_count), (owned.clone(), 1)]));
        assert!(is_incomplete(&recovered)?);
        // That one sync has also locked the lost device out.
        member.api.publish(&shared, "later")?;
        lost.api.sync_with(&member.api)?;
        assert_eq!(lost.api.get_feed(&shared)?.post_count, 1);
    }
    recovered.api.publish(&shared, "I am back")?;

    network.start_relays()?;
    harness.wait_until_saved(&recovered, CONVERGENCE_TIMEOUT)?;
    harness.wait_until("the device is current", CONVERGENCE_TIMEOUT, || Ok(recovered.api.get_status()?.is_current))?;
    assert!(is_incomplete(&recovered)?);
    recovered.process.terminate()?;
    recovered.init(&["--recover"], &phrase)?;
    recovered.start()?;
    assert!(!is_incomplete(&recovered)?);
    assert_eq!(harness.wait_until_converged(&shared, &[&member, &recovered], CONVERGENCE_TIMEOUT)?.len(), 4);
    Ok(())
}
