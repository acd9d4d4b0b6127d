//! Running one channel or group at a time, and passing the store's events to those that they concern.

use std::collections::BTreeSet;
use std::ops::{Bound, Range};

use tangle_core::{Graph, IdentityId, TangleId};
use tangle_store::{Priority, StoreEvent};

use super::background::Pacing;
use super::channel::{
    Channel, ChannelKey, Context, Delivery, IdleChannel, Result, check_store_capacity, find_long_run,
};
use super::connections::Turn;
use super::subscribers::BroadcastCache;
use super::{Admission, ChannelError, Engine, EngineEvent};
use crate::limits::{MAX_SEND_DEFERRAL, SEND_QUEUE_BYTES};
use crate::message::{
    ChannelId, ChannelMessage, CloseReason, Reader, send_batched_channel_message, send_channel_message,
};
use crate::node::{ConnectionId, DeferringIo, Io, Time};

impl Engine {
    /// Runs `action` on a channel, and then schedules, parks, compacts or closes the channel as its new state requires.
    pub(super) fn run_channel(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        action: impl FnOnce(&mut Channel, &mut Context) -> Result,
    ) {
        let Self {
            store,
            channels,
            connections,
            decoding,
            readers,
            withholding,
            refills,
            unreadable_tangles,
            scan_budget,
            events,
            ..
        } = self;
        let Some(channel) = channels.expand(key) else { return };
        let (id, tangle, was_delivered) = (channel.id, channel.tangle, channel.is_delivered());
        let (connection, _guard) = (connections.get_or_insert(id.connection), tangle_store::Store::forbid_blocking());
        let context = &mut Context {
            io,
            store,
            connection,
            decoding,
            readers,
            withholding,
            refills,
            unreadable_tangles,
            scan_budget,
            events,
        };
        let (was_transferring, was_fetch_awaited) = (channel.is_transferring_bodies(), channel.is_fetch_awaited());
        let was_awaiting_required = channel.awaits_required_bodies();
        let result = action(channel, context).and_then(|()| channel.advance(context));
        self.downloads.update_channel(channel, self.foreground_tangle);

        match result {
            Err(ChannelError::Store(tangle_store::StoreError::Loading { tangle })) => {
                self.parked_channels.insert((tangle, key));
            }
            Err(ChannelError::StoreBusy) => drop(self.blocked_channels.insert(key)),
            Err(error) => return self.fail_channel(io, key, error),
            Ok(()) if channel.is_scheduled => {}
            Ok(()) => {
                if let Some(priority) = channel.get_turn_priority() {
                    channel.is_scheduled = true;
                    connections.schedule_channel(id.connection, key, priority);
                }
            }
        }
        let has_ended_transfer = was_transferring && !channel.is_transferring_bodies();
        if id.is_opener && (!was_delivered || has_ended_transfer) && channel.is_delivered() {
            events.push_back(EngineEvent::Delivered { channel: id, tangle });
        }
        let has_required_bodies = was_awaiting_required && !channel.awaits_required_bodies();
        if (has_required_bodies && self.watched_fetches.remove(&key))
            || (was_fetch_awaited && !channel.is_fetch_awaited())
        {
            self.finished_fetches.push(tangle);
        }
        if channel.is_ack_due() || channel.is_fetching_bodies() {
            self.flow_control_channels.insert(key);
        }
        if channel.can_join_group(|| store.get_committed_log(&tangle).len())
            && !withholding.add_entries(&tangle, u32::MAX)
            && self.subscribers.try_join_group(&tangle, id.connection, key)
        {
            channel.delivery = Delivery::Broadcast;
            send_batched_channel_message(io, id, &ChannelMessage::Live);
        }
        if let Some(idle) = IdleChannel::take_from(channel) {
            channels.replace_with_idle(key, idle);
        }
    }

    /// Like [`run_channel`](Self::run_channel), for a change that cannot fail.
    pub(super) fn update_channel(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        update: impl FnOnce(&mut Channel, &mut Context),
    ) {
        self.run_channel(io, key, |channel, context| {
            update(channel, context);
            Ok(())
        });
    }

    pub(super) fn add_channel(&mut self, channel: Channel) {
        self.connections.add_channel(channel.id, channel.key);
        self.subscribers.add_channel(channel.tangle, channel.key);
        if self.foreground_tangle == Some(channel.tangle) {
            self.connections.get_or_insert(channel.id.connection).foreground_channel = Some(channel.key);
        }
        self.channels.insert(channel);
    }

    pub(super) fn remove_channel(&mut self, key: ChannelKey) -> Option<(ChannelId, TangleId)> {
        let (id, tangle, channel) = self.channels.remove(key)?;
        if let Some(mut channel) = channel {
            channel.release_resources(self.connections.get_mut(id.connection), &mut self.decoding);
        }
        self.connections.remove_channel(id, key);
        self.subscribers.remove_channel(&tangle, id.connection, key);
        self.parked_channels.remove(&(tangle, key));
        self.background.remove_channel(key);
        self.downloads.remove_channel(key);
        self.finished_fetches.extend(self.watched_fetches.remove(&key).then_some(tangle));
        Some((id, tangle))
    }

    /// Ends a channel, and tells the owner and, unless it has closed the channel itself, the peer.
    pub(super) fn fail_channel(&mut self, io: &mut dyn Io, key: ChannelKey, error: ChannelError) {
        let Some((channel, tangle)) = self.remove_channel(key) else { return };
        tracing::debug!(%tangle, %error, "a channel ended");
        let (is_closed_by_peer, reason) = (matches!(error, ChannelError::ClosedByPeer(_)), CloseReason::from(error));
        if !is_closed_by_peer {
            send_channel_message(io, channel, &ChannelMessage::Close(reason.clone()));
        }
        self.events.push_back(EngineEvent::Closed { channel, tangle, reason });
    }

    /// Returns whether there was an event. A post is forwarded only once it is durable.
    pub(super) fn handle_store_events(&mut self, io: &mut dyn Io) -> bool {
        let mut has_events = false;
        while let Some(event) = self.store.poll_event() {
            has_events = true;
            match &event {
                StoreEvent::Committed { tangle, range, source, .. } => {
                    self.readers.remove_if_rewritten(tangle, range.start);
                    self.withholding.add_entries(tangle, range.start);
                    if self.has_channels(tangle) {
                        self.decoding.live_rates.record_commit(tangle, self.store.get_stored_bytes(tangle));
                        self.forward_commit(io, tangle, range, ChannelKey::from_source(*source));
                    }
                }
                StoreEvent::Ingested { source, report, .. } => {
                    let key = ChannelKey::from_source(*source);
                    self.run_channel(io, key, |channel, context| channel.handle_ingested(context, report));
                }
                StoreEvent::BodiesCommitted { tangle, indexes, source } => {
                    self.forward_body_commit(io, tangle, indexes, (ChannelKey::from_source(*source), true));
                }
                StoreEvent::PartsCommitted { tangle, index, source, concerns_readers } => {
                    self.forward_body_commit(
                        io,
                        tangle,
                        &[*index],
                        (ChannelKey::from_source(*source), *concerns_readers),
                    );
                }
                StoreEvent::BodiesNeeded { tangle, indexes } => {
                    self.forward_demand(io, tangle, indexes[0]..indexes[indexes.len() - 1] + 1);
                }
                StoreEvent::Damaged { tangle, .. } => {
                    self.readers.remove_if_rewritten(tangle, 0);
                    self.close_tangle(io, tangle, CloseReason::Resync);
                }
                StoreEvent::Loaded { tangle } => self.loaded_tangles.push(*tangle),
                _ => {}
            }
            self.events.push_back(EngineEvent::Store(event));
        }
        has_events
    }

    /// The devices of `identity` have its posts already. On a new channel they get an offer of them instead.
    fn end_broadcasts_to(&mut self, io: &mut dyn Io, tangle: &TangleId, identity: IdentityId) {
        let ungrouped = BTreeSet::from_iter(self.subscribers.list_ungrouped(tangle));
        for key in self.subscribers.list_all(tangle).into_iter().filter(|key| !ungrouped.contains(key)) {
            if matches!(self.channels.get_reader(key), Reader::Key(principal) if principal.identity == identity) {
                self.fail_channel(io, key, ChannelError::Closed(CloseReason::Resync));
            }
        }
    }

    fn forward_commit(&mut self, io: &mut dyn Io, tangle: &TangleId, range: &Range<u32>, source: ChannelKey) {
        let priority = self.store.get_priority(tangle, range.start);
        let _guard = tangle_store::Store::forbid_blocking();
        let inspect = |graph: &Graph| {
            let has_control_post = graph.iterate_control_posts(range.clone()).next().is_some();
            (has_control_post, has_control_post.then(|| find_long_run(graph, range.clone())).flatten())
        };
        let (has_control_post, linked_identity) = self.store.read_graph(tangle, inspect).unwrap_or((true, None));
        self.readers.handle_commit(&mut self.store, tangle, range, has_control_post);
        if let Some(identity) = linked_identity {
            self.end_broadcasts_to(io, tangle, identity);
        }
        let uploader = self.channels.get_active(source).filter(|channel| channel.delivery == Delivery::Broadcast);
        for group in self.subscribers.iterate_groups(tangle) {
            let had_work = group.has_work();
            group.handle_commit(range, uploader.map(|channel| channel.id), has_control_post, priority);
            if !had_work && group.has_work() {
                self.connections.schedule_group(group.connection, *tangle);
            }
        }
        let may_change_access = has_control_post || self.withholding.get_first_index(tangle) == Some(range.start);
        let is_from_home =
            priority == Priority::Live && self.channels.get_active(source).is_some_and(Channel::is_live_home_channel);
        for key in self.subscribers.list_ungrouped(tangle) {
            self.update_channel(io, key, |channel, _| {
                channel.handle_commit(range, key == source, may_change_access, priority);
                if is_from_home {
                    channel.record_home_commit(range);
                }
            });
        }
        if !matches!(self.store.try_read(|store| store.apply_changes(tangle)), std::task::Poll::Ready(Ok(()))) {
            // A restore among the new entries may make any earlier one missing.
            self.forward_demand(io, tangle, 0..range.end);
        } else if !self.store.find_newest_missing_body(tangle, range.end).is_ok_and(|index| index < Some(range.start)) {
            self.forward_demand(io, tangle, range.clone());
        }
    }

    /// Asks the peers for what the entries `range` lack. An idle reader has uploaded nothing, and tells of what it gets.
    fn forward_demand(&mut self, io: &mut dyn Io, tangle: &TangleId, range: Range<u32>) {
        for key in self.subscribers.list_all(tangle) {
            let idle = self.channels.get_idle(key);
            if idle.is_none_or(|idle| self.store.is_requested_author(tangle, &idle.principal.identity)) {
                self.update_channel(io, key, |channel, context| channel.handle_new_demand(context, range.clone()));
            }
        }
    }

    /// A gateway's readers are told only of a commit that `concerns_readers`, and not of each step of a long upload.
    fn forward_body_commit(
        &mut self,
        io: &mut dyn Io,
        tangle: &TangleId,
        indexes: &[u32],
        (source, concerns_readers): (ChannelKey, bool),
    ) {
        self.update_channel(io, source, |channel, _| channel.handle_body_commit(indexes, true));
        let keys =
            if concerns_readers { self.subscribers.list_all(tangle) } else { self.subscribers.list_ungrouped(tangle) };
        for key in keys.into_iter().filter(|key| *key != source) {
            self.update_channel(io, key, |channel, _| channel.handle_body_commit(indexes, false));
        }
    }

    /// Repeats the steps that have waited for room in the store, or for a load.
    pub(super) fn resume_channels(&mut self, io: &mut dyn Io, admission: &mut Admission) {
        // A channel that waits for an erasure is blocked again, so each gets one attempt.
        let mut start = Bound::Unbounded;
        while check_store_capacity(&self.store).is_ok()
            && let Some(key) = self.blocked_channels.extract_if((start, Bound::Unbounded), |_| true).next()
        {
            start = Bound::Excluded(key);
            self.run_channel(io, key, |channel, context| channel.resume_input(context, admission));
        }
        for tangle in std::mem::take(&mut self.loaded_tangles) {
            let range = (tangle, ChannelKey::FIRST)..=(tangle, ChannelKey(u64::MAX));
            for (_, key) in Vec::from_iter(self.parked_channels.extract_if(range, |_| true)) {
                self.run_channel(io, key, |channel, context| channel.resume_input(context, admission));
            }
            for group in self.subscribers.iterate_groups(&tangle).filter(|group| group.has_work()) {
                self.connections.schedule_group(group.connection, tangle);
            }
        }
    }

    /// On each connection, alternates between groups and channels, one chunk each, until its send queue is full or the
    /// send budget is spent.
    pub(super) fn send_ready(&mut self, io: &mut dyn Io) {
        let mut cache = BroadcastCache::default();
        for connection in self.connections.list_ready(self.send_budget.first_connection) {
            let mut is_first_turn = true;
            while io.get_queued_bytes(connection) < SEND_QUEUE_BYTES
                && let Some(Turn { group, channel }) = self
                    .connections
                    .take_turn(connection, |index| self.send_budget.request_turn(connection, index, is_first_turn))
            {
                if let Some(tangle) = group
                    && let Err(error) = self.run_group(io, connection, &tangle, &mut cache)
                    && !error.is_loading()
                {
                    self.close_tangle(io, &tangle, error.into());
                }
                if let Some((key, priority_index)) = channel {
                    let is_backlog = priority_index == Priority::Bulk as usize;
                    let Some(pacing) =
                        (if is_backlog { self.request_output_turn(key) } else { Some(Pacing::Unlimited) })
                    else {
                        continue;
                    };
                    let (mut post_count, mut byte_count) = (0, 0);
                    self.run_channel(io, key, |channel, context| {
                        channel.is_scheduled = false;
                        let previous_count = context.connection.statistics.posts_sent;
                        let previous_bytes = channel.count_moved_bytes();
                        let result = channel.take_turn(context);
                        byte_count = channel.count_moved_bytes() - previous_bytes;
                        post_count = context.connection.statistics.posts_sent - previous_count;
                        result
                    });
                    self.send_budget.record_turn(priority_index, post_count);
                    if pacing != Pacing::Unlimited {
                        self.background.output.charge_turn(pacing, byte_count);
                    }
                    is_first_turn = false;
                }
            }
        }
    }

    /// Closes one member that may no longer read, or else sends one chunk.
    fn run_group(
        &mut self,
        io: &mut dyn Io,
        connection: ConnectionId,
        tangle: &TangleId,
        cache: &mut BroadcastCache,
    ) -> Result {
        let Some(group) = self.subscribers.get_group(tangle, connection) else { return Ok(()) };
        let _guard = tangle_store::Store::forbid_blocking();
        let urgent_tangles = self.connections.get(connection).and_then(|found| found.urgent_tangles.as_ref());
        let is_urgent = urgent_tangles.is_none_or(|tangles| tangles.contains(tangle));
        let group_io: &mut dyn Io = if is_urgent { &mut *io } else { &mut DeferringIo(&mut *io, MAX_SEND_DEFERRAL) };
        let result =
            group.find_denied_member(&mut self.store, tangle, &self.channels).and_then(|denied| match denied {
                Some(_) => Ok((denied, 0)),
                None => Ok((None, group.send_chunk(group_io, &mut self.store, tangle, &self.channels, cache)?)),
            });

        let (denied, post_count) = result?;
        self.connections.get_or_insert(connection).statistics.posts_sent += u64::from(post_count);
        if group.has_work() {
            self.connections.schedule_group(connection, *tangle);
        }
        if let Some(key) = denied {
            self.fail_channel(io, key, ChannelError::AccessLost);
        }
        Ok(())
    }

    /// Ends the refills that have finished or timed out, and starts the next ones.
    pub(super) fn advance_refills(&mut self, now: Time, io: &mut dyn Io) {
        let has_finished = |key| self.channels.get_active(key).is_none_or(Channel::has_finished_receiving);
        let mut ended = self.refills.end_turns(now.monotonic, has_finished).into_iter();
        while let Some(tangle) = ended.next().or_else(|| self.refills.take_startable_tangle()) {
            for key in self.subscribers.list_ungrouped(&tangle) {
                if self.channels.get_active(key).is_some_and(Channel::is_deferred) {
                    self.update_channel(io, key, |_, _| {});
                }
            }
        }
        self.refills.start_timeouts();
    }

    pub(super) fn start_decoding_jobs(&mut self, io: &mut dyn Io, priority: Priority) {
        while self.store.needs_posts(priority)
            && let Some(job) = self.decoding.create_job(priority, &mut self.channels)
        {
            io.spawn_job(job);
        }
    }
}
