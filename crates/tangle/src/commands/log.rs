//! `tangle log`.

use std::collections::HashSet;
use std::time::Duration;

use axum::http::Method;
use tangle_api::types::{Feed, JoinList, Post, PostPage, PostState};
use tokio::sync::watch;

use super::feed::REMOVAL_NOTE;
use crate::context::Context;
use crate::error::create_error;
use crate::output::format::{format_bytes, format_count, format_time, shorten_id};
use crate::output::{Output, Palette, escape_line, escape_text, write_bytes, write_bytes_async};
use crate::session::{EventReader, ServerOptions, Session, encode_component};
use crate::signal::ShutdownSignal;

const EXAMPLES: &str = "\
Examples:
  tangle log Garden
  tangle log Garden -n 5 --follow
  tangle log Garden --all --json | jq -r '.posts[].text'";

const MAX_PAGE_LENGTH: u32 = 1000;
const LAST_LINE_TIMEOUT: Duration = Duration::from_secs(2);

/// Print a feed's posts, oldest first
///
/// With --json the result is {"posts": [...]}; with --follow too, it is one post per line.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The feed's name or ID prefix
    feed: String,
    /// How many of the newest posts to print
    #[arg(long, short = 'n', default_value_t = MAX_PAGE_LENGTH, value_parser = clap::value_parser!(u32).range(1..=MAX_PAGE_LENGTH.into()))]
    limit: u32,
    /// Print every post
    #[arg(long, conflicts_with = "limit")]
    all: bool,
    /// Go on to print posts as they arrive, until Ctrl-C
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    server: ServerOptions,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    // A single page is written after the session has ended, so that a pager does not keep the data directory locked.
    let mut deferred_bytes = Vec::new();
    let write = async |bytes: &[u8]| {
        if args.follow {
            for line in bytes.split_inclusive(|&byte| byte == b'\n') {
                write_bytes_async(line).await?;
            }
        } else if args.all {
            write_bytes(bytes)?;
        } else {
            deferred_bytes.extend_from_slice(bytes);
        }
        Ok(())
    };
    let read_log = async |session: &Session| {
        session.catch_up().await?;
        let feed: Feed = session.client.get(&format!("/v1/feeds/{}", encode_component(&args.feed))).await?;
        let start = write_history(session, &feed, &args, write).await?;
        let marked = mark_read(session, &feed, start.last_arrived_id.as_deref()).await;
        let mut notes = list_notes(session, &feed, &args).await?;
        notes.extend(marked.err().map(|error| format!("The posts were not marked as read: {error}")));
        if !args.follow {
            session.exchange_read_state().await?;
            return Ok(notes);
        }
        notes.iter().for_each(|note| session.output.print_note(note));
        let (sender, receiver) = watch::channel(None);
        tokio::select! {
            result = print_arrivals(session, &feed, start, &sender) => result.map(|()| Vec::new()),
            () = mark_printed_posts(session, &feed, receiver) => unreachable!("the sender outlives the loop"),
        }
    };
    let read_until_signal = async |session: &Session| match args.follow.then(ShutdownSignal::install).transpose()? {
        Some(mut shutdown) => tokio::select! {
            () = shutdown.wait() => {
                // The empty write waits for the line that is being written.
                let _ = tokio::time::timeout(LAST_LINE_TIMEOUT, write_bytes_async(&[])).await;
                Ok(Vec::new())
            }
            result = read_log(session) => result,
        },
        None => read_log(session).await,
    };
    let notes = Session::open(context, args.follow.then_some(&args.server)).await?.run(read_until_signal).await?;
    // An interrupted write of `--follow` still has the lock of stdout.
    if !args.follow {
        write_bytes(&deferred_bytes)?;
    }
    notes.iter().for_each(|note| context.output.print_note(note));
    Ok(())
}

/// Where `--follow` continues after the history.
struct FollowStart {
    /// The event cursor of the first page.
    event_cursor: String,
    /// The last post that had arrived then.
    last_arrived_id: Option<String>,
    /// The posts of pages that were read after further arrivals, which the events may repeat.
    printed_ids: HashSet<String>,
}

async fn write_history(
    session: &Session,
    feed: &Feed,
    args: &Args,
    mut write: impl AsyncFnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<FollowStart> {
    let path = format!("/v1/feeds/{}/posts?limit={}", feed.id, args.limit);
    let mut page: PostPage =
        session.client.get(&format!("{path}{}", if args.all { "" } else { "&before=end" })).await?;
    let mut start = FollowStart {
        event_cursor: page.event_cursor.clone(),
        last_arrived_id: page.last_arrived_id.take(),
        printed_ids: HashSet::new(),
    };
    // A page also ends at a size limit.
    while let remaining_count @ 1.. = (args.limit as usize).saturating_sub(page.posts.len())
        && let Some(previous) = page.previous.as_ref().filter(|_| !args.all)
    {
        let path = format!("/v1/feeds/{}/posts?limit={remaining_count}&before={previous}", feed.id);
        let mut earlier_page: PostPage = session.client.get(&path).await?;
        earlier_page.posts.append(&mut page.posts);
        page = earlier_page;
    }
    let is_array = session.output.is_json && !args.follow;
    let mut text = String::from(if is_array { r#"{"posts":["# } else { "" });
    let (mut separator, mut awaits_key) = ("", false);
    loop {
        for post in &page.posts {
            awaits_key |= post.pending_edit.unwrap_or(post.state) == PostState::AwaitingKey;
            if is_array {
                text.push_str(std::mem::replace(&mut separator, ","));
            }
            text.push_str(&format_entry(post, session.output)?);
            text.extend((!is_array).then_some('\n'));
        }
        write(std::mem::take(&mut text).as_bytes()).await?;
        if args.follow && page.event_cursor != start.event_cursor {
            start.printed_ids.extend(page.posts.into_iter().map(|post| post.id));
        }
        match page.next.filter(|_| args.all) {
            Some(next) => page = session.client.get(&format!("{path}&after={next}")).await?,
            None => break,
        }
    }
    if is_array {
        write(format!("],\"post_count\":{},\"is_current\":{}}}\n", feed.post_count, feed.is_current).as_bytes())
            .await?;
    }
    if awaits_key {
        super::warnings::print_phrase_note(session).await?;
    }
    Ok(start)
}

async fn mark_read(session: &Session, feed: &Feed, last_id: Option<&str>) -> anyhow::Result<()> {
    let Some(id) = last_id else { return Ok(()) };
    session.client.call(Method::PUT, &format!("/v1/feeds/{}/read-marker?through={id}", feed.id)).await
}

/// Moves the read marker beside the printing, so that a backlog does not wait for a commit after each post.
async fn mark_printed_posts(session: &Session, feed: &Feed, mut last_printed_id: watch::Receiver<Option<String>>) {
    while last_printed_id.changed().await.is_ok() {
        let id = last_printed_id.borrow_and_update().clone();
        if let Err(error) = mark_read(session, feed, id.as_deref()).await {
            tracing::debug!(%error, "the printed posts stay unread");
        }
    }
}

async fn list_notes(session: &Session, feed: &Feed, args: &Args) -> anyhow::Result<Vec<String>> {
    let omitted_count = if args.all { 0 } else { feed.post_count.saturating_sub(args.limit.into()) };
    let is_behind = !feed.is_current && session.get_status().await?.network.is_some();
    let is_unreadable = feed.role.is_none() && !feed.is_public;
    let is_joining = is_unreadable && {
        let JoinList { joins } = session.client.get("/v1/joins").await?;
        joins.iter().any(|join| join.feed == feed.id && join.is_downloading)
    };
    let notes = [
        (feed.post_count == 0 && !args.follow && !is_unreadable, "No posts yet.".to_owned()),
        (feed.is_removed, REMOVAL_NOTE.to_owned()),
        (
            is_unreadable && !feed.is_removed && !is_joining,
            "You have no role in this feed, so you get no new posts. An admin can grant one.".to_owned(),
        ),
        (
            is_joining,
            "The feed is still downloading, and your role follows its posts. `tangle sync` waits for that.".to_owned(),
        ),
        (omitted_count > 0, format!("{} not shown; --all prints them.", format_count(omitted_count, "earlier post"))),
        (feed.held_count > 0, format!("{} held until their ancestors arrive.", format_count(feed.held_count, "post"))),
        (
            feed.missing_count > 0,
            format!("The text of {} has not arrived yet.", format_count(feed.missing_count, "post")),
        ),
        (is_behind, "This feed has not been reconciled with a relay, so newer posts may be missing.".to_owned()),
    ];
    Ok(notes.into_iter().filter_map(|(applies, note)| applies.then_some(note)).collect())
}

async fn print_arrivals(
    session: &Session,
    feed: &Feed,
    mut start: FollowStart,
    last_printed_id: &watch::Sender<Option<String>>,
) -> anyhow::Result<()> {
    let path = format!("/v1/events?feed={}&after={}", feed.id, encode_component(&start.event_cursor));
    let mut events = EventReader::new(session.client.open_stream(Method::GET, &path).await?);
    while let Some(event) = events.read_event().await {
        if matches!(event.name.as_str(), "post" | "post_update") {
            let post: Post = serde_json::from_str(&event.data)?;
            if event.name == "post_update" || !start.printed_ids.remove(&post.id) {
                write_bytes_async((format_entry(&post, session.output)? + "\n").as_bytes()).await?;
            }
            if event.name == "post" {
                last_printed_id.send_replace(Some(post.id));
            }
        } else if event.name == "key" {
            session
                .output
                .print_note("A key has arrived. `tangle log` shows the texts above that were waiting for it.");
        } else if event.name == "revocation" {
            session
                .output
                .print_note("A key or a member was revoked. `tangle log` labels the posts above that it affects.");
        }
    }
    Err(create_error("the daemon has stopped", "run this command again; it also works without the daemon"))
}

fn format_entry(post: &Post, output: Output) -> anyhow::Result<String> {
    Ok(if output.is_json { serde_json::to_string(post)? } else { format_post(post, output.palette) })
}

/// Only a header starts in the first column, so no text can pass for another person's post.
pub(super) fn format_post(post: &Post, palette: Palette) -> String {
    let labels = [
        post.app_name.as_deref().map(|name| palette.paint_dim(format!("via {}", escape_line(name)))),
        post.reply_to.as_deref().map(|id| palette.paint_dim(format!("reply to {}", shorten_id(id)))),
        (post.state == PostState::Edited).then(|| palette.paint_dim("edited")),
        super::reactions::format_reactions(&post.reactions),
        post.pending_edit.map(|_| palette.paint_warning("a newer edit cannot be read yet")),
        post.concurrent_with_revocation.then(|| palette.paint_warning("concurrent with its key's revocation")),
        format_own_state(post, palette),
    ];
    let labels: String = labels.into_iter().flatten().map(|label| format!("  [{label}]")).collect();
    let body = match post.state {
        PostState::Original | PostState::Edited => {
            escape_text(&post.text).trim_end_matches('\n').replace('\n', "\n    ")
        }
        PostState::Deleted => palette.paint_dim("(deleted by its author)"),
        PostState::Removed => palette.paint_dim("(removed by an admin)"),
        PostState::Hidden => palette.paint_dim("(hidden by an admin)"),
        PostState::AwaitingKey => palette.paint_dim("(the key for this text has not arrived yet)"),
        PostState::Missing => palette.paint_dim("(the text has not arrived yet)"),
        PostState::Unsupported => palette.paint_dim("(this version of tangle cannot show this post)"),
    };
    let prefix = palette.paint_dim(format!("{}  {}", shorten_id(&post.id), format_time(post.timestamp)));
    // A text is indented further, so it cannot pass for a file.
    let format_file = |(number, file): (u32, &tangle_api::types::Attachment)| {
        format!("\n  [file {number}] {} ({})", escape_line(&file.name), format_bytes(file.byte_count.into()))
    };
    let files: String = (1..).zip(&post.attachments).map(format_file).collect();
    let body = if body.is_empty() && !files.is_empty() { body } else { format!("\n    {body}") };
    format!("{prefix}  {}{labels}{body}{files}", palette.paint_strong(escape_line(&post.author_name)))
}

/// Returns how far a post has spread, if this device signed it.
pub fn format_own_state(post: &Post, palette: Palette) -> Option<String> {
    Some(match (post.is_saved?, post.receipt_count?) {
        (true, _) => palette.paint_success("saved"),
        (false, 0) if post.has_peer_copy == Some(true) => palette.paint_warning("on another device"),
        (false, 0) => palette.paint_warning("on this device"),
        (false, _) => palette.paint_warning("on one relay"),
    })
}
