//! Routes the driver's events to the components, and each component's outputs to those that depend on them.

mod gateway;
mod keys;
mod store;

use std::time::Duration;

use tangle_core::TangleId;
use tangle_store::StoreEvent;
use tangle_sync::{DisconnectReason, EngineEvent, Event, Frame, Io, MailboxId, Node, Time};

use super::DeviceNode;
use super::audit::Goal;
use super::context::IdentityChange;
use super::invite::{Connectivity, Route};
use super::peer::{PeerEvent, Peers, Scope, create_admission};
use super::subscriptions::Purpose;

impl Node for DeviceNode {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        let _guard = tangle_store::Store::forbid_blocking();
        match event {
            Event::Connected { connection, info } => {
                if !self.gateway.handle_connected(&mut self.context, now, io, connection, &info) {
                    self.call_peers(now, io, |peers, scope| peers.handle_connected(scope, connection, &info));
                }
            }
            Event::Frame { connection, frame } => match Frame::decode(connection, &frame) {
                frame if self.gateway.is_session(connection) => self.handle_gateway_frame(now, io, frame),
                frame if self.gateway.is_roster_check(connection) => {
                    self.gateway.handle_roster_check_frame(&mut self.context, now, frame)
                }
                frame => self.call_peers(now, io, |peers, scope| peers.handle_frame(scope, connection, frame)),
            },
            Event::Closed { connection, reason } => {
                self.context.record_change();
                // The peer may have closed right after the frames that complete a sync.
                self.handle_engine_events(now, io);
                if !self.gateway.handle_closed(&mut self.context, now, connection, &reason) {
                    if matches!(reason, DisconnectReason::VersionMismatch { .. }) {
                        self.peers.version_mismatch = Some((now.monotonic, reason.to_string()));
                    }
                    self.call_peers(now, io, |peers, scope| {
                        peers.handle_closed(scope, connection, &reason.to_string())
                    });
                }
            }
            Event::JobDone(result) => {
                self.context.engine.complete_job(io, result, &mut create_admission(self.context.identity.id));
                // A repair may have shortened a log, and no call before the next flush may find it current.
                self.handle_engine_events(now, io);
            }
            Event::Discovered { address } => self.peers.addresses.add_discovered(now, address),
            Event::Drained { .. } | Event::Silent { .. } => {}
        }
        self.handle_gateway_events();
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        let _guard = tangle_store::Store::forbid_blocking();
        self.context.clock.update_offset(self.context.engine.get_store_mut(), now);
        self.handle_engine_events(now, io);
        loop {
            self.commits.retry_failed_writes(self.context.get_store_mut(), now);
            self.repeat_failed_steps(now);
            self.damage_log.flush(&mut self.context, now);
            self.flush_keys(now, io);
            self.update_text_waits(now);
            self.feed_list.flush(&mut self.context, now);
            for feed in self.take_refollowed_feeds() {
                self.run_step(now, feed, "release withheld events", move |node, _| node.release_withheld_events(feed));
            }
            self.flush_access(now);
            crate::view::Purges::flush(self, now);
            self.enforce_blocks(now);
            self.request_resumptions(now);
            self.flush_rename(now);
            self.propagate_changes(now);
            self.flush_deletion_checks(now);
            self.flush_stranded_uploads(now, io);
            self.flush_gateway(now, io);
            let change_count = self.context.change_count;
            self.update_temporary_feeds(now);
            self.call_peers(now, io, Peers::flush);
            let has_lookups = self.flush_invites(now, io);
            if has_lookups || self.context.change_count != change_count {
                // The mailboxes come after the first flight, and their answers may need further channels.
                self.propagate_changes(now);
                self.flush_gateway(now, io);
            }
            self.propagate_changes(now);
            self.flush_read_state(now, io);
            self.flush_push(now, io);
            self.flush_eviction(now);
            self.flush_search(now);
            self.update_retention_clocks(now);
            if !self.parked_steps.is_empty() {
                self.get_store_mut().delay_commit();
            }
            self.context.engine.flush(now, io);
            if !self.handle_engine_events(now, io) && !self.advance_first_sync(now) {
                break;
            }
        }
        // The engine's flush has started the commit that a read needs, or will after the one in flight.
        self.context.has_uncommitted_read = false;
        self.finish_processed_tangles();
        self.commits.report_ended_work(&mut self.context);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.context.engine.get_next_timeout(),
            self.commits.get_next_timeout(),
            self.failed_steps.get_next_timeout(),
            self.feed_list.get_next_timeout(),
            self.access.get_next_timeout(),
            self.key_repair.get_next_timeout(),
            self.deferred_events.get_next_timeout(),
            self.text_waits.get_next_timeout(),
            self.gateway.get_next_timeout(),
            self.subscriptions.get_next_timeout(),
            self.outbox.get_next_timeout(),
            self.audit.get_next_timeout(),
            self.damage_log.retry_time,
            self.eviction.get_next_timeout(),
            self.deletion_checks.scan_time,
            self.stranded_uploads.step_time,
            self.peers.get_next_timeout(),
            self.invites.get_next_timeout(),
            self.read_state.get_next_timeout(),
            self.registrar.get_next_timeout(),
            self.search.get_next_timeout(),
            self.purges.get_next_timeout(),
            self.blocks.get_next_timeout(),
            self.resumptions.get_next_timeout(),
            self.first_sync.map(|first_sync| first_sync.deadline),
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
            let identity = self.context.identity.id;
            self.refresh_feed_list(now, identity);
            if change != IdentityChange::Other {
                self.access.notices.schedule_all_feeds(
                    &self.context,
                    now,
                    &self.feed_list,
                    change == IdentityChange::LocalRevocation,
                );
            }
            self.run_step(now, identity, "continue the recovery", |node, now| {
                node.access.recovery.handle_identity_change(&mut node.context, now)
            });
        }
        while let appends = self.get_store_mut().take_appends()
            && !appends.is_empty()
        {
            for (tangle, range) in appends {
                // If this is parked, the entries count as unsaved until the outbox has read them.
                tangle_store::Store::try_step(&mut self.context, |context| {
                    self.outbox.handle_append(context, tangle, range.clone())
                });
                self.process_appended_entries(now, tangle, range);
            }
            self.follow_signed_revocations(now);
        }
        while let Some(feed) = self.feed_list.local_follows.pop_first() {
            self.access.conversions.handle_local_follow(self.context.get_store_mut(), feed);
        }
        while let Some(tangle) = self.feed_list.poll_changed_tangle() {
            self.access.conversions.schedule_review(tangle);
            self.search.handle_following_change(tangle);
            self.update_withheld_feed(tangle, self.feed_list.unfollowed.contains(&tangle));
            if self.feed_list.is_followed(&tangle) {
                self.read_state.handle_follow(&mut self.context, now, tangle.get_prefix());
                self.rename.schedule_feed(self.context.get_store(), tangle);
            }
            let is_unfollowed = self.is_feed_evictable(&tangle);
            self.eviction.handle_following_change(self.context.get_store_mut(), tangle, is_unfollowed);
            self.invites.handle_following_change(&mut self.context, tangle);
            self.access.notices.schedule_if_unchecked(&self.context, tangle, now.monotonic);
            self.update_subscription(tangle);
        }
        self.access.notices.skip_left_feeds(&self.context, &self.feed_list);
        while let Some(tangle) =
            self.access.poll_changed_tangle().or_else(|| self.invites.joins.leaves.poll_changed_feed())
        {
            self.update_subscription(tangle);
        }
        while let Some(feed) = self.purges.poll_changed_feed() {
            self.update_subscription(feed);
        }
        while let Some(tangle) = self.outbox.poll_changed_tangle() {
            self.update_subscription(tangle);
            self.context.record_change();
        }
    }

    /// Tells whether the texts of `feed` are to be evicted because it is unfollowed.
    pub(in crate::node) fn is_feed_evictable(&self, feed: &TangleId) -> bool {
        // Without relays, this device may have the only other copy. A feed that was left is deleted instead.
        self.gateway.network.is_some() && !self.is_tangle_followed(feed) && !self.feed_list.is_left(feed)
    }

    fn is_feed_deletable(&self, feed: &TangleId) -> bool {
        self.feed_list.is_left(feed) || (self.full_disk.needs_deletion(feed) && self.is_feed_evictable(feed))
    }

    /// Starts or stops syncing `tangle`, after a change to any of the reasons for it.
    pub(in crate::node) fn update_subscription(&mut self, tangle: TangleId) {
        let has_unsaved_posts = self.outbox.has_unsaved_posts(&tangle);
        let is_followed = self.is_tangle_followed(&tangle);
        let is_deletable = self.is_feed_deletable(&tangle) && self.get_store().contains_tangle(&tangle);
        let goal = if is_deletable && !self.invites.joins.leaves.needs_feed(&tangle) {
            Some(Goal::Delete)
        } else {
            self.outbox.has_own_posts(&tangle).then_some(Goal::KeepOwnPostsSaved)
        };
        self.audit.set_goal(tangle, goal.filter(|_| !is_followed && !has_unsaved_posts));
        let purpose = if is_followed {
            Some(if self.feed_list.is_followed(&tangle) { Purpose::Feed } else { Purpose::Account })
        } else {
            let is_needed = has_unsaved_posts
                || self.audit.is_uploading(&tangle)
                || self.deletion_checks.is_syncing(&tangle)
                || self.access.needs_tangle(&tangle)
                || self.purges.contains_feed(&tangle) && !is_deletable && self.get_store().contains_tangle(&tangle)
                || self.context.has_unlinked_epoch(&tangle) && !self.context.identity.is_revoked()
                || self.invites.joins.leaves.needs_feed(&tangle)
                || self.invites.lookups.contains(&tangle);
            is_needed
                .then_some(Purpose::Temporary)
                .or_else(|| self.peers.needs_identity_log(&tangle).then_some(Purpose::KeyCheck))
        };
        if purpose.is_none() {
            if self.feed_list.unfollowed.contains(&tangle) && self.is_feed_evictable(&tangle) {
                // The store may have lacked the feed when it was unfollowed.
                self.eviction.start_sweep(self.context.get_store_mut(), tangle);
            }
            self.eviction.resume_sweep(self.context.get_store(), tangle);
        }
        self.subscriptions.set_purpose(tangle, purpose);
    }

    fn flush_access(&mut self, now: Time) {
        self.advance_conversions(now);
        self.advance_cascades(now);
        self.access.notices.post_due_notices(&mut self.context, now, &self.subscriptions);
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
        let has_write_failure = self.commits.write_failure_ms.is_some();
        let Self { context, feed_list, subscriptions, gateway, outbox, peers, .. } = self;
        let tangles = tangle_store::Store::list_parked_reads(context, |context| {
            call(peers, &mut Scope { context, feed_list, subscriptions, gateway, outbox, has_write_failure, now, io })
        });
        peers.parking.tangles.extend(tangles);
        while let Some(event) = self.peers.poll_event() {
            match event {
                PeerEvent::Deferral { tangle, is_deferred } => {
                    self.subscriptions.set_deferred(tangle, is_deferred);
                    self.access.deliveries.recheck_uploads();
                    self.context.record_change();
                }
                PeerEvent::KeyCheckChanged(identity) => {
                    self.update_subscription(identity);
                    self.context.record_change();
                }
                PeerEvent::FeedFound(feed) => self.run_step(now, feed, "follow a feed", move |node, now| {
                    let role = node.context.find_role(feed)?.filter(|_| !node.is_feed_followed(&feed));
                    role.map_or(Ok(()), |_| node.follow_feed(now, feed))
                }),
                PeerEvent::PostCopied { .. } | PeerEvent::CarriedReceipt { .. } | PeerEvent::FileNeeded { .. }
                    if !self.has_room_for_steps() => {}
                PeerEvent::PostCopied { tangle, post, has_files } => {
                    self.run_step(now, tangle, "record a peer's copy", move |node, _| {
                        node.outbox.handle_peer_copy(&mut node.context, (tangle, post), has_files)
                    })
                }
                PeerEvent::CarriedReceipt { tangle, receipt, coverage } => {
                    self.run_step(now, tangle, "apply a carried receipt", move |node, _| {
                        let is_in_roster = |key: &_| node.gateway.is_in_roster(key);
                        node.outbox.discard_removed_signers(&mut node.context, (tangle, &receipt), is_in_roster);
                        node.outbox.handle_carried_receipt(&mut node.context, tangle, &receipt, coverage)
                    })
                }
                PeerEvent::FileNeeded { tangle, post, parts } => {
                    self.run_step(now, tangle, "fetch a file for a peer", move |node, now| {
                        let index = node.get_store_mut().read_graph(&tangle, |graph| graph.get_index(&post))?;
                        let Some(index) = index else { return Ok(()) };
                        node.record_fetch(now, (tangle, post), vec![index]);
                        node.request_file_parts(now, tangle, index, parts.clone())
                    })
                }
                PeerEvent::ReadState(entries) => self.handle_peer_read_state(now, &entries),
                PeerEvent::MailboxMessage { connection, mailbox, message } => {
                    self.handle_mailbox_message(now, Route::Peer(connection), &mailbox, &message);
                }
            }
        }
    }

    /// Returns whether a subscription has started, ended or needs a new channel.
    fn flush_invites(&mut self, now: Time, io: &mut dyn Io) -> bool {
        let Self { context, gateway, subscriptions, peers, outbox, invites, feed_list, .. } = self;
        invites.flush(context, now, io, &Connectivity { gateway, subscriptions, peers, outbox }, feed_list);
        let (addresses, lookups) = (invites.take_addresses(), invites.lookups.take_changes(now));
        if !addresses.is_empty() {
            addresses.into_iter().for_each(|(address, end_time)| peers.pin_address(now, address, end_time));
            self.call_peers(now, io, Peers::flush);
        }
        lookups.iter().for_each(|&identity| self.update_subscription(identity));
        let feeds = std::mem::take(&mut self.invites.get_confirmations_mut().feeds_to_reopen);
        feeds.iter().for_each(|&feed| self.subscriptions.reopen_channel(feed));
        !lookups.is_empty() || !feeds.is_empty()
    }

    pub(in crate::node) fn handle_mailbox_message(
        &mut self,
        now: Time,
        route: Route,
        mailbox: &MailboxId,
        message: &[u8],
    ) {
        if !self.has_room_for_steps() {
            return;
        }
        let (mailbox, message) = (*mailbox, message.to_vec());
        self.run_step(now, self.context.identity.id, "handle a mailbox message", move |node, now| {
            let Self { context, gateway, subscriptions, peers, outbox, invites, .. } = node;
            invites.handle_message(
                context,
                now,
                &Connectivity { gateway, subscriptions, peers, outbox },
                route,
                &mailbox,
                &message,
            );
            Ok(())
        });
    }

    /// Returns whether there was an event.
    fn handle_engine_events(&mut self, now: Time, io: &mut dyn Io) -> bool {
        let mut has_events = false;
        self.handle_page_events();
        while let Some(event) = self.context.engine.poll_event() {
            has_events = true;
            self.context.record_change();
            match event {
                EngineEvent::Store(event) => {
                    if let StoreEvent::Committed { tangle, source, .. } = &event {
                        let is_local = *source == super::LOCAL_SOURCE;
                        self.call_peers(now, io, |peers, scope| peers.handle_commit(scope, tangle, is_local));
                        if let Some(channel) = self.context.engine.find_source_channel(*source)
                            && self.feed_list.is_followed(tangle)
                            && self.gateway.network.is_some()
                        {
                            self.peers.carry_forwarded_posts(self.context.get_store_mut(), *tangle, channel);
                        }
                    }
                    if let StoreEvent::PartsCommitted { tangle, index, concerns_readers, .. } = &event {
                        self.peers.record_file_progress(now, tangle);
                        if *concerns_readers {
                            self.call_peers(now, io, |peers, scope| peers.report_parts_commit(scope, *tangle, *index));
                        }
                    }
                    if let StoreEvent::Loaded { tangle } = &event
                        && !self.peers.parking.tangles.is_empty()
                    {
                        self.call_peers(now, io, |peers, scope| peers.handle_load(scope, tangle));
                    }
                    self.handle_store_event(now, event);
                }
                EngineEvent::Synced { channel, tangle, .. }
                | EngineEvent::Delivered { channel, tangle }
                | EngineEvent::Refused { channel, tangle, .. }
                | EngineEvent::Closed { channel, tangle, .. } => {
                    if let EngineEvent::Synced { status, .. } = event {
                        if status.access == tangle_sync::Access::Full {
                            self.finish_download(tangle, self.gateway.is_session(channel.connection));
                        }
                        self.run_step(now, tangle, "end the first download", move |node, now| {
                            node.end_first_download(&tangle);
                            node.mark_public_history(now, tangle)
                        });
                    }
                    if self.gateway.is_session(channel.connection) {
                        // A tangle is not current before the reactions to its posts have run.
                        self.run_step(now, tangle, "handle a channel's event", move |node, now| {
                            node.handle_gateway_channel_event(now, &event);
                            Ok(())
                        });
                    } else {
                        // The peer may have brought the earlier keys that the gateway's identity log lacks.
                        if matches!(event, EngineEvent::Synced { .. }) && self.access.recovery.is_incomplete() {
                            self.run_step(now, tangle, "complete the recovery", |node, now| {
                                if !node.subscriptions.is_synced(&node.context.identity.id) {
                                    return Ok(());
                                }
                                node.access.recovery.handle_synced_log(&mut node.context, now, false)
                            });
                        }
                        self.call_peers(now, io, |peers, scope| {
                            peers.handle_channel_event(scope, channel.connection, event)
                        });
                    }
                }
            }
        }
        has_events
    }
}
