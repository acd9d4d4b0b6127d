//! Tells a relay that offers a retained copy how old its changes are, if their periods have ended on the receiver.
//!
//! A relay that returns from a backup or a long absence commits an old deletion for the first time. It would otherwise
//! retain the text for a whole new period.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};

use super::retained_copies::RetainedEntry;
use crate::{Result, Store};

/// Changes that one relay committed at least `age` ago.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpiredChanges {
    age: Duration,
    /// Each message, with one of its changes.
    changes: Vec<(PostId, PostId)>,
}

impl Store {
    /// Returns those of the changes of the offered `entries` whose periods have ended here, if there are any.
    pub fn find_expired_changes(
        &mut self,
        tangle: &TangleId,
        entries: &[RetainedEntry],
    ) -> Result<Option<ExpiredChanges>> {
        let Some(number) = self.tangles.get(tangle).and_then(|state| state.number) else { return Ok(None) };
        let end_index = self.periods().get_expired_end_index(number);
        if end_index == 0 {
            return Ok(None);
        }
        let record = self.periods().read_periods(number);
        let offered = entries.iter().flat_map(|entry| entry.changes.iter().map(|change| (entry.message, *change)));
        let changes = self.read_graph(tangle, |graph| {
            let has_ended = |index: u32| index < end_index && !record.is_running(index);
            BTreeSet::from_iter(offered.filter(|(_, change)| graph.get_index(change).is_some_and(has_ended)))
        })?;
        let age = self.periods().get_expired_age(number);
        Ok((!changes.is_empty()).then(|| ExpiredChanges { age, changes: Vec::from_iter(changes) }))
    }

    /// Counts the periods of `expired` as that old, except where a restore has requested the message. This relay's own
    /// setting and any suspension still decide the expiry.
    pub fn backdate_expired_changes(&mut self, tangle: &TangleId, expired: &ExpiredChanges) -> Result<()> {
        let Some(number) = self.tangles.get(tangle).and_then(|state| state.number) else { return Ok(()) };
        let mut changes = expired.changes.clone();
        changes.retain(|(message, _)| !self.has_retained_request(tangle, message));
        let indexes = self.read_graph(tangle, |graph| {
            Vec::from_iter(changes.iter().filter_map(|(_, change)| graph.get_index(change)))
        })?;
        indexes.into_iter().for_each(|index| self.periods().backdate_period(number, index, expired.age));
        Ok(())
    }
}
