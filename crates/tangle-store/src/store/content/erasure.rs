//! Removes bodies and parts from the disk. `bans` and `retention` decide which.

use bytes::Bytes;
use tangle_core::TangleId;

use super::state::EntryState;
use crate::entry::encode_payload;
use crate::index::Index;
use crate::index::schema::{ERASURE_PREFIX, Table};
use crate::log::record::TangleNumber;
use crate::maintenance::erasure::{Erased, Erasure, PendingErasures, erase_in_place};
use crate::reader::TangleReader;
use crate::serialization::encode_value;
use crate::store::maintenance::{MaintenanceTask, create_task};
use crate::store::values::list_with_prefix;
use crate::{Result, Store, StoreError};

/// Erasures that one maintenance task carries out.
const MAX_STEP_ERASURES: usize = 1024;

/// Each pending erasure is an empty value, whose key is this prefix and the encoded [`Erasure`].
fn build_erasure_prefix(tangle: TangleNumber) -> Vec<u8> {
    [ERASURE_PREFIX, &encode_value(&tangle)].concat()
}

pub(super) fn build_erasure_key(tangle: TangleNumber, erasure: Erasure) -> Vec<u8> {
    [build_erasure_prefix(tangle), encode_value(&erasure)].concat()
}

fn parse_erasure_key(key: &[u8]) -> Option<(TangleNumber, Erasure)> {
    postcard::from_bytes(key.strip_prefix(ERASURE_PREFIX)?).ok()
}

/// Returns the index of an entry without parts, with what stays of it after an erasure.
pub(super) fn encode_erased_blob(state: &EntryState) -> Option<(u32, Bytes)> {
    state.root.is_none().then(|| {
        let mut blob = Vec::new();
        encode_payload(&state.signature, &state.body.to_detached(), &mut blob);
        (state.index, blob.into())
    })
}

pub(super) fn get_erasure(state: &EntryState) -> Erasure {
    if state.root.is_some() { Erasure::Parts { post: state.id } } else { Erasure::Body { index: state.index } }
}

impl Index {
    pub(crate) fn list_durable_erasures(&self, tangle: TangleNumber) -> PendingErasures {
        let prefix = build_erasure_prefix(tangle);
        self.values.iterate_prefix(&prefix).filter_map(|(key, _)| Some(parse_erasure_key(key)?.1)).collect()
    }
}

impl Store {
    /// Removes the bodies and parts of the durable messages at `indexes`, without a ban. No later read returns them, and
    /// their bytes leave the disk in the background after the next commit. Their required parts then count as missing.
    pub fn erase_bodies(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<()> {
        if self.is_damaged(tangle) {
            return Err(StoreError::Damaged { tangle: *tangle });
        }
        let states = self.read_message_states(tangle, indexes)?;
        self.erase_entries(tangle, &states);
        let with_parts = states.into_iter().filter(|state| state.root.is_some() && !state.is_banned());
        self.put_demands(tangle, with_parts.map(|state| (state.index, state.demand.unwrap_or_default())));
        Ok(())
    }

    pub(super) fn read_message_states(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<Vec<EntryState>> {
        let indexes: Vec<u32> = self.read_graph(tangle, |graph| {
            indexes.iter().copied().filter(|&index| index < graph.len() && graph.is_content(index)).collect()
        })?;
        self.read_states(tangle, indexes, usize::MAX)
    }

    /// Tells whether erased or evicted bytes have yet to leave the disk.
    pub fn is_erasing(&self) -> bool {
        self.iterate_erasures(ERASURE_PREFIX).next().is_some()
    }

    pub(super) fn queue_erasure(&mut self, tangle: &TangleId, erasure: Erasure) {
        let key = build_erasure_key(self.begin_write(tangle), erasure);
        self.put_value(&key, Vec::new());
    }

    /// The caller has just read `states`, so the tangle's graph is open.
    pub(super) fn erase_entries(&mut self, tangle: &TangleId, states: &[EntryState]) {
        if !states.is_empty() && self.get_indexed(tangle).is_some_and(|indexed| !indexed.held_records.is_empty()) {
            // They may still have the posts from when those were held.
            self.rewrite_held(tangle);
        }
        states.iter().for_each(|state| self.copies.erase_content(tangle, state.id));
        self.erase_replaced_posts(tangle, states);
        let mut blobs = Vec::new();
        for state in states.iter().filter(|state| state.root.is_some() || state.is_body_detachable()) {
            self.queue_erasure(tangle, get_erasure(state));
            blobs.extend(encode_erased_blob(state));
        }
        self.put_blobs(tangle, Table::Erased, blobs);
    }

    /// Fails while bytes of the entry are being erased, because that would take new ones with it.
    pub(super) fn check_not_erasing(&self, tangle: &TangleId, state: &EntryState) -> Result<()> {
        let is_pending = |erasure| {
            let key = self.tangles[tangle].number.map(|number| build_erasure_key(number, erasure));
            key.is_some_and(|key| self.iterate_erasures(&key).next().is_some())
        };
        match is_pending(get_erasure(state)) || is_pending(Erasure::OnDemandParts { post: state.id }) {
            true => Err(StoreError::TangleInUse { tangle: *tangle }),
            false => Ok(()),
        }
    }

    /// Yields the erasures whose keys start with `prefix`, from their request until their completion is durable.
    fn iterate_erasures(&self, prefix: &[u8]) -> impl Iterator<Item = Erasure> {
        let durable = self.index.values.iterate_prefix(prefix).map(|(key, _)| key);
        let pending = list_with_prefix(&self.commits.values, prefix).map(|(key, _)| key);
        durable.chain(pending).filter_map(|key| Some(parse_erasure_key(key)?.1))
    }

    pub(in crate::store) fn list_pending_erasures(&self, tangle: TangleNumber) -> PendingErasures {
        self.iterate_erasures(&build_erasure_prefix(tangle)).collect()
    }

    /// Ends the pending erasures of the entries that a truncation removes. Compaction then removes their records.
    pub(in crate::store) fn forget_truncated_erasures(&mut self, reader: &TangleReader) {
        for &index in reader.erasures.indexes.range(reader.indexed.count..) {
            self.delete_value(&build_erasure_key(reader.number, Erasure::Body { index }));
        }
    }

    /// Forgets the erasures of `tangle`, which is being dropped, that are not durable.
    pub(in crate::store) fn discard_uncommitted_erasures(&mut self, tangle: TangleNumber) {
        let prefix = build_erasure_prefix(tangle);
        self.commits.values.retain(|key, _| !key.starts_with(&prefix) || self.index.values.contains_key(key));
        self.content.early_erasures.discard_tangle(tangle);
    }

    /// Zeroes the bytes of some durable erasures. It comes last, so that no rebuilt index can find another copy.
    pub(in crate::store) fn start_erasure(&mut self) -> Option<MaintenanceTask> {
        let keys = self.index.values.iterate_prefix(ERASURE_PREFIX).map(|(key, _)| key);
        let mut pending =
            keys.filter(|key| !self.commits.values.contains_key(*key)).filter_map(parse_erasure_key).peekable();
        let is_backing_off = self.maintenance.backoff_commit_count > 0;
        let is_delayed = || {
            if is_backing_off {
                self.maintenance.has_erasure_failed
            } else {
                self.maintenance.may_have_second_copies(&self.index)
            }
        };
        let number = pending.peek().filter(|_| !is_delayed())?.0;
        let erasures: Vec<_> = pending
            .take_while(|(other, _)| *other == number)
            .take(MAX_STEP_ERASURES)
            .map(|(_, erasure)| erasure)
            .collect();
        // After a failed task, a compaction may wait for free space indefinitely.
        self.maintenance.reclamation.cancel_compaction(&mut self.index);
        if self.maintenance.may_have_second_copies(&self.index) {
            return None;
        }
        let reader = self.create_reader(number);
        let work =
            move || (reader.map_or(Ok(Erased::default()), |reader| erase_in_place(&reader, &erasures)), erasures);
        Some(create_task(work, move |store, (erased, erasures)| {
            store.index.tree.get_reader().get_disk().discard_prefetched_reads();
            store.maintenance.has_erasure_failed = erased.is_err();
            let Erased { tables, slots } = erased?;
            slots.iter().for_each(|(file, slot)| store.index.add_garbage(*file, slot.length));
            if store.index.tangles.contains_key(&number) {
                let indexed = store.index.change_tangle(number);
                indexed.stored_bytes =
                    indexed.stored_bytes.saturating_sub(slots.iter().map(|(_, slot)| u64::from(slot.length)).sum());
            }
            for (table, blobs) in tables {
                if let Some(tangle) = store.find_tangle_id(number) {
                    store.delete_blobs(&tangle, table, blobs.iter().map(|(index, _)| *index).collect());
                }
            }
            erasures.into_iter().for_each(|erasure| store.delete_value(&build_erasure_key(number, erasure)));
            Ok(())
        }))
    }
}
