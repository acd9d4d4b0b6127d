//! Reads the own posts that wait for an ancestor which damage has taken.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tangle_core::encryption::KeyPost;
use tangle_core::{
    AttachmentManifest, COMMON_PART, ChangeBody, ChangeKind, Graph, Kind, PostBody, PostId, PublicKey, SliceId,
    TangleId,
};

use super::plan::{Meaning, StrandedPost};
use crate::body::Body;
use crate::{DeviceNode, Result};

struct StoredPost {
    id: PostId,
    key: PublicKey,
    kind: Kind,
    timestamp: u64,
    /// Without those whose IDs are lost.
    parents: Vec<PostId>,
    body: Option<PostBody>,
}

impl DeviceNode {
    /// Ancestors come first.
    pub(super) fn list_stranded_posts(&mut self, tangle: TangleId) -> Result<Vec<StrandedPost>> {
        let held = self.get_store_mut().read_uncommitted_graph(&tangle, Graph::list_held_posts)?;
        let held = held.into_iter().filter(|post| post.tangle() == tangle).map(|post| StoredPost {
            id: post.id(),
            key: post.header().key,
            kind: post.kind().clone(),
            timestamp: post.header().timestamp,
            parents: post.header().parents.clone(),
            body: Some(post.body().clone()),
        });
        // These name the lost post itself.
        let incomplete = self.get_store().list_incomplete_posts(&tangle).into_iter().filter_map(|post| {
            Some(StoredPost {
                id: post.id(),
                key: self.context.iterate_local_keys().find(|key| post.is_signed_by(key))?,
                kind: if post.is_merge() { Kind::Merge } else { Kind::Content },
                timestamp: post.get_timestamp(),
                parents: post.list_known_parents(),
                body: post.get_body(),
            })
        });
        // A completed post is also listed as incomplete until it is in the log. Its held copy replaces that one.
        let mut posts = sort_topologically(incomplete.chain(held).map(|post| (post.id, post)).collect());
        posts.retain(|post| self.context.is_local_key(&post.key));
        let read_post = |post: StoredPost| {
            Ok(StrandedPost { id: post.id, key: post.key, meaning: self.read_meaning(tangle, &post)? })
        };
        posts.into_iter().map(read_post).collect()
    }

    fn read_meaning(&mut self, tangle: TangleId, post: &StoredPost) -> Result<Meaning> {
        let create_action = |kind| Meaning::Action { kind, targets: list_targets(&post.kind) };
        if post.kind.is_control() && post.kind != Kind::ControlMerge {
            return Ok(create_action(post.kind.name()));
        }
        let is_merge = post.kind != Kind::Content;
        let body = post.body.as_ref().and_then(PostBody::bytes);
        if is_merge
            && body.is_some_and(|body| body.first().is_none_or(|&byte| byte == 0) || KeyPost::decode(body).is_some())
        {
            return Ok(Meaning::Internal);
        } else if self.is_feed_list(&tangle) {
            return Ok(create_action("feed_list_entry"));
        }
        let root = post.body.as_ref().and_then(PostBody::get_parts_root);
        let encrypted = match root {
            Some(root) => {
                let slices = self.get_store_mut().read_stranded_slices(&tangle, post.id, root, SliceId::COMMON)?;
                slices.first().and_then(|slice| slice.get_part(COMMON_PART))
            }
            None => body.cloned(),
        };
        let decrypt = |bytes| self.context.decrypt_stranded_body(tangle, post.key, bytes);
        let content: Bytes = encrypted.map(decrypt).transpose()?.flatten().unwrap_or_default();
        let (manifest, message) = AttachmentManifest::split_content(&content).unzip();
        let (data, message) = crate::TypedData::split_body(message.unwrap_or(&content));
        let (text, reply_to) = match Body::decode(message) {
            Some(Body::Text { text, reply_to }) => (Some(text), reply_to),
            _ => (None, None),
        };
        Ok(match body.and_then(|body| ChangeBody::decode(body)).filter(|_| is_merge) {
            Some(ChangeBody { kind: ChangeKind::Edit, target, legacy_text }) => {
                Meaning::Edit { target, text: legacy_text.map(Into::into).or(text) }
            }
            Some(ChangeBody { kind, target, .. }) => Meaning::Change { kind, target },
            None if is_merge => create_action(post.kind.name()),
            None => Meaning::Message { text, reply_to, data, files: root.zip(manifest) },
        })
    }
}

fn list_targets(kind: &Kind) -> Vec<String> {
    match kind {
        Kind::Grant { identities, .. } | Kind::Revoke { identities, .. } => {
            identities.iter().map(ToString::to_string).collect()
        }
        Kind::AddKey { key, .. } => vec![key.to_string()],
        Kind::RevokeKey { keys, .. } => keys.iter().map(ToString::to_string).collect(),
        _ => Vec::new(),
    }
}

fn sort_topologically(mut remaining: BTreeMap<PostId, StoredPost>) -> Vec<StoredPost> {
    let by_time = BTreeSet::from_iter(remaining.values().map(|post| (post.timestamp, post.id)));
    let mut stack = Vec::from_iter(by_time.into_iter().rev().map(|(_, id)| id));
    let mut sorted = Vec::new();
    while let Some(id) = stack.pop() {
        let mut parents = remaining.get(&id).into_iter().flat_map(|post| &post.parents);
        match parents.find(|parent| remaining.contains_key(parent)).copied() {
            Some(parent) => stack.extend([id, parent]),
            None => sorted.extend(remaining.remove(&id)),
        }
    }
    sorted
}
