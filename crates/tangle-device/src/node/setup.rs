//! Initializing a store by creating, linking or recovering an identity, and opening it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{
    Composer, Graph, IdentityId, KeyLevel, Kind, NetworkTicket, PublicKey, SecretKey, SignedRoster, VerifiedPost,
    create_identity_root, sign_consent,
};
use tangle_store::{Store, StoreError};
use tangle_sync::Time;

use super::publish::check_name;
use super::values::Setting;
use super::{Context, DeviceNode, IMPORT_SOURCE, LinkGrant, NodeOptions, apps, damage, gateway, invite, peer};
use crate::error::DiskError;
use crate::profile::ProfileRecord;
use crate::view::find_key;
use crate::{Error, KeyInfo, RecoveryPhrase, Result};

/// Its presence marks the store as initialized. It is committed together with the first posts.
const DEVICE: Setting<DeviceRecord> = Setting::new("device/1");

#[derive(Serialize, Deserialize)]
struct DeviceRecord {
    identity: IdentityId,
    key: PublicKey,
}

/// What errors call a store whose directory the node does not know.
const STORE_NAME: &str = "the store";

/// Returns the record of `device_key`. If damage has taken it, writes it again.
fn load_device_record(store: &mut Store, device_key: PublicKey) -> Result<DeviceRecord> {
    match DEVICE.get(store) {
        Some(record) if record.key == device_key => Ok(record),
        Some(record) => Err(DiskError::OtherKey { store_key: record.key, device_key }.into()),
        None if !DeviceNode::is_initialized(store) => {
            Err(DiskError::NotInitialized { directory: STORE_NAME.into() }.into())
        }
        None => {
            let identity = damage::find_identity(store, &device_key)?;
            let identity = identity.ok_or_else(|| DiskError::IdentityLost { directory: STORE_NAME.into() })?;
            let record = DeviceRecord { identity, key: device_key };
            DEVICE.put(store, &record);
            Ok(record)
        }
    }
}

/// What a recovery has learned from the relays, or from nobody.
pub struct RecoveredLog {
    posts: Vec<VerifiedPost>,
    network: Option<NetworkTicket>,
    roster: Option<SignedRoster>,
    keys: Vec<KeyInfo>,
}

impl RecoveredLog {
    /// Returns the key that `query` names. A whole key need not be in the log.
    pub(crate) fn find_key(&self, query: &str) -> Result<PublicKey> {
        query.trim().parse().or_else(|_| find_key("key", query, &self.keys))
    }
}

impl DeviceNode {
    /// Creates an identity with its feed list and personal feed in the empty `store`, and commits them.
    /// The identity and the device key are functions of `seed`, which must be secret and uniformly random.
    pub fn create(
        now: Time,
        store: Store,
        seed: [u8; 32],
        name: &str,
        network: Option<NetworkTicket>,
        options: NodeOptions,
    ) -> Result<(Self, RecoveryPhrase)> {
        let name = check_name("display name", name)?;
        let phrase = RecoveryPhrase::from_seed(&seed);
        let recovery_key = phrase.derive_recovery_key();
        let root = create_identity_root(&recovery_key);
        let mut node = Self::initialize(store, Self::derive_device_key(&seed), vec![root], network, None, options)?;
        node.add_own_key(now, &recovery_key)?;
        node.create_first_feeds(now, &recovery_key, Some(name))?;
        node.commit_blocking(now)?;
        Ok((node, phrase))
    }

    /// Returns the device key that [`DeviceNode::create`] derives from `seed`.
    pub fn derive_device_key(seed: &[u8; 32]) -> SecretKey {
        SecretKey::from_bytes(blake3::derive_key("tangle v1 device key", seed))
    }

    /// Returns the recovery key that [`DeviceNode::create`] derives from `seed`.
    pub fn derive_recovery_key(seed: &[u8; 32]) -> SecretKey {
        RecoveryPhrase::from_seed(seed).derive_recovery_key()
    }

    /// Initializes the empty `store` with the result of a [`LinkNode`](super::LinkNode) for `secret_key`.
    pub fn create_linked(
        now: Time,
        store: Store,
        secret_key: SecretKey,
        grant: LinkGrant,
        options: NodeOptions,
    ) -> Result<Self> {
        let mut node = Self::initialize(store, secret_key, grant.identity_posts, grant.network, grant.roster, options)?;
        node.commit_blocking(now)?;
        Ok(node)
    }

    /// Returns a node that connects with the recovery key and fetches only the identity log, into a temporary `store`.
    /// Once it is current, pass [`get_recovered_log`](Self::get_recovered_log) to
    /// [`create_recovered`](Self::create_recovered).
    pub fn start_recovery(
        now: Time,
        store: Store,
        phrase: &RecoveryPhrase,
        network: Option<NetworkTicket>,
        options: NodeOptions,
    ) -> Result<Self> {
        let recovery_key = phrase.derive_recovery_key();
        let root = create_identity_root(&recovery_key);
        let mut node = Self::initialize(store, recovery_key, vec![root], network, None, options)?;
        node.commit_blocking(now)?;
        Ok(node)
    }

    /// Fails if the network has nothing of the identity, since no key could be revoked.
    pub fn get_recovered_log(&self) -> Result<RecoveredLog> {
        let (network, roster) = (self.gateway.network.clone(), self.gateway.roster.clone());
        if network.is_some() && self.context.identity.log.len() <= 1 {
            return Err(Error::NotFound(format!(
                "this network has no identity {}; check the phrase and the network ticket, or omit the network if \
                 the identity has never been online",
                self.context.identity.id
            )));
        }
        let posts = self.context.identity.log.list_identity_posts(&self.context.identity.id);
        Ok(RecoveredLog { posts, network, roster, keys: self.list_keys() })
    }

    /// Initializes the empty `store`: the recovery key revokes every live key but `kept_keys`, then adds `secret_key`.
    pub fn create_recovered(
        now: Time,
        store: Store,
        secret_key: SecretKey,
        phrase: &RecoveryPhrase,
        log: RecoveredLog,
        kept_keys: &[PublicKey],
        options: NodeOptions,
    ) -> Result<Self> {
        let recovery_key = phrase.derive_recovery_key();
        let mut node = Self::initialize(store, secret_key, log.posts, log.network, log.roster, options)?;
        let live_keys = node.list_keys().into_iter().filter(|info| !info.is_revoked).map(|info| info.key);
        let (kept, revoked): (Vec<_>, Vec<_>) = live_keys.partition(|key| kept_keys.contains(key));
        if node.gateway.network.is_none() {
            node.defer_recovery(kept_keys);
        } else if let Some(key) = kept_keys.iter().find(|key| !kept.contains(key)) {
            return Err(Error::NotFound(format!(
                "key {key} cannot be kept, because it is not a live key of the identity"
            )));
        }
        for keys in revoked.chunks(tangle_core::limits::MAX_SUBJECTS) {
            node.post_as_recovery_key(now, &recovery_key, Kind::RevokeKey { keys: keys.to_vec() }, Bytes::new())?;
        }
        node.add_own_key(now, &recovery_key)?;
        if node.context.identity.feed_lists.is_empty() {
            node.create_first_feeds(now, &recovery_key, None)?;
        }
        node.commit_blocking(now)?;
        node.schedule_all_notices(now, true);
        Ok(node)
    }

    /// Tells whether `store` belongs to a device, even if damage has taken its device record.
    pub fn is_initialized(store: &Store) -> bool {
        DEVICE.get(store).is_some() || damage::is_damaged_at_open(store) || !store.list_tangles().is_empty()
    }

    /// Opens a store that was initialized for `secret_key`.
    pub fn open(mut store: Store, secret_key: SecretKey, options: NodeOptions) -> Result<Self> {
        store.track_appends();
        let record = load_device_record(&mut store, secret_key.public_key())?;
        store.set_own_identity(&record.identity);
        if let Err(StoreError::Damaged { .. }) =
            store.read_graph(&record.identity, |log| log.list_identity_posts(&record.identity))
        {
            store.run_until_idle()?;
        }
        let is_damaged = damage::is_damaged_at_open(&store);
        if is_damaged {
            damage::restore_identity_log(&mut store, record.identity)?;
        }
        let mut context = Context::new(store, record.identity, secret_key, options.rng_seed)?;
        let mut node = Self {
            apps: apps::Apps::load(&mut context),
            commits: Default::default(),
            feed_list: super::feed_list::FeedList::load(context.get_store()),
            subscriptions: Default::default(),
            outbox: super::outbox::Outbox::load(&mut context),
            audit: Default::default(),
            damage_log: damage::DamageLog::new(context.get_store()),
            idempotency: Default::default(),
            notices: Default::default(),
            rename: super::rename::Rename::load(context.get_store()),
            gateway: gateway::Gateway::load(&mut context, options.is_online),
            peers: peer::Peers::new(&context.secret_key, options.listen_addresses),
            invites: invite::Invites::load(context.get_store()),
            view: Default::default(),
            context,
        };
        node.update_subscription(record.identity);
        match node.feed_list.refresh(&mut node.context) {
            // The repair runs once the node does.
            Err(_) if node.feed_list.lists.iter().any(|list| node.get_store().is_damaged(list)) => {}
            result => result?,
        }
        node.propagate_changes(Time::default());
        node.schedule_all_notices(Time::default(), true);
        node.subscriptions.load_activity(node.context.get_store());
        if is_damaged {
            node.discard_overviews();
        }
        Ok(node)
    }

    fn initialize(
        mut store: Store,
        secret_key: SecretKey,
        identity_posts: Vec<VerifiedPost>,
        network: Option<NetworkTicket>,
        roster: Option<SignedRoster>,
        options: NodeOptions,
    ) -> Result<Self> {
        if Self::is_initialized(&store) {
            return Err(DiskError::AlreadyInitialized { directory: STORE_NAME.into() }.into());
        }
        let identity = identity_posts[0].id();
        store.insert_verified(identity, identity_posts, IMPORT_SOURCE)?;
        DEVICE.put(&mut store, &DeviceRecord { identity, key: secret_key.public_key() });
        let mut node = Self::open(store, secret_key, options)?;
        if let Some(network) = network {
            node.set_network(network)?;
        }
        if let Some(roster) = roster {
            crate::error::log_failure("use the roster", node.gateway.adopt_roster(&mut node.context, roster));
        }
        Ok(node)
    }

    fn add_own_key(&mut self, now: Time, recovery_key: &SecretKey) -> Result<()> {
        let (key, level) = (self.context.key, KeyLevel::Manage);
        let consent =
            sign_consent(&self.context.secret_key, &self.context.identity.id, &recovery_key.public_key(), level, &[]);
        self.post_as_recovery_key(
            now,
            recovery_key,
            Kind::AddKey { key, level, scope: Vec::new(), consent },
            Bytes::new(),
        )
    }

    /// Creates the feed list, and with `name` the personal feed. A recovery has no `name`: the identity has its own.
    fn create_first_feeds(&mut self, now: Time, recovery_key: &SecretKey, name: Option<&str>) -> Result<()> {
        let feed_list = super::feed_list::create_feed_list(&mut self.context, now)?;
        let personal_feed =
            name.map(|name| self.post_feed_root(now, false, crate::body::encode_feed_name(name))).transpose()?;
        let record = ProfileRecord {
            feed_list: Some(feed_list.id()),
            feed_list_signature: Some(feed_list.signature()),
            personal_feed,
            ..ProfileRecord::with_name(name)
        };
        self.post_as_recovery_key(now, recovery_key, Kind::IdentityMerge, record.encode())?;
        personal_feed.map_or(Ok(()), |feed| self.follow_feed(now, feed))
    }

    fn post_as_recovery_key(&mut self, now: Time, recovery_key: &SecretKey, kind: Kind, body: Bytes) -> Result<()> {
        let build = |composer: &mut Composer, _: &Graph| composer.compose_identity_post(kind, body);
        self.sign_posts(now, self.context.identity.id, Some(recovery_key), build).map(drop)
    }
}
