//! Roster changes through the fleet log, weights, and rosters that a relay must not take.

use tangle_core::{KeyChange, OperatorKeys, SecretKey, SignedRoster};
use tangle_relay::{RelayNode, list_homes};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet, create_key, create_relay_info, get_tangle};

impl Fleet {
    fn find_leader(&mut self) -> usize {
        let key = self.get_status(0).fleet.unwrap().leader.unwrap();
        self.keys.iter().position(|found| *found == key).unwrap()
    }

    fn propose_roster(&mut self, index: usize, roster: &SignedRoster) {
        let propose =
            |node: &mut RelayNode, now, io: &mut dyn tangle_sync::Io| node.propose_roster(now, io, roster.clone());
        self.network.call_node(self.hosts[index], propose).unwrap();
    }

    fn is_roster_adopted(&mut self, index: usize, roster: &SignedRoster) -> bool {
        let offer =
            |node: &mut RelayNode, now, io: &mut dyn tangle_sync::Io| node.offer_roster(now, io, roster.clone());
        self.network.call_node(self.hosts[index], offer).unwrap()
    }

    fn assert_roster(&mut self, expected: &SignedRoster) {
        self.network.run_for(CONVERGENCE_TIMEOUT);
        for index in 0..self.hosts.len() {
            let node = self.get_node(index);
            assert_eq!((node.get_roster(), node.find_problem()), (expected, None));
        }
    }
}

#[test]
fn the_log_takes_only_the_first_successor_of_its_roster() {
    for relay_count in [1, 2, 3, 9] {
        let mut fleet = Fleet::start(relay_count);
        let [first, second] = [200, 4000].map(|weight| fleet.sign_successor(|relays| relays[0].weight = weight));
        let leader = fleet.find_leader();
        fleet.propose_roster(leader, &first);
        fleet.network.run_for(std::time::Duration::from_micros(100));
        fleet.propose_roster(leader, &second);
        fleet.assert_roster(&first);
        // This one has the next version, and the other predecessor.
        fleet.roster = second;
        fleet.propose_roster(leader, &fleet.sign_successor(|_| {}));
        fleet.assert_roster(&first);
    }
}

#[test]
fn a_proposal_to_a_leader_that_is_cut_off_changes_no_roster() {
    let mut fleet = Fleet::start(5);
    let [lost, kept] = [200, 4000].map(|weight| fleet.sign_successor(|relays| relays[0].weight = weight));
    let former_leader = fleet.find_leader();
    fleet.partition_relays(&[former_leader]);
    fleet.propose_roster(former_leader, &lost);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    assert_eq!(fleet.get_node(former_leader).get_roster().roster.version, 1);
    (0..5).for_each(|index| fleet.propose_roster(index, &kept));
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.network.heal_links();
    fleet.assert_roster(&kept);
}

#[test]
fn a_new_weight_moves_copies_to_the_new_homes_alone() {
    const TANGLE_COUNT: usize = 60;
    let mut fleet = Fleet::start(7);
    fleet.fill_relays(TANGLE_COUNT);
    let mut copy_counts = Vec::new();
    for weight in [20_000, 1] {
        fleet.change_roster(|relays| relays[0].weight = weight);
        fleet.wait_until(|fleet| {
            fleet.sum_statuses(|status| status.substitute_count + status.under_replicated_count) == 0
        });
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        for tangle in (0..TANGLE_COUNT).map(get_tangle) {
            for key in list_homes(&fleet.roster.roster, &tangle.0) {
                fleet.wait_until_current(fleet.keys.iter().position(|found| *found == key).unwrap(), &tangle, 2);
            }
        }
        assert_eq!(fleet.sum_statuses(|status| status.tangle_count), 3 * TANGLE_COUNT as u64);
        copy_counts.push(fleet.get_status(0).tangle_count);
    }
    assert!(copy_counts[0] > 55 && copy_counts[1] == 0, "{copy_counts:?}");
}

#[test]
fn relays_take_no_summary_and_no_roster_from_a_replaced_key() {
    let mut fleet = Fleet::start(3);
    let (first_key, second_key) = (create_key(2, 0), SecretKey::from_bytes([7; 32]));
    let forged = fleet.sign_successor(|relays| relays.push(create_relay_info(3)));
    assert!(!fleet.is_roster_adopted(0, &forged.create_summary()));
    let mut roster = fleet.sign_successor(|_| {}).roster;
    let keys = OperatorKeys { operator_key: second_key.public_key(), backup_key: None };
    roster.extension.as_mut().unwrap().key_changes.push(KeyChange::sign(&[], keys, &first_key));
    let replaced = SignedRoster::sign_with_keys(roster, &second_key, &first_key).unwrap();
    assert!(fleet.is_roster_adopted(0, &replaced));
    fleet.roster = forged;
    assert!(!fleet.is_roster_adopted(0, &fleet.sign_successor(|_| {})));
    fleet.assert_roster(&replaced);
}

#[test]
fn relays_refuse_a_longer_fork_that_lacks_their_addition_until_it_is_merged() {
    let mut fleet = Fleet::start(4);
    let base_roster = fleet.roster.clone();
    fleet.partition_relays(&[0, 1]);
    let added = fleet.add_stopped_relay(&[0, 1]);
    let shorter = std::mem::replace(&mut fleet.roster, base_roster);
    (0..2).for_each(|_| fleet.change_roster_on(&[2, 3], |_| {}));
    fleet.network.heal_links();
    fleet.start_relay(added);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    assert_eq!(fleet.get_node(0).get_roster(), &shorter);
    let merged = fleet.roster.roster.merge_forks(&[shorter.roster]).unwrap();
    let merged = SignedRoster::sign(merged, &create_key(2, 0)).unwrap();
    assert!(fleet.is_roster_adopted(0, &merged));
    fleet.assert_roster(&merged);
}
