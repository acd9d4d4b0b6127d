//! What the gateway, the home and replication share during one call of the node.

use std::time::Duration;

use tangle_sync::{DeferringIo, Engine, NetworkTime, Refusal, RefusalCode, Time, send_relay_message};

use crate::io::RelayIo;
use crate::mesh::Mesh;
use crate::message::RelayMessage;
use crate::options::RelayOptions;
use crate::placement::RelayId;
use crate::replication::RepairMessage;
use crate::status::Counters;

pub(crate) struct Context<'a> {
    /// Its `unix_ms` is corrected if the other relays outvote this one's clock.
    pub now: Time,
    /// The uncorrected clock.
    pub wall_clock_ms: u64,
    /// The median of the relays' clocks, once it is known.
    pub network_time: Option<NetworkTime>,
    pub io: &'a mut dyn RelayIo,
    pub mesh: &'a mut Mesh,
    pub engine: &'a mut Engine,
    pub options: &'a RelayOptions,
    pub counters: &'a mut Counters,
}

impl Context<'_> {
    /// Sends `message` if there is a peer connection to `relay`.
    pub fn send_to_relay(&mut self, relay: RelayId, message: &RelayMessage) {
        if let Some(peer_connection) = self.mesh.get_connection(relay) {
            message.send_on(self.io, peer_connection.id);
        }
    }

    /// Like [`Self::send_to_relay`], but `message` may wait for another write for up to `max_delay`.
    pub fn send_deferred_to_relay(&mut self, relay: RelayId, message: &RelayMessage, max_delay: Duration) {
        if let Some(peer_connection) = self.mesh.get_connection(relay) {
            send_relay_message(&mut DeferringIo(self.io, max_delay), peer_connection.id, message);
        }
    }

    pub fn send_repair_message(&mut self, relay: RelayId, message: RepairMessage) {
        self.send_to_relay(relay, &RelayMessage::Repair(message));
    }

    /// Counts and logs a refusal.
    pub fn create_refusal(&mut self, code: RefusalCode, reason: impl Into<String>, retry_after: Duration) -> Refusal {
        self.counters.record_refusal(Refusal::new(code, reason, retry_after))
    }
}
