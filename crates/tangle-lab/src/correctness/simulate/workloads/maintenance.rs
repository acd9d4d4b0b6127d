//! During a round's faults, the operator replaces disks and removes relays at the first moment that the commands allow.
//! None of that may cost a copy, so the round can still lose two.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use tangle_store::MemoryDisk;
use tangle_virtual::Stop;

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

/// After this time the operator interrupts a command that waits.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);

pub const WORKLOAD: Workload = Workload {
    name: "maintenance",
    probability: 0.1,
    actions: &[(8, replace_disks), (10, remove_relay)],
    ..Workload::DEFAULT
};

/// Replaces up to three disks, each as soon as `tangle network status --wait` ends for the previous one.
fn replace_disks(world: &mut World) -> Result<()> {
    for _ in 0..3 {
        let Some(host) = world.choose_loss("wipe", Machine::is_awake_relay) else { break };
        world.replace_disk(host, MemoryDisk::new());
        world.start_machine(host)?;
        let is_replicated = |world: &mut World| world.query_network_status().is_fully_replicated;
        if !world.list_dishonest_relays().is_empty() || !world.wait_until(COMMAND_TIMEOUT, is_replicated)? {
            break;
        }
        world.record_action("refilled_disk", host, ());
        world.round.repaired_loss_count += 1;
    }
    Ok(())
}

/// Runs `tangle network remove-relay` for a running or a killed relay.
fn remove_relay(world: &mut World) -> Result<()> {
    if world.can_change_roster() && world.rng.random() {
        world.add_relay()?;
        world.wait_until(COMMAND_TIMEOUT, World::can_change_roster)?;
    }
    let kept_address = world.ticket.addresses[0].clone();
    let host = world.choose_host(|machine, network| machine.is_awake_relay(network) && machine.address != kept_address);
    // A dishonest relay may confirm a handoff falsely.
    let Some(host) = host.filter(|_| world.can_change_roster() && world.list_dishonest_relays().is_empty()) else {
        return Ok(());
    };
    if world.rng.random_ratio(1, 3) {
        world.record_action("crash", host, Stop::Kill);
        world.stop_machine(host, Stop::Kill);
    }
    world.drain_address(&world.machines[host.0].address.clone())?;
    match world.run_until(COMMAND_TIMEOUT, |world| world.check_removal_allowed(host))? {
        Ok(()) => world.remove_relay(host),
        Err(_) => Ok(()),
    }
}
