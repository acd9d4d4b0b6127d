//! Whether a relay may rely on its roster.
//!
//! A roster change reaches a majority of the relays, so any half of them includes one that knows of it. Two relays that
//! have missed a change could otherwise form a quorum of homes that no longer save the tangle's posts.

use tangle_core::{Signature, SignedRoster};
use tangle_sync::Features;

use super::Replication;
use super::disk::get_min_roster_version;
use super::message::RepairMessage;
use super::scan::Scope;
use crate::context::Context;
use crate::placement::RelayId;

impl Replication {
    /// Returns the newest roster version that this relay knows of. It may have lost that roster with its disk.
    pub(super) fn get_known_roster_version(&self, context: &Context) -> u64 {
        context.mesh.get_roster_version().max(get_min_roster_version(context.engine.get_store()))
    }

    /// Records the newest roster `version` that `relay` knows of.
    pub(super) fn record_known_roster(&mut self, context: &mut Context, relay: RelayId, version: u64) {
        self.peers[relay.to_index()].known_roster_version = Some(version);
        self.confirm_roster(context);
    }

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

    /// Changes without a majority can give two rosters one version. Their relays disagree on the homes, so the roster
    /// stays unconfirmed until a newer one replaces both. The new epoch passes `roster` on to the other relays.
    pub(super) fn record_forked_roster(&mut self, context: &mut Context, roster: SignedRoster) {
        let (own, version) = (context.mesh.get_roster(), roster.roster.version);
        if self.epoch.forked_roster.is_none()
            && !context.mesh.is_provisional()
            && version == own.roster.version
            && roster.verify(&own.operator_key).is_ok_and(|verified| *verified != own.roster)
        {
            tracing::error!(version, "two rosters have this version; no feed is current until the next roster change");
            self.epoch.forked_roster = Some(roster);
            self.forget_currentness(context);
        }
    }

    /// Confirms the roster once half of its relays are connected, and none of them knows of a newer one.
    ///
    /// The confirmation ends when fewer are connected, whatever the error: a firewall or a missing route fails a
    /// connection as fast as a stopped relay does.
    pub(super) fn confirm_roster(&mut self, context: &Context) {
        if self.epoch.forked_roster.is_some() {
            return;
        }
        let (mesh, version) = (&*context.mesh, context.mesh.get_roster_version());
        let connected = mesh.list_peers().filter(|&relay| mesh.get_connection(relay).is_some());
        let versions = connected.filter_map(|relay| self.peers[relay.to_index()].known_roster_version);
        let versions: Vec<_> = versions.chain([self.get_known_roster_version(context)]).collect();
        if 2 * versions.len() < mesh.get_relay_count() {
            if std::mem::take(&mut self.epoch.is_roster_confirmed) {
                self.reads.invalidate_local_readiness();
                self.observations.record_majority_loss();
            }
        } else if !self.epoch.is_roster_confirmed && versions.iter().all(|&known| known <= version) {
            (self.epoch.is_roster_confirmed, self.epoch.is_progress_stale) = (true, true);
            self.epoch.was_roster_confirmed = true;
            self.scan.request_scan(Scope::Awaited);
        }
    }
}
