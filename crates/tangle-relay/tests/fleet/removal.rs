//! Which dead relays may have the only copy of something saved.

use std::time::Duration;

use tangle_virtual::NetworkOptions;

use crate::fleet::{EXCLUSION_TIME, Fleet, create_posts, create_relay_info, get_tangle};

fn is_irreplaceable(fleet: &mut Fleet, index: usize) -> bool {
    let key = create_relay_info(index).key;
    fleet.sum_statuses(|status| status.details.irreplaceable_relays.contains(&key).into()) > 0
}

/// Relays 0 and 2 save a post while 1 is down. Then 2 stops, and 0 keeps or loses its disk.
#[test]
fn a_dead_relay_is_irreplaceable_if_its_partner_has_a_new_disk_and_the_third_home_was_down() {
    for is_wiped in [false, true] {
        let mut fleet = Fleet::start(3);
        fleet.kill_relay(1);
        fleet.save_posts(&[0, 2], create_posts(0, &[1]));
        fleet.kill_relay(2);
        match is_wiped {
            true => fleet.wipe_relay(0),
            false => fleet.kill_relay(0),
        }
        (0..2).for_each(|index| fleet.start_relay(index));
        fleet.drain_relay(2);
        fleet.network.run_for(Duration::from_secs(20));
        assert_eq!(is_irreplaceable(&mut fleet, 2), is_wiped);
    }
}

/// Two homes save a file and stop, one after the other. The third one has the post, and perhaps not yet the file.
#[test]
fn dead_relays_are_irreplaceable_if_their_file_had_not_reached_the_third_home() {
    for (delay, expected) in [(Duration::from_millis(500), true), (Duration::from_secs(10), false)] {
        let mut fleet = Fleet::start(6);
        let (author, feeds) = fleet.start_author(1);
        let mut homes = fleet.rank_relays(&feeds[0])[..3].to_vec();
        homes.sort_by_key(|&index| fleet.get_status(index).connection_count == 0);
        fleet.limit_bandwidth(homes[2]);
        fleet.publish_file(author, feeds[0]);
        fleet.wait_until_saved(author);
        fleet.set_online(author, false);
        fleet.network.run_for(delay);
        for &index in &homes[..2] {
            fleet.kill_relay(index);
            fleet.network.run_for(delay);
        }
        fleet.network.run_for(Duration::from_secs(20));
        assert_eq!(is_irreplaceable(&mut fleet, homes[0]), expected);
        fleet.remove_relay(homes[0]);
        fleet.network.run_for(Duration::from_secs(5));
        assert_eq!(is_irreplaceable(&mut fleet, homes[1]), expected);
    }
}

/// Relays 0 and 2 share a zone, and save a tangle that no other relay has. A third zone then separates them as homes.
#[test]
fn a_dead_relay_stays_irreplaceable_after_a_relay_is_added_in_a_new_zone() {
    for is_wiped in [false, true] {
        let mut fleet = Fleet::create_with(5, 2, NetworkOptions::default());
        fleet.start_relays();
        let has_homes =
            |&index: &usize| [0, 2].iter().all(|home| fleet.rank_relays(&get_tangle(index))[..3].contains(home));
        let tangle_index = (0..).find(has_homes).unwrap();
        fleet.partition_relays(&[0, 2]);
        fleet.network.run_for(Duration::from_secs(8));
        fleet.save_posts(&[0, 2], create_posts(tangle_index, &[1]));
        fleet.kill_relay(2);
        match is_wiped {
            true => fleet.wipe_relay(0),
            false => fleet.kill_relay(0),
        }
        fleet.network.heal_links();
        let added = fleet.add_relay();
        fleet.change_roster(|relays| relays[added].zone = "third".to_owned());
        fleet.network.run_for(Duration::from_secs(8));
        fleet.start_relay(0);
        fleet.network.run_for(Duration::from_secs(8));
        fleet.drain_relay(2);
        fleet.network.run_for(Duration::from_secs(20));
        assert_eq!(is_irreplaceable(&mut fleet, 2), is_wiped);
    }
}

/// The two removed relays were never included, so they have saved nothing with the dead one.
#[test]
fn a_dead_relay_stays_replaceable_after_two_relays_that_never_ran_are_removed() {
    let mut fleet = Fleet::start(4);
    let (author, _) = fleet.start_author(120);
    fleet.set_online(author, false);
    fleet.kill_relay(3);
    fleet.network.run_for(Duration::from_secs(8));
    let added_relays = [(); 2].map(|()| fleet.add_stopped_relay(&[0, 1, 2]));
    added_relays.into_iter().for_each(|index| fleet.remove_relay(index));
    fleet.network.run_for(Duration::from_secs(8));
    (0..3).for_each(|index| fleet.kill_relay(index));
    (0..3).for_each(|index| fleet.start_relay(index));
    fleet.set_online(author, true);
    fleet.network.run_for(Duration::from_secs(20));
    assert!(fleet.get_device(author).is_current());
    assert!(!is_irreplaceable(&mut fleet, 3));
}

/// The two added relays cannot vouch for each other. They have saved nothing with the dead one.
#[test]
fn a_dead_relay_stays_replaceable_after_two_concurrent_additions() {
    for zone_count in [1, 2] {
        let mut fleet = Fleet::create_with(5, zone_count, NetworkOptions::default());
        fleet.start_relays();
        fleet.kill_relay(0);
        fleet.network.run_for(Duration::from_secs(8));
        let added_relays = [(); 2].map(|()| fleet.add_stopped_relay(&[1, 2, 3, 4]));
        added_relays.into_iter().for_each(|index| fleet.start_relay(index));
        fleet.network.run_for(Duration::from_secs(8));
        fleet.drain_relay(0);
        fleet.network.run_for(Duration::from_secs(20));
        assert!(!is_irreplaceable(&mut fleet, 0));
    }
}

/// The added relay saves a post with relay 0 behind a partition, and keeps or loses its disk. Then a second one is added.
#[test]
fn a_dead_relay_is_irreplaceable_if_its_added_partner_has_a_new_disk() {
    for is_wiped in [false, true] {
        let mut fleet = Fleet::start(5);
        let partner = fleet.add_relay();
        fleet.network.run_for(Duration::from_secs(8));
        fleet.partition_relays(&[0, partner]);
        fleet.network.run_for(Duration::from_secs(8));
        fleet.save_posts(&[0, partner], create_posts(0, &[1]));
        fleet.kill_relay(0);
        match is_wiped {
            true => fleet.wipe_relay(partner),
            false => fleet.kill_relay(partner),
        }
        fleet.network.heal_links();
        fleet.start_relay(partner);
        fleet.add_relay();
        fleet.network.run_for(Duration::from_secs(20));
        assert_eq!(is_irreplaceable(&mut fleet, 0), is_wiped);
    }
}

/// How a relay leaves the others before it saves a post behind a partition.
#[derive(Clone, Copy, Debug)]
enum Departure {
    Cut,
    /// It stops, and starts again behind the cut.
    Restart,
}

/// Two relays are excluded one after the other, each with its checkpoint, and then save a post. One of them dies.
#[test]
fn a_dead_relay_is_irreplaceable_after_a_save_of_two_excluded_relays() {
    use Departure::{Cut, Restart};
    for departures in [[Cut, Cut], [Cut, Restart], [Restart, Cut], [Restart, Restart]] {
        for partner_fate in ["absent", "wiped", "removed", "returned"] {
            let mut fleet = Fleet::start_with_run_files(7);
            for (index, departure) in departures.into_iter().enumerate() {
                if let Restart = departure {
                    fleet.kill_and_exclude_relay(index);
                }
                fleet.network.heal_links();
                fleet.partition_relays(&Vec::from_iter(0..=index));
                if let Restart = departure {
                    fleet.start_relay(index);
                }
                fleet.network.run_for(2 * EXCLUSION_TIME);
            }
            fleet.save_posts(&[0, 1], create_posts(0, &[1]));
            (0..2).for_each(|index| fleet.kill_relay(index));
            fleet.network.heal_links();
            match partner_fate {
                "wiped" => fleet.wipe_relay(1),
                "removed" => fleet.remove_relay(1),
                _ => {}
            }
            if ["wiped", "returned"].contains(&partner_fate) {
                fleet.start_relay(1);
            }
            fleet.drain_relay(0);
            // The record outlasts the relays that saw the partition.
            for index in 2..7 {
                fleet.network.run_for(EXCLUSION_TIME);
                fleet.kill_relay(index);
                fleet.start_relay(index);
            }
            fleet.network.run_for(2 * EXCLUSION_TIME);
            let expected = partner_fate != "returned";
            assert_eq!(is_irreplaceable(&mut fleet, 0), expected, "{departures:?}, {partner_fate}");
        }
    }
}

/// The others saw the second relay stop, and its run file shows that it reached no excluded relay.
#[test]
fn a_silent_relay_stays_replaceable_after_another_gets_a_new_disk() {
    for keeps_run_file in [true, false] {
        let mut fleet = Fleet::start_with_run_files(5);
        fleet.partition_relays(&[0]);
        fleet.network.run_for(2 * EXCLUSION_TIME);
        fleet.wipe_relay(1);
        if !keeps_run_file {
            fleet.run_records.insert(1, Default::default());
        }
        fleet.network.run_for(2 * EXCLUSION_TIME);
        assert!(!is_irreplaceable(&mut fleet, 0));
        fleet.start_relay(1);
        fleet.network.run_for(2 * EXCLUSION_TIME);
        assert_eq!(is_irreplaceable(&mut fleet, 0), !keeps_run_file);
    }
}
