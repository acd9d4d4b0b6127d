//! The log on stderr.

use std::io::IsTerminal;

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::output::Palette;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Starts the log. A service logs from `info` up; other commands report through their result alone.
pub fn init_logging(format: LogFormat, is_service: bool) {
    let default_level = if is_service { LevelFilter::INFO } else { LevelFilter::OFF };
    let filter =
        EnvFilter::builder().with_default_directive(default_level.into()).with_env_var("TANGLE_LOG").from_env_lossy();
    // A service outlives the reader of its stderr, so a failed write is not an error.
    let builder =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).log_internal_errors(false);
    match format {
        LogFormat::Text => builder.with_ansi(Palette::new(std::io::stderr().is_terminal()).has_color()).init(),
        LogFormat::Json => builder.json().init(),
    }
}
