//! Reads the durable prefix of one tangle.

use tangle_core::{Graph, IdentityId, Post, PostId, TangleId};
use tangle_store::Store;

use super::changes::{ChangeIndex, Outcome};
use super::limits::READ_CHUNK_POST_COUNT;
use super::names::NameDirectory;
use super::{RenderedPost, TextState};
use crate::body::Body;
use crate::{DeviceNode, Error, Result};

/// What rendering needs beyond the graph. It is built on first use from the control and `merge` posts alone, and
/// extended from `scanned_count` on each later use.
#[derive(Default)]
pub(super) struct FeedIndex {
    scanned_count: u32,
    /// The ID of the last scanned entry. It differs after the tangle was dropped and received again.
    last_id: Option<PostId>,
    /// The store's damage count at the last scan. Damage truncates a log, which voids its indexes.
    damage_count: u64,
    pub changes: ChangeIndex,
    pub names: NameDirectory,
    /// The unread messages among the first `counted_count` entries. Only `count_unread` extends it.
    unread_count: u64,
    counted_count: u32,
}

/// A tangle with an up-to-date [`FeedIndex`].
pub(super) struct FeedReader<'a> {
    pub node: &'a mut DeviceNode,
    pub feed: TangleId,
    pub index: &'a mut FeedIndex,
}

impl<'a> FeedReader<'a> {
    /// Fails with [`Error::NotFound`] if the store has no post of `feed`.
    pub fn open(node: &'a mut DeviceNode, feed: TangleId, index: &'a mut FeedIndex) -> Result<Self> {
        node.get_store_mut().get_graph(&feed)?.ok_or_else(|| Error::NotFound(format!("feed {feed} has no posts")))?;
        let mut reader = Self { node, feed, index };
        reader.scan_new_entries()?;
        Ok(reader)
    }

    pub fn get_graph(&self) -> &Graph {
        get_loaded_graph(self.node.get_store(), &self.feed)
    }

    pub fn get_durable_count(&self) -> u32 {
        self.index.scanned_count
    }

    pub fn find_durable_index(&self, id: &PostId) -> Option<u32> {
        self.get_graph().get_index(id).filter(|index| *index < self.get_durable_count())
    }

    pub fn read_posts(&mut self, indexes: &[u32]) -> Result<Vec<Post>> {
        let posts = self.node.get_store_mut().read_posts_at(&self.feed, indexes)?;
        self.check_complete(posts, indexes)
    }

    fn check_complete<T>(&self, posts: Vec<T>, indexes: &[u32]) -> Result<Vec<T>> {
        if posts.len() != indexes.len() {
            return Err(Error::Storage(format!("feed {} is being repaired; retry", self.feed)));
        }
        Ok(posts)
    }

    pub fn count_unread(&mut self) -> u64 {
        let marker = self.node.get_store().get_value(&build_marker_key(&self.feed));
        let read_count = marker.and_then(|bytes| bytes.try_into().ok()).map_or(0, u32::from_le_bytes);
        let (graph, own_identity) = (self.get_graph(), self.node.get_identity());
        let indexes = read_count.max(self.index.counted_count)..self.get_durable_count();
        let new_count = indexes.filter(|&index| graph.is_content(index) && graph.get_author(index).0 != own_identity);
        self.index.unread_count += new_count.count() as u64;
        self.index.counted_count = self.get_durable_count();
        self.index.unread_count
    }

    pub fn mark_read(&mut self) {
        let marker = self.get_durable_count().to_le_bytes().to_vec();
        self.node.get_store_mut().put_value(&build_marker_key(&self.feed), marker);
        self.index.unread_count = 0;
    }

    /// Renders durable entries, in the order of `indexes`.
    pub fn render_posts(&mut self, indexes: &[u32]) -> Result<Vec<RenderedPost>> {
        let posts = self.read_posts(indexes)?;
        let mut rendered_posts = Vec::with_capacity(posts.len());
        for (post, &index) in posts.iter().zip(indexes) {
            let mut rendered = self.render_header(post);
            rendered.own_state = self.node.get_own_post_state(&post.tangle(), &post.id());
            if self.get_graph().is_content(index) {
                self.render_text(post, index, &mut rendered)?;
            }
            rendered_posts.push(rendered);
        }
        Ok(rendered_posts)
    }

    /// Renders a post without its text.
    pub fn render_header(&self, post: &Post) -> RenderedPost {
        RenderedPost {
            id: post.id(),
            feed: post.tangle(),
            identity: post.identity(),
            key: post.header().key,
            timestamp: post.header().timestamp,
            author_name: self.get_name(&post.identity()),
            text: String::new(),
            state: TextState::Unsupported,
            reply_to: None,
            is_concurrent_with_revocation: false,
            own_state: None,
        }
    }

    pub fn get_name(&self, identity: &IdentityId) -> String {
        self.index.names.get_unique_name(identity)
    }

    fn render_text(&mut self, post: &Post, index: u32, rendered: &mut RenderedPost) -> Result<()> {
        rendered.is_concurrent_with_revocation = self.get_graph().is_concurrent_with_revocation(index);
        if let Some(Body::Text { text, reply_to }) = Body::decode(post.body().bytes_or_empty()) {
            (rendered.state, rendered.text, rendered.reply_to) = (TextState::Original, text, reply_to);
        }
        (rendered.state, rendered.text) = match self.index.changes.get_outcome(self.get_graph(), index) {
            Outcome::Unchanged => return Ok(()),
            Outcome::Deleted => (TextState::Deleted, String::new()),
            Outcome::Hidden => (TextState::Hidden, String::new()),
            Outcome::Edited(edit_index) => {
                match Body::decode(self.read_posts(&[edit_index])?[0].body().bytes_or_empty()) {
                    Some(Body::Edit { text, .. }) => (TextState::Edited, text),
                    _ => (TextState::Unsupported, String::new()),
                }
            }
        };
        Ok(())
    }

    fn scan_new_entries(&mut self) -> Result<()> {
        let store = self.node.get_store();
        let durable_count = store.get_durable_count(&self.feed);
        let graph = get_loaded_graph(store, &self.feed);
        let damage_count = store.get_statistics().damage_count;
        let get_last_id = |count: u32| count.checked_sub(1).map(|index| graph.get_id(index));
        if self.index.scanned_count > durable_count
            || self.index.last_id != get_last_id(self.index.scanned_count)
            || self.index.damage_count != damage_count
        {
            *self.index = FeedIndex { damage_count, ..FeedIndex::default() };
        }
        if self.index.scanned_count == durable_count {
            return Ok(());
        }

        // An error below leaves the index empty, so that the next use does not count an entry twice.
        let mut feed_index = std::mem::take(self.index);
        let mut merge_indexes = Vec::new();
        for &index in graph.list_non_content_indexes(feed_index.scanned_count..durable_count) {
            match graph.get_control_post(index) {
                Some(post) => feed_index.names.add_post(post),
                None => merge_indexes.push(index),
            }
        }
        (feed_index.scanned_count, feed_index.last_id) = (durable_count, get_last_id(durable_count));
        for indexes in merge_indexes.chunks(READ_CHUNK_POST_COUNT) {
            let bodies = self.node.get_store_mut().read_bodies(&self.feed, indexes)?;
            for (body, &index) in self.check_complete(bodies, indexes)?.iter().zip(indexes) {
                feed_index.changes.add_post(index, body);
            }
        }
        *self.index = feed_index;
        Ok(())
    }
}

fn get_loaded_graph<'a>(store: &'a Store, feed: &TangleId) -> &'a Graph {
    store.get_loaded_graph(feed).expect("`FeedReader::open` loaded the graph, and the store keeps the last four used")
}

fn build_marker_key(feed: &TangleId) -> Vec<u8> {
    [b"view/read/".as_slice(), &feed.0].concat()
}
