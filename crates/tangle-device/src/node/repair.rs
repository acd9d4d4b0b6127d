//! Signs own posts again whose ancestor damage has taken for good, which happens if that ancestor was unsaved too.
//!
//! The user asks for it, because the posts get new IDs, and another device may still have the ancestor.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tangle_core::encryption::{EncryptedBody, KeyPost};
use tangle_core::{
    AttachmentManifest, COMMON_PART, ChangeBody, Graph, Kind, PostBody, PostId, PublicKey, Rejection, TangleId,
};
use tangle_sync::Time;

use super::DeviceNode;
use super::values::Table;
use crate::body::Body;
use crate::error::{DiskError, Error, FeedError};
use crate::view::ChangeDraft;
use crate::{RepairReport, Result};

/// For each feed whose repair has failed partway: the discarded posts, to which the remaining ones may refer.
const REPLACEMENT_IDS: Table<BTreeMap<PostId, Option<PostId>>> = Table::new("replacement-ids/1/");

/// An own post that cannot enter the log.
struct StrandedPost {
    id: PostId,
    key: PublicKey,
    kind: Kind,
    timestamp: u64,
    /// Without those whose IDs are lost.
    parents: Vec<PostId>,
    /// `None` if it was erased.
    body: Option<Bytes>,
}

impl DeviceNode {
    /// Signs the stranded messages and changes again, and follows the stored feeds that the feed list has lost. A device
    /// with a network must be current on their feeds. After a failure, the call can be repeated for the rest.
    pub fn repair_posts(&mut self, now: Time) -> Result<RepairReport> {
        let identity = self.get_identity();
        let feeds = Vec::from_iter(self.outbox.list_tangles_with_held_posts().filter(|tangle| *tangle != identity));
        let mut awaited = feeds.iter().chain(&self.feed_list.lists);
        if self.gateway.network.is_some() && !awaited.all(|feed| self.is_tangle_current(feed)) {
            return Err(DiskError::RepairNeedsRelays.into());
        }
        let (mut report, mut authorization_error) = (RepairReport::default(), None);
        for feed in feeds {
            let mut new_ids = REPLACEMENT_IDS.get(self.get_store(), &feed.0).unwrap_or_default();
            let result = self.repost_feed(now, feed, &mut new_ids, &mut report);
            self.get_store_mut().discard_held_posts(&feed, &Vec::from_iter(new_ids.keys().copied()))?;
            if result.is_err() && !new_ids.is_empty() {
                REPLACEMENT_IDS.put(self.get_store_mut(), &feed.0, &new_ids);
            } else {
                REPLACEMENT_IDS.delete(self.get_store_mut(), &feed.0);
            }
            self.outbox.handle_repair(&mut self.context, feed);
            self.propagate_changes(now);
            match result {
                // The remaining posts stay held, since the person may get the role again.
                Err(error @ Error::Feed(FeedError::Unauthorized { .. } | FeedError::NoGrant { .. })) => {
                    authorization_error = Some(error);
                }
                result => result?,
            }
        }
        for tangle in self.get_store().list_tangles() {
            // A feed that only ignored entries name may be a thief's choice, so it needs a role.
            let is_listed = self.is_tangle_followed(&tangle)
                || self.feed_list.has_entry(&tangle)
                || (self.feed_list.unfollowed.contains(&tangle) && self.context.find_role(tangle)?.is_none());
            if !is_listed && self.get_store_mut().read_graph(&tangle, Graph::is_feed)? {
                self.follow_feed(now, tangle)?;
                report.followed_feeds.push(tangle);
            }
        }
        // Only this call can report `lost_actions`, whereas the next one repeats the error.
        authorization_error.filter(|_| report.lost_actions.is_empty()).map_or(Ok(report), Err)
    }

    /// Lifts the bans of `tangle` whose deletion or removal is lost, if the device has all posts that its homes have.
    pub(crate) fn lift_orphaned_bans(&mut self, tangle: &TangleId) {
        if self.subscriptions.is_current(tangle) && !self.subscriptions.lacks_access(tangle) {
            self.get_store_mut().lift_orphaned_bans(tangle);
        }
    }

    /// Adds each post that is dealt with to `new_ids`, with the ID of its replacement if it has one.
    fn repost_feed(
        &mut self,
        now: Time,
        feed: TangleId,
        new_ids: &mut BTreeMap<PostId, Option<PostId>>,
        report: &mut RepairReport,
    ) -> Result<()> {
        for post in self.list_stranded_posts(feed)? {
            let (id, kind_name) = (post.id, post.kind.name().to_owned());
            report.lost_actions.extend(post.kind.is_control().then(|| (feed, kind_name.clone())));
            let new_id = match self.repost(now, feed, post, new_ids) {
                // A revoked app key never signs again.
                Err(Error::Feed(FeedError::Unauthorized { rejection: Rejection::RevokedKey { key, .. } }))
                    if key != self.get_key() =>
                {
                    report.lost_actions.push((feed, kind_name));
                    None
                }
                result => result?.pop(),
            };
            new_ids.insert(id, new_id);
            report.reposted_count += u64::from(new_id.is_some());
        }
        Ok(())
    }

    /// Returns the ID of the replacement, if there is one. Epochs are announced and shared again as they are needed.
    fn repost(
        &mut self,
        now: Time,
        feed: TangleId,
        StrandedPost { id, key, kind, body, .. }: StrandedPost,
        new_ids: &BTreeMap<PostId, Option<PostId>>,
    ) -> Result<Vec<PostId>> {
        let Some(body) = body.filter(|body| !kind.is_control() && KeyPost::decode(body).is_none()) else {
            return Ok(Vec::new());
        };
        let mut attached_parts = Vec::new();
        let content = match PostBody::from(body.clone()).get_parts_root() {
            Some(root) => {
                let slices = self.get_store_mut().read_stranded_slices(&feed, id, root)?;
                let parts = slices.iter().filter(|slice| slice.id().get_first_index() != COMMON_PART);
                attached_parts
                    .extend(parts.zip(root.get_on_demand_indexes()).map_while(|(slice, index)| slice.get_part(index)));
                attached_parts.truncate(if attached_parts.len() == root.extra_count as usize { usize::MAX } else { 0 });
                slices.iter().find_map(|slice| slice.get_part(COMMON_PART))
            }
            None => Some(body.clone()),
        };
        let decrypt = |content| self.context.decrypt_stranded_body(feed, key, content);
        let Some(content) = content.map(decrypt).transpose()?.flatten() else { return Ok(Vec::new()) };
        let app_key = self.apps.get_secret_key(&key).ok();
        if let Some(ChangeBody { kind, target, legacy_text }) =
            ChangeBody::decode(&body).filter(|_| kind == Kind::Merge)
        {
            let Some(target) = new_ids.get(&target).copied().unwrap_or(Some(target)) else { return Ok(Vec::new()) };
            let parents =
                self.get_store_mut().read_uncommitted_graph(&feed, |graph| Vec::from_iter(graph.get_index(&target)))?;
            let content = legacy_text.map_or(content, |text| Body::from_text(text).encode());
            let composition = self.compose_changes(
                now,
                feed,
                vec![ChangeDraft { kind, target, content, parents }],
                app_key.as_ref(),
            )?;
            return self.context.insert_composition(composition);
        }
        if kind == Kind::Merge && EncryptedBody::decode(&body).is_none() {
            return self.sign_merge(now, feed, app_key.as_ref(), body);
        }
        if let Some((manifest, text)) = AttachmentManifest::split_content(&content).filter(|_| kind == Kind::Content) {
            let text = replace_reply_target(content.slice_ref(text), new_ids);
            // Without all of its parts, only the text is posted again.
            return match attached_parts.is_empty() {
                true => self.context.publish_bodies(now, feed, app_key.as_ref(), kind, vec![text]),
                false => self.sign_with_attachments(
                    now,
                    feed,
                    app_key.as_ref(),
                    manifest.encode_content(&text),
                    attached_parts,
                ),
            };
        }
        let is_message = kind == Kind::Content && !self.is_feed_list(&feed);
        let content = if is_message { replace_reply_target(content, new_ids) } else { content };
        self.context.publish_bodies(now, feed, app_key.as_ref(), kind, vec![content])
    }

    /// Ancestors come first.
    fn list_stranded_posts(&mut self, feed: TangleId) -> Result<Vec<StrandedPost>> {
        let held = self.get_store_mut().read_uncommitted_graph(&feed, Graph::list_held_posts)?;
        let held = held.into_iter().filter(|post| post.tangle() == feed).map(|post| StrandedPost {
            id: post.id(),
            key: post.header().key,
            kind: post.kind().clone(),
            timestamp: post.header().timestamp,
            parents: post.header().parents.clone(),
            body: post.body().bytes().cloned(),
        });
        // These name the lost post itself.
        let incomplete = self.get_store().list_incomplete_posts(&feed).into_iter().filter_map(|post| {
            Some(StrandedPost {
                id: post.id(),
                key: self.context.iterate_local_keys().find(|key| post.is_signed_by(key))?,
                kind: if post.is_merge() { Kind::Merge } else { Kind::Content },
                timestamp: post.get_timestamp(),
                parents: post.list_known_parents(),
                body: post.get_body().and_then(|body| body.bytes().cloned()),
            })
        });
        // A completed post is also listed as incomplete until it is in the log. Its held copy replaces that one.
        let mut posts = sort_topologically(incomplete.chain(held).map(|post| (post.id, post)).collect());
        posts.retain(|post| self.context.is_local_key(&post.key));
        Ok(posts)
    }
}

fn sort_topologically(mut remaining: BTreeMap<PostId, StrandedPost>) -> Vec<StrandedPost> {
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

/// Points a reply at the replacement of its target.
fn replace_reply_target(body: Bytes, new_ids: &BTreeMap<PostId, Option<PostId>>) -> Bytes {
    let Some(Body::Text { text, reply_to: Some(target) }) = Body::decode(&body) else { return body };
    Body::Text { text, reply_to: new_ids.get(&target).copied().flatten().or(Some(target)) }.encode()
}
