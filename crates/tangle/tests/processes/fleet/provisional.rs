//! A relay that is added in a building while no other relay is reachable.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};
use tangle_harness::{Device, Invocation, ReservedPort, Result};

use super::REPAIR_TIMEOUT;
use crate::support::{CONVERGENCE_TIMEOUT, assert_contains, create_harness};

fn set_network(device: &Device, ticket: &Value) -> Result<()> {
    device.api.call::<Value>("PUT", "/v1/network", json!({ "is_online": true, "ticket": ticket })).map(drop)
}

#[test]
fn a_provisional_relay_forwards_posts_and_later_joins_without_undoing_roster_changes() -> Result<()> {
    let harness = create_harness()?;
    let mut fleet = harness.create_fleet(4)?;
    fleet.network.start_relays()?;
    let [owner, member, outsider] =
        ["owner", "member", "outsider"].map(|name| harness.start_person(name, Some(&fleet.network)).unwrap());
    let feed = owner.api.create_feed("Building", false)?;
    owner.api.add_member(&feed, &member.api, "writer")?;
    outsider.api.follow_feed(&feed)?;
    harness.wait_until_converged(&feed, &[&owner, &member], CONVERGENCE_TIMEOUT)?;
    [&owner, &member, &outsider].into_iter().try_for_each(|device| device.api.set_online(false))?;
    let copy_directory = |source: &Path| {
        let copy = harness.allocate_path("network-copy");
        assert!(harness.create_program_command("cp").arg("-a").args([source, &copy]).status().unwrap().success());
        copy
    };
    let run_network_command = |directory: &Path, arguments: &[&str]| {
        let invocation = Invocation::new(["--json", "network"]).with_arguments(arguments);
        harness.run_command(invocation.with_arguments([Path::new("--network-dir"), directory]))?.into_json()
    };
    let add_relay = |directory: &Path, port: &ReservedPort| {
        let result = run_network_command(directory, &["add-relay", &port.address.to_string()])?;
        let mut relay = harness.create_relay(&port.address.to_string(), Path::new(result["config"].as_str().unwrap()));
        relay.start().map(|_| (relay, result))
    };

    // Outside, one relay replaces another. Nobody in the building learns of that.
    let (building_directory, ports) =
        (copy_directory(&fleet.network.directory), [ReservedPort::reserve()?, ReservedPort::reserve()?]);
    fleet.network.relays.push(add_relay(&fleet.network.directory, &ports[0])?.0);
    fleet.run_network_command(&["remove-relay", &fleet.network.relays[0].address])?;
    fleet.network.relays.iter_mut().for_each(|relay| relay.process.kill());

    let (relay, result) = add_relay(&building_directory, &ports[1])?;
    let stale_directory = copy_directory(&building_directory);
    assert_eq!(result["is_provisional"], true);
    for device in [&owner, &member, &outsider] {
        let output = device.run_command(&["connect", result["network"].as_str().unwrap()])?;
        assert_contains(&output.into_stdout()?, "provisional");
    }
    for (post_count, author) in [(1, &owner), (2, &member)] {
        let post = author.api.publish(&feed, "through the building's relay")?;
        assert_eq!(harness.wait_until_converged(&feed, &[&owner, &member], CONVERGENCE_TIMEOUT)?.len(), post_count);
        std::thread::sleep(Duration::from_secs(2));
        let status = author.api.get_status()?;
        assert!(!status.is_current && !author.api.is_saved(&post.id)?);
        assert_contains(&status.extra["delivery_problem"].to_string(), "provisional");
    }
    assert_eq!(outsider.api.get_feed(&feed)?.post_count, 0);

    // The removed relay runs again too.
    fleet.network.relays.push(relay);
    fleet.network.start_relays()?;
    [&owner, &member].into_iter().try_for_each(|device| harness.wait_until_saved(device, CONVERGENCE_TIMEOUT))?;
    let addresses = Vec::from_iter(fleet.network.relays.iter().map(|relay| relay.address.clone()));
    let assert_roster = |directory: &Path, expected: &[String]| {
        let status = run_network_command(directory, &["status"]).unwrap();
        let listed = status["relays"].as_array().unwrap().iter().map(|relay| relay["address"].as_str().unwrap());
        assert_eq!(BTreeSet::from_iter(listed), expected.iter().map(String::as_str).collect());
    };
    assert_roster(&building_directory, &addresses[1..]);
    assert_roster(&fleet.network.directory, &addresses[1..]);
    fleet.wait_until_replicated(REPAIR_TIMEOUT)?;

    // Once it has been removed, neither an old directory nor its certificate brings it back.
    fleet.run_network_command(&["remove-relay", &addresses[5]])?;
    assert_roster(&stale_directory, &addresses[1..5]);
    owner.api.publish_saved(&feed, "with the newest roster")?;
    fleet.network.relays.iter_mut().for_each(|relay| relay.process.kill());
    fleet.network.relays[5].wipe()?;
    fleet.network.relays[5].start()?;
    set_network(&owner, &result["network"])?;
    let mut newcomer = harness.create_device("newcomer");
    newcomer.init(&["--name", "Newcomer", "--network", result["network"].as_str().unwrap()], "")?;
    newcomer.start()?;
    let is_connected = |device: &Device| Ok(device.api.get_status()?.extra["is_connected"] == true);
    harness.wait_until("a device that knows no roster connects", CONVERGENCE_TIMEOUT, || is_connected(&newcomer))?;
    std::thread::sleep(Duration::from_secs(2));
    assert!(!is_connected(&owner)?);
    Ok(())
}
