//! What later revocations mean for a valid edit, deletion or setting.

use super::Graph;
use crate::Role;

/// Which proofs of a post some set of revocations cancels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CancelledProofs {
    pub is_key_cancelled: bool,
    pub is_role_cancelled: bool,
}

impl Graph {
    /// Checks the proofs of a `content` or `merge` post against the past of entry `observer`, or else the whole log.
    pub fn get_cancelled_proofs(&self, index: u32, observer: Option<u32>) -> CancelledProofs {
        let history = observer.map_or(self.history, |observer| self.get_history(observer));
        let proofs = self.log.get_entry(index).proofs;
        CancelledProofs {
            is_key_cancelled: self.authority.is_cancelled(proofs.key_grant, history),
            is_role_cancelled: self.authority.is_cancelled(proofs.role_grant, history),
        }
    }

    /// Returns whether an identity post's key has a revocation that lacks the post in its past. A key's own revocations
    /// decide only if it has no other, so that a thief cannot backdate one against the owner's earlier posts.
    pub fn is_concurrent_with_key_revocation(&self, index: u32) -> bool {
        let Some(post) = self.get_control_post(index).filter(|post| post.header().key_proof.is_some()) else {
            return false;
        };
        let authority = &self.authority;
        let (own_revocations, other_revocations): (Vec<_>, Vec<_>) = authority
            .list_cancellers(self.log.get_entry(index).proofs.key_grant, 0)
            .into_iter()
            .filter(|&revocation| authority.sets.contains(self.history, revocation))
            .map(|revocation| authority.get_control(revocation))
            .partition(|revocation| {
                authority.get_grant_subject(revocation.proofs.key_grant).get_key() == post.header().key
            });
        let revocations = if other_revocations.is_empty() { own_revocations } else { other_revocations };
        self.get_control_index(index).is_some_and(|control| {
            revocations.iter().any(|revocation| !authority.sets.contains(revocation.history, control))
        })
    }

    /// Returns whether version 0.1 voided the `merge` post at `index`, for being concurrent with the revocation of its
    /// key or, with `needs_role`, of its author's role. Only grants and revocations of 0.1 count: those without a body.
    pub fn is_voided_by_legacy_revocation(&self, index: u32, needs_role: bool) -> bool {
        let (authority, proofs) = (&self.authority, self.log.get_entry(index).proofs);
        let is_legacy = |control: u32| {
            authority.get_post(control).body().is_empty() && authority.sets.contains(self.history, control)
        };
        let is_cancelled = |grant: u32| authority.list_cancellers(grant, 0).into_iter().any(is_legacy);
        let is_live_writer_grant = |grant_index: u32| {
            let grant = authority.get_grant(grant_index);
            grant.get_role() >= Role::Writer && is_legacy(grant.control) && !is_cancelled(grant_index)
        };
        let has_lost_role = || {
            is_cancelled(proofs.role_grant)
                && !self.iterate_role_grants(&self.get_author(index).0).any(is_live_writer_grant)
        };
        (is_cancelled(proofs.key_grant) || (needs_role && has_lost_role()))
            && (authority.list_ending_revocations(proofs, 0).into_iter()).any(|revocation| {
                is_legacy(revocation) && !self.is_in_past(index, authority.get_control(revocation).log_index)
            })
    }
}
