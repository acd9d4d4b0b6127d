//! Stores and reads the slices of posts' parts.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use tangle_core::{IdentityId, PartSlice, PartsRoot, Post, PostId, SliceId, TangleId};

use super::bans::RetainedReader;
use super::bodies::{SuppliedContent, Supply};
use super::state::{Demand, EntryState, contains_slice, list_needed_slices};
use crate::index::schema::Table;
use crate::limits::MAX_CARRIED_SLICE_BYTES;
use crate::reader::TangleReader;
use crate::{Result, Source, Store, StoreEvent};

/// A log entry whose clear body names parts.
#[derive(Clone, Copy, Debug)]
pub struct PostWithParts {
    pub index: u32,
    pub id: PostId,
    pub root: PartsRoot,
}

/// Who gets a post, which decides the slices that travel with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Many readers at once. They get the common part.
    Everyone,
    /// A home's reader. It also gets its own addressed part.
    Reader(IdentityId),
    /// A relay, or a device of this identity, that may pass the post on. It gets all addressed parts.
    Carrier(Option<IdentityId>),
}

impl Audience {
    /// Returns an upper bound of the size of the slices that travel with a post.
    pub fn estimate_bytes(&self, root: &PartsRoot) -> usize {
        let sizes = self.list_slices(root).into_iter().map(|id| root.get_max_slice_bytes(id));
        sizes.sum::<u64>().min(MAX_CARRIED_SLICE_BYTES as u64) as usize
    }

    /// The most needed slices come first.
    fn list_slices(&self, root: &PartsRoot) -> Vec<SliceId> {
        match self {
            Self::Everyone => Vec::from_iter((root.common_bytes > 0).then_some(SliceId::COMMON)),
            Self::Reader(identity) => root.list_required_slices(Some(identity)),
            Self::Carrier(identity) => {
                let own_index = identity.and_then(|identity| root.get_addressed_index(&identity));
                let mut ids = root.list_required_slices(None);
                ids.sort_by_key(|id| {
                    *id != SliceId::COMMON && Some(*id) != own_index.map(|index| root.get_group(index))
                });
                ids
            }
        }
    }
}

/// The result of [`Store::read_slices`].
#[derive(Debug, Default)]
pub struct SliceAnswer {
    pub slices: Vec<PartSlice>,
    /// The first stored slice that may have parts after those that were looked at.
    pub next_available: Option<SliceId>,
}

/// The slices that one read of a post found, and the stored ones that are damaged.
#[derive(Default)]
pub(super) struct FoundSlices {
    pub slices: Vec<PartSlice>,
    pub damaged_ids: Vec<u32>,
    is_any_absent: bool,
    visited_count: usize,
}

impl FoundSlices {
    /// Returns the demand to put after this read of the entry with `state`.
    fn select_demand(&self, state: &EntryState, lacks_needed_slice: bool) -> Option<Demand> {
        // After damage a stored demand is put again, since it may be a fulfilled one that no fetch is working on.
        let is_needed = !self.damaged_ids.is_empty() || (lacks_needed_slice && state.demand.is_none());
        (is_needed && !state.is_withheld).then(|| state.demand.clone().unwrap_or_default())
    }
}

impl TangleReader {
    /// Reads those of the slices `ids` that are stored, at least one and then up to `max_bytes`.
    pub(super) fn read_slices(
        &self,
        post: &PostWithParts,
        ids: &[SliceId],
        max_bytes: usize,
    ) -> io::Result<FoundSlices> {
        let (mut found, mut byte_count) = (FoundSlices::default(), 0);
        for &id in ids {
            let slice = self.read_slice((&post.id, &post.root), id, &mut found.damaged_ids)?;
            byte_count += slice.as_ref().map_or(0, |slice| slice.encoded().len());
            if byte_count > max_bytes && !found.slices.is_empty() {
                break;
            }
            found.is_any_absent |= slice.is_none();
            found.slices.extend(slice);
            found.visited_count += 1;
        }
        Ok(found)
    }

    fn read_carried_slices(&self, post: &PostWithParts, audience: Audience) -> io::Result<FoundSlices> {
        let mut ids = audience.list_slices(&post.root);
        match audience {
            // A reader could otherwise write under an epoch that no home can ever sign a receipt for.
            Audience::Reader(_) if post.root.is_addressed && self.is_missing(post.index)? => ids.clear(),
            Audience::Carrier(_) if post.root.is_addressed => {
                let stored_ids = self.list_slices(&post.id)?;
                ids.retain(|id| stored_ids.contains(&id.0));
                let is_alone = |id: &SliceId| !stored_ids.contains(&post.root.get_group(id.get_first_index()).0);
                ids.extend(stored_ids.iter().copied().map(SliceId).filter(is_alone));
            }
            _ => {}
        }
        self.read_slices(post, &ids, MAX_CARRIED_SLICE_BYTES)
    }
}

impl Store {
    /// Reads part `part_index` of the committed entry `index`.
    pub fn read_part(&mut self, tangle: &TangleId, index: u32, part_index: u32) -> Result<Option<Bytes>> {
        let state = self.read_state(tangle, index)?.filter(|state| !state.is_withheld);
        Ok(self.read_parts_of(tangle, state, part_index..part_index + 1)?.pop())
    }

    /// Like [`read_part`](Self::read_part), but also reads a part that this store retains during a ban.
    pub fn read_retained_part(&mut self, tangle: &TangleId, index: u32, part_index: u32) -> Result<Option<Bytes>> {
        let state = self.read_state(tangle, index)?;
        Ok(self.read_parts_of(tangle, state, part_index..part_index + 1)?.pop())
    }

    /// Reads the parts `range` of the committed entry `index`, up to the first one that is absent.
    pub fn read_parts(&mut self, tangle: &TangleId, index: u32, range: Range<u32>) -> Result<Vec<Bytes>> {
        let state = self.read_state(tangle, index)?.filter(|state| !state.is_withheld);
        self.read_parts_of(tangle, state, range)
    }

    /// Counts the parts in `range` of the committed entry `index` that can be read.
    pub fn count_parts(&mut self, tangle: &TangleId, index: u32, range: Range<u32>) -> Result<usize> {
        let Some(EntryState { root: Some(root), slice_ids, is_withheld: false, .. }) =
            self.read_state(tangle, index)?
        else {
            return Ok(0);
        };
        let indexes = range.start..range.end.min(1 + root.extra_count);
        Ok(indexes.filter(|&index| contains_slice(&slice_ids, &root, root.get_smallest_slice(index))).count())
    }

    /// Tells whether the store has every part of the committed entry `index`, for all readers.
    pub fn has_all_parts(&mut self, tangle: &TangleId, index: u32) -> Result<bool> {
        let state = self.read_state(tangle, index)?;
        Ok(state.is_some_and(|state| !state.is_withheld && state.list_missing_slices(None).is_empty()))
    }

    /// Tells whether a deletion or a removal has erased entry `index`.
    pub fn is_entry_banned(&mut self, tangle: &TangleId, index: u32) -> Result<bool> {
        Ok(self.read_state(tangle, index)?.is_some_and(|state| state.is_banned()))
    }

    /// Lists, ascending, the slices of entry `index` that are yet to be fetched.
    pub fn list_missing_slices(&mut self, tangle: &TangleId, index: u32) -> Result<Vec<SliceId>> {
        let state = self.read_state(tangle, index)?;
        Ok(state.map_or(Vec::new(), |state| state.list_missing_slices(self.own_identity)))
    }

    /// Makes the on-demand parts `range` of entry `index` count as missing until they are stored, also after a restart.
    pub fn request_parts(&mut self, tangle: &TangleId, index: u32, range: Range<u32>) -> Result<()> {
        let Some(mut state) = self.read_state(tangle, index)?.filter(|state| !state.is_banned()) else { return Ok(()) };
        let missing_count = state.demand.as_ref().map_or(0, |_| state.list_missing_slices(self.own_identity).len());
        state.demand.get_or_insert_default().requested_parts.push(range);
        if state.list_missing_slices(self.own_identity).len() > missing_count {
            self.put_demands(tangle, state.demand.map(|demand| (index, demand)));
            self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes: vec![index] });
        }
        Ok(())
    }

    /// Reads, for each of `posts`, the stored slices that travel with it to `audience`. The posts ascend by index.
    pub fn read_carried_slices(
        &mut self,
        tangle: &TangleId,
        posts: &[PostWithParts],
        audience: Audience,
    ) -> Result<Vec<Vec<PartSlice>>> {
        if posts.is_empty() {
            return Ok(Vec::new());
        }
        self.apply_changes(tangle)?;
        posts.iter().try_for_each(|post| self.check_deferred_parts(tangle, post.index))?;
        let read_posts = posts.to_vec();
        let found: Vec<_> = self.read_content(tangle, move |reader| {
            let withheld = reader.list_withheld(&Vec::from_iter(read_posts.iter().map(|post| post.index)))?;
            let read = |post: &PostWithParts| match withheld.contains(&post.index) {
                true => Ok((FoundSlices::default(), false)),
                false => Ok((reader.read_carried_slices(post, audience)?, reader.is_missing(post.index)?)),
            };
            read_posts.iter().map(read).collect()
        })?;
        let finish = |(post, (found, is_missing)): (&PostWithParts, (FoundSlices, bool))| {
            let is_lost = !found.damaged_ids.is_empty() || found.is_any_absent;
            self.replace_lost_slices(tangle, post, found.damaged_ids, (is_lost && !is_missing).then(Demand::default));
            found.slices
        };
        Ok(posts.iter().zip(found).map(finish).collect())
    }

    /// Like [`read_posts`](Self::read_posts), but each post carries the slices that it would to a relay.
    pub fn read_posts_with_slices(
        &mut self,
        tangle: &TangleId,
        range: Range<u32>,
        max_bytes: usize,
    ) -> Result<Vec<Post>> {
        let (mut posts, mut byte_count) = (Vec::new(), 0);
        for (index, mut post) in range.clone().zip(self.read_posts(tangle, range, max_bytes)?) {
            if let Some(root) = post.body().get_parts_root().filter(|_| post.tangle() == *tangle) {
                let with_parts = [PostWithParts { index, id: post.id(), root }];
                post =
                    post.with_slices(self.read_carried_slices(tangle, &with_parts, Audience::Carrier(None))?.concat());
                byte_count += post.slices().iter().map(|slice| slice.encoded().len()).sum::<usize>();
            }
            posts.push(post);
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(posts)
    }

    /// Reads those of the ascending slices `ids` of entry `index` that are stored, at least one and then up to
    /// `max_bytes`. `retained_for` also gets withheld slices, if it may fetch them.
    pub fn read_slices(
        &mut self,
        tangle: &TangleId,
        (index, mut ids): (u32, Vec<SliceId>),
        max_bytes: usize,
        (audience, retained_for): (Audience, Option<RetainedReader>),
    ) -> Result<SliceAnswer> {
        let Some(state @ EntryState { id, root: Some(root), .. }) = self.read_state(tangle, index)? else {
            return Ok(SliceAnswer::default());
        };
        let is_incomplete_epoch =
            root.is_addressed && state.demand.is_some() && matches!(audience, Audience::Reader(_));
        let includes_retained =
            retained_for.map_or(Ok(false), |reader| self.check_retained_fetch(tangle, &state, reader))?;
        let is_denied = state.is_withheld && !includes_retained;
        let Some(&last_id) = ids.last().filter(|_| !is_incomplete_epoch && !is_denied) else {
            return Ok(SliceAnswer::default());
        };
        self.check_deferred_parts(tangle, index)?;
        let requested_count = ids.len();
        ids.retain(|&id| contains_slice(&state.slice_ids, &root, id));
        if root.is_addressed && self.own_identity.is_some() && ids.len() < requested_count {
            self.events.push_back(StoreEvent::PartsRequested { tangle: *tangle, index });
        }
        let (post, stored_ids) = (PostWithParts { index, id, root }, ids.clone());
        let found = self.read_content(tangle, move |reader| reader.read_slices(&post, &stored_ids, max_bytes))?;
        let demand = found.select_demand(&state, !state.list_missing_slices(self.own_identity).is_empty());
        let has_damage = !found.damaged_ids.is_empty();
        self.replace_lost_slices(tangle, &post, found.damaged_ids, demand);
        // Only a request makes the store tell the reader of the repaired slices of a withheld entry.
        if let Some(reader) = retained_for.filter(|_| has_damage && state.is_withheld)
            && let Some(state) = self.read_state(tangle, index)?
        {
            self.check_retained_fetch(tangle, &state, reader)?;
        }
        let later_id = state.slice_ids.range(last_id.0.saturating_add(1)..).next().copied().map(SliceId);
        Ok(SliceAnswer { slices: found.slices, next_available: ids.get(found.visited_count).copied().or(later_id) })
    }

    /// Selects those of the `encoded_slices` that belong to the durable entry `index`, and that the store lacks.
    pub fn prepare_slices(&mut self, tangle: &TangleId, index: u32, encoded_slices: Vec<Bytes>) -> Result<Supply> {
        self.check_supply(tangle)?;
        let state = self.read_state(tangle, index)?.filter(|state| !state.is_banned() || state.awaits_retained_bytes());
        let Some(mut state @ EntryState { root: Some(root), .. }) = state else {
            return Ok(Supply { tangle: *tangle, content: SuppliedContent::Bodies(Vec::new()) });
        };
        self.check_not_erasing(tangle, &state)?;
        let mut slices = Vec::from_iter(encoded_slices.into_iter().filter_map(|encoded| root.verify_slice(encoded)));
        let may_lift = !state.is_banned() && !state.is_withheld_supply(&slices);
        match state.get_first_needed_slice() {
            Some(id) if may_lift && !slices.iter().any(|slice| slice.id() == id) => slices.clear(),
            _ if may_lift && state.is_withheld => {
                slices.retain(|slice| !state.resupplied_ids.contains(&slice.id().0));
                state.lift = self.read_lift(tangle, &state)?;
            }
            _ => slices.retain(|slice| !contains_slice(&state.slice_ids, &root, slice.id())),
        }
        Ok(Supply { tangle: *tangle, content: SuppliedContent::Slices(Box::new(state), slices) })
    }

    /// Prepares and stores `slices` of the committed entry `index`, and returns whether any was needed.
    pub fn put_parts(&mut self, tangle: &TangleId, index: u32, slices: &[PartSlice], source: Source) -> Result<bool> {
        let supply =
            self.prepare_slices(tangle, index, slices.iter().map(|slice| slice.encoded().clone()).collect())?;
        Ok(self.put_supply(supply, source))
    }

    /// Reads what `queue_carried_slices` needs for `posts` and for the held posts that they may release.
    pub(in crate::store) fn prefetch_stored_slices(
        &mut self,
        tangle: &TangleId,
        posts: &[tangle_core::VerifiedPost],
    ) -> Result<()> {
        if self.get_indexed(tangle).is_none_or(|indexed| indexed.truncations.get_epoch() == 0) {
            return Ok(());
        }
        let held_posts = self.read_uncommitted_graph(tangle, tangle_core::Graph::list_held_posts)?;
        let with_parts = posts.iter().chain(&held_posts).filter(|post| post.body().get_parts_root().is_some());
        let ids = Vec::from_iter(with_parts.map(|post| post.id()));
        self.read_content(tangle, move |reader| ids.iter().try_for_each(|id| reader.list_slices(id).map(drop)))
    }

    /// Stores the slices that `post`, the new entry `index`, carries, and a demand for those that it lacks.
    pub(in crate::store) fn queue_carried_slices(&mut self, tangle: &TangleId, index: u32, post: &Post) {
        let Some(root) = post.body().get_parts_root().filter(|_| post.tangle() == *tangle) else { return };
        // Parts outlive the truncation of their post.
        self.forget_replacement(tangle, &post.id());
        let reader = self.get_reader(tangle).filter(|reader| reader.indexed.truncations.get_epoch() > 0);
        let mut ids =
            reader.and_then(|reader| reader.without_blocking().list_slices(&post.id()).ok()).unwrap_or_default();
        if self.own_identity.is_some() && !ids.is_empty() && !root.get_on_demand_indexes().is_empty() {
            // The sender of `post` may lack these slices, and requests them from a device only after a notice.
            let (source, concerns_readers) = (Source::NONE, false);
            self.emit_after_commit(StoreEvent::PartsCommitted { tangle: *tangle, index, source, concerns_readers });
        }
        self.put_new_slices(tangle, post.id(), post.slices(), &mut ids);
        let needed_ids = list_needed_slices(&root, self.own_identity, None);
        if !needed_ids.into_iter().all(|id| contains_slice(&ids, &root, id)) {
            self.put_demands(tangle, [(index, Demand::default())]);
        }
    }

    pub(super) fn queue_slices(
        &mut self,
        tangle: &TangleId,
        mut state: EntryState,
        slices: Vec<PartSlice>,
        source: Source,
    ) {
        let (index, has_common_part) = (state.index, slices.iter().any(|slice| slice.id() == SliceId::COMMON));
        let may_lift = !state.is_banned() && !state.is_withheld_supply(&slices);
        let is_first_supply = may_lift && state.get_first_needed_slice().is_some();
        self.put_new_slices(tangle, state.id, &slices, &mut state.slice_ids);
        if may_lift {
            self.lift_supplied_entry(tangle, &mut state, &Vec::from_iter(slices.iter().map(PartSlice::id)));
        }
        let is_complete = state.list_missing_slices(self.own_identity).is_empty();
        if is_complete && (state.demand.is_some() || state.has_retained_demand) {
            self.delete_blobs(tangle, Table::Demands, vec![index]);
        }
        if is_first_supply && !is_complete {
            // The other slices were refused until now, or did not count as missing.
            self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes: vec![index] });
        }
        let concerns_readers = match state.is_banned() {
            // A restoring device awaits each step.
            true => self.own_identity.is_none() && self.content.retained_requests.is_pending(tangle, index),
            false => !state.is_withheld && (is_complete || has_common_part),
        };
        self.content.retained_requests.record_supply(tangle, index, state.has_all_bytes());
        self.emit_after_commit(StoreEvent::PartsCommitted { tangle: *tangle, index, source, concerns_readers });
    }

    fn put_new_slices(&mut self, tangle: &TangleId, post: PostId, slices: &[PartSlice], ids: &mut BTreeSet<u32>) {
        let new_slices = slices.iter().filter(|slice| ids.insert(slice.id().0));
        self.put_blobs(
            tangle,
            Table::Parts(post),
            new_slices.map(|slice| (slice.id().0, slice.encoded().clone())).collect(),
        );
    }

    fn read_parts_of(&mut self, tangle: &TangleId, state: Option<EntryState>, range: Range<u32>) -> Result<Vec<Bytes>> {
        let Some(state @ EntryState { index, id, root: Some(root), .. }) = state else {
            return Ok(Vec::new());
        };
        if range == (0..1) && root.common_bytes == 0 {
            return Ok(vec![Bytes::new()]);
        }
        let range = range.start..range.end.min(1 + root.extra_count);
        let (post, ids) = (
            PostWithParts { index, id, root },
            Vec::from_iter(range.clone().map(|index| root.get_smallest_slice(index))),
        );
        let found = self.read_content(tangle, move |reader| reader.read_slices(&post, &ids, usize::MAX))?;
        let lacks_needed_slice = found.is_any_absent
            && (root.is_addressed || !self.may_have_evicted_texts(tangle))
            && !state.list_missing_slices(self.own_identity).is_empty();
        let demand = found.select_demand(&state, lacks_needed_slice);
        self.replace_lost_slices(tangle, &post, found.damaged_ids, demand);
        Ok(found.slices.iter().zip(range).map_while(|(slice, index)| slice.get_part(index)).collect())
    }
}
