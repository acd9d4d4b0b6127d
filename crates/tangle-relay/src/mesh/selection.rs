//! The relays that store and serve a tangle or mailbox, in this relay's view of the fleet.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Mesh;
use super::absence::AbsenceStage;
use super::choice::{self, Candidate, Voters};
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

    /// Describes `relay` for `name`, which has `homes`. `substitutes` are the acting ones.
    fn create_candidate(
        &self,
        relay: RelayId,
        name: &[u8; 32],
        homes: &[RelayId],
        substitutes: &[RelayId],
    ) -> Candidate {
        let (is_home, is_included) = (homes.contains(&relay), self.is_included(relay));
        let (health, is_avoided) = (self.get_health(relay), self.is_avoided(relay));
        Candidate {
            relay,
            is_home,
            is_included,
            is_acting: (is_home && is_included) || substitutes.contains(&relay),
            lacks_voters: self.lacks_voters(relay, name, homes),
            is_starved: self.is_excluded_for_starvation(relay),
            is_catching_up: self.is_catching_up(relay),
            is_silent: self.has_long_silence(relay),
            is_behind: self.is_behind(relay, name),
            is_avoided,
            is_lagging: self.queueing.lag.is_lagging(relay),
            is_healthy: self.is_available(relay)
                && is_included
                && health.is_caught_up
                && health.fetched_roster_version == self.get_roster_version()
                && health.slow_resource.is_none()
                && !health.has_damage
                && !is_avoided,
        }
    }

    /// Applies [`choice::choose_server`] to the active relays. If no relay can store posts, any connected one can still be read.
    fn choose_candidate(&self, name: &[u8; 32], cache: &mut CachedHomes) -> Candidate {
        let homes = RelaySet::from_slice(self.get_homes(name, cache));
        let best_home = self.choose_home(name, &homes);
        if let Some(home) = best_home.filter(|home| home.is_ready_home() && !home.is_impaired()) {
            return home;
        }
        let substitutes = self.list_acting_substitutes(name, &homes);
        let create_candidate = |relay| self.create_candidate(relay, name, &homes, &substitutes);
        let local = create_candidate(RelayId::LOCAL);
        // Another substitute would copy the whole tangle from the homes that this relay is still dialling.
        let awaits_home = best_home.is_none() && homes.iter().any(|&home| !self.is_resolved(home));
        if awaits_home && self.is_available(RelayId::LOCAL) && self.is_in_service(RelayId::LOCAL) && !local.lacks_voters
        {
            return local;
        }
        let mut relays = self.list_active(name, cache);
        if relays.is_empty() {
            relays = self.placement.select_relays(name, |relay| self.get_connection(relay).is_some());
        }
        choice::choose_server(relays.into_iter().map(create_candidate)).unwrap_or(local)
    }

    /// A result that is ready and unimpaired is the best of all relays, and needs no ranking of those.
    fn choose_home(&self, name: &[u8; 32], homes: &[RelayId]) -> Option<Candidate> {
        let available = homes.iter().filter(|&&home| self.is_available(home));
        choice::choose_server(available.map(|&home| self.create_candidate(home, name, homes, &[])))
    }

    /// Chooses the relay that serves `name` to this gateway.
    pub fn choose_server(&self, name: &[u8; 32], cache: &mut CachedHomes) -> RelayId {
        self.choose_candidate(name, cache).relay
    }

    /// Chooses the relays that this gateway asks to vote on a read of `name` at `server`.
    pub fn choose_voters(&self, server: RelayId, name: &[u8; 32], homes: &[RelayId]) -> Voters {
        let candidates = homes.iter().map(|&home| self.create_candidate(home, name, homes, &[]));
        choice::choose_voters(server, &SmallVec::<[_; HOME_COUNT]>::from_iter(candidates))
    }

    /// Tells whether a gateway must stop using `server` for `name`.
    pub fn is_server_obsolete(&self, server: RelayId, name: &[u8; 32], cache: &mut CachedHomes) -> bool {
        if !self.is_available(server) || !self.is_in_service(server) {
            return self.choose_server(name, cache) != server;
        }
        let homes = self.get_homes(name, cache);
        let server = self.create_candidate(server, name, homes, &[]);
        let best = match server.is_impaired() {
            true => Some(self.choose_candidate(name, cache)),
            false if server.is_acting && !server.is_avoided => None,
            false => self.choose_home(name, homes),
        };
        best.is_some_and(|best| choice::is_move_needed(&server, &best))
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
