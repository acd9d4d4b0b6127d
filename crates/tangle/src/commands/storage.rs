//! `tangle storage`.

use std::time::{Duration, Instant};

use axum::http::Method;
use tangle_api::types::{FeedStorage, Storage, StorageRequest};

use crate::context::Context;
use crate::output::escape_line;
use crate::output::format::{format_bytes, format_period, shorten_id};
use crate::session::Session;

/// Eviction continues after it, whenever the device runs.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(60);

/// Show this device's disk use, or change what it keeps
///
/// Over its budget, the device evicts the attachments and old texts that it did not sign, and fetches them again when you
/// read them. The posts' signed headers always stay.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tangle storage\n  tangle storage --budget 2GB\n  tangle storage --retention 30days"
)]
pub struct Args {
    /// The most disk space to use, such as 500MB, or `none` [default: none]
    #[arg(long, value_name = "SIZE", value_parser = parse_budget)]
    budget: Option<u64>,
    /// How long to keep your posts after another device deleted or an admin removed them [default: 7days]
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
    retention: Option<u32>,
}

fn parse_budget(text: &str) -> Result<u64, &'static str> {
    let size = text
        .trim()
        .parse::<bytesize::ByteSize>()
        .ok()
        .map(|size| size.0)
        .filter(|size| (1_000_000..1 << 53).contains(size));
    size.or((text == "none").then_some(0)).ok_or("expected a size of at least 1MB, such as 500MB or 2GB, or `none`")
}

fn parse_seconds(text: &str) -> Result<u32, &'static str> {
    let duration = humantime::parse_duration(text.trim()).ok();
    duration
        .and_then(|duration| duration.as_secs().try_into().ok())
        .ok_or("expected a duration such as 12h or 30days, below 136 years")
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let request = StorageRequest { retention_s: args.retention, budget_bytes: args.budget };
    let change = async |session: &Session| {
        if args.budget.is_some() {
            session.catch_up().await?;
        }
        let mut storage: Storage = if args.budget.is_some() || args.retention.is_some() {
            session.client.call_with(Method::PATCH, "/v1/storage", &request).await?
        } else {
            session.client.get("/v1/storage").await?
        };
        let deadline = Instant::now() + EVICTION_TIMEOUT;
        while storage.is_evicting && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(100)).await;
            storage = session.client.get("/v1/storage").await?;
        }
        Ok(storage)
    };
    let storage = Session::open(context, None).await?.run(change).await?;
    context.output.print_result(&storage, || {
        let budget = storage.budget_bytes.map_or("none".to_owned(), format_bytes);
        let (disk_use, retention) = (format_bytes(storage.disk_bytes), format_period(storage.retention_s));
        let format_feed = |feed: &FeedStorage| {
            format!(
                "\n{:>10}  {}  {}",
                format_bytes(feed.stored_bytes),
                shorten_id(&feed.id),
                escape_line(feed.name.as_deref().unwrap_or_default())
            )
        };
        format!(
            "Disk use:  {disk_use}\nBudget:    {budget}\nRetention: {retention}{}",
            String::from_iter(storage.feeds.iter().map(format_feed))
        )
    })
}
