//! The order of a device's downloads from its gateway: the newest pages of all feeds precede the backlog of any.
//!
//! The feeds have different homes, so only the device can order them. Each home pauses after its page.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tangle_core::{PostId, TangleId};

use super::Engine;
use super::channel::{Channel, ChannelKey, Scope};
use super::types::{OpenOptions, PageEvent, PageOptions};
use crate::limits::DOWNLOAD_PRIORITY_TIMEOUT;
use crate::message::ChannelId;
use crate::node::{ConnectionId, Io};

#[derive(Default)]
pub(super) struct Downloads {
    /// The channels on which a page is arriving, or may be about to.
    awaited_pages: BTreeSet<ChannelKey>,
    /// The channels that have not sent their `BacklogRequest`.
    paused_backlogs: BTreeSet<ChannelKey>,
    /// Whether one of `awaited_pages` has had input since the last flush.
    has_progressed: bool,
    /// When `paused_backlogs` stop waiting.
    deadline: Option<Duration>,
    events: VecDeque<(TangleId, PageEvent)>,
}

fn set_membership(keys: &mut BTreeSet<ChannelKey>, key: ChannelKey, is_member: bool) {
    let _ = if is_member { keys.insert(key) } else { keys.remove(&key) };
}

impl Downloads {
    /// Takes the state of a channel that has just run.
    pub fn update_channel(&mut self, channel: &mut Channel) {
        if channel.uses_pages() {
            let (key, tangle) = (channel.key, channel.tangle);
            self.events.extend(std::iter::from_fn(|| channel.poll_page_event()).map(|event| (tangle, event)));
            self.has_progressed |= self.awaited_pages.contains(&key);
            set_membership(&mut self.awaited_pages, key, channel.awaits_page());
            set_membership(&mut self.paused_backlogs, key, channel.owes_backlog_request());
        }
    }

    pub fn remove_channel(&mut self, key: ChannelKey) {
        self.awaited_pages.remove(&key);
        self.paused_backlogs.remove(&key);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.deadline
    }

    /// Returns the channels whose backlogs no page of another channel precedes.
    fn take_due_backlogs(&mut self, now: Duration) -> Vec<ChannelKey> {
        if std::mem::take(&mut self.has_progressed) {
            self.deadline = None;
        }
        let is_timed_out = self.deadline.take_if(|deadline| *deadline <= now).is_some();
        let is_due = |key: &ChannelKey| is_timed_out || self.awaited_pages.iter().all(|other| other == key);
        let keys = Vec::from_iter(self.paused_backlogs.extract_if(.., is_due));
        self.deadline =
            (!self.paused_backlogs.is_empty()).then(|| self.deadline.unwrap_or(now + DOWNLOAD_PRIORITY_TIMEOUT));
        keys
    }
}

impl Engine {
    /// Like [`open_channel`](Self::open_channel), to a gateway. If the feed has post format 2, a long download starts with
    /// its newest page. The owner must poll [`poll_page_event`](Self::poll_page_event) before each flush.
    pub fn open_paged_channel(
        &mut self,
        io: &mut dyn Io,
        connection: ConnectionId,
        options: OpenOptions,
        pages: PageOptions,
    ) -> ChannelId {
        let mut channel = self.create_opener(connection, options, Scope::Readable);
        channel.enable_pages(pages);
        self.start_opener(io, channel)
    }

    pub fn poll_page_event(&mut self) -> Option<(TangleId, PageEvent)> {
        self.downloads.events.pop_front()
    }

    /// Tells whether the peer has sent the newest page ahead of a long backlog, and that page is on disk.
    pub fn has_newest_page(&self, channel: ChannelId) -> bool {
        self.find_active_channel(channel).is_some_and(Channel::has_newest_page)
    }

    /// Asks for the last `post_count` messages before the post `before`, or for the newest, ahead of the backlog of `channel`.
    /// Returns whether they are yet to come in that way. Repeat the call after [`PageEvent::Committed`].
    pub fn request_page(&mut self, channel: ChannelId, before: Option<PostId>, post_count: u32) -> bool {
        let Some(channel) = self.channels.find_key(channel).and_then(|key| self.channels.expand(key)) else {
            return false;
        };
        let is_missing = channel.request_page(before, post_count);
        self.flow_control_channels.extend(is_missing.then_some(channel.key));
        is_missing
    }

    pub fn is_page_pending(&self, channel: ChannelId) -> bool {
        self.find_active_channel(channel).is_some_and(Channel::is_page_pending)
    }

    /// Returns the tangle of the last [`set_foreground`](Self::set_foreground).
    pub fn get_foreground(&self) -> Option<TangleId> {
        self.foreground_tangle
    }

    pub(super) fn request_due_backlogs(&mut self, now: Duration, io: &mut dyn Io) {
        for key in self.downloads.take_due_backlogs(now) {
            self.update_channel(io, key, Channel::request_backlog);
        }
    }
}
