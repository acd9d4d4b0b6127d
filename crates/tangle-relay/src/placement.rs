//! Rendezvous hashing: which relays store a tangle.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use tangle_core::{PublicKey, RelayInfo, Roster};
use tangle_sync::mix_bits;

use crate::limits::HOME_COUNT;

/// One relay's local name for a relay. It stays the same across roster versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct RelayId(pub u16);

impl RelayId {
    /// The relay itself.
    pub const LOCAL: Self = Self(0);

    pub fn to_index(self) -> usize {
        self.0.into()
    }
}

/// A few relays, in rank order where that matters.
pub(crate) type RelaySet = SmallVec<[RelayId; 8]>;

#[derive(Clone, PartialEq, Eq)]
struct Candidate {
    id: RelayId,
    seed: u64,
    zone: usize,
}

/// Ranks the relays of one roster version.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Placement {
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

/// Tells whether the relays for which `is_included` holds can be all the homes of a tangle, or were before a drain.
pub(crate) fn can_hold_all_copies(roster: &Roster, is_included: impl Fn(&RelayInfo) -> bool) -> bool {
    // The numbers of relays and of zones that homes among `relays` have.
    let count_homes = |relays: Vec<&RelayInfo>| {
        let zones: BTreeSet<_> = relays.iter().map(|relay| &relay.zone).collect();
        (relays.len().min(HOME_COUNT), zones.len().min(HOME_COUNT))
    };
    let included = count_homes(roster.relays.iter().filter(|relay| is_included(relay)).collect());
    let expected = count_homes(roster.relays.iter().filter(|relay| !relay.is_draining).collect());
    included.0 >= expected.0 && included.1 >= expected.1
}

/// Keys and IDs are uniformly distributed already, so folding them suffices.
fn hash_to_u64(bytes: &[u8; 32]) -> u64 {
    bytes.as_chunks::<8>().0.iter().fold(0, |hash, word| mix_bits(hash ^ u64::from_le_bytes(*word)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_roster(relay_count: usize, zone_count: usize) -> Roster {
        let create_relay = |index: usize| RelayInfo {
            key: PublicKey(*blake3::hash(format!("relay {index}").as_bytes()).as_bytes()),
            address: String::new(),
            zone: format!("zone {}", index % zone_count),
            is_draining: false,
        };
        Roster { version: 1, relays: (0..relay_count).map(create_relay).collect() }
    }

    fn create_placement(roster: &Roster) -> Placement {
        Placement::new((0..).map(RelayId).zip(&roster.relays))
    }

    fn list_names(count: u32) -> impl Iterator<Item = [u8; 32]> {
        (0..count).map(|index| blake3::hash(&index.to_le_bytes()).into())
    }

    #[test]
    fn load_is_even_and_zones_differ() {
        let placement = create_placement(&create_roster(40, 4));
        let mut loads = [0; 40];
        for name in list_names(40_000) {
            let homes = placement.select_relays(&name, |_| true);
            let zones: BTreeSet<_> = homes.iter().map(|id| id.0 % 4).collect();
            assert_eq!(zones.len(), 3);
            homes.iter().for_each(|id| loads[id.to_index()] += 1);
        }
        assert!(loads.iter().all(|load| (2750..3250).contains(load)), "{loads:?}");
    }

    #[test]
    fn small_rosters_use_every_relay() {
        for relay_count in 1..=3 {
            assert_eq!(list_homes(&create_roster(relay_count, 2), &[7; 32]).len(), relay_count);
        }
    }

    #[test]
    fn a_reachable_home_is_active_in_every_view() {
        for zone_count in 1..=4 {
            let placement = create_placement(&create_roster(8, zone_count));
            for (name, mask) in list_names(2048).zip((0..=255_u8).cycle()) {
                let is_reachable = |id: RelayId| mask & (1 << id.0) != 0;
                let active = placement.select_relays(&name, is_reachable);
                assert_eq!(active.len(), mask.count_ones().min(3) as usize);
                let homes = placement.select_relays(&name, |_| true);
                assert!(homes.iter().all(|&home| active.contains(&home) == is_reachable(home)));
            }
        }
    }

    #[test]
    fn a_set_can_hold_all_copies_exactly_if_some_tangle_has_its_homes_there() {
        for (zone_count, mask) in (1..=4).flat_map(|count| (0..64_u8).map(move |mask| (count, mask))) {
            let roster = create_roster(6, zone_count);
            let keys: Vec<_> = (0..6).filter(|bit| mask & (1 << bit) != 0).map(|bit| roster.relays[bit].key).collect();
            let expected = list_names(500).any(|name| list_homes(&roster, &name).iter().all(|key| keys.contains(key)));
            assert_eq!(
                can_hold_all_copies(&roster, |relay| keys.contains(&relay.key)),
                expected,
                "{zone_count} {mask}"
            );
        }
    }

    #[test]
    fn a_roster_change_moves_only_the_share_of_the_changed_relay() {
        let (small, mut large) = (create_roster(8, 1), create_roster(9, 1));
        let added_key = large.relays[8].key;
        let mut moved_count = 0;
        for name in list_names(9000) {
            let (before, after) = (list_homes(&small, &name), list_homes(&large, &name));
            assert!(after.iter().all(|key| *key == added_key || before.contains(key)));
            moved_count += usize::from(after.contains(&added_key));
        }
        assert!((2800..3200).contains(&moved_count), "{moved_count}");
        large.relays[8].is_draining = true;
        assert!(list_names(100).all(|name| list_homes(&small, &name) == list_homes(&large, &name)));
    }
}
