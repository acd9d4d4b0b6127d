//! The stores of the roster's relays in a run of views, and the acting sets that follow from them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tangle_core::{PublicKey, RelayInfo, Roster};
use tangle_sync::placement::{Placement, RelayId, RelaySet};

/// The number of stores that save a post, and the size to which substitutes fill an acting set.
pub(crate) const PAIR_SIZE: usize = 2;

/// Names one relay's store for as long as that has lost nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId(pub u64);

impl StoreId {
    /// Stands for the store of a relay that the log has not heard from.
    pub const UNKNOWN: Self = Self(0);

    /// Returns the ID of the store of `key` that is complete under `roster_version` before a log exists. Other relays
    /// can compute it while that relay is absent.
    pub fn derive_initial(key: &PublicKey, roster_version: u64) -> Self {
        let hash = blake3::derive_key("tangle v1 initial store", &[&key.0[..], &roster_version.to_le_bytes()].concat());
        Self(u64::from_le_bytes(hash.as_chunks().0[0]))
    }

    /// Returns the ID that the store takes if it may have lost its last commit, and nothing else.
    pub(crate) fn derive_truncated(self) -> Self {
        Self(u64::from_le_bytes(
            blake3::derive_key("tangle v1 truncated store", &self.0.to_le_bytes()).as_chunks().0[0],
        ))
    }
}

/// What the log records of one relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub store: StoreId,
    pub is_included: bool,
    /// Whether a checkpoint has included the store.
    pub has_checkpoint: bool,
    /// The view that last changed `store` or `is_included`.
    pub change_view: u64,
}

#[derive(PartialEq, Eq)]
pub(crate) struct IndexedRoster {
    pub roster: Roster,
    /// Its relay IDs are indexes in the roster.
    placement: Placement,
    indexes: foldhash::HashMap<PublicKey, usize>,
}

impl IndexedRoster {
    pub fn new(roster: Roster) -> Arc<Self> {
        let placement = Placement::new((0..).map(RelayId).zip(&roster.relays));
        let indexes = roster.relays.iter().map(|relay| relay.key).zip(0..).collect();
        Arc::new(Self { roster, placement, indexes })
    }
}

/// A run of views with the same roster and the same included stores.
#[derive(Clone, PartialEq, Eq)]
pub struct Membership {
    pub(crate) first_view: u64,
    /// The first view of the next membership, or `u64::MAX`.
    pub(crate) end_view: u64,
    pub(crate) roster: Arc<IndexedRoster>,
    /// In roster order.
    pub(crate) members: Vec<Member>,
}

impl Membership {
    pub fn get_first_view(&self) -> u64 {
        self.first_view
    }

    pub fn get_roster(&self) -> &Roster {
        &self.roster.roster
    }

    pub fn find_member(&self, key: &PublicKey) -> Option<&Member> {
        self.roster.indexes.get(key).map(|&index| &self.members[index])
    }

    pub fn iterate_members(&self) -> impl Iterator<Item = (&RelayInfo, &Member)> + Clone {
        self.get_roster().relays.iter().zip(&self.members)
    }

    pub fn iterate_included_stores(&self) -> impl Iterator<Item = StoreId> {
        self.members.iter().filter(|member| member.is_included).map(|member| member.store)
    }

    /// Returns the keys of the relays that act for the tangle `name`.
    pub fn list_acting_relays(&self, name: &[u8; 32]) -> SmallVec<[PublicKey; 3]> {
        self.select_acting(name, &self.select_homes(name)).0.into_iter().map(|relay| self.get_key(relay)).collect()
    }

    /// Tells whether both have their roster from the same entry of the log.
    pub fn has_same_roster(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.roster, &other.roster)
    }

    pub(crate) fn find_member_mut(&mut self, key: &PublicKey) -> Option<&mut Member> {
        self.roster.indexes.get(key).map(|&index| &mut self.members[index])
    }

    pub(crate) fn get_key(&self, relay: RelayId) -> PublicKey {
        self.get_roster().relays[relay.to_index()].key
    }

    pub(crate) fn select_homes(&self, name: &[u8; 32]) -> RelaySet {
        self.roster.placement.select_relays(name, |_| true)
    }

    /// Returns the included ones of `homes`. If those are fewer than two, the next included relays by rank follow.
    ///
    /// It also returns the last view that changed a member on which that result depends.
    pub(crate) fn select_acting(&self, name: &[u8; 32], homes: &[RelayId]) -> (RelaySet, u64) {
        let mut change_view = 0;
        let mut is_included = |relay: RelayId| {
            let member = &self.members[relay.to_index()];
            change_view = member.change_view.max(change_view);
            member.is_included
        };
        let mut acting: RelaySet = homes.iter().copied().filter(|&home| is_included(home)).collect();
        if acting.len() < PAIR_SIZE {
            let ranked = self.roster.placement.select_relays(name, is_included);
            let substitute_count = PAIR_SIZE - acting.len();
            acting.extend(ranked.into_iter().filter(|relay| !homes.contains(relay)).take(substitute_count));
        }
        (acting, change_view)
    }
}
