//! What a channel has yet to send, and how much of it the peer permits.

use std::ops::Range;

use tangle_core::{PostEncoder, ReadAccess};
use tangle_store::{Priority, StoreError};

use super::Result;
use super::links::Links;
use super::page_output::PageTransfer;
use super::ranges::RangeQueue;
use crate::limits::get_chunk_bytes;
use crate::message::SyncStatus;

/// What the peer knows of this end's status.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Announcement {
    #[default]
    Due,
    /// The `Open` said that no first `Synced` follows.
    Implied,
    Sent(SyncStatus),
    /// The peer takes neither posts nor `Synced` on this channel.
    Refused,
}

/// The result of the read check. Nothing is sent unless it is fresh.
#[derive(PartialEq, Eq)]
pub(super) enum AccessCheck {
    Fresh(ReadAccess),
    /// It precedes the last control post, or a change of the reader.
    Stale(ReadAccess),
}

impl Default for AccessCheck {
    fn default() -> Self {
        Self::Stale(ReadAccess::None)
    }
}

/// The sender's half of flow control.
#[derive(Clone, Copy, Default)]
pub(super) struct SendCredit {
    pub sent_bytes: u64,
    pub acknowledged_bytes: u64,
    pub limit_bytes: u64,
}

impl SendCredit {
    /// Returns whether the `Ack` reports a further commit.
    pub fn apply_ack(&mut self, committed_bytes: u64, window_bytes: u64) -> bool {
        if committed_bytes < self.acknowledged_bytes || committed_bytes > self.sent_bytes {
            return false;
        }
        self.limit_bytes = self.limit_bytes.max(committed_bytes.saturating_add(window_bytes));
        std::mem::replace(&mut self.acknowledged_bytes, committed_bytes) < committed_bytes
    }

    /// Returns the size of the next chunk, or `None` at the limit.
    pub fn get_chunk_bytes(&self) -> Option<usize> {
        let credit_bytes = self.limit_bytes.checked_sub(self.sent_bytes).filter(|&bytes| bytes > 0)?;
        // The receiver grants more only after a whole chunk, so a window must hold several.
        let scale_bytes = self.sent_bytes.min((self.limit_bytes - self.acknowledged_bytes) / 2);
        let full_bytes = get_chunk_bytes(scale_bytes);
        // Sizes are overestimated, and a chunk that falls short of the limit would be followed by a tiny one.
        Some(if credit_bytes < full_bytes * 3 / 2 { credit_bytes + credit_bytes / 8 } else { full_bytes } as usize)
    }
}

#[derive(Default)]
pub(super) struct Sender {
    /// Entries that the peer lacks, ascending. Each passes the read check when its turn comes.
    pub queue: RangeQueue,
    /// Entries that have failed the read check.
    pub withheld: RangeQueue,
    /// Every entry below this index is queued, withheld, known to the peer or left to the reconciliation.
    pub cursor: u32,
    /// `Synced` is due once no queued entry is below this index.
    synced_index: u32,
    /// The `content` entries below this index are sent without their bodies.
    pub first_full_index: u32,
    /// The queued entries below this index are bulk: a difference, or posts that arrived as such.
    bulk_end_index: u32,
    /// The last consecutive entries that came from a third home, which sends them to the peer too.
    echo_range: Range<u32>,
    pub access: AccessCheck,
    /// Part of the read check: a starting relay withholds the entries from this index on.
    pub first_withheld_index: Option<u32>,
    pub announcement: Announcement,
    /// `None` between streams.
    pub encoder: Option<Box<PostEncoder>>,
    pub credit: SendCredit,
    pub links: Option<Box<Links>>,
    /// Encoded streams of posts that are not in the log. Each is one chunk, and follows `queue`.
    pub extra_chunks: Vec<Vec<u8>>,
    pub page: Option<Box<PageTransfer>>,
    /// Why the chunk at the front of `queue` could not be read. No further chunk is sent.
    pub read_error: Option<std::io::Error>,
}

impl Sender {
    /// Fails with `read_error` once no `Ack` is outstanding. A `Close` makes the peer discard its undecoded chunks.
    pub fn check_read_error(&mut self) -> Result {
        let awaits_ack =
            self.announcement != Announcement::Refused && self.credit.acknowledged_bytes < self.credit.sent_bytes;
        self.read_error.take_if(|_| !awaits_ack).map_or(Ok(()), |error| Err(StoreError::Io(error).into()))
    }

    /// Queues `range`, which ends the log.
    pub fn queue_suffix(&mut self, range: Range<u32>) {
        self.queue_commit(range, Priority::Bulk);
    }

    pub fn has_bulk_entries(&self) -> bool {
        self.get_active_queue().get_front().is_some_and(|range| range.start < self.bulk_end_index)
    }

    /// Like `queue_suffix`, for posts that have kept `priority` since their arrival.
    pub fn queue_commit(&mut self, range: Range<u32>, priority: Priority) {
        if priority == Priority::Bulk {
            self.bulk_end_index = range.end;
        }
        self.cursor = range.end;
        self.queue.push(range);
    }

    pub fn record_echo(&mut self, range: &Range<u32>) {
        let start = if self.echo_range.end == range.start { self.echo_range.start } else { range.start };
        self.echo_range = start..range.end;
    }

    pub fn is_echo(&self, indexes: &[u32]) -> bool {
        indexes.iter().all(|index| self.echo_range.contains(index))
    }

    pub fn queue_ranges(&mut self, ranges: impl IntoIterator<Item = Range<u32>>) {
        self.echo_range = 0..0;
        self.bulk_end_index = self.cursor;
        self.queue = std::mem::take(&mut self.queue).union(ranges.into_iter().collect());
    }

    /// Makes the next `Synced` follow everything that is queued now.
    pub fn postpone_announcement(&mut self) {
        self.synced_index = self.cursor;
    }

    pub fn require_announcement(&mut self) {
        if self.announcement != Announcement::Refused {
            self.announcement = Announcement::Due;
        }
    }

    pub fn is_announcement_due(&self, status: SyncStatus) -> bool {
        let is_behind =
            self.is_backlog_divided() || self.queue.get_front().is_some_and(|range| range.start < self.synced_index);
        !is_behind && ![Announcement::Refused, Announcement::Sent(status)].contains(&self.announcement)
    }

    pub fn invalidate_access(&mut self) {
        let (AccessCheck::Fresh(access) | AccessCheck::Stale(access)) = std::mem::take(&mut self.access);
        self.access = AccessCheck::Stale(access);
    }

    /// Records the result of a read check. If it has changed, the withheld entries are checked again.
    pub fn set_access(&mut self, access: ReadAccess, first_withheld_index: Option<u32>) {
        let (AccessCheck::Fresh(previous) | AccessCheck::Stale(previous)) = &self.access;
        if *previous != access || self.first_withheld_index != first_withheld_index {
            if !self.withheld.is_empty() {
                self.queue = std::mem::take(&mut self.queue).union(std::mem::take(&mut self.withheld));
            }
            self.postpone_announcement();
        }
        // Requests for withheld bodies and parts got empty answers, and the peer repeats them after the next `Synced`.
        if self.first_withheld_index.is_some() && first_withheld_index.is_none() {
            self.require_announcement();
        }
        (self.access, self.first_withheld_index) = (AccessCheck::Fresh(access), first_withheld_index);
    }

    pub fn has_finished(&self) -> bool {
        matches!(self.announcement, Announcement::Sent(_) | Announcement::Refused)
    }

    pub fn is_delivered(&self) -> bool {
        self.has_sent_queue() && self.credit.acknowledged_bytes == self.credit.sent_bytes
    }

    pub fn has_sent_log(&self, log_length: u32) -> bool {
        self.has_sent_queue() && self.withheld.is_empty() && self.cursor == log_length
    }

    pub fn get_first_unsent_index(&self) -> u32 {
        self.queue.get_front().map_or(self.cursor, |range| range.start)
    }

    fn has_sent_queue(&self) -> bool {
        let may_release_withheld = matches!(self.access, AccessCheck::Stale(_)) && !self.withheld.is_empty();
        self.announcement != Announcement::Refused
            && self.queue.is_empty()
            && self.extra_chunks.is_empty()
            && !may_release_withheld
            && !self.is_backlog_divided()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_grow_with_the_sent_bytes_and_end_at_the_limit() {
        let get_size =
            |sent_bytes, limit_bytes| SendCredit { sent_bytes, acknowledged_bytes: 0, limit_bytes }.get_chunk_bytes();
        assert_eq!(get_size(0, 1 << 30), Some(4096));
        assert_eq!(get_size(80_000, 1 << 30), Some(10_000));
        assert_eq!(get_size(1 << 29, 1 << 30), Some(65_536));
        assert_eq!(get_size(80_000, 80_800), Some(900));
        assert_eq!(get_size(80_900, 80_800), None);
    }
}
