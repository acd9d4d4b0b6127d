//! Weighted rendezvous hashing: which relays store a tangle. It uses integers alone, so that all machines agree.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use smallvec::SmallVec;
use tangle_core::{PublicKey, RelayInfo, Roster};

use crate::split_mix::{mix_bits, multiply_bits, premix_bits};

/// The number of relays that store each tangle.
pub const HOME_COUNT: usize = 3;

/// The fractional bits of a logarithm. With 7 bits for its integer part, it can be multiplied by [`WEIGHT_SCALE`].
const FRACTION_BITS: u32 = 26;
const WEIGHT_SCALE: u64 = 1 << 31;
const TABLE_INDEX_BITS: u32 = 8;
/// `log2(1 + index / 256)`, rounded down to [`FRACTION_BITS`].
const LOGARITHMS: [u32; (1 << TABLE_INDEX_BITS) + 1] = build_logarithms();

/// The mean length of a shortlist. With five equal zones, 99% of the shortlists then decide the homes.
const SHORTLIST_MEAN_LENGTH: u64 = 12;
/// A power of two. A longer shortlist is discarded.
const SHORTLIST_CAPACITY: usize = 64;
/// The smallest roster for which a shortlist is faster than ranking all relays.
const MIN_SHORTLISTED_RELAYS: usize = 2 * SHORTLIST_MEAN_LENGTH as usize;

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

/// Finds the candidates of a name whose cost is at most `max_cost`, in one pass without branches. They rank above all others.
#[derive(Clone, PartialEq, Eq)]
struct ShortlistFilter {
    max_cost: u64,
    /// For each candidate, its premixed seed, and a bound in the upper 31 bits of the hashes with at most `max_cost`.
    thresholds: Vec<(u64, u64)>,
}

impl ShortlistFilter {
    fn new(candidates: &[Candidate], is_weighted: bool) -> Self {
        let max_cost = if is_weighted {
            // A cost of `max_cost` is reached with about `ln 2 * max_cost / inverse_weight / 2^FRACTION_BITS` of the hashes.
            let total_weight: u64 = candidates.iter().map(|found| WEIGHT_SCALE / found.inverse_weight.max(1)).sum();
            (SHORTLIST_MEAN_LENGTH << FRACTION_BITS) * WEIGHT_SCALE / total_weight * 3 / 2
        } else {
            u64::MAX / candidates.len() as u64 * SHORTLIST_MEAN_LENGTH
        };
        let create_threshold = |candidate: &Candidate| {
            // This inverts `bound_negative_log2`.
            let max_complement = match is_weighted {
                true => (max_cost / candidate.inverse_weight.max(1) + 1).saturating_mul(1 << (64 - FRACTION_BITS)),
                false => max_cost,
            };
            (premix_bits(candidate.seed), !max_complement >> 33 << 33)
        };
        Self { max_cost, thresholds: candidates.iter().map(create_threshold).collect() }
    }

    /// Returns the ascending indexes of a superset of those candidates, unless they exceed `buffer`.
    fn list_indexes<'a>(&self, name_hash: u64, buffer: &'a mut [u16; SHORTLIST_CAPACITY]) -> Option<&'a [u16]> {
        let (premixed_name, mut count) = (premix_bits(name_hash), 0);
        for (index, &(premixed_seed, min_hash)) in self.thresholds.iter().enumerate() {
            buffer[count % SHORTLIST_CAPACITY] = index as u16;
            count += usize::from(multiply_bits(premixed_name ^ premixed_seed) >= min_hash);
        }
        (count < SHORTLIST_CAPACITY).then(|| &buffer[..count])
    }
}

/// Ranks the relays of one roster version.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Placement {
    /// Ascending by ID.
    candidates: Vec<Candidate>,
    /// Whether two weights differ.
    is_weighted: bool,
    zone_count: usize,
    /// `None` in a small roster.
    filter: Option<ShortlistFilter>,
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
        let filter =
            (candidates.len() >= MIN_SHORTLISTED_RELAYS).then(|| ShortlistFilter::new(&candidates, is_weighted));
        Self { candidates, is_weighted, zone_count: zones.len(), filter }
    }

    /// Returns the first three eligible relays in the rank of `name`, in different zones where possible.
    ///
    /// A relay that is selected among all relays is also selected among any subset that includes it. So a home is
    /// active in every view that reaches it.
    pub fn select_relays(&self, name: &[u8; 32], mut is_eligible: impl FnMut(RelayId) -> bool) -> RelaySet {
        let name_hash = hash_to_u64(name);
        let selected = self.select_from_shortlist(name_hash, &mut is_eligible);
        list_ids(&selected.unwrap_or_else(|| self.select_candidates(self.candidates.iter(), name_hash, is_eligible)))
    }

    /// Like [`Self::select_relays`] with only `relays` eligible, at a cost that does not depend on the roster's size.
    pub fn select_among<'a>(&self, name: &[u8; 32], relays: impl Iterator<Item = &'a RelayId>) -> RelaySet {
        let indexes = relays.filter_map(|relay| self.candidates.binary_search_by_key(relay, |found| found.id).ok());
        let candidates: SmallVec<[_; 8]> = indexes.map(|index| &self.candidates[index]).collect();
        list_ids(&self.select_candidates(candidates.iter().copied(), hash_to_u64(name), |_| true))
    }

    /// Returns `None` if a relay outside the shortlist could be selected.
    fn select_from_shortlist(&self, name_hash: u64, is_eligible: impl FnMut(RelayId) -> bool) -> Option<Selection<'_>> {
        let (filter, mut buffer) = (self.filter.as_ref()?, [0; SHORTLIST_CAPACITY]);
        let indexes = filter.list_indexes(name_hash, &mut buffer)?;
        let candidates = indexes.iter().map(|&index| &self.candidates[usize::from(index)]);
        let selected = self.select_candidates(candidates, name_hash, is_eligible);
        let is_final = |(index, candidate): (usize, &&Candidate)| {
            let hash = mix_bits(name_hash ^ candidate.seed);
            let cost = if self.is_weighted { compute_negative_log2(hash) * candidate.inverse_weight } else { !hash };
            cost <= filter.max_cost
                && (index >= self.zone_count || selected[..index].iter().all(|other| other.zone != candidate.zone))
        };
        (selected.len() == HOME_COUNT && selected.iter().enumerate().all(is_final)).then_some(selected)
    }

    fn select_candidates<'a>(
        &self,
        candidates: impl Iterator<Item = &'a Candidate> + Clone,
        name_hash: u64,
        is_eligible: impl FnMut(RelayId) -> bool,
    ) -> Selection<'a> {
        match self.is_weighted {
            true => select_by_rank::<true>(candidates, (name_hash, self.zone_count), is_eligible),
            // The cost never grows with the hash, so with equal weights the hash alone gives the same order.
            false => select_by_rank::<false>(candidates, (name_hash, self.zone_count), is_eligible),
        }
    }
}

type Selection<'a> = SmallVec<[&'a Candidate; HOME_COUNT]>;

fn list_ids(selected: &[&Candidate]) -> RelaySet {
    selected.iter().map(|candidate| candidate.id).collect()
}

fn select_by_rank<'a, const IS_WEIGHTED: bool>(
    candidates: impl Iterator<Item = &'a Candidate> + Clone,
    (name_hash, zone_count): (u64, usize),
    mut is_eligible: impl FnMut(RelayId) -> bool,
) -> Selection<'a> {
    let mut selected = Selection::new();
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
    selected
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
        for seed in 0..6000_u64 {
            let draw = |label: u64, count: u64| mix_bits(seed << 32 | label) % count;
            let create_relay = |index: u64| RelayInfo {
                weight: [1, 200, 1000, 4000, 1_000_000][draw(2000 + index, 1 + seed % 5) as usize],
                ..RelayInfo::new(
                    PublicKey([index as u8; 32]),
                    String::new(),
                    draw(1000 + index, 1 + seed % 6).to_string(),
                )
            };
            let relays = Vec::from_iter((0..1 + draw(0, if seed < 2000 { 30 } else { 250 })).map(create_relay));
            let (placement, name) =
                (Placement::new((0..).map(RelayId).zip(&relays)), blake3::hash(&seed.to_le_bytes()).into());
            let is_eligible = |relay: RelayId| draw(3000 + u64::from(relay.0), 4) != 0;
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
