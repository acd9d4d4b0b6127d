//! Starting a device: by creating an identity, pairing or recovering, or by opening its data directory.

use std::path::Path;
use std::sync::Arc;

use tangle_core::{NetworkTicket, Rejection, SecretKey};
use tangle_net::{Transport, get_time};

use super::directory::{
    bind_previous_port, bind_transport, finish_key_replacement, open_initialized_store, open_uninitialized_store,
    read_key, start_key_replacement, write_key,
};
use super::driver::{Driver, run_blocking};
use super::{Device, PendingIdentity, SharedState};
use crate::error::{DiskError, PeerError, log_failure};
use crate::{DeviceNode, DeviceOptions, EnrollmentNode, Error, RecoveryPhrase, RecoveryRequest, Result};

impl Device {
    /// Creates an identity named `name`, its first device and its personal feed. Needs no connection.
    ///
    /// A crash before the caller has shown the phrase loses it. [`PendingIdentity`] returns it before the commit.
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
        let pending = PendingIdentity::create_from_seed(data_directory, seed, name, network, options).await?;
        let phrase = pending.get_phrase().clone();
        Ok((pending.commit().await?, phrase))
    }

    /// Becomes a device of the identity that issued `ticket` with [`Device::invite_device`], and fetches the person's
    /// feeds for a few seconds.
    pub async fn link(data_directory: &Path, ticket: &str, options: DeviceOptions) -> Result<Self> {
        let directory = data_directory.to_owned();
        // An interrupted pairing may have used up the invite for the key that it left.
        if let Some(secret_key) = run_blocking(move || read_key(&directory)).await? {
            // The identity refuses that key for good if it has revoked it, or has it at another level.
            let rejection = Rejection::KeyAlreadyAdded { key: secret_key.public_key() }.to_string();
            match Self::link_with_key(data_directory, ticket, secret_key, options.clone()).await {
                Err(Error::Peer(PeerError::PairingRefused { detail })) if detail.contains(&rejection) => {}
                result => return result,
            }
        }
        Self::link_with_key(data_directory, ticket, SecretKey::from_bytes(rand::random()), options).await
    }

    async fn link_with_key(
        data_directory: &Path,
        ticket: &str,
        secret_key: SecretKey,
        options: DeviceOptions,
    ) -> Result<Self> {
        let (directory, ticket) = (data_directory.to_owned(), ticket.to_owned());
        let start_pairing = move || {
            let store = open_uninitialized_store(&directory)?;
            let node = EnrollmentNode::start_pairing(get_time(), store, secret_key.clone(), &ticket, rand::random())?;
            write_key(&directory, &secret_key)?;
            Ok((node, secret_key))
        };
        Self::enroll(data_directory, options, start_pairing).await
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
        let request =
            RecoveryRequest { kept_keys: kept_keys.to_vec(), ..RecoveryRequest::new(phrase.clone(), network) };
        Self::recover_with_request(data_directory, request, options).await
    }

    /// Like [`Self::recover`]. The `replaced_key` of `request` is read from `data_directory`.
    pub async fn recover_with_request(
        data_directory: &Path,
        request: RecoveryRequest,
        options: DeviceOptions,
    ) -> Result<Self> {
        let directory = data_directory.to_owned();
        let start_recovery = move || {
            let (store, replaced_key) = match open_uninitialized_store(&directory) {
                Err(Error::Disk(DiskError::AlreadyInitialized { .. })) => {
                    open_initialized_store(&directory).map(|(store, key)| (store, Some(key)))?
                }
                result => (result?, None),
            };
            let (secret_key, request) =
                (SecretKey::from_bytes(rand::random()), RecoveryRequest { replaced_key, ..request });
            match EnrollmentNode::start_recovery(get_time(), store, secret_key.clone(), request, rand::random()) {
                Ok(node) => start_key_replacement(&directory, &secret_key).map(|()| (node, secret_key)),
                Err(Error::Disk(DiskError::AlreadyInitialized { .. })) => {
                    Err(DiskError::AlreadyInitialized { directory: directory.display().to_string() }.into())
                }
                Err(error) => Err(error),
            }
        };
        Self::enroll(data_directory, options, start_recovery).await
    }

    /// Runs the node of `create_node`, and then the device with the returned key until its first sync has ended.
    pub(super) async fn enroll(
        data_directory: &Path,
        options: DeviceOptions,
        create_node: impl FnOnce() -> Result<(EnrollmentNode, SecretKey)> + Send + 'static,
    ) -> Result<Self> {
        let (driver, secret_key) = run_blocking(move || {
            let (node, secret_key) = create_node()?;
            let (transport, _) = bind_transport(node.get_connection_key(), &DeviceOptions::default())?;
            Ok((Driver::start(transport, node, false)?, secret_key))
        })
        .await?;
        let enrollment = driver.wait_for(|node| node.take_result().transpose()).await?;
        let data_directory = data_directory.to_owned();
        let device = run_blocking(move || {
            drop(driver);
            let (transport, node_options) = bind_transport(&secret_key, &options)?;
            let node = enrollment.into_device(get_time(), node_options)?;
            finish_key_replacement(&data_directory, node.get_store())?;
            Self::start(&data_directory, transport, node, &options)
        })
        .await?;
        device.0.driver.wait_for(|node| Ok(node.is_first_sync_complete().then_some(()))).await?;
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

    pub(super) fn start(
        data_directory: &Path,
        transport: Transport,
        mut node: DeviceNode,
        options: &DeviceOptions,
    ) -> Result<Self> {
        if options.is_discovery_enabled {
            node.enable_remembered_peers();
        }
        Ok(Self(Arc::new(SharedState {
            stream_counter: Arc::default(),
            successors: node.get_successors().clone(),
            identity: node.get_identity(),
            key: node.get_key(),
            data_directory: data_directory.to_owned(),
            listen_address: transport.get_listen_address(),
            counters: transport.get_counters(),
            driver: Driver::start(transport, node, options.shares_runtime)?,
        })))
    }
}
