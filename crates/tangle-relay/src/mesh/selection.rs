//! The relays that store and serve a tangle or mailbox, in this relay's view of the fleet.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Mesh;
use super::absence::AbsenceStage;
use crate::limits::{HOME_COUNT, QUORUM_COUNT};
use crate::placement::{Placement, RelayId, RelaySet};

/// The homes of a name, cached for one roster.
#[derive(Clone, Debug, Default)]
pub(crate) struct CachedHomes {
    /// A value of [`Mesh::get_roster_generation`]; 0 before the first use.
    generation: u32,
    homes: RelaySet,
    /// For each of `homes`, the generation since which it is known to have been a home.
    home_generations: [u32; HOME_COUNT],
}

impl CachedHomes {
    pub fn has_same_homes(&self, other: &Self) -> bool {
        self.homes == other.homes
    }

    /// Tells whether the local relay has been a home under every roster since `generation`.
    pub fn is_home_since(&self, generation: u32) -> bool {
        self.homes.iter().zip(self.home_generations).any(|(home, first)| *home == RelayId::LOCAL && first <= generation)
    }

    /// Yields the homes that may not have been homes under the previous roster.
    pub fn iterate_new_homes(&self) -> impl Iterator<Item = RelayId> {
        self.homes
            .iter()
            .zip(self.home_generations)
            .filter(|(_, first)| *first == self.generation)
            .map(|(home, _)| *home)
    }
}

/// Why a substitute should copy a tangle, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum CopyReason {
    SingleCopy,
    LongAbsence,
    SmallTangle,
}

/// The relays that should have a full copy of a tangle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Targets {
    pub relays: RelaySet,
    /// `None` if they are the homes.
    pub reason: Option<CopyReason>,
}

impl Mesh {
    /// Returns the homes of `name`, reachable or not.
    pub fn get_homes<'a>(&self, name: &[u8; 32], cache: &'a mut CachedHomes) -> &'a RelaySet {
        if cache.generation != self.roster_generation {
            *cache = self.select_homes(name, cache);
        }
        &cache.homes
    }

    /// Like [`Self::get_homes`], for a `cache` that may be absent and cannot be updated.
    pub fn list_homes(&self, name: &[u8; 32], cache: Option<&CachedHomes>) -> RelaySet {
        match cache.filter(|cache| cache.generation == self.roster_generation) {
            Some(cache) => RelaySet::from_slice(&cache.homes),
            None => self.placement.select_relays(name, |_| true),
        }
    }

    fn select_homes(&self, name: &[u8; 32], cache: &CachedHomes) -> CachedHomes {
        let generation = self.roster_generation;
        let previous_homes = if cache.generation + 1 == generation { &cache.homes[..] } else { &[] };
        let is_unchanged = |home: &RelayId| self.is_in_service(*home) && !self.added_relays.contains(home);
        let homes = match !previous_homes.is_empty() && previous_homes.iter().all(is_unchanged) {
            true => self.placement.select_among(name, previous_homes.iter().chain(&self.added_relays)),
            false => self.placement.select_relays(name, |_| true),
        };
        let home_generations = std::array::from_fn(|index| {
            let position = previous_homes.iter().position(|home| Some(home) == homes.get(index));
            position.map_or(generation, |position| cache.home_generations[position])
        });
        CachedHomes { generation, homes, home_generations }
    }

    /// Tells whether `relay` may still be fetching `name` after a start or a roster change.
    fn is_behind(&self, relay: RelayId, name: &[u8; 32]) -> bool {
        let health = self.get_health(relay);
        let was_home = |(version, placement): &(u64, Placement)| {
            *version == health.fetched_roster_version && placement.select_relays(name, |_| true).contains(&relay)
        };
        !health.is_caught_up
            || !self.is_included(relay)
            || (health.fetched_roster_version < self.get_roster_version()
                && !self.former_placements.iter().any(was_home))
    }

    /// Returns the relays that take new posts: the available ones of the homes and of the acting set, with substitutes
    /// if those homes cannot save a post.
    pub fn list_active(&self, name: &[u8; 32], cache: &mut CachedHomes) -> RelaySet {
        let homes = self.get_homes(name, cache);
        let mut substitutes = self.list_acting_substitutes(name, homes);
        let available: RelaySet = homes.iter().copied().filter(|&home| self.is_available(home)).collect();
        let mut active = if available.len() >= QUORUM_COUNT { available } else { self.list_available(name, cache) };
        substitutes.retain(|relay| self.is_available(*relay) && !active.contains(relay));
        active.extend(substitutes);
        active
    }

    /// Returns the first three available relays in the rank of `name`.
    pub fn list_available(&self, name: &[u8; 32], cache: &mut CachedHomes) -> RelaySet {
        self.select_relays(name, cache, |relay| self.is_available(relay))
    }

    /// Tells whether the loss or the return of one of `relays` can have changed the result of [`Self::list_available`].
    pub fn is_affected(&self, name: &[u8; 32], cache: &mut CachedHomes, relays: &BTreeSet<RelayId>) -> bool {
        let selected = self.select_relays(name, cache, |relay| self.is_available(relay) || relays.contains(&relay));
        selected.iter().any(|relay| relays.contains(relay))
    }

    /// Like [`Self::list_available`], but a relay that was lost a moment ago keeps its rank. They keep their copies.
    pub fn list_holders(&self, name: &[u8; 32], cache: &mut CachedHomes) -> RelaySet {
        self.select_relays(name, cache, |relay| self.get_absence(relay) == AbsenceStage::None)
    }

    /// Lists the relays that may replace one of the holders once they have returned, in any order and with repetitions.
    pub fn list_skipped_relays(&self, name: &[u8; 32]) -> RelaySet {
        let mut skipped = RelaySet::new();
        self.placement.select_relays(name, |relay| {
            let is_eligible =
                self.get_absence(relay) == AbsenceStage::None && self.get_peer(relay).rejoin_time.is_none();
            skipped.extend((!is_eligible).then_some(relay));
            is_eligible
        });
        skipped
    }

    /// Returns the homes, or the holders once the absence of homes justifies the cost of a copy.
    pub fn list_targets(&self, name: &[u8; 32], cache: &mut CachedHomes, is_small: impl FnOnce() -> bool) -> Targets {
        let homes = self.get_homes(name, cache);
        let stages = || homes.iter().map(|&home| self.get_absence(home));
        let present_count = stages().filter(|stage| *stage == AbsenceStage::None).count();
        let reason = match stages().max().unwrap_or_default() {
            AbsenceStage::None => None,
            _ if present_count < QUORUM_COUNT => Some(CopyReason::SingleCopy),
            AbsenceStage::Long => Some(CopyReason::LongAbsence),
            AbsenceStage::Lasting => is_small().then_some(CopyReason::SmallTangle),
            AbsenceStage::Brief => None,
        };
        let relays = if reason.is_none() { RelaySet::from_slice(homes) } else { self.list_holders(name, cache) };
        Targets { relays, reason }
    }

    /// Chooses the relay that serves `name` to this gateway: an active one, by preference a home that has caught up and
    /// is not slow, then the local relay, then by rank. If no relay can store posts, any connected one can still be
    /// read. An excluded relay counts as not caught up, and the local one is the last choice if it lacks its voters.
    pub fn choose_server(&self, name: &[u8; 32], cache: &mut CachedHomes) -> RelayId {
        let mut candidates = self.list_active(name, cache);
        if candidates.is_empty() {
            candidates = self.placement.select_relays(name, |relay| self.get_connection(relay).is_some());
        }
        let homes = self.get_homes(name, cache);
        // Another substitute would copy the whole tangle from the homes that this relay is still dialling.
        let awaits_home =
            !candidates.iter().any(|relay| homes.contains(relay)) && homes.iter().any(|&home| !self.is_resolved(home));
        if awaits_home
            && self.is_available(RelayId::LOCAL)
            && self.is_in_service(RelayId::LOCAL)
            && !self.lacks_voters(name, homes)
        {
            return RelayId::LOCAL;
        }
        let get_penalty = |&relay: &RelayId| {
            let (is_local, is_home) = (relay == RelayId::LOCAL, homes.contains(&relay));
            let is_blocked = is_local && self.lacks_voters(name, homes);
            (
                is_blocked,
                !is_home,
                self.has_long_silence(relay),
                self.is_behind(relay, name),
                self.is_avoided(relay),
                !is_local,
            )
        };
        candidates.into_iter().min_by_key(get_penalty).unwrap_or(RelayId::LOCAL)
    }

    /// Tells whether a gateway must stop using `server` for `name`. It keeps one that is merely no longer the best, and
    /// keeps a working substitute until a home returns: the rank of substitutes changes with each relay that returns.
    pub fn is_server_obsolete(&self, server: RelayId, name: &[u8; 32], cache: &mut CachedHomes) -> bool {
        let homes = self.get_homes(name, cache);
        if self.is_available(server) && self.is_in_service(server) {
            let is_blocked = |relay| relay == RelayId::LOCAL && self.lacks_voters(name, homes);
            let is_better = |home| {
                (!self.is_included(server) || (self.is_avoided(server) && !self.is_avoided(home)))
                    && !self.is_behind(home, name)
            };
            let is_replacement = |&home: &RelayId| {
                self.is_available(home) && (!homes.contains(&server) || is_better(home)) && !is_blocked(home)
            };
            return is_blocked(server) || homes.iter().any(is_replacement);
        }
        self.choose_server(name, cache) != server
    }

    fn select_relays(
        &self,
        name: &[u8; 32],
        cache: &mut CachedHomes,
        is_eligible: impl Fn(RelayId) -> bool,
    ) -> RelaySet {
        let homes = self.get_homes(name, cache);
        if homes.iter().all(|&home| is_eligible(home)) {
            return RelaySet::from_slice(homes);
        }
        // After a partition, relays return one by one. Each would otherwise get copies for the homes that are about to.
        let is_settled = |relay| self.get_peer(relay).rejoin_time.is_none() || homes.contains(&relay);
        let relays = self.placement.select_relays(name, |relay| is_eligible(relay) && is_settled(relay));
        if relays.len() == homes.len() { relays } else { self.placement.select_relays(name, is_eligible) }
    }
}
