//! What a device has learned from a feed's key posts, in the store's rows. Lost rows are derived again.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tangle_core::encryption::{Epoch, EpochSecret};
use tangle_core::{IdentityId, PostId, TangleId};
use tangle_store::{RowKey, Store, StoreError};

use crate::Result;
use crate::node::Context;
use crate::node::values::{self, encode_record};

/// The feeds in which a post has been shown as awaiting its key. No log entry implies that, so it is not a row.
const AWAITING_FEEDS: values::Table<bool> = values::Table::new("key-awaiting-feeds/1/");

/// The first byte of a row's key. An epoch is named by the log index of its announcement.
#[derive(Clone, Copy)]
enum Table {
    /// The length of the log prefix that the other tables cover.
    ScannedCount = 0xc0,
    Epochs,
    /// The held epochs that no other held one opens.
    Heads,
    /// The epochs that are not held.
    Gaps,
    /// By epoch, target and log index: the epoch's shares, and the later epochs that claim to encrypt it.
    Sources,
    /// By epoch and ID: the requests that lack answers.
    Requests,
    /// Written by earlier releases in place of `AWAITING_FEEDS`.
    IsKeyAwaited,
    /// Written by earlier releases, by log index: the posts whose first arrival is a `key` event.
    Unlocks,
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::node) struct EpochRow {
    pub index: u32,
    pub id: PostId,
    pub epoch: Epoch,
    pub secret: Option<EpochSecret>,
    /// Whether another held epoch opens it.
    pub is_linked: bool,
    /// Whether it was sealed to single keys of the person, and not to an identity epoch.
    pub needs_reseal: bool,
    /// Whether it has an envelope that only the recovery phrase may open. `Some(false)` once the phrase has failed.
    pub needs_phrase: Option<bool>,
    /// Whether this device lacks some of its envelopes, and they are not those that the rules give.
    pub has_irregular_parts: bool,
    /// The log prefix whose grants and app keys this device has served with it, as far as it has to.
    pub served_count: u32,
    /// The log prefix in which the parts of its announcement and its shares have been rebuilt.
    pub rebuilt_count: u32,
    /// This device's last request for it, and the number of answers that it asked for.
    pub own_request: Option<(PostId, u8)>,
}

impl EpochRow {
    pub fn new(index: u32, id: PostId, epoch: Epoch) -> Self {
        Self {
            index,
            id,
            epoch,
            secret: None,
            is_linked: false,
            needs_reseal: false,
            needs_phrase: None,
            has_irregular_parts: false,
            served_count: 0,
            rebuilt_count: 0,
            own_request: None,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::node) struct RequestRow {
    pub epoch_index: u32,
    pub index: u32,
    pub id: PostId,
    pub answer_count: u8,
    pub answerers: Vec<IdentityId>,
}

pub(in crate::node) struct KeyRows<'a> {
    store: &'a mut Store,
    feed: TangleId,
}

impl Context {
    pub(in crate::node) fn get_key_rows(&mut self, feed: TangleId) -> KeyRows<'_> {
        KeyRows { store: self.get_store_mut(), feed }
    }
}

fn build_key(table: Table, fields: &[&[u8]]) -> RowKey {
    std::iter::once(table as u8).chain(fields.iter().copied().flatten().copied()).collect()
}

fn build_index_key(table: Table, index: u32) -> RowKey {
    build_key(table, &[&index.to_be_bytes()])
}

impl KeyRows<'_> {
    pub(super) fn get_scanned_count(&mut self) -> Result<u32> {
        Ok(self.get_row(&build_key(Table::ScannedCount, &[]))?.unwrap_or(0))
    }

    pub(super) fn set_scanned_count(&mut self, count: u32) {
        self.put_rows(count - 1, [(build_key(Table::ScannedCount, &[]), Some(encode_record(&count)))]);
    }

    pub fn get_epoch(&mut self, index: u32) -> Result<Option<EpochRow>> {
        self.get_row(&build_index_key(Table::Epochs, index))
    }

    pub fn put_epoch(&mut self, row: &EpochRow) {
        let build_entry =
            |table, is_present: bool| (build_index_key(table, row.index), is_present.then(|| encode_record(row)));
        let (is_head, is_gap) = (row.secret.is_some() && !row.is_linked, row.secret.is_none());
        self.put_rows(
            row.index,
            [build_entry(Table::Epochs, true), build_entry(Table::Heads, is_head), build_entry(Table::Gaps, is_gap)],
        );
    }

    pub(super) fn list_epochs(&mut self) -> Result<Vec<EpochRow>> {
        self.list_rows(&build_key(Table::Epochs, &[]))
    }

    /// Lists, in log order, the held epochs that no other held one opens.
    pub fn list_heads(&mut self) -> Result<Vec<EpochRow>> {
        self.list_rows(&build_key(Table::Heads, &[]))
    }

    /// Lists, in log order, the epochs that are not held.
    pub fn list_gaps(&mut self) -> Result<Vec<EpochRow>> {
        self.list_rows(&build_key(Table::Gaps, &[]))
    }

    pub(super) fn put_source(&mut self, epoch_index: u32, target: Option<PostId>, index: u32) {
        let target = target.map_or([0; 32], |id| id.0);
        let key = build_key(Table::Sources, &[&epoch_index.to_be_bytes(), &target, &index.to_be_bytes()]);
        self.put_rows(index, [(key, Some(encode_record(&index)))]);
    }

    pub fn list_sources(&mut self, epoch_index: u32) -> Result<Vec<u32>> {
        self.list_rows(&build_index_key(Table::Sources, epoch_index))
    }

    pub fn has_share(&mut self, epoch_index: u32, target: &PostId) -> Result<bool> {
        Ok(!self.list_rows::<u32>(&build_key(Table::Sources, &[&epoch_index.to_be_bytes(), &target.0]))?.is_empty())
    }

    pub fn get_request(&mut self, epoch_index: u32, id: &PostId) -> Result<Option<RequestRow>> {
        self.get_row(&build_key(Table::Requests, &[&epoch_index.to_be_bytes(), &id.0]))
    }

    /// Deletes a request that has all of its answers.
    pub fn put_request(&mut self, row: &RequestRow) {
        let key = build_key(Table::Requests, &[&row.epoch_index.to_be_bytes(), &row.id.0]);
        let is_open = row.answerers.len() < row.answer_count.into();
        self.put_rows(row.index, [(key, is_open.then(|| encode_record(row)))]);
    }

    pub fn list_requests(&mut self) -> Result<Vec<RequestRow>> {
        self.list_rows(&build_key(Table::Requests, &[]))
    }

    /// Returns whether the record is not durable yet.
    pub(super) fn record_awaited_key(&mut self) -> bool {
        if AWAITING_FEEDS.get(self.store, &self.feed.0).is_none() {
            AWAITING_FEEDS.put(self.store, &self.feed.0, &true);
        }
        AWAITING_FEEDS.is_uncommitted(self.store, &self.feed.0)
    }

    /// Records that entry `index` has opened an epoch. If a key was awaited, the entry becomes a late arrival, which
    /// is the `key` event: streams may have passed its first arrival.
    pub(super) fn record_unlock(&mut self, index: u32) -> Result<()> {
        let legacy_key = build_key(Table::IsKeyAwaited, &[]);
        if self.get_row::<bool>(&legacy_key)?.is_some() {
            self.record_awaited_key();
            self.put_rows(index, [(legacy_key, None)]);
        }
        if AWAITING_FEEDS.get(self.store, &self.feed.0).is_some() {
            if self.list_gaps()?.is_empty() {
                AWAITING_FEEDS.delete(self.store, &self.feed.0);
            }
            self.store.record_late_arrivals(&self.feed, &[index]);
        }
        Ok(())
    }

    pub(super) fn is_unlock(&mut self, index: u32) -> Result<bool> {
        Ok(self.get_row::<bool>(&build_index_key(Table::Unlocks, index))?.is_some())
    }

    fn get_row<T: DeserializeOwned>(&mut self, key: &[u8]) -> Result<Option<T>> {
        self.store.get_row(&self.feed, key)?.map(|row| decode_row(&row)).transpose()
    }

    fn list_rows<T: DeserializeOwned>(&mut self, prefix: &[u8]) -> Result<Vec<T>> {
        self.store.list_rows(&self.feed, prefix)?.iter().map(|(_, row)| decode_row(row)).collect()
    }

    /// The rows derive from the committed entries, and from those up to `last_index`.
    fn put_rows<const COUNT: usize>(&mut self, last_index: u32, rows: [(RowKey, Option<Vec<u8>>); COUNT]) {
        let entry_count = self.store.get_committed_log(&self.feed).len().max(last_index + 1);
        self.store.put_rows(&self.feed, entry_count, rows.map(|(key, value)| (key, value.map(Into::into))));
    }
}

fn decode_row<T: DeserializeOwned>(row: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(row).map_err(|error| StoreError::from(std::io::Error::other(error)))?)
}
