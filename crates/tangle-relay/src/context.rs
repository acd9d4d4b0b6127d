//! What the gateway, the home and replication share during one call of the node.

use std::time::Duration;

use tangle_sync::{Engine, NetworkTime, Refusal, RefusalCode, Time, send_batched_relay_message, send_relay_message};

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
            send_relay_message(self.io, peer_connection.id, message);
        }
    }

    pub fn send_repair_message(&mut self, relay: RelayId, message: RepairMessage) {
        let (is_batched, message) = (message.is_part_of_read(), RelayMessage::Repair(message));
        match self.mesh.get_connection(relay).filter(|_| is_batched) {
            Some(peer_connection) => send_batched_relay_message(self.io, peer_connection.id, &message),
            None => self.send_to_relay(relay, &message),
        }
    }

    /// Counts and logs a refusal.
    pub fn create_refusal(&mut self, code: RefusalCode, reason: impl Into<String>, retry_after: Duration) -> Refusal {
        self.counters.record_refusal(Refusal::new(code, reason, retry_after))
    }
}
