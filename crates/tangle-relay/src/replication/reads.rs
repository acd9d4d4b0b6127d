//! The devices' channels that have not been told `is_current` yet, and the votes of other homes for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::TangleId;
use tangle_sync::{ChannelId, Readiness};

use super::message::{Ballot, Currentness, Vote};
use crate::limits::{MAX_EARLY_VOTES, QUORUM_COUNT, SYNCING_TIMEOUT, VOTE_RETRY_DELAY};
use crate::placement::RelayId;

pub(super) struct Read {
    id: u64,
    /// The value of `ReadTable::read_count` that this read raised it to.
    number: u64,
    pub start_time: Duration,
    /// The readiness of this relay's own copy when it was last evaluated.
    pub local_readiness: Readiness,
    /// The homes whose logs, as of a time after the read began, are committed here.
    voters: SmallVec<[(RelayId, Currentness); 4]>,
}

impl Read {
    pub fn add_voter(&mut self, relay: RelayId, currentness: Currentness) {
        if !self.voters.contains(&(relay, currentness)) {
            self.voters.push((relay, currentness));
        }
    }

    pub fn has_vote(&self, relay: RelayId, min_currentness: Currentness) -> bool {
        self.voters.iter().any(|&(voter, currentness)| voter == relay && currentness >= min_currentness)
    }

    pub fn has_voter(&self, relay: RelayId) -> bool {
        relay == RelayId::LOCAL || self.has_vote(relay, Currentness::Unknown)
    }

    /// Returns what the device may be told. Any two homes include one of the two that saved a post.
    pub fn evaluate(&self, homes: &[RelayId], is_reachable: impl Fn(RelayId) -> bool, now: Duration) -> Readiness {
        if self.local_readiness != Readiness::Current {
            return self.local_readiness;
        }
        let count_homes = |is_counted: &dyn Fn(RelayId) -> bool| homes.iter().filter(|&&home| is_counted(home)).count();
        let quorum_count = QUORUM_COUNT.min(homes.len());
        let current_count = count_homes(&|home| home == RelayId::LOCAL || self.has_vote(home, Currentness::Current));
        let possible_count = count_homes(&|home| self.has_voter(home) || is_reachable(home));
        // A home that is not current may have lost posts. Its vote suffices only if no other home can be asked.
        if possible_count < quorum_count {
            Readiness::Stale
        } else if current_count >= quorum_count || count_homes(&|home| self.has_voter(home)) == possible_count {
            Readiness::Current
        } else if now < self.start_time + SYNCING_TIMEOUT {
            Readiness::Unconfirmed
        } else {
            Readiness::Stale
        }
    }
}

#[derive(Default)]
pub(super) struct TangleReads {
    pub reads: BTreeMap<ChannelId, Read>,
    /// The votes whose logs are not known to be committed here.
    pub pending_votes: Vec<(RelayId, Vote)>,
    retry_time: Option<Duration>,
}

#[derive(Default)]
pub(super) struct ReadTable {
    tangles: BTreeMap<TangleId, TangleReads>,
    channels: HashMap<u64, ChannelId>,
    /// The votes that overtook their read, by its ID: those since the last tick, then those of the tick before.
    early_votes: [HashMap<u64, Vec<(RelayId, Vote)>>; 2],
    /// Ascending, since all timers have one delay.
    retry_timers: VecDeque<(Duration, TangleId)>,
    read_count: u64,
    /// The value of `read_count` when local copies last stopped being current.
    invalidated_read_count: u64,
}

impl ReadTable {
    /// Returns the votes that have arrived for the read already.
    pub fn add_read(
        &mut self,
        now: Duration,
        tangle: &TangleId,
        (channel, id): (ChannelId, u64),
        local_readiness: Readiness,
    ) -> Vec<(RelayId, Vote)> {
        self.read_count += 1;
        let read = Read { id, number: self.read_count, start_time: now, local_readiness, voters: SmallVec::new() };
        self.tangles.entry(*tangle).or_default().reads.insert(channel, read);
        self.channels.insert(id, channel);
        self.start_retry_timer(now, tangle);
        self.early_votes.iter_mut().filter_map(|votes| votes.remove(&id)).flatten().collect()
    }

    pub fn remove_read(&mut self, tangle: &TangleId, channel: ChannelId) {
        let Some(reads) = self.tangles.get_mut(tangle).map(|found| &mut found.reads) else { return };
        if let Some(read) = reads.remove(&channel) {
            self.channels.remove(&read.id);
        }
        if reads.is_empty() {
            self.tangles.remove(tangle);
        }
    }

    pub fn find_reads(&mut self, tangle: &TangleId) -> Option<&mut TangleReads> {
        self.tangles.get_mut(tangle)
    }

    pub fn invalidate_local_readiness(&mut self) {
        self.invalidated_read_count = self.read_count;
    }

    /// Returns the read of `channel` if its `local_readiness` may be too high.
    pub fn find_invalidated_read(&mut self, tangle: &TangleId, channel: ChannelId) -> Option<&mut Read> {
        let read = self.tangles.get_mut(tangle)?.reads.get_mut(&channel)?;
        (read.number <= self.invalidated_read_count).then_some(read)
    }

    pub fn list_tangles(&self) -> Vec<TangleId> {
        self.tangles.keys().copied().collect()
    }

    /// Returns the ballot of all present reads.
    pub fn get_ballot(&self) -> Ballot {
        Ballot::UpTo(self.read_count)
    }

    /// Lists the channels of the reads of `tangle` that `ballot` names.
    pub fn list_channels(&self, tangle: &TangleId, ballot: Ballot) -> SmallVec<[ChannelId; 1]> {
        let Some(TangleReads { reads, .. }) = self.tangles.get(tangle) else { return SmallVec::new() };
        match ballot {
            Ballot::Read(id) => {
                self.channels.get(&id).filter(|id| reads.contains_key(id)).copied().into_iter().collect()
            }
            Ballot::UpTo(count) => reads.iter().filter(|(_, read)| read.number <= count).map(|(id, _)| *id).collect(),
        }
    }

    /// Keeps a vote whose read may be about to arrive.
    pub fn keep_early_vote(&mut self, relay: RelayId, vote: Vote) {
        if let Ballot::Read(id) = vote.ballot
            && self.early_votes[0].len() < MAX_EARLY_VOTES
        {
            let votes = self.early_votes[0].entry(id).or_default();
            votes.retain(|(voter, _)| *voter != relay);
            votes.push((relay, vote));
        }
    }

    pub fn expire_early_votes(&mut self) {
        self.early_votes[1] = std::mem::take(&mut self.early_votes[0]);
    }

    pub fn start_retry_timer(&mut self, now: Duration, tangle: &TangleId) {
        if let Some(reads) = self.tangles.get_mut(tangle).filter(|reads| reads.retry_time.is_none()) {
            reads.retry_time = Some(now + VOTE_RETRY_DELAY);
            self.retry_timers.push_back((now + VOTE_RETRY_DELAY, *tangle));
        }
    }

    /// Returns a tangle whose timer has expired. It also discards the leading timers of finished reads.
    pub fn pop_retry(&mut self, now: Duration) -> Option<TangleId> {
        loop {
            let &(time, tangle) = self.retry_timers.front()?;
            let reads = self.tangles.get_mut(&tangle).filter(|reads| reads.retry_time == Some(time));
            if reads.is_some() && time > now {
                return None;
            }
            self.retry_timers.pop_front();
            if let Some(reads) = reads {
                reads.retry_time = None;
                return Some(tangle);
            }
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_timers.front().map(|(time, _)| *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_needs_a_second_current_home_or_all_reachable_ones() {
        let homes = [RelayId::LOCAL, RelayId(1), RelayId(2)];
        let evaluate = |voters: &[(u16, bool)], reachable: &[u16], now| {
            let convert = |is_current| if is_current { Currentness::Current } else { Currentness::Unknown };
            let voters = voters.iter().map(|&(relay, is_current)| (RelayId(relay), convert(is_current))).collect();
            let read =
                Read { id: 0, number: 1, start_time: Duration::ZERO, local_readiness: Readiness::Current, voters };
            read.evaluate(&homes, |relay| reachable.contains(&relay.0), now)
        };
        assert_eq!(evaluate(&[(1, true)], &[1, 2], Duration::ZERO), Readiness::Current);
        assert_eq!(evaluate(&[(3, true)], &[1, 2, 3], Duration::ZERO), Readiness::Unconfirmed);
        assert_eq!(evaluate(&[(1, false)], &[1, 2], Duration::ZERO), Readiness::Unconfirmed);
        assert_eq!(evaluate(&[(1, false)], &[1], Duration::ZERO), Readiness::Current);
        assert_eq!(evaluate(&[], &[1, 2], SYNCING_TIMEOUT), Readiness::Stale);
        assert_eq!(evaluate(&[], &[], Duration::ZERO), Readiness::Stale);
    }
}
