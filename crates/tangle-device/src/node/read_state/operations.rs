//! The node's operations on the read state, and its routing.

use tangle_core::{Graph, IdPrefix, IdentityId, Kind, TangleId};
use tangle_sync::{Io, MailboxId, Time};

use super::records::FeedRecord;
use super::{FeedEntry, ReadMarker, RelayLink, find_feed};
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Mutes or unmutes `feed` on all of the person's devices.
    pub fn set_muted(&mut self, feed: TangleId, is_muted: bool) -> Result<()> {
        self.check_followed(&feed)?;
        let record = FeedRecord::load(self.get_store(), &feed.get_prefix());
        if record.is_muted() != is_muted {
            let record = FeedRecord { mute_count: record.mute_count + 1, ..record };
            self.read_state.store_own_change(&mut self.context, feed.get_prefix(), record);
        }
        Ok(())
    }

    pub fn is_muted(&self, feed: &TangleId) -> bool {
        FeedRecord::load(self.get_store(), &feed.get_prefix()).is_muted()
    }

    /// Tells whether the relays have this device's read markers and muting, and have had time to send those of the others.
    pub fn is_read_state_exchanged(&self) -> bool {
        self.read_state.is_exchanged()
    }

    /// Tells whether the messages of the present mailbox may still be on their way. A revocation would replace that mailbox.
    pub(in crate::node) fn is_loading_read_state(&self, now: Time) -> bool {
        self.read_state.key.is_some()
            && !self.gateway.is_background
            && self.gateway.get_trusted_connection().is_some()
            && self.read_state.exchange.as_ref().is_none_or(|exchange| !exchange.is_loaded(now))
    }

    /// Returns the marker of `feed` without opening its graph. It may lack what [`Self::load_read_marker`] adds.
    pub(crate) fn get_stored_read_marker(&self, feed: &TangleId) -> ReadMarker {
        FeedRecord::load(self.get_store(), &feed.get_prefix()).marker
    }

    /// Returns the marker of `feed` for its committed log.
    pub(crate) fn load_read_marker(&mut self, feed: TangleId) -> Result<ReadMarker> {
        self.update_read_marker(feed, |_| None)
    }

    /// Marks the log prefix whose length `select_count` gives, on all of the person's devices, and returns the marker.
    /// It writes nothing for a prefix without an unread message by someone else.
    pub(crate) fn update_read_marker(
        &mut self,
        feed: TangleId,
        select_count: impl Fn(&Graph) -> Option<u32>,
    ) -> Result<ReadMarker> {
        let (identity, legacy_key) = (self.get_identity(), build_legacy_key(&feed));
        let legacy_count = self.get_store().get_value(&legacy_key).and_then(|bytes| bytes.try_into().ok());
        let legacy_count = legacy_count.map(u32::from_le_bytes);
        let (previous, is_synced) =
            (FeedRecord::load(self.get_store(), &feed.get_prefix()), self.is_tangle_synced(&feed));
        let held_heads = self.read_state.held_heads.list_heads(self.get_store(), &feed.get_prefix());
        let (marker, is_own_change, remaining_heads) = self.get_store_mut().read_graph(&feed, |graph| {
            let mut marker = previous.marker.clone();
            let joins = list_joins(graph, &identity);
            // Resolving every head of every feed would delay the pages of a download. It is repeated after the sync.
            if is_synced || !held_heads.is_empty() || !marker.precedes_unread_messages(graph, &joins) {
                marker.resolve_heads(graph);
                marker.mark_pasts(graph, joins);
            }
            let remaining_heads =
                if held_heads.is_empty() { Vec::new() } else { marker.mark_found_heads(graph, &held_heads) };
            let count = select_count(graph).max(legacy_count).map_or(0, |count| count.min(graph.len()));
            let mut ranges = marker.list_unread_ranges(count).into_iter();
            let is_own_change = ranges.any(|range| graph.count_content_by_others(&identity, range) > 0);
            marker.mark_prefix(graph, if is_own_change { count } else { 0 });
            (marker, is_own_change, remaining_heads)
        })?;
        let (prefix, record) = (feed.get_prefix(), FeedRecord { marker, ..previous.clone() });
        let has_found_heads = remaining_heads != held_heads;
        if has_found_heads {
            self.read_state.held_heads.store_heads(self.context.get_store_mut(), prefix, remaining_heads);
        }
        if is_own_change || has_found_heads {
            self.read_state.store_own_change(&mut self.context, prefix, record.clone());
        } else if record != previous {
            // Passing on only what has grown keeps the direct peers from sending each other old heads without end.
            let has_grown = record.marker.get_read_count() > previous.marker.get_read_count();
            self.read_state.changed_feeds.extend(has_grown.then_some(prefix));
            self.read_state.store_record(&mut self.context, prefix, &record);
        }
        if legacy_count.is_some() {
            self.get_store_mut().delete_value(&legacy_key);
        }
        Ok(record.marker)
    }

    /// Follows the deletion of the copy of `feed`. Unless the person has left it, its marks and its muting stay.
    pub(crate) fn delete_read_state(&mut self, feed: &TangleId) {
        self.get_store_mut().delete_value(&build_legacy_key(feed));
        if let Some(mut record) = FeedRecord::find(self.get_store(), &feed.get_prefix())
            && !self.feed_list.is_left(feed)
        {
            record.marker.discard_indexes();
            return record.store(self.get_store_mut(), &feed.get_prefix());
        }
        FeedRecord::delete(self.get_store_mut(), &feed.get_prefix());
        self.read_state.held_heads.store_heads(self.context.get_store_mut(), feed.get_prefix(), Vec::new());
        self.read_state.feeds.remove(&feed.get_prefix());
    }

    /// After the first download of a public feed, marks the posts from before the person followed it.
    pub(in crate::node) fn mark_public_history(&mut self, now: Time, feed: TangleId) -> Result<()> {
        if !self.is_feed_followed(&feed)
            || FeedRecord::find(self.get_store(), &feed.get_prefix()).is_some_and(|record| record.marker.has_heads())
            || !self.get_store_mut().read_graph(&feed, Graph::is_public)?
        {
            return Ok(());
        }
        // A member follows the successor of a converted feed only once the device is online.
        let predecessor = self.get_store_mut().read_graph(&feed, Graph::get_predecessor)?;
        let first_feed = predecessor.filter(|predecessor| self.is_feed_followed(predecessor)).unwrap_or(feed);
        let follow_ms = self.feed_list.find_follow_time(&mut self.context, &first_feed)?;
        let follow_ms = follow_ms.unwrap_or(self.context.clock.get_time_ms(now));
        let (prefix, mut record) = (feed.get_prefix(), FeedRecord::load(self.get_store(), &feed.get_prefix()));
        record.marker = self.get_store_mut().read_graph(&feed, |graph| {
            let mut marker = record.marker.clone();
            marker.mark_history(graph, follow_ms);
            marker
        })?;
        self.read_state.store_own_change(&mut self.context, prefix, record);
        Ok(())
    }

    pub(in crate::node) fn handle_read_state_message(&mut self, now: Time, mailbox: &MailboxId, message: &[u8]) {
        let feeds = self.read_state.handle_message(&mut self.context, now, mailbox, message);
        self.resolve_read_markers(now, &feeds);
    }

    pub(in crate::node) fn handle_peer_read_state(&mut self, now: Time, entries: &[FeedEntry]) {
        let feeds = self.read_state.merge_entries(&mut self.context, now, entries);
        self.resolve_read_markers(now, &feeds);
    }

    /// Heads that are still pending afterwards are resolved when the marker is next used.
    fn resolve_read_markers(&mut self, now: Time, feeds: &[IdPrefix]) {
        for feed in Vec::from_iter(feeds.iter().filter_map(|prefix| find_feed(&self.feed_list.followed, prefix))) {
            if self.has_room_for_steps() && self.get_store().contains_tangle(&feed) {
                self.run_step(now, feed, "move a read marker", move |node, _| node.load_read_marker(feed).map(drop));
            }
        }
    }

    /// Looks the held heads up in the logs that have grown, since the person's other devices may lack them.
    fn resolve_held_heads(&mut self, now: Time) {
        let find_due_feed = |(prefix, checked_count): (&IdPrefix, &u32)| {
            let feed = find_feed(&self.feed_list.followed, prefix).filter(|feed| !self.is_downloading(feed))?;
            let entry_count = self.get_store().get_committed_log(&feed).len();
            (entry_count != *checked_count).then_some((*prefix, entry_count))
        };
        let due_feeds = Vec::from_iter(self.read_state.held_heads.checked_counts.iter().filter_map(find_due_feed));
        for (prefix, entry_count) in due_feeds {
            self.read_state.held_heads.checked_counts.insert(prefix, entry_count);
            self.resolve_read_markers(now, &[prefix]);
        }
    }

    pub(in crate::node) fn flush_read_state(&mut self, now: Time, io: &mut dyn Io) {
        self.read_state.update_key(&mut self.context, now);
        self.resolve_held_heads(now);
        let Self { context, read_state, feed_list, gateway, subscriptions, peers, .. } = self;
        // The mailbox stays out of the first flight, and a revocation may have replaced it.
        let connection = gateway.get_trusted_connection().filter(|connection| {
            subscriptions.is_synced(&context.identity.id)
                || read_state.exchange.as_ref().is_some_and(|exchange| exchange.connection == *connection)
        });
        let (round_trip, is_background) = (gateway.get_round_trip(), gateway.is_background);
        let link = connection.map(|connection| RelayLink { connection, round_trip, is_background });
        read_state.flush_mailbox(context, now, io, feed_list, link);
        for (connection, entries) in read_state.take_peer_messages(context, feed_list, peers.list_own_devices(context))
        {
            peers.send_read_state(io, connection, entries);
        }
    }
}

/// Lists the posts by which the person became a member of a members-only feed: the grants that follow no role of theirs.
fn list_joins(graph: &Graph, identity: &IdentityId) -> Vec<u32> {
    let mut changes = if graph.is_public() { Vec::new() } else { graph.list_role_changes(identity) };
    changes.retain(|&index| !graph.is_sparse_grant(index));
    let get_kind = |index: u32| graph.get_control_post(index).map(|post| post.kind());
    let is_join = |&index: &u32| {
        let earlier = Vec::from_iter(changes.iter().copied().filter(|&other| graph.is_in_past(other, index)));
        let is_removal = |&other: &u32| matches!(get_kind(other), Some(Kind::Revoke { kept_role: None, .. }));
        let is_last = |&other: &u32| !earlier.iter().any(|&later| graph.is_in_context(other, later));
        earlier.iter().filter(|other| is_last(other)).all(is_removal)
    };
    let grants = changes.iter().copied().filter(|&index| matches!(get_kind(index), Some(Kind::Grant { .. })));
    // An admin can grant one person any number of times.
    grants.rev().take(MAX_EXAMINED_GRANTS).filter(is_join).collect()
}

const MAX_EXAMINED_GRANTS: usize = 16;

/// Release 90e0eba8 stored the length of the log prefix that had been read, as a little-endian `u32`.
fn build_legacy_key(feed: &TangleId) -> Vec<u8> {
    [b"view/read/".as_slice(), &feed.0].concat()
}
