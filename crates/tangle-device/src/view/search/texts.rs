//! Reads the searchable texts of many messages, without rendering those that nobody has changed.

use std::collections::BTreeSet;
use std::ops::Range;

use tangle_core::{AttachmentManifest, Change, Graph, TangleId};

use crate::view::limits::READ_CHUNK_POST_COUNT;
use crate::view::reader::{FeedReader, decode_message};
use crate::view::{RenderedPost, TextState};
use crate::{DeviceNode, Result};

/// A message's text and the names of its files.
pub(super) struct SearchText {
    /// Empty for a message that is deleted, removed or hidden.
    pub text: String,
    /// Whether the device lacks the text, its newest edit, or their key.
    pub is_unreadable: bool,
}

impl SearchText {
    pub fn from_post(post: &RenderedPost) -> Self {
        let is_unreadable = matches!(post.get_newest_state(), TextState::Missing | TextState::AwaitingKey);
        Self { text: append_file_names(post.text.clone(), &post.attachments), is_unreadable }
    }
}

fn append_file_names(text: String, files: &[tangle_core::Attachment]) -> String {
    files.iter().fold(text, |text, file| text + "\n" + &file.name)
}

/// The messages that the changes among some entries of one feed name.
#[derive(Default)]
pub(super) struct ChangedMessages {
    entries: Range<u32>,
    targets: BTreeSet<u32>,
}

impl FeedReader<'_> {
    fn list_change_targets(&mut self, indexes: &[u32]) -> Result<Vec<u32>> {
        let posts = self.read_posts(indexes)?;
        let targets =
            posts.iter().zip(indexes).filter_map(|(post, &index)| Change::decode(index, post.body().bytes_or_empty()));
        let targets = Vec::from_iter(targets.map(|(_, target)| target));
        self.read_graph(|graph| targets.iter().filter_map(|target| graph.get_index(target)).collect())
    }

    /// Extends `changed` to the entries from `start` on. A parked call keeps its progress.
    pub(super) fn extend_changed_messages(&mut self, changed: &mut ChangedMessages, start: u32) -> Result<()> {
        let list_merges = |graph: &Graph, indexes: &mut dyn Iterator<Item = u32>| {
            Vec::from_iter(indexes.filter(|&index| !graph.is_control(index)).take(READ_CHUNK_POST_COUNT))
        };
        if changed.entries.is_empty() {
            changed.entries = self.entry_count..self.entry_count;
        }
        while changed.entries.end < self.entry_count {
            let range = changed.entries.end..self.entry_count;
            let indexes = self.read_graph(|graph| list_merges(graph, &mut graph.iterate_non_content_indexes(range)))?;
            changed.targets.extend(self.list_change_targets(&indexes)?);
            changed.entries.end = indexes.last().map_or(self.entry_count, |last| last + 1);
        }
        while changed.entries.start > start {
            let range = start..changed.entries.start;
            let indexes =
                self.read_graph(|graph| list_merges(graph, &mut graph.iterate_non_content_indexes(range).rev()))?;
            changed.targets.extend(self.list_change_targets(&indexes)?);
            changed.entries.start = indexes.last().copied().unwrap_or(start);
        }
        Ok(())
    }

    /// `indexes` are ascending messages.
    fn read_search_texts(&mut self, changed: &mut ChangedMessages, indexes: &[u32]) -> Result<Vec<SearchText>> {
        let Some(&first_index) = indexes.first() else { return Ok(Vec::new()) };
        self.extend_changed_messages(changed, first_index)?;
        let mut texts = Vec::with_capacity(indexes.len());
        for (post, &index) in self.read_posts(indexes)?.iter().zip(indexes) {
            texts.push(match changed.targets.contains(&index) {
                true => SearchText::from_post(&self.render_posts(&[index])?[0]),
                false => {
                    let content = self.read_content(post, index)?;
                    let bytes = content.as_deref().unwrap_or_default();
                    let files = AttachmentManifest::split_content(bytes).map(|(manifest, _)| manifest);
                    let text = decode_message(bytes).unwrap_or_default().0;
                    let text = append_file_names(text, files.as_ref().map_or(&[], AttachmentManifest::attachments));
                    SearchText { text, is_unreadable: content.is_err() }
                }
            });
        }
        Ok(texts)
    }
}

impl ChangedMessages {
    pub fn contains_any(&self, range: &Range<u32>) -> bool {
        self.targets.range(range.clone()).next().is_some()
    }
}

impl DeviceNode {
    /// `indexes` are ascending messages of `feed`.
    pub(super) fn read_search_texts(&mut self, feed: TangleId, indexes: &[u32]) -> Result<Vec<SearchText>> {
        let mut changed = self.search.changed_messages.remove(&feed).unwrap_or_default();
        let result = self.read_feed(feed, |reader| {
            reader.waits_for_bodies = true;
            reader.read_search_texts(&mut changed, indexes)
        });
        self.search.changed_messages.insert(feed, changed);
        result
    }

    /// Renders the messages at `indexes`, without announcing the later arrival of a missing text.
    pub(super) fn render_search_results(&mut self, feed: TangleId, indexes: &[u32]) -> Result<Vec<RenderedPost>> {
        self.read_feed(feed, |reader| {
            reader.waits_for_bodies = true;
            reader.render_posts(indexes)
        })
    }
}
