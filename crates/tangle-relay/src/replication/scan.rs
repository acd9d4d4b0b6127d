//! The scan of the tangles that a change of the fleet concerns. It runs in slices, and one scan serves all the changes
//! and inventory requests that came before it, so its cost does not multiply when many relays start at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::TangleId;

use super::Replication;
use super::message::{InventoryRequest, OfferKind};
use super::schedule::RoundRobinSet;
use super::tangles::{LocalCopy, TangleTable};
use crate::context::Context;
use crate::limits::{
    BATCH_TANGLES, MAX_REPEATED_SCAN_DELAY, REPEATED_SCAN_BURST, REPEATED_SCAN_FACTOR,
    SCAN_INTERVAL_PER_RECONCILIATION, SCAN_INTERVAL_PER_TANGLE,
};
use crate::mesh::Mesh;
use crate::placement::{RelayId, RelaySet};

/// What a scan visits. Each scope includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    /// The tangles that devices wait for.
    Awaited,
    /// The tangles that depend on the changed relays.
    Dependents,
    /// The tangles that the last roster change has moved.
    Moved,
    All,
    /// It also offers each tangle to its targets.
    AntiEntropy,
}

#[derive(Default)]
pub(super) struct Scan {
    /// The scope of the next scan, if one is due.
    scope: Option<Scope>,
    changed_relays: BTreeSet<RelayId>,
    /// The relays with another view or store, and whether a change concerns the reads of all tangles.
    changed_voters: BTreeSet<RelayId>,
    affects_all_reads: bool,
    requests: BTreeMap<RelayId, InventoryRequest>,
    moved_tangles: Vec<TangleId>,
    earliest_start_time: Duration,
    /// When the reconciliations of the earlier scans are paid for.
    debt_time: Duration,
    running: Option<RunningScan>,
    /// The tangles whose waiting reads are evaluated again. Those are many during a partition, so that runs in slices too.
    pub retried_tangles: RoundRobinSet,
}

struct RunningScan {
    scope: Scope,
    unvisited_tangles: Vec<TangleId>,
    requests: BTreeMap<RelayId, InventoryRequest>,
}

impl InventoryRequest {
    /// Tells whether the sender needs only the tangles that the last roster change gave it.
    fn is_incremental(&self, mesh: &Mesh) -> bool {
        self.base_version.is_some() && self.base_version == mesh.get_previous_roster_version()
    }
}

impl Scan {
    pub fn request_scan(&mut self, scope: Scope) {
        self.scope = self.scope.max(Some(scope));
        self.affects_all_reads |= scope > Scope::Awaited;
    }

    /// Every relay announces every view, so this must not repeat all reads.
    pub fn add_changed_voter(&mut self, relay: RelayId) {
        self.changed_voters.insert(relay);
        self.scope = self.scope.max(Some(Scope::Dependents));
    }

    pub fn add_changed_relay(&mut self, relay: RelayId) {
        self.changed_relays.insert(relay);
        // A new epoch is rare, and devices wait for it.
        if relay == RelayId::LOCAL {
            self.earliest_start_time = Duration::ZERO;
        }
        self.request_scan(if relay == RelayId::LOCAL { Scope::All } else { Scope::Dependents });
    }

    pub fn set_moved_tangles(&mut self, tangles: Vec<TangleId>) {
        if self.scope < Some(Scope::Moved) {
            self.moved_tangles.clear();
        }
        self.moved_tangles.extend(tangles);
        self.earliest_start_time = Duration::ZERO;
        self.request_scan(Scope::Moved);
    }

    pub fn add_request(&mut self, relay: RelayId, request: InventoryRequest) {
        self.cancel_request(relay);
        self.requests.insert(relay, request);
        self.request_scan(Scope::Dependents);
    }

    pub fn cancel_request(&mut self, relay: RelayId) {
        self.requests.remove(&relay);
        if let Some(running) = &mut self.running {
            running.requests.remove(&relay);
        }
    }

    /// Tells whether `relay` has asked for an inventory whose tangles are not all known yet.
    pub fn has_request(&self, relay: RelayId) -> bool {
        self.requests.contains_key(&relay)
            || self.running.as_ref().is_some_and(|scan| scan.requests.contains_key(&relay))
    }

    /// Tells whether each stored tangle is indexed by its homes under the present roster.
    pub fn is_index_complete(&self) -> bool {
        self.scope.max(self.running.as_ref().map(|scan| scan.scope)).is_none_or(|scope| scope < Scope::Moved)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        if self.running.is_some() || !self.retried_tangles.is_empty() {
            Some(Duration::ZERO)
        } else {
            self.scope.map(|_| self.earliest_start_time)
        }
    }
}

impl Replication {
    pub(super) fn advance_scan(&mut self, context: &mut Context, batch_size: usize) {
        let now = context.now.monotonic;
        if self.scan.running.is_none()
            && let Some(scope) = self.scan.scope.take_if(|_| now >= self.scan.earliest_start_time)
        {
            self.start_scan(context, scope);
        }
        let Some(mut running) = self.scan.running.take() else { return };
        let remaining_count = running.unvisited_tangles.len().saturating_sub(batch_size);
        for tangle in running.unvisited_tangles.split_off(remaining_count) {
            context.counters.scanned_tangle_count += 1;
            self.visit_tangle(context, &running, &tangle);
        }
        for (&relay, request) in &running.requests {
            let queue = self.outbox.get_offer_queue(relay, now);
            queue.inventory_end = (remaining_count == 0).then_some(request.number);
            if remaining_count == 0 || queue.inventory.len() >= BATCH_TANGLES {
                queue.send_time = now;
            }
            if remaining_count == 0 {
                self.peers[relay.to_index()].queued_inventory_version = Some(request.roster_version);
                self.listings.due_relays.insert(relay);
            }
        }
        self.scan.running = (remaining_count > 0).then_some(running);
    }

    fn start_scan(&mut self, context: &mut Context, scope: Scope) {
        let scan = &mut self.scan;
        // With another roster version the two would disagree on the homes. The older one is about to change.
        let version = context.mesh.get_roster_version();
        let requests: BTreeMap<_, _> =
            scan.requests.extract_if(.., |_, found| found.roster_version == version).collect();
        let mut changed_relays = std::mem::take(&mut scan.changed_relays);
        let (gaining_relays, other_relays): (Vec<_>, Vec<_>) =
            requests.keys().partition(|relay| requests[relay].is_incremental(context.mesh));
        changed_relays.extend(other_relays);
        let unvisited_tangles = match scope {
            Scope::Awaited => Vec::new(),
            Scope::Dependents | Scope::Moved => {
                let any_relay = (!changed_relays.is_empty()).then_some(TangleTable::ANY_RELAY);
                let mut tangles = self.tangles.list_dependents(changed_relays.into_iter().chain(any_relay));
                let is_requested = |tangle: &&TangleId| {
                    let mut gained =
                        self.tangles.find_state(tangle).into_iter().flat_map(|state| state.homes.iterate_new_homes());
                    scope == Scope::Moved || gained.any(|home| gaining_relays.binary_search(&home).is_ok())
                };
                if scope == Scope::Moved || !gaining_relays.is_empty() {
                    tangles.extend(scan.moved_tangles.iter().filter(is_requested));
                    tangles.sort_unstable();
                    tangles.dedup();
                }
                tangles
            }
            Scope::All | Scope::AntiEntropy => self.tangles.list_tangles(),
        };
        let mut read_tangles = if scope == Scope::Awaited { Vec::new() } else { self.reads.list_tangles() };
        let changed_voters = std::mem::take(&mut scan.changed_voters);
        if !std::mem::take(&mut scan.affects_all_reads) {
            read_tangles.retain(|tangle| {
                let homes = self.tangles.list_homes(context.mesh, tangle);
                context
                    .mesh
                    .list_acting_with_homes(&tangle.0, &homes)
                    .iter()
                    .any(|relay| changed_voters.contains(relay))
            });
        }
        let awaited_count = self.schedule.mark_awaited_due() + read_tangles.len();
        let (now, interval) = (context.now.monotonic, SCAN_INTERVAL_PER_RECONCILIATION * awaited_count as u32);
        scan.earliest_start_time = now + SCAN_INTERVAL_PER_TANGLE * unvisited_tangles.len() as u32 + interval;
        // Every relay's announcement and listing of every view asks for a scan.
        if self.pacer.is_pacing() {
            let max_debt_time = now + REPEATED_SCAN_BURST + MAX_REPEATED_SCAN_DELAY;
            scan.debt_time = (scan.debt_time.max(now) + REPEATED_SCAN_FACTOR * interval).min(max_debt_time);
            scan.earliest_start_time = scan.earliest_start_time.max(scan.debt_time.saturating_sub(REPEATED_SCAN_BURST));
        }
        scan.running = Some(RunningScan { scope, unvisited_tangles, requests });
        scan.retried_tangles.add_tangles(read_tangles);
    }

    fn visit_tangle(&mut self, context: &Context, scan: &RunningScan, tangle: &TangleId) {
        self.update_targets(context, tangle);
        if scan.scope >= Scope::Moved && self.tangles.find_state(tangle).is_some() {
            self.is_syncing(context.mesh, tangle);
        }
        let Some(state) = self.tangles.find_state_mut(tangle) else { return };
        let homes = RelaySet::from_slice(context.mesh.get_homes(&tangle.0, &mut state.homes));
        if let LocalCopy::RetainedFor(home) = state.copy
            && (scan.scope >= Scope::Moved || !context.mesh.is_available(home) || scan.requests.contains_key(&home))
        {
            state.copy = LocalCopy::Stored;
        }
        if !homes.contains(&RelayId::LOCAL) || !state.peers.is_empty() {
            self.schedule.mark_due_in_background(tangle);
        }
        if state.copy == LocalCopy::Empty {
            return;
        }
        let substitutes = state.targets.relays.iter().filter(|relay| !homes.contains(relay));
        let relays: RelaySet = homes.iter().chain(substitutes).copied().filter(|&id| id != RelayId::LOCAL).collect();
        for relay in relays {
            let (request, is_home) = (scan.requests.get(&relay), homes.contains(&relay));
            let kind = state.targets.reason.filter(|_| !is_home).map_or(OfferKind::Update, OfferKind::Copy);
            let is_known = |request: &InventoryRequest| {
                request.is_incremental(context.mesh)
                    && is_home
                    && state.homes.iterate_new_homes().all(|home| home != relay)
            };
            if request.is_some_and(|request| !is_known(request)) {
                state.mark_unconfirmed(relay);
                match is_home {
                    true => self.outbox.get_offer_queue(relay, context.now.monotonic).inventory.push_back(*tangle),
                    false => self.outbox.queue_offer(context, relay, tangle, kind),
                }
            } else if scan.scope == Scope::AntiEntropy && state.get_channel(relay).is_none() {
                self.outbox.queue_offer(context, relay, tangle, kind);
            }
        }
    }
}
