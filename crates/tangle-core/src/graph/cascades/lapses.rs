//! The roles that ended through a revoked key or admin, and that an admin may want to restore.

use super::records::KeySubjects;
use super::{CascadePlan, CascadeRecord, RemovalCause};
use crate::authorization::Subject;
use crate::{ControlField, Graph, IdentityId, Kind, LapseCause, LapsedGrant, PostId, Role};

/// A grant with several causes has the last of them in this list, which makes a restoration least automatic.
const CAUSES: [LapseCause; 4] =
    [LapseCause::IssuerRevoked, LapseCause::RemovedByCascade, LapseCause::RevokerRevoked, LapseCause::RemovedEarlier];

/// How a grant ended.
struct Lapse {
    grant: u32,
    revocation: u32,
    cause: LapseCause,
    /// A removal that derives from the request.
    requested_removal: Option<u32>,
}

impl Graph {
    /// Tells whether a removal of `identity` names a cascade. Without one, records and invites decide only about the roles with
    /// the cause [`LapseCause::RemovedEarlier`], and about [`LapsedGrant::is_suspect`] and the issuer.
    pub fn has_cascade_removal(&self, identity: &IdentityId) -> bool {
        let subject = self.authority.find_subject(&self.tangle, &identity.0);
        let mut removals = subject.into_iter().flat_map(|subject| &subject.get_details().revocations);
        removals.any(|&removal| RemovalCause::decode(self.authority.get_post(removal)).is_some())
    }
}

impl CascadePlan<'_> {
    /// Returns the result of [`CascadePlan::find_lapsed_grant`] for every identity that has one.
    pub fn list_lapsed_grants(&self) -> Vec<LapsedGrant> {
        let identities = self.feed.authority.iterate_members().map(Subject::get_identity);
        identities.filter_map(|identity| self.find_lapsed_grant(&identity)).collect()
    }

    /// Returns the highest role above its present one that the identity lost by R3 or R4, or to a removal that was
    /// concurrent with its author's revocation. Without one, returns the last role that a since-revoked admin or key
    /// took earlier. A suspect grant comes after all others. Revoking the identity again removes the entry.
    pub fn find_lapsed_grant(&self, identity: &IdentityId) -> Option<LapsedGrant> {
        self.find_lapse(identity).map(|(grant, _)| grant)
    }

    /// Returns those of the lapsed grants that the request's subjects, or the keys and admins that they added, have taken. It omits
    /// the people to whom someone else has granted a role since.
    pub fn list_former_members(&self) -> Vec<LapsedGrant> {
        let find_former_role = |identity: IdentityId| {
            let (lapsed_grant, removal) = self.find_lapse(&identity)?;
            let removal_index = self.feed.authority.get_control(removal?).log_index;
            let is_decided = self.feed.iterate_role_grants(&identity).any(|grant| {
                self.feed.is_in_context(removal_index, self.feed.get_grant_index(grant))
                    && self.get_requested().find_grant_origin(grant).is_none()
            });
            (!is_decided).then_some(lapsed_grant)
        };
        self.feed.authority.iterate_members().map(Subject::get_identity).filter_map(find_former_role).collect()
    }

    /// Also returns [`Lapse::requested_removal`].
    fn find_lapse(&self, identity: &IdentityId) -> Option<(LapsedGrant, Option<u32>)> {
        let (feed, present_role) = (self.feed, self.feed.get_role(identity));
        let lost_roles =
            [Role::Reader, Role::Writer, Role::Admin].into_iter().filter(|&role| Some(role) > present_role);
        // Unlike the log's order, the display order is the same on all devices.
        let compare_grants = |first: &u32, second: &u32| {
            feed.compare_display_order(feed.get_grant_index(*first), feed.get_grant_index(*second))
        };
        // A thief's repetition of a grant must not hide the original.
        let candidates = lost_roles.flat_map(|role| {
            let grants = feed
                .iterate_role_grants(identity)
                .filter(move |&grant| feed.authority.get_grant(grant).get_role() == role);
            let last_grant = grants.clone().max_by(compare_grants);
            let original =
                grants.filter(|&grant| self.cascaded.find_grant_origin(grant).is_none()).max_by(compare_grants);
            last_grant.into_iter().chain(original.filter(|_| original != last_grant))
        });
        let lapses = candidates.filter_map(|grant| self.explain_lapse(grant));
        let lapses = lapses.map(|lapse| (self.describe_lapse(identity, &lapse), lapse));
        let get_priority = |grant: &LapsedGrant| {
            (!grant.is_suspect, (grant.cause != LapseCause::RemovedEarlier).then_some(grant.role))
        };
        let (lapsed_grant, lapse) = lapses.max_by(|first, second| {
            get_priority(&first.0).cmp(&get_priority(&second.0)).then(compare_grants(&first.1.grant, &second.1.grant))
        })?;
        Some((lapsed_grant, lapse.requested_removal))
    }

    fn describe_lapse(&self, identity: &IdentityId, &Lapse { grant, revocation, cause, .. }: &Lapse) -> LapsedGrant {
        let (feed, authority) = (self.feed, &self.feed.authority);
        let index = feed.get_grant_index(grant);
        let invite = self.inputs.invited_grants.get(&feed.get_original_grant(index)).copied();
        let is_key_revoked = |index: u32| !feed.is_live(feed.log.get_entry(index).proofs.key_grant);
        // A revoked key is what the reader must see, whether it signed the invite or the grant.
        let issuer_index = invite.filter(|&invite| is_key_revoked(invite) || !is_key_revoked(index)).unwrap_or(index);
        let ((issuer, issuer_key), is_issuer_key_revoked) =
            (feed.get_author(issuer_index), is_key_revoked(issuer_index));
        let is_notice = |canceller: u32| {
            authority.sets.contains(feed.history, canceller) && *authority.get_post(canceller).kind() == Kind::KeyNotice
        };
        LapsedGrant {
            identity: *identity,
            role: authority.get_grant(grant).get_role(),
            grant: feed.get_id(index),
            issuer,
            issuer_key,
            is_issuer_key_revoked,
            is_suspect: is_issuer_key_revoked && cause == LapseCause::IssuerRevoked
                || authority.list_cancellers(grant, 0).into_iter().any(is_notice)
                || self.get_recorded().find_grant_origin(grant).is_some(),
            revocation: authority.get_control(revocation).id,
            cause,
        }
    }

    /// Returns `None` if a removal of the subject of `grant` is a decision that stands.
    fn explain_lapse(&self, grant: u32) -> Option<Lapse> {
        let (feed, authority) = (self.feed, &self.feed.authority);
        let (details, subject) = (authority.get_grant(grant), authority.get_grant_subject(grant));
        let get_index = |control: u32| authority.get_control(control).log_index;
        let is_in_past_of = |control: u32, other: u32| feed.is_in_context(get_index(control), get_index(other));
        // A `revoke` needs no seniority over a grant that has lapsed, and then does not cancel it.
        let is_removal = |revocation: u32| {
            authority.is_cancelled_directly(grant, revocation)
                || is_in_past_of(details.control, revocation)
                    && matches!(authority.get_post(revocation).kind(), Kind::Revoke { kept_role, .. } if *kept_role < Some(details.get_role()))
        };
        let find_cascade = |revocation: u32| match RemovalCause::decode(authority.get_post(revocation))? {
            RemovalCause::Addition(id) => Some(id),
            RemovalCause::Subject(_) => None,
        };
        // Whichever device signs a cascade's removal, the decision is that of the record's signer.
        let find_signer = |records: &[&CascadeRecord], revocation: u32| {
            let cascade = (find_cascade(revocation)?, authority.get_post(revocation).identity());
            let record = records.iter().find(|record| (record.id, record.identity) == cascade)?;
            Some((record.identity, record.signer))
        };
        let is_by_cascade_in_force = |revocation: u32| {
            find_signer(&self.records_in_force, revocation)
                .is_some_and(|(identity, key)| !self.directory.is_revoked(&identity, &key))
        };
        let requested_keys = KeySubjects::new(self.directory, self.inputs.request);
        let is_by_requested_cascade = |revocation: u32| {
            find_signer(self.inputs.records, revocation)
                .is_some_and(|signer| requested_keys.find_record(&signer, self.inputs.request, |_| true).is_some())
        };
        let revocation = authority.find_canceller(grant, feed.history)?;
        let mut lapse = Lapse { grant, revocation, cause: LapseCause::IssuerRevoked, requested_removal: None };
        for &removal in &subject.get_details().revocations {
            if !authority.sets.contains(feed.history, removal) || !is_removal(removal) {
                continue;
            }
            let (post, control) = (authority.get_post(removal), authority.get_control(removal));
            let is_departure = post.identity() == subject.get_identity();
            let is_requested = !is_departure
                && (self.get_requested().find_post_origin(control.log_index).is_some()
                    || is_by_requested_cascade(removal));
            let has_right = (is_departure || feed.get_role(&post.identity()) >= Some(Role::Admin))
                && feed.is_live(control.proofs.key_grant);
            let is_derived = !is_departure && self.is_removal_suspect(control.log_index, is_requested);
            let cause = if is_by_cascade_in_force(removal) && has_right && !is_departure && !is_derived {
                // The cascade has decided only about the grants that it derived, or that were live when it ran.
                let is_known = is_in_past_of(details.control, removal);
                let was_live = is_known && authority.list_cancellers(grant, 0).into_iter().all(is_by_cascade_in_force);
                if was_live || self.cascaded.find_grant_origin(grant).is_some() {
                    return None;
                }
                if is_known { continue } else { LapseCause::RemovedByCascade }
            } else if has_right && !is_derived && !find_cascade(removal).is_some_and(|id| self.is_record_known(&id)) {
                return None;
            } else {
                let endings = authority.list_ending_revocations(control.proofs, 0).into_iter();
                let endings = endings.filter(|&ending| authority.sets.contains(feed.history, ending));
                let indexes = endings.map(|ending| authority.get_control(ending).log_index);
                // The context of a copy from the other tangle of a converted feed is not that of its original.
                let is_copy = |ending| {
                    feed.get_control_post(ending).is_some_and(|post| ControlField::Source.find_id(post).is_some())
                };
                let has_seen = |ending| {
                    feed.has_seen(ending, control.log_index)
                        || !is_copy(ending) && feed.is_in_context(control.log_index, ending)
                };
                match indexes.min_by(|&first, &second| feed.compare_display_order(first, second)) {
                    Some(first_ending) if !has_seen(first_ending) => LapseCause::RevokerRevoked,
                    _ => LapseCause::RemovedEarlier,
                }
            };
            if CAUSES.iter().position(|other| *other == cause) > CAUSES.iter().position(|other| *other == lapse.cause) {
                (lapse.revocation, lapse.cause) = (removal, cause);
            }
            lapse.requested_removal = lapse.requested_removal.or(is_requested.then_some(removal));
        }
        Some(lapse)
    }

    /// Tells whether the removal at `index` derives from a key whose revocation it lacks in its past. Later ones stand while their
    /// author is an admin, because honest devices are revoked too.
    fn is_removal_suspect(&self, index: u32, is_requested: bool) -> bool {
        let follows = |id| self.feed.get_index(&id).is_some_and(|earlier| self.feed.is_in_context(earlier, index));
        match self.get_revoked().find_post_origin(index) {
            Some(revocation) if !follows(revocation) => true,
            _ => is_requested && self.has_live_subject(),
        }
    }

    /// Tells whether the request names a key that is yet to be revoked.
    fn has_live_subject(&self) -> bool {
        self.inputs
            .request
            .is_some_and(|request| request.keys.iter().any(|key| !self.directory.is_revoked(&request.identity, key)))
    }

    fn is_record_known(&self, id: &PostId) -> bool {
        self.inputs.records.iter().any(|record| record.id == *id)
    }
}
