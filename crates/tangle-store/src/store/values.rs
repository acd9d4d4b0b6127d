//! Small key-value state, committed atomically with the posts. All of it stays in memory.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::de::DeserializeOwned;

use super::Store;
use super::commit_queue::CommitQueue;
use crate::index::Index;
use crate::index::schema::INTERNAL_VALUE_PREFIX;

/// The values, for a component that needs nothing else of the store. The methods are those of [`Store`].
pub(super) struct Values<'a> {
    pub index: &'a Index,
    pub commits: &'a mut CommitQueue,
}

impl Values<'_> {
    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        get_latest_value(self.index, self.commits, key)
    }

    /// Returns `None` if `key` has no value, or one that is no encoded `T`.
    pub fn decode_value<T: DeserializeOwned>(&self, key: &[u8]) -> Option<T> {
        postcard::from_bytes(self.get_value(key)?).ok()
    }

    pub fn list_values(&self, prefix: &[u8]) -> Vec<(&[u8], &[u8])> {
        list_latest_values(self.index, self.commits, prefix)
    }

    pub fn put_value(&mut self, key: &[u8], value: Vec<u8>) {
        self.change_value(key, Some(value));
    }

    pub fn delete_value(&mut self, key: &[u8]) {
        self.change_value(key, None);
    }

    fn change_value(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        if self.get_value(key) != value.as_deref() {
            let commit_number = self.commits.request_commit();
            self.commits.values.insert(key.to_vec(), (value, commit_number));
        }
    }
}

impl Store {
    fn values(&mut self) -> Values<'_> {
        Values { index: &self.index, commits: &mut self.commits }
    }

    /// Returns the latest value, which may not be durable yet.
    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        get_latest_value(&self.index, &self.commits, key)
    }

    /// Tells whether the last change of `key` is not durable yet.
    pub fn is_value_uncommitted(&self, key: &[u8]) -> bool {
        self.commits.values.contains_key(key)
    }

    /// Sets a value in the next commit. `request_barrier` tells when it is durable. A key has at most 16 KiB, and
    /// those that start with the byte 255 are the store's own.
    pub fn put_value(&mut self, key: &[u8], value: Vec<u8>) {
        self.values().put_value(key, value);
    }

    pub fn delete_value(&mut self, key: &[u8]) {
        self.values().delete_value(key);
    }

    /// Gives each value with `prefix` a second copy before its commit is reported, and restores those that damage has taken.
    /// It must precede the first job. A deleted value can return after damage.
    pub fn copy_values(&mut self, prefix: &'static [u8]) -> crate::Result<()> {
        self.copies.start_value_copies(prefix, self.index.iterate_unfrozen_values(prefix), self.index.header.end);
        if self.open_report.is_damaged {
            for (key, value) in self.copies.read_values(&*self.disk)? {
                if self.get_value(&key).is_none() {
                    self.put_value(&key, value);
                }
            }
        }
        Ok(())
    }

    /// Lists the keys that start with `prefix` and their latest values, in ascending order.
    pub fn list_values(&self, prefix: &[u8]) -> Vec<(&[u8], &[u8])> {
        list_latest_values(&self.index, &self.commits, prefix)
    }

    /// Sets a value outside the log, in a key space of its own. The next job writes it without a sync, after which it
    /// survives a crash of the process. A power loss before `sync_unsynced_values`, or damage, can revert it.
    pub fn put_unsynced_value(&mut self, key: &[u8], value: Vec<u8>) {
        self.unsynced.put_value(key, value);
    }

    /// Like `put_unsynced_value`, but the next job replaces the file, so that the key's earlier values leave the disk.
    pub fn overwrite_unsynced_value(&mut self, key: &[u8], value: Vec<u8>) {
        self.unsynced.put_value(key, value);
        self.unsynced.request_rewrite();
    }

    /// Has a job make the unsynced values durable.
    pub fn sync_unsynced_values(&mut self) {
        self.unsynced.request_sync();
    }

    pub fn get_unsynced_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.unsynced.get_value(key)
    }

    /// Sets a value in the next commit that has another cause. A crash before that commit loses it.
    pub fn put_value_deferred(&mut self, key: &[u8], value: Vec<u8>) {
        if self.get_value(key) != Some(&value) {
            let commit_number = self.commits.get_open_number();
            self.commits.values.insert(key.to_vec(), (Some(value), commit_number));
        }
    }

    /// Deletes a value in the next commit that has another cause.
    pub(super) fn delete_value_deferred(&mut self, key: &[u8]) {
        let commit_number = self.commits.get_open_number();
        self.commits.values.insert(key.to_vec(), (None, commit_number));
    }

    pub(super) fn commit_deferred_values(&mut self) {
        if !self.commits.values.is_empty() {
            self.commits.request_commit();
        }
    }
}

fn get_latest_value<'a>(index: &'a Index, commits: &'a CommitQueue, key: &[u8]) -> Option<&'a [u8]> {
    match commits.values.get(key) {
        Some((value, _)) => value.as_deref(),
        None => index.values.get(key),
    }
}

fn list_latest_values<'a>(index: &'a Index, commits: &'a CommitQueue, prefix: &[u8]) -> Vec<(&'a [u8], &'a [u8])> {
    let durable = index.values.iterate_prefix(prefix).map(|(key, value)| (key, Some(value)));
    let pending = list_with_prefix(&commits.values, prefix).map(|(key, (value, _))| (key, value.as_deref()));
    let mut latest: BTreeMap<_, _> = durable.collect();
    latest.extend(pending);
    if prefix.is_empty() {
        latest.split_off(INTERNAL_VALUE_PREFIX);
    }
    latest.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}

pub(super) fn list_with_prefix<'a, V>(
    map: &'a BTreeMap<Vec<u8>, V>,
    prefix: &[u8],
) -> impl Iterator<Item = (&'a [u8], &'a V)> {
    let entries = map.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
    entries.map(|(key, value)| (key.as_slice(), value)).take_while(move |(key, _)| key.starts_with(prefix))
}
