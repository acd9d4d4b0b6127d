//! Signs a sequence of posts under one pair of proofs, inserting merges where the limits require.

use bytes::Bytes;

use super::Composition;
use crate::limits::{MAX_LINKS, MAX_PARENTS};
use crate::post::MARKER_BODY;
use crate::{Format2Fields, FormatError, Header, IdentityId, Kind, Order, PostId, SecretKey, sign_post};

pub(super) struct Signer<'a> {
    pub secret_key: &'a SecretKey,
    pub identity: IdentityId,
    pub timestamp: u64,
    pub key_proof: PostId,
    pub role_proof: Option<PostId>,
    /// In format 2, the order of the next feed post.
    pub order: Option<Order>,
    pub composition: Composition,
}

/// Moves `id` to the end of `ids`, adding it if it is absent.
fn move_to_end(ids: &mut Vec<PostId>, id: PostId) {
    ids.retain(|other| *other != id);
    ids.push(id);
}

impl Signer<'_> {
    /// Signs a requested post that has all of `parents` and `links` in its past, and returns its ID. Its parents start
    /// with `epochs`, which are fewer than the limit and distinct from `parents`.
    pub fn sign_with_merges(
        &mut self,
        kind: Kind,
        body: Bytes,
        epochs: &[PostId],
        parents: Vec<PostId>,
        links: Vec<PostId>,
    ) -> Result<PostId, FormatError> {
        let id = self.sign_with_fields((kind, Format2Fields::default()), body, epochs, parents, links)?;
        self.composition.ids.push(id);
        Ok(id)
    }

    /// Like `sign_with_merges`, but does not record the ID. Format 1 ignores `fields`.
    pub fn sign_with_fields(
        &mut self,
        (kind, fields): (Kind, Format2Fields),
        body: Bytes,
        epochs: &[PostId],
        mut parents: Vec<PostId>,
        mut links: Vec<PostId>,
    ) -> Result<PostId, FormatError> {
        let is_over_limit = |parents: &[PostId], links: &[PostId]| {
            epochs.len() + parents.len() > MAX_PARENTS || links.len() > MAX_LINKS
        };
        if is_over_limit(&parents, &links) {
            // The first merge takes the end of each list, and needs its own proofs in its past.
            move_to_end(&mut parents, self.role_proof.unwrap_or(self.key_proof));
            if self.role_proof.is_some() {
                move_to_end(&mut links, self.key_proof);
            }
        }
        while is_over_limit(&parents, &links) {
            let merge_kind = if self.role_proof.is_some() { self.get_merge_kind() } else { Kind::IdentityMerge };
            let merged_parents = parents.split_off(parents.len().saturating_sub(MAX_PARENTS));
            let merged_links = links.split_off(links.len().saturating_sub(MAX_LINKS));
            parents.push(self.sign_one(
                (merge_kind, Format2Fields::default()),
                Bytes::new(),
                merged_parents,
                merged_links,
            )?);
        }
        parents.splice(..0, epochs.iter().copied());
        let needs_marker = body.is_empty() && (kind.is_revocation() || matches!(kind, Kind::Grant { .. }));
        self.sign_one((kind, fields), if needs_marker { MARKER_BODY } else { body }, parents, links)
    }

    /// Returns the kind of a feed post that only joins its ancestors.
    pub fn get_merge_kind(&self) -> Kind {
        if self.order.is_some() { Kind::ControlMerge } else { Kind::Merge }
    }

    pub fn sign_one(
        &mut self,
        (kind, fields): (Kind, Format2Fields),
        body: Bytes,
        parents: Vec<PostId>,
        links: Vec<PostId>,
    ) -> Result<PostId, FormatError> {
        let order = self.order.filter(|_| !kind.is_in_identity_log());
        self.order = order.map(|order| Order::compute_next(Some(order), self.timestamp)).or(self.order);
        let header = Header {
            tangle: (!kind.is_root()).then_some(self.composition.tangle),
            identity: Some(self.identity),
            key: self.secret_key.public_key(),
            timestamp: self.timestamp,
            parents,
            links,
            key_proof: Some(self.key_proof),
            role_proof: self.role_proof,
            kind,
            format_2: order.map(|order| Box::new(Format2Fields { order, ..fields })),
        };
        let post = sign_post(header, body, self.secret_key)?;
        let id = post.id();
        self.composition.posts.push(post);
        Ok(id)
    }
}
