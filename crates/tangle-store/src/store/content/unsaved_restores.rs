//! Other devices' restores of this device's messages, until two homes have those again.
//!
//! A receipt for such a message can date from its ban, and then covers only its header. One for the restore covers its bytes.

use tangle_core::{PostId, TangleId};

use crate::index::schema::UNSAVED_RESTORE_PREFIX;
use crate::{Store, StoreEvent};

fn build_key(tangle: &TangleId, restore: &PostId) -> Vec<u8> {
    [UNSAVED_RESTORE_PREFIX, &tangle.0, &restore.0].concat()
}

impl Store {
    /// Lists the unsaved restores of `tangle`, or else of all tangles. [`release_saved_post`](Self::release_saved_post) ends one.
    pub fn list_unsaved_restores(&self, tangle: Option<&TangleId>) -> Vec<(TangleId, PostId)> {
        let prefix = [UNSAVED_RESTORE_PREFIX, tangle.map_or(&[], |tangle| &tangle.0)].concat();
        let parse_key = |(key, _): (&[u8], _)| match key[UNSAVED_RESTORE_PREFIX.len()..].as_chunks().0 {
            &[tangle, restore] => Some((TangleId::from_bytes(tangle), PostId(restore))),
            _ => None,
        };
        self.list_values(&prefix).into_iter().filter_map(parse_key).collect()
    }

    pub fn is_unsaved_restore(&self, tangle: &TangleId, post: &PostId) -> bool {
        self.get_value(&build_key(tangle, post)).is_some()
    }

    pub(super) fn add_unsaved_restore(&mut self, tangle: TangleId, restore: PostId) {
        self.put_value(&build_key(&tangle, &restore), Vec::new());
        self.events.push_back(StoreEvent::RestoreUnsaved { tangle, restore });
    }

    pub(super) fn remove_unsaved_restore(&mut self, tangle: &TangleId, restore: &PostId) {
        self.delete_value(&build_key(tangle, restore));
    }
}
