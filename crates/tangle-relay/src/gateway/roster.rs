//! Passing a new roster to the devices. At 200 relays that is 140 MB for each gateway, so it is paced.

use tangle_core::SignedRoster;
use tangle_sync::{ConnectionId, ControlMessage, send_control_message};

use super::Gateway;
use crate::context::Context;
use crate::limits::ROSTER_BYTES_PER_TICK;
use crate::node::is_roster_lost;

impl Gateway {
    pub fn handle_roster_change(&mut self, context: &mut Context) {
        self.changes.affects_all = true;
        self.apply_policy(context);
        self.roster_recipients = self.list_sessions();
    }

    pub(super) fn send_paced_rosters(&mut self, context: &mut Context) {
        if self.roster_recipients.is_empty() {
            return;
        }
        let roster_bytes = postcard::to_stdvec(context.mesh.get_roster()).map_or(0, |bytes| bytes.len());
        let remaining_count =
            self.roster_recipients.len().saturating_sub(1 + ROSTER_BYTES_PER_TICK / (1 + roster_bytes));
        for connection in self.roster_recipients.split_off(remaining_count) {
            self.send_roster(context, connection);
        }
    }

    /// Sends the roster unless the device has it. It must precede each receipt, whose relay may be new, and each
    /// refusal of the connection, after which the device needs the other relays. A device with a newer roster learns
    /// from it that this relay's quorums may be outdated. The version `u64::MAX` declines all rosters.
    pub(super) fn send_roster(&mut self, context: &mut Context, connection: ConnectionId) {
        let version = context.mesh.get_roster_version();
        let is_due = |device_version| ![version, u64::MAX].contains(&device_version) && !context.mesh.is_provisional();
        if let Some(session) = self.sessions.get_mut(&connection).filter(|session| is_due(session.roster_version)) {
            session.roster_version = version;
            let roster = context.mesh.get_roster();
            let roster = if session.reads_roster_format_2 { roster.clone() } else { roster.create_summary() };
            send_control_message(context.io, connection, &ControlMessage::Roster(roster));
        }
    }

    /// Starts a session with what the roster's version does not tell: whether the device has another roster of that
    /// version, or that the present operator key has signed a provisional relay's roster.
    pub(super) fn identify_roster(&self, context: &mut Context, connection: ConnectionId) {
        let signed = context.mesh.get_roster();
        let message = match self.sessions.get(&connection) {
            Some(session) if !session.reads_roster_format_2 || signed.roster.extension.is_none() => return,
            Some(_) if context.mesh.is_provisional() => ControlMessage::Roster(signed.clone()),
            Some(session) if session.roster_version == signed.roster.version => {
                ControlMessage::RosterSignature(signed.signature.0.as_chunks().0[0])
            }
            _ => return,
        };
        send_control_message(context.io, connection, &message);
    }
}

/// Keeps in `device_roster` the newest roster that a device has, and that the network may have lost.
pub(super) fn record_device_roster(device_roster: &mut Option<SignedRoster>, context: &Context, signed: SignedRoster) {
    let own = context.mesh.get_roster();
    let recorded = device_roster.as_ref().filter(|found| is_roster_lost(&own.roster, &found.roster));
    if is_roster_lost(&own.roster, &signed.roster)
        && recorded.is_none_or(|found| found.roster.version < signed.roster.version)
        && signed.verify(&own.operator_key).is_ok_and(|roster| roster.has_key_changes_of(&own.roster))
    {
        *device_roster = Some(signed);
    }
}
