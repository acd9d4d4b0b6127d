//! The device as a deterministic state machine.
#![allow(unused_variables, clippy::todo)]

use std::time::Duration;

use tangle_core::{IdentityId, NetworkTicket, PostId, PublicKey, SecretKey, TangleId};
use tangle_store::Store;
use tangle_sync::{Event, Io, Node, Time};

use crate::*;

/// The settings of a [`DeviceNode`] for one run.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// Seeds every random choice and secret of the run. It must be secret and new for each run.
    pub rng_seed: [u8; 32],
    pub is_online: bool,
    /// The `HOST:PORT` addresses at which other devices reach this one.
    pub listen_addresses: Vec<String>,
}

/// A device without sockets, threads or a clock. Each [`Device`] method has a synchronous counterpart here.
pub struct DeviceNode {
    pub(crate) view: view::ViewState,
}

impl DeviceNode {
    /// Creates an identity in the empty `store`. The identity and the device key are functions of `seed`.
    pub fn create(
        now: Time,
        store: Store,
        seed: [u8; 32],
        name: &str,
        network: Option<NetworkTicket>,
        options: NodeOptions,
    ) -> Result<(Self, RecoveryPhrase)> {
        todo!()
    }
    /// Returns the device key that [`DeviceNode::create`] derives from `seed`.
    pub fn derive_device_key(seed: &[u8; 32]) -> SecretKey {
        todo!()
    }
    /// Opens a store that was initialized for `secret_key`.
    pub fn open(store: Store, secret_key: SecretKey, options: NodeOptions) -> Result<Self> {
        todo!()
    }

    pub fn get_identity(&self) -> IdentityId {
        todo!()
    }
    pub fn get_key(&self) -> PublicKey {
        todo!()
    }
    pub fn get_store(&self) -> &Store {
        todo!()
    }
    pub fn get_store_mut(&mut self) -> &mut Store {
        todo!()
    }
    /// Returns the followed feeds in ID order, without the feed list.
    pub fn list_followed_feeds(&self) -> Vec<TangleId> {
        todo!()
    }
    pub fn get_feed_list_id(&self) -> Option<TangleId> {
        todo!()
    }
    pub fn is_feed_followed(&self, feed: &TangleId) -> bool {
        todo!()
    }
    /// Returns the state of `post` of `tangle`, or `None` if no key on this device signed it.
    pub fn get_own_post_state(&mut self, tangle: &TangleId, post: &PostId) -> Option<OwnPostState> {
        todo!()
    }
    pub fn get_feed(&mut self, feed: TangleId) -> Result<FeedStatus> {
        todo!()
    }
    /// Signs content posts. They are on disk after the next commit.
    pub fn publish(&mut self, now: Time, feed: TangleId, request: PublishRequest) -> Result<Vec<PostId>> {
        todo!()
    }
}

impl Node for DeviceNode {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        todo!()
    }
    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        todo!()
    }
    fn get_next_timeout(&self) -> Option<Duration> {
        todo!()
    }
}
