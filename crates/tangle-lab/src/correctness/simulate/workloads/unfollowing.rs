//! People unfollow feeds, and both relays that saved a post lose it. Its author must upload it again, followed or not.
//! A device with a full disk deletes a large unfollowed feed, but no post that fewer than three relays have.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IteratorRandom;
use tangle_device::DeviceNode;
use tangle_store::MemoryDisk;

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "unfollowing",
    actions: &[(10, World::follow_feed), (15, wipe_both_holders), (1, unfollow_on_full_disk)],
    check_convergence: check_saved_posts,
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    /// A seed has one, which bounds its time.
    has_large_feed: bool,
}

/// Together they exceed the size from which a device deletes a feed.
const LARGE_TEXT_LENGTHS: [usize; 28] = [40_000; 28];

/// The ledger checks what the deletion takes.
fn unfollow_on_full_disk(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let is_other = |machine: &Machine, network: &_| machine.is_awake_device(network) && machine.host != host;
    let Some(author) = world.choose_host(is_other).filter(|_| !world.state.unfollowing.has_large_feed) else {
        return Ok(());
    };
    world.publish_texts(host, feed, &[20]);
    world.wait_for_commit(host)?;
    if world.publish_texts(author, feed, &LARGE_TEXT_LENGTHS).is_none() {
        return Ok(());
    }
    world.state.unfollowing.has_large_feed = true;
    world.fill_disk_of(host);
    world.run_for(Duration::from_secs(2))?;
    world.unfollow_feed(host, feed);
    let is_deleted = |world: &mut World| !world.network.get_node::<DeviceNode>(host).get_store().contains_tangle(&feed);
    if !is_deleted(world) && world.wait_until(Duration::from_secs(8), is_deleted)? {
        world.record_action("full_disk_deletion", host, feed);
        // The next commit may have a part of the feed again, after a follow.
        world.observe_machine(host, true)?;
    }
    world.machines[host.0].repair_disk();
    Ok(())
}

fn wipe_both_holders(world: &mut World) -> Result<()> {
    if world.count_remaining_losses() < 2 {
        return Ok(());
    }
    let relays = world.list_hosts(|machine, _| machine.is_relay());
    let candidates = world.ledger.saved_posts.iter().filter_map(|(tangle, id)| {
        let holders = relays.iter().copied().filter(|relay| world.ledger.get_ids(*relay, tangle).contains(id));
        let holders: [_; 2] = holders.collect::<Vec<_>>().try_into().ok()?;
        Some((*tangle, world.ledger.model.get_valid_post(id)?.header().key, holders))
    });
    let Some((feed, key, holders)) = candidates.choose(&mut world.rng) else { return Ok(()) };
    let is_author = |machine: &Machine, network: &_| {
        machine.is_awake_device(network) && machine.secret_key.as_ref().is_some_and(|secret| secret.public_key() == key)
    };
    if let Some(author) = world.choose_host(is_author).filter(|_| world.rng.random_ratio(2, 3)) {
        world.unfollow_feed(author, feed);
    }
    world.round.loss_count += 2;
    for host in holders {
        world.record_action("wiped_receipt_holder", host, feed);
        world.replace_disk(host, MemoryDisk::new());
    }
    holders.into_iter().try_for_each(|host| world.restart_sometimes(host))
}

fn check_saved_posts(world: &mut World) -> Result<()> {
    let fleet_posts = world.list_fleet_posts();
    for host in world.list_hosts(Machine::is_awake_device) {
        let (keys, machine) = (world.list_local_keys(host), &world.machines[host.0]);
        for entry @ (tangle, id) in &world.ledger.saved_posts {
            let is_own = || world.ledger.model.get_valid_post(id).is_some_and(|post| keys.contains(&post.header().key));
            let is_saved_here =
                || world.ledger.get_ids(host, tangle).contains(id) && !machine.unsaved_posts.contains(entry);
            ensure!(
                fleet_posts.get(tangle).is_some_and(|ids| ids.contains(id)) || !is_own() || !is_saved_here(),
                "promise 1: {} does not upload its saved post {id} of tangle {tangle} again",
                machine.address
            );
        }
    }
    Ok(())
}
