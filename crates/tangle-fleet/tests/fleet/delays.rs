//! The fleet log while the network, the disks or the cores are slow.

use std::time::Duration;

use crate::network::{Network, STEP};

#[derive(Clone, Copy, Debug)]
enum Resource {
    Network,
    Disk,
    Cpu,
}

fn set_delay(network: &mut Network, resource: Resource, delay: Duration) {
    for host in &mut network.hosts {
        match resource {
            Resource::Network => network.message_delay = delay,
            Resource::Disk => host.write_delay = delay,
            Resource::Cpu => host.skipped_step_count = delay.as_millis() / STEP.as_millis(),
        }
    }
}

fn list_delays() -> impl Iterator<Item = (Resource, Duration)> {
    let list = |resource| [500, 2000, 5000].map(|milliseconds| (resource, Duration::from_millis(milliseconds)));
    [Resource::Network, Resource::Disk, Resource::Cpu].into_iter().flat_map(list)
}

#[test]
fn a_lost_zone_with_the_leader_is_excluded_in_a_time_that_is_proportional_to_the_delay() {
    for (resource, delay) in list_delays() {
        let mut network = Network::start(10, 5, 0);
        let zone = Vec::from_iter((network.find_leader() % 5..10).step_by(5));
        let (observer, start_time) = ((zone[0] + 1) % 5, network.now);
        set_delay(&mut network, resource, delay);
        zone.iter().for_each(|&index| network.kill_host(index));
        network.wait_until(40.0 * delay.as_secs_f64(), |network| network.list_excluded(observer) == zone);
        println!("{resource:?} {delay:?}: {:?}", network.now - start_time);
    }
}

#[test]
fn a_slow_election_among_all_relays_does_not_replace_the_log() {
    for (resource, delay) in list_delays() {
        let mut network = Network::start(5, 5, 0);
        let (leader, start_time) = (network.find_leader(), network.now);
        set_delay(&mut network, resource, delay);
        network.kill_host(leader);
        network.start_host(leader);
        network.wait_until(80.0 * delay.as_secs_f64(), Network::is_settled);
        println!("{resource:?} {delay:?}: {:?}", network.now - start_time);
        network.run_for(4.0 * delay.as_secs_f64());
        assert!(network.list_statuses().iter().all(|status| status.generation == Some(0)), "{resource:?} {delay:?}");
    }
}

#[test]
fn a_leader_stays_while_its_heartbeats_overtake_slow_writes() {
    let mut network = Network::start(5, 5, 0);
    let leader = network.find_leader();
    set_delay(&mut network, Resource::Disk, Duration::from_millis(1500));
    network.kill_host((leader + 1) % 5);
    for _ in 0..2000 {
        network.run_step();
        assert_eq!(network.get_status(leader).leader, Some(network.roster.relays[leader].key));
    }
    assert_eq!(network.list_excluded(leader), [(leader + 1) % 5]);
}

#[test]
fn a_leader_whose_disk_hangs_is_replaced() {
    let mut network = Network::start(5, 5, 0);
    let leader = network.find_leader();
    network.hosts[leader].write_delay = Duration::from_secs(3600);
    network.kill_host((leader + 1) % 5);
    network.wait_until(3.0, |network| network.list_excluded((leader + 2) % 5) == [(leader + 1) % 5]);
}

#[test]
fn a_silent_leader_is_excluded_within_three_seconds_again_after_the_delay_has_ended() {
    let mut network = Network::start(7, 7, 0);
    let first_leader = network.find_leader();
    network.message_delay = Duration::from_secs(2);
    network.kill_host(first_leader);
    network.wait_until(80.0, |network| network.list_excluded((first_leader + 1) % 7) == [first_leader]);
    network.message_delay = Duration::ZERO;
    network.start_host(first_leader);
    network.run_for(60.0);
    let leader = network.find_leader();
    network.isolate_hosts(&[leader]);
    network.wait_until(3.0, |network| network.list_excluded((leader + 1) % 7) == [leader]);
}

#[test]
fn every_relay_learns_a_view_one_delay_after_the_leader() {
    let mut network = Network::start(12, 4, 0);
    let leader = network.find_leader();
    let learner = (0..12).find(|index| !network.list_voters(leader).contains(index)).unwrap();
    network.message_delay = Duration::from_millis(200);
    network.kill_host(learner);
    network.wait_until(10.0, |network| network.list_excluded(leader) == [learner]);
    network.run_for(0.3);
    assert!((0..12).all(|index| index == learner || network.list_excluded(index) == [learner]));
}

#[test]
fn no_voter_changes_for_its_zone_while_an_inclusion_waits_for_a_link() {
    let mut network = Network::start(12, 3, 0);
    let leader = network.find_leader();
    let zone = Vec::from_iter(((leader + 1) % 3..12).step_by(3));
    network.isolate_hosts(&zone);
    network.run_for(10.0);
    let voters = network.list_voters(leader);
    assert!(voters.len() == 7 && voters.iter().all(|voter| !zone.contains(voter)));
    let late_relay = (leader + 2) % 3;
    network.cut_times.retain(|(first, second), _| ![*first, *second].iter().all(|index| *index != late_relay));
    network.run_for(3.0);
    assert_eq!((network.list_excluded(leader), network.list_voters(leader)), (zone.clone(), voters));
    network.cut_times.clear();
    network.wait_until(3.0, |network| network.list_voters(leader).iter().any(|voter| zone.contains(voter)));
}
