//! A set of tangles, described by their homes.
//!
//! A relay catches up by the inventories of the others. A tangle is covered once the relay has fetched both other
//! homes, or one that vouches for the other. So absent relays leave out only the tangles that they may hold alone.

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;

use crate::limits::HOME_COUNT;
use crate::mesh::Mesh;
use crate::placement::RelayId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct BitSet(Vec<u8>);

impl BitSet {
    fn contains(&self, relay: RelayId) -> bool {
        self.0.get(relay.to_index() / 8).is_some_and(|byte| byte & (1 << (relay.0 % 8)) != 0)
    }

    fn set_bit(&mut self, relay: RelayId, is_set: bool) {
        if self.contains(relay) != is_set {
            self.0.resize(self.0.len().max(relay.to_index() / 8 + 1), 0);
            self.0[relay.to_index() / 8] ^= 1 << (relay.0 % 8);
        }
    }

    fn len(&self) -> u32 {
        self.0.iter().map(|byte| byte.count_ones()).sum()
    }

    fn iterate_relays(&self) -> impl Iterator<Item = RelayId> {
        (0..=u16::MAX).take(8 * self.0.len()).map(RelayId).filter(|&relay| self.contains(relay))
    }
}

impl FromIterator<RelayId> for BitSet {
    fn from_iter<T: IntoIterator<Item = RelayId>>(relays: T) -> Self {
        let mut set = Self::default();
        relays.into_iter().for_each(|relay| set.set_bit(relay, true));
        set
    }
}

/// The default covers all tangles.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Coverage {
    unfetched: BitSet,
    /// `unfetched`, and the relays that have not vouched for all of those.
    unvouched: BitSet,
}

/// A [`Coverage`] whose bits are roster indexes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EncodedCoverage(Coverage);

/// A [`Coverage`] that outlasts roster changes: the unfetched relays, and those that have vouched unless all have.
pub(super) type StoredCoverage = (Vec<PublicKey>, Option<Vec<PublicKey>>);

impl Coverage {
    /// Covers no tangle that has two of `relays` among its homes.
    pub fn without_relays(relays: impl Iterator<Item = RelayId>) -> Self {
        let unfetched: BitSet = relays.collect();
        Self { unvouched: unfetched.clone(), unfetched }
    }

    pub fn has_gap(&self, first: RelayId, second: RelayId) -> bool {
        first != second
            && (self.unfetched.contains(first) || self.unfetched.contains(second))
            && (self.unvouched.contains(first) && self.unvouched.contains(second))
    }

    /// Tells whether [`Self::has_gap`] is false for all pairs.
    pub fn has_no_gap(&self) -> bool {
        self.unfetched.len() == 0 || self.unvouched.len() == 1
    }

    pub fn covers_homes(&self, homes: &[RelayId]) -> bool {
        let is_gap = |first| homes.len() < HOME_COUNT || homes.iter().any(|&second| self.has_gap(first, second));
        !homes.iter().any(|&home| self.unfetched.contains(home) && is_gap(home))
    }

    pub fn get_unfetched_count(&self) -> u32 {
        self.unfetched.len()
    }

    pub fn get_unvouched_count(&self) -> u32 {
        self.unvouched.len()
    }

    pub fn is_fetched(&self, relay: RelayId) -> bool {
        !self.unfetched.contains(relay)
    }

    pub fn has_vouched(&self, relay: RelayId) -> bool {
        !self.unvouched.contains(relay)
    }

    /// Tells whether only the tangles with two unfetched homes are left out, in a roster of `relay_count` relays.
    pub fn is_vouched_for(&self, relay_count: usize) -> bool {
        let count = self.unfetched.len();
        count == 0 || (count == self.unvouched.len() && count as usize + 1 < relay_count)
    }

    /// Returns whether that is news.
    pub fn record_fetch(&mut self, relay: RelayId) -> bool {
        let was_unfetched = self.unfetched.contains(relay);
        self.unfetched.set_bit(relay, false);
        was_unfetched
    }

    /// Counts the fetched `relay` as a voucher if `vouches_for` holds for all unfetched relays. Returns whether that is
    /// news.
    pub fn record_voucher(&mut self, relay: RelayId, vouches_for: impl FnMut(RelayId) -> bool) -> bool {
        let is_new =
            self.is_fetched(relay) && !self.has_vouched(relay) && self.unfetched.iterate_relays().all(vouches_for);
        self.unvouched.set_bit(relay, !is_new && !self.has_vouched(relay));
        is_new
    }

    /// Makes `relay` count as neither fetched nor a voucher, or as both.
    pub fn set_unknown(&mut self, relay: RelayId, is_unknown: bool) {
        self.unfetched.set_bit(relay, is_unknown);
        self.unvouched.set_bit(relay, is_unknown);
    }

    pub fn encode(&self, mesh: &Mesh) -> EncodedCoverage {
        EncodedCoverage(self.map_relays(mesh.list_roster_relays().zip((0..).map(RelayId))))
    }

    pub fn decode(encoded: &EncodedCoverage, mesh: &Mesh) -> Self {
        encoded.0.map_relays((0..).map(RelayId).zip(mesh.list_roster_relays()))
    }

    fn map_relays(&self, pairs: impl Iterator<Item = (RelayId, RelayId)>) -> Self {
        let mut mapped = Self::default();
        for (from, to) in pairs {
            mapped.unfetched.set_bit(to, self.unfetched.contains(from));
            mapped.unvouched.set_bit(to, self.unvouched.contains(from));
        }
        mapped
    }

    pub fn to_stored(&self, mesh: &Mesh) -> StoredCoverage {
        let list_keys = |is_included: &dyn Fn(RelayId) -> bool| {
            mesh.list_peers().filter(|&relay| is_included(relay)).map(|relay| mesh.get_key(relay)).collect()
        };
        let is_vouched_for = self.is_vouched_for(mesh.get_relay_count());
        (
            list_keys(&|relay| !self.is_fetched(relay)),
            (!is_vouched_for).then(|| list_keys(&|relay| self.has_vouched(relay))),
        )
    }

    pub fn from_stored((unfetched, vouchers): &StoredCoverage, mesh: &Mesh) -> Self {
        let find_relays = |keys: &[PublicKey]| keys.iter().filter_map(|key| mesh.find_listed_relay(key)).collect();
        let unfetched: BitSet = find_relays(unfetched);
        let unvouched = match vouchers.as_deref().map(find_relays) {
            Some(vouchers) => mesh.list_peers().filter(|&relay| !vouchers.contains(relay)).collect(),
            None => unfetched.clone(),
        };
        Self { unfetched, unvouched }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absent_relays_leave_out_only_the_tangles_that_no_fetched_home_vouches_for() {
        let [local, voucher, restarted, absent, other_absent] = [0, 1, 2, 3, 9].map(RelayId);
        let mut coverage = Coverage::without_relays([voucher, restarted, absent, other_absent].into_iter());
        assert!(!coverage.record_voucher(voucher, |_| true), "its inventory is not fetched yet");
        assert!(coverage.record_fetch(voucher) && coverage.record_fetch(restarted));
        assert!(coverage.record_voucher(voucher, |_| true));
        assert!(!coverage.record_voucher(restarted, |relay| relay == absent));

        assert!(coverage.covers_homes(&[local, voucher, restarted]));
        assert!(coverage.covers_homes(&[local, voucher, absent]));
        assert!(!coverage.covers_homes(&[local, restarted, absent]));
        assert!(!coverage.covers_homes(&[local, absent, other_absent]));
        assert!(!coverage.covers_homes(&[local, absent]));
        assert!(!coverage.is_vouched_for(5));
    }
}
