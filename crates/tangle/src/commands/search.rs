//! `tangle search`.

use tangle_api::types::{FeedList, SearchResults};

use super::log::format_post;
use crate::context::Context;
use crate::output::escape_line;
use crate::output::format::{format_count, shorten_id};
use crate::session::{encode_component, run_synced};

const EXAMPLES: &str = "\
Examples:
  tangle search plumber phone
  tangle search 水管工 --feed Garden -n 100";

/// Find the posts that contain all of some words, the newest first
///
/// It searches the texts and file names on this device, whatever their case, width and accents.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[arg(required = true)]
    words: Vec<String>,
    /// Search only this feed, by name or ID prefix
    #[arg(long)]
    feed: Option<String>,
    /// The most posts to print
    #[arg(long, short = 'n', default_value_t = 20)]
    limit: u32,
    /// Continue after an earlier search, which printed this position
    #[arg(long, value_name = "POSITION")]
    after: Option<String>,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let parameters = [Some(args.words.join(" ")), args.feed, args.after];
    let [query, feed, after] = parameters.map(|value| encode_component(&value.unwrap_or_default()));
    let path = format!("/v1/search?q={query}&feed={feed}&after={after}&limit={}", args.limit);
    let (results, FeedList { feeds, .. }): (SearchResults, _) = run_synced(context, async |session| {
        Ok((session.client.get(&path).await?, session.client.get("/v1/feeds").await?))
    })
    .await?;
    let output = context.output;
    output.print_result(&results, || {
        let entries = results.posts.iter().map(|post| {
            let feed = feeds.iter().find(|feed| feed.id == post.feed && !feed.name.is_empty());
            let name = feed.map_or_else(|| shorten_id(&post.feed).to_owned(), |feed| escape_line(&feed.name));
            format!("{}  {}", output.palette.paint_dim(format!("[{name}]")), format_post(post, output.palette))
        });
        Some(Vec::from_iter(entries).join("\n")).filter(|text| !text.is_empty()).unwrap_or("No post matches.".into())
    })?;
    if let Some(next) = &results.next {
        output.print_note(&format!("More posts match. `--after {next}` continues."));
    }
    if !results.is_complete {
        let count = format_count(results.unsearched_count, "post");
        output.print_note(&format!("The search left out about {count}, whose texts this device lacks."));
    }
    Ok(())
}
