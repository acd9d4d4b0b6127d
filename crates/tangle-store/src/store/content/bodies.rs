//! Finds the entries that lack bytes, and stores the bodies and parts that peers supply for them.

use std::io;

use bytes::Bytes;
use tangle_core::{BodyDigest, ChangeBody, PartSlice, PartsRoot, PostBody, PostId, TangleId};

use super::bans::RetainedReader;
use super::expiry::Suspension;
use super::state::{Demand, EntryState};
use crate::index::schema::Table;
use crate::reader::TangleReader;
use crate::{Result, Source, Store, StoreError, StoreEvent};

/// A log entry that lacks its body or some of its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingBody {
    pub index: u32,
    pub id: PostId,
    pub digest: BodyDigest,
    /// Present if parts are missing, and not the body.
    pub parts: Option<PartsRoot>,
    pub lacks_only_on_demand_parts: bool,
    /// Whether the store asks for the copies that others retain.
    pub includes_retained: bool,
    /// Whether it does so for the on-demand parts, even if not for the text.
    pub includes_retained_files: bool,
    /// For an entry that another device has restored: the last deletion or removal. A peer that lacks that change must not
    /// supply the bytes, since it has never withheld them. With `includes_retained`, it marks the request of a
    /// [`RetainedReader::Holder`].
    pub erasure: Option<PostId>,
}

/// Verified bodies or parts that the store needs. It is valid until the next other call that changes their entries.
#[must_use]
pub struct Supply {
    pub(super) tangle: TangleId,
    pub(super) content: SuppliedContent,
}

pub(super) enum SuppliedContent {
    Bodies(Vec<(EntryState, Bytes)>),
    Slices(Box<EntryState>, Vec<PartSlice>),
}

impl Supply {
    pub fn count_bytes(&self) -> u64 {
        match &self.content {
            SuppliedContent::Bodies(bodies) => bodies.iter().map(|(_, body)| body.len() as u64).sum(),
            SuppliedContent::Slices(_, slices) => slices.iter().map(|slice| slice.encoded().len() as u64).sum(),
        }
    }

    /// Tells whether it ends the withholding of an entry. Its source may then still withhold its own copy.
    pub fn is_release(&self) -> bool {
        match &self.content {
            SuppliedContent::Bodies(bodies) => bodies.iter().any(|(state, _)| state.awaits_lift()),
            SuppliedContent::Slices(state, slices) => state.awaits_lift() && !state.is_withheld_supply(slices),
        }
    }
}

impl TangleReader {
    /// Yields the entries below `end_index` that lack bytes and are not banned, newest first.
    pub(super) fn scan_missing_indexes(&self, end_index: u32) -> impl Iterator<Item = io::Result<u32>> {
        let end_index = end_index.min(self.indexed.missing_end_index.get().unwrap_or(u32::MAX));
        let tree = (self.indexed.has_detached_entries && end_index > 0).then(|| self.tree.pin_version());
        let ranges = self.indexed.complete_ranges.borrow().clone().into_unknown_ranges(end_index);
        let rows = tree.map(|tree| {
            ranges.flat_map(move |range| Table::Missing.scan_range(&tree, self.number, !(range.end - 1)..=!range.start))
        });
        let get_live_index =
            |(key, epoch): (u32, u32)| Some(!key).filter(|index| *index < self.indexed.truncations.get_limit(epoch));
        let mut durable =
            rows.into_iter().flatten().filter_map(move |row| row.map(get_live_index).transpose()).peekable();
        let demands = self
            .pending_blobs
            .iter()
            .flat_map(move |blobs| blobs.range((Table::Demands, 0)..(Table::Demands, end_index)).rev());
        let mut pending = demands.filter(|(_, (blob, _))| blob.is_some()).map(|((_, index), _)| *index).peekable();
        std::iter::from_fn(move || {
            // An unread row may be newer than every pending demand.
            let Ok(durable_index) = durable.peek().map(|index| index.as_ref().copied()).transpose() else {
                return durable.next();
            };
            match pending.next_if(|index| Some(*index) >= durable_index) {
                Some(index) if Some(index) != durable_index => Some(Ok(index)),
                _ => durable.next(),
            }
        })
    }

    pub(super) fn is_missing(&self, index: u32) -> io::Result<bool> {
        if !self.indexed.has_detached_entries || self.indexed.missing_end_index.get().is_some_and(|end| end <= index) {
            return Ok(false);
        }
        let epoch = Table::Missing.get_row(&self.tree.pin_version(), self.number, !index)?;
        Ok(epoch.is_some_and(|epoch| index < self.indexed.truncations.get_limit(epoch)))
    }
}

impl Store {
    /// Returns false, without any read, if the tangle is known to lack no body and no part.
    pub fn may_lack_bodies(&self, tangle: &TangleId) -> bool {
        self.get_indexed(tangle)
            .is_some_and(|indexed| indexed.has_detached_entries && indexed.missing_end_index.get() != Some(0))
    }

    /// Lists up to `max_count` durable entries below `end_index` that lack bytes and are not banned, newest first.
    pub fn list_missing_bodies(
        &mut self,
        tangle: &TangleId,
        end_index: u32,
        max_count: usize,
    ) -> Result<Vec<MissingBody>> {
        self.list_missing_bodies_in(tangle, 0..end_index, max_count)
    }

    /// Like [`list_missing_bodies`](Self::list_missing_bodies), but reads no entry outside `range`.
    pub fn list_missing_bodies_in(
        &mut self,
        tangle: &TangleId,
        range: std::ops::Range<u32>,
        max_count: usize,
    ) -> Result<Vec<MissingBody>> {
        let mut end_index = range.end;
        let (own_identity, mut missing) = (self.own_identity, Vec::new());
        self.apply_changes(tangle)?;
        while missing.is_empty() && self.load_newest_missing_body(tangle, u32::MAX)?.is_some() {
            let scan = move |reader: &TangleReader| reader.scan_missing_indexes(end_index).take(max_count).collect();
            let mut indexes: Vec<u32> = self.read_content(tangle, scan)?;
            self.remember_complete_ranges(tangle, end_index, &indexes, indexes.len() < max_count);
            indexes.retain(|index| *index >= range.start);
            let Some(&oldest_index) = indexes.last() else { break };
            let mut complete_indexes = Vec::new();
            for state in self.read_states(tangle, indexes, usize::MAX)?.into_iter().rev() {
                let first_slice = state.list_missing_slices(own_identity).first().copied();
                if first_slice.is_none() && !state.needs_body() {
                    // A repair or a rebuilt index has brought back a fulfilled demand.
                    complete_indexes
                        .extend((state.demand.is_some() || state.has_retained_demand).then_some(state.index));
                    continue;
                }
                let is_on_demand = |(root, id): (PartsRoot, tangle_core::SliceId)| {
                    root.get_on_demand_indexes().contains(&id.get_first_index())
                };
                let includes_retained =
                    state.is_restored_here() || state.has_retained_demand || self.is_restored_edit(tangle, &state)?;
                missing.push(MissingBody {
                    index: state.index,
                    id: state.id,
                    digest: state.body.compute_digest(),
                    parts: state.root,
                    lacks_only_on_demand_parts: state.root.zip(first_slice).is_some_and(is_on_demand),
                    includes_retained,
                    includes_retained_files: includes_retained || state.awaits_withheld_files(),
                    erasure: self.find_required_erasure(tangle, &state, includes_retained)?,
                });
            }
            self.delete_blobs(tangle, Table::Demands, complete_indexes);
            end_index = oldest_index;
        }
        Ok(missing)
    }

    /// Returns [`MissingBody::erasure`].
    fn find_required_erasure(
        &mut self,
        tangle: &TangleId,
        state: &EntryState,
        includes_retained: bool,
    ) -> Result<Option<PostId>> {
        if !includes_retained && !state.is_banned() {
            return Ok(self.read_lift(tangle, state)?.erasure);
        }
        let is_for_restore =
            !state.has_retained_demand || self.content.retained_requests.is_pending(tangle, state.index);
        if self.own_identity.is_none() || is_for_restore {
            return Ok(None);
        }
        let Some(message_index) = self.find_withheld_message(tangle, state.index, state.is_merge)? else {
            return Ok(None);
        };
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, message_index)?;
        self.read_graph(tangle, |graph| message.get_lift(graph).erasure)
    }

    /// Tells whether this relay lacks an edit of a message that live keys have restored. Its signer may have lost its role
    /// before that restore, and then sends the text only as a retained copy.
    fn is_restored_edit(&mut self, tangle: &TangleId, state: &EntryState) -> Result<bool> {
        let edit = ChangeBody::decode(state.body.bytes_or_empty()).filter(|_| state.is_merge && !state.has_all_bytes());
        if let Some(edit) = edit.filter(|_| self.own_identity.is_none())
            && let Some(message_index) = self.find_messages(tangle, &[edit.target])?.pop_first()
        {
            self.index_changes(tangle)?;
            let message = self.read_message_state(tangle, message_index)?;
            return Ok(!message.restores.is_empty() && self.check_suspension(tangle, &message)? == Suspension::None);
        }
        Ok(false)
    }

    /// Returns the newest entry below `end_index` that lacks bytes and is not banned, without reading that entry.
    pub fn load_newest_missing_body(&mut self, tangle: &TangleId, end_index: u32) -> Result<Option<u32>> {
        if !self.may_lack_bodies(tangle) {
            return Ok(None);
        }
        let index =
            self.read_content(tangle, move |reader| reader.scan_missing_indexes(end_index).next().transpose())?;
        Ok(self.remember_newest_missing_body(tangle, end_index, index))
    }

    /// Like `load_newest_missing_body`, but is never parked: if it would be, it returns an upper bound.
    pub fn find_newest_missing_body(&self, tangle: &TangleId, end_index: u32) -> Result<Option<u32>> {
        let Some(reader) = self.may_lack_bodies(tangle).then(|| self.get_reader(tangle)).flatten() else {
            return Ok(None);
        };
        let reader = if crate::store::blocking::may_block() { reader } else { reader.without_blocking() };
        match reader.scan_missing_indexes(end_index).next().transpose() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                Ok(end_index.min(reader.indexed.missing_end_index.get().unwrap_or(reader.indexed.count)).checked_sub(1))
            }
            index => Ok(self.remember_newest_missing_body(tangle, end_index, index?)),
        }
    }

    fn remember_newest_missing_body(&self, tangle: &TangleId, end_index: u32, index: Option<u32>) -> Option<u32> {
        let indexed = self.get_indexed(tangle)?;
        self.remember_complete_ranges(tangle, end_index, index.as_slice(), index.is_none());
        if end_index >= indexed.missing_end_index.get().unwrap_or(indexed.count) {
            indexed.missing_end_index.set(Some(index.map_or(0, |index| index + 1)));
        }
        index
    }

    /// Takes the `missing_indexes` that a scan from `end_index` has just yielded, and whether it reached the log's start.
    fn remember_complete_ranges(&self, tangle: &TangleId, end_index: u32, missing_indexes: &[u32], is_exhausted: bool) {
        let Some(indexed) = self.get_indexed(tangle) else { return };
        let (mut ranges, mut end_index) = (indexed.complete_ranges.borrow_mut(), end_index.min(indexed.count));
        for &index in missing_indexes {
            ranges.insert_range(index + 1..end_index);
            end_index = index;
        }
        if is_exhausted {
            ranges.insert_range(0..end_index);
        }
    }

    /// Counts the entries that lack bytes and are not banned. It may wait for the disk, so a running node cannot call it.
    pub fn count_missing_bodies(&self, tangle: &TangleId) -> Result<u32> {
        let Some(reader) = self.get_reader(tangle) else { return Ok(0) };
        Ok(reader.scan_missing_indexes(u32::MAX).map(|index| index.map(|_| 1)).sum::<io::Result<u32>>()?)
    }

    /// Reads the bodies of the entries `indexes`, up to `max_bytes`, including the withheld ones that `reader` may fetch.
    pub fn read_retained_bodies(
        &mut self,
        tangle: &TangleId,
        indexes: &[u32],
        max_bytes: usize,
        reader: RetainedReader,
    ) -> Result<Vec<(u32, Bytes)>> {
        self.apply_changes(tangle)?;
        let mut bodies = Vec::new();
        for state in self.read_states(tangle, indexes.iter().copied(), max_bytes)? {
            if self.check_retained_fetch(tangle, &state, reader)?
                && let Some(body) = state.body.bytes()
            {
                bodies.push((state.index, body.clone()));
            }
        }
        Ok(bodies)
    }

    /// Selects those of `bodies`, by log index, that are the signed ones of durable entries which lack them.
    pub fn prepare_bodies(&mut self, tangle: &TangleId, mut bodies: Vec<(u32, Bytes)>) -> Result<Supply> {
        self.check_supply(tangle)?;
        let states = self.read_states(tangle, bodies.iter().map(|(index, _)| *index), usize::MAX)?;
        bodies.sort_by_key(|(index, _)| *index);
        let find_body = |state: EntryState| {
            let digest = state.needs_body().then(|| state.body.compute_digest())?;
            let candidates = &bodies[bodies.partition_point(|(index, _)| *index < state.index)..];
            let mut candidates = candidates.iter().take_while(|(index, _)| *index == state.index);
            let body = candidates.find(|(_, body)| BodyDigest::from_bytes(body) == digest)?.1.clone();
            Some((state, body))
        };
        let mut bodies = Vec::from_iter(states.into_iter().filter_map(find_body));
        for (state, _) in &mut bodies {
            self.check_not_erasing(tangle, state)?;
            state.lift = self.read_lift(tangle, state)?;
        }
        Ok(Supply { tangle: *tangle, content: SuppliedContent::Bodies(bodies) })
    }

    /// Prepares and stores `bodies`, and returns whether any was needed.
    pub fn put_bodies(&mut self, tangle: &TangleId, bodies: Vec<(u32, Bytes)>) -> Result<bool> {
        let supply = self.prepare_bodies(tangle, bodies)?;
        Ok(self.put_supply(supply, Source::NONE))
    }

    /// Returns false if `supply` is empty. Otherwise one [`StoreEvent::BodiesCommitted`] or
    /// [`StoreEvent::PartsCommitted`] follows.
    pub fn put_supply(&mut self, supply: Supply, source: Source) -> bool {
        let has_bytes = supply.count_bytes() > 0;
        match supply.content {
            _ if !has_bytes => {}
            SuppliedContent::Bodies(bodies) => self.queue_bodies(&supply.tangle, bodies, source),
            SuppliedContent::Slices(state, slices) => self.queue_slices(&supply.tangle, *state, slices, source),
        }
        has_bytes
    }

    /// Fails if the store accepts no bytes for `tangle` now.
    pub(super) fn check_supply(&mut self, tangle: &TangleId) -> Result<()> {
        self.check_capacity(false)?;
        if self.is_damaged(tangle) { Err(StoreError::Damaged { tangle: *tangle }) } else { self.apply_changes(tangle) }
    }

    fn queue_bodies(&mut self, tangle: &TangleId, bodies: Vec<(EntryState, Bytes)>, source: Source) {
        let list_indexes = |is_selected: fn(&EntryState, &Bytes) -> bool| {
            Vec::from_iter(bodies.iter().filter(|(state, body)| is_selected(state, body)).map(|(state, _)| state.index))
        };
        let absent = bodies.iter().filter(|(state, _)| state.body.is_detached());
        self.put_blobs(tangle, Table::Bodies, absent.map(|(state, body)| (state.index, body.clone())).collect());
        for (state, _) in &bodies {
            self.content.retained_requests.record_supply(tangle, state.index, true);
            if state.is_withheld && !state.is_banned() {
                self.lift_supplied_entry(tangle, &mut state.clone(), &[]);
            }
        }
        self.delete_blobs(
            tangle,
            Table::Demands,
            list_indexes(|state, _| state.demand.is_some() || state.has_retained_demand),
        );
        // Only a dishonest peer has passed on a clear body's header alone.
        let with_parts =
            list_indexes(|state, body| !state.is_banned() && PostBody::from(body.clone()).get_parts_root().is_some());
        self.put_demands(tangle, with_parts.iter().map(|&index| (index, Demand::default())));
        if !list_indexes(|state, body| state.is_merge && state.body.is_detached() && ChangeBody::decode(body).is_some())
            .is_empty()
        {
            self.restart_changes(tangle);
        }
        self.emit_after_commit(StoreEvent::BodiesCommitted {
            tangle: *tangle,
            indexes: list_indexes(|_, _| true),
            source,
        });
        if !with_parts.is_empty() {
            self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes: with_parts });
        }
    }
}
