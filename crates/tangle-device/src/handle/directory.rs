//! A device's data directory and sockets.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use tangle_core::SecretKey;
use tangle_net::{Transport, TransportOptions};
use tangle_store::{Store, StoreError, StoreOptions};

use super::platform::{self, create_private_directory, list_reachable_addresses, write_secret_file};
use crate::error::DiskError;
use crate::{DeviceNode, DeviceOptions, Error, NodeOptions, Result};

pub(super) const KEY_FILE_NAME: &str = "device.key";
/// The key that a recovery is about to commit to the store.
const NEXT_KEY_FILE_NAME: &str = "device.key.next";
const PORT_FILE_NAME: &str = "listen-port";
const STORE_DIRECTORY_NAME: &str = "store";

/// Opens and locks the store of an initialized data directory, and reads its key.
pub(super) fn open_initialized_store(data_directory: &Path) -> Result<(Store, SecretKey)> {
    let store =
        platform::is_directory(&get_store_directory(data_directory)).then(|| open_store(data_directory)).transpose()?;
    let directory = data_directory.display().to_string();
    let store = store.filter(DeviceNode::is_initialized).ok_or(DiskError::NotInitialized { directory })?;
    finish_key_replacement(data_directory, &store)?;
    let path = data_directory.join(KEY_FILE_NAME).display().to_string();
    Ok((store, read_key(data_directory)?.ok_or(DiskError::MissingKeyFile { path })?))
}

/// Creates or opens, and locks, the store of a data directory that has no identity yet.
pub(super) fn open_uninitialized_store(data_directory: &Path) -> Result<Store> {
    create_private_directory(data_directory).map_err(|error| DiskError::from_io("create", data_directory, &error))?;
    let store = Some(open_store(data_directory)?).filter(|store| !DeviceNode::is_initialized(store));
    Ok(store.ok_or_else(|| DiskError::AlreadyInitialized { directory: data_directory.display().to_string() })?)
}

fn open_store(data_directory: &Path) -> Result<Store> {
    let disk = platform::open_disk(&get_store_directory(data_directory)).map_err(|error| match error {
        StoreError::Locked { .. } => Error::from(DiskError::Locked { directory: data_directory.display().to_string() }),
        error => error.into(),
    })?;
    let verification_concurrency = std::thread::available_parallelism().map_or(1, usize::from);
    Ok(Store::open(disk, StoreOptions { verification_concurrency, ..StoreOptions::for_device() })?)
}

#[cfg(unix)]
impl crate::Device {
    /// Replaces each file of the store in `data_directory` that has unreadable sectors with a copy that has zeros there,
    /// so that the device opens and repairs the damage. It does nothing while another process has the device open.
    pub fn replace_unreadable_files(data_directory: &Path) -> Result<Vec<tangle_store::ReplacedFile>> {
        let directory = get_store_directory(data_directory);
        match platform::is_directory(&directory).then(|| tangle_store::FileDisk::open(directory)) {
            None | Some(Err(StoreError::Locked { .. })) => Ok(Vec::new()),
            Some(disk) => Ok(disk?.replace_unreadable_files()?),
        }
    }
}

fn get_store_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(STORE_DIRECTORY_NAME)
}

/// Returns `None` if there is no key file.
pub(super) fn read_key(data_directory: &Path) -> Result<Option<SecretKey>> {
    read_key_file(&data_directory.join(KEY_FILE_NAME))
}

fn read_key_file(path: &Path) -> Result<Option<SecretKey>> {
    match platform::read_to_string(path) {
        Ok(text) => text.parse().map(Some).map_err(|error| {
            DiskError::InvalidKeyFile { path: path.display().to_string(), detail: format!("{error}") }.into()
        }),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(DiskError::from_io("read", path, &error).into()),
    }
}

pub(super) fn write_key(data_directory: &Path, secret_key: &SecretKey) -> Result<()> {
    write_key_file(&data_directory.join(KEY_FILE_NAME), secret_key)
}

/// Writes `secret_key` beside the present key, so that a crash leaves the store's key in one of the two files.
pub(super) fn start_key_replacement(data_directory: &Path, secret_key: &SecretKey) -> Result<()> {
    write_key_file(&data_directory.join(NEXT_KEY_FILE_NAME), secret_key)
}

/// Makes the next key the device's if `store` belongs to it, and otherwise discards it.
pub(super) fn finish_key_replacement(data_directory: &Path, store: &Store) -> Result<()> {
    let path = data_directory.join(NEXT_KEY_FILE_NAME);
    let Some(secret_key) = read_key_file(&path)? else { return Ok(()) };
    if DeviceNode::get_stored_key(store) == Some(secret_key.public_key()) {
        write_key(data_directory, &secret_key)?;
    }
    Ok(platform::remove_file(&path).map_err(|error| DiskError::from_io("remove", &path, &error))?)
}

fn write_key_file(path: &Path, secret_key: &SecretKey) -> Result<()> {
    write_secret_file(path, format!("{}\n", secret_key.to_secret_string()).as_bytes())
        .map_err(|error| DiskError::from_io("write", path, &error).into())
}

/// Opens the sockets that `options` ask for, and returns them with the options of a node that uses them.
pub(super) fn bind_transport(secret_key: &SecretKey, options: &DeviceOptions) -> Result<(Transport, NodeOptions)> {
    let transport = Transport::bind(TransportOptions {
        listen_address: options.listen_address.map(|address| address.to_string()),
        accepts_remote_ipv6: !options.is_ipv6_on_link_only,
        is_discovery_enabled: options.is_discovery_enabled,
        ..TransportOptions::new(secret_key.clone())
    })?;
    let listen_addresses = transport.get_listen_address().map(list_reachable_addresses).unwrap_or_default();
    Ok((transport, NodeOptions { rng_seed: rand::random(), is_online: options.is_online, listen_addresses }))
}

/// Like [`bind_transport`], but for port 0 it prefers the port that was picked last, so that tickets outlast a restart.
pub(super) fn bind_previous_port(
    data_directory: &Path,
    secret_key: &SecretKey,
    options: &DeviceOptions,
) -> Result<(Transport, NodeOptions)> {
    let Some(address) = options.listen_address.filter(|address| address.port() == 0) else {
        return bind_transport(secret_key, options);
    };
    let path = data_directory.join(PORT_FILE_NAME);
    if let Some(port) = std::fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok())
        && let listen_address = Some(SocketAddr::new(address.ip(), port))
        && let Ok(bound) = bind_transport(secret_key, &DeviceOptions { listen_address, ..options.clone() })
    {
        return Ok(bound);
    }
    let (transport, node_options) = bind_transport(secret_key, options)?;
    if let Some(Err(error)) = transport
        .get_listen_address()
        .map(|address| write_secret_file(&path, format!("{}\n", address.port()).as_bytes()))
    {
        tracing::warn!(%error, "cannot record the listen port; this device's tickets will not outlast a restart");
    }
    Ok((transport, node_options))
}
