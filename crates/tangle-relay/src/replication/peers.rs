//! What this relay has learnt from each other relay's inventory.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::TangleId;

use super::coverage::Coverage;
use super::lost_stores::PeerRuns;
use super::message::{StoreClaim, WitnessReport};
use crate::message::Health;
use crate::placement::RelayId;

/// What a relay's inventory in this epoch showed. It outlasts the connection.
pub(super) struct Evidence {
    pub claim: StoreClaim<Coverage>,
    /// The accepted claim of completeness. What was fetched under it counts even after the relay's disk is replaced.
    pub accepted: Option<Coverage>,
    /// Whether the connection ended before the relay's content was fetched.
    pub lacks_content: bool,
}

impl StoreClaim<Coverage> {
    /// Tells whether the relay entered service after the first roster, and has lost no post since.
    pub fn is_intact_addition(&self) -> bool {
        !self.is_founder && !self.was_replaced
    }
}

impl Evidence {
    /// Tells whether the relay was added to the network, and has had its store ever since.
    pub fn is_intact_addition(&self) -> bool {
        self.accepted.is_some() && self.claim.is_intact_addition()
    }

    pub fn is_complete(&self, homes: &[RelayId]) -> bool {
        self.accepted.as_ref().is_some_and(|complete| complete.covers_homes(homes))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum InventoryPhase {
    #[default]
    Awaited,
    /// The relay has not caught up, so another one may still show it that its store was rolled back.
    Unverified,
    Verified,
}

#[derive(Default)]
pub(super) struct PeerState {
    /// The number of this relay's last inventory request.
    pub request_number: u64,
    pub inventory: InventoryPhase,
    pub evidence: Option<Evidence>,
    /// Whether this relay became current by a claim of completeness on the present connection.
    pub is_claim_used: bool,
    /// The newest roster version that the relay knows of, by its last inventory request on the present connection.
    pub known_roster_version: Option<u64>,
    /// Whether the relay's last `RosterSignature` had this relay's version and another signature.
    pub has_other_roster: bool,
    /// The last report from the relay on the present connection, and the last one to it.
    pub witness_report: WitnessReport,
    pub sent_witness_report: WitnessReport,
    pub runs: PeerRuns,
    /// When the present connection began.
    pub connect_time: Option<Duration>,
    /// When the last connection ended.
    pub loss_time: Option<Duration>,
    /// When posts from the relay last failed to arrive here.
    pub lag_time: Option<Duration>,
    /// The tangles of the relay's open offers.
    pub offered_tangles: BTreeSet<TangleId>,
    /// How many of those came in an inventory.
    pub missing_count: usize,
    /// The tangles of which the relay may have content that this one lacks, and those that came in an inventory.
    pub content_tangles: BTreeSet<TangleId>,
    pub inventory_content_tangles: BTreeSet<TangleId>,
    /// The tangle that the relay's next `Open` hands off.
    pub announced_handoff: Option<TangleId>,
}

impl PeerState {
    pub fn has_inventory(&self) -> bool {
        self.inventory != InventoryPhase::Awaited
    }

    /// Returns the evidence once everything that the inventory offered is here, with its content.
    pub fn find_fetched_evidence(&self) -> Option<&Evidence> {
        self.evidence.as_ref().filter(|evidence| !evidence.lacks_content && self.inventory_content_tangles.is_empty())
    }

    /// Tells whether what was fetched from the relay includes all that it has saved of a tangle with `homes`.
    ///
    /// Without `uses_inventories`, a channel has fetched its present store, for which a claim of an earlier one is void.
    pub fn is_copy_complete(&self, homes: &[RelayId], uses_inventories: bool) -> bool {
        self.find_copy_evidence(uses_inventories).is_some_and(|evidence| {
            evidence.is_complete(homes) && (uses_inventories || evidence.claim.complete.covers_homes(homes))
        })
    }

    /// Returns the evidence, unless a channel needs it and it may describe an earlier store.
    pub fn find_copy_evidence(&self, uses_inventories: bool) -> Option<&Evidence> {
        self.evidence.as_ref().filter(|_| uses_inventories || self.inventory == InventoryPhase::Verified)
    }

    pub fn record_claim(&mut self, claim: StoreClaim<Coverage>, health: Health) {
        let accepted = self.evidence.take().and_then(|earlier| earlier.accepted);
        (self.inventory, self.evidence) =
            (InventoryPhase::Unverified, Some(Evidence { claim, accepted, lacks_content: false }));
        self.verify_claim(health);
    }

    /// Forgets what the relay claimed on earlier connections, when it may have had another disk.
    pub fn discard_earlier_claims(&mut self, health: Health) {
        if let Some(evidence) = self.evidence.take().filter(|_| self.has_inventory()) {
            let lacks_content = evidence.lacks_content;
            self.record_claim(evidence.claim, health);
            self.evidence.iter_mut().for_each(|found| found.lacks_content = lacks_content);
        }
    }

    /// Accepts or discards the claim of completeness if `health` decides that. Returns whether it accepted it.
    pub fn verify_claim(&mut self, health: Health) -> bool {
        let is_decided = self.inventory == InventoryPhase::Unverified && (health.is_caught_up || health.has_damage);
        let Some(Evidence { claim, accepted, .. }) = self.evidence.as_mut().filter(|_| is_decided) else {
            return false;
        };
        self.inventory = InventoryPhase::Verified;
        let is_accepted = !health.has_damage
            && accepted.as_ref().is_none_or(|old| old.get_unvouched_count() > claim.complete.get_unvouched_count());
        if is_accepted {
            *accepted = Some(claim.complete.clone());
        }
        is_accepted
    }

    /// Forgets the connection, and returns the tangles that were still to be fetched.
    pub fn disconnect(&mut self) -> BTreeSet<TangleId> {
        // An inventory that was not fetched in full is no evidence.
        let evidence = self.evidence.take().filter(|_| self.missing_count == 0);
        let (request_number, runs) = (self.request_number, std::mem::take(&mut self.runs));
        let next = Self { request_number, evidence, runs, lag_time: self.lag_time, ..Self::default() };
        std::mem::replace(self, next).content_tangles
    }
}
