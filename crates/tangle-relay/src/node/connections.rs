//! The connections that are not peer connections: how many there are, and those that have not said what they are for.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use foldhash::HashMap;
use tangle_sync::{ConnectionId, ConnectionInfo, Refusal, RefusalCode};

use crate::context::Context;
use crate::gateway::get_limited_address;
use crate::limits::{HELLO_TIMEOUT, POLICY_RETRY_DELAY};

#[derive(Default)]
pub(super) struct ConnectionTable {
    /// The connections without a `Hello` or `PeerHello`, with their timeouts. An operator's stays here.
    unassigned: BTreeMap<ConnectionId, (ConnectionInfo, Duration)>,
    /// The connections that count against the limits.
    addresses: HashMap<ConnectionId, IpAddr>,
    address_counts: HashMap<IpAddr, usize>,
}

impl ConnectionTable {
    /// Registers a new connection, or refuses it past a limit. Relays and the operator are exempt.
    pub fn add_connection(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        info: ConnectionInfo,
    ) -> Result<(), Refusal> {
        let mesh = &context.mesh;
        if mesh.find_listed_relay(&info.peer_key).is_none() && !mesh.get_roster().can_read_status(&info.peer_key) {
            let (address, limits) = (get_limited_address(info.remote_ip), &context.options.limits);
            let address_count = self.address_counts.get(&address).copied().unwrap_or(0);
            if self.addresses.len() >= limits.max_connections {
                let reason = format!("the relay has {} connections, which is the limit", self.addresses.len());
                return Err(context.create_refusal(RefusalCode::ConnectionLimit, reason, POLICY_RETRY_DELAY));
            }
            if address_count >= limits.max_connections_per_address {
                let reason = format!("the address has {address_count} connections, which is the limit");
                return Err(context.create_refusal(RefusalCode::ConnectionLimit, reason, POLICY_RETRY_DELAY));
            }
            self.addresses.insert(connection, address);
            self.address_counts.insert(address, address_count + 1);
        }
        self.unassigned.insert(connection, (info, context.now.monotonic + HELLO_TIMEOUT));
        Ok(())
    }

    pub fn find_unassigned(&self, connection: ConnectionId) -> Option<&ConnectionInfo> {
        self.unassigned.get(&connection).map(|(info, _)| info)
    }

    pub fn mark_assigned(&mut self, connection: ConnectionId) {
        self.unassigned.remove(&connection);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.unassigned.remove(&connection);
        if let Some(address) = self.addresses.remove(&connection)
            && let Some(count) = self.address_counts.remove(&address).filter(|count| *count > 1)
        {
            self.address_counts.insert(address, count - 1);
        }
    }

    pub fn close_expired(&mut self, context: &mut Context) {
        let expired = self.unassigned.iter().filter(|(_, (_, timeout))| *timeout <= context.now.monotonic);
        for connection in expired.map(|(connection, _)| *connection).collect::<Vec<_>>() {
            context.io.close(connection);
            self.remove_connection(connection);
        }
    }
}
