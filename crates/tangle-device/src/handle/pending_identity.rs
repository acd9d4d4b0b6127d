//! A new identity before its commit.

use std::path::{Path, PathBuf};

use tangle_core::{IdentityId, NetworkTicket, PublicKey, TangleId};
use tangle_net::{Transport, get_time};

use super::Device;
use super::directory::{bind_transport, open_uninitialized_store, write_key};
use super::driver::run_blocking;
use crate::{DeviceNode, DeviceOptions, RecoveryPhrase, Result};

/// An identity that exists only in memory, so that its recovery phrase can be shown before [`Self::commit`].
/// A drop or a crash before then leaves the data directory uninitialized.
pub struct PendingIdentity {
    data_directory: PathBuf,
    node: DeviceNode,
    phrase: RecoveryPhrase,
    transport: Transport,
    options: DeviceOptions,
}

impl PendingIdentity {
    /// Takes the parameters of [`Device::create`], and locks `data_directory`.
    pub async fn create(
        data_directory: &Path,
        name: &str,
        network: Option<NetworkTicket>,
        options: DeviceOptions,
    ) -> Result<Self> {
        Self::create_from_seed(data_directory, rand::random(), name, network, options).await
    }

    /// Like [`Self::create`]. The phrase and the device key are functions of `seed`, which must be secret and uniformly random.
    pub async fn create_from_seed(
        data_directory: &Path,
        seed: [u8; 32],
        name: &str,
        network: Option<NetworkTicket>,
        options: DeviceOptions,
    ) -> Result<Self> {
        let (data_directory, name) = (data_directory.to_owned(), name.to_owned());
        run_blocking(move || {
            let store = open_uninitialized_store(&data_directory)?;
            let secret_key = DeviceNode::derive_device_key(&seed);
            let (transport, node_options) = bind_transport(&secret_key, &options)?;
            write_key(&data_directory, &secret_key)?;
            let (node, phrase) = DeviceNode::create_uncommitted(get_time(), store, seed, &name, network, node_options)?;
            Ok(Self { data_directory, node, phrase, transport, options })
        })
        .await
    }

    pub fn get_phrase(&self) -> &RecoveryPhrase {
        &self.phrase
    }

    pub fn get_identity(&self) -> IdentityId {
        self.node.get_identity()
    }

    pub fn get_key(&self) -> PublicKey {
        self.node.get_key()
    }

    pub fn get_personal_feed(&self) -> Option<TangleId> {
        self.node.get_personal_feed()
    }

    /// Writes the identity to the disk, and starts its device.
    pub async fn commit(mut self) -> Result<Device> {
        run_blocking(move || {
            self.node.commit_blocking(get_time())?;
            Device::start(&self.data_directory, self.transport, self.node, &self.options)
        })
        .await
    }
}
