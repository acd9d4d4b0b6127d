//! Searching the texts that the device has.

use axum::Json;
use tangle_device::view::Search;

use crate::caller::{Caller, list_visible_feeds};
use crate::convert::convert_all;
use crate::error::ApiResult;
use crate::extract::Query;
use crate::limits::DEFAULT_SEARCH_POST_COUNT;
use crate::types::*;

/// Finds the posts that contain every word of `q`, the newest first. It asks no relay.
#[utoipa::path(get, path = "/v1/search", params(SearchQuery), responses((status = 200, body = SearchResults)))]
pub async fn search_posts(caller: Caller, Query(query): Query<SearchQuery>) -> ApiResult<Json<SearchResults>> {
    let (scope, feed) = match query.feed.filter(|feed| !feed.is_empty()) {
        Some(feed) => (None, Some(caller.resolve_feed(&feed).await?)),
        None => (caller.get_scope(), None),
    };
    let feeds = caller.device.call(move |node, _| match feed {
        Some(feed) => node.check_followed(&feed).map(|()| node.list_feed_tangles(feed)),
        None => Ok(list_visible_feeds(node, scope.as_deref())
            .into_iter()
            .flat_map(|feed| node.list_feed_tangles(feed))
            .collect()),
    });
    let after = query.after.filter(|after| !after.is_empty()).map(|after| after.parse()).transpose()?;
    let limit = query.limit.unwrap_or(DEFAULT_SEARCH_POST_COUNT) as usize;
    let page = caller.device.run_search(Search::new(&query.q, &feeds.await?, after, limit)?).await?;
    Ok(Json(SearchResults {
        posts: convert_all(page.posts),
        next: page.next.map(|cursor| cursor.to_string()),
        is_complete: page.unsearched_count == 0,
        unsearched_count: page.unsearched_count,
    }))
}
