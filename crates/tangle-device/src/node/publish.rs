//! Publishing content and creating feeds.

use bytes::Bytes;
use tangle_core::encryption::ENCRYPTION_OVERHEAD_BYTES;
use tangle_core::limits::MAX_BODY_BYTES;
use tangle_core::{
    ChangeBody, ChangeKind, ClearBody, ComposeError, Composer, Composition, Graph, Kind, PostFormat, PostId, PublicKey,
    RequiredAncestors, RootTerms, SecretKey, TangleId, encode_edit, encode_with_attachments,
};
use tangle_sync::{KeyStatus, Time};

use super::DeviceNode;
use super::idempotency::IdempotentRequest;
use crate::error::FeedError;
use crate::limits::{MAX_NAME_BYTES, MAX_PUBLISH_POSTS};
use crate::view::ChangeDraft;
use crate::{PublishRequest, Result};

impl DeviceNode {
    /// Signs one post for each body of `request`, and returns their IDs.
    pub fn publish(&mut self, now: Time, feed: TangleId, request: PublishRequest) -> Result<Vec<PostId>> {
        let feed = self.resolve_request_tangle(feed, &request);
        let idempotent_request = IdempotentRequest::new(&feed, &request);
        if let Some(request) = &idempotent_request
            && (!self.feed_list.is_left(&feed)
                || self.is_feed_followed(&feed)
                || self.get_store().contains_tangle(&feed))
            && let Some(ids) = request.find_result(self.get_store())?
        {
            return Ok(ids);
        }
        self.check_followed(&feed)?;
        let is_public = self.get_store_mut().read_uncommitted_graph(&feed, Graph::is_public)?;
        check_bodies(&request, MAX_BODY_BYTES - if is_public { 0 } else { ENCRYPTION_OVERHEAD_BYTES })?;
        let app_key = request.app_key.map(|key| self.apps.get_secret_key(&key)).transpose()?;
        let (PublishRequest { mut bodies, is_merge, attachments, .. }, signer) = (request, app_key.as_ref());
        self.check_key_status()?;
        let lifts_closure = !is_merge && self.check_conversation_writable(feed)?;
        let concerns = |body: &Bytes| !is_merge && self.may_concern_someone(&feed, body);
        let addressed_positions = Vec::from_iter((0..bodies.len()).filter(|&position| concerns(&bodies[position])));
        let result = match is_merge {
            true => self.sign_merge(now, feed, signer, bodies.remove(0)),
            false => match attachments {
                Some(files) => self.sign_with_attachments(
                    now,
                    feed,
                    signer,
                    files.manifest().encode_content(&bodies[0]),
                    files.parts().to_vec(),
                ),
                None => self.context.publish_bodies(now, feed, signer, Kind::Content, bodies),
            },
        };
        self.propagate_changes(now);
        let ids = result.map_err(|error| self.qualify_rejection(feed, error))?;
        if lifts_closure {
            // A parked step delays the commit of the messages.
            self.run_step(now, feed, "lift a closure", move |node, now| node.lift_closures(now, feed));
        }
        for position in addressed_positions {
            self.wakes.add_post(&mut self.context, now, (feed, ids[position]), None);
        }
        if let Some(request) = idempotent_request {
            self.idempotency.record_result(self.context.engine.get_store_mut(), request, &ids);
        }
        Ok(ids)
    }

    /// Makes a rejection temporary while the rest of a download of `feed` may have the grant.
    fn qualify_rejection(&self, feed: TangleId, error: crate::Error) -> crate::Error {
        let is_rejection =
            matches!(error, crate::Error::Feed(FeedError::NoGrant { .. } | FeedError::Unauthorized { .. }));
        let is_partial = self.is_catch_up_expected()
            && !self.is_tangle_synced(&feed)
            && !self.is_feed_refused(&feed)
            && (self.is_in_first_download(&feed) || self.get_backlog_count(&feed) > 0);
        if is_rejection && is_partial { FeedError::StillDownloading { feed }.into() } else { error }
    }

    /// Encrypts `body` in a members-only feed, unless relays must read it. An edit in the layout of version 0.1, which has
    /// its text in such a body, gets the present layout there.
    pub(super) fn sign_merge(
        &mut self,
        now: Time,
        feed: TangleId,
        signer: Option<&SecretKey>,
        body: Bytes,
    ) -> Result<Vec<PostId>> {
        let change = ChangeBody::decode(&body);
        if let Some(ChangeBody { kind: kind @ ChangeKind::Edit, target, legacy_text: Some(text) }) = change
            && let Some(parents) = self.get_store_mut().read_uncommitted_graph(&feed, |graph| {
                (!graph.is_public()).then(|| Vec::from_iter(graph.get_index(&target)))
            })?
        {
            let draft = ChangeDraft {
                kind,
                target,
                content: crate::body::Body::from_text(text).encode(),
                parents,
                records: Vec::new(),
            };
            let composition = self.compose_changes(now, feed, vec![draft], signer)?;
            self.context.insert_composition(composition)
        } else if body.is_empty() || change.is_some() || ClearBody::decode(&body).is_some() {
            self.context.sign_posts(now, feed, signer, |composer, graph| composer.compose_merge(graph, body, &[]))
        } else {
            self.context.publish_bodies(now, feed, signer, Kind::Merge, vec![body])
        }
    }

    /// Signs a message with the unencrypted common part `content`, and the encrypted attachments `parts`.
    pub(super) fn sign_with_attachments(
        &mut self,
        now: Time,
        feed: TangleId,
        signer: Option<&SecretKey>,
        mut content: Bytes,
        parts: Vec<Bytes>,
    ) -> Result<Vec<PostId>> {
        let epoch =
            self.context.encrypt_bodies(now, feed, signer, &Kind::Content, std::slice::from_mut(&mut content))?;
        let required = RequiredAncestors { epochs: epoch.as_slice(), ..Default::default() };
        self.context.sign_posts(now, feed, signer, |composer, graph| {
            let (body, parts) = encode_with_attachments(content, parts)?;
            Ok(composer.compose_sequence(graph, vec![(Kind::Content, body)], required)?.with_parts(parts))
        })
    }

    /// Signs the changes in each feed, with `app_key` or else the device's key: all of them or none. Returns their IDs.
    pub(crate) fn publish_changes(
        &mut self,
        now: Time,
        drafts_by_feed: Vec<(TangleId, Vec<ChangeDraft>)>,
        app_key: Option<PublicKey>,
    ) -> Result<Vec<PostId>> {
        self.check_key_status()?;
        let (signer, mut compositions) = (app_key.map(|key| self.apps.get_secret_key(&key)).transpose()?, Vec::new());
        for (feed, drafts) in drafts_by_feed {
            let composition = self.compose_changes(now, feed, drafts, signer.as_ref())?;
            self.get_store_mut().prepare_insertion(feed, &composition.posts)?;
            compositions.push(composition);
        }
        let ids: Result<Vec<_>> =
            compositions.into_iter().map(|composition| self.context.insert_composition(composition)).collect();
        self.propagate_changes(now);
        Ok(ids?.concat())
    }

    pub(super) fn compose_changes(
        &mut self,
        now: Time,
        feed: TangleId,
        drafts: Vec<ChangeDraft>,
        signer: Option<&SecretKey>,
    ) -> Result<Composition> {
        let (mut bodies, mut post_parents, mut parts, mut epoch) = (Vec::new(), Vec::new(), Vec::new(), None);
        for ChangeDraft { kind, target, mut content, parents, records } in drafts {
            post_parents.extend(records.iter().map(|_| Vec::new()));
            bodies.extend(records.into_iter().map(|record| (Kind::Merge, record)));
            post_parents.push(parents);
            if kind == ChangeKind::Edit {
                epoch =
                    self.context.encrypt_bodies(now, feed, signer, &Kind::Merge, std::slice::from_mut(&mut content))?;
                let (body, edit_parts) = encode_edit(target, content).map_err(ComposeError::from)?;
                bodies.push((Kind::Merge, body));
                parts.push(edit_parts);
            } else {
                bodies.push((Kind::Merge, ChangeBody { kind, target, legacy_text: None }.encode()));
            }
        }
        let required = RequiredAncestors { epochs: epoch.as_slice(), ..Default::default() };
        let compose = |composer: &mut Composer, graph: &Graph| {
            composer.compose_with_parents(graph, bodies, &post_parents, required)
        };
        Ok(parts.into_iter().rfold(self.context.compose_posts(now, feed, signer, compose)?, Composition::with_parts))
    }

    /// Creates a feed and follows it.
    pub fn create_feed(&mut self, now: Time, name: &str, is_public: bool) -> Result<TangleId> {
        self.create_feed_in_format(now, name, is_public, PostFormat::default())
    }

    /// Like [`create_feed`](Self::create_feed). Format 2 is experimental, and earlier releases cannot read it.
    pub fn create_feed_in_format(
        &mut self,
        now: Time,
        name: &str,
        is_public: bool,
        format: PostFormat,
    ) -> Result<TangleId> {
        let name = crate::view::escape_feed_name(check_name("feed name", name)?);
        self.create_followed_feed(now, &name, RootTerms { is_public, format, predecessor: None })
    }

    /// `name` is the first name as it is stored.
    pub(crate) fn create_followed_feed(&mut self, now: Time, name: &str, terms: RootTerms) -> Result<TangleId> {
        self.feed_list.check_capacity(&mut self.context, 1)?;
        self.check_key_status()?;
        let feed = super::feed_names::create_named_feed(&mut self.context, now, name, terms)?;
        self.follow_feed(now, feed)?;
        Ok(feed)
    }

    /// Returns the secret of `app_key`, or `None` for the device's key. It fails if a relay has reported that one as revoked.
    pub(crate) fn select_signer(&self, app_key: Option<PublicKey>) -> Result<Option<SecretKey>> {
        self.check_key_status()?;
        app_key.map(|key| self.apps.get_secret_key(&key)).transpose()
    }

    fn check_key_status(&self) -> Result<()> {
        // The gateway reports a revocation a round trip before the identity log proves or refutes it.
        if self.gateway.get_key_status() == Some(KeyStatus::Revoked) && !self.is_tangle_synced(&self.get_identity()) {
            return Err(FeedError::KeyRevoked { key: self.get_key() }.into());
        }
        Ok(())
    }
}

fn check_bodies(request: &PublishRequest, max_bytes: usize) -> Result<(), FeedError> {
    let (post_count, limit) =
        (request.bodies.len(), if request.is_merge || request.attachments.is_some() { 1 } else { MAX_PUBLISH_POSTS });
    match request.bodies.iter().map(Bytes::len).max() {
        None => Err(FeedError::NoPosts),
        Some(_) if post_count > limit => Err(FeedError::TooManyPosts { post_count, limit }),
        Some(byte_count) if byte_count > max_bytes => Err(FeedError::BodyTooLarge { byte_count, limit: max_bytes }),
        Some(_) => Ok(()),
    }
}

/// Returns `name` if it is neither blank nor too long. `subject` names it in the error.
pub(crate) fn check_name<'a>(subject: &'static str, name: &'a str) -> Result<&'a str> {
    if name.trim().is_empty() {
        return Err(FeedError::EmptyName { subject }.into());
    }
    if name.len() > MAX_NAME_BYTES {
        return Err(FeedError::NameTooLong { subject, byte_count: name.len(), limit: MAX_NAME_BYTES }.into());
    }
    Ok(name)
}
