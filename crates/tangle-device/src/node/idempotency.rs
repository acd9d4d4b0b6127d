//! The results of publish requests and edits with an idempotency key. Each is committed together with its posts.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};
use tangle_core::{Graph, PostId, PublicKey, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use super::DeviceNode;
use super::values::{Table, encode_record};
use crate::body::Body;
use crate::error::FeedError;
use crate::limits::MAX_IDEMPOTENT_POSTS;
use crate::profile::get_display_name;
use crate::view::{PostChange, RenderedPost, TextState};
use crate::{OwnPostState, PublishRequest, Result};

const RESULTS: Table<ResultRecord> = Table::new("idempotency/1/");

#[derive(Serialize, Deserialize)]
struct ResultRecord {
    sequence: u64,
    content_hash: [u8; 16],
    ids: Vec<PostId>,
    /// That of the first post. The records of earlier releases end before it.
    #[serde(deserialize_with = "deserialize_trailing_field")]
    timestamp: Option<u64>,
}

#[expect(clippy::unnecessary_wraps, reason = "serde requires this signature")]
fn deserialize_trailing_field<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or(None))
}

/// The hashes of a request's key, with its feed and signer, and of its bodies.
pub(super) struct IdempotentRequest {
    feed: TangleId,
    key_hash: [u8; 32],
    content_hash: [u8; 16],
}

fn compute_key_hash(feed: &TangleId, request: &PublishRequest) -> Option<[u8; 32]> {
    let key = request.idempotency_key.as_ref()?;
    Some(blake3::hash(&encode_record(&(feed, request.app_key, key))).into())
}

impl IdempotentRequest {
    pub fn new(feed: &TangleId, request: &PublishRequest) -> Option<Self> {
        let key_hash = compute_key_hash(feed, request)?;
        let mut hasher = blake3::Hasher::new();
        for body in &request.bodies {
            hasher.update(&(body.len() as u64).to_le_bytes()).update(body);
        }
        request.attachments.iter().for_each(|attachments| _ = hasher.update(attachments.digest()));
        let mut content_hash = [0; 16];
        hasher.finalize_xof().fill(&mut content_hash);
        Some(Self { feed: *feed, key_hash, content_hash })
    }

    pub fn find_result(&self, store: &Store) -> Result<Option<Vec<PostId>>> {
        match RESULTS.get(store, &self.key_hash) {
            Some(record) if record.content_hash != self.content_hash => Err(FeedError::IdempotencyKeyReused.into()),
            record => Ok(record.map(|record| record.ids)),
        }
    }
}

/// The age order of the stored results, for evicting the oldest. The first new result reads it, so a start does not.
#[derive(Default)]
pub(super) struct IdempotencyKeys {
    /// The key hash and post count of each result, by sequence number.
    results: BTreeMap<u64, ([u8; 32], usize)>,
    post_count: usize,
}

impl IdempotencyKeys {
    /// Gives the results second copies, since a post outlives damage to its commit: in its copy, or on the relays.
    pub fn copy_results(store: &mut Store) -> Result<()> {
        Ok(RESULTS.copy_records(store)?)
    }

    fn load(store: &Store) -> Self {
        let records = RESULTS.list(store).into_iter();
        let results: BTreeMap<_, _> =
            records.map(|(hash, record)| (record.sequence, (hash, record.ids.len()))).collect();
        Self { post_count: results.values().map(|(_, count)| count).sum(), results }
    }

    pub fn record_result(&mut self, store: &mut Store, request: IdempotentRequest, ids: &[PostId]) {
        if self.results.is_empty() {
            *self = Self::load(store);
        }
        let sequence = self.results.last_key_value().map_or(0, |(last, _)| last + 1);
        let find_timestamp = |graph: &Graph| Some(graph.get_timestamp(graph.get_index(ids.first()?)?));
        let timestamp = store.read_uncommitted_graph(&request.feed, find_timestamp).ok().flatten();
        let record = ResultRecord { sequence, content_hash: request.content_hash, ids: ids.to_vec(), timestamp };
        RESULTS.put(store, &request.key_hash, &record);
        self.results.insert(sequence, (request.key_hash, ids.len()));
        self.post_count += ids.len();
        while self.post_count > MAX_IDEMPOTENT_POSTS
            && let Some((_, (key_hash, count))) = self.results.pop_first()
        {
            RESULTS.delete(store, &key_hash);
            self.post_count -= count;
        }
    }
}

impl DeviceNode {
    /// Returns the tangle that has the result for the idempotency key of `request`, or else `feed`. They differ if `feed` was
    /// converted between two attempts.
    pub fn resolve_request_tangle(&self, feed: TangleId, request: &PublishRequest) -> TangleId {
        if request.idempotency_key.is_none() {
            return feed;
        }
        let has_result = |tangle: &TangleId| {
            compute_key_hash(tangle, request).is_some_and(|hash| RESULTS.get(self.get_store(), &hash).is_some())
        };
        let mut other_tangles = self.list_request_tangles(feed).into_iter().filter(|tangle| *tangle != feed);
        other_tangles.find(has_result).filter(|_| !has_result(&feed)).unwrap_or(feed)
    }

    /// If `request` repeats a publish to an unfollowed `feed` that a full disk has had deleted, returns its first post as it
    /// was published. That is saved, or the feed would have stayed.
    pub fn render_deleted_result(&self, feed: TangleId, request: &PublishRequest) -> Result<Option<RenderedPost>> {
        let is_deleted = !self.get_store().contains_tangle(&feed);
        let Some(idempotent_request) = IdempotentRequest::new(&feed, request).filter(|_| is_deleted) else {
            return Ok(None);
        };
        let Some(ids) = idempotent_request.find_result(self.get_store())? else { return Ok(None) };
        let timestamp = RESULTS.get(self.get_store(), &idempotent_request.key_hash).and_then(|record| record.timestamp);
        let (Some(&id), Some(timestamp)) = (ids.first(), timestamp) else {
            return Err(FeedError::NotFollowed { feed }.into());
        };
        let (data, message) = crate::TypedData::split_body(request.bodies.first().map_or(&[], |body| body));
        let app = self.list_keys().into_iter().find(|info| {
            info.key == request.app_key.unwrap_or(self.get_key()) && info.level == tangle_core::KeyLevel::App
        });
        let (state, text, reply_to) = match Body::decode(message) {
            Some(Body::Text { text, reply_to }) => (TextState::Original, text, reply_to),
            _ => (TextState::Unsupported, String::new(), None),
        };
        let post = RenderedPost {
            id,
            feed,
            identity: self.get_identity(),
            key: request.app_key.unwrap_or(self.get_key()),
            timestamp,
            author_name: get_display_name(&self.context.identity.log, &self.get_identity()).unwrap_or_default(),
            text,
            state,
            pending_edit: None,
            is_original_missing: false,
            reply_to,
            data,
            app_name: app.and_then(|app| app.name),
            attachments: request.attachments.iter().flat_map(|files| files.manifest().attachments()).cloned().collect(),
            reactions: Vec::new(),
            is_concurrent_with_revocation: false,
            own_state: Some(OwnPostState { receipt_count: 2, is_saved: true, has_peer_copy: false }),
        };
        Ok(Some(post))
    }

    /// Edits `target` like [`Self::change_post`], unless a request with `idempotency_key` has already made that edit.
    pub fn edit_post_once(
        &mut self,
        now: Time,
        feed: TangleId,
        target: PostId,
        text: String,
        app_key: Option<PublicKey>,
        idempotency_key: String,
    ) -> Result<()> {
        let bodies = vec![encode_record(&("edit", target, &text)).into()];
        let request = PublishRequest { bodies, idempotency_key: Some(idempotency_key), app_key, ..Default::default() };
        let request = IdempotentRequest::new(&feed, &request).expect("the request has an idempotency key");
        if request.find_result(self.get_store())?.is_none() {
            self.change_post(now, feed, target, PostChange::Edit { text }, app_key)?;
            self.idempotency.record_result(self.context.engine.get_store_mut(), request, &[target]);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_release_90e0eba8_has_no_timestamp() {
        let bytes = [&[5][..], &[6; 16], &[1], &[7; 32]].concat();
        let record: ResultRecord = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((record.sequence, record.content_hash, record.timestamp), (5, [6; 16], None));
        assert_eq!(record.ids, [PostId([7; 32])]);
        assert_eq!(encode_record(&ResultRecord { timestamp: Some(9), ..record }), [bytes, vec![1, 9]].concat());
    }
}
