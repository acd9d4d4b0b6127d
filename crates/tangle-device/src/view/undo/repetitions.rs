//! The changes with which this device's undo has repeated another change. A later undo of the original must replace such
//! a change too, although a live key has signed it.

use serde::{Deserialize, Serialize};
use tangle_core::{Change, PostId};
use tangle_store::Store;

use crate::Result;
use crate::node::values::Table;
use crate::view::reader::FeedReader;

/// By the ID of the undo's change.
const REPETITIONS: Table<Repetition> = Table::new("repeated-change/1/");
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
    pub fn save_record(mut self, store: &mut Store, id: &PostId) {
        self.undone_ids.truncate(MAX_UNDONE_ID_COUNT);
        REPETITIONS.put(store, &id.0, &self);
    }
}

impl FeedReader<'_> {
    pub(super) fn find_repetition(&self, id: &PostId) -> Option<Repetition> {
        REPETITIONS.get(self.context.get_store(), &id.0)
    }

    /// Returns the ID of the change that `change` repeats, or else its own.
    pub(super) fn get_original_id(&mut self, change: Change) -> Result<PostId> {
        let id = self.read_graph(|graph| graph.get_id(change.index))?;
        Ok(self.find_repetition(&id).map_or(id, |repetition| repetition.original_id))
    }

    /// Returns the change of the message at `target_index` that `change` repeats.
    pub(super) fn find_original(&mut self, target_index: u32, change: Change) -> Result<Option<Change>> {
        let id = self.get_original_id(change)?;
        let index = self.read_graph(|graph| graph.get_index(&id))?;
        let Some(index) = index.filter(|&index| index != change.index) else { return Ok(None) };
        Ok(self.list_changes(target_index)?.into_iter().find(|other| other.index == index))
    }
}
