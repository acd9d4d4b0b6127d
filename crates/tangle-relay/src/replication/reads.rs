//! The devices' channels that have not been told `is_current` yet, and the votes of other homes for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::TangleId;
use tangle_fleet::Stamp;
use tangle_sync::{ChannelId, Readiness, SequenceState};

use super::message::{Ballot, Vote};
use crate::limits::{MAX_EARLY_VOTES, MAX_PARKED_VOTES, VOTE_RETRY_DELAY, VOTE_RETRY_QUEUEING_FACTOR};
use crate::placement::RelayId;

pub(super) type StampedVote = (Vote, Stamp);
/// The stamps of the votes on one read, each with whether the voter's log is committed here.
pub(super) type VoteList = SmallVec<[(Stamp, bool); 4]>;

type ReadMap<T> = std::collections::HashMap<u64, T, SequenceState>;
type EarlyVotes = SmallVec<[(RelayId, StampedVote); 1]>;

pub(super) struct Read {
    id: u64,
    /// The value of `ReadTable::read_count` that this read raised it to.
    number: u64,
    pub start_time: Duration,
    /// The view in which the gateway or this relay last asked for votes.
    pub request_view: u64,
    /// The readiness of this relay's own copy when it was last evaluated.
    pub local_readiness: Readiness,
    /// The readiness that the channel has.
    pub readiness: Readiness,
    /// The stamps of the votes, each with whether the voter's log is committed here. A voter has at most one of each kind.
    votes: SmallVec<[(RelayId, Stamp, bool); 1]>,
}

impl Read {
    pub fn add_vote(&mut self, relay: RelayId, stamp: Stamp, has_posts: bool) {
        self.votes.retain(|(voter, _, had_posts)| *voter != relay || (*had_posts && !has_posts));
        self.votes.push((relay, stamp, has_posts));
    }

    pub fn list_votes(&self) -> VoteList {
        self.votes.iter().map(|&(_, stamp, has_posts)| (stamp, has_posts)).collect()
    }

    /// Tells whether the last vote of `relay` is from before it adopted `view`.
    pub fn has_outdated_vote(&self, relay: RelayId, view: u64) -> bool {
        self.votes.iter().rfind(|(voter, ..)| *voter == relay).is_some_and(|(_, stamp, _)| stamp.view < view)
    }

    /// Tells whether another vote of `relay` would add nothing in `view`.
    pub fn has_final_vote(&self, relay: RelayId, view: u64) -> bool {
        let is_final = |stamp: &Stamp| stamp.view >= view && stamp.is_acting && stamp.is_complete;
        self.votes.iter().any(|(voter, stamp, has_posts)| *voter == relay && *has_posts && is_final(stamp))
    }
}

/// A request for a vote that has had no answer. A tangle has at most one for each voter.
pub(super) struct VoteRequest {
    pub voter: RelayId,
    /// That of its [`Ballot::UpTo`].
    pub read_count: u64,
    pub send_time: Duration,
    /// Whether the answer may predate a change, so that a further request follows it.
    pub is_outdated: bool,
}

#[derive(Default)]
pub(super) struct TangleReads {
    /// Boxed, because most tangles have one, and a node has room for eleven.
    pub reads: BTreeMap<ChannelId, Box<Read>>,
    /// The votes whose logs are not known to be committed here.
    pub pending_votes: Vec<(RelayId, StampedVote)>,
    /// When this relay last asked for votes.
    pub request_time: Duration,
    pub requests: Vec<VoteRequest>,
    retry_time: Option<Duration>,
}

#[derive(Default)]
pub(super) struct ReadTable {
    tangles: HashMap<TangleId, TangleReads>,
    channels: ReadMap<ChannelId>,
    /// The votes without a read, by its ID. They have overtaken it, or were not needed. A full first map replaces the second.
    early_votes: [ReadMap<EarlyVotes>; 2],
    /// [`VOTE_RETRY_DELAY`] is at least [`VOTE_RETRY_QUEUEING_FACTOR`] times this.
    pub queueing_delay: Duration,
    /// Ascending.
    retry_timers: VecDeque<(Duration, TangleId)>,
    read_count: u64,
    /// The votes that this relay gives once the tangle's checkpoint is loaded, each with its serving home.
    parked_votes: HashMap<TangleId, Vec<(RelayId, Ballot)>>,
    parked_vote_count: usize,
}

impl ReadTable {
    /// Returns the votes that have arrived for the read already.
    pub fn add_read(
        &mut self,
        (now, request_view): (Duration, u64),
        tangle: &TangleId,
        (channel, id): (ChannelId, u64),
        (local_readiness, readiness): (Readiness, Readiness),
    ) -> Vec<(RelayId, StampedVote)> {
        self.read_count += 1;
        let read = Read {
            id,
            number: self.read_count,
            start_time: now,
            request_view,
            local_readiness,
            readiness,
            votes: SmallVec::new(),
        };
        self.tangles.entry(*tangle).or_default().reads.insert(channel, Box::new(read));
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

    /// Follows a change of the log, whose views the stamps name.
    pub fn discard_votes(&mut self) {
        self.early_votes = Default::default();
        for reads in self.tangles.values_mut() {
            reads.pending_votes.clear();
            reads.reads.values_mut().for_each(|read| read.votes.clear());
        }
    }

    pub fn list_tangles(&self) -> Vec<TangleId> {
        let mut tangles = Vec::from_iter(self.tangles.keys().copied());
        tangles.sort_unstable();
        tangles
    }

    /// Returns the count of the [`Ballot::UpTo`] that names all present reads.
    pub fn get_read_count(&self) -> u64 {
        self.read_count
    }

    /// Returns the channel of the single read that `ballot` names, whatever its tangle is.
    pub fn find_channel(&self, ballot: Ballot) -> Option<ChannelId> {
        if let Ballot::Read(id) = ballot { self.channels.get(&id).copied() } else { None }
    }

    /// Lists the channels of the reads of `tangle` that `ballot` names.
    pub fn list_channels(&self, tangle: &TangleId, ballot: Ballot) -> SmallVec<[ChannelId; 1]> {
        let Some(TangleReads { reads, .. }) = self.tangles.get(tangle) else { return SmallVec::new() };
        match ballot {
            Ballot::Read(id) => {
                self.channels.get(&id).filter(|id| reads.contains_key(id)).copied().into_iter().collect()
            }
            Ballot::UpTo(count) => reads.iter().filter(|(_, read)| read.number <= count).map(|(id, _)| *id).collect(),
            Ballot::CompleteView => SmallVec::new(),
        }
    }

    /// Keeps a vote whose read may be about to arrive.
    pub fn keep_early_vote(&mut self, relay: RelayId, vote: StampedVote) {
        let Ballot::Read(id) = vote.0.ballot else { return };
        if self.early_votes[0].len() >= MAX_EARLY_VOTES {
            self.early_votes[1] = std::mem::take(&mut self.early_votes[0]);
        }
        let votes = self.early_votes[0].entry(id).or_default();
        votes.retain(|(voter, _)| *voter != relay);
        votes.push((relay, vote));
    }

    /// Ends the request to `voter` that `ballot` answers. Returns whether that was outdated.
    pub fn finish_request(&mut self, voter: RelayId, tangle: &TangleId, ballot: Ballot) -> bool {
        let Ballot::UpTo(count) = ballot else { return false };
        let is_answered = |request: &mut VoteRequest| request.voter == voter && request.read_count <= count;
        let requests = self.tangles.get_mut(tangle).map(|reads| &mut reads.requests);
        requests.and_then(|found| found.extract_if(.., is_answered).next()).is_some_and(|found| found.is_outdated)
    }

    /// Returns whether there was room for the vote.
    pub fn park_vote(&mut self, tangle: &TangleId, server: RelayId, ballot: Ballot) -> bool {
        let has_room = self.parked_vote_count < MAX_PARKED_VOTES;
        if has_room {
            self.parked_vote_count += 1;
            self.parked_votes.entry(*tangle).or_default().push((server, ballot));
        }
        has_room
    }

    pub fn take_parked_votes(&mut self, tangle: &TangleId) -> Vec<(RelayId, Ballot)> {
        let votes = self.parked_votes.remove(tangle).unwrap_or_default();
        self.parked_vote_count -= votes.len();
        votes
    }

    /// Follows the end of the connection to `relay`. Ballots and offsets are valid only on the connection that named them.
    pub fn remove_relay(&mut self, relay: RelayId) {
        self.tangles.values_mut().for_each(|reads| reads.requests.retain(|request| request.voter != relay));
        for early_votes in &mut self.early_votes {
            early_votes.retain(|_, votes| {
                votes.retain(|(voter, _)| *voter != relay);
                !votes.is_empty()
            });
        }
        self.parked_votes.retain(|_, votes| {
            self.parked_vote_count -= votes.extract_if(.., |(server, _)| *server == relay).count();
            !votes.is_empty()
        });
    }

    pub fn start_retry_timer(&mut self, now: Duration, tangle: &TangleId) {
        let time = (now + self.get_retry_delay()).max(self.retry_timers.back().map_or(now, |(time, _)| *time));
        if let Some(reads) = self.tangles.get_mut(tangle).filter(|reads| reads.retry_time.is_none()) {
            reads.retry_time = Some(time);
            self.retry_timers.push_back((time, *tangle));
        }
    }

    /// Returns the period at which the waiting reads of a tangle are evaluated again.
    pub fn get_retry_delay(&self) -> Duration {
        VOTE_RETRY_DELAY.max(VOTE_RETRY_QUEUEING_FACTOR * self.queueing_delay)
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
