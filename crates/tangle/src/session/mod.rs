//! A command's access to the device: through the daemon if one runs, and otherwise in this process.
//!
//! Either way the command calls the same HTTP routes. The lock on the data directory decides which way it is, so a
//! stale `api.json` is never trusted.

mod api_file;
mod client;
mod events;
mod page_origin;
pub mod progress;
mod relay_wait;
mod server;

use std::cell::Cell;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use serde_json::Value;
use tangle_api::types::Status;
use tangle_device::error::DiskError;
use tangle_device::{Device, DeviceOptions, Error};

use self::api_file::ApiLease;
pub use self::client::{Client, encode_component};
pub use self::events::EventReader;
pub use self::relay_wait::{BRIEF_TIMEOUT, RelayWait};
pub use self::server::{ApiServer, PeerOptions, ServerOptions};
use crate::context::Context;
use crate::error::{WithHint, create_error};
use crate::output::Output;

/// How long a command waits for others that use the data directory without a daemon.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(120);
const LOCK_NOTE_DELAY: Duration = Duration::from_secs(2);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(15);

pub struct Session {
    pub client: Client,
    pub output: Output,
    /// The device, if this process runs it.
    pub device: Option<Device>,
    /// Set if this process stands in for the daemon.
    pub server: Option<ApiServer>,
    relay_wait: RelayWait,
    _lease: Option<ApiLease>,
}

/// Runs a short command. Without a daemon, the device first catches up, and afterwards uploads what is unsaved;
/// each step takes at most [`BRIEF_TIMEOUT`].
pub async fn run_synced<T>(
    context: &Context,
    command: impl AsyncFnOnce(&Session) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    Session::open(context, None).await?.run_synced(command).await
}

impl Session {
    /// With `server_options`, a device in this process also serves the API, so that a long-running command does not
    /// lock out the others.
    pub async fn open(context: &Context, server_options: Option<&ServerOptions>) -> anyhow::Result<Self> {
        let options = match server_options {
            Some(server_options) => server_options.peers.get_device_options(context),
            None => get_brief_options(context),
        };
        Self::open_with(context, options, server_options).await
    }

    /// Like [`Self::open`], with the `options` of a device in this process.
    pub async fn open_with(
        context: &Context,
        options: DeviceOptions,
        server_options: Option<&ServerOptions>,
    ) -> anyhow::Result<Self> {
        let directory = context.get_data_directory()?;
        let (started_at, mut has_noted_wait) = (Instant::now(), false);
        loop {
            match Device::open(&directory, options.clone()).await {
                Ok(device) => return Self::from_device(context, device, server_options).await,
                Err(Error::Disk(DiskError::Locked { .. })) => {}
                Err(error) => return Err(error.into()),
            }
            let is_long_running = server_options.is_some_and(|options| !options.is_temporary);
            if let Some((client, lease)) = connect_to_daemon(&directory, is_long_running).await? {
                let relay_wait = RelayWait::new(client.clone(), context.output);
                // A long-running command must not hold up the daemon's shutdown.
                let _lease = (!is_long_running).then_some(lease);
                return Ok(Self { client, output: context.output, device: None, server: None, relay_wait, _lease });
            }
            if started_at.elapsed() > LOCK_TIMEOUT {
                return Err(create_error(
                    format!("another process has used {} for {LOCK_TIMEOUT:?} without answering", directory.display()),
                    "wait for that command to end, or restart the daemon if it is stuck",
                ));
            }
            if started_at.elapsed() > LOCK_NOTE_DELAY && !std::mem::replace(&mut has_noted_wait, true) {
                context.output.print_note("Waiting for another tangle process that uses this data directory.");
            }
            tokio::time::sleep(LOCK_RETRY_INTERVAL).await;
        }
    }

    pub async fn from_device(
        context: &Context,
        device: Device,
        server_options: Option<&ServerOptions>,
    ) -> anyhow::Result<Self> {
        api_file::remove_stale_file(device.get_data_directory());
        let (client, server) = match server_options {
            Some(options) => match ApiServer::start(&device, options).await {
                Ok(server) => (server.client.clone(), Some(server)),
                Err(error) => {
                    device.shutdown().await;
                    return Err(error);
                }
            },
            None => (server::create_local_client(&device), None),
        };
        let relay_wait = RelayWait::new(client.clone(), context.output);
        Ok(Self { client, output: context.output, device: Some(device), server, relay_wait, _lease: None })
    }

    /// Runs `command`, and then shuts down what this process started, also after an error.
    pub async fn run<T>(self, command: impl AsyncFnOnce(&Self) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let result = command(&self).await;
        if let Some(server) = self.server {
            server.stop().await;
        }
        if let Some(device) = self.device {
            device.shutdown().await;
        }
        result
    }

    /// See [`run_synced`].
    pub async fn run_synced<T>(self, command: impl AsyncFnOnce(&Self) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let synced_command = async |session: &Session| {
            session.catch_up().await?;
            let value = command(session).await?;
            session.flush_outbox().await?;
            Ok(value)
        };
        self.run(synced_command).await
    }

    pub fn get_relay_wait(&self) -> &RelayWait {
        &self.relay_wait
    }

    pub async fn get_status(&self) -> anyhow::Result<Status> {
        self.client.get("/v1/status").await
    }

    /// Waits briefly until a device in this process is current. A daemon keeps itself current.
    pub async fn catch_up(&self) -> anyhow::Result<()> {
        if self.device.is_some() {
            self.relay_wait.wait_until(BRIEF_TIMEOUT, async |status| self.is_confirmed_current(status).await).await?;
        }
        Ok(())
    }

    /// Tells whether `status` is current, and a device in this process has asked a second relay for its roster. Without
    /// that, a removed relay could serve every short command.
    pub async fn is_confirmed_current(&self, status: &Status) -> anyhow::Result<bool> {
        let Some(device) = self.device.as_ref().filter(|_| status.is_current) else { return Ok(status.is_current) };
        Ok(device.call(|node, now| Ok(node.is_current() && !node.is_checking_roster(now))).await?)
    }

    /// Waits briefly until a device in this process has exchanged read markers and muting with the relays.
    pub async fn exchange_read_state(&self) -> anyhow::Result<()> {
        let Some(device) = &self.device else { return Ok(()) };
        let is_exchanged = async |_: &Status| Ok(device.call(|node, _| Ok(node.is_read_state_exchanged())).await?);
        self.relay_wait.wait_until(BRIEF_TIMEOUT, is_exchanged).await.map(drop)
    }

    /// Waits briefly until a device in this process has uploaded its posts. A daemon goes on after the command.
    pub async fn flush_outbox(&self) -> anyhow::Result<()> {
        if self.device.is_some() {
            self.relay_wait.wait_until(BRIEF_TIMEOUT, async |status| Ok(is_flushed(status))).await?;
        }
        Ok(())
    }
}

/// Tells whether the own posts are saved, and whether stopping the device would interrupt no upload.
fn is_flushed(status: &Status) -> bool {
    status.unsaved_count == 0 && !status.is_uploading
}

/// Waits for the posts that exist at its first status, so that a program that publishes without a pause cannot prolong it.
#[derive(Default)]
pub struct FlushWait {
    initial_count: Cell<Option<u64>>,
}

impl FlushWait {
    pub fn is_complete(&self, status: &Status) -> bool {
        let count = status.transfers.completed_upload_count;
        let initial_count = self.initial_count.get().unwrap_or(count);
        self.initial_count.set(Some(initial_count));
        is_flushed(status) || count >= initial_count + 2
    }

    /// Includes the posts that exist at the next status.
    pub fn restart(&self) {
        self.initial_count.set(None);
    }
}

/// Returns the options of a device that runs for one short command.
pub fn get_brief_options(context: &Context) -> DeviceOptions {
    DeviceOptions { is_online: !context.is_offline, ..DeviceOptions::default() }
}

/// Tells whether the process that has locked `directory` serves the API until it is stopped.
pub fn has_long_running_server(directory: &Path) -> bool {
    api_file::acquire_lease(directory).is_some_and(|(address, _)| !address.ends_by_itself())
}

/// Returns a client for the daemon in `api.json`, if that daemon answers. A long-running command takes its turn after a
/// server that ends by itself instead.
async fn connect_to_daemon(directory: &Path, is_long_running: bool) -> anyhow::Result<Option<(Client, ApiLease)>> {
    const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
    let lease =
        api_file::acquire_lease(directory).filter(|(address, _)| !(address.ends_by_itself() && is_long_running));
    let Some((address, lease)) = lease else { return Ok(None) };
    let client = Client::connect(address.url, address.token);
    let Ok(Ok(status)) = tokio::time::timeout(PROBE_TIMEOUT, client.get::<Value>("/v1/status")).await else {
        return Ok(None);
    };
    serde_json::from_value::<Status>(status)
        .context("the running daemon is of another version than this command")
        .with_hint("restart the daemon, so that it runs the same version as this command")?;
    Ok(Some((client, lease)))
}
