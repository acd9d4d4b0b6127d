//! What a device knows of one tangle's tree: the latest advertisement of each member.
//!
//! Advertisements are unsigned. They decide only which connections a device makes and whom it waits for briefly.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;
use tangle_sync::ConnectionId;

use super::turns::Uplink;
use crate::limits::{MAX_ADVERTISED_MEMBERS, MAX_PEERS};

/// The first bytes of a device's key. IDs are ordered like their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct MemberId(pub [u8; 8]);

impl From<PublicKey> for MemberId {
    fn from(key: PublicKey) -> Self {
        Self(std::array::from_fn(|index| key.as_bytes()[index]))
    }
}

/// Of two advertisements of one member, the greater one applies.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Advertisement {
    pub member: MemberId,
    sequence: u64,
    /// The other ends of its tree edges.
    pub edges: BTreeSet<MemberId>,
    pub uplink: Uplink,
    /// The length of its log when `uplink` last changed, or after substantial growth since.
    pub entry_count: u32,
}

struct Entry {
    advertisement: Advertisement,
    /// The value of `Topology::version` when it was stored.
    version: u64,
    source: Option<ConnectionId>,
}

pub(super) struct Topology {
    own_id: MemberId,
    entries: BTreeMap<MemberId, Entry>,
    version: u64,
    connected_members: OnceCell<BTreeSet<MemberId>>,
}

impl Topology {
    pub fn new(own_id: MemberId) -> Self {
        let mut topology = Self { own_id, entries: BTreeMap::new(), version: 0, connected_members: OnceCell::new() };
        topology.insert(
            Advertisement {
                member: own_id,
                sequence: 0,
                edges: BTreeSet::new(),
                uplink: Uplink::Absent,
                entry_count: 0,
            },
            None,
        );
        topology
    }

    pub fn get_own_advertisement(&self) -> &Advertisement {
        &self.entries[&self.own_id].advertisement
    }

    pub fn find_advertisement(&self, member: MemberId) -> Option<&Advertisement> {
        self.entries.get(&member).map(|entry| &entry.advertisement)
    }

    pub fn update_own_advertisement(&mut self, change: impl FnOnce(&mut Advertisement)) {
        let previous = self.get_own_advertisement();
        let mut advertisement = previous.clone();
        change(&mut advertisement);
        if advertisement != *previous {
            advertisement.sequence = advertisement.sequence.saturating_add(1);
            self.insert(advertisement, None);
        }
    }

    /// Returns whether `advertisement` is new. One in this device's name, as from its previous run, is superseded.
    pub fn apply_advertisement(&mut self, advertisement: Advertisement, source: ConnectionId) -> bool {
        let known = self.entries.get(&advertisement.member);
        if advertisement.edges.len() > MAX_PEERS || known.is_some_and(|known| known.advertisement >= advertisement) {
            return false;
        }
        if advertisement.member == self.own_id {
            let own = self.get_own_advertisement().clone();
            self.insert(Advertisement { sequence: advertisement.sequence.saturating_add(1), ..own }, None);
            return false;
        }
        if known.is_none() && self.entries.len() >= MAX_ADVERTISED_MEMBERS {
            let connected = self.list_component(self.own_id, |_| true);
            let departed = self.entries.iter().filter(|(member, _)| !connected.contains(member));
            let Some((&oldest, _)) = departed.min_by_key(|(_, entry)| entry.version) else { return false };
            self.entries.remove(&oldest);
        }
        self.insert(advertisement, Some(source));
        true
    }

    fn insert(&mut self, advertisement: Advertisement, source: Option<ConnectionId>) {
        self.version += 1;
        if self.entries.get(&advertisement.member).is_none_or(|known| known.advertisement.edges != advertisement.edges)
        {
            self.connected_members.take();
        }
        self.entries.insert(advertisement.member, Entry { advertisement, version: self.version, source });
    }

    /// Returns what `connection` lacks after it has been sent everything up to `sent_version`, and advances that.
    pub fn take_unsent(&self, connection: ConnectionId, sent_version: &mut u64) -> Vec<Advertisement> {
        let previous = std::mem::replace(sent_version, self.version);
        if previous == self.version {
            return Vec::new();
        }
        // A new channel may follow a restart of the peer's table.
        let is_unsent = |entry: &&Entry| previous == 0 || entry.version > previous && entry.source != Some(connection);
        self.entries.values().filter(is_unsent).map(|entry| entry.advertisement.clone()).collect()
    }

    /// Lists the other members that the tree connects this device to.
    pub fn list_connected_members(&self) -> Vec<&Advertisement> {
        let members = self.connected_members.get_or_init(|| self.list_component(self.own_id, |_| true));
        members
            .iter()
            .filter(|member| **member != self.own_id)
            .map(|member| &self.entries[member].advertisement)
            .collect()
    }

    /// Maps each member below this device to the lowest one that it reaches through such members.
    pub fn label_lower_components(&self) -> BTreeMap<MemberId, MemberId> {
        let mut labels = BTreeMap::new();
        for (&first, _) in self.entries.range(..self.own_id) {
            if !labels.contains_key(&first) {
                let members = self.list_component(first, |member| member < self.own_id);
                labels.extend(members.into_iter().map(|member| (member, first)));
            }
        }
        labels
    }

    /// Lists the members that the tree connects to `member` without this device. It is empty for an unknown `member`.
    pub fn list_branch_members(&self, member: MemberId) -> BTreeSet<MemberId> {
        match self.entries.contains_key(&member) {
            true => self.list_component(member, |other| other != self.own_id),
            false => BTreeSet::new(),
        }
    }

    /// An edge counts only if both ends advertise it, so a member that fails need not withdraw its own.
    fn list_component(&self, first: MemberId, is_included: impl Fn(MemberId) -> bool) -> BTreeSet<MemberId> {
        let (mut members, mut stack) = (BTreeSet::from([first]), vec![first]);
        while let Some(member) = stack.pop() {
            for &other in &self.entries[&member].advertisement.edges {
                if is_included(other)
                    && self.entries.get(&other).is_some_and(|entry| entry.advertisement.edges.contains(&member))
                    && members.insert(other)
                {
                    stack.push(other);
                }
            }
        }
        members
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: ConnectionId = ConnectionId(1);

    fn create_id(number: u64) -> MemberId {
        MemberId(number.to_be_bytes())
    }

    fn create_advertisement(member: u64, sequence: u64, edges: &[u64]) -> Advertisement {
        let empty = Topology::new(create_id(member)).take_unsent(SOURCE, &mut 0).remove(0);
        Advertisement { sequence, edges: edges.iter().copied().map(create_id).collect(), ..empty }
    }

    #[test]
    fn components_omit_one_sided_edges_and_paths_through_higher_members() {
        let mut topology = Topology::new(create_id(5));
        for (member, edges) in [(1, &[2, 9][..]), (2, &[1]), (3, &[1]), (4, &[9]), (9, &[1, 4])] {
            assert!(topology.apply_advertisement(create_advertisement(member, 2, edges), SOURCE));
        }
        assert!(!topology.apply_advertisement(create_advertisement(1, 1, &[2, 3, 9]), SOURCE));
        assert_eq!(Vec::from_iter(topology.label_lower_components().into_values()), [1, 1, 3, 4].map(create_id));
    }

    #[test]
    fn a_restarted_member_supersedes_its_earlier_advertisement() {
        let (mut topology, mut sent_version) = (Topology::new(create_id(5)), 0);
        topology.take_unsent(SOURCE, &mut sent_version);
        topology.apply_advertisement(create_advertisement(5, 7, &[1]), SOURCE);
        assert_eq!(topology.take_unsent(SOURCE, &mut sent_version), [create_advertisement(5, 8, &[])]);
    }

    #[test]
    fn a_full_table_keeps_the_connected_members() {
        let mut topology = Topology::new(create_id(5));
        topology.update_own_advertisement(|own| own.edges = [create_id(1)].into());
        topology.apply_advertisement(create_advertisement(1, 1, &[5]), SOURCE);
        for member in 10..10 + MAX_ADVERTISED_MEMBERS as u64 {
            assert!(topology.apply_advertisement(create_advertisement(member, 1, &[]), SOURCE));
        }
        assert_eq!(topology.entries.len(), MAX_ADVERTISED_MEMBERS);
        assert!(topology.entries.contains_key(&create_id(1)));
    }
}
