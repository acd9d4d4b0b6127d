//! Reads and stores the retained bytes that one relay offers to another. They stay withheld on both.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{BodyDigest, Change, ChangeKind, Graph, PostId, SliceId, TangleId};

use super::expiry::Suspension;
use super::inherited_periods::CarriedPeriod;
use super::parts::PostWithParts;
use super::state::{EntryState, contains_slice};
use crate::index::schema::Table;
use crate::serialization::encode_value;
use crate::{Result, Source, Store, StoreEvent};

/// What a relay retains of one message or edit.
#[derive(Clone, Serialize, Deserialize)]
pub struct RetainedEntry {
    post: PostId,
    /// `post`, or the message that it edits.
    pub(super) message: PostId,
    /// The changes that the receiver needs to judge the copy.
    pub(super) changes: Vec<PostId>,
    /// `None` if it has ended.
    period: Option<CarriedPeriod>,
    /// The retained slices. A body counts as [`SliceId::COMMON`].
    slice_ids: Vec<SliceId>,
    /// The body or the encoded slices that the receiver has requested.
    contents: Vec<Bytes>,
}

impl RetainedEntry {
    /// Returns an upper bound of its encoded size.
    pub fn estimate_bytes(&self) -> usize {
        let content_bytes: usize = self.contents.iter().map(|content| content.len() + 4).sum();
        256 + size_of_val(&self.changes[..]) + size_of_val(&self.slice_ids[..]) + content_bytes
    }
}

/// Leaves out the contents, which no log file may keep.
impl std::fmt::Debug for RetainedEntry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let mut fields = formatter.debug_struct("RetainedEntry");
        fields.field("post", &self.post).field("period", &self.period).finish_non_exhaustive()
    }
}

/// The receiver's answer to a [`RetainedEntry`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetainedAnswer {
    /// It has the bytes, or refuses them because their period has ended.
    Complete,
    /// It lacks these of the offered slices.
    Request(Vec<SliceId>),
    /// It lacks the post, a change or a signer's identity log, or cannot write. The sender repeats the offer.
    Deferred,
}

/// The entries whose retained bytes other relays may lack. `None` unless they are tracked.
#[derive(Default)]
pub(super) struct ChangedEntries(Option<BTreeMap<TangleId, BTreeSet<u32>>>);

impl ChangedEntries {
    pub fn add_entries(&mut self, tangle: &TangleId, indexes: &[u32]) {
        if let Some(entries) = self.0.as_mut().filter(|_| !indexes.is_empty()) {
            entries.entry(*tangle).or_default().extend(indexes);
        }
    }
}

impl EntryState {
    fn list_retained_slices(&self) -> Vec<SliceId> {
        match self.root {
            _ if !self.has_withheld_bytes() => Vec::new(),
            Some(_) => self.slice_ids.iter().copied().map(SliceId).collect(),
            None => vec![SliceId::COMMON],
        }
    }

    /// Tells whether the entry has bytes that are served, so that it can get no marker.
    fn is_served(&self) -> bool {
        !self.is_withheld && self.has_erasable_bytes()
    }

    /// Tells whether the slice `id` is absent, and would be withheld if it were stored.
    fn lacks_slice(&self, id: SliceId) -> bool {
        match self.root {
            _ if self.is_served() => false,
            Some(root) => !contains_slice(&self.slice_ids, &root, id),
            None => id == SliceId::COMMON && self.body.is_detached(),
        }
    }
}

impl Store {
    /// Makes the store record what [`take_changed_retained_entries`](Self::take_changed_retained_entries) returns.
    pub fn track_retained_entries(&mut self) {
        self.content.changed_entries.0.get_or_insert_default();
    }

    /// Returns the entries that have become withheld, or whose expiry was found suspended, since the last call.
    pub fn take_changed_retained_entries(&mut self) -> BTreeMap<TangleId, BTreeSet<u32>> {
        self.content.changed_entries.0.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Counts those of the entries `indexes` as changed that may be withheld.
    pub fn report_withheld_entries(&mut self, tangle: &TangleId, indexes: &[u32]) {
        let end_index = self.get_indexed(tangle).map_or(0, |indexed| indexed.withheld_end_index);
        let indexes = Vec::from_iter(indexes.iter().copied().filter(|index| *index < end_index));
        self.content.changed_entries.add_entries(tangle, &indexes);
    }

    /// Tells whether `take_changed_retained_entries` may yet return entries of `tangle` for its committed changes.
    pub fn has_unreported_retained_entries(&self, tangle: &TangleId) -> bool {
        self.has_unapplied_changes(tangle)
            || self.content.changed_entries.0.as_ref().is_some_and(|entries| entries.contains_key(tangle))
    }

    /// Returns false, without any read, if `tangle` has no committed edit, deletion or other change.
    pub fn may_have_changes(&self, tangle: &TangleId) -> bool {
        self.get_indexed(tangle).is_some_and(|indexed| indexed.merge_end_index > 0)
    }

    /// Returns false, without any read, if no committed entry of `tangle` has been withheld.
    pub fn may_have_withheld_entries(&self, tangle: &TangleId) -> bool {
        self.get_indexed(tangle).is_some_and(|indexed| indexed.withheld_end_index > 0)
    }

    /// Lists the entries of `tangle` that may have retained bytes.
    pub fn list_withheld_entries(&mut self, tangle: &TangleId) -> Result<BTreeSet<u32>> {
        self.apply_changes(tangle)?;
        let end_index = self.get_indexed(tangle).map_or(0, |indexed| indexed.withheld_end_index);
        self.read_content(tangle, move |reader| {
            // An entry that release 90e0eba8 withheld in part has only a demand.
            let mut indexes = reader.list_latest_blobs(Table::Demands, 0..=end_index)?;
            indexes.append(&mut reader.list_latest_blobs(Table::Withheld, 0..=u32::MAX)?);
            Ok(indexes)
        })
    }

    /// Describes the retained bytes of entry `index`, if it has any. The result contains the slices `requested_ids`: at
    /// least one, and then up to `max_bytes`.
    pub fn read_retained_entry(
        &mut self,
        tangle: &TangleId,
        index: u32,
        (requested_ids, max_bytes): (&[SliceId], usize),
    ) -> Result<Option<RetainedEntry>> {
        let Some(state) = self.read_state(tangle, index)? else { return Ok(None) };
        let slice_ids = state.list_retained_slices();
        if slice_ids.is_empty() {
            return Ok(None);
        }
        let ids = Vec::from_iter(requested_ids.iter().copied().filter(|id| slice_ids.binary_search(id).is_ok()));
        let Some(entry) = self.describe_retained_slices(tangle, index, (state.id, state.is_merge), slice_ids)? else {
            return Ok(None);
        };
        let contents = match state.root {
            _ if ids.is_empty() => Vec::new(),
            Some(root) => {
                let post = PostWithParts { index, id: state.id, root };
                let found = self.read_content(tangle, move |reader| reader.read_slices(&post, &ids, max_bytes))?;
                self.replace_lost_slices(tangle, &post, found.damaged_ids, None);
                found.slices.iter().map(|slice| slice.encoded().clone()).collect()
            }
            None => vec![state.body.bytes_or_empty().clone()],
        };
        Ok(Some(RetainedEntry { contents, ..entry }))
    }

    /// Like [`read_retained_entry`](Self::read_retained_entry), but reads neither the record of entry `index` nor its
    /// bytes. The result lists a superset of the retained slices, so [`RetainedAnswer::Complete`] covers all of those.
    pub fn describe_unreadable_entry(&mut self, tangle: &TangleId, index: u32) -> Result<Option<RetainedEntry>> {
        self.apply_changes(tangle)?;
        if index >= self.get_committed_log(tangle).len() {
            return Ok(None);
        }
        let (id, is_merge) = self
            .read_graph(tangle, |graph| (graph.get_id(index), !graph.is_content(index) && !graph.is_control(index)))?;
        let stored_ids = self.read_content(tangle, move |reader| reader.list_slices(&id))?;
        let slice_ids = match stored_ids.is_empty() {
            true => vec![SliceId::COMMON],
            false => stored_ids.into_iter().map(SliceId).collect(),
        };
        self.describe_retained_slices(tangle, index, (id, is_merge), slice_ids)
    }

    /// Returns an offer of `slice_ids` without contents, or `None` if entry `index` is an edit without a marker.
    fn describe_retained_slices(
        &mut self,
        tangle: &TangleId,
        index: u32,
        (post, is_merge): (PostId, bool),
        slice_ids: Vec<SliceId>,
    ) -> Result<Option<RetainedEntry>> {
        let Some(number) = self.tangles[tangle].number else { return Ok(None) };
        let Some(message_index) = self.find_withheld_message(tangle, index, is_merge)? else { return Ok(None) };
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, message_index)?;
        let (target, changes) = self.read_graph(tangle, |graph| {
            let changes = message.winners.iter().chain(&message.last_erasing_change);
            (graph.get_id(message_index), Vec::from_iter(changes.map(|change| graph.get_id(change.index))))
        })?;
        let period = self.periods().measure_message_period(number, &message);
        Ok(Some(RetainedEntry { post, message: target, changes, period, slice_ids, contents: Vec::new() }))
    }

    /// Stores the contents of `entry` that this relay lacks and may retain. The answer holds after the next commit.
    pub fn accept_retained_entry(&mut self, tangle: &TangleId, entry: &RetainedEntry) -> Result<RetainedAnswer> {
        let count = self.get_committed_log(tangle).len();
        let Some(number) = self.tangles.get(tangle).and_then(|state| state.number).filter(|_| count > 0) else {
            return Ok(RetainedAnswer::Deferred);
        };
        self.check_supply(tangle)?;
        let find_indexes = |graph: &Graph| {
            let ids = [&entry.post, &entry.message].into_iter().chain(&entry.changes);
            ids.map(|id| graph.get_index(id).filter(|index| *index < count)).collect::<Option<Vec<_>>>()
        };
        let indexes = self.read_graph(tangle, find_indexes)?.unwrap_or_default();
        let [index, _, ref sender_changes @ ..] = indexes[..] else { return Ok(RetainedAnswer::Deferred) };
        let Some(mut state) = self.read_state(tangle, index)? else { return Ok(RetainedAnswer::Deferred) };
        let mut lacking_ids = Vec::from_iter(entry.slice_ids.iter().copied().filter(|&id| state.lacks_slice(id)));
        let message_index = self.find_messages(tangle, &[entry.message])?.pop_first();
        let Some(message_index) = message_index.filter(|_| !lacking_ids.is_empty()) else {
            return Ok(RetainedAnswer::Complete);
        };
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, message_index)?;
        // An edit of version 0.1 names its target only in the body that is lacking here.
        let is_unlinked = !message.indexes.contains(&index);
        let may_be_edit = state.is_merge
            && state.root.is_none()
            && self.read_graph(tangle, |graph| graph.get_author(index).0 == message.author)?;
        let is_edit = |body: &Bytes| {
            Change::decode(index, body)
                .is_some_and(|(edit, target)| (edit.kind, target) == (ChangeKind::Edit, entry.message))
        };
        if message.last_erasing_change.is_none()
            || (is_unlinked && !(may_be_edit && entry.contents.iter().all(is_edit)))
        {
            return Ok(RetainedAnswer::Complete);
        }
        let period = self.periods().localize_period(entry.period);
        // A restore needs the copy even if this relay's setting would end its period.
        let is_exempt =
            period.is_none() && entry.period.is_some() && self.content.retained_requests.contains(tangle, &message);
        if !is_exempt && (period.is_none() || self.periods().have_periods_ended(number, &message)) {
            match self.check_suspension(tangle, &message)? {
                Suspension::None => return Ok(RetainedAnswer::Complete),
                Suspension::Undecided => return Ok(RetainedAnswer::Deferred),
                Suspension::Suspended => {}
            }
        }
        self.check_not_erasing(tangle, &state)?;
        let blobs = verify_contents(&state, &entry.contents);
        lacking_ids.retain(|id| !blobs.contains_key(&id.0));
        if !blobs.is_empty() {
            if !is_exempt {
                self.periods().limit_periods(number, &message, sender_changes, period);
            }
            state.demand = (!message.is_banned()).then(|| state.demand.unwrap_or_default());
            self.put_retained_blobs(tangle, state, message_index, blobs);
            if is_unlinked {
                self.restart_changes(tangle);
            }
        }
        Ok(if lacking_ids.is_empty() { RetainedAnswer::Complete } else { RetainedAnswer::Request(lacking_ids) })
    }

    fn put_retained_blobs(
        &mut self,
        tangle: &TangleId,
        mut state: EntryState,
        message_index: u32,
        blobs: BTreeMap<u32, Bytes>,
    ) {
        let (index, source) = (state.index, Source::NONE);
        if !state.is_withheld && !state.is_served() {
            self.put_blobs(tangle, Table::Withheld, vec![(index, encode_value(&message_index).into())]);
        }
        state.slice_ids.extend(blobs.keys());
        let is_complete = state.root.is_none() || state.has_all_bytes();
        let is_requested = self.content.retained_requests.is_pending(tangle, index);
        self.content.retained_requests.record_supply(tangle, index, is_complete);
        match state.root {
            Some(_) => self.put_blobs(tangle, Table::Parts(state.id), blobs.into_iter().collect()),
            None => self.put_blobs(tangle, Table::Bodies, blobs.into_values().map(|body| (index, body)).collect()),
        }
        self.delete_blobs(
            tangle,
            Table::Demands,
            Vec::from_iter((state.has_retained_demand && is_complete).then_some(index)),
        );
        self.content.changed_entries.add_entries(tangle, &[index]);
        // A restored entry stays missing. Its restorer can fetch the bytes now, and a late edit can get its receipt.
        let concerns_readers = state.demand.is_some() || is_requested;
        self.put_demands(tangle, state.demand.map(|demand| (index, demand)));
        if concerns_readers || state.has_retained_demand {
            self.emit_after_commit(match state.root {
                Some(_) => StoreEvent::PartsCommitted { tangle: *tangle, index, source, concerns_readers },
                None => StoreEvent::BodiesCommitted { tangle: *tangle, indexes: vec![index], source },
            });
        }
    }
}

/// Returns, by slice ID, those of `contents` that are the signed bytes of the entry and that it lacks.
fn verify_contents(state: &EntryState, contents: &[Bytes]) -> BTreeMap<u32, Bytes> {
    let verify_content = |content: &Bytes| {
        let id = match state.root {
            Some(root) => root.verify_slice(content.clone())?.id(),
            None => (BodyDigest::from_bytes(content) == state.body.compute_digest()).then_some(SliceId::COMMON)?,
        };
        state.lacks_slice(id).then(|| (id.0, content.clone()))
    };
    contents.iter().filter_map(verify_content).collect()
}
