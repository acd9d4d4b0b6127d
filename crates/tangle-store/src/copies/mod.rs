//! The second copy of each unsaved own post, in a file that shares no byte and no index with the log.
//!
//! A post is copied after its commit is durable and before that is reported, so a copy whose post the log lacks proves
//! damage. A commit that erases bytes is written after their copies are durably zeroed.

pub(crate) mod file;
pub(crate) mod index;
pub(crate) mod plan;
mod ranges;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{Kind, Post, PostId, TangleId, VerifiedPost, decode_posts, encode_posts, verify_posts};

use self::file::{CopyWrite, FIRST_OFFSET, HEAD_BYTES, Key, NAME, NewRecord, Scanned};
use self::index::{RecordIndex, get_id_range, truncate_id};
use self::plan::Item;
use self::ranges::RangeSet;
use self::values::{VALUES_ID, ValueCopies};
use crate::disk::{Disk, is_data_loss};
use crate::job::CommitTask;
use crate::log::frame::LogPosition;
use crate::operation::Operation;

/// The bound of the arrival sequence numbers is this far ahead of them when it is written.
const SEQUENCE_BOUND_MARGIN: u64 = 8192;

/// A record with its range in the file. Its key has a [truncated](truncate_id) ID.
pub(crate) type Location = (Key, Range<u64>);

#[derive(Default)]
struct TangleCopies {
    records: RecordIndex,
    /// By truncated ID, the posts that lacked a record at the start, each with its number of records. Those with parts have
    /// `u32::MAX`, since a crash may have interrupted their restoration.
    unchecked_posts: BTreeMap<PostId, u32>,
}

impl TangleCopies {
    /// Follows the insertion of the record `key`, whose post had `item_count` records when it was written.
    fn count_loaded_record(&mut self, key: Key, item_count: u32) {
        let (post, item_count) = (truncate_id(key.post), if key.item > Item::Body { u32::MAX } else { item_count });
        let expected_count = self.unchecked_posts.remove(&post).unwrap_or(0).max(item_count);
        if expected_count == u32::MAX || self.records.iterate_post_records(post).count() < expected_count as usize {
            self.unchecked_posts.insert(post, expected_count);
        }
    }
}

#[derive(Default)]
pub(crate) struct Copies {
    tangles: BTreeMap<TangleId, TangleCopies>,
    /// The unsaved posts whose items in the log and here may differ, by whole or truncated ID. No set is empty.
    due_posts: BTreeMap<TangleId, BTreeSet<PostId>>,
    values: ValueCopies,
    /// Their due posts wait for the next commit, after an error.
    paused_tangles: BTreeSet<TangleId>,
    /// Each with its post's number of items.
    unwritten_items: Vec<(Key, u32, Bytes)>,
    /// Released, and not zeroed yet.
    stale_ranges: RangeSet,
    free_ranges: RangeSet,
    used_length: u64,
    durable_end: Option<LogPosition>,
    /// No reported arrival has a higher sequence number, unless a write has failed.
    pub sequence_bound: u64,
    is_name_durable: bool,
    is_erasure_due: bool,
    /// Whether the stale ranges wait for the next release or commit: after a failure, and after the start.
    is_zeroing_deferred: bool,
    pub is_writing: bool,
}

/// Tells whether an erasure would remove the body of `post`.
pub(crate) fn has_erasable_body(post: &Post) -> bool {
    !post.kind().is_control() && !post.body().is_detached() && post.body().is_detachable(*post.kind() == Kind::Merge)
}

/// Returns the payload of [`Item::Header`].
pub(crate) fn encode_header(mut linked_posts: Vec<Post>, post: &Post) -> Bytes {
    let header = if has_erasable_body(post) { post.without_body() } else { post.clone() };
    linked_posts.push(if header.slices().is_empty() { header } else { header.with_slices(Vec::new()) });
    encode_posts(&linked_posts).into()
}

/// Reads the posts at `locations`, which [`Copies::list_post_records`] has returned, and verifies their signatures.
pub(crate) fn read_posts(disk: &dyn Disk, locations: &[Location]) -> io::Result<Vec<VerifiedPost>> {
    let mut posts: Vec<Post> = Vec::new();
    for (key, range) in locations {
        let Some(payload) = file::read_payload(disk, *key, range)? else { continue };
        if key.item == Item::Header {
            posts.extend(decode_posts(payload).unwrap_or_default());
        } else if let Some(post) = posts.last_mut().filter(|post| truncate_id(post.id()) == key.post) {
            *post = post.with_body(payload).unwrap_or_else(|| post.clone());
        }
    }
    Ok(verify_posts(posts).0)
}

impl Copies {
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        let length = match disk.get_length(NAME) {
            Err(error) if is_data_loss(&error) => 0,
            length => length?,
        };
        let (used_length, durable_end) = (length.max(FIRST_OFFSET), file::read_durable_end(disk)?);
        let mut copies =
            Self { used_length, durable_end, sequence_bound: file::read_sequence_bound(disk)?, ..Self::default() };
        file::scan_file(disk, length, |range, scanned| match scanned {
            Scanned::Record(head) => {
                copies.insert_record(head.key, range);
                copies.tangles.entry(head.key.tangle).or_default().count_loaded_record(head.key, head.item_count);
            }
            Scanned::Zeros => copies.free_ranges.insert_range(range),
            Scanned::Garbage => copies.stale_ranges.insert_range(range),
        })?;
        // Reading a store does not change it.
        copies.is_zeroing_deferred = true;
        Ok(copies)
    }

    pub fn list_tangles(&self) -> Vec<TangleId> {
        self.tangles.keys().copied().filter(|tangle| *tangle != VALUES_ID).collect()
    }

    pub fn has_unsaved_posts(&self, tangle: &TangleId) -> bool {
        self.tangles.contains_key(tangle) || self.due_posts.contains_key(tangle)
    }

    pub fn list_items(&self, tangle: &TangleId, post: PostId) -> BTreeSet<Item> {
        self.tangles
            .get(tangle)
            .into_iter()
            .flat_map(|copies| copies.records.iterate_post_records(post))
            .map(|(item, _)| item)
            .collect()
    }

    pub fn find_range(&self, key: Key) -> Option<Range<u64>> {
        self.tangles.get(&key.tangle)?.records.find_range(key.post, key.item)
    }

    pub fn iterate_tangle_records(&self, tangle: TangleId) -> impl Iterator<Item = Location> {
        let records = self.tangles.get(&tangle).into_iter().flat_map(|copies| copies.records.iterate_records());
        records.map(move |(post, item, range)| (Key { tangle, post, item }, range))
    }

    /// Lists the headers of `tangle`, each followed by its body.
    pub fn list_post_records(&self, tangle: &TangleId) -> Vec<Location> {
        let mut records =
            Vec::from_iter(self.iterate_tangle_records(*tangle).filter(|(key, _)| key.item <= Item::Body));
        records.sort_unstable_by_key(|(key, _)| (key.post, key.item));
        records
    }

    pub fn add_unsaved_posts(&mut self, tangle: TangleId, posts: impl IntoIterator<Item = PostId>) {
        for post in posts {
            self.due_posts.entry(tangle).or_default().insert(post);
        }
    }

    /// Releases the copies of all other posts of `tangle`, and completes those of `posts`.
    pub fn set_unsaved_posts(&mut self, tangle: TangleId, posts: &BTreeSet<PostId>) {
        let copied = self.iterate_tangle_records(tangle).map(|(key, _)| key.post);
        let known = copied.chain(self.due_posts.get(&tangle).into_iter().flatten().copied());
        let saved_posts = BTreeSet::from_iter(known.filter(|post| posts.range(get_id_range(*post)).next().is_none()));
        saved_posts.into_iter().for_each(|post| self.release_post(&tangle, post));
        let unchecked_posts = self.tangles.get_mut(&tangle).map(|copies| std::mem::take(&mut copies.unchecked_posts));
        let unchecked_posts = unchecked_posts.unwrap_or_default();
        let is_due =
            |post: &PostId| !self.is_copied(&tangle, *post) || unchecked_posts.contains_key(&truncate_id(*post));
        self.add_unsaved_posts(tangle, Vec::from_iter(posts.iter().copied().filter(is_due)));
    }

    pub fn release_post(&mut self, tangle: &TangleId, post: PostId) {
        self.finish_due_post(tangle, post);
        self.release_items(tangle, post, Item::Header);
    }

    /// Makes the next commit zero the copies of the body and the parts of `post` first. An earlier release of them may
    /// not be durable, so that also holds if it has none.
    pub fn erase_content(&mut self, tangle: &TangleId, post: PostId) {
        self.release_items(tangle, post, Item::Body);
        self.is_erasure_due = true;
    }

    /// Has the log's parts compared with their copies, after it may have lost some of `tangle`.
    pub fn request_part_check(&mut self, tangle: &TangleId) {
        let slices = self.iterate_tangle_records(*tangle).filter(|(key, _)| key.item > Item::Body);
        self.add_unsaved_posts(*tangle, Vec::from_iter(slices.map(|(key, _)| key.post)));
    }

    /// Has the log's items of `post` compared with their copies, if it has any.
    pub fn request_post_check(&mut self, tangle: &TangleId, post: PostId) {
        self.add_unsaved_posts(*tangle, self.is_copied(tangle, post).then_some(post));
    }

    /// Has the item at `location` copied again, unless it was released since.
    pub fn replace_record(&mut self, (key, range): Location) {
        if self.find_range(key) == Some(range) {
            self.release_record(key);
            // A value is copied again with the retry of its commit, or at the next start.
            self.add_unsaved_posts(key.tangle, (key.tangle != VALUES_ID).then_some(key.post));
        }
    }

    /// Returns a due post of a tangle that `is_ready` accepts.
    pub fn find_due_post(&self, is_ready: impl Fn(&TangleId) -> bool) -> Option<(TangleId, PostId)> {
        let mut tangles = self.due_posts.iter().filter(|_| !self.is_writing);
        let (tangle, posts) = tangles.find(|(tangle, _)| !self.paused_tangles.contains(tangle) && is_ready(tangle))?;
        Some((*tangle, *posts.first()?))
    }

    pub fn finish_due_post(&mut self, tangle: &TangleId, post: PostId) {
        let Some(posts) = self.due_posts.get_mut(tangle) else { return };
        posts.extract_if(get_id_range(post), |_| true).for_each(drop);
        if posts.is_empty() {
            self.due_posts.remove(tangle);
        }
    }

    pub fn pause_tangle(&mut self, tangle: TangleId) {
        self.paused_tangles.insert(tangle);
    }

    pub fn has_unwritten_items(&self) -> bool {
        !self.unwritten_items.is_empty()
    }

    pub fn queue_item(&mut self, key: Key, item_count: usize, payload: Bytes) {
        self.unwritten_items.push((key, item_count as u32, payload));
    }

    /// Returns the write that accompanies the commit `task` at `log_end`, with the copies of its due posts and its values.
    /// `last_sequence` is 0 if arrivals are not tracked.
    pub fn start_commit_write(
        &mut self,
        disk: &Arc<dyn Disk>,
        CommitTask { operations, value_changes, .. }: &CommitTask,
        log_end: LogPosition,
        last_sequence: u64,
    ) -> Option<Box<CopyWrite>> {
        // Values stay longer than posts, so with the lower offsets they leave no gaps.
        self.queue_values(value_changes, log_end);
        let mut linked_posts = Vec::new();
        for operation in operations {
            let Operation::Entries(entries) = operation else { continue };
            for post in &entries.posts[..if self.due_posts.contains_key(&entries.id) { entries.posts.len() } else { 0 }]
            {
                match post.tangle() == entries.id {
                    true => self.queue_post(std::mem::take(&mut linked_posts), post),
                    false => linked_posts.push(Post::clone(post)),
                }
            }
        }
        // After a loss, the recorded end is past the log's, and would make every start report damage.
        let writes_durable_end = operations.iter().any(Operation::has_own_posts) || self.durable_end > Some(log_end);
        let sequence_bound = (last_sequence > self.sequence_bound).then_some(last_sequence + SEQUENCE_BOUND_MARGIN);
        (writes_durable_end || sequence_bound.is_some() || self.is_erasure_due || self.has_changes()).then(|| {
            let is_erasure = std::mem::take(&mut self.is_erasure_due);
            Box::new(CopyWrite { writes_durable_end, sequence_bound, is_erasure, ..self.create_write(disk) })
        })
    }

    /// Returns the write that is due without a commit.
    pub fn start_write(&mut self, disk: &Arc<dyn Disk>) -> Option<Box<CopyWrite>> {
        let is_due = self.has_unwritten_items() || !self.stale_ranges.is_empty() && !self.is_zeroing_deferred;
        (is_due && !self.is_writing).then(|| Box::new(self.create_write(disk)))
    }

    /// Takes the end of an attempt to commit, with `log_end` if it has succeeded.
    pub fn finish_commit(&mut self, write: Option<Box<CopyWrite>>, log_end: Option<LogPosition>) {
        if log_end.is_some() {
            self.paused_tangles.clear();
        }
        write.into_iter().for_each(|write| self.finish_write(*write, log_end));
    }

    /// Takes `write` back after its job, and the end of the log if it had a commit that succeeded.
    pub fn finish_write(&mut self, write: CopyWrite, log_end: Option<LogPosition>) {
        (self.is_writing, self.is_name_durable) = (false, write.is_name_durable);
        self.is_zeroing_deferred = !write.is_zeroed;
        self.is_erasure_due |= write.is_erasure && !write.is_zeroed;
        if write.is_written && write.writes_durable_end {
            self.durable_end = log_end;
        }
        self.sequence_bound = write.sequence_bound.filter(|_| write.is_written).unwrap_or(self.sequence_bound);
        let ranges = if write.is_zeroed { &mut self.free_ranges } else { &mut self.stale_ranges };
        write.stale_ranges.into_iter().for_each(|range| ranges.insert_range(range));
        for NewRecord { key, payload, offset, .. } in write.records.into_iter().filter(|_| !write.is_written) {
            self.replace_record((key, offset..offset + (HEAD_BYTES + payload.len()) as u64));
            self.pause_tangle(key.tangle);
        }
    }

    fn has_changes(&self) -> bool {
        self.has_unwritten_items() || !self.stale_ranges.is_empty()
    }

    fn queue_post(&mut self, linked_posts: Vec<Post>, post: &Post) {
        let (tangle, id) = (post.tangle(), post.id());
        let is_due = self.due_posts.get(&tangle).is_some_and(|posts| posts.contains(&id));
        // A post that a repair inserts again carries no slices.
        if !is_due || self.is_copied(&tangle, id) {
            return;
        }
        let mut items = vec![(Item::Header, encode_header(linked_posts, post))];
        items.extend(has_erasable_body(post).then(|| (Item::Body, post.body().bytes_or_empty().clone())));
        items.extend(post.slices().iter().map(|slice| (Item::Slice(slice.id().0), slice.encoded().clone())));
        let item_count = items.len();
        for (item, payload) in items {
            self.queue_item(Key { tangle, post: id, item }, item_count, payload);
        }
        if post.body().get_parts_root().is_none() || !post.slices().is_empty() {
            self.finish_due_post(&tangle, id);
        }
    }

    fn create_write(&mut self, disk: &Arc<dyn Disk>) -> CopyWrite {
        let stale_ranges = self.stale_ranges.take_ranges();
        self.used_length = self.free_ranges.take_range_before(self.used_length).unwrap_or(self.used_length);
        let mut records = Vec::new();
        for (key, item_count, payload) in std::mem::take(&mut self.unwritten_items) {
            let length = (HEAD_BYTES + payload.len()) as u64;
            let offset = self.free_ranges.take_first_fit(length).unwrap_or(self.used_length);
            self.used_length = self.used_length.max(offset + length);
            self.insert_record(key, offset..offset + length);
            records.push(NewRecord { key, item_count, payload, offset });
        }
        self.is_writing = true;
        CopyWrite {
            disk: disk.clone(),
            stale_ranges,
            is_erasure: false,
            records,
            used_length: if self.tangles.is_empty() { FIRST_OFFSET } else { self.used_length },
            writes_durable_end: false,
            sequence_bound: None,
            is_name_durable: self.is_name_durable,
            is_zeroed: false,
            is_written: false,
        }
    }

    fn is_copied(&self, tangle: &TangleId, post: PostId) -> bool {
        self.tangles.get(tangle).is_some_and(|copies| copies.records.iterate_post_records(post).next().is_some())
    }

    fn insert_record(&mut self, key: Key, range: Range<u64>) {
        if let Some(previous) =
            self.tangles.entry(key.tangle).or_default().records.insert_record(key.post, key.item, range)
        {
            self.stale_ranges.insert_range(previous);
        }
    }

    fn release_items(&mut self, tangle: &TangleId, post: PostId, first_item: Item) {
        self.unwritten_items.retain(|(key, ..)| truncate_id(key.post) != truncate_id(post) || key.item < first_item);
        for &item in self.list_items(tangle, post).range(first_item..).rev() {
            self.release_record(Key { tangle: *tangle, post, item });
        }
    }

    fn release_record(&mut self, key: Key) {
        let Some(copies) = self.tangles.get_mut(&key.tangle) else { return };
        if let Some(range) = copies.records.remove_record(key.post, key.item) {
            self.stale_ranges.insert_range(range);
            self.is_zeroing_deferred = false;
        }
        if copies.records.is_empty() {
            self.tangles.remove(&key.tangle);
        }
    }
}
