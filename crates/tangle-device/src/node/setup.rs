//! Initializing a store by creating an identity, pairing or recovering, and opening it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{
    Graph, IdentityId, KeyLevel, Kind, NetworkTicket, PostFormat, PublicKey, SecretKey, SignedRoster, TangleId,
    VerifiedPost, create_identity_root, sign_consent,
};
use tangle_store::{Store, StoreError};
use tangle_sync::Time;

use super::feed_names::UnnamedFeed;
use super::publish::check_name;
use super::values::Setting;
use super::{Context, DeviceNode, IMPORT_SOURCE, NodeOptions, PairingGrant, apps, damage, gateway, invite, peer};
use crate::error::DiskError;
use crate::profile::ProfileRecord;
use crate::{RecoveryPhrase, Result};

/// Its presence marks the store as initialized. It is committed together with the first posts.
const DEVICE: Setting<DeviceRecord> = Setting::new("device/1");
const FORMER_KEYS: Setting<Vec<PublicKey>> = Setting::new("former-keys/1");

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
        let (mut node, phrase) = Self::create_uncommitted(now, store, seed, name, network, options)?;
        node.commit_blocking(now)?;
        Ok((node, phrase))
    }

    /// Does what [`DeviceNode::create`] does, but writes nothing to the disk.
    pub(crate) fn create_uncommitted(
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
        node.add_own_key(now, &recovery_key, PostFormat::V1)?;
        node.create_first_feeds(now, &recovery_key, Some(name))?;
        Ok((node, phrase))
    }

    pub(crate) fn get_personal_feed(&self) -> Option<TangleId> {
        self.context.identity.personal_feed
    }

    /// Returns the device key that [`DeviceNode::create`] derives from `seed`.
    pub fn derive_device_key(seed: &[u8; 32]) -> SecretKey {
        SecretKey::from_bytes(blake3::derive_key("tangle v1 device key", seed))
    }

    /// Returns the recovery key that [`DeviceNode::create`] derives from `seed`.
    pub fn derive_recovery_key(seed: &[u8; 32]) -> SecretKey {
        RecoveryPhrase::from_seed(seed).derive_recovery_key()
    }

    /// Initializes the empty `store` with the `grant` of `secret_key`.
    pub fn create_paired(
        now: Time,
        store: Store,
        secret_key: SecretKey,
        grant: PairingGrant,
        options: NodeOptions,
    ) -> Result<Self> {
        let mut node = Self::initialize(store, secret_key, grant.identity_posts, grant.network, grant.roster, options)?;
        node.commit_blocking(now)?;
        Ok(node)
    }

    /// Returns the device key that `store` was last initialized for.
    pub fn get_stored_key(store: &Store) -> Option<PublicKey> {
        DEVICE.get(store).map(|record| record.key)
    }

    /// Tells whether `store` belongs to a device, even if damage has taken its device record.
    pub fn is_initialized(store: &Store) -> bool {
        DEVICE.get(store).is_some() || damage::is_damaged_at_open(store) || !store.list_tangles().is_empty()
    }

    pub(super) fn check_uninitialized(store: &Store) -> Result<()> {
        match Self::is_initialized(store) {
            true => Err(DiskError::AlreadyInitialized { directory: STORE_NAME.into() }.into()),
            false => Ok(()),
        }
    }

    /// Opens a store that was initialized for `secret_key`.
    pub fn open(mut store: Store, secret_key: SecretKey, options: NodeOptions) -> Result<Self> {
        store.track_appends();
        super::idempotency::IdempotencyKeys::copy_results(&mut store)?;
        let unprocessed_ranges = store.track_control_posts();
        let record = load_device_record(&mut store, secret_key.public_key())?;
        store.set_own_identity(&record.identity);
        store.set_eviction_filter(super::eviction::may_have_evicted_texts);
        super::retention::load_retention(&mut store);
        store.set_own_key(&secret_key.public_key());
        let log = store.read_uncommitted_graph(&record.identity, Graph::clone);
        if matches!(log, Err(StoreError::Damaged { .. } | StoreError::DamagedGraph { .. }))
            || store.is_index_rebuild_due()
        {
            store.run_until_idle()?;
        }
        let is_damaged = damage::is_damaged_at_open(&store);
        if is_damaged {
            damage::restore_identity_log(&mut store, record.identity)?;
        }
        store.copy_missed_revocations(usize::MAX, IMPORT_SOURCE);
        let mut context = Context::new(store, record.identity, secret_key, options.rng_seed)?;
        context.other_local_keys.extend(FORMER_KEYS.get(context.get_store()).unwrap_or_default());
        let mut feed_list = super::feed_list::FeedList::load(context.get_store());
        let mut node = Self {
            apps: apps::Apps::load(&mut context),
            commits: Default::default(),
            parked_steps: Vec::new(),
            failed_steps: Default::default(),
            subscriptions: Default::default(),
            outbox: super::outbox::Outbox::load(&mut context),
            upload_check: Default::default(),
            audit: Default::default(),
            first_sync: None,
            full_disk: Default::default(),
            damage_log: damage::DamageLog::new(context.get_store()),
            idempotency: Default::default(),
            access: super::access::Access::load(context.get_store()),
            key_repair: super::key_repair::KeyRepair::load(context.get_store()),
            eviction: super::eviction::Eviction::load(context.get_store()),
            deletion_checks: Default::default(),
            stranded_uploads: Default::default(),
            read_state: super::read_state::ReadState::load(context.get_store()),
            registrar: Default::default(),
            wakes: super::push::Wakes::load(context.get_store()),
            rename: super::rename::Rename::load(context.get_store()),
            gateway: gateway::Gateway::load(&mut context, options.is_online),
            peers: peer::Peers::load(&context, options.listen_addresses),
            invites: invite::Invites::load(&mut context, &mut feed_list),
            feed_list,
            text_waits: Default::default(),
            deferred_events: crate::view::DeferredEvents::load(context.get_store_mut()),
            concealed_counts: Default::default(),
            last_posts: Default::default(),
            announced: crate::view::AnnouncedMessages::load(context.get_store_mut()),
            search: crate::view::SearchIndex::load(context.get_store()),
            purges: crate::view::Purges::load(context.get_store()),
            report_targets: Default::default(),
            blocks: Default::default(),
            resumptions: Default::default(),
            inbox: Default::default(),
            shown_erasures: Default::default(),
            view: Default::default(),
            context,
        };
        node.complete_interrupted_drops()?;
        node.update_subscription(record.identity);
        match node.feed_list.refresh(&mut node.context) {
            Err(error)
                if matches!(error, crate::Error::Disk(DiskError::Repairing { .. }))
                    || node.context.get_store().is_index_rebuild_due() =>
            {
                // After a failure, the feed list retries once the node runs.
                let result = node.commit_blocking(Time::default()).and(node.feed_list.refresh(&mut node.context));
                crate::error::log_failure("repair the feed list", result);
            }
            // A long identity log has filled the write queue, and the feed list retries.
            Err(error) if error.get_kind() == crate::ErrorKind::RateLimited => {}
            result => result?,
        }
        for (tangle, range) in unprocessed_ranges {
            node.process_appended_entries(Time::default(), tangle, range.clone());
            node.process_received_entries(Time::default(), tangle, range, node.gateway.network.is_some());
        }
        node.propagate_changes(Time::default());
        node.access.notices.schedule_all_feeds(&node.context, Time::default(), &node.feed_list, true);
        crate::error::log_failure("find unsaved revocations", node.migrate_revocations());
        node.subscriptions.load_activity(node.context.get_store());
        super::feed_names::delete_overviews(node.get_store_mut());
        Ok(node)
    }

    pub(super) fn initialize(
        store: Store,
        secret_key: SecretKey,
        identity_posts: Vec<VerifiedPost>,
        network: Option<NetworkTicket>,
        roster: Option<SignedRoster>,
        options: NodeOptions,
    ) -> Result<Self> {
        Self::check_uninitialized(&store)?;
        Self::initialize_or_replace(store, secret_key, identity_posts, network, roster, options)
    }

    /// Also takes the store of another key of the same identity. That key's posts stay this device's own.
    pub(super) fn initialize_or_replace(
        mut store: Store,
        secret_key: SecretKey,
        identity_posts: Vec<VerifiedPost>,
        network: Option<NetworkTicket>,
        roster: Option<SignedRoster>,
        options: NodeOptions,
    ) -> Result<Self> {
        let identity = identity_posts[0].id();
        if Self::is_initialized(&store) {
            let record = DEVICE.get(&store).filter(|record| record.identity == identity);
            let record = record.ok_or_else(|| DiskError::AlreadyInitialized { directory: STORE_NAME.into() })?;
            let former_keys = [FORMER_KEYS.get(&store).unwrap_or_default(), vec![record.key]].concat();
            FORMER_KEYS.put(&mut store, &former_keys);
        }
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

    pub(super) fn add_own_key(&mut self, now: Time, recovery_key: &SecretKey, format: PostFormat) -> Result<()> {
        let (key, level) = (self.context.key, KeyLevel::Manage);
        let consent =
            sign_consent(&self.context.secret_key, &self.context.identity.id, &recovery_key.public_key(), level, &[]);
        let kind = Kind::AddKey { key, level, scope: Vec::new(), consent };
        if format == PostFormat::V1 {
            return self.post_as_recovery_key(now, recovery_key, kind, Bytes::new());
        }
        let result = self.context.sign_protected_key(now, recovery_key, kind);
        self.propagate_changes(now);
        result
    }

    /// Creates the feed list, and with `name` the personal feed. A recovery has no `name`: the identity has its own.
    pub(super) fn create_first_feeds(&mut self, now: Time, recovery_key: &SecretKey, name: Option<&str>) -> Result<()> {
        let feed_list = super::feed_list::create_feed_list(&mut self.context, now)?;
        let unnamed_feed = name
            .map(|name| {
                UnnamedFeed::create(&mut self.context, now, &crate::view::escape_feed_name(name), Default::default())
            })
            .transpose()?;
        let personal_feed = unnamed_feed.as_ref().map(|feed| feed.root.tangle);
        let record = ProfileRecord {
            feed_list: Some(feed_list.id()),
            feed_list_signature: Some(feed_list.signature()),
            personal_feed,
            ..ProfileRecord::with_name(name)
        };
        let body = self.context.build_announcement_body(recovery_key.public_key(), &record.encode());
        self.post_as_recovery_key(now, recovery_key, Kind::IdentityMerge, body)?;
        unnamed_feed.map(|feed| feed.post_name(&mut self.context, now)).transpose()?;
        personal_feed.map_or(Ok(()), |feed| self.follow_feed(now, feed))
    }

    fn post_as_recovery_key(&mut self, now: Time, recovery_key: &SecretKey, kind: Kind, body: Bytes) -> Result<()> {
        let result = self.context.sign_identity_post(now, Some(recovery_key), kind, body);
        self.propagate_changes(now);
        result.map(drop)
    }
}
