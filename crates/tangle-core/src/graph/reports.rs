//! What a device reports or must post around a revocation.

use foldhash::HashSet;

use super::{Graph, KeyInfo, LapseCause, LapsedGrant, Member};
use crate::authorization::{NONE, Subject};
use crate::{IdentityId, Kind, PostId, PublicKey, Role};

impl Graph {
    /// In an identity log, returns the other live keys that `keys` added, directly or transitively.
    pub fn list_keys_added_by(&self, keys: &[PublicKey]) -> Vec<KeyInfo> {
        let grants = self.list_live_grants_issued_under(self.iterate_grants_of_keys(&self.tangle, keys));
        grants.into_iter().map(|grant| self.describe_key(grant)).filter(|info| !keys.contains(&info.key)).collect()
    }

    /// Returns the members with a live grant that these keys of `identity` issued, directly or through
    /// keys and admins that they added.
    pub fn list_members_added_by_keys(&self, identity: &IdentityId, keys: &[PublicKey]) -> Vec<Member> {
        self.list_members_issued_under(self.iterate_grants_of_keys(identity, keys), std::slice::from_ref(identity))
    }

    /// Returns the other members with a live grant that `admins` issued, directly or transitively.
    pub fn list_members_added_by_admins(&self, admins: &[IdentityId]) -> Vec<Member> {
        self.list_members_issued_under(admins.iter().flat_map(|admin| self.iterate_role_grants(admin)), admins)
    }

    fn iterate_grants_of_keys(&self, identity: &IdentityId, keys: &[PublicKey]) -> impl Iterator<Item = u32> {
        keys.iter().flat_map(|key| self.iterate_key_grants(identity, key))
    }

    fn list_members_issued_under(&self, sources: impl Iterator<Item = u32>, excluded: &[IdentityId]) -> Vec<Member> {
        let grants = self.list_live_grants_issued_under(sources).into_iter();
        grants
            .filter(|&grant| !self.authority.get_grant(grant).is_key)
            .map(|grant| self.authority.get_grant_subject(grant).get_identity())
            .filter(|identity| !excluded.contains(identity))
            .filter_map(|identity| Some(Member { identity, role: self.get_role(&identity)? }))
            .collect()
    }

    /// Returns one live grant for each subject that has one whose proofs lead to one of `sources`.
    fn list_live_grants_issued_under(&self, sources: impl Iterator<Item = u32>) -> Vec<u32> {
        let mut is_reached = vec![false; self.authority.grants.len() as usize];
        sources.for_each(|grant| is_reached[grant as usize] = true);
        let (mut grants, mut subjects) = (Vec::new(), HashSet::default());
        let first_source = is_reached.iter().position(|&is_source| is_source).unwrap_or(is_reached.len());
        let candidates = (first_source..is_reached.len()).map(|index| (index, self.authority.get_grant(index as u32)));
        for (index, grant) in candidates.filter(|(_, grant)| grant.proof != NONE) {
            let control = self.authority.get_control(grant.control);
            let is_derived = is_reached[grant.proof as usize] || is_reached[control.proofs.key_grant as usize];
            if is_derived && control.log_index < self.len() {
                is_reached[index] = true;
                if !subjects.contains(&grant.subject) && self.is_live(index as u32) {
                    subjects.insert(grant.subject);
                    grants.push(index as u32);
                }
            }
        }
        grants
    }

    /// Returns, for each identity, the highest role above its present one that it lost by R3 or R4, or
    /// to an admin or key that has since been revoked. Revoking the identity again removes the entry.
    pub fn list_lapsed_grants(&self) -> Vec<LapsedGrant> {
        let find_lapsed_grant = |identity| {
            let present_role = self.get_role(&identity);
            let lost_roles =
                [Role::Admin, Role::Writer, Role::Reader].into_iter().filter(|&role| Some(role) > present_role);
            lost_roles.into_iter().find_map(|role| {
                let mut grants = self.iterate_role_grants(&identity);
                let grant = grants.rfind(|&grant| self.authority.get_grant(grant).get_role() == role)?;
                let (revocation, cause) = self.find_lapse_cause(grant)?;
                let (grant, revocation) =
                    (self.authority.get_grant_control(grant), self.authority.get_control(revocation));
                Some(LapsedGrant { identity, role, grant: grant.id, revocation: revocation.id, cause })
            })
        };
        self.authority.iterate_members().map(Subject::get_identity).filter_map(find_lapsed_grant).collect()
    }

    /// Returns `None` if a revocation whose author still has its right names the subject of `grant`.
    fn find_lapse_cause(&self, grant: u32) -> Option<(u32, LapseCause)> {
        let authority = &self.authority;
        let subject = authority.get_grant_subject(grant);
        let mut first_cause = None;
        for revocation in authority.list_cancellers(grant, 0) {
            let mut cause = LapseCause::IssuerRevoked;
            if subject.get_details().revocations.binary_search(&revocation).is_ok()
                && authority.is_cancelled_directly(grant, revocation)
            {
                let proofs = authority.get_control(revocation).proofs;
                let revoker = authority.get_grant_subject(proofs.role_grant).get_identity();
                let has_right = revoker == subject.get_identity() || self.get_role(&revoker) >= Some(Role::Admin);
                if has_right && self.is_live(proofs.key_grant) {
                    return None;
                }
                cause = LapseCause::RevokerRevoked;
            }
            first_cause.get_or_insert((revocation, cause));
        }
        first_cause
    }

    /// Returns the `revoke_key` posts of `identity_log` that still need a `key_notice` in this feed; one
    /// notice covers all of them. None is due from a person without a role, for a `revoke_key` that one of
    /// the person's notices has in its past, or for one that all of the person's grants have in theirs.
    pub fn list_due_key_notices(&self, identity_log: &Graph) -> Vec<PostId> {
        let (authority, identity) = (&self.authority, identity_log.tangle);
        let Some(role_grant) = self.find_live_role_grant(&identity) else { return Vec::new() };
        let is_covered = |control: u32| {
            let is_in_past_of = |other: u32| authority.sets.contains(authority.get_control(other).history, control);
            let notices = authority.get_grant_subject(role_grant).get_details().notices.iter().rev().copied();
            notices.filter(|&notice| authority.sets.contains(self.history, notice)).any(is_in_past_of)
                || self
                    .iterate_role_grants(&identity)
                    .map(|grant| authority.get_grant(grant).control)
                    .all(is_in_past_of)
        };
        identity_log
            .iterate_identity_posts(&identity)
            .filter(|post| matches!(post.kind(), Kind::RevokeKey { .. }))
            .map(|post| post.id())
            .filter(|id| !authority.find_control(id).is_some_and(is_covered))
            .collect()
    }
}
