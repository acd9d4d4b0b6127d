//! Checking a peer's key against its identity log, and deciding which of those logs to keep.
//!
//! A stored log makes a revocation that was seen once apply for good. Identities cost nothing, so a new log is stored
//! only for a member of a common feed, or in a sync that this device started. Any other key reads only what is public.

use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{Graph, IdentityId, Post, PrincipalError, PublicKey, TangleId, VerifiedPost, encode_posts};
use tangle_sync::{ConnectionId, Io, Reader, Time};

use super::Mode;
use crate::limits::{MAX_PEER_IDENTITY_BYTES, MAX_PRESENTED_IDENTITY_POSTS};
use crate::node::{DeviceNode, IMPORT_SOURCE};
use crate::{Contact, Error, Result};

/// The result of a peer's `Hello`.
pub(super) struct Authentication {
    pub identity: IdentityId,
    pub reader: Reader,
    /// The presented posts that the store lacks, while the peer is not known to be a member.
    unstored_posts: Vec<VerifiedPost>,
}

impl DeviceNode {
    pub(super) fn authenticate_peer(&mut self, now: Time, connection: ConnectionId, identity_log: Bytes) -> Result<()> {
        let Some(peer) = self.peers.connections.get(&connection) else { return Ok(()) };
        let (key, mut should_store) = (peer.key, matches!(peer.mode, Mode::DirectOpener(_)));
        let Contact { identity, posts: mut unstored_posts } = Contact::from_encoded_log(identity_log)?;
        if let Some(stored) = self.get_store_mut().get_graph(&identity)? {
            check_stored_size(stored)?;
            should_store = true;
            unstored_posts.retain(|post| stored.get_index(&post.id()).is_none());
        }
        if should_store {
            self.get_store_mut().insert_verified(identity, std::mem::take(&mut unstored_posts), IMPORT_SOURCE)?;
        }
        if identity == self.context.identity.id {
            self.context.refresh_identity()?;
            self.propagate_changes(now);
        }
        let reader = self.find_reader(identity, &unstored_posts, key)?;
        if let Some(peer) = self.peers.connections.get_mut(&connection) {
            peer.authentication = Some(Authentication { identity, reader, unstored_posts });
            peer.handshake_deadline = None;
            if let Mode::Live(live) = &mut peer.mode {
                live.refresh_time = Some(now.monotonic);
                self.invites.refresh_time = Some(now.monotonic);
            }
        }
        self.context.record_change();
        Ok(())
    }

    /// Stores the peer's identity log if it has a role in `tangle`, which has just been synced with it.
    pub(super) fn store_member_log(&mut self, connection: ConnectionId, tangle: &TangleId) -> Result<()> {
        let authentication = self.peers.connections.get_mut(&connection).and_then(|peer| peer.authentication.as_mut());
        let Some(Authentication { identity, unstored_posts, .. }) = authentication else { return Ok(()) };
        let store = self.context.engine.get_store_mut();
        if !unstored_posts.is_empty()
            && store.get_graph(tangle)?.is_some_and(|graph| graph.get_role(identity).is_some())
        {
            store.get_graph(identity)?.map_or(Ok(()), check_stored_size)?;
            store.insert_verified(*identity, unstored_posts.clone(), IMPORT_SOURCE)?;
            *unstored_posts = Vec::new();
        }
        Ok(())
    }

    /// Judges `key` by the stored log of `identity` together with `unstored_posts`.
    fn find_reader(&mut self, identity: IdentityId, unstored_posts: &[VerifiedPost], key: PublicKey) -> Result<Reader> {
        let principal = match self.get_store_mut().get_graph(&identity)? {
            Some(log) if unstored_posts.is_empty() => log.get_principal(&key),
            stored => {
                let mut log = stored.cloned().unwrap_or_else(|| Graph::new(identity));
                log.insert(unstored_posts.to_vec());
                log.get_principal(&key)
            }
        };
        match principal {
            Ok(principal) => Ok(Reader::Key(Arc::new(principal))),
            Err(PrincipalError::Revoked) => Ok(Reader::RevokedKey { identity, key }),
            Err(_) => Err(Error::Forbidden(format!("key {key} is not a key of identity {identity}"))),
        }
    }

    /// Disconnects the peers whose rights a commit to their identity log `tangle` has changed.
    pub(in crate::node) fn recheck_peers(&mut self, now: Time, io: &mut dyn Io, tangle: &TangleId) {
        let peers = self.peers.connections.iter().filter_map(|(connection, peer)| {
            let state = peer.authentication.as_ref().filter(|state| state.identity == *tangle)?;
            Some((*connection, peer.key, state.reader.clone(), state.unstored_posts.clone()))
        });
        for (connection, key, reader, unstored_posts) in peers.collect::<Vec<_>>() {
            if self.find_reader(*tangle, &unstored_posts, key).ok() != Some(reader) {
                self.refuse_peer(now, io, connection, &format!("key {key} has just been revoked"));
            }
        }
    }
}

/// Refuses an identity whose stored log is too large to be presented. Only refusing to store more of it would let a
/// thief fill the log, and then read on after the revocation.
fn check_stored_size(log: &Graph) -> Result<()> {
    let posts: Vec<Post> = log.list_identity_posts(&log.tangle()).into_iter().map(Post::from).collect();
    let (post_count, byte_count) = (posts.len(), encode_posts(&posts).len());
    if post_count > MAX_PRESENTED_IDENTITY_POSTS || byte_count > MAX_PEER_IDENTITY_BYTES {
        return Err(Error::TooLarge(format!(
            "the known identity log has {post_count} posts and {byte_count} bytes; the limits for a direct connection \
             are {MAX_PRESENTED_IDENTITY_POSTS} and {MAX_PEER_IDENTITY_BYTES}"
        )));
    }
    Ok(())
}
