//! Storage budgets and unfollows evict texts. A device evicts only what two relays have stored and others have written,
//! and gets it back on request.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use tangle_device::DeviceNode;
use tangle_virtual::HostId;

use super::{Workload, shown_texts};
use crate::correctness::simulate::ledger::{Entry, RECEIPT_COUNT};
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

/// A budget keeps a feed's newest 100 posts, and texts under 128 bytes.
const BATCH_LENGTHS: [usize; 110] = [150; 110];

pub const WORKLOAD: Workload = Workload {
    name: "eviction",
    probability: 0.1,
    actions: &[(8, set_budget), (12, unfollow_any_feed), (12, World::follow_feed), (8, unfollow_after_direct_sync)],
    set_up: publish_batch,
    after_commit: check_evictions,
    ..Workload::DEFAULT
};

fn publish_batch(world: &mut World) -> Result<()> {
    if let Some((host, feed)) = world.choose_device_and_feed() {
        world.publish_texts(host, feed, &BATCH_LENGTHS);
    }
    world.check_convergence()
}

fn set_budget(world: &mut World) -> Result<()> {
    let Some(host) = world.choose_host(Machine::is_awake_device) else { return Ok(()) };
    let budget_bytes = world.rng.random_range(1..50_000);
    world.machines[host.0].has_had_budget = true;
    world.call_device("set_budget", host, |node, _| {
        node.set_storage_budget(Some(budget_bytes));
        Ok(budget_bytes)
    });
    Ok(())
}

fn unfollow_any_feed(world: &mut World) -> Result<()> {
    if let Some((host, feed)) = world.choose_device_and_feed() {
        world.unfollow_feed(host, feed);
    }
    Ok(())
}

/// Behind a partition, a device gets posts that no relay has, and unfollows their feed.
fn unfollow_after_direct_sync(world: &mut World) -> Result<()> {
    let Some(((author, feed), host)) = world.choose_device_and_feed().zip(world.choose_host(Machine::is_awake_device))
    else {
        return Ok(());
    };
    world.record_action("partition", author, [author, host]);
    world.network.partition_hosts(&[author, host]);
    world.publish_texts(author, feed, &[20, 2000]);
    world.start_direct_sync(host, author);
    world.run_for(Duration::from_secs(1))?;
    world.unfollow_feed(host, feed);
    Ok(())
}

impl World {
    /// Makes each device that has had a budget ask for the evicted texts of its followed feeds, as a read does.
    pub fn request_evicted_texts(&mut self) {
        for host in self.list_hosts(|machine, network| machine.has_had_budget && machine.is_awake(network)) {
            for (feed, log) in self.ledger.list_logs(host).filter(|(_, log)| !log.detached.is_empty()) {
                let ids = Vec::from_iter(log.detached.keys().copied());
                self.network.call_node(host, |node: &mut DeviceNode, now, _| {
                    // After a failure the texts stay missing, which the check of convergence reports.
                    _ = node.is_feed_followed(feed).then(|| node.request_evicted_texts(now, *feed, &ids));
                });
            }
        }
    }
}

fn check_evictions(world: &mut World, host: HostId, _: &[Entry]) -> Result<()> {
    shown_texts::check_commit(world, host)?;
    if world.machines[host.0].is_relay() || world.machines[host.0].is_damaged {
        return Ok(());
    }
    let identity = world.machines[host.0].person.map(|person| world.people[person].identity);
    for (feed, _) in world.feeds.clone() {
        for post in
            world.ledger.observe_removed_bodies(host, &feed, world.machines[host.0].get_store(&mut world.network))
        {
            let (id, count) = (post.id(), world.ledger.count_body_holders(feed, post.id()));
            if !world.ledger.has_erasing_change(&feed, &id) {
                ensure!(Some(post.identity()) != identity, "promise 1: the body of own post {id} was evicted");
                ensure!(count >= RECEIPT_COUNT, "the body of post {id} was evicted when {count} relays had stored it");
                *world.outcome.counts.entry("checked_evictions").or_default() += 1;
            }
        }
    }
    Ok(())
}
