//! Routes what comes from the gateway, and sends what the components have for it.

use tangle_core::{Receipt, TangleId};
use tangle_sync::{ChannelMessage, ControlMessage, EngineEvent, Frame, FrameError, Io, Time, admit_all};

use crate::Result;
use crate::node::DeviceNode;
use crate::node::access::undelivered;
use crate::node::audit::Finding;
use crate::node::feed_list::record_deleted_feed;
use crate::node::gateway::GatewayEvent;
use crate::node::invite::Route;

impl DeviceNode {
    pub(super) fn flush_gateway(&mut self, now: Time, io: &mut dyn Io) {
        let is_waiting = self.subscriptions.awaits_gateway()
            || self.outbox.list_tangles().any(|tangle| self.subscriptions.expects_receipts(tangle));
        self.gateway.progress.update_awaited_posts(&self.outbox, &self.subscriptions);
        self.gateway.record_link_progress(io, (&self.context.engine, &self.subscriptions), is_waiting);
        self.gateway.flush(&mut self.context, now, io, is_waiting);
        let connection = self.gateway.get_trusted_connection();
        let receipt_connection = connection.filter(|_| !self.gateway.is_provisional());
        // The audit stays out of the first flight.
        let is_answered = self.subscriptions.is_synced(&self.context.identity.id);
        for finding in self.audit.flush(&mut self.context, now, io, receipt_connection.filter(|_| is_answered)) {
            match finding {
                Finding::LacksPosts(tangle) => {
                    // A channel that is open for another reason reports no delivery again.
                    if self.subscriptions.is_delivered(&self.context.engine, &tangle) {
                        self.audit.finish_upload(tangle);
                    }
                    self.update_subscription(tangle)
                }
                Finding::Answered => self.eviction.resume_steps(),
                Finding::Deletable(feed) => {
                    // A peer's channel can outlast the delivery of the own posts, and would postpone the deletion.
                    let mut channels = self.context.engine.list_channels(&feed).into_iter();
                    if !channels.any(|channel| self.gateway.is_session(channel.connection)) {
                        self.context.engine.close_tangle(io, &feed, tangle_sync::CloseReason::NotFollowed);
                    }
                    let audited_count = self.get_store().get_committed_log(&feed).len();
                    self.run_step(now, feed, "delete a feed", move |node, _| {
                        node.delete_audited_feed(feed, audited_count)
                    })
                }
            }
        }
        self.subscriptions.set_receive_only(now, self.access.recovery.withholds_uploads(&self.context));
        self.subscriptions.flush(&mut self.context, now, io, connection.zip(self.gateway.get_salt()), &mut self.outbox);
        self.outbox.flush(&mut self.context, now, io, receipt_connection);
        self.flush_feed_discovery(now, io);
        self.access.deliveries.flush(
            &mut self.context,
            now,
            io,
            receipt_connection.zip(self.gateway.get_salt()),
            &self.outbox,
            &self.subscriptions,
        );
    }

    /// Deletes `feed` unless it has changed since three relays had all of its `audited_count` entries.
    pub(in crate::node) fn delete_audited_feed(&mut self, feed: TangleId, audited_count: u32) -> Result<()> {
        let is_unchanged = self.get_store().count_accepted_entries(&feed) == audited_count;
        // No receipt covers a stranded post, which is not an entry.
        let is_deletable = self.is_feed_deletable(&feed) && !self.outbox.has_unsaved_posts(&feed);
        if is_unchanged && is_deletable { self.delete_feed(feed) } else { Ok(()) }
    }

    /// A feed that is still in use, or has posts in retention, stays until the next audit.
    fn delete_feed(&mut self, feed: TangleId) -> Result<()> {
        if self.context.engine.list_channels(&feed).is_empty() && !self.get_store_mut().has_retained_bytes(&feed)? {
            let has_role = self.context.find_role(feed)?.is_some();
            self.drop_feed(feed)?;
            record_deleted_feed(self.get_store_mut(), &feed, has_role);
            self.outbox.handle_deletion(&mut self.context, feed);
            self.invites.handle_damage(&mut self.context, feed);
            self.purges.handle_renumbering(self.context.get_store_mut(), feed);
            self.inbox.forget_feed(&feed);
            self.delete_read_marker(&feed);
            self.search.erase_feed(self.context.engine.get_store_mut(), &feed);
            self.eviction.handle_deletion(self.context.get_store_mut(), &feed);
            self.context.delete_own_epochs(&feed);
            self.delete_download(feed);
            self.view = Default::default();
            self.update_subscription(feed);
        }
        Ok(())
    }

    pub(super) fn handle_gateway_events(&mut self) {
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

    pub(super) fn handle_gateway_frame(&mut self, now: Time, io: &mut dyn Io, frame: Result<Frame, FrameError>) {
        let was_provisional = self.gateway.is_provisional();
        let Self { context, gateway, subscriptions, outbox, .. } = self;
        match frame {
            Ok(Frame::Channel { channel, body }) => {
                let engine = &mut context.engine;
                let kind = engine.get_tangle(channel).and_then(|tangle| {
                    let message = ChannelMessage::decode(&body).ok()?;
                    gateway.progress.classify_message((engine, outbox, subscriptions), (tangle, channel), &message)
                });
                engine.handle_message(io, channel, &body, &mut admit_all);
                if let Some(kind) = kind.filter(|_| engine.get_tangle(channel).is_some()) {
                    gateway.record_progress(kind);
                }
            }
            Ok(Frame::Control(message)) => match gateway.handle_message(context, now, io, message) {
                None => {}
                Some(ControlMessage::Homes(homes)) => self.access.deliveries.handle_homes(homes),
                Some(ControlMessage::AuthorFeeds { feeds, relay_count }) => {
                    self.handle_author_feeds(now, &feeds, relay_count)
                }
                Some(ControlMessage::Grants { feed, grants }) => {
                    self.invites.joins.handle_grants(&self.context, feed, grants)
                }
                Some(ControlMessage::AnswerLease(id)) => self.key_repair.handle_lease(id),
                Some(ControlMessage::ReceiptsOutdated) => {
                    self.audit.restart();
                    self.invites.handle_home_loss();
                }
                Some(ControlMessage::Receipt(receipt)) => {
                    self.handle_receipt(now, &receipt);
                    self.call_peers(now, io, |peers, scope| peers.handle_gateway_receipt(scope, &receipt));
                }
                Some(ControlMessage::MailboxMessage { mailbox, message })
                    if self.read_state.watches_mailbox(&mailbox) =>
                {
                    self.handle_read_state_message(now, &mailbox, &message)
                }
                Some(ControlMessage::MailboxMessage { mailbox, message })
                    if self.registrar.watches_mailbox(&mailbox) =>
                {
                    self.registrar.handle_message(&mut self.context, io, &message)
                }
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
        if was_provisional && !self.gateway.is_provisional() && self.gateway.is_connected() {
            // The device has ignored any `is_current` that came before the roster, and the relay does not repeat it.
            self.subscriptions.reopen_channels(now);
        }
    }

    /// Applies a receipt from the network if a relay of the roster signed it.
    pub(in crate::node) fn handle_receipt(&mut self, now: Time, receipt: &Receipt) {
        if !self.outbox.is_awaited(receipt)
            && !self.audit.is_awaited(receipt)
            && !self.stranded_uploads.is_awaited(receipt)
            && !self.access.deliveries.is_awaited(receipt)
            && !self.invites.get_confirmations_mut().is_awaited(receipt)
        {
            return;
        }
        let Some(coverage) = receipt.verify_coverage().filter(|_| self.gateway.is_in_roster(&receipt.relay_key)) else {
            return tracing::warn!(relay = %receipt.relay_key, "ignoring a receipt that no relay of the roster signed");
        };
        self.audit.handle_receipt(receipt, coverage);
        self.stranded_uploads.handle_receipt(receipt, coverage);
        self.invites.get_confirmations_mut().handle_receipt(receipt);
        self.access.deliveries.handle_receipt(receipt);
        if let Some(tangle) = self.outbox.find_receipted_tangle(receipt).filter(|_| self.has_room_for_steps()) {
            let receipt = receipt.clone();
            self.run_step(now, tangle, "apply a receipt", move |node, now| {
                node.outbox.discard_removed_signers(&mut node.context, (tangle, &receipt), |key| {
                    node.gateway.is_in_roster(key)
                });
                let first_index = node.outbox.get_range(&tangle).start;
                let is_synced = |tangle: &_| node.subscriptions.is_synced(tangle);
                if node.outbox.handle_receipt(&mut node.context, now, &receipt, coverage, is_synced)? {
                    node.context.record_change();
                    if node.gateway.progress.is_post_awaited(&tangle, first_index)
                        && !node.outbox.get_range(&tangle).contains(&first_index)
                    {
                        node.gateway.record_saved_post(node.subscriptions.awaits_gateway());
                    }
                }
                Ok(())
            });
        }
    }

    pub(super) fn handle_gateway_channel_event(&mut self, now: Time, event: &EngineEvent) {
        let event = match *event {
            EngineEvent::Synced { channel, tangle, mut status }
                if self.gateway.is_provisional() || self.gateway.has_older_roster() =>
            {
                status.is_current = false;
                &EngineEvent::Synced { channel, tangle, status }
            }
            _ => event,
        };
        self.access.deliveries.handle_channel_event(&mut self.context, event);
        let Some(tangle) = self.subscriptions.handle_event(self.context.get_store(), now, event) else { return };
        self.peers.handle_gateway_channel_change(tangle);
        self.repeat_last_revocation(now, event);
        if matches!(event, EngineEvent::Delivered { .. }) {
            self.outbox.handle_delivery(tangle);
            undelivered::record_delivery(self.context.get_store_mut(), &tangle);
        }
        match *event {
            EngineEvent::Synced { channel, tangle, status } => {
                let has_stranded_posts = || self.outbox.list_tangles_with_held_posts().any(|other| other == tangle);
                if status.access != tangle_sync::Access::Full && has_stranded_posts() {
                    self.stranded_uploads.start_upload(tangle, channel);
                }
                self.access.notices.handle_synced(&self.context, tangle);
                self.access.conversions.schedule_review(tangle);
                self.advance_cascades(now);
                self.lift_orphaned_bans(&tangle);
                if tangle == self.context.identity.id {
                    self.run_step(now, tangle, "complete the recovery", move |node, now| {
                        node.access.recovery.handle_synced_log(&mut node.context, now, status.is_current)
                    });
                }
            }
            EngineEvent::Refused { tangle, .. } => self.access.notices.handle_successor_answer(&tangle),
            EngineEvent::Delivered { tangle, .. } if self.audit.finish_upload(tangle) => {
                self.eviction.resume_steps();
                self.update_subscription(tangle)
            }
            _ => {}
        }
    }
}
