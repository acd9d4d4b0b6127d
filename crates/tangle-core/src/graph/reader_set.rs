//! A small summary of who may read a tangle, which outlives its graph.

use super::Graph;
use crate::{IdentityId, KeyLevel, Principal, PublicKey, TangleId};

/// Answers the common case of [`Graph::get_read_access`] in 32 bytes a member, where the graph takes about 2 kB.
#[derive(Clone, Debug)]
pub struct ReaderSet {
    /// Sorted; `None` if reading needs no membership.
    members: Option<Box<[IdentityId]>>,
    /// The keys whose revocation the feed links, sorted.
    revoked_keys: Box<[PublicKey]>,
}

impl Graph {
    pub fn create_reader_set(&self) -> ReaderSet {
        if !self.is_feed() {
            return ReaderSet { members: None, revoked_keys: Box::default() };
        }
        let mut members: Option<Box<[_]>> =
            (!self.is_public()).then(|| self.list_members().iter().map(|member| member.identity).collect());
        let keys = (0..self.authority.grants.len())
            .map(|grant| self.authority.get_grant_subject(grant))
            .filter(|subject| subject.get_tangle() != self.tangle);
        let revoked = keys.filter(|subject| {
            self.select_key_grant(&subject.get_tangle(), &subject.get_key()).is_some_and(|grant| !self.is_live(grant))
        });
        let mut revoked_keys: Box<[_]> = revoked.map(|subject| subject.get_key()).collect();
        members.iter_mut().for_each(|members| members.sort_unstable());
        revoked_keys.sort_unstable();
        ReaderSet { members, revoked_keys }
    }
}

impl ReaderSet {
    /// Tells whether `principal` certainly has full access to `tangle`. If not, the graph decides.
    pub fn has_full_access(&self, tangle: &TangleId, principal: &Principal) -> bool {
        self.revoked_keys.binary_search(&principal.key).is_err()
            && self.members.as_ref().is_none_or(|members| {
                members.binary_search(&principal.identity).is_ok()
                    && (principal.level != KeyLevel::App || principal.scope.contains(tangle))
            })
    }
}
