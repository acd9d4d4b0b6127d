//! Loads the state of several tangles into the CPU cache. See [`PrefetchBatch`].

use std::hash::BuildHasher;

use indexmap::map::RawEntryApiV1;
use tangle_core::{PrefetchBatch, TangleId};

use super::{Store, TangleState};

impl Store {
    /// Precedes [`Store::get_durable_checkpoint`] for each of `tangles`.
    pub fn prefetch_checkpoints(&self, tangles: &PrefetchBatch<TangleId>) {
        self.prefetch_states(tangles);
    }

    /// Also precedes the checks for missing bodies and unapplied changes.
    pub fn prefetch_tangles(&self, tangles: &PrefetchBatch<TangleId>) {
        let indexed = self.prefetch_states(tangles).filter_map(|state| self.index.tangles.get(&state.number?));
        indexed.load_fields(|found| (found.has_detached_entries, found.missing_end_index.get(), found.merge_end_index));
    }

    fn prefetch_states(&self, tangles: &PrefetchBatch<TangleId>) -> PrefetchBatch<&TangleState> {
        let hashes = tangles.filter_map(|tangle| Some(self.tangles.hasher().hash_one(tangle)));
        let entries = hashes.filter_map(|hash| self.tangles.raw_entry_v1().from_hash(hash, |_| true));
        entries.load_fields(|(tangle, state)| {
            (tangle.0[0], state.number, state.durable_count, state.checkpoint.as_ref().map(|found| found.count))
        });
        entries.filter_map(|(_, state)| Some(state))
    }
}
