//! Lifts the bans whose deletion or removal a repair has truncated from the log, and which no peer has sent again.
//!
//! It only adds demands. A stored copy stays withheld until a peer that serves the bytes has supplied them.

use tangle_core::TangleId;

use super::state::Demand;
use crate::index::schema::Table;
use crate::{Result, Store, StoreError, StoreEvent};

/// The entries that one step checks.
const MAX_STEP_ENTRIES: usize = 16;

/// A pass over the withheld entries of one tangle.
pub(super) struct BanCheck {
    /// That of the tangle's changes at the start. A truncation or a rebuild of the index increments it.
    generation: u32,
    /// `None` until they are listed.
    remaining_indexes: Option<Vec<u32>>,
}

impl Store {
    /// Demands, in the background, the bytes of each banned entry whose message has no deletion or removal in the log.
    /// The caller must have all posts of `tangle` that its homes have. It does nothing if the log was never truncated.
    pub fn lift_orphaned_bans(&mut self, tangle: &TangleId) {
        let Some(number) = self.tangles.get(tangle).and_then(|state| state.number) else { return };
        let Some(indexed) = self.get_indexed(tangle).filter(|indexed| !indexed.truncations.0.is_empty()) else {
            return;
        };
        let generation = indexed.changes.generation;
        if self.content.bans.checks.get(&number).is_none_or(|check| check.generation != generation) {
            self.content.bans.checks.insert(number, BanCheck { generation, remaining_indexes: None });
            self.content.bans.due_tangles.push_back(*tangle);
        }
    }

    /// Takes one step of [`Self::lift_orphaned_bans`], after all changes are applied. Returns true if none was left.
    pub(super) fn check_next_bans(&mut self, tangle: &TangleId) -> Result<bool> {
        let Some(number) = self.tangles.get(tangle).and_then(|state| state.number) else { return Ok(true) };
        let generation = self.get_indexed(tangle).map(|indexed| indexed.changes.generation);
        let Some(check) = self.content.bans.checks.get(&number).filter(|check| Some(check.generation) == generation)
        else {
            return Ok(true);
        };
        let Some(remaining_indexes) = &check.remaining_indexes else {
            let indexes =
                self.read_content(tangle, |reader| reader.list_latest_blobs(Table::Withheld, 0..=u32::MAX))?;
            self.content
                .bans
                .checks
                .entry(number)
                .and_modify(|check| check.remaining_indexes = Some(Vec::from_iter(indexes)));
            return Ok(false);
        };
        let remaining_count = remaining_indexes.len().saturating_sub(MAX_STEP_ENTRIES);
        let indexes = remaining_indexes[remaining_count..].to_vec();
        if indexes.is_empty() {
            return Ok(true);
        } else if self.is_damaged(tangle) {
            return Err(StoreError::Damaged { tangle: *tangle });
        } else if self.get_held_count(tangle)? > 0 || !self.list_incomplete_posts(tangle).is_empty() {
            // One of those may be the deletion. The next call of `lift_orphaned_bans` starts again.
            self.content.bans.checks.remove(&number);
            return Ok(true);
        }
        let indexes = self.filter_orphaned_bans(tangle, indexes)?;
        if !indexes.is_empty() {
            self.put_demands(tangle, indexes.iter().map(|&index| (index, Demand::default())));
            self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes });
        }
        if let Some(BanCheck { remaining_indexes: Some(indexes), .. }) = self.content.bans.checks.get_mut(&number) {
            indexes.truncate(remaining_count);
        }
        Ok(false)
    }

    fn filter_orphaned_bans(&mut self, tangle: &TangleId, indexes: Vec<u32>) -> Result<Vec<u32>> {
        self.index_changes(tangle)?;
        let mut orphaned_indexes = Vec::new();
        for state in self.read_states(tangle, indexes, usize::MAX)? {
            if state.is_banned()
                && let Some(message_index) = self.find_withheld_message(tangle, state.index, state.is_merge)?
            {
                let message = self.read_message_state(tangle, message_index)?;
                let has_erasing_change = message.last_erasing_change.is_some() || message.has_legacy_deletion;
                orphaned_indexes.extend((!has_erasing_change).then_some(state.index));
            }
        }
        Ok(orphaned_indexes)
    }
}
