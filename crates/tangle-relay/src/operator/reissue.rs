//! Merging a forked roster, and replacing a lost one or a fork that cannot be merged.

use std::collections::BTreeMap;

use tangle_core::{PublicKey, RelayInfo, Roster};

use super::{NetworkDirectory, NetworkStatus, OperatorError};
use crate::limits::{QUORUM_COUNT, ROSTER_SERIES_LENGTH};

impl NetworkDirectory {
    /// Signs this directory's relays again. The version starts a series whose number within the version range is at least the Unix time in seconds, so that it also exceeds
    /// the lost versions that nobody has reported, including those of an earlier reissue.
    pub fn reissue_roster(&mut self, is_forced: bool) -> Result<(), OperatorError> {
        let (_lock, own_roster) = (self.lock_directory()?, self.get_roster().roster.clone());
        let status = match self.begin_change() {
            // This directory's relays have answered with a roster of none but unreachable ones.
            Err(OperatorError::Unreachable) if is_forced && self.get_roster().roster != own_roster => {
                return self.readmit_relays(&own_roster.relays, |_| Ok(()));
            }
            result => result?,
        };
        let signed_version =
            status.lost_roster_version.max(status.forked_roster_version).max(Some(status.roster_version));
        let relays = self.merge_relays(&status.other_rosters, is_forced)?;
        let mut draft = Roster { relays, ..self.create_draft() };
        let device_rosters =
            status.relays.iter().filter_map(|report| report.status.as_ref()?.details.device_roster.as_ref());
        for other in status.other_rosters.iter().chain(device_rosters.map(|signed| &signed.roster)) {
            draft.record_removals(other.get_removed_keys().iter().copied());
            // A node that has seen a key change takes no roster without it.
            if other.has_key_changes_of(&draft) {
                draft.extension.get_or_insert_default().key_changes = other.get_key_changes().to_vec();
            }
        }
        let present_series =
            draft.get_version_range().start / ROSTER_SERIES_LENGTH + tangle_net::get_time().unix_ms / 1000;
        let series = (signed_version.unwrap_or(0) / ROSTER_SERIES_LENGTH + 1).max(present_series);
        draft.version = series.saturating_mul(ROSTER_SERIES_LENGTH);
        self.distribute_roster(self.sign_draft(draft, &status, None)?, &status, None)
    }

    /// Tells whether a replaced key could sign a higher version than that of the directory's roster.
    pub(super) fn needs_renumbering(&self) -> bool {
        let roster = &self.get_roster().roster;
        roster.version < roster.get_version_range().start
    }

    /// Signs the roster again with the first version that no replaced key can sign. That is a step of its own, because the
    /// fleet log orders only consecutive versions.
    pub(super) fn renumber_roster(&mut self) -> Result<(), OperatorError> {
        let (_lock, status) = (self.lock_directory()?, self.begin_change()?);
        if self.needs_renumbering() { self.distribute_renumbered_roster(&status, None) } else { Ok(()) }
    }

    /// Every command derives the same roster here, so concurrent ones agree without the log.
    pub(super) fn distribute_renumbered_roster(
        &mut self,
        status: &NetworkStatus,
        lost_key: Option<&PublicKey>,
    ) -> Result<(), OperatorError> {
        let draft = self.create_draft();
        let draft = Roster { version: draft.get_version_range().start, ..draft };
        self.distribute_roster(self.sign_draft(draft, status, lost_key)?, status, lost_key)
    }

    /// Signs a roster with the changes of all sides of a fork, if a majority answers and those need no decision.
    /// Returns the status afterwards.
    pub(super) fn merge_forks(&mut self) -> Result<NetworkStatus, OperatorError> {
        let (_lock, status) = (self.lock_directory()?, self.exchange_rosters()?);
        let roster = &self.get_roster().roster;
        let is_fork = |other: &Roster| other.version >= roster.version || !roster.has_relay_changes_of(other);
        let is_due = status.forked_roster_version.is_some()
            && status.other_rosters.iter().any(is_fork)
            && 2 * status.reachable_count > status.relays.len();
        let Some(draft) = roster.merge_forks(&status.other_rosters).filter(|_| is_due) else { return Ok(status) };
        self.distribute_roster(self.sign_draft(draft, &status, None)?, &status, None)?;
        self.exchange_rosters()
    }

    /// Returns this directory's relays, and as draining those of `other_rosters` that it has not removed.
    /// Unless `is_forced`, fails if that may undo a removal or drop every copy of a saved post.
    fn merge_relays(&self, other_rosters: &[Roster], is_forced: bool) -> Result<Vec<RelayInfo>, OperatorError> {
        let roster = &self.get_roster().roster;
        let other_relays = other_rosters.iter().flat_map(|other| &other.relays).map(|relay| (relay.key, relay));
        let (removed, added): (Vec<_>, Vec<_>) = BTreeMap::from_iter(other_relays)
            .into_values()
            .filter(|relay| roster.find_relay(&relay.key).is_none())
            .partition(|relay| self.has_removed(&relay.key));
        if !is_forced {
            let is_unlisted =
                |relay: &&RelayInfo| other_rosters.iter().any(|other| other.find_relay(&relay.key).is_none());
            let readmitted = Vec::from_iter(roster.relays.iter().filter(is_unlisted));
            // `--force` waives both checks, so one error names both risks.
            let mut risks = Vec::new();
            if !readmitted.is_empty() {
                risks.push(format!(
                    "trust {}, which the other roster may have removed as compromised",
                    join_addresses(&readmitted)
                ));
            }
            if removed.len() >= QUORUM_COUNT {
                risks.push(format!("lose the posts that only {} have saved", join_addresses(&removed)));
            }
            if !risks.is_empty() {
                return Err(OperatorError::UnsafeReissue(risks.join(", and ")));
            }
        }
        let draining = added.into_iter().map(|relay| RelayInfo { is_draining: true, ..relay.clone() });
        Ok(roster.relays.iter().cloned().chain(draining).collect())
    }
}

fn join_addresses(relays: &[&RelayInfo]) -> String {
    Vec::from_iter(relays.iter().map(|relay| relay.address.as_str())).join(", ")
}
