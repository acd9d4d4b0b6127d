//! Signing posts. Every post that this device signs goes through [`DeviceNode::sign_posts`].

use bytes::Bytes;
use tangle_core::limits::MAX_BODY_BYTES;
use tangle_core::{ComposeError, Composer, Composition, Graph, Kind, PostId, SecretKey, TangleId};
use tangle_sync::Time;

use super::idempotency::IdempotentRequest;
use super::{DeviceNode, LOCAL_SOURCE};
use crate::limits::{MAX_NAME_BYTES, MAX_PUBLISH_POSTS};
use crate::{Error, PublishRequest, Result, body};

impl DeviceNode {
    /// Signs one post for each body of `request`, and returns their IDs.
    pub fn publish(&mut self, now: Time, feed: TangleId, request: PublishRequest) -> Result<Vec<PostId>> {
        self.check_followed(&feed)?;
        check_bodies(&request)?;
        let idempotent_request = IdempotentRequest::new(&feed, &request);
        if let Some(request) = &idempotent_request
            && let Some(ids) = request.find_result(self.get_store())?
        {
            return Ok(ids);
        }
        let app_key = request.app_key.map(|key| self.get_app_secret_key(&key)).transpose()?;
        let PublishRequest { mut bodies, is_merge, .. } = request;
        let ids = self.sign_posts(now, feed, app_key.as_ref(), |composer, graph| match is_merge {
            true => composer.compose_feed_post(graph, Kind::Merge, bodies.remove(0)),
            false => composer.compose_content(graph, bodies),
        })?;
        if let Some(request) = idempotent_request {
            self.idempotency.record_result(self.engine.get_store_mut(), request, &ids);
        }
        Ok(ids)
    }

    /// Creates a feed and follows it.
    pub fn create_feed(&mut self, now: Time, name: &str, is_public: bool) -> Result<TangleId> {
        let body = body::encode_feed_name(check_name("feed name", name)?);
        self.check_feed_limit()?;
        let feed = self.post_feed_root(now, is_public, body)?;
        self.follow_feed(now, feed)?;
        Ok(feed)
    }

    pub(super) fn post_feed_root(&mut self, now: Time, is_public: bool, body: Bytes) -> Result<TangleId> {
        let ids =
            self.sign_posts(now, self.identity.id, None, |composer, _| composer.compose_feed_root(is_public, body))?;
        Ok(ids[0])
    }

    /// Composes posts on the graph of `tangle` with `signer` or the device's key, and puts them in the store and the
    /// outbox in one commit. Returns the IDs of the requested posts.
    pub(super) fn sign_posts(
        &mut self,
        now: Time,
        tangle: TangleId,
        signer: Option<&SecretKey>,
        build: impl FnOnce(&mut Composer, &Graph) -> Result<Composition, ComposeError>,
    ) -> Result<Vec<PostId>> {
        if signer.is_none() && self.identity.is_revoked() {
            return Err(Error::Forbidden(format!(
                "this device's key {} has been revoked and signs no more posts; link or recover the device in a new \
                 data directory",
                self.key
            )));
        }
        let mut composer = Composer {
            secret_key: signer.unwrap_or(&self.secret_key),
            identity_log: &self.identity.log,
            timestamp: self.gateway.get_corrected_time_ms(now),
            rng: &mut self.rng,
        };
        let store = self.engine.get_store_mut();
        let graph = store.get_graph(&tangle)?.ok_or(ComposeError::EmptyTangle(tangle))?;
        let Composition { tangle, posts, ids } = build(&mut composer, graph)?;
        store.insert_verified(tangle, posts, LOCAL_SOURCE)?;
        if tangle == self.identity.id {
            self.refresh_identity(now)?;
        }
        self.handle_appends();
        self.record_change();
        Ok(ids)
    }
}

fn check_bodies(request: &PublishRequest) -> Result<()> {
    let post_count = request.bodies.len();
    let max_count = if request.is_merge { 1 } else { MAX_PUBLISH_POSTS };
    if post_count == 0 {
        return Err(Error::InvalidInput("the request has no posts".into()));
    }
    if post_count > max_count {
        return Err(Error::TooLarge(format!("the request has {post_count} posts; the limit is {max_count}")));
    }
    match request.bodies.iter().find(|body| body.len() > MAX_BODY_BYTES) {
        Some(body) => Err(Error::TooLarge(format!("a body has {} bytes; the limit is {MAX_BODY_BYTES}", body.len()))),
        None => Ok(()),
    }
}

/// Returns `name` if it is neither blank nor too long. `subject` names it in the error.
pub(super) fn check_name<'a>(subject: &str, name: &'a str) -> Result<&'a str> {
    if name.trim().is_empty() {
        return Err(Error::InvalidInput(format!("the {subject} is empty")));
    }
    if name.len() > MAX_NAME_BYTES {
        return Err(Error::TooLarge(format!("the {subject} has {} bytes; the limit is {MAX_NAME_BYTES}", name.len())));
    }
    Ok(name)
}
