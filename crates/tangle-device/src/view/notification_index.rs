//! The unread messages that may concern this person, in the feed's rows, so that a list of notifications reads each text once.
//!
//! Each list examines a feed's newest unread messages anew. The index covers the others.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tangle_core::Graph;

use super::index::Table;
use super::limits::{MAX_NOTIFICATION_COUNT, MAX_UNREADABLE_RETRY_COUNT, READ_CHUNK_POST_COUNT};
use super::mentions::match_names;
use super::reader::{FeedReader, decode_message};
use crate::Result;

/// The chunks after which a scan yields the node's thread.
const CHUNKS_PER_YIELD: usize = 8;

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// The person's folded names, which the scan has searched for, each followed by a newline. 5e1c89f8 stored one name without that.
    name: String,
    scanned_count: u32,
    /// The scanned messages whose bodies or keys had not arrived.
    unreadable_ranges: Vec<Range<u32>>,
}

/// The unread messages of others in one feed.
pub(super) struct UnreadMessages {
    /// Descending log indexes.
    newest_indexes: Vec<u32>,
    /// The unread entries before those.
    older_ranges: RangeSet<u32>,
}

impl FeedReader<'_> {
    /// Extends the index over the older messages in the unread `ranges`. A repetition of a parked call continues it.
    pub(super) fn scan_unread_messages(&mut self, ranges: Vec<Range<u32>>) -> Result<UnreadMessages> {
        let newest_indexes = self.select_messages(ranges.iter().cloned().flatten().rev(), MAX_NOTIFICATION_COUNT)?;
        let mut older_ranges = RangeSet::from_iter(ranges);
        older_ranges.remove(newest_indexes.get(MAX_NOTIFICATION_COUNT - 1).copied().unwrap_or(0)..u32::MAX);
        if !older_ranges.is_empty() {
            let mut progress = self.load_notification_progress()?;
            for chunk_count in 1.. {
                let ranges = older_ranges.iter().map(|range| range.start.max(progress.scanned_count)..range.end);
                let indexes = self.select_messages(ranges.flatten(), READ_CHUNK_POST_COUNT)?;
                let Some(last_index) = indexes.last() else { break };
                progress.scanned_count = last_index + 1;
                self.index_messages(&indexes, &mut progress)?;
                if chunk_count % CHUNKS_PER_YIELD == 0 {
                    self.context.get_store_mut().yield_call(&self.feed)?;
                }
            }
        }
        Ok(UnreadMessages { newest_indexes, older_ranges })
    }

    /// Returns descending log indexes.
    pub(super) fn list_notification_candidates(&mut self, unread: UnreadMessages) -> Result<Vec<u32>> {
        let UnreadMessages { newest_indexes: mut candidates, older_ranges } = unread;
        let Some(end) = older_ranges.last().map(|range| range.end) else { return Ok(candidates) };
        let mut progress = self.load_notification_progress()?;
        let unreadable = RangeSet::from_iter(progress.unreadable_ranges.iter().cloned());
        let retried_ranges = Vec::from_iter(unreadable.intersection(&older_ranges));
        let (mut retried, mut failure_count) = (retried_ranges.into_iter().flatten().rev(), 0);
        // Bodies arrive newest first, so the retries end where many in a row have failed.
        while failure_count < MAX_UNREADABLE_RETRY_COUNT {
            let indexes = Vec::from_iter(retried.by_ref().take(READ_CHUNK_POST_COUNT));
            if indexes.is_empty() {
                break;
            }
            let has_progress = self.index_messages(&indexes, &mut progress)?;
            failure_count = if has_progress { 0 } else { failure_count + indexes.len() };
        }
        for index in self.scan_rows::<u32>(Table::NotificationCandidates, &[])?.into_iter().rev() {
            if older_ranges.contains(&index) {
                candidates.push(index);
            } else if index < end {
                self.put_row(Table::NotificationCandidates, &index.to_be_bytes(), None::<&u32>);
            }
        }
        Ok(candidates)
    }

    /// A new name starts the scan again.
    fn load_notification_progress(&mut self) -> Result<Progress> {
        let name = String::from_iter(self.list_own_names()?.into_iter().map(|(name, _)| name + "\n"));
        let stored = self.get_row::<Progress>(Table::NotificationProgress, &[])?;
        Ok(stored.filter(|progress| progress.name == name).unwrap_or(Progress { name, ..Progress::default() }))
    }

    /// Returns the first `max_count` messages of others among `indexes`.
    fn select_messages(&mut self, indexes: impl Iterator<Item = u32>, max_count: usize) -> Result<Vec<u32>> {
        let identity = self.context.identity.id;
        let is_selected = |graph: &Graph, index| graph.is_content(index) && graph.get_author(index).0 != identity;
        self.read_graph(|graph| indexes.filter(|&index| is_selected(graph, index)).take(max_count).collect())
    }

    /// Returns whether any of the messages at `indexes` was readable.
    fn index_messages(&mut self, indexes: &[u32], progress: &mut Progress) -> Result<bool> {
        let (identity, mut has_readable_message) = (self.context.identity.id, false);
        let names = Vec::from_iter(self.list_own_names()?.into_iter().map(|(name, _)| (name, identity)));
        let mut unreadable = RangeSet::from_iter(progress.unreadable_ranges.iter().cloned());
        for (post, &index) in self.read_posts(indexes)?.iter().zip(indexes) {
            let content = self.read_content_unwatched(post, index)?;
            let Ok(content) = content else {
                unreadable.insert(index..index + 1);
                continue;
            };
            unreadable.remove(index..index + 1);
            has_readable_message = true;
            let Some((text, reply_to, _)) = decode_message(&content) else { continue };
            // In post format 2, a reply can arrive before the post that it answers.
            let replied_author = reply_to.map(|id| self.find_author(&id)).transpose()?;
            if replied_author.is_some_and(|author| author.is_none_or(|author| author == identity))
                || !match_names(&text, names.clone(), 1).is_empty()
            {
                self.put_row(Table::NotificationCandidates, &index.to_be_bytes(), Some(&index));
            }
        }
        progress.unreadable_ranges = unreadable.into_iter().collect();
        self.put_row(Table::NotificationProgress, &[], Some(progress));
        Ok(has_readable_message)
    }

    /// The index shows no post, so a missing body needs no late arrival.
    fn read_content_unwatched(
        &mut self,
        post: &tangle_core::Post,
        index: u32,
    ) -> Result<Result<bytes::Bytes, super::TextState>> {
        let waited_for_bodies = std::mem::replace(&mut self.waits_for_bodies, true);
        let content = self.read_content(post, index);
        self.waits_for_bodies = waited_for_bodies;
        content
    }
}
