//! Repairs, handoffs and scans cost what was lost or moved, and wait for no unrelated relay.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_relay::RelayNode;
use tangle_virtual::HostId;

use crate::fleet::{Fleet, create_posts, get_tangle};

const MINUTE: Duration = Duration::from_secs(60);

/// Starts six relays with 12 feeds that are too large for an early third copy.
fn start_with_large_feeds() -> (Fleet, HostId, Vec<TangleId>) {
    let mut fleet = Fleet::start(6);
    let (author, feeds) = fleet.start_author(12);
    feeds.repeat(6).into_iter().for_each(|feed| _ = fleet.publish_post(author, feed, 16_000));
    fleet.wait_until_saved(author);
    fleet.network.run_for(MINUTE);
    (fleet, author, feeds)
}

fn count_copies(fleet: &mut Fleet, relays: impl Iterator<Item = usize>, feed: &TangleId) -> usize {
    relays.filter(|&index| fleet.get_post_count(index, feed) > 0).count()
}

#[test]
fn an_absence_of_five_seconds_costs_only_the_posts_of_that_time() {
    let (mut fleet, author, feeds) = start_with_large_feeds();
    let feeds: Vec<_> = feeds.into_iter().filter(|feed| fleet.rank_relays(feed)[..3].contains(&0)).collect();
    fleet.kill_relay(0);
    let earlier_count = fleet.sum_statuses(|status| status.committed_post_count);
    feeds.iter().cycle().take(6).for_each(|&feed| _ = fleet.publish_post(author, feed, 200));
    fleet.wait_until_saved(author);
    fleet.network.run_for(Duration::from_secs(5));
    fleet.start_relay(0);
    fleet.network.run_for(MINUTE);
    assert_eq!(fleet.get_status(0).committed_post_count, 6);
    assert_eq!(fleet.sum_statuses(|status| status.committed_post_count) - earlier_count, 3 * 6);
}

#[test]
fn large_tangles_get_a_third_copy_after_15_minutes_which_a_restart_does_not_repeat() {
    let (mut fleet, author, feeds) = start_with_large_feeds();
    let feed = *feeds.iter().find(|feed| fleet.rank_relays(feed)[..3].contains(&0)).unwrap();
    fleet.kill_relay(0);
    fleet.network.run_for(14 * MINUTE);
    assert_eq!(count_copies(&mut fleet, 1..6, &feed), 2);
    assert!(fleet.sum_statuses(|status| status.under_replicated_count) > 0);
    fleet.network.run_for(2 * MINUTE);
    assert_eq!(count_copies(&mut fleet, 1..6, &feed), 3);

    (1..6).for_each(|index| fleet.kill_relay(index));
    (1..6).for_each(|index| fleet.start_relay(index));
    fleet.network.run_for(Duration::from_secs(5));
    assert_eq!(fleet.sum_statuses(|status| status.under_replicated_count), 0);
    fleet.publish_post(author, feed, 200);
    fleet.network.run_for(Duration::from_secs(5));
    assert_eq!(fleet.sum_statuses(|status| status.committed_post_count), 3);
}

#[test]
fn an_interrupted_refill_shows_what_is_left_and_fetches_only_that() {
    let mut fleet = Fleet::start(3);
    fleet.fill_relays(600);
    fleet.wipe_relay(0);
    fleet.start_relay(0);
    fleet.wait_until(|fleet| fleet.get_node(0).get_store().get_last_sequence() >= 600);
    let status = fleet.get_status(0);
    assert_eq!(status.committed_post_count + status.pending_repair_post_count, 1200);
    fleet.kill_relay(0);
    fleet.start_relay(0);
    let stored_count = fleet.get_node(0).get_store().get_last_sequence();
    assert!((600..1200).contains(&stored_count));
    fleet.wait_until(|fleet| fleet.get_node(0).find_problem().is_none());
    assert_eq!(fleet.get_status(0).committed_post_count, 1200 - stored_count);
}

#[test]
fn a_tangle_with_a_single_copy_does_not_wait() {
    let (mut fleet, _, feeds) = start_with_large_feeds();
    let ranked = fleet.rank_relays(&feeds[0]);
    ranked[..2].iter().for_each(|&home| fleet.kill_relay(home));
    fleet.network.run_for(Duration::from_secs(2));
    assert_eq!(count_copies(&mut fleet, ranked[2..].iter().copied(), &feeds[0]), 3);
}

#[test]
fn a_relay_that_returns_gets_the_new_posts_of_the_tangles_whose_first_substitute_it_is() {
    let mut fleet = Fleet::start(7);
    fleet.fill_relays(100);
    (0..2).for_each(|index| fleet.kill_relay(index));
    fleet.network.run_for(MINUTE);
    fleet.network.set_extra_delay(fleet.hosts[1], Duration::from_secs(5));
    fleet.start_relay(1);
    fleet.network.run_for(MINUTE);
    fleet.network.heal_links();
    fleet.network.run_for(MINUTE);
    for index in 0..100 {
        let home = fleet.rank_relays(&get_tangle(index)).into_iter().find(|&home| home != 0).unwrap();
        fleet.insert_posts(home, create_posts(index, &[2]));
    }
    fleet.network.run_for(Duration::from_secs(5));
    for tangle in (0..100).map(get_tangle) {
        assert_eq!((1..7).filter(|&index| fleet.get_post_count(index, &tangle) == 3).count(), 3);
        assert_eq!(count_copies(&mut fleet, 1..7, &tangle), 3);
    }
}

/// Kills one home of the returned feed, and shuts another down. Also returns the other relays.
fn stop_two_homes() -> (Fleet, TangleId, Vec<usize>) {
    let (mut fleet, _, feeds) = start_with_large_feeds();
    let ranked = fleet.rank_relays(&feeds[0]);
    fleet.kill_relay(ranked[0]);
    fleet.network.call_node(fleet.hosts[ranked[1]], |node: &mut RelayNode, _, io| node.announce_shutdown(io));
    fleet.network.run_for(Duration::from_millis(50));
    fleet.kill_relay(ranked[1]);
    (fleet, feeds[0], ranked[2..].to_vec())
}

#[test]
fn a_clean_shutdown_beside_an_absent_home_delays_no_copy() {
    let (mut fleet, feed, relays) = stop_two_homes();
    fleet.network.run_for(Duration::from_secs(1));
    assert!(count_copies(&mut fleet, relays.iter().copied(), &feed) >= 2);
    fleet.wait_until(|fleet| count_copies(fleet, relays.iter().copied(), &feed) == 3);
}

/// An expected failure: the third copy starts before the 10 s that a restart may take.
#[test]
#[should_panic(expected = "the third copy is not deferred")]
fn a_clean_shutdown_defers_the_third_copy() {
    let (mut fleet, feed, relays) = stop_two_homes();
    fleet.network.run_for(Duration::from_secs(8));
    assert!(count_copies(&mut fleet, relays.into_iter(), &feed) < 3, "the third copy is not deferred");
}

#[test]
fn a_relay_drains_with_a_full_disk_and_while_another_is_absent() {
    for is_full in [false, true] {
        let mut fleet = Fleet::start(6);
        fleet.fill_relays(40);
        let held: Vec<_> = (0..40).map(get_tangle).filter(|tangle| fleet.get_post_count(0, tangle) > 0).collect();
        fleet.kill_relay(5);
        if is_full {
            fleet.disks[0].set_capacity(Some(0));
        }
        fleet.drain_relay(0);
        fleet.wait_until(|fleet| fleet.get_status(0).substitute_count == 0);
        assert!(!held.is_empty() && held.iter().all(|tangle| count_copies(&mut fleet, 1..5, tangle) == 3));
    }
}

/// Checks the cost of a lost relay and of an added one, in a fleet whose relays hold `share_count` tangles each.
fn check_cost_of_changes(relay_count: usize, share_count: usize) {
    let mut fleet = Fleet::start(relay_count);
    fleet.fill_relays(relay_count * share_count / 3);
    let shared_count = 2 * fleet.get_status(0).tangle_count;
    let mut measure_change = |name: &str, change: fn(&mut Fleet)| {
        let read_counts = |fleet: &mut Fleet| {
            let counters: Vec<_> = (1..relay_count).map(|index| fleet.get_status(index).counters).collect();
            let visit_count = counters.iter().map(|found| found.scanned_tangle_count).sum();
            [visit_count, counters.iter().map(|found| found.offer_count).sum(), fleet.network.get_step_count()]
        };
        let before = read_counts(&mut fleet);
        change(&mut fleet);
        fleet.network.run_for(Duration::from_secs(8));
        let after = read_counts(&mut fleet);
        let counts = [0, 1, 2].map(|index| after[index] - before[index]);
        eprintln!("{name} of one of {relay_count} relays: visits, offers and simulated events are {counts:?}");
        counts
    };
    measure_change("no change", |_| {});
    let [visit_count, offer_count, _] = measure_change("loss", |fleet| fleet.kill_relay(0));
    assert!((shared_count..=2 * shared_count).contains(&visit_count) && offer_count == 0);
    let [visit_count, offer_count, _] = measure_change("return", |fleet| fleet.start_relay(0));
    assert!(visit_count <= 3 * shared_count && (shared_count..=2 * shared_count).contains(&offer_count));
    let [visit_count, offer_count, _] = measure_change("addition", |fleet| _ = fleet.add_relay());
    let drain_counts = measure_change("drain", |fleet| fleet.drain_relay(0));
    let moved_count = fleet.get_status(relay_count).tangle_count;
    assert!((moved_count..=8 * moved_count).contains(&offer_count), "{moved_count} tangles moved");
    // Three holders visit a moved tangle for the change, for the new home's inventory and once the epoch has settled.
    assert!(visit_count <= 12 * moved_count && drain_counts[0] <= 6 * shared_count, "{moved_count} tangles moved");
}

#[test]
fn a_change_of_one_relay_costs_in_proportion_to_its_share() {
    check_cost_of_changes(20, 300);
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn measure_changes_among_200_relays() {
    check_cost_of_changes(200, 300);
}

#[test]
#[ignore = "a measurement that takes minutes and several gigabytes"]
fn measure_changes_among_1000_relays() {
    check_cost_of_changes(1000, 30);
}
