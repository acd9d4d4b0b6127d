//! The steps of `doctor --repair`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::PostId;

use super::{Device, mark_pending};
use crate::error::DiskError;
use crate::{DeviceNode, Draft, RepairReport, Result};

/// How long `repair_posts` waits for the store's repairs before it fails with [`DiskError::Repairing`].
const STORE_REPAIR_TIMEOUT: Duration = Duration::from_secs(60);
/// The drafts that one call on the device's thread gets.
const MAX_CALL_DRAFTS: usize = 1024;

/// What the user has decided about the drafts and lost actions of an earlier [`RepairReport`].
#[derive(Clone, Debug, Default)]
pub struct RepairRequest {
    pub resent_posts: BTreeSet<PostId>,
    /// It leaves out the edits, each of which would replace the text that its message has now.
    pub resends_all: bool,
    pub discarded_posts: BTreeSet<PostId>,
    /// It leaves out the drafts that are to be sent again, also if that fails.
    pub discards_all: bool,
}

impl RepairRequest {
    fn is_resent(&self, draft: &Draft) -> bool {
        self.resent_posts.contains(&draft.post)
            || (self.resends_all && draft.edited_post.is_none() && !self.discarded_posts.contains(&draft.post))
    }

    fn check_ids(&self, report: &RepairReport) -> Result<(), DiskError> {
        let mut ids = BTreeSet::from_iter(report.drafts.iter().map(|draft| draft.post));
        let unknown_draft = self.resent_posts.difference(&ids).next().copied();
        ids.extend(report.lost_actions.iter().map(|action| action.post));
        let unknown_id = unknown_draft.or(self.discarded_posts.difference(&ids).next().copied());
        unknown_id.map_or(Ok(()), |id| Err(DiskError::NotStranded { id }))
    }
}

impl Device {
    /// Checks the log, lets the store repair it, catches up, and carries out `request`. Returns what is still stranded.
    pub async fn repair_posts(&self, request: RepairRequest) -> Result<RepairReport> {
        self.check_log().await?;
        self.wait_for_store_repairs().await?;
        self.catch_up(|node| node.is_current()).await?;
        let mut report = self.call_and_commit(|node, now| node.repair_posts(now)).await?;
        request.check_ids(&report)?;
        if !report.drafts.is_empty() || !report.lost_actions.is_empty() {
            report = self.apply_repair_request(request, report).await.map_err(mark_pending)?;
        }
        // The stranded posts have blocked this check.
        let lift_bans = |node: &mut DeviceNode, _| {
            node.get_store().list_tangles().iter().for_each(|tangle| node.lift_orphaned_bans(tangle));
            Ok(())
        };
        self.0.driver.call(lift_bans).await?;
        Ok(report)
    }

    async fn apply_repair_request(&self, request: RepairRequest, mut report: RepairReport) -> Result<RepairReport> {
        let drafts = Vec::from_iter(report.drafts.extract_if(.., |draft| request.is_resent(draft)));
        let (mut remaining, mut resent_posts, mut errors) = (&drafts[..], Vec::new(), BTreeMap::new());
        while let Some(first) = remaining.first() {
            let batch = remaining[..remaining.len().min(MAX_CALL_DRAFTS)].to_vec();
            let result = self.call_and_commit(move |node, now| node.resend_drafts(now, &batch)).await;
            let handled_count = result.as_ref().map_or(1, Vec::len);
            match result {
                Ok(ids) => resent_posts.extend(remaining.iter().map(|draft| draft.post).zip(ids)),
                Err(error) => drop(errors.insert(first.post, error.to_string())),
            }
            remaining = &remaining[handled_count..];
        }
        let mut followed_feeds = std::mem::take(&mut report.followed_feeds);
        let is_discarded = move |post: &PostId| request.discards_all || request.discarded_posts.contains(post);
        self.call_and_commit(move |node, now| node.discard_stranded(now, &report, &is_discarded)).await?;
        self.catch_up(|node| node.is_current()).await?;
        let mut report = self.call_and_commit(|node, now| node.repair_posts(now)).await?;
        report.drafts.iter_mut().for_each(|draft| draft.error = errors.remove(&draft.post));
        followed_feeds.append(&mut report.followed_feeds);
        Ok(RepairReport { followed_feeds, resent_posts, ..report })
    }

    /// Returns once the repairs are committed, so that the descendants of lost posts are held and their feeds sync again.
    async fn wait_for_store_repairs(&self) -> Result<()> {
        let is_writable = |node: &DeviceNode| node.get_store().get_write_error().is_none();
        self.wait_while(STORE_REPAIR_TIMEOUT, is_writable, |node| node.get_store().find_pending_repair().is_none())
            .await?;
        match self.call_and_commit(|node, _| Ok(node.get_store().find_pending_repair())).await? {
            Some(tangle) => Err(DiskError::Repairing { tangle }.into()),
            None => Ok(()),
        }
    }
}
