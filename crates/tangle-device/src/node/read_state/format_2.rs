//! Read markers in post format 2, where no message is in another's past. A message among a marker's heads stands for a span of
//! its key's chain. A control post, which is the person's join, stands for all messages up to its order.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use rangemap::RangeSet;
use tangle_core::{Graph, IdPrefix, Order, PublicKey, Span};

use crate::limits::MAX_READ_MARKER_HEADS;

/// A head of either format. It is encoded as its prefix and, if `first_sequence` exceeds 1, that number as a big-endian `u64`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Head {
    pub prefix: IdPrefix,
    pub first_sequence: u32,
}

pub(super) fn decode_heads(prefixes: &[IdPrefix]) -> Vec<Head> {
    let mut heads: Vec<Head> = Vec::new();
    for &prefix in prefixes {
        match u32::try_from(u64::from_be_bytes(prefix)) {
            Ok(sequence) => heads.last_mut().into_iter().for_each(|head| head.first_sequence = sequence),
            Err(_) => heads.push(Head { prefix, first_sequence: 1 }),
        }
    }
    heads
}

/// It drops the first of `heads` that exceed the limit.
pub(super) fn encode_heads(heads: impl IntoIterator<Item = Head>) -> Vec<IdPrefix> {
    let mut prefixes = Vec::new();
    for Head { prefix, first_sequence } in heads {
        prefixes.push(prefix);
        prefixes.extend((first_sequence > 1).then(|| u64::from(first_sequence).to_be_bytes()));
    }
    prefixes.split_off(prefixes.len().saturating_sub(MAX_READ_MARKER_HEADS))
}

#[derive(Default)]
pub(super) struct ReadSpans {
    /// The control post with the greatest order.
    join: Option<(Order, u32)>,
    /// The first sequence of each span, by the entry of its head.
    spans: BTreeMap<u32, u32>,
}

impl ReadSpans {
    /// Takes entries, each with the first sequence of its span.
    pub fn from_heads(graph: &Graph, heads: impl Iterator<Item = (u32, u32)>) -> Self {
        let mut result = Self::default();
        for (index, first_sequence) in heads {
            if graph.is_control(index) {
                result.join = result.join.max(graph.get_order(index).map(|order| (order, index)));
            } else {
                result
                    .spans
                    .entry(index)
                    .and_modify(|first| *first = first_sequence.min(*first))
                    .or_insert(first_sequence);
            }
        }
        result
    }

    /// Adds the messages at `indexes`. Each span reaches back over the earlier posts that are `is_read` or no messages.
    pub fn add_messages(&mut self, graph: &Graph, mut indexes: Vec<u32>, is_read: impl Fn(u32) -> bool) {
        let get_sequence = |index: u32| graph.get_references(index).map_or(1, |references| references.sequence);
        indexes.sort_by_cached_key(|&index| get_sequence(index));
        // No post is visited twice, however many forks continue it.
        let mut first_sequences = HashMap::<_, _>::from_iter(self.spans.clone());
        for index in indexes {
            let mut path = vec![index];
            let first_sequence = loop {
                let first = path[path.len() - 1];
                let previous = graph
                    .find_previous_post(first)
                    .filter(|&previous| graph.get_order(previous) <= graph.get_order(first));
                let Some(previous) = previous else { break get_sequence(first) };
                if let Some(&sequence) = first_sequences.get(&previous) {
                    self.spans.remove(&previous);
                    break sequence;
                } else if graph.is_content(previous) && !is_read(previous) {
                    break get_sequence(first);
                }
                path.push(previous);
            };
            first_sequences.extend(path.into_iter().map(|index| (index, first_sequence)));
            self.spans.entry(index).or_insert(first_sequence);
        }
    }

    /// Lists the newest spans of each key by ascending order. Those that overlap or adjoin on one chain are merged.
    fn list_merged_spans(&self, graph: &Graph) -> BTreeMap<PublicKey, Vec<(u32, u32)>> {
        let mut spans = Vec::from_iter(self.spans.iter().map(|(index, first_sequence)| (*index, *first_sequence)));
        spans.sort_by_cached_key(|(index, _)| graph.get_order(*index));
        let mut spans_by_key = BTreeMap::<_, Vec<(u32, u32)>>::new();
        for (index, mut first_sequence) in spans.split_off(spans.len().saturating_sub(2 * MAX_READ_MARKER_HEADS)) {
            let earlier_spans = spans_by_key.entry(graph.get_author(index).1).or_default();
            for position in (0..earlier_spans.len()).rev() {
                let span = Span { head: graph.get_id(index), first_sequence: first_sequence.saturating_sub(1) };
                if graph.is_in_span(earlier_spans[position].0, &span) {
                    first_sequence = first_sequence.min(earlier_spans.remove(position).1);
                }
            }
            earlier_spans.push((index, first_sequence));
        }
        spans_by_key
    }

    /// Returns the entries among `unread` that the heads stand for, and the heads by ascending order, with the join last.
    ///
    /// The former include the other posts before the first remaining message. A change of an unread message thus stays unread.
    pub fn resolve_spans(&self, graph: &Graph, unread: Vec<Range<u32>>) -> (RangeSet<u32>, Vec<(u32, u32)>) {
        let (spans_by_key, mut covered, mut has_unread_message) =
            (self.list_merged_spans(graph), RangeSet::new(), false);
        let is_in_spans = |index: u32| {
            let mut spans = spans_by_key.get(&graph.get_author(index).1).into_iter().flatten();
            spans.any(|&(head, first_sequence)| {
                graph.get_order(index) <= graph.get_order(head)
                    && graph.is_in_span(index, &Span { head: graph.get_id(head), first_sequence })
            })
        };
        for index in unread.into_iter().flatten().filter(|_| self.join.is_some() || !self.spans.is_empty()) {
            let is_covered = match graph.is_content(index) {
                true => self.join.map(|join| join.0) >= graph.get_order(index) || is_in_spans(index),
                false => !has_unread_message,
            };
            if is_covered {
                covered.insert(index..index + 1);
            } else {
                has_unread_message = true;
            }
        }
        let mut heads = Vec::from_iter(spans_by_key.into_values().flatten());
        heads.sort_by_cached_key(|(index, _)| graph.get_order(*index));
        heads.extend(self.join.map(|(_, index)| (index, 1)));
        (covered, heads)
    }
}
