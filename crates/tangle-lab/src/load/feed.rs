//! A tangle with all of its posts in the order of signing. The emulated devices of a process share it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::CryptoRng;
use tangle_core::encryption::{BodyKey, EpochSecret};
use tangle_core::limits::MAX_PARENTS;
use tangle_core::{Checkpoint, Graph, Kind, Post, TangleId, VerifiedPost, encode_posts};

use super::outbox::Upload;
use crate::history::Author;

/// An upload from the log has this many entries, and more if it would end before the post that links its last ones.
const ENTRIES_PER_UPLOAD: u32 = 128;

/// A `content` or `merge` post. The graph has the others.
struct Entry {
    post: VerifiedPost,
    /// The scheduled time, from the start of the load. `None` for a post from before it.
    offset: Option<Duration>,
    /// The monotonic time at which the author had the receipts, if this is known.
    saved_time: Option<Duration>,
}

pub(super) struct FeedLog {
    pub graph: Graph,
    entries: BTreeMap<u32, Entry>,
    /// The index of the epoch's announcement and its secret, if the feed is encrypted.
    pub epoch: Option<(u32, EpochSecret)>,
}

/// A post that has arrived: its index in the log, and its scheduled time.
pub(super) type Delivery = (u32, Option<Duration>);

impl FeedLog {
    pub fn new(tangle: TangleId) -> Self {
        Self { graph: Graph::new(tangle), entries: BTreeMap::new(), epoch: None }
    }

    /// Appends `posts`, ancestors first. Without `offset`, they count as saved before the load. Panics unless all are valid.
    pub fn append_posts(&mut self, posts: Vec<VerifiedPost>, offset: Option<Duration>) {
        let first_index = self.graph.len();
        let outcome = self.graph.insert(posts);
        assert!(outcome.held.is_empty() && outcome.rejected.is_empty(), "invalid posts: {:?}", outcome.rejected);
        for (index, post) in (first_index..).zip(outcome.appended).filter(|(index, _)| !self.graph.is_control(*index)) {
            self.entries.insert(index, Entry { post, offset, saved_time: offset.is_none().then_some(Duration::ZERO) });
        }
    }

    /// Signs and appends a message whose parents are the epoch and the latest of `heads`. Returns its index.
    pub fn append_message(
        &mut self,
        (author, timestamp): (&Author, u64),
        mut heads: Vec<u32>,
        (plaintext, offset): (&[u8], Option<Duration>),
        rng: &mut impl CryptoRng,
    ) -> u32 {
        let (epoch, secret) = self.epoch.as_ref().expect("a feed with live writers is encrypted");
        let signer = (author.identity, author.secret_key.public_key());
        let body =
            BodyKey::derive(secret, &author.tangle, &self.graph.get_id(*epoch), signer).encrypt_body(plaintext, rng);
        heads.retain(|head| head != epoch);
        let parents = [epoch].into_iter().chain(heads.iter().rev()).take(MAX_PARENTS);
        let parents = parents.map(|&index| self.graph.get_id(index)).collect();
        self.append_posts(vec![author.draft_post(Kind::Content, timestamp, parents, Vec::new(), body).sign()], offset);
        self.graph.len() - 1
    }

    pub fn get_post(&self, index: u32) -> &VerifiedPost {
        self.graph.get_control_post(index).unwrap_or_else(|| &self.entries[&index].post)
    }

    pub fn get_offset(&self, index: u32) -> Option<Duration> {
        self.entries.get(&index)?.offset
    }

    pub fn record_saved(&mut self, indexes: Range<u32>, time: Duration) {
        self.entries.range_mut(indexes).for_each(|(_, entry)| _ = entry.saved_time.get_or_insert(time));
    }

    pub fn was_saved_before(&self, index: u32, time: Duration) -> bool {
        self.entries.get(&index).is_none_or(|entry| entry.saved_time.is_some_and(|saved_time| saved_time < time))
    }

    /// Fails unless each of `posts` is in the log with the same signature, and has its body. The ID covers the rest.
    pub fn find_deliveries(&self, posts: &[Post]) -> Result<Vec<Delivery>> {
        let find_delivery = |post: &Post| {
            let (id, tangle) = (post.id(), self.graph.tangle());
            let index = self.graph.get_index(&id).with_context(|| format!("tangle {tangle} has no post {id}"))?;
            let expected = self.get_post(index);
            ensure!(post.signature() == expected.signature(), "post {id} arrived with another signature");
            ensure!(post.body() == expected.body(), "post {id} arrived without its body");
            Ok((index, self.get_offset(index)))
        };
        posts.iter().map(find_delivery).collect()
    }

    pub fn encode_entries(&self, indexes: Range<u32>) -> Bytes {
        encode_posts(&Vec::from_iter(indexes.map(|index| Post::clone(self.get_post(index))))).into()
    }

    /// Divides the entries `indexes` into uploads for the population's feed `feed`.
    pub fn list_uploads(&self, feed: usize, indexes: Range<u32>) -> Vec<Upload> {
        let (mut uploads, mut start) = (Vec::new(), indexes.start);
        for index in indexes.clone() {
            let post = self.get_post(index);
            if index + 1 == indexes.end
                || (index + 1 - start >= ENTRIES_PER_UPLOAD && post.tangle() == self.graph.tangle())
            {
                uploads.push(Upload::from_entries(feed, start..index + 1, post.id()));
                start = index + 1;
            }
        }
        uploads
    }
}

pub struct Feed {
    pub id: TangleId,
    /// The person who uploads the posts that are signed beforehand.
    pub owner: usize,
    /// Of the entries that the relays get before the load.
    pub setup_checkpoint: Checkpoint,
    /// The scheduled posts that are signed beforehand, in order.
    pub uploads: Vec<Upload>,
    /// For a feed without a log. Its readers decode nothing, and search the chunks for these bodies, in order.
    pub expected_bodies: Vec<Bytes>,
    log: Option<Mutex<FeedLog>>,
    /// The length of the log, for readers that do not lock it.
    entry_count: AtomicU32,
}

impl Feed {
    /// Returns a feed without a log, which the relays have up to `checkpoint`. Its channels cannot reconcile.
    pub fn new(id: TangleId, owner: usize, checkpoint: Checkpoint) -> Self {
        let (uploads, expected_bodies, log, entry_count) = Default::default();
        Self { id, owner, setup_checkpoint: checkpoint, uploads, expected_bodies, log, entry_count }
    }

    /// The first `setup_count` entries of `log` are uploaded before the load.
    pub(super) fn from_log(owner: usize, log: FeedLog, setup_count: u32) -> Self {
        let feed = Self::new(log.graph.tangle(), owner, log.graph.get_checkpoint(setup_count));
        Self { entry_count: log.graph.len().into(), log: Some(Mutex::new(log)), ..feed }
    }

    pub(super) fn lock_log(&self) -> Option<MutexGuard<'_, FeedLog>> {
        self.log.as_ref().map(|log| log.lock().expect("no holder panics"))
    }

    pub(super) fn has_log(&self) -> bool {
        self.log.is_some()
    }

    pub(super) fn get_entry_count(&self) -> u32 {
        self.entry_count.load(Ordering::Relaxed)
    }

    pub(super) fn record_appended(&self, index: u32) {
        self.entry_count.fetch_max(index + 1, Ordering::Relaxed);
    }
}
