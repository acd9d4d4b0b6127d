//! `tangle network`: creates, changes and inspects a network of relays.

use std::fmt::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde_json::json;
use tangle_core::{RelayInfo, TangleId};
use tangle_relay::list_homes;
use tangle_relay::operator::{NetworkDirectory, NetworkStatus, OperatorError, RelayAddress, RelayReport};

use crate::context::Context;
use crate::error::{WithHint, create_error};
use crate::output::escape_line;

const EXAMPLES: &str = "\
Examples:
  tangle network init --output-dir network a.example:7400=east b.example:7400=west c.example:7400=north
  tangle network status --network-dir network --wait 10m
  tangle network add-relay --network-dir network d.example:7400=south
  tangle network remove-relay --network-dir network a.example:7400";

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Create, change or inspect a network of relays
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the operator's key and each relay's configuration
    Init {
        /// The network directory to create
        #[arg(long, value_name = "OUT")]
        output_dir: PathBuf,
        /// Each relay's public address, and optionally its failure domain
        #[arg(value_name = "HOST:PORT[=ZONE]", required = true)]
        addresses: Vec<RelayAddress>,
    },
    /// Let a new network call feeds current although some of its relays have never run
    Bootstrap {
        #[command(flatten)]
        directory: DirectoryArgument,
    },
    /// Show each relay's state, and how many feeds are short of copies
    Status {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// Wait up to this long, such as 10m, until every feed has its copies; fail otherwise
        #[arg(long, value_name = "TIMEOUT", value_parser = humantime::parse_duration)]
        wait: Option<Duration>,
    },
    /// Show the relays that store a feed or an identity log
    Homes {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The full ID of the feed or identity
        id: TangleId,
    },
    /// Add a relay to the roster, and write its configuration
    AddRelay {
        #[command(flatten)]
        directory: DirectoryArgument,
        #[arg(value_name = "HOST:PORT[=ZONE]")]
        address: RelayAddress,
    },
    /// Move a relay's data to the others, and then remove it from the roster
    RemoveRelay {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The relay's address or key
        relay: String,
        /// Remove the relay at once, without its data: for one that is lost or compromised
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
struct DirectoryArgument {
    /// The directory from `tangle network init`
    #[arg(long, alias = "output-dir", env = "TANGLE_NETWORK_DIR", value_name = "DIR", default_value = ".")]
    network_dir: PathBuf,
}

impl DirectoryArgument {
    fn open(&self) -> anyhow::Result<NetworkDirectory> {
        NetworkDirectory::open(&self.network_dir)
            .with_hint("pass the directory from `tangle network init` as --network-dir")
    }
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    match args.command {
        Command::Init { output_dir, addresses } => {
            let ticket = NetworkDirectory::create(&output_dir, &addresses)?.get_ticket().to_string();
            if addresses.len() < 3 {
                context
                    .output
                    .print_note("A post is saved once two relays have it, and three relays tolerate one failure.");
            }
            context.output.print_result(&json!({ "network": ticket }), || {
                format!(
                    "Wrote the operator's key and each relay's configuration to {}.\nNetwork: {ticket}",
                    output_dir.display()
                )
            })
        }
        Command::Bootstrap { directory } => bootstrap_network(&mut directory.open()?, context),
        Command::Status { directory, wait } => show_status(&mut directory.open()?, wait, context),
        Command::Homes { directory, id } => show_homes(&directory.open()?, &id, context),
        Command::AddRelay { directory, address } => add_relay(&mut directory.open()?, &address, context),
        Command::RemoveRelay { directory, relay, force } => {
            remove_relay(&mut directory.open()?, &relay, force, context)
        }
    }
}

fn bootstrap_network(directory: &mut NetworkDirectory, context: &Context) -> anyhow::Result<()> {
    let status = fetch_newest_roster(directory)?;
    let has_new_disk = |report: &RelayReport| report.status.as_ref().is_some_and(|found| !found.is_store_complete);
    let status = if status.relays.iter().any(has_new_disk) { directory.bootstrap_relays()? } else { status };
    if let Some(report) = status.relays.iter().find(|report| has_new_disk(report)) {
        return Err(create_error(
            format!("the network is not new: {} knows of posts on an unreachable relay", report.relay.address),
            "start the unreachable relays, or remove them with `tangle network remove-relay --force`",
        ));
    }
    context.output.print_result(&json!({ "reachable_count": status.reachable_count }), || {
        format!("The {} reachable relays no longer wait for the others.", status.reachable_count)
    })
}

fn show_status(directory: &mut NetworkDirectory, wait: Option<Duration>, context: &Context) -> anyhow::Result<()> {
    let start = Instant::now();
    let mut status = directory.sync_with_relays()?;
    while !status.is_fully_replicated && wait.is_some_and(|timeout| start.elapsed() < timeout) {
        std::thread::sleep(POLL_INTERVAL);
        status = directory.sync_with_relays()?;
    }
    let ticket = directory.get_ticket().to_string();
    let mut value = serde_json::to_value(&status)?;
    value["network"] = json!(ticket);
    context.output.print_result(&value, || format!("{}\nNetwork: {ticket}", format_status(&status)))?;
    match wait {
        _ if status.reachable_count == 0 => Err(OperatorError::Unreachable.into()),
        Some(timeout) if !status.is_fully_replicated => Err(create_error(
            format!("the network is not fully replicated after {}", humantime::format_duration(timeout)),
            "keep all other relays running, and restore those that are unreachable or not ready",
        )),
        _ => Ok(()),
    }
}

fn show_homes(directory: &NetworkDirectory, tangle: &TangleId, context: &Context) -> anyhow::Result<()> {
    let roster = &directory.get_roster().roster;
    let homes: Vec<_> = list_homes(roster, &tangle.0).iter().filter_map(|key| roster.find_relay(key)).collect();
    context.output.print_result(&json!({ "homes": homes }), || {
        homes.iter().map(|home| escape_line(&home.address)).collect::<Vec<_>>().join("\n")
    })
}

/// Makes sure that the next roster follows the network's newest one.
fn fetch_newest_roster(directory: &mut NetworkDirectory) -> anyhow::Result<NetworkStatus> {
    let status = directory.sync_with_relays()?;
    if status.reachable_count == 0 { Err(OperatorError::Unreachable.into()) } else { Ok(status) }
}

fn add_relay(directory: &mut NetworkDirectory, address: &RelayAddress, context: &Context) -> anyhow::Result<()> {
    fetch_newest_roster(directory)?;
    let (config_path, key) = directory.add_relay(address)?;
    let roster_version = directory.sync_with_relays()?.roster_version;
    let network = directory.get_ticket().to_string();
    let result = json!({ "config": config_path, "key": key, "roster_version": roster_version, "network": network });
    context.output.print_result(&result, || {
        format!(
            "Added the relay in roster {roster_version}. Start it with the configuration {}.",
            config_path.display()
        )
    })
}

fn remove_relay(
    directory: &mut NetworkDirectory,
    name: &str,
    is_forced: bool,
    context: &Context,
) -> anyhow::Result<()> {
    fetch_newest_roster(directory)?;
    let relay = directory.find_relay(name)?;
    directory.drain_relay(&relay.key)?;
    if !is_forced {
        wait_for_handoff(directory, &relay, context)?;
    }
    directory.remove_relay(&relay.key)?;
    let roster_version = directory.sync_with_relays()?.roster_version;
    let network = directory.get_ticket().to_string();
    let result = json!({ "key": relay.key, "roster_version": roster_version, "network": network });
    context.output.print_result(&result, || {
        format!(
            "Removed {} in roster {roster_version}. It can be shut down.\nNetwork: {network}",
            escape_line(&relay.address)
        )
    })
}

/// Waits until the relay holds nothing or, if it is down, until the others have three copies of all that they hold.
fn wait_for_handoff(directory: &mut NetworkDirectory, relay: &RelayInfo, context: &Context) -> anyhow::Result<()> {
    let mut progress_time = Instant::now() + PROGRESS_INTERVAL;
    loop {
        let status = fetch_newest_roster(directory)?;
        let remaining_count =
            find_report(&status, relay).and_then(|report| report.status.as_ref()).map(|found| found.tangle_count);
        let unreachable_count = status.relays.len() - status.reachable_count;
        let note = match remaining_count {
            Some(0) => return Ok(()),
            Some(count) => format!(
                "The relay still holds {count} feeds and identity logs; {unreachable_count} relays are unreachable."
            ),
            None if status.is_fully_replicated => return Ok(()),
            None if status.may_have_unreachable_tangles => format!(
                "{unreachable_count} relays are unreachable, and may have the only copies of some feeds. Start them, \
                 or give up this relay's copies with --force."
            ),
            None => {
                format!("The relay is unreachable, and {} feeds are short of copies.", status.under_replicated_count)
            }
        };
        if Instant::now() >= progress_time {
            progress_time = Instant::now() + PROGRESS_INTERVAL;
            context.output.print_note(&format!("{note} Interrupting is safe; run the command again to continue."));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn find_report<'a>(status: &'a NetworkStatus, relay: &RelayInfo) -> Option<&'a RelayReport> {
    status.relays.iter().find(|report| report.relay.key == relay.key)
}

/// Returns nothing unless the relay's clock is wrong.
fn format_clock_warning(offset_ms: Option<i64>) -> String {
    let Some(offset_ms) = offset_ms.filter(|&offset_ms| tangle_relay::is_clock_wrong(offset_ms)) else {
        return String::new();
    };
    let offset = Duration::from_secs(offset_ms.unsigned_abs().saturating_add(500) / 1000);
    let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
    format!(
        "; its clock is {} {direction} the others: turn on time synchronization",
        humantime::format_duration(offset)
    )
}

fn format_status(status: &NetworkStatus) -> String {
    let width = status.relays.iter().map(|report| report.relay.address.len()).max().unwrap_or(0).max(5);
    let mut text =
        format!("{:width$}  {:>8}  {:>8}  {:>8}  {:>8}  STATE\n", "RELAY", "DEVICES", "TANGLES", "SHORT", "DISK MB");
    for report in &status.relays {
        let (counts, state) = match &report.status {
            Some(found) => {
                let counts = [
                    found.connection_count,
                    found.tangle_count,
                    found.under_replicated_count,
                    found.disk_bytes / 1_000_000,
                ];
                let state = match &found.problem {
                    _ if report.relay.is_draining => "draining",
                    Some(problem) => problem,
                    None if found.is_store_complete => "ready",
                    None => "ready, with a new disk that awaits the unreachable relays",
                };
                (
                    counts.map(|count| count.to_string()),
                    format!("{state}{}", format_clock_warning(found.clock_offset_ms)),
                )
            }
            None => {
                (["-"; 4].map(String::from), format!("unreachable: {}", report.error.as_deref().unwrap_or_default()))
            }
        };
        let counts = counts.map(|count| format!("{count:>8}")).join("  ");
        let _ = writeln!(text, "{:width$}  {counts}  {}", escape_line(&report.relay.address), escape_line(&state));
    }
    let is_store_complete = |report: &RelayReport| report.status.as_ref().is_some_and(|found| found.is_store_complete);
    let verdict = match (status.is_fully_replicated, status.may_have_unreachable_tangles) {
        (true, _) => "One relay may go down.",
        (false, false) => "Keep all relays running.",
        (false, true) if status.reachable_count == 0 || status.relays.iter().any(is_store_complete) => {
            "Further feeds may be on the unreachable relays alone; start or remove those."
        }
        (false, true) => {
            "Feeds are not current until the unreachable relays answer. If those have never run, use `tangle network bootstrap`."
        }
    };
    let (version, reachable_count, relay_count) = (status.roster_version, status.reachable_count, status.relays.len());
    let short_count = status.under_replicated_count;
    format!(
        "{text}Roster {version}: {reachable_count} of {relay_count} relays reachable, {short_count} feeds short of copies. {verdict}"
    )
}
