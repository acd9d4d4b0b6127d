//! Finds the connection that a new TCP socket joins.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use foldhash::HashMap;
use tangle_sync::ConnectionId;

use crate::session::JoinToken;

type Entries = HashMap<JoinToken, ConnectionId>;

#[derive(Clone, Default)]
pub(crate) struct JoinTable(Arc<Mutex<Entries>>);

/// Removes its entry when it is dropped.
pub(crate) struct JoinRegistration(JoinTable, JoinToken);

impl JoinTable {
    pub fn register_token(&self, token: JoinToken, id: ConnectionId) -> JoinRegistration {
        self.lock_entries().insert(token, id);
        JoinRegistration(self.clone(), token)
    }

    /// Returns `None` if `token` is unknown or has been used.
    pub fn redeem_token(&self, token: JoinToken) -> Option<ConnectionId> {
        self.lock_entries().remove(&token)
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
