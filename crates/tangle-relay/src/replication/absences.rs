//! What the other relays report about absent ones.
//!
//! A home has every saved post but those that its two partners saved together. Once one partner has reported the other
//! as absent, and its posts are fetched, that pair is **covered**. A relay whose absence a majority of the roster calls
//! long is **suspended**: it counts as a substitute, so a pair with it stays covered while both are unreachable.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;
use tangle_store::Store;

use super::Replication;
use super::message::{AbsenceReport, DiskProgress, RepairMessage, WitnessReport};
use crate::context::Context;
use crate::limits::{MIN_REPORTED_ABSENCES, REPORTED_ABSENCE_DIVISOR};
use crate::mesh::Mesh;
use crate::message::RelayMessage;
use crate::placement::RelayId;
use crate::values::write_value;

/// Followed by an absent relay's key. The value is its [`CoveredPartners`].
const COVERED_PARTNERS_PREFIX: &[u8] = b"relay/covered_partners/";

#[derive(Default, Serialize, Deserialize)]
struct CoveredPartners {
    /// The absent relay's latest progress in any report. A later one shows that it has run again.
    progress: Option<DiskProgress>,
    keys: BTreeSet<PublicKey>,
}

#[derive(Default)]
struct AbsentRelay {
    /// By the connected relay that sent it, which may be the local one.
    reports: BTreeMap<RelayId, AbsenceReport>,
    /// The senders of `reports` that may be missing from `partners`.
    unchecked_reporters: BTreeSet<RelayId>,
    /// The relays whose run files show that their lost stores had not reached this one since they reported it.
    replaced_witnesses: BTreeSet<RelayId>,
    partners: CoveredPartners,
    has_unsaved_partners: bool,
    long_report_count: usize,
}

impl AbsentRelay {
    fn replace_report(&mut self, reporter: RelayId, report: Option<AbsenceReport>) {
        let count_long = |report: Option<AbsenceReport>| usize::from(report.is_some_and(|report| report.is_long));
        self.long_report_count += count_long(report);
        self.long_report_count -= count_long(self.reports.remove(&reporter));
        self.unchecked_reporters.remove(&reporter);
        self.reports.extend(report.map(|report| (reporter, report)));
        self.unchecked_reporters.extend(report.map(|_| reporter));
    }

    fn is_suspended(&self, mesh: &Mesh) -> bool {
        // Only another relay that has kept its disk or run file can tell that the absent one did not run unseen.
        let is_witness = |(reporter, report): (&RelayId, &AbsenceReport)| {
            let has_kept_disk = report.progress.is_some() == self.partners.progress.is_some();
            (*reporter != RelayId::LOCAL && has_kept_disk) || self.replaced_witnesses.contains(reporter)
        };
        2 * self.long_report_count > mesh.get_relay_count() && self.reports.iter().any(is_witness)
    }
}

pub(super) struct Absences {
    relays: BTreeMap<PublicKey, AbsentRelay>,
}

impl Absences {
    pub fn load(store: &Store) -> Self {
        let decode_entry = |(key, value): (&[u8], &[u8])| {
            let partners = postcard::from_bytes(value).ok()?;
            Some((PublicKey(*key.last_chunk()?), AbsentRelay { partners, ..AbsentRelay::default() }))
        };
        Self { relays: store.list_values(COVERED_PARTNERS_PREFIX).into_iter().filter_map(decode_entry).collect() }
    }

    fn find_suspended(&self, mesh: &Mesh, relay: RelayId) -> Option<&AbsentRelay> {
        let found = mesh.get_connection(relay).is_none().then(|| self.relays.get(&mesh.get_key(relay)));
        found.flatten().filter(|found| found.is_suspended(mesh))
    }

    pub fn is_suspended(&self, mesh: &Mesh, relay: RelayId) -> bool {
        self.find_suspended(mesh, relay).is_some()
    }

    /// Tells whether the two relays are a covered pair, of which one is suspended.
    pub fn covers_pair(&self, mesh: &Mesh, first: RelayId, second: RelayId) -> bool {
        [(first, second), (second, first)].into_iter().any(|(absent, partner)| {
            self.find_suspended(mesh, absent).is_some_and(|found| found.partners.keys.contains(&mesh.get_key(partner)))
        })
    }

    /// Tells whether the last word of `reporter` on `absent` was that it is absent.
    pub fn has_reported(&self, mesh: &Mesh, reporter: RelayId, absent: RelayId) -> bool {
        self.relays.get(&mesh.get_key(absent)).is_some_and(|found| {
            found.reports.contains_key(&reporter) || found.partners.keys.contains(&mesh.get_key(reporter))
        })
    }

    /// Tells whether `reporter` has reported `absent` on its present connection, and has not taken that back.
    pub fn has_open_report(&self, mesh: &Mesh, reporter: RelayId, absent: RelayId) -> bool {
        self.relays.get(&mesh.get_key(absent)).is_some_and(|found| found.reports.contains_key(&reporter))
    }

    /// Tells whether `absent` and `partner` are a covered pair that has stayed apart according to `report`.
    pub fn covers_witnessed_pair(
        &self,
        mesh: &Mesh,
        report: &WitnessReport,
        absent: RelayId,
        partner: RelayId,
    ) -> bool {
        let (absent, partner) = (mesh.get_key(absent), mesh.get_key(partner));
        self.relays.get(&absent).is_some_and(|found| found.partners.keys.contains(&partner))
            && report.separated_partners.get(&absent).is_some_and(|partners| partners.contains(&partner))
    }

    /// Ends the covered pairs of the relay with `key`, which runs again.
    pub fn clear_partners(&mut self, key: &PublicKey) {
        if let Some(absent) = self.relays.get_mut(key) {
            absent.replaced_witnesses.clear();
            absent.has_unsaved_partners |= !std::mem::take(&mut absent.partners.keys).is_empty();
            absent.unchecked_reporters = absent.reports.keys().copied().collect();
        }
    }

    /// Counts `reporter`, which has a new store, as a witness of exactly the absences of `unreached_keys`.
    pub fn set_replaced_witness(&mut self, reporter: RelayId, unreached_keys: &[PublicKey]) {
        for (key, absent) in &mut self.relays {
            absent.replaced_witnesses.remove(&reporter);
            absent.replaced_witnesses.extend(unreached_keys.contains(key).then_some(reporter));
        }
    }

    pub fn remove_reporter(&mut self, reporter: RelayId) {
        self.relays.values_mut().for_each(|absent| absent.replace_report(reporter, None));
    }

    pub fn list_own_reports(&self) -> BTreeMap<PublicKey, Option<AbsenceReport>> {
        let reports = self.relays.iter().map(|(key, absent)| (*key, absent.reports.get(&RelayId::LOCAL).copied()));
        reports.filter(|(_, report)| report.is_some()).collect()
    }

    /// A relay that joins the roster has saved nothing with those that have long been absent.
    pub fn add_partner(&mut self, key: PublicKey) {
        for absent in self.relays.values_mut() {
            if absent.reports.get(&RelayId::LOCAL).is_some_and(|report| report.is_long) {
                absent.has_unsaved_partners |= absent.partners.keys.insert(key);
            }
        }
    }
}

impl Replication {
    pub(super) fn record_absences(
        &mut self,
        mesh: &Mesh,
        reporter: RelayId,
        reports: BTreeMap<PublicKey, Option<AbsenceReport>>,
    ) {
        for (key, report) in reports {
            // The reporter may have a newer roster.
            let relay = mesh.find_listed_relay(&key);
            if relay.is_none() && self.absences.relays.len() >= mesh.get_relay_count() {
                continue;
            }
            if let Some(relay) = relay.filter(|_| report.is_none()) {
                self.observations.record_return(relay);
            }
            let absent = self.absences.relays.entry(key).or_default();
            let was_suspended = absent.is_suspended(mesh);
            absent.replace_report(reporter, report);
            match report {
                Some(AbsenceReport { progress, .. }) if progress > absent.partners.progress => {
                    absent.partners = CoveredPartners { progress, keys: BTreeSet::new() };
                    absent.unchecked_reporters = absent.reports.keys().copied().collect();
                    absent.has_unsaved_partners = true;
                }
                Some(_) => {}
                None if reporter == RelayId::LOCAL => {
                    absent.has_unsaved_partners |= !std::mem::take(&mut absent.partners.keys).is_empty();
                }
                None => absent.has_unsaved_partners |= absent.partners.keys.remove(&mesh.get_key(reporter)),
            }
            if let Some(relay) = relay.filter(|_| !was_suspended && absent.is_suspended(mesh)) {
                self.scan.add_changed_relay(relay);
                self.epoch.is_progress_stale = true;
            }
        }
    }

    /// Takes the operator's word that the unreachable relays have never run, so that no two of them have saved a post.
    pub(super) fn suspend_unstarted_relays(&mut self, mesh: &mut Mesh) {
        let unstarted: Vec<_> = mesh.list_peers().filter(|&relay| mesh.get_connection(relay).is_none()).collect();
        for &relay in &unstarted {
            let absent = self.absences.relays.entry(mesh.get_key(relay)).or_default();
            absent.partners.keys.extend(unstarted.iter().filter(|&&other| other != relay).map(|&id| mesh.get_key(id)));
            absent.has_unsaved_partners = true;
            mesh.adopt_long_absence(relay);
        }
    }

    /// Runs once a tick. Behind a partition no further absences are reported, since all relays would name half of the
    /// roster to all others.
    pub(super) fn report_absences(&mut self, context: &mut Context) {
        for (key, absent) in &self.absences.relays {
            if let Some(relay) = context.mesh.find_listed_relay(key).filter(|_| absent.is_suspended(context.mesh)) {
                context.mesh.adopt_long_absence(relay);
            }
        }
        let (mesh, store, mut sent) = (&*context.mesh, context.engine.get_store(), self.absences.list_own_reports());
        let (absences, mut changes) = (mesh.list_absences(), BTreeMap::new());
        let has_room = absences.len() <= MIN_REPORTED_ABSENCES.max(mesh.get_relay_count() / REPORTED_ABSENCE_DIVISOR);
        for (key, is_long) in absences {
            let report = Some(AbsenceReport { is_long, progress: self.history.get_report(store, &key) });
            if sent.remove(&key).map_or(has_room, |previous| previous != report) {
                changes.insert(key, report);
            }
        }
        changes.extend(sent.into_keys().map(|key| (key, None)));
        if !changes.is_empty() {
            mesh.send_to_all(context.io, &RelayMessage::Repair(RepairMessage::Absences(changes.clone())));
            self.record_absences(mesh, RelayId::LOCAL, changes);
        }
    }

    /// Runs once a tick.
    pub(super) fn update_covered_pairs(&mut self, context: &mut Context) {
        let (mesh, store) = (&*context.mesh, context.engine.get_store_mut());
        self.absences.relays.retain(|key, absent| {
            let relay = mesh.find_listed_relay(key);
            if let Some(relay) = relay.filter(|&relay| !mesh.is_available(relay)) {
                let is_fetched = |&reporter: &RelayId| {
                    let peer = &self.peers[reporter.to_index()];
                    peer.has_inventory()
                        && peer.offered_tangles.is_empty()
                        && !self.local.claim.current.has_gap(relay, reporter)
                };
                for reporter in absent.unchecked_reporters.extract_if(.., is_fetched) {
                    absent.has_unsaved_partners |= absent.partners.keys.insert(mesh.get_key(reporter));
                }
            }
            let (value_key, has_partners) =
                ([COVERED_PARTNERS_PREFIX, &key.0].concat(), relay.is_some() && !absent.partners.keys.is_empty());
            if !has_partners {
                store.delete_value(&value_key);
            } else if std::mem::take(&mut absent.has_unsaved_partners) {
                write_value(store, &value_key, &absent.partners);
            }
            has_partners || !absent.reports.is_empty()
        });
    }
}
