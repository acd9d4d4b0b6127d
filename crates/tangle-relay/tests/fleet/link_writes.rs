//! The writes between relays that a post and a reconnect take.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_relay::limits::{MAX_WATCH_DEFERRAL, MIN_LIVE_FOLLOWERS};
use tangle_sync::limits::MAX_ECHO_DEFERRAL;
use tangle_virtual::{HostId, NetworkOptions};

use crate::fleet::Fleet;

/// Returns a fleet, the author of a feed and a follower. All devices reach only relay 0, which is no home of that feed.
fn start_followed_feed() -> (Fleet, HostId, HostId, TangleId) {
    let latency = Duration::from_millis(4)..=Duration::from_millis(5);
    let mut fleet = Fleet::create_with(12, 1, NetworkOptions { latency, ..NetworkOptions::default() });
    fleet.start_relays();
    let (author, feeds) = fleet.start_author(8);
    let feed = *feeds.iter().find(|feed| !fleet.rank_relays(feed)[..3].contains(&0)).unwrap();
    let followers = Vec::from_iter((0..MIN_LIVE_FOLLOWERS).map(|_| fleet.start_follower(&[feed])));
    // The answers for a follower's own tangles would share the writes of the feed's home only by chance.
    let server = fleet.rank_relays(&feed)[0];
    let has_other_homes = |&follower: &HostId| {
        let device = fleet.get_device(follower);
        let tangles = [device.get_identity(), device.get_feed_list_id().unwrap()];
        tangles.iter().all(|tangle| !fleet.rank_relays(tangle)[..3].contains(&server))
    };
    let follower = followers.iter().copied().find(has_other_homes).unwrap();
    for device in followers.into_iter().chain([author]) {
        fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (device, relay)));
    }
    fleet.network.run_for(Duration::from_secs(20));
    fleet.wait_until_device_is_current(follower);
    (fleet, author, follower, feed)
}

#[test]
fn a_followed_feed_keeps_its_replica_channels_and_their_acknowledgements_share_writes() {
    const POST_COUNT: u64 = 4;
    let (mut fleet, author, _, feed) = start_followed_feed();
    fleet.publish_post(author, feed, 200);
    fleet.network.run_for(Duration::from_secs(70));
    fleet.network.take_traffic();
    for _ in 0..POST_COUNT {
        fleet.publish_post(author, feed, 200);
        fleet.network.run_for(Duration::from_millis(20));
    }
    fleet.network.run_for(Duration::from_secs(1));
    assert_eq!(fleet.get_device(author).get_unsaved_count(), 0);
    let (traffic, ranks) = (fleet.network.take_traffic(), fleet.rank_relays(&feed));
    let server = fleet.hosts[ranks[0]];
    for home in [fleet.hosts[ranks[1]], fleet.hosts[ranks[2]]] {
        assert_eq!(traffic.count_channel_writes(server, home), POST_COUNT);
        // A probe or its answer may take the first ones along.
        assert!((1..=2).contains(&traffic.count_channel_writes(home, server)));
    }
}

#[test]
fn a_few_missed_posts_share_their_write_with_synced() {
    let (mut fleet, author, follower, feed) = start_followed_feed();
    let (server, mut write_counts) = (fleet.hosts[fleet.rank_relays(&feed)[0]], Vec::new());
    for missed_count in [0, 3] {
        fleet.set_online(follower, false);
        (0..missed_count).for_each(|_| _ = fleet.publish_post(author, feed, 200));
        fleet.network.run_for(Duration::from_secs(40));
        fleet.network.take_traffic();
        fleet.set_online(follower, true);
        fleet.wait_until_device_is_current(follower);
        assert_eq!(fleet.count_shown_posts(follower, &[feed]), missed_count);
        write_counts.push(fleet.network.take_traffic().count_channel_writes(server, fleet.hosts[0]));
    }
    assert_eq!(write_counts, [1, 1]);
}

/// Returns a fleet, an author who reaches only the first home of a feed, and that feed's homes. All of those have replica
/// channels to each other.
fn start_feed_with_all_channels() -> (Fleet, HostId, TangleId, [HostId; 3]) {
    let latency = Duration::from_millis(1)..=Duration::from_millis(1);
    let mut fleet = Fleet::create_with(5, 1, NetworkOptions { latency, ..NetworkOptions::default() });
    fleet.start_relays();
    let (author, feeds) = fleet.start_author(1);
    let homes = [0, 1, 2].map(|rank| fleet.hosts[fleet.rank_relays(&feeds[0])[rank]]);
    for gateway in [homes[1], homes[0]] {
        fleet.set_online(author, false);
        fleet.network.heal_links();
        fleet.network.cut_links(fleet.hosts.iter().filter(|&&relay| relay != gateway).map(|&relay| (author, relay)));
        fleet.set_online(author, true);
        fleet.publish_post(author, feeds[0], 200);
        fleet.wait_until_saved(author);
    }
    fleet.network.run_for(Duration::from_secs(2));
    fleet.network.take_traffic();
    (fleet, author, feeds[0], homes)
}

#[test]
fn posts_that_a_home_passes_to_the_third_share_writes() {
    const POST_COUNT: u64 = 6;
    let (mut fleet, author, feed, [server, second_home, third_home]) = start_feed_with_all_channels();
    for _ in 0..POST_COUNT {
        fleet.publish_post(author, feed, 200);
        fleet.network.run_for(Duration::from_millis(15));
    }
    fleet.network.run_for(Duration::from_secs(1));
    let traffic = fleet.network.take_traffic();
    assert_eq!(fleet.get_device(author).get_unsaved_count(), 0);
    for (sender, receiver) in [(second_home, third_home), (third_home, second_home)] {
        assert_eq!(traffic.count_channel_writes(server, sender), POST_COUNT);
        // One for the posts, one for the `Ack`s, and perhaps one with a probe.
        assert!((1..=3).contains(&traffic.count_channel_writes(sender, receiver)), "{traffic:?}");
    }
}

#[test]
fn the_third_home_gets_a_post_from_the_second_soon_after_its_link_to_the_first_has_failed() {
    let (mut fleet, author, feed, [server, _, third_home]) = start_feed_with_all_channels();
    let third_index = fleet.rank_relays(&feed)[2];
    let previous_count = fleet.get_post_count(third_index, &feed);
    fleet.network.cut_links([(server, third_home)]);
    fleet.publish_post(author, feed, 200);
    fleet.network.run_for(MAX_ECHO_DEFERRAL + Duration::from_millis(30));
    assert_eq!(fleet.get_post_count(third_index, &feed), previous_count + 1);
}

#[test]
fn a_home_sends_its_requests_for_receipts_together_with_the_post() {
    const DISK_DELAY: Duration = Duration::from_millis(6);
    let (mut fleet, author, feed, [server, second_home, _]) = start_feed_with_all_channels();
    fleet.network.set_disk_delay(server, DISK_DELAY);
    let measure_early_bytes = |_| {
        fleet.network.take_traffic();
        fleet.publish_post(author, feed, 200);
        fleet.network.run_for(DISK_DELAY);
        let byte_count = fleet.network.take_traffic().count_crossing_bytes(&[second_home]);
        fleet.network.run_for(MAX_WATCH_DEFERRAL - DISK_DELAY);
        assert_eq!(fleet.get_device(author).get_unsaved_count(), 0);
        fleet.network.run_for(Duration::from_millis(1010));
        byte_count
    };
    // A probe may coincide with some of the posts.
    assert_eq!((0..4).map(measure_early_bytes).min(), Some(0));
}
