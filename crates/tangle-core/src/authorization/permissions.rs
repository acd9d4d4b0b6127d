//! Whether a post's proofs are live, and whether their level and role permit what it does.

use super::{Action, Authority, ControlSet, NONE, Proofs, Rejection};
use crate::limits::MAX_PROOF_CHAIN_LENGTH;
use crate::{IdentityId, KeyLevel, Kind, Post, PublicKey, Role, TangleId};

/// The author of a feed post, whose key is live.
pub(crate) struct Actor<'a> {
    pub identity: IdentityId,
    pub key: PublicKey,
    pub level: KeyLevel,
    pub scope: &'a [TangleId],
}

/// Returns what a feed post other than the root does, and the least key level and role for that.
fn get_requirements(kind: &Kind, author: &IdentityId) -> (Action, KeyLevel, Role) {
    match kind {
        Kind::Content => (Action::PostContent, KeyLevel::App, Role::Writer),
        Kind::Merge | Kind::ControlMerge => (Action::MergeFeed, KeyLevel::App, Role::Reader),
        Kind::KeyNotice => (Action::PostKeyNotice, KeyLevel::Standard, Role::Reader),
        Kind::Revoke { identities, .. } if identities.contains(author) => {
            (Action::LeaveFeed, KeyLevel::Manage, Role::Reader)
        }
        Kind::Revoke { .. } => (Action::RevokeRole, KeyLevel::Standard, Role::Admin),
        _ => (Action::GrantRole, KeyLevel::Standard, Role::Admin),
    }
}

fn check_level(action: Action, required: KeyLevel, actual: KeyLevel) -> Result<(), Rejection> {
    if actual < required { Err(Rejection::InsufficientKeyLevel { action, required, actual }) } else { Ok(()) }
}

impl Rejection {
    pub(crate) fn for_missing_role(kind: &Kind, identity: IdentityId) -> Self {
        let (action, _, required) = get_requirements(kind, &identity);
        Self::MissingRole { action, required, identity }
    }

    pub(crate) fn for_unknown_key(post: &Post) -> Self {
        Self::UnknownKey { identity: post.identity(), key: post.header().key }
    }
}

impl Actor<'_> {
    pub fn check_feed_root(&self) -> Result<(), Rejection> {
        self.check_feed_level(Action::CreateFeed, KeyLevel::Standard)
    }

    fn check_feed_level(&self, action: Action, required: KeyLevel) -> Result<(), Rejection> {
        if self.level == KeyLevel::Recovery {
            return Err(Rejection::RecoveryKeyInFeed);
        }
        check_level(action, required, self.level)
    }
}

impl Authority {
    /// Finds the grants that the post names, without checking that they are live.
    pub fn resolve_proofs(&self, post: &Post) -> Result<Proofs, Rejection> {
        if post.header().key_proof.is_none() {
            return Ok(Proofs::ABSENT);
        }
        let key_grant = self.find_key_grant(post).ok_or_else(|| Rejection::for_unknown_key(post))?;
        let role_grant = match &post.header().role_proof {
            None => NONE,
            Some(proof) => self
                .find_role_grant_of_key(proof, key_grant)
                .ok_or_else(|| Rejection::for_missing_role(post.kind(), post.identity()))?,
        };
        Ok(Proofs { key_grant, role_grant })
    }

    /// Authorizes a post whose ancestors are valid and of the right tangles, and have the control posts `past`.
    pub fn authorize_post(&self, post: &Post, past: ControlSet) -> Result<Proofs, Rejection> {
        let proofs = self.resolve_proofs(post)?;
        if proofs == Proofs::ABSENT {
            return Ok(proofs);
        }
        if !self.sets.contains(past, self.get_grant(proofs.key_grant).control) {
            return Err(Rejection::for_unknown_key(post));
        }
        self.check_key_is_live(proofs.key_grant, past)?;
        match post.kind() {
            kind if kind.is_in_identity_log() => self.check_identity_post(kind, proofs.key_grant, past)?,
            Kind::FeedRoot { .. } => self.get_actor(proofs.key_grant).check_feed_root()?,
            kind => self.check_feed_post(kind, &self.get_actor(proofs.key_grant), proofs.role_grant, past)?,
        }
        Ok(proofs)
    }

    pub fn get_actor(&self, key_grant: u32) -> Actor<'_> {
        let (subject, level) = (self.get_grant_subject(key_grant), self.get_grant(key_grant).get_level());
        let scope = if level == KeyLevel::App { self.get_scope(key_grant) } else { &[] };
        Actor { identity: subject.get_tangle(), key: subject.get_key(), level, scope }
    }

    pub fn check_key_is_live(&self, key_grant: u32, past: ControlSet) -> Result<(), Rejection> {
        let Some(revocation) = self.find_canceller(key_grant, past) else { return Ok(()) };
        let key = self.get_grant_subject(key_grant).get_key();
        Err(Rejection::RevokedKey { key, revocation: self.get_control(revocation).id })
    }

    /// Checks an identity post other than the root, by the live `key_grant`.
    pub fn check_identity_post(&self, kind: &Kind, key_grant: u32, past: ControlSet) -> Result<(), Rejection> {
        let actor = self.get_actor(key_grant);
        let iterate_grants = |key: &PublicKey| self.iterate_grants(&actor.identity, &key.0, past);
        match kind {
            Kind::AddKey { key, level, .. } => {
                match level {
                    KeyLevel::App => check_level(Action::AddAppKey, KeyLevel::Standard, actor.level)?,
                    _ => check_level(Action::AddDeviceKey, KeyLevel::Manage, actor.level)?,
                }
                match iterate_grants(key).next() {
                    Some(grant) if self.is_root_grant(grant) => Err(Rejection::SubjectIsRecoveryKey),
                    Some(_) => Err(Rejection::KeyAlreadyAdded { key: *key }),
                    None => self.check_chain_length(key_grant),
                }
            }
            Kind::RevokeKey { keys } => {
                check_level(Action::RevokeOwnKey, KeyLevel::Standard, actor.level)?;
                let is_own_app_grant = |grant: u32| {
                    let grant = self.get_grant(grant);
                    grant.get_level() == KeyLevel::App && self.get_grant_subject(grant.proof).get_key() == actor.key
                };
                keys.iter().try_for_each(|key| match iterate_grants(key).next() {
                    None => Err(Rejection::SubjectKeyNotAdded { key: *key }),
                    Some(grant) if self.is_root_grant(grant) => Err(Rejection::SubjectIsRecoveryKey),
                    Some(_) if !iterate_grants(key).all(|grant| self.may_revoke_generation(key_grant, grant)) => {
                        Err(Rejection::LaterGeneration { key: *key })
                    }
                    Some(_) if *key == actor.key || iterate_grants(key).all(is_own_app_grant) => Ok(()),
                    Some(_) => check_level(Action::RevokeOtherKey, KeyLevel::Manage, actor.level),
                })
            }
            _ => check_level(Action::MergeIdentityLog, KeyLevel::Standard, actor.level),
        }
    }

    /// Checks a feed post other than the root, by `actor` under `role_grant`.
    pub fn check_feed_post(
        &self,
        kind: &Kind,
        actor: &Actor,
        role_grant: u32,
        past: ControlSet,
    ) -> Result<(), Rejection> {
        let (action, required_level, required) = get_requirements(kind, &actor.identity);
        let (grant, identity) = (self.get_grant(role_grant), actor.identity);
        if !self.sets.contains(past, grant.control) {
            return Err(Rejection::MissingRole { action, required, identity });
        }
        if let Some(revocation) = self.find_canceller(role_grant, past) {
            let revocation = self.get_control(revocation).id;
            return Err(Rejection::RevokedRole { action, required, identity, revocation });
        }
        if grant.get_role() < required {
            return Err(Rejection::InsufficientRole { action, required, actual: grant.get_role() });
        }
        actor.check_feed_level(action, required_level)?;
        let get_feed = || self.get_grant_subject(role_grant).get_tangle();
        if actor.level == KeyLevel::App
            && !actor.scope.contains(&get_feed())
            && self.get_predecessor().is_none_or(|feed| !actor.scope.contains(&feed))
        {
            return Err(Rejection::OutOfScope { key: actor.key, feed: get_feed() });
        }
        match kind {
            Kind::Grant { identities, .. } => {
                identities.iter().try_for_each(|subject| self.check_is_not_owner(&get_feed(), subject))?;
                if identities.contains(&identity) {
                    return Err(Rejection::SelfGrant);
                }
                self.check_chain_length(role_grant)
            }
            Kind::Revoke { identities, .. } if action == Action::LeaveFeed && identities.len() > 1 => {
                Err(Rejection::SelfRevocationWithOthers)
            }
            Kind::Revoke { identities, .. } => identities
                .iter()
                .try_for_each(|subject| self.check_revocable(&get_feed(), subject, grant.subject, past)),
            _ => Ok(()),
        }
    }

    pub fn is_root_grant(&self, grant: u32) -> bool {
        self.get_grant(grant).proof == NONE
    }

    fn check_is_not_owner(&self, feed: &TangleId, identity: &IdentityId) -> Result<(), Rejection> {
        match self.find_subject(feed, &identity.0).and_then(|subject| subject.grants.first()) {
            Some(&grant) if self.is_root_grant(grant) => Err(Rejection::SubjectIsOwner),
            _ => Ok(()),
        }
    }

    pub fn check_revocable(
        &self,
        feed: &TangleId,
        identity: &IdentityId,
        revoker: u32,
        past: ControlSet,
    ) -> Result<(), Rejection> {
        self.check_is_not_owner(feed, identity)?;
        let grants = self.iterate_grants(feed, &identity.0, past);
        if grants.clone().next().is_none() {
            return Err(Rejection::SubjectNotGranted { identity: *identity });
        }
        let admin_grants =
            self.find_subject(feed, &identity.0).into_iter().flat_map(|subject| &subject.get_details().admin_grants);
        let senior_grants = admin_grants.copied().filter(|&grant| {
            !self.has_seniority(revoker, grant) && self.sets.contains(past, self.get_grant(grant).control)
        });
        match self.find_live_grant(senior_grants, past) {
            Some(grant) => {
                Err(Rejection::MissingSeniority { identity: *identity, grant: self.get_grant_control(grant).id })
            }
            None => Ok(()),
        }
    }

    fn check_chain_length(&self, proof: u32) -> Result<(), Rejection> {
        if usize::from(self.get_grant(proof).depth) < MAX_PROOF_CHAIN_LENGTH {
            Ok(())
        } else {
            Err(Rejection::ProofChainTooLong)
        }
    }
}
