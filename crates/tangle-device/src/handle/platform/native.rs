//! A process with threads, sockets and a file system.

use std::fs::File;
pub(crate) use std::fs::{read_to_string, remove_file};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tangle_net::{NetError, NodeHandle, RunningNode, Transport};
use tangle_store::{Disk, FileDisk, StoreError};
pub(crate) use tangle_store::{create_private_directory, write_secret_file};
use tangle_sync::Node;
use tokio::task::JoinHandle;
pub use tokio::time::sleep;

use crate::limits::MAX_TICKET_PEER_ADDRESSES;
use crate::{Error, Result};

pub(crate) fn is_directory(path: &Path) -> bool {
    path.is_dir()
}

pub(crate) fn open_disk(directory: &Path) -> Result<Arc<dyn Disk>, StoreError> {
    Ok(Arc::new(FileDisk::open(directory)?))
}

/// It is durable, and needs no data block.
pub(crate) fn create_empty_file(path: &Path) -> io::Result<()> {
    File::create(path)?;
    sync_parent_directory(path)
}

/// Succeeds also if `path` does not exist.
pub(crate) fn remove_file_durably(path: &Path) -> io::Result<()> {
    match remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => sync_parent_directory(path),
    }
}

fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

pub(crate) fn list_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    std::fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
}

/// Returns the addresses at which others reach a listener: its own, or for a wildcard those of the interfaces.
pub(crate) fn list_reachable_addresses(listener: SocketAddr) -> Vec<String> {
    /// Each address lengthens a ticket, so only likely addresses of a local network go beyond this count.
    const USUAL_ADDRESS_COUNT: usize = 4;
    if !listener.ip().is_unspecified() {
        return vec![listener.to_string()];
    }
    let mut interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    interfaces.retain(|interface| interface.ip().is_ipv4() || (listener.is_ipv6() && !interface.is_link_local()));
    if interfaces.iter().any(|interface| !interface.is_loopback()) {
        interfaces.retain(|interface| !interface.is_loopback());
    }
    let get_rank = |interface: &if_addrs::Interface| {
        (!interface.is_oper_up(), is_container_interface(&interface.name), interface.ip().is_ipv6())
    };
    interfaces.sort_by_key(get_rank);
    let likely_count = interfaces.partition_point(|interface| get_rank(interface) == (false, false, false));
    let addresses = interfaces.iter().map(|interface| SocketAddr::new(interface.ip(), listener.port()).to_string());
    addresses.take(likely_count.clamp(USUAL_ADDRESS_COUNT, MAX_TICKET_PEER_ADDRESSES)).collect()
}

/// Tells whether `name` is a default one for the host's side of a network of containers or virtual machines.
fn is_container_interface(name: &str) -> bool {
    const PREFIXES: [&str; 11] =
        ["docker", "podman", "veth", "cni", "flannel", "virbr", "lxcbr", "lxdbr", "incusbr", "vmnet", "vboxnet"];
    // Docker appends 12 digits of a network's ID. A name such as `br-lan` is a bridge of real adapters.
    let is_network_id = |suffix: &str| suffix.len() == 12 && suffix.bytes().all(|byte| byte.is_ascii_hexdigit());
    PREFIXES.iter().any(|prefix| name.starts_with(prefix)) || name.strip_prefix("br-").is_some_and(is_network_id)
}

/// Runs `operation`, which blocks, off the asynchronous runtime.
pub(crate) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(operation).await.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_) => Err(Error::ShutDown),
    })
}

pub(crate) enum Runner<N> {
    Thread(RunningNode<N>),
    Task(JoinHandle<std::io::Result<N>>),
}

impl<N: Node + Send + 'static> Runner<N> {
    pub fn start(transport: Transport, node: N, shares_runtime: bool) -> Result<(NodeHandle<N>, Self)> {
        Ok(match shares_runtime {
            true => transport.start_task(node).map(|(handle, task)| (handle, Self::Task(task)))?,
            false => transport.start(node).map(|running| (running.get_handle(), Self::Thread(running)))?,
        })
    }

    pub fn stop(self, handle: &NodeHandle<N>) -> Result<N> {
        Ok(match self {
            Self::Thread(running) => running.shutdown(),
            Self::Task(task) => {
                handle.request_shutdown();
                let result = tokio::runtime::Handle::current().block_on(task);
                result.map_or(Err(NetError::Panicked), |result| Ok(result?))
            }
        }?)
    }
}
