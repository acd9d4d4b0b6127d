//! Devices spend the faults in the background, where their posts wait at the homes and at the gateways.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use tangle_device::DeviceNode;
use tangle_virtual::{HostId, Stop};

use super::{Workload, read_markers};
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

/// A device in the background notices a dead gateway within this time.
const DETECTION_TIME: Duration = Duration::from_secs(120);

pub const WORKLOAD: Workload = Workload {
    name: "background",
    // A gateway that is a home of a feed defers none of its posts.
    extra_relay_count: 3,
    actions: &[(10, toggle_background), (10, send_most_to_background)],
    faults: &[(10, crash_relay_with_deferred_posts)],
    after_healing: end_faults,
    after_convergence: |world| {
        return_to_foreground(world)?;
        world.check_convergence()
    },
    ..Workload::DEFAULT
};

fn end_faults(world: &mut World) -> Result<()> {
    // A device gets its person's read markers only in the foreground.
    let has_read_markers = world.workloads.iter().any(|workload| workload.name == read_markers::WORKLOAD.name);
    if has_read_markers || world.rng.random() { return_to_foreground(world) } else { world.run_for(DETECTION_TIME) }
}

fn set_background(world: &mut World, host: HostId, is_background: bool) {
    world.network.call_node(host, |node: &mut DeviceNode, now, _| node.set_background(now, is_background));
}

pub fn toggle_background(world: &mut World) -> Result<()> {
    let Some(host) = world.choose_host(Machine::is_awake_device) else { return Ok(()) };
    let is_background = !world.network.get_node::<DeviceNode>(host).get_status().is_background;
    world.record_action("set_background", host, is_background);
    set_background(world, host, is_background);
    Ok(())
}

pub fn return_to_foreground(world: &mut World) -> Result<()> {
    world.list_hosts(Machine::is_awake_device).into_iter().for_each(|host| set_background(world, host, false));
    Ok(())
}

fn send_most_to_background(world: &mut World) -> Result<()> {
    for host in world.list_hosts(Machine::is_awake_device) {
        if world.rng.random_ratio(9, 10) {
            world.record_action("set_background", host, true);
            set_background(world, host, true);
        }
    }
    Ok(())
}

/// The first post ends the followers' quiet period, so a home defers the second.
fn crash_relay_with_deferred_posts(world: &mut World) -> Result<()> {
    let Some((author, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    send_most_to_background(world)?;
    world.publish_texts(author, feed, &[20]);
    world.run_for(Duration::from_secs(1))?;
    world.publish_texts(author, feed, &[20]);
    let delay = Duration::from_millis(world.rng.random_range(0..600));
    world.run_for(delay)?;
    let Some(relay) = world.choose_host(Machine::is_awake_relay) else { return Ok(()) };
    world.record_action("crash", relay, Stop::Kill);
    world.stop_machine(relay, Stop::Kill);
    world.restart_sometimes(relay)
}
