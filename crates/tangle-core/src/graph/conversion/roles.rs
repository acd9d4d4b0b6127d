//! The grants of one tangle of a converted feed, in a form that can be compared with those of the other.

use std::collections::{BTreeMap, BTreeSet};

use crate::compose::Lateness;
use crate::{
    ControlField, Graph, IdentityId, Kind, PostId, PublicKey, Role, TangleId, VerifiedPost, visit_past_faults,
};

/// The grants of all members but the owner. A sparse grant is merged into its dense one.
#[derive(Default)]
pub struct RoleSummary {
    pub(super) owner: Option<IdentityId>,
    pub(super) members: BTreeMap<IdentityId, MemberSummary>,
    /// The revocations that name a member or cancel a dense grant, also one whose sparse grant is live.
    pub(super) canceller_ids: BTreeSet<PostId>,
}

#[derive(Default)]
pub(super) struct MemberSummary {
    pub role: Option<Role>,
    /// In log order.
    pub grants: Vec<GrantSummary>,
    /// The `revoke` posts that name the member, in log order.
    pub removals: Vec<RemovalSummary>,
}

pub(super) struct RemovalSummary {
    pub id: PostId,
    pub author: (IdentityId, PublicKey),
    pub kept_role: Option<Role>,
    /// The revocation of the other tangle that it copies.
    pub source: Option<PostId>,
}

pub(super) struct GrantSummary {
    pub id: PostId,
    pub role: Role,
    pub author: (IdentityId, PublicKey),
    /// The grant of the other tangle that this one copies.
    pub source: Option<PostId>,
    /// For `admin`: the other identities with seniority over it.
    pub seniors: BTreeSet<IdentityId>,
    /// Empty while it is live.
    pub cancellers: Vec<CancellerSummary>,
}

pub(super) struct CancellerSummary {
    pub id: PostId,
    pub author: (IdentityId, PublicKey),
    /// Whether it names the member, and does not only make the grant lapse.
    pub is_direct: bool,
    /// The revocation of the other tangle that it copies.
    pub source: Option<PostId>,
    /// Whether its author's own revocation had not seen it.
    pub is_late: bool,
    /// Whether its key is revoked, and no notice has decided yet whether it is late.
    pub awaits_notice: bool,
}

/// A grant or a `revoke` in a successor.
pub struct IssuedChange {
    pub id: PostId,
    author: IdentityId,
    subject: IdentityId,
    /// `None` for a `revoke`.
    granted_role: Option<Role>,
    /// The ID by which a copy names it.
    dense_id: PostId,
    /// The post of the predecessor that it copies.
    source: Option<PostId>,
}

impl GrantSummary {
    pub fn is_live(&self) -> bool {
        self.cancellers.is_empty()
    }

    /// Tells whether one of `self` and `other`, which is in the other tangle, copies the other.
    pub fn is_paired_with(&self, other: &Self) -> bool {
        self.source == Some(other.id) || other.source == Some(self.id)
    }
}

impl RoleSummary {
    pub(super) fn get_role(&self, identity: &IdentityId) -> Option<Role> {
        if self.owner == Some(*identity) { Some(Role::Owner) } else { self.members.get(identity)?.role }
    }

    /// Lists the grants of this tangle that only copy a live original of `other`. They do not derive from the key that signed
    /// them, so a cascade against that key spares them. Unless `is_other_complete`, a missing original counts as live.
    pub fn list_inherited_grants(&self, other: &Self, is_other_complete: bool) -> BTreeSet<PostId> {
        let is_inherited = |identity: &IdentityId, grant: &GrantSummary| {
            let mut originals = other.members.get(identity).into_iter().flat_map(|member| &member.grants);
            match originals.find(|original| Some(original.id) == grant.source) {
                Some(original) => original.is_live() && original.source.is_none() && original.role >= grant.role,
                None => grant.source.is_some() && !is_other_complete,
            }
        };
        let grants =
            self.members.iter().flat_map(|(identity, member)| member.grants.iter().map(move |grant| (identity, grant)));
        grants.filter(|(identity, grant)| is_inherited(identity, grant)).map(|(_, grant)| grant.id).collect()
    }
}

impl Graph {
    /// It visits every grant.
    pub fn summarize_roles(&self) -> RoleSummary {
        let (owner, lateness, mut members) = (self.get_owner(), &Lateness::new(self), BTreeMap::new());
        let mut canceller_ids = BTreeSet::new();
        visit_past_faults(self.authority.iterate_members(), |subject| {
            let (identity, mut grants) = (subject.get_identity(), Vec::new());
            let get_index = |grant: u32| self.authority.get_grant_control(grant).log_index;
            let (sparse_grants, dense_grants): (Vec<u32>, Vec<u32>) =
                self.iterate_role_grants(&identity).partition(|&grant| self.is_sparse_grant(get_index(grant)));
            let live_grants = sparse_grants.into_iter().filter(|&grant| self.is_live(grant));
            let live_originals =
                BTreeSet::from_iter(live_grants.map(|grant| self.get_original_grant(get_index(grant))));
            for grant in dense_grants {
                let mut summary = self.summarize_grant(lateness, grant);
                canceller_ids.extend(summary.cancellers.iter().map(|canceller| canceller.id));
                if live_originals.contains(&get_index(grant)) {
                    summary.cancellers.clear();
                }
                grants.push(summary);
            }
            let removals = self.summarize_removals(&identity);
            canceller_ids.extend(removals.iter().map(|removal| removal.id));
            if Some(identity) != owner && !grants.is_empty() {
                members.insert(identity, MemberSummary { role: self.get_role(&identity), grants, removals });
            }
        });
        RoleSummary { owner, members, canceller_ids }
    }

    fn summarize_removals(&self, identity: &IdentityId) -> Vec<RemovalSummary> {
        let summarize_removal = |index: u32| {
            let post = self.get_control_post(index)?;
            let Kind::Revoke { kept_role, .. } = *post.kind() else { return None };
            let (author, source) = ((post.identity(), post.header().key), ControlField::Source.find_id(post));
            Some(RemovalSummary { id: post.id(), author, kept_role, source })
        };
        self.list_role_changes(identity).into_iter().filter_map(summarize_removal).collect()
    }

    /// Tells whether a `revoke` names `identity`, and is neither a copy from the other tangle nor a cascade's removal of an
    /// addition. A cascade can precede the copy of the removal with which that addition lapses.
    pub fn has_original_removal(&self, identity: &IdentityId) -> bool {
        let mut posts = self.list_role_changes(identity).into_iter().filter_map(|index| self.get_control_post(index));
        let fields = [ControlField::Source, ControlField::CascadeAddition];
        posts.any(|post| post.kind().is_revocation() && fields.iter().all(|field| field.find_id(post).is_none()))
    }

    fn summarize_grant(&self, lateness: &Lateness, grant: u32) -> GrantSummary {
        let (authority, role) = (&self.authority, self.authority.get_grant(grant).get_role());
        let get_post = |grant: u32| authority.get_post(authority.get_grant(grant).control);
        let (post, subject) = (get_post(grant), authority.get_grant_subject(grant).get_identity());
        let list_seniors = |grant: u32| {
            let listed = get_post(grant).header().format_2.iter().flat_map(|fields| fields.seniors.iter().copied());
            listed.chain([get_post(grant).identity()])
        };
        let summarize_canceller = |canceller: u32| {
            let (post, key_grant) = (authority.get_post(canceller), authority.get_control(canceller).proofs.key_grant);
            let is_notice = |ending: u32| *authority.get_post(ending).kind() == Kind::KeyNotice;
            let is_resignation = post.identity() == subject;
            CancellerSummary {
                id: post.id(),
                author: (post.identity(), post.header().key),
                is_direct: matches!(post.kind(), Kind::Revoke { identities, .. } if identities.contains(&subject)),
                source: ControlField::Source.find_id(post),
                is_late: lateness.is_late(canceller),
                awaits_notice: !is_resignation
                    && !self.is_live(key_grant)
                    && !lateness.iterate_endings(canceller).any(is_notice),
            }
        };
        let cancellers = self.list_logged_cancellers(grant);
        GrantSummary {
            id: post.id(),
            role,
            author: (post.identity(), post.header().key),
            source: ControlField::Source.find_id(post),
            seniors: authority.iterate_chain(grant).filter(|_| role == Role::Admin).flat_map(list_seniors).collect(),
            cancellers: cancellers.into_iter().map(summarize_canceller).collect(),
        }
    }

    /// Lists the grants and the `revoke` posts that `author` has signed in a successor.
    pub fn list_issued_changes(&self, author: &IdentityId) -> Vec<IssuedChange> {
        let describe_change = |index: u32| {
            let post = self.get_control_post(index)?;
            let (subject, granted_role, dense_post) = match post.kind() {
                Kind::Grant { identities, role } => {
                    (identities[0], Some(*role), self.get_control_post(self.get_original_grant(index))?)
                }
                Kind::Revoke { identities, .. } if identities[0] != *author => (identities[0], None, post),
                _ => return None,
            };
            let (dense_id, source) = (dense_post.id(), ControlField::Source.find_id(dense_post));
            Some(IssuedChange { id: post.id(), author: *author, subject, granted_role, dense_id, source })
        };
        self.iterate_posts_by(author).take_while(|_| self.has_been_admin(author)).filter_map(describe_change).collect()
    }

    /// Tells whether `change` stands despite entry `removal` of this predecessor, which has ended its author's role: the
    /// removal has seen it, or its author has signed it here too, under a later grant.
    pub fn is_change_upheld(&self, removal: u32, change: &IssuedChange) -> bool {
        let is_partner = |&index: &u32| {
            self.get_control_post(index).is_some_and(|post| {
                Some(post.id()) == change.source || ControlField::Source.find_id(post) == Some(change.dense_id)
            })
        };
        let partners = Vec::from_iter(self.list_role_changes(&change.subject).into_iter().filter(is_partner));
        let is_partner_seen = partners.iter().any(|&index| self.is_in_past(index, removal));
        let is_seen = match change.granted_role {
            // The role that the removal saw may have ended in the successor before the grant.
            Some(role) => {
                self.find_role_before(removal, &change.subject) >= Some(role)
                    && (change.source.is_some() || is_partner_seen)
            }
            // A copy repeats another admin's decision.
            None => change.source.is_some() || is_partner_seen,
        };
        is_seen
            || partners
                .iter()
                .any(|&index| self.is_in_past(removal, index) && self.get_author(index).0 == change.author)
    }

    /// Lists the `revoke` posts of this predecessor that name `identity`, that are no copies, and that `issuer` had not seen when it signed
    /// an invite at `timestamp` in `successor`. The issuer shows what it has seen by a post here, in the invite's commit.
    pub fn list_unseen_removals(
        &self,
        identity: &IdentityId,
        successor: &TangleId,
        (issuer, timestamp): ((IdentityId, PublicKey), u64),
    ) -> Vec<&VerifiedPost> {
        let is_original = |post: &&VerifiedPost| {
            matches!(post.kind(), Kind::Revoke { .. }) && ControlField::Source.find_id(post).is_none()
        };
        let is_unseen = |&removal: &u32| {
            let names_successor = |post: &&VerifiedPost| {
                Some(post.identity()) == self.get_owner() && ControlField::Successor.find_id(post) == Some(*successor)
            };
            let notice = self.iterate_control_posts(0..self.len()).find(names_successor);
            let issuer_posts = self.iterate_posts_by(&issuer.0).filter(|&index| {
                index >= removal && self.get_author(index) == issuer && self.get_timestamp(index) <= timestamp
            });
            let mut observers = notice.and_then(|post| self.get_index(&post.id())).into_iter().chain(issuer_posts);
            !observers.any(|observer| observer == removal || self.is_in_past(removal, observer))
        };
        let changes = self.list_role_changes(identity).into_iter();
        let originals = changes.filter(|&index| self.get_control_post(index).filter(is_original).is_some());
        originals.filter(is_unseen).filter_map(|index| self.get_control_post(index)).collect()
    }

    /// Returns the highest role of `identity` that is live in the past of entry `index`.
    fn find_role_before(&self, index: u32, identity: &IdentityId) -> Option<Role> {
        let (authority, history) = (&self.authority, self.get_history(index));
        let grant =
            authority.find_highest_grant(authority.iterate_grants(&self.tangle, &identity.0, history), history)?;
        Some(authority.get_grant(grant).get_role())
    }
}
