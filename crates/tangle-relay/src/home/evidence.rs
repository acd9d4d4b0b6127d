//! Receipts that devices present, and final heads that they have named. Both admit a post and its causal past after the
//! grace period has ended.
//!
//! An upload brings ancestors first, so only its end shows which posts they cover. Until then they wait here,
//! in memory and unverified.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{Post, PostId, PublicKey, TangleId};
use tangle_sync::{ChannelId, Upload};

use super::admission::estimate_stored_bytes;
use crate::limits::{MAX_DEFERRED_UPLOAD_BYTES, MAX_RECEIPTED_POSTS, RECEIPTED_POST_TIMEOUT};

#[derive(Default)]
struct Uploader {
    receipted_posts: BTreeSet<PostId>,
    /// Those of each tangle's latest channel.
    deferred_posts: BTreeMap<TangleId, (ChannelId, Vec<Post>)>,
    expiry_time: Duration,
}

#[derive(Default)]
pub(super) struct ReceiptEvidence {
    uploaders: BTreeMap<PublicKey, Uploader>,
    receipted_count: usize,
    deferred_bytes: usize,
}

fn sum_bytes(posts: &[Post]) -> usize {
    posts.iter().map(estimate_stored_bytes).sum()
}

impl ReceiptEvidence {
    pub fn add_receipted_posts(&mut self, now: Duration, key: PublicKey, posts: Vec<PostId>) {
        if self.receipted_count + posts.len() <= MAX_RECEIPTED_POSTS {
            let uploader = self.uploaders.entry(key).or_default();
            uploader.expiry_time = now + RECEIPTED_POST_TIMEOUT;
            self.receipted_count += posts.into_iter().filter(|&id| uploader.receipted_posts.insert(id)).count();
        }
    }

    /// Removes the posts that a receipt of `key` covers from the upload and from those deferred, and returns them.
    pub fn take_receipted_posts(&mut self, key: &PublicKey, upload: &mut Upload) -> Vec<Post> {
        let Some(uploader) = self.uploaders.get(key) else { return Vec::new() };
        let covered = upload.posts.iter().map(Post::id).filter(|id| uploader.receipted_posts.contains(id)).collect();
        self.take_causal_past(key, covered, upload)
    }

    /// Like [`take_receipted_posts`](Self::take_receipted_posts) for the past of `final_heads`, which the home lacks.
    pub fn take_named_posts(
        &mut self,
        now: Duration,
        key: &PublicKey,
        final_heads: &BTreeSet<PostId>,
        upload: &mut Upload,
    ) -> Vec<Post> {
        if !final_heads.is_empty() {
            self.uploaders.entry(*key).or_default().expiry_time = now + RECEIPTED_POST_TIMEOUT;
        }
        let covered = upload.posts.iter().map(Post::id).filter(|id| final_heads.contains(id)).collect();
        self.take_causal_past(key, covered, upload)
    }

    /// Also discards what an earlier channel of the tangle has deferred.
    fn take_deferred_posts(&mut self, key: &PublicKey, upload: &Upload) -> Vec<Post> {
        let deferred = self.uploaders.get_mut(key).and_then(|uploader| uploader.deferred_posts.remove(upload.tangle));
        let Some((channel, posts)) = deferred else { return Vec::new() };
        self.deferred_bytes -= sum_bytes(&posts);
        if channel == upload.channel { posts } else { Vec::new() }
    }

    fn take_causal_past(&mut self, key: &PublicKey, mut covered: BTreeSet<PostId>, upload: &mut Upload) -> Vec<Post> {
        if covered.is_empty() {
            return Vec::new();
        }
        let mut posts = self.take_deferred_posts(key, upload);
        posts.append(upload.posts);
        for post in posts.iter().rev() {
            if covered.contains(&post.id()) {
                covered.extend(post.header().parents.iter().chain(&post.header().links));
            }
        }
        let (receipted, others) = posts.into_iter().partition(|post| covered.contains(&post.id()));
        *upload.posts = others;
        receipted
    }

    /// Keeps the upload's posts if a later chunk may show that they are covered. Returns whether it did.
    pub fn defer_posts(&mut self, key: &PublicKey, upload: &mut Upload) -> bool {
        let deferred = self.uploaders.get(key).and_then(|uploader| uploader.deferred_posts.get(upload.tangle));
        if deferred.is_some_and(|(channel, _)| *channel != upload.channel) {
            self.take_deferred_posts(key, upload);
        }
        let byte_count = sum_bytes(upload.posts);
        if upload.is_last || self.deferred_bytes + byte_count > MAX_DEFERRED_UPLOAD_BYTES {
            self.take_deferred_posts(key, upload);
            return false;
        }
        let Some(uploader) = self.uploaders.get_mut(key) else { return false };
        self.deferred_bytes += byte_count;
        let (_, posts) = uploader.deferred_posts.entry(*upload.tangle).or_insert((upload.channel, Vec::new()));
        posts.extend(upload.posts.drain(..).map(|post| post.detach()));
        true
    }

    pub fn remove_expired_uploaders(&mut self, now: Duration) {
        for (_, uploader) in self.uploaders.extract_if(.., |_, uploader| uploader.expiry_time <= now) {
            self.receipted_count -= uploader.receipted_posts.len();
            self.deferred_bytes -= uploader.deferred_posts.values().map(|(_, posts)| sum_bytes(posts)).sum::<usize>();
        }
    }
}
