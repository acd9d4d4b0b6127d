//! What an emulated device does with the events of its connections.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tangle_core::Receipt;
use tangle_sync::placement::HOME_COUNT;
use tangle_sync::{
    Access, ChannelId, ChannelMessage, CloseReason, ControlMessage, Event, Frame, SyncStatus, send_channel_message,
};

use super::{Presence, Session};
use crate::load::client::Context;
use crate::load::feed::{Delivery, FeedLog};
use crate::load::outbox::Upload;
use crate::load::progress::Metric;

const SAVED_RECEIPT_COUNT: usize = 2;
/// A channel that was closed for another reason than `resync` opens again after its retry time, within these bounds.
const MIN_REOPEN_DELAY: Duration = Duration::from_millis(250);
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(5);

impl Session {
    /// Returns whether the session needs a flush. A live post alone does not.
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Result<bool> {
        match event {
            Event::Connected { connection, info } => {
                let change = self.gateway.handle_connected(context, connection, &info);
                self.apply_link_change(context, change);
                self.gateway.announce_mode(context, connection);
            }
            Event::Closed { connection, reason } => {
                let change = self.gateway.handle_closed(context, connection, &reason);
                self.apply_link_change(context, change);
            }
            Event::Frame { connection, frame } => match Frame::decode(connection, &frame)? {
                Frame::Channel { channel, body } => return self.handle_channel_message(context, channel, &body),
                Frame::Control(message) => self.handle_control_message(context, message)?,
                frame => bail!("unexpected frame {frame:?}"),
            },
            Event::Silent { .. } | Event::Drained { .. } | Event::JobDone(_) | Event::Discovered { .. } => {}
        }
        Ok(true)
    }

    fn handle_control_message(&mut self, context: &mut Context, message: ControlMessage) -> Result<()> {
        match message {
            ControlMessage::Receipt(receipt) => self.handle_receipt(context, &receipt)?,
            ControlMessage::Welcome { features, .. } => {
                self.gateway.handle_welcome(features);
                self.was_welcomed = true;
            }
            ControlMessage::ShouldStay(should_stay) => {
                self.gateway.handle_stall_advice(context.now.monotonic, should_stay)
            }
            ControlMessage::ProbeRelays(keys) => self.gateway.start_probes(context, &keys),
            ControlMessage::Queued => self.gateway.handle_queued(context.now.monotonic),
            ControlMessage::Refused(refusal) => {
                tracing::debug!(%refusal, "the relay refused a request");
                context.recorder.progress.counts.refusal_count += 1;
                self.gateway.handle_refusal(context, refusal);
            }
            // The others change only a real device's status, clock or roster.
            _ => {}
        }
        Ok(())
    }

    fn handle_receipt(&mut self, context: &mut Context, receipt: &Receipt) -> Result<()> {
        ensure!(receipt.verify(), "the receipt of relay {} has a wrong signature", receipt.relay_key);
        let now = context.now.monotonic;
        // The setup also waits for the third home. Otherwise its devices would upload each feed to that one again.
        let awaits_all = context.options.is_setup && !context.options.skips_third_receipt;
        let required_count = if awaits_all { HOME_COUNT } else { SAVED_RECEIPT_COUNT };
        for upload in self.outbox.apply_receipt(receipt, required_count.min(context.options.relays.len())) {
            self.gateway.record_progress();
            upload.offset.inspect(|offset| context.recorder.record_latency(Metric::Saved, *offset, Some(now)));
            if !upload.entries.is_empty() {
                let log = context.population.feeds[upload.feed].lock_log();
                log.into_iter().for_each(|mut log| log.record_saved(upload.entries.clone(), now));
                let index = self.find_subscription(upload.feed);
                self.subscriptions[index].posts.insert_range(upload.entries);
                self.incomplete_count = None;
            }
        }
        Ok(())
    }

    fn handle_channel_message(&mut self, context: &mut Context, id: ChannelId, body: &Bytes) -> Result<bool> {
        let Some(index) = self.subscription_indexes.get(id.number as usize).map(|index| *index as usize) else {
            bail!("a message names channel {}, which was never opened", id.number);
        };
        let subscription = &mut self.subscriptions[index];
        let Some(channel) = subscription.channel.as_mut().filter(|channel| channel.id == id) else { return Ok(false) };
        let (feed_index, feed) = (subscription.feed, &context.population.feeds[subscription.feed]);
        self.incomplete_count = None;
        match ChannelMessage::decode(body)? {
            ChannelMessage::BroadcastPosts(data) => {
                channel.find_bodies(&feed.expected_bodies, data);
                if self.is_reader && feed.has_log() {
                    let deliveries = context.decode_broadcast(feed_index, data)?;
                    self.record_deliveries(context, index, &deliveries);
                }
                return Ok(self.presence == Presence::Leaving);
            }
            ChannelMessage::Posts { is_last, data } => {
                channel.acknowledge_chunk(context.io, data.len(), is_last);
                channel.find_bodies(&feed.expected_bodies, data);
                if !channel.is_current {
                    self.gateway.record_progress();
                }
                if let Some(log) = (self.is_reader && !channel.is_reconciling()).then(|| feed.lock_log()).flatten() {
                    let deliveries = channel.decode_chunk(&log, body.slice_ref(data), is_last)?;
                    drop(log);
                    self.record_deliveries(context, index, &deliveries);
                }
            }
            ChannelMessage::Synced(_) if channel.is_reconciling() => {}
            ChannelMessage::Synced(status) => self.handle_synced(context, index, status),
            ChannelMessage::Ack { committed_bytes, window_bytes } => {
                let has_grown = channel.raise_limit(committed_bytes + window_bytes);
                has_grown.then(|| self.gateway.record_progress());
            }
            ChannelMessage::Reconcile(message) => match feed.lock_log().zip(self.gateway.get_link()) {
                Some((log, (_, salt))) => {
                    context.recorder.progress.counts.reconciliation_count += u64::from(!channel.has_reconciled());
                    self.gateway.record_progress();
                    if let Some(difference) = channel.handle_reconcile(context.io, (&log, &salt), message)? {
                        self.queue_ancestors(&log, feed_index, difference);
                        self.unannounced.insert(index);
                    }
                }
                // After a failover, a new home may not yet have the posts of the checkpoint.
                None => self.close_channel(context, index, MIN_REOPEN_DELAY),
            },
            ChannelMessage::Fetch(ids) => {
                let Some(log) = feed.lock_log() else { return Ok(false) };
                let indexes = ids.iter().filter_map(|id| log.graph.get_index(id));
                let entries = indexes.filter(|index| subscription.posts.contains(*index)).map(|index| index..index + 1);
                let uploads = entries.flat_map(|entries| log.list_uploads(feed_index, entries));
                uploads.for_each(|upload| self.outbox.queue.push_front(Upload { is_refill: true, ..upload }));
            }
            ChannelMessage::OfferLinks(_) => send_channel_message(
                context.io,
                id,
                &ChannelMessage::KnownLinks { prefixes: Vec::new(), is_answer: true },
            ),
            ChannelMessage::Close(CloseReason::Resync) => {
                context.recorder.progress.counts.resync_count += 1;
                self.reset_channel(index, Duration::ZERO);
            }
            ChannelMessage::Refuse(refusal) | ChannelMessage::Close(CloseReason::Refused(refusal)) => {
                tracing::debug!(%refusal, "the relay refused a channel");
                context.recorder.progress.counts.refusal_count += 1;
                self.close_channel(context, index, refusal.retry_after.clamp(MIN_REOPEN_DELAY, MAX_REOPEN_DELAY));
            }
            ChannelMessage::Close(reason) => {
                self.reset_channel(index, context.now.monotonic + MIN_REOPEN_DELAY);
                ensure!(!matches!(reason, CloseReason::ProtocolViolation(_)), "the relay closed a channel: {reason}");
            }
            message @ (ChannelMessage::FetchBodies(_) | ChannelMessage::FetchParts { .. }) => {
                bail!("a home lacks bytes of a post that was uploaded whole: {message:?}")
            }
            // The others announce features, sizes and bodies.
            _ => {}
        }
        Ok(true)
    }

    /// Queues `difference` ahead of the feed's unsaved uploads, which a home that lacked their ancestors gets again.
    fn queue_ancestors(&mut self, log: &FeedLog, feed: usize, difference: Vec<Range<u32>>) {
        if !difference.is_empty() {
            self.outbox.requeue_sent(|other| other == feed);
        }
        let uploads = Vec::from_iter(difference.into_iter().flat_map(|entries| log.list_uploads(feed, entries)));
        uploads.into_iter().rev().for_each(|upload| self.outbox.queue.push_front(Upload { is_refill: true, ..upload }));
    }

    fn record_deliveries(&mut self, context: &mut Context, index: usize, deliveries: &[Delivery]) {
        let (metric, now, recorder) = (self.get_delivery_metric(), context.now.monotonic, &mut *context.recorder);
        let (subscription, mut new_count) = (&mut self.subscriptions[index], 0);
        let Some(channel) = &mut subscription.channel else { return };
        for &(entry, offset) in deliveries {
            recorder.progress.counts.duplicate_count += u64::from(channel.record_arrival(entry));
            let is_own = |upload: &Upload| upload.feed == subscription.feed && upload.entries.contains(&entry);
            if subscription.posts.insert(entry) && !self.outbox.iterate_unsaved().any(is_own) {
                new_count += 1;
                match offset.filter(|offset| *offset >= self.first_live_offset) {
                    Some(offset) => recorder.record_latency(metric, offset, Some(now)),
                    None => recorder.progress.counts.missed_post_count += 1,
                }
            }
        }
        recorder.record_arrivals(now, new_count);
    }

    fn handle_synced(&mut self, context: &mut Context, index: usize, status: SyncStatus) {
        let (subscription, is_current) =
            (&mut self.subscriptions[index], status.is_current && status.access == Access::Full);
        let Some(channel) = subscription.channel.as_mut().filter(|channel| channel.is_current != is_current) else {
            return;
        };
        channel.is_current = is_current;
        if !is_current {
            return self.stale_count += 1;
        }
        self.stale_count -= 1;
        self.gateway.record_progress();
        let feed = &context.population.feeds[subscription.feed];
        let mut missing =
            subscription.posts.iterate_missing(feed.get_entry_count()).filter(|_| self.is_reader).peekable();
        let log = missing.peek().and_then(|_| feed.lock_log());
        let lacks_post = log.is_some_and(|log| missing.any(|entry| log.was_saved_before(entry, channel.open_time)));
        let lacks_body = feed.uploads.is_empty() && channel.found_body_count < feed.expected_bodies.len();
        if lacks_post || lacks_body {
            context.recorder.record_false_current(channel.open_time);
        }
    }

    fn close_channel(&mut self, context: &mut Context, index: usize, delay: Duration) {
        if let Some(channel) = &self.subscriptions[index].channel {
            send_channel_message(context.io, channel.id, &ChannelMessage::Close(CloseReason::Finished));
        }
        self.reset_channel(index, context.now.monotonic + delay);
    }

    /// Forgets a channel, queues its unsaved uploads again, and opens it again at `open_time`.
    fn reset_channel(&mut self, index: usize, open_time: Duration) {
        let subscription = &mut self.subscriptions[index];
        self.stale_count += usize::from(subscription.channel.take().is_some_and(|channel| channel.is_current));
        self.outbox.requeue_sent(|feed| feed == subscription.feed);
        subscription.open_time = open_time;
        self.unannounced.remove(&index);
        self.open_time = Some(self.open_time.map_or(open_time, |time| time.min(open_time)));
    }
}
