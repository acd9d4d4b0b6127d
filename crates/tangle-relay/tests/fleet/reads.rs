//! What a device has when it is told `is_current`.

use std::time::Duration;

use tangle_virtual::DutyCycle;

use crate::fleet::Fleet;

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
