//! A fleet near its capacity loses a zone and a further relay, goes on serving, and recovers once they return.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::{HostId, NetworkOptions, WorkCost};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet};

/// A frame stands for those of many devices. Background work gets only its minimum rates.
const WORK_COST: WorkCost =
    WorkCost { frame_time: Duration::from_micros(500), byte_time: Duration::from_nanos(200), is_saturated: true };
const RELAY_COUNT: usize = 10;
const ZONE_COUNT: usize = 5;
const LOST_ZONE: [usize; 2] = [0, ZONE_COUNT];
const LOST_RELAY: usize = 1;
const FOLLOWER_COUNT: usize = 60;
const FEEDS_PER_FOLLOWER: usize = 8;
const LARGE_FEED_POST_COUNT: usize = 512;
const POST_BYTES: usize = 8 << 10;
/// Each period has one post and one reconnect.
const PERIOD: Duration = Duration::from_millis(50);

struct Scenario {
    fleet: Fleet,
    author: HostId,
    /// At most one of their homes is lost.
    feeds: Vec<TangleId>,
    /// Two of their homes are lost, so a save needs a copy of 4 MiB.
    large_feeds: Vec<TangleId>,
    large_feed_author: HostId,
    followers: Vec<HostId>,
    period_count: usize,
    /// The start of each unfinished reconnect.
    reconnect_times: BTreeMap<HostId, Duration>,
}

impl Scenario {
    fn start() -> Self {
        let latency = Duration::from_millis(4)..=Duration::from_millis(6);
        let options = NetworkOptions { latency, ..NetworkOptions::default() };
        let mut fleet = Fleet::create_with(RELAY_COUNT, ZONE_COUNT, options);
        fleet.start_relays();
        let ((author, mut feeds), (large_feed_author, mut large_feeds)) =
            (fleet.start_author(24), fleet.start_author(80));
        feeds.retain(|feed| count_lost_homes(&fleet, feed) < 2);
        large_feeds.retain(|feed| count_lost_homes(&fleet, feed) == 2);
        for &feed in &large_feeds {
            (0..LARGE_FEED_POST_COUNT).for_each(|_| _ = fleet.publish_post(large_feed_author, feed, POST_BYTES));
            fleet.wait_until_saved(large_feed_author);
        }
        let mut followers = Vec::new();
        while followers.len() < FOLLOWER_COUNT {
            let followed = feeds.iter().cycle().skip(followers.len()).take(FEEDS_PER_FOLLOWER);
            let follower = fleet.start_follower(&Vec::from_iter(followed.copied()));
            fleet.network.run_for(Duration::from_millis(200));
            let identity = fleet.get_device(follower).get_status().identity;
            match count_lost_homes(&fleet, &identity) {
                0 | 1 => followers.push(follower),
                _ => fleet.set_online(follower, false),
            }
        }
        // The ticket names only the first relays.
        for (index, &follower) in followers.iter().enumerate() {
            let others = (0..RELAY_COUNT).filter(|other| *other != index % RELAY_COUNT);
            fleet.network.cut_links(others.map(|other| (follower, fleet.hosts[other])));
            [false, true].into_iter().for_each(|is_online| fleet.set_online(follower, is_online));
        }
        followers.iter().for_each(|&follower| fleet.wait_until_device_is_current(follower));
        fleet.network.heal_links();
        fleet.hosts.clone().into_iter().for_each(|host| fleet.network.set_work_cost(host, Some(WORK_COST)));
        let (period_count, reconnect_times) = Default::default();
        Self { fleet, author, feeds, large_feeds, large_feed_author, followers, period_count, reconnect_times }
    }

    /// Runs the load for `duration`, and returns the slowest reconnect, including the unfinished ones.
    fn run_load(&mut self, duration: Duration) -> Duration {
        let (fleet, mut max_latency) = (&mut self.fleet, Duration::ZERO);
        for _ in 0..duration.as_millis() / PERIOD.as_millis() {
            self.period_count += 1;
            fleet.publish_post(self.author, self.feeds[self.period_count % self.feeds.len()], POST_BYTES);
            let follower = self.followers[self.period_count % FOLLOWER_COUNT];
            self.reconnect_times.entry(follower).or_insert_with(|| {
                [false, true].into_iter().for_each(|is_online| fleet.set_online(follower, is_online));
                fleet.network.get_elapsed()
            });
            fleet.network.run_for(PERIOD);
            self.reconnect_times.retain(|&follower, start_time| {
                max_latency = max_latency.max(fleet.network.get_elapsed() - *start_time);
                !fleet.get_device(follower).is_current()
            });
        }
        max_latency
    }

    fn is_recovered(&mut self) -> bool {
        let membership = self.fleet.get_node(2).get_fleet_log().get_history().get_membership();
        membership.iterate_included_stores().count() == RELAY_COUNT
            && self.fleet.get_device(self.large_feed_author).get_unsaved_count() == 0
    }
}

fn count_lost_homes(fleet: &Fleet, tangle: &TangleId) -> usize {
    fleet.rank_relays(tangle)[..3].iter().filter(|&&index| LOST_ZONE.contains(&index) || index == LOST_RELAY).count()
}

#[test]
fn returning_homes_overtake_the_copies_to_their_substitutes() {
    let mut scenario = Scenario::start();
    let healthy_latency = scenario.run_load(Duration::from_secs(2));
    LOST_ZONE.into_iter().for_each(|index| scenario.fleet.kill_relay(index));
    let zone_latency = scenario.run_load(Duration::from_secs(4));
    scenario.fleet.kill_relay(LOST_RELAY);
    let mut degraded_latency = scenario.run_load(Duration::from_secs(3));
    for &feed in &scenario.large_feeds {
        scenario.fleet.publish_post(scenario.large_feed_author, feed, 100);
    }
    degraded_latency = degraded_latency.max(scenario.run_load(Duration::from_secs(1)));

    LOST_ZONE.into_iter().chain([LOST_RELAY]).for_each(|index| scenario.fleet.start_relay(index));
    let (start_time, mut recovery_latency) = (scenario.fleet.network.get_elapsed(), Duration::ZERO);
    while !scenario.is_recovered() && scenario.fleet.network.get_elapsed() < start_time + 3 * CONVERGENCE_TIMEOUT {
        recovery_latency = recovery_latency.max(scenario.run_load(Duration::from_millis(250)));
    }
    let recovery_time = scenario.fleet.network.get_elapsed() - start_time;
    let latencies = [healthy_latency, zone_latency, degraded_latency, recovery_latency];
    println!("the recovery took {recovery_time:?}, and the slowest reconnect of each phase {latencies:?}");
    assert!(recovery_time <= Duration::from_secs(4));
    assert!(latencies.iter().all(|latency| *latency <= Duration::from_secs(3)));
}
