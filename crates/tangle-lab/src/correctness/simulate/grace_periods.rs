//! The one exception to convergence: relays refuse a non-member's upload of a post whose key can no longer write, once
//! that key's grace period has ended. This module finds the grace periods that can have begun and ended.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Post, PostId, PublicKey, TangleId};
use tangle_virtual::HostId;

use super::ledger::Entry;
use super::world::World;
use crate::correctness::reference::History;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum GracePeriod {
    /// A new grant and its revocation give the key a new period.
    OfKey { key: PublicKey, revocation: PostId },
    /// For all keys that the past of their revocation lacks.
    Shared,
}

#[derive(Default)]
pub struct GracePeriods {
    /// The entries that each device has stored since it was last connected to a relay.
    offline_entries: BTreeMap<HostId, Vec<(TangleId, PostId)>>,
    /// The entries that some device had while it was connected to a relay.
    offered_entries: BTreeSet<(TangleId, PostId)>,
    /// The entries that all homes had before any revocation of their proofs existed.
    settled_entries: BTreeSet<(TangleId, PostId)>,
    expired: BTreeSet<(TangleId, GracePeriod)>,
}

impl World {
    pub fn record_stored_posts(&mut self, host: HostId, entries: &[Entry]) {
        if !self.machines[host.0].is_relay() {
            let entries = entries.iter().map(|(tangle, post)| (*tangle, post.id()));
            self.grace_periods.offline_entries.entry(host).or_default().extend(entries);
        }
    }

    pub fn record_offered_posts(&mut self, host: HostId) {
        let mut relays = self.machines.iter().filter(|machine| machine.is_relay());
        let GracePeriods { offline_entries, offered_entries, .. } = &mut self.grace_periods;
        if offline_entries.contains_key(&host)
            && relays.any(|relay| self.network.get_connection_start(host, &relay.address).is_some())
        {
            offered_entries.extend(offline_entries.remove(&host).unwrap_or_default());
        }
    }

    pub fn record_settled_posts(&mut self, fleet_posts: &BTreeMap<TangleId, History>) {
        for (tangle, id) in fleet_posts.iter().flat_map(|(tangle, ids)| ids.iter().map(|id| (*tangle, *id))) {
            if self.list_grace_periods(&id).is_empty() {
                self.grace_periods.settled_entries.insert((tangle, id));
            }
        }
    }

    /// Records that so much time passes that every grace period ends which an upload can have begun.
    pub fn expire_grace_periods(&mut self) {
        let may_need_old_posts = self.roster.roster.version > 1
            || self.machines.iter().any(|machine| machine.is_relay() && (machine.has_lost_posts || machine.is_absent));
        let offered = self.grace_periods.offered_entries.iter();
        let uploaded =
            offered.filter(|entry| may_need_old_posts || !self.grace_periods.settled_entries.contains(entry));
        let periods =
            uploaded.flat_map(|(tangle, id)| self.list_grace_periods(id).into_iter().map(|period| (*tangle, period)));
        let periods: Vec<_> = periods.collect();
        self.grace_periods.expired.extend(periods);
    }

    /// Lists the grace periods that an upload of the post `id` can need.
    fn list_grace_periods(&self, id: &PostId) -> Vec<GracePeriod> {
        let (model, mut periods) = (&self.ledger.model, Vec::new());
        let Some(post) = model.get_valid_post(id) else { return periods };
        let revocations = model.iterate_key_revocations(post).chain(model.iterate_role_revocations(post));
        for revocation in revocations.filter(|revocation| !model.is_ancestor(id, revocation)) {
            periods.push(GracePeriod::OfKey { key: post.header().key, revocation: *revocation });
            if post.header().key_proof.is_some_and(|proof| !model.is_ancestor(&proof, revocation)) {
                periods.push(GracePeriod::Shared);
            }
        }
        periods
    }

    /// Tells whether the relays, which have `fleet_ids` of `tangle`, may refuse the post `id` from the device on `host`:
    /// it is no member, and the grace period of that post or of a missing ancestor has ended.
    pub fn may_refuse_upload(&self, host: HostId, tangle: TangleId, id: &PostId, fleet_ids: &History) -> bool {
        let (machine, model) = (&self.machines[host.0], &self.ledger.model);
        let (Some(person), Some(key)) = (machine.person, &machine.secret_key) else { return false };
        // An identity post enters a feed only with a post that has it in its past.
        if model.get_valid_post(id).is_some_and(|post| post.tangle() != tangle) {
            let is_carrier = |other: &&PostId| {
                model.get_valid_post(other).is_some_and(|post| post.tangle() == tangle) && model.is_ancestor(id, other)
            };
            let mut carriers = self.ledger.get_ids(host, &tangle).iter().filter(is_carrier).peekable();
            return carriers.peek().is_some()
                && carriers.all(|post| self.may_refuse_upload(host, tangle, post, fleet_ids));
        }
        let is_expired = |missing: &PostId| {
            let mut periods = self.list_grace_periods(missing).into_iter();
            (missing == id || model.is_ancestor(missing, id))
                && periods.any(|period| self.grace_periods.expired.contains(&(tangle, period)))
        };
        if self.grace_periods.expired.is_empty()
            || !self.ledger.get_ids(host, &tangle).difference(fleet_ids).any(is_expired)
        {
            return false;
        }
        let is_on_relay = |post: &Post| self.ledger.count_relay_holders(post.tangle(), post.id()) > 0;
        let mut key_history = model.list_control_posts();
        key_history.retain(|id| model.get_valid_post(id).is_some_and(is_on_relay) || fleet_ids.contains(id));
        let identity = self.people[person].identity;
        let is_member = model.is_key_live(identity, key.public_key(), &key_history)
            && (tangle == identity || model.has_live_role(tangle, identity, fleet_ids));
        !is_member
    }
}
