//! Decompressed public keys, shared by all threads. Decompressing a key costs a quarter of its batch verification.

use std::sync::{LazyLock, PoisonError, RwLock};

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;
use foldhash::HashMap;

use crate::PublicKey;

/// What a hash table of 16,384 buckets holds, in 3.2 MB. The cache is emptied when it would exceed this.
const MAX_CACHED_KEYS: usize = 14_336;
/// Batches with fewer keys add none, so that a device with only live traffic keeps no cache.
const MIN_INSERTED_KEYS: usize = 16;

static POINTS: LazyLock<RwLock<HashMap<PublicKey, EdwardsPoint>>> = LazyLock::new(RwLock::default);

/// Returns the point of each key, or `None` if a key is not a curve point.
pub(super) fn decompress_keys(keys: &[PublicKey]) -> Option<Vec<EdwardsPoint>> {
    let cache = POINTS.read().unwrap_or_else(PoisonError::into_inner);
    let mut points: Vec<_> = keys.iter().map(|key| cache.get(key).copied()).collect();
    drop(cache);
    let mut new_entries = Vec::new();
    for (key, point) in keys.iter().zip(&mut points).filter(|(_, point)| point.is_none()) {
        new_entries.push((*key, *point.insert(CompressedEdwardsY(key.0).decompress()?)));
    }
    if keys.len() >= MIN_INSERTED_KEYS && !new_entries.is_empty() {
        let mut cache = POINTS.write().unwrap_or_else(PoisonError::into_inner);
        if cache.len() + new_entries.len() > MAX_CACHED_KEYS {
            cache.clear();
        }
        cache.extend(new_entries.into_iter().take(MAX_CACHED_KEYS));
    }
    points.into_iter().collect()
}
