//! A byte or a signature in a device's store is damaged. That may cost one post, and hold back its descendants until it
//! returns.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use rand::Rng;
use tangle_core::{PostId, TangleId, Verdict};
use tangle_virtual::{HostId, Stop};

use super::Workload;
use crate::correctness::reference::History;
use crate::correctness::simulate::damage::Damage;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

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
    // Unlike `stop_machine`, this tears no write. Damage to a commit that a power loss interrupted looks like a tear.
    world.network.stop_node(host, Stop::Kill);
    let damage = if world.rng.random() { Damage::InvertedByte } else { Damage::ZeroedSignature };
    world.inject_damage(host, damage)?;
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
            let missing = earlier_ids.difference(world.ledger.get_ids(host, tangle));
            let missing: Vec<_> = missing.filter(|id| !world.ledger.has_deleted_post(host, id)).collect();
            let is_held_back = |id: &PostId| missing.iter().any(|other| world.ledger.model.is_ancestor(other, id));
            lost_posts.extend(missing.iter().filter(|id| !is_held_back(id)).map(|id| (*tangle, **id)));
        }
        let machine = &world.machines[host.0];
        // A feed holds back an identity post until a valid post links it.
        lost_posts.retain(|(tangle, id)| {
            let store = machine.get_store(&mut world.network);
            world.ledger.model.get_valid_post(id).is_some_and(|post| post.tangle() == *tangle)
                || !matches!(
                    store.read_uncommitted_graph(tangle, |graph| graph.get_verdict(id)),
                    Ok(Some(Verdict::Held))
                )
        });
        let is_damaged_record =
            |(_, id): &(_, PostId)| *id == lost_posts[0].1 && machine.posts_near_damage.contains(id);
        if lost_posts.iter().all(is_damaged_record) {
            continue;
        }
        let describe = |(tangle, id): &(TangleId, PostId)| {
            let verdict =
                machine.get_store(&mut world.network).read_uncommitted_graph(tangle, |graph| graph.get_verdict(id));
            let kind = world.ledger.model.get_valid_post(id).map(|post| post.kind().name());
            format!("{} {id} of tangle {tangle}, now {verdict:?}", kind.unwrap_or_default())
        };
        let descriptions: Vec<_> = lost_posts.iter().map(describe).collect();
        bail!("the damage near {:?} cost {} {descriptions:?}", machine.posts_near_damage, machine.address);
    }
    Ok(())
}
