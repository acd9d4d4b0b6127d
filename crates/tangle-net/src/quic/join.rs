//! Finds the connection that a new TCP socket joins, which may belong to another event loop of the same listener.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use foldhash::HashMap;
use mio::net::TcpStream;
use tangle_sync::ConnectionId;

use crate::handle::{LoopSender, Notification};
use crate::session::JoinToken;

type Entries = HashMap<JoinToken, (LoopSender<Notification>, ConnectionId)>;

#[derive(Clone, Default)]
pub(crate) struct JoinTable(Arc<Mutex<Entries>>);

/// Removes its entry when it is dropped.
pub(crate) struct JoinRegistration(JoinTable, JoinToken);

impl JoinTable {
    pub fn register_token(
        &self,
        token: JoinToken,
        notifier: LoopSender<Notification>,
        id: ConnectionId,
    ) -> JoinRegistration {
        self.lock_entries().insert(token, (notifier, id));
        JoinRegistration(self.clone(), token)
    }

    /// Closes `socket` if `token` is unknown or has been used.
    pub fn deliver_socket(&self, token: JoinToken, socket: TcpStream) {
        let entry = self.lock_entries().remove(&token);
        if let Some((notifier, id)) = entry {
            // The send fails only after the event loop has stopped.
            let _ = notifier.send(Notification::Joined(id, socket));
        }
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for JoinRegistration {
    fn drop(&mut self) {
        self.0.lock_entries().remove(&self.1);
    }
}
