//! The `concurrent_with_revocation` label, which asks whether a content post was seen by a revocation.

use super::Graph;
use crate::{PostFormat, Role};

impl Graph {
    /// Returns whether entry `index` is a `content` post whose key can no longer write in the feed,
    /// and that a revocation of its key or role had not seen.
    pub fn is_concurrent_with_revocation(&self, index: u32) -> bool {
        self.is_content(index) && self.is_concurrent_with_loss_of_role(index, Role::Writer)
    }

    /// Applies the label's rule to a `content` or `merge` post that needs `required_role`.
    pub fn is_concurrent_with_loss_of_role(&self, index: u32, required_role: Role) -> bool {
        self.find_concurrent_revocation(index, required_role).is_some()
    }

    /// Returns the control index of a revocation that causes the label.
    pub(super) fn find_concurrent_revocation(&self, index: u32, required_role: Role) -> Option<u32> {
        let (authority, proofs) = (&self.authority, self.log.get_entry(index).proofs);
        if self.is_control(index) {
            return None;
        }
        let has_role = || {
            let identity = authority.get_grant_subject(proofs.role_grant).get_identity();
            !authority.is_cancelled(proofs.role_grant, self.history) || self.get_role(&identity) >= Some(required_role)
        };
        if !authority.is_cancelled(proofs.key_grant, self.history) && has_role() {
            return None;
        }
        let mut revocations = authority.list_ending_revocations(proofs, 0);
        revocations.retain(|&revocation| authority.sets.contains(self.history, revocation));
        // In format 2, a peer may lack any other post that links the key's revocation.
        let cancels_key = |&other: &u32| authority.is_cancelled(proofs.key_grant, authority.get_control(other).history);
        if self.format() == PostFormat::V2 && !revocations.iter().any(cancels_key) && has_role() {
            return None;
        }
        revocations.into_iter().find(|&revocation| !self.has_seen(authority.get_control(revocation).log_index, index))
    }
}
