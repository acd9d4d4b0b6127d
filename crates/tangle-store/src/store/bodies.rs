//! Bodies that are stored apart from their posts, parts, and the erasure of both.
//!
//! The store carries erasures out and decides none: its owner must refuse the bytes of a post that stays erased.

use std::io;

use bytes::Bytes;
use tangle_core::{BodyDigest, PostBody, PostId, TangleId};

use super::Store;
use super::maintenance::{MaintenanceTask, create_task};
use super::values::list_with_prefix;
use crate::entry::{Entry, Payload, encode_payload};
use crate::index::schema::{Blob, ERASURE_PREFIX, Table};
use crate::limits::TARGET_RECORD_BYTES;
use crate::log::record::TangleNumber;
use crate::maintenance::erasure::{ErasedBlobs, Erasure, erase_in_place};
use crate::operation::Operation;
use crate::reader::TangleReader;
use crate::serialization::encode_value;
use crate::{MissingBody, Result, StoreError, StoreEvent};

/// Erasures that one maintenance task carries out.
const MAX_STEP_ERASURES: usize = 1024;

/// Each pending erasure is an empty value, whose key is this prefix and the encoded [`Erasure`].
fn build_erasure_prefix(tangle: TangleNumber) -> Vec<u8> {
    [ERASURE_PREFIX, &encode_value(&tangle)].concat()
}

fn build_erasure_key(tangle: TangleNumber, erasure: Erasure) -> Vec<u8> {
    [build_erasure_prefix(tangle), encode_value(&erasure)].concat()
}

fn parse_erasure_key(key: &[u8]) -> Option<(TangleNumber, Erasure)> {
    postcard::from_bytes(key.strip_prefix(ERASURE_PREFIX)?).ok()
}

impl TangleReader {
    /// Yields the entries below `end_index` that lack their bodies and are not erased, newest first.
    fn scan_missing_indexes(&self, end_index: u32) -> impl Iterator<Item = io::Result<u32>> {
        let end_index = end_index.min(self.indexed.missing_end_index.get().unwrap_or(u32::MAX));
        let last_index = end_index.checked_sub(1).filter(|_| self.indexed.has_detached_entries);
        let rows = last_index.map(|index| Table::Missing.scan_rows(&self.tree.pin_version(), self.number, !index));
        let get_live_index =
            |(key, epoch): (u32, u32)| Some(!key).filter(|index| *index < self.indexed.truncations.get_limit(epoch));
        rows.into_iter().flatten().filter_map(move |row| row.map(get_live_index).transpose())
    }
}

impl Store {
    /// Returns false, without any read, if no post of the tangle was ever stored without its body.
    pub fn may_lack_bodies(&self, tangle: &TangleId) -> bool {
        self.get_indexed(tangle).is_some_and(|indexed| indexed.has_detached_entries)
    }

    /// Lists up to `max_count` durable entries below `end_index` that lack their bodies and are not erased, newest
    /// first.
    pub fn list_missing_bodies(
        &mut self,
        tangle: &TangleId,
        end_index: u32,
        max_count: usize,
    ) -> Result<Vec<MissingBody>> {
        let reader = self.find_newest_missing_body(tangle, u32::MAX)?.and_then(|_| self.get_reader(tangle));
        let Some(reader) = reader else { return Ok(Vec::new()) };
        let indexes = reader.scan_missing_indexes(end_index).take(max_count).collect::<io::Result<_>>()?;
        let entries = self.read_content_entries(&reader, indexes)?.into_iter().rev();
        Ok(entries.map(|(index, id, (_, body))| MissingBody { index, id, digest: body.compute_digest() }).collect())
    }

    /// Returns the index of the first entry that `list_missing_bodies` would list, without reading that entry.
    pub fn find_newest_missing_body(&self, tangle: &TangleId, end_index: u32) -> Result<Option<u32>> {
        let Some(indexed) = self.get_indexed(tangle).filter(|indexed| indexed.has_detached_entries) else {
            return Ok(None);
        };
        let index =
            self.get_reader(tangle).and_then(|reader| reader.scan_missing_indexes(end_index).next()).transpose()?;
        if end_index >= indexed.missing_end_index.get().unwrap_or(indexed.count) {
            indexed.missing_end_index.set(Some(index.map_or(0, |index| index + 1)));
        }
        Ok(index)
    }

    /// Counts what `list_missing_bodies` would list. It takes time in proportion to the count.
    pub fn count_missing_bodies(&self, tangle: &TangleId) -> Result<u32> {
        let Some(reader) = self.get_reader(tangle) else { return Ok(0) };
        Ok(reader.scan_missing_indexes(u32::MAX).map(|index| index.map(|_| 1)).sum::<io::Result<u32>>()?)
    }

    /// Stores bodies, by log index, of durable entries that lack them, erased ones included. It skips a body that is
    /// not needed or has another digest. Returns the indexes of the others, ascending, for which a
    /// [`StoreEvent::BodiesCommitted`] follows.
    pub fn put_bodies(&mut self, tangle: &TangleId, mut bodies: Vec<(u32, Bytes)>) -> Result<Vec<u32>> {
        let Some(reader) = self.start_blob_write(tangle)? else { return Ok(Vec::new()) };
        let entries = self.read_content_entries(&reader, bodies.iter().map(|(index, _)| *index).collect())?;
        if entries.iter().any(|(index, ..)| reader.erased_indexes.binary_search(index).is_ok()) {
            return Err(StoreError::TangleInUse { tangle: *tangle });
        }
        bodies.retain(|(index, bytes)| {
            let is_expected =
                |position: usize| entries[position].2.1 == PostBody::Detached(BodyDigest::from_bytes(bytes));
            entries.binary_search_by_key(index, |(index, ..)| *index).is_ok_and(is_expected)
        });
        let indexes = self.queue_blobs(tangle, Table::Bodies, bodies);
        if !indexes.is_empty() {
            let event = StoreEvent::BodiesCommitted { tangle: *tangle, indexes: indexes.clone() };
            self.commits.emit_when_durable(self.commits.get_last_needed_number(), event, &mut self.events);
        }
        Ok(indexes)
    }

    /// Detaches the bodies of the durable entries at `indexes`, except those that stay with their headers. No later
    /// read returns them, and their bytes leave the disk in the background after the next commit.
    pub fn erase_bodies(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<()> {
        let Some(reader) = self.get_reader(tangle) else { return Ok(()) };
        if self.is_damaged(tangle) {
            return Err(StoreError::Damaged { tangle: *tangle });
        } else if !reader.indexed.held_records.is_empty() {
            // They may still have the posts from when those were held.
            self.open_graph(tangle, true)?;
            self.rewrite_held(tangle);
        }
        let mut blobs = Vec::new();
        for (index, _, (signature, body)) in self.read_content_entries(&reader, indexes.to_vec())? {
            let (detached, mut blob) = (body.to_detached(), Vec::new());
            if detached.is_detached() {
                encode_payload(&signature, &detached, &mut blob);
                blobs.push((index, reader.find_blob(Table::Erased, index)?.is_none().then(|| blob.into())));
            }
        }
        for &(index, _) in &blobs {
            self.put_value(&build_erasure_key(reader.number, Erasure::Body { index }), Vec::new());
        }
        self.queue_blobs(
            tangle,
            Table::Erased,
            blobs.into_iter().filter_map(|(index, blob)| Some((index, blob?))).collect(),
        );
        Ok(())
    }

    /// Stores parts of a post of a stored tangle, by part index, except those that are stored already. The caller has
    /// verified them. `request_barrier` tells when they are durable and readable.
    pub fn put_parts(&mut self, tangle: &TangleId, post: &PostId, parts: Vec<(u32, Bytes)>) -> Result<()> {
        let (reader, mut new_parts) = (self.start_blob_write(tangle)?, Vec::new());
        if self.is_erasing_parts(tangle, post) {
            return Err(StoreError::TangleInUse { tangle: *tangle });
        }
        for (index, bytes) in parts {
            let stored = reader.as_ref().map(|reader| reader.find_blob(Table::Parts(*post), index)).transpose()?;
            new_parts.extend(stored.flatten().is_none().then_some((index, bytes)));
        }
        self.queue_blobs(tangle, Table::Parts(*post), new_parts);
        Ok(())
    }

    /// Lists the indexes and sizes of the durable parts of `post`, ascending.
    pub fn list_parts(&self, tangle: &TangleId, post: &PostId) -> Result<Vec<(u32, u32)>> {
        let Some(reader) = self.get_reader(tangle).filter(|_| !self.is_erasing_parts(tangle, post)) else {
            return Ok(Vec::new());
        };
        let rows = Table::Parts(*post).scan_rows::<Blob>(&reader.tree.pin_version(), reader.number, 0);
        Ok(rows.map(|row| row.map(|(index, blob)| (index, blob.slot.length))).collect::<io::Result<_>>()?)
    }

    /// Reads a durable part. A damaged one is deleted, so that it can be stored again.
    pub fn read_part(&mut self, tangle: &TangleId, post: &PostId, index: u32) -> Result<Option<Bytes>> {
        let Some(reader) = self.get_reader(tangle).filter(|_| !self.is_erasing_parts(tangle, post)) else {
            return Ok(None);
        };
        let part = reader.read_blob(Table::Parts(*post), index)?;
        if part == Some(None) && !self.commits.is_blob_pending(reader.number, Table::Parts(*post), index) {
            tracing::error!(%tangle, %post, index, "a stored part is damaged; it must be fetched again");
            self.counters.damage_count += 1;
            self.queue_blob_record(tangle, Table::Parts(*post), vec![index], Vec::new());
        }
        Ok(part.flatten())
    }

    /// Deletes all parts of `post`, like `erase_bodies`.
    pub fn erase_parts(&mut self, tangle: &TangleId, post: &PostId) {
        if let Some(number) = self.tangles.get(tangle).and_then(|state| state.number) {
            self.put_value(&build_erasure_key(number, Erasure::Parts { post: *post }), Vec::new());
        }
    }

    fn is_erasing_parts(&self, tangle: &TangleId, post: &PostId) -> bool {
        let number = self.tangles.get(tangle).and_then(|state| state.number);
        number.is_some_and(|number| {
            self.iterate_erasures(&build_erasure_key(number, Erasure::Parts { post: *post })).next().is_some()
        })
    }

    /// Yields the erasures whose keys start with `prefix`, from their request until their completion is durable.
    fn iterate_erasures(&self, prefix: &[u8]) -> impl Iterator<Item = Erasure> {
        let durable = list_with_prefix(&self.index.values, prefix).map(|(key, _)| key);
        let pending = list_with_prefix(&self.commits.values, prefix).map(|(key, _)| key);
        durable.chain(pending).filter_map(|key| Some(parse_erasure_key(key)?.1))
    }

    /// Lists the entries whose bodies are erased but may still be on the disk, ascending.
    pub(super) fn list_erased_indexes(&self, tangle: TangleNumber) -> Vec<u32> {
        let get_index = |erasure| if let Erasure::Body { index } = erasure { Some(index) } else { None };
        let mut indexes: Vec<_> = self.iterate_erasures(&build_erasure_prefix(tangle)).filter_map(get_index).collect();
        indexes.sort_unstable();
        indexes
    }

    /// Ends the pending erasures of the entries that a truncation removes. Compaction then removes their records.
    pub(super) fn forget_truncated_erasures(&mut self, reader: &TangleReader) {
        for &index in reader.erased_indexes.iter().filter(|index| **index >= reader.indexed.count) {
            self.delete_value(&build_erasure_key(reader.number, Erasure::Body { index }));
        }
    }

    /// Zeroes the bytes of some durable erasures. It comes last, so that no rebuilt index can find another copy.
    pub(super) fn start_erasure(&mut self) -> Option<MaintenanceTask> {
        let keys = list_with_prefix(&self.index.values, ERASURE_PREFIX).map(|(key, _)| key);
        let mut pending =
            keys.filter(|key| !self.commits.values.contains_key(*key)).filter_map(parse_erasure_key).peekable();
        let number = pending.peek().filter(|_| !self.may_have_second_copies())?.0;
        let erasures: Vec<_> = pending
            .take_while(|(other, _)| *other == number)
            .take(MAX_STEP_ERASURES)
            .map(|(_, erasure)| erasure)
            .collect();
        let reader = self.create_reader(number);
        let work = move || (reader.map_or(Ok(Vec::new()), |reader| erase_in_place(&reader, &erasures)), erasures);
        Some(create_task(work, move |store, (erased, erasures)| {
            for ErasedBlobs { table, blobs } in erased? {
                blobs.iter().for_each(|(_, blob)| store.index.add_garbage(blob.file, blob.slot.length));
                if let Some(tangle) = store.find_tangle_id(number) {
                    store.queue_blob_record(
                        &tangle,
                        table,
                        blobs.iter().map(|(index, _)| *index).collect(),
                        Vec::new(),
                    );
                }
            }
            erasures.into_iter().for_each(|erasure| store.delete_value(&build_erasure_key(number, erasure)));
            Ok(())
        }))
    }

    /// Fails if the store accepts no bytes now. Returns the tangle's reader if anything of it is durable.
    fn start_blob_write(&self, tangle: &TangleId) -> Result<Option<TangleReader>> {
        self.check_capacity(false)?;
        if self.is_damaged(tangle) { Err(StoreError::Damaged { tangle: *tangle }) } else { Ok(self.get_reader(tangle)) }
    }

    /// Reads the durable `content` and `merge` posts among the entries `indexes`, in ascending order.
    fn read_content_entries(
        &mut self,
        reader: &TangleReader,
        mut indexes: Vec<u32>,
    ) -> Result<Vec<(u32, PostId, Payload)>> {
        indexes.retain(|index| *index < reader.indexed.count);
        indexes.sort_unstable();
        indexes.dedup();
        let mut entries = Vec::new();
        let result = reader.read_entries(indexes.into_iter(), usize::MAX, |index, entry, payload| {
            if let Entry::Content(entry) = entry {
                entries.push((index, entry.fields.id, payload?));
            }
            Some(true)
        });
        result?.map(|()| entries).ok_or_else(|| self.report_damage(&reader.id))
    }

    /// Queues those of `blobs` that await no commit yet, and returns their indexes. A second copy would escape erasure.
    fn queue_blobs(&mut self, tangle: &TangleId, table: Table, mut blobs: Vec<(u32, Bytes)>) -> Vec<u32> {
        let Some(number) = self.tangles.get(tangle).and_then(|state| state.number) else { return Vec::new() };
        blobs.sort_by_key(|(index, _)| *index);
        blobs.retain(|(index, _)| self.commits.mark_blob_pending(number, table, *index));
        let mut remaining = blobs.as_slice();
        while !remaining.is_empty() {
            let totals =
                remaining.iter().scan(0, |total, (_, blob)| Some(std::mem::replace(total, *total + blob.len())));
            let (record, rest) = remaining.split_at(totals.take_while(|total| *total < TARGET_RECORD_BYTES).count());
            let (indexes, contents) = record.iter().cloned().unzip();
            self.queue_blob_record(tangle, table, indexes, contents);
            remaining = rest;
        }
        blobs.into_iter().map(|(index, _)| index).collect()
    }

    fn queue_blob_record(&mut self, tangle: &TangleId, table: Table, indexes: Vec<u32>, blobs: Vec<Bytes>) {
        let tangle = self.begin_write(tangle);
        let operation = Operation::Blobs { tangle, epoch: self.index.get_epoch(tangle), table, indexes, blobs };
        let bytes = operation.estimate_bytes();
        self.commits.push_operation(operation, bytes);
    }
}
