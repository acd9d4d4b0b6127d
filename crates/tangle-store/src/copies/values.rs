//! The second copies of the values with one key prefix, from their commit until the index has flushed them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use tangle_core::{BodyDigest, PostId, TangleId};

use super::Copies;
use super::file::{Key, read_payload};
use super::index::truncate_id;
use super::plan::Item;
use crate::disk::Disk;
use crate::log::frame::LogPosition;
use crate::operation::ValueChange;
use crate::serialization::encode_value;

/// The records of values have this tangle ID, and the hash of their key as the post ID.
pub(super) const VALUES_ID: TangleId = PostId([0; 32]);

#[derive(Default)]
pub(super) struct ValueCopies {
    prefix: Option<&'static [u8]>,
    /// The hashes of the copied keys, by a log position that only a flush with their values passes.
    unflushed_keys: BTreeMap<LogPosition, Vec<PostId>>,
}

fn build_record_key(key_hash: PostId) -> Key {
    Key { tangle: VALUES_ID, post: key_hash, item: Item::Body }
}

fn hash_key(key: &[u8]) -> PostId {
    truncate_id(PostId(BodyDigest::from_bytes(key).hash))
}

impl Copies {
    /// Reads the keys and values of the intact copies.
    pub fn read_values(&self, disk: &dyn Disk) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let payloads = self.iterate_tangle_records(VALUES_ID).map(|(key, range)| read_payload(disk, key, &range));
        let payloads = payloads.collect::<io::Result<Vec<_>>>()?;
        Ok(payloads.iter().flatten().filter_map(|payload| postcard::from_bytes(payload).ok()).collect())
    }

    /// Copies the values with `prefix` from now on. `unflushed_values` are those that only the log before `log_end` has.
    pub fn start_value_copies<'a>(
        &mut self,
        prefix: &'static [u8],
        unflushed_values: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        log_end: LogPosition,
    ) {
        let copied_keys = BTreeSet::from_iter(self.iterate_tangle_records(VALUES_ID).map(|(key, _)| key.post));
        for (key, value) in unflushed_values.filter(|(key, _)| !copied_keys.contains(&hash_key(key))) {
            self.queue_value(key, value, log_end);
        }
        self.values.unflushed_keys.entry(log_end).or_default().extend(copied_keys);
        self.values.prefix = Some(prefix);
    }

    /// Queues the copies of `value_changes`, which the commit at `log_end` has.
    pub(super) fn queue_values(&mut self, value_changes: &[ValueChange], log_end: LogPosition) {
        let Some(prefix) = self.values.prefix else { return };
        for (key, value) in value_changes.iter().filter(|(key, _)| key.starts_with(prefix)) {
            match value {
                Some(value) => self.queue_value(key, value, log_end),
                None => self.release_post(&VALUES_ID, hash_key(key)),
            }
        }
    }

    /// Releases the copies of the values that a flush of the index up to `flushed_end` has.
    pub fn release_flushed_values(&mut self, flushed_end: LogPosition) {
        let unflushed_keys = self.values.unflushed_keys.split_off(&flushed_end);
        let flushed_keys = std::mem::replace(&mut self.values.unflushed_keys, unflushed_keys);
        // A value may have been written again since.
        let kept_keys = BTreeSet::from_iter(self.values.unflushed_keys.values().flatten().copied());
        for key_hash in flushed_keys.into_values().flatten().filter(|key_hash| !kept_keys.contains(key_hash)) {
            self.release_post(&VALUES_ID, key_hash);
        }
    }

    fn queue_value(&mut self, key: &[u8], value: &[u8], log_end: LogPosition) {
        let (key_hash, payload) = (hash_key(key), Bytes::from(encode_value(&(key, value))));
        let key_hashes = self.values.unflushed_keys.entry(log_end).or_default();
        // A failed commit is repeated at the same position.
        if !key_hashes.contains(&key_hash) {
            key_hashes.push(key_hash);
        }
        self.queue_item(build_record_key(key_hash), 1, payload);
    }
}
