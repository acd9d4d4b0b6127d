//! What a repaired tangle remembers until its posts are back: the incomplete posts, and arrival sequence numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use tangle_core::{Post, PostId, Signature, TangleId, VerifiedPost};

use super::Store;
use super::stale_values::StaleValueRemoval;
use super::values::{Values, list_with_prefix};
use crate::disk::is_data_loss;
use crate::entry::{Entry, EntryDecoder, UNKNOWN_HINT, decode_payload, get_hint};
use crate::index::arrivals::ArrivalReader;
use crate::index::schema::{Extent, LOST_POSTS_PREFIX, RETIRED_SEQUENCE_PREFIX};
use crate::log::record::{Location, Record, TangleNumber};
use crate::log::sequences::UNTRACKED;
use crate::reader::{TangleReader, split_metadata};
use crate::salvage::RETIRED_FLAG;
use crate::serialization::encode_value;
use crate::{IncompletePost, Source, arrival_ids};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LostPosts {
    incomplete_posts: BTreeMap<PostId, IncompletePost>,
    /// The former arrival sequence number of each removed post.
    sequences: BTreeMap<Fingerprint, u64>,
    /// Completed posts that are not submitted yet. They stay in `incomplete_posts` until they are in the log.
    #[serde(skip)]
    completed_posts: Vec<Post>,
    /// The length of `sequences` in the stored value.
    #[serde(skip)]
    stored_sequence_count: usize,
    /// The length of `incomplete_posts` in the stored value.
    #[serde(skip)]
    stored_incomplete_count: usize,
}

/// The start of a post's ID, or of its signature if the ID may be damaged.
pub(super) type Fingerprint = [u8; 8];

pub(super) fn get_id_prefix(id: &PostId) -> Fingerprint {
    id.0.as_chunks().0[0]
}

fn get_signature_prefix(signature: &Signature) -> Fingerprint {
    signature.0.as_chunks().0[0]
}

impl TangleReader {
    /// Lists what recognizes the posts of a record whose head is damaged, by log index. Nothing verifies it,
    /// so it serves only to give returning posts their arrival sequence numbers.
    pub(super) fn guess_fingerprints(&self, extent: &Extent) -> io::Result<Vec<(u32, Fingerprint)>> {
        let Location { file, offset, length, .. } = extent.location;
        let record = match self.tree.get_disk().read_bytes(file.get_name(), offset.into(), length as usize) {
            Err(error) if is_data_loss(&error) => None,
            bytes => Record::decode_unchecked(bytes?, file, offset),
        };
        let record = record.filter(|record| Extent::from_record(record) == Some((self.number, *extent)));
        let Some((record, (_, entries))) = record.as_ref().zip(record.as_ref().and_then(split_metadata)) else {
            return Ok(Vec::new());
        };
        let (mut decoder, mut fingerprints) = (EntryDecoder::new(entries), Vec::new());
        for index in extent.get_range() {
            let Some(entry) = decoder.decode_entry(index) else { break };
            let signature = match &entry {
                Entry::Content(entry) => {
                    record.get_slot(entry.slot_index).and_then(|slot| decode_payload(&slot, false))
                }
                Entry::Control(_) => None,
            };
            let fingerprint = signature.map(|(signature, _)| get_signature_prefix(&signature));
            fingerprints
                .extend(fingerprint.or_else(|| entry.compute_id().as_ref().map(get_id_prefix)).map(|key| (index, key)));
        }
        Ok(fingerprints)
    }
}

fn build_key(tangle: TangleNumber) -> Vec<u8> {
    [LOST_POSTS_PREFIX, &tangle.0.to_be_bytes()].concat()
}

impl LostPosts {
    /// Looks up the arrival sequence numbers of the posts beyond the count of `reader`. `fingerprints` has their log
    /// indexes.
    pub fn read_sequences(
        arrivals: &ArrivalReader,
        reader: &TangleReader,
        fingerprints: &[(u32, Fingerprint)],
        is_truncated: bool,
        mut incomplete_posts: Vec<IncompletePost>,
    ) -> io::Result<Self> {
        let (mut runs, mut next_sequence) = (BTreeMap::new(), 0);
        while is_truncated && let Some((bucket, end)) = arrivals.read_bucket(next_sequence)? {
            for run in bucket.into_iter().filter(|run| run.tangle == reader.number) {
                let end = run.range.end.min(reader.indexed.truncations.get_limit(run.epoch));
                runs.extend((end > run.range.start.max(reader.indexed.count)).then_some((end, run)));
            }
            next_sequence = end;
        }
        let find_sequence = |index: u32| {
            let (_, run) = runs.range(index + 1..).next()?;
            Some(run.first_sequence + u64::from(index.checked_sub(run.range.start)?))
        };
        // A record that was lost before the index had it leaves a hole in the sequence, usually just before its child.
        let find_hole = |index: u32| {
            let (_, run) = runs.range(index + 1..).next()?;
            let sequence = run.first_sequence.checked_sub((run.range.start - index).into())?;
            let (others, _) = arrivals.read_bucket(sequence).ok()?.unwrap_or_default();
            (!others.iter().any(|run| run.get_sequences().contains(&sequence))).then_some(sequence)
        };
        let get_sequence = |index| find_sequence(index).or_else(|| find_hole(index)).unwrap_or(UNTRACKED);
        incomplete_posts.iter_mut().for_each(|post| post.assign_sequences(get_sequence));
        let mut sequences =
            BTreeMap::from_iter(fingerprints.iter().filter_map(|(index, key)| Some((*key, find_sequence(*index)?))));
        // The first removed number of each run, and the end of those numbers.
        let removed_ranges = BTreeMap::from_iter(runs.iter().map(|(end, run)| {
            let get_sequence = |index: u32| run.first_sequence + u64::from(index.saturating_sub(run.range.start));
            (get_sequence(reader.indexed.count), get_sequence(*end))
        }));
        if !removed_ranges.is_empty() {
            let is_removed = |(_, sequence): &(Fingerprint, u64)| {
                removed_ranges.range(..=sequence).next_back().is_some_and(|(_, end)| sequence < end)
            };
            let contents = arrival_ids::read_file(&*reader.tree.get_disk().disk)?;
            for ids in arrival_ids::decode_file(&contents).filter(|ids| ids.tangle == reader.id) {
                sequences.extend(ids.iterate_sequences().filter(is_removed));
            }
        }
        Ok(Self {
            sequences,
            incomplete_posts: incomplete_posts.into_iter().map(|post| (post.id(), post)).collect(),
            ..Self::default()
        })
    }

    fn record_stored_counts(&mut self) {
        (self.stored_sequence_count, self.stored_incomplete_count) =
            (self.sequences.len(), self.incomplete_posts.len());
    }

    /// Offers `posts` to the incomplete posts as their lost references. Returns whether any of those changed. Adds those
    /// of `posts` whose sequence numbers were retired to `retired_posts`.
    fn complete_posts(
        &mut self,
        tangle: TangleId,
        posts: &[VerifiedPost],
        retired_posts: &mut Vec<(PostId, u64)>,
    ) -> bool {
        let mut has_changed = false;
        let hints: BTreeSet<_> = posts.iter().map(|post| get_hint(&post.id())).chain([UNKNOWN_HINT]).collect();
        for incomplete in self.incomplete_posts.values_mut() {
            if !incomplete.iterate_hints().any(|hint| hints.contains(&hint)) || incomplete.build_post(tangle).is_some()
            {
                continue;
            }
            has_changed = true;
            for post in posts {
                let Some(sequence) = incomplete.add_candidate(post) else { continue };
                if let Some(completed) = incomplete.build_post(tangle) {
                    match sequence {
                        UNTRACKED => {}
                        RETIRED_FLAG.. => retired_posts.push((post.id(), sequence & !RETIRED_FLAG)),
                        _ => _ = self.sequences.insert(get_id_prefix(&post.id()), sequence),
                    }
                    self.completed_posts.push(completed);
                    break;
                }
            }
        }
        // This comes last, because an incomplete post that arrives with its lost parent has that one's number.
        for post in posts.iter().filter(|post| self.incomplete_posts.remove(&post.id()).is_some()) {
            self.completed_posts.retain(|completed| completed.id() != post.id());
            has_changed = true;
        }
        has_changed
    }
}

/// The lost posts of all tangles. Each change is also stored in their values.
pub(super) struct LostPostRecords<'a> {
    tangles: &'a mut BTreeMap<TangleNumber, LostPosts>,
    values: Values<'a>,
    stale_value_removal: &'a mut StaleValueRemoval,
}

impl LostPostRecords<'_> {
    /// Remembers the posts that are about to be truncated from the tangle's log.
    pub fn await_lost_posts(&mut self, tangle: TangleNumber, mut posts: LostPosts) {
        let lost = self.tangles.entry(tangle).or_default();
        lost.sequences.append(&mut posts.sequences);
        lost.incomplete_posts.append(&mut posts.incomplete_posts);
        self.save_lost_posts(tangle);
    }

    /// Takes note of `posts`, which are entering the log. Returns the former arrival sequence number of each, or
    /// nothing if the tangle has lost no posts.
    pub fn recognize_lost_posts(
        &mut self,
        tangle: TangleId,
        number: TangleNumber,
        posts: &[VerifiedPost],
    ) -> Vec<Option<u64>> {
        let Some(lost) = self.tangles.get_mut(&number) else { return Vec::new() };
        let mut retired_posts = Vec::new();
        let has_changed = lost.complete_posts(tangle, posts, &mut retired_posts);
        let take_sequence = |post: &VerifiedPost| {
            let by_id = lost.sequences.remove(&get_id_prefix(&post.id()));
            by_id.or(lost.sequences.remove(&get_signature_prefix(&post.signature())))
        };
        let sequences = posts.iter().map(take_sequence).collect();
        // A stored number whose post is back is harmless, so the value is rewritten only when it halves.
        if has_changed || lost.sequences.len() * 2 < lost.stored_sequence_count {
            self.save_lost_posts(number);
        }
        for (id, sequence) in retired_posts {
            self.values.put_value(&[RETIRED_SEQUENCE_PREFIX, &id.0, &sequence.to_be_bytes()].concat(), vec![1]);
        }
        sequences
    }

    pub fn discard_incomplete_posts(&mut self, tangle: TangleNumber, ids: &[PostId]) {
        if let Some(lost) = self.tangles.get_mut(&tangle) {
            ids.iter().for_each(|id| _ = lost.incomplete_posts.remove(id));
            lost.completed_posts.retain(|post| lost.incomplete_posts.contains_key(&post.id()));
            self.save_lost_posts(tangle);
        }
    }

    pub fn forget_lost_posts(&mut self, tangle: TangleNumber) {
        if self.tangles.remove(&tangle).is_some_and(|lost| lost.stored_incomplete_count > 0) {
            self.stale_value_removal.request_removal(&mut self.values);
        }
        self.values.delete_value(&build_key(tangle));
    }

    /// Takes the stored sequence numbers of the lost posts of the dropped `tangle`.
    pub fn take_lost_sequences(&mut self, tangle: TangleNumber) -> BTreeMap<Fingerprint, u64> {
        let mut lost: LostPosts = self.values.decode_value(&build_key(tangle)).unwrap_or_default();
        lost.record_stored_counts();
        let sequences = std::mem::take(&mut lost.sequences);
        self.tangles.insert(tangle, lost);
        self.forget_lost_posts(tangle);
        sequences
    }

    fn save_lost_posts(&mut self, tangle: TangleNumber) {
        let lost = self.tangles.entry(tangle).or_default();
        if lost.incomplete_posts.is_empty() && lost.sequences.is_empty() {
            return self.forget_lost_posts(tangle);
        }
        let has_removed_post = lost.incomplete_posts.len() < lost.stored_incomplete_count;
        lost.record_stored_counts();
        let value = encode_value(lost);
        self.values.put_value(&build_key(tangle), value);
        if has_removed_post {
            self.stale_value_removal.request_removal(&mut self.values);
        }
    }
}

impl Store {
    pub(super) fn lost_post_records(&mut self) -> LostPostRecords<'_> {
        LostPostRecords {
            tangles: &mut self.lost_posts,
            values: Values { index: &self.index, commits: &mut self.commits },
            stale_value_removal: &mut self.maintenance.stale_value_removal,
        }
    }

    /// Lists the stored posts that name a post that damage took. Each returns to the log after that post does.
    pub fn list_incomplete_posts(&self, tangle: &TangleId) -> Vec<&IncompletePost> {
        let lost = self.tangles.get(tangle).and_then(|state| self.lost_posts.get(&state.number?));
        lost.into_iter().flat_map(|lost| lost.incomplete_posts.values()).collect()
    }

    /// Lists the arrival sequence numbers that are kept for the posts that a repair removed, by ID prefix. For a post in a
    /// record with a damaged head, the prefix may be that of its signature.
    pub fn list_lost_sequences(&self, tangle: &TangleId) -> BTreeMap<[u8; 8], u64> {
        let lost = self.tangles.get(tangle).and_then(|state| self.lost_posts.get(&state.number?));
        lost.map(|lost| lost.sequences.clone()).unwrap_or_default()
    }

    /// Gives new arrival sequence numbers to the posts above `after_sequence` that a repair removed and that are not
    /// back yet. A consumer of `list_arrivals` calls it first, or it would pass their numbers and never see them.
    /// Returns the retired numbers by tangle, each with its post's prefix as in
    /// [`list_lost_sequences`](Self::list_lost_sequences), or `None` if only an incomplete post names it.
    pub fn renumber_lost_posts(&mut self, after_sequence: u64) -> BTreeMap<TangleId, Vec<(Option<Fingerprint>, u64)>> {
        let mut tangles = BTreeMap::new();
        for number in self.lost_posts.keys().copied().collect::<Vec<_>>() {
            let lost = self.lost_posts.entry(number).or_default();
            let named = lost.sequences.extract_if(.., |_, sequence| *sequence > after_sequence);
            let unnamed = lost.incomplete_posts.values_mut().flat_map(|post| post.retire_sequences(after_sequence));
            let named = named.map(|(prefix, sequence)| (Some(prefix), sequence));
            let retired = Vec::from_iter(named.chain(unnamed.map(|sequence| (None, sequence))));
            if !retired.is_empty() {
                self.lost_post_records().save_lost_posts(number);
                tangles.extend(self.find_tangle_id(number).map(|tangle| (tangle, retired)));
            }
        }
        tangles
    }

    /// Tells whether a consumer must wait for the next commit, because a crash could restore retired numbers.
    pub fn is_renumbering_uncommitted(&self) -> bool {
        list_with_prefix(&self.commits.values, LOST_POSTS_PREFIX).next().is_some()
    }

    /// Lists the numbers of the returned post `id` that [`renumber_lost_posts`](Self::renumber_lost_posts) has reported
    /// without a prefix.
    pub fn list_retired_sequences(&self, id: &PostId) -> Vec<u64> {
        let values = self.list_values(&[RETIRED_SEQUENCE_PREFIX, &id.0].concat()).into_iter();
        values.filter_map(|(key, _)| key.last_chunk().copied().map(u64::from_be_bytes)).collect()
    }

    pub(super) fn load_lost_posts(&mut self) {
        let decode_value = |(key, value): (&[u8], &[u8])| {
            let number = TangleNumber(u32::from_be_bytes(*key.last_chunk()?));
            let (mut lost, tangle): (LostPosts, _) = (postcard::from_bytes(value).ok()?, self.find_tangle_id(number)?);
            lost.completed_posts = lost.incomplete_posts.values().filter_map(|post| post.build_post(tangle)).collect();
            lost.record_stored_counts();
            Some((number, lost))
        };
        self.lost_posts = self.list_values(LOST_POSTS_PREFIX).into_iter().filter_map(decode_value).collect();
    }

    /// Remembers the `sequences` of posts that the recovery has not found. The store may have lost all of `tangle`.
    pub(super) fn await_unindexed_posts(&mut self, tangle: &TangleId, sequences: BTreeMap<Fingerprint, u64>) {
        let number = self.tangles.get(tangle).and_then(|state| state.number);
        let number = number.unwrap_or_else(|| self.begin_write(tangle));
        self.lost_post_records().await_lost_posts(number, LostPosts { sequences, ..LostPosts::default() });
    }

    /// Submits the completed posts. It is called outside the ingest path, which completes them.
    pub(super) fn submit_completed_posts(&mut self) {
        let with_posts = self.lost_posts.iter().filter(|(_, lost)| !lost.completed_posts.is_empty());
        for (number, posts) in
            with_posts.map(|(number, lost)| (*number, lost.completed_posts.clone())).collect::<Vec<_>>()
        {
            if self.find_tangle_id(number).is_some_and(|tangle| self.submit(tangle, posts, Source::NONE).is_ok()) {
                self.lost_posts.entry(number).and_modify(|lost| lost.completed_posts.clear());
            }
        }
    }
}
