//! Adopting a newer roster.

use tangle_core::{RosterError, SignedRoster};

use super::{ROSTER_KEY, Roles, provisional, removals};
use crate::context::Context;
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
        let (store, present) = (context.engine.get_store_mut(), &context.mesh.get_roster().roster);
        if removals::undoes_removal(store, present, verified) {
            self.replication.record_fork(context, roster);
            return Ok(false);
        }
        removals::record_removals(store, present, verified);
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
}
