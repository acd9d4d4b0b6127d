//! One search. It always opens the work that may hold the newest match, and ends once no such work could enter the page.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use tangle_core::{Graph, PostId, TangleId};

use super::segment::{GROUP_LENGTH, Segment};
use super::text::Query;
use super::texts::SearchText;
use crate::error::ViewError;
use crate::view::RenderedPost;
use crate::view::limits::{MAX_PAGE_POST_COUNT, MAX_PAGE_TEXT_BYTES, READ_CHUNK_POST_COUNT};
use crate::{Device, DeviceNode, Error, Result};

/// The items of work in one call on the device's thread. Each takes up to about a millisecond.
const STEP_WORK_COUNT: usize = 16;
/// Of more unreadable messages in one segment, only so many are tried again.
const MAX_RETRIED_MESSAGES: usize = 16;

/// A message's position in the results, which descend. Its text form continues a search after that message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SearchCursor {
    timestamp: u64,
    id: PostId,
}

impl fmt::Display for SearchCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.timestamp, self.id)
    }
}

impl FromStr for SearchCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_fields =
            |(timestamp, id): (&str, &str)| Some(Self { timestamp: timestamp.parse().ok()?, id: id.parse().ok()? });
        Ok(text.split_once('-').and_then(parse_fields).ok_or(ViewError::InvalidSearchCursor)?)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SearchPage {
    /// By claimed time, the newest first.
    pub posts: Vec<RenderedPost>,
    pub next: Option<SearchCursor>,
    /// The messages that might have been in the page, and whose text, newest edit or key the device lacks.
    pub unsearched_count: u64,
}

#[derive(Clone)]
enum Work {
    /// Lists the feed's segments and gaps.
    Feed,
    Segment(Segment),
    /// Entries without an index.
    Gap(Range<u32>),
    /// Messages that have the query's grams.
    Candidates(Vec<u32>),
}

#[derive(Clone)]
pub struct Search {
    query: Query,
    limit: usize,
    after: Option<SearchCursor>,
    /// By the newest timestamp that it can have, and then by its first entry.
    work: BTreeMap<(u64, TangleId, u32), Work>,
    /// The newest matches so far: at most one more than `limit`.
    matches: BTreeMap<SearchCursor, (TangleId, u32)>,
    unsearched_count: u64,
}

impl Search {
    /// Prepares to find the `limit` newest messages of `feeds`, after `after`, that contain every term of `query`.
    pub fn new(query: &str, feeds: &[TangleId], after: Option<SearchCursor>, limit: usize) -> Result<Self> {
        if !(1..=MAX_PAGE_POST_COUNT).contains(&limit) {
            return Err(ViewError::InvalidPageSize { post_count: limit, limit: MAX_PAGE_POST_COUNT }.into());
        }
        let work = feeds.iter().map(|&feed| ((u64::MAX, feed, u32::MAX), Work::Feed)).collect();
        Ok(Self { query: Query::parse(query)?, limit, after, work, matches: BTreeMap::new(), unsearched_count: 0 })
    }

    /// Does a bounded amount of work, and returns the page once it is complete. A parked call keeps its progress.
    pub fn advance(&mut self, node: &mut DeviceNode) -> Result<Option<SearchPage>> {
        for _ in 0..STEP_WORK_COUNT {
            let next = self
                .work
                .last_key_value()
                .filter(|((timestamp, ..), _)| self.may_include(*timestamp..=*timestamp, true));
            let Some((&key @ (_, feed, _), work)) = next else { return self.render_page(node).map(Some) };
            let further_work = match work.clone() {
                // The feed may have been left meanwhile.
                _ if !node.is_feed_followed(&feed) || !node.get_store().contains_tangle(&feed) => Vec::new(),
                Work::Feed => self.open_feed(node, feed)?,
                Work::Segment(segment) => self.open_segment(node, feed, &segment)?,
                Work::Gap(range) => {
                    let start = range.start.max(range.end.saturating_sub(READ_CHUNK_POST_COUNT as u32));
                    self.check_messages(node, feed, (start..range.end).collect(), false)?;
                    Vec::from_iter((start > range.start).then_some((
                        u64::MAX,
                        range.start,
                        Work::Gap(range.start..start),
                    )))
                }
                Work::Candidates(indexes) => self.check_messages(node, feed, indexes, true).map(|()| Vec::new())?,
            };
            self.work.remove(&key);
            self.work.extend(further_work.into_iter().map(|(timestamp, start, work)| ((timestamp, feed, start), work)));
        }
        Ok(None)
    }

    /// Returns the position that a further match must exceed, once the page is full.
    fn find_oldest_match(&self) -> Option<&SearchCursor> {
        self.matches.keys().next().filter(|_| self.matches.len() > self.limit)
    }

    /// Tells whether a message with one of `timestamps` could enter the page. `is_bound` ignores the cursor.
    fn may_include(&self, timestamps: std::ops::RangeInclusive<u64>, is_bound: bool) -> bool {
        self.find_oldest_match().is_none_or(|oldest| oldest.timestamp <= *timestamps.end())
            && (is_bound || self.after.is_none_or(|after| *timestamps.start() <= after.timestamp))
    }

    fn open_feed(&mut self, node: &mut DeviceNode, feed: TangleId) -> Result<Vec<(u64, u32, Work)>> {
        node.check_segments(feed)?;
        self.unsearched_count += node.get_backlog_count(&feed);
        let catalog = node.search.catalogs.get(&feed).cloned().unwrap_or_default();
        let gaps = catalog.list_gaps(node.get_store().get_committed_log(&feed).len());
        let segments =
            catalog.segments.into_iter().filter(|segment| self.may_include(segment.timestamps.clone(), false));
        let segments = segments.map(|segment| (*segment.timestamps.end(), segment.range.start, Work::Segment(segment)));
        Ok(segments.chain(gaps.into_iter().map(|gap| (u64::MAX, gap.start, Work::Gap(gap)))).collect())
    }

    fn open_segment(
        &mut self,
        node: &mut DeviceNode,
        feed: TangleId,
        segment: &Segment,
    ) -> Result<Vec<(u64, u32, Work)>> {
        let (start, store) = (segment.range.start, node.get_store_mut());
        let Some(directory) = segment.read_directory(store, &feed)? else {
            return Ok(discard_segment(node, feed, segment));
        };
        let Some(offsets) = segment.find_offsets(store, &feed, &directory, &self.query.gram_ranges)? else {
            return Ok(discard_segment(node, feed, segment));
        };
        // A key, or the text of an edit, arrives without erasing the segment.
        let unreadable = &directory.unreadable_offsets;
        let retried = unreadable.iter().step_by(unreadable.len().div_ceil(MAX_RETRIED_MESSAGES).max(1));
        let retried = Vec::from_iter(retried.map(|&offset| start + u32::from(offset)));
        if !retried.is_empty()
            && !node.render_search_results(feed, &retried)?.iter().all(|post| SearchText::from_post(post).is_unreadable)
        {
            return Ok(discard_segment(node, feed, segment));
        }
        self.unsearched_count += unreadable.iter().filter(|offset| !offsets.contains(offset)).count() as u64;
        let offsets = Vec::from_iter(offsets.into_iter().map(u32::from));
        let groups = offsets.chunk_by(|left, right| left / GROUP_LENGTH == right / GROUP_LENGTH).map(|offsets| {
            let timestamp = directory.newest_timestamps[(offsets[0] / GROUP_LENGTH) as usize];
            (timestamp, start + offsets[0], Work::Candidates(offsets.iter().map(|offset| start + offset).collect()))
        });
        Ok(groups.collect())
    }

    /// Reads those of the entries `indexes` that could enter the page. Candidates are few and far from the log's end, so
    /// it renders each of them, and does not list the later changes.
    fn check_messages(
        &mut self,
        node: &mut DeviceNode,
        feed: TangleId,
        indexes: Vec<u32>,
        are_candidates: bool,
    ) -> Result<()> {
        let list_positions = |graph: &Graph| {
            let indexes = indexes.iter().copied().filter(|&index| index < graph.len() && graph.is_content(index));
            let positions = indexes
                .map(|index| (index, SearchCursor { timestamp: graph.get_timestamp(index), id: graph.get_id(index) }));
            let is_in_range = |(_, position): &(u32, SearchCursor)| {
                self.find_oldest_match().is_none_or(|oldest| oldest < position)
                    && self.after.is_none_or(|after| *position < after)
            };
            positions.filter(is_in_range).unzip()
        };
        let (indexes, positions): (Vec<_>, Vec<_>) = node.get_store_mut().read_graph(&feed, list_positions)?;
        let texts = match are_candidates {
            true => node.render_search_results(feed, &indexes)?.iter().map(SearchText::from_post).collect(),
            false => node.read_search_texts(feed, &indexes)?,
        };
        for ((index, position), text) in indexes.into_iter().zip(positions).zip(texts) {
            if self.query.matches_text(&text.text) {
                self.matches.insert(position, (feed, index));
            } else {
                self.unsearched_count += u64::from(text.is_unreadable);
            }
        }
        while self.matches.len() > self.limit + 1 {
            self.matches.pop_first();
        }
        Ok(())
    }

    /// A match that was erased or renumbered during the search is left out.
    fn render_page(&self, node: &mut DeviceNode) -> Result<SearchPage> {
        let (mut page, mut text_bytes) =
            (SearchPage { posts: Vec::new(), next: None, unsearched_count: self.unsearched_count }, 0);
        let mut last_position = None;
        for (count, (&position, &(feed, index))) in self.matches.iter().rev().enumerate() {
            if count == self.limit || text_bytes >= MAX_PAGE_TEXT_BYTES {
                page.next = last_position;
                break;
            }
            last_position = Some(position);
            if node
                .get_store_mut()
                .read_graph(&feed, |graph| index < graph.len() && graph.get_id(index) == position.id)?
            {
                let post = node.read_feed(feed, |reader| reader.render_posts(&[index]))?.remove(0);
                text_bytes += post.text.len();
                page.posts.extend(self.query.matches_text(&SearchText::from_post(&post).text).then_some(post));
            }
        }
        Ok(page)
    }
}

/// Erases `segment` unless it has been replaced, and returns the work of reading its entries.
fn discard_segment(node: &mut DeviceNode, feed: TangleId, segment: &Segment) -> Vec<(u64, u32, Work)> {
    if node.search.catalogs.get(&feed).is_some_and(|catalog| catalog.segments.contains(segment)) {
        node.search.erase_segments(node.context.get_store_mut(), &feed, |range| *range == segment.range);
    }
    vec![(u64::MAX, segment.range.start, Work::Gap(segment.range.clone()))]
}

impl Device {
    /// Runs `search` in steps, between which the device does its other work.
    pub async fn run_search(&self, search: Search) -> Result<SearchPage> {
        let search = std::sync::Arc::new(std::sync::Mutex::new(search));
        loop {
            let search = search.clone();
            let advance = move |node: &mut DeviceNode, _| {
                search.lock().unwrap_or_else(std::sync::PoisonError::into_inner).advance(node)
            };
            if let Some(page) = self.call(advance).await? {
                return Ok(page);
            }
        }
    }
}
