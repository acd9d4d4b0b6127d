//! The number of answers to a request for an epoch.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::{HostId, Stop};

use super::gaps::EXTENDED_HISTORY;
use super::modified_client::ModifiedClient;
use crate::support::{TIMEOUT, World};

const HOLDER_COUNT: usize = 30;
/// Each home grants its own leases, so holders that ask at the same time can all get one.
const HOME_COUNT: usize = 3;

/// A feed with an epoch that `victim` is about to request, and that all `holders` hold.
struct Gap {
    world: World,
    feed: TangleId,
    victim: HostId,
    holders: Vec<HostId>,
    initial_share_count: usize,
}

impl Gap {
    fn create() -> Self {
        let mut world = World::start();
        let (owner, members) = (world.add_person(), [(); HOLDER_COUNT + 1].map(|()| world.add_person()));
        let (feed, victim) = (world.create_rotated_feed(owner, &members), members[1]);
        ModifiedClient::replace_device(&mut world, members[0], feed).rotate_without(&mut world, owner, victim, false);
        world.network.run_for(Duration::from_millis(500));
        let initial_share_count = world.count_key_posts(victim, feed)[1];
        Self { world, feed, victim, holders: [&members[2..], &[owner]].concat(), initial_share_count }
    }

    /// Runs until every holder has the request.
    fn wait_for_request(&mut self) {
        for host in self.holders.clone() {
            while self.world.count_key_posts(host, self.feed)[2] == 0 {
                self.world.network.run_for(Duration::from_millis(1));
            }
        }
    }

    fn list_answerers(&mut self) -> Vec<HostId> {
        let has_answered = |&host: &HostId| self.world.get_node(host).get_unsaved_count() > 0;
        self.holders.iter().copied().filter(has_answered).collect()
    }

    /// Fails unless the gap closes within [`TIMEOUT`].
    fn count_answers(mut self) -> usize {
        self.world.wait_for_texts(self.victim, self.feed, &EXTENDED_HISTORY);
        self.world.network.run_for(3 * TIMEOUT);
        self.world.count_key_posts(self.victim, self.feed)[1] - self.initial_share_count
    }
}

/// Leases start after 0, 2, 6 and 14 s.
#[test]
fn slow_commits_of_the_holders_cause_one_answer_for_each_lease() {
    let mut gap = Gap::create();
    gap.wait_for_request();
    gap.holders.iter().for_each(|&host| gap.world.network.set_disk_delay(host, Duration::from_secs(20)));
    gap.world.network.run_for(Duration::from_secs(20));
    gap.holders.iter().for_each(|&host| gap.world.network.set_disk_delay(host, Duration::ZERO));
    let answer_count = gap.count_answers();
    assert!(answer_count <= 4 * HOME_COUNT, "{answer_count} of {HOLDER_COUNT} holders answered");
}

/// Leases start after 0, 2 and 6 s.
#[test]
fn slow_commits_of_the_relays_cause_one_answer_for_each_lease() {
    let mut gap = Gap::create();
    gap.wait_for_request();
    let relays = gap.world.relays.clone();
    relays.iter().for_each(|&host| gap.world.network.set_disk_delay(host, Duration::from_millis(2500)));
    gap.world.network.run_for(TIMEOUT);
    relays.iter().for_each(|&host| gap.world.network.set_disk_delay(host, Duration::ZERO));
    let answer_count = gap.count_answers();
    assert!(answer_count <= 3 * HOME_COUNT, "{answer_count} of {HOLDER_COUNT} holders answered");
}

#[test]
fn holders_that_lose_their_gateway_answer_after_the_reconnect() {
    let mut gap = Gap::create();
    gap.wait_for_request();
    gap.holders.iter().for_each(|&host| gap.world.set_online(host, false));
    gap.world.network.run_for(Duration::from_secs(600));
    assert_eq!(gap.list_answerers(), []);
    gap.holders.iter().for_each(|&host| gap.world.set_online(host, true));
    let answer_count = gap.count_answers();
    assert!(answer_count <= HOME_COUNT, "{answer_count} of {HOLDER_COUNT} holders answered");
}

#[test]
fn another_holder_answers_if_the_lease_holder_crashes() {
    let mut gap = Gap::create();
    gap.wait_for_request();
    gap.holders.iter().for_each(|&host| gap.world.network.set_disk_delay(host, Duration::from_millis(100)));
    while gap.list_answerers().is_empty() {
        gap.world.network.run_for(Duration::from_millis(10));
    }
    gap.list_answerers().into_iter().for_each(|host| drop(gap.world.network.stop_node(host, Stop::Kill)));
    assert!((1..=HOME_COUNT).contains(&gap.count_answers()));
}

/// No answer leaves its device within the longest delay, so none suppresses another.
#[test]
fn slow_members_do_not_each_answer_every_request() {
    const GROUP_SIZE: usize = 15;
    let mut world = World::start();
    let (owner, members) = (world.add_person(), [(); 2 * GROUP_SIZE].map(|()| world.add_person()));
    let feed = world.create_rotated_feed(owner, &members);
    let (holders, victims) = members.split_at(GROUP_SIZE);
    ModifiedClient::replace_device(&mut world, holders[0], feed).rotate_without_all(&mut world, owner, victims, false);
    world.wait_for_texts(holders[1], feed, &EXTENDED_HISTORY);
    world.network.run_for(Duration::from_millis(500));
    let initial_share_count = world.count_key_posts(owner, feed)[1];
    let slow_hosts = [&holders[1..], &[owner]].concat();
    slow_hosts.iter().for_each(|&host| world.network.set_disk_delay(host, Duration::from_secs(4)));
    world.network.run_for(Duration::from_secs(20));
    slow_hosts.iter().for_each(|&host| world.network.set_disk_delay(host, Duration::ZERO));
    world.network.run_for(TIMEOUT);
    victims.iter().for_each(|&victim| _ = world.wait_for_texts(victim, feed, &EXTENDED_HISTORY));
    let answer_count = world.count_key_posts(owner, feed)[1] - initial_share_count;
    assert!(answer_count <= 4 * GROUP_SIZE, "{answer_count} answers to {GROUP_SIZE} requests");
}
