//! A recovery until the new device exists: fetch the identity log, revoke the earlier keys, and add the new one.

use std::sync::Arc;
use std::time::Duration;

use tangle_core::{
    KeyInfo, KeyLevel, NetworkTicket, PostFormat, PublicKey, SecretKey, SignedRoster, VerifiedPost,
    create_identity_root, derive_identity_id,
};
use tangle_store::{MemoryDisk, Store, StoreOptions};
use tangle_sync::{Event, Io, Node, Time};

use crate::error::AccessError;
use crate::limits::SETUP_TIMEOUT;
use crate::node::{DeviceNode, NodeOptions, take_due_timer};
use crate::view::find_key;
use crate::{RecoveryPhrase, Result};

/// The arguments of a recovery.
pub struct RecoveryRequest {
    pub phrase: RecoveryPhrase,
    /// Defaults to the network of the replaced device.
    pub network: Option<NetworkTicket>,
    /// The keys not to revoke. Each is a key, a prefix of one, or a device's name. Without a network, only whole keys.
    pub kept_keys: Vec<String>,
    /// The key of the device that the store belongs to, if any.
    pub replaced_key: Option<SecretKey>,
    /// Whether a device that is replaced in place may join a network that has never had the identity.
    pub is_first_network: bool,
    /// The version of the new key's `add_key`. With 2, no earlier key can revoke it, and releases without that format hold
    /// all of its posts. The default is 2 unless the recovery gets the homes' identity log, which protects the key in 1 too.
    pub key_format: Option<PostFormat>,
}

impl RecoveryRequest {
    pub fn new(phrase: RecoveryPhrase, network: Option<NetworkTicket>) -> Self {
        Self { phrase, network, kept_keys: Vec::new(), replaced_key: None, is_first_network: false, key_format: None }
    }

    /// Returns `store` if it is empty, or if it belongs to a device of the identity that needs a recovery.
    pub(super) fn adopt_store(&mut self, store: Store, rng_seed: [u8; 32]) -> Result<Store> {
        let Err(error) = DeviceNode::check_uninitialized(&store) else { return Ok(store) };
        let Some(replaced_key) = self.replaced_key.clone() else { return Err(error) };
        let rng_seed = blake3::derive_key("tangle v2 replaced device seed", &rng_seed);
        let node = DeviceNode::open(store, replaced_key, NodeOptions { rng_seed, ..Default::default() })?;
        // A browser has no other data directory to recover into.
        let needs_recovery = cfg!(not(unix))
            || node.context.identity.get_level() < Some(KeyLevel::Manage)
            || is_revocable_by_other_key(&node)
            || node.access.recovery.is_incomplete()
            || node.key_repair.needs_phrase();
        if !needs_recovery || node.get_identity() != derive_identity_id(&self.phrase.derive_recovery_key().public_key())
        {
            return Err(error);
        }
        self.network = self.network.take().or_else(|| node.gateway.get_network_ticket());
        let mut store = node.into_store();
        store.run_until_idle()?;
        Ok(store)
    }
}

/// Tells whether another `manage` key was live when this device's key was added, or came later. Even once that is revoked,
/// it can backdate a revocation.
fn is_revocable_by_other_key(node: &DeviceNode) -> bool {
    let log = &node.context.identity.log;
    let (own_keys, other_keys): (Vec<_>, Vec<_>) =
        log.list_keys(&node.get_identity()).into_iter().partition(|info| info.key == node.get_key());
    let own_grants = Vec::from_iter(own_keys.iter().filter_map(|info| log.get_index(&info.grant)));
    other_keys.iter().filter(|info| info.level == KeyLevel::Manage).any(|info| {
        let revocation = info.revoked_by.and_then(|id| log.get_index(&id));
        revocation.is_none_or(|index| !log.is_in_past_of_any(index, &own_grants))
    })
}

/// Runs a temporary device in memory, which has the recovery key and syncs only the identity log.
pub(super) struct LogFetch {
    pub node: DeviceNode,
    request: RecoveryRequest,
    /// `None` after the timeout.
    deadline: Option<Duration>,
    received_post_count: u64,
}

impl LogFetch {
    pub fn start(now: Time, request: RecoveryRequest, rng_seed: [u8; 32]) -> Result<Self> {
        let store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device())?;
        let (recovery_key, network) = (request.phrase.derive_recovery_key(), request.network.clone());
        let root = create_identity_root(&recovery_key);
        let options = NodeOptions { rng_seed, is_online: true, ..Default::default() };
        let mut node = DeviceNode::initialize(store, recovery_key, vec![root], network, None, options)?;
        node.commit_blocking(now)?;
        let received_post_count = node.commits.received_post_count;
        Ok(Self { node, request, deadline: Some(now.monotonic + SETUP_TIMEOUT), received_post_count })
    }

    /// The fetch ends with a current log, for lack of a network, or by its timeout.
    pub fn has_ended(&self) -> bool {
        self.node.is_current() || !self.node.uses_relays() || self.deadline.is_none()
    }

    /// Fails if the network has nothing of the identity, since no key could be revoked, unless `is_first_network` is set.
    pub fn create_plan(&self) -> Result<RecoveryPlan> {
        let Self { node, request, .. } = self;
        let (network, roster) = (node.gateway.network.clone(), node.gateway.roster.clone());
        let (identity, log) = (node.get_identity(), &node.context.identity.log);
        // A device that is replaced in place brings its own log, and has no other way to join its first network.
        let is_unknown = node.is_tangle_current(&identity) && log.len() <= 1;
        let is_log_current = node.is_tangle_current(&identity) && !is_unknown;
        if is_unknown && !(request.is_first_network && request.replaced_key.is_some()) {
            return Err(AccessError::IdentityNotOnNetwork { identity }.into());
        }
        // A whole key need not be in the log.
        let find_kept_key =
            |query: &String| query.trim().parse().or_else(|_| find_key("key", query, &node.list_keys()));
        let kept_keys = request.kept_keys.iter().map(find_kept_key).collect::<Result<Vec<_>>>()?;
        if is_log_current {
            check_kept_keys(&log.list_keys(&identity), &kept_keys)?;
        }
        let (phrase, posts) = (request.phrase.clone(), log.list_identity_posts(&identity));
        let key_format = request.key_format.unwrap_or(if is_log_current { PostFormat::V1 } else { PostFormat::V2 });
        Ok(RecoveryPlan { phrase, posts, is_log_current, network, roster, kept_keys, key_format })
    }
}

impl Node for LogFetch {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        self.node.handle_event(now, event, io);
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.node.flush(now, io);
        // A thief may have made the log long, so the timeout starts again while posts arrive.
        let post_count = self.node.commits.received_post_count;
        if std::mem::replace(&mut self.received_post_count, post_count) != post_count {
            self.deadline = self.deadline.map(|_| now.monotonic + SETUP_TIMEOUT);
        }
        take_due_timer(&mut self.deadline, now);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.deadline.into_iter().chain(self.node.get_next_timeout()).min()
    }
}

/// What a recovery has learned from the relays, or from nobody.
pub(super) struct RecoveryPlan {
    phrase: RecoveryPhrase,
    posts: Vec<VerifiedPost>,
    /// Whether `posts` are the identity log of its homes.
    is_log_current: bool,
    network: Option<NetworkTicket>,
    roster: Option<SignedRoster>,
    kept_keys: Vec<PublicKey>,
    key_format: PostFormat,
}

impl RecoveryPlan {
    /// The recovery key revokes every live key but the kept ones, and then adds `secret_key`.
    pub fn create_device(
        self,
        now: Time,
        store: Store,
        secret_key: SecretKey,
        options: NodeOptions,
    ) -> Result<DeviceNode> {
        let Self { phrase, posts, is_log_current, network, roster, kept_keys, key_format } = self;
        let recovery_key = phrase.derive_recovery_key();
        let mut node = DeviceNode::initialize_or_replace(store, secret_key, posts, network, roster, options)?;
        // A long log fills the write queue. After a crash here the new key is not live, so the recovery must be repeated.
        node.access.recovery.mark_incomplete(&mut node.context);
        node.commit_blocking(now)?;
        node.context.keyring.set_recovery_key(Some(recovery_key.clone()));
        node.access.recovery.revoke_earlier_keys(&mut node.context, now, &recovery_key, &kept_keys, is_log_current)?;
        node.add_own_key(now, &recovery_key, key_format)?;
        if node.context.identity.feed_lists.is_empty() {
            node.create_first_feeds(now, &recovery_key, None)?;
        }
        node.context.ensure_identity_epoch(now)?;
        node.commit_blocking(now)?;
        node.access.notices.schedule_all_feeds(&node.context, now, &node.feed_list, true);
        Ok(node)
    }
}

/// Fails if a recovery would end one of `kept_keys` after all. `keys` are those of the homes' identity log.
fn check_kept_keys(keys: &[KeyInfo], kept_keys: &[PublicKey]) -> Result<()> {
    for &key in kept_keys {
        let info = keys.iter().find(|info| info.key == key && info.revoked_by.is_none());
        let info = info.ok_or(AccessError::KeptKeyNotLive { key })?;
        if info.level == KeyLevel::App && !kept_keys.contains(&info.added_by) {
            return Err(AccessError::KeptAppWithoutDevice { key, device: info.added_by }.into());
        }
    }
    Ok(())
}
