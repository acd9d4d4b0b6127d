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

/// The names of the stored counters of one kind of upload.
struct CounterNames {
    /// Followed by an identity. The value is the number of bytes that count against its quota.
    identity_prefix: &'static [u8],
    /// Followed by an identity and a key. The value is that key's part of those bytes.
    key_prefix: &'static [u8],
    /// Followed by an identity. The value is the number of bytes that its revoked keys have uploaded.
    revoked_prefix: &'static [u8],
}

const OWN_COUNTERS: CounterNames = CounterNames {
    identity_prefix: b"relay/storage/",
    key_prefix: b"relay/key-storage/",
    revoked_prefix: b"relay/revoked-storage/",
};
const CARRIED_COUNTERS: CounterNames = CounterNames {
    identity_prefix: b"relay/carried-storage/",
    key_prefix: b"relay/carried-key-storage/",
    revoked_prefix: b"relay/carried-revoked-storage/",
};
/// Followed by an identity, a feed and a live key. The value is the size of other people's posts that the key has uploaded.
const CARRIED_FEED_PREFIX: &[u8] = b"relay/carried-feed-storage/";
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

pub(super) struct StorageQuota {
    own: Counters,
    /// Other people's feed posts.
    carried: Counters,
}

impl Default for StorageQuota {
    fn default() -> Self {
        let [own, carried] =
            [OWN_COUNTERS, CARRIED_COUNTERS].map(|names| Counters { names, unwritten: HashMap::default() });
        Self { own, carried }
    }
}

impl StorageQuota {
    /// Charges both `own_bytes` and `carried_bytes`, or neither.
    pub fn charge_upload(
        &mut self,
        store: &mut Store,
        limit: u64,
        (tangle, uploader): (&TangleId, &Uploader),
        (own_bytes, carried_bytes): (u64, u64),
    ) -> Result<(), Refusal> {
        let Uploader { identity, key, account } = uploader;
        let refuse = |reason: String| Err(Refusal::new(RefusalCode::IdentityStorage, reason, POLICY_RETRY_DELAY));
        if carried_bytes > 0 {
            let feed_counters = store.list_values(&[CARRIED_FEED_PREFIX, &identity.0, &tangle.0].concat());
            let feed_bytes: u64 = feed_counters.into_iter().filter_map(|(_, value)| decode_number(value)).sum();
            let total_limit = limit.saturating_mul(MAX_CARRIED_STORAGE_FACTOR);
            if feed_bytes + carried_bytes > limit || !self.carried.has_room(store, total_limit, uploader, carried_bytes)
            {
                return refuse(format!(
                    "other people's posts from this identity exceed the storage limit of {limit} bytes on this relay"
                ));
            }
        }
        if own_bytes > 0 && !self.own.has_room(store, limit, uploader, own_bytes) {
            return refuse(format!("the identity exceeds its storage limit of {limit} bytes on this relay"));
        }
        self.own.add_bytes(store, uploader, own_bytes);
        self.carried.add_bytes(store, uploader, carried_bytes);
        if carried_bytes > 0 && *account != Account::RevokedKeys {
            update_counter(store, &[CARRIED_FEED_PREFIX, &identity.0, &tangle.0, &key.0], |count| {
                count + carried_bytes
            });
        }
        Ok(())
    }

    /// Takes the bytes of the keys that are not live in this relay's log of `identity` out of its quotas. That includes
    /// keys which the log lacks, since a thief need not upload their `add_key` there. Returns the size of their own posts.
    pub fn release_revoked_keys(
        &mut self,
        store: &mut Store,
        limit: u64,
        identity: &IdentityId,
    ) -> Result<u64, StoreError> {
        let byte_count = self.own.release_revoked_keys(store, limit, identity)?;
        self.carried.release_revoked_keys(store, limit.saturating_mul(MAX_CARRIED_STORAGE_FACTOR), identity)?;
        delete_revoked_counters(store, CARRIED_FEED_PREFIX, identity).map(|_| byte_count)
    }

    /// Forgets the small unwritten amounts if very many identities have one.
    pub fn trim_counters(&mut self) {
        for Counters { unwritten, .. } in [&mut self.own, &mut self.carried] {
            if unwritten.len() > MAX_STORAGE_COUNTERS {
                unwritten.retain(|_, unwritten| unwritten.sum_bytes() >= STORAGE_COUNTER_STEP_BYTES / 16);
            }
        }
    }
}

/// The bytes of one kind of upload, by identity and key.
struct Counters {
    names: CounterNames,
    unwritten: HashMap<IdentityId, UnwrittenBytes>,
}

impl Counters {
    fn has_room(
        &self,
        store: &Store,
        limit: u64,
        &Uploader { identity, key, account }: &Uploader,
        byte_count: u64,
    ) -> bool {
        let (CounterNames { identity_prefix, key_prefix, revoked_prefix }, empty) =
            (&self.names, UnwrittenBytes::default());
        let unwritten = self.unwritten.get(&identity).unwrap_or(&empty);
        if account == Account::RevokedKeys {
            return read_counter(store, &[revoked_prefix, &identity.0]) + unwritten.revoked_bytes + byte_count <= limit;
        }
        let total_bytes = read_counter(store, &[identity_prefix, &identity.0]) + unwritten.sum_live_bytes();
        let has_reserve = || {
            let key_bytes = read_counter(store, &[key_prefix, &identity.0, &key.0])
                + unwritten.by_live_key.iter().find(|(other, _)| *other == key).map_or(0, |(_, count)| *count);
            let max_factor = if matches!(account, Account::RootDevice(_)) { 3 } else { 2 };
            account != Account::AppKeys
                && key_bytes + byte_count <= limit / DEVICE_RESERVE_DIVISOR
                && total_bytes + byte_count <= limit.saturating_mul(max_factor)
        };
        total_bytes + byte_count <= limit || has_reserve()
    }

    fn add_bytes(&mut self, store: &mut Store, &Uploader { identity, key, account }: &Uploader, byte_count: u64) {
        if byte_count == 0 {
            return;
        }
        let unwritten = self.unwritten.entry(identity).or_default();
        match unwritten.by_live_key.iter().position(|(other, _)| *other == key) {
            _ if account == Account::RevokedKeys => unwritten.revoked_bytes += byte_count,
            Some(position) => unwritten.by_live_key[position].1 += byte_count,
            None => unwritten.by_live_key.push((key, byte_count)),
        }
        if unwritten.sum_bytes() >= STORAGE_COUNTER_STEP_BYTES {
            self.write_counters(store, &identity);
        }
    }

    fn release_revoked_keys(
        &mut self,
        store: &mut Store,
        limit: u64,
        identity: &IdentityId,
    ) -> Result<u64, StoreError> {
        self.write_counters(store, identity);
        let CounterNames { identity_prefix, key_prefix, revoked_prefix } = self.names;
        let revoked_bytes = read_counter(store, &[revoked_prefix, &identity.0]);
        let max_bytes = limit.saturating_mul(MAX_RELEASED_STORAGE_FACTOR).saturating_sub(revoked_bytes);
        let byte_count = delete_revoked_counters(store, key_prefix, identity)?.min(max_bytes);
        update_counter(store, &[identity_prefix, &identity.0], |count| count.saturating_sub(byte_count));
        update_counter(store, &[revoked_prefix, &identity.0], |count| count + byte_count);
        Ok(byte_count)
    }

    fn write_counters(&mut self, store: &mut Store, identity: &IdentityId) {
        let Some(unwritten) = self.unwritten.remove(identity) else { return };
        let CounterNames { identity_prefix, key_prefix, revoked_prefix } = self.names;
        update_counter(store, &[identity_prefix, &identity.0], |count| count + unwritten.sum_live_bytes());
        update_counter(store, &[revoked_prefix, &identity.0], |count| count + unwritten.revoked_bytes);
        for (key, byte_count) in unwritten.by_live_key {
            update_counter(store, &[key_prefix, &identity.0, &key.0], |count| count + byte_count);
        }
    }
}

/// Deletes the counters of `identity` under `prefix` whose names end with a key that is not live. Returns their sum.
fn delete_revoked_counters(store: &mut Store, prefix: &[u8], identity: &IdentityId) -> Result<u64, StoreError> {
    let counters = store.list_values(&[prefix, &identity.0].concat()).into_iter();
    let counters: Vec<_> = counters
        .filter_map(|(name, value)| Some((name.to_vec(), PublicKey(*name.last_chunk()?), decode_number(value)?)))
        .collect();
    let revoked: Vec<_> = store
        .read_graph(identity, |log| counters.iter().filter(|(_, key, _)| log.get_principal(key).is_err()).collect())?;
    revoked.iter().for_each(|(name, ..)| store.delete_value(name));
    Ok(revoked.iter().map(|(.., byte_count)| byte_count).sum())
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
