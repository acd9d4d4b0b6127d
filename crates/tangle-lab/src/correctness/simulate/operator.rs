//! The operator's roster changes, and the conditions for which the commands wait.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::{KeyChange, OperatorKeys, RelayInfo, Roster, SecretKey, SignedRoster};
use tangle_relay::RelayNode;
use tangle_relay::operator::{NetworkStatus, RelayReport};
use tangle_store::MemoryDisk;
use tangle_sync::Io;
use tangle_virtual::{HostId, Stop};

use super::machine::Machine;
use super::world::World;

const MAX_RELAY_COUNT: usize = 8;
const MIN_RELAY_COUNT: usize = 3;
const WEIGHTS: [u32; 5] = [1, 200, 1000, 4000, 50_000];
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(1);
pub const HANDOFF_TIMEOUT: Duration = Duration::from_secs(20);

impl World {
    pub fn add_relay(&mut self) -> Result<()> {
        let extra_count: usize = self.workloads.iter().map(|workload| workload.extra_relay_count).sum();
        if self.roster.roster.relays.len() >= MAX_RELAY_COUNT + extra_count || self.has_settled_absence() {
            return Ok(());
        }
        let machine = Machine::create_relay(&mut self.network, self.machines.len(), &mut self.rng);
        let (host, relay) = (machine.host, machine.get_relay_info());
        self.machines.push(machine);
        self.change_roster(|roster| roster.relays.push(relay))?;
        self.machines[host.0].configured_roster = Some(self.roster.clone());
        self.record_action("add_relay", host, ());
        self.start_machine(host)
    }

    pub fn set_relay_weight(&mut self) -> Result<()> {
        if self.has_settled_absence() || self.needs_constant_weights() {
            return Ok(());
        }
        let index = self.rng.random_range(0..self.roster.roster.relays.len());
        let weight = WEIGHTS[self.rng.random_range(0..WEIGHTS.len())];
        self.record_action("set_weight", HostId(0), (index, weight));
        self.change_roster(|roster| roster.relays[index].weight = weight)
    }

    /// The command needs a majority.
    pub fn replace_operator_key(&mut self) -> Result<()> {
        if !self.can_change_roster() {
            return Ok(());
        }
        self.record_action("replace_operator_key", HostId(0), ());
        let previous_key = std::mem::replace(&mut self.operator_key, SecretKey::generate(&mut self.rng));
        let keys = OperatorKeys { operator_key: self.operator_key.public_key(), backup_key: None };
        self.change_roster(|roster| {
            let changes = &mut roster.extension.get_or_insert_default().key_changes;
            changes.push(KeyChange::sign(changes, keys, &previous_key));
        })?;
        if !self.can_change_roster() {
            return Ok(());
        }
        self.change_roster(|roster| roster.version = roster.get_version_range().start)
    }

    /// The first step of removing a relay. `remove_drained_relays` is the second.
    pub fn drain_relay(&mut self) -> Result<()> {
        let relays = &self.roster.roster.relays;
        let candidates: Vec<_> = relays.iter().filter(|relay| !relay.is_draining).collect();
        let address = candidates.choose(&mut self.rng).map(|relay| relay.address.clone());
        address.map_or(Ok(()), |address| self.drain_address(&address))
    }

    pub fn drain_address(&mut self, address: &str) -> Result<()> {
        if self.roster.roster.relays.iter().filter(|relay| !relay.is_draining).count() <= MIN_RELAY_COUNT
            || self.has_settled_absence()
        {
            return Ok(());
        }
        self.record_action("drain_relay", HostId(0), address);
        self.change_roster(|roster| {
            roster.relays.iter_mut().for_each(|relay| relay.is_draining |= relay.address == address)
        })
    }

    /// Kills up to three relays, which may be all homes of a tangle, and gives their shares to others.
    pub fn replace_stopped_relays(&mut self) -> Result<()> {
        for _ in 0..3 {
            let Some(host) = self.choose_host(Machine::is_awake_relay) else { break };
            self.record_action("stop_for_replacement", host, ());
            self.stop_machine(host, Stop::Kill);
            if self.rng.random() {
                self.add_relay()?;
            }
            self.drain_address(&self.machines[host.0].address.clone())?;
        }
        Ok(())
    }

    /// Removes the draining relays from the roster and switches them off, as soon as `remove-relay` would.
    /// One address of the network ticket stays, because a device that never connected knows no other.
    pub fn remove_drained_relays(&mut self) -> Result<()> {
        if self.rng.random() {
            self.wait_until_replicated(HANDOFF_TIMEOUT)?;
        }
        let is_removable = |relay: &&RelayInfo| relay.is_draining && relay.address != self.ticket.addresses[0];
        let addresses: Vec<_> =
            self.roster.roster.relays.iter().filter(is_removable).map(|relay| relay.address.clone()).collect();
        for host in self.list_hosts(|machine, _| addresses.contains(&machine.address) && !machine.is_absent) {
            match self.run_until(HANDOFF_TIMEOUT, |world| world.check_removal_allowed(host))? {
                Ok(()) => self.remove_relay(host)?,
                // A handoff needs three running relays, of which two are homes.
                Err(_) if self.has_sudden_absence() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Signs a roster without the relay on `host`, and destroys its disk.
    pub fn remove_relay(&mut self, host: HostId) -> Result<()> {
        self.record_action("remove_relay", host, ());
        self.replace_disk(host, MemoryDisk::new());
        let machine = &mut self.machines[host.0];
        self.state.sudden_absence.removed_relays.push((host, machine.get_relay_info()));
        (machine.secret_key, machine.backup, machine.is_absent) = (None, None, false);
        let address = machine.address.clone();
        self.change_roster(|roster| roster.relays.retain(|relay| relay.address != address))
    }

    /// Returns what `tangle network status` prints for an operator who reaches all running relays. Like the command,
    /// it hands them the newest roster.
    pub fn query_network_status(&mut self) -> NetworkStatus {
        let query_relay = |relay: &RelayInfo| {
            let machine = self.machines.iter().find(|machine| machine.address == relay.address);
            let host = machine.filter(|machine| machine.is_awake(&self.network)).map(|machine| machine.host);
            let status = host.map(|host| {
                let roster = &self.roster;
                if self.network.get_node::<RelayNode>(host).get_roster().roster.version < roster.roster.version {
                    let offer = |node: &mut RelayNode, now, io: &mut dyn Io| node.offer_roster(now, io, roster.clone());
                    self.network.call_node(host, offer).expect("the roster is signed and newer");
                }
                self.network.get_node::<RelayNode>(host).get_status()
            });
            RelayReport { relay: relay.clone(), status, error: None }
        };
        NetworkStatus::from_reports(&self.roster.roster, self.roster.roster.relays.iter().map(query_relay).collect())
    }

    /// Tells whether a command changes the roster without `--without-majority`.
    pub fn can_change_roster(&mut self) -> bool {
        2 * self.query_network_status().reachable_count > self.roster.roster.relays.len()
            && self.has_majority_adopted_roster()
    }

    /// Fails while `tangle network remove-relay` waits for the relay on `host`.
    pub fn check_removal_allowed(&mut self, host: HostId) -> Result<()> {
        ensure!(self.can_change_roster(), "the roster lacks a majority");
        let (status, RelayInfo { key, address, .. }) =
            (self.query_network_status(), self.machines[host.0].get_relay_info());
        let report = status.find_report(&key).filter(|report| report.relay.is_draining);
        let report = report.with_context(|| format!("{address} is not draining"))?;
        let blocker = status.find_removal_blocker(report);
        ensure!(blocker.is_none(), "{address} cannot be removed because of {blocker:?}: {:?}", report.status);
        Ok(())
    }

    fn change_roster(&mut self, change: impl FnOnce(&mut Roster)) -> Result<()> {
        self.round.has_forced_roster_change |= !self.has_majority_adopted_roster();
        let present = &self.roster.roster;
        let mut roster = present.create_successor(present.relays.clone());
        change(&mut roster);
        roster.record_removals(present.relays.iter().map(|relay| relay.key));
        self.roster = SignedRoster::sign_with_keys(roster, &self.operator_key, &self.network_key)?;
        // Without the log, a change can follow a fault at once.
        if self.rng.random() && self.propose_roster()? { Ok(()) } else { self.announce_roster() }
    }

    /// Proposes the roster to the relays that lead a fleet log, and returns whether a relay has adopted it from that.
    fn propose_roster(&mut self) -> Result<bool> {
        let (hosts, roster, now) =
            (self.list_hosts(Machine::is_awake_relay), self.roster.clone(), self.network.get_elapsed());
        let mut has_leader = false;
        for &host in &hosts {
            let leader = self.network.get_node::<RelayNode>(host).get_fleet_log().get_status(now).leader;
            if leader == Some(self.machines[host.0].get_relay_info().key) {
                has_leader = true;
                self.record_action("propose_roster", host, roster.roster.version);
                self.network
                    .call_node(host, |relay: &mut RelayNode, now, io| relay.propose_roster(now, io, roster.clone()))?;
            }
        }
        let is_adopted = |world: &mut World| {
            let hosts = world.list_hosts(Machine::is_awake_relay);
            hosts.into_iter().any(|host| *world.network.get_node::<RelayNode>(host).get_roster() == roster)
        };
        Ok(has_leader && self.wait_until(PROPOSAL_TIMEOUT, is_adopted)?)
    }

    /// Hands the roster to one relay, which must pass it on.
    pub fn announce_roster(&mut self) -> Result<()> {
        if let Some(host) = self.choose_host(Machine::is_awake_relay) {
            let roster = self.roster.clone();
            self.network.call_node(host, |relay: &mut RelayNode, now, io| relay.offer_roster(now, io, roster))?;
        }
        Ok(())
    }
}
