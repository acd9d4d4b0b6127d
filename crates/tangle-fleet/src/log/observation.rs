//! The evidence that an absent store has saved nothing unobserved, and the leader's record of the stores that lack it.
//!
//! A relay has seen a store stop if that closed its connection, and its machine has refused every connection since. If the
//! store is then destroyed, its last [`Adoption`](crate::Adoption) tells whether it has run again or reached an excluded relay.

use std::collections::BTreeMap;

use tangle_core::{PublicKey, SignedRoster};

use super::FleetLog;
use crate::message::{AdoptionState, Report};
use crate::{Change, Member, StoreId};

impl FleetLog {
    /// Records that the relay `key` has closed its connection. It must precede [`Self::handle_disconnected`].
    pub fn handle_stop(&mut self, key: &PublicKey) {
        let is_excluded = |key| self.history.get_membership().find_member(key).is_some_and(|found| !found.is_included);
        let mut absent = self.peers.iter().filter(|(key, peer)| !peer.is_connected && is_excluded(key));
        let report = self.peers.get(key).and_then(|peer| peer.report.as_ref());
        let has_hidden_peer =
            report.is_some_and(|report| absent.any(|(other, _)| !report.unavailable_relays.contains(other)));
        if let Some(peer) = self.peers.get_mut(key) {
            peer.stopped_store = peer.announcement.as_ref().map(|found| found.position.store).or(peer.stopped_store);
            peer.has_hidden_peer = has_hidden_peer;
        }
    }

    /// Records that the relay `key` may be running without a connection to this one.
    pub fn handle_silence(&mut self, key: &PublicKey) {
        self.has_input |= self.peers.get_mut(key).is_some_and(|peer| peer.stopped_store.take().is_some());
    }

    /// Records that no run file shows which store this relay last ran on.
    pub fn set_unrecorded_run(&mut self) {
        self.has_unrecorded_run = true;
    }

    /// Lists the stores of the present membership that this relay has seen stop.
    pub(super) fn list_stopped_stores(&self) -> Vec<StoreId> {
        let find_store = |key| Some(self.history.get_membership().find_member(key)?.store);
        self.peers
            .iter()
            .filter_map(|(key, peer)| peer.stopped_store.filter(|_| peer.stopped_store == find_store(key)))
            .collect()
    }

    /// Tells whether the local store is included, and reaches the leader and no store that is not included.
    pub(super) fn is_store_observed(&self) -> bool {
        let is_included = |key: &PublicKey| {
            let member = self.history.get_membership().find_member(key).filter(|member| member.is_included);
            member.zip(self.find_position(key)).is_some_and(|(member, position)| member.store == position.store)
        };
        self.find_leader().is_some()
            && is_included(&self.key)
            && self.peers.iter().all(|(key, peer)| !peer.is_connected || is_included(key))
    }

    /// Tells whether the store of `member` is unreachable, or its relay `key` has another.
    fn is_store_missing(&self, key: &PublicKey, member: &Member) -> bool {
        let store = if *key == self.key {
            Some(self.store)
        } else {
            self.find_announcement(key).map(|found| found.position.store)
        };
        store != Some(member.store) || self.peers.get(key).is_some_and(|peer| peer.is_silent)
    }

    /// Returns the entry that must precede the `next` one, if the log lacks an unobserved store that can have a partner.
    pub(super) fn choose_unobserved(
        &self,
        reports: &BTreeMap<PublicKey, &Report>,
        next: Option<&Change>,
    ) -> Option<Change> {
        let (unobserved, membership) = (&self.log.as_ref()?.unobserved, self.history.get_membership());
        let missing = membership.iterate_members().map(|(relay, member)| (relay.key, member));
        let missing = Vec::from_iter(missing.filter(|(key, member)| self.is_store_missing(key, member)));
        let has_stopped = |key: &PublicKey, member: &Member| {
            reports.values().any(|report| report.stopped_stores.contains(&member.store))
                && !self.peers.get(key).is_some_and(|peer| peer.has_hidden_peer)
        };
        let is_changed = |key: &PublicKey| match next {
            Some(Change::Stores(stores)) => stores.iter().any(|(found, ..)| found == key),
            Some(Change::Roster(roster) | Change::SignedRoster(SignedRoster { roster, .. })) => {
                roster.find_relay(key).is_none()
            }
            _ => false,
        };
        // Such a store may have saved a post with any absent one, even during a cut that was too short to be noticed.
        let unaccounted = missing.iter().filter(|(key, member)| {
            let is_replaced = self
                .find_announcement(key)
                .filter(|_| is_changed(key) && member.store != StoreId::UNKNOWN)
                .filter(|found| found.position.store != member.store);
            is_replaced.is_some_and(|successor| {
                successor
                    .lost_adoption
                    .is_none_or(|lost| (lost.store, lost.state) != (member.store, AdoptionState::Observed))
            })
        });
        let unaccounted = Vec::from_iter(unaccounted);
        // An included relay may have been with it too, and not have timed out yet. The next checkpoint clears the others.
        let all_keys = membership.iterate_members().map(|(relay, _)| relay.key);
        let new_keys = Vec::from_iter(all_keys.filter(|key| !unobserved.contains(key)));
        if unaccounted.iter().any(|(_, member)| !member.is_included) && !new_keys.is_empty() {
            return Some(Change::Unobserved(new_keys));
        }
        let keys = missing.iter().filter(|(key, member)| {
            (!member.is_included || is_changed(key))
                && !unobserved.contains(key)
                && (!unaccounted.is_empty() || !has_stopped(key, member))
        });
        let keys = Vec::from_iter(keys.map(|(key, _)| *key));
        if missing.len() > 1 && !keys.is_empty() {
            return Some(Change::Unobserved(keys));
        }
        let mut returned =
            self.iterate_announcements().filter(|(key, found)| found.has_unrecorded_run && is_changed(key));
        returned.find(|(key, _)| unobserved.has_partner(key)).map(|(key, _)| Change::UnrecordedRun(key))
    }

    /// Lists the relays whose stores are missing, and may have the only copy of a save that does not count.
    pub fn list_unobserved_holders(&self) -> Vec<PublicKey> {
        let Some(log) = &self.log else { return Vec::new() };
        let (mut missing, mut is_up_to_date) = (Vec::new(), self.find_leader().is_some());
        for (relay, member) in self.history.get_membership().iterate_members() {
            if self.is_store_missing(&relay.key, member) {
                missing.push(relay.key);
                is_up_to_date &= !member.is_included && self.find_announcement(&relay.key).is_none();
            }
        }
        log.unobserved.list_irreplaceable_relays(&missing, is_up_to_date)
    }
}
