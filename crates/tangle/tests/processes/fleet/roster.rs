//! Relays that join and leave, and rosters that must be refused.

use std::path::Path;

use tangle_core::{SecretKey, SignedRoster};
use tangle_harness::{Invocation, ReservedPort, Result};
use tangle_relay::operator::{NetworkDirectory, query_relays};

use super::{REPAIR_TIMEOUT, Scenario};
use crate::support::assert_contains;

impl Scenario {
    /// Adds a relay to the roster and starts it.
    fn add_relay(&mut self) -> Result<ReservedPort> {
        let port = ReservedPort::reserve()?;
        let address = port.address.to_string();
        let result = self.fleet.run_network_command(&["add-relay", &address])?;
        let mut relay = self.fleet.harness.create_relay(&address, Path::new(result["config"].as_str().unwrap()));
        relay.enable_metrics();
        relay.start()?;
        self.fleet.network.relays.push(relay);
        Ok(port)
    }

    /// Removes a relay from the roster, and at once destroys it.
    fn remove_relay(&mut self, index: usize) -> Result<()> {
        let result = self.fleet.run_network_command(&["remove-relay", &self.fleet.network.relays[index].address])?;
        self.fleet.network.ticket = result["network"].as_str().unwrap().to_owned();
        self.fleet.network.relays[index].wipe()
    }
}

#[test]
fn adding_a_relay_moves_only_its_share() -> Result<()> {
    let mut scenario = Scenario::start(4)?;
    scenario.create_public_feeds(40, 5)?;
    scenario.stop_devices();
    // The status does not wait for third copies that are being committed, but after a start it compares every tangle.
    scenario.fleet.network.relays.iter_mut().for_each(|relay| relay.process.kill());
    scenario.fleet.network.start_relays()?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.wait_until("every tangle is on its homes alone", || {
        Ok(scenario.sum_metric("substitute_tangles")? == 0 && scenario.sum_metric("tangles")? % 3 == 0)
    })?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    let (copy_count, post_count) = (scenario.sum_metric("tangles")?, scenario.sum_metric("committed_posts_total")?);
    let _port = scenario.add_relay()?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.wait_until("the former homes have dropped their copies", || {
        Ok(scenario.sum_metric("tangles")? == copy_count)
    })?;
    let new_relay = &scenario.fleet.network.relays[4];
    assert!((1..copy_count / 3).contains(&new_relay.read_metric("tangles")?));
    assert_eq!(
        scenario.sum_metric("committed_posts_total")? - post_count,
        new_relay.read_metric("committed_posts_total")?
    );
    Ok(())
}

#[test]
fn replacing_all_homes_under_load_loses_nothing_and_an_offline_device_follows() -> Result<()> {
    let mut scenario = Scenario::start(4)?;
    let mut feeds = scenario.create_public_feeds(12, 20)?;
    scenario.member.process.kill();
    let mut ports = Vec::new();
    scenario.run_under_load(&mut feeds, |scenario| {
        // Relay 3 misses three roster versions, and comes back with the first.
        scenario.fleet.network.relays[3].process.kill();
        for _ in 0..3 {
            ports.push(scenario.add_relay()?);
        }
        scenario.fleet.network.relays[3].start()?;
        (0..3).try_for_each(|index| scenario.remove_relay(index))
    })?;

    // The member's roster has only relay 3 in common with the present one.
    scenario.member.start()?;
    scenario.exchange_posts()?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.fleet.network.relays[3].wipe()?;
    scenario.exchange_posts()?;
    scenario.stop_devices();
    scenario.assert_readable(&feeds).map(drop)
}

#[test]
fn a_device_whose_relays_were_all_replaced_names_the_fix() -> Result<()> {
    let mut scenario = Scenario::start(2)?;
    scenario.stop_devices();
    let _ports = [scenario.add_relay()?, scenario.add_relay()?];
    (0..2).try_for_each(|index| scenario.remove_relay(index))?;
    let run_command = |arguments: &[&str]| {
        let invocation = Invocation::new([Path::new("--data-dir"), &scenario.member.data_directory]);
        scenario.fleet.harness.run_command(invocation.with_arguments(arguments))
    };
    assert_contains(&run_command(&["doctor"])?.stdout, "tangle connect TICKET");
    run_command(&["connect", &scenario.fleet.network.ticket])?.into_stdout()?;
    scenario.member.start()?;
    scenario.member.api.publish_saved(&scenario.feed, "on the new relays").map(drop)
}

#[test]
fn a_dead_relay_is_removed_once_its_copies_are_restored() -> Result<()> {
    let mut scenario = Scenario::start(4)?;
    scenario.create_public_feeds(10, 5)?;
    scenario.stop_devices();
    scenario.fleet.network.relays[0].wipe()?;
    scenario.remove_relay(0)?;
    let status = scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    let counts: Vec<_> =
        status["relays"].as_array().unwrap().iter().map(|relay| &relay["status"]["tangle_count"]).collect();
    assert!(
        counts.len() == 3 && counts.iter().all(|count| *count == counts[0] && count.as_u64() > Some(10)),
        "{status}"
    );
    Ok(())
}

#[test]
fn forged_and_older_rosters_are_refused_and_only_the_operator_reads_the_status() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let directory = NetworkDirectory::open(&scenario.fleet.network.directory).unwrap();
    let (operator_key, first_roster) = (directory.get_operator_key(), directory.get_roster());
    let _port = scenario.add_relay()?;
    let stranger_key = SecretKey::from_bytes([7; 32]);
    let mut edited = first_roster.clone();
    edited.roster.version = 9;
    let self_signed = SignedRoster::sign(edited.roster.clone(), &stranger_key).unwrap();
    for (key, roster) in [(operator_key, &edited), (operator_key, &self_signed), (&stranger_key, first_roster)] {
        assert_eq!(query_relays(key, roster).unwrap().0.reachable_count, 0);
    }
    let (_, newer_roster) = query_relays(operator_key, first_roster).unwrap();
    assert_eq!(newer_roster.unwrap().roster.version, 2);
    // The configuration file still has the first roster.
    scenario.fleet.network.relays[1..].iter_mut().for_each(|relay| relay.process.kill());
    scenario.fleet.network.relays[0].process.terminate()?;
    scenario.fleet.network.relays[0].start()?;
    assert_eq!(scenario.fleet.network.relays[0].read_metric("roster_version")?, 2);
    Ok(())
}

#[test]
fn a_relay_outside_the_roster_cannot_replicate() -> Result<()> {
    let mut scenario = Scenario::start(4)?;
    scenario.fleet.network.relays[0].wipe()?;
    scenario.fleet.run_network_command(&["remove-relay", "--force", &scenario.fleet.network.relays[0].address])?;
    // It starts from its configuration's roster, in which it is still a member, and dials all others.
    scenario.fleet.network.relays[0].start()?;
    let removed = &scenario.fleet.network.relays[0];
    scenario.wait_until("the relay has reached another", || Ok(removed.read_metric("roster_version")? == 3))?;
    scenario.exchange_posts()?;
    assert_eq!((removed.read_metric("linked_relays")?, removed.read_metric("tangles")?), (1, 0));
    Ok(())
}
