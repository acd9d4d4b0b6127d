//! `tangle cluster`: a network of relay processes on this machine.

use std::time::Duration;

use serde_json::json;
use tangle_harness::{Harness, Network};

use crate::context::Context;
use crate::signal::ShutdownSignal;

const EXAMPLES: &str = "\
Examples:
  tangle cluster --relays 3
  tangle init --name \"Wu Lin\" --network TICKET     in another terminal, with the printed ticket";

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(500);

/// Start a temporary network of relay processes on this machine
///
/// The relays listen on loopback, and their data is deleted when the command ends. For a lasting network, see
/// `tangle network init`.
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
    let mut network = harness.start_network(args.relays.into())?;
    let relays: Vec<_> = network
        .relays
        .iter()
        .map(|relay| json!({ "address": relay.address, "pid": relay.process.get_pid() }))
        .collect();
    let ready = json!({ "network": network.ticket, "directory": harness.get_directory(), "relays": relays });
    context.output.print_result(&ready, || format!("{} relays are ready. Network: {}", args.relays, network.ticket))?;
    tracing::info!(directory = %harness.get_directory().display(), "configuration, data and logs of the relays");
    tokio::select! {
        () = shutdown.wait() => Ok(()),
        error = supervise_relays(&mut network) => Err(error),
    }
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
