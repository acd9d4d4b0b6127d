//! Which disks count as kept: new, wiped and rolled-back ones do not.

use std::sync::Arc;
use std::time::Duration;

use tangle_relay::RelayNode;
use tangle_store::{Disk, FileName};

use crate::fleet::{Fleet, create_posts, get_tangle};

/// Relay 1 misses a post that 0 and 2 save. Then 0 is wiped while 2 is down.
#[test]
fn a_wiped_relay_and_one_that_was_away_are_not_current_without_the_third() {
    let (mut fleet, tangle) = (Fleet::start(3), get_tangle(0));
    fleet.save_posts(&[0, 1, 2], create_posts(0, &[1]));
    fleet.kill_relay(1);
    fleet.save_posts(&[0, 2], create_posts(0, &[1, 2]));
    fleet.kill_relay(2);
    fleet.wipe_relay(0);
    (0..2).for_each(|index| fleet.start_relay(index));
    fleet.assert_never_current(&[0, 1], &tangle);
    fleet.start_relay(2);
    fleet.wait_until_current(0, &tangle, 3);
}

#[test]
fn a_wiped_relay_keeps_its_disk_once_it_has_refilled_from_a_current_one() {
    let (mut fleet, tangle) = (Fleet::start_with_run_files(3), get_tangle(0));
    fleet.save_posts(&[0, 1, 2], create_posts(0, &[1]));
    fleet.kill_and_exclude_relay(2);
    fleet.wipe_relay(0);
    fleet.start_relay(0);
    fleet.network.run_for(Duration::from_secs(5));
    (0..2).for_each(|index| fleet.kill_relay(index));
    (0..2).for_each(|index| fleet.start_relay(index));
    fleet.wait_until_current(0, &tangle, 2);
}

/// The first two homes save a post that the third misses. The first is rolled back while the second is down, and
/// only the fourth relay remembers its progress.
#[test]
fn a_rolled_back_disk_is_detected_by_another_relays_memory() {
    for (restarts_witness, grows_again) in [(false, false), (true, false), (false, true)] {
        let (mut fleet, tangle) = (Fleet::start(5), get_tangle(0));
        let [first, second, third, witness, other] = fleet.rank_relays(&tangle)[..] else { unreachable!() };
        fleet.save_posts(&[first, second, third], create_posts(0, &[1]));
        let snapshot = fleet.disks[first].copy_contents();
        // The witness cannot write, so it holds no substitute copy that would hide the rollback.
        [third, other].into_iter().for_each(|index| fleet.kill_relay(index));
        fleet.disks[witness].set_failing_calls(0..u64::MAX);
        fleet.save_posts(&[first, second], create_posts(0, &[1, 2]));
        [first, second].into_iter().for_each(|index| fleet.kill_relay(index));
        fleet.disks[witness].set_failing_calls(0..0);
        fleet.network.run_for(Duration::from_secs(2));
        fleet.disks[first] = Arc::new(snapshot);
        if restarts_witness {
            fleet.kill_relay(witness);
            fleet.start_relay(witness);
        }
        if grows_again {
            fleet.partition_relays(&[first]);
            fleet.start_relay(first);
            fleet.save_posts(&[first], create_posts(1, &[1, 2, 3, 4]));
            fleet.kill_relay(first);
            fleet.network.heal_links();
        }
        [first, third].into_iter().for_each(|index| fleet.start_relay(index));
        fleet.assert_never_current(&[first, third], &tangle);
        assert_eq!(fleet.get_status(first).counters.rollback_count, 1);

        [second, other].into_iter().for_each(|index| fleet.start_relay(index));
        fleet.wait_until_current(first, &tangle, 3);
        fleet.wait_until(|fleet| fleet.get_status(first).is_store_complete);
    }
}

#[test]
fn a_new_network_without_its_third_relay_is_current_after_the_operators_bootstrap() {
    let (mut fleet, tangle) = (Fleet::create(3), get_tangle(0));
    (0..2).for_each(|index| fleet.start_relay(index));
    fleet.assert_never_current(&[0, 1], &tangle);
    for index in 0..2 {
        fleet
            .network
            .call_node(fleet.hosts[index], RelayNode::bootstrap_disk as fn(&mut _, _, &mut dyn tangle_sync::Io));
    }
    (0..2).for_each(|index| fleet.wait_until_current(index, &tangle, 0));
}

#[test]
fn a_relay_refuses_the_bootstrap_if_an_unreachable_one_has_reported_posts() {
    let mut fleet = Fleet::create(4);
    (0..3).for_each(|index| fleet.start_relay(index));
    fleet.network.run_for(Duration::from_secs(1));
    fleet.save_posts(&[0, 1, 2], create_posts(0, &[1]));
    fleet.kill_relay(2);
    fleet.network.run_for(Duration::from_secs(1));
    fleet.network.call_node(fleet.hosts[0], RelayNode::bootstrap_disk as fn(&mut _, _, &mut dyn tangle_sync::Io));
    assert!(!fleet.get_status(0).is_store_complete);
}

/// After a crash, damage to the last commit looks like an interrupted write.
#[test]
fn a_disk_whose_last_commit_is_unreadable_does_not_count_as_kept() {
    for is_damaged in [false, true] {
        let mut fleet = Fleet::start(3);
        fleet.save_posts(&[0, 1, 2], create_posts(0, &[1]));
        fleet.kill_relay(0);
        if is_damaged {
            let bytes = fleet.disks[0].read_to_end(FileName::Segment(1), 0).unwrap();
            let offset = bytes.iter().rposition(|byte| *byte != 0).unwrap();
            fleet.disks[0].corrupt_byte(FileName::Segment(1), offset as u64).unwrap();
        }
        fleet.start_relay(0);
        assert_eq!(fleet.get_status(0).is_store_complete, !is_damaged);
        fleet.wait_until_current(0, &get_tangle(0), 2);
    }
}

#[test]
fn a_relay_is_not_ready_while_all_other_relays_refuse_connections() {
    let mut fleet = Fleet::start(3);
    fleet.save_posts(&[0, 1, 2], create_posts(0, &[1]));
    (1..3).for_each(|index| fleet.kill_relay(index));
    fleet.wipe_relay(0);
    fleet.start_relay(0);
    fleet.assert_during(Duration::from_secs(20), |fleet| fleet.get_node(0).find_problem().is_some());
    fleet.start_relay(1);
    fleet.wait_until(|fleet| fleet.get_node(0).find_problem().is_none());
}

/// The added relay ignores the homes' currentness until the draining relays have sent their inventories.
#[test]
fn an_added_relay_repairs_damage_from_its_voucher_delay_while_two_former_homes_drain() {
    let mut fleet = Fleet::start(4);
    let is_on_both = |index: &usize| fleet.rank_relays(&get_tangle(*index))[3] >= 2;
    let posts = create_posts((0..).find(is_on_both).unwrap(), &[1]);
    let (tangle, signature) = (posts[0].tangle(), posts[1].signature().0);
    fleet.save_posts(&fleet.rank_relays(&tangle)[..3], posts);
    (0..2).for_each(|index| fleet.drain_relay(index));
    fleet.network.run_for(Duration::from_secs(10));
    fleet.kill_relay(0);
    let added = fleet.add_relay();
    fleet.network.run_for(Duration::from_millis(500));
    let bytes = fleet.disks[added].read_to_end(FileName::Segment(1), 0).unwrap();
    let start = bytes.windows(64).position(|window| window == signature).unwrap() as u64;
    (start..start + 64).for_each(|offset| fleet.disks[added].corrupt_byte(FileName::Segment(1), offset).unwrap());
    fleet.network.call_node(fleet.hosts[added], |node: &mut RelayNode, _, _| {
        drop(node.get_store_mut().read_payloads(&tangle, 0..2, usize::MAX))
    });
    fleet.network.run_for(Duration::from_millis(500));
    assert_eq!(fleet.get_status(added).damage_count, 1);
    fleet.start_relay(0);
    fleet.wait_until(|fleet| fleet.get_status(added).is_store_complete);
    fleet.wait_until_current(added, &tangle, 2);
}
