//! Whether two former homes of a tangle may have saved a post that is out of this relay's reach.
//!
//! A relay is **settled** if it is in service, and has whatever was saved before it entered service. Every earlier
//! roster that still matters has all settled relays, and any subset of the others. A relay that is selected among a set
//! is selected among each subset that has it. So two relays can have been homes together only if they are selected
//! among themselves and the settled ones, whatever the order of the roster changes was.

use tangle_core::TangleId;

use super::Replication;
use super::coverage::Coverage;
use super::peers::Evidence;
use crate::limits::QUORUM_COUNT;
use crate::mesh::Mesh;
use crate::placement::{RelayId, RelaySet};

/// What became of the posts that a former home had.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FormerCopy {
    Fetched,
    /// The relay was removed, or its disk was replaced.
    Lost,
    /// The relay is in the roster, and may still bring them.
    Missing,
}

impl Replication {
    fn find_evidence(&self, relay: RelayId) -> Option<&Evidence> {
        self.peers.get(relay.to_index())?.evidence.as_ref()
    }

    /// Unlike [`Mesh::is_listed`], it accepts the IDs of removed relays.
    fn is_listed(&self, mesh: &Mesh, relay: RelayId) -> bool {
        relay.to_index() < self.peers.len() && mesh.is_listed(relay)
    }

    /// Tells whether `relay` is settled, provided that `is_sufficient` holds for what it has fetched. One that has sent no
    /// claim counts as settled unless one of `homes` may lack posts: its partners stay selected without it.
    fn is_settled(
        &self,
        mesh: &Mesh,
        (relay, homes): (RelayId, &RelaySet),
        is_sufficient: impl Fn(&Coverage) -> bool,
    ) -> bool {
        if !self.is_listed(mesh, relay) || !mesh.is_in_service(relay) {
            return false;
        }
        let (claim, accepted) = match self.find_evidence(relay) {
            _ if relay == RelayId::LOCAL => (&self.local.claim, None),
            Some(evidence) => (&evidence.claim, evidence.accepted.as_ref()),
            None => {
                let has_gap = |home| self.find_refilled_coverage(home).is_some_and(|complete| !complete.has_no_gap());
                return !homes.iter().any(|&home| self.has_lost_posts(mesh, home) || has_gap(home));
            }
        };
        let has_fetched =
            |complete: &Coverage| complete.is_vouched_for(mesh.get_relay_count()) && is_sufficient(complete);
        claim.is_founder || has_fetched(&claim.complete) || accepted.is_some_and(has_fetched)
    }

    /// Tells whether `relay` is known to have a store that may lack posts that it has saved.
    fn has_lost_posts(&self, mesh: &Mesh, relay: RelayId) -> bool {
        self.find_refilled_coverage(relay).is_some_and(|complete| !complete.is_vouched_for(mesh.get_relay_count()))
    }

    /// Returns the tangles for which `relay` claims a complete store, unless it is known to have lost no store.
    fn find_refilled_coverage(&self, relay: RelayId) -> Option<&Coverage> {
        let claim = match relay {
            RelayId::LOCAL => Some(&self.local.claim),
            _ => self.find_evidence(relay).map(|evidence| &evidence.claim),
        };
        claim.filter(|claim| !claim.is_intact_addition()).map(|claim| &claim.complete)
    }

    /// Classifies the copy of `tangle` that `relay` had as one of the former homes `homes`.
    fn classify_copy(
        &self,
        mesh: &Mesh,
        (tangle, homes): (&TangleId, &RelaySet),
        relay: RelayId,
        (uses_inventories, is_inherited): (bool, bool),
    ) -> FormerCopy {
        let (evidence, is_listed) = (self.find_evidence(relay), self.is_listed(mesh, relay));
        let is_synced = self.tangles.find_state(tangle).is_some_and(|state| state.is_synced_with(relay));
        let is_complete = match relay {
            // The current relay vouches for lost copies, but it may have had an older roster.
            _ if is_inherited
                && is_listed
                && mesh.get_connection(relay).is_none()
                && !self.absences.is_suspended(mesh, relay) =>
            {
                return FormerCopy::Missing;
            }
            _ if is_inherited => true,
            RelayId::LOCAL => {
                uses_inventories
                    && (self.local.claim.is_intact_addition() || self.local.claim.complete.covers_homes(homes))
            }
            _ if !is_listed => uses_inventories && self.former_homes.was_current_at_removal(relay, homes),
            _ if is_synced || (uses_inventories && evidence.is_some()) => {
                let peer = &self.peers[relay.to_index()];
                peer.find_copy_evidence(uses_inventories).is_some_and(Evidence::is_intact_addition)
                    || peer.is_copy_complete(homes, uses_inventories)
            }
            _ => return FormerCopy::Missing,
        };
        if is_complete { FormerCopy::Fetched } else { FormerCopy::Lost }
    }

    /// Lists the former homes that may have saved a post with another one that this relay lacks, and may still bring it.
    /// `basis` tells whether inventories count for `tangle`, and whether a current relay has passed it on.
    pub(super) fn list_missing_former_homes(
        &self,
        mesh: &Mesh,
        tangle: &TangleId,
        homes: &RelaySet,
        basis: (bool, bool),
    ) -> RelaySet {
        let removed_count = self.former_homes.get_removed_count();
        let is_always_settled = |relay| {
            self.is_settled(mesh, (relay, homes), |complete| {
                let unfetched_count = complete.get_unfetched_count() as usize;
                unfetched_count == 0
                    || (unfetched_count + removed_count < QUORUM_COUNT
                        && !mesh.list_roster_relays().any(|other| self.has_lost_posts(mesh, other)))
            })
        };
        if !self.former_homes.has_departures() && homes.iter().all(|&home| is_always_settled(home)) {
            return RelaySet::new();
        }
        let candidates = self.former_homes.list_candidates(mesh, tangle, is_always_settled);
        let is_sufficient = |complete: &Coverage| {
            let unfetched = candidates.iter().filter(|&&relay| {
                !self.is_listed(mesh, relay) || !complete.is_fetched(relay) || self.has_lost_posts(mesh, relay)
            });
            complete.get_unfetched_count() == 0 || unfetched.count() < QUORUM_COUNT
        };
        let is_pair_lacking = |missing: RelayId, partner: RelayId, third: RelayId| {
            let is_eligible = |relay| {
                [missing, partner, third].contains(&relay) || self.is_settled(mesh, (relay, homes), is_sufficient)
            };
            let relays = self.former_homes.select_relays(mesh, tangle, is_eligible);
            let is_fetched = |relay| self.classify_copy(mesh, (tangle, &relays), relay, basis) == FormerCopy::Fetched;
            let is_covered = || {
                relays.contains(&RelayId::LOCAL)
                    && relays.iter().all(|&relay| self.is_listed(mesh, relay))
                    && is_fetched(RelayId::LOCAL)
                    && self.covers_partners(mesh, &relays)
            };
            relays.contains(&missing) && relays.contains(&partner) && !is_fetched(partner) && !is_covered()
        };
        let is_missing =
            |&&relay: &&RelayId| self.classify_copy(mesh, (tangle, homes), relay, basis) == FormerCopy::Missing;
        // Whether a copy is complete depends on the third home, which is the one that has vouched for it.
        let has_lacking_pair = |&missing: &RelayId| {
            let others = || candidates.iter().copied().filter(move |&other| other != missing);
            others().any(|partner| others().any(|third| is_pair_lacking(missing, partner, third)))
        };
        candidates.iter().filter(is_missing).copied().filter(has_lacking_pair).collect()
    }
}
