//! What rendering needs beyond the graph, in the store's rows: each message's changes, and people's names.
//!
//! The rows derive from the control and `merge` posts alone. Each read first extends them to the end of the log.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, Kind, PostId, TangleId};
use tangle_store::{RowKey, StoreError};

use super::changes::{Change, Outcome};
use super::limits::{MAX_CACHED_OUTCOME_COUNT, READ_CHUNK_POST_COUNT};
use super::reader::FeedReader;
use crate::Result;
use crate::profile::get_display_name;

/// The first byte of a row's key. The graph uses those below 0x80.
#[derive(Clone, Copy)]
pub(super) enum Table {
    /// The length of the log prefix that the other tables cover.
    ScannedCount = 0x80,
    /// A [`ChangedMessage`] by its ID.
    ChangedMessages,
    /// By the target's ID and the change's log index.
    Changes,
    /// By identity.
    Names,
    /// By the hash of a name's skeleton.
    Namesakes,
}

impl Table {
    fn create_key(self, suffix: &[u8]) -> RowKey {
        std::iter::once(self as u8).chain(suffix.iter().copied()).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct ChangedMessage {
    id: PostId,
    /// The changes that no other supersedes, in log order.
    relevant_changes: Vec<Change>,
}

/// The outcomes in one state of one feed, so that replaying many concurrent edits of a message compares them once.
#[derive(Default)]
pub(crate) struct OutcomeCache {
    /// The feed, the length of its log and its last entry.
    version: Option<(TangleId, u32, PostId)>,
    /// By the message's log index.
    outcomes: BTreeMap<u32, Outcome>,
}

impl FeedReader<'_> {
    pub fn get_row<T: DeserializeOwned>(&mut self, table: Table, key: &[u8]) -> Result<Option<T>> {
        let row = self.node.get_store_mut().get_row(&self.feed, &table.create_key(key))?;
        row.map(|row| self.decode_row(&row)).transpose()
    }

    /// Returns the values of the rows whose keys start with `prefix`, in the order of the keys.
    pub fn scan_rows<T: DeserializeOwned>(&mut self, table: Table, prefix: &[u8]) -> Result<Vec<T>> {
        let rows = self.node.get_store_mut().list_rows(&self.feed, &table.create_key(prefix))?;
        rows.iter().map(|(_, row)| self.decode_row(row)).collect()
    }

    fn decode_row<T: DeserializeOwned>(&self, row: &[u8]) -> Result<T> {
        Ok(postcard::from_bytes(row).map_err(|error| StoreError::from(std::io::Error::other(error)))?)
    }

    /// Deletes the row if `value` is `None`.
    pub fn put_row(&mut self, table: Table, key: &[u8], value: Option<&impl Serialize>) {
        let value = value.map(|value| postcard::to_stdvec(value).expect("postcard supports the rows' types").into());
        let store = self.node.get_store_mut();
        let entry_count = self.entry_count.max(store.get_row_entry_count(&self.feed));
        store.put_rows(&self.feed, entry_count, [(table.create_key(key), value)]);
    }

    /// Returns the changes that count for the message at `target_index`, in log order.
    pub fn list_changes(&mut self, target_index: u32) -> Result<Vec<Change>> {
        let target = self.read_graph(|graph| graph.get_id(target_index))?;
        let changes = self.scan_rows(Table::Changes, &target.0)?;
        self.filter_permitted_changes(changes, target_index)
    }

    /// Like [`list_changes`](Self::list_changes), without the superseded ones.
    pub fn list_relevant_changes(&mut self, target_index: u32) -> Result<Vec<Change>> {
        let target = self.read_graph(|graph| graph.get_id(target_index))?;
        match self.get_row::<ChangedMessage>(Table::ChangedMessages, &target.0)? {
            Some(message) => self.filter_permitted_changes(message.relevant_changes, target_index),
            None => Ok(Vec::new()),
        }
    }

    fn filter_permitted_changes(&mut self, changes: Vec<Change>, target_index: u32) -> Result<Vec<Change>> {
        self.read_graph(|graph| changes.into_iter().filter(|change| change.has_right(graph, target_index)).collect())
    }

    /// Returns the log indexes of the messages that may have changes.
    pub fn list_changed_messages(&mut self) -> Result<BTreeSet<u32>> {
        let targets = self.scan_rows::<ChangedMessage>(Table::ChangedMessages, &[])?;
        self.read_graph(|graph| {
            targets
                .iter()
                .filter_map(|target| graph.get_index(&target.id))
                .filter(|&index| graph.is_content(index))
                .collect()
        })
    }

    pub fn get_outcome(&mut self, target_index: u32) -> Result<Outcome> {
        if let Some(outcome) = self.node.view.outcomes.get(&target_index) {
            return Ok(*outcome);
        }
        let changes = self.list_relevant_changes(target_index)?;
        if changes.is_empty() {
            return Ok(Outcome::default());
        }
        let outcome = self.read_graph(|graph| Outcome::compute(graph, &changes))?;
        if self.node.view.outcomes.len() >= MAX_CACHED_OUTCOME_COUNT {
            self.node.view.outcomes.clear();
        }
        self.node.view.outcomes.insert(target_index, outcome);
        Ok(outcome)
    }

    /// Each step can be repeated, so one that fails or is lost in a crash leaves the rows usable.
    pub fn scan_new_entries(&mut self) -> Result<()> {
        let version =
            self.read_graph(|graph| Some((graph.tangle(), graph.len(), graph.get_id(graph.len().checked_sub(1)?))))?;
        self.entry_count = version.map_or(0, |(_, entry_count, _)| entry_count);
        if self.node.view.version != version {
            self.node.view = OutcomeCache { version, outcomes: BTreeMap::new() };
        }
        let mut scanned_count = self.get_row(Table::ScannedCount, &[])?.unwrap_or(0);
        let mut named_identities = BTreeSet::new();
        loop {
            let indexes: Vec<u32> = self.read_graph(|graph| {
                graph.iterate_non_content_indexes(scanned_count..graph.len()).take(READ_CHUNK_POST_COUNT).collect()
            })?;
            let Some(last_index) = indexes.last() else { return Ok(()) };
            self.index_names(&indexes, &mut named_identities)?;
            self.index_changes(&indexes)?;
            scanned_count = last_index + 1;
            self.put_row(Table::ScannedCount, &[], Some(&scanned_count));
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

    fn index_changes(&mut self, indexes: &[u32]) -> Result<()> {
        let indexes: Vec<u32> =
            self.read_graph(|graph| indexes.iter().copied().filter(|&index| !graph.is_control(index)).collect())?;
        for (post, index) in self.read_posts(&indexes)?.iter().zip(indexes) {
            if let Some((change, target)) = Change::decode(index, post.body().bytes_or_empty())
                && self.read_graph(|graph| change.has_target_in_past(graph, &target))?
            {
                self.put_row(Table::Changes, &[&target.0[..], &index.to_be_bytes()].concat(), Some(&change));
                self.add_relevant_change(target, change)?;
            }
        }
        Ok(())
    }

    fn add_relevant_change(&mut self, id: PostId, change: Change) -> Result<()> {
        let message = self.get_row::<ChangedMessage>(Table::ChangedMessages, &id.0)?;
        let mut relevant_changes = message.map(|message| message.relevant_changes).unwrap_or_default();
        if relevant_changes.last().is_none_or(|last| last.index < change.index) {
            self.read_graph(|graph| relevant_changes.retain(|earlier| !change.supersedes(graph, earlier)))?;
            relevant_changes.push(change);
            self.put_row(Table::ChangedMessages, &id.0, Some(&ChangedMessage { id, relevant_changes }));
        }
        Ok(())
    }
}
