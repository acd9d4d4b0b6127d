//! After each round, one device does what a thief can to destroy a post. The person's other device restores it once the
//! homes have erased their copies, also offline and before an unfollow.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::{ChangeBody, ChangeKind, PostId, Role, TangleId};
use tangle_device::view::{PostChange, encode_message};
use tangle_device::{DeviceNode, PublishRequest};
use tangle_store::limits::DEFAULT_RETENTION;
use tangle_virtual::HostId;

use super::{Workload, changes, erasure, files};
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload { name: "own-copies", after_convergence: run_theft, ..Workload::DEFAULT };

/// With this retention period, a device checks an unfollowed feed for deletions each second.
const SHORT_RETENTION: Duration = Duration::from_secs(7);

struct Theft {
    thief: HostId,
    owner: HostId,
    feed: TangleId,
    id: PostId,
}

fn run_theft(world: &mut World) -> Result<()> {
    // Their limits may refuse any post.
    if world.workloads.iter().any(|workload| ["quotas", "policy"].contains(&workload.name)) {
        return Ok(());
    }
    let Some((thief, owner, feed)) = choose_devices(world) else { return Ok(()) };
    let (text, has_file) = (world.draw_text().repeat(10), world.rng.random());
    let id = if has_file {
        files::publish_file(world, thief, feed, text.clone())?
    } else {
        let request = PublishRequest { bodies: vec![encode_message(text.clone(), None)?], ..Default::default() };
        world.call_device("publish", thief, |node, now| Ok(node.publish(now, feed, request)?[0]))
    };
    world.check_convergence()?;
    let Some(id) = id.filter(|&id| read_text(world, owner, (feed, id)).as_ref() == Some(&text)) else { return Ok(()) };
    let theft = Theft { thief, owner, feed, id };
    destroy_post(world, &theft)?;
    restore_post(world, &theft)?;
    for host in world.list_readers(feed, id) {
        world.run_until(CONVERGENCE_TIMEOUT, |world| {
            let (shown_text, address) = (read_text(world, host, (feed, id)), &world.machines[host.0].address);
            ensure!(shown_text.as_ref() == Some(&text), "{address} shows the restored post {id} as {shown_text:?}");
            if has_file { files::check_download(world, host, (feed, id)) } else { Ok(()) }
        })??;
    }
    *world.outcome.counts.entry("checked_own-copies").or_default() += 1;
    world.check_convergence()
}

/// Returns two live devices of one person, and a feed in which that person writes.
fn choose_devices(world: &mut World) -> Option<(HostId, HostId, TangleId)> {
    let mut candidates = Vec::new();
    for (feed, _) in world.feeds.clone() {
        let mut hosts = world.list_followers(feed);
        hosts.retain(|&host| {
            let node = world.network.get_node::<DeviceNode>(host);
            let identity = node.get_identity();
            let role = node.get_store_mut().read_graph(&feed, |graph| graph.get_role(&identity)).ok().flatten();
            role >= Some(Role::Writer) && !node.get_status().is_revoked && !world.machines[host.0].is_dishonest_device
        });
        for &thief in &hosts {
            let is_other_device =
                |host: &&HostId| **host != thief && world.machines[host.0].person == world.machines[thief.0].person;
            candidates.extend(hosts.iter().filter(is_other_device).map(|&owner| (thief, owner, feed)));
        }
    }
    candidates.choose(&mut world.rng).copied()
}

fn read_text(world: &mut World, host: HostId, (feed, id): (TangleId, PostId)) -> Option<String> {
    let detail = world.network.call_node(host, |node: &mut DeviceNode, now, _| {
        node.request_evicted_texts(now, feed, &[id]).and_then(|_| node.get_post(feed, id))
    });
    Some(detail.ok()?.stored?.0.text)
}

fn follow_feed(world: &mut World, host: HostId, feed: TangleId) {
    world.call_device("follow_feed", host, |node, now| node.follow_feed(now, feed));
}

fn destroy_post(world: &mut World, &Theft { thief, owner, feed, id }: &Theft) -> Result<()> {
    world.network.call_node(owner, |node: &mut DeviceNode, _, _| node.set_retention(SHORT_RETENTION));
    let is_unfollowed = world.rng.random();
    if is_unfollowed {
        world.unfollow_feed(thief, feed);
        world.run_for(Duration::from_secs(3))?;
    }
    world.set_online(thief, false);
    follow_feed(world, thief, feed);
    world.call_device("delete", thief, |node, now| node.change_post(now, feed, id, PostChange::Delete, None));
    world.wait_for_commit(thief)?;
    if world.rng.random() {
        let body = ChangeBody { kind: ChangeKind::Restore, target: id, legacy_text: None }.encode();
        let request = PublishRequest { bodies: vec![body], is_merge: true, ..Default::default() };
        world.call_device("unprepared_restore", thief, |node, now| node.publish(now, feed, request));
    }
    if is_unfollowed {
        world.unfollow_feed(thief, feed);
    }
    world.set_online(thief, true);
    world.run_for(2 * CONVERGENCE_TIMEOUT)?;
    erasure::set_retention(world, Duration::ZERO);
    world.run_for(Duration::from_secs(2))?;
    erasure::set_retention(world, DEFAULT_RETENTION);
    follow_feed(world, owner, feed);
    world.check_convergence()
}

fn restore_post(world: &mut World, &Theft { owner, feed, id, .. }: &Theft) -> Result<()> {
    let is_offline: bool = world.rng.random();
    world.set_online(owner, !is_offline);
    world.call_device("prepare_restore", owner, |node, _| node.prepare_change(feed, id, &PostChange::Restore, None));
    changes::wait_for_retained_copies(world, owner, &[(feed, id)], CONVERGENCE_TIMEOUT)?;
    world
        .call_device("restore", owner, |node, now| node.change_post(now, feed, id, PostChange::Restore, None))
        .with_context(|| format!("{} cannot restore post {id} of feed {feed}", world.machines[owner.0].address))?;
    if is_offline {
        world.unfollow_feed(owner, feed);
        world.wait_for_commit(owner)?;
        world.set_online(owner, true);
        world.run_for(Duration::from_secs(3))?;
        follow_feed(world, owner, feed);
    }
    world.check_convergence()
}
