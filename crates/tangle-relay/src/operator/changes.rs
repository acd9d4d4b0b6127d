//! Signing a roster change, and having the fleet log order it.

use std::time::{Duration, Instant};

use tangle_core::{PublicKey, Roster, SignedRoster};

use super::client::send_proposal;
use super::{NetworkDirectory, NetworkStatus, OperatorError, RelayReport};

/// How often a change is applied to a newer roster, after other commands have changed that first.
const MAX_ATTEMPT_COUNT: usize = 8;
/// How long a change waits for an election before it goes to the relays without the log.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(4);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The proposals to one leader, after which all relays are asked for the leader again.
const PROPOSALS_PER_LEADER: usize = 20;

/// Tells whether `error` can end a command before it has seen the result of its proposal.
fn leaves_outcome_unknown(error: &OperatorError) -> bool {
    use OperatorError::{File, ForkedRoster, LostRoster, Net, NoMajority, RevokedKey, Unreachable};
    matches!(error, File(_) | Net(_) | Unreachable | NoMajority { .. } | ForkedRoster(_) | LostRoster(_) | RevokedKey)
}

impl NetworkDirectory {
    /// Applies `change` to the successor of the network's newest roster, and distributes the result. `change` runs again
    /// if another command is first, and must then tolerate a roster that has it already.
    ///
    /// That needs a majority of the roster, in which the relay with `lost_key` has no vote unless it answers.
    pub(super) fn change_roster(
        &mut self,
        lost_key: Option<&PublicKey>,
        mut change: impl FnMut(&mut Roster, &NetworkStatus) -> Result<(), OperatorError>,
    ) -> Result<(), OperatorError> {
        let (_lock, mut proposed_version) = (self.lock_directory()?, None);
        for _ in 0..MAX_ATTEMPT_COUNT {
            match (self.attempt_change(lost_key, &mut change, &mut proposed_version), proposed_version) {
                (Ok(false), _) => {}
                // A leader has the proposal, so the log may commit it whatever has failed since.
                (Err(error), Some(version)) if leaves_outcome_unknown(&error) => {
                    tracing::warn!(%error, version, "lost track of a proposed roster");
                    return Err(OperatorError::NotCommitted(version));
                }
                (result, _) => return result.map(drop),
            }
        }
        Err(OperatorError::ConcurrentChange)
    }

    /// Returns false if another roster came first.
    fn attempt_change(
        &mut self,
        lost_key: Option<&PublicKey>,
        change: &mut impl FnMut(&mut Roster, &NetworkStatus) -> Result<(), OperatorError>,
        proposed_version: &mut Option<u64>,
    ) -> Result<bool, OperatorError> {
        let status = self.begin_change()?;
        // A roster that only devices report is not known to be lost until a majority of the relays lacks it.
        if status.lost_roster_version.is_some() {
            self.check_majority(&status, lost_key)?;
        }
        status.check_roster()?;
        // The renumbered roster bypasses the log, and would replace a successor of the present one.
        if self.needs_renumbering() {
            return self.distribute_renumbered_roster(&status, lost_key).map(|()| false);
        }
        let unchanged = self.create_draft();
        let mut draft = unchanged.clone();
        change(&mut draft, &status)?;
        if draft == unchanged {
            return Ok(true);
        }
        draft.record_removals(unchanged.relays.iter().map(|relay| relay.key));
        let roster = self.sign_draft(draft, &status, lost_key)?;
        if !self.commit_roster(&roster, status.clone(), lost_key, proposed_version)? {
            return Ok(false);
        }
        self.distribute_roster(roster, &status, lost_key).map(|()| true)
    }

    /// Returns the status under the network's newest roster. The caller holds the lock of the directory.
    pub(super) fn begin_change(&mut self) -> Result<NetworkStatus, OperatorError> {
        self.check_write_access()?;
        let status = self.exchange_rosters()?;
        if status.reachable_count == 0 { Err(OperatorError::Unreachable) } else { Ok(status) }
    }

    /// Returns a successor of the directory's roster with the same relays.
    pub(super) fn create_draft(&self) -> Roster {
        let roster = &self.get_roster().roster;
        let mut draft = roster.create_successor(roster.relays.clone());
        draft.record_removals(self.removed_keys.iter().copied());
        draft
    }

    /// Signs `draft` if a majority has answered. It keeps format 1 for a relay that reads no other.
    pub(super) fn sign_draft(
        &self,
        mut draft: Roster,
        status: &NetworkStatus,
        lost_key: Option<&PublicKey>,
    ) -> Result<SignedRoster, OperatorError> {
        self.check_majority(status, lost_key)?;
        if let Some(outdated) = status.find_outdated_relay() {
            let has_keys = !draft.get_key_changes().is_empty() || !draft.get_status_keys().is_empty();
            draft = Roster::new(draft.version, draft.relays);
            if has_keys || draft.extension.is_some() {
                return Err(OperatorError::OutdatedRelay(outdated.address.clone()));
            }
        }
        self.sign_roster(draft)
    }

    /// Returns whether `roster` may be distributed: the log has committed it, or has no leader that could commit another.
    fn commit_roster(
        &mut self,
        roster: &SignedRoster,
        mut status: NetworkStatus,
        lost_key: Option<&PublicKey>,
        proposed_version: &mut Option<u64>,
    ) -> Result<bool, OperatorError> {
        let (previous, start_time) = (self.get_roster().clone(), Instant::now());
        let mut leader_time = start_time;
        while roster.roster.extension.is_some() {
            if let Some(leader) = status.find_leader() {
                *proposed_version = Some(roster.roster.version);
                for _ in 0..PROPOSALS_PER_LEADER {
                    match send_proposal(self.get_operator_key(), &previous, leader, roster)? {
                        (_, Some(newer)) => return Ok(newer == *roster),
                        (true, None) => std::thread::sleep(POLL_INTERVAL),
                        (false, None) => break,
                    }
                }
                leader_time = Instant::now();
            } else {
                let is_log_expected = status.fleet_log.is_some() || status.reachable_count == status.relays.len();
                if !self.needs_majority || !is_log_expected || leader_time.elapsed() >= ELECTION_TIMEOUT {
                    return self.check_majority(&status, lost_key).map(|()| true);
                }
            }
            if start_time.elapsed() >= COMMIT_TIMEOUT {
                return Err(OperatorError::NotCommitted(roster.roster.version));
            }
            std::thread::sleep(4 * POLL_INTERVAL);
            status = self.exchange_rosters()?;
            status.check_roster()?;
            if *self.get_roster() != previous {
                return Ok(self.get_roster() == roster);
            }
        }
        Ok(true)
    }

    /// Adopts `roster`, and gives it to the relays that the log has not reached. `status` is from before the change.
    pub(super) fn distribute_roster(
        &mut self,
        roster: SignedRoster,
        status: &NetworkStatus,
        lost_key: Option<&PublicKey>,
    ) -> Result<(), OperatorError> {
        let version = roster.roster.version;
        self.save_roster(roster)?;
        let answers = self.exchange_rosters()?;
        let is_informed = |report: &&RelayReport| {
            answers.find_report(&report.relay.key).map_or(report.status.is_some(), |found| found.status.is_some())
        };
        if 2 * status.relays.iter().filter(is_informed).count() <= self.count_voters(status, lost_key) {
            return Err(OperatorError::NotDistributed(version));
        }
        if !self.needs_majority && !answers.has_leader() {
            self.request_recovery()?;
        }
        Ok(())
    }

    /// Returns the number of relays of which a roster change needs a majority.
    fn count_voters(&self, status: &NetworkStatus, lost_key: Option<&PublicKey>) -> usize {
        let is_voter = |report: &&RelayReport| {
            report.status.is_some() || (self.needs_majority && Some(&report.relay.key) != lost_key)
        };
        status.relays.iter().filter(is_voter).count()
    }

    /// Two majorities share a relay, so a later change finds this one even if the log has no leader then.
    fn check_majority(&self, status: &NetworkStatus, lost_key: Option<&PublicKey>) -> Result<(), OperatorError> {
        let (reachable_count, relay_count) = (status.reachable_count, self.count_voters(status, lost_key));
        if 2 * reachable_count > relay_count {
            Ok(())
        } else {
            Err(OperatorError::NoMajority { reachable_count, relay_count })
        }
    }
}
