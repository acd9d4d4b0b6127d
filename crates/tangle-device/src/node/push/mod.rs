//! The device's part in Web Push. `docs/specification/notifications.md` has the rules.
//!
//! Relays cannot read whom a post concerns, so its author's device tells that person's homes: `wakes`. Each person's devices
//! tell those homes which wakes to pass on, and to which subscriptions: `registrar`.

mod registrar;
mod wakes;

use tangle_core::TangleId;
use tangle_store::Store;
use tangle_sync::{Io, Time};

pub(super) use self::registrar::Registrar;
pub(crate) use self::wakes::Wakes;
use super::DeviceNode;
use super::values::Table;
use crate::Result;
use crate::error::log_failure;

/// By feed. With this copy, a registration opens no graph.
const MEMBER_SECRETS: Table<[u8; 32]> = Table::new("member-secret/1/");

fn load_member_secret(node: &mut DeviceNode, feed: TangleId) -> Result<Option<[u8; 32]>> {
    if let Some(secret) = MEMBER_SECRETS.get(node.get_store(), &feed.0) {
        return Ok(Some(secret));
    }
    let secret = node.find_member_secret(feed)?;
    secret.iter().for_each(|secret| MEMBER_SECRETS.put(node.get_store_mut(), &feed.0, secret));
    Ok(secret)
}

impl DeviceNode {
    pub(super) fn flush_push(&mut self, now: Time, io: &mut dyn Io) {
        let Some(connection) = self.gateway.get_trusted_connection() else { return self.registrar.suspend() };
        // The flush after the load repeats a parked step.
        if let Some(result) = Store::try_step(self, |node| wakes::send_due_wakes(node, now, io, connection)) {
            log_failure("request a notification", result);
        }
        if let Some(result) = Store::try_step(self, |node| registrar::update_registration(node, now, io, connection)) {
            log_failure("register for notifications", result);
        }
    }

    /// Tells whether the device is connected, and has yet to request a notification or to hear that its own are registered.
    pub fn is_updating_push(&self) -> bool {
        self.gateway.get_trusted_connection().is_some()
            && (!self.wakes.is_empty() || self.registrar.is_busy(self.context.change_count))
    }
}
