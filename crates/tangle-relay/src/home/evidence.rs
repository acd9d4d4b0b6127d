//! Receipts that devices present, and final heads that they have named. Both admit a post and its causal past after the
//! grace period has ended, as a [live writer's post](super::live_writers) does.
//!
//! An upload brings ancestors first, so only its end shows which posts they cover. Until then they wait here,
//! in memory and unverified.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{Post, PostId, PublicKey, TangleId};
use tangle_sync::{ChannelId, Upload};

use super::admission::estimate_stored_bytes;
use super::live_writers::iterate_ancestors;
use crate::limits::{MAX_DEFERRED_UPLOAD_BYTES, MAX_RECEIPTED_POSTS, RECEIPTED_POST_TIMEOUT};

struct DeferredPosts {
    channel: ChannelId,
    posts: Vec<Post>,
    ids: BTreeSet<PostId>,
}

#[derive(Default)]
struct Uploader {
    receipted_posts: BTreeSet<PostId>,
    /// Those of each tangle's latest channel.
    deferred_posts: BTreeMap<TangleId, DeferredPosts>,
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
        key: &PublicKey,
        final_heads: &BTreeSet<PostId>,
        upload: &mut Upload,
    ) -> Vec<Post> {
        let covered = upload.posts.iter().map(Post::id).filter(|id| final_heads.contains(id)).collect();
        self.take_causal_past(key, covered, upload)
    }

    /// Returns the IDs of the posts that the upload's channel has deferred.
    pub fn find_deferred_ids(&self, key: &PublicKey, upload: &Upload) -> Option<&BTreeSet<PostId>> {
        let deferred = self.uploaders.get(key)?.deferred_posts.get(upload.tangle)?;
        (deferred.channel == upload.channel && !deferred.ids.is_empty()).then_some(&deferred.ids)
    }

    /// Also discards what an earlier channel of the tangle has deferred.
    fn take_deferred_posts(&mut self, key: &PublicKey, upload: &Upload) -> Vec<Post> {
        let deferred = self.uploaders.get_mut(key).and_then(|uploader| uploader.deferred_posts.remove(upload.tangle));
        let Some(DeferredPosts { channel, posts, .. }) = deferred else { return Vec::new() };
        self.deferred_bytes -= sum_bytes(&posts);
        if channel == upload.channel { posts } else { Vec::new() }
    }

    /// Removes the posts `covered` and their causal past from the upload and from those deferred, and returns them.
    pub fn take_causal_past(
        &mut self,
        key: &PublicKey,
        mut covered: BTreeSet<PostId>,
        upload: &mut Upload,
    ) -> Vec<Post> {
        if covered.is_empty() {
            return Vec::new();
        }
        let deferred = self.uploaders.get_mut(key).and_then(|uploader| uploader.deferred_posts.get_mut(upload.tangle));
        let deferred = deferred.filter(|deferred| deferred.channel == upload.channel);
        for post in deferred.iter().flat_map(|deferred| &deferred.posts).chain(upload.posts.iter()).rev() {
            if covered.contains(&post.id()) {
                covered.extend(iterate_ancestors(post));
            }
        }
        let mut past = Vec::new();
        if let Some(deferred) = deferred {
            past.extend(deferred.posts.extract_if(.., |post| covered.contains(&post.id())));
            past.iter().for_each(|post| _ = deferred.ids.remove(&post.id()));
            self.deferred_bytes -= sum_bytes(&past);
        }
        past.extend(upload.posts.extract_if(.., |post| covered.contains(&post.id())));
        past
    }

    /// Keeps `posts` if a later chunk of the upload may show that they are covered. Otherwise returns them, with those
    /// that were deferred before.
    pub fn defer_posts(&mut self, now: Duration, key: &PublicKey, upload: &Upload, posts: Vec<Post>) -> Vec<Post> {
        if self.find_deferred_ids(key, upload).is_none() {
            self.take_deferred_posts(key, upload);
        }
        let byte_count = sum_bytes(&posts);
        if upload.is_last || self.deferred_bytes + byte_count > MAX_DEFERRED_UPLOAD_BYTES {
            return self.take_deferred_posts(key, upload).into_iter().chain(posts).collect();
        }
        let uploader = self.uploaders.entry(*key).or_default();
        uploader.expiry_time = now + RECEIPTED_POST_TIMEOUT;
        self.deferred_bytes += byte_count;
        let empty = DeferredPosts { channel: upload.channel, posts: Vec::new(), ids: BTreeSet::new() };
        let deferred = uploader.deferred_posts.entry(*upload.tangle).or_insert(empty);
        deferred.ids.extend(posts.iter().map(Post::id));
        deferred.posts.extend(posts.into_iter().map(|post| post.detach()));
        Vec::new()
    }

    pub fn remove_expired_uploaders(&mut self, now: Duration) {
        for (_, uploader) in self.uploaders.extract_if(.., |_, uploader| uploader.expiry_time <= now) {
            self.receipted_count -= uploader.receipted_posts.len();
            self.deferred_bytes -=
                uploader.deferred_posts.values().map(|deferred| sum_bytes(&deferred.posts)).sum::<usize>();
        }
    }
}
