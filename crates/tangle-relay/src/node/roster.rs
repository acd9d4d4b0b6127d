//! Adopting a newer roster, from the fleet log or from anyone who has it, and passing the operator's proposal to the log.

use std::cmp::Ordering;

use tangle_core::{PublicKey, Roster, RosterError, SignedRoster};
use tangle_fleet::FleetMessage;
use tangle_sync::{ConnectionId, send_relay_message};

use super::{ROSTER_KEY, Roles, provisional};
use crate::context::Context;
use crate::limits::ROSTER_SERIES_LENGTH;
use crate::message::RelayMessage;
use crate::placement::RelayId;
use crate::values::write_value;

/// Tells whether `next`, which is newer than `present`, lacks one of its additions or removals. A reissued roster starts
/// a series of versions, and decides about all relays. So does the first one in the version range of a key change, over
/// the rosters that lack that key change.
pub(crate) fn is_fork(present: &Roster, next: &Roster) -> bool {
    let is_in_series = present.version / ROSTER_SERIES_LENGTH == next.version / ROSTER_SERIES_LENGTH;
    let is_renumbered = next.version == next.get_version_range().start && present.has_key_changes_of(next);
    present.version != tangle_core::PROVISIONAL_ROSTER_VERSION
        && (is_in_series || is_renumbered)
        && !next.has_relay_changes_of(present)
}

/// Tells whether `device_roster` is neither `present` nor older, so that the network may have lost it.
pub(crate) fn is_roster_lost(present: &Roster, device_roster: &Roster) -> bool {
    device_roster.version > present.version
        || (device_roster.version == present.version && device_roster != present && !device_roster.is_summary())
}

/// Makes the end of `connection` with the older roster get the newer one. `key` is that of the other end.
pub(super) fn compare_roster_versions(
    context: &mut Context,
    (connection, key): (ConnectionId, PublicKey),
    peer_version: u64,
) {
    let (roster, version) = (context.mesh.get_roster(), context.mesh.get_roster_version());
    match peer_version.cmp(&version) {
        Ordering::Less => {
            if let Some(views) = roster.roster.find_relay(&key).and_then(|_| context.mesh.fleet.export_views(&key)) {
                send_relay_message(context.io, connection, &RelayMessage::RosterWithViews(roster.clone(), views));
            }
            send_relay_message(context.io, connection, &RelayMessage::Roster(roster.clone()));
        }
        Ordering::Greater => send_relay_message(context.io, connection, &RelayMessage::RosterVersion(version)),
        Ordering::Equal => {}
    }
}

impl Roles {
    /// Takes a roster from the relay `sender`, and returns whether it was adopted.
    ///
    /// It may be a lost one, whose devices trust this relay from then on. So the sender's `views` apply in the same step.
    pub(super) fn offer_peer_roster(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        roster: SignedRoster,
        views: Option<FleetMessage>,
    ) -> Result<bool, RosterError> {
        let is_adopted = self.offer_roster(context, roster)?;
        if is_adopted {
            context.mesh.await_added_relays(context.now.monotonic);
            views.into_iter().for_each(|views| context.mesh.fleet.import_views(sender, views));
            self.apply_fleet_changes(context);
        }
        Ok(is_adopted)
    }

    /// Ignores a `roster` that is not the successor of the present one.
    pub(super) fn propose_roster(&mut self, context: &mut Context, roster: SignedRoster) -> Result<(), RosterError> {
        let present = context.mesh.get_roster();
        let verified = roster.verify(&present.operator_key)?;
        if verified.has_key_changes_of(&present.roster) && !is_fork(&present.roster, verified) {
            context.mesh.fleet.propose_roster(roster);
        }
        Ok(())
    }

    pub(super) fn adopt_logged_roster(&mut self, context: &mut Context) {
        let Some(roster) = context.mesh.fleet.take_logged_roster() else { return };
        let version = roster.roster.version;
        match self.offer_roster(context, roster) {
            Ok(_) => context.mesh.confirm_logged_roster(version),
            Err(error) => tracing::error!(%error, "the fleet log has an invalid roster"),
        }
    }

    pub(super) fn offer_roster(&mut self, context: &mut Context, roster: SignedRoster) -> Result<bool, RosterError> {
        let precedes_admission =
            context.mesh.is_provisional() && roster.roster.find_relay(&self.key.public_key()).is_none();
        let is_newer = roster.roster.version > context.mesh.get_roster_version()
            || provisional::has_new_relay(context.mesh, context.engine.get_store(), &roster.roster);
        if !is_newer || precedes_admission {
            return Ok(false);
        }
        let present = context.mesh.get_roster();
        let verified = roster.verify(&present.operator_key)?;
        if verified.is_summary() || !verified.has_key_changes_of(&present.roster) {
            return Ok(false);
        }
        if is_fork(&present.roster, verified) {
            self.replication.record_fork(context, roster);
            return Ok(false);
        }
        tracing::info!(version = verified.version, relay_count = verified.relays.len(), "adopted a new roster");
        self.roster_recorder.iter().for_each(|recorder| recorder(verified.version));
        write_value(context.engine.get_store_mut(), ROSTER_KEY, &roster);
        provisional::record_replaced_roster(context.mesh, context.engine.get_store_mut(), &roster.roster);
        self.replication.adopt_roster(context, roster);
        self.handle_mesh_events(context);
        self.home.handle_relay_change(RelayId::LOCAL);
        self.gateway.handle_roster_change(context);
        Ok(true)
    }
}
