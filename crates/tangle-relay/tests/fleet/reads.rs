//! What a device has when it is told `is_current`.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::{DutyCycle, HostId, Stop};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet, create_posts, get_tangle};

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
fn a_home_commits_what_two_lost_homes_had_sent_before_it_accepts_an_empty_ones_vote() {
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
    fleet.wait_until(|fleet| fleet.get_device(follower).get_feed(feeds[0]).unwrap().is_current);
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
fn a_feed_with_two_absent_homes_is_current_once_one_of_them_is_suspended() {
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

/// The known issue `substitute_saves_claim_current`, with a suspended home as the substitute.
#[test]
#[should_panic(expected = "the reader is current without the saved post")]
fn a_suspended_home_that_returns_behind_a_partition_hides_no_saved_post() {
    let mut fleet = Fleet::start(5);
    let (author, feeds) = fleet.start_author(1);
    let relays = fleet.rank_relays(&feeds[0]);
    fleet.network.run_for(Duration::from_secs(1));
    fleet.kill_relay(relays[0]);
    fleet.network.run_for(SUSPENSION_TIME);
    let partitioned_hosts = [author, fleet.hosts[relays[0]], fleet.hosts[relays[1]]];
    fleet.network.partition_hosts(&partitioned_hosts);
    fleet.start_relay(relays[0]);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.publish_post(author, feeds[0], 10);
    fleet.wait_until_saved(author);
    let reader = fleet.start_follower(&feeds);
    // The first call has not cut the links of the reader.
    fleet.network.partition_hosts(&partitioned_hosts);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let feed = fleet.get_device(reader).get_feed(feeds[0]).unwrap();
    assert!(!feed.is_current || feed.post_count == 1, "the reader is current without the saved post");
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

/// The second home would offer the post to the first only 200 ms after its commit.
#[test]
fn a_home_does_not_vouch_for_a_lost_one_that_still_reached_the_silent_third() {
    let (mut fleet, tangle) = (Fleet::start(5), get_tangle(0));
    let [first, second, third, ..] = fleet.rank_relays(&tangle)[..] else { unreachable!() };
    fleet.network.cut_links([(fleet.hosts[first], fleet.hosts[third]), (fleet.hosts[third], fleet.hosts[first])]);
    fleet.network.run_for(Duration::from_secs(8));
    fleet.insert_posts(third, create_posts(0, &[1]));
    fleet.wait_until(|fleet| fleet.get_post_count(second, &tangle) == 2);
    fleet.kill_relay(third);
    fleet.wipe_relay(second);
    fleet.start_relay(second);
    fleet.network.run_for(Duration::from_millis(100));
    fleet.assert_never_current(&[first, second], &tangle);
    fleet.network.heal_links();
    fleet.start_relay(third);
    fleet.wait_until_current(first, &tangle, 2);
}

/// A partition keeps a drain from two homes. With `restarts_new_homes`, those restart before the save.
fn check_former_homes(restarts_new_homes: bool) {
    let mut fleet = Fleet::start(5);
    let (author, feeds) = fleet.start_author(10);
    let readers = [(); 10].map(|()| fleet.start_follower(&feeds));
    fleet.network.run_for(Duration::from_secs(10));
    let find_gateway = |fleet: &mut Fleet, device| {
        let address = fleet.get_device(device).get_status().relay_address.unwrap();
        (0..5).find(|&index| crate::fleet::create_relay_info(index).address == address).unwrap()
    };
    let gateway = find_gateway(&mut fleet, author);
    let feed =
        feeds.into_iter().find(|feed| fleet.rank_relays(feed)[..3].contains(&gateway) != restarts_new_homes).unwrap();
    let minority =
        Vec::from_iter(fleet.rank_relays(&feed).into_iter().take(3).rev().filter(|&index| index != gateway).take(2));
    let reader = readers.into_iter().find(|&reader| minority.contains(&find_gateway(&mut fleet, reader))).unwrap();
    fleet.set_online(reader, false);
    fleet.network.partition_hosts(&[fleet.hosts[minority[0]], fleet.hosts[minority[1]], reader]);
    let drained_key = crate::fleet::create_relay_info(minority[0]).key;
    fleet.change_roster_on(&[gateway], |relays| {
        relays.iter_mut().for_each(|relay| relay.is_draining = relay.key == drained_key)
    });
    fleet.network.run_for(Duration::from_millis(300));
    for index in (0..5).filter(|index| restarts_new_homes && *index != gateway && !minority.contains(index)) {
        fleet.kill_relay(index);
        fleet.start_relay(index);
        fleet.network.run_for(Duration::from_millis(300));
    }
    fleet.publish_post(author, feed, 10);
    fleet.wait_until_saved(author);

    fleet.set_online(reader, true);
    fleet.assert_during(Duration::from_secs(10), |fleet| {
        let is_stale =
            fleet.get_device(reader).is_tangle_current(&feed) && fleet.count_shown_posts(reader, &[feed]) == 0;
        assert!(!is_stale, "the former homes call the feed current without the saved post");
        true
    });
}

#[test]
fn former_homes_are_not_current_without_a_post_that_the_new_homes_have_saved() {
    check_former_homes(false);
}

#[test]
fn former_homes_are_not_current_without_a_post_that_restarted_new_homes_have_saved() {
    check_former_homes(true);
}

#[test]
fn a_roster_change_delays_saves_only_if_two_former_homes_miss_it() {
    for (absent_count, max_delay_ms) in [(0, 150), (1, 150), (2, 3400)] {
        let mut fleet = Fleet::start(6);
        let (author, feeds) = fleet.start_author(1);
        let relays = fleet.rank_relays(&feeds[0]);
        relays[..absent_count].iter().for_each(|&index| fleet.kill_relay(index));
        fleet.network.run_for(Duration::from_secs(20));
        fleet.change_roster(|_| {});
        fleet.publish_post(author, feeds[0], 10);
        fleet.network.run_for(Duration::from_millis(max_delay_ms));
        assert_eq!(fleet.get_device(author).get_unsaved_count(), 0, "absent_count {absent_count}");
    }
}
