//! `tangle post`, `edit`, `delete`, `remove` and `hide`.

use std::time::Duration;

use axum::http::Method;
use tangle_api::types::{
    CopyHolder, CreatePostRequest, DataObject, EditPostRequest, ErasedPost, Post, PostDetail, PostState, RemainingCopy,
    Status, VisibilityRequest,
};

use super::log::format_own_state;
use super::status::format_delivery_problem;
use crate::context::Context;
use crate::error::create_error;
use crate::input::read_text;
use crate::output::format::{format_period, shorten_id};
use crate::session::{BRIEF_TIMEOUT, Session, encode_component};

const POST_EXAMPLES: &str = "\
Examples:
  tangle post Garden \"Tomatoes are in\"
  tangle post Garden < minutes.txt
  tangle post Garden --reply-to k3f9x \"I will come\"
  tangle post Garden --attach seeds.jpg \"Who wants some?\"
  tangle post Garden --wait \"Water is off tomorrow\"      fail unless two relays have it";

/// Write a post
///
/// The post is on this device's disk when the command succeeds, online or not. It is saved once two relays have it.
#[derive(clap::Args)]
#[command(after_help = POST_EXAMPLES)]
pub struct PostArgs {
    /// The feed's name or ID prefix
    feed: String,
    /// Up to 64 KiB; read from stdin if `-`, or if absent without --attach
    text: Option<String>,
    /// The ID prefix of the post that this one answers
    #[arg(long, value_name = "POST")]
    reply_to: Option<String>,
    /// Attach a file, as it is; repeat it for up to 32 files of 100 MiB together
    #[arg(long, value_name = "FILE")]
    attach: Vec<std::path::PathBuf>,
    /// The kind of --data, such as rota.shift; the text is then what other readers see
    #[arg(long = "type", value_name = "TYPE", conflicts_with = "attach")]
    data_type: Option<String>,
    /// A JSON object for the apps that know --type
    #[arg(long, value_name = "JSON", requires = "data_type", value_parser = |text: &str| serde_json::from_str::<DataObject>(text))]
    data: Option<DataObject>,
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
/// This erases its text, edits and attachments. The relays and your other devices keep them for 7 days, for --undo.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle delete k3f9x\n  tangle delete k3f9x --undo")]
pub struct DeleteArgs {
    /// The post's ID prefix, as `tangle log` shows it
    post: String,
    /// Restore the deleted post
    #[arg(long)]
    undo: bool,
}

/// Erase any post, as an admin
///
/// The relays and the author's devices keep it for 7 days, for --undo.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle remove k3f9x\n  tangle remove k3f9x --undo")]
pub struct RemoveArgs {
    /// The post's ID prefix, as `tangle log` shows it
    post: String,
    /// Restore the removed post
    #[arg(long)]
    undo: bool,
}

/// Hide a post from every member without erasing it, as an admin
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
    let text = if args.text.is_none() && !args.attach.is_empty() { String::new() } else { read_text(args.text)? };
    let request = CreatePostRequest { text, reply_to: args.reply_to, data_type: args.data_type, data: args.data };
    let upload =
        (!args.attach.is_empty()).then(|| super::attachment::encode_upload(&request, &args.attach)).transpose()?;
    let publish = async |session: &Session| {
        session.catch_up().await?;
        let path = format!("/v1/feeds/{}/posts", encode_component(&args.feed));
        let mut post: Post = match upload {
            Some((media_type, form)) => session.client.upload(&(path + "/upload"), &media_type, form.into()).await?,
            None => session.client.post(&path, &request).await?,
        };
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
    if !args.undo {
        return run_erasure(context, ("Deleted", "Your other devices"), Method::DELETE, &path).await;
    }
    run_change(context, "Restored", async |session| session.client.call(Method::POST, &(path + "/restorations")).await)
        .await
}

pub async fn run_remove(args: RemoveArgs, context: &Context) -> anyhow::Result<()> {
    let path = format!("/v1/posts/{}", encode_component(&args.post));
    if !args.undo {
        return run_erasure(context, ("Removed", "The author's devices"), Method::POST, &(path + "/removals")).await;
    }
    let (path, request) = (path + "/visibility", VisibilityRequest { is_hidden: false });
    run_change(context, "Restored", async |session| session.client.call_with(Method::PUT, &path, &request).await).await
}

/// Deletes or removes a post, and says which copies of it remain.
async fn run_erasure(
    context: &Context,
    (verb, author_devices): (&str, &str),
    method: Method,
    path: &str,
) -> anyhow::Result<()> {
    let run = async |session: &Session| {
        session.catch_up().await?;
        let mut erased: ErasedPost = session.client.call(method, path).await?;
        let _ = wait_until_saved(session, &mut erased.post, BRIEF_TIMEOUT).await;
        context.output.print_result(&erased, || {
            let copies = erased.remaining_copies.iter().map(|copy| format_remaining_copy(copy, author_devices));
            [format_change(context, verb, &erased.post)].into_iter().chain(copies).collect::<Vec<_>>().join("\n")
        })
    };
    Session::open(context, None).await?.run(run).await
}

fn format_remaining_copy(copy: &RemainingCopy, author_devices: &str) -> String {
    let period = format_period(copy.retention_s.unwrap_or(0));
    match copy.holder {
        CopyHolder::Relays => {
            format!("The relays keep a copy for --undo for {period}, unless their operators set another period.")
        }
        CopyHolder::AuthorDevices => {
            format!("{author_devices} keep a copy for --undo for {period} after they have shown this change.")
        }
        CopyHolder::OfflineDevices => {
            "Members' devices erase it as soon as they receive this change. Former members keep their copies."
                .to_owned()
        }
        CopyHolder::EarlierExports => "Export files and backups from before now still contain it.".to_owned(),
    }
}

fn format_change(context: &Context, verb: &str, post: &Post) -> String {
    let line = match format_own_state(post, context.output.palette) {
        Some(state) => format!("{verb} {}: {state}", shorten_id(&post.id)),
        None => format!("{verb} {}.", shorten_id(&post.id)),
    };
    match post.state {
        PostState::Missing => {
            line + "\nIts text is missing. It returns once this device reaches a relay or an own device that still retains it."
        }
        _ if post.pending_edit.is_some() => {
            line + "\nIt shows an earlier text, because its newest edit cannot be read."
        }
        _ => line,
    }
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
        if post.state == PostState::Removed {
            let id = shorten_id(&post.id);
            let hint = format!("An admin can restore it with `tangle remove {id} --undo`.");
            return Err(create_error(format!("post {id} stays erased, because an admin has removed it"), hint));
        }
        // The change is on disk, so a failure to wait is no failure of the command.
        let _ = wait_until_saved(session, &mut post, BRIEF_TIMEOUT).await;
        context.output.print_result(&post, || format_change(context, verb, &post))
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
