//! Who may read and write, given every post in the log.

use super::{Graph, KeyInfo, Member, Principal, PrincipalError, ReadAccess, WriteStatus};
use crate::{IdentityId, KeyLevel, PublicKey, Role};

impl Graph {
    pub(crate) fn iterate_key_grants<'a>(
        &'a self,
        identity: &IdentityId,
        key: &PublicKey,
    ) -> impl DoubleEndedIterator<Item = u32> + Clone + use<'a> {
        let grants = self.authority.iterate_grants(identity, &key.0, self.history);
        grants.filter(|&grant| self.authority.get_grant(grant).is_key)
    }

    pub(crate) fn iterate_role_grants<'a>(
        &'a self,
        identity: &IdentityId,
    ) -> impl DoubleEndedIterator<Item = u32> + Clone + use<'a> {
        let grants = self.authority.iterate_grants(&self.tangle, &identity.0, self.history);
        grants.filter(|&grant| !self.authority.get_grant(grant).is_key)
    }

    /// Returns the key's live grant of the highest level, or else its first grant.
    pub(crate) fn select_key_grant(&self, identity: &IdentityId, key: &PublicKey) -> Option<u32> {
        let mut grants = self.iterate_key_grants(identity, key);
        self.authority.find_highest_grant(grants.clone(), self.history).or_else(|| grants.next())
    }

    pub(crate) fn find_live_role_grant(&self, identity: &IdentityId) -> Option<u32> {
        self.authority.find_highest_grant(self.iterate_role_grants(identity), self.history)
    }

    pub(super) fn is_live(&self, grant: u32) -> bool {
        !self.authority.is_cancelled(grant, self.history)
    }

    /// In an identity log, returns what a live key may act as.
    pub fn get_principal(&self, key: &PublicKey) -> Result<Principal, PrincipalError> {
        let grant = self.select_key_grant(&self.tangle, key).ok_or(PrincipalError::Unknown)?;
        if !self.is_live(grant) {
            return Err(PrincipalError::Revoked);
        }
        let actor = self.authority.get_actor(grant);
        Ok(Principal { identity: actor.identity, key: actor.key, level: actor.level, scope: actor.scope.to_vec() })
    }

    /// Everyone may read an empty graph and an identity log. A feed is closed to the keys whose revocation
    /// it links. A members-only feed is readable by its members' other keys, within their scope. A
    /// removed member may read the first revocation of each of its grants, and those posts' pasts.
    pub fn get_read_access(&self, principal: &Principal) -> ReadAccess {
        if !self.is_feed() {
            return ReadAccess::Full;
        }
        if self.select_key_grant(&principal.identity, &principal.key).is_some_and(|grant| !self.is_live(grant)) {
            return ReadAccess::None;
        }
        if self.is_public() {
            return ReadAccess::Full;
        }
        if principal.level == KeyLevel::App && !principal.scope.contains(&self.tangle) {
            return ReadAccess::None;
        }
        let grants = self.iterate_role_grants(&principal.identity);
        if self.authority.find_live_grant(grants.clone(), self.history).is_some() {
            return ReadAccess::Full;
        }
        let revocations = self.authority.list_covering_cancellers(grants, self.history);
        let mut indexes: Vec<u32> =
            revocations.iter().map(|&control| self.authority.get_control(control).log_index).collect();
        indexes.sort_unstable();
        indexes.dedup();
        if indexes.is_empty() { ReadAccess::None } else { ReadAccess::Past(indexes) }
    }

    /// Returns whether the key can add content to this feed, or posts to this identity log.
    /// A key that the log does not know is [`WriteStatus::NotGranted`] while its identity can write;
    /// it may have been added by a revoked key.
    pub fn get_write_status(&self, identity: &IdentityId, key: &PublicKey) -> WriteStatus {
        let authority = &self.authority;
        let key_grant = self.select_key_grant(identity, key);
        let role = self.get_role(identity);
        let role_revocation = || {
            let least_role = if role.is_some() { Role::Writer } else { Role::Reader };
            let mut grants = self.iterate_role_grants(identity);
            let grant = grants.rfind(|&grant| authority.get_grant(grant).get_role() >= least_role)?;
            authority.find_canceller(grant, self.history)
        };
        let key_revocation = key_grant.and_then(|grant| authority.find_canceller(grant, self.history));
        if let Some(revocation) = key_revocation.or_else(|| (role < Some(Role::Writer)).then(role_revocation)?) {
            let past = authority.get_control(revocation).history;
            return WriteStatus::Revoked {
                is_known_key: authority.iterate_grants(identity, &key.0, past).next().is_some(),
            };
        }
        let is_allowed = key_grant.map(|grant| authority.get_actor(grant)).is_some_and(|actor| match actor.level {
            level if self.is_identity_log() => level > KeyLevel::App,
            KeyLevel::Recovery => false,
            KeyLevel::App if !actor.scope.contains(&self.tangle) => false,
            _ => role >= Some(Role::Writer),
        });
        if is_allowed { WriteStatus::Allowed } else { WriteStatus::NotGranted }
    }

    /// Returns whether [`Graph::get_write_status`] is [`WriteStatus::Allowed`]. A feed knows a key only
    /// once a post links it, so use [`Graph::get_role`] for a key that has not posted there yet.
    pub fn can_write(&self, identity: &IdentityId, key: &PublicKey) -> bool {
        self.get_write_status(identity, key) == WriteStatus::Allowed
    }

    /// Returns the identity's highest live role in this feed.
    pub fn get_role(&self, identity: &IdentityId) -> Option<Role> {
        self.find_live_role_grant(identity).map(|grant| self.authority.get_grant(grant).get_role())
    }

    /// Iterates over the identities that have ever had a role, in the log order of their first grants.
    pub(super) fn iterate_granted_identities(&self) -> impl Iterator<Item = IdentityId> {
        let subjects = self.authority.subjects.iter().filter(|subject| subject.get_tangle() == self.tangle);
        subjects.map(|subject| subject.get_identity())
    }

    /// Returns the identities with a live role, in the log order of their first grants.
    pub fn list_members(&self) -> Vec<Member> {
        let create_member = |identity| Some(Member { identity, role: self.get_role(&identity)? });
        self.iterate_granted_identities().filter_map(create_member).collect()
    }

    /// Returns the identity's keys that the log knows, live or not, starting with the recovery key.
    pub fn list_keys(&self, identity: &IdentityId) -> Vec<KeyInfo> {
        let subjects = self.authority.subjects.iter().filter(|subject| subject.get_tangle() == *identity);
        let grants = subjects.filter_map(|subject| self.select_key_grant(identity, &subject.get_key()));
        grants.map(|grant| self.describe_key(grant)).collect()
    }

    pub(super) fn describe_key(&self, grant: u32) -> KeyInfo {
        let (actor, control) = (self.authority.get_actor(grant), self.authority.get_grant_control(grant));
        KeyInfo {
            key: actor.key,
            level: actor.level,
            scope: actor.scope.to_vec(),
            grant: control.id,
            added_by: control.post.header().key,
            revoked_by: self.find_canceller_id(grant),
        }
    }
}
