//! A [`RelayNode`] on real sockets and a real disk, and the tools that work on its data directory.

mod directory;
mod load;
mod metrics;
mod push;
mod run_file;
mod shards;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use tangle_core::RosterError;
use tangle_net::{NetError, NodeHandle, NodeStopped, RunningNode, Transport, TransportOptions};
use tangle_store::{BackupReport, CheckReport, FileDisk, Store, StoreError, StoreOptions};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use self::run_file::RunFile;
pub use self::run_file::{RunRecord, record_run};
use self::shards::ShardThreads;
use crate::limits::MAX_SHARDS;
use crate::replication::mark_disk_as_replaced;
use crate::{RelayConfig, RelayLimits, RelayNode, RelayOptions};

/// The connections that the transport takes beyond the node's limits: peer connections, and those that are told why
/// they are refused.
const CONNECTION_HEADROOM: usize = 4096;
/// The same under a low open-file limit. It exceeds the arrivals that wait while relays are expected.
const REDUCED_CONNECTION_HEADROOM: usize = 1536;

/// A shard takes three file descriptors, so a low open-file limit permits one for each such number of connections.
const CAPACITY_PER_SHARD: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("the data directory belongs to another network: {0}")]
    Roster(#[from] RosterError),
    #[error("cannot serve metrics on {address}: {cause}; choose another metrics address")]
    Metrics { address: String, cause: std::io::Error },
}

/// A running relay. Its methods need a Tokio runtime, on which it serves metrics.
pub struct RelayServer {
    node: RunningNode<RelayNode>,
    listen_address: SocketAddr,
    metrics: Option<(SocketAddr, JoinHandle<()>)>,
    exit: oneshot::Receiver<()>,
    start_config: RelayConfig,
    run_file: Arc<RunFile>,
}

impl RelayServer {
    /// `run_path` names a file outside `data_directory`, in which the relay records which store it last ran on.
    pub async fn start(config: &RelayConfig, data_directory: &Path, run_path: &Path) -> Result<Self, ServerError> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let store_options = StoreOptions { verification_concurrency: core_count, ..StoreOptions::for_relay() };
        let mut store = Store::open(Arc::new(FileDisk::open(data_directory)?), store_options)?;
        directory::detect_copy(data_directory, &mut store)
            .map_err(|cause| StoreError::Directory { directory: data_directory.to_owned(), cause })?;
        let run_file = RunFile::start_run(run_path, &mut store, config);
        let report = store.get_open_report();
        tracing::info!(key = %config.secret_key.public_key(), report.was_empty, report.is_damaged, "opened the store");
        let (key, roster) = (config.secret_key.clone(), config.signed_roster.clone());
        let mut node = RelayNode::new(key, roster, get_feasible_options(config), store, rand::random())?;
        let recorder = run_file.clone();
        node.set_roster_recorder(move |version| recorder.save_roster_version(version));
        let recorder = run_file.clone();
        node.set_adoption_recorder(move |adoption| recorder.save_adoption(adoption));
        node.set_push_sender(push::create_sender(config.push_contact.clone()));

        let (exit_sender, exit) = oneshot::channel();
        let transport = Transport::bind(TransportOptions {
            listen_address: Some(config.get_listen_address()),
            accepts_quic: true,
            limits_wake_ups: true,
            measures_cpu_share: true,
            max_connections: config.limits.max_connections.saturating_add(CONNECTION_HEADROOM),
            max_connections_per_address: config.limits.max_connections_per_address.saturating_add(CONNECTION_HEADROOM),
            on_exit: Some(Box::new(move || drop(exit_sender))),
            ..TransportOptions::new(config.secret_key.clone())
        })?;
        let listen_address = transport.get_listen_address().expect("the options have a listen address");
        let shard_count = if core_count > 1 {
            core_count.min(MAX_SHARDS).min(tangle_net::get_inbound_capacity() / CAPACITY_PER_SHARD)
        } else {
            0
        };
        let shards = (0..shard_count).map(|_| transport.create_shard()).collect();
        let node = transport.start(node)?;
        run_file.clone().track_progress(node.get_handle());
        directory::track_free_space(data_directory.to_owned(), node.get_handle());
        let shards = ShardThreads::new(shards, node.get_handle());
        // `wait_for_failure` reports a node that has stopped.
        let _ = node.get_handle().submit(|node, _, _| node.set_shard_driver(shards));
        let metrics = match &config.metrics_address {
            Some(address) => {
                let result = metrics::start_server(address, node.get_handle()).await;
                Some(result.map_err(|cause| ServerError::Metrics { address: address.clone(), cause })?)
            }
            None => None,
        };
        Ok(Self { node, listen_address, metrics, exit, start_config: config.clone(), run_file })
    }

    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    pub fn get_metrics_address(&self) -> Option<SocketAddr> {
        self.metrics.as_ref().map(|(address, _)| *address)
    }

    pub fn get_handle(&self) -> NodeHandle<RelayNode> {
        self.node.get_handle()
    }

    /// Applies `config`, and returns the names of the changed settings that take full effect only after a restart.
    pub fn reload_config(&self, config: RelayConfig) -> Result<Vec<&'static str>, NodeStopped> {
        let start = &self.start_config;
        let exceeds_headroom = |get_limit: fn(&RelayLimits) -> usize| {
            get_limit(&config.limits) > get_limit(&start.limits).saturating_add(CONNECTION_HEADROOM / 2)
        };
        let settings = [
            ("secret_key", config.secret_key.public_key() != start.secret_key.public_key()),
            ("listen_address", config.get_listen_address() != start.get_listen_address()),
            ("metrics_address", config.metrics_address != start.metrics_address),
            ("push_contact", config.push_contact != start.push_contact),
            ("max_connections", exceeds_headroom(|limits| limits.max_connections)),
            ("max_connections_per_address", exceeds_headroom(|limits| limits.max_connections_per_address)),
        ];
        self.node.get_handle().submit(move |node, now, io| {
            node.set_options(now, io, get_feasible_options(&config));
            if let Err(error) = node.offer_roster(now, io, config.signed_roster) {
                tracing::error!(%error, "ignored the configuration's roster");
            }
        })?;
        Ok(settings.into_iter().filter_map(|(name, needs_restart)| needs_restart.then_some(name)).collect())
    }

    /// Completes if the event loop ends by itself, which only a failure causes. Cancel safe.
    pub async fn wait_for_failure(&mut self) {
        let _ = (&mut self.exit).await;
    }

    /// Closes all connections, so that devices and relays fail over at once, and then the store.
    pub fn shut_down(self) -> Result<(), ServerError> {
        if let Some((_, task)) = self.metrics {
            task.abort();
        }
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        // A stopped node drops the sender too.
        let _ = self.node.get_handle().submit(move |node, _, io| {
            node.announce_shutdown(io);
            drop(sender);
        });
        let _ = receiver.recv();
        let node = self.node.shutdown()?;
        self.run_file.save_progress(&node);
        Ok(node.into_store().close()?)
    }
}

/// Lowers `max_connections` to what the open-file limit permits, so that devices cannot lock out relays or the operator.
fn get_feasible_options(config: &RelayConfig) -> RelayOptions {
    let (mut options, capacity) = (config.get_options(), tangle_net::get_inbound_capacity());
    let max_connections = capacity - REDUCED_CONNECTION_HEADROOM.min(capacity / 4);
    if max_connections < options.limits.max_connections {
        tracing::warn!(max_connections, "the open-file limit lowers max_connections; raise it, as with LimitNOFILE");
        options.limits.max_connections = max_connections;
    }
    options
}

/// Copies the store of a running or stopped relay to the empty `output_directory`, which is then a data directory.
pub fn back_up_relay(data_directory: &Path, output_directory: &Path) -> Result<BackupReport, StoreError> {
    let source = FileDisk::open_read_only(data_directory)?;
    let destination = Arc::new(FileDisk::open(output_directory)?);
    let report = tangle_store::back_up_store(&source, destination.clone())?;
    // A relay that starts from the copy lacks later posts, and must not count as one that kept its disk.
    let mut store = Store::open(destination, StoreOptions::for_relay())?;
    mark_disk_as_replaced(&mut store);
    store.close()?;
    Ok(report)
}

/// Verifies every record and signature in the data directory of a stopped relay, or in a backup.
pub fn check_relay(data_directory: &Path) -> Result<CheckReport, StoreError> {
    // The first call fails for a missing directory, which the second would create.
    FileDisk::open_read_only(data_directory)?;
    tangle_store::check_store(Arc::new(FileDisk::open(data_directory)?))
}
