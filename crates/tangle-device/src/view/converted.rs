//! Reads a converted feed as one: the predecessor's messages come before the successor's. For any other feed, each method
//! equals the one for a single tangle.

use tangle_core::{IdentityId, PostId, Role, TangleId};

use super::{FeedOverview, Page, PageCursor, RemovedMember, RenderedPost};
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Lists the followed tangles of `feed` in display order. The last is `feed`, followed or not.
    pub fn list_feed_tangles(&self, feed: TangleId) -> Vec<TangleId> {
        let predecessor = self.get_successors().find_predecessor(&feed).filter(|other| self.is_feed_followed(other));
        predecessor.into_iter().chain([feed]).collect()
    }

    /// Tells whether a followed tangle of the feed that `tangle` belongs to is muted.
    pub fn is_feed_muted(&self, tangle: TangleId) -> bool {
        self.list_feed_tangles(self.get_successors().resolve_feed(tangle)).iter().any(|tangle| self.is_muted(tangle))
    }

    /// Returns the predecessor of `feed` if that has the post `id`.
    pub(super) fn find_predecessor_with(&mut self, feed: TangleId, id: &PostId) -> Result<Option<TangleId>> {
        let [predecessor, _] = self.list_feed_tangles(feed)[..] else { return Ok(None) };
        Ok(self.get_store_mut().read_graph(&predecessor, |graph| graph.get_index(id))?.map(|_| predecessor))
    }

    /// Like [`DeviceNode::list_filtered_posts`].
    pub fn list_feed_posts(
        &mut self,
        feed: TangleId,
        cursor: PageCursor,
        limit: usize,
        omits_purged: bool,
    ) -> Result<Page> {
        let [predecessor, _] = self.list_feed_tangles(feed)[..] else {
            return self.list_filtered_posts(feed, cursor, limit, omits_purged);
        };
        let last_arrived_id = self.find_last_arrival([predecessor, feed])?;
        let (PageCursor::After(id) | PageCursor::Before(id)) = cursor;
        let is_in_predecessor =
            id.map(|id| self.find_predecessor_with(feed, &id)).transpose()?.map(|found| found.is_some());
        let (first, continuation) = match (cursor, is_in_predecessor) {
            (PageCursor::After(_), None | Some(true)) => (predecessor, Some((feed, PageCursor::After(None)))),
            (PageCursor::After(_), Some(false)) => (feed, None),
            (PageCursor::Before(_), None | Some(false)) => (feed, Some((predecessor, PageCursor::Before(None)))),
            (PageCursor::Before(_), Some(true)) => (predecessor, None),
        };
        let mut page = Page { last_arrived_id, ..self.list_filtered_posts(first, cursor, limit, omits_purged)? };
        let Some((second, cursor)) = continuation.filter(|_| !page.has_more) else { return Ok(page) };
        let remaining_count = limit - page.posts.len();
        let rest = self.list_filtered_posts(second, cursor, remaining_count.max(1), omits_purged)?;
        page.has_more = rest.has_more || rest.posts.len() > remaining_count;
        let posts = rest.posts.into_iter().take(remaining_count);
        if second == feed {
            page.posts.extend(posts);
        } else {
            page.posts.splice(..0, posts);
        }
        Ok(page)
    }

    /// Like [`DeviceNode::get_overview`].
    pub fn get_feed_overview(&mut self, feed: TangleId) -> Result<FeedOverview> {
        let mut new = self.get_overview(feed)?;
        let [predecessor, _] = self.list_feed_tangles(feed)[..] else { return Ok(new) };
        let old = self.get_overview(predecessor)?;
        new.profile.name = new.profile.name.or(old.profile.name);
        if new.profile.description.is_empty() {
            new.profile.description = old.profile.description;
        }
        new.profile.pinned_posts.extend(old.profile.pinned_posts);
        new.profile.pinned_posts.truncate(super::limits::MAX_PINNED_POSTS);
        Ok(FeedOverview {
            post_count: old.post_count + new.post_count,
            unread_count: old.unread_count + new.unread_count,
            digest: PostId(blake3::hash((old.digest + &new.digest).as_bytes()).into()).to_string(),
            ..new
        })
    }

    /// Like [`DeviceNode::list_names`]. The predecessor names those who have had a role only there.
    pub fn list_feed_names(&mut self, feed: TangleId, identities: &[IdentityId]) -> Result<Vec<String>> {
        let tangles = self.get_successors().resolve_tangles(feed);
        let mut names = self.list_names(tangles.id, identities)?;
        let Some(predecessor) = tangles.predecessor else { return Ok(names) };
        for (identity, name) in std::iter::zip(identities, &mut names) {
            if self.get_store_mut().read_graph(&tangles.id, |graph| graph.list_role_changes(identity).is_empty())? {
                *name = self.list_names(predecessor, &[*identity])?.concat();
            }
        }
        Ok(names)
    }

    /// Like [`DeviceNode::find_last_post`].
    pub fn find_last_feed_post(&mut self, feed: TangleId) -> Result<Option<RenderedPost>> {
        let tangles = self.list_feed_tangles(feed).into_iter();
        tangles.rev().find_map(|tangle| self.find_last_post(tangle).transpose()).transpose()
    }

    /// Like [`DeviceNode::list_removed_members`], and ends with those whose removal is only in the predecessor.
    pub fn list_removed_feed_members(&mut self, feed: TangleId) -> Result<Vec<RemovedMember>> {
        let mut members = self.list_removed_members(feed)?;
        if let [predecessor, _] = self.list_feed_tangles(feed)[..]
            && self.get_role(predecessor)? >= Some(Role::Admin)
        {
            let listed_ids = std::collections::BTreeSet::from_iter(members.iter().map(|member| member.identity));
            let mut earlier_members = self.list_removed_members(predecessor)?;
            self.get_store_mut().read_graph(&feed, |graph| {
                earlier_members.retain(|member| {
                    graph.get_role(&member.identity).is_none() && !listed_ids.contains(&member.identity)
                })
            })?;
            members.extend(earlier_members);
        }
        Ok(members)
    }
}
