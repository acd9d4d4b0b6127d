//! Which dead relays may have the only copy of something saved.

use std::time::Duration;

use crate::fleet::{Fleet, create_posts, create_relay_info};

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

/// Two homes save a file and stop. The third one has the post, and perhaps not yet the file.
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
        homes[..2].iter().for_each(|&index| fleet.kill_relay(index));
        fleet.network.run_for(Duration::from_secs(20));
        assert_eq!(is_irreplaceable(&mut fleet, homes[0]), expected);
        fleet.remove_relay(homes[0]);
        fleet.network.run_for(Duration::from_secs(5));
        assert_eq!(is_irreplaceable(&mut fleet, homes[1]), expected);
    }
}
