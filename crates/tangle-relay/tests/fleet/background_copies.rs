//! Copies to substitutes yield to devices, on relays whose work takes time.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::{HostId, NetworkOptions, WorkCost};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet, create_posts, get_tangle};

/// About what a relay needs for the posts of a feed that is not in memory.
const WORK_COST: WorkCost =
    WorkCost { frame_time: Duration::from_micros(10), byte_time: Duration::from_nanos(200), is_saturated: false };
const LOST_RELAYS: [usize; 2] = [0, 1];
const RELAY_COUNT: usize = 6;
const LARGE_FEED_COUNT: usize = 12;
const POST_BYTES: usize = 8 << 10;
const FEED_POST_COUNT: usize = 256;

struct Scenario {
    fleet: Fleet,
    author: HostId,
    /// Both of [`LOST_RELAYS`] are their homes.
    large_feeds: Vec<TangleId>,
    /// Neither is a home of these.
    small_feeds: Vec<TangleId>,
}

impl Scenario {
    /// Runs until [`LOST_RELAYS`] are killed. The other relays then have the cost of `get_cost`.
    fn start(get_cost: impl Fn(usize) -> WorkCost) -> Self {
        let latency = Duration::from_millis(4)..=Duration::from_millis(6);
        let mut fleet = Fleet::create_with(RELAY_COUNT, 1, NetworkOptions { latency, ..NetworkOptions::default() });
        fleet.start_relays();
        let (author, feeds) = fleet.start_author(100);
        let select_feeds = |lost_count| {
            let count_lost =
                |feed| fleet.rank_relays(feed)[..3].iter().filter(|index| LOST_RELAYS.contains(index)).count();
            Vec::from_iter(feeds.iter().filter(|feed| count_lost(feed) == lost_count).copied().take(LARGE_FEED_COUNT))
        };
        let (large_feeds, small_feeds) = (select_feeds(2), select_feeds(0));
        assert_eq!(large_feeds.len(), LARGE_FEED_COUNT);
        for &feed in &large_feeds {
            (0..FEED_POST_COUNT).for_each(|_| _ = fleet.publish_post(author, feed, POST_BYTES));
            fleet.wait_until_saved(author);
        }
        let followers = Vec::from_iter((0..16).map(|_| fleet.start_follower(&small_feeds)));
        followers.iter().for_each(|&follower| fleet.wait_until_device_is_current(follower));
        (0..RELAY_COUNT).for_each(|index| fleet.network.set_work_cost(fleet.hosts[index], Some(get_cost(index))));
        let mut scenario = Self { fleet, author, large_feeds, small_feeds };
        for index in LOST_RELAYS {
            scenario.fleet.kill_relay(index);
            scenario.fleet.network.run_for(Duration::from_millis(400));
        }
        scenario
    }

    /// Returns the time from a post to its save.
    fn save_post(&mut self, feed: TangleId) -> Duration {
        let start_time = self.fleet.network.get_elapsed();
        self.fleet.publish_post(self.author, feed, 100);
        self.fleet.wait_until_saved(self.author);
        self.fleet.network.get_elapsed() - start_time
    }

    fn has_three_copies(&mut self) -> bool {
        self.large_feeds.iter().all(|feed| {
            let counts = (LOST_RELAYS.len()..RELAY_COUNT).map(|index| self.fleet.get_post_count(index, feed));
            counts.filter(|&count| count as usize > FEED_POST_COUNT).count() >= 3
        })
    }

    /// Saves posts in the small feeds until the large ones have three copies. Returns the duration and the slowest save.
    fn save_until_copied(&mut self) -> (Duration, Duration) {
        let (start_time, mut max_save_time) = (self.fleet.network.get_elapsed(), Duration::ZERO);
        for feed in self.small_feeds.clone().into_iter().cycle().take(2000) {
            if self.has_three_copies() {
                return (self.fleet.network.get_elapsed() - start_time, max_save_time);
            }
            max_save_time = max_save_time.max(self.save_post(feed));
            self.fleet.network.run_for(Duration::from_millis(50));
        }
        panic!("the large feeds lack copies after 2,000 saves");
    }
}

#[test]
fn copies_of_large_feeds_use_the_idle_time_and_delay_no_save() {
    let (duration, max_save_time) = Scenario::start(|_| WORK_COST).save_until_copied();
    println!("the copies took {duration:?}, and the slowest save {max_save_time:?}");
    assert!(max_save_time <= Duration::from_millis(200) && duration <= Duration::from_secs(15));
}

#[test]
fn copies_from_and_to_starved_relays_progress_and_leave_time_for_saves() {
    let starved = WorkCost { frame_time: 8 * WORK_COST.frame_time, byte_time: 8 * WORK_COST.byte_time, ..WORK_COST };
    let (duration, max_save_time) =
        Scenario::start(|index| if index < 4 { starved } else { WORK_COST }).save_until_copied();
    println!("the copies took {duration:?}, and the slowest save {max_save_time:?}");
    assert!(max_save_time <= Duration::from_millis(1500) && duration <= Duration::from_secs(100));
}

#[test]
fn a_save_that_needs_a_copy_overtakes_the_other_copies() {
    let mut scenario = Scenario::start(|_| WORK_COST);
    for feed in scenario.small_feeds.clone() {
        scenario.save_post(feed);
        scenario.fleet.network.run_for(Duration::from_millis(50));
    }
    let save_times =
        Vec::from_iter(scenario.large_feeds.clone().into_iter().take(3).map(|feed| scenario.save_post(feed)));
    println!("the saves took {save_times:?}");
    assert!(save_times.iter().all(|time| *time <= Duration::from_millis(1500)));
}

#[test]
fn saves_that_need_many_copies_at_once_delay_no_other_save() {
    let mut scenario = Scenario::start(|_| WORK_COST);
    let writer = scenario.fleet.start_device();
    let mut feeds = Vec::from_iter(
        (0..20).map(|_| scenario.fleet.call_device(writer, |node, now| node.create_feed(now, "feed", true)).unwrap()),
    );
    feeds.retain(|feed| !scenario.fleet.rank_relays(feed)[..3].iter().any(|index| LOST_RELAYS.contains(index)));
    scenario.fleet.wait_until_saved(writer);
    let author = std::mem::replace(&mut scenario.author, writer);
    scenario.large_feeds.iter().for_each(|&feed| _ = scenario.fleet.publish_post(author, feed, 100));
    let (start_time, mut max_save_time) = (scenario.fleet.network.get_elapsed(), Duration::ZERO);
    for feed in feeds.into_iter().cycle().take(200) {
        max_save_time = max_save_time.max(scenario.save_post(feed));
        scenario.fleet.network.run_for(Duration::from_millis(50));
        if scenario.fleet.get_device(author).get_unsaved_count() == 0 {
            break;
        }
    }
    let duration = scenario.fleet.network.get_elapsed() - start_time;
    println!("the saves with copies took {duration:?}, and the slowest other save {max_save_time:?}");
    assert!(max_save_time <= Duration::from_millis(400) && duration <= Duration::from_secs(10));
}

#[test]
fn a_relay_catches_up_and_is_included_while_no_relay_has_idle_time() {
    let mut fleet = Fleet::start(RELAY_COUNT);
    let (author, feeds) = fleet.start_author(8);
    // Its deliveries make relay 0 pace its copies.
    let follower = fleet.start_follower(&feeds);
    fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (follower, relay)));
    fleet.fill_relays(1200);
    fleet.kill_and_exclude_relay(0);
    for index in 0..1200 {
        let home = fleet.rank_relays(&get_tangle(index)).into_iter().find(|&home| home != 0).unwrap();
        fleet.insert_posts(home, create_posts(index, &[1, 2, 3]));
    }
    fleet.network.run_for(Duration::from_secs(2));
    for &host in &fleet.hosts {
        fleet.network.set_work_cost(host, Some(WorkCost { is_saturated: true, ..WORK_COST }));
    }
    fleet.start_relay(0);
    fleet.network.set_extra_delay(fleet.hosts[0], Duration::from_millis(80));
    let start_time = fleet.network.get_elapsed();
    let key = fleet.keys[0];
    while !fleet.get_node(1).get_fleet_log().get_history().get_membership().find_member(&key).unwrap().is_included {
        assert!(fleet.network.get_elapsed() < start_time + Duration::from_secs(10), "relay 0 is still excluded");
        feeds.iter().for_each(|&feed| _ = fleet.publish_post(author, feed, 100));
        fleet.network.run_for(Duration::from_millis(250));
    }
    println!("the inclusion took {:?}", fleet.network.get_elapsed() - start_time);
}

#[test]
fn a_home_that_lacks_few_posts_is_included_while_their_bytes_are_still_on_their_way() {
    const POST_COUNT: usize = 112;
    let mut fleet = Fleet::start(RELAY_COUNT);
    let (author, mut feeds) = fleet.start_author(8);
    feeds.retain(|feed| fleet.rank_relays(feed)[..3].contains(&0));
    let follower = fleet.start_follower(&feeds[1..2]);
    fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (follower, relay)));
    fleet.kill_and_exclude_relay(0);
    (0..POST_COUNT).for_each(|_| _ = fleet.publish_post(author, feeds[0], POST_BYTES));
    fleet.wait_until_saved(author);
    fleet.network.set_work_cost(fleet.hosts[0], Some(WorkCost { is_saturated: true, ..WORK_COST }));
    fleet.network.set_bandwidth(fleet.hosts[0], 70_000);
    fleet.start_relay(0);
    for _ in 0..32 {
        fleet.publish_post(author, feeds[1], 100);
        fleet.network.run_for(Duration::from_millis(250));
    }
    let post_count = fleet.get_post_count(0, &feeds[0]) as usize;
    assert!(fleet.get_status(0).fleet.unwrap().is_included && post_count < POST_COUNT, "{post_count} posts");
    assert!(!fleet.is_current(0, &feeds[0]));
    let reader = fleet.start_follower(&feeds[..1]);
    fleet.wait_until_device_is_current(reader);
    assert_eq!(fleet.count_shown_posts(reader, &feeds[..1]) as usize, POST_COUNT);
}

#[test]
fn copies_end_once_the_homes_have_returned() {
    let mut scenario = Scenario::start(|_| WorkCost { is_saturated: true, ..WORK_COST });
    let run_traffic = |scenario: &mut Scenario, second_count| {
        for _ in 0..second_count {
            scenario.small_feeds.iter().for_each(|&feed| _ = scenario.fleet.publish_post(scenario.author, feed, 100));
            scenario.fleet.network.run_for(Duration::from_secs(1));
        }
    };
    run_traffic(&mut scenario, 2);
    scenario.large_feeds.iter().for_each(|&feed| _ = scenario.fleet.publish_post(scenario.author, feed, 100));
    run_traffic(&mut scenario, 1);
    LOST_RELAYS.into_iter().for_each(|index| scenario.fleet.start_relay(index));
    run_traffic(&mut scenario, 6);
    let count_commits = |scenario: &mut Scenario| scenario.fleet.sum_statuses(|status| status.committed_post_count);
    let commit_count = count_commits(&mut scenario);
    // Without traffic, nothing is paced.
    scenario.fleet.network.run_for(Duration::from_secs(20));
    assert_eq!(count_commits(&mut scenario), commit_count);
    assert_eq!(scenario.fleet.sum_statuses(|status| status.substitute_count + status.under_replicated_count), 0);
}

/// The links heal while the substitutes copy, so that a handoff can inherit the transfer slot of a copy. That depends on
/// the order of events, which each `post_count` changes.
#[test]
fn a_handoff_that_follows_a_copy_does_not_reopen_its_channels() {
    for post_count in [12, 24, 32, 48] {
        let mut fleet = Fleet::start(RELAY_COUNT);
        let (author, feeds) = fleet.start_author(1);
        (0..post_count).for_each(|_| _ = fleet.publish_post(author, feeds[0], POST_BYTES));
        fleet.wait_until_saved(author);
        fleet.set_online(author, false);
        fleet.network.run_for(Duration::from_secs(1));
        let (ranks, hosts) = (fleet.rank_relays(&feeds[0]), fleet.hosts.clone());
        let (homes, substitutes) = ranks.split_at(3);
        let has_substitute_copy =
            |fleet: &mut Fleet| substitutes.iter().any(|&index| fleet.get_post_count(index, &feeds[0]) > 0);
        substitutes.iter().for_each(|&index| fleet.network.set_bandwidth(hosts[index], 50_000));
        for &home in &homes[..2] {
            fleet.network.cut_links([(hosts[home], hosts[homes[2]]), (hosts[homes[2]], hosts[home])]);
        }
        fleet.wait_until(has_substitute_copy);
        fleet.network.heal_links();

        fleet.network.take_traffic();
        let mut frame_count = 0;
        fleet.assert_during(2 * CONVERGENCE_TIMEOUT, |fleet| {
            frame_count += fleet.network.take_traffic().frame_count;
            assert!(frame_count < 20_000, "{frame_count} frames since the links healed, with {post_count} posts");
            true
        });
        println!("the relays sent {frame_count} frames with {post_count} posts");
        assert!(!has_substitute_copy(&mut fleet), "a substitute has kept its copy of {post_count} posts");
    }
}
