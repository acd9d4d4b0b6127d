//! A device is revoked before the first round. During faults, a thief runs fresh copies of its disk from before the
//! revocation, and none may get a post of a feed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tangle_core::{KeyLevel, SecretKey};
use tangle_device::DeviceNode;
use tangle_store::{MemoryDisk, Store};
use tangle_virtual::{HostId, Stop};

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "stolen-disks",
    probability: 0.1,
    extra_relay_count: 2,
    set_up: steal_and_revoke_device,
    actions: &[(12, run_stolen_copy)],
    faults: &[(12, cut_off_identity_homes)],
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State(Option<StolenDevice>);

struct StolenDevice {
    host: HostId,
    key: SecretKey,
    disk: MemoryDisk,
}

/// The victim follows a public feed without a role in it, so that feed does not get the revocation.
fn steal_and_revoke_device(world: &mut World) -> Result<()> {
    // The posts of an earlier workload's setup can keep a store busy, which refuses the calls below.
    world.check_convergence()?;
    let [owner, author, ..] = world.list_hosts(Machine::is_awake_device)[..] else { return Ok(()) };
    let format = world.post_format;
    let feed =
        world.call_device("create_feed", author, |node, now| node.create_feed_in_format(now, "feed", true, format));
    let feed = feed.context("the feed was not created")?;
    world.feeds.push((feed, true));
    world.call_device("follow_feed", owner, |node, now| node.follow_feed(now, feed));
    let (host, key) = (world.add_device_machine(0), SecretKey::generate(&mut world.rng));
    let grant = world
        .network
        .call_node(owner, |node: &mut DeviceNode, now, _| node.provision_device(now, &key, KeyLevel::Standard))?;
    let (now, options) = (world.network.get_time(host), world.draw_node_options(host));
    let node = DeviceNode::create_paired(now, world.machines[host.0].open_store()?, key.clone(), grant, options)?;
    world.start_device(host, key.clone(), node)?;
    world.check_convergence()?;
    world.stop_machine(host, Stop::Kill);
    let disk = world.machines[host.0].disk.copy_contents();
    world.replace_disk(host, MemoryDisk::new());
    world.machines[host.0].secret_key = None;
    let id = world.call_device("revoke_device", owner, |node, now| node.revoke_keys(now, &[key.public_key()]));
    id.context("the device was not revoked")?;
    world.state.stolen_disks.0 = Some(StolenDevice { host, key, disk });
    world.run_for(Duration::from_secs(1))?;
    world.check_convergence()
}

fn cut_off_identity_homes(world: &mut World) -> Result<()> {
    let mut side = world.list_home_hosts(&world.people[0].identity);
    side.extend(world.list_hosts(|machine, _| machine.person == Some(0) && machine.secret_key.is_some()));
    world.record_action("identity_partition", side[0], &side);
    world.network.partition_hosts(&side);
    Ok(())
}

fn run_stolen_copy(world: &mut World) -> Result<()> {
    let Some(StolenDevice { host, key, disk }) = &world.state.stolen_disks.0 else { return Ok(()) };
    // The machine may have been paired again, and a dishonest relay can serve anyone.
    if world.machines[host.0].secret_key.is_some() || !world.list_dishonest_relays().is_empty() {
        return Ok(());
    }
    let (host, key) = (*host, key.clone());
    let store = Store::open(Arc::new(disk.copy_contents()), world.machines[host.0].store_options.clone())?;
    let counts: Vec<_> = world.feeds.iter().map(|(feed, _)| (*feed, store.get_committed_log(feed).len())).collect();
    let node = DeviceNode::open(store, key.clone(), world.draw_node_options(host))?;
    world.record_action("run_stolen_copy", host, ());
    world.network.start_node(host, key.public_key(), node);
    let duration = Duration::from_millis(world.rng.random_range(500..8000));
    world.run_for(duration)?;
    let store = world.network.get_node::<DeviceNode>(host).get_store_mut();
    for (feed, count) in counts {
        let posts = store.read_posts(&feed, count..u32::MAX, usize::MAX)?;
        let new_count =
            posts.iter().filter(|post| post.tangle() == feed && post.header().key != key.public_key()).count();
        ensure!(new_count == 0, "a key that was revoked before the round got {new_count} posts of feed {feed}");
    }
    world.network.stop_node(host, Stop::Kill);
    Ok(())
}
