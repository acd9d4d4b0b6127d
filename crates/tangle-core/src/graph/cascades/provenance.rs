//! Which posts derive from a set of keys and admins: by their proofs, by the invites that they answer, and transitively.

use std::cell::RefCell;
use std::collections::BTreeMap;

use foldhash::HashMap;

use super::CascadeInputs;
use super::inheritance::Trace;
use crate::authorization::get_present;
use crate::{Graph, IdentityId, PostId, PublicKey, Role};

/// The ID of the cascade or revocation whose subject a post derives from.
pub(super) type Origin = PostId;

/// Takes an identity with its key, and the entry that the key has signed or invited.
pub(super) type FindKeyOrigin<'a> = dyn Fn(&(IdentityId, PublicKey), u32) -> Option<Origin> + 'a;

/// How a search passes through admin grants.
pub(super) struct Rules<'a> {
    pub trace: Trace,
    /// The admin grants of the subjects, at which the search starts.
    pub subject_grants: HashMap<u32, Origin>,
    /// Tells whether the posts under a derived admin grant are derived too.
    pub is_transitive: &'a dyn Fn(u32, Origin) -> bool,
    /// Tells whether an admin grant with an origin can justify the posts that its subject signs under one of another origin.
    pub is_trusted: &'a dyn Fn(u32, Option<Origin>) -> bool,
    /// Whether a grant justifies nothing if it only repeats a derived one.
    pub ignores_repetitions: bool,
}

/// It visits only the admin grants in advance. A post's origin depends on its causal past, and not on the order of arrival.
pub(super) struct Provenance<'a> {
    feed: &'a Graph,
    inputs: CascadeInputs<'a>,
    trace: Trace,
    find_key_origin: Box<FindKeyOrigin<'a>>,
    subject_grants: HashMap<u32, Origin>,
    derived_admin_grants: HashMap<u32, Origin>,
    /// By subject: its trusted admin grants, each with its origin.
    trusted_admin_grants: HashMap<u32, Vec<(u32, Option<Origin>)>>,
    /// By log index.
    origin_cache: RefCell<HashMap<u32, Option<Origin>>>,
}

impl<'a> Provenance<'a> {
    pub fn new(
        feed: &'a Graph,
        inputs: CascadeInputs<'a>,
        find_key_origin: Box<FindKeyOrigin<'a>>,
        rules: Rules,
    ) -> Self {
        let mut provenance = Self {
            feed,
            inputs,
            trace: rules.trace,
            find_key_origin,
            subject_grants: rules.subject_grants,
            derived_admin_grants: HashMap::default(),
            trusted_admin_grants: HashMap::default(),
            origin_cache: RefCell::default(),
        };
        let mut derived_grants_by_subject = HashMap::<u32, Vec<u32>>::default();
        for grant in feed.list_admin_grants() {
            let (origin, subject) = (provenance.find_grant_origin(grant), feed.authority.get_grant(grant).subject);
            let derived_grants = derived_grants_by_subject.entry(subject).or_default();
            if let Some(origin) = origin {
                derived_grants.push(grant);
                provenance.derived_admin_grants.extend((rules.is_transitive)(grant, origin).then_some((grant, origin)));
            }
            let is_repetition =
                || derived_grants.iter().any(|&derived| feed.is_live_at_entry(derived, feed.get_grant_index(grant)));
            let trusted_grants = provenance.trusted_admin_grants.entry(subject).or_default();
            // A thief can repeat a grant without limit, so a run with one origin has one entry.
            if (origin.is_none() || trusted_grants.last().is_none_or(|(_, previous)| *previous != origin))
                && !provenance.subject_grants.contains_key(&grant)
                && (rules.is_trusted)(grant, origin)
                && !(rules.ignores_repetitions && is_repetition())
            {
                trusted_grants.push((grant, origin));
            }
        }
        provenance
    }

    pub fn find_grant_origin(&self, grant: u32) -> Option<Origin> {
        let find_inherited = || self.inputs.partner_origins.find_inherited_origin(self.trace, self.feed, grant);
        self.find_local_origin(grant).or_else(find_inherited)
    }

    /// Returns the origin that a copy of `grant` inherits. A conversion copies one of an admin's grants, which then stands for
    /// those that justify the admin's posts too.
    pub fn find_inheritable_origin(&self, grant: u32) -> Option<Origin> {
        let (origin, details) = (self.find_grant_origin(grant)?, self.feed.authority.get_grant(grant));
        if details.get_role() < Role::Admin {
            return Some(origin);
        }
        let mut alternatives = self.trusted_admin_grants.get(&details.subject).into_iter().flatten();
        let is_justified = alternatives.any(|&(other, other_origin)| {
            other_origin != Some(origin)
                && self.feed.is_live(other)
                && self.feed.describe_dense_grant(other).2.is_none()
        });
        (!is_justified && self.derived_admin_grants.contains_key(&grant)).then_some(origin)
    }

    /// Iterates over [`Rules::subject_grants`] in ascending order.
    pub fn iterate_subject_grants(&self) -> impl Iterator<Item = (u32, Origin)> {
        BTreeMap::from_iter(self.subject_grants.iter().map(|(grant, origin)| (*grant, *origin))).into_iter()
    }

    /// Like [`find_grant_origin`](Self::find_grant_origin), without the origin that a copy inherits.
    pub fn find_local_origin(&self, grant: u32) -> Option<Origin> {
        get_present(self.feed.authority.get_grant(grant).proof)?;
        let index = self.feed.get_original_grant(self.feed.get_grant_index(grant));
        if self.inputs.inherited_grants.contains(&index) { None } else { self.find_post_origin(index) }
    }

    /// Any admin's device may sign the grant for an invite, so such a grant also derives from the invite.
    pub fn find_post_origin(&self, index: u32) -> Option<Origin> {
        if let Some(origin) = self.origin_cache.borrow().get(&index) {
            return *origin;
        }
        let mut causes = [index].into_iter().chain(self.inputs.invited_grants.get(&index).copied());
        let origin = causes.find_map(|cause| {
            (self.find_key_origin)(&self.feed.get_author(cause), index).or_else(|| self.find_role_origin(cause))
        });
        self.origin_cache.borrow_mut().insert(index, origin);
        origin
    }

    /// An admin's proof is the owner's newest grant, which a thief can sign. So a derived proof counts only without another.
    fn find_role_origin(&self, index: u32) -> Option<Origin> {
        let (authority, entry) = (&self.feed.authority, self.feed.log.get_entry(index));
        let proof = get_present(entry.proofs.role_grant)?;
        if let Some(origin) = self.subject_grants.get(&proof) {
            return Some(*origin);
        }
        let origin = *self.derived_admin_grants.get(&proof)?;
        let mut alternatives = self.trusted_admin_grants.get(&authority.get_grant(proof).subject).into_iter().flatten();
        let is_justified = alternatives
            .any(|&(grant, other_origin)| other_origin != Some(origin) && self.feed.is_live_at_entry(grant, index));
        (!is_justified).then_some(origin)
    }
}

impl Graph {
    pub(super) fn get_grant_index(&self, grant: u32) -> u32 {
        self.authority.get_grant_control(grant).log_index
    }

    /// Tells whether `grant` is live in the causal past of entry `index`, together with that of its dense context.
    fn is_live_at_entry(&self, grant: u32, index: u32) -> bool {
        let is_cancelled = |index| self.authority.is_cancelled(grant, self.get_history(index));
        self.is_in_context(self.get_grant_index(grant), index)
            && !is_cancelled(index)
            && !is_cancelled(self.get_dense_context(index))
    }

    pub(crate) fn iterate_admin_grants(&self, identity: &IdentityId) -> impl Iterator<Item = u32> + use<'_> {
        self.iterate_role_grants(identity).filter(|&grant| self.authority.get_grant(grant).get_role() >= Role::Admin)
    }

    /// Returns the grants of the owner and of all admins, live or not, ancestors first.
    pub(super) fn list_admin_grants(&self) -> Vec<u32> {
        let admins = self.authority.iterate_admins();
        let mut grants = Vec::from_iter(admins.flat_map(|admin| self.iterate_admin_grants(&admin.get_identity())));
        grants.sort_unstable();
        grants
    }
}
