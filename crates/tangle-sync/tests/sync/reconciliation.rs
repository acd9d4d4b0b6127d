//! Reconciliation of random histories, forked keys and lying peers.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{
    Graph, Header, KeyLevel, Kind, Post, PostId, SecretKey, Signature, VerifiedPost, create_identity_root,
    sign_consent, sign_post,
};
use tangle_sync::limits::{
    MAX_RECENT_CHAINS, MAX_RECENT_POSTS, MAX_RECONCILE_OFFERS, RECONCILE_FRAGMENT_BYTES, SCAN_BURST_POSTS,
};
use tangle_sync::message::shorten_digest;
use tangle_sync::reconcile::{LogPrefix, OpenerSummary, ReconcileError, Reconciler, ScanBudget, Step, create_hint};
use tangle_sync::{EngineEvent, Salt};

use crate::support::*;

/// A feed of one person with many keys. Its content posts are unsigned, since only their IDs matter here.
#[derive(Clone)]
struct Replica {
    graph: Graph,
    posts: Vec<VerifiedPost>,
    /// The header of each key's next post.
    next_headers: Vec<Header>,
    /// New posts have random timestamps from this one on.
    min_timestamp: u64,
}

impl Replica {
    fn new(key_count: usize) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let recovery_key = SecretKey::generate(rng);
        let root = create_identity_root(&recovery_key);
        let (identity, level) = (root.id(), KeyLevel::Standard);
        let (mut posts, mut next_headers, mut feed) = (vec![root.clone()], Vec::new(), None);
        for _ in 0..key_count {
            let key = SecretKey::generate(rng);
            let consent = sign_consent(&key, &identity, &recovery_key.public_key(), level, &[]);
            let mut header = Header {
                tangle: Some(identity),
                identity: Some(identity),
                parents: vec![posts.iter().rfind(|post| post.kind().is_in_identity_log()).unwrap().id()],
                key_proof: Some(identity),
                kind: Kind::AddKey { key: key.public_key(), level, scope: Vec::new(), consent },
                ..root.header().clone()
            };
            posts.push(sign_post(header.clone(), Bytes::new(), &recovery_key).unwrap());
            let key_proof = posts[posts.len() - 1].id();
            (header.key, header.key_proof, header.links) = (key.public_key(), Some(key_proof), vec![key_proof]);
            let feed = *feed.get_or_insert_with(|| {
                let kind = Kind::FeedRoot { is_public: true, nonce: [0; 16] };
                let header = Header { tangle: None, parents: Vec::new(), kind, ..header.clone() };
                posts.push(sign_post(header, Bytes::new(), &key).unwrap());
                posts[posts.len() - 1].id()
            });
            let (tangle, role_proof) = (Some(feed), Some(feed));
            next_headers.push(Header { tangle, role_proof, parents: vec![feed], kind: Kind::Content, ..header });
        }
        let mut graph = Graph::new(feed.unwrap());
        let posts = graph.insert(posts).appended;
        Self { graph, posts, next_headers, min_timestamp: 0 }
    }

    /// Adds `count` posts by random keys of `keys`. Each follows its key's previous post, and often a recent post.
    fn publish(&mut self, count: usize, keys: std::ops::Range<usize>, rng: &mut ChaCha8Rng) {
        for _ in 0..count {
            let next_header = &mut self.next_headers[rng.random_range(keys.clone())];
            let mut header =
                Header { timestamp: self.min_timestamp + (rng.random::<u64>() >> 32), ..next_header.clone() };
            let recent = self.posts[self.posts.len().saturating_sub(20)..].choose(rng).unwrap();
            if rng.random() && !recent.kind().is_control() && recent.id() != header.parents[0] {
                header.parents.push(recent.id());
            }
            let post = Post::new(header, Bytes::new(), Signature([0; 64])).unwrap();
            next_header.parents = vec![post.id()];
            let appended = self.graph.insert(vec![VerifiedPost::from_trusted_storage(post)]).appended;
            assert!(!appended.is_empty());
            self.posts.extend(appended);
        }
    }

    /// Adds a post by each of `keys` in turn, under the previous post, as while all writers are online.
    fn publish_in_sequence(&mut self, keys: impl Iterator<Item = usize>) {
        for key in keys {
            let previous = self.posts.iter().rfind(|post| !post.kind().is_in_identity_log()).unwrap();
            self.next_headers[key].parents = vec![previous.id()];
            self.publish(1, key..key + 1, &mut ChaCha8Rng::seed_from_u64(self.posts.len() as u64));
        }
    }

    /// Returns a copy that received the posts in another order, within groups of `group_size`.
    fn reorder(&self, group_size: usize) -> Self {
        let (mut graph, mut posts) = (Graph::new(self.graph.tangle()), Vec::new());
        for post in self.posts.chunks(group_size).flat_map(|group| group.iter().rev()) {
            posts.extend(graph.insert(vec![post.clone()]).appended);
        }
        // Identity posts that no post links yet stay available.
        graph.insert(self.graph.list_held_posts());
        Self { graph, posts, next_headers: self.next_headers.clone(), ..*self }
    }

    fn get_set(&self) -> LogPrefix<'_> {
        LogPrefix { graph: &self.graph, count: self.graph.len() }
    }
}

#[derive(Default)]
struct Transcript {
    /// Each message with its receiver: 0 for the opener and 1 for the acceptor.
    messages: Vec<(usize, Vec<u8>)>,
    differences: [Option<BTreeSet<PostId>>; 2],
    round_trips: usize,
}

/// Runs both ends as the engine does. `tamper` may change each message on its way.
fn run_reconciliation(
    sets: [LogPrefix; 2],
    salt: &Salt,
    has_hint: bool,
    mut tamper: impl FnMut(&mut Vec<u8>),
) -> Result<Transcript, ReconcileError> {
    let mut hint = if has_hint { create_hint(sets[0], salt) } else { Vec::new() };
    tamper(&mut hint);
    let digest = shorten_digest(&sets[0].graph.get_checkpoint(sets[0].count).digest, salt);
    let summary = OpenerSummary { count: sets[0].count, digest, hint: &hint };
    let budget = &mut ScanBudget::default();
    let (acceptor, mut step) = Reconciler::start_acceptor(sets[1], salt, &summary)?;
    let mut ends = [Reconciler::start_opener(salt), acceptor];
    let (mut transcript, mut is_finished) = (Transcript { round_trips: 1, ..Transcript::default() }, [false; 2]);
    for sender in [1, 0].into_iter().cycle() {
        let Step { messages, difference, is_tentative } = std::mem::take(&mut step);
        if let Some(ranges) = difference {
            let ids = ranges.into_iter().flatten().map(|index| sets[sender].graph.get_id(index));
            transcript.differences[sender] = Some(ids.collect());
            is_finished[sender] = !is_tentative;
        }
        if messages.is_empty() || is_finished[1 - sender] {
            break;
        }
        transcript.round_trips += usize::from(sender == 0);
        for mut message in messages {
            tamper(&mut message);
            step = ends[1 - sender].handle_message(sets[1 - sender], &message, budget)?;
            transcript.messages.push((1 - sender, message));
        }
    }
    Ok(transcript)
}

#[track_caller]
fn assert_exact_difference(sets: [LogPrefix; 2], has_hint: bool, seed: u64) -> Transcript {
    let transcript = run_reconciliation(sets, &ChaCha8Rng::seed_from_u64(seed).random(), has_hint, |_| {}).unwrap();
    let [opener, acceptor] =
        sets.map(|set| (0..set.count).map(|index| set.graph.get_id(index)).collect::<BTreeSet<_>>());
    assert!(transcript.differences == [Some(&opener - &acceptor), Some(&acceptor - &opener)], "seed {seed}");
    transcript
}

fn create_replica(key_count: usize, post_count: usize) -> Replica {
    let mut replica = Replica::new(key_count);
    replica.publish(post_count, 0..key_count, &mut ChaCha8Rng::seed_from_u64(1));
    replica
}

#[test]
fn random_histories_yield_the_exact_difference() {
    let bases = [(2, 0), (2, 50), (40, 30), (40, 400), (600, 1500)].map(|(keys, posts)| create_replica(keys, posts));
    let (mut slow_count, mut fork_fallback_count) = (0, 0);
    for seed in 0..600 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let base = bases.choose(rng).unwrap();
        let (key_count, has_forks) = (base.next_headers.len(), seed % 3 == 0);
        let replicas = [0..key_count / 2, key_count / 2..key_count].map(|keys| {
            let mut replica = base.clone();
            let count = *[0, 1, 3, 20, 300].choose(rng).unwrap();
            replica.publish(count, if has_forks { 0..key_count } else { keys }, rng);
            replica.reorder(*[1, 5, 200].choose(rng).unwrap())
        });
        // Some sets are proper prefixes of their graphs, possibly empty ones.
        let sets = replicas.each_ref().map(|replica| {
            let excluded_count = *[0, 0, 0, 1, 30, u32::MAX].choose(rng).unwrap();
            LogPrefix { count: replica.graph.len().saturating_sub(excluded_count), ..replica.get_set() }
        });
        let is_slow = assert_exact_difference(sets, rng.random(), seed).round_trips > 2;
        *(if has_forks { &mut fork_fallback_count } else { &mut slow_count }) += usize::from(is_slow);
    }
    assert!(slow_count <= 4, "{slow_count} of 400 histories without forks took a third round trip");
    assert!(fork_fallback_count >= 10, "only {fork_fallback_count} histories needed the comparison by post ID");
}

/// Each end has received concurrent posts in its own order, and either may have posts that the other lacks.
///
/// ```text
/// 600 keys in a row ┬ concurrent posts ┬ the opener's posts
///                   └ concurrent posts ┴ the acceptor's posts
/// ```
#[test]
fn a_log_with_many_keys_compares_only_its_tail_unless_both_ends_are_far_ahead() {
    const OFFER_TAG: u8 = 0;
    let mut base = Replica::new(600);
    base.publish_in_sequence(0..600);
    for seed in 0..100 {
        let (rng, mut shared) = (&mut ChaCha8Rng::seed_from_u64(seed), base.clone());
        shared.publish(8, 0..600, rng);
        let counts = *[[0, 0], [0, 1], [3, 0], [2, 5], [1, 400], [400, 1], [100, 100]].choose(rng).unwrap();
        let replicas = [0, 1].map(|end| {
            let mut replica = shared.clone();
            replica.publish_in_sequence((0..counts[end]).map(|index| (2 * index + end) % 600));
            replica.reorder(*[1, 3, 7].choose(rng).unwrap())
        });
        let has_hint = counts[0] < 10 && rng.random();
        let transcript = assert_exact_difference(replicas.each_ref().map(Replica::get_set), has_hint, seed);
        let has_offer = transcript.messages.iter().any(|(_, message)| message[0] == OFFER_TAG);
        assert_eq!(has_offer, counts == [100, 100], "seed {seed}");
        let max_round_trips = if has_offer { 3 } else { 2 - usize::from(has_hint) };
        assert!(transcript.round_trips <= max_round_trips, "seed {seed}");
    }
}

#[test]
fn hint_saves_the_second_round_trip_after_a_small_reordering() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let mut opener = create_replica(600, 3000);
    let mut acceptor = opener.clone();
    opener.publish(1, 0..1, rng);
    acceptor.publish(1000, 1..600, rng);
    let sets = [opener.get_set(), acceptor.get_set()];
    assert_eq!(assert_exact_difference(sets, true, 1).round_trips, 1);
    assert_eq!(assert_exact_difference(sets, false, 1).round_trips, 2);
    assert!(create_hint(sets[0], &[0; 32]).len() <= 180);
}

/// The same key continues `base` differently at the two ends.
///
/// ```text
/// base ── a1 … aN    (opener)
///     └── b1 … bM    (acceptor)
/// ```
#[test]
fn engine_converges_after_a_fork_and_reports_synced_only_then() {
    for (opener_count, acceptor_count) in [(1, 1), (2, 5), (5, 2), (3000, 1500)] {
        let (mut owner, mut writer) = (Person::new(1), Person::new(2));
        let (mut pair, feed) = create_shared_feed(&mut owner, &writer, 10);
        owner.publish(&mut pair.opener, feed, opener_count);
        owner.publish(&mut pair.acceptor, feed, acceptor_count);
        writer.publish(&mut pair.opener, feed, 1);
        let total_count = get_count(&pair.opener, feed) + acceptor_count as u32;
        for has_hint in [true, false] {
            let mut copy = create_pair();
            for (source, target) in [(&mut pair.opener, &mut copy.opener), (&mut pair.acceptor, &mut copy.acceptor)] {
                let range = 0..get_count(source, feed);
                let posts = source.engine.get_store_mut().read_posts(&feed, range, usize::MAX).unwrap();
                insert_posts(target, feed, posts.into_iter().map(VerifiedPost::from_trusted_storage).collect());
            }
            copy.opener.open_channel(tangle_sync::OpenOptions { has_hint, ..copy.opener.create_open_options(feed) });
            while copy.run_round_trip() {
                for end in [&copy.opener, &copy.acceptor] {
                    let is_synced = end.events.iter().any(|event| matches!(event, EngineEvent::Synced { .. }));
                    assert!(!is_synced || get_count(end, feed) == total_count);
                }
            }
            assert!(find_last_status(&copy.opener).is_some() && find_last_status(&copy.acceptor).is_some());
            assert_converged(&mut copy, feed);
        }
    }
}

/// As above, with as many keys and posts as the opener names.
#[test]
fn fork_among_the_openers_newest_posts_takes_two_round_trips_and_no_comparison_by_post() {
    for (base_key_count, seed) in [20, 600].into_iter().flat_map(|count| (0..20).map(move |seed| (count, seed))) {
        let (rng, base) = (&mut ChaCha8Rng::seed_from_u64(seed), create_replica(base_key_count, 1500));
        let [mut opener, mut acceptor] = [base.clone(), base];
        (opener.min_timestamp, acceptor.min_timestamp) = (1 << 32, 1 << 32);
        let forked_keys = 0..*[1, MAX_RECENT_CHAINS].choose(rng).unwrap();
        opener.publish(rng.random_range(1..=MAX_RECENT_POSTS), forked_keys.clone(), rng);
        acceptor.publish(rng.random_range(1..200), forked_keys, rng);
        acceptor.publish(*[0, 500].choose(rng).unwrap(), 0..base_key_count, rng);
        let transcript = assert_exact_difference([opener.get_set(), acceptor.get_set()], false, seed);
        assert_eq!(transcript.round_trips, 2, "seed {seed}");
    }
}

#[test]
fn large_fork_is_sent_in_fragments_by_the_end_that_the_limit_permits() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let [mut small, mut large, mut other_large] = [(); 3].map(|()| create_replica(2, 10));
    small.publish(5, 0..1, rng);
    large.publish(70_000, 0..1, rng);
    other_large.publish(70_000, 0..1, rng);
    for sets in [[&small, &large], [&large, &small]] {
        let transcript = assert_exact_difference(sets.map(Replica::get_set), false, 1);
        assert!(transcript.messages.iter().all(|(_, message)| message.len() < 1000));
    }
    let transcript = assert_exact_difference([large.get_set(), other_large.get_set()], false, 1);
    assert!(transcript.messages.iter().any(|(_, message)| message.len() == RECONCILE_FRAGMENT_BYTES));
}

fn create_diverged_replicas() -> [Replica; 2] {
    let (base, rng) = (create_replica(600, 1500), &mut ChaCha8Rng::seed_from_u64(4));
    [0..300, 300..600].map(|keys| {
        let mut replica = base.clone();
        replica.publish(20, keys, rng);
        replica
    })
}

#[test]
fn mutated_messages_end_in_an_error_or_a_result() {
    let replicas = create_diverged_replicas();
    let mut error_count = 0;
    for seed in 0..1500 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (salt, has_hint, mut message_count) = (rng.random(), rng.random(), 0);
        let result = run_reconciliation(replicas.each_ref().map(Replica::get_set), &salt, has_hint, |message| {
            message_count += 1;
            assert!(message_count <= 4 * MAX_RECONCILE_OFFERS + 4, "seed {seed}");
            if !message.is_empty() && rng.random() {
                let bound = *[24, usize::MAX].choose(rng).unwrap();
                let index = rng.random_range(0..message.len().min(bound));
                let replacement = vec![*[0, 1, 0xff, rng.random()].choose(rng).unwrap(); rng.random_range(0..5)];
                message.splice(index..=index, replacement);
            }
        });
        error_count += usize::from(result.is_err());
    }
    assert!((100..1400).contains(&error_count), "{error_count} runs failed");
}

#[test]
fn peer_that_never_finishes_is_refused() {
    let (replicas, salt) = (create_diverged_replicas(), [1; 32]);
    let sets = replicas.each_ref().map(Replica::get_set);
    let (_, first_offer) = &run_reconciliation(sets, &salt, false, |_| {}).unwrap().messages[0];
    let (mut opener, budget) = (Reconciler::start_opener(&salt), &mut ScanBudget::default());
    for _ in 0..MAX_RECONCILE_OFFERS {
        let answer = opener.handle_message(sets[0], first_offer, budget).unwrap();
        assert!(answer.messages[0].len() <= 16 * sets[0].graph.list_chains().len());
    }
    let error = opener.handle_message(sets[0], first_offer, budget).unwrap_err();
    assert_eq!(error, ReconcileError::Violation("the peer sent too many offers"));

    let error = Reconciler::start_opener(&salt).handle_message(sets[0], &vec![0; RECONCILE_FRAGMENT_BYTES], budget);
    assert_eq!(error.unwrap_err(), ReconcileError::Violation("the message exceeds the size limit for this tangle"));
}

#[test]
fn repeated_false_summaries_exhaust_the_scan_budget() {
    let (replica, salt, budget) = (create_replica(2, 100_000), [1; 32], &mut ScanBudget::default());
    let set = replica.get_set();
    let summary = OpenerSummary { count: set.count, digest: [0; 8], hint: &[] };
    // A `Result` that requests nothing and has a false digest.
    let false_result = [&[1, 64, 0][..], &[0; 8]].concat();
    let mut results = (0..100).map(|_| {
        let (mut acceptor, _) = Reconciler::start_acceptor(set, &salt, &summary)?;
        acceptor.handle_message(set, &false_result, budget)
    });
    let admitted_count = results.position(|result| matches!(result, Err(ReconcileError::Overloaded { .. })));
    assert_eq!(admitted_count, Some(SCAN_BURST_POSTS.div_ceil(set.count) as usize));
}
