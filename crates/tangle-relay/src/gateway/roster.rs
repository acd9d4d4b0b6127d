//! Passing a new roster to the devices. At 200 relays that is 140 MB for each gateway, so it is paced.

use tangle_sync::{ConnectionId, ControlMessage, send_control_message};

use super::Gateway;
use crate::context::Context;
use crate::limits::ROSTER_BYTES_PER_TICK;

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
        let relays = context.mesh.get_roster().roster.relays.iter();
        let roster_bytes: usize = relays.map(|relay| relay.key.0.len() + relay.address.len() + relay.zone.len()).sum();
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
            send_control_message(context.io, connection, &ControlMessage::Roster(context.mesh.get_roster().clone()));
        }
    }
}
