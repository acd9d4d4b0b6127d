//! A stolen device adds members while its owner runs a cascade, often offline, and admins are removed with cascades. In the end
//! no feed of that owner has a member with only that key's grants.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::{ControlField, IdentityId, Kind, Post, PublicKey};
use tangle_device::{AccessChange, DeviceNode};
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::reference::{ReferenceModel, find_dense_context};
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "cascades",
    probability: 0.1,
    actions: &[(12, steal_device), (8, remove_admin), (6, restore_members), (8, World::link_device)],
    set_up: |world| (0..3).try_for_each(|_| world.link_device()),
    check_convergence: check_additions,
    ..Workload::DEFAULT
};

/// A committed cascade against a key.
struct Cascade {
    host: HostId,
    disk_generation: u32,
    identity: IdentityId,
    signer: PublicKey,
    stolen_key: PublicKey,
}

#[derive(Default)]
pub struct State {
    cascades: Vec<Cascade>,
}

fn apply_change(world: &mut World, name: &'static str, host: HostId, change: AccessChange) -> bool {
    let apply = |node: &mut DeviceNode, now| Ok(node.apply_access_change(now, change)?.map(|report| report.id));
    let id = world.call_device(name, host, apply);
    world.explicit_grants.extend(id.flatten());
    id.is_some()
}

fn steal_device(world: &mut World) -> Result<()> {
    let Some((stolen, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let person = world.machines[stolen.0].person;
    let is_owner = |machine: &Machine, network: &_| {
        machine.is_awake_device(network) && machine.person == person && machine.host != stolen
    };
    let Some(host) = world.choose_host(is_owner) else { return Ok(()) };
    let (is_online, stolen_key) = (world.rng.random(), world.network.get_node::<DeviceNode>(stolen).get_key());
    world.set_online(host, is_online);
    if let Some(accomplice) = world.choose_host(Machine::is_awake_device) {
        world.grant_role_to(stolen, feed, accomplice);
    }
    let delay = Duration::from_millis(world.rng.random_range(0..2000));
    world.run_for(delay)?;
    if !world.machines[host.0].is_awake_device(&world.network) {
        return Ok(());
    }
    let change = AccessChange::RevokeKeys { keys: vec![stolen_key], is_cascading: true };
    if apply_change(world, "key_cascade", host, change) && world.wait_for_commit(host)? {
        let node = world.network.get_node::<DeviceNode>(host);
        let (identity, signer, disk_generation) =
            (node.get_identity(), node.get_key(), world.machines[host.0].disk_generation);
        world.state.cascades.cascades.push(Cascade { host, disk_generation, identity, signer, stolen_key });
    }
    world.set_online(host, true);
    Ok(())
}

fn remove_admin(world: &mut World) -> Result<()> {
    if let Some((host, feed)) = world.choose_device_and_feed() {
        let identities = world.people.choose(&mut world.rng).map(|person| person.identity).into_iter().collect();
        apply_change(world, "admin_cascade", host, AccessChange::Remove { feed, identities, is_cascading: true });
    }
    Ok(())
}

fn restore_members(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let lapsed = world.call_device("list_lapsed_members", host, |node, _| node.list_lapsed_members(feed));
    if let Some(grant) = lapsed.unwrap_or_default().choose(&mut world.rng) {
        let change = AccessChange::Restore { feed, identities: vec![grant.identity], max_role: Some(grant.role) };
        apply_change(world, "restore_member", host, change);
    }
    Ok(())
}

/// In a converted feed, a copy derives from the key of its original.
fn find_original_grant<'a>(model: &'a ReferenceModel, grant: &'a Post) -> &'a Post {
    let dense_grant = find_dense_context(grant).and_then(|id| model.get_valid_post(&id)).unwrap_or(grant);
    ControlField::Source.find_id(dense_grant).and_then(|id| model.get_valid_post(&id)).unwrap_or(grant)
}

/// Checks the cascades whose devices are live and intact, in the feeds that their identities own and follow.
fn check_additions(world: &mut World) -> Result<()> {
    let (model, history) = (&world.ledger.model, world.ledger.model.list_control_posts());
    for &Cascade { host, disk_generation, identity, signer, stolen_key } in &world.state.cascades.cascades {
        let machine = &world.machines[host.0];
        if machine.disk_generation != disk_generation
            || machine.has_lost_posts
            || !machine.is_awake_device(&world.network)
            || !model.is_key_live(identity, signer, &history)
        {
            continue;
        }
        for feed in world.network.get_node::<DeviceNode>(host).list_followed_feeds() {
            let posts = world.ledger.get_ids(host, &feed);
            if model.get_valid_post(&feed).is_none_or(|root| root.identity() != identity) {
                continue;
            }
            for member in world.people.iter().map(|person| person.identity).filter(|member| *member != identity) {
                // A conversion copies only one of a member's live grants.
                let predecessor = world.state.conversion.find_predecessor(&feed);
                let earlier_posts = predecessor.map(|feed| (feed, world.ledger.get_ids(host, &feed)));
                let earlier_posts = earlier_posts.filter(|(feed, posts)| model.has_live_role(*feed, member, posts));
                let ids = posts.iter().chain(earlier_posts.into_iter().flat_map(|(_, posts)| posts));
                let mut grants = ids.filter_map(|id| model.get_valid_post(id));
                let has_other_grant = grants.any(|post| {
                    matches!(post.kind(), Kind::Grant { identities, .. } if identities.contains(&member))
                        && find_original_grant(model, post).header().key != stolen_key
                });
                ensure!(
                    has_other_grant || !model.has_live_role(feed, member, posts),
                    "{member} has a role in {feed} only by the key {stolen_key}, against which {} has run a cascade",
                    machine.address
                );
            }
        }
    }
    Ok(())
}
