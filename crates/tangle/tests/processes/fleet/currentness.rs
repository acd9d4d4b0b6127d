//! Relays that may lack saved posts call no feed current, and the operator's status does not hide that.

use std::path::PathBuf;

use tangle_harness::{Device, Result};

use super::{REPAIR_TIMEOUT, Scenario};
use crate::support::{assert_contains, copy_directory, create_harness};

impl Scenario {
    /// Starts a new follower of `feed`, and checks that the relays answer it without calling the feed current.
    fn start_stale_follower(&self, feed: &str) -> Result<Device> {
        let follower = self.fleet.harness.start_person("Li Na", Some(&self.fleet.network))?;
        follower.api.follow_feed(feed)?;
        // Its feed list is uploaded after the feed's channel is opened, and a saved post needs two relays' answers.
        self.fleet.harness.wait_until_saved(&follower, REPAIR_TIMEOUT)?;
        self.wait_until("the running relays have caught up with each other", || {
            let relays = self.fleet.network.relays.iter().filter(|relay| relay.process.get_pid().is_some());
            Ok(self.sum_metric("ready")? == relays.count() as u64)
        })?;
        follower.api.publish_saved(&follower.api.create_feed("Later", true)?, "after the relays' answers")?;
        assert!(!follower.api.get_feed(feed)?.is_current);
        Ok(follower)
    }

    fn wait_until_current(&self, follower: &Device, feed: &str, post_count: u64) -> Result<()> {
        self.wait_until("the feed is current", || Ok(follower.api.get_feed(feed)?.is_current))?;
        assert_eq!(follower.api.get_feed(feed)?.post_count, post_count);
        Ok(())
    }

    /// Stops relay `index`, copies its data directory with `cp -a`, and starts it again.
    fn copy_data_directory(&mut self, index: usize) -> Result<PathBuf> {
        let (copy, relay) = (self.fleet.harness.allocate_path("copy"), &mut self.fleet.network.relays[index]);
        relay.process.terminate()?;
        copy_directory(&relay.data_directory, &copy);
        relay.start()?;
        self.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
        Ok(copy)
    }
}

/// Relay 1 is down while 0 and 2 save a post, so no running relay remembers that 0 had more.
#[test]
fn a_data_directory_that_was_copied_back_counts_as_replaced() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let (feed, _) = scenario.create_public_feeds(1, 10)?.remove(0);
    scenario.stop_devices();
    let copy = scenario.copy_data_directory(0)?;
    scenario.fleet.network.relays[1].process.terminate()?;
    scenario.owner.start()?;
    scenario.owner.api.publish_saved(&feed, "not in the copy")?;
    scenario.stop_devices();

    let relays = &mut scenario.fleet.network.relays;
    relays[2].process.kill();
    relays[0].wipe()?;
    copy_directory(&copy, &relays[0].data_directory);
    relays[..2].iter_mut().try_for_each(|relay| relay.start().map(drop))?;
    let follower = scenario.start_stale_follower(&feed)?;
    assert_eq!(scenario.fleet.network.relays[0].read_metric("disk_complete")?, 0);
    scenario.fleet.network.relays[2].start()?;
    scenario.wait_until_current(&follower, &feed, 11)
}

/// Relays 0 and 2 come back exactly as they were before the post, and only relay 1 remembers the run in between.
#[test]
fn a_volume_that_returns_after_a_run_on_its_empty_mount_point_counts_as_replaced() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let (feed, _) = scenario.create_public_feeds(1, 10)?.remove(0);
    let (volume, relays) = (scenario.fleet.harness.allocate_path("volume"), &mut scenario.fleet.network.relays);
    [2, 0].into_iter().try_for_each(|index| relays[index].process.terminate())?;
    std::fs::rename(&relays[0].data_directory, &volume)?;
    relays[0].start()?;
    scenario.owner.api.publish_saved(&feed, "not on the volume")?;
    scenario.stop_devices();

    let relays = &mut scenario.fleet.network.relays;
    relays[1].process.kill();
    relays[0].wipe()?;
    std::fs::rename(&volume, &relays[0].data_directory)?;
    [0, 2].into_iter().try_for_each(|index| relays[index].start().map(drop))?;
    let follower = scenario.start_stale_follower(&feed)?;
    scenario.fleet.network.relays[1].start()?;
    scenario.wait_until_current(&follower, &feed, 11)?;

    // A plain restart leaves two disks complete.
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.fleet.network.relays.iter_mut().try_for_each(|relay| relay.process.terminate())?;
    scenario.fleet.network.relays[..2].iter_mut().try_for_each(|relay| relay.start().map(drop))?;
    for relay in &scenario.fleet.network.relays[..2] {
        assert_eq!(relay.read_metric("disk_complete")?, 1);
    }
    Ok(())
}

#[test]
fn a_restored_snapshot_is_detected_by_the_other_relays() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let run_path = scenario.fleet.network.relays[0].config_path.with_added_extension("run");
    let run_id = std::fs::read(&run_path)?;
    let copy = scenario.copy_data_directory(0)?;
    // Reports of progress take at most a tick, and each exchange of posts takes part of one.
    let feeds = scenario.create_public_feeds(1, 10)?;
    let start = std::time::Instant::now();
    while start.elapsed() < 4 * tangle_relay::limits::TICK_INTERVAL {
        scenario.exchange_posts()?;
    }
    scenario.stop_devices();
    assert_eq!(scenario.sum_metric("rollbacks_total")?, 0);

    // Like a snapshot of the machine, this restores the contents and leaves the marker's metadata as it was.
    let relay = &mut scenario.fleet.network.relays[0];
    relay.process.kill();
    let list_files = |directory: &PathBuf| -> Result<Vec<_>> {
        Ok(std::fs::read_dir(directory)?.flatten().filter(|entry| entry.file_name() != "marker").collect())
    };
    list_files(&relay.data_directory)?.iter().try_for_each(|entry| std::fs::remove_file(entry.path()))?;
    for entry in list_files(&copy)? {
        std::fs::rename(entry.path(), relay.data_directory.join(entry.file_name()))?;
    }
    std::fs::write(run_path, run_id)?;
    relay.start()?;
    scenario.wait_until("the rollback is detected", || Ok(scenario.sum_metric("rollbacks_total")? == 1))?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.fleet.network.relays[1..].iter_mut().try_for_each(|relay| relay.wipe())?;
    scenario.assert_readable(&feeds).map(drop)
}

#[test]
fn a_feed_whose_homes_are_all_down_is_reported_and_not_current_at_its_new_homes() -> Result<()> {
    let mut scenario = Scenario::start(6)?;
    let (feed, _) = scenario.create_public_feeds(1, 10)?.remove(0);
    scenario.stop_devices();
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    assert_eq!(scenario.sum_metric("unreachable_tangles_possible")?, 0);
    let homes = scenario.fleet.list_homes(&feed)?;
    // A paused relay makes no substitute copy while the others are killed.
    homes.iter().try_for_each(|&home| scenario.fleet.network.relays[home].process.pause())?;
    homes.iter().for_each(|&home| scenario.fleet.network.relays[home].process.kill());

    scenario.wait_until("every relay reports it", || Ok(scenario.sum_metric("unreachable_tangles_possible")? == 3))?;
    let status = scenario.fleet.harness.wait_for_value("the other feeds have their copies", REPAIR_TIMEOUT, || {
        Ok(Some(scenario.fleet.run_network_command(&["status"])?)
            .filter(|status| status["under_replicated_count"] == 0))
    })?;
    assert_eq!(
        (&status["may_have_unreachable_tangles"], &status["is_fully_replicated"]),
        (&true.into(), &false.into())
    );

    for &home in &homes[..2] {
        let address = &scenario.fleet.network.relays[home].address;
        let result = scenario.fleet.run_network_command(&["remove-relay", "--force", address])?;
        scenario.fleet.network.ticket = result["network"].as_str().unwrap().to_owned();
    }
    let follower = scenario.start_stale_follower(&feed)?;
    scenario.fleet.network.relays[homes[2]].start()?;
    scenario.wait_until_current(&follower, &feed, 10)
}

#[test]
fn a_new_network_without_its_third_relay_is_current_after_the_bootstrap() -> Result<()> {
    let mut fleet = create_harness()?.create_fleet(3)?;
    fleet.network.relays[..2].iter_mut().try_for_each(|relay| relay.start().map(drop))?;
    let owner = fleet.harness.start_person("Wu Lin", Some(&fleet.network))?;
    let feed = owner.api.create_feed("Garden", true)?;
    owner.api.publish_saved(&feed, "saved by two relays")?;
    assert!(!owner.api.get_status()?.is_current);
    let status = tangle_harness::Invocation::new(["network", "status", "--network-dir"]);
    let status = fleet.harness.run_command(status.with_arguments([&fleet.network.directory]))?;
    assert_contains(&status.into_stdout()?, "tangle network bootstrap");

    fleet.run_network_command(&["bootstrap"])?;
    fleet.harness.wait_until("the device is current", REPAIR_TIMEOUT, || Ok(owner.api.get_status()?.is_current))?;
    fleet.network.relays[2].start()?;
    fleet.wait_until_replicated(REPAIR_TIMEOUT).map(drop)
}
