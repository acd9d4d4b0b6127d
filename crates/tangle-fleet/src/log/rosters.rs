//! Ordering roster changes. Of several successors of one roster, the log takes the first.

use tangle_core::SignedRoster;

use super::FleetLog;
use crate::Change;

#[derive(Default)]
pub(super) struct RosterChanges {
    /// The operator's last proposal to this relay in its present term as the leader.
    pub proposal: Option<SignedRoster>,
    /// The last one in the log, until the relay takes it.
    pub logged: Option<SignedRoster>,
}

impl FleetLog {
    /// Logs the verified `roster` if this relay leads, and if it is the successor of the logged one. The operator
    /// repeats the proposal until the relay's roster changes.
    pub fn propose_roster(&mut self, roster: SignedRoster) {
        (self.rosters.proposal, self.has_input) = (Some(roster), true);
    }

    /// Returns the roster that the log has committed since the last call. The caller must verify it.
    pub fn take_logged_roster(&mut self) -> Option<SignedRoster> {
        self.rosters.logged.take()
    }

    /// A roster that the relays have adopted while the log had no leader precedes any proposal.
    pub(super) fn choose_roster_change(&self) -> Option<Change> {
        let logged = self.history.get_membership().get_roster();
        if self.roster != *logged {
            return (self.roster.version >= logged.version).then(|| Change::Roster(self.roster.clone()));
        }
        let proposal = self.rosters.proposal.as_ref()?;
        proposal.roster.is_successor_of(logged).then(|| Change::SignedRoster(proposal.clone()))
    }
}
