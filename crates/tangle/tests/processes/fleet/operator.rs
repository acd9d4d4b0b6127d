//! The operator's commands tell the truth, can be undone, and do not overwrite each other.

use std::path::Path;

use tangle_harness::{CommandOutput, Fleet, Invocation, ReservedPort, Result};

use super::{REPAIR_TIMEOUT, Scenario};
use crate::support::{assert_contains, copy_directory, create_harness};

fn create_invocation(directory: &Path, arguments: &[&str]) -> Invocation {
    Invocation::new(["network"]).with_arguments(arguments).with_arguments([Path::new("--network-dir"), directory])
}

pub(super) fn run_command(fleet: &Fleet, arguments: &[&str]) -> Result<CommandOutput> {
    fleet.harness.run_command(create_invocation(&fleet.network.directory, arguments))
}

pub(super) fn start_fleet(relay_count: usize) -> Result<Fleet> {
    let mut fleet = create_harness()?.create_fleet(relay_count)?;
    fleet.network.start_relays()?;
    fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    Ok(fleet)
}

#[test]
fn of_two_overlapping_roster_changes_each_applies_or_fails() -> Result<()> {
    let ports = [ReservedPort::reserve()?, ReservedPort::reserve()?];
    for (is_removal, shares_directory) in [(true, true), (false, true), (true, false), (false, false)] {
        let fleet = start_fleet(5)?;
        let mut directories = [fleet.network.directory.clone(), fleet.network.directory.clone()];
        if !shares_directory {
            directories[1] = fleet.harness.allocate_path("copy");
            copy_directory(&directories[0], &directories[1]);
        }
        let mut commands = Vec::new();
        for (index, directory) in directories.iter().enumerate() {
            let (arguments, address) = match is_removal {
                true => (&["remove-relay", "--force"][..], fleet.network.relays[index].address.clone()),
                false => (&["add-relay"][..], ports[index].address.to_string()),
            };
            let invocation = create_invocation(directory, arguments).with_arguments([&address]);
            commands.push((fleet.harness.create_process("change", invocation), address));
        }
        commands.iter_mut().try_for_each(|(process, _)| process.spawn())?;
        let outputs = commands.iter_mut().map(|(process, _)| process.wait_for_exit()).collect::<Result<Vec<_>>>()?;
        for directory in &directories {
            let status = fleet.harness.run_command(create_invocation(directory, &["status"]))?.into_stdout()?;
            for ((_, address), output) in commands.iter().zip(&outputs) {
                assert_eq!(status.contains(address) != is_removal, output.status.success(), "{output:?}\n{status}");
                assert!(output.status.success() || (!shares_directory && output.stderr.contains("another command")));
            }
        }
    }
    Ok(())
}

#[test]
fn a_removal_that_would_stop_saving_is_refused() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    scenario.fleet.network.relays[0].process.kill();
    let [dead, live] = [0, 1].map(|index| scenario.fleet.network.relays[index].address.as_str());
    assert_contains(&run_command(&scenario.fleet, &["remove-relay", live])?.stderr, "fewer than two reachable relays");
    scenario.exchange_posts()?;

    assert_contains(&run_command(&scenario.fleet, &["remove-relay", dead])?.stderr, "Only two relays take posts");
    let status = run_command(&scenario.fleet, &["status", "--wait", "40s"])?.into_stdout()?;
    assert_contains(&status, "Keep all relays running");
    assert_contains(&run_command(&scenario.fleet, &["remove-relay", "--force", live])?.stderr, "needs two relays");
    Ok(())
}

#[test]
fn a_removal_that_cannot_finish_names_the_cause_and_can_be_cancelled() -> Result<()> {
    let mut scenario = Scenario::start(4)?;
    let feeds = scenario.create_public_feeds(10, 5)?;
    scenario.fleet.network.relays[0].process.kill();
    let [dead, live] = [0, 1].map(|index| scenario.fleet.network.relays[index].address.clone());
    let invocation = create_invocation(&scenario.fleet.network.directory, &["remove-relay", &live]);
    let mut removal = scenario.fleet.harness.create_process("removal", invocation);
    removal.spawn()?;
    scenario.wait_until("the removal reports its progress", || Ok(removal.read_log()?.contains("--cancel")))?;
    assert_contains(&removal.read_log()?, &format!("{dead} is unreachable"));

    run_command(&scenario.fleet, &["remove-relay", "--cancel", &live])?.into_stdout()?;
    assert_contains(&removal.wait_for_exit()?.stderr, "cancelled");
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.fleet.network.relays[2].process.kill();
    scenario.owner.api.publish_saved(&feeds[0].0, "saved by the relay that stayed").map(drop)
}

#[test]
fn a_relay_with_a_full_disk_is_removed() -> Result<()> {
    let mut scenario = Scenario::start_with_limited_disks(4)?;
    let mut feeds = scenario.create_public_feeds(10, 200)?;
    scenario.set_file_size_limit(0, Some(30_000));
    for (feed, ids) in &mut feeds {
        ids.insert(scenario.owner.api.publish_saved(feed, "fills the disk")?.id);
    }
    scenario.stop_devices();
    scenario.wait_until("the status names the full disk", || {
        Ok(run_command(&scenario.fleet, &["status"])?.stdout.contains("cannot be written"))
    })?;
    scenario.fleet.run_network_command(&["remove-relay", &scenario.fleet.network.relays[0].address])?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.fleet.network.relays[..3].iter_mut().try_for_each(|relay| relay.wipe())?;
    scenario.assert_readable(&feeds).map(drop)
}
