//! Devices return to a backlog of post format 2, reply to its newest page, page back, and lose the connection meanwhile.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use tangle_core::TangleId;
use tangle_device::DeviceNode;
use tangle_device::view::{PageCursor, TextState};
use tangle_sync::limits::MIN_PAGE_FIRST_POSTS;
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

const PAGE_TIMEOUT: Duration = Duration::from_secs(2);

pub const WORKLOAD: Workload = Workload {
    name: "pages",
    probability: 0.3,
    needs_format_2: true,
    actions: &[(40, return_to_backlog), (30, reply_in_any_feed)],
    ..Workload::DEFAULT
};

fn return_to_backlog(world: &mut World) -> Result<()> {
    let (Some((writer, feed)), Some(reader)) =
        (world.choose_device_and_feed(), world.choose_host(Machine::is_awake_device))
    else {
        return Ok(());
    };
    if writer == reader {
        return Ok(());
    }
    world.set_online(reader, false);
    let post_count = world.rng.random_range(MIN_PAGE_FIRST_POSTS..MIN_PAGE_FIRST_POSTS + 32);
    let late_count = world.rng.random_range(1..40);
    world.publish_texts(writer, feed, &vec![20; post_count - late_count]);
    // The page then has two epochs. The second one follows a revocation that the messages need not cite.
    if world.rng.random_ratio(3, 4) {
        remove_third_person(world, feed, [writer, reader])?;
    }
    if !is_awake(world, writer) {
        return Ok(());
    }
    world.publish_texts(writer, feed, &vec![20; late_count]);
    world.run_for(Duration::from_millis(300))?;
    if !is_awake(world, reader) {
        return Ok(());
    }
    world.set_online(reader, true);
    let has_page = |world: &mut World| {
        !is_awake(world, reader) || world.network.get_node::<DeviceNode>(reader).has_newest_page(&feed)
    };
    if !world.wait_until(PAGE_TIMEOUT, has_page)? || !is_awake(world, reader) {
        return Ok(());
    }
    let is_early = !world.network.get_node::<DeviceNode>(reader).is_tangle_synced(&feed);
    *world.outcome.counts.entry("early_pages").or_default() += u64::from(is_early);
    if world.rng.random_ratio(1, 3) {
        world.set_online(reader, false);
    }
    reply_to_page(world, reader, feed);
    Ok(())
}

/// Removes a person other than those of `hosts` from `feed`, if a running device can, and sometimes grants the role again.
fn remove_third_person(world: &mut World, feed: TangleId, hosts: [HostId; 2]) -> Result<()> {
    let devices = world.list_hosts(Machine::is_awake_device);
    let mut get_identity = |host| world.network.get_node::<DeviceNode>(host).get_identity();
    let identities = hosts.map(&mut get_identity);
    let mut others = devices.iter().map(|&host| (host, get_identity(host)));
    let Some((subject, identity)) = others.find(|(_, identity)| !identities.contains(identity)) else { return Ok(()) };
    for admin in devices.into_iter().filter(|&host| host != hosts[1] && host != subject) {
        let revoke = |node: &mut DeviceNode, now| node.revoke_members(now, feed, vec![identity]).map(drop);
        if world.call_device("revoke_member", admin, revoke).is_some() {
            if world.rng.random_ratio(1, 3) {
                world.grant_role_to(admin, feed, subject);
            }
            return world.run_for(Duration::from_millis(200));
        }
    }
    Ok(())
}

fn is_awake(world: &World, host: HostId) -> bool {
    world.list_hosts(Machine::is_awake_device).contains(&host)
}

fn reply_in_any_feed(world: &mut World) -> Result<()> {
    world.choose_device_and_feed().into_iter().for_each(|(host, feed)| reply_to_page(world, host, feed));
    Ok(())
}

/// Reads the newest page, asks for the one before it, and publishes.
fn reply_to_page(world: &mut World, host: HostId, feed: TangleId) {
    let read_page = |node: &mut DeviceNode, _| {
        let posts = node.list_posts(feed, PageCursor::Before(None), 20)?.posts;
        node.request_page(&feed, posts.first().map(|post| post.id), 20);
        Ok(Vec::from_iter(posts.iter().filter(|post| post.state == TextState::Original).map(|post| post.id)))
    };
    let read_ids = world.call_device("read_page", host, read_page).unwrap_or_default();
    for id in world.publish_texts(host, feed, &[20]).into_iter().flatten() {
        world.state.encryption.read_posts.insert(id, read_ids.clone());
    }
}
