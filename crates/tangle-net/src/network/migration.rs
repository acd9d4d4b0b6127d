//! Moves an open connection between two event loops of one process.

use std::time::Duration;

use mio::{Interest, Token};
use tangle_sync::ConnectionId;

use super::Network;
use crate::connection::{Connection, Phase, WriteState};
use crate::session::describe_failure;

impl Network {
    /// The connection still counts against the limits, which the loops share.
    pub(super) fn export_connection(&mut self, id: ConnectionId) -> Option<Box<Connection>> {
        let connection =
            self.connections.get_mut(&id).filter(|found| found.phase == Phase::Open && found.quic.is_none())?;
        self.registry.deregister(connection.socket.as_mut()?).ok()?;
        if self.connections.len() == 1 {
            // A shard without connections sleeps until it gets new ones.
            self.buffer_pool.trim_buffers(0);
        }
        self.connections.remove(&id)
    }

    pub(super) fn import_connection(&mut self, id: ConnectionId, mut connection: Box<Connection>) {
        (connection.is_read_scheduled, connection.timer_time) = (false, Duration::MAX);
        if connection.write_state != WriteState::Ended {
            connection.write_state = WriteState::Idle;
        }
        // A new registration reports the input that the other loop has left unread.
        let socket = connection.socket.as_mut().expect("an exported connection has a socket");
        let result = self.registry.register(socket, Token(id.0 as usize), Interest::READABLE | Interest::WRITABLE);
        let has_output = connection.has_output();
        self.connections.insert(id, connection);
        if let Err(error) = result {
            return self.abort_connection(id, describe_failure(error));
        }
        if has_output {
            self.schedule_write(id);
        }
        self.arm_timer(id);
    }
}
