//! The grants and removals that keep the roles of a converted feed equal in both of its tangles.
//!
//! A copy names its original, and the two form a **pair**. The successor decides: whatever ends one of its grants ends the
//! other of the pair. A revocation in the predecessor does so only if its author could have signed it in the successor.
//! A removal in the successor also ends the predecessor's unpaired grants, unless those follow its copy.
//! A grant in the predecessor is copied only by the key that signed it, so that the revocation of that key reaches the copy.

use std::collections::BTreeSet;

use super::roles::{CancellerSummary, GrantSummary, MemberSummary, RemovalSummary, RoleSummary};
use crate::limits::MAX_SENIORS;
use crate::{IdentityId, PostId, PublicKey, Role};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GrantCopy {
    pub identity: IdentityId,
    pub role: Role,
    /// The original grant.
    pub source: PostId,
    /// The key that signed the original, or the removal that needs this copy.
    pub cause_key: PublicKey,
    /// In the owner's first grants of `admin`: the other admins who can remove the member in the predecessor.
    pub seniors: Vec<IdentityId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RemovalCopy {
    pub identity: IdentityId,
    pub kept_role: Option<Role>,
    /// The original revocation.
    pub source: PostId,
    /// The key that signed it.
    pub cause_key: PublicKey,
    /// Whether the member signed it.
    pub is_departure: bool,
}

/// The posts that one tangle lacks. The grants go first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoleCopies {
    pub grants: Vec<GrantCopy>,
    pub removals: Vec<RemovalCopy>,
}

impl RoleCopies {
    pub fn is_empty(&self) -> bool {
        self.grants.is_empty() && self.removals.is_empty()
    }
}

/// What the device of one admin may sign.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConversionPlan {
    pub successor: RoleCopies,
    pub predecessor: RoleCopies,
    /// The members whose role in the predecessor has changed in a way that no device may copy without an admin's command.
    pub unconfirmed_members: BTreeSet<IdentityId>,
}

fn copy_grant(identity: IdentityId, grant: &GrantSummary) -> GrantCopy {
    GrantCopy { identity, role: grant.role, source: grant.id, cause_key: grant.author.1, seniors: Vec::new() }
}

impl MemberSummary {
    /// Iterates over the live grants, those of the highest role first.
    fn iterate_live_grants(&self) -> impl Iterator<Item = &GrantSummary> {
        let iterate_role = |role| self.grants.iter().filter(move |grant| grant.role == role && grant.is_live());
        [Role::Admin, Role::Writer, Role::Reader].into_iter().flat_map(iterate_role)
    }

    fn iterate_partners<'a>(&'a self, grant: &'a GrantSummary) -> impl Iterator<Item = &'a GrantSummary> + Clone {
        self.grants.iter().filter(|other| other.is_paired_with(grant))
    }

    fn is_junior_to(&self, revoker: &IdentityId) -> bool {
        self.iterate_live_grants().all(|grant| grant.role < Role::Admin || grant.seniors.contains(revoker))
    }
}

impl RoleSummary {
    /// Lists the grants with which the owner starts a successor of this feed.
    pub fn list_first_copies(&self) -> Vec<GrantCopy> {
        let is_admin = |identity: &&IdentityId| self.get_role(identity) == Some(Role::Admin);
        let copy_member = |(identity, member): (&IdentityId, &MemberSummary)| {
            let grant = member.iterate_live_grants().next()?;
            let seniors = grant.seniors.iter().filter(is_admin).filter(|senior| member.is_junior_to(senior));
            let seniors = seniors.filter(|senior| *senior != identity).take(MAX_SENIORS).copied().collect();
            Some(GrantCopy { seniors, ..copy_grant(*identity, grant) })
        };
        self.members.iter().filter_map(copy_member).collect()
    }

    fn may_remove(&self, revoker: &IdentityId, member: &MemberSummary) -> bool {
        self.get_role(revoker) >= Some(Role::Admin) && member.is_junior_to(revoker)
    }
}

/// The inputs of a plan.
struct Planner<'a> {
    old: &'a RoleSummary,
    new: &'a RoleSummary,
    signer: (IdentityId, PublicKey),
    plan: ConversionPlan,
}

/// The grants of one person in the predecessor and in the successor.
#[derive(Clone, Copy)]
struct Person<'a> {
    identity: IdentityId,
    old: &'a MemberSummary,
    new: &'a MemberSummary,
}

impl ConversionPlan {
    /// Compares the whole tangles for the key `signer`.
    pub fn compute(predecessor: &RoleSummary, successor: &RoleSummary, signer: (IdentityId, PublicKey)) -> Self {
        let mut planner = Planner { old: predecessor, new: successor, signer, plan: Self::default() };
        let absent = MemberSummary::default();
        for &identity in BTreeSet::from_iter(predecessor.members.keys().chain(successor.members.keys())) {
            let [old, new] = [predecessor, successor].map(|summary| summary.members.get(&identity).unwrap_or(&absent));
            let person = Person { identity, old, new };
            if !planner.copy_removal_to_successor(person) {
                planner.copy_grant_to_predecessor(person);
                if !planner.copy_removal_to_predecessor(person) {
                    planner.copy_grant_to_successor(person);
                }
            }
        }
        planner.plan
    }
}

impl Planner<'_> {
    fn is_admin_in(&self, summary: &RoleSummary) -> bool {
        summary.get_role(&self.signer.0) >= Some(Role::Admin)
    }

    /// Returns whether the predecessor has a revocation that the successor lacks, whoever can copy it.
    fn copy_removal_to_successor(&mut self, Person { identity, old, new }: Person) -> bool {
        let mut has_revocation = false;
        // What an admin has done under an ended grant lapses although a later grant has restored the role. So that removal is
        // copied too, and then the later grant, unless its copy has come first.
        let is_regrant_uncopied = old.role == Some(Role::Admin)
            && old
                .iterate_live_grants()
                .all(|grant| grant.role < Role::Admin || new.iterate_partners(grant).next().is_none());
        let may_have_ended =
            |grant: &&GrantSummary| Some(grant.role) > old.role || is_regrant_uncopied && grant.role == Role::Admin;
        for grant in new.iterate_live_grants().filter(may_have_ended) {
            let is_regranted = Some(grant.role) <= old.role;
            for partner in old.iterate_partners(grant) {
                // Whoever signs a copy has seniority over it, and it lapses with that key.
                let is_original = grant.source == Some(partner.id);
                let is_decision = |other: &&CancellerSummary| {
                    // All copies of a revocation are one operation, so none cancels a grant that follows the first.
                    let is_copied = new.removals.iter().any(|copy| copy.source == Some(other.id));
                    other.source.is_none()
                        && !other.is_late
                        && !is_copied
                        && (other.is_direct || is_original && !is_regranted)
                };
                for canceller in partner.cancellers.iter().filter(is_decision) {
                    let (author, cause_key) = canceller.author;
                    let is_admin = self.new.get_role(&author) >= Some(Role::Admin);
                    has_revocation |= !is_regranted;
                    if canceller.awaits_notice
                        || !(author == identity || is_admin && (is_original || new.is_junior_to(&author)))
                    {
                        continue;
                    }
                    if identity != self.signer.0 && self.new.may_remove(&self.signer.0, new) {
                        let removal = old.removals.iter().find(|removal| is_regranted && removal.id == canceller.id);
                        let kept_role = removal.map_or(old.role, |removal| removal.kept_role);
                        let lower_grant = old.iterate_live_grants().find(|lower| Some(lower.role) <= kept_role);
                        let lower_grant =
                            lower_grant.filter(|lower| new.iterate_live_grants().all(|other| other.role != lower.role));
                        let copies = &mut self.plan.successor;
                        copies
                            .grants
                            .extend(lower_grant.map(|lower| GrantCopy { cause_key, ..copy_grant(identity, lower) }));
                        copies.removals.push(RemovalCopy {
                            identity,
                            kept_role,
                            source: canceller.id,
                            cause_key,
                            is_departure: author == identity && canceller.is_direct,
                        });
                    }
                    return true;
                }
            }
        }
        // An admin overrules such a revocation with a new grant, which has no partner yet.
        let is_overruled = new.iterate_live_grants().next().is_some_and(|highest| {
            new.iterate_live_grants()
                .any(|grant| grant.role == highest.role && old.iterate_partners(grant).next().is_none())
        });
        self.plan.unconfirmed_members.extend((has_revocation && !is_overruled).then_some(identity));
        has_revocation && !is_overruled
    }

    fn copy_grant_to_predecessor(&mut self, Person { identity, old, new }: Person) {
        let needs_copy = |grant: &&GrantSummary| match old.iterate_partners(grant).next() {
            None => grant.source.is_none(),
            Some(_) => Some(grant.role) > old.role,
        };
        let highest_grants = new.iterate_live_grants().filter(|grant| Some(grant.role) == new.role);
        let Some(grant) = highest_grants.filter(needs_copy).last() else { return };
        // The copy of a removal can arrive before its original. If that never does, an admin decides.
        let lacks_original = |canceller: &CancellerSummary| {
            !canceller.is_late && canceller.source.is_some_and(|source| !self.new.canceller_ids.contains(&source))
        };
        if old.iterate_partners(grant).flat_map(|partner| &partner.cancellers).any(lacks_original) {
            self.plan.unconfirmed_members.insert(identity);
            return;
        }
        // The copy of an admin's grant must not give its signer seniority.
        let may_sign = grant.role < Role::Admin || grant.seniors.contains(&self.signer.0);
        if may_sign && identity != self.signer.0 && self.is_admin_in(self.old) && self.is_admin_in(self.new) {
            self.plan.predecessor.grants.push(copy_grant(identity, grant));
        }
    }

    /// Returns whether the successor has a revocation that the predecessor lacks, whoever can copy it.
    fn copy_removal_to_predecessor(&mut self, Person { identity, old, new }: Person) -> bool {
        let higher_grants = old.iterate_live_grants().filter(|grant| Some(grant.role) > new.role);
        let mut cancellers =
            higher_grants.flat_map(|grant| new.iterate_partners(grant)).flat_map(|partner| &partner.cancellers);
        // No grant of the predecessor follows a removal without a copy there, and a removal beats a concurrent grant.
        let is_uncopied = |removal: &&RemovalSummary| {
            old.role > new.role.max(removal.kept_role)
                && removal.source.is_none()
                && old.removals.iter().all(|copy| copy.source != Some(removal.id))
        };
        let removal = new.removals.iter().rfind(is_uncopied).map(|removal| (removal.id, removal.author, true));
        let find_canceller = || cancellers.next().map(|other| (other.id, other.author, other.is_direct));
        let Some((source, (author, cause_key), is_direct)) = removal.or_else(find_canceller) else { return false };
        if identity != self.signer.0 && self.old.may_remove(&self.signer.0, old) {
            let (is_departure, copies) = (is_direct && author == identity, &mut self.plan.predecessor);
            copies.removals.push(RemovalCopy { identity, kept_role: new.role, source, cause_key, is_departure });
        }
        true
    }

    fn copy_grant_to_successor(&mut self, Person { identity, old, new }: Person) {
        let mut grants = old.iterate_live_grants().filter(|grant| Some(grant.role) > new.role).peekable();
        if grants.peek().is_none() {
            return;
        }
        match grants.find(|grant| grant.source.is_none() && grant.author == self.signer) {
            Some(grant) if self.is_admin_in(self.new) => self.plan.successor.grants.push(copy_grant(identity, grant)),
            _ => _ = self.plan.unconfirmed_members.insert(identity),
        }
    }
}
