//! Reads after a partition or a fork in which posts were saved that do not count.

use std::time::Duration;

use tangle_virtual::WorkCost;

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet};

const SATURATED: WorkCost =
    WorkCost { frame_time: Duration::from_micros(10), byte_time: Duration::from_nanos(200), is_saturated: true };
const RELAY_COUNT: usize = 7;
const POST_COUNT: u64 = 512;

/// Two substitutes save 4 MiB behind a partition. Once the homes have their offers, a follower reconnects every 250 ms.
#[test]
fn no_read_is_current_while_its_home_fetches_an_inventory() {
    let mut fleet = Fleet::start(RELAY_COUNT);
    let (author, feeds) = fleet.start_author(1);
    let (feed, ranks) = (feeds[0], fleet.rank_relays(&feeds[0]));
    let follower = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(follower);
    fleet.set_online(follower, false);
    let substitutes = [fleet.hosts[ranks[3]], fleet.hosts[ranks[4]]];
    fleet.network.partition_hosts(&[author, substitutes[0], substitutes[1]]);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    (0..POST_COUNT).for_each(|_| _ = fleet.publish_post(author, feed, 8 << 10));
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);

    fleet.hosts.clone().into_iter().for_each(|host| fleet.network.set_work_cost(host, Some(SATURATED)));
    fleet.network.heal_links();
    fleet.network.cut_links(substitutes.map(|substitute| (follower, substitute)));
    ranks[..3].iter().for_each(|&home| fleet.wait_until(|fleet| fleet.get_status(home).pending_repair_count > 0));
    let start = fleet.network.get_elapsed();
    while fleet.network.get_elapsed() < start + CONVERGENCE_TIMEOUT {
        fleet.set_online(follower, true);
        fleet.network.run_for(Duration::from_millis(250));
        let (status, duration) =
            (fleet.get_device(follower).get_feed(feed).unwrap(), fleet.network.get_elapsed() - start);
        if status.is_current {
            assert_eq!(status.post_count, POST_COUNT, "the feed is current after {duration:?}");
            return;
        }
        fleet.set_online(follower, false);
    }
    panic!("the feed is not current");
}

/// The narrow links of the two substitutes delay their inventories, as a saturated relay does.
#[test]
fn no_read_is_current_without_an_inventory_that_is_overdue_after_a_partition() {
    let mut fleet = Fleet::start(RELAY_COUNT);
    fleet.fill_relays(2000);
    let (author, mut feeds) = fleet.start_author(30);
    feeds.retain(|feed| fleet.rank_relays(feed)[..3].iter().all(|&home| home >= 2));
    let follower = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(follower);
    fleet.set_online(follower, false);
    let substitutes = [fleet.hosts[0], fleet.hosts[1]];
    fleet.network.partition_hosts(&[author, substitutes[0], substitutes[1]]);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    feeds.iter().for_each(|&feed| _ = fleet.publish_post(author, feed, 100));
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);

    fleet.network.heal_links();
    fleet.network.cut_links(substitutes.map(|substitute| (follower, substitute)));
    substitutes.into_iter().for_each(|substitute| fleet.network.set_bandwidth(substitute, 8000));
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let has_post = |fleet: &mut Fleet, feed| {
        fleet.get_post_count(fleet.rank_relays(feed)[0], feed) == fleet.get_post_count(0, feed)
    };
    assert!(!feeds.iter().all(|feed| has_post(&mut fleet, feed)), "the inventories have arrived in time");
    fleet.set_online(follower, true);
    for step in 0..100 {
        if step == 50 {
            fleet.network.heal_links();
        }
        fleet.network.run_for(Duration::from_millis(100));
        for &feed in &feeds {
            let status = fleet.get_device(follower).get_feed(feed).unwrap();
            assert!(!status.is_current || status.post_count == 1, "a current feed lacks its post in step {step}");
        }
    }
    fleet.wait_until_device_is_current(follower);
}

/// Stops all relays but `side`, which recovers the log and adds `added_count` relays to the roster.
fn fork_roster(fleet: &mut Fleet, side: [usize; 2], added_count: usize) {
    (0..fleet.hosts.len()).for_each(|index| fleet.kill_relay(index));
    side.iter().for_each(|&index| fleet.start_relay(index));
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.recover_log();
    (0..added_count).for_each(|_| _ = fleet.add_relay());
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
}

#[test]
fn no_read_is_current_between_the_end_of_a_fork_and_the_inventories_of_the_other_side() {
    let mut fleet = Fleet::start(4);
    let base_roster = fleet.roster.clone();
    fork_roster(&mut fleet, [0, 1], 3);
    let first_roster = std::mem::replace(&mut fleet.roster, base_roster);
    fleet.change_roster_on(&[], |_| {});
    fork_roster(&mut fleet, [2, 3], 2);
    let (author, feeds) = fleet.start_author(80);
    feeds.iter().for_each(|&feed| _ = fleet.publish_post(author, feed, 100));
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);
    [0, 1, 4, 5, 6].into_iter().for_each(|index| fleet.start_relay(index));
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    assert!(fleet.get_status(0).problem.unwrap().contains("reissue-roster"));

    let set_delay = |fleet: &mut Fleet, delay| {
        fleet.hosts.clone().into_iter().for_each(|host| fleet.network.set_extra_delay(host, delay))
    };
    set_delay(&mut fleet, Duration::from_millis(500));
    fleet.roster.roster.version = tangle_relay::limits::ROSTER_SERIES_LENGTH - 1;
    fleet.change_roster(|relays| relays.extend(first_roster.roster.relays[4..].iter().cloned()));
    let reader = fleet.start_follower(&feeds);
    for step in 0..200 {
        if step == 100 {
            set_delay(&mut fleet, Duration::ZERO);
        }
        fleet.network.run_for(Duration::from_millis(100));
        for &feed in &feeds {
            let status = fleet.get_device(reader).get_feed(feed).unwrap();
            assert!(!status.is_current || status.post_count == 1, "a current feed lacks its post");
        }
    }
    fleet.wait_until_device_is_current(reader);
}
