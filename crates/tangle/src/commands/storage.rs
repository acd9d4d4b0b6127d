//! `tangle storage`.

use axum::http::Method;
use tangle_api::types::{Storage, StorageRequest};

use crate::context::Context;
use crate::output::format::{format_bytes, format_period};
use crate::session::Session;

/// Show this device's disk use, or change what it keeps
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle storage\n  tangle storage --retention 30days")]
pub struct Args {
    /// How long to keep your posts after another device deleted or an admin removed them [default: 7days]
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
    retention: Option<u32>,
}

fn parse_seconds(text: &str) -> Result<u32, &'static str> {
    let duration = humantime::parse_duration(text.trim()).ok();
    duration
        .and_then(|duration| duration.as_secs().try_into().ok())
        .ok_or("expected a duration such as 12h or 30days, below 136 years")
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let request = StorageRequest { retention_s: args.retention };
    let change = async |session: &Session| session.client.call_with(Method::PATCH, "/v1/storage", &request).await;
    let storage: Storage = Session::open(context, None).await?.run(change).await?;
    context.output.print_result(&storage, || {
        format!("Disk use:  {}\nRetention: {}", format_bytes(storage.disk_bytes), format_period(storage.retention_s))
    })
}
