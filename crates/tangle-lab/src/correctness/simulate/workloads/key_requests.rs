//! Gaps that only a request for an epoch closes, so that holders ask for leases during the faults.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use tangle_core::encryption::KeyPost;
use tangle_core::{Post, Role};
use tangle_device::{Contact, DeviceNode};

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

/// The workload `encryption` checks that every member reads what another can.
pub const WORKLOAD: Workload = Workload {
    name: "key-requests",
    actions: &[(80, withhold_share)],
    after_convergence: check_answers,
    ..Workload::DEFAULT
};

const COMMIT_TIME: Duration = Duration::from_millis(200);
/// Covers the delay of the request, and part of those of the answers.
const REQUEST_TIME: Duration = Duration::from_secs(3);

/// An admin grants a role offline, and only that post reaches another device.
fn withhold_share(world: &mut World) -> Result<()> {
    let Some(&(feed, _)) = world.feeds.choose(&mut world.rng) else { return Ok(()) };
    let (mut admins, mut members, mut outsiders) = (Vec::new(), Vec::new(), Vec::new());
    for host in world.list_hosts(Machine::is_awake_device) {
        let node = world.network.get_node::<DeviceNode>(host);
        match node.get_role(feed).ok().flatten() {
            _ if node.is_revoked() => {}
            Some(role) => {
                admins.extend((role >= Role::Admin).then_some(host));
                members.push(host);
            }
            None => outsiders.push(host),
        }
    }
    let (Some(&admin), Some(&subject)) = (admins.choose(&mut world.rng), outsiders.choose(&mut world.rng)) else {
        return Ok(());
    };
    members.retain(|&host| host != admin);
    let Some(&courier) = members.choose(&mut world.rng) else { return Ok(()) };
    let identity = world.network.get_node::<DeviceNode>(subject).get_identity();
    let contacts = vec![Contact { identity, posts: world.list_identity_posts(subject) }];
    world.set_online(admin, false);
    let id = world.call_device("grant_role", admin, |node, now| node.grant_role(now, feed, contacts, Role::Reader));
    world.explicit_grants.extend(id);
    world.call_device("follow_feed", subject, |node, now| node.follow_feed(now, feed));
    world.run_for(COMMIT_TIME)?;
    let Some(grant) = id.and_then(|id| world.ledger.model.get_valid_post(&id)).cloned() else { return Ok(()) };
    if world.machines[courier.0].is_awake(&world.network) && world.has_feed(courier, &feed) {
        world.record_action("withheld_share", courier, grant.id());
        world.deliver_post(courier, grant, None);
        world.run_for(REQUEST_TIME)?;
    }
    Ok(())
}

/// An answer shares an epoch that its request names.
fn check_answers(world: &mut World) -> Result<()> {
    let (model, decode) = (&world.ledger.model, |post: &Post| KeyPost::decode(post.body().bytes_or_empty()));
    for answer in model.iterate_valid_posts() {
        let Some(KeyPost::Share { target: Some(target), .. }) = decode(answer) else { continue };
        let Some(request) = model.get_valid_post(&target) else { continue };
        let epoch_count = match decode(request) {
            Some(KeyPost::Request { .. }) => 1,
            Some(KeyPost::BatchRequest { epoch_count }) => epoch_count.into(),
            _ => continue,
        };
        let is_requested =
            request.header().parents.iter().take(epoch_count).any(|id| *id == answer.header().parents[0]);
        ensure!(is_requested, "share {} has an epoch that request {target} does not name", answer.id());
        *world.outcome.counts.entry("checked_key-requests").or_default() += 1;
    }
    Ok(())
}
