//! People rename themselves on several devices, some of them revoked or with wrong clocks. Causality decides the name,
//! and a change that is concurrent with the revocation of its key is ignored.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tangle_core::PostId;
use tangle_device::DeviceNode;

use super::Workload;
use crate::simulate::actions::INITIAL_NAME;
use crate::simulate::machine::Machine;
use crate::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "names",
    actions: &[(25, rename_person), (6, World::revoke_device), (6, World::toggle_online)],
    set_up: World::link_device,
    check_convergence: check_names,
    ..Workload::DEFAULT
};

/// The name that each post sets.
#[derive(Default)]
pub struct State(BTreeMap<PostId, String>);

fn rename_person(world: &mut World) -> Result<()> {
    let Some(host) = world.choose_host(Machine::is_awake_device) else { return Ok(()) };
    let name = world.draw_text();
    let entry = world.call_device("rename", host, |node, now| Ok((node.set_display_name(now, &name)?, name.clone())));
    world.state.names.0.extend(entry);
    Ok(())
}

fn check_names(world: &mut World) -> Result<()> {
    let (history, mut shown_names) = (world.ledger.model.list_control_posts(), BTreeMap::new());
    for host in world.list_hosts(Machine::is_awake_device) {
        let node = world.network.get_node::<DeviceNode>(host);
        let (identity, name) = (node.get_identity(), node.get_display_name().unwrap_or(INITIAL_NAME).to_owned());
        if !world.can_read(host, identity, &history, &history) {
            continue;
        }
        let (model, ids) = (&world.ledger.model, world.ledger.get_ids(host, &identity));
        let is_effective = |id: &PostId| {
            let post = model.get_valid_post(id).filter(|_| ids.contains(id));
            post.is_some_and(|post| {
                model.iterate_key_revocations(post).all(|revocation| model.is_ancestor(id, revocation))
            })
        };
        let effective: Vec<_> = world.state.names.0.iter().filter(|(id, _)| is_effective(id)).collect();
        let latest =
            effective.iter().filter(|(id, _)| !effective.iter().any(|(other, _)| model.is_ancestor(id, other)));
        let mut expected: Vec<_> = latest.map(|(_, name)| name.as_str()).collect();
        if expected.is_empty() {
            expected.push(INITIAL_NAME);
        }
        let address = &world.machines[host.0].address;
        ensure!(expected.contains(&name.as_str()), "{address} shows the name {name}; expected one of {expected:?}");
        ensure!(
            *shown_names.entry(identity).or_insert(name.clone()) == name,
            "the person's devices show different names"
        );
    }
    Ok(())
}
