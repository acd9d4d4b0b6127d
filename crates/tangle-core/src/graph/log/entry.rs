//! A post's row in the log, and its encoding in pages.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::OrderTimes;
use crate::authorization::{ControlSet, NONE, ProofPrefixes, Proofs};
use crate::paging::{Row, RowCodec};
use crate::serialize::take_value;
use crate::{PostId, append_serialized};

/// The `key_proof` and `role_proof` of a `content` or `merge` post. With them, sending it reads no page of its author.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::graph) struct ProofPosts {
    pub indexes: (u32, u32),
    pub prefixes: ProofPrefixes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::graph) enum EntryKind {
    Content,
    Merge,
    /// A control post of the graph's own tangle, with its control index.
    Control(u32),
    /// An identity post in a feed's log, with its control index.
    Linked(u32),
}

impl EntryKind {
    pub fn is_linked(self) -> bool {
        matches!(self, Self::Linked(_))
    }

    pub fn get_control(self) -> Option<u32> {
        match self {
            Self::Control(control) | Self::Linked(control) => Some(control),
            Self::Content | Self::Merge => None,
        }
    }
}

#[derive(Clone)]
pub(in crate::graph) struct Entry {
    pub id: PostId,
    pub kind: EntryKind,
    pub timestamp: u64,
    pub order_times: OrderTimes,
    /// Whether this is a feed post of format 2, whose `order_times` have its order.
    pub has_signed_order: bool,
    pub depth: u32,
    /// The control posts in the causal past, including this post if it is one.
    pub history: ControlSet,
    pub proofs: Proofs,
    pub proof_posts: ProofPosts,
    /// The previous post of the same chain, or [`NONE`].
    pub chain_predecessor: u32,
    /// The first entry that names this one as a parent or link and [can be a head](Self::can_be_head), or [`NONE`].
    pub first_child: u32,
    pub(super) child_count: u32,
    /// The number of heads of the log that ends with this entry.
    pub head_count: u32,
    /// The number of control and `merge` posts before this entry.
    pub(super) non_content_count: u32,
    pub(super) parent_count: u16,
    /// The parents and then the links.
    pub(super) edges: SmallVec<[u32; 4]>,
}

impl Entry {
    /// The `content` and `merge` posts of format 2 are no heads, and are not counted as their ancestors' children.
    pub fn can_be_head(&self) -> bool {
        !self.has_signed_order || self.kind.get_control().is_some()
    }

    pub fn get_parents(&self) -> &[u32] {
        &self.edges[..self.parent_count.into()]
    }

    pub fn get_links(&self) -> &[u32] {
        &self.edges[self.parent_count.into()..]
    }
}

impl Row for Entry {
    const PAGE_ROW_COUNT: u32 = 32;

    fn estimate_heap_bytes(&self) -> usize {
        if self.edges.spilled() { self.edges.capacity() * size_of::<u32>() } else { 0 }
    }
}

/// The flags that start an encoded entry. Those from `FIRST_COUNTER_FLAG` on say which of its `list_counters` differ from the expected.
const KIND_MASK: u16 = 0b11;
const NEW_AUTHOR_FLAG: u16 = 1 << 2;
const FIRST_COUNTER_FLAG: u16 = 1 << 3;
const COUNTER_COUNT: usize = 9;
const ORDER_TIMES_FLAG: u16 = FIRST_COUNTER_FLAG << COUNTER_COUNT;
const SIGNED_ORDER_FLAG: u16 = ORDER_TIMES_FLAG << 1;
/// By how much each of `list_counters` usually exceeds that of the previous entry.
const EXPECTED_STEPS: [u32; COUNTER_COUNT] = [1, 1, 0, 0, 1, 0, 0, 0, 0];

/// What an entry is encoded against: the previous one of its page.
struct Baseline {
    timestamp: u64,
    author: (Proofs, ProofPosts),
    counters: [u32; COUNTER_COUNT],
    first_edge: u32,
}

const FIRST_BASELINE: Baseline = Baseline {
    timestamp: 0,
    author: (Proofs::ABSENT, ProofPosts { indexes: (NONE, NONE), prefixes: [0; 8] }),
    counters: [0; COUNTER_COUNT],
    first_edge: 0,
};

impl Entry {
    fn list_counters(&self) -> [u32; COUNTER_COUNT] {
        let Self { chain_predecessor, first_child, child_count, head_count, depth, non_content_count, .. } = *self;
        let (parent_count, link_count) = (self.parent_count.into(), self.get_links().len() as u32);
        [
            chain_predecessor,
            first_child,
            child_count,
            head_count,
            depth,
            parent_count,
            link_count,
            self.history.0,
            non_content_count,
        ]
    }

    fn encode(&self, previous: &mut Baseline, output: &mut Vec<u8>) {
        let (counters, author) = (self.list_counters(), (self.proofs, self.proof_posts));
        let differences: [i32; COUNTER_COUNT] = std::array::from_fn(|index| {
            counters[index].wrapping_sub(previous.counters[index]).wrapping_sub(EXPECTED_STEPS[index]).cast_signed()
        });
        let new_author = Some(author).filter(|author| *author != previous.author);
        let order_times = Some(self.order_times).filter(|times| *times != OrderTimes::from_timestamp(self.timestamp));
        let mut flags = match self.kind {
            EntryKind::Content => 0,
            EntryKind::Merge => 1,
            EntryKind::Control(_) => 2,
            EntryKind::Linked(_) => 3,
        };
        flags |= new_author.map_or(0, |_| NEW_AUTHOR_FLAG) | order_times.map_or(0, |_| ORDER_TIMES_FLAG);
        flags |= u16::from(self.has_signed_order) * SIGNED_ORDER_FLAG;
        (0..COUNTER_COUNT)
            .filter(|&index| differences[index] != 0)
            .for_each(|index| flags |= FIRST_COUNTER_FLAG << index);

        append_serialized(&(flags, self.timestamp.wrapping_sub(previous.timestamp).cast_signed()), output);
        output.extend_from_slice(&self.id.0);
        self.kind.get_control().iter().for_each(|control| append_serialized(control, output));
        new_author.iter().for_each(|author| append_serialized(author, output));
        order_times.iter().for_each(|times| append_serialized(times, output));
        differences
            .iter()
            .filter(|&&difference| difference != 0)
            .for_each(|difference| append_serialized(difference, output));
        let mut base = previous.first_edge;
        for &edge in &self.edges {
            append_serialized(&edge.wrapping_sub(std::mem::replace(&mut base, edge)).cast_signed(), output);
        }
        let first_edge = self.edges.first().copied().unwrap_or(previous.first_edge);
        *previous = Baseline { timestamp: self.timestamp, author, counters, first_edge };
    }

    fn decode(previous: &mut Baseline, input: &mut &[u8]) -> Option<Self> {
        let (flags, time_difference): (u16, i64) = take_value(input)?;
        previous.timestamp = previous.timestamp.wrapping_add_signed(time_difference);
        let id = PostId(*input.split_off(..size_of::<PostId>())?.first_chunk()?);
        let kind = match flags & KIND_MASK {
            0 => EntryKind::Content,
            1 => EntryKind::Merge,
            2 => EntryKind::Control(take_value(input)?),
            _ => EntryKind::Linked(take_value(input)?),
        };
        if flags & NEW_AUTHOR_FLAG != 0 {
            previous.author = take_value(input)?;
        }
        let Baseline { timestamp, author: (proofs, proof_posts), .. } = *previous;
        let order_times =
            if flags & ORDER_TIMES_FLAG == 0 { OrderTimes::from_timestamp(timestamp) } else { take_value(input)? };
        for (index, counter) in previous.counters.iter_mut().enumerate() {
            let difference = if flags & FIRST_COUNTER_FLAG << index == 0 { 0 } else { take_value(input)? };
            *counter = counter.wrapping_add(EXPECTED_STEPS[index]).wrapping_add_signed(difference);
        }
        let [
            chain_predecessor,
            first_child,
            child_count,
            head_count,
            depth,
            parent_count,
            link_count,
            history,
            non_content_count,
        ] = previous.counters;
        let edge_count = parent_count.checked_add(link_count).filter(|&count| count as usize <= input.len())?;
        let (mut edges, mut edge) = (SmallVec::with_capacity(edge_count as usize), previous.first_edge);
        for _ in 0..edge_count {
            edge = edge.wrapping_add_signed(take_value(input)?);
            edges.push(edge);
        }
        previous.first_edge = edges.first().copied().unwrap_or(edge);
        Some(Self {
            id,
            kind,
            timestamp,
            order_times,
            has_signed_order: flags & SIGNED_ORDER_FLAG != 0,
            depth,
            history: ControlSet(history),
            proofs,
            proof_posts,
            chain_predecessor,
            first_child,
            child_count,
            head_count,
            non_content_count,
            parent_count: parent_count.try_into().ok()?,
            edges,
        })
    }
}

impl RowCodec for Entry {
    fn encode_rows(rows: &[Self], output: &mut Vec<u8>) {
        let mut previous = FIRST_BASELINE;
        rows.iter().for_each(|entry| entry.encode(&mut previous, output));
    }

    fn decode_rows(bytes: Bytes) -> Option<Vec<Self>> {
        let (mut previous, mut input) = (FIRST_BASELINE, &bytes[..]);
        let mut rows = Vec::with_capacity(Self::PAGE_ROW_COUNT as usize);
        while !input.is_empty() {
            rows.push(Self::decode(&mut previous, &mut input)?);
        }
        Some(rows)
    }
}
