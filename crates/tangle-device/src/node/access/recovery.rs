//! Revoking the earlier keys in a recovery.
//!
//! The recovery key is not kept. If it could not see the homes' identity log, the new device's `manage` key revokes the
//! earlier keys as it learns of them. An earlier `manage` key can answer that in kind, so such a recovery stays
//! incomplete until the phrase is used again. Of two recoveries that did not see each other, the later one prevails, by
//! the timestamps that the recovery key signed.
//!
//! An earlier key can revoke the new one only once it has its `add_key`. So the relays get that together with the revocations.
//! An `add_key` of version 2 is out of every earlier key's reach.

use std::collections::BTreeSet;

use tangle_core::{KeyInfo, KeyLevel, PublicKey, SecretKey, derive_identity_id};
use tangle_store::{BarrierId, Store};
use tangle_sync::Time;

use super::keys::sign_key_revocations;
use crate::error::AccessError;
use crate::node::values::Setting;
use crate::node::{Context, DeviceNode};
use crate::profile::ProfileRecord;
use crate::{RecoveryPhrase, Result};

/// The keys to keep, until the identity log has been current once.
const KEPT_KEYS: Setting<Option<Vec<PublicKey>>> = Setting::new("deferred-recovery/1");
const HAS_MISSED_MANAGE_KEY: Setting<bool> = Setting::new("incomplete-recovery/1");
/// Whether this device's key is from a recovery that had the homes' identity log.
const IS_COMPLETE: Setting<bool> = Setting::new("complete-recovery/1");

pub(in crate::node) struct Recovery {
    deferred_kept_keys: Option<Vec<PublicKey>>,
    /// Whether the recovery key left an earlier `manage` key for this device to revoke.
    has_missed_manage_key: bool,
    /// The commit of the revocations that this device signed on the homes' identity log in this run.
    revocation_barrier: Option<BarrierId>,
    /// The keys that the recovery key revoked in this run.
    pub revoked_keys: BTreeSet<PublicKey>,
}

impl Recovery {
    pub fn load(store: &Store) -> Self {
        Self {
            deferred_kept_keys: KEPT_KEYS.get(store).flatten(),
            has_missed_manage_key: HAS_MISSED_MANAGE_KEY.get(store).unwrap_or(false),
            revocation_barrier: None,
            revoked_keys: BTreeSet::new(),
        }
    }

    pub fn is_incomplete(&self) -> bool {
        self.deferred_kept_keys.is_some() || self.has_missed_manage_key
    }

    /// Tells whether the device must upload nothing, because the homes may have earlier keys that it has not revoked.
    pub fn withholds_uploads(&self, context: &Context) -> bool {
        match self.revocation_barrier {
            Some(barrier) => !context.is_barrier_reached(barrier),
            None => self.deferred_kept_keys.is_some(),
        }
    }

    /// Stores that the recovery key has revoked nothing yet, until [`Self::revoke_earlier_keys`] replaces that.
    pub fn mark_incomplete(&mut self, context: &mut Context) {
        self.has_missed_manage_key = true;
        self.store_state(context);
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
        IS_COMPLETE.put(context.get_store_mut(), &is_log_current);
        self.store_state(context);
        Ok(())
    }

    /// Revokes the live keys that a recovery should have revoked, but did not know.
    pub fn handle_identity_change(&mut self, context: &mut Context, now: Time) -> Result<()> {
        let is_complete = IS_COMPLETE.get(context.get_store()).unwrap_or(false);
        if !(context.identity.is_live_device() && (is_complete || self.is_incomplete())) {
            return Ok(());
        }
        let (earlier, later): (Vec<_>, Vec<_>) =
            list_concurrent_recoveries(context).into_iter().partition(|recovery| !recovery.is_later);
        let is_protected = |other: &ConcurrentRecovery| context.identity.log.is_key_protected(&context.key, &other.key);
        if !self.has_missed_manage_key
            && earlier.iter().any(|other| is_protected(other) && context.identity.log.get_principal(&other.key).is_ok())
        {
            self.mark_incomplete(context);
        }
        let superseded_keys = if is_complete {
            earlier.iter().map(|recovery| recovery.key).collect()
        } else if later.iter().any(|recovery| recovery.has_seen_other_keys) {
            vec![context.key]
        } else {
            return self.revoke_deferred_keys(context, now, &later);
        };
        revoke_unprotected_keys(context, now, list_live_descendant_keys(context, superseded_keys))
    }

    /// Revokes the live keys, except the kept ones, those of `later_recoveries`, and those that a remaining key added
    /// after this device's.
    fn revoke_deferred_keys(
        &mut self,
        context: &mut Context,
        now: Time,
        later_recoveries: &[ConcurrentRecovery],
    ) -> Result<()> {
        let Some(kept_keys) = &self.deferred_kept_keys else { return Ok(()) };
        let later_keys = list_live_descendant_keys(context, later_recoveries.iter().map(|later| later.key).collect());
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
        let (mut trusted_keys, mut revoked_keys) =
            (BTreeSet::from_iter(kept_keys.iter().chain(&later_keys)), Vec::new());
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
        revoke_unprotected_keys(context, now, revoked_keys)
    }

    /// Takes the end of a download of the identity log. If that `is_current`, it stops revoking keys that arrive.
    pub fn handle_synced_log(&mut self, context: &mut Context, now: Time, is_current: bool) -> Result<()> {
        if self.deferred_kept_keys.is_none() {
            return Ok(());
        }
        self.handle_identity_change(context, now)?;
        if is_current {
            self.deferred_kept_keys = None;
            self.store_state(context);
        }
        // A home that has not caught up may lack the whole log.
        let keys = context.identity.log.list_keys(&context.identity.id);
        if is_current || keys.iter().any(|info| info.level == KeyLevel::Manage && info.key != context.key) {
            self.revocation_barrier.get_or_insert_with(|| context.request_barrier());
        }
        Ok(())
    }

    fn store_state(&self, context: &mut Context) {
        KEPT_KEYS.put(context.get_store_mut(), &self.deferred_kept_keys);
        HAS_MISSED_MANAGE_KEY.put(context.get_store_mut(), &self.has_missed_manage_key);
        context.record_change();
    }
}

/// Only the phrase revokes the keys of a concurrent recovery of version 2.
fn revoke_unprotected_keys(context: &mut Context, now: Time, mut keys: Vec<PublicKey>) -> Result<()> {
    keys.retain(|key| !context.identity.log.is_key_protected(&context.key, key));
    sign_key_revocations(context, now, None, keys).map(drop)
}

/// Another recovery, whose `add_key` does not have this device's in its past, nor the reverse.
struct ConcurrentRecovery {
    key: PublicKey,
    is_later: bool,
    /// Whether it had an identity log, and so has revoked the keys that it did not keep.
    has_seen_other_keys: bool,
}

fn list_concurrent_recoveries(context: &Context) -> Vec<ConcurrentRecovery> {
    let (log, recovery_key) = (&context.identity.log, context.identity.local_recovery_key);
    let keys = log.list_keys(&context.identity.id).into_iter();
    let find_grant = |info: KeyInfo| {
        let index = log.get_index(&info.grant)?;
        Some((info.key, index, log.get_control_post(index)?.header().timestamp))
    };
    let is_recovered = |info: &KeyInfo| info.level != KeyLevel::Recovery && Some(info.added_by) == recovery_key;
    let grants = Vec::from_iter(keys.filter(is_recovered).filter_map(find_grant));
    let Some(&(own_key, own_index, own_timestamp)) = grants.iter().find(|(key, ..)| *key == context.key) else {
        return Vec::new();
    };
    // The first device precedes every recovery, whatever the clocks were.
    let first_posts = log
        .iterate_control_posts(0..log.len())
        .filter(|post| Some(post.header().key) == recovery_key && ProfileRecord::decode(post).personal_feed.is_some());
    let first_indexes = Vec::from_iter(first_posts.filter_map(|post| log.get_index(&post.id())));
    let precedes = |index: u32, other: u32| index != other && log.is_in_past_of_any(index, &[other]);
    let concurrent = grants
        .iter()
        .filter(|&&(key, index, _)| key != own_key && !precedes(index, own_index) && !precedes(own_index, index));
    concurrent
        .map(|&(key, index, timestamp)| ConcurrentRecovery {
            key,
            is_later: (timestamp, key) > (own_timestamp, own_key) && !log.is_in_past_of_any(index, &first_indexes),
            has_seen_other_keys: grants.iter().any(|&(_, other, _)| precedes(other, index)),
        })
        .collect()
}

/// Lists the live ones among `keys` and the keys that those added, directly or transitively.
fn list_live_descendant_keys(context: &Context, keys: Vec<PublicKey>) -> Vec<PublicKey> {
    let (log, mut keys) = (&context.identity.log, BTreeSet::from_iter(keys));
    if keys.is_empty() {
        return Vec::new();
    }
    let mut infos = log.list_keys(&context.identity.id);
    infos.sort_by_cached_key(|info| log.get_index(&info.grant));
    // What a revoked key had added was left in place on purpose, or has lapsed.
    infos.retain(|info| {
        let is_listed = info.revoked_by.is_none() && (keys.contains(&info.key) || keys.contains(&info.added_by));
        if is_listed {
            keys.insert(info.key)
        } else {
            keys.remove(&info.key)
        };
        is_listed
    });
    infos.into_iter().map(|info| info.key).collect()
}

impl DeviceNode {
    /// Fails if this device's key is from a recovery that has never had a network. Once relays have that key, any earlier
    /// `manage` key can revoke it; only a key that the phrase adds after the revocations is out of its reach.
    pub(crate) fn check_may_join_network(&self) -> Result<()> {
        if self.gateway.network.is_none() && self.access.recovery.deferred_kept_keys.is_some() {
            return Err(AccessError::RecoveryNotRepeated.into());
        }
        Ok(())
    }

    /// Fails if a feed has texts that only the recovery phrase opens, and no other device is left to seal their keys.
    pub(crate) fn check_feeds_opened(&self) -> Result<()> {
        let is_other_device =
            |info: &crate::KeyInfo| !info.is_revoked && !info.is_this_device && info.level > KeyLevel::App;
        if self.key_repair.needs_phrase() && !self.list_keys().iter().any(is_other_device) {
            return Err(AccessError::PhraseRequired.into());
        }
        Ok(())
    }

    /// Keeps the recovery key in memory until [`Self::forget_phrase`], and seals the identity epochs that it opens to the
    /// live keys.
    pub(crate) fn apply_phrase(&mut self, now: Time, phrase: &RecoveryPhrase) -> Result<()> {
        let (recovery_key, identity) = (phrase.derive_recovery_key(), self.get_identity());
        if derive_identity_id(&recovery_key.public_key()) != identity {
            return Err(AccessError::ForeignPhrase { identity }.into());
        }
        self.context.keyring.set_recovery_key(Some(recovery_key));
        if self.context.identity.is_live_device() {
            let gaps = self.context.list_identity_gaps();
            self.context.repair_identity_gaps(now, &gaps)?;
        }
        self.propagate_changes(now);
        Ok(())
    }

    pub(crate) fn forget_phrase(&mut self) {
        self.context.keyring.set_recovery_key(None);
    }
}
