//! A home sends a long backlog of post format 2 in two parts: first what the newest page needs, and then the rest.

use tangle_core::{Order, PostFormat, ReadAccess};

use super::ranges::RangeQueue;
use super::sender::AccessCheck;
use super::{Channel, Context, Result};
use crate::limits::NEWEST_PAGE_POSTS;
use crate::message::ChannelMessage;

pub(super) enum PageTransfer {
    /// The queue has a long backlog, and has not been divided.
    Due,
    /// The queued entries below `end_index` belong to the page.
    Sending { end_index: u32, postponed: RangeQueue },
}

impl Channel {
    /// Postpones the queued entries that the newest page does not need, once the peer may read all.
    pub(super) fn start_newest_page(&mut self, context: &mut Context) -> Result {
        let sender = &mut self.sender;
        if !matches!(sender.page.as_deref(), Some(PageTransfer::Due))
            || sender.access != AccessCheck::Fresh(ReadAccess::Full)
        {
            return Ok(());
        }
        // A channel has no clock. Only a dishonest writer causes an order between this horizon and the present one.
        let indexes = context.store.read_graph(&self.tangle, |graph| {
            let has_page = graph.format() == PostFormat::V2 && sender.first_withheld_index.is_none();
            has_page.then(|| graph.list_newest_page_entries(Order::compute_horizon(0), NEWEST_PAGE_POSTS))
        })?;
        sender.page = indexes.map(|indexes| {
            let postponed;
            (sender.queue, postponed) = sender.queue.partition(&indexes);
            Box::new(PageTransfer::Sending { end_index: sender.cursor, postponed })
        });
        Ok(())
    }

    /// Queues the postponed entries once those of the page have been sent.
    pub(super) fn finish_newest_page(&mut self, context: &mut Context) {
        let sender = &mut self.sender;
        let is_finished = |page: &mut Box<PageTransfer>| match **page {
            PageTransfer::Sending { end_index, .. } => {
                sender.queue.get_front().is_none_or(|front| front.start >= end_index)
            }
            PageTransfer::Due => false,
        };
        let Some(PageTransfer::Sending { postponed, .. }) = sender.page.take_if(is_finished).map(|page| *page) else {
            return;
        };
        let (is_complete, postponed_count) = (sender.withheld.is_empty(), postponed.count_indexes());
        sender.queue = std::mem::take(&mut sender.queue).union(postponed);
        if is_complete {
            self.send_message(context, &ChannelMessage::NewestPageSent);
        }
        self.send_message(context, &ChannelMessage::Backlog(postponed_count as u32));
    }

    /// Tells whether the posts before the peer's `NewestPageSent` are on disk.
    pub fn has_newest_page(&self) -> bool {
        self.receiver.page_end_bytes.is_some_and(|end_bytes| self.receiver.credit.committed_bytes >= end_bytes.into())
    }
}
