//! A grow-only set of 28-bit key fingerprints, stored as one value for each bucket. It has no false negatives.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PublicKey};
use tangle_store::Store;
use tangle_sync::mix_bits;

use crate::limits::{MAX_BUCKET_FINGERPRINTS, REVOKED_KEY_BUCKET_COUNT};
use crate::values::{read_value, write_value};

/// Followed by a bucket's index, big-endian.
const BUCKET_PREFIX: &[u8] = b"relay/revoked_keys/bucket/";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bucket {
    index: u16,
    /// Ascending. `None` if they would exceed [`MAX_BUCKET_FINGERPRINTS`]; the bucket then matches every key.
    fingerprints: Option<Vec<[u8; 2]>>,
}

impl Bucket {
    /// Returns the bucket of `key`, with only its fingerprint.
    pub fn from_key(identity: &IdentityId, key: &PublicKey) -> Self {
        let [first, second, third, fourth, ..] = *blake3::keyed_hash(&identity.0, &key.0).as_bytes();
        let index = u16::from_be_bytes([first, second]) % REVOKED_KEY_BUCKET_COUNT;
        Self { index, fingerprints: Some(vec![[third, fourth]]) }
    }

    pub fn load(store: &Store, index: u16) -> Self {
        read_value(store, &get_bucket_key(index)).unwrap_or(Self { index, fingerprints: Some(Vec::new()) })
    }

    fn compute_digest(&self) -> u64 {
        let hash_number = |number: u64| mix_bits(u64::from(self.index) << 32 | (number + 1));
        let Some(fingerprints) = &self.fingerprints else { return hash_number(1 << 16) };
        fingerprints.iter().map(|&bytes| hash_number(u16::from_be_bytes(bytes).into())).fold(0, u64::wrapping_add)
    }

    fn compute_union(&self, other: &Self) -> Self {
        let pair = self.fingerprints.as_deref().zip(other.fingerprints.as_deref());
        let fingerprints = pair.and_then(|(own, added)| {
            let mut fingerprints = [own, added].concat();
            fingerprints.sort();
            fingerprints.dedup();
            (fingerprints.len() <= MAX_BUCKET_FINGERPRINTS).then_some(fingerprints)
        });
        Self { index: self.index, fingerprints }
    }
}

pub(super) struct Filter {
    /// The digests of the buckets that are not empty, by their indexes.
    pub digests: BTreeMap<u16, u64>,
}

impl Filter {
    pub fn load(store: &Store) -> Self {
        let values = store.list_values(BUCKET_PREFIX).into_iter();
        let buckets = values.filter_map(|(_, value)| postcard::from_bytes::<Bucket>(value).ok());
        Self { digests: buckets.map(|bucket| (bucket.index, bucket.compute_digest())).collect() }
    }

    pub fn compute_digest(&self) -> u64 {
        self.digests.values().copied().fold(0, u64::wrapping_add)
    }

    /// Returns whether `added` had a new fingerprint.
    pub fn merge_bucket(&mut self, store: &mut Store, added: &Bucket) -> bool {
        let previous = Bucket::load(store, added.index % REVOKED_KEY_BUCKET_COUNT);
        let merged = previous.compute_union(added);
        if merged != previous {
            self.digests.insert(merged.index, merged.compute_digest());
            write_value(store, &get_bucket_key(merged.index), &merged);
        }
        merged != previous
    }
}

pub(crate) fn may_be_revoked(store: &Store, identity: &IdentityId, key: &PublicKey) -> bool {
    let bucket = Bucket::from_key(identity, key);
    let stored = Bucket::load(store, bucket.index);
    stored.compute_union(&bucket) == stored
}

fn get_bucket_key(index: u16) -> Vec<u8> {
    [BUCKET_PREFIX, &index.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tangle_store::{MemoryDisk, StoreOptions};

    use super::*;

    #[test]
    fn a_bucket_past_its_limit_matches_every_key_and_stops_changing() {
        let mut store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_relay()).unwrap();
        let (mut filter, identity, key) = (Filter::load(&store), IdentityId::from([1; 32]), PublicKey([2; 32]));
        let own = Bucket::from_key(&identity, &key);
        let others = (0..u16::MAX).map(u16::to_be_bytes).filter(|bytes| own.fingerprints != Some(vec![*bytes]));
        for count in [MAX_BUCKET_FINGERPRINTS, MAX_BUCKET_FINGERPRINTS + 1] {
            let added = Bucket { index: own.index, fingerprints: Some(others.clone().take(count).collect()) };
            assert!(filter.merge_bucket(&mut store, &added));
            assert_eq!(may_be_revoked(&store, &identity, &key), count > MAX_BUCKET_FINGERPRINTS);
            assert_eq!(filter.digests, Filter::load(&store).digests);
        }
        assert!(!filter.merge_bucket(&mut store, &own));
    }
}
