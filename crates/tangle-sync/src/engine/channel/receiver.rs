//! What a channel has received and not yet committed: undecoded, then decoded, then submitted to the store.

use std::collections::VecDeque;

use tangle_store::Priority;

use super::credit::ReceiveCredit;
use super::page_input::PageReception;
use crate::engine::connections::Connection;
use crate::engine::decoding::{DecodedInput, DecodingQueue, Inbox, InputSize};
use crate::limits::MAX_LIVE_BYTES;
use crate::message::SyncStatus;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum ReceiveState {
    #[default]
    AwaitingSynced,
    /// The peer's `Synced` was reported, and the ancestors that held posts still lack are yet to be requested.
    FetchDue,
    Synced,
    /// This end discards the channel's uploads.
    Refusing,
}

pub(super) enum SubmittedInput {
    Posts(InputSize),
    Synced(SyncStatus),
}

#[derive(Default)]
pub(super) struct Receiver {
    pub state: ReceiveState,
    pub is_revocation_upload: bool,
    /// About how many entries of the present stream are still to come, if the peer has announced them.
    pub backlog_count: u32,
    pub pages: Option<Box<PageReception>>,
    /// Whether the last submitted chunk did not end its stream.
    pub is_in_stream: bool,
    pub credit: ReceiveCredit,
    pub inbox: Inbox,
    pub decoded: VecDeque<DecodedInput>,
    pub submitted: VecDeque<SubmittedInput>,
    /// The size of the chunks and broadcasts in all three stages.
    uncommitted_bytes: u64,
}

impl Receiver {
    /// Counts a chunk, and decides the priority that its posts keep until their commit. They are live if they end their
    /// stream and little else of this channel is ahead of them.
    pub fn assign_priority(&mut self, size: InputSize, is_last: bool) -> Priority {
        self.uncommitted_bytes += u64::from(size.total_bytes);
        if is_last && self.uncommitted_bytes <= MAX_LIVE_BYTES { Priority::Live } else { Priority::Bulk }
    }

    /// Completes the oldest submission. Returns the status of a `Synced` that waited for it.
    pub fn complete_submission(&mut self) -> Option<SyncStatus> {
        if let Some(SubmittedInput::Posts(size)) = self.submitted.pop_front() {
            self.uncommitted_bytes -= u64::from(size.total_bytes);
            self.credit.record_commit(size.window_bytes.into());
        }
        let &SubmittedInput::Synced(status) = self.submitted.front()? else { return None };
        self.submitted.pop_front();
        Some(status)
    }

    /// Returns the `Posts` data that has passed the admission.
    pub fn count_admitted_bytes(&self) -> u64 {
        let get_bytes = |input: &SubmittedInput| match input {
            SubmittedInput::Posts(size) => u64::from(size.window_bytes),
            SubmittedInput::Synced(_) => 0,
        };
        self.credit.committed_bytes + self.submitted.iter().map(get_bytes).sum::<u64>()
    }

    pub fn has_finished(&self) -> bool {
        self.state != ReceiveState::AwaitingSynced
    }

    pub fn discard_input(&mut self, connection: Option<&mut Connection>, decoding: &mut DecodingQueue) {
        decoding.discard_inbox(std::mem::take(&mut self.inbox));
        self.decoded.clear();
        if let Some(connection) = connection {
            self.credit.end_stream(connection);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn posts_are_live_only_at_the_end_of_a_short_stream() {
        let (mut receiver, size) = (Receiver::default(), InputSize { total_bytes: 12_000, window_bytes: 12_000 });
        let priorities = [false, true, true].map(|is_last| receiver.assign_priority(size, is_last));
        assert_eq!(priorities, [Priority::Bulk, Priority::Live, Priority::Bulk]);
        for _ in priorities {
            receiver.submitted.push_back(SubmittedInput::Posts(size));
            receiver.complete_submission();
        }
        assert_eq!(receiver.assign_priority(size, true), Priority::Live);
    }
}
