//! Each message's changes, in the tangle's rows. A read first extends those to the end of the log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tangle_core::{Change, ChangeKind, PostId, TangleId};

use crate::serialization::encode_value;
use crate::{Result, RowKey, Store};

/// The `merge` posts that one step reads, and the size of their bodies.
const STEP_POST_COUNT: usize = 64;
const STEP_BYTES: usize = 1 << 20;
const MAX_AWAITED_TARGETS: usize = 1024;

/// The first byte of a row's key. The graph uses those below 0x80, and a device's view those below 0xf0.
#[derive(Clone, Copy)]
enum RowTable {
    Progress = 0xf0,
    /// A [`ChangedMessage`] by its ID.
    Targets,
    /// By the target's ID and the change's log index.
    Changes,
}

impl RowTable {
    fn build_key(self, suffix: &[u8]) -> RowKey {
        std::iter::once(self as u8).chain(suffix.iter().copied()).collect()
    }

    fn build_row(self, suffix: &[u8], value: &impl Serialize) -> (RowKey, Option<Bytes>) {
        (self.build_key(suffix), Some(encode_value(value).into()))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct IndexProgress {
    generation: u32,
    /// The length of the log prefix that the rows cover.
    count: u32,
    /// The targets that had not arrived when their deletions of version 0.1 did.
    pub awaited_targets: Vec<PostId>,
}

#[derive(Serialize, Deserialize)]
struct ChangedMessage {
    id: PostId,
    /// The changes that no other supersedes, in log order.
    relevant_changes: Vec<Change>,
}

fn decode_row<T: DeserializeOwned>(row: &[u8]) -> Result<T> {
    Ok(crate::index::schema::decode_row(row)?)
}

impl Store {
    /// Returns the committed changes that count for the message at `target_index`, in log order.
    pub fn list_changes(&mut self, tangle: &TangleId, target_index: u32) -> Result<Vec<Change>> {
        self.index_changes(tangle)?;
        let changes = self.list_indexed_changes(tangle, target_index)?;
        self.filter_permitted_changes(tangle, changes, target_index)
    }

    /// Like [`list_changes`](Self::list_changes), without those that a later one supersedes.
    pub fn list_relevant_changes(&mut self, tangle: &TangleId, target_index: u32) -> Result<Vec<Change>> {
        self.index_changes(tangle)?;
        let target = self.read_graph(tangle, |graph| graph.get_id(target_index))?;
        let changes = self.read_relevant_changes(tangle, &target)?;
        self.filter_permitted_changes(tangle, changes, target_index)
    }

    pub(super) fn read_relevant_changes(&mut self, tangle: &TangleId, target: &PostId) -> Result<Vec<Change>> {
        if self.get_indexed(tangle).is_none_or(|indexed| indexed.merge_end_index == 0) {
            return Ok(Vec::new());
        }
        let row = self.get_row(tangle, &RowTable::Targets.build_key(&target.0))?;
        row.map_or(Ok(Vec::new()), |row| Ok(decode_row::<ChangedMessage>(&row)?.relevant_changes))
    }

    fn filter_permitted_changes(
        &mut self,
        tangle: &TangleId,
        mut changes: Vec<Change>,
        target_index: u32,
    ) -> Result<Vec<Change>> {
        if !changes.is_empty() {
            self.read_graph(tangle, |graph| changes.retain(|change| change.has_right(graph, target_index)))?;
        }
        Ok(changes)
    }

    /// Returns the log indexes of the messages that may have changes.
    pub fn list_changed_messages(&mut self, tangle: &TangleId) -> Result<BTreeSet<u32>> {
        self.index_changes(tangle)?;
        let rows = self.list_rows(tangle, &RowTable::Targets.build_key(&[]))?;
        let targets =
            rows.iter().map(|(_, row)| Ok(decode_row::<ChangedMessage>(row)?.id)).collect::<Result<Vec<_>>>()?;
        self.find_messages(tangle, &targets)
    }

    pub(super) fn find_messages(&mut self, tangle: &TangleId, ids: &[PostId]) -> Result<BTreeSet<u32>> {
        self.read_graph(tangle, |graph| {
            ids.iter().filter_map(|id| graph.get_index(id)).filter(|&index| graph.is_content(index)).collect()
        })
    }

    /// Returns the changes that name the message at `target_index`, whether or not their signers had the right.
    pub(super) fn list_indexed_changes(&mut self, tangle: &TangleId, target_index: u32) -> Result<Vec<Change>> {
        let target = self.read_graph(tangle, |graph| graph.get_id(target_index))?;
        let rows = self.list_rows(tangle, &RowTable::Changes.build_key(&target.0))?;
        rows.iter().map(|(_, row)| decode_row(row)).collect()
    }

    pub(super) fn index_changes(&mut self, tangle: &TangleId) -> Result<IndexProgress> {
        loop {
            if let Some(progress) = self.index_next_changes(tangle)? {
                return Ok(progress);
            }
        }
    }

    /// Takes one step, which can be repeated after a crash. Returns the progress once the rows cover the log.
    pub(super) fn index_next_changes(&mut self, tangle: &TangleId) -> Result<Option<IndexProgress>> {
        let indexed = self.get_indexed(tangle).filter(|indexed| indexed.merge_end_index > 0);
        let Some((generation, end_index)) =
            indexed.map(|indexed| (indexed.changes.generation, indexed.merge_end_index))
        else {
            return Ok(Some(IndexProgress::default()));
        };
        let row = self.get_row(tangle, &RowTable::Progress.build_key(&[]))?;
        let progress = row.map(|row| decode_row::<IndexProgress>(&row)).transpose()?;
        let mut progress = progress.filter(|progress| progress.generation == generation).unwrap_or_default();
        if progress.count < end_index {
            let (changes, count) = self.read_changes(tangle, progress.count..end_index)?;
            let (mut rows, mut messages) = (Vec::new(), BTreeMap::new());
            for target in BTreeSet::from_iter(changes.iter().map(|(_, target)| *target)) {
                messages.insert(target, self.read_relevant_changes(tangle, &target)?);
            }
            self.read_graph(tangle, |graph| {
                for (change, target) in
                    changes.iter().filter(|(change, target)| change.has_target_in_past(graph, target))
                {
                    rows.push(
                        RowTable::Changes.build_row(&[&target.0[..], &change.index.to_be_bytes()].concat(), change),
                    );
                    let relevant_changes = messages.entry(*target).or_default();
                    // After a restart of the indexing, the row may have this change or later ones.
                    let is_covered = |other: &Change| {
                        other == change || (other.index > change.index && other.supersedes(graph, change))
                    };
                    if !relevant_changes.iter().any(is_covered) {
                        relevant_changes.retain(|other| other.index > change.index || !change.supersedes(graph, other));
                        relevant_changes
                            .insert(relevant_changes.partition_point(|other| other.index < change.index), *change);
                    }
                    let is_awaited = change.is_legacy && change.kind == ChangeKind::Delete && !graph.contains(target);
                    if is_awaited && progress.awaited_targets.len() < MAX_AWAITED_TARGETS {
                        progress.awaited_targets.push(*target);
                    }
                }
            })?;
            for (id, relevant_changes) in messages.into_iter().filter(|(_, changes)| !changes.is_empty()) {
                rows.push(RowTable::Targets.build_row(&id.0, &ChangedMessage { id, relevant_changes }));
            }
            (progress.generation, progress.count) = (generation, count);
            rows.push(RowTable::Progress.build_row(&[], &progress));
            self.put_rows(tangle, count, rows);
        }
        Ok(Some(progress).filter(|progress| progress.count >= end_index))
    }

    /// Reads the changes, with their targets, at the start of the entries `range`. Returns where it stopped.
    pub(super) fn read_changes(
        &mut self,
        tangle: &TangleId,
        range: Range<u32>,
    ) -> Result<(Vec<(Change, PostId)>, u32)> {
        let indexes: Vec<u32> = self.read_graph(tangle, |graph| {
            let indexes = graph.iterate_non_content_indexes(range.start..range.end.min(graph.len()));
            indexes.filter(|&index| !graph.is_control(index)).take(STEP_POST_COUNT + 1).collect()
        })?;
        let states = self.read_states(tangle, indexes.iter().copied().take(STEP_POST_COUNT), STEP_BYTES)?;
        let changes = states.iter().filter_map(|state| Change::decode(state.index, state.body.bytes()?));
        Ok((changes.collect(), indexes.get(states.len()).copied().unwrap_or(range.end)))
    }
}
