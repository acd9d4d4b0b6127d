//! What a stolen key does to delay a revocation, or to revoke a recovered key.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Composer, Composition, Graph, Header, KeyLevel, Kind, PostFormat, Role, TangleId, sign_post};
use tangle_device::{AccessChange, AccessWarning, RecoveryRequest};
use tangle_relay::limits::{IDENTITY_POST_BYTES_PER_DAY, REVOCATION_IDENTITY_POST_BYTES_PER_DAY};
use tangle_virtual::HostId;

use crate::revocations::sign_directly;
use crate::support::{TIMEOUT, World};

const FORMATS: [PostFormat; 2] = [PostFormat::V1, PostFormat::V2];

/// Runs a direct sync that takes longer than `TIMEOUT`.
fn transfer_flood(world: &mut World, host: HostId, peer: HostId) {
    let ticket = world.get_status(peer).peer_ticket.unwrap();
    let id = world.call(host, |node, _| node.start_sync(&ticket)).unwrap();
    world.network.run_for(6 * TIMEOUT);
    world.get_node(host).take_sync_result(id).unwrap().unwrap();
}

/// Returns the owner's phone, which has more posts of the stolen `manage` device than the relays take in a day, that device,
/// an admin who has posted and added a writer, that writer, and their feed. Both of the owner's devices are offline.
fn flood_owner(world: &mut World) -> ([HostId; 4], TangleId) {
    let (phone, admin, feed) = world.create_shared_feed(Role::Admin);
    let (stolen, writer) = (world.link_device_with(phone, KeyLevel::Manage), world.add_person());
    world.add_member(admin, feed, writer, Role::Writer);
    world.publish(admin, feed, 1).unwrap();
    world.network.run_for(TIMEOUT);
    [phone, stolen].into_iter().for_each(|host| world.set_online(host, false));
    let (identity, secret_key) = (world.get_node(stolen).get_identity(), world.get_secret_key(stolen));
    // The identity log and the feed each have their own quotas.
    for _ in 0..(IDENTITY_POST_BYTES_PER_DAY + REVOCATION_IDENTITY_POST_BYTES_PER_DAY) / (40 * 55_000) {
        sign_directly(world, stolen, &secret_key, identity, |composer, _| {
            let mut compose_post =
                |byte| composer.compose_identity_post(Kind::IdentityMerge, vec![byte; 130_000].into()).unwrap().posts;
            let posts = (200..240).flat_map(&mut compose_post).collect();
            Composition { tangle: identity, posts, ids: Vec::new() }
        });
        world.network.run_for(Duration::from_secs(1));
    }
    world.publish(stolen, feed, 1).unwrap();
    transfer_flood(world, stolen, phone);
    ([phone, stolen, admin, writer], feed)
}

#[test]
fn revocations_in_a_feed_pass_a_flood_and_cancel_nothing_else() {
    let mut world = World::start();
    let ([phone, stolen, admin, writer], feed) = flood_owner(&mut world);
    let [owner, admin_identity, writer_identity] =
        [phone, admin, writer].map(|host| world.get_node(host).get_identity());
    let stolen_key = world.get_node(stolen).get_key();
    world.revoke_device(phone, stolen);
    let contacts = vec![world.get_status(writer).contact.parse().unwrap()];
    world.change_access(phone, AccessChange::Grant { feed, contacts, role: Role::Reader }).unwrap();
    world.network.run_for(TIMEOUT);
    world.restart_device(phone, true);
    world.network.run_for(TIMEOUT);
    let is_revoked = |graph: &Graph| graph.find_write_revocation(&owner, &stolen_key).is_some();
    assert_eq!([owner, feed].map(|tangle| world.read_at_relays(tangle, is_revoked)), [[true; 3]; 2]);

    assert!(world.remove_member(phone, feed, admin));
    let read_state = |graph: &Graph| {
        let has_label = (0..graph.len()).any(|index| graph.is_concurrent_with_revocation(index));
        (graph.get_role(&admin_identity), graph.get_role(&writer_identity), has_label, graph.get_content_count())
    };
    assert_eq!(world.read_at_relays(feed, read_state), [(None, Some(Role::Reader), false, 1); 3]);
    let warnings = world.get_status(phone).access_warnings;
    assert!(matches!(warnings[..], [AccessWarning::PendingKeyRevocation { .. }]), "{warnings:?}");
}

/// Lets `member` post after the flood, and has the phone remove it and connect.
fn remove_flooded_member(world: &mut World, [phone, stolen, member]: [HostId; 3], feed: TangleId) {
    world.set_online(member, false);
    transfer_flood(world, stolen, member);
    world.publish(member, feed, 1).unwrap();
    world.sync_directly(member, phone).unwrap();
    world.remove_member(phone, feed, member);
    world.set_online(phone, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.read_at_relays(feed, |graph| graph.list_members().len()), [2; 3]);
}

/// Has `admin` make `member` a writer, and returns the role that `observer` then finds.
fn grant_writer_role(world: &mut World, [observer, admin, member]: [HostId; 3], feed: TangleId) -> Option<Role> {
    world.add_member(admin, feed, member, Role::Writer);
    world.network.run_for(TIMEOUT);
    let identity = world.get_node(member).get_identity();
    assert_eq!(world.read_at_relays(feed, |graph| graph.get_role(&identity)), [Some(Role::Writer); 3]);
    world.find_role(observer, feed, identity)
}

#[test]
fn a_removal_passes_a_flood_in_the_past_of_its_subjects_post() {
    let mut world = World::start();
    let ([phone, stolen, admin, _], feed) = flood_owner(&mut world);
    remove_flooded_member(&mut world, [phone, stolen, admin], feed);
}

#[test]
fn a_grant_stays_after_a_removal_or_demotion_that_passed_a_flood() {
    // grants <- the flood
    //    ^----- revoke(writer) <- grant(writer)
    let mut world = World::start();
    let ([phone, _, admin, writer], feed) = flood_owner(&mut world);
    world.set_online(phone, true);
    let identity = world.get_node(writer).get_identity();
    for kept_role in [None, Some(Role::Reader), None] {
        match kept_role {
            None => _ = world.remove_member(phone, feed, writer),
            Some(role) => world.add_member(phone, feed, writer, role),
        }
        world.network.run_for(TIMEOUT);
        assert_eq!(world.find_role(admin, feed, identity), kept_role);
        assert_eq!(grant_writer_role(&mut world, [phone, admin, writer], feed), Some(Role::Writer));
        assert_eq!(world.get_status(phone).access_warnings, []);
    }
}

#[test]
fn a_grant_stays_after_the_removal_of_a_member_whose_post_has_a_flood_in_its_past() {
    // grants <- the flood <- the writer's post
    //    ^----- revoke(writer) <- grant(writer)
    for format in FORMATS {
        let mut world = World::start();
        world.feed_format = format;
        let ([phone, stolen, admin, writer], feed) = flood_owner(&mut world);
        remove_flooded_member(&mut world, [phone, stolen, writer], feed);
        assert_eq!(grant_writer_role(&mut world, [phone, admin, writer], feed), Some(Role::Writer), "{format:?}");
    }
}

#[test]
fn a_device_with_a_long_identity_log_removes_members_by_its_first_posts_in_a_feed() {
    let mut world = World::start();
    let (phone, writer, feed) = world.create_shared_feed(Role::Writer);
    let laptop = world.link_device(phone);
    world.wait_until_settled(laptop);
    world.network.run_for(TIMEOUT);
    let (owner, secret_key) = (world.get_node(laptop).get_identity(), world.get_secret_key(laptop));
    sign_directly(&mut world, laptop, &secret_key, owner, |composer, _| {
        let compose_post =
            |byte| composer.compose_identity_post(Kind::IdentityMerge, vec![byte; 130_000].into()).unwrap().posts;
        Composition { tangle: owner, posts: (170..240).flat_map(compose_post).collect(), ids: Vec::new() }
    });
    world.network.run_for(TIMEOUT);
    let identity = world.get_node(writer).get_identity();
    assert!(world.remove_member(laptop, feed, writer));
    assert_eq!(world.read_at_relays(feed, |graph| (graph.get_role(&identity), graph.len() < 70)), [(None, true); 3]);
    for _ in 0..2 {
        world.add_member(phone, feed, writer, Role::Writer);
        world.network.run_for(TIMEOUT);
        world.call(laptop, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
        world.network.run_for(TIMEOUT);
        assert_eq!(world.find_role(phone, feed, identity), None);
    }
}

/// Returns a stolen `manage` device, and one that was recovered without a network and is about to connect.
fn start_deferred_recovery(world: &mut World, key_format: Option<PostFormat>) -> (HostId, HostId) {
    let (stolen, phrase) = world.add_person_with(Some(world.ticket.clone()));
    world.wait_until_settled(stolen);
    let request = RecoveryRequest { key_format, ..RecoveryRequest::new(phrase, None) };
    let (recovered, ticket) = (world.recover_with_request(request), world.ticket.clone());
    world.restart_device(recovered, true);
    world.call(recovered, |node, _| node.set_network(ticket)).unwrap();
    (stolen, recovered)
}

#[test]
fn a_stolen_device_gets_the_key_of_a_deferred_recovery_only_with_its_own_revocation() {
    let mut world = World::start();
    let (stolen, recovered) = start_deferred_recovery(&mut world, Some(PostFormat::V1));
    world.network.set_disk_delay(recovered, Duration::from_millis(400));
    world.wait_until(stolen, |node| node.list_keys().len() > 1);
    assert!(world.get_status(stolen).is_revoked);
    world.wait_until_settled(recovered);
}

fn check_backdated_revocation_of_recovery(key_format: Option<PostFormat>) {
    // root <- add(stolen) <------- revoke(stolen)
    //     \<- add(recovered) <---/
    // The thief's revoke(recovered) has both `add_key` posts as parents, and not revoke(stolen).
    let mut world = World::start();
    let (stolen, recovered) = start_deferred_recovery(&mut world, key_format);
    world.wait_until_settled(recovered);
    let (identity, key) = (world.get_node(recovered).get_identity(), world.get_node(recovered).get_key());
    let (secret_key, mut identity_log) = (&world.get_secret_key(stolen), Graph::new(identity));
    let mut posts = world.read_at_relays(identity, |log| log.list_identity_posts(&identity)).remove(0);
    posts.retain(|post| !post.kind().is_revocation());
    identity_log.insert(posts);
    sign_directly(&mut world, stolen, secret_key, identity, |composer, _| {
        let mut composer = Composer { identity_log: &identity_log, rng: composer.rng, ..*composer };
        // A changed program does not check its posts.
        let merge = composer.compose_identity_post(Kind::IdentityMerge, Bytes::new()).unwrap().posts.remove(0);
        let header = Header { kind: Kind::RevokeKey { keys: vec![key] }, ..merge.header().clone() };
        let post = sign_post(header, Bytes::new(), secret_key).unwrap();
        Composition { tangle: identity, ids: vec![post.id()], posts: vec![post] }
    });
    world.network.run_for(TIMEOUT);
    assert!(!world.get_status(recovered).is_revoked, "the recovered key is revoked");
    let keys = [secret_key.public_key(), key];
    assert_eq!(
        world.read_at_relays(identity, |log| keys.map(|key| log.get_principal(&key).is_ok())),
        [[false, true]; 3]
    );
    let feed = world.create_feed(recovered);
    let reader = world.add_person();
    world.add_member(recovered, feed, reader, Role::Reader);
    world.publish(recovered, feed, 1).unwrap();
    world.wait_for_post_count(reader, feed, 1);
}

#[test]
fn stolen_key_backdates_revocation_of_recovery() {
    check_backdated_revocation_of_recovery(None);
}

/// An expected failure: a limit that post format 1 forces. `docs/specification/authorization.md` has the argument.
#[test]
#[should_panic(expected = "the recovered key is revoked")]
fn a_stolen_key_cannot_revoke_a_recovery_of_format_1() {
    check_backdated_revocation_of_recovery(Some(PostFormat::V1));
}

#[test]
fn a_stolen_key_cannot_revoke_a_recovery_of_format_2() {
    check_backdated_revocation_of_recovery(Some(PostFormat::V2));
}

#[test]
fn the_later_of_two_offline_recoveries_of_format_2_needs_the_phrase_again() {
    let mut world = World::start();
    let (stolen, phrase) = world.add_person_with(Some(world.ticket.clone()));
    world.wait_until_settled(stolen);
    let create_request =
        |network| RecoveryRequest { key_format: Some(PostFormat::V2), ..RecoveryRequest::new(phrase.clone(), network) };
    let hosts = [(); 2].map(|()| {
        let (host, ticket) = (world.recover_with_request(create_request(None)), world.ticket.clone());
        world.restart_device(host, true);
        world.call(host, |node, _| node.set_network(ticket)).unwrap();
        world.network.run_for(TIMEOUT);
        host
    });
    assert!(world.get_status(stolen).is_revoked);
    assert!(world.get_status(hosts[1]).access_warnings.contains(&AccessWarning::IncompleteRecovery));
    let last = world.recover_with_request(create_request(Some(world.ticket.clone())));
    world.network.run_for(TIMEOUT);
    assert_eq!([hosts[0], hosts[1], last].map(|host| world.get_status(host).is_revoked), [true, true, false]);
}
