//! The live device keys of recently used identity logs, so that a reconnect replays no log.

use foldhash::HashMap;
use tangle_core::{Graph, IdentityId, KeyLevel, Principal, PublicKey};

use crate::limits::{MAX_CACHED_IDENTITY_LOG_ENTRIES, MAX_CACHED_IDENTITY_LOGS};

struct LiveKey {
    key: PublicKey,
    level: KeyLevel,
    is_added_by_recovery_key: bool,
}

struct LiveKeys {
    /// That of the log's checkpoint, which determines its posts.
    digest: [u8; 32],
    keys: Box<[LiveKey]>,
}

/// It only confirms that a key is live. Every other answer comes from the log.
#[derive(Default)]
pub(super) struct LiveKeyCache(HashMap<IdentityId, LiveKeys>);

impl LiveKeyCache {
    /// Returns what `key` may act as, if it is known to be live in the log of `identity` whose checkpoint has `digest`.
    pub fn find_principal(&self, identity: IdentityId, digest: &[u8; 32], key: PublicKey) -> Option<Principal> {
        let keys = &self.0.get(&identity).filter(|found| found.digest == *digest)?.keys;
        let &LiveKey { level, is_added_by_recovery_key, .. } = keys.iter().find(|found| found.key == key)?;
        Some(Principal { identity, key, level, scope: Vec::new(), is_added_by_recovery_key })
    }

    /// Adds the keys of a short identity log, except those with a scope. It changes nothing before its last read of `log`.
    pub fn add_log(&mut self, log: &Graph) {
        if !log.is_identity_log() || log.len() > MAX_CACHED_IDENTITY_LOG_ENTRIES {
            return;
        }
        let digest = log.get_checkpoint(log.len()).digest;
        if self.0.get(&log.tangle()).is_some_and(|found| found.digest == digest) {
            return;
        }
        let principals = log.list_keys(&log.tangle()).into_iter().filter_map(|info| log.get_principal(&info.key).ok());
        let keys = principals
            .filter(|principal| principal.scope.is_empty())
            .map(|Principal { key, level, is_added_by_recovery_key, .. }| LiveKey {
                key,
                level,
                is_added_by_recovery_key,
            })
            .collect();
        if self.0.len() >= MAX_CACHED_IDENTITY_LOGS {
            self.0 = HashMap::default();
        }
        self.0.insert(log.tangle(), LiveKeys { digest, keys });
    }
}
