//! The state of the device and of its feeds, as users see it.

use std::time::Duration;

use tangle_core::{PostId, TangleId};
use tangle_sync::{KeyStatus, Time};

use super::DeviceNode;
use crate::{AccessWarning, DeliveryProblem, DeliveryProblemCause, FeedStatus, Result, Status, TransferProgress};

impl DeviceNode {
    /// The node has no sockets, so it leaves `bytes_sent` and `bytes_received` at 0.
    pub fn get_status(&self) -> Status {
        let own_tangles = self.feed_list.lists.iter().chain([&self.context.identity.id]);
        let refilling_count = self.iterate_refilling_feeds().filter(|feed| self.subscriptions.is_current(feed)).count();
        let stale_feed_count = match self.get_store().get_write_error() {
            Some(_) => usize::MAX,
            None => (self.subscriptions.get_stale_count() + refilling_count)
                .saturating_sub(own_tangles.filter(|tangle| !self.is_tangle_current(tangle)).count()),
        };
        let mut access_warnings = self.access.list_warnings(&self.context, &self.feed_list);
        if self.key_repair.needs_phrase() && !access_warnings.contains(&AccessWarning::IncompleteRecovery) {
            access_warnings.push(AccessWarning::IncompleteRecovery);
        }
        access_warnings.extend(self.list_epoch_warnings());
        Status {
            identity: self.context.identity.id,
            key: self.context.key,
            level: self.context.identity.get_level(),
            name: self.context.identity.name.clone(),
            personal_feed: self.context.identity.personal_feed,
            contact: self.context.identity.contact.clone(),
            peer_ticket: self.get_peer_ticket(),
            network: self.gateway.get_network_ticket().map(|ticket| ticket.to_string()),
            is_revoked: self.context.identity.is_revoked(),
            is_online: self.gateway.is_online,
            is_background: self.gateway.is_background,
            is_connected: self.gateway.is_connected(),
            is_relay_expected: self.is_relay_expected(),
            is_current: self.is_current(),
            relay_address: self.gateway.get_connected_address().map(str::to_owned),
            is_relay_provisional: self.gateway.is_provisional(),
            relay_refusal: self
                .gateway
                .describe_revocation_wait()
                .or_else(|| self.gateway.describe_older_roster())
                .or_else(|| Some(self.gateway.get_refusal().or(self.subscriptions.find_block())?.reason.clone())),
            local_peer_count: self.peers.list_live_connections().count(),
            feed_count: self.feed_list.followed.len(),
            current_feed_count: self.feed_list.followed.len().saturating_sub(stale_feed_count),
            received_post_count: self.commits.received_post_count,
            progress_count: self.gateway.progress.download_step_count + self.gateway.progress.upload_step_count,
            unsaved_count: self.outbox.get_unsaved_count(),
            peer_copy_count: self.outbox.get_peer_copy_count(),
            access_warnings,
            delivery_problem: self.find_delivery_problem(),
            clock_offset_ms: self.context.clock.get_offset_ms(),
            bytes_sent: 0,
            bytes_received: 0,
        }
    }

    /// Returns the progress of the catch-up with the relays. It has one round, whose target is each feed's `Synced`.
    pub fn get_download_progress(&self) -> TransferProgress {
        let step_count = self.gateway.progress.download_step_count;
        TransferProgress { round: 0, step_count, is_idle: self.is_current(), extends_target: false }
    }

    /// Returns the progress of the uploads to the relays. Later own posts extend a wait only on a current device without
    /// refused posts, so that they conceal no stall.
    pub fn get_upload_progress(&self) -> TransferProgress {
        let (round, step_count) = (self.gateway.progress.upload_round, self.gateway.progress.upload_step_count);
        let is_idle = self.outbox.get_unsaved_count() == 0 && !self.is_uploading();
        let expects_receipts = self.outbox.list_tangles().all(|tangle| self.subscriptions.expects_receipts(tangle));
        TransferProgress { round, step_count, is_idle, extends_target: self.is_current() && expects_receipts }
    }

    /// Returns the progress of the exchange with the devices on the local network. A round in which a channel opens or
    /// files move extends a wait.
    pub fn poll_local_progress(&mut self) -> TransferProgress {
        self.peers.poll_exchange(&self.context.engine)
    }

    /// Returns the error if a connection to another device has recently failed for its protocol version.
    pub fn find_peer_version_error(&self, now: Time) -> Option<String> {
        const REPORT_DURATION: Duration = Duration::from_secs(60);
        let (time, error) = self.peers.version_mismatch.as_ref()?;
        (now.monotonic < *time + REPORT_DURATION).then(|| error.clone())
    }

    /// Returns the sequence number of the latest local transfer that lost its connection and has not resumed, or 0.
    pub fn get_peer_interruption_number(&self) -> u64 {
        self.peers.get_interruption_number()
    }

    /// Tells whether a relay or another device has an open channel for `feed`.
    pub fn has_feed_channel(&self, feed: &tangle_core::TangleId) -> bool {
        !self.context.engine.list_channels(feed).is_empty()
    }

    /// Returns the person's display name.
    pub fn get_display_name(&self) -> Option<&str> {
        self.context.identity.name.as_deref()
    }

    /// Tells whether this device has learned that its key is revoked.
    pub fn is_revoked(&self) -> bool {
        self.context.identity.is_revoked()
    }

    /// Returns why the latest attempt to reach a relay failed, until one succeeds.
    pub fn get_relay_error(&self) -> Option<&str> {
        self.gateway.get_last_error()
    }

    /// Counts the posts of `feed` that this device signed and that are not saved.
    pub fn count_unsaved_posts(&self, feed: &TangleId) -> u64 {
        self.outbox.get_tangle_unsaved_count(feed)
    }

    /// Tells whether at least one relay has signed for each of this device's posts in the identity log.
    pub fn has_identity_receipts(&mut self) -> Result<bool> {
        let identity = self.get_identity();
        let indexes = self.outbox.list_unsaved_indexes(&identity, u32::MAX, usize::MAX).unwrap_or_default();
        let ids = self.get_store_mut().read_uncommitted_graph(&identity, |graph| {
            Vec::from_iter(indexes.iter().filter(|&&index| index < graph.len()).map(|&index| graph.get_id(index)))
        })?;
        Ok(ids.iter().all(|id| self.get_own_post_state(&identity, id).is_none_or(|state| state.receipt_count > 0)))
    }

    pub fn list_feeds(&mut self) -> Result<Vec<FeedStatus>> {
        self.list_followed_feeds().into_iter().map(|feed| self.get_feed(feed)).collect()
    }

    /// The counts and the digest cover the posts that are on disk.
    pub fn get_feed(&mut self, feed: TangleId) -> Result<FeedStatus> {
        self.check_followed(&feed)?;
        let (identity, is_current) = (self.context.identity.id, self.is_tangle_current(&feed));
        let unsaved_count = self.outbox.get_tangle_unsaved_count(&feed);
        let name = self.find_feed_name(feed)?.or_else(|| self.invites.get_invited_feed_name(&feed));
        let status = self.get_store_mut().read_graph(&feed, |graph| {
            let (root, role) = (graph.get_root().filter(|_| graph.is_feed()), graph.get_role(&identity));
            let revocation = graph.find_role_revocation(&identity).filter(|_| role.is_none());
            FeedStatus {
                id: feed,
                name,
                is_public: root.map(|_| graph.is_public()),
                format: root.map(|root| root.format()),
                owner: root.map(|root| root.identity()),
                role,
                is_removed: revocation.is_some_and(|index| graph.get_author(index).0 != identity),
                post_count: graph.get_content_count().into(),
                held_count: graph.get_held_count() as u64,
                head_count: graph.get_head_count() as u64,
                digest: PostId::from_bytes(graph.get_checkpoint(graph.len()).digest).to_string(),
                is_current,
                unsaved_count,
            }
        })?;
        Ok(status)
    }

    fn find_delivery_problem(&self) -> Option<DeliveryProblem> {
        use DeliveryProblemCause::*;
        let since_ms = self
            .outbox
            .get_oldest_timestamp()
            .or(self.commits.write_failure_ms)
            .or(self.outbox.get_read_error().map(|_| 0))?;
        let gateway = &self.gateway;
        let refusal = self.outbox.list_tangles().find_map(|tangle| self.subscriptions.get_refusal(tangle));
        let (cause, message) = if let Some(error) = self.get_store().get_write_error() {
            (StorageFailed, format!("the disk cannot be written ({error}); free some space or repair it"))
        } else if let Some(error) = self.outbox.get_read_error() {
            (StorageFailed, format!("the disk cannot be read ({error}); repair it"))
        } else if gateway.network.is_none() {
            (
                NoNetwork,
                "this device has no relay network; join one with an invite or its ticket, or sync directly".into(),
            )
        } else if !gateway.is_online {
            (Offline, "this device is set to offline; set it online, or sync directly".into())
        } else if let Some(refusal) = refusal {
            (Refused, format!("a relay refused the posts ({}); they are kept and offered again", refusal.reason))
        } else if gateway.get_key_status() == Some(KeyStatus::Unknown) {
            (Refused, "the relays do not accept this device's key; pair or recover the device again".into())
        } else if let Some(refusal) = gateway.get_refusal() {
            (Refused, format!("a relay refused this device: {}", refusal.reason))
        } else if !gateway.is_connected() {
            let error = self.get_relay_error()?;
            (RelaysUnreachable, format!("no relay is reachable ({error}); check the connection, or ask the operator"))
        } else if gateway.is_provisional() {
            (RelaysUnreachable, "only a provisional relay is reachable; it forwards posts, and cannot save them".into())
        } else if self.outbox.list_tangles_with_held_posts().any(|tangle| self.is_tangle_current(&tangle)) {
            (
                StorageFailed,
                "damage took one of their ancestors, which no relay has sent; a repair offers them as drafts".into(),
            )
        } else if let Some(id) = self.outbox.find_incomplete_message() {
            let cause = format!("this device has lost a text or a file of post {id}, which no relay has confirmed");
            (StorageFailed, format!("{cause}; delete that post, and publish it again"))
        } else if gateway.is_stalled() {
            (
                TooFewReceipts,
                "fewer than two relays have confirmed the posts; ask the operator to check the relays".into(),
            )
        } else {
            return None;
        };
        Some(DeliveryProblem { since_ms, cause, message })
    }
}
