//! Tangles whose homes die in turn keep a copy, and neither a returning nor a damped home makes a save wait for one.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::TangleId;
use tangle_virtual::{DutyCycle, HostId, NetworkOptions, WorkCost};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet, create_posts, get_tangle};

const SATURATED: WorkCost =
    WorkCost { frame_time: Duration::from_micros(10), byte_time: Duration::from_nanos(200), is_saturated: true };
const FAILOVER_TIME: Duration = Duration::from_secs(3);
const ZONE_COUNT: usize = 5;

/// A saturated fleet whose first tenth dies in turn.
struct Scenario {
    fleet: Fleet,
    author: HostId,
    /// Their posts give every relay traffic of devices, so that it paces its copies.
    live_feeds: Vec<TangleId>,
    /// The tangles whose homes all die, with their numbers of posts.
    tangles: Vec<(TangleId, u32)>,
}

impl Scenario {
    /// Stores one tangle for each of `post_counts`.
    fn start(relay_count: usize, post_counts: &[u32]) -> Self {
        let mut fleet = Fleet::create_with(relay_count, ZONE_COUNT, NetworkOptions::default());
        fleet.start_relays();
        let count_dying_homes = |fleet: &Fleet, tangle: &TangleId| {
            fleet.rank_relays(tangle)[..3].iter().filter(|&&home| home < relay_count / 10).count()
        };
        let (author, mut live_feeds) = fleet.start_author(2 * relay_count);
        live_feeds.retain(|feed| count_dying_homes(&fleet, feed) < 2);
        let indexes = (0..).filter(|&index| count_dying_homes(&fleet, &get_tangle(index)) == 3);
        let mut tangles = Vec::new();
        for (index, &post_count) in Vec::from_iter(indexes.take(post_counts.len())).into_iter().zip(post_counts) {
            let posts = create_posts(index, &Vec::from_iter(1..u64::from(post_count)));
            fleet.insert_posts(fleet.rank_relays(&get_tangle(index))[0], posts);
            tangles.push((get_tangle(index), post_count));
        }
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        fleet.hosts.clone().into_iter().for_each(|host| fleet.network.set_work_cost(host, Some(SATURATED)));
        Self { fleet, author, live_feeds, tangles }
    }

    fn run_load(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 500 {
            self.live_feeds.iter().for_each(|&feed| _ = self.fleet.publish_post(self.author, feed, 100));
            self.fleet.network.run_for(Duration::from_millis(500));
        }
    }

    /// Kills the relays `interval` apart, and returns the sizes of the tangles that have no whole copy left, and of the
    /// others that are not current [`FAILOVER_TIME`] after a death.
    fn kill_relays_in_turn(&mut self, interval: Duration) -> [Vec<u32>; 2] {
        let (relay_count, mut lost_sizes, mut stale_sizes) = (self.fleet.hosts.len(), Vec::new(), Vec::new());
        self.run_load(Duration::from_secs(2));
        for index in 0..relay_count / 10 {
            self.fleet.kill_relay(index);
            let mut holders = Vec::new();
            self.tangles.retain(|&(tangle, post_count)| {
                let has_copy = |&relay: &usize| self.fleet.get_post_count(relay, &tangle) == post_count;
                let relays = Vec::from_iter((index + 1..relay_count).filter(has_copy));
                lost_sizes.extend(relays.is_empty().then_some(post_count));
                holders.extend((!relays.is_empty()).then_some(relays.clone()));
                !relays.is_empty()
            });
            self.run_load(FAILOVER_TIME);
            let mut holders = holders.into_iter();
            self.tangles.retain(|(tangle, post_count)| {
                let is_current = holders.next().unwrap().into_iter().any(|relay| self.fleet.is_current(relay, tangle));
                stale_sizes.extend((!is_current).then_some(*post_count));
                is_current
            });
            self.run_load(interval - FAILOVER_TIME);
        }
        [lost_sizes, stale_sizes]
    }
}

#[test]
fn a_saturated_fleet_keeps_the_tangles_whose_homes_die_three_seconds_apart() {
    let sizes = Scenario::start(40, &[1500; 6]).kill_relays_in_turn(Duration::from_secs(3));
    assert!(sizes.iter().all(Vec::is_empty), "the lost and the stale tangles have {sizes:?} posts");
}

/// The numbers and sizes are those of the city's feeds: 1,480 for each relay, with 50 to 2,000 writers.
#[test]
#[ignore = "a measurement that takes minutes"]
fn measure_tangles_that_lose_all_copies() {
    for (relay_count, tangle_count, interval_s) in [(40, 46, 3), (40, 46, 7)] {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut draw_size = |_| 60 + 10 * (50.0 / rng.random_range(0.025..1.0_f64)) as u32;
        let post_counts = Vec::from_iter((0..tangle_count).map(&mut draw_size));
        let [lost_sizes, stale_sizes] =
            Scenario::start(relay_count, &post_counts).kill_relays_in_turn(Duration::from_secs(interval_s));
        let (lost_post_count, post_count) = (lost_sizes.iter().sum::<u32>(), post_counts.iter().sum::<u32>());
        println!(
            "{relay_count} relays, {interval_s} s apart: {} of {tangle_count} tangles lost, with {lost_post_count} of {post_count} posts; stale: {stale_sizes:?}",
            lost_sizes.len()
        );
    }
}

/// Starts six relays with a feed of 4 MB, and returns its author and the relays, homes first. The third home is the gateway.
fn start_with_large_feed() -> (Fleet, HostId, TangleId, Vec<usize>) {
    let mut fleet = Fleet::start(6);
    let (author, feeds) = fleet.start_author(1);
    (0..256).for_each(|_| _ = fleet.publish_post(author, feeds[0], 16_000));
    fleet.wait_until_saved(author);
    fleet.network.run_for(Duration::from_secs(2));
    let ranks = fleet.rank_relays(&feeds[0]);
    let other_relays = ranks.iter().filter(|&&relay| relay != ranks[2]);
    fleet.network.cut_links(other_relays.map(|&relay| (author, fleet.hosts[relay])));
    [false, true].into_iter().for_each(|is_online| fleet.set_online(author, is_online));
    fleet.wait_until_device_is_current(author);
    (fleet, author, feeds[0], ranks)
}

#[test]
fn a_refilling_home_is_included_once_no_save_would_wait_for_its_copy() {
    let (mut fleet, author, feed, ranks) = start_with_large_feed();
    ranks[..2].iter().for_each(|&home| fleet.kill_and_exclude_relay(home));
    fleet.wipe_relay(ranks[1]);
    fleet.network.set_bandwidth(fleet.hosts[ranks[1]], 400_000);
    fleet.start_relay(ranks[1]);
    for index in 0..60 {
        let start_time = fleet.network.get_elapsed();
        fleet.publish_post(author, feed, 100);
        fleet.wait_until_saved(author);
        let duration = fleet.network.get_elapsed() - start_time;
        assert!(duration <= FAILOVER_TIME, "save {index} took {duration:?}");
        fleet.network.run_for(Duration::from_millis(500));
    }
    assert!(fleet.get_status(ranks[1]).fleet.unwrap().is_included);
}

#[test]
fn a_refilling_home_that_loses_its_connections_stays_excluded_while_its_backlog_is_large() {
    let (mut fleet, _, feed, ranks) = start_with_large_feed();
    fleet.kill_and_exclude_relay(ranks[1]);
    fleet.wipe_relay(ranks[1]);
    fleet.network.set_bandwidth(fleet.hosts[ranks[1]], 50_000);
    fleet.start_relay(ranks[1]);
    fleet.network.run_for(Duration::from_secs(5));
    fleet.partition_relays(&[ranks[1]]);
    fleet.network.run_for(Duration::from_secs(10));
    fleet.network.heal_links();
    fleet.network.set_bandwidth(fleet.hosts[ranks[1]], 50_000);
    fleet.network.run_for(Duration::from_secs(25));

    let key = fleet.keys[ranks[1]];
    let is_included = |fleet: &mut Fleet| {
        let history = fleet.get_node(ranks[2]).get_fleet_log().get_history();
        history.get_membership().find_member(&key).unwrap().is_included
    };
    assert!(fleet.get_post_count(ranks[1], &feed) < fleet.get_post_count(ranks[2], &feed) / 2);
    assert!(!is_included(&mut fleet));
    fleet.network.set_bandwidth(fleet.hosts[ranks[1]], 10_000_000);
    fleet.wait_until(is_included);
}

/// The second substitute lacks most of the feed when the last home stops answering.
#[test]
fn a_starved_home_that_answers_nothing_holds_up_no_substitute() {
    let mut fleet = Fleet::start(20);
    let (author, feeds) = fleet.start_author(1);
    (0..200).for_each(|_| _ = fleet.publish_post(author, feeds[0], 16_000));
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);
    let (homes, substitutes) = (fleet.rank_relays(&feeds[0]), fleet.rank_substitutes(&feeds[0]));
    fleet.network.set_bandwidth(fleet.hosts[substitutes[1]], 20_000);
    fleet.network.set_bandwidth(fleet.hosts[substitutes[0]], 1_000_000);
    homes[..2].iter().for_each(|&home| fleet.kill_and_exclude_relay(home));
    let (host, key) = (fleet.hosts[homes[2]], fleet.keys[homes[2]]);
    let cycle = DutyCycle { run_time: Duration::from_millis(50), period: Duration::from_millis(800) };
    fleet.network.set_duty_cycle(host, Some(cycle));
    fleet.wait_until(|fleet| {
        let history = fleet.get_node(substitutes[0]).get_fleet_log().get_history();
        !history.get_membership().find_member(&key).unwrap().is_included
    });
    fleet.network.set_work_cost(host, Some(WorkCost { frame_time: Duration::from_secs(60), ..SATURATED }));
    fleet.network.heal_links();

    let start_time = fleet.network.get_elapsed();
    let post_count = fleet.get_post_count(substitutes[0], &feeds[0]);
    assert!(fleet.get_post_count(substitutes[1], &feeds[0]) < post_count / 2);
    fleet.wait_until(|fleet| fleet.get_post_count(substitutes[1], &feeds[0]) == post_count);
    fleet.wait_until(|fleet| substitutes[..2].iter().all(|&index| fleet.is_current(index, &feeds[0])));
    let duration = fleet.network.get_elapsed() - start_time;
    assert!(duration <= FAILOVER_TIME, "the copy took {duration:?}");
    let reader = fleet.start_follower(&feeds);
    fleet.network.cut_links([(reader, host)]);
    fleet.wait_until_device_is_current(reader);
}

#[test]
fn a_damped_home_is_included_unless_the_substitutes_have_their_copies() {
    for is_copy_slow in [false, true] {
        let (mut fleet, author, feed, ranks) = start_with_large_feed();
        for &relay in ranks[3..].iter().filter(|_| is_copy_slow) {
            fleet.network.set_bandwidth(fleet.hosts[relay], 100_000);
        }
        let is_included = |fleet: &mut Fleet| fleet.get_status(ranks[0]).fleet.unwrap().is_included;
        for _ in 0..6 {
            while !is_included(&mut fleet) {
                fleet.network.run_for(Duration::from_secs(1));
            }
            fleet.network.run_for(Duration::from_secs(1));
            fleet.kill_relay(ranks[0]);
            fleet.network.run_for(Duration::from_secs(1));
            fleet.start_relay(ranks[0]);
            fleet.network.run_for(Duration::from_secs(1));
        }
        assert!(!is_included(&mut fleet));
        fleet.kill_relay(ranks[0]);
        fleet.kill_and_exclude_relay(ranks[1]);
        fleet.start_relay(ranks[0]);
        let start_time = fleet.network.get_elapsed();
        fleet.publish_post(author, feed, 100);
        fleet.wait_until_saved(author);
        let duration = fleet.network.get_elapsed() - start_time;
        assert!(duration <= FAILOVER_TIME, "the save took {duration:?}");
        fleet.network.run_for(FAILOVER_TIME);
        assert_eq!(is_included(&mut fleet), is_copy_slow);
    }
}
