//! The scan of all tangles that follows a change of the fleet. It runs in slices, and one scan serves all the changes
//! and inventory requests that came before it, so its cost does not multiply when many relays start at once.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_sync::Readiness;

use super::Replication;
use super::state::PeerState;
use crate::context::Context;
use crate::limits::{BATCH_TANGLES, SCAN_INTERVAL_PER_REVIEW, SCAN_INTERVAL_PER_TANGLE};
use crate::mesh::Mesh;
use crate::placement::{RelayId, RelaySet};
use crate::status::RelayStatus;

#[derive(Default)]
pub(super) struct Scan {
    pub is_due: bool,
    is_anti_entropy_due: bool,
    earliest_start_time: Duration,
    running: Option<RunningScan>,
}

struct RunningScan {
    /// The tangles below this index are unvisited. The scan descends, so `swap_remove` cannot move one past it.
    cursor: usize,
    /// The inventory requests that the scan answers, by their numbers.
    inventories: BTreeMap<RelayId, u64>,
    is_anti_entropy: bool,
}

impl Scan {
    pub fn request_anti_entropy(&mut self) {
        (self.is_due, self.is_anti_entropy_due) = (true, true);
    }

    pub fn cancel_inventory(&mut self, relay: RelayId) {
        if let Some(running) = &mut self.running {
            running.inventories.remove(&relay);
        }
    }

    fn is_listing(&self, relay: RelayId) -> bool {
        self.running.as_ref().is_some_and(|running| running.inventories.contains_key(&relay))
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        if self.running.is_some() { Some(Duration::ZERO) } else { self.is_due.then_some(self.earliest_start_time) }
    }
}

impl Replication {
    pub(super) fn advance_scan(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        if self.scan.running.is_none() && self.scan.is_due && now >= self.scan.earliest_start_time {
            self.start_scan(context);
        }
        let Some(mut running) = self.scan.running.take() else { return };
        let mesh = &*context.mesh;
        let (end, mut offers) = (running.cursor.min(self.tangles.len()), Vec::new());
        running.cursor = end.saturating_sub(BATCH_TANGLES);
        for (tangle, state) in &mut self.tangles[running.cursor..end] {
            let targets = mesh.list_targets(&tangle.0, &mut state.homes);
            let homes = RelaySet::from_slice(mesh.get_homes(&tangle.0, &mut state.homes));
            let is_awaited = state.readiness != Readiness::Current;
            if is_awaited || !homes.contains(&RelayId::LOCAL) || !state.peers.is_empty() {
                if is_awaited { &mut self.due_reviews } else { &mut self.background_reviews }.insert(*tangle);
                self.scan.earliest_start_time += SCAN_INTERVAL_PER_REVIEW;
            }
            state.unconfirmed.retain(|relay| targets.contains(relay));
            for &relay in targets.iter().filter(|&&relay| relay != RelayId::LOCAL) {
                let is_inventory = running.inventories.contains_key(&relay);
                // A home that becomes a target asks for an inventory, but a substitute does not know that it is one.
                let is_new = !homes.contains(&relay) && !state.targets.contains(&relay);
                let is_compared = running.is_anti_entropy && state.get_channel(relay).is_none();
                if !(is_inventory || is_new || is_compared) || !state.has_posts {
                    continue;
                }
                if (is_inventory || is_new) && !state.unconfirmed.contains(&relay) {
                    state.unconfirmed.push(relay);
                }
                if !homes.contains(&relay) && (is_inventory || is_new) {
                    self.pacer.copies.push_back((relay, *tangle));
                } else if is_inventory {
                    self.peers[relay.to_index()].inventory.push_back(*tangle);
                } else if mesh.is_available(relay) {
                    offers.push((relay, *tangle));
                }
            }
            state.targets = targets;
        }
        offers.iter().for_each(|(relay, tangle)| self.queue_offer(context, *relay, tangle));
        let is_finished = running.cursor == 0;
        for (&relay, &number) in &running.inventories {
            let peer = &mut self.peers[relay.to_index()];
            if is_finished {
                peer.inventory_end = Some(number);
            }
            if is_finished || peer.inventory.len() >= BATCH_TANGLES {
                peer.offer_time = now;
                self.offer_recipients.insert(relay);
            }
        }
        self.scan.running = (!is_finished).then_some(running);
    }

    fn start_scan(&mut self, context: &Context) {
        let mut inventories = BTreeMap::new();
        for relay in context.mesh.list_other_relays() {
            let peer = &mut self.peers[relay.to_index()];
            // With another roster version the two would disagree on the homes. The older one is about to change.
            let request = peer.inventory_request.take_if(|(_, version)| *version == context.mesh.get_roster_version());
            if let Some((number, _)) = request {
                peer.inventory.clear();
                peer.inventory_end = None;
                inventories.insert(relay, number);
            }
        }
        let interval = SCAN_INTERVAL_PER_TANGLE * self.tangles.len() as u32;
        let running =
            RunningScan { cursor: self.tangles.len(), inventories, is_anti_entropy: self.scan.is_anti_entropy_due };
        self.scan =
            Scan { earliest_start_time: context.now.monotonic + interval, running: Some(running), ..Scan::default() };
    }

    /// Counts the tangles that lack copies. It visits all of them at once, so it uses only what the scan has cached.
    pub fn count_copies(&mut self, mesh: &Mesh, status: &mut RelayStatus) {
        let expected_count = mesh.get_expected_copy_count();
        let is_compared = |(index, peer): (u16, &PeerState)| {
            let relay = RelayId(index);
            let is_offered = peer.has_inventory && peer.inventory_request.is_none() && !self.scan.is_listing(relay);
            mesh.is_available(relay) && (relay == RelayId::LOCAL || is_offered)
        };
        let compared: Vec<bool> = (0..).zip(&self.peers).map(is_compared).collect();
        for (tangle, state) in &mut self.tangles {
            let is_behind = state.is_damaged || state.peers.iter().any(|peer| matches!(peer.offer, Some((_, true))));
            status.pending_repair_count += u64::from(is_behind);
            if !state.has_posts {
                continue;
            }
            // A tangle that is newer than the last scan went to its targets with its commits.
            if state.targets.is_empty() {
                state.targets = mesh.list_targets(&tangle.0, &mut state.homes);
            }
            status.substitute_count +=
                u64::from(!mesh.get_homes(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL));
            let mut holders = state.targets.iter().filter(|&&relay| {
                let is_complete =
                    if relay == RelayId::LOCAL { !is_behind } else { !state.unconfirmed.contains(&relay) };
                is_complete && compared.get(relay.to_index()) == Some(&true)
            });
            if holders.clone().count() < expected_count {
                status.under_replicated_count += 1;
                status.primary_under_replicated_count +=
                    u64::from(holders.next().is_none_or(|&first| first == RelayId::LOCAL));
            }
        }
    }
}
