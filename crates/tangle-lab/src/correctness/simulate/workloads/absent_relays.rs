//! A larger roster, of which one or two relays never run again after the network's start.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_relay::RelayOptions;
use tangle_store::MemoryDisk;
use tangle_virtual::{HostId, Stop};

use super::Workload;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

const SUBSTITUTE_DELAY: Duration = Duration::from_secs(10);

pub const WORKLOAD: Workload = Workload {
    name: "absent-relays",
    probability: 0.04,
    extra_relay_count: 10,
    set_up: stop_relays_permanently,
    after_convergence: replace_disks_and_restart,
    ..Workload::DEFAULT
};

pub fn stop_relay_permanently(world: &mut World, host: HostId) {
    let stop = if world.rng.random() { Stop::Kill } else { Stop::PowerLoss };
    world.record_action("absent_relay", host, stop);
    world.stop_machine(host, stop);
    world.machines[host.0].is_absent = true;
}

fn stop_relays_permanently(world: &mut World) -> Result<()> {
    world.relay_options.substitute_delay = SUBSTITUTE_DELAY;
    world.restart_relays()?;
    for _ in 0..world.rng.random_range(1..=2) {
        world.wait_until_replicated(CONVERGENCE_TIMEOUT)?;
        let host = world.choose_host(Machine::is_awake_relay).context("no relay runs")?;
        stop_relay_permanently(world, host);
        // The absence must be long, and begins when the connections time out.
        world.run_for(SUBSTITUTE_DELAY + 2 * world.relay_options.peer_timeout)?;
    }
    // The absences of the rounds stay as brief as in other seeds.
    world.relay_options.substitute_delay = RelayOptions::default().substitute_delay;
    world.restart_relays()?;
    world.check_convergence()
}

/// Replaces two disks, one at a time, and then restarts all relays. By their zones, neither disk is the last home of a
/// tangle.
fn replace_disks_and_restart(world: &mut World) -> Result<()> {
    // With `sudden-absence`, the rounds themselves replace disks.
    if world.rng.random() || world.state.sudden_absence.is_enabled {
        return Ok(());
    }
    let list_zones = |is_selected: &dyn Fn(&Machine) -> bool| -> BTreeSet<_> {
        world
            .machines
            .iter()
            .filter(|machine| is_selected(machine))
            .map(|machine| machine.get_relay_info().zone)
            .collect()
    };
    let has_one_absence = world.machines.iter().filter(|machine| machine.is_absent).count() == 1;
    let zone_count = list_zones(&Machine::is_relay).len();
    let mut hosts = world.list_hosts(Machine::is_awake_relay);
    hosts.retain(|&host| {
        has_one_absence || list_zones(&|machine| machine.is_absent || machine.host == host).len() < zone_count
    });
    for &host in hosts.choose_multiple(&mut world.rng, 2).collect::<Vec<_>>() {
        world.wait_until_replicated(CONVERGENCE_TIMEOUT)?;
        world.record_action("wipe", host, ());
        world.replace_disk(host, MemoryDisk::new());
        world.start_machine(host)?;
        world.check_convergence().context("after a disk's replacement")?;
    }
    world.wait_until_replicated(CONVERGENCE_TIMEOUT)?;
    world.restart_relays()?;
    world.check_convergence().context("after the replacement of two disks and a restart of all relays")
}
