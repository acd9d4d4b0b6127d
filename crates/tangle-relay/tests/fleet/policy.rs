//! Vouching and the shared storage limits, with real devices.

use std::time::Duration;

use tangle_core::{IdentityId, Role, SecretKey, TangleId, create_identity_root};
use tangle_device::Contact;
use tangle_relay::{Decision, DecisionFloor, PolicyList, RelayLimits, RelayNode, RelayOptions};
use tangle_virtual::HostId;

use crate::fleet::{Fleet, create_key};

const POST_BYTES: usize = 50_000;

fn start_fleet(limits: RelayLimits) -> Fleet {
    let mut fleet = Fleet::start(3);
    for host in fleet.hosts.clone() {
        let options = RelayOptions { limits: limits.clone(), ..RelayOptions::default() };
        fleet.network.call_node(host, |node: &mut RelayNode, now, io| node.set_options(now, io, options));
    }
    fleet
}

impl Fleet {
    fn get_identity(&mut self, device: HostId) -> IdentityId {
        self.get_device(device).get_identity()
    }

    /// Gives the decision to the first relay alone.
    fn list_identity(&mut self, list: PolicyList, device: HostId) {
        let entry = (list, self.get_identity(device));
        let record = Decision::new(&self.roster, entry, 1, true).sign(&create_key(2, 0));
        self.network.call_node(self.hosts[0], |node: &mut RelayNode, now, io| node.offer_decisions(now, io, &record));
        self.network.run_for(Duration::from_secs(1));
    }

    /// Starts a person with a feed of its own, to whom `admin` grants a role in `feed`.
    pub fn start_invitee(&mut self, (admin, feed): (HostId, TangleId)) -> (HostId, TangleId) {
        let device = self.start_device();
        let own_feed = self.call_device(device, |node, now| node.create_feed(now, "own", true)).unwrap();
        let contact = self.get_device(device).get_status().contact.parse().unwrap();
        self.call_device(admin, |node, now| node.grant_role(now, feed, vec![contact], Role::Writer)).unwrap();
        self.network.run_for(Duration::from_secs(2));
        (device, own_feed)
    }

    /// Publishes up to `max_count` posts, and returns how many were saved before the first that is not.
    fn count_saved_posts(&mut self, (device, feed): (HostId, TangleId), max_count: usize) -> usize {
        let is_saved = |_: &usize| {
            self.publish_post(device, feed, POST_BYTES);
            self.network.run_for(Duration::from_millis(500));
            self.get_device(device).get_unsaved_count() == 0
        };
        (0..max_count).take_while(is_saved).count()
    }

    pub fn start_founder(&mut self) -> (HostId, TangleId) {
        let (device, feeds) = self.start_author(1);
        self.list_identity(PolicyList::VouchedIdentities, device);
        (device, feeds[0])
    }
}

#[test]
fn strangers_who_grant_each_other_roles_stay_within_their_share() {
    let mut fleet = start_fleet(RelayLimits { all_strangers_storage_bytes: 1_000_000, ..RelayLimits::default() });
    let (founder, (device, feeds)) = (fleet.start_founder(), fleet.start_author(1));
    let (mut stranger, mut saved_count) = ((device, feeds[0]), 0);
    for _ in 0..12 {
        let next = fleet.start_invitee(stranger);
        saved_count += fleet.count_saved_posts(std::mem::replace(&mut stranger, next), 100);
    }
    assert!((10..=3 * 1_000_000 / POST_BYTES).contains(&saved_count), "{saved_count}");
    assert!((0..3).all(|index| fleet.get_status(index).policy.stranger_bytes <= 1_000_000));
    assert_eq!(fleet.get_status(0).policy.sponsored_count, 0);
    let member = fleet.start_invitee(founder);
    assert_eq!(fleet.count_saved_posts(member, 30), 30);
}

#[test]
fn a_member_and_all_identities_that_it_makes_leave_room_for_the_other_members() {
    let limits =
        RelayLimits { sponsor_storage_bytes: 4_000_000, stranger_storage_bytes: 100_000, ..Default::default() };
    let mut fleet = start_fleet(limits);
    let founder = fleet.start_founder();
    let organizer = fleet.start_invitee(founder);
    let [attacker, neighbour] = [(); 2].map(|()| fleet.start_invitee(organizer));
    let mut saved_count = 0;
    for _ in 0..20 {
        let sybil = fleet.start_invitee(attacker);
        saved_count += fleet.count_saved_posts(sybil, 100);
    }
    assert!((20..=3 * 2_000_000 / POST_BYTES).contains(&saved_count), "{saved_count}");
    assert!(fleet.sum_statuses(|status| status.policy.sponsor_refusal_count) > 0);
    assert_eq!(fleet.count_saved_posts(neighbour, 10), 10);
}

#[test]
fn vouching_frees_the_share_and_a_block_of_the_sponsor_ends_it() {
    let mut fleet = start_fleet(RelayLimits { stranger_storage_bytes: 200_000, ..RelayLimits::default() });
    let (device, feeds) = fleet.start_author(1);
    let organizer = fleet.start_invitee((device, feeds[0]));
    let member = fleet.start_invitee(organizer);
    assert!(fleet.count_saved_posts(member, 10) < 4);

    fleet.list_identity(PolicyList::VouchedIdentities, device);
    fleet.wait_until_saved(member.0);
    fleet.wait_until(|fleet| fleet.sum_statuses(|status| status.policy.stranger_bytes) == 0);
    assert_eq!(fleet.count_saved_posts(member, 10), 10);

    fleet.list_identity(PolicyList::BlockedIdentities, organizer.0);
    assert_eq!(fleet.count_saved_posts(organizer, 1), 0);
    assert!((1..4).contains(&fleet.count_saved_posts(member, 10)));
}

#[test]
fn replication_ignores_the_limits() {
    let mut fleet = Fleet::start(3);
    fleet.kill_relay(2);
    let (device, feeds) = fleet.start_author(1);
    assert_eq!(fleet.count_saved_posts((device, feeds[0]), 10), 10);
    fleet.start_relay(2);
    let limits = RelayLimits { all_strangers_storage_bytes: 0, ..RelayLimits::default() };
    let options = RelayOptions { limits, ..RelayOptions::default() };
    fleet.network.call_node(fleet.hosts[2], |node: &mut RelayNode, now, io| node.set_options(now, io, options));
    fleet.wait_until(|fleet| fleet.get_post_count(2, &feeds[0]) == fleet.get_post_count(0, &feeds[0]));
}

#[test]
fn vouching_for_an_admin_reaches_all_earlier_members_of_a_large_feed_within_a_second() {
    let mut fleet = start_fleet(RelayLimits::default());
    let (admin, feeds) = fleet.start_author(1);
    let create_contact = |number: u32| {
        let root = create_identity_root(&SecretKey::from_bytes(blake3::hash(&number.to_le_bytes()).into()));
        Contact { identity: root.id(), posts: vec![root] }
    };
    let contacts = (0..700).map(create_contact).collect();
    fleet.call_device(admin, |node, now| node.grant_role(now, feeds[0], contacts, Role::Reader)).unwrap();
    fleet.network.run_for(Duration::from_secs(2));
    assert_eq!(fleet.get_status(0).policy.sponsored_count, 0);
    fleet.list_identity(PolicyList::VouchedIdentities, admin);
    assert!((0..3).all(|index| fleet.get_status(index).policy.sponsored_count == 700));
}

#[test]
fn a_revocation_frees_a_strangers_quota_once() {
    const LIMIT: usize = 1_000_000;
    let mut fleet = start_fleet(RelayLimits { stranger_storage_bytes: LIMIT as u64, ..RelayLimits::default() });
    let (owner, feeds) = fleet.start_author(1);
    let mut saved_counts = Vec::new();
    for _ in 0..4 {
        let stolen = fleet.pair_device(owner, true);
        fleet.network.run_for(Duration::from_secs(2));
        saved_counts.push(fleet.count_saved_posts((stolen, feeds[0]), 100));
        fleet.set_online(stolen, false);
        let key = fleet.get_device(stolen).get_key();
        fleet.call_device(owner, |node, now| node.revoke_keys(now, &[key])).unwrap();
        fleet.network.run_for(Duration::from_secs(5));
    }
    assert!(saved_counts[1] >= LIMIT / POST_BYTES / 2, "{saved_counts:?}");
    // The revocations themselves count under the revoking key.
    let max_bytes = (2 * LIMIT + POST_BYTES) as u64;
    assert!((0..3).all(|index| fleet.get_status(index).policy.stranger_bytes <= max_bytes), "{saved_counts:?}");
}

#[test]
fn a_floor_drops_earlier_decisions_on_all_relays_and_refuses_those_of_an_absent_one() {
    let (mut fleet, key) = (Fleet::start(3), create_key(2, 0));
    let roster = fleet.roster.clone();
    let sign_block = |seed, version| {
        Decision::new(&roster, (PolicyList::BlockedIdentities, [seed; 32].into()), version, true).sign(&key)
    };
    let offer_records = |fleet: &mut Fleet, index: usize, records: Vec<u8>| {
        let host = fleet.hosts[index];
        fleet.network.call_node(host, |node: &mut RelayNode, now, io| node.offer_decisions(now, io, &records));
        fleet.network.run_for(Duration::from_secs(1));
    };
    offer_records(&mut fleet, 0, [sign_block(1, 1), sign_block(2, 1)].concat());
    fleet.partition_relays(&[2]);
    offer_records(
        &mut fleet,
        0,
        [sign_block(1, 5), DecisionFloor { key_generation: 0, version: 5 }.sign(&key)].concat(),
    );
    let expected = fleet.get_status(0).policy;
    assert_eq!(expected.decision_count, 2);
    offer_records(&mut fleet, 2, sign_block(3, 4));
    fleet.network.heal_links();
    fleet.wait_until(|fleet| (0..3).all(|index| fleet.get_status(index).policy == expected));
    fleet.network.run_for(Duration::from_secs(1));
    fleet.kill_relay(2);
    fleet.start_relay(2);
    assert_eq!(fleet.get_status(2).policy, expected);
}
