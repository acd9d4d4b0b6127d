//! The choice of the voters: an odd number of up to seven, spread over the zones, with absent ones replaced.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::{PublicKey, RelayInfo};

use super::FleetLog;
use crate::group::{Command, MemberId};
use crate::limits::{LEADERLESS_TIMEOUT, MAX_TIMEOUT_FACTOR, MAX_VOTERS, MIN_REDUCED_VOTERS, VOTER_REPLACEMENT_DELAY};
use crate::message::{Announcement, Report, Role};

/// Why a voter should be replaced, least urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Defect {
    None,
    CrowdedZone,
    Draining,
    Absent,
    Destroyed,
}

impl FleetLog {
    fn find_voter_relay(&self, voter: MemberId) -> Option<&RelayInfo> {
        self.roster.relays.iter().find(|relay| voter.belongs_to(&relay.key))
    }

    pub(super) fn find_voter_key(&self, voter: MemberId) -> Option<PublicKey> {
        self.find_voter_relay(voter).map(|relay| relay.key)
    }

    pub(super) fn is_draining(&self, key: &PublicKey) -> bool {
        self.roster.find_relay(key).is_none_or(|relay| relay.is_draining)
    }

    fn get_voters(&self) -> &[MemberId] {
        self.log.as_ref().map_or(&[], |log| log.group.get_voters())
    }

    pub(super) fn is_voter_destroyed(&self, voter: MemberId) -> bool {
        self.find_voter_key(voter)
            .is_none_or(|key| self.find_announcement(&key).is_some_and(|found| found.position.member != voter))
    }

    fn is_voter_available(&self, voter: MemberId) -> bool {
        self.find_voter_key(voter)
            .and_then(|key| self.find_available(&key))
            .is_some_and(|found| found.position.member == voter)
    }

    pub(super) fn has_reachable_quorum(&self) -> bool {
        2 * self.get_voters().iter().filter(|&&voter| self.is_voter_available(voter)).count() > self.get_voters().len()
    }

    /// Skips the election timeout when a quorum without a leader has just become ready.
    pub(super) fn advance_election(&mut self) {
        let is_active = |&&voter: &&MemberId| {
            self.is_voter_available(voter) && self.find_voter_key(voter).is_some_and(|key| self.is_voting(&key))
        };
        let has_active_quorum = 2 * self.get_voters().iter().filter(is_active).count() > self.get_voters().len();
        let has_leader = self.find_leader().is_some();
        if let Some(log) = &mut self.log
            && !std::mem::replace(&mut log.had_active_quorum, has_active_quorum)
            && has_active_quorum
            && !has_leader
        {
            log.group.expire_leader();
        }
    }

    /// A leader whose heartbeats have stopped starts no election, so it has no rank.
    pub(super) fn get_election_rank(&self) -> usize {
        let leader = self.find_leader().map(|(key, _)| key);
        let is_earlier = |&&voter: &&MemberId| {
            voter < self.member && self.is_voter_available(voter) && self.find_voter_key(voter) != leader
        };
        self.get_voters().iter().filter(is_earlier).count()
    }

    pub(super) fn update_role(&mut self) -> Role {
        let is_listed =
            self.find_leader().filter(|(key, _)| *key != self.key).map(|(_, voters)| voters.contains(&self.member));
        let has_lost_quorum =
            self.get_voters().iter().any(|&voter| self.is_voter_destroyed(voter)) && !self.has_reachable_quorum();
        let Some(log) = &mut self.log else { return Role::Learner };
        log.is_demoted = is_listed.map_or(log.is_demoted, |is_listed| !is_listed);
        let voters = log.group.get_voters();
        if log.group.is_leader() {
            Role::Leader { voters: voters.to_vec() }
        } else if voters.contains(&self.member) && !log.is_demoted {
            Role::Voter { has_lost_quorum }
        } else {
            Role::Learner
        }
    }

    /// Returns how long all relays may be connected without a leader. While as many voters as the roster calls for are
    /// available and none has lost its quorum, their election is only slow, and a new log would start it again.
    pub(super) fn get_leaderless_timeout(&self) -> Duration {
        let count_voters = |has_lost_quorum| {
            let available = self.roster.relays.iter().filter_map(|relay| self.find_available(&relay.key));
            available.filter(|found| found.role == Role::Voter { has_lost_quorum }).count()
        };
        let is_electing = count_voters(false) >= self.get_target_voter_count() && count_voters(true) == 0;
        LEADERLESS_TIMEOUT * if is_electing { MAX_TIMEOUT_FACTOR as u32 } else { 1 }
    }

    fn get_target_voter_count(&self) -> usize {
        match self.roster.relays.iter().filter(|relay| !relay.is_draining).count().min(MAX_VOTERS) {
            count @ ..=2 => count.max(1),
            count => count - (count + 1) % 2,
        }
    }

    fn is_absence_lasting(&self, key: &PublicKey, now: Duration) -> bool {
        self.peers.get(key).and_then(|peer| peer.absence).is_some_and(|(time, _)| now >= time + VOTER_REPLACEMENT_DELAY)
    }

    /// Like [`Self::get_target_voter_count`], but if the present relays are a bare quorum, three of them survive a further loss.
    fn choose_voter_count(&self, now: Duration) -> usize {
        let present =
            self.roster.relays.iter().filter(|relay| !relay.is_draining && !self.is_absence_lasting(&relay.key, now));
        let target_count = self.get_target_voter_count();
        if 2 * present.count() <= target_count + 1 { target_count.min(MIN_REDUCED_VOTERS) } else { target_count }
    }

    fn count_zone_voters(&self, voters: &[MemberId], zone: &str) -> usize {
        voters.iter().filter(|&&voter| self.find_voter_relay(voter).is_some_and(|relay| relay.zone == zone)).count()
    }

    /// Returns an available relay with the last view from the zone with the fewest `voters`, and that number.
    fn choose_candidate(&self, voters: &[MemberId]) -> Option<(usize, MemberId)> {
        let mut zone_counts = BTreeMap::new();
        let candidates = self.roster.relays.iter().filter(|relay| !relay.is_draining).filter_map(|relay| {
            let &Announcement { position, is_caught_up, .. } = self.find_available(&relay.key)?;
            // A voter with another key's ID would count as destroyed, and be removed and added again without end.
            let is_eligible = position.view == self.history.get_view()
                && position.member.belongs_to(&relay.key)
                && !voters.contains(&position.member);
            let zone_count =
                *zone_counts.entry(&relay.zone).or_insert_with(|| self.count_zone_voters(voters, &relay.zone));
            is_eligible.then_some((zone_count, !is_caught_up, position.member))
        });
        candidates.min().map(|(zone_count, _, member)| (zone_count, member))
    }

    pub(super) fn choose_initial_voters(&self) -> Vec<MemberId> {
        let mut voters = vec![self.member];
        while voters.len() < self.get_target_voter_count()
            && let Some((_, candidate)) = self.choose_candidate(&voters)
        {
            voters.push(candidate);
        }
        voters.sort_unstable();
        voters
    }

    /// Returns the available voter in service that is steady and misses the fewest relays, unless the leader is as good.
    pub(super) fn choose_successor(&self, reports: &BTreeMap<PublicKey, &Report>) -> Option<MemberId> {
        let get_rank = |&voter: &MemberId| {
            let key = self.find_voter_key(voter).filter(|_| self.is_voter_available(voter))?;
            let penalty = (self.is_draining(&key), self.is_behind(&key));
            Some((penalty, reports.get(&key)?.unavailable_relays.len(), voter != self.member, voter))
        };
        self.get_voters().iter().filter_map(get_rank).min().map(|rank| rank.3).filter(|voter| *voter != self.member)
    }

    /// Tells whether an excluded relay needs only its links to be included again.
    fn is_inclusion_expected(&self, now: Duration) -> bool {
        self.history.get_membership().iterate_members().any(|(relay, member)| {
            !member.is_included
                && self.find_available(&relay.key).is_some_and(|found| found.is_caught_up)
                && !self.is_damped(&relay.key, now)
        })
    }

    /// Changes one voter at a time. A replacement removes first, so that the quorum never grows by an absent voter.
    /// Three voters add first instead: two would need each other, whereas with four the return of the absent one restores a quorum.
    pub(super) fn choose_voter_change(&self, now: Duration) -> Option<Command> {
        let (voters, target_count) = (self.get_voters(), self.choose_voter_count(now));
        let (candidate, is_inclusion_expected) = (self.choose_candidate(voters), self.is_inclusion_expected(now));
        let rank_voter = |&voter: &MemberId| {
            let Some(relay) = self.find_voter_relay(voter).filter(|_| !self.is_voter_destroyed(voter)) else {
                return (Defect::Destroyed, 0, voter);
            };
            let zone_count = self.count_zone_voters(voters, &relay.zone);
            let defect = match () {
                _ if self.is_absence_lasting(&relay.key, now) => Defect::Absent,
                _ if relay.is_draining => Defect::Draining,
                // No view can be proposed during the two entries of a replacement.
                _ if is_inclusion_expected => Defect::None,
                _ if candidate.is_some_and(|(count, _)| zone_count > count + 1) => Defect::CrowdedZone,
                _ => Defect::None,
            };
            (defect, zone_count, voter)
        };
        let worst = voters.iter().filter(|&&voter| voter != self.member).map(rank_voter).max();
        let is_complete = voters.len() >= target_count;
        let is_removal_due = |&(defect, _, voter): &(Defect, usize, MemberId)| {
            let available_count =
                voters.iter().filter(|&&other| other != voter && self.is_voter_available(other)).count();
            let is_replaced = defect > Defect::None && candidate.is_some() && is_complete;
            (defect == Defect::Destroyed || voters.len() > target_count || is_replaced)
                && 2 * available_count >= voters.len()
        };
        match worst.filter(is_removal_due) {
            Some((defect, ..))
                if defect < Defect::Destroyed && [voters.len(), target_count] == [MIN_REDUCED_VOTERS; 2] =>
            {
                candidate.map(|(_, member)| Command::AddVoter(member))
            }
            Some((_, _, voter)) => Some(Command::RemoveVoter(voter)),
            None => candidate.filter(|_| !is_complete).map(|(_, member)| Command::AddVoter(member)),
        }
    }
}

#[cfg(test)]
mod tests {
    use tangle_core::Roster;

    use super::*;

    #[test]
    fn a_relay_that_announces_the_id_of_another_key_is_no_candidate() {
        let keys = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        let relays = keys[..2].iter().map(|key| RelayInfo::new(*key, String::new(), String::new()));
        let mut log = FleetLog::new(keys[0], &Roster::new(1, relays.collect()), None, 0);
        log.local.is_writable = true;
        log.start_write();
        log.finish_write();
        for (key, expected) in [(keys[1], true), (keys[2], false)] {
            let mut announcement = log.announcement.clone().unwrap();
            announcement.position.member = MemberId::generate(&key, &mut log.rng);
            log.peers[&keys[1]].announcement = Some(announcement);
            assert_eq!(log.choose_candidate(&[log.member]).is_some(), expected);
        }
    }
}
