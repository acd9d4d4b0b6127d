//! An inverted index of a run of one feed's log, in the store's rows.
//!
//! Deleted rows stay in the store's files for any time. So each segment's rows are encrypted with a key of its own, and
//! erasing that key erases the segment.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tangle_core::TangleId;
use tangle_store::{RowKey, Store};

use super::text::{Gram, fold_text, iterate_grams};
use crate::Result;
use crate::node::values::encode_record;

/// The first byte of the rows' keys, beside those of [`Table`](crate::view::index::Table).
const ROW_TAG: u8 = 0x90;
/// A row of postings ends with the gram that takes it past this size.
const ROW_BYTES: usize = 3 << 10;
/// The entries that share one newest timestamp.
pub(super) const GROUP_LENGTH: u32 = 32;
/// A segment ends early at this many postings, which bounds the memory for building it.
const MAX_POSTING_COUNT: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Segment {
    pub range: Range<u32>,
    /// Whether it can take no further entries.
    pub is_full: bool,
    /// Those of its messages.
    pub timestamps: RangeInclusive<u64>,
    row_count: u32,
    key: [u8; 32],
}

/// A segment's row 0. Offsets count from the start of its range.
#[derive(Serialize, Deserialize)]
pub(super) struct Directory {
    /// The first gram of each further row, in little-endian bytes.
    first_grams: Vec<u8>,
    pub newest_timestamps: Vec<u64>,
    /// The messages whose text, or newest edit, the device lacked.
    pub unreadable_offsets: Vec<u16>,
}

impl Segment {
    /// Returns `None` if the row is lost, as after a crash, or belongs to another segment.
    fn read_row(&self, store: &mut Store, feed: &TangleId, number: u32) -> Result<Option<Vec<u8>>> {
        let row = store.get_row(feed, &self.build_row_key(number))?;
        Ok(row.and_then(|row| {
            ChaCha20Poly1305::new(&self.key.into()).decrypt(&build_nonce(number).into(), &row[..]).ok()
        }))
    }

    pub fn read_directory(&self, store: &mut Store, feed: &TangleId) -> Result<Option<Directory>> {
        Ok(self.read_row(store, feed, 0)?.and_then(|row| postcard::from_bytes(&row).ok()))
    }

    /// Returns the offsets of the messages that have a gram in each of `ranges`, or `None` if a row is lost.
    pub fn find_offsets(
        &self,
        store: &mut Store,
        feed: &TangleId,
        directory: &Directory,
        ranges: &[RangeInclusive<Gram>],
    ) -> Result<Option<BTreeSet<u16>>> {
        let first_grams = directory.first_grams.as_chunks().0;
        let count_rows = |gram: &Gram| first_grams.partition_point(|first| Gram::from_le_bytes(*first) <= *gram) as u32;
        let mut candidates = vec![u64::MAX; self.range.len().div_ceil(64)];
        for range in ranges {
            let mut found = vec![0; candidates.len()];
            for number in count_rows(range.start()).max(1)..=count_rows(range.end()) {
                let row = self.read_row(store, feed, number)?;
                if row.and_then(|row| mark_postings(&row, range, &mut found)).is_none() {
                    return Ok(None);
                }
            }
            candidates.iter_mut().zip(found).for_each(|(word, found)| *word &= found);
            if candidates.iter().all(|word| *word == 0) {
                return Ok(Some(BTreeSet::new()));
            }
        }
        let is_candidate = |offset: &u16| candidates[usize::from(offset / 64)] >> (offset % 64) & 1 == 1;
        Ok(Some((0..self.range.len() as u16).filter(is_candidate).collect()))
    }

    pub fn delete_rows(&self, store: &mut Store, feed: &TangleId) {
        let rows = (0..self.row_count).map(|number| (self.build_row_key(number), None));
        store.put_rows(feed, store.get_row_entry_count(feed), rows);
    }

    fn build_row_key(&self, number: u32) -> RowKey {
        std::iter::once(ROW_TAG).chain(self.range.start.to_be_bytes()).chain(number.to_be_bytes()).collect()
    }
}

fn build_nonce(number: u32) -> [u8; 12] {
    std::array::from_fn(|index| number.to_le_bytes().get(index).copied().unwrap_or(0))
}

/// A row has, for each gram, its difference from the previous one and a byte string of the differences between its offsets.
fn mark_postings(mut row: &[u8], range: &RangeInclusive<Gram>, bits: &mut [u64]) -> Option<()> {
    let mut gram: Gram = 0;
    while !row.is_empty() && gram <= *range.end() {
        let (difference, mut postings): (Gram, &[u8]);
        ((difference, postings), row) = postcard::take_from_bytes(row).ok()?;
        gram = gram.checked_add(difference)?;
        let mut offset = 0;
        while range.contains(&gram) && !postings.is_empty() {
            let difference: u16;
            (difference, postings) = postcard::take_from_bytes(postings).ok()?;
            offset += usize::from(difference);
            *bits.get_mut(offset / 64)? |= 1 << (offset % 64);
        }
    }
    Some(())
}

/// A segment whose entries are being read.
pub(super) struct SegmentBuilder {
    pub feed: TangleId,
    /// The entries so far.
    pub range: Range<u32>,
    /// By gram, its last offset and its encoded postings.
    postings: foldhash::HashMap<Gram, (u16, SmallVec<[u8; 8]>)>,
    posting_count: usize,
    timestamps: Option<RangeInclusive<u64>>,
    directory: Directory,
}

impl SegmentBuilder {
    pub fn new(feed: TangleId, start: u32) -> Self {
        let directory =
            Directory { first_grams: Vec::new(), newest_timestamps: Vec::new(), unreadable_offsets: Vec::new() };
        Self { feed, range: start..start, postings: Default::default(), posting_count: 0, timestamps: None, directory }
    }

    pub fn is_too_large(&self) -> bool {
        self.posting_count >= MAX_POSTING_COUNT
    }

    /// Messages must come in log order.
    pub fn add_message(&mut self, index: u32, timestamp: u64, text: &str, is_unreadable: bool) {
        let offset = u16::try_from(index - self.range.start).expect("a segment has at most 2^16 entries");
        for gram in iterate_grams(&fold_text(text)) {
            let (last_offset, bytes) = self.postings.entry(gram).or_default();
            if bytes.is_empty() || *last_offset != offset {
                let difference = offset - std::mem::replace(last_offset, offset);
                bytes.extend_from_slice(postcard::to_slice(&difference, &mut [0; 3]).expect("a `u16` has three bytes"));
                self.posting_count += 1;
            }
        }
        let (group, timestamps) = (usize::from(offset) / GROUP_LENGTH as usize, &mut self.directory.newest_timestamps);
        timestamps.resize(group + 1, 0);
        timestamps[group] = timestamps[group].max(timestamp);
        let (oldest, newest) = self.timestamps.take().map_or((timestamp, timestamp), RangeInclusive::into_inner);
        self.timestamps = Some(oldest.min(timestamp)..=newest.max(timestamp));
        self.directory.unreadable_offsets.extend(is_unreadable.then_some(offset));
        self.range.end = index + 1;
    }

    /// Puts the rows in the store. `key` must be new.
    pub fn store_rows(mut self, store: &mut Store, key: [u8; 32], is_full: bool) -> Segment {
        let mut postings = Vec::from_iter(self.postings);
        postings.sort_unstable_by_key(|(gram, _)| *gram);
        let (mut rows, mut previous_gram) = (Vec::<Vec<u8>>::new(), 0);
        for (gram, (_, bytes)) in postings {
            if rows.last().is_none_or(|row| row.len() >= ROW_BYTES) {
                rows.push(Vec::new());
                self.directory.first_grams.extend(gram.to_le_bytes());
                previous_gram = 0;
            }
            let (row, difference) =
                (rows.last_mut().expect("there is a row"), gram - std::mem::replace(&mut previous_gram, gram));
            tangle_core::append_serialized(&(difference, &bytes[..]), row);
        }
        rows.insert(0, encode_record(&self.directory));
        let timestamps = self.timestamps.unwrap_or(0..=0);
        let segment = Segment { range: self.range, is_full, timestamps, row_count: rows.len() as u32, key };
        let cipher = ChaCha20Poly1305::new(&key.into());
        let rows = (0..).zip(rows).map(|(number, row)| {
            let row =
                cipher.encrypt(&build_nonce(number).into(), &row[..]).expect("a row is far below the cipher's limit");
            (segment.build_row_key(number), Some(Bytes::from(row)))
        });
        store.put_rows(&self.feed, segment.range.end, rows);
        segment
    }
}
