//! Members react, and admins pin and rename. Devices with the same posts show the same, and nothing that nobody has set.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::{IdentityId, PostId};
use tangle_device::DeviceNode;
use tangle_device::view::{PageCursor, TextState};

use super::Workload;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "reactions",
    actions: &[(40, set_reaction), (12, set_pinned), (12, describe_feed), (6, World::toggle_online)],
    check_convergence: check_annotations,
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    /// Who has ever set each emoji on each message.
    reactors: BTreeMap<(PostId, String), BTreeSet<IdentityId>>,
    pinned_posts: BTreeSet<PostId>,
    /// The names and the descriptions that have been set.
    texts: BTreeSet<String>,
}

fn set_reaction(world: &mut World) -> Result<()> {
    let Some((host, feed, id)) = world.choose_message() else { return Ok(()) };
    let (emoji, is_set) =
        (*["👍", "🎉"].choose(&mut world.rng).expect("there are choices"), world.rng.random_ratio(3, 4));
    let react = |node: &mut DeviceNode, now| {
        node.set_reaction(now, (feed, id), emoji.into(), is_set, None).map(|()| node.get_identity())
    };
    let identity = world.call_device("set_reaction", host, react).filter(|_| is_set);
    world.state.reactions.reactors.entry((id, emoji.into())).or_default().extend(identity);
    Ok(())
}

fn set_pinned(world: &mut World) -> Result<()> {
    let (Some((host, feed, id)), is_set) = (world.choose_message(), world.rng.random_ratio(3, 4)) else {
        return Ok(());
    };
    if world.call_device("set_pinned", host, |node, now| node.set_pinned(now, feed, id, is_set)).is_some() && is_set {
        world.state.reactions.pinned_posts.insert(id);
    }
    Ok(())
}

fn describe_feed(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let [name, description] = [(); 2].map(|()| Some(world.draw_text()).filter(|_| world.rng.random()));
    let texts = Vec::from_iter(name.iter().chain(&description).cloned());
    if world.call_device("describe_feed", host, |node, now| node.describe_feed(now, feed, name, description)).is_some()
    {
        world.state.reactions.texts.extend(texts);
    }
    Ok(())
}

fn check_annotations(world: &mut World) -> Result<()> {
    for (feed, _) in world.feeds.clone() {
        let mut states = BTreeMap::new();
        for host in world.list_live_followers(feed) {
            let (node, address, state) =
                (world.network.get_node::<DeviceNode>(host), &world.machines[host.0].address, &world.state.reactions);
            let (overview, posts) =
                (node.get_overview(feed)?, node.list_posts(feed, PageCursor::After(None), 1000)?.posts);
            let profile = overview.profile;
            let texts = profile.name.iter().chain([&profile.description]).filter(|text| !text.is_empty());
            ensure!(texts.cloned().collect::<BTreeSet<_>>().is_subset(&state.texts), "{address} shows {profile:?}");
            ensure!(
                profile.pinned_posts.iter().all(|id| state.pinned_posts.contains(id)),
                "{address} shows {profile:?}"
            );
            let mut counts = BTreeMap::new();
            for post in &posts {
                let is_concealed = matches!(post.state, TextState::Deleted | TextState::Removed | TextState::Hidden);
                ensure!(
                    !is_concealed || post.reactions.is_empty() && !profile.pinned_posts.contains(&post.id),
                    "{address} shows {post:?}"
                );
                for reaction in &post.reactions {
                    let key = (post.id, reaction.emoji.clone());
                    let max_count = state.reactors.get(&key).map_or(0, BTreeSet::len);
                    ensure!(
                        reaction.count as usize <= max_count,
                        "{address} shows {reaction:?}, which {max_count} people have set"
                    );
                    counts.insert(key, reaction.count);
                }
            }
            *world.outcome.counts.entry("checked_reactions").or_default() += counts.len() as u64;
            // `encryption` checks that all members can read a post if any can.
            let expected = states
                .entry((overview.digest, profile.is_partial))
                .or_insert_with(|| (profile.clone(), counts.clone()));
            ensure!(
                (&expected.0, &expected.1) == (&profile, &counts),
                "{address} shows {profile:?} and {counts:?}, another device {expected:?}"
            );
        }
    }
    Ok(())
}
