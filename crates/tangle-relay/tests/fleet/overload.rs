//! A fleet under load does not add to that load.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_relay::{RelayLimits, RelayNode, RelayOptions, SlowResource};
use tangle_virtual::{DutyCycle, HostId, NetworkOptions};

use crate::fleet::{Fleet, create_posts, create_relay_info};

const MIN_CONCURRENT_SETUPS: u64 = 64;
const FEED_COUNT: usize = 4;

pub fn start_fleet(relay_count: usize) -> Fleet {
    let latency = Duration::from_millis(4)..=Duration::from_millis(6);
    let mut fleet = Fleet::create_with(relay_count, 1, NetworkOptions { latency, ..NetworkOptions::default() });
    fleet.start_relays();
    fleet
}

/// Starts 40 followers of one feed, and returns a function that publishes in it for a duration, so that the relays probe.
fn start_traffic(fleet: &mut Fleet) -> impl Fn(&mut Fleet, Duration) + use<> {
    let (author, feeds) = fleet.start_author(1);
    (0..40).for_each(|_| _ = fleet.start_follower(&feeds));
    let run_traffic = move |fleet: &mut Fleet, duration: Duration| {
        for _ in 0..duration.as_millis() / 500 {
            fleet.publish_post(author, feeds[0], 100);
            fleet.network.run_for(Duration::from_millis(500));
        }
    };
    run_traffic(fleet, Duration::from_secs(4));
    run_traffic
}

fn set_loop_period(fleet: &mut Fleet, index: usize, period_ms: u64) {
    let duty_cycle = DutyCycle { run_time: Duration::from_millis(5), period: Duration::from_millis(period_ms) };
    fleet.network.set_duty_cycle(fleet.hosts[index], Some(duty_cycle));
}

#[test]
fn no_relay_sheds_its_devices_while_most_event_loops_are_busy() {
    let mut fleet = start_fleet(10);
    let run_traffic = start_traffic(&mut fleet);
    for (index, period_ms) in [40, 40, 40, 40, 40, 40, 601, 701].into_iter().enumerate() {
        set_loop_period(&mut fleet, index, period_ms);
    }
    run_traffic(&mut fleet, Duration::from_secs(15));
    assert_eq!(fleet.sum_statuses(|status| status.counters.shed_session_count), 0);
}

#[test]
fn no_relay_sheds_its_devices_when_half_of_the_networks_become_slow_at_once() {
    let mut fleet = start_fleet(13);
    let run_traffic = start_traffic(&mut fleet);
    for &host in &fleet.hosts[..6] {
        fleet.network.set_extra_delay(host, Duration::from_millis(100));
    }
    run_traffic(&mut fleet, Duration::from_secs(15));
    assert_eq!(fleet.sum_statuses(|status| status.counters.shed_session_count), 0);
}

#[test]
fn a_device_in_the_background_that_is_shed_during_its_outage_converges() {
    let mut fleet = start_fleet(10);
    let run_traffic = start_traffic(&mut fleet);
    let (author, feeds) = fleet.start_author(1);
    let reader = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(reader);
    fleet.call_device(reader, |node, now| node.set_background(now, true));
    run_traffic(&mut fleet, Duration::from_secs(1));
    let address = fleet.get_device(reader).get_status().relay_address;
    let index = (0..10).find(|&index| Some(create_relay_info(index).address) == address).unwrap();
    fleet.network.partition_hosts(&[reader]);
    fleet.network.set_extra_delay(fleet.hosts[index], Duration::from_millis(200));
    run_traffic(&mut fleet, Duration::from_secs(4));
    let status = fleet.get_status(index);
    assert!(status.slow_resource == Some(SlowResource::Network) && status.counters.shed_session_count > 0);
    fleet.network.heal_links();
    fleet.publish_post(author, feeds[0], 100);
    fleet.wait_until(|fleet| fleet.count_shown_posts(reader, &feeds) == 1);
}

#[test]
fn one_relay_with_a_busy_event_loop_sheds_its_devices_and_names_the_cpu() {
    let mut fleet = start_fleet(10);
    let run_traffic = start_traffic(&mut fleet);
    let index = (0..10).max_by_key(|&index| fleet.get_status(index).connection_count).unwrap();
    set_loop_period(&mut fleet, index, 191);
    run_traffic(&mut fleet, Duration::from_secs(3));
    let status = fleet.get_status(index);
    assert_eq!((status.slow_resource, status.connection_count), (Some(SlowResource::Cpu), 0));
}

/// A commit of 1.8 s ends just after one iteration, so the event loop handles its result after 3.4 s.
#[test]
fn a_commit_does_not_count_as_hung_while_the_event_loop_is_late() {
    let mut fleet = start_fleet(3);
    fleet.network.set_disk_delay(fleet.hosts[0], Duration::from_millis(1800));
    set_loop_period(&mut fleet, 0, 1700);
    for index in 0..40 {
        fleet.insert_posts(0, create_posts(index, &[]));
        fleet.assert_during(Duration::from_millis(400), |fleet| fleet.get_status(0).is_writable);
    }
}

/// Returns `device_count` offline devices that reach only relay 0, and their feeds, of which that relay is no home.
pub fn start_offline_devices(fleet: &mut Fleet, device_count: usize) -> (Vec<HostId>, Vec<TangleId>) {
    let (_, mut feeds) = fleet.start_author(4 * FEED_COUNT);
    feeds.retain(|feed| !fleet.rank_relays(feed)[..3].contains(&0));
    feeds.truncate(FEED_COUNT);
    let mut devices = Vec::new();
    for _ in 0..device_count {
        let device = fleet.start_follower(&feeds);
        fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (device, relay)));
        fleet.network.run_for(Duration::from_millis(5));
        devices.push(device);
    }
    for &device in &devices {
        fleet.wait_until_device_is_current(device);
    }
    devices.iter().for_each(|&device| fleet.set_online(device, false));
    fleet.network.run_for(Duration::from_secs(1));
    (devices, feeds)
}

#[test]
fn a_burst_of_reconnects_reaches_the_homes_in_bounded_batches() {
    let mut fleet = start_fleet(6);
    let (devices, _) = start_offline_devices(&mut fleet, 160);
    let initial = fleet.get_status(0);
    for &host in &fleet.hosts[1..] {
        fleet.network.set_extra_delay(host, Duration::from_millis(300));
    }
    devices.iter().for_each(|&device| fleet.set_online(device, true));
    fleet.network.run_for(Duration::from_millis(100));
    let status = fleet.get_status(0);
    assert_eq!(status.connection_count - initial.connection_count, 160);
    let channel_count = status.subscription_count - initial.subscription_count;

    for &device in &devices {
        fleet.wait_until_device_is_current(device);
    }
    let status = fleet.get_status(0);
    let channels_per_device = (status.subscription_count - initial.subscription_count) / 160;
    assert_eq!(channel_count, MIN_CONCURRENT_SETUPS * channels_per_device);
    assert_eq!(status.counters.refusal_count, initial.counters.refusal_count);
}

#[test]
fn queued_devices_stay_at_a_gateway_whose_setups_finish() {
    let mut fleet = start_fleet(6);
    let (devices, _) = start_offline_devices(&mut fleet, 400);
    fleet.network.heal_links();
    for &host in &fleet.hosts[1..] {
        fleet.network.set_extra_delay(host, Duration::from_millis(150));
    }
    let initial_count = fleet.get_status(0).connection_count;
    devices.iter().for_each(|&device| fleet.set_online(device, true));
    fleet.network.run_for(Duration::from_secs(4));
    devices.iter().for_each(|&device| fleet.wait_until_device_is_current(device));
    assert_eq!(fleet.get_status(0).connection_count - initial_count, 400);
}

#[test]
fn devices_stay_at_their_gateways_while_no_gateway_can_make_a_feed_current() {
    let mut fleet = start_fleet(9);
    let (_, feeds) = fleet.start_author(1);
    let devices = [(); 20].map(|()| fleet.start_follower(&feeds));
    devices.iter().for_each(|&device| fleet.wait_until_device_is_current(device));
    fleet.rank_relays(&feeds[0])[..2].iter().for_each(|&index| fleet.kill_relay(index));
    devices.iter().for_each(|&device| fleet.set_online(device, false));
    devices.iter().for_each(|&device| fleet.set_online(device, true));
    fleet.network.run_for(Duration::from_secs(3));
    let initial_count = fleet.sum_statuses(|status| status.counters.session_count);
    fleet.network.run_for(Duration::from_secs(40));
    let third_home = fleet.rank_relays(&feeds[0])[2];
    assert!(!fleet.is_current(third_home, &feeds[0]));
    assert_eq!(fleet.sum_statuses(|status| status.counters.session_count), initial_count);
}

#[test]
fn no_session_is_refused_because_its_feeds_cannot_become_current() {
    let mut fleet = start_fleet(6);
    let (devices, feeds) = start_offline_devices(&mut fleet, 300);
    let initial = fleet.get_status(0);
    fleet.partition_relays(&[1, 2, 3, 4, 5]);
    devices.iter().for_each(|&device| fleet.set_online(device, true));
    fleet.network.run_for(Duration::from_secs(8));
    let status = fleet.get_status(0);
    assert!(status.subscription_count >= (devices.len() * feeds.len()) as u64);
    assert_eq!(status.counters.refusal_count, initial.counters.refusal_count);
}

#[test]
fn devices_in_the_background_leave_a_lost_home_at_a_bounded_rate_and_get_every_post() {
    const DEVICE_COUNT: usize = 1400;
    let mut fleet = start_fleet(6);
    let (author, mut feeds) = fleet.start_author(8);
    feeds.retain(|feed| !fleet.rank_relays(feed)[..3].contains(&0));
    let feeds = &feeds[..1];
    let mut start_device = |_| {
        let device = fleet.start_follower(feeds);
        fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (device, relay)));
        fleet.network.run_for(Duration::from_millis(5));
        device
    };
    let devices = Vec::from_iter((0..DEVICE_COUNT).map(&mut start_device));
    devices.iter().for_each(|&device| fleet.wait_until_device_is_current(device));
    let (background_devices, [foreground_device]) = devices.split_at(DEVICE_COUNT - 1) else { unreachable!() };
    for &device in background_devices {
        fleet.call_device(device, |node, now| node.set_background(now, true));
    }
    fleet.network.run_for(Duration::from_secs(1));
    let initial_count = fleet.get_status(0).subscription_count;
    fleet.kill_relay(fleet.rank_relays(&feeds[0])[0]);
    fleet.network.run_for(Duration::from_millis(100));
    assert!(fleet.get_status(0).subscription_count + DEVICE_COUNT as u64 / 4 < initial_count);

    fleet.publish_post(author, feeds[0], 100);
    fleet.network.run_for(Duration::from_millis(150));
    assert_eq!(fleet.count_shown_posts(*foreground_device, feeds), 1);
    fleet.network.run_for(Duration::from_secs(6));
    assert!(devices.iter().all(|&device| fleet.count_shown_posts(device, feeds) == 1));
    assert_eq!(fleet.get_status(0).subscription_count, initial_count);
}

#[test]
fn a_device_that_full_relays_refuse_dials_rarely_and_connects_once_one_has_room() {
    let mut fleet = start_fleet(10);
    let device = fleet.start_device();
    fleet.wait_until_saved(device);
    fleet.set_online(device, false);
    let set_connection_limit = |fleet: &mut Fleet, max_connections| {
        for host in fleet.hosts.clone() {
            let options =
                RelayOptions { limits: RelayLimits { max_connections, ..Default::default() }, ..Default::default() };
            fleet.network.call_node(host, |node: &mut RelayNode, now, io| node.set_options(now, io, options));
        }
    };
    set_connection_limit(&mut fleet, 0);
    fleet.network.take_traffic();
    fleet.set_online(device, true);
    fleet.network.run_for(Duration::from_secs(20));
    let dial_count = fleet.network.take_traffic().dial_count;
    assert!((5..=15).contains(&dial_count), "{dial_count} attempts");
    set_connection_limit(&mut fleet, 1);
    fleet.network.run_for(Duration::from_millis(4500));
    assert!(fleet.get_device(device).is_current());
}
