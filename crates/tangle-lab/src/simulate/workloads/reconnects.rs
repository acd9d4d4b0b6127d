//! Devices reconnect just after a post was saved, when a home may still lack it, and relays run on an empty mount point
//! until their volume returns. `is_current` must cover what two homes had when the connection began.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use tangle_store::MemoryDisk;
use tangle_virtual::Stop;

use super::Workload;
use crate::simulate::machine::Machine;
use crate::simulate::world::World;

const SAVE_TIMEOUT: Duration = Duration::from_secs(2);

pub const WORKLOAD: Workload = Workload {
    name: "reconnects",
    actions: &[(30, reconnect_after_save)],
    faults: &[(10, run_without_volume)],
    ..Workload::DEFAULT
};

pub const TWO_HOMES: Workload = Workload {
    name: "two-homes",
    probability: 1.0,
    after_commit: |world, host, entries| {
        world.record_replicated_posts(host, entries);
        Ok(())
    },
    ..Workload::DEFAULT
};

/// Publishes a post, and runs until it is saved, if the present faults allow that.
fn save_post(world: &mut World) -> Result<()> {
    let Some((author, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let Some(ids) = world.publish_texts(author, feed, &[20]) else { return Ok(()) };
    let is_saved = |world: &mut World| {
        ensure!(world.ledger.saved_posts.contains(&(feed, ids[0])));
        Ok(())
    };
    world.run_until(SAVE_TIMEOUT, is_saved).map(drop)
}

pub fn reconnect_after_save(world: &mut World) -> Result<()> {
    let Some(reader) = world.choose_host(Machine::is_awake_device) else { return Ok(()) };
    world.set_online(reader, false);
    save_post(world)?;
    let delay = Duration::from_millis(world.rng.random_range(1..300));
    world.run_for(delay)?;
    world.set_online(reader, true);
    world.run_for(delay * 3)
}

fn run_without_volume(world: &mut World) -> Result<()> {
    let is_intact = |machine: &Machine, network: &_| machine.is_awake_relay(network) && !machine.is_damaged;
    let Some(host) = world.choose_loss("missing_volume", is_intact) else { return Ok(()) };
    world.round.has_stale_relay_disk = true;
    world.stop_machine(host, Stop::PowerLoss);
    let volume = world.machines[host.0].disk.copy_contents();
    // One other relay misses the run without the volume, and a second one its return.
    for disk in [MemoryDisk::new(), volume] {
        world.replace_disk(host, disk);
        let stopped = world.list_hosts(|machine, network| machine.is_relay() && !machine.is_running(network));
        if let Some(other) = world.choose_host(Machine::is_awake_relay).filter(|_| world.rng.random_ratio(3, 4)) {
            world.record_action("crash", other, Stop::Kill);
            world.stop_machine(other, Stop::Kill);
        }
        world.record_action("restart", host, &stopped);
        stopped.into_iter().try_for_each(|host| world.start_machine(host))?;
        reconnect_after_save(world)?;
    }
    Ok(())
}
