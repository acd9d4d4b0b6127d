//! Signs own posts again whose ancestor damage has taken for good, which happens if that ancestor was unsaved too.
//!
//! The user asks for it, because the posts get new IDs, and another device may still have the ancestor.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tangle_core::{
    ChangeBody, ClearBody, Composition, Graph, Kind, PostBody, PostId, PostParts, PublicKey, TangleId, VerifiedPost,
};
use tangle_sync::Time;

use super::DeviceNode;
use crate::body::Body;
use crate::error::DiskError;
use crate::{RepairReport, Result};

/// An own post that cannot enter the log.
struct StrandedPost {
    id: PostId,
    key: PublicKey,
    kind: Kind,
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
        let mut report = RepairReport::default();
        for feed in feeds {
            let mut new_ids = BTreeMap::new();
            let result = self.repost_feed(now, feed, &mut new_ids, &mut report);
            self.get_store_mut().discard_held_posts(&feed, &Vec::from_iter(new_ids.into_keys()))?;
            self.outbox.handle_repair(&mut self.context, feed);
            self.propagate_changes(now);
            result?;
        }
        for tangle in self.get_store().list_tangles() {
            let is_listed = self.is_tangle_followed(&tangle) || self.feed_list.unfollowed.contains(&tangle);
            if !is_listed && self.get_store_mut().read_graph(&tangle, Graph::is_feed)? {
                self.follow_feed(now, tangle)?;
                report.followed_feeds.push(tangle);
            }
        }
        Ok(report)
    }

    /// Adds each post that is dealt with to `new_ids`, with the ID of its replacement if it has one.
    fn repost_feed(
        &mut self,
        now: Time,
        feed: TangleId,
        new_ids: &mut BTreeMap<PostId, Option<PostId>>,
        report: &mut RepairReport,
    ) -> Result<()> {
        for StrandedPost { id, key, kind, body } in self.list_stranded_posts(feed)? {
            let Some(body) = body.filter(|_| !kind.is_control()) else {
                report.lost_actions.extend(kind.is_control().then(|| (feed, kind.name().to_owned())));
                new_ids.insert(id, None);
                continue;
            };
            let body = if self.is_feed_list(&feed) { body } else { replace_references(body, new_ids) };
            let app_key = self.apps.get_secret_key(&key).ok();
            let parts = match PostBody::from(body.clone()).get_parts_root() {
                Some(root) => {
                    Some(PostParts { root, slices: self.get_store_mut().read_stranded_slices(&feed, id, root)? })
                }
                None => None,
            };
            let has_lost_target =
                ChangeBody::decode(&body).is_some_and(|change| new_ids.get(&change.target) == Some(&None));
            if has_lost_target || parts.as_ref().is_some_and(|parts| parts.slices.is_empty()) {
                new_ids.insert(id, None);
                continue;
            }
            let ids = self.sign_posts(now, feed, app_key.as_ref(), |composer, graph| {
                let composition = match kind {
                    Kind::Merge => composer.compose_feed_post(graph, kind, body),
                    _ => composer.compose_content(graph, vec![body]),
                };
                Ok(parts.into_iter().fold(composition?, Composition::with_parts))
            })?;
            new_ids.insert(id, Some(ids[0]));
            report.reposted_count += 1;
        }
        Ok(())
    }

    /// Ancestors come first.
    fn list_stranded_posts(&mut self, feed: TangleId) -> Result<Vec<StrandedPost>> {
        let held = sort_topologically(self.get_store_mut().read_uncommitted_graph(&feed, Graph::list_held_posts)?);
        let held = held.into_iter().filter(|post| post.tangle() == feed).map(|post| StrandedPost {
            id: post.id(),
            key: post.header().key,
            kind: post.kind().clone(),
            body: post.body().bytes().cloned(),
        });
        // These name the lost post itself.
        let incomplete = self.get_store().list_incomplete_posts(&feed).into_iter().filter_map(|post| {
            let kind = if post.is_merge() { Kind::Merge } else { Kind::Content };
            let body = post.get_body().and_then(|body| body.bytes().cloned());
            Some(StrandedPost { id: post.id(), key: post.get_author()?.1, kind, body })
        });
        Ok(incomplete.chain(held).filter(|post| self.context.is_local_key(&post.key)).collect())
    }
}

fn sort_topologically(posts: Vec<VerifiedPost>) -> Vec<VerifiedPost> {
    let mut stack = Vec::from_iter(
        BTreeSet::from_iter(posts.iter().map(|post| (post.header().timestamp, post.id())))
            .into_iter()
            .rev()
            .map(|(_, id)| id),
    );
    let mut remaining = BTreeMap::from_iter(posts.into_iter().map(|post| (post.id(), post)));
    let mut sorted = Vec::new();
    while let Some(id) = stack.pop() {
        let mut parents = remaining.get(&id).into_iter().flat_map(|post| &post.header().parents);
        match parents.find(|parent| remaining.contains_key(parent)).copied() {
            Some(parent) => stack.extend([id, parent]),
            None => sorted.extend(remaining.remove(&id)),
        }
    }
    sorted
}

/// Points a reply or a change at the replacement of its target.
fn replace_references(body: Bytes, new_ids: &BTreeMap<PostId, Option<PostId>>) -> Bytes {
    let find_new_id = |id: PostId| *new_ids.get(&id)?;
    let replace_target = || match (ClearBody::decode(&body), ChangeBody::decode(&body), Body::decode(&body)) {
        (Some(clear), ..) => Some(ClearBody { target: Some(find_new_id(clear.target?)?), ..clear }.encode()),
        (_, Some(change), _) => Some(ChangeBody { target: find_new_id(change.target)?, ..change }.encode()),
        (.., Some(Body::Text { text, reply_to })) => {
            Some(Body::Text { text, reply_to: Some(find_new_id(reply_to?)?) }.encode())
        }
        _ => None,
    };
    replace_target().unwrap_or(body)
}
