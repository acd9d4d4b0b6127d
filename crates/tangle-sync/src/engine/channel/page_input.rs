//! A device's end of a download that starts with the newest page.

use std::collections::VecDeque;

use bytes::Bytes;
use tangle_core::{PostId, decode_posts};

use super::opening::Phase;
use super::{Channel, Context, Result};
use crate::engine::ChannelError;
use crate::engine::types::{PageEvent, PageOptions, Resumption};
use crate::limits::{MAX_PAGE_KEY_BYTES, MAX_PAGE_POSTS, get_first_page_posts};
use crate::message::{ChannelMessage, CloseReason, Features, Violation};

/// The received pages that are not requested again.
const MAX_REMEMBERED_PAGES: usize = 16;
/// Further positions are dropped until a commit.
const MAX_UNCOMMITTED_POSITIONS: usize = 64;

/// The post before which a page ends, and its number of messages.
type PageRange = (Option<PostId>, u32);

#[derive(Clone, Copy, PartialEq, Eq)]
enum PageState {
    Unrequested,
    Requested,
    /// `PageSent` arrived after this many bytes of posts.
    Sent(u64),
}

#[derive(Default)]
pub(super) struct PageReception {
    /// Whether the peer has divided its backlog.
    is_started: bool,
    /// Whether a `PageSent` has arrived.
    has_page_sent: bool,
    is_backlog_requested: bool,
    /// The page that is not on disk yet.
    pending_page: Option<(PageRange, PageState)>,
    has_newest_page: bool,
    committed_pages: VecDeque<PageRange>,
    resumption: Option<Resumption>,
    /// Whether the peer has continued from a position, so that the channel has not compared the two logs.
    is_resumed: bool,
    /// Each with the bytes of posts whose commit it waits for.
    events: VecDeque<(u64, PageEvent)>,
}

impl Channel {
    /// Makes a channel that has not sent its `Open` ask for the newest page.
    pub fn enable_pages(&mut self, PageOptions { is_large, resumption }: PageOptions) {
        self.features = self.features.union(Features::PAGES);
        if is_large {
            self.features = self.features.union(Features::LARGE_PAGE);
        }
        let pending_page = Some(((None, get_first_page_posts(is_large) as u32), PageState::Requested));
        self.receiver.pages = Some(Box::new(PageReception { pending_page, resumption, ..PageReception::default() }));
    }

    pub(super) fn get_resumption(&self) -> Option<&Resumption> {
        self.receiver.pages.as_ref()?.resumption.as_ref()
    }

    pub(super) fn is_resumed(&self) -> bool {
        self.receiver.pages.as_ref().is_some_and(|pages| pages.is_resumed)
    }

    /// Tells whether the posts before the peer's first `PageSent` are on disk.
    pub fn has_newest_page(&self) -> bool {
        self.receiver.pages.as_ref().is_some_and(|pages| pages.has_newest_page)
    }

    /// Tells whether a page is arriving, or may be about to.
    pub fn awaits_page(&self) -> bool {
        self.receiver.pages.as_ref().filter(|_| !self.has_finished_receiving()).is_some_and(|pages| {
            matches!(pages.pending_page, Some((_, PageState::Requested)))
                && (pages.is_started || self.receiver.credit.received_bytes == 0)
        })
    }

    pub fn is_page_pending(&self) -> bool {
        !self.has_finished_receiving() && self.receiver.pages.as_ref().is_some_and(|pages| pages.pending_page.is_some())
    }

    pub fn is_receiving_requested_page(&self) -> bool {
        self.is_page_pending() && self.receiver.pages.as_ref().is_some_and(|pages| pages.is_started)
    }

    /// Tells whether the peer pauses after the newest page.
    pub fn owes_backlog_request(&self) -> bool {
        self.receiver.pages.as_ref().is_some_and(|pages| pages.has_page_sent && !pages.is_backlog_requested)
    }

    /// Tells whether the newest posts of a backlog are its last.
    pub fn is_receiving_in_log_order(&self) -> bool {
        self.is_downloading() && self.receiver.pages.as_ref().is_none_or(|pages| !pages.is_started)
    }

    /// Tells whether the posts before the peer's first `Synced` wait for this end's window or requests.
    pub fn is_downloading(&self) -> bool {
        (self.receiver.credit.has_open_stream() || self.is_receiving_backlog()) && !self.has_finished_receiving()
    }

    /// Forgets the timing of the `Ack`s so far, since their answers are evaluated late.
    pub fn discard_probes(&mut self) {
        self.receiver.credit.discard_probes();
    }

    pub fn request_backlog(&mut self, context: &mut Context) {
        self.receiver.pages.iter_mut().for_each(|pages| pages.is_backlog_requested = true);
        context.connection.window.has_slow_start = true;
        let limit_bytes = self.receiver.credit.restart_window();
        self.send_message(context, &ChannelMessage::BacklogRequest { limit_bytes });
    }

    /// Returns whether the page is yet to come ahead of the backlog. It is requested unless another one is pending.
    pub fn request_page(&mut self, before: Option<PostId>, post_count: u32) -> bool {
        let (post_count, has_finished) = (post_count.min(MAX_PAGE_POSTS), self.has_finished_receiving());
        let pages = self.receiver.pages.as_mut().filter(|pages| pages.is_started && pages.has_newest_page);
        let Some(pages) = pages.filter(|_| !has_finished) else { return false };
        let is_missing = !pages.committed_pages.iter().any(|page| page.0 == before && page.1 >= post_count);
        if is_missing {
            pages.pending_page.get_or_insert(((before, post_count), PageState::Unrequested));
        }
        is_missing
    }

    pub(super) fn send_page_request(&mut self, context: &mut Context) {
        let pending_page = self.receiver.pages.as_mut().and_then(|pages| pages.pending_page.as_mut());
        if let Some(&mut ((before, post_count), ref mut state @ PageState::Unrequested)) = pending_page {
            *state = PageState::Requested;
            self.send_message(context, &ChannelMessage::PageRequest { before, post_count });
        }
    }

    /// Takes a message of the peer about its divided backlog. `body` is its encoding.
    pub(super) fn handle_page_message(
        &mut self,
        context: &mut Context,
        body: &Bytes,
        message: ChannelMessage,
    ) -> Result {
        self.confirm_checkpoint(context);
        let (is_obsolete, received_bytes) = (self.is_peer_stream_obsolete(), self.receiver.credit.received_bytes);
        let Some(pages) = self.receiver.pages.as_mut().filter(|_| !is_obsolete) else { return Ok(()) };
        match (message, &mut pages.pending_page) {
            (ChannelMessage::PageKeys(data), _) if data.len() > MAX_PAGE_KEY_BYTES => {
                return Err(Violation::MalformedMessage.into());
            }
            (ChannelMessage::PageKeys(data), _) => {
                let key_posts = decode_posts(body.slice_ref(data))?;
                pages.is_started = true;
                pages.events.push_front((0, PageEvent::Started { key_posts }));
            }
            (ChannelMessage::PageSent, Some((_, state @ PageState::Requested))) => {
                (*state, pages.has_page_sent) = (PageState::Sent(received_bytes), true)
            }
            (ChannelMessage::BacklogPosition { position, has_control_posts }, _) => {
                pages.events.truncate(MAX_UNCOMMITTED_POSITIONS);
                pages.events.push_back((received_bytes, PageEvent::Advanced { position, has_control_posts }));
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes the acceptor's statement that it continues from the position in the `Open`.
    pub(super) fn handle_resumption(&mut self, context: &mut Context) -> Result {
        let pages = self.receiver.pages.as_mut().filter(|_| matches!(self.phase, Phase::Opening { .. }));
        let pages = pages.ok_or(Violation::UnexpectedMessage)?;
        let resumption = pages.resumption.take().ok_or(Violation::UnexpectedMessage)?;
        (pages.is_resumed, self.features) = (true, self.features.union(Features::POST_FORMAT_2));
        self.start_streaming(context, 0, &[]);
        self.sender.queue_ranges(resumption.upload_indexes.into_iter().map(|index| index..index + 1));
        Ok(())
    }

    /// A position proves nothing, so a resumed channel ends at the peer's `Synced`. The next one compares the logs.
    pub(super) fn finish_resumed_download(&mut self) -> Result {
        let Some(pages) = self.receiver.pages.as_mut().filter(|pages| pages.is_resumed) else { return Ok(()) };
        pages.events.push_back((0, PageEvent::Finished));
        Err(ChannelError::Closed(CloseReason::Resync))
    }

    /// Returns the next event whose posts are on disk.
    pub fn poll_page_event(&mut self) -> Option<PageEvent> {
        let (committed_bytes, pages) = (self.receiver.credit.committed_bytes, self.receiver.pages.as_mut()?);
        let is_committed =
            |page: &mut (_, PageState)| matches!(page.1, PageState::Sent(bytes) if bytes <= committed_bytes);
        if let Some((range, _)) = pages.pending_page.take_if(is_committed) {
            pages.has_newest_page = true;
            pages.committed_pages.truncate(MAX_REMEMBERED_PAGES);
            pages.committed_pages.push_front(range);
            return Some(PageEvent::Committed);
        }
        pages.events.pop_front_if(|(bytes, _)| *bytes <= committed_bytes).map(|(_, event)| event)
    }
}
