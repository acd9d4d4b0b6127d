//! What a reconnect costs the relays, and the limits on what a gateway sends to one home.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_relay::RelayNode;
use tangle_virtual::{HostId, NetworkOptions};

use crate::fleet::Fleet;

const FEED_COUNT: usize = 30;

/// Returns a fleet in which relay 0 is wrapped, an offline device that reaches only that relay, and those of its feeds for
/// which `is_selected` holds of their relays in rank.
fn start_offline_follower(
    relay_count: usize,
    wrap_node: fn(RelayNode) -> RelayNode,
    is_selected: impl Fn(&[usize]) -> bool,
) -> (Fleet, HostId, Vec<TangleId>) {
    let latency = Duration::from_millis(2)..=Duration::from_millis(6);
    let mut fleet = Fleet::create_with(relay_count, 1, NetworkOptions { latency, ..NetworkOptions::default() });
    fleet.start_relays();
    fleet.kill_relay(0);
    fleet.start_wrapped_relay(0, wrap_node);
    let (author, mut feeds) = fleet.start_author(5 * FEED_COUNT);
    feeds.retain(|feed| is_selected(&fleet.rank_relays(feed)));
    feeds.truncate(FEED_COUNT);
    fleet.set_online(author, false);
    let device = fleet.start_follower(&feeds);
    fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (device, relay)));
    fleet.network.run_for(Duration::from_secs(10));
    fleet.wait_until_device_is_current(device);
    fleet.set_online(device, false);
    fleet.network.run_for(Duration::from_secs(40));
    (fleet, device, feeds)
}

/// Reconnects `device`, and returns the time until it is current.
fn reconnect_device(fleet: &mut Fleet, device: HostId) -> Duration {
    let start_time = fleet.network.get_elapsed();
    fleet.set_online(device, true);
    fleet.wait_until_device_is_current(device);
    fleet.network.get_elapsed() - start_time
}

#[test]
fn a_read_takes_one_vote_and_the_device_gets_all_answers_together() {
    let (mut fleet, device, feeds) = start_offline_follower(12, |node| node, |relays| !relays[..3].contains(&0));
    fleet.network.take_traffic();
    reconnect_device(&mut fleet, device);
    let traffic = fleet.network.take_traffic();
    let byte_count = (traffic.frame_bytes - traffic.count_crossing_bytes(&[device])) as usize;
    // The device also reads its identity log and its feed list. A second vote with its request would add over 150 bytes.
    assert!(byte_count / (feeds.len() + 2) < 460, "{byte_count} bytes for {} feeds", feeds.len());
    let write_count = traffic.count_channel_writes(fleet.hosts[0], device);
    assert!(write_count <= 2, "{write_count}");
}

#[test]
fn the_serving_home_asks_the_third_one_if_the_vote_is_late() {
    let (mut fleet, device, feeds) = start_offline_follower(4, |node| node, |relays| relays[3] == 0 && relays[0] != 1);
    fleet.network.set_paused(fleet.hosts[1], true);
    assert!(feeds.iter().any(|feed| fleet.rank_relays(feed)[1] == 1));
    fleet.set_online(device, true);
    fleet.network.run_for(Duration::from_millis(400));
    let is_current = |feed: &TangleId| fleet.get_device(device).get_feed(*feed).unwrap().is_current;
    assert!(feeds.iter().all(is_current));
}

#[test]
fn a_slow_home_gets_one_window_of_opens_and_none_of_a_device_that_has_left() {
    let is_selected = |relays: &[usize]| relays[0] == 1 && relays[3] == 0;
    let (mut fleet, device, feeds) = start_offline_follower(4, RelayNode::with_minimal_read_limits, is_selected);
    assert!(feeds.len() >= 8, "{}", feeds.len());
    let initial_count = fleet.get_status(1).channel_count;
    fleet.network.set_extra_delay(fleet.hosts[1], Duration::from_millis(150));
    fleet.set_online(device, true);
    fleet.network.run_for(Duration::from_millis(120));
    assert!(fleet.get_status(0).subscription_count >= feeds.len() as u64);
    assert_eq!(fleet.get_status(1).channel_count - initial_count, 2);
    fleet.set_online(device, false);
    fleet.assert_during(Duration::from_secs(2), |fleet| fleet.get_status(1).channel_count <= initial_count + 2);

    fleet.network.set_extra_delay(fleet.hosts[1], Duration::ZERO);
    fleet.network.run_for(Duration::from_secs(1));
    let duration = reconnect_device(&mut fleet, device);
    assert!(duration < Duration::from_millis(500), "{duration:?}");
}
