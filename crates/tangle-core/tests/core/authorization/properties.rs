//! Seeded properties over random attacks. A failure names its seed.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::*;

use super::random_history::{Scenario, list_role_proofs};
use super::support::{Device, Peer, Person, create_revoke};

const SEED_COUNT: u64 = 40;

/// Everything that a user or a peer can observe, by ID instead of by log index.
#[derive(Debug, PartialEq)]
pub struct View {
    checkpoint: Checkpoint,
    order_and_labels: Vec<(PostId, bool)>,
    roles: Vec<Option<Role>>,
    writable_keys: Vec<bool>,
}

pub fn create_view(feed: &Graph, scenario: &Scenario) -> View {
    let order = feed.list_page_after(None, usize::MAX, PageFilter::AllKinds).into_iter();
    View {
        checkpoint: feed.get_checkpoint(feed.len()),
        order_and_labels: order.map(|index| (feed.get_id(index), feed.is_concurrent_with_revocation(index))).collect(),
        roles: scenario.peer.logs.keys().map(|identity| feed.get_role(identity)).collect(),
        writable_keys: scenario
            .attacker_devices
            .iter()
            .map(|device| feed.can_write(&device.identity, &device.key()))
            .collect(),
    }
}

pub fn generate_scenario(seed: u64, post_count: usize) -> Scenario {
    let mut scenario = Scenario::new(seed);
    (0..post_count).for_each(|_| drop(scenario.add_attacker_post()));
    scenario
}

#[test]
fn verdicts_order_and_labels_are_independent_of_arrival_order() {
    let (mut label_count, mut rejected_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let (scenario, mut rng) = (generate_scenario(seed, 250), ChaCha8Rng::seed_from_u64(seed));
        let (original, mut posts) =
            (&scenario.peer.feed, [&scenario.peer.posts[..], &scenario.peer.posts[..50]].concat());
        posts.shuffle(&mut rng);
        let (mut feed, mut shown) = (Graph::new(original.tangle()), Vec::new());
        while !posts.is_empty() {
            let mut batch = posts.split_off(posts.len().saturating_sub(rng.random_range(1..40)));
            feed.insert_within_budget(&mut batch, &mut rng.random_range(1..5000));
            posts.extend(batch);
            // No arrival hides or reorders a shown post.
            let order = feed.list_page_after(None, usize::MAX, PageFilter::AllKinds);
            assert!(order.iter().filter(|index| shown.contains(*index)).eq(&shown), "seed {seed}");
            shown = order;
        }
        feed.insert(Vec::new());
        let expected = create_view(original, &scenario);
        assert_eq!(create_view(&feed, &scenario), expected, "seed {seed}");
        for post in scenario.peer.posts.iter().filter(|post| post.tangle() == feed.tangle()) {
            assert_ne!(feed.get_verdict(&post.id()), Some(Verdict::Held), "seed {seed}");
        }
        label_count += expected.order_and_labels.iter().filter(|(_, is_labelled)| *is_labelled).count();
        rejected_count += feed.list_rejected().len();
    }
    assert!(
        label_count > 100 && rejected_count > 100,
        "the histories have {label_count} labels and {rejected_count} rejections"
    );
}

fn restore_graph(original: &Graph, posts: &[VerifiedPost]) -> Graph {
    let mut graph = Graph::new(original.tangle());
    for index in 0..original.len() {
        let post = posts.iter().find(|post| post.id() == original.get_id(index)).unwrap();
        if original.is_control(index) {
            graph.restore_control(post.clone()).unwrap();
            continue;
        }
        let [key_proof, role_proof] =
            [post.header().key_proof, post.header().role_proof].map(|id| original.get_index(&id.unwrap()).unwrap());
        let (parents, links, timestamp) =
            (original.get_parents(index), original.get_links(index), original.get_timestamp(index));
        let is_merge = !original.is_content(index);
        graph
            .restore_content(StoredContent {
                extension: None,
                id: post.id(),
                is_merge,
                timestamp,
                parents,
                links,
                key_proof,
                role_proof,
            })
            .unwrap();
    }
    graph.insert(original.list_held_posts());
    graph
}

#[test]
fn a_restored_graph_authorizes_later_posts_like_the_original() {
    for seed in 0..SEED_COUNT {
        let mut scenario = generate_scenario(seed, 150);
        let mut restored = restore_graph(&scenario.peer.feed, &scenario.peer.posts);
        assert_eq!(create_view(&restored, &scenario), create_view(&scenario.peer.feed, &scenario), "seed {seed}");
        (0..100).for_each(|_| drop(scenario.add_attacker_post()));
        restored.insert(scenario.peer.posts.clone());
        assert_eq!(create_view(&restored, &scenario), create_view(&scenario.peer.feed, &scenario), "seed {seed}");
    }
}

/// The recovery key revokes every other key, and then adds a new one.
fn recover_identity(peer: &mut Peer, person: &Person) -> Device {
    let keys =
        peer.logs[&person.identity].list_keys(&person.identity).into_iter().skip(1).map(|info| info.key).collect();
    peer.post_in_identity_log(&person.recovery, Kind::RevokeKey { keys }).unwrap();
    peer.add_key(&person.recovery, KeyLevel::Manage, Vec::new())
}

/// Returns the new keys with their roles, and the last post of the recovery.
fn recover_feed(scenario: &mut Scenario) -> (Vec<(Device, Role)>, PostId) {
    let peer = &mut scenario.peer;
    let owner = recover_identity(peer, &scenario.owner);
    let mut last = peer.post(&owner, Kind::KeyNotice).unwrap();
    for member in peer.feed.list_members().into_iter().filter(|member| member.role != Role::Owner) {
        peer.post(&owner, create_revoke(member.identity)).unwrap();
    }
    let mut devices = vec![(owner.clone(), Role::Owner)];
    for (person, role) in &scenario.victims {
        devices.push((recover_identity(peer, person), *role));
        last = peer.grant_role(&owner, person.identity, *role).unwrap();
    }
    (devices, last)
}

#[test]
fn after_a_recovery_old_keys_neither_post_nor_take_access() {
    let mut valid_attack_count = 0;
    for seed in 0..SEED_COUNT {
        let mut scenario = generate_scenario(seed, 100);
        let (new_devices, recovery) = recover_feed(&mut scenario);
        for _ in 0..200 {
            let post = scenario.add_attacker_post();
            valid_attack_count += usize::from(scenario.peer.feed.get_verdict(&post.id()) == Some(Verdict::Valid));
        }

        let peer = &mut scenario.peer;
        for device in &scenario.attacker_devices {
            peer.feed.insert(peer.logs[&device.identity].list_identity_posts(&device.identity));
            for proof in list_role_proofs(&peer.feed, device.identity) {
                let parents = if proof == recovery { vec![proof] } else { vec![recovery, proof] };
                let post = peer.forge_post(device, Kind::Merge, Some(proof), &parents, &[device.key_proof]);
                assert_eq!(
                    peer.feed.insert(vec![post]).rejected.len(),
                    1,
                    "seed {seed}: an old key posts after the recovery"
                );
            }
        }
        for (device, role) in &new_devices {
            assert_eq!(peer.feed.get_role(&device.identity), Some(*role), "seed {seed}");
            assert!(peer.post(device, Kind::Content).is_ok(), "seed {seed}: a new key lost access");
        }
        assert_eq!(peer.feed.list_members().len(), new_devices.len(), "seed {seed}");
    }
    assert!(valid_attack_count > 1000, "only {valid_attack_count} backdated posts were valid");
}
