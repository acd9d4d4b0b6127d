//! Replacing a lost or forked roster.

use std::collections::BTreeMap;

use tangle_core::{PublicKey, RelayInfo, Roster};

use super::{NetworkDirectory, NetworkStatus, OperatorError};
use crate::limits::{QUORUM_COUNT, ROSTER_SERIES_LENGTH};

impl NetworkDirectory {
    /// Signs this directory's relays again. The version starts a series whose number is at least the Unix time in seconds, so that it also exceeds
    /// the lost versions that nobody has reported, including those of an earlier reissue.
    pub fn reissue_roster(&mut self, is_forced: bool) -> Result<(), OperatorError> {
        let (_lock, status) = self.begin_change()?;
        let signed_version =
            status.lost_roster_version.max(status.forked_roster_version).max(Some(status.roster_version));
        let series =
            (signed_version.unwrap_or(0) / ROSTER_SERIES_LENGTH + 1).max(tangle_net::get_time().unix_ms / 1000);
        let version = series * ROSTER_SERIES_LENGTH;
        let relays = self.merge_relays(&status.other_rosters, is_forced)?;
        self.issue_roster(Roster { version, relays }, &status, None, |_| Ok(()))
    }

    /// Returns this directory's relays, and as draining those of `other_rosters` that it has not removed.
    /// Unless `is_forced`, fails if that may undo a removal or drop every copy of a saved post.
    fn merge_relays(&self, other_rosters: &[Roster], is_forced: bool) -> Result<Vec<RelayInfo>, OperatorError> {
        let roster = &self.get_roster().roster;
        let other_relays = other_rosters.iter().flat_map(|other| &other.relays).map(|relay| (relay.key, relay));
        let (removed, added): (Vec<_>, Vec<_>) = BTreeMap::from_iter(other_relays)
            .into_values()
            .filter(|relay| roster.find_relay(&relay.key).is_none())
            .partition(|relay| self.removed_keys.contains(&relay.key));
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

/// A relay reserves only the successor of its own roster, whose version differs between the sides of a fork.
pub(super) fn get_reservation_version(status: &NetworkStatus, key: &PublicKey) -> u64 {
    let relay_version = status.find_report(key).and_then(|report| Some(report.status.as_ref()?.roster_version));
    relay_version.filter(|_| status.forked_roster_version.is_some()).unwrap_or(status.roster_version) + 1
}
