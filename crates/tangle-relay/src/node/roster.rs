//! Adopting a newer roster, also one that the relays have lost and a device has kept.

use tangle_core::{RosterError, SignedRoster};
use tangle_sync::Features;

use super::{ROSTER_KEY, Roles, provisional};
use crate::context::Context;
use crate::message::RelayMessage;
use crate::replication::require_roster_version;
use crate::values::write_value;

impl Roles {
    pub(super) fn offer_roster(&mut self, context: &mut Context, roster: SignedRoster) -> Result<bool, RosterError> {
        let precedes_admission =
            context.mesh.is_provisional() && roster.roster.find_relay(&self.key.public_key()).is_none();
        let is_newer = roster.roster.version > context.mesh.get_roster_version()
            || provisional::has_new_relay(context.mesh, context.engine.get_store(), &roster.roster);
        if !is_newer || precedes_admission {
            return Ok(false);
        }
        let verified = roster.verify(&context.mesh.get_roster().operator_key)?;
        tracing::info!(version = verified.version, relay_count = verified.relays.len(), "adopted a new roster");
        self.roster_recorder.iter().for_each(|recorder| recorder(verified.version));
        write_value(context.engine.get_store_mut(), ROSTER_KEY, &roster);
        provisional::record_replaced_roster(context.mesh, context.engine.get_store_mut(), &roster.roster);
        self.replication.adopt_roster(context, roster);
        self.handle_mesh_events(context);
        self.roster_reservation = None;
        self.home.handle_view_change();
        self.gateway.handle_roster_change(context);
        Ok(true)
    }

    /// Runs once a tick. A relay without a confirmed roster may only have missed a change, and waits for the others.
    pub(super) fn check_device_roster(&mut self, context: &mut Context) {
        if self.replication.is_newer_roster_lost(context)
            && let Some(roster) = self.gateway.take_overdue_roster(context)
            && let Err(error) = self.restore_roster(context, roster)
        {
            tracing::warn!(%error, "ignored a device's roster");
        }
    }

    /// Adopts `roster` as one under which this relay may have saved posts, with a store that it has lost since.
    pub(super) fn restore_roster(&mut self, context: &mut Context, roster: SignedRoster) -> Result<(), RosterError> {
        if roster.roster.version <= context.mesh.get_roster_version() || context.mesh.is_provisional() {
            return Ok(());
        }
        let version = roster.verify(&context.mesh.get_roster().operator_key)?.version;
        tracing::warn!(version, "a device has a newer roster, which the relays have lost");
        // This precedes the roster's usual announcement, which the others would take for a new change.
        for relay in context.mesh.list_other_relays() {
            if context.mesh.get_connection(relay).is_some_and(|found| found.features.contains(Features::LOST_ROSTERS)) {
                context.send_to_relay(relay, &RelayMessage::LostRoster(roster.clone()));
            }
        }
        require_roster_version(context.engine.get_store_mut(), version);
        self.offer_roster(context, roster)?;
        self.replication.forget_currentness(context);
        Ok(())
    }
}
