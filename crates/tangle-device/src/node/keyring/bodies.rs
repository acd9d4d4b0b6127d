//! Encrypts and decrypts the bodies of a members-only feed.

use bytes::Bytes;
use tangle_core::encryption::{BodyKey, EncryptedBody, EpochSecret};
use tangle_core::{Graph, IdentityId, Kind, Post, PostId, PublicKey, RequiredAncestors, SecretKey, TangleId};
use tangle_sync::Time;

use super::SealingRight;
use super::sealing::OWN_EPOCHS;
use crate::limits::MAX_CACHED_EPOCH_SECRETS;
use crate::node::Context;
use crate::{DeviceNode, Result};

const MAX_ANNOUNCEMENTS_PER_PUBLISH: usize = 4;

/// What a body or a part reads as.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Plaintext {
    /// The decrypted bytes, or those of a body that is not encrypted.
    Available(Bytes),
    /// This device does not hold the epoch yet.
    AwaitingKey,
    /// No member can decrypt it.
    Malformed,
}

impl Plaintext {
    pub fn into_bytes(self) -> Option<Bytes> {
        if let Self::Available(bytes) = self { Some(bytes) } else { None }
    }
}

impl Context {
    /// Signs a post of `kind` for each of `bodies`, which it encrypts unless `feed` is public.
    pub fn publish_bodies(
        &mut self,
        now: Time,
        feed: TangleId,
        signer: Option<&SecretKey>,
        kind: Kind,
        mut bodies: Vec<Bytes>,
    ) -> Result<Vec<PostId>> {
        let epoch = self.encrypt_bodies(now, feed, signer, &kind, &mut bodies)?;
        let required = RequiredAncestors { epochs: epoch.as_slice(), ..Default::default() };
        let drafts = bodies.into_iter().map(|body| (kind.clone(), body)).collect();
        self.sign_posts(now, feed, signer, |composer, graph| composer.compose_sequence(graph, drafts, required))
    }

    /// Encrypts `bodies` for the next posts of `signer` or the device's key, unless the root of `feed` says that it is
    /// public. Returns the epoch, which those posts need as their first parent. It may announce that epoch.
    pub fn encrypt_bodies(
        &mut self,
        now: Time,
        feed: TangleId,
        signer: Option<&SecretKey>,
        kind: &Kind,
        bodies: &mut [Bytes],
    ) -> Result<Option<u32>> {
        if self.get_store_mut().read_uncommitted_graph(&feed, Graph::is_public)? {
            return Ok(None);
        }
        // Inserting an announcement can release held posts, and a revocation among them makes it unusable at once.
        let mut announcement_count = 0;
        let epoch = loop {
            if let Some(epoch) = self.find_usable_epoch(feed)? {
                break epoch;
            }
            if announcement_count == MAX_ANNOUNCEMENTS_PER_PUBLISH {
                return Err(crate::error::DiskError::Busy.into());
            }
            self.check_planned_post(now, feed, (signer, kind), &[])?;
            match self.get_sealing_right(feed)? {
                SealingRight::Members => self.announce_feed_epoch(now, feed, Some((signer, kind)))?,
                _ => self.announce_private_epoch(now, feed, (signer, kind))?,
            }
            announcement_count += 1;
        };
        let author = (self.identity.id, signer.map_or(self.key, SecretKey::public_key));
        let key = BodyKey::derive(&epoch.secret, &feed, &epoch.id, author);
        bodies.iter_mut().for_each(|body| *body = key.encrypt_body(body, &mut self.rng));
        Ok(Some(epoch.index))
    }

    /// `bytes` are the body or a part of `post`.
    pub fn decrypt_body(&mut self, post: &Post, bytes: Bytes) -> Result<Plaintext> {
        let Some(body) = EncryptedBody::decode(&bytes) else { return Ok(Plaintext::Available(bytes)) };
        let (feed, header) = (post.tangle(), post.header());
        let epoch = header.get_epoch(body.get_epoch_position());
        let is_cached = epoch.is_some_and(|epoch| self.keyring.recent_secrets.contains_key(epoch));
        if !is_cached && self.get_store_mut().read_graph(&feed, Graph::is_public)? {
            return Ok(Plaintext::Available(bytes));
        }
        // A body that names no epoch is not encrypted. Version 0.1 signed any bytes.
        let Some(epoch) = epoch else { return Ok(Plaintext::Available(bytes)) };
        let read_body = |secret: &EpochSecret| {
            let plaintext = decrypt((epoch, secret), &feed, (post.identity(), header.key), body);
            plaintext.map_or(Plaintext::Malformed, Plaintext::Available)
        };
        if !is_cached {
            let mut secret = None;
            if let Some(index) = self.get_store_mut().read_graph(&feed, |graph| graph.get_index(epoch))? {
                let mut row = self.get_key_rows(feed).get_epoch(index)?;
                if row.as_ref().is_none_or(|row| row.secret.is_none()) {
                    self.scan_key_posts(feed)?;
                    row = self.get_key_rows(feed).get_epoch(index)?;
                }
                let Some(row) = row else { return Ok(Plaintext::Available(bytes)) };
                secret = row.secret;
            }
            let Some(secret) = secret else {
                if let Some(secret) = self.use_early_epoch(feed, epoch, post.identity()) {
                    return Ok(read_body(&secret));
                }
                self.has_uncommitted_read |= self.get_key_rows(feed).record_awaited_key();
                return Ok(Plaintext::AwaitingKey);
            };
            if self.keyring.recent_secrets.len() >= MAX_CACHED_EPOCH_SECRETS {
                self.keyring.recent_secrets.clear();
            }
            self.keyring.recent_secrets.insert(*epoch, secret);
        }
        Ok(read_body(&self.keyring.recent_secrets[epoch]))
    }

    /// Decrypts a body or a part that the local `key` wrote, and whose parents damage may have taken.
    pub fn decrypt_stranded_body(&mut self, feed: TangleId, key: PublicKey, bytes: Bytes) -> Result<Option<Bytes>> {
        let Some(body) = EncryptedBody::decode(&bytes) else { return Ok(Some(bytes)) };
        let author = (self.identity.id, key);
        let own_epochs = OWN_EPOCHS.get(self.get_store(), &feed.0).unwrap_or_default();
        if let Some(plaintext) = own_epochs.iter().find_map(|(id, secret)| decrypt((id, secret), &feed, author, body)) {
            return Ok(Some(plaintext));
        }
        self.scan_key_posts(feed)?;
        let rows = self.get_key_rows(feed).list_epochs()?;
        Ok(rows.iter().rev().find_map(|row| decrypt((&row.id, row.secret.as_ref()?), &feed, author, body)))
    }

    /// Deletes what is kept of the epochs of `feed` outside its rows.
    pub fn delete_own_epochs(&mut self, feed: &TangleId) {
        OWN_EPOCHS.delete(self.get_store_mut(), &feed.0);
        self.keyring.handle_renumbering(feed);
    }
}

fn decrypt(
    (epoch, secret): (&PostId, &EpochSecret),
    feed: &TangleId,
    author: (IdentityId, PublicKey),
    body: EncryptedBody,
) -> Option<Bytes> {
    BodyKey::derive(secret, feed, epoch, author).decrypt_body(body).map(Bytes::from)
}

impl DeviceNode {
    /// Returns the body of the committed `post` as it was given to [`publish`](Self::publish). A detached one is empty.
    pub fn decrypt_body(&mut self, post: &Post) -> Result<Plaintext> {
        self.context.decrypt_body(post, post.body().bytes_or_empty().clone())
    }
}
