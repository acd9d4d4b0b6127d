//! A local network of many devices, without relays.

use std::time::Duration;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{Role, TangleId};
use tangle_device::PublishRequest;
use tangle_sync::Event;
use tangle_virtual::HostId;

use crate::support::{TIMEOUT, World, get_address};

pub struct Lan {
    pub world: World,
    pub hosts: Vec<HostId>,
    pub rng: ChaCha8Rng,
}

impl Lan {
    /// Starts `device_count` people, who have not discovered each other.
    pub fn start(device_count: usize) -> Self {
        let mut world = World::start();
        let hosts = (0..device_count).map(|_| world.add_person_with(None).0).collect();
        Self { world, hosts, rng: ChaCha8Rng::seed_from_u64(1) }
    }

    /// Creates a feed that the first of `members` owns. The others follow it, and have none of its posts.
    pub fn create_feed(&mut self, members: &[HostId]) -> TangleId {
        let feed = self.world.create_feed(members[0]);
        let contacts = members[1..].iter().map(|&host| self.world.get_status(host).contact.parse().unwrap()).collect();
        self.world.call(members[0], |node, now| node.grant_role(now, feed, contacts, Role::Writer)).unwrap();
        self.follow_feed(feed, &members[1..]);
        feed
    }

    pub fn follow_feed(&mut self, feed: TangleId, hosts: &[HostId]) {
        hosts.iter().for_each(|&host| self.world.call(host, |node, now| node.follow_feed(now, feed)).unwrap());
    }

    pub fn announce_hosts(&mut self, hosts: &[HostId], others: &[HostId]) {
        for (&host, &other) in hosts.iter().flat_map(|host| others.iter().map(move |other| (host, other))) {
            self.world.network.deliver_event(host, Event::Discovered { address: get_address(other) });
            self.world.network.deliver_event(other, Event::Discovered { address: get_address(host) });
        }
    }

    /// Lets only the hosts within each of `groups` reach each other.
    pub fn set_reachability(&mut self, groups: &[&[HostId]]) {
        let pairs = self.hosts.iter().flat_map(|&host| self.hosts.iter().map(move |&other| (host, other)));
        let is_cut = |(host, other): &_| !groups.iter().any(|group| group.contains(host) && group.contains(other));
        self.world.network.heal_links();
        self.world.network.cut_links(pairs.filter(is_cut));
    }

    pub fn announce_one_by_one(&mut self, hosts: &[HostId]) {
        for &host in hosts {
            self.world.network.enable_discovery(host);
            self.world.network.run_for(Duration::from_millis(500));
        }
        self.world.network.run_for(TIMEOUT);
    }

    /// Publishes 200 random bytes from each of `post_count` random members, and checks that all have them in time.
    #[track_caller]
    pub fn assert_delivery(&mut self, feed: TangleId, members: &[HostId], post_count: usize) {
        let expected_count = self.count_posts(feed, members[0]) + post_count as u64;
        for _ in 0..post_count {
            let body = Bytes::from_iter(self.rng.random::<[u8; 200]>());
            let request = PublishRequest { bodies: vec![body], ..Default::default() };
            let author = *members.choose(&mut self.rng).unwrap();
            self.world.call(author, |node, now| node.publish(now, feed, request)).unwrap();
            self.world.network.run_for(Duration::from_millis(100));
        }
        self.assert_convergence(feed, members, expected_count);
    }

    #[track_caller]
    pub fn assert_convergence(&mut self, feed: TangleId, members: &[HostId], expected_count: u64) {
        let start_time = self.world.network.get_elapsed();
        for &host in members {
            self.world.wait_for_post_count(host, feed, expected_count);
        }
        let elapsed = self.world.network.get_elapsed() - start_time;
        assert!(elapsed < TIMEOUT, "convergence took {elapsed:?}");
    }

    pub fn count_posts(&mut self, feed: TangleId, host: HostId) -> u64 {
        self.world.get_node(host).get_feed(feed).unwrap().post_count
    }

    pub fn list_hosts_by_key(&mut self) -> Vec<HostId> {
        let mut hosts = self.hosts.clone();
        hosts.sort_by_cached_key(|&host| self.world.get_node(host).get_key());
        hosts
    }
}
