//! Tells which tangles may have a post, without loading their graphs.

use std::ops::RangeInclusive;

use tangle_core::{PostId, TangleId};

use super::Store;
use crate::Result;

fn get_id_prefix(id: &PostId) -> u32 {
    u32::from_be_bytes(id.0.as_chunks().0[0])
}

impl Store {
    /// Returns false only if the tangle has no valid, held or rejected post with an ID in `ids`.
    ///
    /// The first call for a tangle whose graph is not loaded reads its metadata, and keeps 4 bytes of each ID.
    pub fn may_contain_post(&mut self, tangle: &TangleId, ids: &RangeInclusive<PostId>) -> Result<bool> {
        let Some(state) = self.tangles.get(tangle) else { return Ok(false) };
        let reader = self.get_reader(tangle).filter(|reader| reader.indexed.held_records.is_empty());
        let Some(reader) = reader.filter(|_| state.loaded.is_none()) else { return Ok(true) };
        let range = get_id_prefix(ids.start())..=get_id_prefix(ids.end());
        let has_match = |prefixes: &[u32]| prefixes.iter().any(|prefix| range.contains(prefix));
        if let Some(prefixes) = &state.id_prefixes {
            return Ok(has_match(prefixes));
        }
        let mut prefixes = Vec::with_capacity(reader.indexed.count as usize);
        // Loading the graph reports the damage.
        if reader.visit_entries(0..reader.indexed.count, |_, entry| {
            entry.compute_id().map(|id| prefixes.push(get_id_prefix(&id)))
        })? < reader.indexed.count
        {
            return Ok(true);
        }
        Ok(has_match(self.tangles.entry(*tangle).or_default().id_prefixes.insert(prefixes.into())))
    }
}
