//! When a relay calls a tangle current.

use std::time::Duration;

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet, create_posts, create_relay_info, get_tangle};

/// Starts three relays that all hold tangle 0, with two posts.
fn start_with_posts() -> Fleet {
    let mut fleet = Fleet::start(3);
    fleet.insert_posts(0, create_posts(0, &[1]));
    let tangle = get_tangle(0);
    fleet.wait_until(|fleet| (0..3).all(|index| fleet.get_post_count(index, &tangle) == 2));
    fleet
}

#[test]
fn a_wiped_relay_is_current_no_earlier_than_it_has_the_posts() {
    let (mut fleet, tangle) = (start_with_posts(), get_tangle(0));
    fleet.wipe_relay(0);
    fleet.start_relay(0);
    fleet.wait_until(|fleet| fleet.is_current(0, &tangle));
    assert_eq!(fleet.get_post_count(0, &tangle), 2);
}

#[test]
fn two_wiped_relays_are_not_current_without_the_third_even_after_a_restart() {
    let (mut fleet, tangle) = (start_with_posts(), get_tangle(0));
    fleet.kill_relay(2);
    (0..2).for_each(|index| fleet.wipe_relay(index));
    for _ in 0..2 {
        (0..2).for_each(|index| fleet.start_relay(index));
        fleet.assert_during(2 * CONVERGENCE_TIMEOUT, |fleet| (0..2).all(|index| !fleet.is_current(index, &tangle)));
        (0..2).for_each(|index| fleet.kill_relay(index));
    }
    (0..3).for_each(|index| fleet.start_relay(index));
    fleet.wait_until(|fleet| fleet.is_current(0, &tangle));
    assert_eq!(fleet.get_post_count(0, &tangle), 2);
}

#[test]
fn one_complete_store_is_not_enough_and_two_are() {
    let (mut fleet, tangle) = (start_with_posts(), get_tangle(0));
    (0..2).for_each(|index| fleet.kill_relay(index));
    fleet.wipe_relay(2);
    fleet.start_relay(0);
    fleet.assert_during(2 * CONVERGENCE_TIMEOUT, |fleet| !fleet.is_current(0, &tangle));
    fleet.start_relay(1);
    fleet.wait_until(|fleet| fleet.is_current(0, &tangle) && fleet.is_current(1, &tangle));
}

#[test]
fn the_last_running_home_is_current_again_once_both_partners_have_new_disks() {
    let (mut fleet, tangle) = (Fleet::start(3), get_tangle(0));
    fleet.save_posts(&[0, 1, 2], create_posts(0, &[1]));
    (1..3).for_each(|index| fleet.wipe_relay(index));
    fleet.network.run_for(Duration::from_millis(100));
    fleet.assert_never_current(&[0], &tangle);
    fleet.start_relay(1);
    fleet.assert_never_current(&[0, 1], &tangle);
    fleet.start_relay(2);
    (0..3).for_each(|index| fleet.wait_until_current(index, &tangle, 2));
}

#[test]
fn a_relay_that_was_cut_off_or_paused_is_current_only_with_the_posts_that_it_missed() {
    for is_paused in [false, true] {
        let (mut fleet, tangle) = (start_with_posts(), get_tangle(0));
        if is_paused {
            fleet.network.set_paused(fleet.hosts[0], true)
        } else {
            fleet.partition_relays(&[0])
        }
        fleet.insert_posts(1, create_posts(0, &[2]));
        fleet.network.run_for(Duration::from_secs(5));
        assert!(fleet.is_current(1, &tangle));
        fleet.network.heal_links();
        fleet.network.set_paused(fleet.hosts[0], false);
        // Like a device's request, any call lets the relay see the time.
        fleet.network.call_node(
            fleet.hosts[0],
            tangle_sync::Node::flush as fn(&mut tangle_relay::RelayNode, _, &mut dyn tangle_sync::Io),
        );
        fleet.wait_until(|fleet| fleet.is_current(0, &tangle));
        assert_eq!(fleet.get_post_count(0, &tangle), 3);
    }
}

#[test]
fn a_device_is_not_current_by_a_gateway_with_an_older_roster() {
    let mut fleet = Fleet::start(1);
    (0..2).for_each(|_| _ = fleet.add_relay());
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let (author, feeds) = fleet.start_author(1);
    let reader = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(reader);
    fleet.set_online(reader, false);
    fleet.publish_post(author, feeds[0], 10);
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);

    (1..3).for_each(|index| fleet.kill_relay(index));
    fleet.wipe_relay(0);
    fleet.start_relay(0);
    fleet.set_online(reader, true);
    let is_current = |fleet: &mut Fleet| fleet.get_device(reader).get_feed(feeds[0]).unwrap().is_current;
    fleet.assert_during(2 * CONVERGENCE_TIMEOUT, |fleet| !is_current(fleet));
    (1..3).for_each(|index| fleet.start_relay(index));
    fleet.wait_until(is_current);
    assert_eq!(fleet.count_shown_posts(reader, &feeds), 1);
}

/// A limit in docs/specification/currentness.md: the reader's side cannot tell the substitutes from two stopped relays.
#[test]
fn a_save_by_two_substitutes_behind_a_partition_reaches_readers_only_after_healing() {
    let mut fleet = Fleet::start(5);
    let (author, feeds) = fleet.start_author(1);
    let (reader, substitutes) = (fleet.start_follower(&feeds), fleet.rank_relays(&feeds[0])[3..].to_vec());
    fleet.set_online(reader, false);
    fleet.network.partition_hosts(&[author, fleet.hosts[substitutes[0]], fleet.hosts[substitutes[1]]]);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.publish_post(author, feeds[0], 10);
    fleet.wait_until_saved(author);
    assert!(!fleet.get_device(author).is_tangle_current(&feeds[0]));
    fleet.set_online(reader, true);
    fleet.wait_until(|fleet| fleet.get_device(reader).is_tangle_current(&feeds[0]));
    assert_eq!(fleet.count_shown_posts(reader, &feeds), 0);
    fleet.network.heal_links();
    fleet.wait_until(|fleet| fleet.count_shown_posts(reader, &feeds) == 1);
}

/// The gateway and a second relay are half of the old roster, so they go on calling feeds current.
#[test]
fn a_device_in_use_leaves_a_removed_gateway_that_lacks_the_new_roster() {
    let mut fleet = Fleet::start(3);
    let (device, _) = fleet.start_author(1);
    fleet.wait_until_device_is_current(device);
    let address = fleet.get_device(device).get_status().relay_address;
    let gateway = (0..3).find(|&index| Some(create_relay_info(index).address) == address).unwrap();
    let (informed, removed_key) = ((gateway + 1) % 3, fleet.keys[gateway]);
    let (informed_host, others) = (fleet.hosts[informed], [gateway, (gateway + 2) % 3].map(|index| fleet.hosts[index]));
    fleet.network.cut_links(others.into_iter().flat_map(|other| [(informed_host, other), (other, informed_host)]));
    fleet.change_roster_on(&[informed], |relays| relays.retain(|relay| relay.key != removed_key));
    fleet.network.cut_links([(device, others[1])]);
    let has_moved = (0..30).any(|_| {
        fleet.network.request_flush(device);
        fleet.network.run_for(Duration::from_secs(60));
        fleet.get_device(device).get_status().relay_address != address
    });
    assert!(has_moved, "the device uses the removed relay after 30 minutes");
}

#[test]
fn a_device_that_starts_on_a_removed_gateway_leaves_it_within_seconds() {
    let mut fleet = Fleet::start(3);
    let (removed_key, informed_host) = (fleet.keys[0], fleet.hosts[1]);
    let others = [fleet.hosts[0], fleet.hosts[2]];
    fleet.network.cut_links(others.into_iter().flat_map(|other| [(informed_host, other), (other, informed_host)]));
    fleet.change_roster_on(&[1], |relays| relays.retain(|relay| relay.key != removed_key));
    fleet.network.stop_node(fleet.hosts[2], tangle_virtual::Stop::Kill);
    let devices = [(); 8].map(|()| fleet.start_follower(&[]));
    fleet.network.run_for(Duration::from_secs(3));
    for device in devices {
        assert_eq!(fleet.get_device(device).get_status().relay_address, Some(create_relay_info(1).address));
    }
}

#[test]
fn feeds_are_current_while_one_zone_is_silent() {
    let mut fleet = Fleet::create_with(6, 3, Default::default());
    fleet.start_relays();
    let (_, feeds) = fleet.start_author(12);
    [0, 3].into_iter().for_each(|index| fleet.network.set_paused(fleet.hosts[index], true));
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let reader = fleet.start_follower(&feeds);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    assert_eq!(feeds.iter().filter(|feed| fleet.get_device(reader).is_tangle_current(feed)).count(), feeds.len());
}
