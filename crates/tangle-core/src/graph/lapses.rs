//! The roles that ended through a revoked key or admin, and that an admin may want to restore.

use super::{Graph, LapseCause, LapsedGrant};
use crate::authorization::Subject;
use crate::{IdentityId, Kind, Role};

impl Graph {
    /// Returns the result of [`Graph::find_lapsed_grant`] for every identity that has one.
    pub fn list_lapsed_grants(&self) -> Vec<LapsedGrant> {
        let identities = self.authority.iterate_members().map(Subject::get_identity);
        identities.filter_map(|identity| self.find_lapsed_grant(&identity)).collect()
    }

    /// Returns the highest role above its present one that the identity lost by R3 or R4, or to a removal that was
    /// concurrent with its author's revocation. Without one, returns the last role that a since-revoked admin or key
    /// took earlier. Revoking the identity again removes the entry.
    pub fn find_lapsed_grant(&self, identity: &IdentityId) -> Option<LapsedGrant> {
        let (authority, present_role) = (&self.authority, self.get_role(identity));
        let lost_roles =
            [Role::Reader, Role::Writer, Role::Admin].into_iter().filter(|&role| Some(role) > present_role);
        let lapses = lost_roles.filter_map(|role| {
            let grant =
                self.iterate_role_grants(identity).rfind(|&grant| authority.get_grant(grant).get_role() == role)?;
            Some((role, grant, self.find_lapse_cause(grant)?))
        });
        let (role, grant, (revocation, cause)) = lapses
            .max_by_key(|&(role, grant, (_, cause))| ((cause != LapseCause::RemovedEarlier).then_some(role), grant))?;
        let control = authority.get_grant_control(grant);
        let issuer = authority.get_actor(control.proofs.key_grant);
        let is_issuer_key_revoked = !self.is_live(control.proofs.key_grant);
        let is_notice = |canceller: u32| {
            authority.sets.contains(self.history, canceller) && *authority.get_post(canceller).kind() == Kind::KeyNotice
        };
        let is_suspect = is_issuer_key_revoked && cause == LapseCause::IssuerRevoked
            || authority.list_cancellers(grant, 0).into_iter().any(is_notice);
        Some(LapsedGrant {
            identity: *identity,
            role,
            grant: control.id,
            issuer: issuer.identity,
            issuer_key: issuer.key,
            is_issuer_key_revoked,
            is_suspect,
            revocation: authority.get_control(revocation).id,
            cause,
        })
    }

    /// Returns `None` if a revocation whose author still has its right takes the role of `grant` from its subject.
    fn find_lapse_cause(&self, grant: u32) -> Option<(u32, LapseCause)> {
        let (authority, subject) = (&self.authority, self.authority.get_grant_subject(grant));
        let is_in_past_of =
            |control: u32, other: u32| authority.sets.contains(authority.get_control(other).history, control);
        // A `revoke` needs no seniority over a grant that has lapsed, and then does not cancel it.
        let is_removal = |revocation: u32| {
            let (control, role) = (authority.get_grant(grant).control, authority.get_grant(grant).get_role());
            authority.is_cancelled_directly(grant, revocation)
                || is_in_past_of(control, revocation)
                    && matches!(authority.get_post(revocation).kind(), Kind::Revoke { kept_role, .. } if *kept_role < Some(role))
        };
        let mut result = (authority.find_canceller(grant, self.history)?, LapseCause::IssuerRevoked);
        for &removal in &subject.get_details().revocations {
            if !authority.sets.contains(self.history, removal) || !is_removal(removal) {
                continue;
            }
            let proofs = authority.get_control(removal).proofs;
            let revoker = authority.get_grant_subject(proofs.role_grant).get_identity();
            let has_role = revoker == subject.get_identity() || self.get_role(&revoker) >= Some(Role::Admin);
            if has_role && self.is_live(proofs.key_grant) {
                return None;
            }
            let endings = authority.list_ending_revocations(proofs, 0).into_iter();
            let first_ending = endings.filter(|&ending| authority.sets.contains(self.history, ending)).min();
            if first_ending.is_none_or(|ending| is_in_past_of(removal, ending)) {
                result = (removal, LapseCause::RemovedEarlier);
            } else if result.1 == LapseCause::IssuerRevoked {
                result = (removal, LapseCause::RevokerRevoked);
            }
        }
        Some(result)
    }
}
