//! Carries derivation between the two tangles of a converted feed, so that a cascade reaches what it would in a single one.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::provenance::{Origin, Provenance};
use super::{CascadePlan, Scope};
use crate::{ControlField, Graph, IdentityId, PostId};

/// Names one of the provenances of a [`CascadePlan`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trace {
    Records(Scope),
    RevokedKeys,
}

/// A provenance, and the subject and the ID of a dense grant.
type GrantKey = (Trace, IdentityId, PostId);

/// What derives from the cascades in one tangle of a converted feed. It is an input of the other tangle's plan.
#[derive(Clone, Default, PartialEq)]
pub struct GrantOrigins {
    /// The copies of these grants have the same origins.
    derived_grants: BTreeMap<GrantKey, Origin>,
    /// The admin grants of the cascades' subjects, and the originals of those.
    subject_grants: BTreeMap<GrantKey, Origin>,
}

impl GrantOrigins {
    pub const EMPTY: Self = Self { derived_grants: BTreeMap::new(), subject_grants: BTreeMap::new() };

    /// Returns the origin of the original that `grant` of `feed` copies.
    pub(super) fn find_inherited_origin(&self, trace: Trace, feed: &Graph, grant: u32) -> Option<Origin> {
        if self.derived_grants.is_empty() {
            return None;
        }
        let (subject, _, source) = feed.describe_dense_grant(grant);
        self.derived_grants.get(&(trace, subject, source?)).copied()
    }

    /// Indexes the admin grants of `feed` that are paired with a subject's grant in the other tangle.
    pub(super) fn index_subject_grants(&self, trace: Trace, feed: &Graph) -> HashMap<u32, Origin> {
        let find_origin = |grant: u32| {
            let (subject, id, source) = feed.describe_dense_grant(grant);
            let origin = [id].into_iter().chain(source).find_map(|id| self.subject_grants.get(&(trace, subject, id)));
            Some((grant, *origin?))
        };
        let grants = if self.subject_grants.is_empty() { Vec::new() } else { feed.list_admin_grants() };
        grants.into_iter().filter_map(find_origin).collect()
    }

    fn add_provenance(&mut self, trace: Trace, feed: &Graph, provenance: &Provenance) {
        for (grant, origin) in provenance.iterate_subject_grants() {
            let (subject, id, source) = feed.describe_dense_grant(grant);
            self.subject_grants.extend([id].into_iter().chain(source).map(|id| ((trace, subject, id), origin)));
        }
        for member in feed.authority.iterate_members() {
            for grant in feed.iterate_role_grants(&member.get_identity()) {
                let Some(origin) = provenance.find_inheritable_origin(grant) else { continue };
                let (subject, id, _) = feed.describe_dense_grant(grant);
                self.derived_grants.insert((trace, subject, id), origin);
            }
        }
    }
}

impl Graph {
    /// Returns the subject of `grant`, the ID of its dense post, and the ID of the original that this post copies.
    pub(super) fn describe_dense_grant(&self, grant: u32) -> (IdentityId, PostId, Option<PostId>) {
        let index = self.get_original_grant(self.get_grant_index(grant));
        let source = self.get_control_post(index).and_then(|post| ControlField::Source.find_id(post));
        (self.authority.get_grant_subject(grant).get_identity(), self.get_id(index), source)
    }
}

impl CascadePlan<'_> {
    /// Computes the [`CascadeInputs::partner_origins`](super::CascadeInputs::partner_origins) of the feed's other tangle. It visits
    /// every grant.
    pub fn compute_grant_origins(&self) -> GrantOrigins {
        let mut origins = GrantOrigins::EMPTY;
        let mut add_provenance = |trace, provenance: &Provenance| origins.add_provenance(trace, self.feed, provenance);
        add_provenance(Trace::RevokedKeys, self.get_revoked());
        if self.inputs.request.is_some() {
            add_provenance(Trace::Records(Scope::Requested), self.get_requested());
        }
        if !self.inputs.records.is_empty() {
            add_provenance(Trace::Records(Scope::Continued), &self.cascaded);
            add_provenance(Trace::Records(Scope::Complete), self.get_recorded());
        }
        for (records, scope) in
            [(&self.records_in_force[..], Scope::Unattended), (self.inputs.records, Scope::Disputed)]
        {
            if let Some(provenance) = self.trace_own_records(records, scope) {
                add_provenance(Trace::Records(scope), &provenance);
            }
        }
        origins
    }
}
