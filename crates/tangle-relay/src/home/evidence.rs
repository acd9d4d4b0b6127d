//! Receipts that devices present, which admit a saved post and its causal past after the grace period has ended.
//!
//! An upload brings ancestors first, so only its end shows which posts a receipt covers. Until then they wait here,
//! in memory and unverified.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{Post, PostId, PublicKey};
use tangle_sync::{ChannelId, Upload};

use super::admission::estimate_stored_bytes;
use crate::limits::{MAX_DEFERRED_UPLOAD_BYTES, MAX_RECEIPTED_POSTS, RECEIPTED_POST_TIMEOUT};

#[derive(Default)]
struct Uploader {
    receipted_posts: BTreeSet<PostId>,
    deferred_posts: BTreeMap<ChannelId, Vec<Post>>,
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
        let Some(uploader) = self.uploaders.get_mut(key) else { return Vec::new() };
        let ids = upload.posts.iter().map(Post::id);
        let mut covered: BTreeSet<_> = ids.filter(|id| uploader.receipted_posts.contains(id)).collect();
        if covered.is_empty() {
            return Vec::new();
        }
        let mut posts = uploader.deferred_posts.remove(&upload.channel).unwrap_or_default();
        self.deferred_bytes -= sum_bytes(&posts);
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

    /// Keeps the upload's posts if a later chunk may show that a receipt covers them. Returns whether it did.
    pub fn defer_posts(&mut self, key: &PublicKey, upload: &mut Upload) -> bool {
        let Some(uploader) = self.uploaders.get_mut(key) else { return false };
        let byte_count = sum_bytes(upload.posts);
        if upload.is_last || self.deferred_bytes + byte_count > MAX_DEFERRED_UPLOAD_BYTES {
            self.deferred_bytes -= sum_bytes(&uploader.deferred_posts.remove(&upload.channel).unwrap_or_default());
            return false;
        }
        self.deferred_bytes += byte_count;
        uploader
            .deferred_posts
            .entry(upload.channel)
            .or_default()
            .extend(upload.posts.drain(..).map(|post| post.detach()));
        true
    }

    pub fn remove_expired_uploaders(&mut self, now: Duration) {
        for (_, uploader) in self.uploaders.extract_if(.., |_, uploader| uploader.expiry_time <= now) {
            self.receipted_count -= uploader.receipted_posts.len();
            self.deferred_bytes -= uploader.deferred_posts.values().map(|posts| sum_bytes(posts)).sum::<usize>();
        }
    }
}
