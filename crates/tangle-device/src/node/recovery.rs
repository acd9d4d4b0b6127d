//! Completes a recovery that began without a network, and so without the identity log.
//!
//! The recovery key is not kept, so the new device's `manage` key revokes the earlier keys when it learns of them.

use tangle_core::{KeyLevel, PublicKey};
use tangle_sync::Time;

use super::DeviceNode;
use super::values::Setting;
use crate::Result;

/// The keys to keep, until the identity log has been current once.
const KEPT_KEYS: Setting<Option<Vec<PublicKey>>> = Setting::new("deferred-recovery/1");

impl DeviceNode {
    pub(super) fn defer_recovery(&mut self, kept_keys: &[PublicKey]) {
        KEPT_KEYS.put(self.get_store_mut(), &Some(kept_keys.to_vec()));
    }

    /// Revokes the live keys, except the kept ones and those that a remaining key added after this device's.
    pub(super) fn revoke_keys_from_before_recovery(&mut self, now: Time) -> Result<()> {
        let kept_keys = KEPT_KEYS.get(self.get_store()).flatten();
        let Some(kept_keys) = kept_keys.filter(|_| self.context.identity.is_live_device()) else { return Ok(()) };
        let log = &self.context.identity.log;
        let keys = log.list_keys(&self.context.identity.id);
        let own_index =
            keys.iter().find(|info| info.key == self.context.key).and_then(|info| log.get_index(&info.grant));
        let is_later = |index| log.list_causal_past(&[index]).into_iter().any(|index| Some(index) == own_index);
        let mut keys: Vec<_> = keys.iter().filter_map(|info| Some((log.get_index(&info.grant)?, info))).collect();
        keys.sort_by_key(|(index, _)| *index);
        // An earlier key that has seen this one could otherwise add a key that passes for a later one.
        let (mut trusted_keys, mut revoked) = (kept_keys, Vec::new());
        for (index, info) in keys {
            if info.level == KeyLevel::Recovery || (is_later(index) && trusted_keys.contains(&info.added_by)) {
                trusted_keys.push(info.key);
            } else if info.revoked_by.is_none() && !trusted_keys.contains(&info.key) {
                revoked.push(info.key);
            }
        }
        // The new post refreshes the identity, which calls this again for any further keys.
        match revoked.chunks(tangle_core::limits::MAX_SUBJECTS).next() {
            Some(keys) => self.revoke_keys(now, keys).map(drop),
            None => Ok(()),
        }
    }

    /// Ends a deferred recovery, now that the identity log is current.
    pub(super) fn finish_recovery(&mut self, now: Time) -> Result<()> {
        if KEPT_KEYS.get(self.get_store()).flatten().is_some() {
            self.revoke_keys_from_before_recovery(now)?;
            KEPT_KEYS.put(self.get_store_mut(), &None);
        }
        Ok(())
    }
}
