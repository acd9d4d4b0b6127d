//! Starting a device: by creating, linking or recovering an identity, or by opening its data directory.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tangle_core::{IdentityId, NetworkTicket, SecretKey, derive_identity_id};
use tangle_net::{Transport, get_time};
use tangle_store::{MemoryDisk, Store, StoreOptions};

use super::directory::{
    bind_previous_port, bind_transport, finish_key_replacement, open_initialized_store, open_uninitialized_store,
    read_key, start_key_replacement, write_key,
};
use super::driver::{Driver, run_blocking};
use super::{Device, SharedState};
use crate::error::{DiskError, log_failure};
use crate::{DeviceNode, DeviceOptions, Error, LinkNode, NodeOptions, RecoveredLog, RecoveryPhrase, Result};

/// How long a newly linked device fetches its history before it returns. The transfer continues afterwards.
const FIRST_SYNC_TIMEOUT: Duration = Duration::from_secs(5);

impl Device {
    /// Creates an identity named `name`, its first device and its personal feed. Needs no connection.
    pub async fn create(
        data_directory: &Path,
        name: &str,
        network: Option<NetworkTicket>,
        options: DeviceOptions,
    ) -> Result<(Self, RecoveryPhrase)> {
        Self::create_from_seed(data_directory, rand::random(), name, network, options).await
    }

    /// Does what [`Device::create`] does, with keys derived from `seed`, as [`DeviceNode::create`] derives them.
    pub async fn create_from_seed(
        data_directory: &Path,
        seed: [u8; 32],
        name: &str,
        network: Option<NetworkTicket>,
        options: DeviceOptions,
    ) -> Result<(Self, RecoveryPhrase)> {
        let (data_directory, name) = (data_directory.to_owned(), name.to_owned());
        run_blocking(move || {
            let store = open_uninitialized_store(&data_directory)?;
            let secret_key = DeviceNode::derive_device_key(&seed);
            let (transport, node_options) = bind_transport(&secret_key, &options)?;
            write_key(&data_directory, &secret_key)?;
            let (node, phrase) = DeviceNode::create(get_time(), store, seed, &name, network, node_options)?;
            Ok((Self::start(&data_directory, transport, node, &options)?, phrase))
        })
        .await
    }

    /// Becomes a device of the identity that issued `ticket` with [`Device::invite_device`], and fetches the person's
    /// feeds for a few seconds.
    pub async fn link(data_directory: &Path, ticket: &str, options: DeviceOptions) -> Result<Self> {
        let (data_directory, ticket) = (data_directory.to_owned(), ticket.to_owned());
        let directory = data_directory.clone();
        let (store, secret_key, driver) = run_blocking(move || {
            let store = open_uninitialized_store(&directory)?;
            // An interrupted link may have used up the invite for the key that it left.
            let secret_key = read_key(&directory)?.unwrap_or_else(|| SecretKey::from_bytes(rand::random()));
            let node = LinkNode::new(get_time(), &ticket, &secret_key, rand::random())?;
            write_key(&directory, &secret_key)?;
            let driver = Driver::start(bind_transport(&secret_key, &DeviceOptions::default())?.0, node, false)?;
            Ok((store, secret_key, driver))
        })
        .await?;
        let grant = driver.wait_for(|node| node.get_result().cloned().transpose()).await?;
        let is_online = options.is_online;
        let device = run_blocking(move || {
            drop(driver);
            let (transport, node_options) = bind_transport(&secret_key, &DeviceOptions { is_online: true, ..options })?;
            let node = DeviceNode::create_linked(get_time(), store, secret_key, grant, node_options)?;
            Self::start(&data_directory, transport, node, &options)
        })
        .await?;
        device.wait_until(FIRST_SYNC_TIMEOUT, |node| Ok(node.is_first_sync_complete().then_some(()))).await?;
        device.set_online(is_online).await?;
        Ok(device)
    }

    /// Revokes every live key but `kept_keys` with the recovery key, and adds a key for this device. Then waits a
    /// while for the history, the key notices and the receipts.
    ///
    /// Each of `kept_keys` is a key, a prefix of one, or a device's name.
    ///
    /// Without `network` it knows no earlier key, so `kept_keys` must be whole keys. The new key then revokes the others
    /// when a sync brings them, and a stolen `manage` key can revoke it in turn. The recovery is then incomplete until it
    /// is repeated with a network. For that, and for a revoked device, `data_directory` may be in use by the identity.
    pub async fn recover(
        data_directory: &Path,
        phrase: &RecoveryPhrase,
        network: Option<NetworkTicket>,
        kept_keys: &[String],
        options: DeviceOptions,
    ) -> Result<Self> {
        let (data_directory, phrase, is_online) = (data_directory.to_owned(), phrase.clone(), options.is_online);
        let directory = data_directory.clone();
        let identity = derive_identity_id(&phrase.derive_recovery_key().public_key());
        let (store, network) = run_blocking(move || open_store_to_recover(&directory, identity, network)).await?;
        let log = fetch_identity_log(&phrase, network).await?;
        let kept_keys = kept_keys.iter().map(|query| log.find_key(query)).collect::<Result<Vec<_>>>()?;
        let device = run_blocking(move || {
            let secret_key = SecretKey::from_bytes(rand::random());
            let (transport, node_options) = bind_transport(&secret_key, &DeviceOptions { is_online: true, ..options })?;
            start_key_replacement(&data_directory, &secret_key)?;
            let node =
                DeviceNode::create_recovered(get_time(), store, secret_key, &phrase, log, &kept_keys, node_options)?;
            finish_key_replacement(&data_directory, node.get_store())?;
            Self::start(&data_directory, transport, node, &options)
        })
        .await?;
        device
            .catch_up(|node| {
                node.is_current()
                    && !node.has_pending_notices()
                    && !node.is_delivering_revocations()
                    && node.get_unsaved_count() == 0
            })
            .await?;
        device.set_online(is_online).await?;
        Ok(device)
    }

    /// Opens an initialized data directory.
    pub async fn open(data_directory: &Path, options: DeviceOptions) -> Result<Self> {
        let data_directory = data_directory.to_owned();
        let device = run_blocking(move || {
            let (store, secret_key) = open_initialized_store(&data_directory)?;
            let (transport, node_options) = bind_previous_port(&data_directory, &secret_key, &options)?;
            Self::start(&data_directory, transport, DeviceNode::open(store, secret_key, node_options)?, &options)
        })
        .await?;
        log_failure("repeat an unfollow", device.apply_unfollow_markers().await);
        Ok(device)
    }

    fn start(
        data_directory: &Path,
        transport: Transport,
        mut node: DeviceNode,
        options: &DeviceOptions,
    ) -> Result<Self> {
        if options.is_discovery_enabled {
            node.enable_remembered_peers();
        }
        Ok(Self(Arc::new(SharedState {
            identity: node.get_identity(),
            key: node.get_key(),
            data_directory: data_directory.to_owned(),
            listen_address: transport.get_listen_address(),
            counters: transport.get_counters(),
            driver: Driver::start(transport, node, options.shares_runtime)?,
        })))
    }
}

/// Returns an empty store, or that of a device of `identity` which needs a recovery, with the network to use.
fn open_store_to_recover(
    data_directory: &Path,
    identity: IdentityId,
    network: Option<NetworkTicket>,
) -> Result<(Store, Option<NetworkTicket>)> {
    let error = match open_uninitialized_store(data_directory) {
        Err(error @ Error::Disk(DiskError::AlreadyInitialized { .. })) => error,
        result => return Ok((result?, network)),
    };
    let (store, secret_key) = open_initialized_store(data_directory)?;
    let node = DeviceNode::open(store, secret_key, NodeOptions { rng_seed: rand::random(), ..Default::default() })?;
    if node.get_identity() != identity || !node.needs_recovery() {
        return Err(error);
    }
    let network = network.or_else(|| node.get_status().network?.parse().ok());
    node.close()?;
    Ok((open_initialized_store(data_directory)?.0, network))
}

/// Connects with the recovery key, and returns the identity log once it is current.
async fn fetch_identity_log(phrase: &RecoveryPhrase, network: Option<NetworkTicket>) -> Result<RecoveredLog> {
    let (transport, options) = bind_transport(&phrase.derive_recovery_key(), &DeviceOptions::default())?;
    let store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device())?;
    let driver =
        Driver::start(transport, DeviceNode::start_recovery(get_time(), store, phrase, network, options)?, false)?;
    driver.wait_for(|node| node.has_recovered_log().then(|| node.get_recovered_log()).transpose()).await
}
