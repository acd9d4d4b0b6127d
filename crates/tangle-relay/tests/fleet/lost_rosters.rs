//! A roster that the reachable relays have lost, and a device has kept.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::HostId;

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet, create_relay_info};

/// Adds a fourth relay, which saves a post of the returned feed. The first three then start on new machines, while the
/// fourth is down and the post's author is offline. The returned reader is offline, and has the second roster.
fn lose_roster() -> (Fleet, HostId, TangleId) {
    let mut fleet = Fleet::start(3);
    let added = fleet.add_relay();
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let (author, feeds) = fleet.start_author(8);
    let feed = *feeds.iter().find(|feed| fleet.rank_relays(feed)[..3].contains(&added)).unwrap();
    let reader = fleet.start_follower(&[feed]);
    fleet.wait_until_device_is_current(reader);
    fleet.set_online(reader, false);
    fleet.publish_post(author, feed, 10);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.set_online(author, false);
    fleet.kill_relay(added);
    (0..3).for_each(|index| fleet.wipe_relay(index));
    (0..3).for_each(|index| fleet.start_relay(index));
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    (fleet, reader, feed)
}

#[test]
fn a_device_with_a_lost_roster_is_not_current_and_changes_no_relays_roster() {
    let (mut fleet, reader, feed) = lose_roster();
    fleet.set_online(reader, true);
    fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| !fleet.get_device(reader).get_feed(feed).unwrap().is_current);
    assert!((0..3).all(|index| fleet.get_node(index).get_roster().roster.version == 1));

    fleet.start_relay(3);
    fleet.wait_until(|fleet| fleet.get_device(reader).get_feed(feed).unwrap().is_current);
    assert_eq!(fleet.count_shown_posts(reader, &[feed]), 1);
}

#[test]
fn a_gateway_that_learns_the_lost_roster_is_not_current_without_the_saved_post() {
    for gateway in 0..3 {
        let (mut fleet, reader, feed) = lose_roster();
        let others = fleet.hosts.iter().enumerate().filter(|(index, _)| *index != gateway);
        fleet.network.cut_links(others.map(|(_, &relay)| (reader, relay)));
        fleet.set_online(reader, true);
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        fleet.start_relay(3);
        fleet.wait_until(|fleet| fleet.get_device(reader).get_feed(feed).unwrap().is_current);
        assert_eq!(fleet.count_shown_posts(reader, &[feed]), 1, "through relay {gateway}");
    }
}

#[test]
fn no_read_is_current_between_the_return_of_a_lost_roster_and_that_of_its_log() {
    for gateway in 0..3 {
        let (mut fleet, reader, feed) = lose_roster();
        let others = (0..4).filter(|&index| index != gateway).map(|index| (reader, fleet.hosts[index]));
        fleet.network.cut_links(others.collect::<Vec<_>>());
        fleet.set_online(reader, true);
        fleet.wait_until(|fleet| fleet.get_status(gateway).connection_count == 1);
        fleet.network.set_extra_delay(fleet.hosts[3], Duration::from_millis(200));
        fleet.start_relay(3);
        fleet.wait_until(|fleet| fleet.get_node(gateway).get_roster().roster.version == 2);
        fleet.set_online(reader, false);
        fleet.set_online(reader, true);
        fleet.wait_until(|fleet| fleet.get_device(reader).get_feed(feed).unwrap().is_current);
        assert_eq!(fleet.count_shown_posts(reader, &[feed]), 1, "gateway {gateway}");
    }
}

#[test]
fn no_read_is_current_if_the_relay_that_returns_a_lost_roster_fails_at_once() {
    let (mut fleet, reader, feed) = lose_roster();
    fleet.network.set_extra_delay(fleet.hosts[3], Duration::from_millis(200));
    fleet.start_relay(3);
    fleet.wait_until(|fleet| (0..3).any(|index| fleet.get_node(index).get_roster().roster.version == 2));
    fleet.network.partition_hosts(&[fleet.hosts[3]]);
    fleet.kill_relay(3);
    fleet.set_online(reader, true);
    let is_current = |fleet: &mut Fleet| fleet.get_device(reader).get_feed(feed).unwrap().is_current;
    fleet.assert_during(3 * CONVERGENCE_TIMEOUT, |fleet| !is_current(fleet));
    fleet.network.heal_links();
    fleet.start_relay(3);
    fleet.wait_until(is_current);
    assert_eq!(fleet.count_shown_posts(reader, &[feed]), 1);
}

/// Gives the running relays the lost roster as the operator does, without views. A new addition has the same bytes.
fn repeat_lost_addition(fleet: &mut Fleet) {
    let first_roster = fleet.get_node(0).get_roster().clone();
    let lost_roster = std::mem::replace(&mut fleet.roster, first_roster);
    fleet.change_roster(|relays| relays.push(create_relay_info(3)));
    assert_eq!(fleet.roster, lost_roster);
}

/// A limit in docs/specification/currentness.md: the reachable relays have received only the input of a new addition.
#[test]
fn a_roster_that_returns_without_views_hides_a_post_until_a_relay_with_its_log_returns() {
    let (mut fleet, reader, feed) = lose_roster();
    repeat_lost_addition(&mut fleet);
    fleet.set_online(reader, true);
    fleet.wait_until(|fleet| fleet.get_device(reader).get_feed(feed).unwrap().is_current);
    assert_eq!(fleet.count_shown_posts(reader, &[feed]), 0);

    fleet.start_relay(3);
    fleet.wait_until(|fleet| fleet.count_shown_posts(reader, &[feed]) == 1);
    fleet.wait_until(|fleet| fleet.get_device(reader).get_feed(feed).unwrap().is_current);
}

/// The gateway has reported the roster as lost for 10 s when it gets it.
#[test]
fn a_roster_that_a_device_has_reported_as_lost_hides_no_post() {
    let (mut fleet, reader, feed) = lose_roster();
    fleet.set_online(reader, true);
    fleet.wait_until(|fleet| fleet.sum_statuses(|status| status.details.device_roster.is_some().into()) > 0);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    repeat_lost_addition(&mut fleet);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let status = fleet.get_device(reader).get_feed(feed).unwrap();
    assert!(!status.is_current || status.post_count == 1, "the feed is current without its saved post");
}

#[test]
fn every_relay_remembers_a_reported_roster_until_its_added_relay_returns_or_is_removed() {
    for is_removed in [false, true] {
        let (mut fleet, reader, feed) = lose_roster();
        fleet.network.cut_links([1, 2].map(|index| (reader, fleet.hosts[index])));
        fleet.set_online(reader, true);
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        fleet.set_online(reader, false);
        fleet.network.heal_links();
        (0..3).for_each(|index| fleet.kill_relay(index));
        (0..3).for_each(|index| fleet.start_relay(index));
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        repeat_lost_addition(&mut fleet);
        fleet.assert_never_current(&[0, 1, 2], &feed);
        assert!(fleet.get_status(1).problem.unwrap().contains("lost roster"));

        if is_removed {
            fleet.remove_relay(3)
        } else {
            fleet.start_relay(3)
        }
        fleet.set_online(reader, true);
        fleet.wait_until(|fleet| fleet.get_device(reader).get_feed(feed).unwrap().is_current);
        assert_eq!(fleet.count_shown_posts(reader, &[feed]), u64::from(!is_removed));
    }
}

#[test]
fn a_gateway_that_has_missed_an_addition_does_not_wait_for_the_added_relay() {
    let mut fleet = Fleet::start(3);
    let (device, feeds) = fleet.start_author(1);
    fleet.partition_relays(&[0]);
    fleet.add_stopped_relay(&[1, 2]);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.network.heal_links();
    fleet.network.partition_hosts(&[device, fleet.hosts[0]]);
    fleet.wait_until(|fleet| fleet.get_status(0).details.device_roster.is_some());
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.network.heal_links();
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let reader = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(reader);
    assert!((0..3).all(|index| fleet.get_status(index).problem.is_none()));
}

#[test]
fn a_relay_that_has_missed_a_roster_does_not_take_it_for_a_lost_one() {
    let mut fleet = Fleet::start(3);
    let (device, _) = fleet.start_author(1);
    fleet.partition_relays(&[0]);
    fleet.change_roster_on(&[1, 2], |_| {});
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.network.heal_links();
    fleet.network.partition_hosts(&[device, fleet.hosts[0]]);
    fleet.wait_until(|fleet| {
        fleet.get_device(device).get_status().relay_refusal.is_some_and(|text| text.contains("roster"))
    });
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.network.heal_links();
    fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| fleet.get_status(0).is_store_complete);
    fleet.wait_until_device_is_current(device);
}

#[test]
fn relays_refuse_a_longer_fork_that_undoes_their_removal_until_it_is_reissued() {
    let mut fleet = Fleet::start(5);
    let (base_roster, removed_key) = (fleet.roster.clone(), fleet.keys[4]);
    fleet.partition_relays(&[0, 1]);
    fleet.change_roster_on(&[0, 1], |relays| relays.truncate(4));
    fleet.roster = base_roster;
    (0..2).for_each(|_| fleet.change_roster_on(&[2, 3], |_| {}));
    fleet.network.heal_links();
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let roster = &fleet.get_node(0).get_roster().roster;
    assert!(roster.find_relay(&removed_key).is_none(), "the removed relay is in the roster again");
    assert!(fleet.get_status(0).problem.unwrap().contains("reissue-roster"));
    fleet.roster.roster.version = tangle_relay::limits::ROSTER_SERIES_LENGTH - 1;
    fleet.change_roster(|_| {});
    fleet.wait_until(|fleet| (0..5).all(|index| fleet.get_status(index).problem.is_none()));
}

#[test]
fn a_device_with_a_lost_roster_of_the_present_version_is_not_current_until_a_reissue() {
    let (mut fleet, reader, feed) = lose_roster();
    fleet.roster = fleet.get_node(0).get_roster().clone();
    fleet.add_relay();
    fleet.set_online(reader, true);
    fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| !fleet.get_device(reader).get_feed(feed).unwrap().is_current);
    let report_count = fleet.sum_statuses(|status| status.details.device_roster.is_some().into());
    assert!(report_count > 0, "no relay reports the device's roster");
    fleet.roster.roster.version = tangle_relay::limits::ROSTER_SERIES_LENGTH - 1;
    fleet.change_roster(|_| {});
    fleet.wait_until(|fleet| fleet.get_device(reader).get_feed(feed).unwrap().is_current);
    assert_eq!(fleet.sum_statuses(|status| status.details.device_roster.is_some().into()), 0);
}
