//! One member of the Raft group that orders the views.
//!
//! It treats its storage as durable at once. Its owner must therefore send a message only once it has written that, unless
//! [`RaftMessage::is_stateless`].

mod backoff;
mod storage;

use std::panic::{AssertUnwindSafe, catch_unwind};

use raft::eraftpb::{ConfChange, ConfChangeType, Entry, MessageType};
use raft::{Config, RawNode, SnapshotStatus, StateRole};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;

use self::backoff::ElectionBackoff;
pub(crate) use self::storage::{RaftMessage, RaftStorage};
use crate::Change;
use crate::limits::{ELECTION_TICKS, MAX_VOTERS};

/// The low bits of a [`MemberId`], which are random.
const RANDOM_BIT_COUNT: u32 = 24;

/// A Raft ID. Its high bits are from the relay's key, so a voter that has lost its state is known by its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MemberId(u64);

impl MemberId {
    pub fn generate(key: &PublicKey, rng: &mut impl Rng) -> Self {
        Self(get_key_bits(key) << RANDOM_BIT_COUNT | rng.random_range(1..1 << RANDOM_BIT_COUNT))
    }

    pub fn belongs_to(self, key: &PublicKey) -> bool {
        self.0 >> RANDOM_BIT_COUNT == get_key_bits(key)
    }
}

fn get_key_bits(key: &PublicKey) -> u64 {
    u64::from_le_bytes(key.0.as_chunks().0[0]) >> RANDOM_BIT_COUNT
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Starts the view with this number.
    View(u64, Change),
    AddVoter(MemberId),
    RemoveVoter(MemberId),
}

/// The member's state contradicts what the group knows of it, as after a rollback of its disk.
#[derive(Debug)]
pub(crate) struct StateLost;

#[derive(Default)]
pub(crate) struct Output {
    pub messages: Vec<RaftMessage>,
    pub views: Vec<(u64, Change)>,
    pub has_storage_changed: bool,
}

pub(crate) struct Group {
    node: RawNode<RaftStorage>,
    backoff: ElectionBackoff,
    /// The ticks until the next one that the library counts toward its election and quorum timeouts.
    skipped_tick_count: usize,
    /// Whether the leader's connection is lost. No delay is to be outlasted then, so the ranks are one tick apart.
    has_lost_leader: bool,
}

impl Group {
    pub fn new(member: MemberId, storage: RaftStorage) -> Self {
        let config = Config {
            id: member.0,
            heartbeat_tick: 1,
            election_tick: ELECTION_TICKS,
            max_election_tick: ELECTION_TICKS + MAX_VOTERS + 1,
            applied: storage.applied.index,
            check_quorum: true,
            pre_vote: true,
            ..Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, storage, &logger).expect("the configuration is constant, and the ID is not 0");
        Self { backoff: ElectionBackoff::new(node.raft.term), skipped_tick_count: 0, has_lost_leader: false, node }
    }

    pub fn get_storage(&self) -> &RaftStorage {
        self.node.store()
    }

    pub fn get_voters(&self) -> &[MemberId] {
        &self.node.store().applied.voters
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// Tells whether this member leads and has applied all entries, so that a proposal follows the last view.
    pub fn can_propose(&self) -> bool {
        let raft = &self.node.raft;
        self.is_leader() && raft.raft_log.applied == raft.raft_log.last_index() && raft.lead_transferee.is_none()
    }

    pub fn get_timeout_ticks(&self) -> usize {
        self.backoff.get_timeout_ticks()
    }

    /// `rank` is the number of reachable voters that start an election before this one, and `has_quorum` tells whether most
    /// are reachable. The running write, if any, has lasted for `write_tick_count` ticks.
    pub fn handle_tick(&mut self, rank: usize, has_quorum: bool, write_tick_count: usize) {
        let (term, was_leader) = (self.node.raft.term, self.is_leader());
        let is_stable = self.node.raft.leader_id != raft::INVALID_ID && 2 * write_tick_count < self.get_timeout_ticks();
        self.backoff.record_tick(term, has_quorum, is_stable);
        // No answer is late while the request or the vote waits for the local disk.
        if write_tick_count > 0 && self.node.raft.leader_id == raft::INVALID_ID {
            return;
        }
        // A closed connection is no delay, so a leader without a quorum steps down after the base timeout.
        if let Some(count) = self.skipped_tick_count.checked_sub(1).filter(|_| has_quorum || !was_leader) {
            self.skipped_tick_count = count;
            return self.node.ping();
        }
        // The library draws its timeouts from an unseeded generator, and reads them only in `tick`.
        self.node.raft.set_randomized_election_timeout(ELECTION_TICKS + 1 + rank.min(MAX_VOTERS - 1));
        let has_output = self.node.tick();
        let has_timed_out = if was_leader { !self.is_leader() } else { has_output };
        if has_timed_out {
            self.backoff.record_timeout(term, has_quorum);
        }
        // An election or a leader's message restarts the library's count.
        self.has_lost_leader &= self.node.raft.election_elapsed >= ELECTION_TICKS;
        self.skipped_tick_count = if self.has_lost_leader { 0 } else { self.backoff.get_factor() - 1 };
    }

    /// Ends the wait for the leader's heartbeats. A majority must do so for an election to start.
    pub fn expire_leader(&mut self) {
        if self.node.raft.state != StateRole::Leader {
            self.node.raft.election_elapsed = self.node.raft.election_elapsed.max(ELECTION_TICKS);
            (self.skipped_tick_count, self.has_lost_leader) = (0, true);
        }
    }

    pub fn start_election(&mut self) {
        // A failed election is repeated after its timeout.
        let _ = self.node.campaign();
    }

    pub fn transfer_leadership(&mut self, voter: MemberId) {
        self.node.transfer_leader(voter.0);
    }

    /// A dropped proposal is made again, since each follows from the present state.
    pub fn propose_command(&mut self, command: &Command) {
        let bytes = postcard::to_stdvec(command).expect("writing to a Vec cannot fail");
        let _ = match create_voter_change(command) {
            Some(change) => self.node.propose_conf_change(bytes, change),
            None => self.node.propose(bytes, Vec::new()),
        };
    }

    /// `view` is the last one of the local history.
    pub fn handle_message(&mut self, sender: MemberId, message: &RaftMessage, view: u64) -> Result<(), StateLost> {
        // The leader repeats the snapshot, and the views that it stands for arrive meanwhile.
        let is_usable = message.snapshot.as_ref().is_none_or(|snapshot| snapshot.view <= view);
        let Some(message) = message.to_message(sender).filter(|found| is_usable && found.to == self.node.raft.id)
        else {
            return Ok(());
        };
        let raft = &self.node.raft;
        let is_heartbeat = message.msg_type == MessageType::MsgHeartbeat && message.term >= raft.term;
        if is_heartbeat && message.commit > raft.raft_log.last_index() {
            return Err(StateLost);
        }
        // A leader that took this for its follower's progress would send appends that make the follower's library panic.
        if message.msg_type == MessageType::MsgAppendResponse
            && !message.reject
            && message.index > raft.raft_log.last_index()
        {
            return Ok(());
        }
        // The library panics on other contradictions, which only an undetected rollback or a dishonest relay causes.
        catch_unwind(AssertUnwindSafe(|| drop(self.node.step(message)))).map_err(|_| StateLost)
    }

    pub fn take_output(&mut self) -> Result<Output, StateLost> {
        let mut output = Output::default();
        while self.node.has_ready() {
            catch_unwind(AssertUnwindSafe(|| self.process_ready(&mut output))).map_err(|_| StateLost)?;
        }
        Ok(output)
    }

    fn process_ready(&mut self, output: &mut Output) {
        let mut ready = self.node.ready();
        let storage = self.node.mut_store();
        if !ready.snapshot().is_empty() {
            storage.apply_snapshot(ready.snapshot());
        }
        storage.append_entries(ready.entries());
        ready.hs().into_iter().for_each(|state| storage.set_hard_state(state));
        output.has_storage_changed |= ready.must_sync();
        let mut messages = [ready.take_messages(), ready.take_persisted_messages()].concat();
        let mut entries = ready.take_committed_entries();
        let mut light_ready = self.node.advance_append(ready);
        messages.extend(light_ready.take_messages());
        entries.extend(light_ready.take_committed_entries());
        entries.iter().for_each(|entry| self.apply_entry(entry, output));
        self.node.advance_apply();
        for message in messages {
            if message.msg_type == MessageType::MsgSnapshot {
                self.node.report_snapshot(message.to, SnapshotStatus::Failure);
            }
            output.messages.extend(RaftMessage::from_message(&message));
        }
    }

    fn apply_entry(&mut self, entry: &Entry, output: &mut Output) {
        output.has_storage_changed = true;
        self.node.mut_store().compact_entry();
        let Ok(command) = postcard::from_bytes(&entry.context) else { return };
        if let Some(Ok(state)) = create_voter_change(&command).map(|change| self.node.apply_conf_change(&change)) {
            let mut voters = Vec::from_iter(state.voters.into_iter().map(MemberId));
            voters.sort_unstable();
            // An earlier leader may have proposed this one's removal. The library would keep it leading, and drop every proposal.
            if self.is_leader() && !voters.contains(&MemberId(self.node.raft.id)) {
                self.node.raft.become_follower(self.node.raft.term, raft::INVALID_ID);
            }
            self.node.mut_store().applied.voters = voters;
        } else if let Command::View(view, change) = command {
            self.node.mut_store().applied.view = view;
            output.views.push((view, change));
        }
    }
}

fn create_voter_change(command: &Command) -> Option<ConfChange> {
    let (change_type, voter) = match command {
        Command::View(..) => return None,
        Command::AddVoter(voter) => (ConfChangeType::AddNode, voter),
        Command::RemoveVoter(voter) => (ConfChangeType::RemoveNode, voter),
    };
    Some(ConfChange { change_type, node_id: voter.0, ..ConfChange::default() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exchange_messages(groups: &mut [Group]) {
        for _ in 0..10 {
            for index in 0..groups.len() {
                for message in groups[index].take_output().unwrap().messages {
                    let recipient = &mut groups[message.recipient.0 as usize - 1];
                    recipient.handle_message(MemberId(index as u64 + 1), &message, 0).unwrap();
                }
            }
        }
    }

    #[test]
    fn a_leader_that_commits_its_own_removal_is_replaced() {
        let voters = Vec::from_iter((1..=3).map(MemberId));
        let create_group = |voter: &MemberId| Group::new(*voter, RaftStorage::with_voters(voters.clone(), 0));
        let mut groups = Vec::from_iter(voters.iter().map(create_group));
        groups[0].start_election();
        exchange_messages(&mut groups);
        groups[0].propose_command(&Command::RemoveVoter(voters[0]));
        for _ in 0..2 * ELECTION_TICKS {
            exchange_messages(&mut groups);
            groups.iter_mut().enumerate().for_each(|(rank, group)| group.handle_tick(rank, true, 0));
        }
        assert_eq!(groups[1].get_voters(), &voters[1..]);
        assert_eq!(Vec::from_iter(groups.iter().map(Group::is_leader)), [false, true, false]);
    }
}
