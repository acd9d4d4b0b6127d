//! Reads fail with `EIO`, a few times or until healing, also while a node starts. The data is intact, so the common
//! checks allow no loss.

use std::ops::Range;

use anyhow::Result;
use rand::Rng;
use tangle_virtual::Stop;

use super::Workload;
use crate::simulate::machine::Machine;
use crate::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "read-errors",
    faults: &[(25, fail_reads), (25, restart_with_failing_reads)],
    ..Workload::DEFAULT
};

fn draw_failing_reads(world: &mut World, max_start: u64) -> Range<u64> {
    let start = world.rng.random_range(0..=max_start);
    start..if world.rng.random_ratio(1, 3) { u64::MAX } else { start + world.rng.random_range(1..=3) }
}

fn fail_reads(world: &mut World) -> Result<()> {
    let Some(host) = world.choose_host(Machine::is_running) else { return Ok(()) };
    let reads = draw_failing_reads(world, 2);
    world.record_action("failing_reads", host, &reads);
    world.machines[host.0].disk.replace_failing_reads(reads);
    Ok(())
}

fn restart_with_failing_reads(world: &mut World) -> Result<()> {
    let Some(host) = world.choose_host(Machine::is_running) else { return Ok(()) };
    let reads = draw_failing_reads(world, 20);
    world.record_action("start_with_failing_reads", host, &reads);
    world.stop_machine(host, Stop::Kill);
    if let Err(error) = world.open_node(host, reads) {
        world.record_action("failed_start", host, error.to_string());
    }
    world.observe_machine(host, true)
}
