//! The roles of a converted feed equal those that the same commands give in a plain one.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{PostFormat, Role};
use tangle_device::{AccessChange, AccessWarning};

use super::conversion::convert_feed;
use super::{add_synced_member, find_role, reconnect_device};
use crate::support::{TIMEOUT, World};

const SEED_COUNT: u64 = 6;
const PERSON_COUNT: usize = 6;

/// Builds a random tree of appointments, and runs a cascade against one admin or against the owner's laptop. Returns the
/// people's roles, and whether the report lists each as removed.
fn run_cascade(seed: u64, is_converted: bool) -> Vec<(Option<Role>, bool)> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (mut world, predecessor, [owner]) = World::start_with_feed(PostFormat::V1);
    let laptop = world.link_device(owner);
    world.network.run_for(TIMEOUT);
    let (mut feed, mut issuers, mut people) = (predecessor, vec![owner, laptop], Vec::new());
    let conversion_step = rng.random_range(1..PERSON_COUNT);
    for step in 0..PERSON_COUNT {
        if is_converted && step == conversion_step {
            feed = convert_feed(&mut world, owner, predecessor);
        }
        let issuer = *issuers[issuers.len() - 2..].choose(rng).unwrap();
        let role = *[Role::Admin, Role::Admin, Role::Writer].choose(rng).unwrap();
        people.push(add_synced_member(&mut world, issuer, feed, role));
        issuers.extend(people.last().filter(|_| role == Role::Admin));
    }
    let subject = world.get_node(issuers[rng.random_range(1..issuers.len().min(4))]);
    let change = match (subject.get_identity(), subject.get_key()) {
        (identity, key) if identity == world.get_node(owner).get_identity() => {
            AccessChange::RevokeKeys { keys: vec![key], is_cascading: true }
        }
        (identity, _) => AccessChange::Remove { feed, identities: vec![identity], is_cascading: true },
    };
    let report = world.change_access(owner, change).unwrap().unwrap();
    assert!(report.is_confirmed && report.removed_members.iter().all(|member| member.feed == feed), "seed {seed}");
    let describe_person = |person| {
        let roles = [predecessor, feed].map(|tangle| find_role(&mut world, owner, tangle, person));
        let identity = world.get_node(person).get_identity();
        assert_eq!(roles[0], roles[1], "seed {seed}");
        assert_eq!(world.read_at_relays(predecessor, |graph| graph.get_role(&identity)), [roles[0]; 3], "seed {seed}");
        (roles[1], report.removed_members.iter().any(|member| member.identity == identity))
    };
    people.into_iter().map(describe_person).collect()
}

#[test]
fn a_cascade_removes_the_same_members_as_in_a_plain_feed() {
    for seed in 0..SEED_COUNT {
        assert_eq!(run_cascade(seed, true), run_cascade(seed, false), "seed {seed}");
    }
}

#[test]
fn one_call_signs_a_removal_in_both_tangles() {
    let (mut world, predecessor, [owner, member]) = World::start_with_feed(PostFormat::V1);
    let (feed, identity) = (convert_feed(&mut world, owner, predecessor), world.get_node(member).get_identity());
    world.set_online(owner, false);
    let roles = world.call(owner, |node, now| {
        node.revoke_members(now, feed, vec![identity]).unwrap();
        let store = node.get_store_mut();
        [predecessor, feed]
            .map(|tangle| store.read_uncommitted_graph(&tangle, |graph| graph.get_role(&identity)).unwrap())
    });
    assert_eq!(roles, [None; 2]);
    let warnings = world.get_status(owner).access_warnings;
    assert!(matches!(warnings[..], [AccessWarning::PendingRemoval { feed: id, .. }] if id == feed), "{warnings:?}");
    reconnect_device(&mut world, owner);
    assert_eq!(world.read_at_relays(predecessor, |graph| graph.list_role_changes(&identity).len()), [2; 3]);
}

#[test]
fn a_removal_reaches_the_successor_of_a_feed_that_the_admin_unfollowed_before_the_conversion() {
    let (mut world, predecessor, [owner, member]) = World::start_with_feed(PostFormat::V1);
    let admin = add_synced_member(&mut world, owner, predecessor, Role::Admin);
    world.call(admin, |node, now| node.unfollow_feed(now, predecessor)).unwrap();
    world.network.run_for(TIMEOUT);
    let (feed, identity) = (convert_feed(&mut world, owner, predecessor), world.get_node(member).get_identity());
    world.set_online(owner, false);
    let change = AccessChange::Remove { feed: predecessor, identities: vec![identity], is_cascading: false };
    assert!(world.change_access(admin, change).unwrap().unwrap().is_confirmed);
    assert_eq!(world.read_at_relays(feed, |graph| graph.get_role(&identity)), [None; 3]);
    assert!(!world.get_node(admin).is_feed_followed(&feed));
}
