//! The order of a device's downloads from its gateway: the newest pages of all feeds precede the backlog of any.
//!
//! The feeds have different homes, so only the device can order them. Each home pauses after its page. A backlog in log
//! order has no page, so that of the open feed takes the place of one, and the device withholds the others' windows.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tangle_core::{PostId, TangleId};

use super::Engine;
use super::channel::{Channel, ChannelKey, Scope};
use super::types::{OpenOptions, PageEvent, PageOptions};
use crate::limits::{DOWNLOAD_PRIORITY_TIMEOUT, DOWNLOAD_TURN_INTERVAL, MAX_DOWNLOAD_TURN_CYCLE};
use crate::message::ChannelId;
use crate::node::{ConnectionId, Io};

#[derive(Default)]
pub(super) struct Downloads {
    /// The channels that take part in the order.
    feeds: BTreeSet<ChannelKey>,
    /// The channels on which a page is arriving, or may be about to.
    awaited_pages: BTreeSet<ChannelKey>,
    /// The open feed's channel, while its backlog arrives in log order.
    foreground_backlog: Option<ChannelKey>,
    /// The channels that have not sent their `BacklogRequest`.
    paused_backlogs: BTreeSet<ChannelKey>,
    /// The channels whose `Ack`s and requests for bodies wait.
    deferred: VecDeque<ChannelKey>,
    /// The channel that has left `deferred` for one turn.
    admitted: Option<ChannelKey>,
    turn_time: Option<Duration>,
    /// Whether a channel with priority has run since the last flush.
    has_progressed: bool,
    /// When the channels with priority lose it, until their next input.
    deadline: Option<Duration>,
    events: VecDeque<(TangleId, PageEvent)>,
}

fn set_membership(keys: &mut BTreeSet<ChannelKey>, key: ChannelKey, is_member: bool) {
    let _ = if is_member { keys.insert(key) } else { keys.remove(&key) };
}

impl Downloads {
    /// Takes the state of a channel that has just run.
    pub fn update_channel(&mut self, channel: &mut Channel, foreground: Option<TangleId>) {
        let (key, tangle) = (channel.key, channel.tangle);
        if self.feeds.contains(&key) {
            self.events.extend(std::iter::from_fn(|| channel.poll_page_event()).map(|event| (tangle, event)));
            self.has_progressed |= self.awaited_pages.contains(&key) || self.foreground_backlog == Some(key);
            set_membership(&mut self.awaited_pages, key, channel.awaits_page());
            set_membership(&mut self.paused_backlogs, key, channel.owes_backlog_request());
            let has_priority = foreground == Some(tangle) && channel.is_receiving_in_log_order();
            self.foreground_backlog =
                has_priority.then_some(key).or(self.foreground_backlog.filter(|&other| other != key));
        }
    }

    pub fn remove_channel(&mut self, key: ChannelKey) {
        if self.feeds.remove(&key) {
            self.awaited_pages.remove(&key);
            self.paused_backlogs.remove(&key);
            self.foreground_backlog.take_if(|other| *other == key);
            self.deferred.retain(|other| *other != key);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let is_released = !self.deferred.is_empty() && !self.has_priority_channel();
        [self.deadline, self.turn_time, is_released.then_some(Duration::ZERO)].into_iter().flatten().min()
    }

    fn has_priority_channel(&self) -> bool {
        !self.awaited_pages.is_empty() || self.foreground_backlog.is_some()
    }

    /// Returns the channels that may request their backlogs, and those that may use their windows again.
    fn take_due_channels(&mut self, now: Duration) -> (Vec<ChannelKey>, Vec<ChannelKey>) {
        if std::mem::take(&mut self.has_progressed) {
            self.deadline = None;
        }
        if self.deadline.take_if(|deadline| *deadline <= now).is_some() {
            (self.awaited_pages, self.foreground_backlog) = (BTreeSet::new(), None);
        }
        let is_due = |key: &ChannelKey| self.awaited_pages.iter().all(|other| other == key);
        let backlogs = Vec::from_iter(self.paused_backlogs.extract_if(.., is_due));
        let released = if !self.has_priority_channel() {
            self.deferred.drain(..).collect()
        } else if self.turn_time.take_if(|time| *time <= now).is_some() {
            self.admitted = self.deferred.pop_front();
            Vec::from_iter(self.admitted)
        } else {
            Vec::new()
        };
        self.update_timeouts(now);
        (backlogs, released)
    }

    fn update_timeouts(&mut self, now: Duration) {
        let is_any_waiting = !self.paused_backlogs.is_empty() || !self.deferred.is_empty();
        self.deadline = is_any_waiting.then(|| self.deadline.unwrap_or(now + DOWNLOAD_PRIORITY_TIMEOUT));
        let interval = MAX_DOWNLOAD_TURN_CYCLE.checked_div(self.deferred.len() as u32);
        self.turn_time = interval.map(|interval| self.turn_time.unwrap_or(now + interval.min(DOWNLOAD_TURN_INTERVAL)));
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
        self.downloads.feeds.insert(channel.key);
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

    /// Makes the backlog of a feed's channel yield to the open feed and to pages, as that of a paged channel does.
    pub fn order_download(&mut self, channel: ChannelId) {
        self.downloads.feeds.extend(self.channels.find_key(channel));
    }

    pub(super) fn advance_downloads(&mut self, now: Duration, io: &mut dyn Io) {
        let (backlogs, released) = self.downloads.take_due_channels(now);
        for key in backlogs {
            self.update_channel(io, key, Channel::request_backlog);
        }
        self.flow_control_channels.extend(released);
    }

    /// Returns whether the channel's due `Ack` and requests for bodies must wait for another channel.
    pub(super) fn defer_download(&mut self, key: ChannelKey, now: Duration) -> bool {
        let downloads = &mut self.downloads;
        let is_admitted = downloads.admitted.take_if(|other| *other == key).is_some();
        let may_wait = !is_admitted
            && downloads.has_priority_channel()
            && downloads.feeds.contains(&key)
            && self.channels.get_active(key).is_some();
        let Some(channel) = may_wait.then(|| self.channels.expand(key)).flatten() else { return false };
        let has_priority = channel.is_receiving_requested_page()
            || (self.foreground_tangle == Some(channel.tangle) && channel.is_receiving_in_log_order());
        if has_priority || channel.awaits_page() || !channel.is_downloading() {
            return false;
        }
        channel.discard_probes();
        if !downloads.deferred.contains(&key) {
            downloads.deferred.push_back(key);
            downloads.update_timeouts(now);
        }
        true
    }
}
