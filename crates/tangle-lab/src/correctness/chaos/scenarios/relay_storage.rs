//! Promise 1, with exactly the copies that it names.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use tangle_harness::{Device, ReservedPort};

use super::{RELAY_COUNT, STEP_TIMEOUT, Scenario, User, read_final_states};
use crate::correctness::chaos::disk_faults::{FsyncStall, limit_file_size};
use crate::correctness::chaos::roster::{add_relay, create_backup, restore_backup, start_relay_removal};
use crate::correctness::chaos::starvation::Starvation;
use crate::correctness::check::record::Operation;
use crate::correctness::recording::{FilePost, get_unix_time_us};

/// Longer than a device's interval between requests for receipts, and than a channel's wait for a home to catch up.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);
const RECONNECT_COUNT: usize = 30;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// With this many, some feed almost surely has two or three new homes when the network doubles.
const HANDOFF_FEED_COUNT: usize = 24;

/// Publishes a post that cannot be saved, and records what the device says of it.
fn publish_without_storage(scenario: &mut Scenario, author: &mut User, feed: &str) -> Result<()> {
    let start_us = get_unix_time_us();
    author.client.publish_post(feed, None)?;
    std::thread::sleep(OBSERVATION_TIME);
    author.client.poll_watched_posts(&mut scenario.rng)?;
    scenario.recorder.record("", start_us, Operation::StorageUnavailable);
    Ok(())
}

/// Two of three relays are in turn stalled in `fsync`, unable to write and dead. Then all refuse the author's uploads.
pub fn run_too_few_relays(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    let feed = scenario.create_feed(&mut author)?;
    scenario.wait_until_replicated(&[&author])?;
    let gateway = scenario.fleet.find_gateway(&author.device)?;
    let others: Vec<_> = (0..RELAY_COUNT).filter(|&index| index != gateway).collect();

    let fleet = &scenario.fleet;
    let stalls = others.iter().map(|&index| FsyncStall::start(&fleet.harness, &fleet.network.relays[index].process));
    let stalls = stalls.collect::<Result<Vec<_>>>()?;
    publish_without_storage(scenario, &mut author, &feed)?;
    drop(stalls);
    scenario.wait_until_replicated(&[&author])?;

    others.iter().try_for_each(|&index| limit_file_size(&scenario.fleet.network.relays[index].process, Some(0)))?;
    publish_without_storage(scenario, &mut author, &feed)?;
    scenario.kill_relays(others);
    publish_without_storage(scenario, &mut author, &feed)?;

    scenario.configure_relays("[limits]\nidentity_storage_bytes = 1")?;
    author.restart_with(&[])?;
    publish_without_storage(scenario, &mut author, &feed)?;
    author.restart_with(&[])?;
    scenario.configure_relays("[limits]")?;
    scenario.observe_convergence(&mut [&mut author])?;
    author.client.poll_watched_posts(&mut scenario.rng)
}

/// A new follower reads whatever the running relays serve.
fn observe_new_follower(scenario: &mut Scenario) -> Result<()> {
    let (_follower, mut client) = scenario.followers.start_next(&scenario.feeds, &scenario.recorder)?;
    let start = Instant::now();
    while start.elapsed() < OBSERVATION_TIME {
        scenario.feeds.iter().try_for_each(|feed| client.read_timeline(feed, false))?;
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// A post is saved on two relays, and then its device and one of those lose their disks. That relay runs alone, first
/// empty and then with an old backup. At the end, all relays lose their disks, and a new backup is restored.
pub fn run_two_losses(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    let (feed, harness) = (scenario.create_feed(&mut author)?, scenario.fleet.harness.clone());
    let wiped_relay = scenario.rng.random_range(0..RELAY_COUNT);
    let old_backup = create_backup(&harness, &scenario.fleet.network.relays[wiped_relay])?;
    scenario.publish_saved(&mut author, &feed)?;
    scenario.observe_convergence(&mut [&mut author])?;

    scenario.kill_relays([(wiped_relay + 1) % RELAY_COUNT]);
    scenario.publish_saved(&mut author, &feed)?;
    scenario.kill_relays(0..RELAY_COUNT);
    drop(author);
    scenario.wipe_relay(wiped_relay)?;
    scenario.fleet.network.relays[wiped_relay].start()?;
    observe_new_follower(scenario)?;
    restore_backup(&harness, &mut scenario.fleet.network.relays[wiped_relay], &old_backup)?;
    scenario.fleet.network.relays[wiped_relay].start()?;
    observe_new_follower(scenario)?;
    scenario.fleet.network.start_relays()?;
    scenario.read_back()?;

    let backup = create_backup(&harness, &scenario.fleet.network.relays[wiped_relay])?;
    (0..RELAY_COUNT).try_for_each(|index| scenario.wipe_relay(index))?;
    restore_backup(&harness, &mut scenario.fleet.network.relays[wiped_relay], &backup)?;
    Ok(scenario.fleet.network.start_relays()?)
}

/// The network doubles while the new relays are stalled in `fsync`. They then lose what they had not synced, and the
/// author and one old relay lose their disks. At the end, the old relays are drained and destroyed.
pub fn run_handoff(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    (0..HANDOFF_FEED_COUNT).try_for_each(|_| scenario.create_feed(&mut author).map(drop))?;
    scenario.wait_until_replicated(&[&author])?;
    drop(author);

    let ports = (0..RELAY_COUNT).map(|_| ReservedPort::reserve()).collect::<Result<Vec<_>, _>>()?;
    let new_relays = ports.iter().map(|port| add_relay(&mut scenario.fleet, &port.address.to_string()));
    let new_relays = new_relays.collect::<Result<Vec<_>>>()?;
    scenario.reserved_ports = ports;
    scenario.kill_relays(0..RELAY_COUNT);
    for &index in new_relays.iter().rev() {
        scenario.fleet.network.relays[index].start()?;
    }
    // The new relays exchange and store the newest roster.
    std::thread::sleep(Duration::from_secs(1));
    let fleet = &scenario.fleet;
    let stalls =
        new_relays.iter().map(|&index| FsyncStall::start(&fleet.harness, &fleet.network.relays[index].process));
    let stalls = stalls.collect::<Result<Vec<_>>>()?;
    scenario.fleet.network.start_relays()?;
    std::thread::sleep(2 * OBSERVATION_TIME);
    scenario.kill_relays(0..RELAY_COUNT);
    drop(stalls);
    let wiped_relay = scenario.rng.random_range(0..RELAY_COUNT);
    new_relays.into_iter().chain([wiped_relay]).try_for_each(|index| scenario.wipe_relay(index))?;
    scenario.fleet.network.start_relays()?;
    scenario.read_back()?;

    // One old relay stays, because the followers' ticket has only the old addresses.
    for index in 1..RELAY_COUNT {
        start_relay_removal(&scenario.fleet, index)?.wait_for_exit()?.into_stdout()?;
        scenario.wipe_relay(index)?;
    }
    Ok(())
}

/// A post is saved on two relays. Its author unfollows the feed, and both relays lose their disks.
pub fn run_unfollow(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    let feed = scenario.create_feed(&mut author)?;
    scenario.wait_until_replicated(&[&author])?;
    let stopped_relay = scenario.rng.random_range(0..RELAY_COUNT);
    scenario.kill_relays([stopped_relay]);
    scenario.publish_saved(&mut author, &feed)?;
    author.device.api.send_request("DELETE", &format!("/v1/feeds/{feed}/subscription"), &[], &[])?;
    ensure!(author.device.api.list_feeds()?.iter().all(|entry| entry.id != feed), "the feed is still followed");
    author.feeds.clear();
    author.client.record_account(&[])?;
    (0..RELAY_COUNT).filter(|&index| index != stopped_relay).try_for_each(|index| scenario.wipe_relay(index))?;
    scenario.fleet.network.start_relays()?;
    scenario.observe_convergence(&mut [&mut author])
}

/// A member reconnects right after each saved post while one relay is starved of CPU time. Then that relay's `fsync`
/// stalls, which must delay neither saving nor convergence in any feed.
pub fn run_slow_relay(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    let feed = scenario.create_feed(&mut author)?;
    let mut member = scenario.add_writer(&mut author, &feed, "member", true)?;
    (1..HANDOFF_FEED_COUNT).try_for_each(|_| scenario.create_feed(&mut author).map(drop))?;
    scenario.wait_until_replicated(&[&author, &member])?;
    scenario.recorder.record_instant("", Operation::AllRelaysAreHomes);

    let slow_relay = scenario.fleet.list_homes(&feed)?[0];
    scenario.record_fault(&format!("starve relay {slow_relay}"));
    let starvation = Starvation::start(&scenario.fleet.network.relays[slow_relay].process)?;
    for _ in 0..RECONNECT_COUNT {
        member.device.api.set_online(false)?;
        scenario.publish_saved(&mut author, &feed)?;
        member.client.record_instant(Operation::Disconnected);
        member.device.api.set_online(true)?;
        let path = format!("/v1/status?wait=current&timeout_s={}", STEP_TIMEOUT.as_secs());
        member.device.api.get::<serde_json::Value>(&path)?;
        member.read_timelines()?;
    }
    drop(starvation);

    scenario.record_fault(&format!("stall fsync of relay {slow_relay}"));
    let _stall = FsyncStall::start(&scenario.fleet.harness, &scenario.fleet.network.relays[slow_relay].process)?;
    author.feeds.iter().try_for_each(|feed| author.client.publish_post(feed, None))?;
    scenario.observe_convergence(&mut [&mut author, &mut member])?;
    read_final_states(&mut [&mut author, &mut member])
}

/// One of two saved files is deleted. Each disk is replaced as soon as the status allows, and the post is then restored.
pub fn run_restore(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    let feed = scenario.create_feed(&mut author)?;
    let kept_post = author.client.publish_file(&feed, STEP_TIMEOUT.as_secs())?;
    let deleted_post = author.client.publish_file(&feed, STEP_TIMEOUT.as_secs())?;
    author.client.delete_temporarily(&deleted_post)?;
    scenario.wait_until_replicated(&[&author])?;
    author.restart_with(&["--offline"])?;
    for index in 0..RELAY_COUNT {
        scenario.wipe_relay(index)?;
        scenario.fleet.network.relays[index].start()?;
        scenario.wait_until_replicated(&[])?;
    }
    download_from_relays(scenario, &kept_post)?;

    author.device.api.set_online(true)?;
    wait_until_current(&author.device)?;
    author.client.restore_post(&deleted_post)?;
    scenario.wait_until_replicated(&[&author])?;
    drop(author);
    download_from_relays(scenario, &deleted_post)
}

/// Downloads the file of `post` with a new follower.
fn download_from_relays(scenario: &mut Scenario, post: &FilePost) -> Result<()> {
    let (follower, mut client) = scenario.followers.start_next(&scenario.feeds, &scenario.recorder)?;
    wait_until_current(&follower)?;
    client.download_file(post);
    Ok(())
}

fn wait_until_current(device: &Device) -> Result<()> {
    Ok(device.api.get_bytes(&format!("/v1/status?wait=current&timeout_s={}", STEP_TIMEOUT.as_secs())).map(drop)?)
}
