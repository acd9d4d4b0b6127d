//! Owners convert feeds. The other actions then choose either tangle, so those in the predecessor stand for devices that lack
//! the conversion.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tangle_core::{ControlField, IdentityId, Kind, PostFormat, PostId, Role, TangleId};
use tangle_device::view::PageCursor;
use tangle_device::{AccessWarning, DeviceNode};
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "conversion",
    actions: &[(15, convert_feed)],
    check_convergence: |world| [check_copies, check_roles, check_views].iter().try_for_each(|check| check(world)),
    ..Workload::DEFAULT
};

/// The predecessor of each successor that an owner has started.
#[derive(Default)]
pub struct State(BTreeMap<TangleId, TangleId>);

impl State {
    pub fn find_predecessor(&self, successor: &TangleId) -> Option<TangleId> {
        self.0.get(successor).copied()
    }
}

/// A fault may end the conversion between its two steps.
fn convert_feed(world: &mut World) -> Result<()> {
    let has_format = |world: &World, feed: &TangleId| world.ledger.model.get_valid_post(feed).map(|root| root.format());
    if !world.feeds.iter().any(|(feed, _)| has_format(world, feed) == Some(PostFormat::V1)) {
        let format = std::mem::replace(&mut world.post_format, PostFormat::V1);
        let result = world.create_feed();
        world.post_format = format;
        return result;
    }
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    if has_format(world, &feed) != Some(PostFormat::V1) {
        return Ok(());
    }
    let successor = loop {
        match world.call_device("prepare_conversion", host, |node, now| node.prepare_conversion(now, feed)) {
            Some(Some(successor)) => break successor,
            Some(None) => {}
            None => return Ok(()),
        }
    };
    if world.state.conversion.0.insert(successor, feed).is_none() {
        world.feeds.push((successor, world.feeds.contains(&(feed, true))));
    }
    let delay = Duration::from_millis(world.rng.random_range(0..500));
    world.run_for(delay)?;
    if world.machines[host.0].is_awake_device(&world.network) {
        world.call_device("finish_conversion", host, |node, now| node.finish_conversion(now, feed, successor));
    }
    Ok(())
}

/// A copy gives the role of its original, and a copied removal has a revocation as its original.
fn check_copies(world: &mut World) -> Result<()> {
    let model = &world.ledger.model;
    for copy in model.iterate_valid_posts() {
        let Some(id) = ControlField::Source.find_id(copy) else { continue };
        let original = model.get_valid_post(&id).with_context(|| format!("{} copies the unknown {id}", copy.id()))?;
        let is_copy = match (copy.kind(), original.kind()) {
            (Kind::Grant { identities, role }, Kind::Grant { identities: subjects, role: original_role }) => {
                role == original_role && identities.iter().all(|identity| subjects.contains(identity))
            }
            (Kind::Revoke { .. }, kind) => kind.is_revocation(),
            _ => false,
        };
        ensure!(is_copy, "{} {:?} is no copy of {:?}", copy.id(), copy.kind(), original.kind());
    }
    Ok(())
}

/// Lists the live devices that follow both tangles of a converted feed, with its predecessor and its successor.
fn list_converted_feeds(world: &mut World) -> Vec<(HostId, TangleId, TangleId)> {
    let mut feeds = Vec::new();
    for (successor, predecessor) in world.state.conversion.0.clone() {
        let followers = world.list_live_followers(successor);
        for host in world.list_live_followers(predecessor).into_iter().filter(|host| followers.contains(host)) {
            if world.network.get_node::<DeviceNode>(host).get_successors().resolve_feed(predecessor) == successor {
                feeds.push((host, predecessor, successor));
            }
        }
    }
    feeds
}

/// On an owner's device, each person has one role in both tangles, or is the subject of a warning.
fn check_roles(world: &mut World) -> Result<()> {
    for (host, predecessor, successor) in list_converted_feeds(world) {
        let node = world.network.get_node::<DeviceNode>(host);
        if node.get_role(successor)? != Some(Role::Owner) || node.check_admin(successor).is_err() {
            continue;
        }
        let mut list_roles = |feed| -> Result<BTreeSet<(IdentityId, Role)>> {
            Ok(node.list_members(feed)?.iter().map(|member| (member.identity, member.role)).collect())
        };
        let mut differences = &list_roles(predecessor)? ^ &list_roles(successor)?;
        for warning in node.get_status().access_warnings {
            if let AccessWarning::UnconvertedMembers { feed, members } = warning {
                differences.retain(|(identity, _)| feed != successor || !members.listed.contains(identity));
            }
        }
        let address = &world.machines[host.0].address;
        ensure!(differences.is_empty(), "{address}: only one of {predecessor} and {successor} has {differences:?}");
        *world.outcome.counts.entry("checked_conversion").or_default() += 1;
    }
    Ok(())
}

/// All members resolve a feed to one successor, and its pages in both directions are those of its two tangles.
fn check_views(world: &mut World) -> Result<()> {
    let mut successors = BTreeMap::new();
    for (host, predecessor, successor) in list_converted_feeds(world) {
        let address = &world.machines[host.0].address;
        let expected = *successors.entry(predecessor).or_insert(successor);
        ensure!(expected == successor, "{address} resolves {predecessor} to {successor}, another device to {expected}");
        let node = world.network.get_node::<DeviceNode>(host);
        for is_forward in [true, false] {
            // Only the forward pages pass the horizon.
            let mut expected_ids = Vec::new();
            for tangle in [predecessor, successor] {
                expected_ids.extend(list_ids(is_forward, |cursor| node.list_posts(tangle, cursor, 1000))?);
            }
            let ids = list_ids(is_forward, |cursor| node.list_feed_posts(successor, cursor, 7, false));
            ensure!(ids.context(address.clone())? == expected_ids, "{address}: the pages of {successor} differ");
        }
    }
    Ok(())
}

fn list_ids(
    is_forward: bool,
    mut read_page: impl FnMut(PageCursor) -> tangle_device::Result<tangle_device::view::Page>,
) -> Result<Vec<PostId>> {
    let mut ids = Vec::new();
    loop {
        let cursor =
            if is_forward { PageCursor::After(ids.last().copied()) } else { PageCursor::Before(ids.first().copied()) };
        let (page, position) = (read_page(cursor)?, if is_forward { ids.len() } else { 0 });
        ids.splice(position..position, page.posts.iter().map(|post| post.id));
        if !page.has_more {
            return Ok(ids);
        }
    }
}
