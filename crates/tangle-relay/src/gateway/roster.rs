//! Passing a new roster to the devices. At 200 relays that is 140 MB for each gateway, so it is paced.

use std::time::Duration;

use tangle_core::SignedRoster;
use tangle_sync::{ConnectionId, ControlMessage, send_control_message};

use super::Gateway;
use crate::context::Context;
use crate::limits::{ROSTER_BYTES_PER_TICK, VOUCHER_DELAY_MARGIN};

/// A verified roster from a device, which was newer than the relay's.
pub(super) struct DeviceRoster {
    roster: SignedRoster,
    /// By then, a roster change has reached this relay, or it has noticed that it is cut off.
    deadline: Duration,
}

/// Puts `roster` into `kept` if the operator has signed it, and it is newer than that one and the relay's.
pub(super) fn keep_newer_roster(kept: &mut Option<DeviceRoster>, context: &Context, roster: SignedRoster) {
    let kept_version = kept.as_ref().map_or(0, |kept| kept.roster.roster.version);
    if roster.roster.version > kept_version.max(context.mesh.get_roster_version())
        && roster.verify(&context.mesh.get_roster().operator_key).is_ok()
    {
        let deadline = context.now.monotonic + context.options.peer_timeout + VOUCHER_DELAY_MARGIN;
        *kept = Some(DeviceRoster { roster, deadline });
    }
}

impl Gateway {
    /// Returns a device's roster once another relay should have sent it.
    pub fn take_overdue_roster(&mut self, context: &Context) -> Option<SignedRoster> {
        self.device_roster.take_if(|kept| kept.deadline <= context.now.monotonic).map(|kept| kept.roster)
    }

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
