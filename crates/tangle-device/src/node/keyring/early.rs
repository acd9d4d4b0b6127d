//! The epochs of a feed of post format 2 that this device has opened for a page, before it had their announcements' pasts.
//!
//! Such an epoch may follow a revocation that the device lacks. So from the first post that it decrypts until a valid key
//! post gives the same epoch, the device encrypts to nobody else. `docs/specification/encryption.md` has the rule.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::encryption::{Epoch, EpochOrigin, EpochSecret, KeyPost, LINK_BYTES};
use tangle_core::{COMMON_PART, IdentityId, Post, PostId, SecretKey, TangleId};

use crate::Result;
use crate::limits::MAX_EARLY_EPOCHS;
use crate::node::Context;
use crate::node::values::Table;

/// By feed. None is empty.
const EARLY_EPOCHS: Table<Vec<EarlyEpoch>> = Table::new("early-epochs/1/");

#[derive(Serialize, Deserialize)]
struct EarlyEpoch {
    id: PostId,
    secret: EpochSecret,
    /// The author of the first post that it has decrypted. Anyone can make up an epoch that no valid post names.
    first_author: Option<IdentityId>,
}

/// Whom this device may encrypt to in a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::node) enum SealingRight {
    /// It has read a post under an epoch that no valid key post has given it.
    OwnKeys,
    /// It lacks control posts, so a new epoch would miss members.
    HeldEpochs,
    Members,
}

/// Opens the announcements among `posts` by the envelopes for `keys`, and then along their links.
fn open_key_posts(posts: &[Post], identity: &IdentityId, keys: &[SecretKey]) -> BTreeMap<PostId, EpochSecret> {
    let read_part = |post: &Post, index| post.slices().iter().find_map(|slice| slice.get_part(index));
    let decode = |post: &Post| KeyPost::decode(post.body().bytes()?);
    let announcements = BTreeMap::from_iter(posts.iter().filter_map(|post| {
        let KeyPost::Epoch { commitment, .. } = decode(post)? else { return None };
        let origin = EpochOrigin { tangle: post.tangle(), identity: post.identity(), key: post.header().key };
        Some((post.id(), (Epoch { origin, commitment }, post)))
    }));
    let open_envelopes = |post: &Post| {
        let (id, parts) = match decode(post)? {
            KeyPost::Epoch { parts, .. } => (post.id(), parts),
            KeyPost::Share { parts, .. } => (*post.header().parents.first()?, parts),
            _ => return None,
        };
        let (epoch, envelopes) = (announcements.get(&id)?.0, read_part(post, parts.get_addressed_index(identity)?)?);
        Some((id, keys.iter().find_map(|key| epoch.open_envelopes(key, &envelopes))?))
    };
    let (mut unfollowed, mut secrets) = (Vec::from_iter(posts.iter().filter_map(open_envelopes)), BTreeMap::new());
    while let Some((id, secret)) = unfollowed.pop() {
        if secrets.insert(id, secret.clone()).is_none() {
            let post = announcements[&id].1;
            let links = read_part(post, COMMON_PART).unwrap_or_default();
            unfollowed.extend(
                post.header().parents.iter().zip(links.chunks_exact(LINK_BYTES)).filter_map(|(parent, link)| {
                    Some((*parent, announcements.get(parent)?.0.open_link(&secret, link)?))
                }),
            );
        }
    }
    secrets
}

impl Context {
    /// Opens the epochs that `key_posts`, which came with a page of `feed`, give this device.
    pub(in crate::node) fn open_page_keys(&mut self, feed: TangleId, mut key_posts: Vec<Post>) {
        key_posts.retain(|post| post.tangle() == feed);
        if key_posts.is_empty() {
            return;
        }
        let keys = Vec::from_iter(self.list_decryption_keys().into_iter().chain(self.keyring.recovery_key.clone()));
        let mut opened = open_key_posts(&key_posts, &self.identity.id, &keys);
        let is_opened = |post: &Post| match post.body().bytes().and_then(|body| KeyPost::decode(body)) {
            Some(KeyPost::Epoch { .. }) => opened.contains_key(&post.id()),
            _ => true,
        };
        if !key_posts.iter().all(is_opened) {
            // The identity log may be about to bring the key.
            let generation = self.get_key_generation();
            self.keyring.unopened_page_keys.insert(feed, (generation, key_posts));
        }
        let mut epochs = EARLY_EPOCHS.get(self.get_store(), &feed.0).unwrap_or_default();
        epochs.iter().for_each(|epoch| _ = opened.remove(&epoch.id));
        if !opened.is_empty() {
            epochs.splice(..0, opened.into_iter().map(|(id, secret)| EarlyEpoch { id, secret, first_author: None }));
            epochs.sort_by_key(|epoch| epoch.first_author.is_none());
            epochs.truncate(MAX_EARLY_EPOCHS);
            self.store_early_epochs(feed, epochs);
        }
    }

    /// Tries the unopened key posts of pages with the identity epochs that have arrived since.
    pub(in crate::node) fn retry_page_keys(&mut self) {
        if !self.keyring.unopened_page_keys.is_empty() {
            let generation = self.get_key_generation();
            let outdated = self.keyring.unopened_page_keys.extract_if(.., |_, (tried, _)| *tried != generation);
            Vec::from_iter(outdated).into_iter().for_each(|(feed, (_, posts))| self.open_page_keys(feed, posts));
        }
    }

    /// Returns the secret of the early epoch `id`, and records that a post by `author` is read under it.
    pub(super) fn use_early_epoch(&mut self, feed: TangleId, id: &PostId, author: IdentityId) -> Option<EpochSecret> {
        let mut epochs = EARLY_EPOCHS.get(self.get_store(), &feed.0)?;
        let epoch = epochs.iter_mut().find(|epoch| epoch.id == *id)?;
        let secret = epoch.secret.clone();
        if epoch.first_author.is_none() {
            epoch.first_author = Some(author);
            self.close_private_epoch(&feed);
            self.store_early_epochs(feed, epochs);
        }
        self.has_uncommitted_read |= EARLY_EPOCHS.is_uncommitted(self.get_store(), &feed.0);
        Some(secret)
    }

    /// Lists the early epochs of `feed` under which this device has read a post, each with its announcement.
    pub(super) fn list_read_early_epochs(&self, feed: &TangleId) -> Vec<(PostId, EpochSecret)> {
        let epochs = EARLY_EPOCHS.get(self.get_store(), &feed.0).unwrap_or_default().into_iter();
        epochs.filter(|epoch| epoch.first_author.is_some()).map(|epoch| (epoch.id, epoch.secret)).collect()
    }

    /// Forgets the early epochs that valid key posts have given since.
    pub(in crate::node) fn get_sealing_right(&mut self, feed: TangleId) -> Result<SealingRight> {
        if let Some(epochs) = EARLY_EPOCHS.get(self.get_store(), &feed.0) {
            self.scan_key_posts(feed)?;
            let (epoch_count, mut unverified) = (epochs.len(), Vec::new());
            for epoch in epochs {
                let index = self.get_store_mut().read_graph(&feed, |graph| graph.get_index(&epoch.id))?;
                let row = index.map(|index| self.get_key_rows(feed).get_epoch(index)).transpose()?.flatten();
                unverified.extend(row.is_none_or(|row| row.secret.is_none()).then_some(epoch));
            }
            let has_read_post = unverified.iter().any(|epoch| epoch.first_author.is_some());
            if unverified.len() < epoch_count {
                self.store_early_epochs(feed, unverified);
            }
            if has_read_post {
                return Ok(SealingRight::OwnKeys);
            }
        }
        Ok(if self.lacks_control_posts(&feed) { SealingRight::HeldEpochs } else { SealingRight::Members })
    }

    /// Lists, by feed, the authors whose posts were read under epochs that are not known to be verified.
    pub(in crate::node) fn list_unverified_authors(&self) -> Vec<(TangleId, BTreeSet<IdentityId>)> {
        let list_authors = |(feed, epochs): (_, Vec<EarlyEpoch>)| {
            (TangleId::from_bytes(feed), BTreeSet::from_iter(epochs.iter().filter_map(|epoch| epoch.first_author)))
        };
        let feeds = EARLY_EPOCHS.list(self.get_store()).into_iter().map(list_authors);
        feeds.filter(|(_, authors)| !authors.is_empty()).collect()
    }

    /// Forgets the early epochs of `feed`, except those first used by others than any `authors`. Returns whether it had any.
    pub(in crate::node) fn delete_early_epochs(&mut self, feed: TangleId, authors: &[IdentityId]) -> bool {
        self.keyring.unopened_page_keys.remove(&feed);
        let Some(mut epochs) = EARLY_EPOCHS.get(self.get_store(), &feed.0) else { return false };
        epochs
            .retain(|epoch| !authors.is_empty() && epoch.first_author.is_some_and(|author| !authors.contains(&author)));
        self.store_early_epochs(feed, epochs);
        true
    }

    fn store_early_epochs(&mut self, feed: TangleId, epochs: Vec<EarlyEpoch>) {
        match epochs.is_empty() {
            true => EARLY_EPOCHS.delete(self.get_store_mut(), &feed.0),
            false => EARLY_EPOCHS.put(self.get_store_mut(), &feed.0, &epochs),
        }
        self.keyring.forget_writing_epoch(&feed);
        self.record_change();
    }
}
