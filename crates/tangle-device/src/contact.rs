//! Excerpts of identity logs, which travel outside a channel: in a contact ticket or an invite message.

use std::str::FromStr;

use bytes::Bytes;
use tangle_core::{
    Graph, IdentityId, KeyProof, Post, PostEncoder, PublicKey, TicketError, VerifiedPost, decode_posts, decode_ticket,
    encode_posts, encode_ticket, verify_posts,
};

use crate::error::ContactError;
use crate::limits::MAX_PRESENTED_IDENTITY_POSTS;
use crate::{Error, Result};

const CONTACT_PREFIX: &str = "contact";
/// About 60 keys and revocations. A channel brings the rest of a longer log.
const EXCERPT_PREFIX_BYTES: usize = 16 << 10;

/// An identity with as much of its identity log as is known. It parses from an identity ID or a contact ticket.
#[derive(Clone, Debug)]
pub struct Contact {
    pub identity: IdentityId,
    /// Valid posts of the identity log, ancestors first.
    pub posts: Vec<VerifiedPost>,
}

impl Contact {
    /// Tells whether `text` has a ticket, or the start of a contact ticket, rather than an ID or a name.
    pub fn is_ticket(text: &str) -> bool {
        !matches!(decode_ticket::<Bytes>(CONTACT_PREFIX, text), Err(TicketError::MissingPrefix { .. }))
    }

    /// Decodes an identity log from `encode_posts` whose first post is the root, and keeps its valid posts.
    pub(crate) fn from_encoded_log(encoded_log: Bytes) -> Result<Self> {
        let posts = Self::decode_excerpt(encoded_log)?;
        let identity = posts[0].id();
        Ok(Self { identity, posts: Graph::new(identity).insert(posts).appended })
    }

    /// Returns the posts of an excerpt, root first. Those of its key proof may lack ancestors.
    pub(crate) fn decode_excerpt(encoded_log: Bytes) -> Result<Vec<VerifiedPost>> {
        let create_error = |detail: &str| Error::from(ContactError::InvalidLog { detail: detail.to_owned() });
        let posts = decode_posts(encoded_log).map_err(|error| create_error(&format!("is malformed: {error}")))?;
        if posts.len() > MAX_PRESENTED_IDENTITY_POSTS {
            return Err(
                ContactError::LogTooLong { post_count: posts.len(), limit: MAX_PRESENTED_IDENTITY_POSTS }.into()
            );
        }
        let root = posts.first().filter(|post| post.kind().is_root() && post.kind().is_in_identity_log());
        root.ok_or_else(|| create_error("does not start with an `identity_root`"))?;
        let (verified, invalid) = verify_posts(posts);
        if !invalid.is_empty() {
            return Err(create_error("has a post with an invalid signature"));
        }
        Ok(verified)
    }
}

impl FromStr for Contact {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if Self::is_ticket(text) {
            return Self::from_encoded_log(decode_ticket(CONTACT_PREFIX, text)?);
        }
        let identity = text.parse().map_err(|error| ContactError::InvalidText { detail: format!("{error}") })?;
        Ok(Self { identity, posts: Vec::new() })
    }
}

/// Encodes the first [`EXCERPT_PREFIX_BYTES`] of `identity_log`, and then the rest of the key proof of `key`.
pub(crate) fn encode_excerpt(identity_log: &Graph, key: &PublicKey) -> Bytes {
    encode_prefix_and_proof(identity_log, EXCERPT_PREFIX_BYTES, key)
}

/// Encodes the shortest excerpt. Unlike a [`KeyProof`], it has the bodies, without which its posts cannot be stored.
pub(crate) fn encode_key_proof(identity_log: &Graph, key: &PublicKey) -> Bytes {
    encode_prefix_and_proof(identity_log, 0, key)
}

fn encode_prefix_and_proof(identity_log: &Graph, prefix_bytes: usize, key: &PublicKey) -> Bytes {
    let (mut encoder, mut output, mut posts) = (PostEncoder::new(), Vec::new(), Vec::new());
    for post in identity_log.iterate_control_posts(0..identity_log.len()) {
        encoder.encode(post, &mut output);
        if output.len() > prefix_bytes {
            break;
        }
        posts.push(Post::clone(post));
    }
    let (prefix_count, proof) = (posts.len() as u32, KeyProof::from_log(identity_log, key));
    let indexes = proof.iter().flat_map(KeyProof::posts).filter_map(|post| identity_log.get_index(&post.id()));
    let rest = indexes.filter(|&index| index >= prefix_count).filter_map(|index| identity_log.get_control_post(index));
    posts.extend(rest.map(|post| Post::clone(post)));
    encode_posts(&posts).into()
}

pub(crate) fn encode_contact_ticket(encoded_log: &Bytes) -> String {
    encode_ticket(CONTACT_PREFIX, encoded_log)
}
