//! Pages of messages in display order.

use tangle_core::{PageFilter, TangleId};

use super::limits::{MAX_PAGE_POST_COUNT, MAX_PAGE_TEXT_BYTES, READ_CHUNK_POST_COUNT};
use super::reader::FeedReader;
use super::{Page, PageCursor};
use crate::{DeviceNode, Error, Result};

impl DeviceNode {
    /// Lists up to `limit` durable messages of `feed` from `cursor`.
    pub fn list_posts(&mut self, feed: TangleId, cursor: PageCursor, limit: usize) -> Result<Page> {
        if !(1..=MAX_PAGE_POST_COUNT).contains(&limit) {
            return Err(Error::InvalidInput(format!("limit is {limit}; it must be from 1 to {MAX_PAGE_POST_COUNT}")));
        }
        let sequence = self.get_store().get_last_sequence();
        if self.is_feed_followed(&feed) && self.get_store_mut().get_graph(&feed)?.is_none() {
            return Ok(Page { posts: Vec::new(), has_more: false, sequence });
        }
        self.read_feed(feed, |reader| {
            let indexes = reader.list_durable_indexes(cursor, limit + 1)?;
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
            Ok(Page { has_more: indexes.len() > posts.len(), posts, sequence })
        })
    }
}

impl FeedReader<'_> {
    /// Lists up to `count` durable content posts, nearest to the cursor first.
    fn list_durable_indexes(&self, cursor: PageCursor, count: usize) -> Result<Vec<u32>> {
        let graph = self.get_graph();
        let (PageCursor::After(id) | PageCursor::Before(id)) = cursor;
        let find_start = |id| {
            self.find_durable_index(&id)
                .filter(|index| graph.get_control_post(*index).is_none_or(|post| post.tangle() == self.feed))
                .ok_or_else(|| Error::NotFound(format!("feed {} has no post {id}", self.feed)))
        };
        let start = id.map(find_start).transpose()?;
        // Any entry that is still being committed can fall inside the page.
        let candidate_count = count + (graph.len() - self.get_durable_count()) as usize;
        let mut indexes = match cursor {
            PageCursor::After(_) => graph.list_page_after(start, candidate_count, PageFilter::Content),
            PageCursor::Before(_) => {
                graph.list_page_before(start, candidate_count, PageFilter::Content).into_iter().rev().collect()
            }
        };
        indexes.retain(|index| *index < self.get_durable_count());
        indexes.truncate(count);
        Ok(indexes)
    }
}
