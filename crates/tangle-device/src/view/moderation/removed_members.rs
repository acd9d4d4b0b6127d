//! The people whom an admin has removed, and the posts that were removed with them.

use std::collections::BTreeSet;

use tangle_core::{Change, ChangeKind, ChangedValue, Graph, IdentityId, Kind, PostId, Role, TangleId};

use super::purges::{find_removal, list_removals, partition_role_changes, select_latest_revocations};
use crate::error::ModerationError;
use crate::view::reader::FeedReader;
use crate::{DeviceNode, Error, Result};

/// Someone without a role, whom an admin has removed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RemovedMember {
    pub identity: IdentityId,
    pub name: String,
    /// The role that a reinstatement gives: the last one, and at most `writer`.
    pub role: Role,
    /// The timestamp of the removal.
    pub removed_ms: u64,
}

pub(crate) struct ReinstatementPlan {
    pub role: Role,
    /// The removals of the person's posts that a reinstatement undoes.
    pub removals: Vec<PostId>,
    /// One of those posts whose retained copy this device lacks, with its tangle.
    pub absent_post: Option<(TangleId, PostId)>,
}

/// Returns the role of a reinstatement and the time of the removal, if an admin has removed `identity` since its last grant.
/// With `includes_departures`, leaving counts too.
fn describe_removal(graph: &Graph, identity: &IdentityId, includes_departures: bool) -> Option<(Role, u64)> {
    let describe_revocation = |index| {
        let post =
            graph.get_control_post(index).filter(|post| includes_departures || !post.is_departure_of(identity))?;
        let names_member = matches!(post.kind(), Kind::Revoke { identities, .. } if identities.contains(identity));
        names_member.then_some((index, post.header().timestamp))
    };
    let describe_grant = |index| match graph.get_control_post(index)?.kind() {
        Kind::Grant { role, .. } => Some((index, Role::Writer.min(*role))),
        _ => None,
    };
    let revocations = list_removals(graph, identity).into_iter().filter_map(describe_revocation);
    let (_, removed_ms) = revocations.min_by(|left, right| graph.compare_display_order(left.0, right.0))?;
    let grants = graph.list_role_changes(identity).into_iter().filter_map(describe_grant);
    let (_, role) = grants.max_by(|left, right| graph.compare_display_order(left.0, right.0))?;
    Some((role, removed_ms))
}

/// The time for which an admin has removed someone.
struct Absence {
    /// The role of a reinstatement.
    role: Role,
    revocation_index: u32,
    /// The grant that has ended it.
    grant_index: Option<u32>,
}

/// Returns the present absence of `identity`, or the last one if it has a role again.
fn find_absence(graph: &Graph, identity: &IdentityId, includes_departures: bool) -> Option<Absence> {
    let Some(role) = graph.get_role(identity) else {
        let (role, _) = describe_removal(graph, identity, includes_departures)?;
        return Some(Absence { role, revocation_index: find_removal(graph, identity)?, grant_index: None });
    };
    let compare = |left: &u32, right: &u32| graph.compare_display_order(*left, *right);
    let (mut revocations, grants) = partition_role_changes(graph, identity);
    revocations.retain(|&index| {
        graph.get_control_post(index).is_some_and(|post| {
            matches!(post.kind(), Kind::Revoke { kept_role: None, .. })
                && (includes_departures || !post.is_departure_of(identity))
        })
    });
    let last = revocations.iter().copied().max_by(compare)?;
    let (later_grants, other_grants): (Vec<_>, Vec<_>) =
        grants.into_iter().partition(|&grant| graph.is_in_past(last, grant));
    let revocation_index = select_latest_revocations(graph, revocations, &other_grants).into_iter().min_by(compare)?;
    Some(Absence { role, revocation_index, grant_index: Some(later_grants.into_iter().min_by(compare)?) })
}

impl FeedReader<'_> {
    /// Tells whether the message at `index` is removed, and its author is someone else who has no role.
    pub(in crate::view) fn is_purged(&mut self, index: u32) -> Result<bool> {
        let own_identity = self.context.identity.id;
        let is_by_former_member = self.read_graph(|graph| {
            let author = graph.get_author(index).0;
            author != own_identity && graph.get_role(&author).is_none()
        })?;
        Ok(is_by_former_member && self.get_outcome(index)?.get_kind(ChangedValue::Visibility) == ChangeKind::Remove)
    }
}

impl DeviceNode {
    /// Lists the people whom an admin has removed from `feed`, the latest first.
    pub fn list_removed_members(&mut self, feed: TangleId) -> Result<Vec<RemovedMember>> {
        self.check_admin(feed)?;
        self.read_feed(feed, |reader| {
            let removals = reader.read_graph(|graph| {
                let subjects = graph.iterate_control_posts(0..graph.len()).flat_map(|post| match post.kind() {
                    Kind::Revoke { identities, kept_role: None } => &identities[..],
                    _ => &[],
                });
                let subjects = BTreeSet::from_iter(subjects.copied()).into_iter();
                Vec::from_iter(
                    subjects.filter_map(|identity| Some((identity, describe_removal(graph, &identity, false)?))),
                )
            })?;
            let mut members = Vec::new();
            for (identity, (role, removed_ms)) in removals {
                members.push(RemovedMember { identity, name: reader.get_name(&identity)?, role, removed_ms });
            }
            members.sort_by_key(|member| std::cmp::Reverse(member.removed_ms));
            Ok(members)
        })
    }

    /// Returns the role to grant `identity` again, and the removals of its posts that follow its own, for
    /// [`undo_changes`](Self::undo_changes). If it has a role again, those are the removals from before that grant that are
    /// still in effect.
    pub fn prepare_reinstatement(&mut self, feed: TangleId, identity: IdentityId) -> Result<(Role, Vec<PostId>)> {
        self.plan_reinstatement(feed, identity).map(|plan| (plan.role, plan.removals))
    }

    /// Covers both tangles of a converted feed.
    pub(crate) fn plan_reinstatement(&mut self, feed: TangleId, identity: IdentityId) -> Result<ReinstatementPlan> {
        let is_not_removed = |error: &Error| matches!(error, Error::Moderation(ModerationError::NotRemoved { .. }));
        let result = self.plan_tangle_reinstatement(feed, identity, None);
        let [predecessor, _] = self.list_feed_tangles(feed)[..] else { return result };
        // The removal of a person who has left is not copied to the successor, although its purge applies there.
        let removed_ms = self.get_store_mut().read_graph(&predecessor, |graph| {
            find_absence(graph, &identity, false).map(|absence| graph.get_timestamp(absence.revocation_index))
        })?;
        let result = match result {
            Err(error) if is_not_removed(&error) && removed_ms.is_some() => {
                self.plan_tangle_reinstatement(feed, identity, removed_ms)
            }
            result => result,
        };
        if result.as_ref().is_err_and(|error| !is_not_removed(error)) {
            return result;
        }
        // The person may have had a role in only one of the tangles.
        match (result, self.plan_tangle_reinstatement(predecessor, identity, None)) {
            (Ok(plan), Ok(earlier)) => Ok(ReinstatementPlan {
                role: plan.role,
                removals: [earlier.removals, plan.removals].concat(),
                absent_post: earlier.absent_post.or(plan.absent_post),
            }),
            (result, Err(error)) if is_not_removed(&error) => result,
            (_, earlier) => earlier,
        }
    }

    /// With `removed_ms`, the timestamp of a removal in the predecessor, the person's absence from `feed` may be a departure.
    fn plan_tangle_reinstatement(
        &mut self,
        feed: TangleId,
        identity: IdentityId,
        removed_ms: Option<u64>,
    ) -> Result<ReinstatementPlan> {
        self.check_admin(feed)?;
        self.read_feed(feed, |reader| {
            let absence = reader.read_graph(|graph| find_absence(graph, &identity, removed_ms.is_some()))?;
            let Absence { role, revocation_index, grant_index } =
                absence.ok_or(ModerationError::NotRemoved { identity })?;
            let is_selected = |graph: &Graph, change: &Change| {
                change.kind == ChangeKind::Remove
                    && removed_ms.is_none_or(|removed_ms| graph.get_timestamp(change.index) >= removed_ms)
                    && graph.compare_display_order(change.index, revocation_index).is_gt()
                    && grant_index.is_none_or(|grant| graph.compare_display_order(change.index, grant).is_lt())
            };
            let (mut ids, mut absent_post) = (Vec::new(), None);
            for index in reader.read_graph(|graph| graph.list_content_by(&identity, 0))? {
                let outcome = reader.get_outcome(index)?;
                let (winner, changes) = (outcome.get_winner(ChangedValue::Visibility), reader.list_changes(index)?);
                let removals = reader.read_graph(|graph| {
                    let is_in_effect = winner.is_some_and(|winner| is_selected(graph, &winner));
                    let removals = changes.iter().filter(|change| is_in_effect && is_selected(graph, change));
                    Vec::from_iter(removals.map(|change| graph.get_id(change.index)))
                })?;
                let needs_copy = !removals.is_empty() && !outcome.is_deleted();
                if needs_copy && absent_post.is_none() && !reader.context.get_store_mut().has_all_bytes(&feed, index)? {
                    absent_post = Some((feed, reader.read_graph(|graph| graph.get_id(index))?));
                }
                ids.extend(removals);
            }
            if grant_index.is_some() && ids.is_empty() {
                return Err(ModerationError::NotRemoved { identity }.into());
            }
            Ok(ReinstatementPlan { role, removals: ids, absent_post })
        })
    }
}
