//! Substitutes, handoff and anti-entropy.

use std::time::Duration;

use crate::fleet::{Fleet, create_posts, get_tangle};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn relays_converge_in_time_after_an_outage_of_ten_minutes() {
    for is_one_way in [false, true] {
        let mut fleet = Fleet::start(6);
        if is_one_way {
            let (senders, receivers) = (fleet.hosts[..3].to_vec(), fleet.hosts[3..].to_vec());
            fleet.network.cut_links(
                senders.iter().flat_map(|&sender| receivers.iter().map(move |&receiver| (sender, receiver))),
            );
        } else {
            fleet.partition_relays(&[0, 1, 2]);
        }
        for index in 0..30 {
            fleet.insert_posts(0, create_posts(index, &[1]));
            fleet.insert_posts(5, create_posts(index, &[2]));
        }
        fleet.network.run_for(10 * MINUTE);
        assert!((0..6).all(|index| fleet.get_status(index).tangle_count == 30), "each side keeps three copies");
        fleet.network.heal_links();
        let homes: Vec<_> = (0..30).map(get_tangle).map(|tangle| (tangle, fleet.rank_relays(&tangle))).collect();
        fleet.wait_until(|fleet| {
            homes.iter().all(|(tangle, ranked)| {
                ranked.iter().map(|&index| fleet.get_post_count(index, tangle)).eq([3, 3, 3, 0, 0, 0])
            })
        });
    }
}

#[test]
fn a_substitute_keeps_its_copy_until_all_three_homes_have_it() {
    let (mut fleet, tangle) = (Fleet::start(4), get_tangle(0));
    let [first, second, third, substitute] = fleet.rank_relays(&tangle)[..] else { unreachable!() };
    fleet.kill_relay(first);
    fleet.insert_posts(second, create_posts(0, &[1]));
    fleet.network.run_for(Duration::from_secs(10));
    fleet.wait_until(|fleet| fleet.get_post_count(substitute, &tangle) == 2);
    // The first home returns and is reachable, but cannot store anything.
    fleet.start_relay(first);
    fleet.disks[first].set_capacity(Some(0));
    fleet.assert_during(2 * MINUTE, |fleet| fleet.get_post_count(substitute, &tangle) == 2);
    fleet.disks[first].set_capacity(None);
    fleet.wait_until(|fleet| fleet.get_post_count(substitute, &tangle) == 0);
    assert!([first, second, third].iter().all(|&home| fleet.get_post_count(home, &tangle) == 2));
}

#[test]
fn differing_views_converge_and_do_not_copy_a_tangle_over_and_over() {
    let (mut fleet, tangle) = (Fleet::start(4), get_tangle(0));
    let [first, second, third, substitute] = fleet.rank_relays(&tangle)[..] else { unreachable!() };
    let hosts = (fleet.hosts[first], fleet.hosts[second]);
    fleet.network.cut_links([hosts, (hosts.1, hosts.0)]);
    for label in 1..=20 {
        fleet.insert_posts(if label % 2 == 0 { first } else { second }, create_posts(0, &[label]));
        fleet.wait_until(|fleet| {
            [first, second, third].iter().all(|&home| fleet.get_post_count(home, &tangle) == label as u32 + 1)
        });
        fleet.network.run_for(Duration::from_secs(5));
    }
    fleet.network.run_for(5 * MINUTE);
    assert_eq!(fleet.get_status(substitute).committed_post_count, 21);
    assert!((0..4).all(|index| fleet.get_status(index).channel_count == 0));
}

#[test]
fn anti_entropy_restores_a_copy_that_vanished_without_any_event() {
    let (mut fleet, tangle) = (Fleet::start(3), get_tangle(0));
    fleet.insert_posts(0, create_posts(0, &[1]));
    fleet.network.run_for(2 * MINUTE);
    fleet.get_node(2).get_store_mut().drop_tangle(&tangle).unwrap();
    fleet.assert_during(7 * MINUTE, |fleet| fleet.get_post_count(2, &tangle) == 0);
    fleet.network.run_for(2 * MINUTE);
    assert_eq!(fleet.get_post_count(2, &tangle), 2);
}

#[test]
fn a_restart_copies_nothing_that_the_homes_already_have() {
    let mut fleet = Fleet::start(8);
    for index in 0..200 {
        let home = fleet.rank_relays(&get_tangle(index))[0];
        fleet.insert_posts(home, create_posts(index, &[1]));
    }
    fleet.network.run_for(2 * MINUTE);
    (0..8).for_each(|index| fleet.kill_relay(index));
    for index in 0..8 {
        fleet.start_relay(index);
        fleet.network.run_for(Duration::from_secs(1));
    }
    fleet.network.run_for(MINUTE);
    let statuses: Vec<_> = (0..8).map(|index| fleet.get_status(index)).collect();
    assert_eq!(statuses.iter().map(|status| status.tangle_count).sum::<u64>(), 600);
    assert!(statuses.iter().all(|status| status.committed_post_count == 0), "{statuses:?}");
}

#[test]
fn a_relay_heals_in_time_while_more_relays_are_silent_than_it_dials_at_once() {
    let mut fleet = Fleet::start(80);
    (30..80).for_each(|index| fleet.network.set_paused(fleet.hosts[index], true));
    fleet.partition_relays(&[0]);
    fleet.network.run_for(MINUTE);
    assert_eq!(fleet.get_status(0).connected_relay_count, 1);
    fleet.network.heal_links();
    fleet.wait_until(|fleet| fleet.get_status(0).connected_relay_count == 30);
}

#[test]
fn a_short_partition_copies_few_idle_tangles_and_delays_no_new_post() {
    const TANGLE_COUNT: usize = 3000;
    let mut fleet = Fleet::start(10);
    for index in 0..TANGLE_COUNT {
        let home = fleet.rank_relays(&get_tangle(index))[0];
        fleet.insert_posts(home, create_posts(index, &[1]));
    }
    fleet.network.run_for(MINUTE);
    fleet.partition_relays(&[0, 1, 2]);
    fleet.network.run_for(Duration::from_secs(5));
    // Unlimited, each relay of the minority would take about 1,200 copies.
    let copy_count = fleet.get_status(0).substitute_count;
    assert!((1..400).contains(&copy_count), "{copy_count}");
    let tangle = get_tangle(0);
    fleet.insert_posts(0, create_posts(0, &[2]));
    fleet.network.run_for(Duration::from_secs(1));
    assert!((0..3).all(|index| fleet.get_post_count(index, &tangle) >= 2));
    fleet.network.heal_links();
    let homes = fleet.rank_relays(&tangle);
    fleet.wait_until(|fleet| homes[..3].iter().all(|&home| fleet.get_post_count(home, &tangle) == 3));
    fleet.network.run_for(MINUTE);
    assert_eq!((0..10).map(|index| fleet.get_status(index).tangle_count).sum::<u64>(), 3 * TANGLE_COUNT as u64);
}

/// Each side writes to every tangle. After healing, only the homes have a use for the other side's posts. Substitutes
/// still get some while the peer connections heal one by one.
#[test]
fn substitutes_store_little_more_after_a_partition_heals() {
    const TANGLE_COUNT: usize = 400;
    // Replica channels outlast the last post by 30 s, so they are still open in the first case.
    for idle_time in [Duration::from_secs(5), MINUTE] {
        let mut fleet = Fleet::start(10);
        let tangles: Vec<_> = (0..TANGLE_COUNT).map(get_tangle).collect();
        fleet.partition_relays(&[0, 1, 2]);
        fleet.network.run_for(Duration::from_secs(15));
        for (index, tangle) in tangles.iter().enumerate() {
            let homes = fleet.rank_relays(tangle);
            let find_writer = |is_minority| *homes.iter().find(|&&relay| (relay < 3) == is_minority).unwrap();
            fleet.insert_posts(find_writer(true), create_posts(index, &Vec::from_iter(1..=5)));
            fleet.insert_posts(find_writer(false), create_posts(index, &Vec::from_iter(6..=25)));
        }
        fleet.network.run_for(idle_time);
        let homes: Vec<_> = tangles.iter().map(|tangle| fleet.rank_relays(tangle)[..3].to_vec()).collect();
        let count_commits = |fleet: &mut Fleet| (0..10).map(|relay| fleet.get_status(relay).committed_post_count).sum();
        let count_home_posts = |fleet: &mut Fleet| -> u64 {
            let copies =
                tangles.iter().zip(&homes).flat_map(|(tangle, homes)| homes.iter().map(move |home| (tangle, home)));
            copies.map(|(tangle, &home)| u64::from(fleet.get_post_count(home, tangle))).sum()
        };
        let expected_count = 3 * 26 * TANGLE_COUNT as u64;
        let (commit_count, missing_count): (u64, _) =
            (count_commits(&mut fleet), expected_count - count_home_posts(&mut fleet));

        fleet.network.heal_links();
        fleet.network.run_for(crate::fleet::CONVERGENCE_TIMEOUT);
        assert_eq!(count_home_posts(&mut fleet), expected_count);
        fleet.network.run_for(MINUTE);
        let statuses: Vec<_> = (0..10).map(|relay| fleet.get_status(relay)).collect();
        assert!(statuses.iter().all(|status| status.substitute_count == 0 && status.channel_count == 0));
        let wasted_count = count_commits(&mut fleet) - commit_count - missing_count;
        eprintln!("after {idle_time:?}: the homes needed {missing_count} posts, and substitutes stored {wasted_count}");
        assert!(wasted_count < missing_count, "{wasted_count} of {missing_count}");
    }
}

#[test]
fn the_channel_of_an_empty_tangle_to_a_substitute_ends_once_its_homes_return() {
    let (mut fleet, tangle) = (Fleet::start(4), get_tangle(0));
    let [second, third, substitute] = [1, 2, 3];
    let key = fleet.keys[substitute];
    fleet.change_roster(|relays| relays.iter_mut().filter(|relay| relay.key == key).for_each(|relay| relay.weight = 1));
    let follower = fleet.start_follower(&[]);
    fleet.network.cut_links([second, third, substitute].map(|index| (follower, fleet.hosts[index])));
    fleet.network.run_for(Duration::from_secs(40));
    [second, third].into_iter().for_each(|index| fleet.kill_and_exclude_relay(index));
    fleet.network.run_for(Duration::from_secs(40));
    // A home that awaits an inventory opens channels for a new tangle that a device reads.
    fleet.network.set_extra_delay(fleet.hosts[substitute], Duration::from_millis(600));
    fleet.change_roster(|_| {});
    fleet.call_device(follower, |node, now| node.follow_feed(now, tangle)).unwrap();
    fleet.network.run_for(Duration::from_secs(5));
    fleet.network.heal_links();
    assert!(fleet.get_status(substitute).channel_count > 0);
    fleet.set_online(follower, false);
    fleet.network.run_for(Duration::from_secs(1));
    [second, third].into_iter().for_each(|index| fleet.start_relay(index));
    fleet.network.run_for(Duration::from_secs(10));
    assert_eq!(fleet.get_status(substitute).channel_count, 0);
}
