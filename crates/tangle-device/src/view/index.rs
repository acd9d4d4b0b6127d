//! What rendering needs beyond the graph, in the store's rows: people's names.
//!
//! The rows derive from the control posts alone. Each read first extends them to the end of the log.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tangle_core::{Change, ChangeOutcome, IdentityId, Kind, PostId, TangleId};
use tangle_store::{RowKey, StoreError};

use super::annotations::Summary;
use super::limits::{MAX_CACHED_OUTCOME_COUNT, READ_CHUNK_POST_COUNT};
use super::reader::FeedReader;
use crate::Result;
use crate::profile::get_display_name;

/// The key of the `ScannedCount` row. A new value makes each feed's next read compute its rows again.
const INDEX_VERSION: u8 = 2;

/// The first byte of a row's key. The graph uses those below 0x80.
#[derive(Clone, Copy)]
pub(super) enum Table {
    /// The length of the log prefix that the other tables cover.
    ScannedCount = 0x80,
    /// By identity.
    Names,
    /// By the hash of each of a name's skeletons.
    Namesakes,
    AnnotationProgress,
    /// By their subjects.
    Annotations,
    /// By log index: what this device's keys open of a request.
    OpenedRequests,
    NotificationProgress,
    /// By log index: the unread messages that may concern this person.
    NotificationCandidates,
}

impl Table {
    fn create_key(self, suffix: &[u8]) -> RowKey {
        std::iter::once(self as u8).chain(suffix.iter().copied()).collect()
    }
}

/// The outcomes in one state of one feed, so that replaying many concurrent edits of a message compares them once.
#[derive(Default)]
pub(crate) struct OutcomeCache {
    /// The feed, the length of its log and its last entry.
    version: Option<(TangleId, u32, PostId)>,
    /// By the message's log index.
    outcomes: BTreeMap<u32, ChangeOutcome>,
    /// Present once the annotations have been indexed. The next read tries the unreadable ones again.
    pub(super) annotations: Option<Summary>,
    /// The result of [`FeedReader::list_own_names`].
    pub(super) own_names: Option<Vec<(String, u32)>>,
}

impl FeedReader<'_> {
    pub fn get_row<T: DeserializeOwned>(&mut self, table: Table, key: &[u8]) -> Result<Option<T>> {
        let row = self.context.get_store_mut().get_row(&self.feed, &table.create_key(key))?;
        row.map(|row| self.decode_row(&row)).transpose()
    }

    /// Returns the values of the rows whose keys start with `prefix`, in the order of the keys.
    pub fn scan_rows<T: DeserializeOwned>(&mut self, table: Table, prefix: &[u8]) -> Result<Vec<T>> {
        let rows = self.context.get_store_mut().list_rows(&self.feed, &table.create_key(prefix))?;
        rows.iter().map(|(_, row)| self.decode_row(row)).collect()
    }

    fn decode_row<T: DeserializeOwned>(&self, row: &[u8]) -> Result<T> {
        Ok(postcard::from_bytes(row).map_err(|error| StoreError::from(std::io::Error::other(error)))?)
    }

    /// Deletes the row if `value` is `None`.
    pub fn put_row(&mut self, table: Table, key: &[u8], value: Option<&impl Serialize>) {
        let value = value.map(|value| postcard::to_stdvec(value).expect("postcard supports the rows' types").into());
        let store = self.context.get_store_mut();
        let entry_count = self.entry_count.max(store.get_row_entry_count(&self.feed));
        store.put_rows(&self.feed, entry_count, [(table.create_key(key), value)]);
    }

    /// Returns the changes that count for the message at `target_index`, in log order.
    pub fn list_changes(&mut self, target_index: u32) -> Result<Vec<Change>> {
        Ok(self.context.get_store_mut().list_changes(&self.feed, target_index)?)
    }

    /// Like [`list_changes`](Self::list_changes), without the superseded ones.
    pub fn list_relevant_changes(&mut self, target_index: u32) -> Result<Vec<Change>> {
        Ok(self.context.get_store_mut().list_relevant_changes(&self.feed, target_index)?)
    }

    /// Returns the log indexes of the messages that may have changes.
    pub fn list_changed_messages(&mut self) -> Result<BTreeSet<u32>> {
        Ok(self.context.get_store_mut().list_changed_messages(&self.feed)?)
    }

    pub fn get_outcome(&mut self, target_index: u32) -> Result<ChangeOutcome> {
        if let Some(outcome) = self.cache.outcomes.get(&target_index) {
            return Ok(*outcome);
        }
        let changes = self.list_relevant_changes(target_index)?;
        if changes.is_empty() {
            return Ok(ChangeOutcome::default());
        }
        let outcome = self.read_graph(|graph| ChangeOutcome::compute(graph, &changes))?;
        if self.cache.outcomes.len() >= MAX_CACHED_OUTCOME_COUNT {
            self.cache.outcomes.clear();
        }
        self.cache.outcomes.insert(target_index, outcome);
        Ok(outcome)
    }

    /// Each step can be repeated, so one that fails or is lost in a crash leaves the rows usable.
    pub fn scan_new_entries(&mut self) -> Result<()> {
        let version =
            self.read_graph(|graph| Some((graph.tangle(), graph.len(), graph.get_id(graph.len().checked_sub(1)?))))?;
        self.entry_count = version.map_or(0, |(_, entry_count, _)| entry_count);
        if self.cache.version != version {
            *self.cache = OutcomeCache { version, ..OutcomeCache::default() };
        }
        self.cache.annotations.take_if(|summary| summary.is_partial);
        let mut scanned_count = self.get_row(Table::ScannedCount, &[INDEX_VERSION])?.unwrap_or(0);
        let mut named_identities = BTreeSet::new();
        loop {
            let indexes: Vec<u32> = self.read_graph(|graph| {
                graph.iterate_non_content_indexes(scanned_count..graph.len()).take(READ_CHUNK_POST_COUNT).collect()
            })?;
            let Some(last_index) = indexes.last() else { return Ok(()) };
            self.index_names(&indexes, &mut named_identities)?;
            scanned_count = last_index + 1;
            self.put_row(Table::ScannedCount, &[INDEX_VERSION], Some(&scanned_count));
        }
    }

    /// A name derives from the whole log, so one scan computes it once for each person.
    fn index_names(&mut self, indexes: &[u32], named_identities: &mut BTreeSet<IdentityId>) -> Result<()> {
        let identities: BTreeSet<IdentityId> = self.read_graph(|graph| {
            let posts = indexes.iter().filter_map(|&index| graph.get_control_post(index));
            posts
                .filter(|post| matches!(post.kind(), Kind::IdentityMerge | Kind::RevokeKey { .. }))
                .map(|post| post.identity())
                .collect()
        })?;
        for identity in identities {
            if named_identities.insert(identity) {
                let name = self.read_graph(|graph| get_display_name(graph, &identity))?;
                self.set_name(identity, name)?;
            }
        }
        Ok(())
    }
}
