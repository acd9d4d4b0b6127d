//! The members-only posts that a starting relay keeps from devices, until it knows who may still read them.

use std::collections::BTreeMap;

use foldhash::HashSet;
use tangle_core::TangleId;

use super::Engine;
use crate::node::Io;

#[derive(Default)]
pub(super) struct Withholding {
    is_active: bool,
    /// The first index that was committed since the wait began, or `u32::MAX` if only a channel waits to join a group.
    first_indexes: BTreeMap<TangleId, u32>,
    released_tangles: HashSet<TangleId>,
}

impl Withholding {
    /// Withholds the entries of `tangle` from `first_index` on. Returns false if that tangle is served as usual.
    pub fn add_entries(&mut self, tangle: &TangleId, first_index: u32) -> bool {
        let is_withheld = self.is_active && !self.released_tangles.contains(tangle);
        if is_withheld {
            let index = self.first_indexes.entry(*tangle).or_insert(first_index);
            *index = first_index.min(*index);
        }
        is_withheld
    }

    pub fn get_first_index(&self, tangle: &TangleId) -> Option<u32> {
        self.first_indexes.get(tangle).copied().filter(|&index| index != u32::MAX)
    }
}

impl Engine {
    /// From now on, a gateway's readers get no new post of a members-only feed until that feed is released. What an
    /// earlier process withheld stays so. Call it before the first channel.
    pub fn start_withholding(&mut self) {
        self.withholding.is_active = true;
        self.withholding.first_indexes = self.store.list_first_appends();
        self.store.track_first_appends();
    }

    /// Lists the tangles that wait for [`release_tangle`](Self::release_tangle).
    pub fn list_withheld_tangles(&self) -> Vec<TangleId> {
        self.withholding.first_indexes.keys().copied().collect()
    }

    /// Serves the present and future posts of `tangle` as usual.
    pub fn release_tangle(&mut self, io: &mut dyn Io, tangle: &TangleId) {
        if self.withholding.first_indexes.remove(tangle).is_some() {
            self.withholding.released_tangles.insert(*tangle);
            self.store.untrack_first_append(tangle);
            for key in self.subscribers.list_ungrouped(tangle) {
                self.update_channel(io, key, |channel, _| channel.invalidate_access());
            }
        }
    }

    /// Releases all tangles.
    pub fn stop_withholding(&mut self, io: &mut dyn Io) {
        self.withholding.is_active = false;
        self.list_withheld_tangles().iter().for_each(|tangle| self.release_tangle(io, tangle));
        self.withholding = Withholding::default();
        self.store.untrack_first_appends();
    }
}
