//! The people whom an admin has removed, and the posts that were removed with them.

use std::collections::BTreeSet;

use tangle_core::{ChangeKind, ChangedValue, Graph, IdentityId, Kind, PostId, Role, TangleId};

use super::purges::find_removal;
use crate::error::ModerationError;
use crate::view::reader::FeedReader;
use crate::{DeviceNode, Result};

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

/// Returns the role of a reinstatement and the time of the removal, if an admin has removed `identity` since its last grant.
fn describe_removal(graph: &Graph, identity: &IdentityId) -> Option<(Role, u64)> {
    find_removal(graph, identity)?;
    let mut removed_ms = None;
    for post in graph.list_role_changes(identity).into_iter().rev().filter_map(|index| graph.get_control_post(index)) {
        match post.kind() {
            Kind::Grant { role, .. } => return Some((Role::Writer.min(*role), removed_ms?)),
            _ if post.identity() != *identity => removed_ms = Some(post.header().timestamp),
            _ => {}
        }
    }
    None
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
                Vec::from_iter(subjects.filter_map(|identity| Some((identity, describe_removal(graph, &identity)?))))
            })?;
            let mut members = Vec::new();
            for (identity, (role, removed_ms)) in removals {
                members.push(RemovedMember { identity, name: reader.get_name(&identity)?, role, removed_ms });
            }
            members.sort_by_key(|member| std::cmp::Reverse(member.removed_ms));
            Ok(members)
        })
    }

    /// Ends this device's purge of the removed `identity`. Returns the role to grant again, and the removals of its posts
    /// that follow its own, for [`undo_changes`](Self::undo_changes).
    pub fn prepare_reinstatement(&mut self, feed: TangleId, identity: IdentityId) -> Result<(Role, Vec<PostId>)> {
        self.check_admin(feed)?;
        let result = self.read_feed(feed, |reader| {
            let removal =
                reader.read_graph(|graph| find_removal(graph, &identity).zip(describe_removal(graph, &identity)))?;
            let (revocation_index, (role, _)) = removal.ok_or(ModerationError::NotRemoved { identity })?;
            let mut ids = Vec::new();
            for index in reader.read_graph(|graph| graph.list_content_by(&identity, 0))? {
                let changes = reader.list_changes(index)?;
                reader
                    .read_graph(|graph| {
                        let removals = changes.iter().filter(|change| {
                            change.kind == ChangeKind::Remove
                                && graph.compare_display_order(change.index, revocation_index).is_gt()
                        });
                        Vec::from_iter(removals.map(|change| graph.get_id(change.index)))
                    })
                    .map(|found| ids.extend(found))?;
            }
            Ok((role, ids))
        })?;
        self.purges.end_purge(self.context.get_store_mut(), feed, identity);
        Ok(result)
    }
}
