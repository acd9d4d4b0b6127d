//! Routes the driver's events to the components, and each component's outputs to those that depend on them.

use std::ops::Range;
use std::time::Duration;

use tangle_core::{Graph, Receipt, TangleId};
use tangle_store::StoreEvent;
use tangle_sync::{ControlMessage, EngineEvent, Event, Frame, FrameError, Io, MailboxId, Node, Time, admit_all};

use super::context::IdentityChange;
use super::damage::restore_identity_log;
use super::gateway::GatewayEvent;
use super::invite::{Connectivity, Route};
use super::peer::{PeerEvent, Peers, Scope};
use super::subscriptions::Purpose;
use super::{DeviceNode, IMPORT_SOURCE, LOCAL_SOURCE};
use crate::error::log_failure;
use crate::{Error, Result};

impl Node for DeviceNode {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        match event {
            Event::Connected { connection, info } => {
                if !self.gateway.handle_connected(&mut self.context, now, io, connection, &info) {
                    self.call_peers(now, io, |peers, scope| peers.handle_connected(scope, connection, &info));
                }
            }
            Event::Frame { connection, frame } => match Frame::decode(connection, &frame) {
                frame if self.gateway.is_session(connection) => self.handle_gateway_frame(now, io, frame),
                frame => self.call_peers(now, io, |peers, scope| peers.handle_frame(scope, connection, frame)),
            },
            Event::Closed { connection, reason } => {
                self.context.record_change();
                // The peer may have closed right after the frames that complete a sync.
                self.handle_engine_events(now, io);
                if !self.gateway.handle_closed(&mut self.context, now, connection, &reason) {
                    self.call_peers(now, io, |peers, scope| {
                        peers.handle_closed(scope, connection, &reason.to_string())
                    });
                }
            }
            Event::JobDone(result) => self.context.engine.complete_job(io, result, &mut admit_all),
            Event::Discovered { address } => self.peers.addresses.add_discovered(now, address),
            Event::Drained { .. } | Event::Silent { .. } => {}
        }
        self.handle_gateway_events();
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.context.clock.update_offset(self.context.engine.get_store_mut(), now);
        self.handle_engine_events(now, io);
        loop {
            self.commits.retry_failed_writes(self.context.get_store_mut(), now);
            self.damage_log.flush(&mut self.context, now);
            self.feed_list.flush(&mut self.context, now);
            self.flush_access(now);
            self.rename.link_next_batch(&mut self.context, now, &self.feed_list.followed);
            self.propagate_changes(now);
            self.flush_gateway(now, io);
            self.call_peers(now, io, Peers::flush);
            let change_count = self.context.change_count;
            let has_lookups = self.flush_invites(now, io);
            if has_lookups || self.context.change_count != change_count {
                // The mailboxes come after the first flight, and their answers may need further channels.
                self.propagate_changes(now);
                self.flush_gateway(now, io);
            }
            self.propagate_changes(now);
            self.context.engine.flush(now, io);
            if !self.handle_engine_events(now, io) {
                break;
            }
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.context.engine.get_next_timeout(),
            self.commits.get_next_timeout(),
            self.feed_list.get_next_timeout(),
            self.access.get_next_timeout(),
            self.gateway.get_next_timeout(),
            self.subscriptions.get_next_timeout(),
            self.outbox.get_next_timeout(),
            self.audit.get_next_timeout(),
            self.peers.get_next_timeout(),
            self.invites.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }
}

impl DeviceNode {
    /// Passes what the context and the components have changed on to the components that depend on it. It runs before
    /// each commit starts, so that what follows from a post is stored together with it.
    pub(crate) fn propagate_changes(&mut self, now: Time) {
        self.handle_gateway_events();
        while let Some(change) = self.context.identity_change.take() {
            log_failure("read the feed list", self.feed_list.refresh(&mut self.context));
            if change != IdentityChange::Other {
                self.access.notices.schedule_all_feeds(
                    &self.context,
                    now,
                    &self.feed_list,
                    change == IdentityChange::LocalRevocation,
                );
            }
            log_failure("continue the recovery", self.access.recovery.handle_identity_change(&mut self.context, now));
        }
        while let appends = self.get_store_mut().take_appends()
            && !appends.is_empty()
        {
            for (tangle, range) in appends {
                log_failure("update the invites", self.invites.handle_append(&mut self.context, tangle, range.clone()));
                self.outbox.handle_append(&mut self.context, tangle, range.clone());
                log_failure("track revocations", self.access.handle_append(&mut self.context, tangle, range.clone()));
                let result = self.get_store_mut().copy_linked_revocations(tangle, range, IMPORT_SOURCE);
                log_failure("copy key revocations", result.map_err(Error::from));
            }
        }
        while let Some(tangle) = self.feed_list.poll_changed_tangle() {
            self.invites.handle_following_change(&mut self.context, tangle);
            self.access.notices.schedule_if_unchecked(&self.context, tangle, now.monotonic);
            self.update_subscription(tangle);
        }
        while let Some(tangle) = self.access.poll_changed_tangle() {
            self.update_subscription(tangle);
        }
        while let Some(tangle) = self.outbox.poll_changed_tangle() {
            self.update_subscription(tangle);
            self.context.record_change();
        }
    }

    /// Starts or stops syncing `tangle`, after a change to any of the reasons for it.
    pub(super) fn update_subscription(&mut self, tangle: TangleId) {
        let has_unsaved_posts = self.outbox.has_unsaved_posts(&tangle);
        let is_followed = self.is_tangle_followed(&tangle);
        self.audit.set_audited(tangle, !is_followed && !has_unsaved_posts && self.outbox.has_own_posts(&tangle));
        let purpose = if is_followed {
            Some(if self.feed_list.is_followed(&tangle) { Purpose::Feed } else { Purpose::Account })
        } else {
            let is_needed = has_unsaved_posts
                || self.audit.is_uploading(&tangle)
                || self.access.needs_tangle(&tangle)
                || self.invites.lookups.contains(&tangle);
            is_needed.then_some(Purpose::Temporary)
        };
        self.subscriptions.set_purpose(tangle, purpose);
    }

    fn flush_access(&mut self, now: Time) {
        self.access.notices.post_due_notices(&mut self.context, now, |tangle| self.subscriptions.is_current(tangle));
        self.propagate_changes(now);
        let Self { access, context, gateway, subscriptions, .. } = self;
        let relay_count = gateway.roster.as_ref().map_or(usize::MAX, |signed| signed.roster.relays.len());
        for tangle in access.deliveries.take_confirmed_tangles(context, &access.notices, relay_count) {
            // A key's revocation frees the quota that it used.
            subscriptions.retry_refused_tangle(now, tangle);
        }
        self.advance_access_changes(now);
    }

    fn call_peers(&mut self, now: Time, io: &mut dyn Io, call: impl FnOnce(&mut Peers, &mut Scope)) {
        let Self { context, feed_list, subscriptions, peers, .. } = self;
        call(peers, &mut Scope { context, feed_list, subscriptions, now, io });
        while let Some(event) = self.peers.poll_event() {
            match event {
                PeerEvent::MailboxMessage { connection, mailbox, message } => {
                    self.handle_mailbox_message(now, Route::Peer(connection), &mailbox, &message);
                }
            }
        }
    }

    fn flush_gateway(&mut self, now: Time, io: &mut dyn Io) {
        let is_waiting = self.subscriptions.awaits_gateway()
            || self.outbox.list_tangles().any(|tangle| self.subscriptions.get_refusal(tangle).is_none());
        self.gateway.flush(&mut self.context, now, io, is_waiting);
        let connection = self.gateway.get_trusted_connection();
        // The audit stays out of the first flight.
        let is_answered = self.subscriptions.is_synced(&self.context.identity.id);
        for tangle in self.audit.flush(&mut self.context, now, io, connection.filter(|_| is_answered)) {
            self.update_subscription(tangle);
        }
        self.subscriptions.flush(&mut self.context, now, io, connection.zip(self.gateway.get_salt()), &mut self.outbox);
        self.outbox.flush(&mut self.context, now, io, connection);
        let is_refused = |tangle: &TangleId| self.subscriptions.get_refusal(tangle).is_some();
        self.access.deliveries.flush(&mut self.context, now, io, connection.zip(self.gateway.get_salt()), is_refused);
    }

    /// Returns whether the lookup of an identity log started or ended.
    fn flush_invites(&mut self, now: Time, io: &mut dyn Io) -> bool {
        let Self { context, gateway, subscriptions, peers, invites, feed_list, .. } = self;
        invites.flush(context, now, io, &Connectivity { gateway, subscriptions, peers }, feed_list);
        let (addresses, lookups) = (invites.take_addresses(), invites.lookups.take_changes(now));
        if !addresses.is_empty() {
            addresses.into_iter().for_each(|address| peers.addresses.add_discovered(now, address));
            self.call_peers(now, io, Peers::flush);
        }
        lookups.iter().for_each(|&identity| self.update_subscription(identity));
        !lookups.is_empty()
    }

    pub(super) fn handle_mailbox_message(&mut self, now: Time, route: Route, mailbox: &MailboxId, message: &[u8]) {
        let Self { context, gateway, subscriptions, peers, invites, .. } = self;
        invites.handle_message(context, now, &Connectivity { gateway, subscriptions, peers }, route, mailbox, message);
    }

    fn handle_gateway_events(&mut self) {
        while let Some(event) = self.gateway.poll_event() {
            self.audit.restart();
            self.access.deliveries.restart();
            match event {
                GatewayEvent::Disconnected { last_input_time } => {
                    self.audit.handle_disconnect();
                    self.subscriptions.handle_disconnect(last_input_time);
                }
                GatewayEvent::Connected | GatewayEvent::RosterChanged => {}
            }
        }
    }

    fn handle_gateway_frame(&mut self, now: Time, io: &mut dyn Io, frame: Result<Frame, FrameError>) {
        let Self { context, gateway, subscriptions, .. } = self;
        match frame {
            Ok(Frame::Channel { channel, body }) => {
                let engine = &mut context.engine;
                // Live posts of other feeds must not hide that a catch-up or an upload is stalled.
                let is_awaited = |tangle| !subscriptions.is_current(&tangle) || !engine.is_delivered(channel);
                let is_awaited = engine.get_tangle(channel).is_some_and(is_awaited);
                engine.handle_message(io, channel, &body, &mut admit_all);
                if is_awaited && engine.get_tangle(channel).is_some() {
                    gateway.record_progress();
                }
            }
            Ok(Frame::Control(message)) => match gateway.handle_message(context, now, message) {
                None => {}
                Some(ControlMessage::Homes(homes)) => self.access.deliveries.handle_homes(homes),
                Some(ControlMessage::ReceiptsOutdated) => self.audit.restart(),
                Some(ControlMessage::Receipt(receipt)) => self.handle_receipt(now, &receipt),
                Some(ControlMessage::MailboxMessage { mailbox, message }) => {
                    self.handle_mailbox_message(now, Route::Gateway, &mailbox, &message)
                }
                Some(_) => gateway.close_session(context, now, "it sent a message that only devices send"),
            },
            Ok(Frame::Unknown) => {}
            Ok(Frame::Broadcast { .. } | Frame::Relay(_)) => {
                gateway.close_session(context, now, "it sent a frame for relays")
            }
            Err(error) => gateway.close_session(context, now, &error.to_string()),
        }
    }

    /// Applies a receipt from the network if a relay of the roster signed it.
    pub(super) fn handle_receipt(&mut self, now: Time, receipt: &Receipt) {
        if !self.outbox.is_awaited(receipt)
            && !self.audit.is_awaited(receipt)
            && !self.access.deliveries.is_awaited(receipt)
        {
            return;
        }
        let Some(coverage) = receipt.verify_coverage().filter(|_| self.gateway.is_in_roster(&receipt.relay_key)) else {
            return tracing::warn!(relay = %receipt.relay_key, "ignoring a receipt that no relay of the roster signed");
        };
        self.audit.handle_receipt(receipt);
        self.access.deliveries.handle_receipt(receipt);
        if log_failure("apply a receipt", self.outbox.handle_receipt(&mut self.context, now, receipt, coverage))
            == Some(true)
        {
            self.context.record_change();
            if self.subscriptions.are_all_current() {
                self.gateway.record_progress();
            }
        }
    }

    /// Returns whether there was an event.
    fn handle_engine_events(&mut self, now: Time, io: &mut dyn Io) -> bool {
        let mut has_events = false;
        while let Some(event) = self.context.engine.poll_event() {
            has_events = true;
            self.context.record_change();
            match event {
                EngineEvent::Store(event) => {
                    if let StoreEvent::Committed { tangle, .. } = &event {
                        self.call_peers(now, io, |peers, scope| peers.handle_commit(scope, tangle));
                    }
                    self.handle_store_event(now, event);
                }
                EngineEvent::Synced { channel, .. }
                | EngineEvent::Delivered { channel, .. }
                | EngineEvent::Refused { channel, .. }
                | EngineEvent::Closed { channel, .. } => {
                    if self.gateway.is_session(channel.connection) {
                        self.handle_gateway_channel_event(now, event);
                    } else {
                        self.call_peers(now, io, |peers, scope| {
                            peers.handle_channel_event(scope, channel.connection, event)
                        });
                    }
                }
            }
        }
        has_events
    }

    fn handle_gateway_channel_event(&mut self, now: Time, event: EngineEvent) {
        self.access.deliveries.handle_channel_event(&event);
        if !self.subscriptions.handle_event(self.context.get_store(), now, &event) {
            return;
        }
        match event {
            EngineEvent::Synced { tangle, status, .. } => {
                self.access.notices.handle_synced(&self.context, tangle);
                if status.is_current && tangle == self.context.identity.id {
                    log_failure(
                        "complete the recovery",
                        self.access.recovery.handle_current_log(&mut self.context, now),
                    );
                }
            }
            EngineEvent::Delivered { tangle, .. } if self.audit.finish_upload(tangle) => {
                self.update_subscription(tangle)
            }
            _ => {}
        }
    }

    pub(super) fn handle_store_event(&mut self, now: Time, event: StoreEvent) {
        match event {
            StoreEvent::Committed { tangle, range, source, first_sequence } => {
                self.subscriptions.record_activity(now, tangle, first_sequence, source == LOCAL_SOURCE);
                self.outbox.request_receipt(tangle);
                if self.feed_list.is_list(&tangle) {
                    log_failure("read the feed list", self.feed_list.refresh(&mut self.context));
                }
                if source != LOCAL_SOURCE {
                    self.commits.received_post_count += range.len() as u64;
                    log_failure("process a commit", self.handle_received_posts(now, tangle, range));
                }
            }
            StoreEvent::Damaged { tangle } => {
                self.damage_log.record_damage();
                if tangle == self.context.identity.id {
                    log_failure("restore the identity log", restore_identity_log(self.get_store_mut(), tangle));
                }
                self.invites.handle_damage(&mut self.context, tangle);
                self.outbox.handle_repair(&mut self.context, tangle);
                log_failure("read the feed list", self.feed_list.refresh(&mut self.context));
            }
            event => self.commits.handle_store_event(&mut self.context, now, event),
        }
        self.propagate_changes(now);
    }

    /// Acts on the committed entries `range`, which other devices signed.
    fn handle_received_posts(&mut self, now: Time, tangle: TangleId, range: Range<u32>) -> Result<()> {
        let identity = &self.context.identity;
        if tangle == identity.id {
            return self.context.refresh_identity();
        }
        let store = self.context.engine.get_store_mut();
        if range.start == 0
            && self.feed_list.is_followed(&tangle)
            && store.read_graph(&tangle, Graph::is_identity_log)?
        {
            return self.feed_list.unfollow(&mut self.context, now, tangle);
        }
        let unknown_identity_posts = store.read_graph(&tangle, |graph| {
            let mut posts = graph.iterate_control_posts(range).peekable();
            posts.peek().filter(|_| graph.is_feed())?;
            let posts = posts.filter(|post| post.tangle() == identity.id && !identity.log.contains(&post.id()));
            Some(Vec::from_iter(posts.cloned()))
        })?;
        let Some(unknown_identity_posts) = unknown_identity_posts else { return Ok(()) };
        if !unknown_identity_posts.is_empty() {
            store.insert_verified(identity.id, unknown_identity_posts, IMPORT_SOURCE)?;
            self.context.refresh_identity()?;
            self.propagate_changes(now);
        }
        self.subscriptions.retry_refused_tangle(now, tangle);
        if self.is_tangle_followed(&tangle) {
            self.access.notices.handle_control_posts(&mut self.context, now, tangle)?;
        }
        self.invites.handle_control_posts(&mut self.context, tangle)
    }
}
