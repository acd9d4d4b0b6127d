//! Applications get keys, publish inside and outside their scope, and are revoked.

use anyhow::Result;
use rand::seq::IndexedRandom;
use tangle_core::PublicKey;
use tangle_device::body::Body;
use tangle_device::{DeviceNode, PublishRequest};
use tangle_virtual::HostId;

use super::Workload;
use crate::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "app-keys",
    probability: 0.25,
    actions: &[(8, add_app), (25, publish_as_app), (5, World::revoke_device)],
    set_up: |world| (0..3).try_for_each(|_| add_app(world)),
    ..Workload::DEFAULT
};

fn add_app(world: &mut World) -> Result<()> {
    if let Some((host, feed)) = world.choose_device_and_feed() {
        let name = world.draw_text();
        world.call_device("add_app", host, |node, now| Ok(node.add_app(now, &name, vec![feed])?.0.key));
    }
    Ok(())
}

pub fn choose_app_key(world: &mut World, host: HostId) -> Option<PublicKey> {
    world.network.get_node::<DeviceNode>(host).list_apps().choose(&mut world.rng).map(|app| app.key)
}

fn publish_as_app(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let Some(key) = choose_app_key(world, host) else { return Ok(()) };
    let bodies = vec![Body::from_text(world.draw_text()).encode()];
    let request = PublishRequest { bodies, app_key: Some(key), ..PublishRequest::default() };
    world.call_device("publish_as_app", host, |node, now| node.publish(now, feed, request));
    Ok(())
}
