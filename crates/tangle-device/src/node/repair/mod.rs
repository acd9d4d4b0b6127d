//! Offers the texts of stranded posts as drafts, and lists the other stranded actions.
//!
//! An own post is stranded if damage has taken every copy of an ancestor that this device and the relays had. Only the
//! user sends a draft again: it gets a new ID, it follows all present posts, and a peer may still have the ancestor.

mod plan;
mod stranded;
mod upload;

use std::collections::BTreeSet;

use tangle_core::{Graph, PostId, SliceId, TangleId};
use tangle_sync::Time;

pub use self::plan::{Draft, LostAction};
use self::plan::{Meaning, plan_repair};
pub(super) use self::upload::StrandedUploads;
use super::DeviceNode;
use crate::Result;
use crate::error::DiskError;
use crate::limits::MAX_PUBLISH_POSTS;
use crate::view::{PostChange, encode_message};

/// The result of [`DeviceNode::repair_posts`].
#[derive(Clone, Default)]
pub struct RepairReport {
    pub drafts: Vec<Draft>,
    pub lost_actions: Vec<LostAction>,
    /// The stored feeds that the feed list had lost.
    pub followed_feeds: Vec<TangleId>,
    /// Each draft that was sent again, with the message that has its text now.
    pub resent_posts: Vec<(PostId, PostId)>,
}

impl DeviceNode {
    /// Lists what is stranded, and follows the stored feeds that the feed list has lost. A device with a network must be
    /// current on their feeds.
    pub fn repair_posts(&mut self, now: Time) -> Result<RepairReport> {
        let tangles = Vec::from_iter(self.outbox.list_tangles_with_held_posts());
        let mut awaited = tangles.iter().chain(&self.feed_list.lists);
        if self.gateway.network.is_some() && !awaited.all(|tangle| self.is_tangle_current(tangle)) {
            return Err(DiskError::RepairNeedsRelays.into());
        }
        let mut report = RepairReport::default();
        for tangle in tangles {
            let posts = self.list_stranded_posts(tangle)?;
            let ids = Vec::from_iter(posts.iter().map(|post| post.id));
            let logged_ids = self.get_store_mut().read_uncommitted_graph(&tangle, |graph| {
                let targets = posts.iter().filter_map(|post| match post.meaning {
                    Meaning::Edit { target, .. } => Some(target),
                    _ => None,
                });
                BTreeSet::from_iter(targets.filter(|target| graph.get_index(target).is_some()))
            })?;
            let plan = plan_repair(tangle, posts, |id| logged_ids.contains(id));
            // Internal posts and deleted messages stay until then, because the others need them if the ancestor returns.
            if plan.drafts.is_empty() && plan.lost_actions.is_empty() {
                self.discard_stranded_posts(now, tangle, ids.into_iter().map(|id| (id, None)).collect())?;
            }
            report.drafts.extend(plan.drafts);
            report.lost_actions.extend(plan.lost_actions);
        }
        for tangle in self.get_store().list_tangles() {
            // A feed that only ignored entries name may be a thief's choice, so it needs a role.
            let is_listed = self.is_tangle_followed(&tangle)
                || self.feed_list.has_entry(&tangle)
                || (self.feed_list.unfollowed.contains(&tangle) && self.context.find_role(tangle)?.is_none());
            if !is_listed && self.get_store_mut().read_graph(&tangle, Graph::is_feed)? {
                report.followed_feeds.push(tangle);
            }
        }
        report.followed_feeds.iter().try_for_each(|feed| self.follow_feed(now, *feed))?;
        Ok(report)
    }

    /// Publishes the first of `drafts` and as many of the next as fit into its commit, like any new post or edit. Returns
    /// the message that has each one's text.
    pub fn resend_drafts(&mut self, now: Time, drafts: &[Draft]) -> Result<Vec<PostId>> {
        let Some(first @ Draft { feed, .. }) = drafts.first() else { return Ok(Vec::new()) };
        // A step that has inserted posts must not read more of the disk, so one call publishes them all. A reply needs the
        // new ID of its target first.
        let mut batch_ids = BTreeSet::new();
        let is_batched = |draft: &&Draft| {
            let is_plain = draft.files.is_none() && draft.edited_post.is_none();
            (draft.feed, draft.key, is_plain) == (*feed, first.key, true)
                && draft.reply_to.is_none_or(|id| !batch_ids.contains(&id))
                && batch_ids.insert(draft.post)
        };
        let batch = &drafts[..drafts.iter().take(MAX_PUBLISH_POSTS).take_while(is_batched).count().max(1)];
        let incomplete_ids = BTreeSet::from_iter(self.get_store().list_incomplete_posts(feed).iter().map(|it| it.id()));
        let stranded_count = self.get_store_mut().read_uncommitted_graph(feed, |graph| {
            let is_stranded = |id| graph.get_held_post(id).is_some() || incomplete_ids.contains(id);
            batch.iter().take_while(|draft| is_stranded(&draft.post)).count()
        })?;
        if stranded_count == 0 {
            return Err(DiskError::NotStranded { id: first.post }.into());
        }
        let ids = self.publish_drafts(now, &batch[..stranded_count])?;
        let resent = batch.iter().zip(&ids);
        let replaced = resent.flat_map(|(draft, id)| draft.covered_posts.iter().map(|post| (*post, Some(*id))));
        self.discard_stranded_posts(now, *feed, replaced.collect())?;
        Ok(ids)
    }

    /// Erases the drafts and forgets the lost actions of `report` that `is_selected` accepts.
    pub fn discard_stranded(
        &mut self,
        now: Time,
        report: &RepairReport,
        is_selected: impl Fn(&PostId) -> bool,
    ) -> Result<()> {
        let drafts = report.drafts.iter().map(|draft| (draft.feed, draft.post, &draft.covered_posts));
        let actions = report.lost_actions.iter().map(|action| (action.feed, action.post, &action.covered_posts));
        let selected = Vec::from_iter(drafts.chain(actions).filter(|(_, post, _)| is_selected(post)));
        for tangle in BTreeSet::from_iter(selected.iter().map(|(tangle, ..)| *tangle)) {
            let posts = selected.iter().filter(|(other, ..)| *other == tangle).flat_map(|(.., posts)| *posts);
            self.discard_stranded_posts(now, tangle, posts.map(|post| (*post, None)).collect())?;
        }
        Ok(())
    }

    /// Lifts the bans of `tangle` whose deletion or removal is lost, if the device has all posts that its homes have.
    pub(crate) fn lift_orphaned_bans(&mut self, tangle: &TangleId) {
        if self.subscriptions.is_current(tangle) && !self.subscriptions.lacks_access(tangle) {
            self.get_store_mut().lift_orphaned_bans(tangle);
        }
    }

    /// `drafts` are plain texts of one feed and one key, or else a single draft.
    fn publish_drafts(&mut self, now: Time, drafts: &[Draft]) -> Result<Vec<PostId>> {
        let draft @ &Draft { feed, .. } = &drafts[0];
        let app_key = Some(draft.key).filter(|key| self.apps.get_secret_key(key).is_ok());
        if let Some(target) = draft.edited_post {
            let change = PostChange::Edit { text: draft.text.clone() };
            return self.change_post(now, feed, target, change, app_key).map(|()| vec![target]);
        }
        let find_replacement = |id| self.get_store().find_replacement(&feed, &id).unwrap_or(id);
        let encode_draft = |draft: &Draft| {
            let message = encode_message(draft.text.clone(), draft.reply_to.map(find_replacement))?;
            draft.data.as_ref().map_or(Ok(message.clone()), |data| data.encode_body(&message))
        };
        let bodies = drafts.iter().map(encode_draft).collect::<Result<Vec<_>, _>>()?;
        let Some((root, manifest)) = &draft.files else {
            return self.publish(now, feed, crate::PublishRequest { bodies, app_key, ..Default::default() });
        };
        let slices = self.get_store_mut().read_stranded_slices(&feed, draft.post, *root, SliceId(u32::MAX))?;
        let find_part = |index| slices.iter().find(|slice| slice.id() == root.get_group(index))?.get_part(index);
        let parts: Option<Vec<_>> = root.get_on_demand_indexes().map(find_part).collect();
        let parts = parts.ok_or(DiskError::DraftFilesLost { id: draft.post })?;
        self.check_followed(&feed)?;
        let signer = app_key.map(|key| self.apps.get_secret_key(&key)).transpose()?;
        self.sign_with_attachments(now, feed, signer.as_ref(), manifest.encode_content(&bodies[0]), parts)
    }

    fn discard_stranded_posts(
        &mut self,
        now: Time,
        tangle: TangleId,
        posts: Vec<(PostId, Option<PostId>)>,
    ) -> Result<()> {
        let ids = self.get_store_mut().discard_stranded_posts(&tangle, &posts)?;
        self.outbox.remove_held_posts(tangle, &ids);
        self.propagate_changes(now);
        Ok(())
    }
}
