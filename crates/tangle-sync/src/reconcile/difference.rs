//! Derives the posts that each end lacks from the peer's sketch or request.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;

use super::chains::{Chain, TagFilter, iterate_newest_posts};
use super::forks::Fork;
use super::sketch::{Sketch, TagList};
use super::table::{Layout, Table};
use super::{LogPrefix, ReconcileError};

/// The posts that only one end has, if no chain is forked.
pub(super) struct Difference {
    /// Ascending log indexes.
    pub surplus: Vec<u32>,
    /// The chains that are longer at the peer, and by how much.
    pub requested: TagList,
}

impl Difference {
    /// Adds this end's branch of each fork to the surplus, and requests the peer's.
    pub fn add_forks(&mut self, forks: Vec<Fork>) {
        if forks.is_empty() {
            return;
        }
        let tag_bits = self.requested.tag_bits;
        let mut requested: BTreeMap<_, _> = self.requested.iterate_entries().collect();
        requested.extend(forks.iter().map(|fork| (fork.chain.get_tag(tag_bits), fork.peer_post_count)));
        self.requested = TagList::new(tag_bits, requested.into_iter().collect());
        merge_indexes(&mut self.surplus, forks.into_iter().flat_map(|fork| fork.own_indexes));
    }
}

/// Adds `others` to the ascending `indexes`.
pub(super) fn merge_indexes(indexes: &mut Vec<u32>, others: impl IntoIterator<Item = u32>) {
    indexes.extend(others);
    indexes.sort_unstable();
    indexes.dedup();
}

pub(super) enum Decoding {
    Decoded(Difference),
    /// The table, of this many cells, was too small.
    Overloaded(usize),
    /// The sketch implies an impossible chain length, as it may after a tag collision.
    Inconsistent,
}

/// Compares `chains` with the peer's `sketch`.
///
/// A peer that is behind usually holds nearly the same posts as the first `peer_count` of this end, by arrival or by
/// timestamp. If that is given, these two subsets are tried too, so that a small table decodes a large difference.
pub(super) fn decode_sketch(
    set: LogPrefix,
    chains: &[Chain],
    sketch: &Sketch,
    peer_count: Option<u32>,
) -> Result<Decoding, ReconcileError> {
    let (mut table, tag_bits) = match *sketch {
        Sketch::List(ref list) => {
            return Ok(compare_lengths(set, chains, std::iter::repeat(0), list.tag_bits, list.to_map()?));
        }
        Sketch::Table { weight_bits, tag_bits, ref cells } => {
            (Table::from_bytes(Layout { weight_bits, tag_bits }, cells)?, tag_bits)
        }
    };
    chains.iter().for_each(|chain| table.add_entry(chain.get_tag(tag_bits), -i64::from(chain.length)));
    // `removed_counts` has the posts of each chain that the peer is presumed to lack.
    let decode_without = |removed_counts: &[u32]| {
        let mut table = table.clone();
        for (chain, &count) in chains.iter().zip(removed_counts).filter(|(_, count)| **count > 0) {
            table.add_entry(chain.get_tag(tag_bits), count.into());
        }
        let weights = table.decode()?;
        let counts = removed_counts.iter().chain(std::iter::repeat(&0));
        let baseline = chains.iter().zip(counts).map(|(chain, count)| chain.length - count);
        Some(compare_lengths(set, chains, baseline, tag_bits, weights))
    };
    let decoding = decode_without(&[]).or_else(|| {
        let count = peer_count.filter(|&count| count < set.count)?;
        let by_arrival = chains.iter().map(|chain| chain.length - chain.truncate(LogPrefix { count, ..set }).length);
        decode_without(&by_arrival.collect::<Vec<_>>()).or_else(|| {
            let mut by_time = vec![0; chains.len()];
            let newest = iterate_newest_posts(set.graph, chains, (set.count - count) as usize);
            newest.for_each(|(chain_index, _)| by_time[chain_index] += 1);
            decode_without(&by_time)
        })
    });
    Ok(decoding.unwrap_or(Decoding::Overloaded(table.get_cell_count())))
}

/// The peer's length of each chain is its entry in `baseline` plus the weight of its tag.
fn compare_lengths(
    set: LogPrefix,
    chains: &[Chain],
    baseline: impl Iterator<Item = u32>,
    tag_bits: u8,
    mut weights: HashMap<u64, i64>,
) -> Decoding {
    let (mut surplus, mut requested) = (Vec::new(), Vec::new());
    let filter = TagFilter::new(weights.keys().copied());
    let may_differ =
        |(chain, length): &(Chain, u32)| chain.length != *length || filter.may_contain(chain.get_tag(tag_bits));
    for (mut chain, baseline_length) in chains.iter().copied().zip(baseline).filter(may_differ) {
        let tag = chain.get_tag(tag_bits);
        let Ok(peer_length) = u32::try_from(i64::from(baseline_length) + weights.remove(&tag).unwrap_or(0)) else {
            return Decoding::Inconsistent;
        };
        if peer_length > chain.length {
            requested.push((tag, peer_length - chain.length));
        }
        surplus.extend((peer_length..chain.length).map(|_| chain.pop_post(set.graph)));
    }
    for (tag, weight) in weights {
        let Ok(peer_length) = u32::try_from(weight) else { return Decoding::Inconsistent };
        requested.push((tag, peer_length));
    }
    surplus.sort_unstable();
    Decoding::Decoded(Difference { surplus, requested: TagList::new(tag_bits, requested) })
}

/// Returns the ascending log indexes of the `requested` posts, or `None` if this end does not have them all.
pub(super) fn resolve_request(
    set: LogPrefix,
    chains: &[Chain],
    requested: &TagList,
) -> Result<Option<Vec<u32>>, ReconcileError> {
    let (mut counts, mut indexes) = (requested.to_map()?, Vec::new());
    let filter = TagFilter::new(counts.keys().copied());
    for mut chain in chains.iter().copied().filter(|chain| filter.may_contain(chain.get_tag(requested.tag_bits))) {
        let count = counts.remove(&chain.get_tag(requested.tag_bits)).unwrap_or(0);
        if count > chain.length.into() {
            return Ok(None);
        }
        indexes.extend((0..count).map(|_| chain.pop_post(set.graph)));
    }
    indexes.sort_unstable();
    Ok(counts.is_empty().then_some(indexes))
}

pub(super) fn group_into_ranges(indexes: &[u32]) -> Vec<Range<u32>> {
    indexes.chunk_by(|left, right| left + 1 == *right).map(|run| run[0]..run[0] + run.len() as u32).collect()
}
