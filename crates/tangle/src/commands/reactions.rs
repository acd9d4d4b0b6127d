//! `tangle react` and `pin`.

use axum::http::Method;
use tangle_api::types::{Feed, Post, Reaction};

use crate::context::Context;
use crate::output::escape_line;
use crate::output::format::{format_count, shorten_id};
use crate::session::{encode_component, run_synced};

/// React to a post with an emoji
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle react k3f9x 👍\n  tangle react k3f9x 👍 --undo")]
pub struct ReactArgs {
    /// A prefix of the post's ID
    post: String,
    emoji: String,
    /// Take the reaction back
    #[arg(long)]
    undo: bool,
}

/// Pin a post for all members, as an admin; `tangle feed show` lists the pinned ones
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle pin k3f9x\n  tangle pin k3f9x --undo")]
pub struct PinArgs {
    /// A prefix of the post's ID
    post: String,
    /// Unpin it
    #[arg(long)]
    undo: bool,
}

fn select_method(is_undo: bool) -> Method {
    if is_undo { Method::DELETE } else { Method::PUT }
}

/// Returns `None` if there is no reaction.
pub fn format_reactions(reactions: &[Reaction]) -> Option<String> {
    let entries = reactions.iter().map(|reaction| format!("{} {}", escape_line(&reaction.emoji), reaction.count));
    (!reactions.is_empty()).then(|| Vec::from_iter(entries).join("  "))
}

pub async fn run_react(args: ReactArgs, context: &Context) -> anyhow::Result<()> {
    let path = format!("/v1/posts/{}/reactions/{}", encode_component(&args.post), encode_component(&args.emoji));
    let post: Post =
        run_synced(context, async |session| session.client.call(select_method(args.undo), &path).await).await?;
    let reactions = format_reactions(&post.reactions).unwrap_or_else(|| "no reactions".to_owned());
    context.output.print_result(&post, || format!("{}: {reactions}", shorten_id(&post.id)))
}

pub async fn run_pin(args: PinArgs, context: &Context) -> anyhow::Result<()> {
    let path = format!("/v1/posts/{}/pin", encode_component(&args.post));
    let feed: Feed =
        run_synced(context, async |session| session.client.call(select_method(args.undo), &path).await).await?;
    let posts = format_count(feed.pinned_posts.len() as u64, "pinned post");
    context.output.print_result(&feed, || format!("{} has {posts}.", escape_line(&feed.name)))
}
