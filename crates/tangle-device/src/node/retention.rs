//! How long this device keeps the text of its person's deleted and removed posts.

use std::time::Duration;

use tangle_core::{PostId, TangleId};
use tangle_store::Store;
use tangle_store::limits::DEFAULT_RETENTION;
use tangle_sync::Time;

use super::DeviceNode;
use super::values::Setting;
use crate::view::CopyHolder;

const RETENTION: Setting<Duration> = Setting::new("retention/1");

/// The state of the fetches that precede a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RestoreProgress {
    /// Whether bytes are missing, and a relay or another device may be able to send them.
    pub is_pending: bool,
    /// Whether a request for them may be unanswered.
    pub is_transferring: bool,
    /// Changes whenever some arrive.
    pub supply_count: u64,
}

pub(super) fn load_retention(store: &mut Store) {
    if let Some(retention) = RETENTION.get(store) {
        store.set_retention(retention);
    }
}

impl DeviceNode {
    pub fn get_retention(&self) -> Duration {
        self.get_store().get_options().retention
    }

    /// Changes the period for which this device retains erased texts, also for those that it retains now.
    pub fn set_retention(&mut self, retention: Duration) {
        RETENTION.put(self.get_store_mut(), &retention);
        self.get_store_mut().set_retention(retention);
        self.deletion_checks.scan_time = Some(Duration::ZERO);
    }

    /// Lists where the text of a deleted or removed post remains, each with the period after which it is erased there.
    pub fn list_remaining_copies(&self) -> Vec<(CopyHolder, Option<Duration>)> {
        let relays = self.gateway.network.is_some().then_some((CopyHolder::Relays, Some(DEFAULT_RETENTION)));
        let others = [
            (CopyHolder::AuthorDevices, Some(self.get_retention())),
            (CopyHolder::OfflineDevices, None),
            (CopyHolder::EarlierExports, None),
        ];
        relays.into_iter().chain(others).collect()
    }

    /// Tells whether texts or parts of `feed` are on their way to or from a connected peer, as they are after a restore.
    /// The end of that counts as a change.
    pub fn is_transferring_bodies(&mut self, feed: &TangleId) -> bool {
        let is_transferring = self.context.engine.is_transferring_bodies(feed);
        self.commits.awaited_transfers.extend(is_transferring.then_some(*feed));
        is_transferring
    }

    /// Returns the state of the fetches that [`prepare_change`](Self::prepare_change) and
    /// [`prepare_undo`](Self::prepare_undo) have started for the ascending `posts`.
    pub fn get_restore_progress(&mut self, posts: &[(TangleId, PostId)]) -> RestoreProgress {
        let mut result = RestoreProgress::default();
        for posts in posts.chunk_by(|first, second| first.0 == second.0) {
            let feed = &posts[0].0;
            let progress =
                self.get_store().get_retained_progress(feed, |id| posts.binary_search(&(*feed, *id)).is_ok());
            result.supply_count += progress.supply_count;
            if progress.is_pending {
                let is_syncing = self.is_relay_expected() && self.subscriptions.is_syncing(feed);
                result.is_pending |= self.is_relay_expected() || self.has_feed_channel(feed);
                result.is_transferring |= is_syncing || self.is_transferring_bodies(feed);
            }
        }
        result
    }

    /// The time for which the device was off counts only once it is current, and so knows of any revocation that
    /// suspends an expiry.
    pub(super) fn update_retention_clocks(&mut self, now: Time) {
        if self.get_store().get_retention_timeout().is_some() {
            let clocks = self.context.clock.read_both_clocks(now).filter(|_| self.is_current());
            self.get_store_mut().set_clocks(clocks);
        } else {
            self.get_store_mut().set_clocks(None);
        }
    }
}
