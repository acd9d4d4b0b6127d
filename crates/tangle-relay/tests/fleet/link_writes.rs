//! The writes between relays that a post and a reconnect take.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_relay::limits::MIN_LIVE_FOLLOWERS;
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
