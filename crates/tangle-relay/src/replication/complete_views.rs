//! The complete view of each tangle for which the last checkpoint proves less.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tangle_core::TangleId;
use tangle_fleet::{LogId, StoreId};
use tangle_store::Store;

use crate::mesh::Mesh;
use crate::values::{read_value, write_value};

/// The tangle's ID follows. The value is a [`Record`].
const KEY_PREFIX: &[u8] = b"relay/complete_view/";

/// The log that numbers the views, and the local store.
type Owner = (Option<LogId>, StoreId);

#[derive(Serialize, Deserialize)]
struct Record {
    owner: Owner,
    view: u64,
    /// The length of the tangle's log. A crash may separate the drop of a copy from the deletion of its record.
    post_count: u32,
}

pub(super) struct CompleteViews {
    owner: Owner,
    views: BTreeMap<TangleId, u64>,
}

fn get_owner(mesh: &Mesh) -> Owner {
    (mesh.fleet.get_log_id(), mesh.fleet.get_store())
}

fn build_key(tangle: &TangleId) -> Vec<u8> {
    [KEY_PREFIX, &tangle.0].concat()
}

impl CompleteViews {
    /// Deletes the invalid records. Unless `are_records_maintained`, an earlier release may have dropped their copies.
    pub fn load(store: &mut Store, mesh: &Mesh, are_records_maintained: bool) -> Self {
        let (owner, mut views, mut invalid_keys) = (get_owner(mesh), BTreeMap::new(), Vec::new());
        for (key, value) in store.list_values(KEY_PREFIX) {
            let tangle = <[u8; 32]>::try_from(&key[KEY_PREFIX.len()..]).ok().map(TangleId::from);
            let is_valid = |(tangle, record): &(TangleId, Record)| {
                are_records_maintained
                    && record.owner == owner
                    && record.post_count <= store.get_committed_log(tangle).len()
            };
            match tangle.zip(postcard::from_bytes(value).ok()).filter(is_valid) {
                Some((tangle, record)) => _ = views.insert(tangle, record.view),
                None => invalid_keys.push(key.to_vec()),
            }
        }
        invalid_keys.iter().for_each(|key| store.delete_value(key));
        Self { owner, views }
    }

    pub fn find_view(&self, mesh: &Mesh, tangle: &TangleId) -> Option<u64> {
        self.views.get(tangle).copied().filter(|_| self.owner == get_owner(mesh))
    }

    pub fn iterate_tangles(&self) -> impl Iterator<Item = TangleId> {
        self.views.keys().copied()
    }

    /// Sets the view of `tangle`, whose posts are committed. If `is_durable`, the next commit stores it.
    pub fn set_view(&mut self, store: &mut Store, mesh: &Mesh, (tangle, view): (&TangleId, u64), is_durable: bool) {
        if self.owner != get_owner(mesh) {
            *self = Self::load(store, mesh, false);
        }
        self.views.insert(*tangle, view);
        let key = build_key(tangle);
        if is_durable && read_value::<Record>(store, &key).is_none_or(|record| record.view != view) {
            let post_count = store.get_committed_log(tangle).len();
            write_value(store, &key, &Record { owner: self.owner, view, post_count });
        }
    }

    pub fn remove_view(&mut self, store: &mut Store, tangle: &TangleId) {
        if self.views.remove(tangle).is_some() {
            store.delete_value(&build_key(tangle));
        }
    }
}
