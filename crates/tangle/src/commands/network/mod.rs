//! `tangle network`: creates, changes and inspects a network of relays.

mod keys;
mod policy;
mod recovery;
mod removal;
mod status;

use std::path::PathBuf;
use std::time::Duration;

use serde_json::json;
use tangle_core::{PublicKey, TangleId};
use tangle_relay::list_homes;
use tangle_relay::operator::{
    CERTIFICATE_LIFETIME, NetworkDirectory, NetworkStatus, OperatorError, RelayAddress, RelayReport, parse_weight,
};

use crate::context::Context;
use crate::error::{WithHint, create_error};
use crate::output::escape_line;

const EXAMPLES: &str = "\
Examples:
  tangle network init --output-dir network a.example:7400=east b.example:7400=west c.example:7400=north
  tangle network status --network-dir network --wait 10m
  tangle network add-relay --network-dir network d.example:7400=south
  tangle network set-weight --network-dir network d.example:7400 4000
  tangle network remove-relay --network-dir network a.example:7400
  tangle network create-key backup --network-dir network --output-dir network-backup";

const POLL_INTERVAL: Duration = Duration::from_millis(250);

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
        /// Each relay's public address, and optionally its failure domain and its weight (1000 by default)
        #[arg(value_name = "HOST:PORT[=ZONE][@WEIGHT]", required = true)]
        addresses: Vec<RelayAddress>,
    },
    /// Let a new network call feeds current although some of its relays have never run
    Bootstrap {
        #[command(flatten)]
        directory: DirectoryArgument,
    },
    /// Replace the fleet log after most of its voters have lost their disks or will not return
    ///
    /// The reachable relays continue from the last view that one of them has. No relay is removed, and no copy is given
    /// up. Never use it on one side of a partition: each side would call feeds current without the other's posts.
    Recover {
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
    ///
    /// It asks the relays for the newest roster. With --offline, it uses that of the network directory.
    Homes {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The full ID of the feed or identity
        id: TangleId,
    },
    /// Add a relay to the roster: write its configuration, or enrol a volunteer's key
    AddRelay {
        #[command(flatten)]
        directory: ChangeArguments,
        /// The relay's public address, and optionally its failure domain and its weight (1000 by default)
        #[arg(value_name = "HOST:PORT[=ZONE][@WEIGHT]")]
        address: RelayAddress,
        /// The public key that a volunteer's `tangle relay init` has printed; no configuration is written then
        #[arg(long)]
        key: Option<PublicKey>,
    },
    /// Change a relay's share of the feeds
    SetWeight {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The relay's address or key
        relay: String,
        /// Its size relative to the others, such as its disk in GB; relays without one have 1000
        #[arg(value_parser = parse_weight)]
        weight: u32,
    },
    /// List the operator key, the backup key and the read-only keys
    Keys {
        #[command(flatten)]
        directory: DirectoryArgument,
    },
    /// Make a key with a network directory of its own: a new operator key, a backup key or a read-only key
    ///
    /// Once the network has a backup key, only its directory can make an operator key or another backup key.
    CreateKey {
        /// The directory of the operator key or the backup key
        #[arg(long, env = "TANGLE_NETWORK_DIR", value_name = "DIR", default_value = ".")]
        network_dir: PathBuf,
        role: keys::Role,
        /// The network directory to create
        #[arg(long, value_name = "OUT")]
        output_dir: PathBuf,
        /// After a theft: list only these relays from now on, by address or key, even if the thief has removed them
        #[arg(long = "keep-relay", value_name = "RELAY")]
        kept_relays: Vec<String>,
    },
    /// Remove a read-only key
    RemoveKey {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The key, as `tangle network keys` prints it
        key: PublicKey,
    },
    /// Move a relay's data to the others, and then remove it from the roster
    RemoveRelay {
        #[command(flatten)]
        directory: ChangeArguments,
        /// The relay's address or key
        relay: String,
        /// Remove the relay at once, without its data: for one that is lost or compromised
        #[arg(long)]
        force: bool,
        /// End an unfinished removal, and put the relay back in service
        #[arg(long, conflicts_with = "force")]
        cancel: bool,
    },
    /// Sign this directory's roster with a new version, to replace a lost or forked one
    ///
    /// Relays that the other side of a fork has added stay as draining. Other relays that only the replaced roster
    /// lists leave without a handoff, and posts that only they have are lost.
    ReissueRoster {
        #[command(flatten)]
        directory: ChangeArguments,
        /// Replace a fork even if that may undo its removals or lose saved posts
        #[arg(long)]
        force: bool,
    },
    #[command(flatten)]
    Policy(policy::Command),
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

#[derive(clap::Args)]
struct ChangeArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Change the roster although most relays do not answer: only if those are lost for good
    #[arg(long)]
    without_majority: bool,
}

impl ChangeArguments {
    fn open(&self) -> anyhow::Result<NetworkDirectory> {
        let mut directory = self.directory.open()?;
        if self.without_majority {
            directory.waive_majority();
        }
        Ok(directory)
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
        Command::Policy(command) => policy::run(command, context),
        Command::Bootstrap { directory } => bootstrap_network(&mut directory.open()?, context),
        Command::Recover { directory } => recovery::recover_log(&mut directory.open()?, context),
        Command::Status { directory, wait } => status::show_status(&mut directory.open()?, wait, context),
        Command::Homes { directory, id } => show_homes(&mut directory.open()?, &id, context),
        Command::AddRelay { directory, address, key: None } => add_relay(&mut directory.open()?, &address, context),
        Command::AddRelay { directory, address, key: Some(key) } => {
            enrol_relay(&mut directory.open()?, &address, key, context)
        }
        Command::SetWeight { directory, relay, weight } => set_weight(&mut directory.open()?, &relay, weight, context),
        Command::Keys { directory } => keys::list_keys(&mut directory.open()?, context),
        Command::CreateKey { network_dir, role, output_dir, kept_relays } => {
            keys::create_key(&mut DirectoryArgument { network_dir }.open()?, role, &output_dir, &kept_relays, context)
        }
        Command::RemoveKey { directory, key } => keys::remove_key(&mut directory.open()?, &key, context),
        Command::ReissueRoster { directory, force } => reissue_roster(&mut directory.open()?, force, context),
        Command::RemoveRelay { directory, relay, cancel: true, .. } => {
            removal::cancel_removal(&mut directory.open()?, &relay, context)
        }
        Command::RemoveRelay { directory, relay, force, .. } => {
            removal::remove_relay(&mut directory.open()?, &relay, force, context)
        }
    }
}

fn check_majority(status: &NetworkStatus) -> anyhow::Result<()> {
    if 2 * status.reachable_count <= status.relays.len() {
        return Err(create_error(
            format!(
                "only {} of {} relays answered, and feeds need a majority",
                status.reachable_count,
                status.relays.len()
            ),
            "start more relays, or create a network with fewer",
        ));
    }
    Ok(())
}

fn bootstrap_network(directory: &mut NetworkDirectory, context: &Context) -> anyhow::Result<()> {
    directory.check_write_access()?;
    let status = fetch_newest_roster(directory)?;
    status.check_roster()?;
    check_majority(&status)?;
    let has_new_disk = |report: &RelayReport| report.status.as_ref().is_some_and(|found| !found.is_store_complete);
    let status = if status.relays.iter().any(has_new_disk) { directory.bootstrap_relays()? } else { status };
    check_majority(&status)?;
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

fn update_roster_unless_offline(directory: &mut NetworkDirectory, context: &Context) -> anyhow::Result<()> {
    let status = (!context.is_offline).then(|| directory.update_roster()).transpose()?;
    status.iter().try_for_each(NetworkStatus::check_roster)?;
    if status.is_some_and(|status| status.reachable_count == 0) {
        context.output.print_note("No relay answered, so the answer is by the roster of the network directory.");
    }
    Ok(())
}

fn show_homes(directory: &mut NetworkDirectory, tangle: &TangleId, context: &Context) -> anyhow::Result<()> {
    update_roster_unless_offline(directory, context)?;
    let roster = &directory.get_roster().roster;
    let homes: Vec<_> = list_homes(roster, &tangle.0).iter().filter_map(|key| roster.find_relay(key)).collect();
    context.output.print_result(&json!({ "homes": homes }), || {
        homes.iter().map(|home| escape_line(&home.address)).collect::<Vec<_>>().join("\n")
    })
}

fn fetch_newest_roster(directory: &mut NetworkDirectory) -> anyhow::Result<NetworkStatus> {
    let status = directory.sync_with_relays()?;
    if status.reachable_count == 0 { Err(OperatorError::Unreachable.into()) } else { Ok(status) }
}

fn reissue_roster(directory: &mut NetworkDirectory, is_forced: bool, context: &Context) -> anyhow::Result<()> {
    directory.reissue_roster(is_forced)?;
    let (roster_version, network) = (directory.get_roster().roster.version, directory.get_ticket().to_string());
    context.output.print_result(&json!({ "roster_version": roster_version, "network": network }), || {
        format!(
            "Signed roster {roster_version}. Repeat each addition and removal that only the replaced roster had, \
             and run `tangle network remove-relay` for each draining relay."
        )
    })
}

fn add_relay(directory: &mut NetworkDirectory, address: &RelayAddress, context: &Context) -> anyhow::Result<()> {
    let (config_path, key) = directory.add_relay(address)?;
    let roster_version = directory.get_roster().roster.version;
    let network = directory.get_ticket().to_string();
    let is_provisional = directory.get_roster().roster.find_relay(&key).is_none();
    let result = json!({
        "config": config_path, "key": key, "roster_version": roster_version, "network": network,
        "is_provisional": is_provisional,
    });
    context.output.print_result(&result, || {
        if is_provisional {
            return format!(
                "No relay answered, so the new one is provisional: for up to {} days it forwards posts, and makes none saved \
                 or current.\nStart it with the configuration {}, and run this on each device:\n  tangle connect {network}\n\
                 Once the other relays are reachable, `tangle network status` adds it to the roster.",
                CERTIFICATE_LIFETIME.as_secs() / (24 * 3600),
                config_path.display()
            );
        }
        format!(
            "Added the relay in roster {roster_version}. Start it with the configuration {}.",
            config_path.display()
        )
    })
}

fn enrol_relay(
    directory: &mut NetworkDirectory,
    address: &RelayAddress,
    key: PublicKey,
    context: &Context,
) -> anyhow::Result<()> {
    directory.enrol_relay(address, key)?;
    let (roster_version, network) = (directory.get_roster().roster.version, directory.get_ticket().to_string());
    let result = json!({ "config": null, "key": key, "roster_version": roster_version, "network": network, "is_provisional": false });
    context.output.print_result(&result, || {
        format!("Added the relay in roster {roster_version}. Once it runs, it fetches that roster and its share.")
    })
}

fn set_weight(directory: &mut NetworkDirectory, name: &str, weight: u32, context: &Context) -> anyhow::Result<()> {
    fetch_newest_roster(directory)?;
    let relay = directory.find_relay(name)?;
    directory.set_weight(&relay.key, weight)?;
    let roster_version = directory.get_roster().roster.version;
    context.output.print_result(&json!({ "key": relay.key, "weight": weight, "roster_version": roster_version }), || {
        format!(
            "{} has the weight {weight} in roster {roster_version}. `tangle network status --wait 1h` ends once the feeds have moved.",
            escape_line(&relay.address)
        )
    })
}
