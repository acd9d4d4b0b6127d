//! A channel's turn on its connection: the read check, one chunk, and `Synced`.

use std::ops::Range;

use tangle_core::{Graph, PostFormat, PostId, ReadAccess};
use tangle_store::Priority;

use super::sender::{AccessCheck, Announcement};
use super::{Channel, Context, Delivery, Result, Scope};
use crate::engine::{ChannelError, EngineEvent, Readiness};
use crate::limits::{FORMAT_RETRY_DELAY, MAX_FETCH_IDS, MAX_FETCH_QUEUE_RANGES};
use crate::message::{Access, ChannelMessage, Reader, Refusal, RefusalCode, SyncStatus};

/// The entries that one turn tests for being in the past of a revocation.
const MAX_FILTERED_ENTRIES: usize = 256;

pub(super) const CURRENT_STATUS: SyncStatus = SyncStatus { access: Access::Full, is_current: true };

impl Channel {
    /// Queues the committed entries `range`, unless this channel brought them.
    pub fn handle_commit(&mut self, range: &Range<u32>, is_source: bool, has_control_post: bool, priority: Priority) {
        if has_control_post {
            self.sender.invalidate_access();
        }
        if self.phase.has_snapshot() && range.end > self.sender.cursor {
            let start = if is_source { range.end } else { range.start.max(self.sender.cursor) };
            self.sender.queue_commit(start..range.end, priority);
        }
    }

    /// Tells whether the channel links two homes of its tangle, and has completed its first transfer.
    pub fn is_live_home_channel(&self) -> bool {
        self.receiver.credit.undeferred_ack_bytes.is_some() && self.is_finished()
    }

    /// Records that the live posts `range` came from another home. That home sends them to this channel's peer as well, so
    /// their chunk is needed only after a fault, and may wait for another write.
    pub fn record_home_commit(&mut self, range: &Range<u32>) {
        if self.is_live_home_channel() {
            self.sender.record_echo(range);
        }
    }

    pub fn raise_readiness(&mut self, readiness: Readiness) {
        if self.readiness < readiness {
            self.readiness = readiness;
            self.sender.postpone_announcement();
        }
    }

    pub fn set_reader(&mut self, reader: Reader) {
        self.reader = reader;
        self.sender.invalidate_access();
    }

    pub fn invalidate_access(&mut self) {
        self.sender.invalidate_access();
    }

    pub fn set_scope(&mut self, scope: Scope) {
        self.scope = scope;
        self.sender.invalidate_access();
    }

    pub fn has_queued_entries(&self) -> bool {
        !self.sender.get_active_queue().is_empty()
    }

    /// Returns the priority of the channel's next turn, or `None` if it has nothing to do.
    pub fn get_turn_priority(&self) -> Option<Priority> {
        let sender = &self.sender;
        let has_work = self.can_send_posts()
            || self.can_send_extra_chunk()
            || self.bodies.has_output()
            || sender.has_page_output()
            || match &sender.access {
                AccessCheck::Fresh(_) => self.get_due_status().is_some(),
                AccessCheck::Stale(_) => self.phase.is_streaming(),
            };
        let is_live = !sender.has_bulk_entries() && !self.bodies.has_output();
        has_work.then_some(if is_live { Priority::Live } else { Priority::Bulk })
    }

    /// Most tangles of a reconnect are unchanged. A later turn would miss the CPU cache for each again.
    pub fn answer_if_unchanged(&mut self, context: &mut Context) -> Result {
        self.advance(context)?;
        if self.delivery == Delivery::Proxied && !self.has_queued_entries() { self.take_turn(context) } else { Ok(()) }
    }

    pub fn take_turn(&mut self, context: &mut Context) -> Result {
        if self.get_turn_priority().is_none() {
            return Ok(());
        }
        self.check_access(context)?;
        self.plan_page_output(context)?;
        self.skip_known_links(context)?;
        if self.can_send_posts() {
            match self.count_readable_entries(context)? {
                0 => {}
                _ if self.offer_links(context)? => {}
                entry_count => self.send_chunk(context, entry_count)?,
            }
        }
        self.send_extra_chunk(context);
        self.report_page_output(context)?;
        self.send_body_output(context)?;
        if let Some(status) = self.get_due_status() {
            if std::mem::replace(&mut self.sender.announcement, Announcement::Sent(status)) != Announcement::Implied {
                self.send_message(context, &ChannelMessage::Synced(status));
            }
            self.record_progress(context);
        }
        Ok(())
    }

    /// Tells whether the channel of a gateway has sent the whole log, so that broadcasts leave no gap and no overlap.
    pub fn can_join_group(&self, get_log_length: impl FnOnce() -> u32) -> bool {
        self.delivery == Delivery::Proxied
            && self.sender.announcement == Announcement::Sent(CURRENT_STATUS)
            && self.sender.access == AccessCheck::Fresh(ReadAccess::Full)
            && self.sender.has_sent_log(get_log_length())
    }

    pub(super) fn handle_fetch(&mut self, context: &mut Context, ids: &[PostId]) -> Result {
        // The members of a broadcast group are not told of commits.
        self.sender.invalidate_access();
        self.check_access(context)?;
        let sender = &mut self.sender;
        if sender.access == AccessCheck::Fresh(ReadAccess::Full)
            && sender.queue.get_range_count() < MAX_FETCH_QUEUE_RANGES
        {
            let ranges = context.store.read_graph(&self.tangle, |graph| {
                let indexes = ids.iter().take(MAX_FETCH_IDS).filter_map(|id| graph.get_index(id));
                let indexes = indexes.filter(|&index| sender.first_withheld_index.is_none_or(|first| index < first));
                Vec::from_iter(indexes.map(|index| index..index + 1))
            })?;
            sender.queue_ranges(ranges);
        }
        Ok(())
    }

    pub(super) fn handle_refusal(&mut self, context: &mut Context, refusal: Refusal) {
        (self.sender.announcement, self.sender.encoder) = (Announcement::Refused, None);
        context.events.push_back(EngineEvent::Refused { channel: self.id, tangle: self.tangle, refusal });
        self.record_progress(context);
    }

    fn can_send_posts(&self) -> bool {
        self.has_queued_entries()
            && self.phase.permits_sending()
            && !self.sender.is_paused()
            && !self.sender.links.as_ref().is_some_and(|links| links.awaits_answer())
            && self.sender.announcement != Announcement::Refused
            && self.sender.read_error.is_none()
            && self.sender.credit.get_chunk_bytes().is_some()
    }

    fn get_due_status(&self) -> Option<SyncStatus> {
        let access = match self.sender.access {
            AccessCheck::Fresh(ReadAccess::Full) => Access::Full,
            AccessCheck::Fresh(ReadAccess::Past(_)) => Access::Removed,
            AccessCheck::Fresh(ReadAccess::None) => Access::None,
            AccessCheck::Stale(_) => return None,
        };
        let status = SyncStatus { access, is_current: self.readiness == Readiness::Current };
        let may_announce =
            self.phase.is_streaming() && !matches!(self.readiness, Readiness::Behind | Readiness::Unconfirmed);
        // Both would tell the peer that it has all that it may read. A peer with the withheld entries may lack their bodies.
        let lacks_revocation = access == Access::Removed && !self.sender.withheld.is_empty();
        if self.sender.first_withheld_index.is_some() && (status.is_current || lacks_revocation) {
            return None;
        }
        (may_announce && self.sender.is_announcement_due(status)).then_some(status)
    }

    pub(super) fn check_access(&mut self, context: &mut Context) -> Result {
        let scope = self.scope;
        let access = match scope {
            _ if matches!(self.sender.access, AccessCheck::Fresh(_)) => return Ok(()),
            Scope::Nothing => ReadAccess::None,
            _ if self.refuse_unreadable_format(context)? => ReadAccess::None,
            Scope::Revocation(index) => ReadAccess::Past(vec![index]),
            Scope::Readable if self.reader == Reader::Relay => ReadAccess::Full,
            Scope::Readable => self.read_access(context)?,
        };
        if self.delivery == Delivery::Broadcast && access != ReadAccess::Full {
            return Err(ChannelError::AccessLost);
        }
        let first_withheld_index = self.find_first_withheld_index(context)?.filter(|_| access != ReadAccess::None);
        self.sender.set_access(access, first_withheld_index);
        Ok(())
    }

    /// Returns whether the feed has a format that the peer does not read. A channel to a relay then fails at its opener, which
    /// is thus never current there. Any other goes on without posts, so that the other feeds still complete a sync.
    fn refuse_unreadable_format(&mut self, context: &mut Context) -> Result<bool> {
        let is_unreadable = self.phase.is_streaming()
            && !self.is_format_2_readable()
            && context.store.read_graph(&self.tangle, Graph::format)? != PostFormat::V1;
        if is_unreadable && self.id.is_opener && self.reader == Reader::Relay {
            return Err(ChannelError::UnsupportedFormat);
        } else if is_unreadable && self.delivery == Delivery::Direct {
            // A refusal would end an earlier release's direct sync.
            tracing::warn!(tangle = %self.tangle, "a peer needs an upgrade to read this feed of post format 2");
        } else if is_unreadable && !self.is_refusing_uploads() {
            let reason = "this feed has post format 2, which this program does not read; upgrade it";
            self.refuse_uploads(context, Refusal::new(RefusalCode::UnsupportedFormat, reason, FORMAT_RETRY_DELAY));
        }
        Ok(is_unreadable)
    }

    fn find_first_withheld_index(&self, context: &mut Context) -> Result<Option<u32>> {
        let Some(index) = context.withholding.get_first_index(&self.tangle).filter(|_| self.reader != Reader::Relay)
        else {
            return Ok(None);
        };
        Ok(context.store.read_graph(&self.tangle, |graph| (graph.is_feed() && !graph.is_public()).then_some(index))?)
    }

    fn read_access(&self, context: &mut Context) -> Result<ReadAccess> {
        if let Reader::Key(principal) = &self.reader
            && context.readers.contains(&self.tangle, context.store.get_committed_log(&self.tangle).len(), principal)
        {
            return Ok(ReadAccess::Full);
        }
        let access = context.store.read_graph(&self.tangle, |graph| get_read_access(graph, &self.reader))?;
        if let (Reader::Key(principal), Delivery::Proxied, ReadAccess::Full) = (&self.reader, self.delivery, &access) {
            context.readers.record_miss(context.store, &self.tangle, &principal.identity);
        }
        Ok(access)
    }

    /// Withholds the unreadable entries at the front of the queue, and returns how many readable ones follow them.
    fn count_readable_entries(&mut self, context: &mut Context) -> Result<usize> {
        let sender = &mut self.sender;
        if let Some(index) = sender.first_withheld_index {
            sender.queue.move_from_index(index, &mut sender.withheld);
        }
        let revocations = match &sender.access {
            AccessCheck::Fresh(ReadAccess::Full) if sender.get_active_queue().is_empty() => return Ok(0),
            AccessCheck::Fresh(ReadAccess::Full) => return Ok(usize::MAX),
            AccessCheck::Fresh(ReadAccess::Past(revocations)) => &revocations[..],
            AccessCheck::Fresh(ReadAccess::None) | AccessCheck::Stale(_) => &[],
        };
        // A post follows its past in the log.
        let end_index = revocations.iter().max().map_or(0, |index| index + 1);
        sender.queue.move_from_index(end_index, &mut sender.withheld);
        let candidates = Vec::from_iter(sender.queue.iterate_ascending().take(MAX_FILTERED_ENTRIES));
        if candidates.is_empty() {
            return Ok(0);
        }
        let (readable, unreadable): (Vec<u32>, Vec<u32>) = context.store.read_graph(&self.tangle, |graph| {
            candidates.iter().partition(|&&index| graph.is_in_past_of_any(index, revocations))
        })?;
        sender.queue.replace_front(candidates.len() as u32, &readable);
        unreadable.into_iter().for_each(|index| sender.withheld.push(index..index + 1));
        Ok(readable.len())
    }
}

pub(in crate::engine) fn get_read_access(graph: &Graph, reader: &Reader) -> ReadAccess {
    match reader {
        Reader::Relay => ReadAccess::Full,
        Reader::Key(principal) => graph.get_read_access(principal),
        Reader::RevokedKey { identity, .. } if *identity == graph.tangle() => ReadAccess::Full,
        Reader::UnconfirmedKey(_) if !graph.is_feed() => ReadAccess::Full,
        Reader::RevokedKey { .. } | Reader::UnconfirmedKey(_) => ReadAccess::None,
    }
}
