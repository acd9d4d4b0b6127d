//! Pages of messages in display order.

use tangle_core::{Graph, Order, PageFilter, TangleId};

use super::limits::{MAX_PAGE_POST_COUNT, MAX_PAGE_TEXT_BYTES, MAX_SKIPPED_POST_COUNT, READ_CHUNK_POST_COUNT};
use super::reader::FeedReader;
use super::{Page, PageCursor};
use crate::error::ViewError;
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Lists up to `limit` messages of `feed` from `cursor`.
    pub fn list_posts(&mut self, feed: TangleId, cursor: PageCursor, limit: usize) -> Result<Page> {
        self.list_filtered_posts(feed, cursor, limit, false)
    }

    /// With `omits_purged`, the page skips the removed posts of other people who have no role.
    pub fn list_filtered_posts(
        &mut self,
        feed: TangleId,
        cursor: PageCursor,
        limit: usize,
        omits_purged: bool,
    ) -> Result<Page> {
        if !(1..=MAX_PAGE_POST_COUNT).contains(&limit) {
            return Err(ViewError::InvalidPageSize { post_count: limit, limit: MAX_PAGE_POST_COUNT }.into());
        }
        self.context.engine.set_foreground(feed);
        let sequence = self.get_store().get_last_sequence();
        if self.is_feed_followed(&feed) && !self.get_store().contains_tangle(&feed) {
            return Ok(Page { posts: Vec::new(), has_more: false, sequence, last_arrived_id: None });
        }
        let may_lack_older = matches!(cursor, PageCursor::Before(_)) && self.is_backfilling(&feed);
        let horizon = self.context.clock.get_horizon();
        let indexes = self.read_feed(feed, |reader| match omits_purged {
            true => list_unpurged_indexes(reader, cursor, horizon, limit + 1),
            false => reader.read_graph(|graph| list_page_indexes(graph, cursor, horizon, limit + 1))?,
        })?;
        self.context.record_feed_format(feed)?;
        self.fetch_missing_bodies(&feed, &indexes[..limit.min(indexes.len())])?;
        let page = self.read_feed(feed, |reader| {
            let mut posts = Vec::new();
            let mut text_bytes = 0;
            for chunk in indexes[..limit.min(indexes.len())].chunks(READ_CHUNK_POST_COUNT) {
                let rendered_posts = reader.render_posts(chunk)?;
                text_bytes += rendered_posts.iter().map(|post| post.text.len()).sum::<usize>();
                posts.extend(rendered_posts);
                if text_bytes >= MAX_PAGE_TEXT_BYTES {
                    break;
                }
            }
            if matches!(cursor, PageCursor::Before(_)) {
                posts.reverse();
            }
            let last_arrived_id = reader.read_graph(|graph| Some(graph.get_id(graph.len().checked_sub(1)?)))?;
            Ok(Page {
                has_more: indexes.len() > posts.len() || (may_lack_older && posts.len() == limit),
                posts,
                sequence,
                last_arrived_id,
            })
        })?;
        self.record_shown_erasures(&page.posts);
        Ok(page)
    }

    /// Counts the messages of `feed` whose text has not arrived. A large count assumes that they arrive newest first.
    pub fn count_missing_texts(&mut self, feed: TangleId) -> Result<u64> {
        const MAX_EXACT_COUNT: usize = 256;
        let store = self.get_store_mut();
        let missing = store.list_missing_bodies(&feed, u32::MAX, MAX_EXACT_COUNT)?;
        let older_count = match missing.get(MAX_EXACT_COUNT - 1) {
            Some(oldest) => store.read_graph(&feed, |graph| graph.count_content(0..oldest.index))?,
            None => 0,
        };
        // A `merge` without a body is an erased edit of version 0.1, whose target is unknown.
        let count_texts = |graph: &tangle_core::Graph| {
            let lacks_text = |body: &&tangle_store::MissingBody| {
                graph.is_content(body.index) || body.parts.is_some_and(|parts| parts.extra_count == 0)
            };
            missing.iter().filter(|body| !body.lacks_only_on_demand_parts).filter(lacks_text).count() as u64
        };
        Ok(if missing.is_empty() { 0 } else { store.read_graph(&feed, count_texts)? + u64::from(older_count) })
    }

    fn fetch_missing_bodies(&mut self, feed: &TangleId, indexes: &[u32]) -> Result<()> {
        let newest_missing = self.get_store().find_newest_missing_body(feed, u32::MAX)?;
        let mut candidates = Vec::from_iter(indexes.iter().copied().filter(|&index| Some(index) <= newest_missing));
        candidates.sort_unstable();
        // A synced feed has asked for them already, and is told when one appears.
        if !self.is_tangle_synced(feed) {
            candidates.into_iter().for_each(|index| self.context.engine.fetch_bodies(feed, index..index + 1));
        }
        Ok(())
    }
}

/// Lists up to `count` content posts, nearest to the cursor first.
fn list_page_indexes(graph: &Graph, cursor: PageCursor, horizon: Order, count: usize) -> Result<Vec<u32>> {
    let (PageCursor::After(id) | PageCursor::Before(id)) = cursor;
    let is_in_feed = |index: &u32| graph.get_control_post(*index).is_none_or(|post| post.tangle() == graph.tangle());
    let start = id.map(|id| graph.get_index(&id).filter(is_in_feed).ok_or(ViewError::NotMessage { id })).transpose()?;
    Ok(match cursor {
        PageCursor::After(_) => graph.list_page_after(start, count, PageFilter::Content),
        PageCursor::Before(None) => graph.iterate_newest_posts(horizon, PageFilter::Content).take(count).collect(),
        PageCursor::Before(_) => graph.list_page_before(start, count, PageFilter::Content).into_iter().rev().collect(),
    })
}

/// Like [`list_page_indexes`], without the first [`MAX_SKIPPED_POST_COUNT`] purged posts.
fn list_unpurged_indexes(
    reader: &mut FeedReader,
    mut cursor: PageCursor,
    horizon: Order,
    count: usize,
) -> Result<Vec<u32>> {
    let (mut indexes, mut skipped_count) = (Vec::new(), 0);
    while indexes.len() < count {
        let read_count = count - indexes.len() + skipped_count;
        let candidates = reader.read_graph(|graph| list_page_indexes(graph, cursor, horizon, read_count))??;
        for &index in &candidates {
            match skipped_count < MAX_SKIPPED_POST_COUNT && indexes.len() < count && reader.is_purged(index)? {
                true => skipped_count += 1,
                false => indexes.push(index),
            }
        }
        let Some(&last_index) = candidates.get(read_count - 1) else { break };
        let id = Some(reader.read_graph(|graph| graph.get_id(last_index))?);
        cursor = if let PageCursor::After(_) = cursor { PageCursor::After(id) } else { PageCursor::Before(id) };
    }
    indexes.truncate(count);
    Ok(indexes)
}
