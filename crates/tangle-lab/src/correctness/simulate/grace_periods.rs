//! The one exception to convergence: relays refuse a non-member's upload of a post whose key can no longer write,
//! unless the uploader is such a key, and either its grace period runs or the post is in the past of its final heads.
//! A live writer's post admits its past in any case. This module finds the grace periods that can have begun and ended.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{IdentityId, Kind, Post, PostId, PublicKey, TangleId};
use tangle_virtual::HostId;

use super::ledger::Entry;
use super::world::World;
use crate::correctness::reference::History;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum GracePeriod {
    /// A new grant and its revocation give the key a new period.
    OfKey { key: PublicKey, revocation: PostId },
    /// For all keys that the past of `revocation` lacks.
    Shared { revocation: PostId },
}

#[derive(Default)]
pub struct GracePeriods {
    /// The entries that each device has stored since it was last connected to a relay.
    offline_entries: BTreeMap<HostId, Vec<(TangleId, PostId)>>,
    /// The entries that each device had while it was connected to a relay.
    offered_entries: BTreeSet<(HostId, TangleId, PostId)>,
    /// The posts that their own device stored after a revocation that cancels them. They are beyond its final heads.
    late_posts: BTreeSet<PostId>,
    /// The revocations that each device has ever stored, by log. A rollback does not let its key name new final heads.
    stored_revocations: BTreeSet<(HostId, TangleId, PostId)>,
    /// The entries that all homes had before any revocation of their proofs existed.
    settled_entries: BTreeSet<(TangleId, PostId)>,
    expired: BTreeSet<(TangleId, GracePeriod)>,
}

impl World {
    pub fn record_stored_posts(&mut self, host: HostId, entries: &[Entry]) {
        if !self.machines[host.0].is_relay() {
            let is_late = |(tangle, post): &&Entry| {
                let is_stored = |revocation: &PostId| {
                    let is_new = entries.iter().any(|(_, other)| other.id() == *revocation);
                    !is_new
                        && [tangle, &post.identity()]
                            .iter()
                            .any(|log| self.grace_periods.stored_revocations.contains(&(host, **log, *revocation)))
                };
                self.is_signed_on(host, post) && self.list_concurrent_revocations(&post.id()).iter().any(is_stored)
            };
            let late_posts = Vec::from_iter(entries.iter().filter(is_late).map(|(_, post)| post.id()));
            self.grace_periods.late_posts.extend(late_posts);
            let revocations = entries.iter().filter(|(_, post)| post.kind().is_revocation());
            self.grace_periods.stored_revocations.extend(revocations.map(|(tangle, post)| (host, *tangle, post.id())));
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
            let entries = offline_entries.remove(&host).unwrap_or_default();
            offered_entries.extend(entries.into_iter().map(|(tangle, id)| (host, tangle, id)));
        }
    }

    pub fn record_settled_posts(&mut self, fleet_posts: &BTreeMap<TangleId, History>) {
        for (tangle, id) in fleet_posts.iter().flat_map(|(tangle, ids)| ids.iter().map(|id| (*tangle, *id))) {
            if self.list_concurrent_revocations(&id).is_empty() {
                self.grace_periods.settled_entries.insert((tangle, id));
            }
        }
    }

    /// Records that so much time passes that every grace period ends which an upload can have begun.
    pub fn expire_grace_periods(&mut self) {
        let may_need_old_posts = self.roster.roster.version > 1
            || self.machines.iter().any(|machine| machine.is_relay() && (machine.has_lost_posts || machine.is_absent));
        let offered = self.grace_periods.offered_entries.iter();
        let uploaded = offered.filter(|(_, tangle, id)| {
            (may_need_old_posts || !self.grace_periods.settled_entries.contains(&(*tangle, *id)))
                && !self.list_concurrent_revocations(id).is_empty()
        });
        let uploads = BTreeSet::from_iter(uploaded.map(|(host, tangle, _)| (*host, *tangle)));
        for (host, tangle) in uploads {
            let periods = self.list_grace_periods(host, &self.list_uploader_revocations(host, tangle));
            self.grace_periods.expired.extend(periods.into_iter().map(|period| (tangle, period)));
        }
    }

    fn get_uploader(&self, host: HostId) -> Option<(IdentityId, PublicKey)> {
        let machine = &self.machines[host.0];
        Some((self.people[machine.person?].identity, machine.secret_key.as_ref()?.public_key()))
    }

    /// Tells whether the key of the device on `host`, or an app key that it added, signed `post`.
    fn is_signed_on(&self, host: HostId, post: &Post) -> bool {
        let model = &self.ledger.model;
        let add_key = post.header().key_proof.filter(|_| model.is_signed_by_app(post));
        let signer = add_key.and_then(|id| model.get_valid_post(&id)).unwrap_or(post).header().key;
        self.get_uploader(host).is_some_and(|(_, key)| key == signer)
    }

    /// Lists the revocations that cancel a proof of the post `id`, and lack it in their pasts.
    fn list_concurrent_revocations(&self, id: &PostId) -> Vec<PostId> {
        let model = &self.ledger.model;
        let Some(post) = model.get_valid_post(id) else { return Vec::new() };
        let revocations = model.iterate_key_revocations(post).chain(model.iterate_role_revocations(post));
        revocations.filter(|revocation| !model.is_ancestor(id, revocation)).copied().collect()
    }

    /// Lists the revocations that cancel the key of the device on `host`, or a role of its person in `tangle`.
    fn list_uploader_revocations(&self, host: HostId, tangle: TangleId) -> Vec<PostId> {
        let uploader = self.get_uploader(host);
        uploader.map_or(Vec::new(), |(identity, key)| self.ledger.model.list_access_revocations(tangle, identity, key))
    }

    /// Lists the grace periods that the device on `host` can need after `revocations`.
    fn list_grace_periods(&self, host: HostId, revocations: &[PostId]) -> Vec<GracePeriod> {
        let Some((identity, key)) = self.get_uploader(host) else { return Vec::new() };
        let is_unknown = |revocation: &&PostId| !self.ledger.model.is_key_added_before(identity, key, revocation);
        let periods = revocations.iter().map(|&revocation| GracePeriod::OfKey { key, revocation });
        periods
            .chain(revocations.iter().filter(is_unknown).map(|&revocation| GracePeriod::Shared { revocation }))
            .collect()
    }

    /// Tells whether the relays, which have `fleet_ids` of `tangle`, may refuse the post `id` from the device on `host`:
    /// it is no member, and neither a grace period nor its final heads cover that post or a missing ancestor.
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
        let is_on_relay = |post: &Post| self.ledger.count_relay_holders(post.tangle(), post.id()) > 0;
        let mut key_history = model.list_control_posts();
        key_history.retain(|id| model.get_valid_post(id).is_some_and(is_on_relay) || fleet_ids.contains(id));
        let identity = self.people[person].identity;
        let is_member = model.is_key_live(identity, key.public_key(), &key_history)
            && (tangle == identity || model.has_live_role(tangle, identity, fleet_ids));
        if is_member {
            return false;
        }
        let list_at_relays = |revocations: Vec<PostId>| {
            Vec::from_iter(revocations.into_iter().filter(|revocation| key_history.contains(revocation)))
        };
        let uploader_revocations = list_at_relays(self.list_uploader_revocations(host, tangle));
        let missing_ids = Vec::from_iter(self.ledger.get_ids(host, &tangle).difference(fleet_ids));
        let is_own = |id: &PostId| model.get_valid_post(id).is_some_and(|post| self.is_signed_on(host, post));
        let final_posts = Vec::from_iter(
            missing_ids.iter().copied().filter(|id| is_own(id) && !self.grace_periods.late_posts.contains(id)),
        );
        let is_by_live_writer = |id: &&PostId| {
            model.get_valid_post(id).is_some_and(|post| post.tangle() == tangle && *post.kind() == Kind::Content)
                && self.list_concurrent_revocations(id).is_empty()
        };
        let live_posts = Vec::from_iter(missing_ids.iter().copied().filter(is_by_live_writer));
        let may_refuse = |missing: &PostId| {
            if live_posts.iter().any(|post| model.is_ancestor(missing, post)) {
                return false;
            }
            let revocations = list_at_relays(self.list_concurrent_revocations(missing));
            if revocations.is_empty() || uploader_revocations.is_empty() {
                return !revocations.is_empty();
            }
            // An own post under a new grant has the period of that grant's revocation.
            let periods =
                self.list_grace_periods(host, if is_own(missing) { &revocations } else { &uploader_revocations });
            let is_named = final_posts.iter().any(|own| *own == missing || model.is_ancestor(missing, own));
            // The shared period can have ended before the device named its heads.
            let mut periods =
                periods.into_iter().filter(|period| !is_named || matches!(period, GracePeriod::Shared { .. }));
            periods.any(|period| self.grace_periods.expired.contains(&(tangle, period)))
        };
        missing_ids.into_iter().any(|missing| (missing == id || model.is_ancestor(missing, id)) && may_refuse(missing))
    }
}
