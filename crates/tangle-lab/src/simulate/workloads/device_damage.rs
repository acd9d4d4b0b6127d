//! One byte of a device's log is inverted. That may cost one post, and hold back its descendants until it returns.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rand::Rng;
use tangle_core::{PostId, TangleId};
use tangle_virtual::{HostId, Stop};

use super::Workload;
use crate::reference::History;
use crate::simulate::machine::Machine;
use crate::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "device-damage",
    faults: &[(20, damage_device)],
    check_convergence: check_losses,
    ..Workload::DEFAULT
};

/// The posts that each damaged disk had, by host and disk generation.
#[derive(Default)]
pub struct State(BTreeMap<(HostId, u32), BTreeMap<TangleId, History>>);

fn damage_device(world: &mut World) -> Result<()> {
    let is_intact = |machine: &Machine, network: &_| machine.is_awake_device(network) && !machine.is_damaged;
    let Some(host) = world.choose_loss("damaged_device", is_intact) else { return Ok(()) };
    if world.rng.random() {
        world.set_online(host, false);
        for _ in 0..3 {
            world.publish_texts(host, world.feeds[0].0, &[20; 2]);
            world.wait_for_commit(host)?;
        }
    }
    let logs = world.ledger.list_logs(host).map(|(tangle, log)| (*tangle, log.ids.clone())).collect();
    world.state.device_damage.0.insert((host, world.machines[host.0].disk_generation), logs);
    world.stop_machine(host, Stop::Kill);
    world.corrupt_log(host)?;
    world.machines[host.0].expected_verdicts.clear();
    world.start_machine(host)
}

fn check_losses(world: &mut World) -> Result<()> {
    for (&(host, generation), logs) in &world.state.device_damage.0 {
        if world.machines[host.0].disk_generation != generation {
            continue;
        }
        let mut lost_posts = Vec::new();
        for (tangle, earlier_ids) in logs {
            let missing: Vec<_> = earlier_ids.difference(world.ledger.get_ids(host, tangle)).collect();
            let is_held_back = |id: &PostId| missing.iter().any(|other| world.ledger.model.is_ancestor(other, id));
            lost_posts.extend(missing.iter().filter(|id| !is_held_back(id)).map(|id| (*tangle, **id)));
        }
        let address = &world.machines[host.0].address;
        ensure!(lost_posts.len() <= 1, "one damaged byte cost {address} the posts {lost_posts:?}");
        for (tangle, id) in lost_posts {
            ensure!(
                world.machines[host.0].posts_near_damage.contains(&id),
                "{address} lost post {id} of tangle {tangle}, whose record is intact and whose ancestors it has"
            );
        }
    }
    Ok(())
}
