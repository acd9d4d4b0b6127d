//! An absence as an ordinary fault: other faults follow before any relay has noticed it, and so do disk losses and roster
//! changes.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tangle_core::{PublicKey, RelayInfo, Roster, TangleId};
use tangle_relay::{RelayNode, StoreId, list_homes};
use tangle_virtual::HostId;

use super::Workload;
use super::absent_relays::stop_relay_permanently;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "sudden-absence",
    probability: 0.05,
    faults: &[(30, stop_relay)],
    set_up: |world| {
        world.state.sudden_absence.is_enabled = true;
        Ok(())
    },
    after_commit: |world, host, _| {
        observe_fleet_log(world, host);
        Ok(())
    },
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    pub is_enabled: bool,
    /// The relays that were removed since the last convergence of all relays.
    pub removed_relays: Vec<(HostId, RelayInfo)>,
    /// The relays that have every post that they ever saved, and know that.
    pub intact_hosts: BTreeSet<HostId>,
    /// The stores that were lost since a checkpoint without the absent relay and without a gap, if there was one.
    later_loss_count: Option<usize>,
    /// The excluded relays of each view since the last convergence of all relays. Substitutes have acted for them.
    pub exclusions: BTreeSet<BTreeSet<PublicKey>>,
    /// The store that each relay had at its last commit.
    stores: BTreeMap<HostId, StoreId>,
}

fn stop_relay(world: &mut World) -> Result<()> {
    if world.count_absent_relays() > 0 || world.count_remaining_losses() == 0 {
        return Ok(());
    }
    // A device that never connected may know no other relay that is still in the roster.
    let kept_address = world.ticket.addresses[0].clone();
    let host = world.choose_host(|machine, network| machine.is_awake_relay(network) && machine.address != kept_address);
    world.record_intact_relays();
    world.state.sudden_absence.later_loss_count = None;
    host.into_iter().for_each(|host| stop_relay_permanently(world, host));
    Ok(())
}

fn observe_fleet_log(world: &mut World, host: HostId) {
    if !world.machines[host.0].is_relay() {
        return;
    }
    let (log, state) = (world.network.get_node::<RelayNode>(host).get_fleet_log(), &mut world.state.sudden_absence);
    let excluded = log.get_history().get_membership().iterate_members().filter(|(_, member)| !member.is_included);
    state.exclusions.insert(excluded.map(|(relay, _)| relay.key).collect());
    let is_replaced = state.stores.insert(host, log.get_store()).is_some_and(|store| store != log.get_store());
    // A false report of a rollback can come at any time in its round.
    if is_replaced && !world.list_dishonest_relays().is_empty() {
        world.record_store_loss(host);
    }
}

impl World {
    /// Tells whether the workload runs. Its check infers past homes from the present weights.
    pub fn needs_constant_weights(&self) -> bool {
        self.state.sudden_absence.is_enabled
    }

    pub fn has_sudden_absence(&self) -> bool {
        self.state.sudden_absence.is_enabled && self.count_absent_relays() > 0
    }

    /// Tells whether relays are absent by `absent-relays` alone, which allows no disk loss or roster change in a round.
    pub fn has_settled_absence(&self) -> bool {
        !self.state.sudden_absence.is_enabled && self.count_absent_relays() > 0
    }

    /// Adds the relays that report a complete store to `intact_hosts`, unless a fault of this round may be undetected.
    pub fn record_intact_relays(&mut self) {
        if !self.state.sudden_absence.is_enabled || self.round.loss_count > 0 {
            return;
        }
        for host in self.list_hosts(Machine::is_awake_relay) {
            if self.network.get_node::<RelayNode>(host).get_status().is_store_complete {
                self.state.sudden_absence.intact_hosts.insert(host);
            }
        }
    }

    /// Follows a fault in which the relay on `host` may have lost posts.
    pub fn record_store_loss(&mut self, host: HostId) {
        if self.has_sudden_absence() && self.machines[host.0].is_relay() {
            self.observe_checkpoint();
            self.state.sudden_absence.later_loss_count.iter_mut().for_each(|count| *count += 1);
        }
        self.state.sudden_absence.intact_hosts.remove(&host);
    }

    fn observe_checkpoint(&mut self) {
        let absent = self.machines.iter().filter(|machine| machine.is_absent);
        let absent_keys = Vec::from_iter(absent.map(|machine| machine.get_relay_info().key));
        let hosts = self.list_hosts(Machine::is_awake_relay);
        let get_store = |&host: &HostId| {
            (
                self.machines[host.0].get_relay_info().key,
                self.network.get_node::<RelayNode>(host).get_fleet_log().get_store(),
            )
        };
        let stores = Vec::from_iter(hosts.iter().map(get_store));
        for host in hosts {
            let history = self.network.get_node::<RelayNode>(host).get_fleet_log().get_history();
            // The absent relay may have been excluded earlier, so the checkpoint can precede the loss of a store.
            let is_replaced = |(key, store): &(PublicKey, StoreId)| {
                history
                    .get_membership()
                    .find_member(key)
                    .is_some_and(|member| member.is_included && member.store != *store)
            };
            if stores.iter().any(is_replaced) {
                continue;
            }
            let is_excluded = |key| history.get_membership().find_member(key).is_none_or(|member| !member.is_included);
            if history.count_pending_memberships() + history.count_gaps() == 0 && absent_keys.iter().all(is_excluded) {
                self.state.sudden_absence.later_loss_count.get_or_insert(0);
            }
        }
    }

    /// Tells whether an absent home of `tangle` may have saved a post together with a home that is not intact.
    /// Otherwise each pair of savers has an intact, reachable member, and the tangle must become current.
    ///
    /// No relay knows every earlier roster, so a pair counts if it is selected among itself and the intact relays in service that
    /// one view has included.
    fn may_hide_saved_post(&self, tangle: &TangleId) -> bool {
        let state = &self.state.sudden_absence;
        let find_machine = |relay: &RelayInfo| self.machines.iter().find(|machine| machine.address == relay.address);
        let listed =
            self.roster.roster.relays.iter().filter_map(|relay| Some((find_machine(relay)?.host, relay.clone())));
        let (absent, others): (Vec<_>, Vec<_>) =
            listed.chain(state.removed_relays.clone()).partition(|(host, _)| self.machines[host.0].is_absent);
        let (intact, incomplete): (Vec<_>, Vec<_>) =
            others.iter().partition(|(host, _)| state.intact_hosts.contains(host));
        let are_homes = |pair: [&RelayInfo; 2]| {
            let mut relays = Vec::from(pair.map(|relay| RelayInfo { is_draining: false, ..relay.clone() }));
            relays.extend(intact.iter().map(|(_, relay)| relay.clone()));
            state.exclusions.iter().chain([&BTreeSet::new()]).any(|excluded| {
                let included = relays.iter().filter(|relay| !excluded.contains(&relay.key)).cloned().collect();
                let homes = list_homes(&Roster::new(1, included), tangle.as_bytes());
                pair.iter().all(|relay| homes.contains(&relay.key))
            })
        };
        absent.iter().any(|(_, first)| incomplete.iter().any(|(_, second)| are_homes([first, second])))
    }

    /// Requires that each of `stale_tangles` needs the absent relay, and that `tangle network status` says so.
    pub fn check_absence_stall(&mut self, stale_tangles: &BTreeSet<(HostId, TangleId)>) -> Result<()> {
        for (host, tangle) in stale_tangles {
            ensure!(
                self.may_hide_saved_post(tangle),
                "{}: tangle {tangle} is not current, although every partner of the absent relay is intact",
                self.machines[host.0].address
            );
        }
        let status = self.query_network_status();
        // After that checkpoint, only the loss of two further stores or of the log's quorum may block a tangle.
        self.observe_checkpoint();
        let loss_count = self.state.sudden_absence.later_loss_count;
        ensure!(
            loss_count.is_none_or(|count| count >= if status.has_leader() { 2 } else { 1 }),
            "a tangle is not current, although only {loss_count:?} stores were lost after the absence's checkpoint"
        );
        ensure!(
            status.has_irreplaceable_relay() || status.may_have_unreachable_tangles,
            "a tangle is not current, and the network status does not name the absent relay as the cause"
        );
        Ok(())
    }

    pub fn start_absent_relays(&mut self) -> Result<()> {
        for host in self.list_hosts(|machine, _| machine.is_absent) {
            self.record_action("start_absent_relay", host, ());
            self.machines[host.0].is_absent = false;
            self.start_machine(host)?;
        }
        Ok(())
    }
}
