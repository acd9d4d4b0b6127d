//! Detecting two rosters of which neither follows the other, which roster changes without a majority can cause.

use tangle_core::{Signature, SignedRoster};
use tangle_sync::Features;

use super::Replication;
use super::message::RepairMessage;
use crate::context::Context;
use crate::placement::RelayId;

impl Replication {
    pub(super) fn send_roster_signature(&self, context: &mut Context, relay: RelayId) {
        let mesh = &*context.mesh;
        if mesh.get_connection(relay).is_some_and(|found| found.features.contains(Features::ROSTER_SIGNATURES)) {
            let (version, signature) = (mesh.get_roster_version(), mesh.get_roster().signature);
            context.send_repair_message(relay, RepairMessage::RosterSignature { version, signature });
            if let Some(roster) = &self.epoch.forked_roster {
                context.send_repair_message(relay, RepairMessage::ForkedRoster(roster.clone()));
            }
        }
    }

    /// Another `signature` proves nothing, so the two relays exchange their rosters.
    pub(super) fn compare_roster_signature(
        &mut self,
        context: &mut Context,
        relay: RelayId,
        (version, signature): (u64, Signature),
    ) {
        let own = context.mesh.get_roster();
        let has_other_roster =
            version == own.roster.version && signature != own.signature && !context.mesh.is_provisional();
        self.peers[relay.to_index()].has_other_roster = has_other_roster;
        if has_other_roster {
            let message = RepairMessage::ForkedRoster(own.clone());
            context.send_repair_message(relay, message);
        }
    }

    pub fn get_forked_roster(&self) -> Option<&SignedRoster> {
        self.epoch.forked_roster.as_ref()
    }

    /// The relays of two rosters with one version disagree on the homes, so nothing is current until a newer one replaces
    /// both. The new epoch passes `roster` on to the other relays.
    pub(super) fn record_forked_roster(&mut self, context: &mut Context, roster: SignedRoster) {
        let (own, version) = (context.mesh.get_roster(), roster.roster.version);
        if !context.mesh.is_provisional()
            && version == own.roster.version
            && roster != *own
            && roster
                .verify(&own.operator_key)
                .is_ok_and(|found| !found.is_summary() && found.has_key_changes_of(&own.roster))
        {
            self.record_fork(context, roster);
        }
    }

    /// Takes a verified `roster` that neither precedes nor follows the local one.
    pub fn record_fork(&mut self, context: &mut Context, roster: SignedRoster) {
        let version = roster.roster.version;
        let previous = self.epoch.forked_roster.take();
        let is_new = previous.is_none();
        self.epoch.forked_roster = previous.filter(|found| found.roster.version >= version).or(Some(roster));
        if is_new {
            tracing::error!(
                version,
                "the roster has forked; no feed is current until `tangle network status` merges it, or it is reissued"
            );
            self.forget_currentness(context);
        }
    }
}
