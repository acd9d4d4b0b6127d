//! A graph gives the same answers with any part of it in memory, and its hot paths read few pages.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::*;

use super::properties::{create_view, generate_scenario};
use super::random_history::generate_conversation;
use super::support::{Peer, create_revoke};

/// Fails the first read of each page with `WouldBlock`.
#[derive(Default)]
struct ColdSource {
    pages: Mutex<BTreeMap<PageKey, Bytes>>,
    requested: Mutex<BTreeSet<PageKey>>,
}

impl PageSource for ColdSource {
    fn read_page(&self, key: PageKey, must_wait: bool) -> io::Result<Option<Bytes>> {
        assert!(!must_wait, "{key:?} is read during a change");
        match self.requested.lock().unwrap().insert(key) {
            true => Err(io::ErrorKind::WouldBlock.into()),
            false => Ok(self.pages.lock().unwrap().get(&key).cloned()),
        }
    }
}

fn repeat_after_faults<T>(mut operation: impl FnMut() -> Result<T, PageFault>) -> T {
    loop {
        match operation() {
            Ok(result) => return result,
            Err(fault) => assert_eq!(fault.error.kind(), io::ErrorKind::WouldBlock),
        }
    }
}

pub(super) struct PagedGraph {
    graph: Graph,
    source: Arc<ColdSource>,
}

impl PagedGraph {
    fn new(tangle: TangleId) -> Self {
        let source = Arc::new(ColdSource::default());
        Self { graph: Graph::new(tangle).with_source(source.clone()), source }
    }

    pub(super) fn from_peer(peer: &Peer) -> Self {
        let mut paged = Self::new(peer.feed.tangle());
        for posts in peer.posts.chunks(700) {
            paged.insert_posts(posts.to_vec());
            paged.reopen();
        }
        paged
    }

    fn insert_posts(&mut self, mut posts: Vec<VerifiedPost>) {
        repeat_after_faults(|| self.graph.insert_within_budget(&mut posts, &mut { u64::MAX }).1.map_or(Ok(()), Err));
    }

    pub(super) fn run_query<T>(&self, mut query: impl FnMut(&Graph) -> T) -> T {
        repeat_after_faults(|| catch_page_fault(|| query(&self.graph)))
    }

    fn write_pages(&mut self) {
        let pages = std::iter::repeat_with(|| self.graph.take_changed_pages()).flatten().next();
        self.source.pages.lock().unwrap().extend(pages.unwrap());
    }

    fn evict_all_pages(&mut self) {
        (0..2).for_each(|_| self.graph.evict_unused_pages());
        self.source.requested.lock().unwrap().clear();
        assert_eq!(self.graph.get_cached_page_bytes(), 0);
    }

    fn reopen(&mut self) {
        let (held_posts, rejections) = (self.graph.list_held_posts(), self.graph.list_rejected());
        self.write_pages();
        self.graph = repeat_after_faults(|| Graph::open(self.graph.tangle(), self.source.clone()));
        rejections.into_iter().for_each(|(id, rejection)| self.graph.restore_rejected(id, rejection));
        self.evict_all_pages();
        self.insert_posts(held_posts);
    }

    fn count_page_reads(&mut self, operation: impl FnOnce(&mut Self)) -> usize {
        self.reopen();
        operation(self);
        self.source.requested.lock().unwrap().len()
    }
}

#[test]
fn verdicts_order_and_labels_are_independent_of_the_pages_in_memory() {
    for seed in 0..40 {
        let (scenario, mut rng) = (generate_scenario(seed, 300), ChaCha8Rng::seed_from_u64(seed));
        let (expected, mut posts) =
            (&scenario.peer.feed, [&scenario.peer.posts[..], &scenario.peer.posts[..50]].concat());
        let window_length = [1, 10, posts.len()][seed as usize % 3];
        posts.chunks_mut(window_length).for_each(|window| window.shuffle(&mut rng));
        let mut paged = PagedGraph::new(expected.tangle());
        for post in &posts {
            paged.insert_posts(vec![post.clone()]);
            match rng.random_range(0..4) {
                0 => paged.reopen(),
                1 | 2 => paged.write_pages(),
                _ => {}
            }
            paged.evict_all_pages();
        }
        assert_eq!(
            paged.run_query(|graph| create_view(graph, &scenario)),
            create_view(expected, &scenario),
            "seed {seed}"
        );
        for id in posts.iter().filter(|post| post.tangle() == expected.tangle()).map(|post| post.id()) {
            let get_verdict = |graph: &Graph| graph.get_verdict(&id).as_ref().map(std::mem::discriminant);
            assert_eq!(paged.run_query(get_verdict), get_verdict(expected), "seed {seed}");
        }
    }
}

#[test]
fn a_prefix_answers_like_a_graph_with_only_that_prefix() {
    for seed in 0..5 {
        let scenario = generate_scenario(seed, 150);
        let (mut whole, mut prefix) = (scenario.peer.feed.clone(), Graph::new(scenario.peer.feed.tangle()));
        let describe = |graph: &Graph| {
            let identities = scenario.peer.logs.iter();
            let describe_identity = |(identity, log)| {
                let count = graph.count_content_by_others(identity, 20..u32::MAX);
                let others = (20..graph.len())
                    .filter(|&index| graph.is_content(index) && graph.get_author(index).0 != *identity);
                assert_eq!(count as usize, others.count());
                (graph.list_keys(identity), graph.list_role_changes(identity), graph.list_due_key_notices(log))
            };
            let counts = (graph.get_head_count(), graph.get_content_count(), graph.get_member_count());
            let lists = (graph.list_heads(), graph.list_chains(), graph.list_members(), graph.list_admins());
            (
                create_view(graph, &scenario),
                counts,
                lists,
                graph.plan_cascades(CascadeInputs::new(graph)).list_lapsed_grants(),
                Vec::from_iter(identities.map(describe_identity)),
            )
        };
        for post in &scenario.peer.posts {
            prefix.insert(vec![post.clone()]);
            assert_eq!(whole.read_prefix(prefix.len(), describe).unwrap(), describe(&prefix), "seed {seed}");
        }
    }
}

#[test]
fn a_long_feed_has_the_same_ids_pages_and_checkpoints_after_reopening() {
    let mut peer = generate_conversation(1, 6000);
    let (paged, expected) = (PagedGraph::from_peer(&peer), &peer.feed);
    let mut order: Vec<u32> = (0..expected.len()).filter(|&index| expected.is_content(index)).collect();
    order.sort_by(|&left, &right| expected.compare_display_order(left, right));
    for _ in 0..300 {
        let position = peer.rng.random_range(9..order.len() - 9);
        let (index, id) = (order[position], expected.get_id(order[position]));
        let ids =
            [0, u8::MAX].map(|filler| PostId(std::array::from_fn(|offset| if offset == 0 { id.0[0] } else { filler })));
        let matches = (0..expected.len()).map(|index| expected.get_id(index)).filter(|other| other.0[0] == id.0[0]);
        paged.run_query(|graph| {
            assert_eq!(graph.list_page_before(Some(index), 9, PageFilter::Content), order[position - 9..position]);
            assert_eq!(graph.list_page_after(Some(index), 9, PageFilter::Content), order[position + 1..][..9]);
            assert_eq!((graph.get_index(&id), graph.get_index(&ids[0])), (Some(index), None));
            assert!(graph.list_known_ids(&(ids[0]..=ids[1])).into_iter().eq(matches.clone()));
            assert_eq!(graph.get_checkpoint(index), expected.get_checkpoint(index));
        });
    }
}

#[test]
fn a_malformed_page_is_a_fault_and_never_an_absent_post() {
    let peer = generate_conversation(1, 100);
    let paged = PagedGraph::from_peer(&peer);
    paged.source.requested.lock().unwrap().extend(paged.source.pages.lock().unwrap().keys());
    paged.source.pages.lock().unwrap().values_mut().for_each(|page| page.truncate(10));
    let fault = catch_page_fault(|| paged.graph.contains(&peer.feed.get_id(50))).unwrap_err();
    assert_eq!(fault.error.kind(), io::ErrorKind::InvalidData);
}

/// Returns the memory of the opened graph, and the page reads of each hot operation on it.
fn measure_hot_paths(member_count: usize, post_count: usize) -> (usize, [usize; 6]) {
    let (mut peer, owner) = Peer::new(1);
    let members: Vec<_> = (0..member_count).map(|_| peer.add_member(&owner.phone, Role::Writer).0).collect();
    for number in 0..post_count {
        peer.post(&members[number % member_count].laptop, Kind::Content).unwrap();
    }
    let (removed, author) = (&members[0], &members[member_count / 2].laptop);
    let old_post = (0..).find(|&index| peer.feed.is_content(index)).unwrap();
    peer.post(&owner.phone, create_revoke(removed.identity)).unwrap();
    let (mut paged, count) = (PagedGraph::from_peer(&peer), peer.feed.len());
    let principal = peer.logs[&author.identity].get_principal(&author.key()).unwrap();
    let read_newest_page = |graph: &Graph| {
        let page = graph.list_page_before(None, 20, PageFilter::Content);
        assert_eq!(page.iter().filter(|&&index| !graph.is_concurrent_with_revocation(index)).count(), 20);
    };
    let queries: [&dyn Fn(&Graph); 5] = [
        &|graph| assert_eq!(graph.get_read_access(&principal), ReadAccess::Full),
        &|graph| assert_eq!(graph.get_checkpoint(count / 2).count, count / 2),
        &read_newest_page,
        &|graph| assert!(!graph.is_concurrent_with_revocation(old_post)),
        &|graph| assert_eq!(graph.count_content_by_others(&author.identity, 0..count) as usize, post_count - 10),
    ];
    let [read_check, checkpoint, page, label, unread] =
        queries.map(|query| paged.count_page_reads(|paged| paged.run_query(query)));
    let publish = paged.count_page_reads(|paged| {
        let compose =
            |graph: &Graph| peer.compose(author, |composer, _| composer.compose_content(graph, vec![Bytes::new()]));
        paged.insert_posts(paged.run_query(compose).unwrap().posts);
        assert_eq!(paged.graph.len(), count + 1);
    });
    paged.reopen();
    (paged.graph.estimate_memory_bytes(), [read_check, checkpoint, page, label, unread, publish])
}

#[test]
fn memory_and_page_reads_do_not_grow_with_age_or_membership() {
    let (small_bytes, small_reads) = measure_hot_paths(200, 2000);
    let (large_bytes, large_reads) = measure_hot_paths(2000, 20_000);
    assert!(small_bytes == large_bytes && large_bytes < 4000, "{small_bytes} and {large_bytes} bytes");
    let is_bounded = |(small, large): (&usize, usize)| large <= small + small / 3 + 1 && large <= 36;
    assert!(small_reads.iter().zip(large_reads).all(is_bounded), "{small_reads:?} and {large_reads:?}");
}

#[test]
fn a_tiny_graph_is_small() {
    let byte_count = Peer::new(1).0.feed.estimate_memory_bytes();
    assert!(byte_count < 7000, "{byte_count}");
}
