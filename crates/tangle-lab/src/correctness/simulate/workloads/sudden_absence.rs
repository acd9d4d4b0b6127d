//! An absence as an ordinary fault: other faults follow before any relay has noticed it, and so do disk losses and roster
//! changes.

use anyhow::Result;

use super::Workload;
use super::absent_relays::stop_relay_permanently;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "sudden-absence",
    probability: 0.05,
    faults: &[(30, stop_relay)],
    set_up: |world| {
        world.state.sudden_absence.is_enabled = true;
        Ok(())
    },
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    pub is_enabled: bool,
}

fn stop_relay(world: &mut World) -> Result<()> {
    if world.count_absent_relays() > 0 || world.count_remaining_losses() == 0 {
        return Ok(());
    }
    // A device that never connected may know no other relay that is still in the roster.
    let kept_address = world.ticket.addresses[0].clone();
    let host = world.choose_host(|machine, network| machine.is_awake_relay(network) && machine.address != kept_address);
    host.into_iter().for_each(|host| stop_relay_permanently(world, host));
    Ok(())
}

impl World {
    pub fn has_sudden_absence(&self) -> bool {
        self.state.sudden_absence.is_enabled && self.count_absent_relays() > 0
    }

    /// Tells whether relays are absent by `absent-relays` alone, which allows no disk loss or roster change in a round.
    pub fn has_settled_absence(&self) -> bool {
        !self.state.sudden_absence.is_enabled && self.count_absent_relays() > 0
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
