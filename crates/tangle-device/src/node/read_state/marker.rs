//! The posts of one feed that the person has read. They form a causally closed set, so markers merge by union, and the
//! set's heads name it on any device. No display order or arrival order is shared.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tangle_core::{Graph, IdPrefix};

use super::format_2::{Head, ReadSpans, decode_heads, encode_heads};
use crate::limits::MAX_READ_MARKER_HEADS;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReadMarker {
    /// The log entries that have been read: ascending, and not adjacent.
    ranges: Vec<Range<u32>>,
    /// The last of those entries. If the log has another one there, a repair has renumbered it.
    anchor: IdPrefix,
    /// The encoded [`Head`]s of `ranges`, in log order.
    heads: Vec<IdPrefix>,
    /// Heads from other devices that have not been found in the log, the oldest first.
    pending_heads: Vec<IdPrefix>,
}

impl ReadMarker {
    /// Returns the number of log entries that have been read.
    pub fn get_read_count(&self) -> u32 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    pub fn has_heads(&self) -> bool {
        !self.heads.is_empty() || !self.pending_heads.is_empty()
    }

    pub fn is_read(&self, index: u32) -> bool {
        self.ranges
            .get(self.ranges.partition_point(|range| range.end <= index))
            .is_some_and(|range| range.start <= index)
    }

    /// Lists the runs of unread entries among the first `count`, ascending.
    pub fn list_unread_ranges(&self, count: u32) -> Vec<Range<u32>> {
        RangeSet::from_iter(self.ranges.iter().cloned()).gaps(&(0..count)).collect()
    }

    /// Lists what another device needs to have the same marker.
    pub fn list_shared_heads(&self) -> Vec<IdPrefix> {
        [&self.heads[..], &self.pending_heads].concat()
    }

    /// Takes in another device's `heads`, for [`resolve_heads`](Self::resolve_heads).
    pub fn add_pending_heads(&mut self, heads: &[IdPrefix]) {
        let (own_heads, mut pending_heads) = (decode_heads(&self.heads), decode_heads(&self.pending_heads));
        for head in decode_heads(heads).into_iter().take(2 * MAX_READ_MARKER_HEADS) {
            if !own_heads.contains(&head) && !pending_heads.contains(&head) {
                pending_heads.push(head);
            }
        }
        self.pending_heads = encode_heads(pending_heads);
    }

    pub fn take_pending_heads(&mut self) -> Vec<IdPrefix> {
        std::mem::take(&mut self.pending_heads)
    }

    /// Marks what those of `heads` that `graph` has stand for, and returns the others.
    pub fn mark_found_heads(&mut self, graph: &Graph, heads: &[IdPrefix]) -> Vec<IdPrefix> {
        let (mut heads, mut found_heads) = (decode_heads(heads), Vec::new());
        heads.retain(|head| find_head(graph, head).inspect(|found| found_heads.push(*found)).is_none());
        if graph.do_heads_cover_log() {
            self.mark_pasts(graph, found_heads.into_iter().map(|(index, _)| index).collect());
        } else {
            self.mark_spans(graph, found_heads, 0);
        }
        encode_heads(heads)
    }

    /// Keeps only the heads, for a log that will have other indexes.
    pub fn discard_indexes(&mut self) {
        let heads = std::mem::take(self).list_shared_heads();
        self.add_pending_heads(&heads);
    }

    /// Marks the pending heads that `graph` has, and their pasts. It must precede every other use with that graph.
    pub fn resolve_heads(&mut self, graph: &Graph) {
        if self.is_renumbered(graph) {
            self.discard_indexes();
        }
        let heads = self.take_pending_heads();
        self.pending_heads = self.mark_found_heads(graph, &heads);
    }

    /// In post format 2, tells whether every unread message sorts after all heads and `joins`, without looking up each head.
    /// The heads then cover none, except one that sorts after a later post of its own key.
    pub fn precedes_unread_messages(&self, graph: &Graph, joins: &[u32]) -> bool {
        if graph.do_heads_cover_log() || !self.pending_heads.is_empty() || self.is_renumbered(graph) {
            return false;
        }
        // The last two heads are the newest message and the join.
        let heads = decode_heads(&self.heads);
        let indexes: Option<Vec<_>> = heads.iter().rev().take(2).map(|head| find_post(graph, &head.prefix)).collect();
        indexes.is_some_and(|indexes| {
            let max_order = indexes.iter().chain(joins).filter_map(|&index| graph.get_order(index)).max();
            let mut unread = self.list_unread_ranges(graph.len()).into_iter().flatten();
            joins.iter().all(|&join| self.is_read(join))
                && unread.all(|index| !graph.is_content(index) || graph.get_order(index) > max_order)
        })
    }

    fn is_renumbered(&self, graph: &Graph) -> bool {
        self.ranges.last().is_some_and(|last| last.end > graph.len() || get_prefix(graph, last.end - 1) != self.anchor)
    }

    /// Marks the posts at `indexes` and their causal pasts.
    pub fn mark_pasts(&mut self, graph: &Graph, mut indexes: Vec<u32>) {
        if !graph.do_heads_cover_log() {
            return self.mark_spans(graph, indexes.into_iter().map(|index| (index, 1)).collect(), 0);
        }
        indexes.retain(|&index| !self.is_read(index));
        let Some(&last) = indexes.iter().max() else { return };
        let mut ranges = RangeSet::from_iter(std::iter::once(0..last + 1));
        for index in graph.list_posts_outside_past(&indexes, |index| self.is_read(index)) {
            ranges.remove(index..index + 1);
        }
        indexes.extend(self.iterate_heads(graph));
        self.extend_ranges(graph, ranges, graph.list_maximal(&indexes));
    }

    /// Marks the first `count` entries of the log.
    pub fn mark_prefix(&mut self, graph: &Graph, count: u32) {
        if count == 0 {
            return;
        }
        if !graph.do_heads_cover_log() {
            return self.mark_spans(graph, Vec::new(), count);
        }
        let mut heads = graph.list_prefix_heads(count);
        // A head of the prefix that was read before, and was no head then, has a read child beyond the prefix.
        let is_last = self.ranges.last().is_none_or(|last| last.end <= count);
        heads.retain(|&index| is_last || !self.is_read(index) || self.heads.contains(&get_prefix(graph, index)));
        if !is_last {
            heads.extend(self.iterate_heads(graph).filter(|&index| index >= count));
        }
        self.extend_ranges(graph, RangeSet::from_iter(std::iter::once(0..count)), heads);
    }

    /// Marks the root, the posts whose timestamps are below `end_ms`, and their causal pasts.
    pub fn mark_history(&mut self, graph: &Graph, end_ms: u64) {
        let (root, is_old) = (graph.get_index(&graph.tangle()), |index| graph.get_timestamp(index) < end_ms);
        if graph.do_heads_cover_log() {
            // The search passes only newer posts.
            let (mut stack, mut visited) = (graph.list_prefix_heads(graph.len()), BTreeSet::new());
            let mut indexes = Vec::from_iter(root);
            while let Some(index) = stack.pop() {
                let is_feed_post = graph.get_control_post(index).is_none_or(|post| post.tangle() == graph.tangle());
                match is_feed_post && visited.insert(index) {
                    true if is_old(index) => indexes.push(index),
                    true => stack.extend(graph.get_parents(index).iter().copied()),
                    false => {}
                }
            }
            return self.mark_pasts(graph, indexes);
        }
        // A change of an unread message must stay unread.
        let is_selected = |index: &u32| is_old(*index) && graph.get_target(*index).is_none_or(is_old);
        let indexes = Vec::from_iter(self.list_unread_ranges(graph.len()).into_iter().flatten().filter(is_selected));
        let mut ranges = RangeSet::new();
        for run in indexes.chunk_by(|left, right| left + 1 == *right) {
            ranges.insert(run[0]..run[run.len() - 1] + 1);
        }
        let messages = indexes.into_iter().filter(|&index| graph.is_content(index)).collect();
        self.mark_entries(graph, Vec::from_iter(root.map(|index| (index, 1))), ranges, messages);
    }

    /// In post format 2, marks the first `count` entries, and what the heads and `new_heads` stand for. Such a
    /// post can arrive after its head, so this visits every unread entry.
    fn mark_spans(&mut self, graph: &Graph, new_heads: Vec<(u32, u32)>, count: u32) {
        if count == 0 && self.skip_later_posts(graph, &new_heads) {
            return;
        }
        let messages = self.list_unread_ranges(count).into_iter().flatten().filter(|&index| graph.is_content(index));
        self.mark_entries(graph, new_heads, RangeSet::from_iter((count > 0).then_some(0..count)), messages.collect());
    }

    /// Like [`mark_spans`](Self::mark_spans), for any `ranges` of entries. `messages` are the unread messages among those.
    fn mark_entries(&mut self, graph: &Graph, new_heads: Vec<(u32, u32)>, ranges: RangeSet<u32>, messages: Vec<u32>) {
        let heads = decode_heads(&self.heads).into_iter().filter_map(|head| find_head(graph, &head));
        let mut spans = ReadSpans::from_heads(graph, heads.chain(new_heads));
        self.extend_ranges(graph, ranges, Vec::new());
        spans.add_messages(graph, messages, |index| self.is_read(index));
        let (covered, heads) = spans.resolve_spans(graph, self.list_unread_ranges(graph.len()));
        self.extend_ranges(graph, covered, Vec::new());
        self.heads = encode_heads(
            heads.into_iter().map(|(index, first_sequence)| Head { prefix: get_prefix(graph, index), first_sequence }),
        );
    }

    /// Handles the usual case without a lookup of each head: `new_heads` are known joins, and every unread message sorts after
    /// all heads. Returns whether that is so.
    fn skip_later_posts(&mut self, graph: &Graph, new_heads: &[(u32, u32)]) -> bool {
        let heads = decode_heads(&self.heads);
        // The newest message precedes the join.
        let last_heads = Vec::from_iter(heads.iter().rev().take(2).filter_map(|head| find_head(graph, head)));
        let join = last_heads.iter().find(|head| graph.is_control(head.0)).and_then(|head| graph.get_order(head.0));
        let newest = last_heads.iter().filter_map(|head| graph.get_order(head.0)).max();
        let unread = self.list_unread_ranges(graph.len());
        let is_later = |index: u32| !graph.is_content(index) || graph.get_order(index) > newest;
        if !new_heads.iter().all(|head| graph.is_control(head.0) && graph.get_order(head.0) <= join)
            || !unread.iter().cloned().flatten().all(is_later)
        {
            return false;
        }
        let (covered, _) = ReadSpans::from_heads(graph, last_heads.into_iter()).resolve_spans(graph, unread);
        self.extend_ranges(graph, covered, Vec::new());
        self.heads = encode_heads(heads);
        true
    }

    fn iterate_heads(&self, graph: &Graph) -> impl Iterator<Item = u32> {
        self.heads.iter().filter_map(|head| find_post(graph, head))
    }

    fn extend_ranges(&mut self, graph: &Graph, mut ranges: RangeSet<u32>, heads: Vec<u32>) {
        ranges.extend(self.ranges.iter().cloned());
        self.ranges = ranges.into_iter().collect();
        self.anchor = self.ranges.last().map_or_else(IdPrefix::default, |last| get_prefix(graph, last.end - 1));
        self.heads =
            encode_heads(heads.into_iter().map(|index| Head { prefix: get_prefix(graph, index), first_sequence: 1 }));
    }
}

/// Returns the entry of `head`, and its first sequence.
fn find_head(graph: &Graph, head: &Head) -> Option<(u32, u32)> {
    Some((find_post(graph, &head.prefix)?, head.first_sequence))
}

fn get_prefix(graph: &Graph, index: u32) -> IdPrefix {
    graph.get_id(index).get_prefix()
}

/// Skips the identity posts that the feed links.
fn find_post(graph: &Graph, prefix: &IdPrefix) -> Option<u32> {
    graph.find_by_prefix(prefix, |index| {
        graph.get_control_post(index).is_none_or(|post| post.tangle() == graph.tangle())
    })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rand::seq::{IndexedRandom, SliceRandom};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tangle_core::{Composer, Kind, PostFormat, PostId};

    use super::*;
    use crate::node::Context;

    /// Returns copies of one random DAG, each in another arrival order.
    fn create_graphs(context: &mut Context, format: PostFormat, rng: &mut ChaCha8Rng) -> Vec<Graph> {
        let (secret_key, identity_log) = (&context.secret_key, &context.identity.log);
        let mut composer = Composer { secret_key, identity_log, timestamp: 0, rng: &mut context.rng };
        let composition = composer.compose_root_in_format(format, true, Bytes::new()).unwrap();
        let (root, mut posts) = (composition.tangle, composition.posts);
        let mut initial = Graph::new(root);
        initial.insert(posts.clone());
        let mut writers = vec![initial; 4];
        for timestamp in 0..60 {
            let writer = &mut writers[rng.random_range(0..4)];
            if rng.random_ratio(1, 3) {
                writer.insert(posts[..rng.random_range(0..=posts.len())].to_vec());
            }
            let (secret_key, identity_log) = (&context.secret_key, &context.identity.log);
            let mut composer = Composer { secret_key, identity_log, timestamp, rng: &mut context.rng };
            let composition = composer.compose_feed_post(writer, Kind::Content, Bytes::from_static(b"text")).unwrap();
            writer.insert(composition.posts.clone());
            posts.extend(composition.posts);
        }
        let shuffle_posts = |_| {
            let mut graph = Graph::new(root);
            posts.shuffle(rng);
            posts.iter().for_each(|post| drop(graph.insert(vec![post.clone()])));
            graph
        };
        (0..3).map(shuffle_posts).collect()
    }

    fn list_messages(graph: &Graph, indexes: impl IntoIterator<Item = u32>) -> BTreeSet<PostId> {
        indexes.into_iter().filter(|&index| graph.is_content(index)).map(|index| graph.get_id(index)).collect()
    }

    #[test]
    fn the_history_is_the_older_messages_in_any_arrival_order() {
        let context = &mut Context::create_for_test(1);
        for (format, seed) in
            [PostFormat::V1, PostFormat::V2].into_iter().flat_map(|format| (0..20).map(move |seed| (format, seed)))
        {
            let (graphs, end_ms) = (create_graphs(context, format, &mut ChaCha8Rng::seed_from_u64(seed)), 3 * seed);
            let graph = &graphs[0];
            let expected = list_messages(graph, (0..graph.len()).filter(|&index| graph.get_timestamp(index) < end_ms));
            let mut markers = [ReadMarker::default(), ReadMarker::default()];
            markers[0].mark_history(graph, end_ms);
            let heads = markers[0].list_shared_heads();
            assert_eq!(markers[1].mark_found_heads(&graphs[1], &heads).len(), 0);
            for (marker, graph) in std::iter::zip(&markers, &graphs) {
                let read = list_messages(graph, (0..graph.len()).filter(|&index| marker.is_read(index)));
                assert!(marker.has_heads() && read == expected, "{format:?}, seed {seed}");
            }
        }
    }

    #[test]
    fn a_marker_is_the_union_of_the_prefixes_that_reached_it() {
        let context = &mut Context::create_for_test(1);
        for (format, seed) in
            [PostFormat::V1, PostFormat::V2].into_iter().flat_map(|format| (0..40).map(move |seed| (format, seed)))
        {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let graphs = create_graphs(context, format, rng);
            let (mut markers, mut expected) = (vec![ReadMarker::default(); 3], vec![BTreeSet::new(); 3]);
            for _ in 0..30 {
                let [device, other] = [(); 2].map(|()| *[0, 1, 2].choose(rng).unwrap());
                let graph = &graphs[device];
                if device == other {
                    let count = rng.random_range(0..=graph.len());
                    markers[device].mark_prefix(graph, count);
                    expected[device].extend(list_messages(graph, 0..count));
                } else {
                    let heads = markers[other].list_shared_heads();
                    markers[device].add_pending_heads(&heads);
                    markers[device].resolve_heads(graph);
                    expected[device] = &expected[device] | &expected[other];
                }
                let marker = &markers[device];
                let unread = list_messages(graph, marker.list_unread_ranges(graph.len()).into_iter().flatten());
                assert_eq!(&list_messages(graph, 0..graph.len()) - &unread, expected[device], "seed {seed}");
                let heads = Vec::from_iter(marker.iterate_heads(graph));
                assert!(format == PostFormat::V2 || graph.list_maximal(&heads) == heads, "seed {seed}");
            }
            // A repair gives the same posts other indexes.
            markers[0].resolve_heads(&Graph::new(graphs[0].tangle()));
            markers[0].resolve_heads(&graphs[1]);
            let read = (0..graphs[1].len()).filter(|&index| markers[0].is_read(index));
            assert_eq!(list_messages(&graphs[1], read), expected[0], "seed {seed}");
        }
    }
}
