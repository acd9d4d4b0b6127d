//! `tangle daemon`.

use std::time::{Duration, Instant};

use serde_json::json;
use tangle_device::error::DiskError;
use tangle_device::{Device, DeviceNode, DeviceOptions, Error};

use crate::context::Context;
use crate::session::{LOCK_TIMEOUT, ServerOptions, Session, has_long_running_server};
use crate::signal::ShutdownSignal;

const EXAMPLES: &str = "\
Examples:
  tangle daemon
  tangle daemon --api 127.0.0.1:7700 --listen 0.0.0.0:7701
  tangle daemon --offline              sync only with devices on the local network";

/// A daemon that was just killed holds the lock for a moment.
const DAEMON_LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(15);
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
const LARGE_SYNC_POST_COUNT: u64 = 4096;

/// Run the device: keep its feeds current, and serve the HTTP API
///
/// The API's address and token are in api.json in the data directory. Other commands use the daemon while it runs.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    server: ServerOptions,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    // A catch-up otherwise holds a third more memory, for the same CPU time (journal/device-cost.md).
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    let mut shutdown = ShutdownSignal::install()?;
    let Some(device) = open_device(&args.server, context, &mut shutdown).await? else { return Ok(()) };
    let session = Session::from_device(context, device.clone(), Some(&args.server)).await?;
    let serve = async |session: &Session| {
        let (api_url, listen_address) =
            (&session.client.url, device.get_listen_address().unwrap_or(args.server.peers.get_listen_address()));
        let ready = json!({ "api_url": api_url, "listen_address": listen_address });
        context
            .output
            .print_result(&ready, || format!("The device is ready. API: {api_url}, peers: {listen_address}"))?;
        tracing::info!(identity = %device.get_identity(), key = %device.get_key(), "the device is running");
        tokio::select! {
            () = shutdown.wait() => Ok(()),
            () = release_memory_when_idle(&device) => anyhow::bail!("the device has stopped; the log above has the cause"),
        }
    };
    session.run(serve).await
}

/// Returns the memory of each large sync to the operating system, until the device stops.
async fn release_memory_when_idle(device: &Device) {
    let (mut changes, mut released_post_count) = (device.watch_changes(), 0);
    // `Device::get_status` would wake the radio of a device in the background.
    let get_post_count = async || device.call(|node, _| Ok(node.get_status().received_post_count)).await.unwrap_or(0);
    let release = async {
        while changes.changed().await.is_ok() {
            let previous_count = get_post_count().await;
            tokio::time::sleep(IDLE_INTERVAL).await;
            let post_count = get_post_count().await;
            if post_count >= released_post_count + LARGE_SYNC_POST_COUNT && post_count <= previous_count {
                released_post_count = post_count;
                let release_caches = |node: &mut DeviceNode, _| {
                    node.get_store_mut().release_caches();
                    Ok(())
                };
                if device.wait_until_current(Duration::MAX).await.and(device.call(release_caches).await).is_ok() {
                    tokio::time::sleep(IDLE_INTERVAL).await;
                    mimalloc::collect(true);
                }
            }
        }
    };
    tokio::select! {
        () = release => {}
        () = device.wait_until_stopped() => {}
    }
}

/// Waits for the commands that use the data directory. Returns `None` after a signal.
async fn open_device(
    options: &ServerOptions,
    context: &Context,
    shutdown: &mut ShutdownSignal,
) -> anyhow::Result<Option<Device>> {
    let (directory, started_at) = (context.get_data_directory()?, Instant::now());
    let options = DeviceOptions { shares_runtime: true, ..options.peers.get_device_options(context) };
    let get_timeout = || if has_long_running_server(&directory) { DAEMON_LOCK_TIMEOUT } else { LOCK_TIMEOUT };
    loop {
        match Device::open(&directory, options.clone()).await {
            Err(Error::Disk(DiskError::Locked { .. })) if started_at.elapsed() < get_timeout() => {
                if tokio::time::timeout(LOCK_RETRY_INTERVAL, shutdown.wait()).await.is_ok() {
                    return Ok(None);
                }
            }
            result => return Ok(Some(result?)),
        }
    }
}
