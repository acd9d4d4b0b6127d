//! The views that the fleet log has ordered, as far as the rule still needs them.
//!
//! A checkpoint records that each included store has copied all other included ones under the present membership. The
//! acting stores of a tangle are then complete, and earlier views are dropped. That fails only for tangles of which two
//! acting stores were lost between two checkpoints, so those views stay as a [`Gap`] until one of the two returns.
//! A recovery of the log adds a gap for the views that only unreachable or destroyed stores may have adopted.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, RelayInfo, Roster, SignedRoster};

use crate::encoding::EncodedHistory;
use crate::limits::MAX_TRUNCATIONS;
use crate::membership::{IndexedRoster, Member, Membership, PAIR_SIZE, StoreId};

/// An entry of the fleet log. Each starts a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Added relays are excluded at first. Removing a relay accepts the loss of its store.
    Roster(Roster),
    /// Sets the store of each relay, and whether it is included.
    Stores(Vec<(PublicKey, StoreId, bool)>),
    /// Each included store has copied the others, and also these excluded ones, under the present membership.
    Checkpoint(Vec<StoreId>),
    /// Like `Roster`, for one that the relays have yet to adopt.
    SignedRoster(SignedRoster),
    /// The stores of these relays may have run without a connection to the included ones. The membership stays.
    Unobserved(Vec<PublicKey>),
    /// This relay has no record of its last run, so that may have used another store, which is lost.
    UnrecordedRun(PublicKey),
}

/// The memberships between two checkpoints, in which two stores that no checkpoint has copied since may have saved posts.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Gap {
    pub memberships: Vec<Membership>,
    /// The stores that one of `memberships` includes, and that no later checkpoint has copied.
    pub uncopied_stores: BTreeSet<StoreId>,
    /// The relays that one of `memberships` lists, and of which no later checkpoint has copied any store.
    pub uncopied_relays: BTreeSet<PublicKey>,
}

impl Gap {
    fn new(memberships: Vec<Membership>) -> Self {
        let uncopied_stores = memberships.iter().flat_map(Membership::iterate_included_stores).collect();
        let relays = memberships.iter().flat_map(|membership| &membership.get_roster().relays);
        Self { uncopied_relays: relays.map(|relay| relay.key).collect(), uncopied_stores, memberships }
    }

    /// If the gap stands for lost views, returns the last known membership, and one without views that includes each
    /// store that may have adopted them. Release 5e1c89f8 reads the two as an ordinary gap, and closes it in the same view.
    pub fn find_lost_views(&self) -> Option<(&Membership, &Membership)> {
        match &self.memberships[..] {
            [known, lost] if lost.first_view == lost.end_view => Some((known, lost)),
            _ => None,
        }
    }

    /// Applies a checkpoint of `membership`, and tells whether the gap is still open.
    fn apply_checkpoint(&mut self, membership: &Membership, excluded_sources: &[StoreId]) -> bool {
        let is_copied = |member: &Member| member.is_included || excluded_sources.contains(&member.store);
        membership
            .members
            .iter()
            .filter(|member| is_copied(member))
            .for_each(|member| _ = self.uncopied_stores.remove(&member.store));
        self.uncopied_relays.retain(|key| membership.find_member(key).is_some_and(|member| !is_copied(member)));
        // No relay that was excluded before has what only the last commits of some stores had.
        let is_truncated = |store: &StoreId| {
            let mut successors =
                std::iter::successors(Some(*store), |store| Some(store.derive_truncated())).take(MAX_TRUNCATIONS + 1);
            successors
                .any(|successor| membership.members.iter().any(|member| member.store == successor && is_copied(member)))
        };
        !self.uncopied_relays.is_empty()
            && !self.uncopied_stores.iter().all(is_truncated)
            && self.has_pair(|store| self.uncopied_stores.contains(&store))
    }

    /// Tells whether stores for which `is_selected` holds can be two members of an acting set, or its only one.
    fn has_pair(&self, is_selected: impl Fn(StoreId) -> bool) -> bool {
        self.memberships.iter().any(|membership| {
            let in_service = membership.iterate_members().filter(|(relay, _)| !relay.is_draining);
            let stores = in_service.filter(|(_, member)| member.is_included).map(|(_, member)| member.store);
            let selected_count = stores.clone().filter(|&store| is_selected(store)).count();
            selected_count >= stores.count().clamp(1, PAIR_SIZE)
        })
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedHistory", try_from = "EncodedHistory")]
pub struct History {
    pub(crate) view: u64,
    pub(crate) checkpoint_view: u64,
    /// That of the last checkpoint, and all later ones.
    pub(crate) memberships: Vec<Membership>,
    pub(crate) gaps: Vec<Gap>,
}

impl History {
    /// Returns view 0, in which the relays for which `is_included` holds have their initial stores.
    pub fn new(roster: Roster, is_included: impl Fn(&PublicKey) -> bool) -> Self {
        let create_member = |key: &PublicKey| Member {
            store: if is_included(key) { StoreId::derive_initial(key, roster.version) } else { StoreId::UNKNOWN },
            is_included: is_included(key),
            has_checkpoint: is_included(key),
            change_view: 0,
        };
        let members = roster.relays.iter().map(|relay| create_member(&relay.key)).collect();
        let membership = Membership { first_view: 0, end_view: u64::MAX, roster: IndexedRoster::new(roster), members };
        Self { view: 0, checkpoint_view: 0, memberships: vec![membership], gaps: Vec::new() }
    }

    pub fn get_view(&self) -> u64 {
        self.view
    }

    pub fn get_checkpoint_view(&self) -> u64 {
        self.checkpoint_view
    }

    /// Returns the present membership.
    pub fn get_membership(&self) -> &Membership {
        self.memberships.last().expect("a history has the membership of its checkpoint")
    }

    /// Returns the number of memberships that have followed the last checkpoint.
    pub fn count_pending_memberships(&self) -> usize {
        self.memberships.len() - 1
    }

    /// Tells whether a store in service is included. A checkpoint needs one that takes over the earlier views' posts.
    pub fn is_checkpoint_possible(&self) -> bool {
        self.get_membership().iterate_members().any(|(relay, member)| member.is_included && !relay.is_draining)
    }

    /// Lists the present stores of the relays for which a gap waits.
    pub fn list_awaited_stores(&self) -> BTreeSet<StoreId> {
        let keys = self.gaps.iter().flat_map(|gap| &gap.uncopied_relays);
        keys.filter_map(|key| Some(self.get_membership().find_member(key)?.store)).collect()
    }

    /// Returns the number of relays that the log has heard from.
    pub(crate) fn count_known_stores(&self) -> usize {
        self.get_membership().members.iter().filter(|member| member.store != StoreId::UNKNOWN).count()
    }

    pub fn count_gaps(&self) -> usize {
        self.gaps.len()
    }

    pub(crate) fn compute_digest(&self) -> u64 {
        let hash = blake3::hash(&postcard::to_stdvec(self).expect("writing to a Vec cannot fail"));
        u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])
    }

    /// Starts the next view.
    pub fn apply_change(&mut self, change: &Change) {
        self.view += 1;
        let (view, mut next) = (self.view, self.get_membership().clone());
        match change {
            Change::Checkpoint(sources) if self.is_checkpoint_possible() => {
                return self.apply_checkpoint(next, sources);
            }
            Change::Checkpoint(_) | Change::Unobserved(_) | Change::UnrecordedRun(_) => return,
            Change::Roster(roster) | Change::SignedRoster(SignedRoster { roster, .. }) => {
                let added =
                    Member { store: StoreId::UNKNOWN, is_included: false, has_checkpoint: false, change_view: view };
                next.members =
                    roster.relays.iter().map(|relay| *next.find_member(&relay.key).unwrap_or(&added)).collect();
                next.roster = IndexedRoster::new(roster.clone());
            }
            Change::Stores(stores) => {
                for &(key, store, is_included) in stores {
                    if let Some(member) = next.find_member_mut(&key) {
                        let has_checkpoint = member.has_checkpoint && member.store == store;
                        *member = Member { store, is_included, has_checkpoint, change_view: view };
                    }
                }
            }
        }
        next.first_view = view;
        self.memberships.last_mut().into_iter().for_each(|previous| previous.end_view = view);
        self.memberships.push(next);
    }

    /// Adds a gap for the views that may have followed the present one in a log that is being replaced. `is_fenced` tells
    /// whether a relay's stores have adopted none of them. `roster` may have more relays than the present membership.
    pub fn add_lost_views(&mut self, roster: &Roster, is_fenced: impl Fn(&PublicKey) -> bool) {
        let (view, known) = (self.view, Membership { end_view: self.view, ..self.get_membership().clone() });
        let mut all_relays = known.get_roster().clone();
        all_relays.relays.extend(roster.relays.iter().filter(|relay| known.find_member(&relay.key).is_none()).cloned());
        let create_member = |relay: &RelayInfo| {
            let store = known.find_member(&relay.key).map(|member| member.store).filter(|id| *id != StoreId::UNKNOWN);
            // No relay takes the initial ID of this roster version.
            let store = store.unwrap_or_else(|| StoreId::derive_initial(&relay.key, u64::MAX));
            Member { store, is_included: !is_fenced(&relay.key), has_checkpoint: false, change_view: view }
        };
        let members = all_relays.relays.iter().map(create_member).collect();
        let lost = Membership { first_view: view, end_view: view, roster: IndexedRoster::new(all_relays), members };
        let uncopied_stores = BTreeSet::from_iter(lost.iterate_included_stores());
        let included = lost.iterate_members().filter(|(_, member)| member.is_included);
        let uncopied_relays = included.map(|(relay, _)| relay.key).collect();
        // No save counts in a view that only one store has adopted.
        if uncopied_stores.len() >= PAIR_SIZE {
            self.gaps.push(Gap { memberships: vec![known, lost], uncopied_stores, uncopied_relays });
            // The digest depends on which memberships share a roster, and must equal that of the relays that decode this.
            *self = Self::try_from(EncodedHistory::from(self.clone())).expect("an encoded history is valid");
        }
    }

    fn apply_checkpoint(&mut self, mut membership: Membership, excluded_sources: &[StoreId]) {
        self.memberships.pop();
        self.gaps.push(Gap::new(std::mem::take(&mut self.memberships)));
        self.gaps.retain_mut(|gap| gap.apply_checkpoint(&membership, excluded_sources));
        membership.members.iter_mut().for_each(|member| member.has_checkpoint |= member.is_included);
        (self.memberships, self.checkpoint_view) = (vec![membership], self.view);
    }

    /// Lists the stores whose copies the rule can still use.
    pub fn list_stores(&self) -> BTreeSet<StoreId> {
        let memberships = self.gaps.iter().flat_map(|gap| &gap.memberships).chain(&self.memberships);
        memberships.flat_map(|membership| &membership.members).map(|member| member.store).collect()
    }

    /// Tells whether the relay `key` has a store that has copied everything that its earlier ones may have saved.
    pub fn is_store_complete(&self, key: &PublicKey, store: StoreId) -> bool {
        let has_lost_predecessor = |gap: &Gap| {
            let mut members = gap.memberships.iter().filter_map(|membership| membership.find_member(key));
            members.any(|member| member.store != store && gap.uncopied_stores.contains(&member.store))
        };
        self.get_membership().find_member(key).is_some_and(|member| member.store == store && member.has_checkpoint)
            && !self.gaps.iter().any(has_lost_predecessor)
    }

    /// Lists the relays that may have the only copy of a save that counts, if no store for which `is_reachable` holds has it.
    pub fn list_irreplaceable_relays(&self, is_reachable: impl Fn(StoreId) -> bool) -> BTreeSet<PublicKey> {
        let present = self.get_membership();
        let existing: BTreeSet<_> = present.members.iter().map(|member| member.store).collect();
        let mut keys = BTreeSet::new();
        for gap in self.gaps.iter().chain([&Gap::new(self.memberships.clone())]) {
            let is_missing = |store| gap.uncopied_stores.contains(&store) && !is_reachable(store);
            if !gap.has_pair(is_missing) {
                continue;
            }
            // If both savers are destroyed, any other holder may have the last copy.
            let has_lost_pair = gap.has_pair(|store| is_missing(store) && !existing.contains(&store));
            let is_awaited = |key, store| {
                is_missing(store) || (has_lost_pair && gap.uncopied_relays.contains(key) && !is_reachable(store))
            };
            let awaited = present.iterate_members().filter(|(relay, member)| is_awaited(&relay.key, member.store));
            keys.extend(awaited.map(|(relay, _)| relay.key));
        }
        keys
    }
}
