//! `identity_storage_bytes`: what one identity may upload to this home in all.
//!
//! Bytes are counted for each uploading key, so that a stolen key cannot spend the quota for good: each other device
//! has a reserve beyond the limit, and a revocation moves its keys' bytes out of the quota. Other people's posts
//! are counted apart, since a device takes every valid post from a peer and cannot help passing it on.

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::{IdentityId, PublicKey, TangleId};
use tangle_store::{Store, StoreError};
use tangle_sync::{Refusal, RefusalCode};

use super::admission::{Account, Uploader};
use super::decode_number;
use crate::limits::{
    DEVICE_RESERVE_DIVISOR, MAX_RELEASED_STORAGE_FACTOR, MAX_STORAGE_COUNTERS, POLICY_RETRY_DELAY,
    STORAGE_COUNTER_STEP_BYTES,
};

/// Followed by an identity. The value is the number of bytes that count against its quota.
const IDENTITY_PREFIX: &[u8] = b"relay/storage/";
/// Followed by an identity and a key. The value is that key's part of those bytes.
const KEY_PREFIX: &[u8] = b"relay/key-storage/";
/// Followed by an identity. The value is the number of bytes that its revoked keys have uploaded.
const REVOKED_PREFIX: &[u8] = b"relay/revoked-storage/";
/// Followed by an identity, and optionally a feed. The value is the size of other people's posts that it has uploaded.
const CARRIED_PREFIX: &[u8] = b"relay/carried-storage/";
/// An identity may upload other people's posts up to the limit in each feed, and this many times the limit in all.
const MAX_CARRIED_STORAGE_FACTOR: u64 = 4;

/// The bytes of one identity that are not yet in its stored counters.
#[derive(Default)]
struct UnwrittenBytes {
    by_live_key: SmallVec<[(PublicKey, u64); 1]>,
    revoked_bytes: u64,
}

impl UnwrittenBytes {
    fn sum_live_bytes(&self) -> u64 {
        self.by_live_key.iter().map(|(_, byte_count)| byte_count).sum()
    }

    fn sum_bytes(&self) -> u64 {
        self.sum_live_bytes() + self.revoked_bytes
    }
}

#[derive(Default)]
pub(super) struct StorageQuota {
    unwritten: HashMap<IdentityId, UnwrittenBytes>,
}

impl StorageQuota {
    pub fn charge_upload(
        &mut self,
        store: &mut Store,
        limit: u64,
        &Uploader { identity, key, account }: &Uploader,
        byte_count: u64,
    ) -> Result<(), Refusal> {
        if byte_count == 0 {
            return Ok(());
        }
        let unwritten = self.unwritten.entry(identity).or_default();
        let key_position = unwritten.by_live_key.iter().position(|(other, _)| *other == key);
        let has_room = if account == Account::RevokedKeys {
            read_counter(store, &[REVOKED_PREFIX, &identity.0]) + unwritten.revoked_bytes + byte_count <= limit
        } else {
            let total_bytes = read_counter(store, &[IDENTITY_PREFIX, &identity.0]) + unwritten.sum_live_bytes();
            let has_reserve = || {
                let key_bytes = read_counter(store, &[KEY_PREFIX, &identity.0, &key.0])
                    + key_position.map_or(0, |position| unwritten.by_live_key[position].1);
                let max_factor = if matches!(account, Account::RootDevice(_)) { 3 } else { 2 };
                account != Account::AppKeys
                    && key_bytes + byte_count <= limit / DEVICE_RESERVE_DIVISOR
                    && total_bytes + byte_count <= limit.saturating_mul(max_factor)
            };
            total_bytes + byte_count <= limit || has_reserve()
        };
        if !has_room {
            let reason = format!("the identity exceeds its storage limit of {limit} bytes on this relay");
            return Err(Refusal::new(RefusalCode::IdentityStorage, reason, POLICY_RETRY_DELAY));
        }
        match key_position {
            _ if account == Account::RevokedKeys => unwritten.revoked_bytes += byte_count,
            Some(position) => unwritten.by_live_key[position].1 += byte_count,
            None => unwritten.by_live_key.push((key, byte_count)),
        }
        if unwritten.sum_bytes() >= STORAGE_COUNTER_STEP_BYTES {
            self.write_counters(store, &identity);
        }
        Ok(())
    }

    /// Takes the bytes of the keys that are not live in this relay's log of `identity` out of its quota. That includes
    /// keys which the log lacks, since a thief need not upload their `add_key` there.
    pub fn release_revoked_keys(
        &mut self,
        store: &mut Store,
        limit: u64,
        identity: &IdentityId,
    ) -> Result<(), StoreError> {
        self.write_counters(store, identity);
        let counters = store.list_values(&[KEY_PREFIX, &identity.0].concat()).into_iter();
        let counters: Vec<_> = counters
            .filter_map(|(name, value)| Some((PublicKey(*name.last_chunk()?), decode_number(value)?)))
            .collect();
        let released: Vec<_> = store
            .read_graph(identity, |log| counters.iter().filter(|(key, _)| log.get_principal(key).is_err()).collect())?;
        for (key, byte_count) in released {
            let revoked_bytes = read_counter(store, &[REVOKED_PREFIX, &identity.0]);
            let byte_count =
                limit.saturating_mul(MAX_RELEASED_STORAGE_FACTOR).saturating_sub(revoked_bytes).min(*byte_count);
            store.delete_value(&[KEY_PREFIX, &identity.0, &key.0].concat());
            update_counter(store, &[IDENTITY_PREFIX, &identity.0], |count| count.saturating_sub(byte_count));
            update_counter(store, &[REVOKED_PREFIX, &identity.0], |count| count + byte_count);
        }
        Ok(())
    }

    /// Forgets the small unwritten amounts if very many identities have one.
    pub fn trim_counters(&mut self) {
        if self.unwritten.len() > MAX_STORAGE_COUNTERS {
            self.unwritten.retain(|_, unwritten| unwritten.sum_bytes() >= STORAGE_COUNTER_STEP_BYTES / 16);
        }
    }

    fn write_counters(&mut self, store: &mut Store, identity: &IdentityId) {
        let Some(unwritten) = self.unwritten.remove(identity) else { return };
        update_counter(store, &[IDENTITY_PREFIX, &identity.0], |count| count + unwritten.sum_live_bytes());
        update_counter(store, &[REVOKED_PREFIX, &identity.0], |count| count + unwritten.revoked_bytes);
        for (key, byte_count) in unwritten.by_live_key {
            update_counter(store, &[KEY_PREFIX, &identity.0, &key.0], |count| count + byte_count);
        }
    }
}

/// Other people's posts for which their uploader has room.
pub(super) struct CarriedCharge<'a> {
    identity: &'a IdentityId,
    feed: &'a TangleId,
    byte_count: u64,
}

impl<'a> CarriedCharge<'a> {
    pub fn prepare(
        store: &Store,
        limit: u64,
        (identity, feed): (&'a IdentityId, &'a TangleId),
        byte_count: u64,
    ) -> Result<Self, Refusal> {
        if byte_count > 0
            && (read_counter(store, &[CARRIED_PREFIX, &identity.0, &feed.0]) + byte_count > limit
                || read_counter(store, &[CARRIED_PREFIX, &identity.0]) + byte_count
                    > limit.saturating_mul(MAX_CARRIED_STORAGE_FACTOR))
        {
            let reason = format!(
                "other people's posts from this identity exceed the storage limit of {limit} bytes on this relay"
            );
            return Err(Refusal::new(RefusalCode::IdentityStorage, reason, POLICY_RETRY_DELAY));
        }
        Ok(Self { identity, feed, byte_count })
    }

    pub fn apply(self, store: &mut Store) {
        let Self { identity, feed, byte_count } = self;
        if byte_count > 0 {
            update_counter(store, &[CARRIED_PREFIX, &identity.0, &feed.0], |count| count + byte_count);
            update_counter(store, &[CARRIED_PREFIX, &identity.0], |count| count + byte_count);
        }
    }
}

fn read_counter(store: &Store, name: &[&[u8]]) -> u64 {
    store.get_value(&name.concat()).and_then(decode_number).unwrap_or(0)
}

fn update_counter(store: &mut Store, name: &[&[u8]], update: impl FnOnce(u64) -> u64) {
    let previous_count = read_counter(store, name);
    let count = update(previous_count);
    if count != previous_count {
        store.put_value(&name.concat(), count.to_le_bytes().to_vec());
    }
}
