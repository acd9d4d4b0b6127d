//! The changes with which an undo has repeated another change. A later undo of the original must replace such
//! a change too, although a live key has signed it. The feed list carries the records to the person's other devices.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{Change, PostId, PublicKey};
use tangle_store::Store;

use crate::Result;
use crate::node::values::{Table, encode_record};
use crate::view::reader::FeedReader;

/// By the ID of the undo's change.
const REPETITIONS: Table<Repetition> = Table::new("repeated-change/1/");
/// Those of other devices, by [`derive_shared_name`].
const SHARED_REPETITIONS: Table<Repetition> = Table::new("shared-repeated-change/1/");
/// The first byte of a record in the feed list. Lower values start that list's own entries.
const RECORD_TAG: u8 = 4;
/// Beyond this number of `undone_ids`, a later undo can repeat an undone change, which is then listed again.
const MAX_UNDONE_ID_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub(super) struct Repetition {
    /// The repeated change, which is no repetition itself.
    pub original_id: PostId,
    /// The changes of the same value that have been undone.
    pub undone_ids: Vec<PostId>,
}

impl Repetition {
    /// Returns the body that shares the record through the feed list.
    pub fn save_record(mut self, store: &mut Store, id: &PostId) -> Bytes {
        self.undone_ids.truncate(MAX_UNDONE_ID_COUNT);
        REPETITIONS.put(store, &id.0, &self);
        encode_record(&(RECORD_TAG, id, self)).into()
    }
}

/// The name covers `signer`, so that no key can describe another key's change `id`.
fn derive_shared_name(id: &PostId, signer: &PublicKey) -> [u8; 32] {
    blake3::keyed_hash(&signer.0, &id.0).into()
}

/// Stores the record in `body`, which `signer` has posted to the feed list, if it is one.
pub(crate) fn store_shared_repetition(store: &mut Store, signer: &PublicKey, body: &[u8]) {
    let Ok((RECORD_TAG, id, repetition)) = postcard::from_bytes::<(u8, PostId, Repetition)>(body) else { return };
    let name = derive_shared_name(&id, signer);
    if repetition.undone_ids.len() <= MAX_UNDONE_ID_COUNT && SHARED_REPETITIONS.get(store, &name).is_none() {
        SHARED_REPETITIONS.put(store, &name, &repetition);
    }
}

impl FeedReader<'_> {
    /// Ignores a revoked key's shared record, whose `undone_ids` could name honest changes.
    pub(super) fn find_repetition(&mut self, change: Change) -> Result<Option<Repetition>> {
        let (id, signer) = self.read_graph(|graph| (graph.get_id(change.index), graph.get_author(change.index).1))?;
        let (store, log) = (self.context.get_store(), &self.context.identity.log);
        Ok(REPETITIONS.get(store, &id.0).or_else(|| {
            log.get_principal(&signer).ok()?;
            SHARED_REPETITIONS.get(store, &derive_shared_name(&id, &signer))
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
