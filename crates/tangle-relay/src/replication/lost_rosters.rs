//! Remembering the relays of a roster that a device has, and that the network has lost.
//!
//! Those relays may have the real log and the only copies of posts. If the roster returns from the operator, it looks like
//! a new addition. So a gateway passes a device's newer roster to the leader, which would know it if the present log had
//! ordered it. No read is then current under a roster that lists one of its added relays, until the log has heard from that.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{PublicKey, SignedRoster};
use tangle_fleet::StoreId;
use tangle_store::Store;

use super::Replication;
use super::message::RepairMessage;
use crate::context::Context;
use crate::limits::{ANNOUNCED_ROSTER_WAIT, MAX_UNHEARD_RELAYS};
use crate::mesh::Mesh;
use crate::placement::RelayId;
use crate::values::{read_value, write_value};

/// The value is [`LostRosters::unheard_relays`].
const UNHEARD_RELAYS_KEY: &[u8] = b"relay/unheard_relays";

struct Report {
    roster_version: u64,
    leader: PublicKey,
    /// A new leader may have yet to apply the roster. `None` once the report is sent.
    send_time: Option<Duration>,
}

pub(super) struct LostRosters {
    /// The relays that lost rosters add, and that the log has not heard from.
    unheard_relays: BTreeSet<PublicKey>,
    report: Option<Report>,
}

fn is_store_known(mesh: &Mesh, key: &PublicKey) -> bool {
    let member = mesh.fleet.get_history().get_membership().find_member(key);
    mesh.fleet.get_log_id().is_some() && member.is_some_and(|member| member.store != StoreId::UNKNOWN)
}

impl LostRosters {
    pub fn load(store: &Store) -> Self {
        Self { unheard_relays: read_value(store, UNHEARD_RELAYS_KEY).unwrap_or_default(), report: None }
    }

    /// Tells whether the present roster lists a relay of a lost one, and the log has not heard from it.
    pub fn is_relay_awaited(&self, mesh: &Mesh) -> bool {
        self.unheard_relays.iter().any(|key| mesh.find_listed_relay(key).is_some() && !is_store_known(mesh, key))
    }

    pub fn send_unheard_relays(&self, context: &mut Context, relay: RelayId) {
        if !self.unheard_relays.is_empty() {
            let keys = self.unheard_relays.iter().copied().collect();
            context.send_repair_message(relay, RepairMessage::UnheardRelays(keys));
        }
    }

    /// Adds `keys`, and drops the relays that the log has heard from. Returns whether that has changed anything.
    pub fn update_unheard_relays(&mut self, context: &mut Context, keys: &[PublicKey]) -> bool {
        let all_keys = self.unheard_relays.iter().chain(keys).copied();
        let relays = BTreeSet::from_iter(all_keys.filter(|key| !is_store_known(context.mesh, key)));
        let has_changed = relays != self.unheard_relays && relays.len() <= MAX_UNHEARD_RELAYS;
        if has_changed {
            write_value(context.engine.get_store_mut(), UNHEARD_RELAYS_KEY, &relays);
            self.unheard_relays = relays;
        }
        has_changed
    }
}

impl Replication {
    /// Runs once a tick. `device_roster` is the newest verified one that a device has presented to this gateway.
    pub fn report_device_roster(&mut self, context: &mut Context, device_roster: Option<&SignedRoster>) {
        self.lost_rosters.update_unheard_relays(context, &[]);
        let (mesh, now) = (&*context.mesh, context.now.monotonic);
        let roster = device_roster.filter(|signed| signed.roster.version > mesh.get_roster_version());
        let Some((roster, leader)) = roster.and_then(|roster| Some((roster, mesh.fleet.get_status(now).leader?)))
        else {
            return self.lost_rosters.report = None;
        };
        let (roster_version, send_time) = (roster.roster.version, Some(now + ANNOUNCED_ROSTER_WAIT));
        self.lost_rosters.report.take_if(|report| (report.roster_version, report.leader) != (roster_version, leader));
        let report = self.lost_rosters.report.get_or_insert(Report { roster_version, leader, send_time });
        match report.send_time.take_if(|time| now >= *time).and_then(|_| mesh.find_listed_relay(&leader)) {
            Some(RelayId::LOCAL) => self.handle_device_roster(context, roster),
            Some(relay) => context.send_repair_message(relay, RepairMessage::DeviceRoster(roster.clone())),
            None => {}
        }
    }

    pub(super) fn handle_device_roster(&mut self, context: &mut Context, signed: &SignedRoster) {
        let (mesh, own) = (&*context.mesh, context.mesh.get_roster());
        let is_lost = signed.roster.version > own.roster.version
            && !self.epoch.is_isolated
            && mesh.fleet.get_status(context.now.monotonic).leader == Some(mesh.get_key(RelayId::LOCAL))
            && signed.verify(&own.operator_key).is_ok_and(|roster| roster.has_key_changes_of(&own.roster));
        let keys = signed.roster.relays.iter().map(|relay| relay.key);
        let added_keys = Vec::from_iter(keys.filter(|key| own.roster.find_relay(key).is_none()));
        if is_lost && self.lost_rosters.update_unheard_relays(context, &added_keys) {
            tracing::warn!(version = signed.roster.version, "a device has a roster that the network has lost");
            for relay in context.mesh.list_other_relays() {
                self.lost_rosters.send_unheard_relays(context, relay);
            }
        }
    }
}
