//! Currentness after roster changes that give a tangle new homes.

use std::time::Duration;

use tangle_core::{Post, Signature, TangleId, VerifiedPost};
use tangle_store::Source;

use crate::fleet::{Fleet, create_posts, get_tangle};

/// Starts six relays that store tangle 0, and returns its homes and the other relays.
fn start_with_posts() -> (Fleet, TangleId, Vec<usize>, Vec<usize>) {
    let (mut fleet, tangle) = (Fleet::start(6), get_tangle(0));
    let mut homes = fleet.rank_relays(&tangle);
    let others = homes.split_off(3);
    fleet.save_posts(&homes, create_posts(0, &[1]));
    (fleet, tangle, homes, others)
}

#[test]
fn new_homes_are_not_current_while_all_former_ones_are_down() {
    for change_roster in [Fleet::drain_relay, Fleet::remove_relay] {
        let (mut fleet, tangle, homes, others) = start_with_posts();
        homes.iter().for_each(|&home| fleet.kill_relay(home));
        homes[..2].iter().for_each(|&home| change_roster(&mut fleet, home));
        fleet.assert_never_current(&others, &tangle);
        others.iter().for_each(|&index| fleet.kill_relay(index));
        others.iter().for_each(|&index| fleet.start_relay(index));
        fleet.assert_never_current(&others, &tangle);

        homes.iter().for_each(|&home| fleet.start_relay(home));
        let new_home = fleet.rank_relays(&tangle).into_iter().find(|index| others.contains(index)).unwrap();
        fleet.wait_until_current(new_home, &tangle, 2);
    }
}

#[test]
fn three_added_homes_are_not_current_while_all_former_ones_are_down() {
    let mut fleet = Fleet::start(3);
    (0..100).for_each(|index| fleet.insert_posts(0, create_posts(index, &[1])));
    fleet.network.run_for(Duration::from_secs(2));
    (0..3).for_each(|index| fleet.kill_relay(index));
    let added = [fleet.add_relay(), fleet.add_relay(), fleet.add_relay()];
    let is_moved = |tangle: &TangleId| fleet.rank_relays(tangle)[..3].iter().all(|home| added.contains(home));
    let tangle = (0..100).map(get_tangle).find(is_moved).unwrap();
    fleet.assert_never_current(&added, &tangle);
    (0..2).for_each(|index| fleet.start_relay(index));
    fleet.wait_until_current(added[0], &tangle, 2);
}

#[test]
fn removing_the_last_former_home_ends_the_wait_for_it() {
    let (mut fleet, tangle, homes, others) = start_with_posts();
    homes.iter().for_each(|&home| fleet.kill_relay(home));
    homes.iter().for_each(|&home| fleet.remove_relay(home));
    fleet.wait_until_current(others[0], &tangle, 0);
}

/// The two may be saving posts behind a partition, until the operator gives up both.
#[test]
fn a_home_whose_two_partners_are_dead_is_current_once_both_are_removed() {
    let (mut fleet, tangle, homes, _) = start_with_posts();
    homes[..2].iter().for_each(|&home| fleet.wipe_relay(home));
    homes[..2].iter().for_each(|&home| fleet.drain_relay(home));
    for &home in &homes[..2] {
        fleet.network.run_for(Duration::from_millis(100));
        fleet.assert_never_current(&homes[2..], &tangle);
        fleet.remove_relay(home);
    }
    fleet.wait_until_current(homes[2], &tangle, 2);
}

/// No relay can catch up with the whole fleet, so the added ones never count as having kept their disks.
#[test]
fn a_fleet_grows_while_unrelated_relays_stay_down() {
    let mut fleet = Fleet::start(12);
    let former_homes: Vec<_> = (0..200).map(|index| fleet.rank_relays(&get_tangle(index))[..3].to_vec()).collect();
    (0..3).for_each(|index| fleet.kill_relay(index));
    (12..24).for_each(|index| assert_eq!(fleet.add_relay(), index));
    (3..24).for_each(|index| fleet.kill_relay(index));
    (3..24).for_each(|index| fleet.start_relay(index));
    let mut moved_count = 0;
    for (tangle, former_homes) in (0..200).map(get_tangle).zip(former_homes) {
        let homes = fleet.rank_relays(&tangle)[..3].to_vec();
        if homes.iter().all(|&home| home >= 3) && former_homes.iter().filter(|&&home| home < 3).count() < 2 {
            moved_count += usize::from(homes.iter().all(|&home| home >= 12));
            fleet.wait_until_current(homes[0], &tangle, 0);
        }
    }
    assert!(moved_count > 0);
}

/// The added relays never had a roster with the two removed homes, and they displace the third.
#[test]
fn added_homes_learn_of_earlier_removals_from_the_other_relays() {
    let mut fleet = Fleet::start(6);
    let is_held = |&index: &usize| fleet.rank_relays(&get_tangle(index))[..3].iter().all(|&home| home < 3);
    let indexes: Vec<_> = (0..1000).filter(is_held).collect();
    indexes.iter().for_each(|&index| fleet.insert_posts(0, create_posts(index, &[1])));
    fleet.network.run_for(Duration::from_secs(2));
    (0..3).for_each(|index| fleet.kill_relay(index));
    (0..2).for_each(|index| fleet.remove_relay(index));
    (6..10).for_each(|index| assert_eq!(fleet.add_relay(), index));
    let is_moved = |tangle: &TangleId| fleet.rank_relays(tangle)[..3].iter().all(|&home| home >= 6);
    let tangle = indexes.into_iter().map(get_tangle).find(is_moved).unwrap();
    fleet.assert_never_current(&[6, 7, 8, 9], &tangle);
    fleet.start_relay(2);
    let home = fleet.rank_relays(&tangle)[0];
    fleet.wait_until_current(home, &tangle, 2);
}

/// The first two homes have handed the tangle off and still drain when their successors are replaced too.
#[test]
fn earlier_departures_do_not_hide_the_latest_former_homes() {
    let (mut fleet, tangle) = (Fleet::start(8), get_tangle(0));
    let first_homes = fleet.rank_relays(&tangle)[..3].to_vec();
    fleet.save_posts(&first_homes, create_posts(0, &[1]));
    first_homes[..2].iter().for_each(|&home| fleet.drain_relay(home));
    fleet.wait_until(|fleet| first_homes[..2].iter().all(|&home| fleet.get_post_count(home, &tangle) == 0));
    let homes = fleet.rank_relays(&tangle)[..3].to_vec();
    homes.iter().for_each(|&home| fleet.kill_relay(home));
    homes.iter().for_each(|&home| fleet.drain_relay(home));
    let new_homes = fleet.rank_relays(&tangle)[..3].to_vec();
    fleet.assert_never_current(&new_homes, &tangle);
    homes.iter().for_each(|&home| fleet.start_relay(home));
    fleet.wait_until_current(new_homes[0], &tangle, 2);
}

/// The only copy is on the home that is down. The relay that replaces the removed home has never had the tangle.
#[test]
fn a_wiped_home_is_not_current_after_a_dead_partner_is_removed_and_the_other_is_down() {
    let (mut fleet, tangle, homes, _) = start_with_posts();
    homes[1..].iter().for_each(|&home| fleet.kill_relay(home));
    fleet.wipe_relay(homes[0]);
    fleet.start_relay(homes[0]);
    fleet.assert_never_current(&homes[..1], &tangle);
    fleet.remove_relay(homes[2]);
    fleet.assert_never_current(&homes[..1], &tangle);
    fleet.start_relay(homes[1]);
    fleet.wait_until_current(homes[0], &tangle, 2);
}

/// The drained relay has nothing to hand off, and the only copies are on the two homes that are down.
#[test]
fn a_new_home_is_not_current_after_an_empty_relay_is_drained_and_removed() {
    let (mut fleet, tangle, homes, others) = start_with_posts();
    homes[1..].iter().for_each(|&home| fleet.kill_relay(home));
    fleet.wipe_relay(homes[0]);
    fleet.start_relay(homes[0]);
    fleet.drain_relay(homes[0]);
    fleet.assert_never_current(&others, &tangle);
    fleet.remove_relay(homes[0]);
    fleet.assert_never_current(&others, &tangle);
}

#[test]
fn a_tangle_that_keeps_its_homes_stays_current_while_roster_changes_await_a_slow_relay() {
    let (mut fleet, tangle, homes, others) = start_with_posts();
    fleet.network.set_extra_delay(fleet.hosts[others[2]], Duration::from_millis(800));
    for &relay in &others[..2] {
        fleet.drain_relay(relay);
        fleet.assert_during(Duration::from_millis(500), |fleet| fleet.is_current(homes[0], &tangle));
    }
}

#[test]
fn relays_that_join_together_become_complete_while_another_stays_absent() {
    let mut fleet = Fleet::start(5);
    fleet.fill_relays(200);
    fleet.kill_relay(0);
    fleet.network.run_for(Duration::from_secs(16 * 60));
    let added = [fleet.add_relay(), fleet.add_relay()];
    fleet.wait_until(|fleet| added.iter().all(|&index| fleet.get_status(index).is_store_complete));
    (1..7).for_each(|index| fleet.kill_relay(index));
    (1..7).for_each(|index| fleet.start_relay(index));
    let is_moved = |tangle: &TangleId| fleet.rank_relays(tangle)[..3].iter().all(|home| [0, 5, 6].contains(home));
    let tangle = (0..200).map(get_tangle).find(is_moved).unwrap();
    fleet.wait_until_current(added[0], &tangle, 2);
}

#[test]
fn a_returning_device_finds_the_last_relay_that_it_knew() {
    let mut fleet = Fleet::start(24);
    let (author, feeds) = fleet.start_author(1);
    fleet.set_online(author, false);
    (0..2).for_each(|_| _ = fleet.add_relay());
    (0..23).for_each(|index| fleet.drain_relay(index));
    fleet.wait_until(|fleet| (0..23).all(|index| fleet.get_status(index).substitute_count == 0));
    for index in 0..23 {
        fleet.remove_relay(index);
        fleet.network.stop_node(fleet.hosts[index], tangle_virtual::Stop::PowerLoss);
    }
    fleet.publish_post(author, feeds[0], 200);
    fleet.set_online(author, true);
    fleet.network.run_for(Duration::from_secs(20));
    assert!(fleet.get_device(author).is_current() && fleet.get_device(author).get_unsaved_count() == 0);
}

/// An upload opens channels to the substitutes. Its signature is invalid, so the tangle stays empty.
#[test]
fn a_home_closes_its_channel_of_an_empty_tangle_to_a_draining_substitute() {
    let (mut fleet, tangle) = (Fleet::start(6), get_tangle(0));
    let relays = fleet.rank_relays(&tangle);
    let uploader = fleet.start_follower(&[tangle]);
    fleet.wait_until_saved(uploader);
    fleet.set_online(uploader, false);
    for &index in &relays[1..3] {
        fleet.kill_relay(index);
        fleet.network.run_for(Duration::from_secs(16 * 60));
    }
    let root = create_posts(0, &[]).remove(0);
    let forged = Post::new(root.header().clone(), root.body().clone(), Signature([1; 64])).unwrap();
    let posts = vec![VerifiedPost::from_trusted_storage(forged)];
    fleet.call_device(uploader, |node, _| node.get_store_mut().insert_verified(tangle, posts, Source(0))).unwrap();
    fleet.network.run_for(Duration::from_secs(1));
    fleet.set_online(uploader, true);
    fleet.network.run_for(Duration::from_secs(1));
    fleet.set_online(uploader, false);
    fleet.network.run_for(Duration::from_secs(8));
    let substitute = *relays[3..].iter().find(|&&index| fleet.get_status(index).channel_count > 0).unwrap();
    fleet.drain_relay(substitute);
    fleet.network.run_for(Duration::from_secs(5));
    assert_eq!(fleet.get_status(substitute).channel_count, 0);
}

/// The added relay displaces one of the two running homes for a while. Only the other one can then vouch for the feed.
#[test]
fn a_home_becomes_current_after_a_roster_change_although_its_replica_channel_is_older() {
    let mut fleet = Fleet::start(3);
    let (author, feeds) = fleet.start_author(12);
    fleet.kill_relay(2);
    fleet.network.run_for(Duration::from_secs(8));
    feeds.iter().for_each(|&feed| _ = fleet.publish_post(author, feed, 1));
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);
    let added = fleet.add_stopped_relay(&[0, 1]);
    fleet.remove_relay(added);
    fleet.network.run_for(Duration::from_secs(1));
    fleet.set_online(author, true);
    fleet.wait_until_device_is_current(author);
}
