//! `tangle relay`: runs a relay, and backs up or checks its data directory.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::json;
use tangle_core::{NetworkTicket, SecretKey};
use tangle_relay::operator::RelayAddress;
use tangle_relay::{Enrolment, EnrolmentState, RelayConfig, RelayServer, back_up_relay, check_relay};
use tokio::signal::unix::{SignalKind, signal};

use crate::context::Context;
use crate::error::{WithHint, create_error};
use crate::output::escape_line;
use crate::signal::ShutdownSignal;

const EXAMPLES: &str = "\
Examples:
  tangle relay --config relay-0.toml --data-dir /var/lib/tangle-relay
  tangle relay init --config relay.toml --network TICKET d.example:7400=south@4000
  tangle relay backup --data-dir /var/lib/tangle-relay --output-dir /backup/monday
  tangle relay check --data-dir /backup/monday";

const CONFIG_HINT: &str = "use a file from `tangle network init` or `add-relay`, or from `tangle relay init`";
const ENROLMENT_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Run a relay, or back up or check its data
///
/// An empty data directory is refilled from the other relays. SIGHUP reloads the configuration.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, subcommand_negates_reqs = true)]
pub struct Args {
    /// The relay's file from `tangle network init`, `network add-relay` or `relay init`
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    /// Listen on this address instead of the configured one
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Serve /metrics, /healthz and /readyz on this address; port 0 picks a free port
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
    #[command(subcommand)]
    command: Option<Command>,
}

impl Args {
    pub fn handles_hangup(&self) -> bool {
        self.command.is_none()
    }
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a relay's key and configuration on its own machine, and print what the operator needs to add it
    Init {
        /// The configuration file to create
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The network's ticket
        #[arg(long, value_name = "TICKET")]
        network: NetworkTicket,
        /// The relay's public address, and optionally its failure domain and the GB of disk that it offers (1000 by default)
        #[arg(value_name = "HOST:PORT[=ZONE][@WEIGHT]")]
        address: RelayAddress,
    },
    /// Copy the data directory of a running or stopped relay
    Backup {
        /// An empty or new directory; it becomes a data directory
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
    },
    /// Verify every record and signature of a stopped relay or a backup
    Check,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    // The default data directory is a device's, so a relay has none.
    let data_directory = context.explicit_data_directory.as_deref().ok_or_else(|| {
        create_error("the relay's data directory is not given", "pass --data-dir DIR or set TANGLE_DATA_DIR")
    });
    match &args.command {
        None => run_relay(&args, data_directory?, context).await,
        Some(Command::Init { config, network, address }) => create_config(config, network, address, context),
        Some(Command::Backup { output_dir }) => {
            let report = back_up_relay(data_directory?, output_dir)?;
            context
                .output
                .print_result(&report, || format!("Copied {} bytes to {}.", report.byte_count, output_dir.display()))
        }
        Some(Command::Check) => run_check(data_directory?, context),
    }
}

fn create_config(path: &Path, ticket: &NetworkTicket, address: &RelayAddress, context: &Context) -> anyhow::Result<()> {
    let key = Enrolment::create(path, SecretKey::generate(&mut rand::rng()), ticket.clone())?.get_key();
    context.output.print_result(&json!({ "config": path, "key": key, "address": address.to_string() }), || {
        format!(
            "Wrote the relay's secret key to {}. Start the relay, and send the operator this command, which has no secret:\n  \
             tangle network add-relay '{}' --key {key}",
            path.display(),
            escape_line(&address.to_string()).replace('\'', "'\\''")
        )
    })
}

/// Returns once the configuration file has a roster.
async fn wait_for_enrolment(config_path: &Path) -> anyhow::Result<()> {
    let mut last_state = None;
    // The file is read each time, so that an edited ticket takes effect.
    while let Some(enrolment) = Enrolment::load(config_path).with_hint(CONFIG_HINT)? {
        let (key, state) = (enrolment.get_key(), tokio::task::spawn_blocking(move || enrolment.fetch_roster()).await??);
        match state {
            EnrolmentState::Complete => break,
            _ if last_state.replace(state) == Some(state) => {}
            EnrolmentState::Pending => tracing::warn!(%key, "waiting for the operator to add this key to the roster"),
            EnrolmentState::Unreachable => {
                tracing::warn!(
                    "no relay of the ticket answers; check the connection, or put a newer ticket in `network`"
                )
            }
        }
        tokio::time::sleep(ENROLMENT_POLL_INTERVAL).await;
    }
    Ok(())
}

async fn run_relay(args: &Args, data_directory: &Path, context: &Context) -> anyhow::Result<()> {
    warn_of_missing_signature_backend();
    let config_path = args.config.as_deref().expect("clap requires --config without a subcommand");
    let load_config = || {
        RelayConfig::load(config_path).map(|config| RelayConfig {
            listen_address: args.listen.clone().or(config.listen_address),
            metrics_address: args.metrics.clone().or(config.metrics_address),
            ..config
        })
    };
    let (mut shutdown, mut hangup) = (ShutdownSignal::install()?, signal(SignalKind::hangup())?);
    crate::signal::unblock_hangup();
    tokio::select! {
        () = shutdown.wait() => return Ok(()),
        result = wait_for_enrolment(config_path) => result?,
    }
    let config = load_config().with_hint(CONFIG_HINT)?;
    let mut server = RelayServer::start(&config, data_directory, &config_path.with_added_extension("run")).await?;
    if let Err(error) = tangle_relay::consume_first_start_token(config_path) {
        let path = config_path.display();
        tracing::warn!(%path, %error, "cannot overwrite the first-start line of the configuration; delete that line");
    }
    let (listen_address, key) = (server.get_listen_address(), config.secret_key.public_key());
    let ready =
        json!({ "listen_address": listen_address, "metrics_address": server.get_metrics_address(), "key": key });
    context.output.print_result(&ready, || format!("The relay listens on {listen_address}."))?;
    loop {
        tokio::select! {
            () = shutdown.wait() => break,
            () = server.wait_for_failure() => break,
            _ = hangup.recv() => match load_config() {
                Ok(config) => match server.reload_config(config)?.join(", ").as_str() {
                    "" => tracing::info!("reloaded the configuration"),
                    settings => tracing::warn!(settings, "reloaded the configuration, but these settings need a restart"),
                },
                Err(error) => tracing::error!(%error, "kept the previous configuration"),
            },
        }
    }
    Ok(server.shut_down()?)
}

/// `cargo install --git` and `RUSTFLAGS` bypass `.cargo/config.toml`, and nothing else can select that backend.
fn warn_of_missing_signature_backend() {
    #[cfg(all(target_arch = "x86_64", not(any(curve25519_dalek_backend = "avx512", target_feature = "avx512ifma"))))]
    if is_x86_feature_detected!("avx512ifma") {
        tracing::warn!(
            "this build verifies signatures without this CPU's AVX-512 IFMA; for faster ingest, build with \
             RUSTFLAGS='--cfg curve25519_dalek_backend=\"avx512\"'"
        );
    }
}

fn run_check(data_directory: &Path, context: &Context) -> anyhow::Result<()> {
    let report = check_relay(data_directory)?;
    context.output.print_result(&report, || {
        let summary = format!("Verified {} posts in {} tangles.", report.post_count, report.tangle_count);
        report.problems.iter().fold(summary, |text, problem| format!("{text}\n{problem}"))
    })?;
    match report.problems.len() {
        0 => Ok(()),
        count => Err(create_error(
            format!("the store is damaged; the number of problems is {count}"),
            "start the relay, which fetches damaged posts from the other relays, or start it with an empty directory",
        )),
    }
}
