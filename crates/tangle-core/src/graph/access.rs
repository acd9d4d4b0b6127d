//! Who may read and write, given every post in the log.

use foldhash::HashSet;

use super::{Graph, KeyInfo, Member, Principal, PrincipalError, ReadAccess, WriteStatus};
use crate::authorization::Subject;
use crate::{IdentityId, KeyLevel, PostId, PublicKey, Role};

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

    pub(crate) fn is_live(&self, grant: u32) -> bool {
        !self.authority.is_cancelled(grant, self.history)
    }

    /// In an identity log, tells whether `subject` is of a recovery of version 2 that the key `signer` cannot revoke.
    pub fn is_key_protected(&self, signer: &PublicKey, subject: &PublicKey) -> bool {
        self.select_key_grant(&self.tangle, signer).is_some_and(|signer| {
            self.iterate_key_grants(&self.tangle, subject)
                .any(|grant| !self.authority.may_revoke_generation(signer, grant))
        })
    }

    /// In an identity log, returns what a live key may act as.
    pub fn get_principal(&self, key: &PublicKey) -> Result<Principal, PrincipalError> {
        let grant = self.select_key_grant(&self.tangle, key).ok_or(PrincipalError::Unknown)?;
        if !self.is_live(grant) {
            return Err(PrincipalError::Revoked);
        }
        let actor = self.authority.get_actor(grant);
        Ok(Principal {
            identity: actor.identity,
            key: actor.key,
            level: actor.level,
            scope: actor.scope.to_vec(),
            is_added_by_recovery_key: self.authority.iterate_chain(grant).take(3).count() == 2,
        })
    }

    /// Everyone may read an empty graph and an identity log. A feed is closed to the keys whose revocation
    /// it links. A members-only feed is readable by its members' other keys, within their scope. A
    /// removed member may read the first revocation of each of its grants, and those posts' pasts.
    pub fn get_read_access(&self, principal: &Principal) -> ReadAccess {
        if !self.is_feed() {
            return ReadAccess::Full;
        }
        if self.authority.has_key_revocation
            && self.select_key_grant(&principal.identity, &principal.key).is_some_and(|grant| !self.is_live(grant))
        {
            return ReadAccess::None;
        }
        if self.is_public() {
            return ReadAccess::Full;
        }
        if principal.level == KeyLevel::App && !self.is_in_scope(&principal.scope) {
            return ReadAccess::None;
        }
        let grants = self.iterate_role_grants(&principal.identity);
        if self.authority.find_live_grant(grants.clone(), self.history).is_some() {
            return ReadAccess::Full;
        }
        let indexes = self.list_log_indexes(self.authority.list_covering_cancellers(grants, self.history));
        if indexes.is_empty() { ReadAccess::None } else { ReadAccess::Past(indexes) }
    }

    /// Returns whether the graph has a key revocation, visible or not. Without one, all keys of an identity above the
    /// `app` level have the same read access.
    pub fn has_key_revocation(&self) -> bool {
        self.authority.has_key_revocation
    }

    /// Returns the last revocation in log order, visible or not.
    pub fn find_last_revocation(&self) -> Option<&crate::VerifiedPost> {
        Some(self.authority.get_post(self.authority.revocation_bound.checked_sub(1)?))
    }

    /// Returns the number of identities that have ever had a role, without reading a page.
    pub fn get_granted_identity_count(&self) -> u32 {
        self.authority.iterate_members().size_hint().0 as u32
    }

    /// Tells whether every key of `identity` above the `app` level has full read access to this feed, known or not. Only a
    /// later revocation can end that.
    pub fn is_readable_by_all_keys(&self, identity: &IdentityId) -> bool {
        (self.is_public() || self.find_live_role_grant(identity).is_some()) && !self.has_revoked_key(identity)
    }

    /// Visits up to `max_count` of the identities that have ever had a role, from `first_position` in the order of their
    /// first grants. Returns the members whose keys all have full read access, and the next position.
    pub fn list_readers(&self, first_position: u32, max_count: u32) -> (Vec<IdentityId>, u32) {
        let (authority, mut readers, mut position) = (&self.authority, Vec::new(), first_position);
        while let Some(subject) = authority.find_member_at(position).filter(|_| position - first_position < max_count) {
            let grants = authority.filter_grants(&subject.grants, self.history);
            // Its first grant is not committed yet.
            if grants.clone().next().is_none() {
                break;
            }
            let identity = subject.get_identity();
            if authority.find_live_grant(grants, self.history).is_some() && !self.has_revoked_key(&identity) {
                readers.push(identity);
            }
            position += 1;
        }
        (readers, position)
    }

    fn has_revoked_key(&self, identity: &IdentityId) -> bool {
        let is_revocation = |control| self.authority.is_revocation(control);
        self.authority.has_key_revocation && self.list_identity_controls(identity).into_iter().any(is_revocation)
    }

    /// Returns whether the key can add content to this feed, or posts to this identity log.
    /// A key that the log does not know is [`WriteStatus::NotGranted`] while its identity can write;
    /// it may have been added by a revoked key.
    pub fn get_write_status(&self, identity: &IdentityId, key: &PublicKey) -> WriteStatus {
        let authority = &self.authority;
        let key_grant = self.select_key_grant(identity, key);
        let role = self.get_role(identity);
        if let Some(revocation) = self.find_write_canceller(identity, key_grant, role) {
            let has_key = |past| authority.iterate_grants(identity, &key.0, past).next().is_some();
            return WriteStatus::Revoked {
                is_known_key: self.list_context_histories(revocation).into_iter().any(has_key),
            };
        }
        let is_allowed = key_grant.map(|grant| authority.get_actor(grant)).is_some_and(|actor| match actor.level {
            level if self.is_identity_log() => level > KeyLevel::App,
            KeyLevel::Recovery => false,
            KeyLevel::App if !self.is_in_scope(actor.scope) => false,
            _ => role >= Some(Role::Writer),
        });
        if is_allowed { WriteStatus::Allowed } else { WriteStatus::NotGranted }
    }

    /// Returns the revocation that makes [`Graph::get_write_status`] give [`WriteStatus::Revoked`].
    pub fn find_write_revocation(&self, identity: &IdentityId, key: &PublicKey) -> Option<PostId> {
        let canceller =
            self.find_write_canceller(identity, self.select_key_grant(identity, key), self.get_role(identity));
        canceller.map(|control| self.authority.get_control(control).id)
    }

    /// Of a key's and a role's revocation it returns the earlier, so that a thief's later one does not change the result.
    fn find_write_canceller(&self, identity: &IdentityId, key_grant: Option<u32>, role: Option<Role>) -> Option<u32> {
        let authority = &self.authority;
        let least_role = if role.is_some() { Role::Writer } else { Role::Reader };
        let find_role_grant =
            || self.iterate_role_grants(identity).rfind(|&grant| authority.get_grant(grant).get_role() >= least_role);
        let role_grant = (role < Some(Role::Writer)).then(find_role_grant).flatten();
        key_grant.into_iter().chain(role_grant).filter_map(|grant| authority.find_canceller(grant, self.history)).min()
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

    /// Returns the identities with a live role, in the log order of their first grants.
    pub fn list_members(&self) -> Vec<Member> {
        self.authority.iterate_members().filter_map(|subject| self.find_member(subject)).collect()
    }

    /// Returns the members among `positions` of the identities that have ever had a role.
    pub fn list_members_at(&self, positions: std::ops::Range<u32>) -> Vec<Member> {
        let positions = positions.start..positions.end.min(self.get_granted_identity_count());
        positions.filter_map(|position| self.find_member(self.authority.get_member(position))).collect()
    }

    /// Returns the owner and the admins, in the log order of their first grants.
    pub fn list_admins(&self) -> Vec<Member> {
        let members = self.authority.iterate_admins().filter_map(|subject| self.find_member(subject));
        members.filter(|member| member.role >= Role::Admin).collect()
    }

    fn find_member(&self, subject: &Subject) -> Option<Member> {
        let authority = &self.authority;
        let grant =
            authority.find_highest_grant(authority.filter_grants(&subject.grants, self.history), self.history)?;
        Some(Member { identity: subject.get_identity(), role: authority.get_grant(grant).get_role() })
    }

    /// Returns the `grant` and `revoke` posts that name `identity`, and the root for the owner, ascending.
    pub fn list_role_changes(&self, identity: &IdentityId) -> Vec<u32> {
        let Some(subject) = self.authority.find_subject(&self.tangle, &identity.0) else { return Vec::new() };
        let grants = subject.grants.iter().map(|&grant| self.authority.get_grant(grant).control);
        self.list_log_indexes(grants.chain(subject.get_details().revocations.iter().copied()))
    }

    /// Returns the revocations that cancel the role which entry `grant_index` gives to `identity`, ascending.
    pub fn list_role_cancellers(&self, identity: &IdentityId, grant_index: u32) -> Vec<u32> {
        let is_match = |&grant: &u32| self.authority.get_grant_control(grant).log_index == grant_index;
        let grants = self.iterate_role_grants(identity).filter(is_match);
        self.list_log_indexes(grants.flat_map(|grant| self.authority.list_cancellers(grant, 0)))
    }

    /// Returns the first revocation that cancels the identity's latest role grant.
    pub fn find_role_revocation(&self, identity: &IdentityId) -> Option<u32> {
        let revocation =
            self.authority.find_canceller(self.iterate_role_grants(identity).next_back()?, self.history)?;
        Some(self.authority.get_control(revocation).log_index)
    }

    /// Returns the distinct log indexes of the visible ones of `controls`, ascending.
    fn list_log_indexes(&self, controls: impl IntoIterator<Item = u32>) -> Vec<u32> {
        let indexes = controls.into_iter().map(|control| self.authority.get_control(control).log_index);
        let mut indexes: Vec<u32> = indexes.filter(|&index| index < self.len()).collect();
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }

    /// Returns the length of [`Graph::list_members`]. It visits the members only after a new control post.
    pub fn get_member_count(&self) -> u32 {
        if self.member_count.get().0 != self.history {
            self.member_count.set((self.history, self.list_members().len() as u32));
        }
        self.member_count.get().1
    }

    /// Returns the identity's keys that the log knows, live or not, starting with the recovery key.
    pub fn list_keys(&self, identity: &IdentityId) -> Vec<KeyInfo> {
        let (authority, mut subjects) = (&self.authority, HashSet::default());
        let controls = self.list_identity_controls(identity).into_iter();
        let grants = controls.filter_map(|control| authority.get_key_grant(control));
        let first_grants = grants.filter(|&grant| subjects.insert(authority.get_grant(grant).subject));
        let keys = first_grants.map(|grant| authority.get_grant_subject(grant).get_key());
        keys.filter_map(|key| self.find_key(identity, &key)).collect()
    }

    /// Returns one entry of [`Graph::list_keys`].
    pub fn find_key(&self, identity: &IdentityId, key: &PublicKey) -> Option<KeyInfo> {
        self.select_key_grant(identity, key).map(|grant| self.describe_key(grant))
    }

    pub(super) fn describe_key(&self, grant: u32) -> KeyInfo {
        let (actor, control) = (self.authority.get_actor(grant), self.authority.get_grant_control(grant));
        KeyInfo {
            key: actor.key,
            level: actor.level,
            scope: actor.scope.to_vec(),
            grant: control.id,
            added_by: self.authority.get_grant_issuer(grant).get_key(),
            revoked_by: self.find_canceller_id(grant),
        }
    }
}
