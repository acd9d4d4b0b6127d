//! Rendezvous hashing: which relays store a tangle.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tangle_core::{PublicKey, RelayInfo, Roster};

use crate::mix_bits;

/// The number of relays that store each tangle.
pub const HOME_COUNT: usize = 3;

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
}

/// Ranks the relays of one roster version.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Placement {
    /// Ascending by ID.
    candidates: Vec<Candidate>,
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
            Candidate { id, seed: hash_to_u64(&relay.key.0), zone }
        };
        let mut candidates: Vec<_> = relays.into_iter().map(create_candidate).collect();
        candidates.sort_unstable_by_key(|candidate| candidate.id);
        Self { candidates }
    }

    /// Returns the first three eligible relays in the rank of `name`, in different zones where possible.
    ///
    /// A relay that is selected among all relays is also selected among any subset that includes it. So a home is
    /// active in every view that reaches it.
    pub fn select_relays(&self, name: &[u8; 32], is_eligible: impl FnMut(RelayId) -> bool) -> RelaySet {
        select_candidates(self.candidates.iter(), name, is_eligible)
    }

    /// Like [`Self::select_relays`] with only `relays` eligible, at a cost that does not depend on the roster's size.
    pub fn select_among<'a>(&self, name: &[u8; 32], relays: impl Iterator<Item = &'a RelayId>) -> RelaySet {
        let indexes = relays.filter_map(|relay| self.candidates.binary_search_by_key(relay, |found| found.id).ok());
        let candidates: SmallVec<[_; 8]> = indexes.map(|index| &self.candidates[index]).collect();
        select_candidates(candidates.iter().copied(), name, |_| true)
    }
}

fn select_candidates<'a>(
    candidates: impl Iterator<Item = &'a Candidate> + Clone,
    name: &[u8; 32],
    mut is_eligible: impl FnMut(RelayId) -> bool,
) -> RelaySet {
    let name_hash = hash_to_u64(name);
    let mut selected: SmallVec<[&Candidate; HOME_COUNT]> = SmallVec::new();
    for _ in 0..HOME_COUNT {
        let mut best = None;
        for candidate in candidates.clone() {
            let is_new_zone = selected.iter().all(|other| other.zone != candidate.zone);
            let rank = (is_new_zone, mix_bits(name_hash ^ candidate.seed));
            if best.is_none_or(|(best_rank, _)| rank > best_rank)
                && selected.iter().all(|other| other.id != candidate.id)
                && is_eligible(candidate.id)
            {
                best = Some((rank, candidate));
            }
        }
        selected.extend(best.map(|(_, candidate)| candidate));
    }
    selected.iter().map(|candidate| candidate.id).collect()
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
