//! A text that a device has shown becomes a placeholder only by an erasure, an eviction or injected damage.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tangle_core::{PostId, TangleId};
use tangle_device::DeviceNode;
use tangle_device::view::{PageCursor, TextState};
use tangle_virtual::HostId;

use super::changes::PAGE_POST_COUNT;
use crate::correctness::reference::History;
use crate::correctness::simulate::world::World;

/// The posts that were shown with a text, by host and disk generation.
#[derive(Default)]
pub struct State(BTreeMap<(HostId, u32), History>);

pub fn check_commit(world: &mut World, host: HostId) -> Result<()> {
    let (machine, ledger) = (&world.machines[host.0], &world.ledger);
    let shown_ids = world.state.shown_texts.0.entry((host, machine.disk_generation)).or_default();
    if machine.is_relay() || machine.is_damaged {
        shown_ids.clear();
        return Ok(());
    }
    let node = world.network.get_node::<DeviceNode>(host);
    let is_flush_needed = world.feeds.iter().any(|(feed, _)| node.get_store().has_unapplied_changes(feed));
    for &(feed, _) in &world.feeds {
        // The call fails for an unknown feed, and with an injected disk fault.
        let Ok(page) = node.list_posts(feed, PageCursor::After(None), PAGE_POST_COUNT) else { continue };
        let key = (node.get_identity(), feed);
        let may_evict =
            machine.has_had_budget || ledger.unfollowed_feeds.contains(&key) || ledger.left_feeds.contains(&key);
        for post in page.posts {
            match post.state {
                // A device also syncs feeds that it has yet to follow, and evicts their texts.
                _ if !node.is_feed_followed(&feed) => _ = shown_ids.remove(&post.id),
                TextState::Original | TextState::Edited => _ = shown_ids.insert(post.id),
                TextState::Missing if may_evict || ledger.has_erasing_change(&feed, &post.id) => {}
                // The state is that of an edit, which has no erased original to fall back on.
                TextState::AwaitingKey
                    if ledger.has_erasing_change(&feed, &post.id) && lacks_body(node, &feed, &post.id) => {}
                TextState::Missing | TextState::AwaitingKey => ensure!(
                    !shown_ids.contains(&post.id) || ledger.has_deleted_post(host, &post.id),
                    "post {} of feed {feed} was shown with its text, and is now {:?}",
                    post.id,
                    post.state
                ),
                _ => {}
            }
        }
    }
    if is_flush_needed {
        world.network.request_flush(host);
    }
    Ok(())
}

fn lacks_body(node: &mut DeviceNode, feed: &TangleId, id: &PostId) -> bool {
    let store = node.get_store_mut();
    let Ok(Some(index)) = store.read_graph(feed, |graph| graph.get_index(id)) else { return false };
    store.read_posts(feed, index..index + 1, usize::MAX).is_ok_and(|posts| posts[0].body().is_detached())
}
