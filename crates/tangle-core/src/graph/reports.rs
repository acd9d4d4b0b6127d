//! What a device reports or must post around a revocation.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::{Graph, KeyInfo, Member};
use crate::authorization::NONE;
use crate::{IdentityId, Kind, PostId, PublicKey, Role};

/// Whose additions [`Graph::list_added_members`] lists.
#[derive(Clone, Copy, Debug)]
pub enum Issuers<'a> {
    /// These keys of `identity` and the keys that they added, except `trusted_key` and those that it added.
    Keys { identity: IdentityId, keys: &'a [PublicKey], trusted_key: PublicKey },
    /// These people, under all of their grants, or under those that the entry `revocation` follows or cancels.
    Admins { identities: &'a [IdentityId], revocation: Option<u32> },
}

impl Issuers<'_> {
    fn has_identity(&self, other: &IdentityId) -> bool {
        match self {
            Self::Keys { identity, .. } => identity == other,
            Self::Admins { identities, .. } => identities.contains(other),
        }
    }
}

/// A live grant that derives from [`Issuers`], with the lower role that its subject has without such grants.
type DerivedGrant = (u32, Option<Role>);

impl Graph {
    /// In an identity log, returns the other live keys that `keys` added, directly or transitively. It omits
    /// `trusted_key` and what that one added.
    pub fn list_keys_added_by(&self, keys: &[PublicKey], trusted_key: &PublicKey) -> Vec<KeyInfo> {
        let issuers = Issuers::Keys { identity: self.tangle, keys, trusted_key: *trusted_key };
        let (grants, _) = self.list_derived_grants(&[issuers], &BTreeMap::new(), &HashSet::default(), None);
        grants.into_iter().map(|(grant, _)| self.describe_key(grant)).filter(|info| !keys.contains(&info.key)).collect()
    }

    /// Returns the other members with a live grant that `issuers` issued, directly or through the admins that they added.
    /// It omits those who have their role by another live grant, unless that one follows the grant of `issuers`.
    /// The search ends at such an admin.
    ///
    /// `invited_grants` maps the entries of grants to those of the invites that they answer. Such a grant also counts as
    /// issued by the invite's author.
    ///
    /// `cascades` are the issuers of the earlier cascades. What a revoked issuer granted under those spares nobody.
    pub fn list_added_members(
        &self,
        issuers: Issuers,
        cascades: &[Issuers],
        invited_grants: &BTreeMap<u32, u32>,
    ) -> Vec<Member> {
        let (_, cascaded) = self.list_derived_grants(cascades, invited_grants, &HashSet::default(), None);
        let (grants, _) = self.list_derived_grants(&[issuers], invited_grants, &cascaded, None);
        grants.into_iter().filter_map(|(grant, _)| self.describe_subject(grant)).collect()
    }

    /// Like [`Graph::list_added_members`], for the earlier `cascades` of `revoker` and the grants from entry `first_index` on.
    /// The search ends at each admin who stays. A grant under one of `cascades` spares nobody from another, nor does
    /// what a revoked issuer granted under `other_cascades`.
    ///
    /// A member with another live grant is listed only if those grants promoted it, and has the role to keep beside it.
    pub fn list_late_additions(
        &self,
        cascades: &[Issuers],
        other_cascades: &[Issuers],
        invited_grants: &BTreeMap<u32, u32>,
        revoker: &IdentityId,
        first_index: u32,
    ) -> Vec<(Member, Option<Role>)> {
        let (_, cascaded) = self.list_derived_grants(other_cascades, invited_grants, &HashSet::default(), None);
        let (grants, _) = self.list_derived_grants(cascades, invited_grants, &cascaded, Some((revoker, first_index)));
        grants.into_iter().filter_map(|(grant, kept_role)| Some((self.describe_subject(grant)?, kept_role))).collect()
    }

    /// Returns the subject of `grant` with its present role, unless that is a key.
    fn describe_subject(&self, grant: u32) -> Option<Member> {
        if self.authority.get_grant(grant).is_key {
            return None;
        }
        let identity = self.authority.get_grant_subject(grant).get_identity();
        Some(Member { identity, role: self.get_role(&identity)? })
    }

    /// Returns the grants of `issuers`, and those of their trusted key.
    fn list_issuer_grants(&self, issuers: Issuers) -> (HashSet<u32>, Vec<u32>) {
        match issuers {
            Issuers::Keys { identity, keys, trusted_key } => (
                keys.iter().flat_map(|key| self.iterate_key_grants(&identity, key)).collect(),
                self.iterate_key_grants(&identity, &trusted_key).collect(),
            ),
            Issuers::Admins { identities, revocation } => {
                let is_selected = |&grant: &u32| {
                    let cancels_grant = |index| {
                        let mut cancellers = self.authority.list_cancellers(grant, 0).into_iter();
                        cancellers.any(|canceller| self.authority.get_control(canceller).log_index == index)
                    };
                    let grant_index = self.authority.get_grant_control(grant).log_index;
                    revocation.is_none_or(|index| self.is_in_past(grant_index, index) || cancels_grant(index))
                };
                let grants = identities.iter().flat_map(|admin| self.iterate_role_grants(admin));
                (grants.filter(is_selected).collect(), Vec::new())
            }
        }
    }

    /// Returns one live grant for each other subject that has one whose proofs, or whose invite's, lead to one of `issuers`.
    /// Also returns all grants that lead there. `cascaded` is that result for earlier cascades.
    ///
    /// `continuation` has the `revoker` and the `first_index` of [`Graph::list_late_additions`].
    fn list_derived_grants(
        &self,
        issuers: &[Issuers],
        invited_grants: &BTreeMap<u32, u32>,
        cascaded: &HashSet<u32>,
        continuation: Option<(&IdentityId, u32)>,
    ) -> (Vec<DerivedGrant>, HashSet<u32>) {
        let mut searches = Vec::from_iter(issuers.iter().map(|issuers| (issuers, self.list_issuer_grants(*issuers))));
        let (mut grants, mut subjects, mut derived) = (Vec::new(), HashSet::default(), HashSet::default());
        let mut earlier_admins = BTreeMap::new();
        let get_log_index = |grant: u32| self.authority.get_grant_control(grant).log_index;
        let is_examined = |grant: u32| continuation.is_some_and(|(_, first_index)| get_log_index(grant) < first_index);
        // A cascade against the revoked issuer of `other` may have spared the subject only because of `grant`. If `grant`
        // follows `other`, only a continued cascade does that.
        let is_independent_of = |other: u32, grant: u32| {
            self.find_remaining_role(other).is_some()
                && ((!cascaded.contains(&other) && self.is_in_past(get_log_index(other), get_log_index(grant)))
                    || self.iterate_grant_proofs(other, invited_grants).all(|proof| self.is_live(proof)))
        };
        let first_grant = searches.iter().flat_map(|(_, (reached, _))| reached).min().map_or(NONE, |first| *first);
        for index in first_grant..self.authority.grants.len() {
            let grant = self.authority.get_grant(index);
            for (issuers, (reached, trusted)) in &mut searches {
                let is_derived = self.iterate_grant_proofs(index, invited_grants).any(|proof| reached.contains(&proof));
                if !is_derived || grant.proof == NONE || get_log_index(index) >= self.len() || trusted.contains(&index)
                {
                    continue;
                }
                derived.insert(index);
                let identity = self.authority.get_grant_subject(index).get_identity();
                let is_live_admin_grant = !grant.is_key && grant.get_role() >= Role::Admin && self.is_live(index);
                let is_remaining_admin = |(revoker, _): (&IdentityId, u32)| {
                    is_live_admin_grant && (is_examined(index) || !self.may_remove(revoker, &identity))
                };
                // An admin uses the owner's newest grant as its proof, so its own grants would count as derived.
                let is_earlier_admin = || {
                    self.iterate_role_grants(&identity).take_while(|&other| other < index).any(|other| {
                        self.find_remaining_role(other) >= Some(Role::Admin)
                            && !derived.contains(&other)
                            && is_independent_of(other, index)
                    })
                };
                // The subject of a cancelled grant may have been restored since, so that result does not apply to a live one.
                let cache_key = (grant.subject, is_live_admin_grant);
                if !continuation.is_some_and(is_remaining_admin)
                    && (grant.is_key || !*earlier_admins.entry(cache_key).or_insert_with(is_earlier_admin))
                {
                    reached.insert(index);
                }
                let is_issuer = !grant.is_key && issuers.has_identity(&identity);
                if !is_issuer && !is_examined(index) && !subjects.contains(&grant.subject) && self.is_live(index) {
                    subjects.insert(grant.subject);
                    grants.push(index);
                }
            }
        }
        let select_grant = |grant: u32| {
            let subject = self.authority.get_grant_subject(grant).get_identity();
            let had_role = |other: u32| {
                self.find_remaining_role(other) >= self.get_role(&subject)
                    && !self.is_in_past(get_log_index(grant), get_log_index(other))
            };
            let is_independent = |other: u32| {
                !derived.contains(&other)
                    && is_independent_of(other, grant)
                    && (continuation.is_some() || had_role(other))
            };
            if self.authority.get_grant(grant).is_key || !self.iterate_role_grants(&subject).any(is_independent) {
                return Some((grant, None));
            }
            let is_kept = |other: &u32| !derived.contains(other) || is_examined(*other);
            let kept_grants = self.iterate_role_grants(&subject).filter(is_kept);
            let kept_role = kept_grants.filter_map(|other| self.find_remaining_role(other)).max();
            (continuation.is_some() && kept_role < self.get_role(&subject)).then_some((grant, kept_role))
        };
        (grants.into_iter().filter_map(select_grant).collect(), derived)
    }

    /// Returns the role of `grant`, lowered by its subject's demotions. It is `None` if another revocation cancels `grant`.
    fn find_remaining_role(&self, grant: u32) -> Option<Role> {
        let (authority, details) = (&self.authority, self.authority.get_grant(grant));
        let mut cancellers = authority.list_cancellers(grant, 0);
        cancellers.retain(|canceller| authority.sets.contains(self.history, *canceller));
        cancellers.into_iter().try_fold(details.get_role(), |role, canceller| {
            let Kind::Revoke { kept_role, .. } = authority.get_post(canceller).kind() else { return None };
            // The demotion of an issuer cancels its concurrent grants entirely, by R3.
            let is_direct = authority.sets.contains(authority.get_control(canceller).history, details.control)
                || self.is_live(details.proof);
            kept_role.filter(|_| is_direct).map(|kept_role| kept_role.min(role))
        })
    }

    /// Iterates over the grants that authorize `grant`, and those that authorize its invite.
    fn iterate_grant_proofs(&self, grant: u32, invited_grants: &BTreeMap<u32, u32>) -> impl Iterator<Item = u32> {
        let (proof, control) = (self.authority.get_grant(grant).proof, self.authority.get_grant_control(grant));
        let invite = invited_grants.get(&control.log_index).map(|&invite| self.log.get_entry(invite).proofs);
        let invite_proofs = invite.into_iter().flat_map(|proofs| [proofs.key_grant, proofs.role_grant]);
        [proof, control.proofs.key_grant].into_iter().chain(invite_proofs).filter(|&proof| proof != NONE)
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
