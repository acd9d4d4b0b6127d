//! The rows of the log's index. The order of variants and fields is part of the format.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};

use super::complete_ranges::CompleteRanges;
use crate::log::frame::LogPosition;
use crate::log::record::{ChangeProgress, Location, LogFile, Marker, Record, RecordKind, Slot, TangleNumber};
use crate::serialization::encode_value;
use crate::tree::{Cell, PinnedTree, RowKey, Space};

/// The first byte of a key in the global space. The rows before `ARRIVALS_PREFIX` are also in memory.
pub(crate) const TANGLE_PREFIX: u8 = 0;
pub(crate) const VALUE_PREFIX: u8 = 1;
pub(crate) const ARRIVALS_PREFIX: u8 = 2;

/// The first byte of the keys of the store's own values.
pub(crate) const INTERNAL_VALUE_PREFIX: &[u8] = b"\xff";
pub(crate) const ERASURE_PREFIX: &[u8] = b"\xfferasure/";
pub(crate) const LOST_POSTS_PREFIX: &[u8] = b"\xfflost/";
pub(crate) const RETIRED_SEQUENCE_PREFIX: &[u8] = b"\xffretired-sequence/";
pub(crate) const REPLACEMENT_PREFIX: &[u8] = b"\xffreplacement/";
pub(crate) const STALE_VALUES_KEY: &[u8] = b"\xffstale-values";
pub(crate) const LATE_ARRIVAL_PREFIX: &[u8] = b"\xfflate/";
pub(crate) const DISCARDED_ARRIVALS_KEY: &[u8] = b"\xffdiscarded-late";
pub(crate) const SEEN_ERASURE_PREFIX: &[u8] = b"\xffseen-erasures/";
pub(crate) const RETAINED_REQUEST_PREFIX: &[u8] = b"\xffretained-request/";
pub(crate) const UNSAVED_RESTORE_PREFIX: &[u8] = b"\xffrestores/";
pub(crate) const EARLY_DROP_PREFIX: &[u8] = b"\xffearly-drop/";
pub(crate) const LOST_SEQUENCES_PREFIX: &[u8] = b"\xfflost-sequences/";
pub(crate) const WATCHED_RANGE_PREFIX: &[u8] = b"\xffwatched/";
pub(crate) const OWN_KEY_KEY: &[u8] = b"\xffkey";
pub(crate) const OWN_APP_KEYS_KEY: &[u8] = b"\xffapp-keys";
pub(crate) const RETENTION_PREFIX: &[u8] = b"\xffretention/";
pub(crate) const INHERITED_PERIOD_PREFIX: &[u8] = b"\xffinherited-period/";
pub(crate) const EXPIRED_END_PREFIX: &[u8] = b"\xffexpired-end/";
pub(crate) const DROPPED_WITHHELD_PREFIX: &[u8] = b"\xffdropped-withheld/";
pub(crate) const RUNNING_TIME_KEY: &[u8] = b"\xffrunning-time";
pub(crate) const FIRST_APPEND_PREFIX: &[u8] = b"\xfffirst-append/";
pub(crate) const UNPROCESSED_PREFIX: &[u8] = b"\xffunprocessed/";
pub(crate) const COPIED_REVOCATIONS_KEY: &[u8] = b"\xffcopied-revocations";
pub(crate) const OWN_IDENTITY_KEY: &[u8] = b"\xffidentity";

/// The state of the whole log at `end`, which the index's manifest and the catalog both store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    pub marker: Marker,
    /// Lower segments are left over from format 1.
    pub first_segment: u32,
    pub end: LogPosition,
    pub next_tangle_number: TangleNumber,
    /// The highest arrival sequence number.
    pub last_sequence: u64,
    /// All sequence numbers up to this one were issued by format 1.
    pub migrated_sequence: u64,
    pub loss: Option<Loss>,
    pub files: BTreeMap<LogFile, FileUsage>,
    /// Dropped tangles whose records are not counted as garbage yet.
    pub dropped_tangles: Vec<TangleNumber>,
}

/// What a recovery found. It is reported again while the log ends at `position`, so that a crash cannot hide it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub position: LogPosition,
    pub is_damaged: bool,
    pub torn_bytes: u64,
}

/// Guides the choice of files to compact. No record is deleted on the strength of these figures.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FileUsage {
    pub length: u32,
    pub garbage_bytes: u32,
    pub entries_record_count: u32,
    /// Some garbage is a former copy of a post, which erasing that post's body in place would miss.
    pub has_stale_posts: bool,
    pub is_compaction_forced: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IndexedTangle {
    /// `None` only during recovery, if the `Tangle` records are lost.
    pub id: Option<TangleId>,
    pub count: u32,
    pub truncations: Truncations,
    pub held_records: Vec<Location>,
    /// The checkpoint digest of all entries, if it is known.
    pub digest: Option<[u8; 32]>,
    pub stored_bytes: u64,
    /// The highest arrival sequence number of its entries, if arrivals are tracked.
    pub last_sequence: u64,
    /// Some entry has lacked its body or a part.
    pub has_detached_entries: bool,
    /// If known, an index from which on no body is missing. Scans start there, past the tombstones of fetched bodies.
    pub missing_end_index: std::cell::Cell<Option<u32>>,
    #[serde(skip)]
    pub complete_ranges: std::cell::RefCell<CompleteRanges>,
    /// Some entries below `count` are lost.
    pub has_gap: bool,
    /// No `merge` post, and so no change, is at this index or above it.
    pub merge_end_index: u32,
    /// No entry at this index or above it is withheld.
    pub withheld_end_index: u32,
    pub changes: ChangeProgress,
}

impl IndexedTangle {
    pub fn record_missing_entry(&mut self, index: u32) {
        self.has_detached_entries = true;
        self.missing_end_index.update(|end_index| Some(end_index?.max(index.saturating_add(1))));
    }
}

/// A tangle's entry count after each of its truncations. Truncated records and their rows stay, and this tells them
/// from the live ones in any order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Truncations(pub Vec<u32>);

impl Truncations {
    pub fn get_epoch(&self) -> u32 {
        self.0.len() as u32
    }

    /// Returns the index from which on the entries that were written in `epoch` are void.
    pub fn get_limit(&self, epoch: u32) -> u32 {
        self.0.iter().skip(epoch as usize).copied().min().unwrap_or(u32::MAX)
    }
}

/// One `Entries` record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub first_index: u32,
    pub count: u32,
    pub epoch: u32,
    pub location: Location,
}

impl Extent {
    pub fn get_range(&self) -> Range<u32> {
        self.first_index..self.first_index.saturating_add(self.count)
    }

    pub fn is_live(&self, truncations: &Truncations) -> bool {
        self.get_range().end <= truncations.get_limit(self.epoch)
    }

    pub fn from_record(record: &Record) -> Option<(TangleNumber, Self)> {
        let RecordKind::Entries { tangle, epoch, first_index, count, .. } = record.kind else { return None };
        Some((tangle, Self { first_index, count, epoch, location: record.location }))
    }
}

/// One slot of a `Blobs` record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Blob {
    pub epoch: u32,
    pub file: LogFile,
    pub slot: Slot,
}

/// A table in a tangle's space. Each maps a `u32` to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Table {
    /// An [`Extent`] by the end of its range.
    Extents,
    /// The epoch of each entry that lacks bytes, by the complement of its index, so that the newest comes first.
    Missing,
    /// The [`Blob`] of a body that is stored apart from its entry, by log index.
    Bodies,
    /// The [`Blob`] with the signature and the body digest of an entry whose body was erased, by log index.
    Erased,
    /// The [`Blob`] of each slice of a post's parts, by its ID. The post's ID keeps it valid when a repair moves the post.
    Parts(PostId),
    /// The [`Blob`]s that mark the entries with bytes to fetch, and those whose bytes are not served, by log index.
    Demands,
    Withheld,
    /// The [`Blob`] that says which bytes of a restored post are released, by its version.
    Releases(PostId),
}

impl Table {
    pub fn build_key(self, index: u32) -> RowKey {
        let mut buffer = [0; 1 + size_of::<PostId>()];
        let mut key = RowKey::from_slice(postcard::to_slice(&self, &mut buffer).expect("the buffer fits any table"));
        key.extend_from_slice(&index.to_be_bytes());
        key
    }

    /// Returns whether the blob at `index` that was written in `epoch` belongs to a present post.
    pub fn is_blob_live(self, index: u32, epoch: u32, truncations: &Truncations) -> bool {
        matches!(self, Self::Parts(_) | Self::Releases(_)) || index < truncations.get_limit(epoch)
    }

    pub fn get_row<T: DeserializeOwned>(
        self,
        tree: &PinnedTree,
        tangle: TangleNumber,
        index: u32,
    ) -> io::Result<Option<T>> {
        tree.get_row(get_space(tangle), &self.build_key(index))?.map(|value| decode_row(&value)).transpose()
    }

    /// Yields the rows from `first_index` on.
    pub fn scan_rows<'a, T: DeserializeOwned>(
        self,
        tree: &PinnedTree<'a>,
        tangle: TangleNumber,
        first_index: u32,
    ) -> impl Iterator<Item = io::Result<(u32, T)>> + use<'a, T> {
        self.scan_range(tree, tangle, first_index..=u32::MAX)
    }

    /// Yields the rows in `indexes`, and visits no tombstone beyond them.
    pub fn scan_range<'a, T: DeserializeOwned>(
        self,
        tree: &PinnedTree<'a>,
        tangle: TangleNumber,
        indexes: RangeInclusive<u32>,
    ) -> impl Iterator<Item = io::Result<(u32, T)>> + use<'a, T> {
        tree.scan_range(get_space(tangle), &self.build_key(*indexes.start()), &self.build_key(*indexes.end())).map(
            |row| {
                let (key, value) = row?;
                Ok((key.last_chunk().copied().map_or(0, u32::from_be_bytes), decode_row(&value)?))
            },
        )
    }
}

pub(crate) fn get_space(tangle: TangleNumber) -> Space {
    tangle.0.saturating_add(1)
}

pub(crate) fn build_tangle_key(tangle: TangleNumber) -> RowKey {
    [TANGLE_PREFIX].into_iter().chain(tangle.0.to_be_bytes()).collect()
}

/// Inverts `build_tangle_key`, and returns `None` for any other key of the global space.
pub(crate) fn parse_tangle_key(key: &[u8]) -> Option<TangleNumber> {
    Some(TangleNumber(u32::from_be_bytes(key.strip_prefix(&[TANGLE_PREFIX])?.try_into().ok()?)))
}

pub(crate) fn encode_row(row: &impl Serialize) -> Cell {
    // Nearly every row fits the buffer, and then costs one allocation.
    let bytes = postcard::to_slice(row, &mut [0; 128]).map(|bytes| Bytes::copy_from_slice(bytes));
    Cell::new(Some(bytes.unwrap_or_else(|_| encode_value(row).into())))
}

pub(crate) fn decode_row<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
