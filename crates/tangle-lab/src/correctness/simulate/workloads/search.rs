//! Devices index tiny segments amid the changes and faults. A search then finds exactly what a scan of the shown posts does.

use std::cell::RefCell;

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
const MIN_PAGE_POST_COUNT: usize = 3;
const MAX_PAGE_POST_COUNT: usize = 1000;

fn search_amid_faults(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    // A restart resets them.
    world.network.call_node(host, |node: &mut DeviceNode, _, _| node.set_search_limits(LIMITS));
    let query = char::from(world.rng.sample(rand::distr::Alphanumeric)).to_string();
    let search = RefCell::new(PagedSearch::start(feed, &query)?);
    world.call_device("search", host, |node, _| search.borrow_mut().read_all_pages(node).map(|posts| posts.len()));
    Ok(())
}

/// Like the search of a device's driver, it keeps its progress when a read parks the call.
struct PagedSearch<'a> {
    feed: TangleId,
    query: &'a str,
    search: Search,
    posts: Vec<RenderedPost>,
}

impl<'a> PagedSearch<'a> {
    fn start(feed: TangleId, query: &'a str) -> tangle_device::Result<Self> {
        Ok(Self { feed, query, search: Search::new(query, &[feed], None, MIN_PAGE_POST_COUNT)?, posts: Vec::new() })
    }

    /// Each page visits all entries that have no index, so the pages grow with the results.
    fn read_all_pages(&mut self, node: &mut DeviceNode) -> tangle_device::Result<&[RenderedPost]> {
        loop {
            let Some(page) = self.search.advance(node)? else { continue };
            self.posts.extend(page.posts);
            let Some(cursor) = page.next else { return Ok(&self.posts) };
            let post_count = (self.posts.len() / 4).clamp(MIN_PAGE_POST_COUNT, MAX_PAGE_POST_COUNT);
            self.search = Search::new(self.query, &[self.feed], Some(cursor), post_count)?;
        }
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
            let found = Vec::from_iter(
                PagedSearch::start(feed, &query)?.read_all_pages(node)?.iter().map(|post| (post.timestamp, post.id)),
            );
            ensure!(
                found == expected,
                "{} finds {found:?} for {query:?}, expected {expected:?}",
                world.machines[host.0].address
            );
        }
    }
    Ok(())
}
