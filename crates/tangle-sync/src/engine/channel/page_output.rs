//! A home sends a long backlog of post format 2 out of log order: first the newest page, then the control posts, and then
//! the rest. Requested pages and live posts overtake the rest.

use std::collections::VecDeque;

use tangle_core::{Graph, PostFormat, PostId, ReadAccess, TangleId};
use tangle_store::Store;

use super::bundles::{self, PageSelection};
use super::ranges::RangeQueue;
use super::sender::{AccessCheck, Sender};
use super::{Channel, Context, Result};
use crate::limits::{BACKLOG_POSITION_INTERVAL_BYTES, MAX_OVERTAKING_LIVE_POSTS, MAX_PAGE_POSTS, get_first_page_posts};
use crate::message::{BacklogPosition, ChannelMessage, Features, PrefixDigest};

#[derive(Default)]
pub(super) struct PageTransfer {
    /// `None` until the queue has been divided.
    backlog: Option<DividedBacklog>,
    /// Whether the peer has sent `BacklogRequest`.
    is_backlog_requested: bool,
    /// The peer's last `PageRequest`, until its turn.
    request: Option<(Option<PostId>, usize)>,
}

/// The entries that go ahead of the sender's queue, which does not have them.
#[derive(Default)]
struct DividedBacklog {
    /// None is empty.
    stages: VecDeque<RangeQueue>,
    /// Whether `PageSent` follows `stages`.
    is_page_open: bool,
    /// They follow `stages`.
    controls: RangeQueue,
    /// The log's length at the division.
    end_index: u32,
    /// The entries from this index on have not been considered for a stage.
    live_index: u32,
    /// The sent bytes at the last `BacklogPosition`, and its `has_control_posts`.
    last_report: Option<(u64, bool)>,
}

impl Sender {
    fn get_divided_backlog(&self) -> Option<&DividedBacklog> {
        self.page.as_ref()?.backlog.as_ref()
    }

    pub fn is_backlog_divided(&self) -> bool {
        self.get_divided_backlog().is_some()
    }

    /// Tells whether the next chunk belongs to a page or to live posts.
    pub fn is_sending_page(&self) -> bool {
        self.get_divided_backlog().is_some_and(|backlog| !backlog.stages.is_empty())
    }

    /// Tells whether nothing may be sent before the peer's `BacklogRequest`.
    pub fn is_paused(&self) -> bool {
        self.is_backlog_divided()
            && !self.is_sending_page()
            && self.page.as_ref().is_some_and(|page| !page.is_backlog_requested)
    }

    /// Tells whether a turn is due even if no chunk may be sent.
    pub fn has_page_output(&self) -> bool {
        let has_request = self.page.as_ref().is_some_and(|page| page.request.is_some());
        self.get_divided_backlog().is_some_and(|backlog| {
            let is_finished = backlog.controls.is_empty() && self.queue.is_empty();
            // A parked read can end the turn that opened an empty page before its `PageSent`.
            backlog.stages.is_empty() && (has_request || backlog.is_page_open || is_finished)
        })
    }

    /// Returns the queue from which the next chunk comes.
    pub fn get_active_queue(&self) -> &RangeQueue {
        let queues = self.get_divided_backlog().map(|backlog| backlog.stages.front().unwrap_or(&backlog.controls));
        queues.filter(|queue| !queue.is_empty()).unwrap_or(&self.queue)
    }

    /// Applies `update` to the result of [`Self::get_active_queue`].
    pub fn update_active_queue(&mut self, update: impl FnOnce(&mut RangeQueue)) {
        let Some(backlog) = self.page.as_mut().and_then(|page| page.backlog.as_mut()) else {
            return update(&mut self.queue);
        };
        let queue = Some(backlog.stages.front_mut().unwrap_or(&mut backlog.controls));
        update(queue.filter(|queue| !queue.is_empty()).unwrap_or(&mut self.queue));
        backlog.stages.pop_front_if(|stage| stage.is_empty());
    }

    /// Counts the queued entries and the control posts that go ahead of them.
    pub fn count_backlog_entries(&self) -> usize {
        self.queue.count_indexes() + self.get_divided_backlog().map_or(0, |backlog| backlog.controls.count_indexes())
    }

    /// Returns to log order. The backlog is divided again if the peer may read all of it later.
    pub fn undivide_backlog(&mut self) {
        if let Some(backlog) = self.page.as_mut().and_then(|page| page.backlog.take()) {
            self.queue_ranges(backlog.stages.into_iter().chain([backlog.controls]).flat_map(RangeQueue::into_ranges));
        }
    }
}

impl DividedBacklog {
    /// Returns the index below which the peer has all entries, unless `stages` has any.
    fn get_known_count(&self, queue: &RangeQueue) -> u32 {
        [&self.controls, queue].into_iter().filter_map(|queue| Some(queue.get_front()?.start)).min().unwrap_or(u32::MAX)
    }

    fn add_stages(&mut self, stages: Vec<Vec<u32>>, queue: &mut RangeQueue) {
        for indexes in stages {
            (self.controls, *queue) = (self.controls.partition(&indexes).1, queue.partition(&indexes).1);
            self.stages.push_back(indexes.into_iter().map(|index| index..index + 1).collect());
        }
    }
}

impl Channel {
    pub(super) fn handle_backlog_request(&mut self, limit_bytes: u64) {
        self.sender.credit.limit_bytes = limit_bytes;
        self.sender.page.iter_mut().for_each(|page| page.is_backlog_requested = true);
    }

    /// Without a divided backlog, `Synced` is the answer.
    pub(super) fn handle_page_request(&mut self, before: Option<PostId>, post_count: u32) {
        let request = (before, post_count.min(MAX_PAGE_POSTS) as usize);
        self.sender.page.iter_mut().for_each(|page| page.request = Some(request));
    }

    /// Selects the entries that go next, after the read check.
    pub(super) fn plan_page_output(&mut self, context: &mut Context) -> Result {
        let sender = &mut self.sender;
        if sender.page.is_none() {
            return Ok(());
        } else if sender.access != AccessCheck::Fresh(ReadAccess::Full) || sender.first_withheld_index.is_some() {
            sender.undivide_backlog();
            return Ok(());
        }
        let Some(backlog) = sender.get_divided_backlog() else { return self.divide_backlog(context) };
        let (request, live_range) =
            (sender.page.as_ref().and_then(|page| page.request), backlog.live_index..sender.cursor);
        let selection = match request {
            _ if !backlog.stages.is_empty() => return Ok(()),
            Some((before, post_count)) => PageSelection::Requested { before, post_count },
            None if !backlog.controls.is_empty() || live_range.is_empty() || sender.is_paused() => return Ok(()),
            None if live_range.len() > MAX_OVERTAKING_LIVE_POSTS => PageSelection::Live(0..0),
            None => PageSelection::Live(live_range),
        };
        let is_missing = |index| sender.queue.contains(index) || backlog.controls.contains(index);
        let peer = (&self.reader, backlog.get_known_count(&sender.queue));
        let page = bundles::plan_page(context.store, &self.tangle, &selection, peer, is_missing)?;
        let PageTransfer { backlog: Some(backlog), request, .. } = &mut **sender.page.get_or_insert_default() else {
            return Ok(());
        };
        backlog.add_stages(page.stages, &mut sender.queue);
        backlog.is_page_open = request.take().is_some();
        if !backlog.is_page_open {
            backlog.live_index = sender.cursor;
        } else if !page.key_posts.is_empty() {
            self.send_message(context, &ChannelMessage::PageKeys(&page.key_posts));
        }
        Ok(())
    }

    fn divide_backlog(&mut self, context: &mut Context) -> Result {
        self.skip_known_links(context)?;
        let (sender, post_count) =
            (&mut self.sender, get_first_page_posts(self.features.contains(Features::LARGE_PAGE)));
        let range = sender.queue.get_front().map_or(0..0, |front| front.start..sender.cursor);
        let list_controls = |graph: &Graph| {
            (graph.format() == PostFormat::V2 && !range.is_empty()).then(|| graph.list_control_entries(range.clone()))
        };
        let Some(controls) = context.store.read_graph(&self.tangle, list_controls)? else {
            sender.page = None;
            return Ok(());
        };
        let (selection, is_missing) = (PageSelection::First { post_count }, |index| sender.queue.contains(index));
        let page =
            bundles::plan_page(context.store, &self.tangle, &selection, (&self.reader, range.start), is_missing)?;
        // A parked read repeats this call, so all reads precede the first change.
        let digest = context.store.read_graph(&self.tangle, |graph| graph.get_content_digest(range.start))?;
        let mut backlog =
            DividedBacklog { is_page_open: true, end_index: range.end, live_index: range.end, ..Default::default() };
        (backlog.controls, sender.queue) = sender.queue.partition(&controls);
        backlog.add_stages(page.stages, &mut sender.queue);
        sender.page.get_or_insert_default().backlog = Some(backlog);
        self.send_message(context, &ChannelMessage::PageKeys(&page.key_posts));
        let entries = PrefixDigest { count: range.start, digest: digest.unwrap_or_default() };
        let position = BacklogPosition { entries, controls: entries };
        self.send_message(context, &ChannelMessage::BacklogPosition { position, has_control_posts: false });
        Ok(())
    }

    /// Tells the peer what the chunks so far have completed.
    pub(super) fn report_page_output(&mut self, context: &mut Context) -> Result {
        let Sender { page, queue, credit, .. } = &mut self.sender;
        let backlog = page.as_mut().and_then(|page| page.backlog.as_mut());
        let Some(backlog) = backlog.filter(|backlog| backlog.stages.is_empty()) else { return Ok(()) };
        if std::mem::take(&mut backlog.is_page_open) {
            crate::message::send_channel_message(context.io, self.id, &ChannelMessage::PageSent);
        }
        let has_control_posts = backlog.controls.is_empty();
        if has_control_posts && queue.is_empty() {
            *page = None;
            return Ok(());
        }
        let is_recent = |(sent_bytes, had_control_posts): (u64, bool)| {
            had_control_posts == has_control_posts && credit.sent_bytes < sent_bytes + BACKLOG_POSITION_INTERVAL_BYTES
        };
        if backlog.last_report.is_some_and(is_recent) {
            return Ok(());
        }
        let counts = [
            backlog.get_known_count(queue),
            backlog.controls.get_front().map_or(backlog.end_index, |front| front.start),
        ];
        let [entries, controls] = context.store.read_graph(&self.tangle, |graph| {
            counts.map(|count| PrefixDigest { count, digest: graph.get_content_digest(count).unwrap_or_default() })
        })?;
        backlog.last_report = Some((credit.sent_bytes, has_control_posts));
        let position = BacklogPosition { entries, controls };
        self.send_message(context, &ChannelMessage::BacklogPosition { position, has_control_posts });
        self.send_message(context, &ChannelMessage::Backlog(self.sender.count_backlog_entries() as u32));
        Ok(())
    }
}

/// Returns the entries below `count` that a peer at a position lacks, if that position describes this end's log.
pub(super) fn list_entries_after(
    store: &mut Store,
    tangle: &TangleId,
    BacklogPosition { entries, controls }: BacklogPosition,
    count: u32,
) -> Result<Option<RangeQueue>> {
    Ok(store.read_graph(tangle, |graph| {
        let is_prefix = |prefix: PrefixDigest| graph.get_content_digest(prefix.count) == Some(prefix.digest);
        is_prefix(entries).then(|| {
            let has_controls = controls.count > entries.count && is_prefix(controls);
            let known =
                if has_controls { graph.list_control_entries(entries.count..controls.count) } else { Vec::new() };
            RangeQueue::from_iter(std::iter::once(entries.count..count)).partition(&known).1
        })
    })?)
}
