//! Reads one tangle's records, from any thread.

use std::io;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{BodyDigest, IdentityId, PostId, Rejection, TangleId, VerifiedPost, decode_posts, verify_posts};

use crate::blob_faults::SharedBlobFaults;
use crate::entry::{Entry, EntryDecoder, Payload, decode_payload};
use crate::index::blob_listings::BlobListings;
use crate::index::schema::{Blob, Extent, IndexedTangle, Table};
use crate::log::reader::{ReadMode, RecordReader};
use crate::log::record::{Record, RecordKind, TangleNumber};
use crate::log::sequences::SequenceRuns;
use crate::maintenance::erasure::PendingErasures;
use crate::store::content::TangleBlobs;
use crate::tree::{PinnedTree, TreeReader};

/// The extents that a scan looks up before it reads their records.
const SCAN_BATCH_EXTENTS: usize = 1024;

/// It also reads entries that became durable after its creation, until the tangle is truncated or dropped.
#[derive(Clone)]
pub(crate) struct TangleReader {
    pub tree: TreeReader,
    pub id: TangleId,
    pub number: TangleNumber,
    /// The tangle's state when the reader was created.
    pub indexed: IndexedTangle,
    pub erasures: PendingErasures,
    pub pending_blobs: Option<Arc<TangleBlobs>>,
    /// Empty in a reader whose results may be used after the next change of the index.
    pub blob_listings: BlobListings,
    /// `None` on a relay.
    pub own_identity: Option<IdentityId>,
    /// Whether the common part of a message or an edit may be absent without being lost.
    pub may_have_evicted_texts: bool,
    /// Receives the damaged blobs that reads find.
    pub faults: SharedBlobFaults,
}

#[derive(Default)]
pub(crate) struct StoredHeld {
    pub posts: Vec<VerifiedPost>,
    pub rejections: Vec<(PostId, Rejection)>,
    pub is_damaged: bool,
}

/// Returns the arrival sequence numbers of an `Entries` record, and its encoded entries.
pub(crate) fn split_metadata(record: &Record) -> Option<(SequenceRuns, &[u8])> {
    let mut metadata = &record.metadata[..];
    Some((SequenceRuns::take_from(&mut metadata, Extent::from_record(record)?.1.count)?, metadata))
}

impl TangleReader {
    /// Returns `None` if the tangle has no ID.
    pub fn new(tree: &TreeReader, number: TangleNumber, indexed: IndexedTangle) -> Option<Self> {
        Some(Self {
            tree: tree.clone(),
            id: indexed.id?,
            number,
            indexed,
            erasures: Default::default(),
            pending_blobs: None,
            blob_listings: Default::default(),
            own_identity: None,
            may_have_evicted_texts: false,
            faults: Default::default(),
        })
    }

    /// Returns a reader whose reads fail with `WouldBlock` instead of waiting for the disk.
    pub fn without_blocking(self) -> Self {
        Self { tree: self.tree.without_blocking(), ..self }
    }

    /// Yields the extents that end after `first_index`, ascending. They have gaps only after damage.
    pub fn scan_extents<'a>(
        &'a self,
        tree: &PinnedTree<'a>,
        first_index: u32,
    ) -> impl Iterator<Item = io::Result<Extent>> + use<'a> {
        let rows = Table::Extents.scan_rows::<Extent>(tree, self.number, first_index.saturating_add(1));
        let is_void = |extent: &Extent| !extent.is_live(&self.indexed.truncations);
        rows.map(|row| Ok(row?.1)).filter(move |extent: &io::Result<_>| !extent.as_ref().is_ok_and(is_void))
    }

    /// Calls `visit` with each extent that overlaps `range` and with its record, or with `None` if the record's head is
    /// damaged, until `visit` returns false.
    pub fn visit_records(
        &self,
        range: Range<u32>,
        mode: ReadMode,
        mut visit: impl FnMut(&Extent, Option<Record>) -> io::Result<bool>,
    ) -> io::Result<()> {
        let tree = self.tree.pin_version();
        let (mut remaining, mut next_index) = (self.scan_extents(&tree, range.start), range.start);
        loop {
            let mut extents = Vec::new();
            while next_index < range.end && extents.len() < SCAN_BATCH_EXTENTS {
                let extent = remaining.next().transpose()?.filter(|extent| extent.first_index < range.end);
                next_index = extent.map_or(range.end, |extent| extent.get_range().end);
                extents.extend(extent);
            }
            let records = RecordReader::new(self.tree.get_disk(), extents.iter().map(|extent| extent.location), mode);
            for (extent, record) in extents.iter().zip(records) {
                if !visit(extent, record?)? {
                    return Ok(());
                }
            }
            if next_index >= range.end {
                return Ok(());
            }
        }
    }

    /// Calls `visit` with the entries of `range`, from metadata alone, until one is damaged or `visit` returns `None`.
    /// Returns the index of that entry, or the end of `range`.
    pub fn visit_entries(&self, range: Range<u32>, mut visit: impl FnMut(u32, Entry) -> Option<()>) -> io::Result<u32> {
        let mut next_index = range.start;
        let mut visit_record = |extent: &Extent, record: Record| {
            let mut decoder =
                EntryDecoder::new(split_metadata(&record).filter(|_| extent.first_index <= next_index)?.1);
            for index in extent.first_index..extent.get_range().end.min(range.end) {
                let entry = decoder.decode_entry(index)?;
                if index == next_index {
                    visit(index, entry)?;
                    next_index += 1;
                }
            }
            Some(())
        };
        self.visit_records(range.clone(), ReadMode::Metadata, |extent, record| {
            Ok(record.and_then(|record| visit_record(extent, record)).is_some())
        })?;
        Ok(next_index)
    }

    /// Calls `visit` with the entries at the ascending `indexes` and their payloads, while it returns `Some(true)` and
    /// until somewhat more than `max_bytes` are read. Returns `None` if a record is damaged or `visit` does.
    pub fn read_entries(
        &self,
        indexes: impl Iterator<Item = u32>,
        max_bytes: usize,
        mut visit: impl FnMut(u32, &Entry, Option<Payload>) -> Option<bool>,
    ) -> io::Result<Option<()>> {
        let tree = self.tree.pin_version();
        let Some((extents, selected)) = self.select_extents(&tree, indexes.peekable(), max_bytes)? else {
            return Ok(None);
        };
        let mut selected = selected.into_iter().peekable();
        let locations = extents.iter().map(|extent| extent.location);
        for (extent, record) in extents.iter().zip(RecordReader::new(self.tree.get_disk(), locations, ReadMode::Whole))
        {
            let record = record?;
            let Some((record, (_, entries))) = record.as_ref().zip(record.as_ref().and_then(split_metadata)) else {
                return Ok(None);
            };
            let mut decoder = EntryDecoder::new(entries);
            for index in extent.get_range() {
                let Some(entry) = decoder.decode_entry(index) else { return Ok(None) };
                if selected.next_if_eq(&index).is_some() {
                    match visit(index, &entry, self.read_payload(record, &entry, index)?) {
                        Some(true) if selected.peek().is_some() => {}
                        result => return Ok(result.map(drop)),
                    }
                }
            }
        }
        Ok(Some(()))
    }

    /// Selects extents before any is read, so that adjacent ones share a read and none past `max_bytes` is read.
    fn select_extents(
        &self,
        tree: &PinnedTree,
        mut indexes: Peekable<impl Iterator<Item = u32>>,
        max_bytes: usize,
    ) -> io::Result<Option<(Vec<Extent>, Vec<u32>)>> {
        let (mut extents, mut selected, mut selected_bytes) = (Vec::new(), Vec::new(), 0);
        // Recent entries are found without reading a run.
        let mut remaining = self.scan_extents(&tree.without_runs(), indexes.peek().copied().unwrap_or(0));
        while let Some(&index) = indexes.peek().filter(|_| selected_bytes <= max_bytes) {
            let has_index = |extent: &Extent| extent.get_range().contains(&index);
            let mut extent = remaining.next().transpose()?;
            if !extent.as_ref().is_some_and(has_index) {
                remaining = self.scan_extents(tree, index);
                extent = remaining.next().transpose()?;
            }
            let Some(extent) = extent.filter(has_index) else { return Ok(None) };
            let previous_count = selected.len();
            selected.extend(std::iter::from_fn(|| indexes.next_if(|index| *index < extent.get_range().end)));
            selected_bytes +=
                extent.location.length as usize * (selected.len() - previous_count) / extent.count as usize;
            extents.push(extent);
        }
        Ok(Some((extents, selected)))
    }

    /// Returns `None` for a control entry, and if the payload is damaged. A damaged body that arrived after its post
    /// costs only itself: the payload is then detached.
    pub fn read_payload(&self, record: &Record, entry: &Entry, index: u32) -> io::Result<Option<Payload>> {
        let Entry::Content(entry) = entry else { return Ok(None) };
        let read_erased =
            || Ok::<_, io::Error>(self.read_blob(Table::Erased, index)?.and_then(|blob| decode_payload(&blob?, true)));
        let (signature, body) =
            match record.get_slot(entry.slot_index).and_then(|slot| decode_payload(&slot, entry.is_detached)) {
                Some(payload) => payload,
                None => match read_erased()? {
                    Some(payload) => payload,
                    None => return Ok(None),
                },
            };
        if self.erasures.indexes.contains(&index) {
            return Ok(Some((signature, body.to_detached())));
        }
        let _pin = body.is_detached().then(|| self.tree.pin_version());
        let Some(blob) = (if body.is_detached() { self.find_blob(Table::Bodies, index)? } else { None }) else {
            return Ok(Some((signature, body)));
        };
        let bytes = self.read_blob_bytes(&blob, |bytes| BodyDigest::from_bytes(bytes) == body.compute_digest())?;
        if bytes.is_none() {
            self.report_lost_blob(index, None);
        }
        Ok(Some((signature, bytes.map_or(body, Into::into))))
    }

    pub fn find_blob(&self, table: Table, index: u32) -> io::Result<Option<Blob>> {
        let blob: Option<Blob> = table.get_row(&self.tree.pin_version(), self.number, index)?;
        Ok(blob.filter(|blob| table.is_blob_live(index, blob.epoch, &self.indexed.truncations)))
    }

    /// Returns `None` if there is no such blob, and `Some(None)` if its bytes are erased or damaged.
    ///
    /// It corrects only markers, which are too short for wider damage to pass for one byte. The correction of a body or
    /// a slice must be verified against its post.
    pub fn read_blob(&self, table: Table, index: u32) -> io::Result<Option<Option<Bytes>>> {
        let _pin = self.tree.pin_version();
        let is_marker = !matches!(table, Table::Bodies | Table::Parts(_));
        self.find_blob(table, index)?.map(|blob| self.read_blob_bytes(&blob, |_| is_marker)).transpose()
    }

    /// Returns whether all payloads of the entries in `record` are readable.
    pub fn check_record(&self, extent: &Extent, record: Option<&Record>) -> io::Result<bool> {
        let Some((record, (_, entries))) = record.zip(record.and_then(split_metadata)) else { return Ok(false) };
        let mut decoder = EntryDecoder::new(entries);
        for index in extent.get_range() {
            match decoder.decode_entry(index) {
                Some(Entry::Control(_)) => {}
                Some(entry) if self.read_payload(record, &entry, index)?.is_some() => {}
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Compaction may have moved the records since the reader was created, so only a new reader can prove damage.
    pub fn read_held(&self) -> io::Result<StoredHeld> {
        let mut held = StoredHeld::default();
        let locations = self.indexed.held_records.iter().copied();
        for record in RecordReader::new(self.tree.get_disk(), locations, ReadMode::Correcting) {
            let Some(record) = record?.filter(|record| record.kind == RecordKind::Held { tangle: self.number }) else {
                held.is_damaged = true;
                continue;
            };
            // Unlike a post, a corrected rejection cannot be verified.
            let rejections: Option<Vec<_>> =
                postcard::from_bytes(&record.metadata).ok().filter(|_| !record.is_corrected);
            let streams =
                Vec::from_iter((0..record.slots.len()).map(|index| decode_posts(record.get_slot(index)?).ok()));
            held.is_damaged |= rejections.is_none() || streams.iter().any(Option::is_none);
            held.rejections.extend(rejections.into_iter().flatten());
            let posts = streams.into_iter().flatten().flatten();
            match record.is_corrected {
                true => held.posts.extend(verify_posts(posts.collect()).0),
                false => held.posts.extend(posts.map(VerifiedPost::from_trusted_storage)),
            }
        }
        Ok(held)
    }
}
