//! Publishing content and creating feeds.

use bytes::Bytes;
use tangle_core::limits::MAX_BODY_BYTES;
use tangle_core::{
    ChangeBody, ChangeKind, ComposeError, Composer, Composition, Graph, Kind, PostId, PublicKey, SecretKey, TangleId,
    encode_edit,
};
use tangle_sync::{KeyStatus, Time};

use super::DeviceNode;
use super::idempotency::IdempotentRequest;
use crate::error::FeedError;
use crate::limits::{MAX_NAME_BYTES, MAX_PUBLISH_POSTS};
use crate::view::ChangeDraft;
use crate::{PublishRequest, Result, body};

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
        let app_key = request.app_key.map(|key| self.apps.get_secret_key(&key)).transpose()?;
        let PublishRequest { mut bodies, is_merge, .. } = request;
        let ids = self.sign_posts(now, feed, app_key.as_ref(), |composer, graph| match is_merge {
            true => composer.compose_feed_post(graph, Kind::Merge, bodies.remove(0)),
            false => composer.compose_content(graph, bodies),
        })?;
        if let Some(request) = idempotent_request {
            self.idempotency.record_result(self.context.engine.get_store_mut(), request, &ids);
        }
        Ok(ids)
    }

    pub(crate) fn publish_change(
        &mut self,
        now: Time,
        feed: TangleId,
        draft: ChangeDraft,
        app_key: Option<PublicKey>,
    ) -> Result<()> {
        self.feed_list.check_followed(&feed)?;
        let signer = app_key.map(|key| self.apps.get_secret_key(&key)).transpose()?;
        let ChangeDraft { kind, target, content, parents } = draft;
        let compose = |composer: &mut Composer, graph: &Graph| match kind {
            ChangeKind::Edit => {
                let (body, parts) = encode_edit(target, content)?;
                Ok(composer.compose_merge(graph, body, &parents)?.with_parts(parts))
            }
            _ => composer.compose_merge(graph, ChangeBody { kind, target, legacy_text: None }.encode(), &parents),
        };
        self.sign_posts(now, feed, signer.as_ref(), compose).map(drop)
    }

    /// Creates a feed and follows it.
    pub fn create_feed(&mut self, now: Time, name: &str, is_public: bool) -> Result<TangleId> {
        let body = body::encode_feed_name(check_name("feed name", name)?);
        self.feed_list.check_capacity()?;
        let feed = self.post_feed_root(now, is_public, body)?;
        self.follow_feed(now, feed)?;
        Ok(feed)
    }

    pub(super) fn post_feed_root(&mut self, now: Time, is_public: bool, body: Bytes) -> Result<TangleId> {
        let ids = self.sign_posts(now, self.context.identity.id, None, |composer, _| {
            composer.compose_feed_root(is_public, body)
        })?;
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
        // The gateway reports a revocation a round trip before the identity log proves or refutes it.
        if self.gateway.get_key_status() == Some(KeyStatus::Revoked) && !self.is_tangle_synced(&self.get_identity()) {
            return Err(FeedError::KeyRevoked { key: self.get_key() }.into());
        }
        let result = self.context.sign_posts(now, tangle, signer, build);
        self.propagate_changes(now);
        result
    }
}

fn check_bodies(request: &PublishRequest) -> Result<(), FeedError> {
    let (post_count, limit) = (request.bodies.len(), if request.is_merge { 1 } else { MAX_PUBLISH_POSTS });
    match request.bodies.iter().map(Bytes::len).max() {
        None => Err(FeedError::NoPosts),
        Some(_) if post_count > limit => Err(FeedError::TooManyPosts { post_count, limit }),
        Some(byte_count) if byte_count > MAX_BODY_BYTES => {
            Err(FeedError::BodyTooLarge { byte_count, limit: MAX_BODY_BYTES })
        }
        Some(_) => Ok(()),
    }
}

/// Returns `name` if it is neither blank nor too long. `subject` names it in the error.
pub(super) fn check_name<'a>(subject: &'static str, name: &'a str) -> Result<&'a str> {
    if name.trim().is_empty() {
        return Err(FeedError::EmptyName { subject }.into());
    }
    if name.len() > MAX_NAME_BYTES {
        return Err(FeedError::NameTooLong { subject, byte_count: name.len(), limit: MAX_NAME_BYTES }.into());
    }
    Ok(name)
}
