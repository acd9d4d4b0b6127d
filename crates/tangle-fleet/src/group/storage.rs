//! The `raft` crate's state and messages in postcard, so that no protobuf from the network is parsed.

use raft::eraftpb::{ConfState, Entry, EntryType, HardState, Message, MessageType, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use serde::{Deserialize, Serialize};

use super::MemberId;

/// An entry without its index. `command` is empty for the entry that starts a term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StoredEntry {
    term: u64,
    is_voter_change: bool,
    command: Vec<u8>,
}

impl StoredEntry {
    fn from_entry(entry: &Entry) -> Self {
        let is_voter_change = entry.get_entry_type() != EntryType::EntryNormal;
        Self { term: entry.term, is_voter_change, command: entry.context.to_vec() }
    }

    fn to_entry(&self, index: u64) -> Entry {
        let entry_type = if self.is_voter_change { EntryType::EntryConfChange } else { EntryType::EntryNormal };
        Entry { entry_type, term: self.term, index, context: self.command.clone().into(), ..Entry::default() }
    }
}

/// The state after the applied entries. The views travel separately, so it has only their number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AppliedState {
    pub index: u64,
    pub term: u64,
    pub voters: Vec<MemberId>,
    pub view: u64,
}

impl AppliedState {
    pub fn from_snapshot(snapshot: &Snapshot) -> Self {
        let metadata = snapshot.get_metadata();
        let voters = metadata.get_conf_state().voters.iter().copied().map(MemberId).collect();
        let view = snapshot.data.first_chunk().copied().map_or(0, u64::from_le_bytes);
        Self { index: metadata.index, term: metadata.term, voters, view }
    }

    fn get_conf_state(&self) -> ConfState {
        ConfState { voters: self.voters.iter().map(|voter| voter.0).collect(), ..ConfState::default() }
    }

    fn to_snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot { data: self.view.to_le_bytes().to_vec().into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (self.index, self.term);
        metadata.set_conf_state(self.get_conf_state());
        snapshot
    }
}

/// A member's durable state. It keeps only the entries that are not applied yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RaftStorage {
    term: u64,
    vote: u64,
    pub(super) applied: AppliedState,
    entries: Vec<StoredEntry>,
}

impl RaftStorage {
    /// Returns the state with which each of the initial `voters` of a log starts.
    pub fn with_voters(voters: Vec<MemberId>, view: u64) -> Self {
        Self { term: 1, applied: AppliedState { index: 1, term: 1, voters, view }, ..Self::default() }
    }

    pub(super) fn set_hard_state(&mut self, state: &HardState) {
        (self.term, self.vote) = (state.term, state.vote);
    }

    pub(super) fn apply_snapshot(&mut self, snapshot: &Snapshot) {
        (self.applied, self.entries) = (AppliedState::from_snapshot(snapshot), Vec::new());
    }

    pub(super) fn append_entries(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        self.entries.truncate((first.index - self.applied.index - 1) as usize);
        self.entries.extend(entries.iter().map(StoredEntry::from_entry));
    }

    /// Drops the first entry, which has been applied.
    pub(super) fn compact_entry(&mut self) {
        (self.applied.index, self.applied.term) = (self.applied.index + 1, self.entries.remove(0).term);
    }
}

impl Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let hard_state =
            HardState { term: self.term, vote: self.vote, commit: self.applied.index, ..HardState::default() };
        Ok(RaftState::new(hard_state, self.applied.get_conf_state()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let offset = low.checked_sub(self.applied.index + 1).ok_or(StorageError::Compacted)?;
        Ok(self
            .entries
            .iter()
            .skip(offset as usize)
            .zip(low..high)
            .map(|(entry, index)| entry.to_entry(index))
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.applied.index).ok_or(StorageError::Compacted)? {
            0 => Ok(self.applied.term),
            offset => Ok(self.entries.get(offset as usize - 1).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.applied.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.applied.index + self.entries.len() as u64)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Ok(self.applied.to_snapshot())
    }
}

/// The message types that travel between members. A [`RaftMessage`] names one by its index.
const MESSAGE_TYPES: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    type_index: usize,
    pub recipient: MemberId,
    /// The term, the index and its term, the commit index and its term, and the hint of a rejection.
    numbers: [u64; 6],
    is_rejection: bool,
    context: Vec<u8>,
    /// They follow the index.
    entries: Vec<StoredEntry>,
    pub(super) snapshot: Option<AppliedState>,
}

impl RaftMessage {
    pub(super) fn from_message(message: &Message) -> Option<Self> {
        let Message { term, index, log_term, commit, commit_term, reject_hint, .. } = *message;
        Some(Self {
            type_index: MESSAGE_TYPES.iter().position(|found| *found == message.msg_type)?,
            recipient: MemberId(message.to),
            numbers: [term, index, log_term, commit, commit_term, reject_hint],
            is_rejection: message.reject,
            context: message.context.to_vec(),
            entries: message.entries.iter().map(StoredEntry::from_entry).collect(),
            snapshot: message.has_snapshot().then(|| AppliedState::from_snapshot(message.get_snapshot())),
        })
    }

    /// Tells whether the message promises nothing about its sender's storage, so that it need not wait for a write.
    pub fn is_stateless(&self) -> bool {
        use MessageType::{MsgHeartbeat, MsgHeartbeatResponse, MsgRequestPreVote, MsgRequestPreVoteResponse};
        let types = [MsgHeartbeat, MsgHeartbeatResponse, MsgRequestPreVote, MsgRequestPreVoteResponse];
        !self.is_rejection && MESSAGE_TYPES.get(self.type_index).is_some_and(|found| types.contains(found))
    }

    /// Returns `None` for a message that no member sends.
    pub(super) fn to_message(&self, sender: MemberId) -> Option<Message> {
        let [term, index, log_term, commit, commit_term, reject_hint] = self.numbers;
        if term == 0 || self.numbers.iter().any(|number| *number > u64::MAX / 2) {
            return None;
        }
        let msg_type = *MESSAGE_TYPES.get(self.type_index)?;
        // The library takes the term 0 for a match with any entry that it lacks, and then commits that entry.
        let snapshot_term = self.snapshot.as_ref().map(|snapshot| snapshot.term);
        let entry_terms = self.entries.iter().map(|entry| entry.term).chain(snapshot_term);
        // The library's search for a conflict needs ascending terms. A member that had stored others could lead and never commit.
        let are_terms_ascending = [log_term].into_iter().chain(entry_terms.clone()).chain([term]).is_sorted();
        if entry_terms.clone().any(|term| term == 0)
            || (matches!(msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot) && !are_terms_ascending)
            || (msg_type == MessageType::MsgAppend && log_term == 0)
            || (msg_type == MessageType::MsgSnapshot && snapshot_term.is_none())
        {
            return None;
        }
        Some(Message {
            msg_type,
            to: self.recipient.0,
            from: sender.0,
            term,
            index,
            log_term,
            commit,
            commit_term,
            reject_hint,
            reject: self.is_rejection,
            context: self.context.clone().into(),
            entries: self.entries.iter().zip(index + 1..).map(|(entry, index)| entry.to_entry(index)).collect(),
            snapshot: self.snapshot.as_ref().map(AppliedState::to_snapshot).into(),
            ..Message::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::Group;
    use super::*;

    /// A dishonest relay's altered acknowledgement made its honest leader send such an append.
    #[test]
    fn an_append_after_an_entry_of_term_0_is_dropped() {
        let (leader, follower) = (MemberId(1), MemberId(2));
        let mut group = Group::new(follower, RaftStorage::with_voters(vec![leader, follower], 0));
        let message =
            Message { msg_type: MessageType::MsgAppend, to: 2, term: 2, index: 12, commit: 5, ..Message::default() };
        assert!(group.handle_message(leader, &RaftMessage::from_message(&message).unwrap(), 0).is_ok());
        assert!(group.take_output().unwrap().messages.is_empty());
    }

    #[test]
    fn an_append_whose_terms_do_not_ascend_to_its_own_is_dropped() {
        for (terms, expected) in [([2, 3], true), ([2, 34], false), ([3, 2], false), ([1, 3], false)] {
            let entries = terms.map(|term| Entry { term, ..Entry::default() }).to_vec().into();
            let message = Message {
                msg_type: MessageType::MsgAppend,
                to: 2,
                term: 3,
                log_term: 2,
                entries,
                ..Message::default()
            };
            assert_eq!(
                RaftMessage::from_message(&message).unwrap().to_message(MemberId(1)).is_some(),
                expected,
                "{terms:?}"
            );
        }
    }
}
