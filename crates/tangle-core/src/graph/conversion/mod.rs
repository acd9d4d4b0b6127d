//! A feed of format 1 is converted by naming a **successor** of format 2, which is a tangle of its own. The earlier one, the
//! **predecessor**, keeps its posts and its rules. `docs/specification/format-2.md` describes this.

mod plan;
mod roles;

use std::collections::BTreeSet;

pub use self::plan::{ConversionPlan, GrantCopy, RemovalCopy, RoleCopies};
pub use self::roles::{IssuedChange, RoleSummary};
use super::Graph;
use crate::{ControlField, IdentityId, Kind, Post, PostFormat, TangleId};

impl Post {
    /// Tells whether this is a `revoke` with which `subject` has left, or the copy of one in a converted feed.
    pub fn is_departure_of(&self, subject: &IdentityId) -> bool {
        matches!(self.kind(), Kind::Revoke { .. })
            && (self.identity() == *subject || ControlField::Departure.find_id(self).is_some())
    }
}

impl Graph {
    /// Returns the feed that the root claims to be converted from. Only that feed's own posts prove the claim.
    pub fn get_predecessor(&self) -> Option<TangleId> {
        self.authority.get_predecessor().filter(|_| self.is_feed())
    }

    /// Tells whether an app key with `scope` may act in this feed.
    pub fn is_in_scope(&self, scope: &[TangleId]) -> bool {
        scope.contains(&self.tangle) || self.get_predecessor().is_some_and(|feed| scope.contains(&feed))
    }

    /// Lists the IDs by which the scope of an app key can name this feed.
    pub fn list_scope_ids(&self) -> Vec<TangleId> {
        [self.tangle].into_iter().chain(self.get_predecessor()).collect()
    }

    pub fn get_owner(&self) -> Option<IdentityId> {
        self.get_root().filter(|_| self.is_feed()).map(|root| root.identity())
    }

    /// Lists the control indexes of the owner's key notices in a feed of format 1.
    fn list_owner_notices(&self) -> Vec<u32> {
        let owner = self.get_owner().filter(|_| self.format() == PostFormat::V1);
        let subject = owner.and_then(|owner| self.authority.find_subject(&self.tangle, &owner.0));
        let notices = subject.into_iter().flat_map(|subject| &subject.get_details().notices).copied();
        notices.filter(|&notice| self.authority.sets.contains(self.history, notice)).collect()
    }

    /// Tells whether a key notice of the owner names a successor, with any key.
    pub fn has_conversion_notice(&self) -> bool {
        let has_successor = |notice| ControlField::Successor.find_id(self.authority.get_post(notice)).is_some();
        self.list_owner_notices().into_iter().any(has_successor)
    }

    /// Lists, the last one first, the distinct successors in the owner's key notices whose own key no notice has revoked.
    ///
    /// So a revoked key converts no feed. The notice that revokes an honest converting key names the successor again.
    pub fn list_successors(&self) -> Vec<TangleId> {
        self.select_successors(true)
    }

    /// Lists the named successors that do not continue the feed, those of revoked keys last. Each can have saved posts.
    pub fn list_superseded_successors(&self) -> Vec<TangleId> {
        let (successors, mut revoked_successors) = (self.list_successors(), self.select_successors(false));
        revoked_successors.retain(|successor| !successors.contains(successor));
        successors.into_iter().skip(1).chain(revoked_successors).collect()
    }

    /// Lists the distinct successors in the notices for which `is_key_live` tells whether their keys are live, the last one first.
    fn select_successors(&self, is_key_live: bool) -> Vec<TangleId> {
        let (authority, notices) = (&self.authority, self.list_owner_notices());
        let find_id = |notice: u32| ControlField::Successor.find_id(authority.get_post(notice));
        let has_live_key = |&notice: &u32| {
            let key_grant = authority.get_control(notice).proofs.key_grant;
            self.is_live(key_grant)
                || !notices.iter().any(|&other| authority.is_cancelled(key_grant, authority.get_control(other).history))
        };
        let conversions = notices.iter().copied().filter(|&notice| find_id(notice).is_some());
        let get_index = |notice: u32| authority.get_control(notice).log_index;
        let mut conversions = Vec::from_iter(conversions.filter(|notice| has_live_key(notice) == is_key_live));
        conversions.sort_by(|&left, &right| self.compare_display_order(get_index(right), get_index(left)));
        let mut listed_ids = BTreeSet::new();
        let iterate_ids = |notice: u32| ControlField::Successor.iterate_ids(authority.get_post(notice));
        conversions.into_iter().flat_map(iterate_ids).filter(|id| listed_ids.insert(*id)).collect()
    }
}
