//! Revoking the earlier keys in a recovery.
//!
//! The recovery key is not kept. If it could not see the homes' identity log, the new device's `manage` key revokes the
//! earlier keys as it learns of them. An earlier `manage` key can answer that in kind, so such a recovery stays
//! incomplete until the phrase is used again.

use std::collections::BTreeSet;

use tangle_core::{KeyLevel, PublicKey, SecretKey};
use tangle_store::Store;
use tangle_sync::Time;

use super::keys::sign_key_revocations;
use crate::Result;
use crate::node::Context;
use crate::node::values::Setting;

/// The keys to keep, until the identity log has been current once.
const KEPT_KEYS: Setting<Option<Vec<PublicKey>>> = Setting::new("deferred-recovery/1");
const HAS_MISSED_MANAGE_KEY: Setting<bool> = Setting::new("incomplete-recovery/1");

pub(in crate::node) struct Recovery {
    deferred_kept_keys: Option<Vec<PublicKey>>,
    /// Whether the recovery key left an earlier `manage` key for this device to revoke.
    has_missed_manage_key: bool,
    /// The keys that the recovery key revoked in this run.
    pub revoked_keys: BTreeSet<PublicKey>,
}

impl Recovery {
    pub fn load(store: &Store) -> Self {
        Self {
            deferred_kept_keys: KEPT_KEYS.get(store).flatten(),
            has_missed_manage_key: HAS_MISSED_MANAGE_KEY.get(store).unwrap_or(false),
            revoked_keys: BTreeSet::new(),
        }
    }

    pub fn is_incomplete(&self) -> bool {
        self.deferred_kept_keys.is_some() || self.has_missed_manage_key
    }

    /// Revokes every live key but `kept_keys`. `is_log_current` tells whether the identity log is that of its homes.
    pub fn revoke_earlier_keys(
        &mut self,
        context: &mut Context,
        now: Time,
        recovery_key: &SecretKey,
        kept_keys: &[PublicKey],
        is_log_current: bool,
    ) -> Result<()> {
        let keys = context.identity.log.list_keys(&context.identity.id).into_iter();
        let live_keys = keys.filter(|info| info.level != KeyLevel::Recovery && info.revoked_by.is_none());
        self.revoked_keys = live_keys.map(|info| info.key).filter(|key| !kept_keys.contains(key)).collect();
        sign_key_revocations(context, now, Some(recovery_key), self.revoked_keys.iter().copied().collect())?;
        (self.deferred_kept_keys, self.has_missed_manage_key) = ((!is_log_current).then(|| kept_keys.to_vec()), false);
        self.store_state(context);
        Ok(())
    }

    /// Revokes the live keys, except the kept ones and those that a remaining key added after this device's.
    pub fn handle_identity_change(&mut self, context: &mut Context, now: Time) -> Result<()> {
        let Some(kept_keys) = self.deferred_kept_keys.as_ref().filter(|_| context.identity.is_live_device()) else {
            return Ok(());
        };
        let log = &context.identity.log;
        let keys = log.list_keys(&context.identity.id);
        let mut keys: Vec<_> = keys.iter().filter_map(|info| Some((log.get_index(&info.grant)?, info))).collect();
        keys.sort_by_key(|(index, _)| *index);
        let Some(&(own_index, _)) = keys.iter().find(|(_, info)| info.key == context.key) else { return Ok(()) };
        let own_past = log.list_causal_past(&[own_index]);
        let mut descendants = BTreeSet::from([own_index]);
        for index in own_index..log.len() {
            if log.get_parents(index).iter().any(|parent| descendants.contains(parent)) {
                descendants.insert(index);
            }
        }
        // An earlier key that has seen this one could otherwise add a key that passes for a later one.
        let (mut trusted_keys, mut revoked_keys) = (BTreeSet::from_iter(kept_keys), Vec::new());
        for (index, info) in keys {
            if info.level == KeyLevel::Recovery
                || (descendants.contains(&index) && trusted_keys.contains(&info.added_by))
            {
                trusted_keys.insert(&info.key);
            } else if !trusted_keys.contains(&info.key) {
                let revocation = info.revoked_by.and_then(|revocation| log.get_index(&revocation));
                let is_missed = revocation.is_none_or(|index| own_past.binary_search(&index).is_err());
                self.has_missed_manage_key |= is_missed && info.level == KeyLevel::Manage;
                revoked_keys.extend(revocation.is_none().then_some(info.key));
            }
        }
        self.store_state(context);
        sign_key_revocations(context, now, None, revoked_keys).map(drop)
    }

    /// Stops revoking keys that arrive, now that the identity log is current.
    pub fn handle_current_log(&mut self, context: &mut Context, now: Time) -> Result<()> {
        if self.deferred_kept_keys.is_some() {
            self.handle_identity_change(context, now)?;
            self.deferred_kept_keys = None;
            self.store_state(context);
        }
        Ok(())
    }

    fn store_state(&self, context: &mut Context) {
        KEPT_KEYS.put(context.get_store_mut(), &self.deferred_kept_keys);
        HAS_MISSED_MANAGE_KEY.put(context.get_store_mut(), &self.has_missed_manage_key);
        context.record_change();
    }
}
