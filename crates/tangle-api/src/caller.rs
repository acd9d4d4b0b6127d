//! The authenticated caller. Handlers get feed and post IDs only from it, which enforces an app's scope.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use tangle_core::{IdentityId, PostId, PublicKey, TangleId};
use tangle_device::error::ViewError;
use tangle_device::view::{matches_prefix, normalize_name, select_unique_match};
use tangle_device::{App, Device, DeviceNode, Error};

use crate::error::{ApiError, ApiResult};

#[derive(Clone)]
pub(crate) struct Caller {
    pub device: Device,
    /// `None` for the device's own token.
    pub app: Option<App>,
}

impl<S: Send + Sync> FromRequestParts<S> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        parts.extensions.get().cloned().ok_or_else(|| ApiError::forbidden("the route has no authenticated caller"))
    }
}

impl Caller {
    pub fn get_app_key(&self) -> Option<PublicKey> {
        self.app.as_ref().map(|app| app.key)
    }

    /// Returns the feeds that the caller is limited to, if any.
    pub fn get_scope(&self) -> Option<Vec<TangleId>> {
        self.app.as_ref().map(|app| self.device.get_successors().expand_feeds(&app.scope))
    }

    /// Returns the feed whose ID, ID prefix or name is `query`. A whole ID need not be known to the device.
    /// For a converted feed, that is its successor.
    pub async fn resolve_feed(&self, query: &str) -> ApiResult<TangleId> {
        let (query, scope) = (query.trim().to_owned(), self.get_scope());
        if let Ok(feed) = query.parse() {
            if scope.is_some_and(|scope| !scope.contains(&feed)) {
                return Err(ApiError::forbidden(format!("feed {feed} is not in the scope of this app's key")));
            }
            return Ok(self.device.get_successors().resolve_feed(feed));
        }
        let result = self.device.call(move |node, _| find_feed(node, &query, scope.as_deref())).await;
        result.map_err(|error| ApiError::from(error).with_hint("`tangle feed list` shows the feeds' names and IDs"))
    }

    /// Like [`resolve_feed`](Self::resolve_feed), and lists a followed predecessor first.
    pub async fn resolve_tangles(&self, query: &str) -> ApiResult<Vec<TangleId>> {
        let feed = self.resolve_feed(query).await?;
        Ok(self.device.call(move |node, _| Ok(node.list_feed_tangles(feed))).await?)
    }

    /// Returns the tangle and the ID of the post whose ID or ID prefix is `query`.
    pub async fn resolve_post(&self, query: String) -> ApiResult<(TangleId, PostId)> {
        let scope = self.get_scope();
        Ok(self.device.call(move |node, _| node.find_post(&query, scope.as_deref())).await?)
    }

    /// Replaces names and ID prefixes of people in `feed` by identity IDs, and leaves contact tickets as they are.
    pub async fn resolve_people(&self, feed: TangleId, queries: Vec<String>) -> ApiResult<Vec<String>> {
        let resolve_person = move |node: &mut DeviceNode, query: String| {
            if let Ok(identity) = query.trim().parse::<IdentityId>() {
                return Ok(identity.to_string());
            }
            let is_longer_than_id = query.len() > feed.to_string().len();
            // A search visits every member.
            if is_longer_than_id && tangle_device::Contact::is_ticket(&query) {
                return Ok(query);
            }
            let result = match (node.find_person(feed, &query), node.get_successors().find_predecessor(&feed)) {
                (Err(Error::View(ViewError::NoMatch { .. })), Some(predecessor)) => {
                    node.find_person(predecessor, &query)
                }
                (result, _) => result,
            };
            match result {
                Err(Error::View(ViewError::NoMatch { .. })) if is_longer_than_id => Ok(query),
                result => result.map(|identity| identity.to_string()),
            }
        };
        Ok(self
            .device
            .call(move |node, _| queries.into_iter().map(|query| resolve_person(node, query)).collect())
            .await?)
    }
}

/// Lists the followed feeds, limited to `scope` if there is one.
pub(crate) fn list_visible_feeds(node: &DeviceNode, scope: Option<&[TangleId]>) -> Vec<TangleId> {
    let mut feeds = node.list_followed_feeds();
    let store = node.get_store();
    // A feed that this device is creating exists once its commit has ended.
    let is_being_created = |feed: &TangleId| {
        store.has_uncommitted_writes() && store.get_committed_log(feed).is_empty() && node.count_unsaved_posts(feed) > 0
    };
    feeds.retain(|feed| {
        scope.is_none_or(|scope| scope.contains(feed)) && !is_being_created(feed) && !node.is_secondary_tangle(feed)
    });
    feeds
}

/// The stored names open no graph. If they give no feed that still has the name, all are read again.
fn find_feed(node: &mut DeviceNode, query: &str, scope: Option<&[TangleId]>) -> tangle_device::Result<TangleId> {
    match match_feed(node, query, scope) {
        Ok(feed) if !node.is_feed_followed(&feed) => return Ok(feed),
        Ok(feed) => {
            let stored_name = node.get_feed_name(feed)?;
            node.list_feed_tangles(feed).into_iter().try_for_each(|tangle| node.read_feed_profile(tangle).map(drop))?;
            if node.get_feed_name(feed)? == stored_name {
                return Ok(feed);
            }
        }
        Err(Error::View(_)) => {}
        Err(error) => return Err(error),
    }
    list_visible_feeds(node, scope).into_iter().try_for_each(|feed| node.get_feed_overview(feed).map(drop))?;
    match_feed(node, query, scope)
}

/// An exact name wins over a name in another case or an ID prefix.
fn match_feed(node: &mut DeviceNode, query: &str, scope: Option<&[TangleId]>) -> tangle_device::Result<TangleId> {
    let (mut exact_matches, mut other_matches) = (Vec::new(), Vec::new());
    let query = &normalize_name(query);
    for feed in list_visible_feeds(node, scope) {
        let name = node.get_feed_title(feed)?.as_deref().map(normalize_name);
        if name.as_ref() == Some(query) {
            exact_matches.push(feed);
        } else if name.is_some_and(|name| name.to_lowercase() == query.to_lowercase())
            || node.list_feed_tangles(feed).iter().any(|tangle| matches_prefix(tangle, query))
        {
            other_matches.push(feed);
        }
    }
    // Warnings name unfollowed feeds too, by a prefix of their IDs.
    if exact_matches.is_empty() && other_matches.is_empty() && scope.is_none() {
        let unfollowed = node.list_unfollowed_feeds().into_iter().filter(|feed| matches_prefix(feed, query));
        other_matches.extend(unfollowed.map(|feed| node.get_successors().resolve_feed(feed)));
    }
    select_unique_match("feed", query, if exact_matches.is_empty() { other_matches } else { exact_matches })
}
