//! A larger roster, of which one or two relays of one zone never run again after the network's start.

use anyhow::{Context, Result};
use rand::Rng;
use tangle_store::MemoryDisk;
use tangle_virtual::Stop;

use super::Workload;
use crate::simulate::machine::Machine;
use crate::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "absent-relays",
    probability: 0.04,
    extra_relay_count: 10,
    set_up: stop_relays_permanently,
    after_convergence: replace_disks_and_restart,
    ..Workload::DEFAULT
};

fn stop_relays_permanently(world: &mut World) -> Result<()> {
    world.check_convergence()?;
    let relays = world.roster.roster.relays.clone();
    let has_zone = |zone: &str| relays.iter().any(|relay| relay.zone == zone);
    // Only with three zones does each tangle have at most one home in a zone.
    let max_count = if ["zone0", "zone1", "zone2"].into_iter().all(has_zone) { 2 } else { 1 };
    let is_in_zone =
        |machine: &Machine| relays.iter().any(|relay| relay.address == machine.address && relay.zone == relays[0].zone);
    for _ in 0..world.rng.random_range(1..=max_count) {
        let Some(host) = world.choose_host(|machine, _| is_in_zone(machine) && !machine.is_absent) else { break };
        let stop = if world.rng.random() { Stop::Kill } else { Stop::PowerLoss };
        world.record_action("absent_relay", host, stop);
        world.stop_machine(host, stop);
        world.machines[host.0].is_absent = true;
    }
    world.check_convergence()
}

/// Replaces two disks, one at a time, and then restarts all relays.
fn replace_disks_and_restart(world: &mut World) -> Result<()> {
    if world.rng.random() {
        return Ok(());
    }
    for _ in 0..2 {
        let host = world.choose_host(Machine::is_awake_relay).context("no relay runs")?;
        world.record_action("wipe", host, ());
        world.replace_disk(host, MemoryDisk::new());
        world.start_machine(host)?;
        world.run_for(crate::simulate::convergence::CONVERGENCE_TIMEOUT)?;
        world.check_convergence().context("after a disk's replacement")?;
    }
    world.restart_relays()?;
    world.check_convergence().context("after the replacement of two disks and a restart of all relays")
}
