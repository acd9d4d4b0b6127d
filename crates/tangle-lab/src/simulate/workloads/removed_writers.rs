//! A writer posts offline, is removed, returns, and is granted again, with weeks in between. The common check of
//! convergence requires each such backlog to reach the relays, unless its own grace period has ended.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use tangle_device::DeviceNode;

use super::Workload;
use crate::simulate::machine::Machine;
use crate::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "removed-writers",
    actions: &[(25, remove_offline_writer), (10, World::skip_weeks), (8, World::sync_directly)],
    set_up: World::link_device,
    ..Workload::DEFAULT
};

fn remove_offline_writer(world: &mut World) -> Result<()> {
    let Some((writer, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let owner = world.ledger.model.get_valid_post(&feed).map(|root| root.identity());
    let person = world.people.iter().position(|person| Some(person.identity) == owner);
    let is_owner = |machine: &Machine, network: &_| machine.is_awake_device(network) && machine.person == person;
    let Some(admin) = world.choose_host(is_owner) else { return Ok(()) };
    let delay = Duration::from_millis(world.rng.random_range(0..2000));
    world.grant_role_to(admin, feed, writer);
    world.run_for(delay)?;
    world.set_online(writer, false);
    world.publish_texts(writer, feed, &[20]);
    let identities = vec![world.network.get_node::<DeviceNode>(writer).get_identity()];
    world.call_device("revoke_member", admin, |node, now| Ok(node.revoke_members(now, feed, identities)?.id));
    world.run_for(delay)?;
    if world.rng.random_ratio(2, 3) {
        world.set_online(writer, true);
    }
    Ok(())
}
