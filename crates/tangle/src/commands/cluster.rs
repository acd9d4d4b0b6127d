//! `tangle cluster`: a network of relay processes on this machine.

use std::path::Path;
use std::time::Duration;

use serde_json::json;
use tangle_core::RelayInfo;
use tangle_harness::{Harness, Network, ReservedPort};
use tangle_relay::operator::NetworkDirectory;

use crate::context::Context;
use crate::error::create_error;
use crate::signal::ShutdownSignal;

const EXAMPLES: &str = "\
Examples:
  tangle cluster --relays 3
  tangle cluster --data-dir relays                 keep the network and its posts for the next start
  tangle init --name \"Wu Lin\" --network TICKET     in another terminal, with the printed ticket";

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
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let mut shutdown = ShutdownSignal::install()?;
    let harness = Harness::new(std::env::current_exe()?)?;
    let kept_directory = context.explicit_data_directory.as_ref().map(|directory| directory.join("cluster"));
    let (mut network, _reserved_ports) = match &kept_directory {
        Some(directory) => open_kept_network(&harness, directory, args.relays.into())?,
        None => (harness.create_network(args.relays.into())?, Vec::new()),
    };
    network.start_relays()?;
    let relays: Vec<_> = network
        .relays
        .iter()
        .map(|relay| json!({ "address": relay.address, "pid": relay.process.get_pid() }))
        .collect();
    let ready = json!({ "network": network.ticket, "directory": kept_directory.as_deref().unwrap_or(harness.get_directory()), "relays": relays });
    context.output.print_result(&ready, || format!("{} relays are ready. Network: {}", args.relays, network.ticket))?;
    tracing::info!(directory = %harness.get_directory().display(), "the logs of the relays");
    if kept_directory.is_none() {
        tracing::warn!("this network is deleted at exit, and a device cannot move to another; --data-dir keeps it");
    }
    tokio::select! {
        () = shutdown.wait() => Ok(()),
        error = supervise_relays(&mut network) => Err(error),
    }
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
