//! The read marker of a converted feed, which follows the arrival order across both tangles, as a plain feed's follows its log.

use tangle_core::{PostId, TangleId};
use tangle_store::Arrival;

use super::limits::MAX_PAGE_POST_COUNT;
use crate::error::ViewError;
use crate::{DeviceNode, Result};

/// Returns the arrival sequence number of entry `index` of `tangle`, or 0 if `arrivals` lack it.
fn find_sequence(arrivals: &[Arrival], tangle: TangleId, index: u32) -> u64 {
    let arrival = arrivals.iter().find(|arrival| arrival.tangle == tangle && arrival.range.contains(&index));
    arrival.map_or(0, |arrival| arrival.first_sequence + u64::from(index - arrival.range.start))
}

impl DeviceNode {
    /// Returns the successor's last post, or the predecessor's if a message has arrived there since.
    pub(super) fn find_last_arrival(&mut self, [predecessor, feed]: [TangleId; 2]) -> Result<Option<PostId>> {
        let (last_index, mut tangle) = (self.get_store().get_committed_log(&feed).len().saturating_sub(1), feed);
        if self.get_store().get_last_arrival(&predecessor) > self.get_store().get_last_arrival(&feed) {
            let arrivals = self.list_arrivals_since([predecessor, feed], &[(feed, last_index)])?;
            let mut later = arrivals.into_iter().rev().take_while(|arrival| arrival.tangle == predecessor);
            if self
                .get_store_mut()
                .read_graph(&predecessor, |graph| later.any(|arrival| graph.count_content(arrival.range) > 0))?
            {
                tangle = predecessor;
            }
        }
        Ok(self.get_store_mut().read_graph(&tangle, |graph| Some(graph.get_id(graph.len().checked_sub(1)?)))?)
    }

    /// Lists the arrivals of `tangles` since the earliest of `entries`, in their order. It searches backwards through the
    /// arrivals of all feeds, in doubling steps.
    fn list_arrivals_since(&mut self, tangles: [TangleId; 2], entries: &[(TangleId, u32)]) -> Result<Vec<Arrival>> {
        let store = self.get_store_mut();
        let (mut arrivals, mut step) = (Vec::new(), 1);
        let mut start = tangles.iter().map(|tangle| store.get_last_arrival(tangle)).max().unwrap_or(0);
        while start > 0 && entries.iter().any(|&(tangle, index)| find_sequence(&arrivals, tangle, index) == 0) {
            let end = start;
            (start, step) = (end.saturating_sub(step), step.saturating_mul(2));
            let mut earlier = store.list_arrivals(start, usize::try_from(end - start).unwrap_or(usize::MAX))?;
            earlier.retain(|arrival| tangles.contains(&arrival.tangle) && arrival.first_sequence <= end);
            arrivals.splice(..0, earlier);
        }
        Ok(arrivals)
    }

    fn find_index(&mut self, tangle: TangleId, id: PostId) -> Result<u32> {
        let index = self.get_store_mut().read_graph(&tangle, |graph| graph.get_index(&id))?;
        Ok(index.ok_or(ViewError::UnknownPost { id })?)
    }

    /// Like [`DeviceNode::list_unread_posts`].
    pub fn list_unread_feed_posts(&mut self, feed: TangleId) -> Result<Vec<PostId>> {
        let [predecessor, _] = self.list_feed_tangles(feed)[..] else { return self.list_unread_posts(feed) };
        let (old_ids, new_ids) = (self.list_unread_posts(predecessor)?, self.list_unread_posts(feed)?);
        let (Some(&first_old), Some(&first_new)) = (old_ids.first(), new_ids.first()) else {
            return Ok([old_ids, new_ids].concat());
        };
        let first_entries =
            [(predecessor, self.find_index(predecessor, first_old)?), (feed, self.find_index(feed, first_new)?)];
        let (arrivals, mut posts) = (self.list_arrivals_since([predecessor, feed], &first_entries)?, Vec::new());
        for (tangle, ids) in [(predecessor, old_ids), (feed, new_ids)] {
            for id in ids {
                posts.push((find_sequence(&arrivals, tangle, self.find_index(tangle, id)?), id));
            }
        }
        posts.sort_by_key(|(sequence, _)| *sequence);
        Ok(posts.into_iter().map(|(_, id)| id).take(MAX_PAGE_POST_COUNT).collect())
    }

    /// Like [`DeviceNode::mark_read_through`], or without `last_id` like [`DeviceNode::mark_read`].
    pub fn mark_feed_read(&mut self, feed: TangleId, last_id: Option<PostId>) -> Result<()> {
        let tangles = self.list_feed_tangles(feed);
        let Some(id) = last_id else { return tangles.into_iter().try_for_each(|tangle| self.mark_read(tangle)) };
        let [predecessor, _] = tangles[..] else { return self.mark_read_through(feed, id) };
        let [tangle, other] = match self.find_predecessor_with(feed, &id)? {
            Some(_) => [predecessor, feed],
            None => [feed, predecessor],
        };
        let index = self.find_index(tangle, id)?;
        let arrivals = self.list_arrivals_since([tangle, other], &[(tangle, index)])?;
        // An entry that has no number, from a release without them, precedes all that have one.
        let sequence = find_sequence(&arrivals, tangle, index);
        let later = arrivals.iter().filter(|arrival| arrival.tangle == other && arrival.first_sequence > sequence);
        let count = later.map(|arrival| arrival.range.start).min();
        self.mark_read_through(tangle, id)?;
        self.mark_shown_erasures_seen(other)?;
        self.update_read_marker(other, |graph| Some(count.unwrap_or(graph.len()))).map(drop)
    }
}
