//! The top level of the command line: the options that every command takes.

use std::path::PathBuf;

use clap::Parser;

use crate::commands::Command;
use crate::logging::LogFormat;

const EXAMPLES: &str = "\
Examples:
  tangle demo                          watch the whole product work, on this machine
  tangle init --name \"Wu Lin\"          create an identity; needs no connection
  tangle feed create Garden
  tangle post Garden \"Tomatoes are in\"
  tangle log Garden

`tangle COMMAND --help` has examples for each command.";

/// Shared feeds that stay identical on every device, online or not.
#[derive(Parser)]
#[command(name = "tangle", version, after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    pub global: GlobalOptions,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Print JSON only
    #[arg(long, global = true)]
    pub json: bool,
    /// Directory of the keys and posts [default: the platform's data directory]
    #[arg(long, global = true, env = "TANGLE_DATA_DIR", value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Do not connect to the relays; a daemon that is already running stays as it is
    #[arg(long, global = true, env = "TANGLE_OFFLINE", value_parser = clap::builder::FalseyValueParser::new())]
    pub offline: bool,
    /// Format of the log on stderr; TANGLE_LOG sets its level, such as `debug`
    #[arg(long, global = true, env = "TANGLE_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

impl Arguments {
    /// Parses the process arguments. With `--json`, a usage error is JSON like every other error.
    pub fn parse_or_exit() -> Self {
        Self::try_parse().unwrap_or_else(|error| {
            let is_json =
                std::env::args_os().take_while(|argument| argument != "--").any(|argument| argument == "--json");
            if is_json && error.use_stderr() {
                let message = error.render().to_string();
                crate::error::print_json_error(message.trim_start_matches("error: ").trim_end(), None);
                std::process::exit(error.exit_code());
            }
            error.exit()
        })
    }
}
