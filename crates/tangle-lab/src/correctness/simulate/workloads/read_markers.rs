//! People read and mute feeds on several devices. Those end with the same unread posts and muting, and a post is read only
//! if one of them has marked it or it precedes the person's joining.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use rand::Rng;
use tangle_core::{Graph, IdentityId, Kind, PostId, TangleId};
use tangle_device::DeviceNode;

use super::Workload;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "read-markers",
    actions: &[(25, mark_read), (8, set_muted), (10, World::publish_posts), (4, World::toggle_online)],
    set_up: |world| (0..2).try_for_each(|_| world.link_device()),
    check_convergence: check_read_states,
    ..Workload::DEFAULT
};

/// The posts that some device of each person has marked as read.
#[derive(Default)]
pub struct State(BTreeMap<IdentityId, BTreeSet<PostId>>);

fn mark_read(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let unread_count = world.rng.random_range(0..3);
    let ids = world.call_device("mark_read", host, |node, _| {
        let list_ids = |graph: &Graph| {
            Vec::from_iter((0..graph.len().saturating_sub(unread_count)).map(|index| graph.get_id(index)))
        };
        let ids = node.get_store_mut().read_graph(&feed, list_ids)?;
        ids.last().map_or(Ok(()), |id| node.mark_read_through(feed, *id))?;
        Ok(ids)
    });
    let identity = world.network.get_node::<DeviceNode>(host).get_identity();
    world.state.read_markers.0.entry(identity).or_default().extend(ids.into_iter().flatten());
    Ok(())
}

fn set_muted(world: &mut World) -> Result<()> {
    if let Some((host, feed)) = world.choose_device_and_feed() {
        world.call_device("set_muted", host, |node, _| node.set_muted(feed, !node.is_muted(&feed)));
    }
    Ok(())
}

fn check_read_states(world: &mut World) -> Result<()> {
    let history = world.ledger.model.list_control_posts();
    for (feed, is_public) in world.feeds.clone() {
        let mut states = BTreeMap::new();
        for host in world.list_followers(feed) {
            if !world.can_read(host, feed, &history, &history) {
                continue;
            }
            let node = world.network.get_node::<DeviceNode>(host);
            let (identity, address) = (node.get_identity(), &world.machines[host.0].address);
            let state = (node.is_muted(&feed), list_read_messages(node, feed)?);
            let mut grants = node.get_store_mut().read_graph(&feed, |graph| {
                Vec::from_iter(graph.list_role_changes(&identity).into_iter().map(|index| graph.get_id(index)))
            })?;
            // A removal marks nothing.
            grants.retain(|id| {
                world.ledger.model.get_valid_post(id).is_none_or(|post| !matches!(post.kind(), Kind::Revoke { .. }))
            });
            let marked = world.state.read_markers.0.entry(identity).or_default();
            let is_history =
                |id: &PostId| is_public || grants.iter().any(|grant| world.ledger.model.is_ancestor(id, grant));
            // In post format 2, no message is an ancestor of a grant, so the history is what sorts before it.
            let find_order = |id: &PostId| {
                world.ledger.model.get_valid_post(id).filter(|post| post.tangle() == feed)?.header().get_order()
            };
            let is_earlier = |id: &PostId| {
                find_order(id).is_some_and(|order| grants.iter().filter_map(find_order).any(|grant| order <= grant))
            };
            let unexpected = state.1.iter().find(|id| !marked.contains(id) && !is_history(id) && !is_earlier(id));
            ensure!(unexpected.is_none(), "{address} has {unexpected:?} as read, which no device has marked");
            let expected = states.entry(identity).or_insert_with(|| state.clone());
            ensure!(
                *expected == state,
                "{address} has the read state {state:?} of {feed}, another device {expected:?}"
            );
        }
    }
    Ok(())
}

fn list_read_messages(node: &mut DeviceNode, feed: TangleId) -> Result<BTreeSet<PostId>> {
    let (identity, ranges) = (node.get_identity(), node.list_unread_ranges(feed)?);
    Ok(node.get_store_mut().read_graph(&feed, |graph| {
        let is_read = |index: &u32| !ranges.iter().any(|range| range.contains(index));
        let messages =
            (0..graph.len()).filter(|&index| graph.is_content(index) && graph.get_author(index).0 != identity);
        messages.filter(is_read).map(|index| graph.get_id(index)).collect()
    })?)
}
