//! Replacing a lost or forked roster.

use tangle_core::Roster;

use super::{NetworkDirectory, NetworkStatus, OperatorError};

impl NetworkDirectory {
    /// Signs this directory's relays again. The version is at least the Unix time in seconds, so that it also exceeds
    /// the lost versions that nobody has reported, including those of an earlier reissue.
    pub fn reissue_roster(&mut self) -> Result<(), OperatorError> {
        let (_lock, status) = self.begin_change()?;
        let signed_version = status.lost_roster_version.max(status.forked_roster_version);
        let next_version = signed_version.unwrap_or(status.roster_version) + 1;
        let version = next_version.max(tangle_net::get_time().unix_ms / 1000);
        self.issue_roster(Roster { version, ..self.get_roster().roster.clone() }, &status, None, |_| Ok(()))
    }
}

/// A relay reserves only the successor of its own roster. In a fork, a majority can share only the median version.
pub(super) fn get_reservation_version(status: &NetworkStatus) -> u64 {
    let statuses = status.relays.iter().filter_map(|report| report.status.as_ref());
    let mut versions: Vec<_> = statuses.map(|found| found.roster_version).collect();
    versions.sort_unstable();
    let median_version = versions.get(versions.len() / 2).copied();
    median_version.min(status.forked_roster_version).unwrap_or(status.roster_version) + 1
}
