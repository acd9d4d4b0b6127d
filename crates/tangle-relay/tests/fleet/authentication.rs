//! Who reads while the homes of an identity log are unreachable.

use std::sync::Arc;
use std::time::Duration;

use tangle_core::{KeyLevel, Role, SecretKey, TangleId};
use tangle_device::{DeviceNode, NodeOptions};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_virtual::HostId;

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet};

/// A person follows a public feed without a role in it, so that feed has none of the person's revocations.
struct Theft {
    fleet: Fleet,
    feed: TangleId,
    author: HostId,
    /// The phone, and a tablet that the laptop had added before its revocation.
    live_devices: [HostId; 2],
    /// The laptop, and a device that it added concurrently with its revocation.
    revoked_devices: [HostId; 2],
    /// The relays that have the revocation in no tangle.
    others: Vec<usize>,
}

impl Fleet {
    pub fn pair_device(&mut self, issuer: HostId, is_online: bool) -> HostId {
        self.device_count += 1;
        let host = self.network.add_host(&format!("device{}:1", self.device_count));
        let rng_seed: [u8; 32] = blake3::hash(&self.device_count.to_le_bytes()).into();
        let key = SecretKey::from_bytes(rng_seed);
        let grant = self.call_device(issuer, |node, now| node.provision_device(now, &key, KeyLevel::Manage)).unwrap();
        let store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device()).unwrap();
        let options = NodeOptions { rng_seed, is_online, listen_addresses: Vec::new() };
        let node = DeviceNode::create_paired(self.network.get_time(host), store, key.clone(), grant, options);
        self.network.start_node(host, key.public_key(), node.unwrap());
        host
    }
}

impl Theft {
    fn prepare() -> Self {
        let mut fleet = Fleet::start(12);
        let (author, feeds) = fleet.start_author(1);
        let (feed, phone) = (feeds[0], fleet.start_follower(&feeds));
        let laptop = fleet.pair_device(phone, true);
        let tablet = fleet.pair_device(laptop, true);
        fleet.network.run_for(Duration::from_secs(2));
        fleet.set_online(laptop, false);
        let accomplice = fleet.pair_device(laptop, false);
        fleet.call_device(accomplice, |node, now| node.follow_feed(now, feed)).unwrap();
        let key = fleet.get_device(laptop).get_key();
        fleet.call_device(phone, |node, now| node.revoke_keys(now, &[key])).unwrap();
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        [phone, tablet].into_iter().for_each(|device| fleet.set_online(device, false));
        let mut tangles = fleet.get_device(phone).get_store_mut().list_tangles();
        tangles.retain(|tangle| *tangle != feed);
        let others =
            (0..12).filter(|&index| tangles.iter().all(|tangle| fleet.get_post_count(index, tangle) == 0)).collect();
        Self { fleet, feed, author, live_devices: [phone, tablet], revoked_devices: [laptop, accomplice], others }
    }

    /// Connects `devices`, saves a post, and returns how many posts each shows.
    fn count_reads(&mut self, devices: &[HostId]) -> Vec<u64> {
        devices.iter().for_each(|&device| self.fleet.set_online(device, true));
        self.fleet.publish_post(self.author, self.feed, 200);
        self.fleet.network.run_for(3 * CONVERGENCE_TIMEOUT);
        assert_eq!(self.fleet.get_device(self.author).get_unsaved_count(), 0);
        let mut count_posts =
            |device| self.fleet.get_device(device).get_feed(self.feed).map_or(0, |feed| feed.post_count);
        devices.iter().map(|&device| count_posts(device)).collect()
    }
}

#[test]
fn relays_without_the_identity_log_serve_live_keys_and_no_revoked_one() {
    let mut theft = Theft::prepare();
    (0..12).for_each(|index| theft.fleet.kill_relay(index));
    theft.others[1..].iter().for_each(|&index| theft.fleet.wipe_relay(index));
    theft.others.iter().for_each(|&index| theft.fleet.start_relay(index));
    let ([laptop, accomplice], new_person) = (theft.revoked_devices, theft.fleet.start_follower(&[theft.feed]));
    assert_eq!(theft.count_reads(&[laptop, accomplice, new_person]), [0, 0, 1]);
    assert!(!theft.fleet.get_device(laptop).get_feed(theft.feed).unwrap().is_current);
    assert_eq!(theft.count_reads(&[theft.live_devices[0]]), [2]);
}

#[test]
fn relays_with_empty_disks_save_posts_and_serve_none_until_they_reach_an_intact_one() {
    let mut theft = Theft::prepare();
    (0..12).for_each(|index| theft.fleet.kill_relay(index));
    theft.others.iter().for_each(|&index| theft.fleet.wipe_relay(index));
    theft.others.iter().for_each(|&index| theft.fleet.start_relay(index));
    assert_eq!(theft.count_reads(&theft.revoked_devices.clone()), [0, 0]);
    let identity = theft.fleet.get_device(theft.live_devices[0]).get_identity();
    let home = theft.fleet.rank_relays(&identity)[0];
    theft.fleet.start_relay(home);
    assert_eq!(theft.count_reads(&[theft.revoked_devices, theft.live_devices].concat()), [0, 0, 2, 2]);
}

#[test]
fn a_relay_that_restarts_alone_withholds_new_members_only_posts_until_it_has_the_revocations() {
    for is_key_revoked in [true, false] {
        let mut fleet = Fleet::start(3);
        let owner = fleet.start_device();
        let feed = fleet.call_device(owner, |node, now| node.create_feed(now, "feed", false)).unwrap();
        let [writer, reader, member] = [(); 3].map(|()| fleet.start_follower(&[feed]));
        let contacts =
            [writer, reader, member].map(|host| fleet.get_device(host).get_status().contact.parse().unwrap());
        fleet.call_device(owner, |node, now| node.grant_role(now, feed, contacts.into(), Role::Writer)).unwrap();
        let excluded = fleet.pair_device(member, true);
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        [writer, reader, excluded].into_iter().for_each(|device| fleet.set_online(device, false));
        fleet.publish_post(owner, feed, 10);
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        fleet.kill_relay(2);
        let (key, identity) = (fleet.get_device(excluded).get_key(), fleet.get_device(excluded).get_identity());
        if is_key_revoked {
            fleet.call_device(member, |node, now| node.revoke_keys(now, &[key])).unwrap();
        } else {
            fleet.call_device(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
        }
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        [owner, member].into_iter().for_each(|device| fleet.set_online(device, false));
        (0..2).for_each(|index| fleet.kill_relay(index));

        fleet.start_relay(2);
        let public_feed = fleet.call_device(writer, |node, now| node.create_feed(now, "public", true)).unwrap();
        fleet.call_device(reader, |node, now| node.follow_feed(now, public_feed)).unwrap();
        [writer, reader, excluded].into_iter().for_each(|device| fleet.set_online(device, true));
        [feed, public_feed].into_iter().for_each(|feed| _ = fleet.publish_post(writer, feed, 20));
        fleet.network.run_for(3 * CONVERGENCE_TIMEOUT);
        assert_eq!([reader, excluded].map(|device| fleet.count_shown_posts(device, &[feed])), [1, 1]);
        assert_eq!(fleet.count_shown_posts(reader, &[public_feed]), 1);
        assert!(fleet.get_status(2).problem.unwrap().contains("withheld"));
        assert!(fleet.get_device(reader).get_status().relay_refusal.unwrap().contains("withholds"));

        fleet.kill_relay(2);
        fleet.start_relay(2);
        fleet.network.run_for(3 * CONVERGENCE_TIMEOUT);
        assert_eq!([reader, excluded].map(|device| fleet.count_shown_posts(device, &[feed])), [1, 1]);

        fleet.start_relay(0);
        fleet.network.run_for(3 * CONVERGENCE_TIMEOUT);
        assert_eq!([reader, excluded].map(|device| fleet.count_shown_posts(device, &[feed])), [2, 1]);
        assert_eq!(fleet.get_device(reader).get_status().relay_refusal, None);
    }
}

/// Revokes the key of a member's laptop, which reaches only the relay with `rank` for the feed. A writer that lacks the
/// revocation then posts, and the partition ends. Returns the number of posts that the laptop shows.
fn count_reads_of_partitioned_laptop(rank: usize, is_writer_partitioned: bool) -> u64 {
    let mut fleet = Fleet::start(5);
    let writer = fleet.start_device();
    let feed = fleet.call_device(writer, |node, now| node.create_feed(now, "feed", false)).unwrap();
    let phone = fleet.start_follower(&[feed]);
    let contact = fleet.get_device(phone).get_status().contact.parse().unwrap();
    fleet.call_device(writer, |node, now| node.grant_role(now, feed, vec![contact], Role::Reader)).unwrap();
    let laptop = fleet.pair_device(phone, true);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    let mut side = vec![laptop, fleet.hosts[fleet.rank_relays(&feed)[rank]]];
    side.extend(is_writer_partitioned.then_some(writer));
    fleet.network.partition_hosts(&side);
    fleet.set_online(writer, false);
    let key = fleet.get_device(laptop).get_key();
    fleet.call_device(phone, |node, now| node.revoke_keys(now, &[key])).unwrap();
    fleet.network.run_for(3 * CONVERGENCE_TIMEOUT);
    fleet.publish_post(writer, feed, 10);
    fleet.set_online(writer, true);
    fleet.network.run_for(3 * CONVERGENCE_TIMEOUT);
    fleet.network.heal_links();
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    assert_eq!(fleet.count_shown_posts(phone, &[feed]), 1);
    fleet.count_shown_posts(laptop, &[feed])
}

#[test]
fn a_relay_that_returns_from_a_partition_sends_a_revoked_key_no_post_of_the_other_side() {
    assert_eq!([0, 4].map(|rank| count_reads_of_partitioned_laptop(rank, false)), [0, 0]);
}

/// An expected failure: journal/bugs/partitioned-peer-serves-revoked-key.md.
#[test]
#[should_panic(expected = "the revoked key read a post")]
fn a_partitioned_home_sends_a_revoked_key_no_post() {
    assert_eq!(count_reads_of_partitioned_laptop(0, true), 0, "the revoked key read a post");
}

#[test]
fn a_reconnect_opens_no_identity_log_and_still_notices_a_revocation() {
    let mut fleet = Fleet::start(3);
    let (author, feeds) = fleet.start_author(1);
    let phone = fleet.start_follower(&feeds);
    let laptop = fleet.pair_device(phone, true);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    [phone, laptop]
        .into_iter()
        .for_each(|device| fleet.network.cut_links([1, 2].map(|index| (device, fleet.hosts[index]))));
    let (identity, key) = (fleet.get_device(laptop).get_identity(), fleet.get_device(laptop).get_key());
    for _ in 0..2 {
        fleet.set_online(laptop, false);
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        fleet.get_node(0).get_store_mut().release_caches();
        fleet.set_online(laptop, true);
        fleet.wait_until_device_is_current(laptop);
    }
    assert!(!fleet.get_node(0).get_store().is_graph_open(&identity));

    fleet.set_online(laptop, false);
    fleet.call_device(phone, |node, now| node.revoke_keys(now, &[key])).unwrap();
    fleet.wait_until_saved(phone);
    fleet.publish_post(author, feeds[0], 10);
    fleet.set_online(laptop, true);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    assert_eq!(fleet.count_shown_posts(phone, &feeds), 1);
    assert_eq!(fleet.get_device(laptop).get_feed(feeds[0]).map_or(0, |feed| feed.post_count), 0);
}
