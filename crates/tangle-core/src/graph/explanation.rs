//! The reasons behind a verdict.

use super::{Explanation, Graph, ProofStep, Verdict};
use crate::authorization::{Grant, Subject};
use crate::{PostId, Role};

impl Graph {
    /// Returns `None` exactly when [`Graph::get_verdict`] does.
    pub fn explain_post(&self, id: &PostId) -> Option<Explanation> {
        if let Some(index) = self.get_index(id) {
            let proofs = self.log.get_entry(index).proofs;
            let revocation = self.find_concurrent_revocation(index, Role::Writer).filter(|_| self.is_content(index));
            Some(Explanation::Valid {
                key_chain: self.list_proof_steps(proofs.key_grant, Subject::get_key, Grant::get_level),
                role_chain: self.list_proof_steps(proofs.role_grant, Subject::get_identity, Grant::get_role),
                concurrent_revocation: revocation.map(|control| self.authority.get_control(control).id),
            })
        } else if self.get_verdict(id) == Some(Verdict::Held) {
            Some(Explanation::Held { missing: self.list_missing_ancestors_of(id) })
        } else {
            self.rejected.get_rejection(id).cloned().map(Explanation::Rejected)
        }
    }

    fn list_proof_steps<Name, Level>(
        &self,
        grant: u32,
        get_name: fn(&Subject) -> Name,
        get_level: fn(&Grant) -> Level,
    ) -> Vec<ProofStep<Name, Level>> {
        let authority = &self.authority;
        let create_step = |index| {
            let grant = authority.get_grant(index);
            ProofStep {
                grant: authority.get_control(grant.control).id,
                issuer: get_name(authority.get_grant_issuer(index)),
                subject: get_name(authority.get_grant_subject(index)),
                level: get_level(grant),
                cancelled_by: self.find_canceller_id(index),
            }
        };
        authority.iterate_chain(grant).map(create_step).collect()
    }

    /// Returns the first revocation in the log that cancels `grant`.
    pub(super) fn find_canceller_id(&self, grant: u32) -> Option<PostId> {
        self.authority.find_canceller(grant, self.history).map(|control| self.authority.get_control(control).id)
    }
}
