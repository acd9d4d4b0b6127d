//! The log on stderr.

mod queue;
mod rate_limit;

use std::io::IsTerminal;
use std::sync::Arc;

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

use self::queue::LogQueue;
use self::rate_limit::RateLimit;
use crate::output::Palette;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Starts the log. A service logs from `info` up, through the returned queue;
/// other commands report through their result alone.
pub fn init_logging(format: LogFormat, is_service: bool) -> Option<Arc<LogQueue>> {
    let default_level = if is_service { LevelFilter::INFO } else { LevelFilter::OFF };
    let text = std::env::var("TANGLE_LOG").ok().filter(|text| !text.trim().is_empty());
    let parse_filter = |text: String| {
        text.trim().parse::<Targets>().inspect_err(|error| eprintln!("ignoring TANGLE_LOG={text:?}: {error}")).ok()
    };
    let filter = text.and_then(parse_filter).unwrap_or_else(|| Targets::new().with_default(default_level));
    // A service outlives the reader of its stderr, so a failed write is not an error.
    let registry = tracing_subscriber::registry().with(filter).with(RateLimit::default());
    let queue = is_service.then(|| Arc::new(LogQueue::start(format)));
    let writer = queue.clone().map_or_else(|| BoxMakeWriter::new(std::io::stderr), BoxMakeWriter::new);
    let layer = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
    match format {
        LogFormat::Text => {
            registry.with(layer.with_ansi(Palette::new(std::io::stderr().is_terminal()).has_color())).init()
        }
        LogFormat::Json => registry.with(layer.json()).init(),
    }
    queue
}
