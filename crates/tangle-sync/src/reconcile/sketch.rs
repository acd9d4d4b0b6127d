//! The two forms in which an end sends its vector, and the choice between them.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::chains::Chain;
use super::table::{Layout, Table};
use super::{ReconcileError, count_bits};

/// A differing chain shares its tag with another chain in about one of `2^TAG_MARGIN_BITS` reconciliations.
const TAG_MARGIN_BITS: u8 = 10;

/// A whole vector in either form.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Sketch {
    /// Always decodes. Its size follows the number of chains.
    List(TagList),
    /// Decodes against a similar vector. Its size follows the number of chains that differ.
    Table { weight_bits: u8, tag_bits: u8, cells: Vec<u8> },
}

/// A post count for each of some chains.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct TagList {
    pub tag_bits: u8,
    /// Ascending by tag: the difference from the previous tag, and the count.
    entries: Vec<(u64, u32)>,
}

impl TagList {
    pub fn new(tag_bits: u8, mut entries: Vec<(u64, u32)>) -> Self {
        entries.sort_unstable();
        let mut previous_tag = 0;
        for (tag, _) in &mut entries {
            *tag -= std::mem::replace(&mut previous_tag, *tag);
        }
        Self { tag_bits, entries }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn to_map(&self) -> Result<HashMap<u64, i64>, ReconcileError> {
        if !(1..=64).contains(&self.tag_bits) {
            return Err(ReconcileError::Violation("`tag_bits` must be 1 to 64"));
        }
        Ok(self.iterate_entries().map(|(tag, count)| (tag, count.into())).collect())
    }

    /// Iterates over the tags and their counts.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (u64, u32)> {
        self.entries.iter().scan(0u64, |tag, &(increment, count)| {
            *tag = tag.wrapping_add(increment);
            Some((*tag, count))
        })
    }
}

/// The difference that a sketch must be able to express.
#[derive(Clone, Copy)]
pub(super) struct Capacity {
    /// The number of differing chains, or `None` for any number.
    pub difference: Option<u64>,
    pub peer_chain_count: u32,
    /// The largest difference between the two lengths of a chain.
    pub max_weight: u32,
    /// Whether a tag collision would be fatal, which justifies the longest tags.
    pub needs_full_tags: bool,
}

impl Capacity {
    fn get_tag_bits(self, own_chain_count: usize, difference: Option<u64>) -> u8 {
        let chain_count = (own_chain_count as u64).max(self.peer_chain_count.into());
        let pair_count = chain_count.saturating_mul(difference.unwrap_or(chain_count));
        let bits = count_bits(pair_count) + TAG_MARGIN_BITS;
        if self.needs_full_tags { 64 } else { bits.min(64) }
    }
}

/// Peeling needs 1.3 cells per entry in the limit. The rest covers small tables and an estimate that is too low.
fn get_cell_count(difference: u64) -> u64 {
    difference * 7 / 4 + 12
}

/// Returns the difference for which a table of `cell_count` cells was made.
pub(super) fn get_table_capacity(cell_count: usize) -> u64 {
    (cell_count as u64).saturating_sub(12) * 4 / 7
}

impl Sketch {
    /// Returns the smaller form. A list spares the sender `extra_table_bytes` elsewhere in its message.
    pub fn build(chains: &[Chain], capacity: Capacity, extra_table_bytes: u64) -> Self {
        let list_tag_bits = capacity.get_tag_bits(chains.len(), None);
        let entry_bytes = list_tag_bits.saturating_sub(count_bits(chains.len() as u64)).div_ceil(7) + 1;
        let list_bytes = chains.len() as u64 * u64::from(entry_bytes);
        let tag_bits = capacity.get_tag_bits(chains.len(), capacity.difference);
        let weight_bits = (count_bits(capacity.max_weight.into()) + 1).clamp(2, 32);
        let layout = Layout { weight_bits, tag_bits };
        match capacity.difference.map(get_cell_count) {
            Some(cell_count) if cell_count * layout.get_cell_bytes() as u64 + extra_table_bytes < list_bytes => {
                let mut table = Table::new(layout, cell_count as usize);
                chains.iter().for_each(|chain| table.add_entry(chain.get_tag(tag_bits), chain.length.into()));
                Self::Table { weight_bits, tag_bits, cells: table.to_bytes() }
            }
            _ => {
                let entries = chains.iter().map(|chain| (chain.get_tag(list_tag_bits), chain.length)).collect();
                Self::List(TagList::new(list_tag_bits, entries))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::super::estimator::{build_estimator, estimate_difference};
    use super::*;

    /// Sizes a table from the estimate for `difference` random chains, and returns whether it decodes.
    fn run_trial(difference: usize, seed: u64) -> bool {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let create_chain = |_| Chain { hash: rng.random(), length: rng.random_range(1..200), tip: 0, graph_index: 0 };
        let chains: Vec<Chain> = (0..difference).map(create_chain).collect();
        let estimate = estimate_difference(&chains, &build_estimator(&[]));
        let layout = Layout { weight_bits: 9, tag_bits: 35 };
        let mut table = Table::new(layout, get_cell_count(estimate) as usize);
        chains.iter().for_each(|chain| table.add_entry(chain.get_tag(layout.tag_bits), chain.length.into()));
        table.decode().is_some_and(|weights| weights.len() == difference)
    }

    #[test]
    fn table_sized_from_the_estimate_almost_always_decodes() {
        for difference in [50, 100, 1000] {
            let failure_count = (0..1000).filter(|&seed| !run_trial(difference, seed)).count();
            assert!(failure_count <= 10, "{failure_count} of 1000 tables for {difference} chains failed");
        }
    }
}
