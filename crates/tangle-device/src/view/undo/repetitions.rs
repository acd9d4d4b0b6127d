//! The changes with which an undo has repeated another change. A later undo of the original must replace such a change too,
//! although a live key has signed it. Records in the feed, directly before the change, tell every member of that.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{Change, Graph, IdPrefix, PostId, PublicKey, RepetitionBody};
use tangle_store::Store;

use crate::Result;
use crate::node::values::Table;
use crate::view::reader::FeedReader;

/// The records of release 90e0eba8, which kept them outside the feed. By the ID of the undo's change.
const LOCAL_RECORDS: Table<LegacyRecord> = Table::new("repeated-change/1/");
/// Those of the person's other devices, by [`derive_shared_name`].
const SHARED_RECORDS: Table<LegacyRecord> = Table::new("shared-repeated-change/1/");
/// The first byte of such a record in the feed list. Lower values start that list's own entries.
const RECORD_TAG: u8 = 4;
/// Beyond this number of undone changes, a later undo can repeat an undone change, which is then listed again.
const MAX_UNDONE_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
struct LegacyRecord {
    original_id: PostId,
    undone_ids: Vec<PostId>,
}

/// Returns the bodies of the records for a change that repeats `original_id` in place of `undone_ids`.
pub(super) fn encode_repetition(original_id: PostId, undone_ids: &[PostId]) -> Vec<Bytes> {
    let encode_record = |ids: &[PostId]| {
        RepetitionBody { original_id, undone_prefixes: ids.iter().map(|id| id.get_prefix()).collect() }.encode()
    };
    let ids = &undone_ids[undone_ids.len().saturating_sub(MAX_UNDONE_COUNT)..];
    ids.chunks(RepetitionBody::MAX_UNDONE_COUNT).map(encode_record).collect()
}

/// The name covers `signer`, so that no key can describe another key's change `id`.
fn derive_shared_name(id: &PostId, signer: &PublicKey) -> [u8; 32] {
    blake3::keyed_hash(&signer.0, &id.0).into()
}

/// Stores the record in `body`, which `signer` has posted to the feed list, if it is one.
pub(crate) fn store_shared_repetition(store: &mut Store, signer: &PublicKey, body: &[u8]) {
    let Ok((RECORD_TAG, id, record)) = postcard::from_bytes::<(u8, PostId, LegacyRecord)>(body) else { return };
    let name = derive_shared_name(&id, signer);
    if record.undone_ids.len() <= MAX_UNDONE_COUNT && SHARED_RECORDS.get(store, &name).is_none() {
        SHARED_RECORDS.put(store, &name, &record);
    }
}

/// Returns the newest parent of entry `index` that its key signed, if that is a `merge` post.
fn find_previous_merge(graph: &Graph, index: u32) -> Option<u32> {
    let is_same_key = |&parent: &u32| graph.get_author(parent) == graph.get_author(index);
    let previous = graph.get_parents(index).iter().copied().filter(is_same_key).max();
    previous.filter(|&parent| !graph.is_content(parent) && !graph.is_control(parent))
}

impl FeedReader<'_> {
    /// Ignores a revoked signer's records, which could name honest changes as undone.
    pub(super) fn find_repetition(&mut self, change: Change) -> Result<Option<RepetitionBody>> {
        if let Some(LegacyRecord { original_id, undone_ids }) = self.find_legacy_record(change)? {
            let undone_prefixes: Vec<IdPrefix> = undone_ids.iter().map(|id| id.get_prefix()).collect();
            return Ok(Some(RepetitionBody { original_id, undone_prefixes }));
        }
        if self.is_signer_revoked(change)? {
            return Ok(None);
        }
        let (mut repetition, mut index) = (None::<RepetitionBody>, change.index);
        for _ in 0..MAX_UNDONE_COUNT.div_ceil(RepetitionBody::MAX_UNDONE_COUNT) {
            let Some(previous) = self.read_graph(|graph| find_previous_merge(graph, index))? else { break };
            let post = self.read_posts(&[previous])?.remove(0);
            let Some(mut record) = RepetitionBody::decode(post.body().bytes_or_empty()) else { break };
            record.undone_prefixes.extend(repetition.into_iter().flat_map(|later| later.undone_prefixes));
            (repetition, index) = (Some(record), previous);
        }
        Ok(repetition)
    }

    fn find_legacy_record(&mut self, change: Change) -> Result<Option<LegacyRecord>> {
        let (id, signer) = self.read_graph(|graph| (graph.get_id(change.index), graph.get_author(change.index).1))?;
        let (store, log) = (self.context.get_store(), &self.context.identity.log);
        Ok(LOCAL_RECORDS.get(store, &id.0).or_else(|| {
            log.get_principal(&signer).ok()?;
            SHARED_RECORDS.get(store, &derive_shared_name(&id, &signer))
        }))
    }

    /// Returns the ID of the change that `change` repeats, or else its own.
    pub(super) fn get_original_id(&mut self, change: Change) -> Result<PostId> {
        let id = self.read_graph(|graph| graph.get_id(change.index))?;
        Ok(self.find_repetition(change)?.map_or(id, |repetition| repetition.original_id))
    }

    /// Returns the change of the message at `target_index` that `change` repeats.
    pub(super) fn find_original(&mut self, target_index: u32, change: Change) -> Result<Option<Change>> {
        let id = self.get_original_id(change)?;
        let index = self.read_graph(|graph| graph.get_index(&id))?;
        let Some(index) = index.filter(|&index| index != change.index) else { return Ok(None) };
        Ok(self.list_changes(target_index)?.into_iter().find(|other| other.index == index))
    }
}
