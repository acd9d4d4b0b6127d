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
    for (near, far) in side.into_iter().flat_map(|near| (0..7).map(move |far| (near, far))) {
        if !side.contains(&far) {
            fleet.network.cut_links([(fleet.hosts[near], fleet.hosts[far]), (fleet.hosts[far], fleet.hosts[near])]);
        }
    }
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
