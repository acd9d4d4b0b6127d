//! Devices index tiny segments amid the changes and faults. A search then finds exactly what a scan of the shown posts does.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::TangleId;
use tangle_device::DeviceNode;
use tangle_device::view::{PageCursor, RenderedPost, Search, SearchLimits};

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "search",
    probability: 0.1,
    actions: super::changes::WORKLOAD.actions,
    after_action: search_amid_faults,
    after_convergence: check_searches,
    ..Workload::DEFAULT
};

const LIMITS: SearchLimits = SearchLimits { min_total_count: 0, min_segment_length: 2, max_segment_length: 8 };
const PAGE_POST_COUNT: usize = 3;

fn search_amid_faults(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    // A restart resets them.
    world.network.call_node(host, |node: &mut DeviceNode, _, _| node.set_search_limits(LIMITS));
    let query = char::from(world.rng.sample(rand::distr::Alphanumeric)).to_string();
    world.call_device("search", host, |node, _| search_all_pages(node, feed, &query).map(|posts| posts.len()));
    Ok(())
}

fn search_all_pages(node: &mut DeviceNode, feed: TangleId, query: &str) -> tangle_device::Result<Vec<RenderedPost>> {
    let (mut posts, mut search) = (Vec::new(), Search::new(query, &[feed], None, PAGE_POST_COUNT)?);
    loop {
        let Some(page) = search.advance(node)? else { continue };
        posts.extend(page.posts);
        let Some(cursor) = page.next else { return Ok(posts) };
        search = Search::new(query, &[feed], Some(cursor), PAGE_POST_COUNT)?;
    }
}

fn check_searches(world: &mut World) -> Result<()> {
    for host in world.list_hosts(Machine::is_awake_device) {
        for (feed, _) in world.feeds.clone() {
            let node = world.network.get_node::<DeviceNode>(host);
            let Ok(page) =
                node.check_followed(&feed).and_then(|()| node.list_posts(feed, PageCursor::After(None), 1000))
            else {
                continue;
            };
            let Some(post) = page.posts.choose(&mut world.rng).filter(|_| !page.has_more) else { continue };
            let length = world.rng.random_range(1..6);
            let query =
                String::from_iter(post.text.chars().filter(char::is_ascii_alphanumeric).take(length)).to_lowercase();
            if query.is_empty() {
                continue;
            }
            let has_query = |text: &str| text.to_lowercase().contains(&query);
            let matches = page
                .posts
                .iter()
                .filter(|post| has_query(&post.text) || post.attachments.iter().any(|file| has_query(&file.name)));
            let mut expected = Vec::from_iter(matches.map(|post| (post.timestamp, post.id)));
            expected.sort_by(|left, right| right.cmp(left));
            *world.outcome.counts.entry("searched_indexed_entries").or_default() += node.count_indexed_entries(&feed);
            let found =
                Vec::from_iter(search_all_pages(node, feed, &query)?.iter().map(|post| (post.timestamp, post.id)));
            ensure!(
                found == expected,
                "{} finds {found:?} for {query:?}, expected {expected:?}",
                world.machines[host.0].address
            );
        }
    }
    Ok(())
}
