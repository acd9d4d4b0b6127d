//! Read markers, muting, and the last post in the list of feeds.

use axum::http::Method;
use tangle_api::types::{ChangeFeedRequest, Feed, PostPreview};

use super::{format_feed_name, get_feed_path};
use crate::output::escape_line;
use crate::session::Session;

const PREVIEW_CHARACTER_COUNT: usize = 40;

pub async fn mark_read(session: &Session, feed: &str) -> anyhow::Result<()> {
    session.client.call::<()>(Method::PUT, &format!("{}/read-marker", get_feed_path(feed))).await?;
    session.exchange_read_state().await?;
    let feed: Feed = session.client.get(&get_feed_path(feed)).await?;
    session.output.print_result(&feed, || format!("Marked {} as read.", format_feed_name(&feed)))
}

pub async fn set_muted(session: &Session, feed: &str, is_muted: bool) -> anyhow::Result<()> {
    // The change must follow those of the other devices.
    session.exchange_read_state().await?;
    let request = ChangeFeedRequest { is_muted: Some(is_muted), ..ChangeFeedRequest::default() };
    let feed: Feed = session.client.call_with(Method::PATCH, &get_feed_path(feed), &request).await?;
    session.exchange_read_state().await?;
    let verb = if is_muted { "Muted" } else { "Unmuted" };
    session.output.print_result(&feed, || format!("{verb} {}.", format_feed_name(&feed)))
}

pub fn format_preview(post: &PostPreview) -> String {
    let text: String = post.text.lines().next().unwrap_or_default().chars().take(PREVIEW_CHARACTER_COUNT).collect();
    let ellipsis = if text.len() < post.text.trim_end().len() || text.is_empty() { "…" } else { "" };
    format!("{}: {}{ellipsis}", escape_line(&post.author_name), escape_line(&text))
}
