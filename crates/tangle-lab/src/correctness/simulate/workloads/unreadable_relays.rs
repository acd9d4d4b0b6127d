//! One relay's reads fail and do not heal. Devices that were offline, and a relay with a new disk, must catch up from the
//! other homes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use tangle_core::TangleId;
use tangle_store::MemoryDisk;
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::operator::HANDOFF_TIMEOUT;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload =
    Workload { name: "unreadable-relays", probability: 0.05, after_convergence: fail_home_reads, ..Workload::DEFAULT };

fn fail_home_reads(world: &mut World) -> Result<()> {
    let feed = world.feeds[0].0;
    let (mut homes, mut devices) = (world.list_home_hosts(&feed), world.list_followers(feed));
    homes.shuffle(&mut world.rng);
    devices.shuffle(&mut world.rng);
    let (&[unreadable, replaced, intact], &[author, reader, ..]) = (&homes[..], &devices[..]) else { return Ok(()) };
    world.set_online(reader, false);
    world.publish_texts(author, feed, &[2000; 5]);
    world.run_for(Duration::from_secs(2))?;
    world.wait_until_replicated(HANDOFF_TIMEOUT)?;

    world.record_action("unreadable_relay", unreadable, feed);
    world.machines[unreadable.0].replace_failing_reads(0..u64::MAX);
    if world.count_remaining_losses() > 1 && world.rng.random() {
        world.record_action("wipe", replaced, ());
        world.replace_disk(replaced, MemoryDisk::new());
        world.start_machine(replaced)?;
    }
    world.set_online(reader, true);
    let check =
        |world: &mut World| [reader, replaced].into_iter().try_for_each(|host| check_copy(world, host, intact, feed));
    world.run_until(CONVERGENCE_TIMEOUT, check)?.context("while one home's reads fail")?;
    world.heal_faults()?;
    world.check_convergence()
}

fn check_copy(world: &World, host: HostId, source: HostId, feed: TangleId) -> Result<()> {
    let missing_count = world.ledger.get_ids(source, &feed).difference(world.ledger.get_ids(host, &feed)).count();
    ensure!(missing_count == 0, "{} lacks {missing_count} posts of feed {feed}", world.machines[host.0].address);
    Ok(())
}
