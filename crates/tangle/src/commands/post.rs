//! `tangle post`, `edit`, `delete` and `hide`.

use std::time::Duration;

use axum::http::Method;
use tangle_api::types::{CreatePostRequest, EditPostRequest, Post, PostDetail, Status, VisibilityRequest};

use super::log::format_own_state;
use super::status::format_delivery_problem;
use crate::context::Context;
use crate::error::create_error;
use crate::input::read_text;
use crate::output::format::shorten_id;
use crate::session::{BRIEF_TIMEOUT, Session, encode_component};

const POST_EXAMPLES: &str = "\
Examples:
  tangle post Garden \"Tomatoes are in\"
  tangle post Garden < minutes.txt
  tangle post Garden --reply-to k3f9x \"I will come\"
  tangle post Garden --wait \"Water is off tomorrow\"      fail unless two relays have it";

/// Write a post
///
/// The post is on this device's disk when the command succeeds, online or not. It is saved once two relays have it.
#[derive(clap::Args)]
#[command(after_help = POST_EXAMPLES)]
pub struct PostArgs {
    /// The feed's name or ID prefix
    feed: String,
    /// Up to 64 KiB; read from stdin if absent or `-`
    text: Option<String>,
    /// The ID prefix of the post that this one answers
    #[arg(long, value_name = "POST")]
    reply_to: Option<String>,
    /// Wait until the post is saved, and fail if the relays make no progress for 15 seconds
    #[arg(long)]
    wait: bool,
}

/// Replace the text of one of your posts
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle edit k3f9x \"Tomatoes are in, and beans too\"")]
pub struct EditArgs {
    /// The post's ID prefix, as `tangle log` shows it
    post: String,
    /// Read from stdin if absent or `-`
    text: Option<String>,
}

/// Delete one of your posts
///
/// Devices stop showing and returning its text. The signed post stays on the disks of devices and relays.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle delete k3f9x\n  tangle delete k3f9x --undo")]
pub struct DeleteArgs {
    /// The post's ID prefix, as `tangle log` shows it
    post: String,
    /// Restore the deleted post
    #[arg(long)]
    undo: bool,
}

/// Hide a post from every member, as an admin
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle hide k3f9x\n  tangle hide k3f9x --undo")]
pub struct HideArgs {
    /// The post's ID prefix, as `tangle log` shows it
    post: String,
    /// Show the post again
    #[arg(long)]
    undo: bool,
}

pub async fn run_post(args: PostArgs, context: &Context) -> anyhow::Result<()> {
    let request = CreatePostRequest { text: read_text(args.text)?, reply_to: args.reply_to };
    let publish = async |session: &Session| {
        session.catch_up().await?;
        let path = format!("/v1/feeds/{}/posts", encode_component(&args.feed));
        let mut post: Post = session.client.post(&path, &request).await?;
        let timeout = if args.wait { Duration::MAX } else { BRIEF_TIMEOUT };
        let status = wait_until_saved(session, &mut post, timeout).await;
        // The post is on disk, so a daemon that stops now must not make the command look as if it had not posted.
        context.output.print_result(&post, || {
            format!(
                "Posted {}: {}",
                shorten_id(&post.id),
                format_own_state(&post, context.output.palette).unwrap_or_default()
            )
        })?;
        if post.is_saved == Some(true) {
            return Ok(());
        }
        let problem = status.ok().and_then(|status| status.delivery_problem);
        let reason = problem.as_ref().map_or_else(|| "`tangle sync` tries again.".to_owned(), format_delivery_problem);
        if args.wait {
            return Err(create_error(
                "the post is on this device, but it is not saved yet; do not post it again",
                reason,
            ));
        }
        context.output.print_note(&reason);
        Ok(())
    };
    Session::open(context, None).await?.run(publish).await
}

pub async fn run_edit(args: EditArgs, context: &Context) -> anyhow::Result<()> {
    let request = EditPostRequest { text: read_text(args.text)? };
    let path = format!("/v1/posts/{}", encode_component(&args.post));
    run_change(context, "Edited", async |session| session.client.call_with(Method::PATCH, &path, &request).await).await
}

pub async fn run_delete(args: DeleteArgs, context: &Context) -> anyhow::Result<()> {
    let path = format!("/v1/posts/{}", encode_component(&args.post));
    let (method, path) = if args.undo { (Method::POST, path + "/restorations") } else { (Method::DELETE, path) };
    run_change(context, if args.undo { "Restored" } else { "Deleted" }, async |session| {
        session.client.call(method, &path).await
    })
    .await
}

pub async fn run_hide(args: HideArgs, context: &Context) -> anyhow::Result<()> {
    let request = VisibilityRequest { is_hidden: !args.undo };
    let path = format!("/v1/posts/{}/visibility", encode_component(&args.post));
    run_change(context, if args.undo { "No longer hiding" } else { "Hid" }, async |session| {
        session.client.call_with(Method::PUT, &path, &request).await
    })
    .await
}

/// Makes a change, and prints how far it has spread after a brief wait.
async fn run_change(
    context: &Context,
    verb: &str,
    change: impl AsyncFnOnce(&Session) -> anyhow::Result<Post>,
) -> anyhow::Result<()> {
    let run = async |session: &Session| {
        session.catch_up().await?;
        let mut post = change(session).await?;
        // The change is on disk, so a failure to wait is no failure of the command.
        let _ = wait_until_saved(session, &mut post, BRIEF_TIMEOUT).await;
        context.output.print_result(&post, || match format_own_state(&post, context.output.palette) {
            Some(state) => format!("{verb} {}: {state}", shorten_id(&post.id)),
            None => format!("{verb} {}.", shorten_id(&post.id)),
        })
    };
    Session::open(context, None).await?.run(run).await
}

/// Updates `post` until it is saved or the wait ends, and returns the last status.
async fn wait_until_saved(session: &Session, post: &mut Post, timeout: Duration) -> anyhow::Result<Status> {
    let path = format!("/v1/posts/{}", post.id);
    let check_saved = async |status: &Status| {
        *post = session.client.get::<PostDetail>(&path).await?.post;
        Ok(post.is_saved.unwrap_or(status.unsaved_count == 0))
    };
    session.get_relay_wait().wait_until(timeout, check_saved).await
}
