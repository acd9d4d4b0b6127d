//! `tangle cluster`: a network of relay processes on this machine.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use axum::routing::get;
use axum::{Json, Router};
use serde_json::json;
use tangle_core::RelayInfo;
use tangle_harness::{Harness, Network, ReservedPort};
use tangle_relay::operator::NetworkDirectory;
use tokio::net::TcpListener;
use tower_http::services::ServeDir;

use crate::context::Context;
use crate::error::create_error;
use crate::signal::ShutdownSignal;

const EXAMPLES: &str = "\
Examples:
  tangle cluster --relays 3
  tangle cluster --data-dir relays                 keep the network and its posts for the next start
  tangle init --name \"Wu Lin\" --network TICKET     in another terminal, with the printed ticket";

/// Only this machine's users reach the relays, so nobody needs to be vouched for.
const LIMITS: &str =
    "[limits]\nstranger_storage_bytes = 0x1000_0000_0000\nall_strangers_storage_bytes = 0x1000_0000_0000";

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(500);

/// Start a network of relay processes on this machine
///
/// The relays listen on loopback. With a data directory, they keep their keys and posts in DIR/cluster. Without one,
/// these are deleted when the command ends. For a network of several machines, see `tangle network init`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Number of relays; a post is saved once two have it
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000))]
    relays: u16,
    /// Serve the browser app in DIR on localhost; the default is `browser-app` beside this program or its directory
    #[arg(long, value_name = "DIR")]
    app_dir: Option<PathBuf>,
    /// The port of the browser app; a browser has one device for each port. If it is in use, a free one is taken
    #[arg(long, value_name = "PORT", default_value_t = 7780)]
    app_port: u16,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let mut shutdown = ShutdownSignal::install()?;
    let harness = Harness::new(std::env::current_exe()?)?;
    let kept_directory = context.explicit_data_directory.as_ref().map(|directory| directory.join("cluster"));
    let (mut network, _reserved_ports) = match &kept_directory {
        Some(directory) => open_kept_network(&harness, directory, args.relays.into())?,
        None => (harness.create_network(args.relays.into())?, Vec::new()),
    };
    for relay in &network.relays {
        if !std::fs::read_to_string(&relay.config_path)?.contains("[limits]") {
            relay.configure(LIMITS)?;
        }
    }
    network.start_relays()?;
    let relays: Vec<_> = network
        .relays
        .iter()
        .map(|relay| json!({ "address": relay.address, "pid": relay.process.get_pid() }))
        .collect();
    let app_url = match args.app_dir.or_else(find_app_directory) {
        Some(directory) => Some(serve_app(&directory, args.app_port, &network.ticket).await?),
        None => None,
    };
    let app_line = app_url.as_ref().map(|url| format!("\nBrowser app: {url}")).unwrap_or_default();
    let ready = json!({ "network": network.ticket, "app_url": app_url, "directory": kept_directory.as_deref().unwrap_or(harness.get_directory()), "relays": relays });
    context
        .output
        .print_result(&ready, || format!("{} relays are ready. Network: {}{app_line}", args.relays, network.ticket))?;
    tracing::info!(directory = %harness.get_directory().display(), "the logs of the relays");
    if kept_directory.is_none() {
        tracing::warn!("this network is deleted at exit, and a device cannot move to another; --data-dir keeps it");
    }
    tokio::select! {
        () = shutdown.wait() => Ok(()),
        error = supervise_relays(&mut network) => Err(error),
    }
}

fn find_app_directory() -> Option<PathBuf> {
    let program = std::env::current_exe().ok()?;
    program.ancestors().skip(1).take(2).map(|parent| parent.join("browser-app")).find(|directory| directory.is_dir())
}

/// Serves the static files in `directory` on loopback until the command ends, and returns their URL.
async fn serve_app(directory: &Path, port: u16, network_ticket: &str) -> anyhow::Result<String> {
    if !directory.join("service-worker.js").is_file() {
        let message = format!("{} does not hold the browser app", directory.display());
        return Err(create_error(message, "build it with scripts/build-browser"));
    }
    let listener = match TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await {
        Ok(listener) => listener,
        Err(_) => TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?,
    };
    let url = format!("http://localhost:{}/", listener.local_addr()?.port());
    let config = Json(json!({ "network": network_ticket }));
    let router = Router::new().route("/config.json", get(config)).fallback_service(ServeDir::new(directory));
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(url)
}

/// Opens the network in `directory`, after creating it on free ports if there is none. Starts no relay, so the caller
/// must keep the returned reservations until the relays listen.
fn open_kept_network(
    harness: &Harness,
    directory: &Path,
    relay_count: usize,
) -> anyhow::Result<(Network, Vec<ReservedPort>)> {
    let mut ports = Vec::new();
    let network_directory = if directory.exists() {
        NetworkDirectory::open(directory)?
    } else {
        ports = (0..relay_count).map(|_| ReservedPort::reserve()).collect::<Result<Vec<_>, _>>()?;
        let parse_address = |port: &ReservedPort| port.address.to_string().parse().map_err(anyhow::Error::msg);
        NetworkDirectory::create(directory, &ports.iter().map(parse_address).collect::<Result<Vec<_>, _>>()?)?
    };
    let roster = &network_directory.get_roster().roster;
    if roster.relays.len() != relay_count {
        return Err(create_error(
            format!("the network in {} has {} relays, not {relay_count}", directory.display(), roster.relays.len()),
            format!("pass --relays {}, or use another data directory", roster.relays.len()),
        ));
    }
    let create_relay = |(index, relay): (usize, &RelayInfo)| {
        let data_directory = directory.join(format!("relay-{index}"));
        harness.create_relay_in(&relay.address, &data_directory.with_extension("toml"), data_directory)
    };
    let relays = roster.relays.iter().enumerate().map(create_relay).collect();
    let ticket = network_directory.get_ticket().to_string();
    Ok((Network { ticket, directory: directory.to_owned(), relays }, ports))
}

/// Logs each relay that exits, and returns when none is left. A user may kill relays to watch the failover.
async fn supervise_relays(network: &mut Network) -> anyhow::Error {
    while !network.relays.is_empty() {
        tokio::time::sleep(SUPERVISION_INTERVAL).await;
        network.relays.retain_mut(|relay| {
            let is_running = relay.process.is_running();
            if !is_running {
                tracing::warn!(address = relay.address, "a relay has exited");
            }
            is_running
        });
    }
    anyhow::anyhow!("every relay has exited")
}
