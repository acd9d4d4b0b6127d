//! The relays' storage quota for an identity is too small for its posts. Revocations must reach the homes all the same,
//! and the refused posts once the quota is raised.

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tangle_relay::{RelayNode, RelayOptions};

use super::Workload;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "quotas",
    probability: 0.1,
    actions: &[(12, publish_large_post), (8, World::revoke_member), (4, World::revoke_device)],
    set_up: lower_quota,
    after_healing: raise_quota,
    ..Workload::DEFAULT
};

fn publish_large_post(world: &mut World) -> Result<()> {
    if let Some((host, feed)) = world.choose_device_and_feed() {
        world.publish_texts(host, feed, &[30_000]);
    }
    Ok(())
}

fn lower_quota(world: &mut World) -> Result<()> {
    world.relay_options.limits.identity_storage_bytes = world.rng.random_range(10_000..50_000);
    world.restart_relays()
}

fn raise_quota(world: &mut World) -> Result<()> {
    if world.relay_options == RelayOptions::default() {
        return Ok(());
    }
    world.run_until(CONVERGENCE_TIMEOUT, check_revocations)?.context("with a full quota")?;
    world.relay_options = RelayOptions::default();
    for host in world.list_hosts(Machine::is_awake_relay) {
        world
            .network
            .call_node(host, |node: &mut RelayNode, now, io| node.set_options(now, io, RelayOptions::default()));
    }
    Ok(())
}

/// Checks that the homes have each revocation that a running device signed with a right that it still has.
fn check_revocations(world: &mut World) -> Result<()> {
    let model = &world.ledger.model;
    for host in world.list_hosts(Machine::is_awake_device) {
        let key = world.machines[host.0].secret_key.as_ref().map(|key| key.public_key());
        for post in model.list_revocations().iter().filter(|post| Some(post.header().key) == key) {
            let is_stored_on = |host| world.ledger.get_ids(host, &post.tangle()).contains(&post.id());
            let has_right =
                model.iterate_key_revocations(post).chain(model.iterate_role_revocations(post)).count() == 0;
            ensure!(
                !has_right
                    || !is_stored_on(host)
                    || world.list_home_hosts(&post.tangle()).into_iter().all(is_stored_on),
                "{} {} of {} has not reached the homes",
                post.kind().name(),
                post.id(),
                world.machines[host.0].address
            );
        }
    }
    Ok(())
}
