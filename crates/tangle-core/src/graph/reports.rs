//! What a device reports or must post around a revocation.

use std::collections::BTreeSet;

use foldhash::HashSet;

use super::{Graph, KeyInfo};
use crate::{IdentityId, Kind, PostFormat, PostId, PublicKey, Role};

impl Graph {
    /// In an identity log, returns the other live keys that `keys` added, directly or transitively. It omits
    /// `trusted_key` and what that one added.
    pub fn list_keys_added_by(&self, keys: &[PublicKey], trusted_key: &PublicKey) -> Vec<KeyInfo> {
        let mut reached = HashSet::from_iter(keys.iter().flat_map(|key| self.iterate_key_grants(&self.tangle, key)));
        let (mut listed_keys, mut added_keys) = (HashSet::from_iter(keys.iter().copied()), Vec::new());
        for grant in reached.iter().min().map_or(0..0, |&first| first..self.authority.grants.len()) {
            let key = self.authority.get_grant_subject(grant).get_key();
            if reached.contains(&self.authority.get_grant(grant).proof)
                && self.authority.get_grant_control(grant).log_index < self.len()
                && key != *trusted_key
            {
                reached.insert(grant);
                if self.is_live(grant) && listed_keys.insert(key) {
                    added_keys.push(self.describe_key(grant));
                }
            }
        }
        added_keys
    }

    /// Returns whether the identity has ever been an admin or the owner, so that grants may depend on it.
    pub fn has_been_admin(&self, identity: &IdentityId) -> bool {
        self.iterate_role_grants(identity).any(|grant| self.authority.get_grant(grant).get_role() >= Role::Admin)
    }

    /// Returns the identities for which [`Graph::has_been_admin`] holds.
    pub fn list_all_time_admins(&self) -> Vec<IdentityId> {
        let admins = self.authority.iterate_admins().map(|admin| admin.get_identity());
        admins.filter(|admin| self.has_been_admin(admin)).collect()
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
    /// the person's notices has in its past, or for one that all of the person's grants have in theirs. A sparse
    /// post links only one canceller of each key, so in format 2 any of them counts.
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
        let is_due = |id: &PostId| !authority.find_control(id).is_some_and(is_covered);
        if self.format() == PostFormat::V2 {
            return identity_log.list_first_cancellers(is_due);
        }
        let posts = identity_log.iterate_identity_posts(&identity);
        posts
            .filter(|post| matches!(post.kind(), Kind::RevokeKey { .. }))
            .map(|post| post.id())
            .filter(is_due)
            .collect()
    }

    /// In an identity log, returns the first canceller of each dead key whose cancellers are all `is_selected`.
    fn list_first_cancellers(&self, is_selected: impl Fn(&PostId) -> bool) -> Vec<PostId> {
        let authority = &self.authority;
        let find_canceller = |control: u32| {
            let cancellers = authority.list_cancellers(authority.get_key_grant(control)?, 0).into_iter();
            let mut ids = cancellers.map(|canceller| authority.get_control(canceller).id);
            ids.next().filter(|first| is_selected(first) && ids.all(|id| is_selected(&id)))
        };
        let ids = self.list_identity_controls(&self.tangle).into_iter().filter_map(find_canceller);
        Vec::from_iter(BTreeSet::from_iter(ids))
    }
}
