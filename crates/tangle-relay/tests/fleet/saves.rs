//! A device calls a post saved only once the save counts, if it can reach acting stores that make it count.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::HostId;

use crate::fleet::{CONVERGENCE_TIMEOUT, EXCLUSION_TIME, Fleet};

/// Cuts the author's gateway and one more relay from the five others, which include two homes of the returned feed.
/// Returns the author, that feed, and the relays on the smaller side.
fn cut_gateway(fleet: &mut Fleet) -> (HostId, TangleId, [usize; 2]) {
    let (author, feeds) = fleet.start_author(30);
    fleet.network.run_for(EXCLUSION_TIME);
    let gateway = (0..7).find(|&index| fleet.get_status(index).connection_count > 0).unwrap();
    let side = [gateway, (gateway + 1) % 7];
    let has_distant_homes = |feed: &TangleId| fleet.rank_relays(feed)[..3].iter().all(|home| !side.contains(home));
    let feed = feeds.into_iter().find(has_distant_homes).unwrap();
    cut_relays(fleet, &side, &Vec::from_iter((0..7).filter(|index| !side.contains(index))));
    (author, feed, side)
}

#[test]
fn an_author_who_reaches_the_acting_stores_gets_no_save_from_a_gateway_that_does_not() {
    for delay_ms in [0, 1500, 2500, 3500, 8000] {
        let mut fleet = Fleet::start(7);
        let (author, feed, _) = cut_gateway(&mut fleet);
        let homes = fleet.rank_relays(&feed)[..3].to_vec();
        let post_count = fleet.get_post_count(homes[0], &feed);
        fleet.network.run_for(Duration::from_millis(delay_ms));
        fleet.publish_post(author, feed, 100);
        fleet.wait_until_saved(author);
        let holder_count = homes.iter().filter(|&&home| fleet.get_post_count(home, &feed) > post_count).count();
        assert!(holder_count >= 2, "{holder_count} homes have the post that was saved {delay_ms} ms after the cut");
    }
}

#[test]
fn an_author_who_reaches_no_acting_store_gets_a_save_from_any_two_relays() {
    let mut fleet = Fleet::start(7);
    let (author, feed, side) = cut_gateway(&mut fleet);
    fleet.network.partition_hosts(&[author, fleet.hosts[side[0]], fleet.hosts[side[1]]]);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    for _ in 0..30 {
        let start = fleet.network.get_elapsed();
        fleet.publish_post(author, feed, 100);
        fleet.wait_until_saved(author);
        assert!(fleet.network.get_elapsed() - start < Duration::from_secs(2));
        fleet.network.run_for(Duration::from_secs(1));
    }
}

/// Only the gateway lacks two homes, so nothing but its repeated requests keeps the substitutes copying.
#[test]
fn a_substitute_that_reaches_the_homes_finishes_a_long_copy_for_a_save() {
    let mut fleet = Fleet::start(7);
    let (author, feeds) = fleet.start_author(30);
    fleet.network.run_for(EXCLUSION_TIME);
    let gateway = (0..7).find(|&index| fleet.get_status(index).connection_count > 0).unwrap();
    let feed = feeds.into_iter().find(|feed| !fleet.rank_relays(feed)[..5].contains(&gateway)).unwrap();
    (0..512).for_each(|_| _ = fleet.publish_post(author, feed, 8 << 10));
    fleet.wait_until_saved(author);
    let (ranks, hosts) = (fleet.rank_relays(&feed), fleet.hosts.clone());
    fleet.network.cut_links((0..7).filter(|&index| index != gateway).map(|index| (author, hosts[index])));
    for &home in &ranks[1..3] {
        fleet.network.cut_links([(hosts[gateway], hosts[home]), (hosts[home], hosts[gateway])]);
    }
    for &substitute in ranks[3..].iter().filter(|&&index| index != gateway) {
        fleet.network.set_bandwidth(hosts[substitute], 400_000);
    }
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.publish_post(author, feed, 100);
    fleet.network.run_for(Duration::from_secs(15));
    assert_eq!(fleet.get_device(author).get_unsaved_count(), 1, "the copy must outlast the unthinned requests");
    // The substitutes hand off their copies 2 s after the save. None may do so before it.
    let deadline = fleet.network.get_elapsed() + Duration::from_secs(15) + CONVERGENCE_TIMEOUT;
    while fleet.get_device(author).get_unsaved_count() > 0 {
        assert!(fleet.network.run_step(deadline).is_some(), "the post is unsaved after 40 s");
    }
    assert_eq!(fleet.sum_statuses(|status| status.counters.handoff_count), 0);
}

/// Starts an author whose gateway is relay 0, and returns it with a feed of which neither relay 0 nor relay 1 is a home.
fn start_author_at_first_relay(fleet: &mut Fleet) -> (HostId, TangleId) {
    let (author, feeds) = fleet.start_author(30);
    fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (author, relay)));
    [false, true].into_iter().for_each(|is_online| fleet.set_online(author, is_online));
    fleet.wait_until_device_is_current(author);
    fleet.network.heal_links();
    fleet.network.run_for(EXCLUSION_TIME);
    (author, feeds.into_iter().find(|feed| fleet.rank_relays(feed)[..3].iter().all(|&home| home >= 2)).unwrap())
}

fn cut_relays(fleet: &mut Fleet, side: &[usize], others: &[usize]) {
    for (near, far) in side.iter().flat_map(|&near| others.iter().map(move |&far| (near, far))) {
        fleet.network.cut_links([(fleet.hosts[near], fleet.hosts[far]), (fleet.hosts[far], fleet.hosts[near])]);
    }
}

#[test]
fn an_author_who_reaches_the_homes_gets_no_save_from_two_wiped_relays_without_a_log() {
    let mut fleet = Fleet::start_with_run_files(7);
    let (author, feed) = start_author_at_first_relay(&mut fleet);
    let homes = fleet.rank_relays(&feed)[..3].to_vec();
    let post_count = fleet.get_post_count(homes[0], &feed);
    fleet.set_online(author, false);
    (0..2).for_each(|index| fleet.wipe_relay(index));
    cut_relays(&mut fleet, &[0, 1], &[2, 3, 4, 5, 6]);
    (0..2).for_each(|index| fleet.start_relay(index));
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.publish_post(author, feed, 100);
    fleet.set_online(author, true);
    fleet.wait_until_saved(author);
    assert!(homes.iter().filter(|&&home| fleet.get_post_count(home, &feed) > post_count).count() >= 2);
}

#[test]
fn incomplete_stores_save_no_post_while_an_earlier_pair_is_connected_and_not_fenced() {
    check_save_awaits_fence(Duration::from_secs(2));
}

#[test]
fn incomplete_stores_save_no_post_while_an_earlier_pair_is_fenced_late() {
    check_save_awaits_fence(Duration::from_millis(2800));
}

/// Two homes reach only each other and the gateway, and their disks delay the adoption of their exclusion.
fn check_save_awaits_fence(disk_delay: Duration) {
    let mut fleet = Fleet::start(9);
    let (author, feed) = start_author_at_first_relay(&mut fleet);
    let pair = fleet.rank_relays(&feed)[..2].to_vec();
    pair.iter().for_each(|&home| fleet.network.set_disk_delay(fleet.hosts[home], disk_delay));
    let others = Vec::from_iter((1..9).filter(|index| !pair.contains(index)));
    cut_relays(&mut fleet, &pair, &others);
    let get_history = |fleet: &mut Fleet| fleet.get_node(0).get_fleet_log().get_history().clone();
    let keys = Vec::from_iter(pair.iter().map(|&home| fleet.keys[home]));
    fleet.wait_until(|fleet| {
        let history = get_history(fleet);
        keys.iter().all(|key| !history.get_membership().find_member(key).unwrap().is_included)
    });
    let view = get_history(&mut fleet).get_view();
    fleet.publish_post(author, feed, 100);
    fleet.wait_until_saved(author);
    let is_fenced = |&home: &usize| fleet.get_node(home).get_fleet_log().get_adopted_view() >= Some(view);
    assert!(pair.iter().any(is_fenced), "the post is saved before the fence");
}

/// An expected failure: the author gets the same bytes as if the first relay had only stopped.
#[test]
#[should_panic(expected = "one relay has the saved post")]
fn the_receipt_of_a_wiped_relay_does_not_count_towards_a_save() {
    let mut fleet = Fleet::start(3);
    let (author, feeds) = fleet.start_author(1);
    (1..3).for_each(|index| fleet.kill_relay(index));
    let post = fleet.publish_post(author, feeds[0], 100);
    fleet.wait_until(|fleet| {
        fleet.get_device(author).get_own_post_state(&feeds[0], &post).is_some_and(|state| state.receipt_count == 1)
    });
    fleet.wipe_relay(0);
    fleet.start_relay(1);
    fleet.network.run_for(2 * CONVERGENCE_TIMEOUT);
    assert!(fleet.get_device(author).get_unsaved_count() > 0, "one relay has the saved post");
}

#[test]
fn the_receipt_of_a_removed_relay_does_not_count_towards_a_save() {
    let mut fleet = Fleet::start(3);
    let (author, feeds) = fleet.start_author(1);
    (1..3).for_each(|index| fleet.kill_relay(index));
    let post = fleet.publish_post(author, feeds[0], 100);
    let get_receipt_count = |fleet: &mut Fleet| {
        fleet.get_device(author).get_own_post_state(&feeds[0], &post).map_or(0, |state| state.receipt_count)
    };
    fleet.wait_until(|fleet| get_receipt_count(fleet) == 1);
    fleet.set_online(author, false);
    fleet.wipe_relay(0);
    (1..3).for_each(|index| fleet.start_relay(index));
    fleet.remove_relay(0);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.kill_relay(2);

    let post_count = fleet.get_post_count(1, &feeds[0]);
    fleet.set_online(author, true);
    fleet.assert_during(2 * CONVERGENCE_TIMEOUT, |fleet| get_receipt_count(fleet) == 1);
    assert_eq!(fleet.get_post_count(1, &feeds[0]), post_count + 1);
    fleet.start_relay(2);
    fleet.wait_until_saved(author);
}
