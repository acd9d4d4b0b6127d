//! Prototype: compact resident summaries with a slow path, beside paged tables, on feeds of real size.
//!
//! `cargo run --release -p tangle-lab --example graph_designs`. Both designs read from memory, so the times are CPU only.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tangle_core::*;
use tangle_lab::history::{CommunityFeed, Draft, generate_people};

const TAIL_LENGTH: usize = 256;
const SAMPLE_COUNT: usize = 2000;

/// What stays in memory of a feed. It appends only a content post by a live key that has every control post in its past.
struct Summary {
    /// Ascending: a hash of each live key with its proofs, its chain's length and its tip.
    writers: Vec<([u8; 16], u32, u32)>,
    members: Vec<[u8; 16]>,
    /// The newest posts, each with whether it has every control post in its past.
    tail: VecDeque<(PostId, bool)>,
    count: u32,
}

fn hash_values(values: &[[u8; 32]]) -> [u8; 16] {
    blake3::hash(values.as_flattened()).as_bytes().as_chunks().0[0]
}

impl Summary {
    fn from_graph(graph: &Graph) -> Self {
        let (members, mut writers) = (graph.list_members(), Vec::new());
        for Member { identity, .. } in &members {
            let role_proof = graph.get_id(*graph.list_role_changes(identity).last().unwrap());
            let keys = graph.list_keys(identity).into_iter().skip(1).filter(|key| key.revoked_by.is_none());
            writers.extend(keys.map(|key| (hash_values(&[identity.0, key.key.0, key.grant.0, role_proof.0]), 0, 0)));
        }
        writers.sort_unstable();
        let last_control = (0..graph.len()).rfind(|&index| graph.is_control(index)).unwrap();
        let tail = (graph.len().saturating_sub(TAIL_LENGTH as u32)..graph.len())
            .map(|index| (graph.get_id(index), graph.is_in_past_of_any(last_control, &[index])));
        let members = members.iter().map(|member| hash_values(&[member.identity.0])).collect();
        Self { writers, members, tail: tail.collect(), count: graph.len() }
    }

    /// Returns `None` if the post needs the whole graph.
    fn append_post(&mut self, post: &Post) -> Option<()> {
        let (header, find) = (post.header(), |id: &PostId| self.tail.iter().rfind(|entry| entry.0 == *id));
        if find(&post.id()).is_some() {
            return Some(());
        }
        let is_complete = header.parents.iter().try_fold(false, |any, id| Some(any | find(id)?.1))?;
        (is_complete && header.kind == Kind::Content && header.links.is_empty()).then_some(())?;
        let hash = hash_values(&[post.identity().0, header.key.0, header.key_proof?.0, header.role_proof?.0]);
        let position = self.writers.binary_search_by_key(&hash, |writer| writer.0).ok()?;
        self.writers[position] = (hash, self.writers[position].1 + 1, self.count);
        self.tail.pop_front();
        self.tail.push_back((post.id(), true));
        self.count += 1;
        Some(())
    }

    fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.writers[..]) + size_of_val(&self.members[..]) + self.tail.len() * size_of::<(PostId, bool)>()
    }
}

/// The slow path, without reading and decoding the records.
fn load_whole_graph(source: &Graph) -> Graph {
    let mut graph = Graph::new(source.tangle());
    for index in 0..source.len() {
        if let Some(post) = source.get_control_post(index) {
            graph.restore_control(post.clone()).unwrap();
            continue;
        }
        let ((key_proof, role_proof), id) = (source.get_proof_indexes(index), source.get_id(index));
        let (parents, links, timestamp) =
            (source.get_parents(index), source.get_links(index), source.get_timestamp(index));
        graph
            .restore_content(StoredContent { id, is_merge: false, timestamp, parents, links, key_proof, role_proof })
            .unwrap();
    }
    graph
}

#[derive(Default)]
struct Pages(Mutex<BTreeMap<PageKey, Bytes>>, AtomicUsize);

impl PageSource for Pages {
    fn read_page(&self, key: PageKey, _: bool) -> std::io::Result<Bytes> {
        self.1.fetch_add(1, Relaxed);
        Ok(self.0.lock().unwrap()[&key].clone())
    }
}

/// Opens the graph with no page in memory, and inserts `posts`. Returns the time and the number of pages read.
fn insert_cold(feed: TangleId, pages: &Arc<Pages>, posts: Vec<VerifiedPost>) -> (Duration, usize) {
    let (start, read_count) = (Instant::now(), pages.1.load(Relaxed));
    let mut graph = Graph::open(feed, pages.clone()).unwrap();
    assert!(graph.insert(posts).rejected.is_empty());
    let cost = (start.elapsed(), pages.1.load(Relaxed) - read_count);
    let changed = graph.take_changed_pages().unwrap();
    pages.0.lock().unwrap().extend(changed);
    cost
}

fn main() {
    let people = generate_people(1, 0..2002);
    let trust = |drafts: Vec<Draft>| Vec::from_iter(drafts.iter().map(Draft::trust));
    for (member_count, post_count) in [(189, 6200), (189, 162_000), (2000, 1_000_000)] {
        let (mut drafts, pages) = (Vec::new(), Arc::new(Pages::default()));
        let mut feed = CommunityFeed::new(1, 0, &people[0], 1000.0, &mut drafts);
        drafts.extend(people[1..=member_count].iter().flat_map(|person| feed.add_member(person)));
        drafts.extend((0..post_count).flat_map(|_| feed.generate_post()));
        let (posts, mut whole, mut paged) =
            (trust(drafts), Graph::new(feed.id), Graph::with_source(feed.id, pages.clone()));
        whole.insert(posts.clone());
        paged.insert(posts.clone());
        *pages.0.lock().unwrap() = paged.take_changed_pages().unwrap().into_iter().collect();
        let (start, mut summary) = (Instant::now(), Summary::from_graph(&load_whole_graph(&whole)));
        let slow_time = start.elapsed();
        println!(
            "{member_count} members, {post_count} posts; bytes of the whole graph: {}",
            whole.estimate_memory_bytes()
        );
        let disk_bytes: usize = pages.0.lock().unwrap().values().map(Bytes::len).sum();
        let open_bytes = Graph::open(feed.id, pages.clone()).unwrap().estimate_memory_bytes();
        println!(
            "  resident bytes: summary {}, paged {open_bytes} and {disk_bytes} on disk",
            summary.get_memory_bytes()
        );

        let live = Vec::from_iter((0..SAMPLE_COUNT).map(|_| trust(feed.generate_post())));
        let (old_post, owner) = (&posts[posts.len() / 2], people[0].devices[0].with_role(feed.id, feed.id));
        let on_old_parent = owner.draft_post(Kind::Content, 1, vec![old_post.id()], Vec::new(), Bytes::new());
        let cases = [
            ("live post", live),
            ("old parent", vec![vec![on_old_parent.trust()]]),
            ("old duplicate", vec![vec![old_post.clone()]]),
            ("new member", vec![trust(feed.add_member(&people[2001]))]),
        ];
        for (name, groups) in cases {
            let (start, count) = (Instant::now(), groups.len() as u32);
            let is_fast = groups.iter().flatten().all(|post| summary.append_post(post).is_some());
            let summary_time = if is_fast { start.elapsed() / count } else { slow_time };
            let costs = Vec::from_iter(groups.into_iter().map(|posts| insert_cold(feed.id, &pages, posts)));
            let time = costs.iter().map(|cost| cost.0).sum::<Duration>() / count;
            let page_count = costs.iter().map(|cost| cost.1).sum::<usize>() / costs.len();
            println!("  {name}: summary {summary_time:.1?}, paged {time:.1?} and {page_count} pages");
        }
    }
}
