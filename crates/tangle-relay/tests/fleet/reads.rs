//! What a device has when it is told `is_current`.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::{DutyCycle, HostId, Stop};

use crate::fleet::{CONVERGENCE_TIMEOUT, EXCLUSION_TIME, Fleet, create_posts, get_tangle};

const SUSPENSION_TIME: Duration = Duration::from_secs(16 * 60);

/// Saves a post in each of 30 feeds while a follower is offline, and reconnects it after `delay`, many times.
fn check_reconnects(degrade_fleet: impl FnOnce(&mut Fleet), delay: Duration) {
    let mut fleet = Fleet::start(8);
    let (author, feeds) = fleet.start_author(30);
    let follower = fleet.start_follower(&feeds);
    degrade_fleet(&mut fleet);
    for round in 1..=60 {
        fleet.set_online(follower, false);
        feeds.iter().for_each(|&feed| _ = fleet.publish_post(author, feed, 200));
        fleet.wait_until_saved(author);
        fleet.network.run_for(delay);
        fleet.set_online(follower, true);
        fleet.wait_until_device_is_current(follower);
        assert_eq!(fleet.count_shown_posts(follower, &feeds), 30 * round);
    }
}

#[test]
fn a_current_device_has_all_saved_posts_while_a_relay_runs_for_50_ms_in_800() {
    let duty_cycle = DutyCycle { run_time: Duration::from_millis(50), period: Duration::from_millis(800) };
    check_reconnects(
        |fleet| fleet.network.set_duty_cycle(fleet.hosts[0], Some(duty_cycle)),
        Duration::from_millis(300),
    );
}

/// Too many relays are slow for the gateways to avoid them all, so only the votes keep the answers right.
#[test]
fn a_current_device_has_all_saved_posts_while_half_of_the_disks_are_slow() {
    let delay_disks = |fleet: &mut Fleet| {
        (0..4).for_each(|index| {
            fleet.network.set_disk_delay(fleet.hosts[index], Duration::from_millis(150) * (1 << index))
        });
    };
    check_reconnects(delay_disks, Duration::ZERO);
}

/// A home then has the posts in its input, and must read the disk before it can take them.
#[test]
fn a_current_device_has_all_saved_posts_while_the_homes_evict_its_feeds() {
    let shrink_caches = |fleet: &mut Fleet| {
        fleet.store_options = fleet.store_options.clone().with_minimal_graph_cache();
        (0..fleet.hosts.len()).for_each(|index| fleet.kill_relay(index));
        fleet.start_relays();
    };
    check_reconnects(shrink_caches, Duration::ZERO);
}

#[test]
fn a_feed_is_not_current_while_two_homes_are_behind_a_partition() {
    let mut fleet = Fleet::start(8);
    let (author, feeds) = fleet.start_author(1);
    let homes = fleet.rank_relays(&feeds[0]);
    let follower = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(follower);
    fleet.set_online(follower, false);
    fleet.network.partition_hosts(&[author, fleet.hosts[homes[0]], fleet.hosts[homes[1]]]);
    fleet.network.run_for(Duration::from_secs(15));
    fleet.publish_post(author, feeds[0], 200);
    fleet.wait_until_saved(author);
    fleet.set_online(follower, true);
    let is_stale = |fleet: &mut Fleet| !fleet.get_device(follower).get_feed(feeds[0]).unwrap().is_current;
    fleet.assert_during(Duration::from_secs(20), is_stale);

    // The third home cannot vouch for what the first had saved, so an empty first home is no second opinion.
    fleet.wipe_relay(homes[0]);
    fleet.network.heal_links();
    fleet.network.partition_hosts(&[author, fleet.hosts[homes[1]]]);
    fleet.start_relay(homes[0]);
    fleet.assert_during(Duration::from_secs(20), is_stale);
    fleet.network.heal_links();
    fleet.wait_until_device_is_current(follower);
    assert_eq!(fleet.count_shown_posts(follower, &feeds), 1);
}

#[test]
fn replaced_disks_count_as_complete_while_two_other_relays_stay_absent() {
    let mut fleet = Fleet::create_with(12, 3, Default::default());
    fleet.start_relays();
    let (author, feeds) = fleet.start_author(60);
    feeds.iter().for_each(|&feed| _ = fleet.publish_post(author, feed, 200));
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);
    let (absent, present): (Vec<_>, Vec<_>) = (0..12).partition(|index| [6, 9].contains(index));
    absent.iter().for_each(|&index| fleet.kill_relay(index));
    fleet.network.run_for(EXCLUSION_TIME);
    for index in [1, 2] {
        fleet.wipe_relay(index);
        fleet.start_relay(index);
        fleet.network.run_for(Duration::from_secs(5));
    }
    present.iter().for_each(|&index| fleet.kill_relay(index));
    present.iter().for_each(|&index| fleet.start_relay(index));
    let follower = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(follower);
    assert_eq!(fleet.count_shown_posts(follower, &feeds), 60);
    assert_eq!(fleet.sum_statuses(|status| status.is_store_complete.into()), 10);
}

#[test]
fn a_slow_home_is_current_only_with_the_post_of_two_lost_stores() {
    let mut fleet = Fleet::start(3);
    let (author, feeds) = fleet.start_author(1);
    let follower = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(follower);
    fleet.network.set_disk_delay(fleet.hosts[0], Duration::from_millis(1400));
    fleet.publish_post(author, feeds[0], 200);
    fleet.network.run_for(Duration::from_secs(8));
    fleet.set_online(follower, false);
    fleet.publish_post(author, feeds[0], 200);
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);
    fleet.kill_relay(1);
    fleet.wipe_relay(2);
    fleet.start_relay(2);
    fleet.set_online(follower, true);
    let is_current = |fleet: &mut Fleet| fleet.get_device(follower).get_feed(feeds[0]).unwrap().is_current;
    fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| !is_current(fleet));
    fleet.start_relay(1);
    fleet.wait_until(is_current);
    assert_eq!(fleet.count_shown_posts(follower, &feeds), 2);
}

/// Returns a fleet in which two homes of a feed have died `interval` apart, the first of them 16 minutes ago.
fn lose_two_homes(interval: Duration) -> (Fleet, HostId, TangleId, Vec<usize>) {
    let mut fleet = Fleet::start(7);
    let (author, feeds) = fleet.start_author(1);
    let relays = fleet.rank_relays(&feeds[0]);
    fleet.network.run_for(Duration::from_secs(1));
    for (home, duration) in [(relays[0], interval), (relays[1], SUSPENSION_TIME - interval)] {
        fleet.network.stop_node(fleet.hosts[home], Stop::PowerLoss);
        fleet.publish_post(author, feeds[0], 200);
        fleet.network.run_for(duration);
    }
    (fleet, author, feeds[0], relays)
}

#[test]
fn a_feed_with_two_absent_homes_is_current_if_they_failed_one_after_the_other() {
    for interval in [Duration::from_secs(10), SUSPENSION_TIME - Duration::from_secs(10)] {
        let (mut fleet, _, feed, relays) = lose_two_homes(interval);
        for _ in 0..2 {
            let follower = fleet.start_follower(&[feed]);
            fleet.wait_until_device_is_current(follower);
            assert_eq!(fleet.count_shown_posts(follower, &[feed]), 2);
            relays[2..].iter().for_each(|&index| fleet.kill_relay(index));
            relays[2..].iter().for_each(|&index| fleet.start_relay(index));
        }
    }
}

#[test]
fn a_feed_is_not_current_while_two_absent_homes_may_have_the_only_copies_of_a_post() {
    let (mut fleet, _, feed, relays) = lose_two_homes(Duration::ZERO);
    fleet.assert_never_current(&relays[2..], &feed);

    let (mut fleet, author, feed, relays) = lose_two_homes(Duration::from_secs(10));
    fleet.kill_relay(relays[2]);
    relays[..2].iter().for_each(|&index| fleet.start_relay(index));
    fleet.publish_post(author, feed, 200);
    fleet.network.run_for(Duration::from_secs(8));
    relays[..2].iter().for_each(|&index| fleet.kill_relay(index));
    fleet.network.run_for(SUSPENSION_TIME);
    fleet.start_relay(relays[2]);
    fleet.assert_never_current(&relays[2..], &feed);
}

/// The exclusion of one end of the cut link has not happened yet, so the other two homes still save posts that count.
#[test]
fn a_home_is_not_current_without_a_lost_one_that_still_reached_the_silent_third() {
    let (mut fleet, tangle) = (Fleet::start(5), get_tangle(0));
    let [first, second, third, ..] = fleet.rank_relays(&tangle)[..] else { unreachable!() };
    fleet.network.cut_links([(fleet.hosts[first], fleet.hosts[third]), (fleet.hosts[third], fleet.hosts[first])]);
    fleet.network.run_for(Duration::from_secs(4));
    fleet.insert_posts(third, create_posts(0, &[1]));
    fleet.wait_until(|fleet| fleet.get_post_count(second, &tangle) == 2);
    assert!(fleet.is_save_counted(&[second, third], &tangle));
    fleet.kill_relay(third);
    fleet.wipe_relay(second);
    fleet.start_relay(second);
    fleet.network.run_for(Duration::from_millis(100));
    fleet.assert_never_current(&[first, second], &tangle);
    fleet.network.heal_links();
    fleet.start_relay(third);
    fleet.wait_until_current(first, &tangle, 2);
}

/// A partition keeps a drain from two homes, which still form an acting pair. No save on the other side may count.
#[test]
fn no_save_counts_under_a_roster_that_two_acting_homes_have_missed() {
    let (mut fleet, tangle) = (Fleet::start(5), get_tangle(0));
    let relays = fleet.rank_relays(&tangle);
    let (minority, majority) = relays.split_at(2);
    fleet.partition_relays(minority);
    let drained_key = fleet.keys[minority[0]];
    fleet.change_roster_on(majority, |relays| {
        relays.iter_mut().for_each(|relay| relay.is_draining = relay.key == drained_key)
    });
    fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| !fleet.is_save_counted(majority, &tangle));
    assert!(fleet.is_save_counted(minority, &tangle));
    fleet.save_posts(minority, create_posts(0, &[1]));
    fleet.assert_never_current(majority, &tangle);
    fleet.network.heal_links();
    fleet.wait_until_current(majority[0], &tangle, 2);
}

#[test]
fn a_roster_change_delays_no_save_while_homes_are_absent() {
    for absent_count in 0..3 {
        let mut fleet = Fleet::start(6);
        let (author, feeds) = fleet.start_author(1);
        let relays = fleet.rank_relays(&feeds[0]);
        relays[..absent_count].iter().for_each(|&index| fleet.kill_and_exclude_relay(index));
        fleet.network.run_for(Duration::from_secs(20));
        fleet.change_roster(|_| {});
        fleet.publish_post(author, feeds[0], 10);
        fleet.network.run_for(Duration::from_millis(150));
        assert_eq!(fleet.get_device(author).get_unsaved_count(), 0, "absent_count {absent_count}");
    }
}
