//! Checkpoints, pages and restoring.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::*;

use super::random_history::{Scenario, generate_conversation};
use super::support::Peer;

fn generate_peer() -> Peer {
    let mut scenario = Scenario::new(1);
    (0..300).for_each(|_| drop(scenario.add_attacker_post()));
    scenario.peer
}

#[test]
fn a_prefix_has_the_checkpoint_of_a_graph_with_only_that_prefix() {
    let peer = generate_peer();
    let (mut prefix, mut digests) = (Graph::new(peer.feed.tangle()), Vec::new());
    assert_eq!(peer.feed.get_checkpoint(0), Checkpoint::default());
    for post in &peer.posts {
        prefix.insert(vec![post.clone()]);
        assert_eq!(peer.feed.get_checkpoint(prefix.len()), prefix.get_checkpoint(prefix.len()));
    }
    digests.extend((0..=prefix.len()).map(|count| prefix.get_checkpoint(count).digest));
    digests.sort_unstable();
    assert!(digests.windows(2).all(|pair| pair[0] != pair[1]));
}

/// Follows the definition. Returns `None` unless `indexes` is causally closed.
fn compute_digest(graph: &Graph, indexes: &BTreeSet<u32>) -> Option<[u8; 32]> {
    let list_ancestors = |&index: &u32| graph.get_parents(index).iter().chain(graph.get_links(index)).copied();
    let ancestors: BTreeSet<u32> = indexes.iter().flat_map(list_ancestors).collect();
    let heads: BTreeSet<[u8; 32]> = indexes.difference(&ancestors).map(|&index| graph.get_id(index).0).collect();
    ancestors.is_subset(indexes).then(|| blake3::hash(Vec::from_iter(heads).as_flattened()).into())
}

#[test]
fn digests_of_a_growing_log_with_many_heads_follow_the_definition() {
    let (mut peer, owner) = Peer::new(1);
    let (root, mut closed_count) = (peer.feed.tangle(), 0);
    let mut ids = vec![root];
    for _ in 0..100 {
        for _ in 0..12 {
            let parent = *ids.choose(&mut peer.rng).unwrap();
            ids.push(peer.add_content(&owner.phone, root, parent));
        }
        let (graph, rng) = (&peer.feed, &mut peer.rng);
        let count = rng.random_range(6..=graph.len());
        let removed = BTreeSet::from_iter((0..3).map(|_| rng.random_range(count / 2..count)));
        let prefix = BTreeSet::from_iter(0..count);
        assert_eq!(Some(graph.get_checkpoint(count).digest), compute_digest(graph, &prefix));
        let digest = graph.get_checkpoint_without(count, &Vec::from_iter(removed.clone())).map(|found| found.digest);
        assert_eq!(digest, compute_digest(graph, &(&prefix - &removed)));
        closed_count += usize::from(digest.is_some());
    }
    assert!(peer.feed.get_head_count() > 512 && (10..90).contains(&closed_count), "{closed_count}");
}

#[test]
fn pages_in_both_directions_list_the_same_order() {
    let feed = generate_peer().feed;
    for filter in [PageFilter::Content, PageFilter::AllKinds] {
        let (mut forward, mut backward) = (Vec::new(), Vec::new());
        for _ in 0..feed.len() {
            backward.splice(..0, feed.list_page_before(backward.first().copied(), 7, filter));
            forward.extend(feed.list_page_after(forward.last().copied(), 7, filter));
        }
        assert_eq!(forward, backward);
        assert_eq!(forward, feed.list_page_before(None, usize::MAX, filter));
        assert!(forward.is_sorted_by(|&left, &right| feed.compare_display_order(left, right).is_lt()));
        assert_eq!(forward.iter().filter(|&&index| feed.is_content(index)).count() as u32, feed.get_content_count());
    }
}

#[test]
fn restoring_refuses_entries_that_do_not_fit() {
    let (peer, _) = Peer::new(1);
    let (mut graph, root) = (peer.feed.clone(), peer.feed.len() - 1);
    let entry = StoredContent {
        extension: None,
        id: PostId([1; 32]),
        is_merge: false,
        timestamp: 1,
        parents: &[root],
        links: &[],
        key_proof: 1,
        role_proof: root,
    };
    assert!(graph.restore_content(StoredContent { parents: &[root + 1], ..entry }).is_err());
    assert!(graph.restore_content(StoredContent { key_proof: root, ..entry }).is_err());
    assert!(graph.restore_content(StoredContent { role_proof: 1, ..entry }).is_err());
    assert!(graph.restore_control(peer.posts[0].clone()).is_err());
    assert!(Graph::new(graph.tangle()).restore_control(peer.posts[1].clone()).is_err());
    assert_eq!(graph.restore_content(entry), Ok(()));
    assert_eq!(graph.get_index(&entry.id), Some(root + 1));
}

#[test]
fn ancestry_follows_the_definition() {
    for feed in [generate_peer().feed, generate_conversation(1, 400).feed] {
        let pasts: Vec<Vec<u32>> = (0..feed.len()).map(|index| feed.list_causal_past(&[index])).collect();
        let is_in_past =
            |ancestor: u32, index: u32| ancestor != index && pasts[index as usize].binary_search(&ancestor).is_ok();
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for _ in 0..100_000 {
            let [ancestor, index] = [(); 2].map(|()| rng.random_range(0..feed.len()));
            assert_eq!(feed.is_in_past(ancestor, index), is_in_past(ancestor, index), "{ancestor} and {index}");
        }
        let own_posts = feed.list_page_after(None, usize::MAX, PageFilter::AllKinds);
        for count in 0..100 {
            let sample: Vec<u32> = own_posts.choose_multiple(rng, count).copied().collect();
            let is_maximal = |&index: &u32| !sample.iter().any(|&other| is_in_past(index, other));
            assert!(
                feed.list_maximal(&sample)
                    .into_iter()
                    .eq(BTreeSet::from_iter(sample.iter().copied().filter(is_maximal)))
            );
        }
    }
}

#[test]
fn entries_encode_by_index_to_the_same_bytes_as_their_posts() {
    let peer = generate_peer();
    let find_post = |index| peer.posts.iter().find(|post| post.id() == peer.feed.get_id(index)).unwrap();
    let all: Vec<u32> = (0..peer.feed.len()).collect();
    let scattered: Vec<u32> = all.iter().copied().filter(|index| index % 3 > 0).collect();
    // The repetition moves the first entries out of the window, and makes the indexes descend.
    let repeated = [&all[..], &all[all.len() - 1..].repeat(limits::STREAM_VALUE_WINDOW), &scattered, &all].concat();
    for (indexes, is_ascending) in [(all, true), (scattered, true), (repeated, false)] {
        let posts: Vec<Post> = indexes.iter().map(|&index| Post::clone(find_post(index))).collect();
        let (mut encoder, mut output) = (PostEncoder::new(), Vec::new());
        for (&index, post) in indexes.iter().zip(&posts) {
            encoder.encode_entry(&peer.feed, index, &post.signature(), post.body(), &mut output);
        }
        assert!(!is_ascending || output == encode_posts(&posts));
        assert!(decode_posts(output.into()).unwrap() == posts);
    }
}
