//! Serves the HTTP API of a device in this process.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::Context as _;
use clap::builder::FalseyValueParser;
use tangle_api::generate_token;
use tangle_device::{Device, DeviceOptions};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::Client;
use super::api_file::{ApiAddress, ApiFile};
use crate::context::Context;
use crate::error::WithHint;

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// The options of the daemon, and of the commands that stand in for it.
#[derive(clap::Args)]
#[command(next_help_heading = "Options of the running device")]
pub struct ServerOptions {
    /// Address of the HTTP API; port 0 picks a free port, the previous one if it can
    #[arg(long, env = "TANGLE_API", value_name = "ADDR", default_value = "127.0.0.1:0", value_parser = parse_address)]
    pub api: SocketAddr,
    #[command(flatten)]
    pub peers: PeerOptions,
    /// Whether the command ends by itself, so that no long-running command may depend on its server.
    #[arg(skip)]
    pub is_temporary: bool,
    /// Whether the command ends with a pairing. It is long-running, but no other such command may depend on its server.
    #[arg(skip)]
    pub is_pairing: bool,
}

#[derive(clap::Args)]
pub struct PeerOptions {
    /// Address at which other devices connect directly [default: [::]:0, which takes IPv6 only from the local network]
    #[arg(long, env = "TANGLE_LISTEN", value_name = "ADDR", value_parser = parse_address)]
    listen: Option<SocketAddr>,
    /// Do not look for devices on the local network, nor announce this one
    #[arg(long, env = "TANGLE_NO_DISCOVERY", value_parser = FalseyValueParser::new())]
    pub no_discovery: bool,
}

fn parse_address(text: &str) -> Result<SocketAddr, String> {
    let addresses = std::net::ToSocketAddrs::to_socket_addrs(text.trim());
    let address =
        addresses.map_err(|error| error.to_string()).map(|addresses| addresses.min_by_key(SocketAddr::is_ipv6));
    address
        .and_then(|address| address.ok_or_else(|| "the host has no address".to_owned()))
        .map_err(|cause| format!("{cause}; expected HOST:PORT, such as 127.0.0.1:7700"))
}

impl PeerOptions {
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen.unwrap_or((Ipv6Addr::UNSPECIFIED, 0).into())
    }

    pub fn get_device_options(&self, context: &Context) -> DeviceOptions {
        DeviceOptions {
            listen_address: Some(self.get_listen_address()),
            is_ipv6_on_link_only: self.listen.is_none(),
            is_discovery_enabled: !self.no_discovery,
            ..super::get_brief_options(context)
        }
    }
}

pub struct ApiServer {
    pub client: Client,
    api_file: ApiFile,
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<std::io::Result<()>>,
}

impl ApiServer {
    /// Listens with a new token, and writes `api.json`.
    pub async fn start(device: &Device, options: &ServerOptions) -> anyhow::Result<Self> {
        let (address, is_temporary) = (options.api, options.is_temporary);
        let listener = match is_temporary {
            true => tokio::net::TcpListener::bind(address).await.map(|listener| (listener, rand::random())),
            false => super::page_origin::bind_listener(device.get_data_directory(), address).await,
        };
        let (listener, renewal_key) = listener
            .with_context(|| format!("cannot serve the API on {address}"))
            .with_hint("pass another address with --api; port 0 picks a free port")?;
        let address = listener.local_addr()?;
        if !address.ip().is_loopback() {
            tracing::warn!(%address, "the API is reachable from other machines, and its token travels unencrypted");
        }
        let published = ApiAddress {
            url: format!("http://{}", get_connect_address(address)),
            token: generate_token(),
            is_temporary,
            is_pairing: options.is_pairing,
        };
        let api_file = ApiFile::create(device.get_data_directory(), &published)?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let (device, token, stop) = (device.clone(), published.token.clone(), async { drop(stop_receiver.await) });
        let task = tokio::spawn(async move {
            tangle_api::serve_with_renewal_key(listener, device, &token, renewal_key, stop).await
        });
        Ok(Self { client: Client::connect(published.url, published.token), api_file, stop_sender, task })
    }

    /// Waits without a timeout until no other command uses the server.
    pub async fn wait_for_commands(&self) {
        self.api_file.wait_for_leases().await;
    }

    /// Lets running commands finish, closes the listener, and waits briefly for the open requests.
    pub async fn stop(self) {
        self.api_file.withdraw().await;
        let _ = self.stop_sender.send(());
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, self.task).await;
    }
}

/// Returns a client that calls the routes of `device` without a socket.
pub fn create_local_client(device: &Device) -> Client {
    let token = generate_token();
    Client::from_router(tangle_api::create_router(device.clone(), &token), token)
}

fn get_connect_address(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    address
}
