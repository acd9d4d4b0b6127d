//! A member's report of a message. It is an annotation whose target and reason are sealed to the admins.

use std::collections::BTreeMap;

use tangle_core::{IdentityId, PostId, Role, TangleId};
use tangle_sync::Time;

use crate::error::ModerationError;
use crate::view::annotations::{Annotation, SealedValue, Subject, list_person_keys};
use crate::view::limits::*;
use crate::view::reader::FeedReader;
use crate::view::{RenderedPost, TextState};
use crate::{DeviceNode, Result};

const PURPOSE: &str = "tangle v1 report";

/// An open report.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub id: PostId,
    pub reporter: IdentityId,
    pub reporter_name: String,
    pub timestamp: u64,
    pub reason: String,
    pub post: RenderedPost,
}

/// The messages that the opened reports name, so that a list decrypts no report about an erased one again.
#[derive(Default)]
pub(crate) struct ReportTargets(BTreeMap<PostId, PostId>);

#[derive(Clone, Copy, PartialEq)]
enum ReportState {
    Open,
    /// One other admin has dismissed it. That closes it, unless the reported message is theirs.
    DismissedBy(IdentityId),
    Closed,
}

impl FeedReader<'_> {
    /// A dismissal counts unless it is concurrent with the revocation of its key or its admin role.
    fn get_report_state(&mut self, id: PostId) -> Result<ReportState> {
        let (dismissals, own_identity) = (self.list_annotations(Subject::Dismissals(id))?, self.context.identity.id);
        self.read_graph(|graph| {
            let mut state = ReportState::Open;
            for entry in &dismissals {
                let (identity, role) = (graph.get_author(entry.index).0, graph.get_proven_rights(entry.index).1);
                if role < Role::Admin || graph.is_concurrent_with_loss_of_role(entry.index, Role::Admin) {
                    continue;
                }
                let is_second_admin = matches!(state, ReportState::DismissedBy(other) if other != identity);
                if is_second_admin || identity == own_identity || graph.get_role(&identity) == Some(Role::Owner) {
                    return ReportState::Closed;
                }
                state = ReportState::DismissedBy(identity);
            }
            state
        })
    }

    /// Returns the message `id` unless it is absent, deleted or removed, or `state` closes a report about it.
    fn render_reported_post(&mut self, id: &PostId, state: ReportState) -> Result<Option<RenderedPost>> {
        let index = self.read_graph(|graph| {
            let index = graph.get_index(id).filter(|&index| graph.is_content(index))?;
            [ReportState::Open, ReportState::DismissedBy(graph.get_author(index).0)].contains(&state).then_some(index)
        })?;
        let post = self.render_posts(index.as_slice())?.pop();
        Ok(post.filter(|post| !matches!(post.state, TextState::Deleted | TextState::Removed)))
    }

    fn list_reports(&mut self, targets: &mut ReportTargets) -> Result<Vec<Report>> {
        let (keys, mut reports, mut counts) = (self.context.list_decryption_keys(), Vec::new(), BTreeMap::new());
        for entry in self.list_annotations(Subject::Reports)?.into_iter().rev() {
            let header = self.read_graph(|graph| {
                let reporter = graph.get_author(entry.index).0;
                graph
                    .get_role(&reporter)
                    .map(|_| (graph.get_id(entry.index), reporter, graph.get_timestamp(entry.index)))
            })?;
            let Some((id, reporter, timestamp)) = header else { continue };
            let count: &mut usize = counts.entry(reporter).or_default();
            if *count == MAX_LISTED_REPORTS_PER_PERSON {
                continue;
            }
            let state = self.get_report_state(id)?;
            if state == ReportState::Closed {
                continue;
            }
            if let Some(target) = targets.0.get(&id)
                && self.render_reported_post(target, state)?.is_none()
            {
                continue;
            }
            let Some(Annotation::Report(sealed)) = self.read_annotation(entry.index)? else { continue };
            let Some((target, reason)) = sealed.open::<(PostId, String)>((PURPOSE, self.feed, reporter), &keys, 2)
            else {
                // It counts, so that one person's unreadable reports cost a bounded time.
                *count += usize::from(state == ReportState::Open);
                continue;
            };
            if targets.0.len() == MAX_CACHED_REPORT_COUNT {
                targets.0.clear();
            }
            targets.0.insert(id, target);
            if let Some(post) = self.render_reported_post(&target, state)?.filter(|_| reason.len() <= MAX_REASON_BYTES)
            {
                *count += 1;
                reports.push(Report {
                    id,
                    reporter,
                    reporter_name: self.get_name(&reporter)?,
                    timestamp,
                    reason,
                    post,
                });
            }
            if reports.len() == MAX_LISTED_REPORTS {
                break;
            }
        }
        Ok(reports)
    }
}

impl DeviceNode {
    /// Reports the message `target` to the present admins of `feed`. Returns the report's ID.
    pub fn report_post(&mut self, now: Time, feed: TangleId, target: PostId, reason: &str) -> Result<PostId> {
        if reason.len() > MAX_REASON_BYTES {
            return Err(ModerationError::ReasonTooLarge { byte_count: reason.len(), limit: MAX_REASON_BYTES }.into());
        }
        self.check_followed(&feed)?;
        self.read_feed(feed, |reader| reader.find_message(&target))?;
        let keys = self.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            Vec::from_iter(graph.list_admins().iter().flat_map(|admin| list_person_keys(graph, &admin.identity)))
        })?;
        let context = (PURPOSE, feed, self.get_identity());
        let sealed = SealedValue::seal(context, (&keys, true), &(target, reason), &mut self.context.rng);
        Ok(self.publish_annotations(now, feed, (&[Annotation::Report(sealed)], &[]), None)?[0])
    }

    /// Lists the open reports of `feed` for an admin, the latest arrival first. A report is open until it is dismissed, its
    /// message is erased, or its author loses their role.
    pub fn list_reports(&mut self, feed: TangleId) -> Result<Vec<Report>> {
        self.check_admin(feed)?;
        let mut targets = std::mem::take(&mut self.report_targets);
        let result = self.read_feed(feed, |reader| reader.list_reports(&mut targets));
        self.report_targets = targets;
        result
    }

    /// Closes the report `id` for all admins. If it is about this admin's own message, only an owner closes it for the others.
    pub fn dismiss_report(&mut self, now: Time, feed: TangleId, id: PostId) -> Result<()> {
        self.check_admin(feed)?;
        let is_dismissed = self.read_feed(feed, |reader| {
            let index = reader.read_graph(|graph| graph.get_index(&id))?;
            match reader.list_annotations(Subject::Reports)?.iter().any(|entry| Some(entry.index) == index) {
                true => Ok(reader.get_report_state(id)? == ReportState::Closed),
                false => Err(ModerationError::NotReport { id }.into()),
            }
        })?;
        if !is_dismissed {
            self.publish_annotations(now, feed, (&[Annotation::Dismissal(id)], &[]), None)?;
        }
        Ok(())
    }
}
