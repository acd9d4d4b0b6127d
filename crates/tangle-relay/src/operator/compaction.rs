//! Raising the [`DecisionFloor`], which ends the decisions of replaced keys and frees the records of withdrawn ones.

use tangle_core::OperatorKeys;

use super::{NetworkDirectory, NetworkStatus, OperatorError};
use crate::limits::{MAX_COMMAND_DECISIONS, QUORUM_COUNT};
use crate::policy::{Decision, DecisionFloor};

/// The second pass finds the decisions of commands that ran during the first.
const SIGNING_PASS_COUNT: usize = 2;

impl NetworkDirectory {
    /// Makes the relays refuse all further decisions of the replaced keys, unless they do already. Returns false if that
    /// must wait, because unreachable relays may have the only copies of a decision.
    pub fn retire_replaced_keys(&self, status: &NetworkStatus) -> Result<bool, OperatorError> {
        let tables = status.relays.iter().filter_map(|report| report.status.as_ref()?.tables.as_ref());
        let floor_generation = tables.map(|tables| usize::from(tables.decision_floor.key_generation)).max();
        let is_due = floor_generation.is_some_and(|generation| generation < self.find_last_replacement());
        if !is_due || self.check_write_access().is_err() {
            return Ok(true);
        }
        if status.has_irreplaceable_relay() {
            return Ok(false);
        }
        let min_source_count = status.reachable_count.min(status.relays.len().saturating_sub(1));
        self.raise_decision_floor(0, min_source_count).map(|()| true)
    }

    pub fn has_replaced_key(&self) -> bool {
        self.find_last_replacement() > 0
    }

    /// Returns the number of the roster's key changes up to the last one that has ended a key.
    fn find_last_replacement(&self) -> usize {
        let first_keys = OperatorKeys { operator_key: self.get_roster().operator_key, backup_key: None };
        let later_keys = self.get_roster().roster.get_key_changes().iter().map(|change| change.keys);
        let keys = Vec::from_iter([first_keys].into_iter().chain(later_keys));
        let is_replacement = |pair: &[OperatorKeys]| {
            pair[0].backup_key.into_iter().chain([pair[0].operator_key]).any(|key| !pair[1].contains(&key))
        };
        keys.windows(2).rposition(is_replacement).map_or(0, |index| index + 1)
    }

    /// Frees the records of withdrawn decisions, and returns whether there were any. It must see each confirmed
    /// decision, so fewer relays than the quorum may be silent.
    pub(super) fn drop_withdrawn_decisions(&self) -> Result<bool, OperatorError> {
        let min_source_count = (self.get_roster().roster.relays.len() + 1).saturating_sub(QUORUM_COUNT);
        let has_withdrawn = self.fetch_decisions(min_source_count)?.iter().any(|decision| !decision.is_listed);
        if has_withdrawn {
            self.raise_decision_floor(tangle_net::get_time().unix_ms, min_source_count)?;
        }
        Ok(has_withdrawn)
    }

    /// Signs each listed entry again with the present key generation and at least `version`, and then that floor.
    fn raise_decision_floor(&self, version: u64, min_source_count: usize) -> Result<(), OperatorError> {
        let key_generation = self.get_roster().roster.get_key_changes().len() as u16;
        let (floor, key) = (DecisionFloor { key_generation, version }, self.get_operator_key());
        // A thief's version could otherwise outrank every later decision.
        let max_version = version.max(tangle_net::get_time().unix_ms);
        for _ in 0..SIGNING_PASS_COUNT {
            let mut decisions = self.fetch_decisions(min_source_count)?;
            decisions.retain(|decision| decision.is_listed && decision.get_rank() < floor);
            let sign_again = |decision: &Decision| {
                Decision { key_generation, version: decision.version.clamp(version, max_version), ..*decision }
                    .sign(key)
            };
            for chunk in decisions.chunks(MAX_COMMAND_DECISIONS) {
                self.store_records(chunk.iter().flat_map(sign_again).collect())?;
            }
            if decisions.is_empty() {
                break;
            }
        }
        self.store_records(floor.sign(key).into())
    }
}
