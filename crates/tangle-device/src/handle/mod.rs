//! The asynchronous handle of a running device.

mod access;
mod app_requests;
mod attachments;
mod changes;
#[cfg(unix)]
mod checks;
mod contacts;
mod conversion;
mod directory;
mod driver;
mod feeds;
mod keys;
mod moderation;
mod pending_identity;
mod platform;
#[cfg(unix)]
mod repair;
mod setup;
#[cfg(unix)]
mod transfer;
mod unfollows;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tangle_core::{IdentityId, NetworkTicket, PostId, PublicKey, TangleId};
use tangle_net::TrafficCounters;
use tangle_sync::Time;
use tokio::sync::watch;

pub use self::access::parse_contacts;
use self::driver::{Driver, run_blocking};
pub use self::pending_identity::PendingIdentity;
pub use self::platform::sleep;
#[cfg(not(unix))]
pub use self::platform::{FilePool, mount_file_pool};
#[cfg(unix)]
pub use self::repair::RepairRequest;
#[cfg(unix)]
pub use self::transfer::create_export_file;
use crate::error::{DiskError, log_failure};
use crate::limits::CATCH_UP_TIMEOUT;

use crate::{DeviceNode, Error, ErrorKind, Result, Status, SyncReport};

/// A running device. Clones share it. The methods need a Tokio runtime with timers; by default the device has its own threads.
///
/// A method that signs a post or changes a setting returns once that is on disk. While the store cannot write, it fails with
/// [`DiskError::WriteFailed`] and changes nothing. If the first failure follows its change, it fails with
/// [`DiskError::CommitPending`].
#[derive(Clone)]
pub struct Device(Arc<SharedState>);

struct SharedState {
    driver: Driver<DeviceNode>,
    identity: IdentityId,
    key: PublicKey,
    data_directory: PathBuf,
    listen_address: Option<SocketAddr>,
    counters: Arc<TrafficCounters>,
    stream_counter: Arc<()>,
    successors: crate::Successors,
}

impl Device {
    /// Commits pending writes, stops the device's threads and unlocks the data directory.
    #[cfg(unix)]
    pub async fn shutdown(&self) {
        let device = self.clone();
        let close = move || device.0.driver.stop().transpose()?.map_or(Ok(()), DeviceNode::close);
        log_failure("shut down cleanly", run_blocking(close).await);
    }

    pub fn get_identity(&self) -> IdentityId {
        self.0.identity
    }

    pub fn get_key(&self) -> PublicKey {
        self.0.key
    }

    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        self.0.listen_address
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.0.data_directory
    }

    /// Runs `operation` on the device's thread. It must not block. If it needs the disk, a job reads what is missing
    /// and `operation` is repeated, so it should read before it signs, and have no effect outside the node.
    pub async fn call<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut DeviceNode, Time) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let operation = |node: &mut DeviceNode, now| node.read_with_barrier(|node| operation(node, now));
        // A device whose writes fail still answers reads.
        let result = self.0.driver.call_and_wait(operation, |node, (_, barrier)| {
            Ok(barrier.is_none_or(|barrier| node.is_barrier_reached(barrier) || check_writes(node).is_err()))
        });
        Ok(result.await?.0)
    }

    /// Runs `operation` like [`Device::call`], once the store's queue of writes has room.
    #[cfg(unix)]
    async fn call_with_capacity<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut DeviceNode, Time) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        loop {
            self.wait_for_capacity().await?;
            match self.call(operation.clone()).await {
                Err(Error::Disk(DiskError::Busy)) => {}
                result => return result,
            }
        }
    }

    async fn wait_for_capacity(&self) -> Result<()> {
        self.0.driver.wait_for(|node| check_writes(node).map(|()| node.get_store().has_capacity().then_some(()))).await
    }

    /// Its strong count tells how many event streams are open.
    pub(crate) fn clone_stream_counter(&self) -> Arc<()> {
        self.0.stream_counter.clone()
    }

    /// Runs `observer` on the device's thread now and after each change, until it returns true or the device stops.
    pub(crate) fn observe_changes(&self, observer: impl FnMut(&mut DeviceNode) -> bool + Send + 'static) {
        self.0.driver.observe_changes(observer);
    }

    /// Runs `operation` like [`Device::call`], and returns once everything that it wrote is on disk. A refusal waits
    /// likewise for the revocation that may have caused it, so that later reads agree with it.
    ///
    /// The store retries a failed commit and cannot roll it back, so `operation` does not run while commits fail.
    pub async fn call_and_commit<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut DeviceNode, Time) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        self.continue_and_commit(|node, now| check_writes(node).and_then(|()| operation(node, now))).await
    }

    /// Like [`Device::call_and_commit`], for a later step of a call that has already changed something. It runs
    /// `operation` while commits fail too.
    async fn continue_and_commit<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut DeviceNode, Time) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let operation = |node: &mut DeviceNode, now| match operation(node, now) {
            Err(error) if error.get_kind() != ErrorKind::Forbidden => Err(error),
            result => Ok((result, node.request_barrier())),
        };
        let result = self.0.driver.call_and_wait(operation, |node, (result, barrier)| {
            if node.is_barrier_reached(*barrier) {
                return Ok(true);
            }
            check_writes(node).map(|()| false).map_err(|error| if result.is_ok() { mark_pending(error) } else { error })
        });
        result.await?.0
    }

    /// Runs the read-only `operation`, which sees only the posts that are on disk. Whenever it needs the disk, a job
    /// reads what is missing, and it is repeated.
    ///
    /// A post that has just stopped being held is in neither state until its commit, so [`ErrorKind::NotFound`] is checked
    /// again after that.
    pub async fn read_committed<T: Send + 'static>(
        &self,
        operation: impl Fn(&mut DeviceNode) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let read = move || {
            let operation = operation.clone();
            self.call(move |node, _| operation(node))
        };
        match read().await {
            Err(error) if error.get_kind() == ErrorKind::NotFound => match self.call_and_commit(|_, _| Ok(())).await {
                Ok(()) => read().await,
                Err(_) => Err(error),
            },
            result => result,
        }
    }

    /// Returns a receiver that changes after every commit, receipt and change of [`Status`]. It closes at shutdown.
    pub fn watch_changes(&self) -> watch::Receiver<u64> {
        self.0.driver.watch_changes()
    }

    /// Completes when the device has stopped, by [`Device::shutdown`] or by a failure.
    pub async fn wait_until_stopped(&self) {
        let _ = self.0.driver.wait_for(|_| Ok(None::<()>)).await;
    }

    /// Evaluates `condition` now and after each change, until it returns a value or `timeout` passes (`Ok(None)`).
    pub async fn wait_until<T: Send + 'static>(
        &self,
        timeout: Duration,
        condition: impl Fn(&mut DeviceNode) -> Result<Option<T>> + Send + Sync + 'static,
    ) -> Result<Option<T>> {
        self.0.driver.wait_until(timeout, condition).await
    }

    /// Returns whether the device became current within `timeout`. Returns at once if it is offline or has no network.
    pub async fn wait_until_current(&self, timeout: Duration) -> Result<bool> {
        self.call(|node, now| Ok(node.request_gateway_confirmation(now))).await?;
        self.wait_while(timeout, DeviceNode::uses_relays, |node| node.is_current() && !node.is_confirming_gateway())
            .await
    }

    /// Returns whether the own `post` of `feed` became saved within `timeout`.
    pub async fn wait_until_saved(&self, feed: TangleId, post: PostId, timeout: Duration) -> Result<bool> {
        Ok(self.wait_until_all_saved(feed, vec![post], timeout).await?.is_none())
    }

    /// Waits until each of the own `posts` is saved. After `timeout` it returns the last one that is not. A receipt for a
    /// post need not cover its ancestors.
    pub async fn wait_until_all_saved(
        &self,
        feed: TangleId,
        posts: Vec<PostId>,
        timeout: Duration,
    ) -> Result<Option<PostId>> {
        let posts = Arc::<[PostId]>::from(posts);
        let find_unsaved = move |node: &mut DeviceNode| {
            posts
                .iter()
                .copied()
                .rfind(|post| !node.get_own_post_state(&feed, post).is_some_and(|state| state.is_saved))
        };
        let find_last_unsaved = find_unsaved.clone();
        if self.wait_while(timeout, |_| true, move |node| find_unsaved(node).is_none()).await? {
            return Ok(None);
        }
        self.call(move |node, _| Ok(find_last_unsaved(node))).await
    }

    /// Returns whether `condition` came to hold before `timeout` passed and before `is_possible` ceased to hold.
    async fn wait_while(
        &self,
        timeout: Duration,
        is_possible: fn(&DeviceNode) -> bool,
        condition: impl Fn(&mut DeviceNode) -> bool + Send + Sync + 'static,
    ) -> Result<bool> {
        let condition =
            move |node: &mut DeviceNode| Ok(Some(condition(node)).filter(|holds| *holds || !is_possible(node)));
        Ok(self.wait_until(timeout, condition).await?.unwrap_or(false))
    }

    /// Waits for `condition` for as long as a relay may bring it about, up to [`CATCH_UP_TIMEOUT`].
    async fn catch_up(&self, condition: impl Fn(&mut DeviceNode) -> bool + Send + Sync + 'static) -> Result<bool> {
        self.wait_while(CATCH_UP_TIMEOUT, DeviceNode::is_catch_up_expected, condition).await
    }

    /// Makes `is_current` as reliable in the background as in the foreground. If the gateway has not answered for 5 s,
    /// this takes a round trip, or until the connection has timed out. The methods that return `is_current` call it.
    pub async fn confirm_gateway(&self) -> Result<()> {
        if let Some(timeout) = self.call(|node, now| Ok(node.request_gateway_confirmation(now))).await? {
            self.wait_while(timeout, |_| true, |node| !node.is_confirming_gateway()).await?;
        }
        Ok(())
    }

    pub async fn get_status(&self) -> Result<Status> {
        self.confirm_gateway().await?;
        let addresses = self.list_listen_addresses();
        let status = self.call(|node, _| {
            node.set_listen_addresses(addresses);
            Ok(node.get_status())
        });
        let (status, counters) = (status.await?, &self.0.counters);
        Ok(Status { bytes_sent: counters.get_bytes_sent(), bytes_received: counters.get_bytes_received(), ..status })
    }

    /// Opens or closes the relay connection. Direct sync keeps working.
    pub async fn set_online(&self, is_online: bool) -> Result<()> {
        self.call(move |node, now| {
            node.set_online(now, is_online);
            Ok(())
        })
        .await
    }

    /// In the background the device sends few packets, gets live posts within 5 s, and may take 120 s to notice
    /// a dead relay, unless its status is read. After the return to the foreground it is current again in one round trip.
    pub async fn set_background(&self, is_background: bool) -> Result<()> {
        self.call(move |node, now| {
            node.set_background(now, is_background);
            Ok(())
        })
        .await
    }

    /// Gives the device a relay network, or new addresses for the one that it has.
    pub async fn set_network(&self, network: NetworkTicket) -> Result<()> {
        self.call_and_commit(|node, _| node.check_may_join_network().and_then(|()| node.set_network(network))).await
    }

    pub async fn set_display_name(&self, name: String) -> Result<PostId> {
        self.call_and_commit(move |node, now| node.set_display_name(now, &name)).await
    }

    /// Syncs with the device of `peer_ticket`, and returns once both have committed.
    ///
    /// After a recovery without a network, it then fails if feeds need [`Device::sync_with_phrase`].
    pub async fn sync_with_peer(&self, peer_ticket: &str) -> Result<SyncReport> {
        let report = self.run_direct_sync(peer_ticket).await?;
        self.call(move |node, _| node.check_feeds_opened().map(|()| report)).await
    }

    /// Like [`Device::sync_with_peer`], and opens the keys that are sealed to the recovery key. `phrase` is not stored.
    pub async fn sync_with_phrase(&self, peer_ticket: &str, phrase: &crate::RecoveryPhrase) -> Result<SyncReport> {
        // The second sync fetches the feeds of a feed list that only the phrase has opened.
        let (phrase, first_report) = (phrase.clone(), self.run_direct_sync(peer_ticket).await?);
        let result = match self.call_and_commit(move |node, now| node.apply_phrase(now, &phrase)).await {
            Err(error @ Error::Disk(DiskError::WriteFailed { .. })) => return Err(error),
            Ok(()) => self.sync_with_peer(peer_ticket).await,
            Err(error) => Err(error),
        };
        self.continue_and_commit(|node, _| {
            node.forget_phrase();
            Ok(())
        })
        .await?;
        result.map(|report| SyncReport {
            posts_sent: first_report.posts_sent + report.posts_sent,
            posts_received: first_report.posts_received + report.posts_received,
            bytes_sent: first_report.bytes_sent + report.bytes_sent,
            bytes_received: first_report.bytes_received + report.bytes_received,
            round_trips: first_report.round_trips + report.round_trips,
        })
    }

    async fn run_direct_sync(&self, peer_ticket: &str) -> Result<SyncReport> {
        let peer_ticket = peer_ticket.to_owned();
        let id = self.call(move |node, _| node.start_sync(&peer_ticket)).await?;
        self.0.driver.wait_for(move |node| node.take_sync_result(id).transpose()).await
    }

    /// The machine's addresses change as it moves between networks, so each ticket asks anew.
    fn list_listen_addresses(&self) -> Vec<String> {
        self.0.listen_address.map(platform::list_reachable_addresses).unwrap_or_default()
    }
}

fn check_writes(node: &DeviceNode) -> Result<()> {
    node.get_store()
        .get_write_error()
        .map_or(Ok(()), |error| Err(DiskError::WriteFailed { detail: error.to_owned() }.into()))
}

/// Converts the [`DiskError::WriteFailed`] of a call that has already changed something.
fn mark_pending(error: Error) -> Error {
    match error {
        Error::Disk(DiskError::WriteFailed { detail }) => DiskError::CommitPending { detail }.into(),
        error => error,
    }
}
