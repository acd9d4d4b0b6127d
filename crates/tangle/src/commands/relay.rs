//! `tangle relay`: runs a relay, and backs up or checks its data directory.

use std::path::{Path, PathBuf};

use serde_json::json;
use tangle_relay::{RelayConfig, RelayServer, back_up_relay, check_relay};
use tokio::signal::unix::{SignalKind, signal};

use crate::context::Context;
use crate::error::{WithHint, create_error};
use crate::signal::ShutdownSignal;

const EXAMPLES: &str = "\
Examples:
  tangle relay --config relay-0.toml --data-dir /var/lib/tangle-relay
  tangle relay backup --data-dir /var/lib/tangle-relay --output-dir /backup/monday
  tangle relay check --data-dir /backup/monday";

/// Run a relay, or back up or check its data
///
/// An empty data directory is refilled from the other relays. SIGHUP reloads the configuration.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, subcommand_negates_reqs = true)]
pub struct Args {
    /// The relay's file from `tangle network init` or `add-relay`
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
    })?;
    match &args.command {
        None => run_relay(&args, data_directory, context).await,
        Some(Command::Backup { output_dir }) => {
            let report = back_up_relay(data_directory, output_dir)?;
            context
                .output
                .print_result(&report, || format!("Copied {} bytes to {}.", report.byte_count, output_dir.display()))
        }
        Some(Command::Check) => run_check(data_directory, context),
    }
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
    let config = load_config().with_hint("use a file from `tangle network init` or `add-relay`")?;
    let mut server = RelayServer::start(&config, data_directory, &config_path.with_added_extension("run")).await?;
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
