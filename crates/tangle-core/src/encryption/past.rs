//! Which epochs a post may use, and whom it seals to. Both follow from its causal past alone.

use super::IdentityEpoch;
use crate::authorization::ControlSet;
use crate::limits::MAX_MEMBER_ENVELOPES;
use crate::{Graph, IdentityId, KeyLevel, Kind, PublicKey, TangleId};

/// The control posts in the causal past of an existing or a new post.
#[derive(Clone, Copy)]
pub struct CausalPast<'a> {
    graph: &'a Graph,
    history: ControlSet,
}

/// Whom a feed's key post is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Audience {
    AllMembers,
    /// Those of the identities that are members.
    Members(Vec<IdentityId>),
    /// An app key alone, or else the person whom the key acts for.
    Key(IdentityId, PublicKey),
}

impl Audience {
    /// Returns the audience of a share that names entry `target`: the subjects of a `grant`, the key that an `add_key`
    /// adds, or else the key that signed `target`.
    pub fn from_target(feed: &Graph, target: u32) -> Self {
        let (identity, signing_key) = feed.get_author(target);
        match feed.get_control_post(target).map(|post| post.kind()) {
            Some(Kind::Grant { identities, .. }) => Self::Members(identities.clone()),
            Some(Kind::AddKey { key, .. }) => Self::Key(identity, *key),
            _ => Self::Key(identity, signing_key),
        }
    }
}

impl Graph {
    /// Returns the past of an honest device's next post, apart from the identity posts that it newly links.
    pub fn get_next_past(&self) -> CausalPast<'_> {
        CausalPast { graph: self, history: self.history }
    }

    /// Returns the past of entry `index`, which includes that entry.
    pub fn get_past(&self, index: u32) -> CausalPast<'_> {
        CausalPast { graph: self, history: self.get_history(index) }
    }
}

impl CausalPast<'_> {
    /// Returns whether every revocation in this past, linked ones included, is in the past of entry `epoch`.
    /// It visits the control posts between the two.
    pub fn is_feed_epoch_usable(&self, epoch: u32) -> bool {
        let authority = &self.graph.authority;
        let controls = authority.sets.list_members(self.history, self.graph.get_history(epoch), 0);
        !controls.into_iter().rev().any(|control| authority.is_revocation(control))
    }

    /// Returns the log indexes of the control posts in this past that are not in the past of entry `index`.
    pub fn list_controls_outside(&self, index: u32) -> Vec<u32> {
        let authority = &self.graph.authority;
        let controls = authority.sets.list_members(self.history, self.graph.get_history(index), 0);
        controls.into_iter().map(|control| authority.get_control(control).log_index).collect()
    }

    /// Returns the last in display order of the identity's epochs that have all revocations of its log in their past.
    pub fn find_identity_epoch(&self, identity: &IdentityId) -> Option<IdentityEpoch> {
        self.select_identity_epoch(&self.list_identity_controls(identity))
    }

    /// Returns the recovery key, and then the live keys above `app` level, ascending.
    pub fn list_device_keys(&self, identity: &IdentityId) -> Vec<PublicKey> {
        self.list_live_keys(&self.list_identity_controls(identity), None)
    }

    /// Returns the members that `audience` names.
    pub fn list_audience_members(&self, audience: &Audience) -> Vec<IdentityId> {
        let authority = &self.graph.authority;
        let find_subject = |identity: &IdentityId| authority.find_subject(&self.graph.tangle(), &identity.0);
        let subjects: Vec<_> = match audience {
            Audience::AllMembers => authority.iterate_members().collect(),
            Audience::Members(identities) => identities.iter().filter_map(find_subject).collect(),
            Audience::Key(identity, _) => find_subject(identity).into_iter().collect(),
        };
        let is_live = |grants| authority.find_live_grant(authority.filter_grants(grants, self.history), self.history);
        let members = subjects.into_iter().filter(|subject| is_live(&subject.grants).is_some());
        members.map(|subject| subject.get_identity()).collect()
    }

    /// Returns the keys to which an epoch of a feed is sealed for `member` of `audience`: the usable identity epoch, or
    /// without one the device keys, and the live app keys with one of the feed's `scope_ids` in scope.
    pub fn list_recipient_keys(
        &self,
        scope_ids: &[TangleId],
        member: &IdentityId,
        audience: &Audience,
    ) -> Vec<PublicKey> {
        let controls = self.list_identity_controls(member);
        let mut app_keys = self.list_live_keys(&controls, Some(scope_ids));
        if let Audience::Key(_, key) = audience {
            if app_keys.contains(key) {
                return vec![*key];
            }
            app_keys.clear();
        }
        let person_keys = match self.select_identity_epoch(&controls) {
            Some(epoch) => vec![epoch.public_key],
            None => self.list_live_keys(&controls, None),
        };
        person_keys.into_iter().chain(app_keys).take(MAX_MEMBER_ENVELOPES).collect()
    }

    fn list_identity_controls(&self, identity: &IdentityId) -> Vec<u32> {
        let mut controls = self.graph.list_identity_controls(identity);
        controls.retain(|&control| self.graph.authority.sets.contains(self.history, control));
        controls
    }

    fn select_identity_epoch(&self, controls: &[u32]) -> Option<IdentityEpoch> {
        let (graph, authority) = (self.graph, &self.graph.authority);
        let controls = controls.iter().copied().filter(|&control| authority.get_key_grant(control).is_none());
        let (revocations, merges): (Vec<u32>, Vec<u32>) =
            controls.partition(|&control| authority.is_revocation(control));
        let epochs = merges.into_iter().filter_map(|control| {
            let row = authority.get_control(control);
            revocations
                .iter()
                .rev()
                .all(|&revocation| authority.sets.contains(row.history, revocation))
                .then_some(())?;
            Some((row.log_index, IdentityEpoch::decode(authority.get_post(control))?))
        });
        let mut epochs = Vec::from_iter(epochs);
        epochs.sort_by(|left, right| graph.compare_display_order(left.0, right.0));
        epochs.into_iter().map(|(_, epoch)| epoch).rfind(|epoch| epoch.public_key.is_usable())
    }

    /// Returns the app keys that have one of `scope_ids` in scope or, for `None`, all other keys.
    fn list_live_keys(&self, controls: &[u32], scope_ids: Option<&[TangleId]>) -> Vec<PublicKey> {
        let authority = &self.graph.authority;
        let get_level = |grant| authority.get_grant(grant).get_level();
        let is_selected = |&grant: &u32| match scope_ids {
            Some(ids) => {
                get_level(grant) == KeyLevel::App && ids.iter().any(|id| authority.get_scope(grant).contains(id))
            }
            None => get_level(grant) > KeyLevel::App,
        };
        let grants = controls.iter().filter_map(|&control| authority.get_key_grant(control)).filter(is_selected);
        let mut keys: Vec<_> = grants
            .filter(|&grant| !authority.is_cancelled(grant, self.history))
            .map(|grant| (get_level(grant) != KeyLevel::Recovery, authority.get_grant_subject(grant).get_key()))
            .collect();
        keys.sort_unstable();
        keys.dedup();
        keys.into_iter().map(|(_, key)| key).collect()
    }
}
