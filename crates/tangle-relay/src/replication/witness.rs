//! What a relay that ran throughout can attest to one that has restarted while a third is absent.
//!
//! The restarted relay cannot know what was saved during its downtime. A **witness** has been connected to half of the
//! roster since before that, and sends it a [`WitnessReport`], and each change of it, until it claims to be current.

use std::collections::{BTreeMap, BTreeSet};

use tangle_sync::Features;

use super::Replication;
use super::message::{RepairMessage, WitnessReport};
use super::peers::PeerState;
use crate::context::Context;
use crate::limits::MIN_REPORTED_ABSENCES;
use crate::mesh::Mesh;
use crate::placement::RelayId;

/// An absence whose start the local relay saw, and whose end no relay has reported.
#[derive(Default)]
struct ObservedAbsence {
    /// The relays that were connected at its start, or were added later. They have missed no run of the absent relay.
    recipients: BTreeSet<RelayId>,
    /// Those of `recipients` that have never been silent since, and reported the absence before each of their stops.
    partners: BTreeSet<RelayId>,
    /// For each relay, how many of its connections have ended without a run report that shows an orderly end of its store.
    unverified_loss_counts: BTreeMap<RelayId, u32>,
    /// Whether a majority has been disconnected. The relays that then seemed to stop may have run on behind a firewall.
    has_lost_majority: bool,
}

/// What the local relay has seen since it last forgot its currentness.
#[derive(Default)]
pub(super) struct Observations {
    absences: BTreeMap<RelayId, ObservedAbsence>,
    added_relays: BTreeSet<RelayId>,
    /// Whether a report may differ from the last one that was sent.
    pub has_changed: bool,
}

impl Observations {
    pub fn clear(&mut self) {
        *self = Self { has_changed: true, ..Self::default() };
    }

    pub fn record_majority_loss(&mut self) {
        self.absences.values_mut().for_each(|absence| absence.has_lost_majority = true);
        self.added_relays.clear();
        self.has_changed = true;
    }

    /// Records that the last connection to `relay` ended in order, and that its store did not run after it.
    pub fn verify_loss(&mut self, relay: RelayId) {
        for absence in self.absences.values_mut() {
            absence.unverified_loss_counts.entry(relay).and_modify(|count| *count = count.saturating_sub(1));
        }
    }

    pub fn remove_partner(&mut self, relay: RelayId, absent_relays: &[RelayId]) {
        for (_, absence) in self.absences.iter_mut().filter(|(absent, _)| absent_relays.contains(absent)) {
            self.has_changed |= absence.partners.remove(&relay);
        }
    }

    pub fn record_addition(&mut self, relay: RelayId) {
        self.added_relays.insert(relay);
        for absence in self.absences.values_mut() {
            absence.recipients.insert(relay);
            absence.partners.insert(relay);
        }
    }

    /// Records that the local relay or another one has reached `relay`.
    pub fn record_return(&mut self, relay: RelayId) {
        self.has_changed |= self.absences.remove(&relay).is_some();
    }

    fn create_report(&self, mesh: &Mesh, peers: &[PeerState], recipient: RelayId) -> WitnessReport {
        let list_keys = |absence: &ObservedAbsence| {
            // A partner's run report precedes its inventory, and may still remove it.
            let is_attested = |relay: &&RelayId| {
                peers.get(relay.to_index()).is_some_and(PeerState::has_inventory)
                    && !(absence.has_lost_majority && absence.unverified_loss_counts.get(relay) > Some(&0))
            };
            absence.partners.iter().filter(is_attested).map(|&relay| mesh.get_key(relay)).collect()
        };
        let absences = self.absences.iter();
        let absences =
            absences.filter(|(relay, found)| mesh.is_listed(**relay) && found.recipients.contains(&recipient));
        let absences = absences.take(MIN_REPORTED_ABSENCES);
        WitnessReport {
            has_seen_addition: self.added_relays.contains(&recipient),
            separated_partners: absences.map(|(&relay, found)| (mesh.get_key(relay), list_keys(found))).collect(),
        }
    }
}

impl Replication {
    /// Records the end of the connection to `relay`. Its absence reports must still be present.
    pub(super) fn observe_loss(&mut self, mesh: &Mesh, relay: RelayId) {
        for (&absent, absence) in &mut self.observations.absences {
            *absence.unverified_loss_counts.entry(relay).or_default() += 1;
            if mesh.is_silent(relay) || !self.absences.has_open_report(mesh, relay, absent) {
                absence.partners.remove(&relay);
            }
        }
        if self.epoch.is_roster_confirmed {
            let recipients: BTreeSet<_> =
                mesh.list_peers().filter(|&other| mesh.get_connection(other).is_some()).collect();
            let absence = ObservedAbsence { partners: recipients.clone(), recipients, ..ObservedAbsence::default() };
            self.observations.absences.insert(relay, absence);
        }
        self.observations.has_changed = true;
    }

    pub(super) fn send_witness_reports(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.observations.has_changed) {
            return;
        }
        for relay in context.mesh.list_other_relays() {
            let (mesh, Some(peer)) = (&*context.mesh, self.peers.get(relay.to_index())) else { continue };
            if !mesh.get_connection(relay).is_some_and(|found| found.features.contains(Features::WITNESS_REPORTS)) {
                continue;
            }
            let is_needed =
                peer.evidence.as_ref().is_some_and(|found| !found.claim.current.is_vouched_for(mesh.get_relay_count()));
            let report = if is_needed {
                self.observations.create_report(mesh, &self.peers, relay)
            } else {
                WitnessReport::default()
            };
            if report != peer.sent_witness_report {
                self.peers[relay.to_index()].sent_witness_report = report.clone();
                context.send_repair_message(relay, RepairMessage::Witness(report));
            }
        }
    }

    /// Returns the union of the connected relays' reports.
    pub(super) fn merge_witness_reports(&self) -> WitnessReport {
        let mut merged = WitnessReport::default();
        for report in self.peers.iter().map(|peer| &peer.witness_report) {
            merged.has_seen_addition |= report.has_seen_addition;
            for (absent, partners) in &report.separated_partners {
                merged.separated_partners.entry(*absent).or_default().extend(partners);
            }
        }
        merged
    }
}
