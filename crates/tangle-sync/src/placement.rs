//! Weighted rendezvous hashing: which relays store a tangle. It uses integers alone, so that all machines agree.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use smallvec::SmallVec;
use tangle_core::{PublicKey, RelayInfo, Roster};

use crate::mix_bits;

/// The number of relays that store each tangle.
pub const HOME_COUNT: usize = 3;

/// The fractional bits of a logarithm. With 7 bits for its integer part, it can be multiplied by [`WEIGHT_SCALE`].
const FRACTION_BITS: u32 = 26;
const WEIGHT_SCALE: u64 = 1 << 31;
const TABLE_INDEX_BITS: u32 = 8;
/// `log2(1 + index / 256)`, rounded down to [`FRACTION_BITS`].
const LOGARITHMS: [u32; (1 << TABLE_INDEX_BITS) + 1] = build_logarithms();

/// One relay's local name for a relay. It stays the same across roster versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RelayId(pub u16);

impl RelayId {
    /// The relay itself.
    pub const LOCAL: Self = Self(0);

    pub fn to_index(self) -> usize {
        self.0.into()
    }
}

/// A few relays, in rank order where that matters.
pub type RelaySet = SmallVec<[RelayId; 8]>;

#[derive(Clone, PartialEq, Eq)]
struct Candidate {
    id: RelayId,
    seed: u64,
    zone: usize,
    /// [`WEIGHT_SCALE`] divided by the weight.
    inverse_weight: u64,
}

/// Ranks the relays of one roster version.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Placement {
    /// Ascending by ID.
    candidates: Vec<Candidate>,
    /// Whether two weights differ.
    is_weighted: bool,
    zone_count: usize,
}

impl Placement {
    /// Draining relays are never selected.
    pub fn new<'a>(relays: impl IntoIterator<Item = (RelayId, &'a RelayInfo)>) -> Self {
        Self::with_draining(relays.into_iter().filter(|(_, relay)| !relay.is_draining))
    }

    /// Like [`Self::new`], as if no relay were draining.
    pub fn with_draining<'a>(relays: impl IntoIterator<Item = (RelayId, &'a RelayInfo)>) -> Self {
        let mut zones = BTreeMap::new();
        let create_candidate = |(id, relay): (RelayId, &'a RelayInfo)| {
            let zone_count = zones.len();
            let zone = *zones.entry(&relay.zone).or_insert(zone_count);
            Candidate {
                id,
                seed: hash_to_u64(&relay.key.0),
                zone,
                inverse_weight: WEIGHT_SCALE / u64::from(relay.weight.max(1)),
            }
        };
        let mut candidates: Vec<_> = relays.into_iter().map(create_candidate).collect();
        candidates.sort_unstable_by_key(|candidate| candidate.id);
        let is_weighted = candidates.windows(2).any(|pair| pair[0].inverse_weight != pair[1].inverse_weight);
        Self { candidates, is_weighted, zone_count: zones.len() }
    }

    /// Returns the first three eligible relays in the rank of `name`, in different zones where possible.
    ///
    /// A relay that is selected among all relays is also selected among any subset that includes it. So a home is
    /// active in every view that reaches it.
    pub fn select_relays(&self, name: &[u8; 32], is_eligible: impl FnMut(RelayId) -> bool) -> RelaySet {
        self.select_candidates(self.candidates.iter(), name, is_eligible)
    }

    /// Like [`Self::select_relays`] with only `relays` eligible, at a cost that does not depend on the roster's size.
    pub fn select_among<'a>(&self, name: &[u8; 32], relays: impl Iterator<Item = &'a RelayId>) -> RelaySet {
        let indexes = relays.filter_map(|relay| self.candidates.binary_search_by_key(relay, |found| found.id).ok());
        let candidates: SmallVec<[_; 8]> = indexes.map(|index| &self.candidates[index]).collect();
        self.select_candidates(candidates.iter().copied(), name, |_| true)
    }

    fn select_candidates<'a>(
        &self,
        candidates: impl Iterator<Item = &'a Candidate> + Clone,
        name: &[u8; 32],
        is_eligible: impl FnMut(RelayId) -> bool,
    ) -> RelaySet {
        match self.is_weighted {
            true => select_by_rank::<true>(candidates, (hash_to_u64(name), self.zone_count), is_eligible),
            // The cost never grows with the hash, so with equal weights the hash alone gives the same order.
            false => select_by_rank::<false>(candidates, (hash_to_u64(name), self.zone_count), is_eligible),
        }
    }
}

fn select_by_rank<'a, const IS_WEIGHTED: bool>(
    candidates: impl Iterator<Item = &'a Candidate> + Clone,
    (name_hash, zone_count): (u64, usize),
    mut is_eligible: impl FnMut(RelayId) -> bool,
) -> RelaySet {
    let mut selected: SmallVec<[&Candidate; HOME_COUNT]> = SmallVec::new();
    for _ in 0..HOME_COUNT {
        let are_zones_used = (0..zone_count).all(|zone| selected.iter().any(|other| other.zone == zone));
        // A candidate whose cost exceeds `max_cost` ranks below `best`.
        let (mut best, mut max_cost) = (None, u64::MAX);
        for candidate in candidates.clone() {
            let hash = mix_bits(name_hash ^ candidate.seed);
            let min_cost = if IS_WEIGHTED { bound_negative_log2(hash) * candidate.inverse_weight } else { !hash };
            if min_cost > max_cost {
                continue;
            }
            let cost = if IS_WEIGHTED { compute_negative_log2(hash) * candidate.inverse_weight } else { !hash };
            let is_new_zone = selected.iter().all(|other| other.zone != candidate.zone);
            let rank = (is_new_zone, Reverse(cost), hash);
            if best.is_none_or(|(best_rank, _)| rank > best_rank)
                && selected.iter().all(|other| other.id != candidate.id)
                && is_eligible(candidate.id)
            {
                best = Some((rank, candidate));
                max_cost = if is_new_zone || are_zones_used { cost } else { max_cost };
            }
        }
        selected.extend(best.map(|(_, candidate)| candidate));
    }
    selected.iter().map(|candidate| candidate.id).collect()
}

/// Returns `1 - hash / 2^64` with [`FRACTION_BITS`], which is at most [`compute_negative_log2`].
fn bound_negative_log2(hash: u64) -> u64 {
    !(hash | 1) >> (64 - FRACTION_BITS)
}

/// Returns `-log2(hash / 2^64)` with [`FRACTION_BITS`], by linear interpolation. It is exponentially distributed, so
/// the least quotient by a weight falls to each relay in proportion to that weight.
fn compute_negative_log2(hash: u64) -> u64 {
    let zero_count = (hash | 1).leading_zeros();
    let fraction = (hash | 1) << zero_count << 1;
    let (index, remainder) = ((fraction >> (64 - TABLE_INDEX_BITS)) as usize, fraction << TABLE_INDEX_BITS >> 32);
    let (low, high) = (u64::from(LOGARITHMS[index]), u64::from(LOGARITHMS[index + 1]));
    (u64::from(zero_count + 1) << FRACTION_BITS) - low - (((high - low) * remainder) >> 32)
}

/// Each squaring of a number from 1 to 2 yields the next bit of its logarithm.
const fn build_logarithms<const LENGTH: usize>() -> [u32; LENGTH] {
    const POINT: u32 = 62;
    let (mut table, mut index) = ([1 << FRACTION_BITS; LENGTH], 0);
    while index < LENGTH - 1 {
        let (mut value, mut logarithm, mut bit_count) =
            (((LENGTH - 1 + index) as u128) << (POINT - TABLE_INDEX_BITS), 0, 0);
        while bit_count < FRACTION_BITS {
            value = (value * value) >> POINT;
            let bit = (value >> (POINT + 1)) as u32;
            (value, logarithm, bit_count) = (value >> bit, logarithm << 1 | bit, bit_count + 1);
        }
        (table[index], index) = (logarithm, index + 1);
    }
    table
}

/// Returns the keys of the homes of a tangle or mailbox, in rank order.
pub fn list_homes(roster: &Roster, name: &[u8; 32]) -> Vec<PublicKey> {
    let placement = Placement::new((0..).map(RelayId).zip(&roster.relays));
    placement.select_relays(name, |_| true).iter().map(|id| roster.relays[id.to_index()].key).collect()
}

/// Keys and IDs are uniformly distributed already, so folding them suffices.
fn hash_to_u64(bytes: &[u8; 32]) -> u64 {
    bytes.as_chunks::<8>().0.iter().fold(0, |hash, word| mix_bits(hash ^ u64::from_le_bytes(*word)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_logarithm_is_accurate_and_monotonic() {
        let boundaries = (0..64).flat_map(|shift| (256..512_u64).map(move |top| top << 55 >> shift));
        let near_boundaries = boundaries.flat_map(|hash| [hash.saturating_sub(1), hash]);
        let mut hashes = Vec::from_iter(near_boundaries.chain((0..100_000).map(mix_bits)).chain([u64::MAX]));
        hashes.sort_unstable();
        assert!(hashes.iter().map(|&hash| Reverse(compute_negative_log2(hash))).is_sorted());
        for hash in hashes {
            let expected = 64.0 - ((hash | 1) as f64).log2();
            let actual = compute_negative_log2(hash) as f64 / f64::from(1 << FRACTION_BITS);
            assert!((actual - expected).abs() < 3e-6, "hash {hash}: {actual}, expected {expected}");
            assert!(bound_negative_log2(hash) <= compute_negative_log2(hash), "hash {hash}");
        }
        assert!(compute_negative_log2(0).checked_mul(WEIGHT_SCALE).is_some());
    }

    #[test]
    fn the_selection_is_that_of_ranking_every_relay() {
        for seed in 0..2000_u64 {
            let draw = |label: u64, count: u64| mix_bits(seed << 32 | label) % count;
            let create_relay = |index: u64| RelayInfo {
                weight: [1, 200, 1000, 4000, 1_000_000][draw(100 + index, 1 + seed % 5) as usize],
                ..RelayInfo::new(
                    PublicKey([index as u8; 32]),
                    String::new(),
                    draw(200 + index, 1 + seed % 4).to_string(),
                )
            };
            let relays = Vec::from_iter((0..1 + draw(0, 30)).map(create_relay));
            let (placement, name) =
                (Placement::new((0..).map(RelayId).zip(&relays)), blake3::hash(&seed.to_le_bytes()).into());
            let is_eligible = |relay: RelayId| draw(300 + u64::from(relay.0), 4) != 0;
            let mut expected = Vec::<&Candidate>::new();
            for _ in 0..HOME_COUNT {
                let is_free = |found: &&Candidate| is_eligible(found.id) && !expected.contains(found);
                let get_rank = |found: &&Candidate| {
                    let hash = mix_bits(hash_to_u64(&name) ^ found.seed);
                    let is_new_zone = expected.iter().all(|other| other.zone != found.zone);
                    (is_new_zone, Reverse(compute_negative_log2(hash) * found.inverse_weight), hash)
                };
                expected.extend(placement.candidates.iter().filter(is_free).max_by_key(get_rank));
            }
            let expected = RelaySet::from_iter(expected.iter().map(|found| found.id));
            assert_eq!(placement.select_relays(&name, is_eligible), expected, "seed {seed}");
        }
    }
}
