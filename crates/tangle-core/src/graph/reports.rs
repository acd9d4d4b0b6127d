//! What a device reports or must post around a revocation.

use foldhash::HashSet;

use super::{Graph, KeyInfo, Member};
use crate::authorization::NONE;
use crate::{IdentityId, Kind, PostId, PublicKey, Role};

impl Graph {
    /// In an identity log, returns the other live keys that `keys` added, directly or transitively. It omits
    /// `trusted_key` and what that one added.
    pub fn list_keys_added_by(&self, keys: &[PublicKey], trusted_key: &PublicKey) -> Vec<KeyInfo> {
        let grants = self.list_grants_issued_by_keys(&self.tangle, keys, trusted_key);
        grants.into_iter().map(|grant| self.describe_key(grant)).filter(|info| !keys.contains(&info.key)).collect()
    }

    /// Returns the members with a live grant that these keys of `identity` issued, directly or through
    /// the admins and the keys that they added, except `trusted_key`.
    pub fn list_members_added_by_keys(
        &self,
        identity: &IdentityId,
        keys: &[PublicKey],
        trusted_key: &PublicKey,
    ) -> Vec<Member> {
        self.list_granted_members(
            self.list_grants_issued_by_keys(identity, keys, trusted_key),
            std::slice::from_ref(identity),
        )
    }

    /// Returns the other members with a live grant that `admins` issued, directly or transitively.
    pub fn list_members_added_by_admins(&self, admins: &[IdentityId]) -> Vec<Member> {
        let sources = admins.iter().flat_map(|admin| self.iterate_role_grants(admin));
        self.list_granted_members(self.list_live_grants_issued_under(sources.collect(), &[]), admins)
    }

    fn list_grants_issued_by_keys(
        &self,
        identity: &IdentityId,
        keys: &[PublicKey],
        trusted_key: &PublicKey,
    ) -> Vec<u32> {
        let sources = keys.iter().flat_map(|key| self.iterate_key_grants(identity, key));
        self.list_live_grants_issued_under(
            sources.collect(),
            &Vec::from_iter(self.iterate_key_grants(identity, trusted_key)),
        )
    }

    fn list_granted_members(&self, grants: Vec<u32>, excluded: &[IdentityId]) -> Vec<Member> {
        grants
            .into_iter()
            .filter(|&grant| !self.authority.get_grant(grant).is_key)
            .map(|grant| self.authority.get_grant_subject(grant).get_identity())
            .filter(|identity| !excluded.contains(identity))
            .filter_map(|identity| Some(Member { identity, role: self.get_role(&identity)? }))
            .collect()
    }

    /// Returns one live grant for each subject that has one whose proofs lead to one of `reached`, and not
    /// through one of `trusted`.
    fn list_live_grants_issued_under(&self, mut reached: HashSet<u32>, trusted: &[u32]) -> Vec<u32> {
        let (mut grants, mut subjects) = (Vec::new(), HashSet::default());
        for index in reached.iter().min().map_or(NONE, |first| *first)..self.authority.grants.len() {
            let grant = self.authority.get_grant(index);
            let control = self.authority.get_control(grant.control);
            let is_derived = reached.contains(&grant.proof) || reached.contains(&control.proofs.key_grant);
            if is_derived && grant.proof != NONE && control.log_index < self.len() && !trusted.contains(&index) {
                reached.insert(index);
                if !subjects.contains(&grant.subject) && self.is_live(index) {
                    subjects.insert(grant.subject);
                    grants.push(index);
                }
            }
        }
        grants
    }

    /// Returns whether the identity has ever been an admin or the owner, so that grants may depend on it.
    pub fn has_been_admin(&self, identity: &IdentityId) -> bool {
        self.iterate_role_grants(identity).any(|grant| self.authority.get_grant(grant).get_role() >= Role::Admin)
    }

    /// Returns whether `revoker` has the role and the seniority to remove the other identity `subject`.
    pub fn may_remove(&self, revoker: &IdentityId, subject: &IdentityId) -> bool {
        self.find_live_role_grant(revoker).map(|grant| self.authority.get_grant(grant)).is_some_and(|grant| {
            revoker != subject
                && grant.get_role() >= Role::Admin
                && self.authority.check_revocable(&self.tangle, subject, grant.subject, self.history).is_ok()
        })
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
