//! A revocation's way to the homes: its confirmation, and the quotas that it passes.

use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tangle_core::{Composer, Graph, KeyLevel, Kind, PostId, Role, TangleId, VerifiedPost};
use tangle_device::{AccessChange, AccessWarning, DeliveryProblemCause, PublishRequest};
use tangle_relay::limits::{
    IDENTITY_POST_BYTES_PER_DAY, READER_POST_BYTES_PER_DAY, REVOCATION_IDENTITY_POST_BYTES_PER_DAY,
    REVOCATION_READER_POST_BYTES_PER_DAY, RelayLimits,
};
use tangle_relay::{RelayNode, RelayOptions};
use tangle_store::Source;
use tangle_sync::Event;
use tangle_virtual::{HostId, Stop};

use crate::support::{TIMEOUT, World, get_address};

const STORAGE_LIMIT: u64 = 100_000;

impl World {
    pub fn limit_storage(&mut self, identity_storage_bytes: u64) {
        for relay in self.relays.clone() {
            let options = RelayOptions {
                limits: RelayLimits { identity_storage_bytes, ..Default::default() },
                ..Default::default()
            };
            self.network.call_node(relay, |node: &mut RelayNode, now, io| node.set_options(now, io, options));
        }
    }

    pub fn read_at_relays<T>(&mut self, tangle: TangleId, read: impl Fn(&Graph) -> T) -> Vec<T> {
        let relays = self.relays.iter().copied().filter(|relay| self.network.is_running(*relay)).collect::<Vec<_>>();
        let read_at =
            |relay| self.network.get_node::<RelayNode>(relay).get_store_mut().read_graph(&tangle, &read).unwrap();
        relays.into_iter().map(read_at).collect()
    }

    fn publish_bytes(&mut self, host: HostId, feed: TangleId, byte_count: usize, is_merge: bool) -> PostId {
        let request = PublishRequest { bodies: vec![vec![b'x'; byte_count].into()], is_merge, ..Default::default() };
        self.call(host, |node, now| node.publish(now, feed, request)).unwrap()[0]
    }

    /// Uses up the storage limit with posts of falling sizes, and leaves a refused backlog.
    fn exhaust_storage(&mut self, host: HostId, feed: TangleId) {
        for byte_count in [20_000; 4].into_iter().chain([0; 200]) {
            self.publish_bytes(host, feed, byte_count, false);
            self.network.run_for(Duration::from_millis(100));
        }
        self.wait_until_refused(host);
    }

    fn wait_until_refused(&mut self, host: HostId) {
        self.network.run_for(TIMEOUT);
        assert_eq!(
            self.get_status(host).delivery_problem.map(|problem| problem.cause),
            Some(DeliveryProblemCause::Refused)
        );
    }

    /// Returns an owner, a member with `role`, and their feed.
    pub fn create_shared_feed(&mut self, role: Role) -> (HostId, HostId, TangleId) {
        let [owner, member] = [(); 2].map(|()| self.add_person());
        let feed = self.create_feed(owner);
        self.add_member(owner, feed, member, role);
        self.network.run_for(TIMEOUT);
        (owner, member, feed)
    }

    pub fn remove_member(&mut self, admin: HostId, feed: TangleId, member: HostId) -> bool {
        let identities = vec![self.get_node(member).get_identity()];
        self.change_access(admin, AccessChange::Remove { feed, identities, is_cascading: false })
            .unwrap()
            .unwrap()
            .is_confirmed
    }

    fn list_other_relays(&mut self, host: HostId) -> Vec<HostId> {
        let gateway = self.find_gateway(host);
        self.relays.iter().copied().filter(|relay| *relay != gateway).collect()
    }
}

#[test]
fn a_revocation_ends_only_when_the_slowest_reachable_home_has_it() {
    let mut world = World::start();
    let (phone, member, feed) = world.create_shared_feed(Role::Writer);
    let laptop = world.link_device(phone);
    world.network.run_for(TIMEOUT);
    let slow_relay = world.list_other_relays(phone)[0];
    world.network.set_disk_delay(slow_relay, Duration::from_millis(400));

    assert!(world.revoke_device(phone, laptop).is_confirmed);
    let (identity, key) = (world.get_node(laptop).get_identity(), world.get_node(laptop).get_key());
    let is_revoked =
        |graph: &Graph| graph.list_keys(&identity).iter().any(|info| info.key == key && info.revoked_by.is_some());
    assert_eq!([identity, feed].map(|tangle| world.read_at_relays(tangle, is_revoked)), [[true; 3]; 2]);
    assert!(world.publish(laptop, feed, 1).is_err());

    assert!(world.remove_member(phone, feed, member));
    assert_eq!(world.read_at_relays(feed, |graph| graph.list_members().len()), [1; 3]);
    assert_eq!(world.get_status(phone).access_warnings, []);
}

#[test]
fn two_reachable_homes_confirm_a_revocation_and_one_does_not() {
    for stopped_count in [1, 2] {
        let mut world = World::start();
        let (owner, member, feed) = world.create_shared_feed(Role::Writer);
        for relay in world.list_other_relays(owner).into_iter().take(stopped_count) {
            world.network.stop_node(relay, Stop::PowerLoss);
        }
        let start_time = world.network.get_elapsed();
        assert_eq!(world.remove_member(owner, feed, member), stopped_count == 1);
        assert!(world.network.get_elapsed() - start_time < Duration::from_secs(5));
        assert_eq!(world.get_status(owner).access_warnings.len(), stopped_count - 1);
    }
}

#[test]
fn a_confirmed_revocation_names_the_home_that_lacks_it() {
    let mut world = World::start();
    let (phone, member, feed) = world.create_shared_feed(Role::Writer);
    let laptops = [(); 2].map(|()| world.link_device(phone));
    world.network.run_for(TIMEOUT);
    assert!(world.revoke_device(phone, laptops[0]).unreachable_homes.is_empty());
    let relay = world.list_other_relays(phone)[0];
    world.network.stop_node(relay, Stop::PowerLoss);
    world.network.run_for(TIMEOUT);
    let identities = vec![world.get_node(member).get_identity()];
    let removal = world.change_access(phone, AccessChange::Remove { feed, identities, is_cascading: false });
    for report in [removal.unwrap().unwrap(), world.revoke_device(phone, laptops[1])] {
        assert_eq!((report.is_confirmed, report.unreachable_homes), (true, [get_address(relay)].into()));
    }
}

#[test]
fn the_warnings_of_offline_revocations_outlast_the_notices_and_a_restart() {
    let mut world = World::start();
    let (phone, member, feed) = world.create_shared_feed(Role::Writer);
    let laptop = world.link_device(phone);
    world.network.run_for(TIMEOUT);
    world.set_online(phone, false);
    assert!(!world.revoke_device(phone, laptop).is_confirmed && !world.remove_member(phone, feed, member));
    world.call(phone, |node, now| node.post_key_notices(now)).unwrap();
    world.network.run_for(TIMEOUT);
    world.restart_device(phone, false);
    let warnings = world.get_status(phone).access_warnings;
    use AccessWarning::{PendingKeyRevocation, PendingRemoval};
    assert!(
        matches!(
            warnings[..],
            [PendingKeyRevocation { feed_count: 2, pending_notice_count: 0, .. }, PendingRemoval { .. }]
        ),
        "{warnings:?}"
    );
    world.set_online(phone, true);
    world.wait_until(phone, |node| node.get_status().access_warnings.is_empty());
    assert_eq!(world.read_at_relays(feed, |graph| graph.list_members().len()), [1; 3]);
}

#[test]
fn a_removal_passes_its_authors_refused_posts() {
    let mut world = World::start();
    let (owner, member, feed) = world.create_shared_feed(Role::Writer);
    world.limit_storage(STORAGE_LIMIT);
    let refused_posts = [(); 10].map(|()| world.publish_bytes(owner, feed, 120_000, false));
    (0..5).for_each(|_| drop(world.publish(owner, feed, 1000).unwrap()));
    world.wait_until_refused(owner);
    assert!(world.remove_member(owner, feed, member));
    world.wait_until(member, |node| node.get_role(feed).unwrap().is_none());
    let later_post = world.publish_bytes(owner, feed, 120_000, false);
    world.wait_until_refused(owner);
    assert_eq!(world.read_at_relays(feed, |graph| graph.contains(&later_post)), [false; 3]);
    assert_eq!(world.read_at_relays(feed, |graph| graph.contains(&refused_posts[9])), [true; 3]);
}

#[test]
fn a_confirmed_removal_that_the_homes_have_lost_passes_the_quota_again() {
    let mut world = World::start();
    let (owner, member, feed) = world.create_shared_feed(Role::Writer);
    let other_relays = world.list_other_relays(owner);
    world.set_online(member, false);
    world.limit_storage(STORAGE_LIMIT);
    world.network.stop_node(other_relays[0], tangle_virtual::Stop::Kill);
    world.publish_bytes(owner, feed, 120_000, false);
    world.wait_until_refused(owner);
    assert!(world.remove_member(owner, feed, member));
    [world.find_gateway(owner), other_relays[1]].into_iter().for_each(|relay| world.wipe_relay(relay));
    world.start_relay(other_relays[0], world.relay_disks[other_relays[0].0].clone());
    world.limit_storage(STORAGE_LIMIT);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.read_at_relays(feed, |graph| graph.list_members().len()), [1; 3]);
}

#[test]
fn a_stolen_key_that_fills_the_storage_quota_stops_neither_the_owner_nor_a_recovery() {
    let mut world = World::start();
    let (phone, phrase) = world.add_person_with(Some(world.ticket.clone()));
    let (stolen, feed) = (world.link_device_with(phone, KeyLevel::Manage), world.create_feed(phone));
    world.network.run_for(TIMEOUT);
    world.limit_storage(STORAGE_LIMIT);
    world.exhaust_storage(stolen, feed);
    world.publish_bytes(phone, feed, 1000, false);
    world.wait_until_settled(phone);

    let recovered = world.recover_identity(&phrase, Some(world.ticket.clone()), &[]);
    world.wait_until(recovered, |node| node.is_current() && node.get_status().access_warnings.is_empty());
    // The thief's refused backlog is offered again within the grace period.
    world.network.run_for(Duration::from_secs(120));
    assert!(world.get_status(stolen).is_revoked);
    world.publish_bytes(recovered, feed, STORAGE_LIMIT as usize * 9 / 10, false);
    world.wait_until_settled(recovered);
}

#[test]
fn a_reader_cannot_fill_a_feed_with_merge_posts_or_with_its_identity_log() {
    for uses_identity_log in [false, true] {
        let mut world = World::start();
        let (owner, reader, feed) = world.create_shared_feed(Role::Reader);
        let (identity, secret_key) = (world.get_node(reader).get_identity(), world.get_secret_key(reader));
        for _ in 0..100 {
            if uses_identity_log {
                sign_directly(&mut world, reader, &secret_key, identity, |composer, _| {
                    composer.compose_identity_post(Kind::IdentityMerge, vec![0xff; 130_000].into()).unwrap()
                });
                world.network.run_for(Duration::from_millis(100));
            }
            world.publish_bytes(reader, feed, if uses_identity_log { 0 } else { 130_000 }, true);
            world.network.run_for(Duration::from_millis(100));
        }
        world.wait_until_refused(reader);
        let disk_bytes = world.get_node(owner).get_store().get_statistics().disk_bytes;
        assert!((READER_POST_BYTES_PER_DAY / 2..4 * READER_POST_BYTES_PER_DAY).contains(&disk_bytes), "{disk_bytes}");
    }
}

#[test]
fn key_notices_that_cover_no_revocation_are_refused_past_a_quota_and_a_real_one_still_passes() {
    let mut world = World::start();
    let (_, phone, feed) = world.create_shared_feed(Role::Reader);
    let laptop = world.link_device(phone);
    world.network.run_for(TIMEOUT);
    let max_post_count = (READER_POST_BYTES_PER_DAY + REVOCATION_READER_POST_BYTES_PER_DAY) as u32 / 160;
    let secret_key = world.get_secret_key(laptop);
    for _ in 0..2 * max_post_count {
        sign_directly(&mut world, laptop, &secret_key, feed, |composer, graph| {
            composer.compose_feed_post(graph, Kind::KeyNotice, Bytes::new()).unwrap()
        });
    }
    world.wait_until_refused(laptop);
    assert_eq!(world.read_at_relays(feed, |graph| (1000..max_post_count).contains(&graph.len())), [true; 3]);
    assert!(world.revoke_device(phone, laptop).is_confirmed);
}

/// Signs a post that the device's own methods would not.
pub fn sign_directly(
    world: &mut World,
    host: HostId,
    secret_key: &tangle_core::SecretKey,
    tangle: TangleId,
    compose: impl Fn(&mut Composer, &Graph) -> tangle_core::Composition,
) {
    world.call(host, |node, now| {
        let (identity, store) = (node.get_identity(), node.get_store_mut());
        let mut identity_log = Graph::new(identity);
        identity_log.insert(store.read_uncommitted_graph(&identity, |log| log.list_identity_posts(&identity)).unwrap());
        let composition = store.read_uncommitted_graph(&tangle, |graph| {
            let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(0);
            compose(&mut Composer { secret_key, identity_log: &identity_log, timestamp: now.unix_ms, rng }, graph)
        });
        store.insert_verified(tangle, composition.unwrap().posts, Source(1)).unwrap();
    });
}

/// With many members, the overlay connects the laptop to devices that are not connected to the phone.
#[test]
fn a_device_that_is_revoked_without_relays_gets_no_later_post_from_local_members() {
    for (member_count, role) in [(2, Role::Writer), (10, Role::Reader), (30, Role::Writer)] {
        let mut world = World::start();
        let (phone, _) = world.add_person_with(None);
        let members: Vec<_> = (0..member_count).map(|_| world.add_person_with(None).0).collect();
        let feed = world.create_feed(members[0]);
        members[1..].iter().for_each(|member| world.add_member(members[0], feed, *member, Role::Writer));
        world.add_member(members[0], feed, phone, role);
        let laptop = world.link_device(phone);
        let hosts = [&[phone, laptop], &members[..]].concat();
        for &host in &hosts {
            for &peer in hosts.iter().filter(|peer| **peer != host) {
                world.network.deliver_event(host, Event::Discovered { address: get_address(peer) });
            }
        }
        world.publish(members[0], feed, 1).unwrap();
        world.network.run_for(Duration::from_secs(120));
        world.wait_for_post_count(laptop, feed, 1);

        assert!(!world.revoke_device(phone, laptop).is_confirmed);
        world.network.run_for(Duration::from_secs(1));
        for &member in &members {
            world.publish(member, feed, 1).unwrap();
        }
        world.wait_for_post_count(phone, feed, 1 + member_count);
        world.network.run_for(TIMEOUT);
        assert_eq!(world.get_node(laptop).get_feed(feed).unwrap().post_count, 1, "with {member_count} members");
    }
}

#[test]
fn a_former_writer_who_is_removed_again_as_a_reader_gets_a_new_grace_period() {
    let mut world = World::start();
    let (owner, member, feed) = world.create_shared_feed(Role::Writer);
    // Each of the three homes has its own period, so four removals meet one of them twice.
    for _ in 0..4 {
        world.set_online(member, false);
        world.publish_bytes(member, feed, 0, true);
        assert!(world.remove_member(owner, feed, member));
        world.set_online(member, true);
        world.wait_until_settled(member);
        world.network.run_for(Duration::from_secs(2 * 3600));
        world.add_member(owner, feed, member, Role::Reader);
        world.network.run_for(TIMEOUT);
    }
}

#[test]
fn a_thief_who_adds_keys_cannot_use_up_the_quota_of_a_recovery() {
    let mut world = World::start();
    let (owner, (stolen, phrase)) = (world.add_person(), world.add_person_with(Some(world.ticket.clone())));
    let feed = world.create_feed(owner);
    world.add_member(owner, feed, stolen, Role::Reader);
    world.network.run_for(TIMEOUT);
    // Each home has its own quotas, and a device uploads to its gateway if that is a home.
    let mut key_counts = [0; 3];
    while key_counts.iter().any(|&key_count| key_count <= tangle_relay::limits::IDENTITY_QUOTA_FACTOR) {
        let thief = world.link_device(stolen);
        world.wait_until_settled(thief);
        key_counts[world.find_gateway(thief).0] += 1;
        let secret_key = world.get_secret_key(thief);
        let body_sizes = match key_counts[world.find_gateway(thief).0] {
            ..=4 => vec![130_000; 19],
            5 => [vec![130_000; 4], vec![8000; 60], vec![0; 1000]].concat(),
            _ => Vec::new(),
        };
        for byte_count in body_sizes {
            world.publish_bytes(thief, feed, byte_count, true);
            sign_directly(&mut world, thief, &secret_key, feed, |composer, graph| {
                composer.compose_feed_post(graph, Kind::KeyNotice, Bytes::new()).unwrap()
            });
            world.network.run_for(Duration::from_millis(500));
        }
        assert_eq!(world.get_node(thief).is_delivering_revocations(), key_counts[world.find_gateway(thief).0] == 5);
        world.network.stop_node(thief, Stop::Kill);
    }
    let recovered = world.recover_identity(&phrase, Some(world.ticket.clone()), &[]);
    world.wait_until(recovered, |node| node.is_current() && node.get_status().access_warnings.is_empty());
}

#[test]
fn a_key_revocation_passes_a_flood_that_reached_only_the_owners_device() {
    let mut world = World::start();
    let phone = world.add_person();
    let stolen = world.link_device(phone);
    world.network.run_for(TIMEOUT);
    [phone, stolen].into_iter().for_each(|host| world.set_online(host, false));
    let (identity, secret_key) = (world.get_node(stolen).get_identity(), world.get_secret_key(stolen));
    for _ in 0..(IDENTITY_POST_BYTES_PER_DAY + REVOCATION_IDENTITY_POST_BYTES_PER_DAY) / 120_000 {
        sign_directly(&mut world, stolen, &secret_key, identity, |composer, _| {
            composer.compose_identity_post(Kind::IdentityMerge, vec![0xff; 130_000].into()).unwrap()
        });
        world.network.run_for(Duration::from_millis(100));
    }
    world.sync_directly(stolen, phone).unwrap();
    world.revoke_device(phone, stolen);
    world.set_online(phone, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.read_at_relays(identity, |log| log.get_principal(&secret_key.public_key()).is_ok()), [false; 3]);
}

#[test]
fn a_readers_detached_bodies_count_against_its_daily_quota() {
    let mut world = World::start();
    let (_, reader, feed) = world.create_shared_feed(Role::Reader);
    let secret_key = world.get_secret_key(reader);
    for _ in 0..20 {
        sign_directly(&mut world, reader, &secret_key, feed, |composer, graph| {
            let mut composition = composer.compose_feed_post(graph, Kind::Merge, vec![0xff; 130_000].into()).unwrap();
            composition.posts = composition.posts.iter().map(VerifiedPost::without_body).collect();
            composition
        });
    }
    world.wait_until_refused(reader);
}
