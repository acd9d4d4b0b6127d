//! What a relay may claim about its own store.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, TangleId};
use tangle_store::{BarrierId, Store};

use super::absences::Absences;
use super::coverage::{Coverage, EncodedCoverage};
use super::epoch::Epoch;
use super::message::{RepairMessage, StoreClaim, WitnessReport};
use super::peers::Evidence;
use crate::context::Context;
use crate::limits::QUORUM_COUNT;
use crate::mesh::Mesh;
use crate::placement::{RelayId, can_hold_all_copies};
use crate::revoked_keys::set_filter_complete;
use crate::values::{read_value, write_value};

/// Present, with the relay's key as its value, if the store is complete for all tangles.
const COMPLETE_KEY: &[u8] = b"relay/has_kept_disk";
/// Otherwise the relay's key, and the stored coverage of the tangles for which it is.
const PARTLY_COMPLETE_KEY: &[u8] = b"relay/complete_tangles";
/// The value lists the unfetched relays to which there is no connection.
const UNREACHED_KEY: &[u8] = b"relay/unreached_relays";
const REPLACED_KEY: &[u8] = b"relay/was_replaced";
const MIN_ROSTER_VERSION_KEY: &[u8] = b"relay/min_roster_version";
/// Present if the relay has ever drained. The value tells whether it has yet to return to service.
const DRAINED_KEY: &[u8] = b"relay/drained";
/// The value is the [`TornCommit`] that the store has yet to make up for.
const TORN_COMMIT_KEY: &[u8] = b"relay/torn_commit";

/// Makes a relay that opens `store` treat it as refilled from nothing, as is right for a restored backup.
pub(crate) fn mark_disk_as_replaced(store: &mut Store) {
    delete_claim(store);
    store.put_value(REPLACED_KEY, vec![1]);
    store.delete_value(TORN_COMMIT_KEY);
    set_filter_complete(store, false);
}

/// Returns a message with the remedy if `store` requires a newer roster than that of `mesh`.
pub(crate) fn describe_lost_roster(mesh: &Mesh, store: &Store) -> Option<String> {
    let version = get_min_roster_version(store);
    (version > mesh.get_roster_version()).then(|| {
        format!("roster {version} is missing; if no relay or directory has it, run `tangle network reissue-roster`")
    })
}

/// Makes a relay that opens `store` call nothing current under a roster older than `version`, which it has had before.
pub(crate) fn require_roster_version(store: &mut Store, version: u64) {
    if version > get_min_roster_version(store).max(1) {
        write_value(store, MIN_ROSTER_VERSION_KEY, &version);
    }
}

pub(super) fn get_min_roster_version(store: &Store) -> u64 {
    read_value(store, MIN_ROSTER_VERSION_KEY).unwrap_or(0)
}

fn delete_claim(store: &mut Store) {
    [COMPLETE_KEY, PARTLY_COMPLETE_KEY].into_iter().for_each(|key| store.delete_value(key));
}

/// An unreadable last commit may have been durable, but its posts were not saved together with an absent relay. So the
/// earlier vouchers count for those again once they are fetched.
#[derive(Default, Serialize, Deserialize)]
struct TornCommit {
    vouchers: BTreeSet<PublicKey>,
    absent_keys: Vec<PublicKey>,
}

pub(super) struct LocalClaim {
    pub claim: StoreClaim<Coverage>,
    /// The tangles that lost posts to a damaged record, until they are current again. Nothing is claimed meanwhile.
    damaged_tangles: BTreeSet<TangleId>,
    /// Whether the claim has grown since it was last announced.
    has_grown: bool,
    /// Set until the last growth of the complete coverage is durable.
    pub growth_barrier: Option<BarrierId>,
}

impl LocalClaim {
    /// `absent_keys` are the relays that were absent when this one stopped.
    pub fn load(store: &mut Store, mesh: &Mesh, is_founder: bool, absent_keys: &[PublicKey]) -> Self {
        if store.get_open_report().is_damaged {
            mark_disk_as_replaced(store);
        }
        let key = mesh.get_key(RelayId::LOCAL);
        let complete = match read_value(store, PARTLY_COMPLETE_KEY) {
            _ if store.get_value(COMPLETE_KEY) == Some(&key.0) => Coverage::default(),
            Some((stored_key, stored)) if key == stored_key => Coverage::from_stored(&stored, mesh),
            _ => Coverage::without_relays(mesh.list_peers()),
        };
        let current = Coverage::without_relays(mesh.list_peers());
        let is_founder = is_founder && store.get_value(DRAINED_KEY).is_none();
        let claim = StoreClaim { complete, current, is_founder, was_replaced: store.get_value(REPLACED_KEY).is_some() };
        let mut local = Self { claim, damaged_tangles: BTreeSet::new(), has_grown: false, growth_barrier: None };
        if store.get_open_report().may_have_lost_data() {
            let absent_keys = [absent_keys.to_vec(), read_value(store, UNREACHED_KEY).unwrap_or_default()].concat();
            let mut torn = read_value(store, TORN_COMMIT_KEY)
                .unwrap_or_else(|| TornCommit { vouchers: BTreeSet::new(), absent_keys: absent_keys.clone() });
            torn.absent_keys.retain(|key| absent_keys.contains(key));
            let vouchers = mesh.list_peers().filter(|&relay| local.claim.complete.has_vouched(relay));
            torn.vouchers.extend(vouchers.map(|relay| mesh.get_key(relay)));
            write_value(store, TORN_COMMIT_KEY, &torn);
            for relay in mesh.list_peers().filter(|&relay| !absent_keys.contains(&mesh.get_key(relay))) {
                local.claim.complete.set_unknown(relay, true);
            }
            local.claim.was_replaced = true;
            store.put_value(REPLACED_KEY, vec![1]);
            local.save_claim(store, mesh);
        }
        local.record_service_state(store, mesh);
        local
    }

    /// A relay that returns from a drain has missed posts and dropped its copies, so it starts again as an added one.
    fn record_service_state(&mut self, store: &mut Store, mesh: &Mesh) {
        let is_draining = !mesh.is_in_service(RelayId::LOCAL);
        if read_value(store, DRAINED_KEY).unwrap_or(false) == is_draining {
            return;
        }
        write_value(store, DRAINED_KEY, &is_draining);
        if !is_draining {
            self.claim.was_replaced = !self.claim.is_intact_addition() && !self.is_store_complete(mesh);
            self.claim.is_founder = false;
            match self.claim.was_replaced {
                true => store.put_value(REPLACED_KEY, vec![1]),
                false => store.delete_value(REPLACED_KEY),
            }
            store.delete_value(TORN_COMMIT_KEY);
            self.forget_currentness(mesh);
            self.set_complete(store, mesh, Coverage::without_relays(mesh.list_peers()));
        }
    }

    fn save_claim(&self, store: &mut Store, mesh: &Mesh) {
        delete_claim(store);
        let (key, complete) = (mesh.get_key(RelayId::LOCAL), &self.claim.complete);
        match complete.get_unfetched_count() {
            _ if self.has_damage() => store.put_value(REPLACED_KEY, vec![1]),
            0 => store.put_value(COMPLETE_KEY, key.0.to_vec()),
            _ => write_value(store, PARTLY_COMPLETE_KEY, &(key, complete.to_stored(mesh))),
        }
    }

    pub fn encode_claim(&self, mesh: &Mesh) -> StoreClaim<EncodedCoverage> {
        let empty = self.has_damage().then(|| Coverage::without_relays(mesh.list_peers()));
        let StoreClaim { complete, current, is_founder, was_replaced } = &self.claim;
        let encode = |coverage| empty.as_ref().unwrap_or(coverage).encode(mesh);
        StoreClaim {
            complete: encode(complete),
            current: encode(current),
            is_founder: *is_founder,
            was_replaced: *was_replaced,
        }
    }

    pub fn announce_claim(&mut self, context: &mut Context) {
        let mesh = &*context.mesh;
        if self.has_grown && mesh.list_peers().any(|relay| mesh.get_connection(relay).is_none()) {
            self.has_grown = false;
            let message =
                RepairMessage::Claim { roster_version: mesh.get_roster_version(), claim: self.encode_claim(mesh) };
            mesh.list_other_relays().for_each(|relay| context.send_repair_message(relay, message.clone()));
        }
    }

    /// Tells whether the store is complete for every tangle that the roster can place here.
    pub fn is_store_complete(&self, mesh: &Mesh) -> bool {
        let complete = &self.claim.complete;
        let may_lack_tangles = || {
            can_hold_all_copies(&mesh.get_roster().roster, |relay| {
                mesh.find_listed_relay(&relay.key).is_some_and(|id| id == RelayId::LOCAL || !complete.is_fetched(id))
            })
        };
        !self.has_damage()
            && complete.is_vouched_for(mesh.get_relay_count())
            && (complete.get_unfetched_count() < 2 || !may_lack_tangles())
    }

    /// Extends both claims by the inventories that are `fetched` in full.
    pub fn record_inventories(
        &mut self,
        (store, mesh): (&mut Store, &Mesh),
        fetched: &[(RelayId, &Evidence)],
        (epoch, absences, witness_report): (&Epoch, &Absences, &WitnessReport),
    ) {
        let torn: TornCommit = read_value(store, TORN_COMMIT_KEY).unwrap_or_default();
        // An added relay that has lost nothing needs no voucher for a single absent one: each post has a second saver.
        let has_all_savers = witness_report.has_seen_addition
            && self.claim.is_intact_addition()
            && epoch.is_roster_confirmed
            && epoch.accepts_vouchers()
            && mesh.list_peers().count() - fetched.len() < QUORUM_COUNT
            && fetched.iter().all(|(_, evidence)| {
                evidence.accepted.as_ref().is_some_and(|complete| {
                    (complete.get_unvouched_count() as usize) < QUORUM_COUNT
                        && complete.is_vouched_for(mesh.get_relay_count())
                })
            });
        let StoreClaim { complete, current, .. } = &mut self.claim;
        let mut has_changed = false;
        for &(relay, _) in fetched {
            has_changed |= complete.record_fetch(relay);
            self.has_grown |= current.record_fetch(relay);
        }
        let is_current = |evidence: &Evidence, third| {
            epoch.accepts_vouchers() && !evidence.claim.current.has_gap(RelayId::LOCAL, third)
        };
        for &(relay, evidence) in fetched {
            let was_voucher = torn.vouchers.contains(&mesh.get_key(relay));
            has_changed |= complete.record_voucher(relay, |third| {
                has_all_savers
                    || is_current(evidence, third)
                    || (was_voucher && torn.absent_keys.contains(&mesh.get_key(third)))
            });
        }
        // A relay that joined after a suspension has only displaced others as the third home, and those have vouched.
        if fetched.iter().all(|&(relay, evidence)| complete.has_vouched(relay) || evidence.is_intact_addition()) {
            for &(relay, evidence) in fetched {
                has_changed |= complete.record_voucher(relay, |third| {
                    absences.is_suspended(mesh, third) && !evidence.claim.complete.is_fetched(third)
                });
            }
        }
        for &(relay, evidence) in fetched.iter().filter(|_| epoch.is_roster_confirmed) {
            self.has_grown |= current.record_voucher(relay, |third| {
                let homes = [RelayId::LOCAL, relay, third];
                is_current(evidence, third)
                    || (complete.covers_homes(&homes)
                        && (evidence.is_complete(&homes)
                            || absences.covers_pair(mesh, relay, third)
                            || absences.covers_witnessed_pair(mesh, witness_report, third, relay)))
            });
        }
        let unreached =
            mesh.list_peers().filter(|&relay| !complete.is_fetched(relay) && mesh.get_connection(relay).is_none());
        write_value(store, UNREACHED_KEY, &unreached.map(|relay| mesh.get_key(relay)).collect::<Vec<_>>());
        if complete.is_vouched_for(mesh.get_relay_count()) {
            store.delete_value(TORN_COMMIT_KEY);
        }
        if has_changed {
            self.has_grown = true;
            self.save_claim(store, mesh);
            self.growth_barrier = Some(store.request_barrier());
        }
    }

    /// Follows the change from a roster with the relays `previous`.
    pub fn record_roster(&mut self, store: &mut Store, mesh: &Mesh, previous: &BTreeSet<RelayId>) {
        let was_outdated = mesh.get_previous_roster_version() < Some(get_min_roster_version(store));
        for coverage in [&mut self.claim.complete, &mut self.claim.current] {
            // A relay with an empty disk starts with an old roster, and may have saved posts with the added relays.
            // Its vouchers under the old roster have not vouched for those.
            if was_outdated {
                *coverage = Coverage::without_relays(mesh.list_peers());
            }
            let is_unknown = !coverage.is_vouched_for(previous.len());
            for relay in mesh.list_other_relays().filter(|&relay| mesh.is_listed(relay) != previous.contains(&relay)) {
                coverage.set_unknown(relay, is_unknown && mesh.is_listed(relay));
            }
        }
        self.save_claim(store, mesh);
        self.record_service_state(store, mesh);
    }

    pub fn forget_currentness(&mut self, mesh: &Mesh) {
        self.claim.current = Coverage::without_relays(mesh.list_peers());
    }

    pub fn set_complete(&mut self, store: &mut Store, mesh: &Mesh, complete: Coverage) {
        self.claim.complete = complete;
        self.save_claim(store, mesh);
    }

    pub fn has_damage(&self) -> bool {
        !self.damaged_tangles.is_empty()
    }

    pub fn is_damaged(&self, tangle: &TangleId) -> bool {
        self.damaged_tangles.contains(tangle)
    }

    pub fn set_damaged(&mut self, store: &mut Store, mesh: &Mesh, tangle: &TangleId, is_damaged: bool) {
        if if is_damaged { self.damaged_tangles.insert(*tangle) } else { self.damaged_tangles.remove(tangle) } {
            self.save_claim(store, mesh);
        }
    }
}
