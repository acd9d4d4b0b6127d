//! What the author of a sparse control post of format 2 held when it signed that post.
//!
//! An honest device first signs a dense post, the **context**, and names it in the sparse post's body. The context of a grant
//! is an equal grant, and that of a revocation is a `control_merge`. No verdict reads it. Cascades and invites do, in place
//! of the past of a post of format 1. One key signs both, so it can claim no past that it could not have cited.

use super::Graph;
use crate::authorization::ControlSet;
use crate::{ControlField, IdentityId, Kind, PostFormat, Role};

impl Graph {
    /// Tells whether [`Graph::read_prefix`] hides an entry.
    pub(crate) fn is_reading_prefix(&self) -> bool {
        self.len() < self.log.len()
    }

    /// Returns the control index of the context that the post `control` names, or else `control`.
    fn find_context_control(&self, control: u32) -> u32 {
        let authority = &self.authority;
        let find_context = || {
            let post = (self.format() == PostFormat::V2).then(|| authority.get_post(control))?;
            let context = authority.find_control(&ControlField::DenseContext.find_id(post)?)?;
            let expected_kind = if post.kind().is_revocation() { &Kind::ControlMerge } else { post.kind() };
            let context_post = authority.get_post(context);
            (authority.sets.contains(self.history, context)
                && context_post.header().key_proof == post.header().key_proof
                && context_post.kind() == expected_kind)
                .then_some(context)
        };
        find_context().unwrap_or(control)
    }

    /// Returns the entry of the dense context of entry `index`. Returns `index` if it names none, or if the log lacks that.
    pub fn get_dense_context(&self, index: u32) -> u32 {
        let control = self.get_control_index(index).filter(|_| self.format() == PostFormat::V2);
        control.map_or(index, |control| self.authority.get_control(self.find_context_control(control)).log_index)
    }

    /// Tells whether entry `index` is a grant that repeats a dense one, which the log may lack.
    pub fn is_sparse_grant(&self, index: u32) -> bool {
        self.format() == PostFormat::V2
            && self.get_control_post(index).is_some_and(|post| {
                matches!(post.kind(), Kind::Grant { .. }) && ControlField::DenseContext.find_id(post).is_some()
            })
    }

    /// Returns the dense grant that entry `index` repeats, or else `index`.
    pub fn get_original_grant(&self, index: u32) -> u32 {
        if self.is_sparse_grant(index) { self.get_dense_context(index) } else { index }
    }

    /// Returns the histories of the post `control` and of its context.
    pub(crate) fn list_context_histories(&self, control: u32) -> [ControlSet; 2] {
        [control, self.find_context_control(control)].map(|control| self.authority.get_control(control).history)
    }

    /// Tells whether entry `earlier` is in the past of entry `later` or of its context. A sparse grant is equivalent to its
    /// dense one, so neither precedes the other. In format 1 this is [`Graph::is_in_past`].
    pub fn is_in_context(&self, earlier: u32, later: u32) -> bool {
        if self.format() == PostFormat::V1 {
            return self.is_in_past(earlier, later);
        }
        let (original, context) = (self.get_original_grant(earlier), self.get_dense_context(later));
        let is_ancestor = |index| self.is_in_past(index, later) || self.is_in_past(index, context);
        original != context && (is_ancestor(original) || is_ancestor(earlier))
    }

    /// Tells whether the past of the post `control`, or that of its context, cancels `grant`.
    pub(crate) fn is_cancelled_in_context(&self, grant: u32, control: u32) -> bool {
        self.list_context_histories(control).into_iter().any(|history| self.authority.is_cancelled(grant, history))
    }

    /// Returns the first of `controls` whose history has the fewest posts.
    pub(crate) fn select_smallest_control(&self, controls: impl IntoIterator<Item = u32>) -> Option<u32> {
        let count_history =
            |&control: &u32| self.authority.sets.count_members(self.authority.get_control(control).history);
        controls.into_iter().min_by_key(count_history)
    }

    /// Returns the first of `grants` whose history has the fewest posts.
    pub(crate) fn select_smallest_grant(&self, grants: impl IntoIterator<Item = u32>) -> Option<u32> {
        let count_history =
            |&grant: &u32| self.authority.sets.count_members(self.authority.get_grant_control(grant).history);
        grants.into_iter().min_by_key(count_history)
    }

    /// Iterates over the live grants of `role` to `identity`, in log order.
    pub(crate) fn iterate_live_grants(&self, identity: &IdentityId, role: Role) -> impl Iterator<Item = u32> {
        let has_role = move |&grant: &u32| self.authority.get_grant(grant).get_role() == role;
        self.iterate_role_grants(identity).filter(has_role).filter(|&grant| self.is_live(grant))
    }

    /// Returns the entry of the live grant of the highest role of `identity` that has the smallest past.
    pub fn find_smallest_grant(&self, identity: &IdentityId) -> Option<u32> {
        let grant = self.select_smallest_grant(self.iterate_live_grants(identity, self.get_role(identity)?))?;
        Some(self.authority.get_grant_control(grant).log_index)
    }
}
