//! The stores that this one has copied, which the rule needs to call it complete.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tangle_core::TangleId;
use tangle_fleet::{Intervals, LogId, SourceCopy, StoreId};
use tangle_store::Store;

use super::Replication;
use super::message::OfferKind;
use super::tangles::Replica;
use crate::context::Context;
use crate::mesh::Mesh;
use crate::placement::RelayId;
use crate::values::{read_value, write_value};

/// The value is [`CopiedSources`], and then a marker for the complete views.
const SOURCES_KEY: &[u8] = b"relay/copied_sources";

/// The end of a listing: its sender's store has offered all that it had after it adopted `view`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Listing {
    pub log: Option<LogId>,
    pub store: StoreId,
    pub view: u64,
    pub roster_version: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct SourceRecord {
    /// The view and the roster version of the last listing whose tangles with this relay as a home are here.
    home_view: u64,
    roster_version: u64,
    /// The view of the last listing whose other tangles are here too. Their copies are paced.
    full_view: Option<u64>,
}

/// The listings that were fetched with their content. They outlast their sources, and restarts.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct CopiedSources {
    /// The log of the views, and the local store.
    owner: Option<(Option<LogId>, StoreId)>,
    records: BTreeMap<StoreId, SourceRecord>,
    #[serde(skip)]
    has_changed: bool,
}

impl CopiedSources {
    pub fn load(store: &Store) -> Self {
        read_value(store, SOURCES_KEY).unwrap_or_default()
    }

    /// Tells whether the last release that saved the sources has kept the complete views up to date. 5e1c89f8 does not,
    /// and drops a copy only after it has saved the listings of another membership.
    pub fn has_complete_view_marker(store: &Store) -> bool {
        read_value::<(Self, bool)>(store, SOURCES_KEY).is_some()
    }

    /// Runs once a tick. The records follow the commits of their posts, and may lag.
    pub fn save_records(&mut self, store: &mut Store) {
        if std::mem::take(&mut self.has_changed) {
            write_value(store, SOURCES_KEY, &(&*self, true));
        }
    }

    fn is_valid(&self, mesh: &Mesh) -> bool {
        self.owner == Some((mesh.fleet.get_log_id(), mesh.fleet.get_store()))
    }

    /// Returns the first view of the present membership, if the store has adopted it and copied all included stores in
    /// it, and the excluded stores that it has copied too.
    pub fn find_synced_view(&self, mesh: &Mesh) -> Option<(u64, Vec<StoreId>)> {
        let (history, local) = (mesh.fleet.get_history(), mesh.fleet.get_store());
        let views = history.get_membership().get_first_view()..=mesh.fleet.get_adopted_view()?;
        let get_view = |store| self.records.get(&store)?.full_view;
        let is_copied = |&store: &StoreId| store == local || get_view(store).is_some_and(|view| views.contains(&view));
        let is_synced = history.get_membership().iterate_included_stores().all(|store| is_copied(&store));
        let list_sources = || history.list_awaited_stores().into_iter().filter(is_copied).collect();
        (is_synced && self.is_valid(mesh) && !views.is_empty()).then(|| (*views.start(), list_sources()))
    }
}

impl Replication {
    /// Takes the end of a listing. The sender repeats no earlier offer to a home, so the open ones become part of it.
    pub(super) fn handle_listing_end(&mut self, context: &Context, relay: RelayId, listing: Listing) {
        let peer = &mut self.peers[relay.to_index()];
        if !peer.has_inventory
            || listing.roster_version != context.mesh.get_roster_version()
            || !self.damaged_tangles.is_empty()
        {
            return;
        }
        (peer.listing, peer.resolved_listing, self.epoch.is_progress_stale) = (Some(listing), None, true);
        self.completeness.repeat_all_checks();
        for tangle in Vec::from_iter(peer.content_tangles.difference(&peer.inventory_content_tangles).copied()) {
            let state = self.tangles.get_or_add_state(&tangle);
            let is_home = context.mesh.get_homes(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL);
            let replica = state.get_or_add_replica(relay);
            if let Some(content) = replica.content.as_mut().filter(|content| is_home && content.is_offered) {
                content.kind = OfferKind::Inventory;
                peer.inventory_content_tangles.insert(tangle);
                replica.offer.iter_mut().for_each(|offer| offer.kind = OfferKind::Inventory);
                peer.inventory_tangles.extend(replica.offer.is_some().then_some(tangle));
            }
        }
    }

    /// Records the listings whose tangles have arrived.
    pub(super) fn update_sources(&mut self, context: &Context) {
        let (mesh, history) = (&*context.mesh, context.mesh.fleet.get_history());
        if !self.sources.is_valid(mesh) {
            let owner = Some((mesh.fleet.get_log_id(), mesh.fleet.get_store()));
            self.sources = CopiedSources { owner, ..CopiedSources::default() };
            self.peers.iter_mut().for_each(|peer| peer.resolved_listing = None);
        }
        for relay in mesh.list_peers() {
            let Some(listing) = self.find_listing(mesh, relay) else { continue };
            let resolved_listing = Some((listing, history.get_membership().get_first_view()));
            // A substitute may have thousands of open offers, and this runs for each relay's listing.
            if self.peers[relay.to_index()].resolved_listing != resolved_listing {
                let is_checked = self.discard_obsolete_offers(mesh, relay, listing.view);
                let peer = &mut self.peers[relay.to_index()];
                let is_home = |tangle| self.tangles.list_homes(mesh, tangle).contains(&RelayId::LOCAL);
                if peer.inventory_content_tangles.iter().any(is_home) {
                    continue;
                }
                peer.resolved_listing = resolved_listing.filter(|_| is_checked);
            }
            let pending = &self.peers[relay.to_index()].inventory_content_tangles;
            let previous = self.sources.records.get(&listing.store).copied();
            let full_view =
                if pending.is_empty() { Some(listing.view) } else { previous.and_then(|found| found.full_view) };
            let record = SourceRecord { home_view: listing.view, roster_version: listing.roster_version, full_view };
            self.sources.has_changed |= self.sources.records.insert(listing.store, record) != Some(record);
        }
        if self.sources.records.len() > mesh.get_relay_count() {
            let stores = history.list_stores();
            self.sources.records.retain(|store, _| stores.contains(store));
        }
    }

    pub(super) fn find_listing(&self, mesh: &Mesh, relay: RelayId) -> Option<Listing> {
        let listing = self.peers.get(relay.to_index())?.listing?;
        ((listing.log, listing.roster_version) == (mesh.fleet.get_log_id(), mesh.get_roster_version()))
            .then_some(listing)
    }

    /// Ends the copies from `relay` that only earlier memberships called for, once its listing of `view` is of the present one.
    /// Returns false if that listing may still need this check under the present membership.
    fn discard_obsolete_offers(&mut self, mesh: &Mesh, relay: RelayId, view: u64) -> bool {
        let (history, position) = (mesh.fleet.get_history(), mesh.fleet.find_position(&mesh.get_key(relay)));
        if view < history.get_membership().get_first_view() {
            return true;
        }
        if position.is_none_or(|found| found.view > history.get_view()) {
            return false;
        }
        let mut obsolete = Vec::new();
        for tangle in &self.peers[relay.to_index()].inventory_content_tangles {
            let homes = mesh.get_homes(&tangle.0, &mut self.tangles.get_or_add_state(tangle).homes);
            // A refill has many tangles, and leaves the others for its end.
            if homes.contains(&RelayId::LOCAL) {
                break;
            }
            obsolete
                .extend((!mesh.list_acting_substitutes(&tangle.0, homes).contains(&RelayId::LOCAL)).then_some(*tangle));
        }
        obsolete.iter().for_each(|tangle| self.discard_offer(relay, tangle, |kind| kind == OfferKind::Inventory));
        if !obsolete.is_empty() {
            self.outbox.get_batch(relay).discards.extend(obsolete);
        }
        true
    }

    /// A listing's offer to a target stands for that of its copy too, which must then be repeated.
    pub(super) fn handle_discards(&mut self, context: &Context, relay: RelayId, tangles: &[TangleId]) {
        for tangle in tangles {
            if self.tangles.find_state(tangle).is_some_and(|state| state.unconfirmed.contains(&relay)) {
                self.offer_update(context, relay, tangle);
            }
        }
    }

    /// Lists the sources of `intervals` of which this store has the posts of `tangle`, and its own complete view.
    pub(super) fn list_copies(&self, mesh: &Mesh, tangle: &TangleId, intervals: &Intervals) -> Vec<SourceCopy> {
        let (state, local) = (self.tangles.find_state(tangle), mesh.fleet.get_store());
        // A home deletes no copy, and gets listings also while it is excluded.
        let is_home = mesh.list_homes(&tangle.0, state.map(|state| &state.homes)).contains(&RelayId::LOCAL);
        let ((keys, stores), mut copies) = (intervals.list_sources(), Vec::new());
        let records = stores.iter().filter_map(|store| self.sources.records.get_key_value(store));
        for (&store, record) in records.filter(|_| self.sources.is_valid(mesh)) {
            let view = match is_home && record.roster_version == mesh.get_roster_version() {
                true => Some(record.home_view),
                false => record.full_view.filter(|&view| intervals.has_acted(local, view)),
            };
            copies.extend(view.map(|view| SourceCopy { store, view, complete_view: None }));
        }
        // Before a whole listing has arrived, it counts for each tangle whose posts have.
        for relay in keys.iter().filter_map(|key| mesh.find_listed_relay(key)) {
            let has_offer = state.and_then(|state| state.find_replica(relay)).is_some_and(Replica::has_inventory_offer);
            let listing = self.find_listing(mesh, relay).filter(|_| !has_offer);
            let listing = listing.filter(|listing| is_home || intervals.has_acted(local, listing.view));
            copies.extend(listing.map(|Listing { store, view, .. }| SourceCopy { store, view, complete_view: None }));
        }
        let complete_view = self.complete_views.find_view(mesh, tangle);
        copies.extend(complete_view.map(|_| SourceCopy { store: local, view: 0, complete_view }));
        copies
    }
}
