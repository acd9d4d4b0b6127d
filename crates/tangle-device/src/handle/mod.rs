//! The asynchronous handle of a running device.
#![allow(unused_variables, clippy::todo)]

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use tangle_core::{IdentityId, KeyLevel, NetworkTicket, PostId, PublicKey, Role, TangleId};
use tangle_sync::Time;
use tokio::sync::watch;

use crate::*;

/// A running device. Clones share it. The methods need a Tokio runtime with timers; the device has its own threads.
#[derive(Clone)]
pub struct Device {}

impl Device {
    /// Creates an identity named `name`, its first device and its personal feed. Needs no connection.
    pub async fn create(
        data_directory: &Path,
        name: &str,
        network: Option<NetworkTicket>,
        options: DeviceOptions,
    ) -> Result<(Self, RecoveryPhrase)> {
        todo!()
    }
    /// Does what [`Device::create`] does, with keys derived from `seed`, as [`DeviceNode::create`] derives them.
    pub async fn create_from_seed(
        data_directory: &Path,
        seed: [u8; 32],
        name: &str,
        network: Option<NetworkTicket>,
        options: DeviceOptions,
    ) -> Result<(Self, RecoveryPhrase)> {
        todo!()
    }
    /// Becomes a device of the identity that issued `ticket` with [`Device::invite_device`].
    pub async fn link(data_directory: &Path, ticket: &str, options: DeviceOptions) -> Result<Self> {
        todo!()
    }
    /// Revokes every live key but `kept_keys` with the recovery key, and adds a key for this device.
    pub async fn recover(
        data_directory: &Path,
        phrase: &RecoveryPhrase,
        network: Option<NetworkTicket>,
        kept_keys: Vec<PublicKey>,
        options: DeviceOptions,
    ) -> Result<Self> {
        todo!()
    }
    /// Opens an initialized data directory.
    pub async fn open(data_directory: &Path, options: DeviceOptions) -> Result<Self> {
        todo!()
    }
    /// Commits pending writes, stops the device's threads and unlocks the data directory.
    pub async fn shutdown(&self) {
        todo!()
    }

    pub fn get_identity(&self) -> IdentityId {
        todo!()
    }
    pub fn get_key(&self) -> PublicKey {
        todo!()
    }
    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        todo!()
    }
    pub fn get_data_directory(&self) -> &Path {
        todo!()
    }

    /// Runs `operation` on the device's thread. It must not block.
    pub async fn call<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut DeviceNode, Time) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        todo!()
    }
    /// Runs `operation` like [`Device::call`], and returns once everything that it wrote is on disk.
    pub async fn call_and_commit<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut DeviceNode, Time) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        todo!()
    }
    /// Returns a receiver that changes after every commit, receipt and change of [`Status`]. It closes at shutdown.
    pub fn watch_changes(&self) -> watch::Receiver<u64> {
        todo!()
    }
    /// Evaluates `condition` now and after each change, until it returns a value or `timeout` passes (`Ok(None)`).
    pub async fn wait_until<T: Send + 'static>(
        &self,
        timeout: Duration,
        condition: impl Fn(&mut DeviceNode) -> Result<Option<T>> + Send + Sync + 'static,
    ) -> Result<Option<T>> {
        todo!()
    }
    /// Returns whether the device became current within `timeout`. Returns at once if it is offline or has no network.
    pub async fn wait_until_current(&self, timeout: Duration) -> Result<bool> {
        todo!()
    }
    /// Returns whether the own `post` of `feed` became saved within `timeout`.
    pub async fn wait_until_saved(&self, feed: TangleId, post: PostId, timeout: Duration) -> Result<bool> {
        todo!()
    }
    /// Returns whether all own posts became saved within `timeout`. Returns at once if it is offline or has no network.
    pub async fn wait_until_all_saved(&self, timeout: Duration) -> Result<bool> {
        todo!()
    }

    pub async fn get_status(&self) -> Result<Status> {
        todo!()
    }
    /// Opens or closes the relay connection. Direct sync keeps working.
    pub async fn set_online(&self, is_online: bool) -> Result<()> {
        todo!()
    }
    /// Gives the device a relay network, or new addresses for the one that it has.
    pub async fn set_network(&self, network: NetworkTicket) -> Result<()> {
        todo!()
    }
    pub async fn set_display_name(&self, name: String) -> Result<PostId> {
        todo!()
    }
    /// Syncs with the device of `peer_ticket`, and returns once both have committed.
    pub async fn sync_with_peer(&self, peer_ticket: &str) -> Result<SyncReport> {
        todo!()
    }
    /// Checks the keys, the disk, the clock, the relays and the outbox.
    pub async fn run_checks(&self) -> Result<Vec<Check>> {
        todo!()
    }

    pub async fn create_feed(&self, name: String, is_public: bool) -> Result<TangleId> {
        todo!()
    }
    pub async fn list_feeds(&self) -> Result<Vec<FeedStatus>> {
        todo!()
    }
    pub async fn get_feed(&self, feed: TangleId) -> Result<FeedStatus> {
        todo!()
    }
    /// Follows `feed` on all of the person's devices. Works offline and before a grant.
    pub async fn follow_feed(&self, feed: TangleId) -> Result<()> {
        todo!()
    }
    /// Stops following `feed` on all of the person's devices, and keeps the role.
    pub async fn unfollow_feed(&self, feed: TangleId) -> Result<()> {
        todo!()
    }
    /// Gives up the person's role, if any, and stops following. Returns the ID of the `revoke`.
    pub async fn leave_feed(&self, feed: TangleId) -> Result<Option<PostId>> {
        todo!()
    }
    /// Signs content posts, and returns their IDs once they are on this device's disk.
    pub async fn publish(&self, feed: TangleId, request: PublishRequest) -> Result<Vec<PostId>> {
        todo!()
    }

    pub async fn list_members(&self, feed: TangleId) -> Result<Vec<Member>> {
        todo!()
    }
    /// Gives `role` to `identities`, which are identity IDs or contact tickets. A lower role is a demotion.
    pub async fn grant_role(&self, feed: TangleId, identities: Vec<String>, role: Role) -> Result<PostId> {
        todo!()
    }
    /// Removes `identities`, which are identity IDs or contact tickets.
    pub async fn revoke_members(&self, feed: TangleId, identities: Vec<String>) -> Result<RevocationReport> {
        todo!()
    }
    /// Lists the members whose grants lapsed, or whom a since-revoked key or admin removed.
    pub async fn list_lapsed_members(&self, feed: TangleId) -> Result<Vec<Member>> {
        todo!()
    }
    /// Grants lapsed members their former roles: those in `identities`, or all if it is empty. Returns them.
    pub async fn restore_members(&self, feed: TangleId, identities: Vec<IdentityId>) -> Result<Vec<Member>> {
        todo!()
    }

    pub async fn invite_to_feed(&self, feed: TangleId, options: InviteOptions) -> Result<FeedInvite> {
        todo!()
    }
    pub async fn list_feed_invites(&self, feed: TangleId) -> Result<Vec<FeedInvite>> {
        todo!()
    }
    /// Withdraws the invite with the ID or ticket `invite`.
    pub async fn withdraw_feed_invite(&self, feed: TangleId, invite: String) -> Result<()> {
        todo!()
    }
    /// Adopts the invite's network if the device has none, follows its feed and asks for the role. Waits up to
    /// `timeout` for the answer, and returns a refusal as [`Error::Conflict`].
    pub async fn join_feed(&self, ticket: &str, timeout: Duration) -> Result<JoinStatus> {
        todo!()
    }
    pub async fn list_joins(&self) -> Result<Vec<JoinStatus>> {
        todo!()
    }

    /// Lists the person's keys, application keys included, without the recovery key.
    pub async fn list_keys(&self) -> Result<Vec<KeyInfo>> {
        todo!()
    }
    /// Returns a single-use ticket for [`Device::link`]. `scope` is for [`KeyLevel::App`] only. This device must run
    /// when the ticket is used.
    pub async fn invite_device(&self, level: KeyLevel, scope: Vec<TangleId>) -> Result<String> {
        todo!()
    }
    /// Returns the key that was linked with `ticket`, waiting up to `timeout` for it.
    pub async fn wait_until_linked(&self, ticket: &str, timeout: Duration) -> Result<Option<PublicKey>> {
        todo!()
    }
    /// Revokes device or application keys. When online, returns after the key notices are posted.
    pub async fn revoke_keys(&self, keys: Vec<PublicKey>) -> Result<RevocationReport> {
        todo!()
    }
    /// Posts the pending key notices without waiting to catch up. Returns their IDs.
    pub async fn post_key_notices(&self) -> Result<Vec<PostId>> {
        todo!()
    }

    /// Adds an application key that this device holds. Returns it with its API token, which is not stored.
    pub async fn add_app(&self, name: String, scope: Vec<TangleId>) -> Result<(App, String)> {
        todo!()
    }
    pub async fn list_apps(&self) -> Result<Vec<App>> {
        todo!()
    }
    /// Returns the application whose token is `token`, revoked or not.
    pub async fn find_app_by_token(&self, token: &str) -> Result<Option<App>> {
        todo!()
    }

    /// Writes `feeds`, or all followed feeds if it is empty, to the file `path`.
    pub async fn export_feeds(&self, feeds: Vec<TangleId>, path: &Path) -> Result<ExportReport> {
        todo!()
    }
    /// Ingests and follows the feeds in the export file `path`. A damaged file changes nothing.
    pub async fn import_feeds(&self, path: &Path) -> Result<ImportReport> {
        todo!()
    }
    /// Ingests `posts` of `tangle` through the usual checks, and returns once they are on disk. Does not follow it.
    pub async fn import_posts(&self, tangle: TangleId, posts: Vec<tangle_core::Post>) -> Result<ImportReport> {
        todo!()
    }
}

/// Returns the network of the feed invite `ticket`, or the reason why the ticket is unusable.
pub fn get_invite_network(ticket: &str) -> Result<Option<NetworkTicket>> {
    todo!()
}
