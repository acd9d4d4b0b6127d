//! Fetching the identity logs that decide whether a revocation suspends the expiry of a retained copy.
//!
//! A feed's home stores few of its authors' identity logs. The filter of revoked keys clears most signers, but it also
//! matches some live keys, whose deletions must still expire.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{IdentityId, PublicKey};
use tangle_store::Store;

use crate::context::Context;
use crate::limits::{MAX_WATCHED_SIGNER_LOGS, SIGNER_LOG_WATCH_TIME};
use crate::replication::Replication;
use crate::revoked_keys::{is_filter_complete, may_be_revoked};

/// Returns false only if `key` is certainly not revoked.
pub(crate) fn needs_signer_log(store: &Store, identity: &IdentityId, key: &PublicKey) -> bool {
    !is_filter_complete(store) || may_be_revoked(store, identity, key)
}

#[derive(Default)]
pub(super) struct SignerLogs {
    /// The watched identity logs, each with the end of its watch.
    watches: BTreeMap<IdentityId, Duration>,
    /// The requested logs beyond [`MAX_WATCHED_SIGNER_LOGS`].
    queue: BTreeSet<IdentityId>,
}

impl SignerLogs {
    /// The store repeats a request at each check of its periods, so a log that is not current in time is fetched again.
    pub fn handle_tick(&mut self, context: &mut Context, replication: &mut Replication) {
        let now = context.now.monotonic;
        for (identity, _) in self.watches.extract_if(.., |_, end_time| *end_time <= now) {
            replication.remove_watcher(&identity);
        }
        self.queue.extend(context.engine.get_store_mut().take_identity_log_requests());
        while self.watches.len() < MAX_WATCHED_SIGNER_LOGS
            && let Some(identity) = self.queue.pop_first()
        {
            self.watches.entry(identity).or_insert_with(|| {
                replication.add_watcher(context, &identity);
                now + SIGNER_LOG_WATCH_TIME
            });
        }
        let is_current = |identity: &IdentityId| {
            context.mesh.is_provisional() || replication.is_copy_current(context.mesh, identity)
        };
        let current_logs = self.watches.keys().copied().filter(is_current).collect();
        context.engine.get_store_mut().set_current_identity_logs(current_logs);
    }
}
