//! Completeness that passes from store to store for one tangle, while no checkpoint is possible.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::{HostId, WorkCost};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet};

const SATURATED: WorkCost =
    WorkCost { frame_time: Duration::from_micros(10), byte_time: Duration::from_nanos(200), is_saturated: true };
const RELAY_COUNT: usize = 12;
const FAILOVER_TIME: Duration = Duration::from_secs(3);

/// A saturated fleet in which a small feed has the homes A, B and C, and a feed of 30 MB has the homes A and D. The paced
/// copy of the latter prevents a checkpoint once D and A have failed.
struct Scenario {
    fleet: Fleet,
    author: HostId,
    small_feed: TangleId,
    /// Their posts give every relay traffic of devices, so that it paces its copies.
    live_feeds: Vec<TangleId>,
    /// D, A, B and C.
    failing_relays: [usize; 4],
}

impl Scenario {
    fn start() -> Self {
        let mut fleet = Fleet::start(RELAY_COUNT);
        let (author, feeds) = fleet.start_author(120);
        let identity = fleet.get_device(author).get_status().identity;
        let list_homes = |tangle: &TangleId| fleet.rank_relays(tangle)[..3].to_vec();
        let find_failing_relays = |(small_feed, large_feed): (&TangleId, &TangleId)| {
            let (homes, mut others) = (list_homes(small_feed), list_homes(large_feed));
            let shares_first_home = others.contains(&homes[0]);
            others.retain(|home| !homes.contains(home));
            let relays = [*others.first()?, homes[0], homes[1], homes[2]];
            let is_identity_spared = list_homes(&identity).iter().filter(|home| relays.contains(home)).count() < 2;
            (shares_first_home && others.len() == 2 && is_identity_spared).then_some((*small_feed, *large_feed, relays))
        };
        let mut pairs = feeds.iter().flat_map(|first| feeds.iter().map(move |second| (first, second)));
        let (small_feed, large_feed, failing_relays) = pairs.find_map(find_failing_relays).unwrap();
        let is_spared = |feed: &&TangleId| list_homes(feed).iter().all(|home| !failing_relays.contains(home));
        let live_feeds = feeds.iter().filter(is_spared).copied().collect();
        (0..500).for_each(|_| _ = fleet.publish_post(author, large_feed, 60_000));
        fleet.publish_post(author, small_feed, 100);
        fleet.wait_until_saved(author);
        fleet.network.run_for(Duration::from_secs(5));
        fleet.hosts.clone().into_iter().for_each(|host| fleet.network.set_work_cost(host, Some(SATURATED)));
        Self { fleet, author, small_feed, live_feeds, failing_relays }
    }

    fn run_load(&mut self, duration: Duration) {
        for &feed in self.live_feeds.iter().cycle().take(duration.as_millis() as usize / 100) {
            self.fleet.publish_post(self.author, feed, 100);
            self.fleet.network.run_for(Duration::from_millis(100));
        }
    }

    /// Kills D, A and B 7 s apart, and C once the small feed has been copied.
    fn kill_homes_in_turn(&mut self) {
        self.run_load(Duration::from_secs(3));
        for relay in self.failing_relays.into_iter().take(3) {
            self.fleet.kill_relay(relay);
            self.run_load(Duration::from_secs(7));
        }
        let history = self.fleet.get_node(self.failing_relays[3]).get_fleet_log().get_history();
        assert!(history.count_pending_memberships() >= 2, "a checkpoint has followed the failure of A");
        self.fleet.network.run_for(Duration::from_secs(60));
        self.fleet.kill_relay(self.failing_relays[3]);
        self.fleet.network.run_for(Duration::from_secs(5));
    }

    fn list_holders(&mut self) -> Vec<usize> {
        let (fleet, feed) = (&mut self.fleet, self.small_feed);
        let has_copy =
            |&index: &usize| fleet.network.is_running(fleet.hosts[index]) && fleet.get_post_count(index, &feed) > 0;
        (0..RELAY_COUNT).filter(has_copy).collect()
    }

    #[track_caller]
    fn assert_new_follower_is_current(&mut self, post_count: u64) {
        let (fleet, feed) = (&mut self.fleet, self.small_feed);
        let (follower, start) = (fleet.start_follower(&[feed]), fleet.network.get_elapsed());
        fleet.wait_until(|fleet| fleet.get_device(follower).get_feed(feed).unwrap().is_current);
        assert!(fleet.network.get_elapsed() - start <= FAILOVER_TIME);
        assert_eq!(fleet.count_shown_posts(follower, &[feed]), post_count);
        fleet.set_online(follower, false);
    }
}

#[test]
fn a_feed_is_current_at_its_substitutes_while_an_unrelated_copy_prevents_checkpoints() {
    let mut scenario = Scenario::start();
    scenario.kill_homes_in_turn();
    scenario.assert_new_follower_is_current(1);
}

#[test]
fn completeness_outlasts_restarts_a_gap_and_the_first_substitutes() {
    let mut scenario = Scenario::start();
    scenario.kill_homes_in_turn();
    scenario.fleet.hosts.clone().into_iter().for_each(|host| scenario.fleet.network.set_work_cost(host, None));
    let (author, feed, holders) = (scenario.author, scenario.small_feed, scenario.list_holders());
    holders.iter().for_each(|&holder| scenario.fleet.kill_relay(holder));
    holders.iter().for_each(|&holder| scenario.fleet.start_relay(holder));
    scenario.fleet.network.run_for(3 * CONVERGENCE_TIMEOUT);
    assert!(scenario.fleet.get_status(holders[0]).fleet.unwrap().gap_count > 0);
    scenario.assert_new_follower_is_current(1);

    for (holder, post_count) in holders.into_iter().zip(2..) {
        scenario.fleet.publish_post(author, feed, 100);
        scenario.fleet.wait_until_saved(author);
        scenario.fleet.kill_relay(holder);
        scenario.fleet.network.run_for(CONVERGENCE_TIMEOUT);
        scenario.assert_new_follower_is_current(post_count);
    }
}
