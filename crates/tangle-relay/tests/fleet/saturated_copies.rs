//! A saturated fleet does no work that an absence or its end does not need.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_device::PublishRequest;
use tangle_device::view::{PostChange, encode_message};
use tangle_virtual::{DutyCycle, HostId, WorkCost};

use crate::fleet::Fleet;

const WORK_COST: WorkCost =
    WorkCost { frame_time: Duration::from_micros(10), byte_time: Duration::from_nanos(200), is_saturated: true };
const RELAY_COUNT: usize = 6;
const LOST_RELAYS: [usize; 2] = [0, 1];
const POST_BYTES: usize = 8 << 10;

struct Scenario {
    fleet: Fleet,
    author: HostId,
    /// Both of [`LOST_RELAYS`] are their homes.
    feeds: Vec<TangleId>,
    /// A device that gives every relay traffic, and its feeds, of which neither is a home.
    other_author: HostId,
    other_feeds: Vec<TangleId>,
}

impl Scenario {
    /// Saves `post_count` posts in each of `feed_count` feeds, and then saturates the relays.
    fn start(feed_count: usize, post_count: usize) -> Self {
        let mut fleet = Fleet::start(RELAY_COUNT);
        let ((author, mut feeds), (other_author, mut other_feeds)) =
            (fleet.start_author(6 * feed_count + 20), fleet.start_author(40));
        let count_lost =
            |feed: &TangleId| fleet.rank_relays(feed)[..3].iter().filter(|index| LOST_RELAYS.contains(index)).count();
        feeds.retain(|feed| count_lost(feed) == 2);
        feeds.truncate(feed_count);
        other_feeds.retain(|feed| count_lost(feed) == 0);
        for &feed in &feeds {
            (0..post_count).for_each(|_| _ = fleet.publish_post(author, feed, POST_BYTES));
            fleet.wait_until_saved(author);
        }
        fleet.hosts.iter().for_each(|&host| fleet.network.set_work_cost(host, Some(WORK_COST)));
        Self { fleet, author, feeds, other_author, other_feeds }
    }

    fn run_traffic(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 250 {
            self.other_feeds.iter().for_each(|&feed| _ = self.fleet.publish_post(self.other_author, feed, 100));
            self.fleet.network.run_for(Duration::from_millis(250));
        }
    }

    /// Each is excluded before the next one fails, so the last home is complete.
    fn kill_relays(&mut self) {
        self.fleet.kill_relay(LOST_RELAYS[0]);
        self.run_traffic(Duration::from_secs(4));
        self.fleet.kill_relay(LOST_RELAYS[1]);
    }

    fn count_substitute_posts(&mut self) -> u32 {
        let copies = self
            .feeds
            .iter()
            .flat_map(|feed| Vec::from_iter(self.fleet.rank_relays(feed)[3..].iter().map(|&index| (index, *feed))));
        Vec::from_iter(copies).into_iter().map(|(index, feed)| self.fleet.get_post_count(index, &feed)).sum()
    }
}

/// Without a quorum no substitute acts, so no copy can make a tangle current. The copies for an absence start after 1 s.
#[test]
fn a_device_that_waits_at_the_last_home_causes_no_copy() {
    let mut fleet = Fleet::start(12);
    let devices = [(); 30].map(|()| fleet.start_author(0).0);
    fleet.network.run_for(Duration::from_secs(5));
    let voter_keys = fleet.get_status(0).fleet.unwrap().voters;
    let voters = Vec::from_iter((0..12).filter(|&index| voter_keys.contains(&fleet.keys[index])).take(4));
    let mut identities = Vec::from(devices.map(|device| fleet.get_device(device).get_identity()));
    identities.retain(|id| fleet.rank_relays(id)[..3].iter().filter(|home| voters.contains(home)).count() == 2);
    assert!(!identities.is_empty());
    voters.iter().for_each(|&index| fleet.kill_relay(index));
    fleet.network.run_for(Duration::from_millis(900));
    for identity in identities {
        for index in fleet.rank_relays(&identity).into_iter().skip(3).filter(|index| !voters.contains(index)) {
            assert_eq!(fleet.get_post_count(index, &identity), 0, "relay {index} has copied an identity log");
        }
    }
}

#[test]
fn a_partial_copy_of_a_feed_with_an_edit_is_handed_off_unfinished() {
    const POST_COUNT: usize = 256;
    let mut scenario = Scenario::start(1, POST_COUNT);
    let (author, feed) = (scenario.author, scenario.feeds[0]);
    let request = PublishRequest { bodies: vec![encode_message("text".into(), None).unwrap()], ..Default::default() };
    let post = scenario.fleet.call_device(author, |node, now| node.publish(now, feed, request)).unwrap()[0];
    scenario.fleet.wait_until_saved(author);
    let edit = PostChange::Edit { text: "edited".to_owned() };
    scenario.fleet.call_device(author, |node, now| node.change_post(now, feed, post, edit, None)).unwrap();
    scenario.fleet.wait_until_saved(author);
    scenario.fleet.set_online(author, false);
    scenario.kill_relays();
    scenario.run_traffic(Duration::from_secs(3));
    assert!(scenario.count_substitute_posts() > 0);
    LOST_RELAYS.into_iter().for_each(|index| scenario.fleet.start_relay(index));
    scenario.run_traffic(Duration::from_secs(6));

    let count_commits = |fleet: &mut Fleet| fleet.sum_statuses(|status| status.committed_post_count);
    let commit_count = count_commits(&mut scenario.fleet);
    // Without traffic, nothing is paced.
    scenario.fleet.network.run_for(Duration::from_secs(20));
    assert_eq!((count_commits(&mut scenario.fleet), scenario.count_substitute_posts()), (commit_count, 0));
}

#[test]
fn a_saturated_gateway_reopens_fewer_channels_of_devices_in_the_background() {
    const DEVICE_COUNT: u64 = 400;
    let count_closed_channels = |is_saturated: bool| {
        let mut fleet = Fleet::start(RELAY_COUNT);
        let (author, feeds) = fleet.start_author(8);
        let feed = feeds.into_iter().find(|feed| !fleet.rank_relays(feed)[..3].contains(&0)).unwrap();
        let mut start_device = |_| {
            let device = fleet.start_follower(&[feed]);
            fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (device, relay)));
            fleet.network.run_for(Duration::from_millis(5));
            device
        };
        let devices = Vec::from_iter((0..DEVICE_COUNT).map(&mut start_device));
        for &device in &devices {
            fleet.wait_until_device_is_current(device);
            fleet.call_device(device, |node, now| node.set_background(now, true));
        }
        fleet.network.set_work_cost(fleet.hosts[0], Some(WorkCost { is_saturated, ..WORK_COST }));
        fleet.network.run_for(Duration::from_secs(1));
        let initial_count = fleet.get_status(0).subscription_count;
        fleet.kill_relay(fleet.rank_relays(&feed)[0]);
        fleet.network.run_for(Duration::from_millis(400));
        let missing_count = initial_count - fleet.get_status(0).subscription_count;

        fleet.publish_post(author, feed, 100);
        fleet.network.run_for(Duration::from_secs(8));
        assert!(devices.iter().all(|&device| fleet.count_shown_posts(device, &[feed]) == 1));
        missing_count
    };
    assert_eq!(count_closed_channels(false), 0);
    assert!(count_closed_channels(true) >= DEVICE_COUNT / 2);
}

/// Its scan would take 47 iterations of 64 tangles.
#[test]
fn a_relay_with_long_iterations_sends_its_inventory_within_the_time_of_convergence() {
    let mut fleet = Fleet::start(3);
    fleet.fill_relays(3000);
    let (author, feeds) = fleet.start_author(8);
    fleet.kill_and_exclude_relay(2);
    let duty_cycle = DutyCycle { run_time: Duration::from_micros(500), period: Duration::from_millis(250) };
    let cost = WorkCost { frame_time: Duration::ZERO, byte_time: Duration::ZERO, is_saturated: true };
    fleet.network.set_work_cost(fleet.hosts[0], Some(cost));
    fleet.network.set_duty_cycle(fleet.hosts[0], Some(duty_cycle));
    for step in 0..24 {
        if step == 8 {
            fleet.start_relay(2);
        }
        feeds.iter().for_each(|&feed| _ = fleet.publish_post(author, feed, 100));
        fleet.network.run_for(Duration::from_millis(250));
    }
    assert_eq!(fleet.get_node(2).find_problem(), None);
}
